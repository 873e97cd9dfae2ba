//! Named PostgreSQL databases, and the servers from which gateways ingest them.
//!
//! A name belongs to one lineage, and a lineage has at most one name. The entry is on the lineage's
//! current timeline, and moves only forward, so a late change cannot bring back a replaced primary.

use serde::{Deserialize, Serialize};
use walbroker_core::{TimelineId, define_message};

use super::change::check_name;
use super::holds::is_safe_name;
use super::tables::{Tables, compute_map_changes};
use super::{Catalog, CatalogError};

/// A database's entry. It ends with its timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DatabaseSpec {
    pub name: String,
    pub timeline: TimelineId,
    /// `None` if no gateway ingests it.
    pub server: Option<DatabaseServer>,
}

/// How the gateways of `pool` reach a primary. They keep its password and authority themselves.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DatabaseServer {
    pub pool: String,
    pub host: String,
    pub port: u32,
    pub user: String,
    pub application_name: String,
    pub has_tls: bool,
    pub allows_plaintext: bool,
    pub allows_missing_module: bool,
}

define_message!(DatabaseSpec { name = 1, timeline = 2, server = 3 });
define_message!(DatabaseServer {
    pool = 1,
    host = 2,
    port = 3,
    user = 4,
    application_name = 5,
    has_tls = 6,
    allows_plaintext = 7,
    allows_missing_module = 8,
});

/// Fails unless `name` is safe as a file name and in a shell, and is no timeline's id.
pub fn check_database_name(field: &'static str, name: &str) -> Result<(), CatalogError> {
    if is_safe_name(name) && name.parse::<TimelineId>().is_err() {
        return Ok(());
    }
    let name = name.chars().take(100).collect();
    Err(CatalogError::InvalidDatabaseName { field, name })
}

impl DatabaseSpec {
    /// Returns whether the gateways of `pool` ingest it. The empty name matches every database.
    pub fn is_in_pool(&self, pool: &str) -> bool {
        pool.is_empty()
            || self
                .server
                .as_ref()
                .is_some_and(|server| server.pool == pool)
    }

    fn check_fields(&self) -> Result<(), CatalogError> {
        check_database_name("database", &self.name)?;
        let Some(server) = &self.server else {
            return Ok(());
        };
        check_database_name("pool", &server.pool)?;
        check_name("host", &server.host)?;
        check_name("user", &server.user)?;
        check_name("application_name", &server.application_name)?;
        if u16::try_from(server.port).is_err() {
            let value = server.port.to_string();
            return Err(CatalogError::InvalidName {
                field: "port",
                value,
            });
        }
        Ok(())
    }
}

impl Catalog {
    /// Returns the database `name`. A client's catalog has it only together with its timeline.
    pub fn get_database(&self, name: &str) -> Option<&DatabaseSpec> {
        self.tables
            .databases
            .get(self.tables.database_names.get(name)?)
    }

    /// Returns the database of the lineage of `timeline`.
    pub fn find_database(&self, timeline: TimelineId) -> Option<&DatabaseSpec> {
        let entries = self.tables.databases.range(timeline.get_lineage_range());
        let mut databases = entries.map(|(_, database)| database);
        databases.find(|database| database.timeline.has_lineage_of(timeline))
    }

    /// Iterates over the databases by name.
    pub fn iter_databases(&self) -> impl Iterator<Item = &DatabaseSpec> {
        let timelines = self.tables.database_names.values();
        timelines.filter_map(|timeline| self.tables.databases.get(timeline))
    }

    /// Returns the timelines whose entry differs from `previous`, each with its new one.
    pub fn list_database_changes(
        &self,
        previous: &Self,
    ) -> Vec<(TimelineId, Option<DatabaseSpec>)> {
        compute_map_changes(&previous.tables.databases, &self.tables.databases)
    }

    pub(super) fn put_database(&mut self, database: DatabaseSpec) -> Result<(), CatalogError> {
        database.check_fields()?;
        let timeline = database.timeline;
        if !self.require_timeline(timeline)?.is_postgres() {
            return Err(CatalogError::NotPostgres(timeline));
        }
        let current = self
            .get_database(&database.name)
            .or(self.find_database(timeline));
        if let Some(current) = current.cloned() {
            if current.name != database.name
                || !current.timeline.has_lineage_of(timeline)
                || current.timeline > timeline
            {
                let DatabaseSpec { name, timeline, .. } = current;
                return Err(CatalogError::DatabaseExists { name, timeline });
            }
            self.tables.set_database(current.timeline, None);
        }
        self.tables.set_database(timeline, Some(database));
        Ok(())
    }

