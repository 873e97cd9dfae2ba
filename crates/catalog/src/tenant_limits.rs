//! The limits on what tenants append, which every log node applies as it reads them.

use std::fmt;

use serde::{Deserialize, Serialize};
use walbroker_core::{TenantId, define_message};

use super::tables::compute_map_changes;
use super::{Catalog, CatalogError};

/// What one tenant may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TenantLimit {
    /// On each log node. `None` is unlimited.
    pub write_bytes_per_second: Option<u64>,
}

define_message!(TenantLimit { write_bytes_per_second = 1 });

/// The tenants to which a limit applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LimitScope {
    /// Each tenant that has no limit of its own.
    Default,
    Tenant(TenantId),
}

impl fmt::Display for LimitScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Default => write!(formatter, "default"),
            Self::Tenant(tenant) => write!(formatter, "tenant:{tenant}"),
        }
    }
}

impl Catalog {
    /// Returns every limit that is set, the default first.
    pub fn list_tenant_limits(&self) -> Vec<(LimitScope, TenantLimit)> {
        let changes = self.list_limit_changes(&Self::default()).into_iter();
        changes
            .filter_map(|(scope, limit)| Some((scope, limit?)))
            .collect()
    }

    /// Returns the limits that differ from `previous`, with `None` for a removed one.
    pub fn list_limit_changes(&self, previous: &Self) -> Vec<(LimitScope, Option<TenantLimit>)> {
        let (old, new) = (&previous.tables, &self.tables);
        let default = compute_map_changes(&old.default_limit, &new.default_limit).into_iter();
        let tenants = compute_map_changes(&old.tenant_limits, &new.tenant_limits).into_iter();
        (default.map(|((), limit)| (LimitScope::Default, limit)))
            .chain(tenants.map(|(tenant, limit)| (LimitScope::Tenant(tenant), limit)))
            .collect()
    }

    pub(super) fn set_tenant_limit(
        &mut self,
        scope: LimitScope,
        limit: Option<TenantLimit>,
    ) -> Result<(), CatalogError> {
        if limit.is_some_and(|limit| limit.write_bytes_per_second == Some(0)) {
            return Err(CatalogError::ZeroWriteRate);
        }
        let tables = &mut self.tables;
        match scope {
            LimitScope::Default => tables.default_limit = tables.default_limit.alter(|_| limit, ()),
            LimitScope::Tenant(tenant) => {
                tables.tenant_limits = tables.tenant_limits.alter(|_| limit, tenant);
            }
        }
        Ok(())
    }
}
