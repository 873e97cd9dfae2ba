//! Converts the messages of retention policies.

use walbroker_catalog::{RetentionPolicy, RetentionScope};
use walbroker_core::TenantId;

use crate::v1;
use crate::v1::retention_scope::Scope;

/// Returns the scope that a request names, or why it names none.
pub fn parse_scope(scope: Option<v1::RetentionScope>) -> Result<RetentionScope, &'static str> {
    match scope.and_then(|scope| scope.scope) {
        Some(Scope::IsCluster(true)) => Ok(RetentionScope::Cluster),
        Some(Scope::Tenant(tenant)) => Ok(RetentionScope::Tenant(TenantId(tenant))),
        Some(Scope::Timeline(timeline)) => timeline
            .parse()
            .map(RetentionScope::Timeline)
            .map_err(|_| "scope.timeline must be 32 hexadecimal digits"),
        Some(Scope::IsCluster(false)) | None => {
            Err("scope must set is_cluster, tenant or timeline")
        }
    }
}

impl From<RetentionScope> for v1::RetentionScope {
    fn from(scope: RetentionScope) -> Self {
        let scope = Some(match scope {
            RetentionScope::Cluster => Scope::IsCluster(true),
            RetentionScope::Tenant(tenant) => Scope::Tenant(tenant.0),
            RetentionScope::Timeline(timeline) => Scope::Timeline(timeline.to_string()),
        });
        Self { scope }
    }
}

impl From<RetentionPolicy> for v1::RetentionPolicy {
    fn from(RetentionPolicy { max_age_seconds }: RetentionPolicy) -> Self {
        Self { max_age_seconds }
    }
}

impl From<v1::RetentionPolicy> for RetentionPolicy {
    fn from(v1::RetentionPolicy { max_age_seconds }: v1::RetentionPolicy) -> Self {
        Self { max_age_seconds }
    }
}