    /// Keeps each database of `histories` at its latest live timeline. Of two entries that conflict
    /// or have one timeline, that of the first history stays.
    pub(super) fn merge_databases(&mut self, [first, second]: [&Self; 2]) {
        self.tables.databases.clear();
        self.tables.database_names.clear();
        for (history, other) in [(first, second), (second, first)] {
            for database in history.iter_databases() {
                let timeline = database.timeline;
                if !self.tables.databases.contains_key(&timeline)
                    && !other.has_ended_name(history, timeline)
                {
                    _ = self.put_database(database.clone());
                }
            }
        }
    }

    /// Returns whether the name that `outdated` has on `timeline` has moved on to a timeline that is deleted.
    fn has_ended_name(&self, outdated: &Self, timeline: TimelineId) -> bool {
        let mut gaps = self.tables.lineage_gaps.range(timeline.get_lineage_range());
        self.find_database(timeline).is_none()
            && gaps.any(|(&id, ())| {
                id > timeline && id.has_lineage_of(timeline) && !outdated.is_lineage_gap(id)
            })
    }
}

impl Tables {
    /// Replaces the entry of `timeline`, and its name unless that has moved to another timeline.
    pub(super) fn set_database(&mut self, timeline: TimelineId, database: Option<DatabaseSpec>) {
        if self.databases.get(&timeline) == database.as_ref() {
            return;
        }
        if let Some(previous) = self.databases.remove(&timeline)
            && self.database_names.get(&previous.name) == Some(&timeline)
        {
            self.database_names.remove(&previous.name);
        }
        if let Some(database) = database {
            self.database_names.insert(database.name.clone(), timeline);
            self.databases.insert(timeline, database);
        }
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::{Lsn, TenantId};

    use super::*;
    use crate::testing::{build_catalog, create_timelines};
    use crate::{CatalogView, Change, ConsumerSpec, TimelineRequest};

    /// Returns the timeline `number` of one of two lineages with one system identifier.
    fn build_id(lineage: u64, number: u32) -> TimelineId {
        let (high, low) = (7_000_000_000_000_000_000, lineage);
        TimelineId { high, low }.with_postgres_timeline(number)
    }

    fn build_lineages() -> Catalog {
        let mut catalog = build_catalog(3, 3, 1, 1);
        let requests = [(1, 1), (1, 2), (2, 1)].map(|(lineage, number)| TimelineRequest {
            start_lsn: Lsn(16 << 20),
            consumer: Some(ConsumerSpec::NONE),
            ..TimelineRequest::new(build_id(lineage, number))
        });
        create_timelines(&mut catalog, &requests).unwrap();
        catalog
    }

    fn put_database(
        catalog: &mut Catalog,
        name: &str,
        timeline: TimelineId,
        pool: Option<&str>,
    ) -> Result<(), CatalogError> {
        let server = pool.map(|pool| DatabaseServer {
            pool: pool.to_owned(),
            host: "primary".to_owned(),
            port: 5432,
            user: "postgres".to_owned(),
            application_name: "walbroker".to_owned(),
            has_tls: true,
            allows_plaintext: false,
            allows_missing_module: false,
        });
        let name = name.to_owned();
        catalog.apply_changes([Change::PutDatabase(DatabaseSpec {
            name,
            timeline,
            server,
        })])
    }

    fn list_entries(catalog: &Catalog) -> Vec<(&str, TimelineId)> {
        assert_eq!(
            catalog.tables.databases.len(),
            catalog.tables.database_names.len()
        );
        let databases = catalog.iter_databases();
        databases
            .map(|database| (&*database.name, database.timeline))
            .collect()
    }

    #[test]
    fn name_belongs_to_one_lineage_and_moves_only_forward() {
        let mut catalog = build_lineages();
        for number in [1, 1, 2] {
            put_database(&mut catalog, "shop", build_id(1, number), None).unwrap();
        }
        let (name, timeline) = ("shop".to_owned(), build_id(1, 2));
        let expected = Err(CatalogError::DatabaseExists { name, timeline });
        for (name, timeline) in [
            ("shop", build_id(1, 1)),
            ("shop", build_id(2, 1)),
            ("blog", timeline),
        ] {
            assert_eq!(put_database(&mut catalog, name, timeline, None), expected);
        }
        for name in ["", "../a", "a b", &timeline.to_string(), &"a".repeat(65)] {
            let result = put_database(&mut catalog, name, build_id(2, 1), None);
            assert!(
                matches!(result, Err(CatalogError::InvalidDatabaseName { .. })),
                "{name}"
            );
        }
        let result = put_database(&mut catalog, "blog", 1.into(), None);
        assert_eq!(result, Err(CatalogError::NotPostgres(1.into())));
        assert_eq!(list_entries(&catalog), [("shop", timeline)]);

        catalog
            .apply_changes([Change::DeleteTimeline(timeline)])
            .unwrap();
        put_database(&mut catalog, "shop", build_id(2, 1), None).unwrap();
        assert_eq!(list_entries(&catalog), [("shop", build_id(2, 1))]);
    }

    #[test]
    fn view_follows_the_databases_of_its_pool_and_tenant() {
        for (tenant, is_visible) in [(None, true), (Some(0), true), (Some(1), false)] {
            let mut catalog = build_lineages();
            put_database(&mut catalog, "shop", build_id(1, 1), Some("a")).unwrap();
            put_database(&mut catalog, "blog", build_id(2, 1), Some("b")).unwrap();
            let mut view = CatalogView::new(&catalog, tenant.map(TenantId));
            view.select_pool("a");
            let mut visible = Catalog::new(catalog.get_cluster_id());
            let mut expect_entries = |view: &mut CatalogView, catalog: &Catalog, expected: &[_]| {
                view.advance_source(catalog);
                visible
                    .apply_batches(&[view.take_batch(true).unwrap()])
                    .unwrap();
                assert_eq!(
                    list_entries(&visible),
                    if is_visible { expected } else { &[] }
                );
                assert!(
                    visible
                        .iter_databases()
                        .all(|entry| visible.get_timeline(entry.timeline).is_some())
                );
            };
            expect_entries(&mut view, &catalog, &[("shop", build_id(1, 1))]);
            put_database(&mut catalog, "shop", build_id(1, 2), Some("a")).unwrap();
            expect_entries(&mut view, &catalog, &[("shop", build_id(1, 2))]);
            assert_eq!(view.select_database("blog"), is_visible);
            catalog
                .apply_changes([Change::DeleteTimeline(build_id(1, 2))])
                .unwrap();
            expect_entries(&mut view, &catalog, &[("blog", build_id(2, 1))]);
        }
    }

    #[test]
    fn view_follows_a_selected_name_to_its_next_timeline() {
        // The name moves before or after the client has its first answer.
        for is_answered in [false, true] {
            let mut catalog = build_lineages();
            put_database(&mut catalog, "shop", build_id(1, 1), None).unwrap();
            let mut view = CatalogView::new(&catalog, None);
            assert!(view.select_database("shop"));
            let mut batches = Vec::from_iter(is_answered.then(|| view.take_batch(true).unwrap()));
            for number in [1, 2] {
                put_database(&mut catalog, "shop", build_id(1, number), Some("a")).unwrap();
                view.advance_source(&catalog);
            }
            batches.extend(view.take_batch(true));
            let mut visible = Catalog::new(catalog.get_cluster_id());
            visible.apply_batches(&batches).unwrap();
            assert_eq!(list_entries(&visible), [("shop", build_id(1, 2))]);
        }
    }

    #[test]
    fn recovery_revives_no_name_that_has_ended_with_a_later_timeline() {
        for is_named_again in [false, true] {
            let mut backup = build_lineages();
            put_database(&mut backup, "shop", build_id(1, 1), Some("a")).unwrap();
            let mut lost = backup.clone();
            put_database(&mut lost, "shop", build_id(1, 2), Some("a")).unwrap();
            (lost.apply_changes([Change::DeleteTimeline(build_id(1, 2))])).unwrap();
            if is_named_again {
                put_database(&mut lost, "shop", build_id(1, 1), None).unwrap();
            }
            for catalogs in [[&backup, &lost], [&lost, &backup]] {
                let mut recovered = backup.clone();
                for known in catalogs {
                    let batch = recovered.plan_recovery(known);
                    recovered.apply_batches(&[batch]).unwrap();
                }
                assert_eq!(list_entries(&recovered), list_entries(&lost));
                assert_eq!(recovered.get_database("shop"), lost.get_database("shop"));
            }
        }
    }

    #[test]
    fn recovery_keeps_the_latest_entry_of_each_database_in_either_order() {
        let mut restored = build_lineages();
        put_database(&mut restored, "shop", build_id(1, 1), Some("a")).unwrap();
        let mut lost = restored.clone();
        put_database(&mut lost, "shop", build_id(1, 2), Some("a")).unwrap();
        put_database(&mut restored, "blog", build_id(2, 1), None).unwrap();
        for (mut recovered, known) in [(restored.clone(), &lost), (lost.clone(), &restored)] {
            let batch = recovered.plan_recovery(known);
            recovered.apply_batches(&[batch]).unwrap();
            assert_eq!(
                list_entries(&recovered),
                [("blog", build_id(2, 1)), ("shop", build_id(1, 2))]
            );
        }
    }
}
