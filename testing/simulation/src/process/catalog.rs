//! A process's delayed view of the catalog.

use std::rc::Rc;
use std::time::Duration;

use walbroker_catalog::Catalog;
use walbroker_core::Instant;

use super::{CatalogSnapshot, Environment, Input};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct CatalogFollower {
    pub(super) current: Rc<Catalog>,
    pub(super) needs_refresh: bool,
    last_read_time: Instant,
}

pub(super) fn read_catalog(environment: &Environment<'_>) -> Rc<Catalog> {
    environment.world.catalog.clone()
}

impl CatalogFollower {
    pub(super) fn new(current: Rc<Catalog>) -> Self {
        Self {
            current,
            needs_refresh: false,
            last_read_time: Instant::ZERO,
        }
    }

    pub(super) fn handle_tick(&mut self, environment: &mut Environment<'_>) {
        let interval = if self.needs_refresh {
            MIN_REFRESH_INTERVAL
        } else {
            POLL_INTERVAL
        };
        if environment.now - self.last_read_time < interval {
            return;
        }
        (self.last_read_time, self.needs_refresh) = (environment.now, false);
        if environment.world.catalog.get_version() > self.current.get_version()
            && environment.world.draw_store_success(environment.id.node)
            && !environment.world.draw_false_not_found()
        {
            environment.defer_input(Input::Catalog(CatalogSnapshot(read_catalog(environment))));
        }
    }

    pub(super) fn accept_snapshot(&mut self, CatalogSnapshot(catalog): CatalogSnapshot) {
        if catalog.get_version() > self.current.get_version() {
            self.current = catalog;
        }
    }
}
