//! A store that is restored from a backup.

use std::rc::Rc;

use rand::RngExt;
use walbroker_catalog::Catalog;

use crate::store::StoreRequest;
use crate::world::Event;
use crate::{BROKERS, LOG_NODES, PAGE_SERVERS, Shutdown, Simulation};

impl Simulation {
    /// Stops the fleet, and recovers the store from a backup that has the current catalog.
    pub fn recover_store(&mut self) {
        self.restore_store(&self.world.catalog.clone(), &[]);
    }

    /// Restores the catalog to `backup` and the claims of all shards to 0, and runs the recovery:
    /// it stops the fleet, and adds each of the `cached` catalogs and the current one in a random
    /// order. The caller starts the nodes again. Segments and checkpoints are not rolled back,
    /// because no promise covers their loss.
    pub(crate) fn restore_store(&mut self, backup: &Catalog, cached: &[Rc<Catalog>]) {
        self.world.coverage.count_path("fault.restored_store");
        for node in [
            &LOG_NODES[..],
            &PAGE_SERVERS,
            &BROKERS[..self.world.settings.broker_count],
        ]
        .concat()
        {
            self.stop_node(node, Shutdown::Crash);
        }
        let world = &mut self.world;
        let is_manifest = |request: &_| {
            matches!(
                request,
                StoreRequest::Claim(..) | StoreRequest::Checkpoint(..)
            )
        };
        (world.events).retain(
            |_, event| !matches!(&**event, Event::Store(request, _) if is_manifest(request)),
        );
        for manifest in world.store.manifests.values_mut() {
            manifest.number = 0;
        }
        let (lost, mut known) = (world.catalog.clone(), cached.to_vec());
        known.insert(world.rng.random_range(0..=known.len()), lost.clone());
        let mut catalog = backup.clone();
        for known in known {
            let mut is_merged = false;
            while !std::mem::replace(&mut is_merged, true)
                || catalog.get_version() <= known.get_version()
            {
                let batch = catalog.plan_recovery(&known);
                catalog
                    .apply_batches(&[batch])
                    .expect("the batch has the next version");
            }
        }
        let difference = catalog.compute_batch(&lost);
        assert!(
            difference.is_empty() && catalog.get_version() > lost.get_version(),
            "the recovered catalog differs from the lost one by {difference:?}"
        );
        for node in LOG_NODES {
            let disk = world.get_disk_mut(node);
            disk.cached_catalog = Rc::new(catalog.clone());
            disk.recovered_version = catalog.get_version();
        }
        world.catalog = Rc::new(catalog);
        world.earlier_catalogs.clear();
    }
}
