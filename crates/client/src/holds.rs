//! Creates, advances and releases holds, with a certificate that may change the catalog.

use walbroker_catalog::{Change, Hold, HoldChange};
use walbroker_core::{CatalogVersion, Lsn, TimelineId};

use crate::{Client, ClientError};

impl Client {
    /// Keeps the log of `timeline` from `lsn` on. If the hold `name` exists at or below `lsn`, it
    /// returns that one. Like the other changes of holds, it may be repeated after any error.
    pub async fn create_hold(
        &self,
        timeline: TimelineId,
        name: &str,
        lsn: Lsn,
    ) -> Result<Hold, ClientError> {
        self.create_hold_from_version(timeline, name, lsn, None)
            .await
    }

    /// Like [`Self::create_hold`]. It fails if the holds of `timeline` have changed after `base_version`.
    pub async fn create_hold_from_version(
        &self,
        timeline: TimelineId,
        name: &str,
        lsn: Lsn,
        base_version: Option<CatalogVersion>,
    ) -> Result<Hold, ClientError> {
        let change = HoldChange::Create {
            name: name.to_owned(),
            lsn,
        };
        self.commit_hold_change(timeline, change, base_version)
            .await?;
        self.get_hold(timeline, name)
    }

    /// Gives up the log below `lsn`, and returns the hold. It never moves back, nor above the end
    /// of the committed log.
    pub async fn advance_hold(
        &self,
        timeline: TimelineId,
        hold: &Hold,
        lsn: Lsn,
    ) -> Result<Hold, ClientError> {
        let (name, id) = (hold.name.clone(), hold.id);
        let change = HoldChange::Advance { name, id, lsn };
        change.check_name()?;
        self.require_committed(timeline, lsn).await?;
        self.commit_hold_change(timeline, change, None).await?;
        self.get_hold(timeline, &hold.name)
    }

    /// Ends `hold`, unless it has ended. A later hold with its name stays.
    pub async fn release_hold(&self, timeline: TimelineId, hold: &Hold) -> Result<(), ClientError> {
        let (name, id) = (hold.name.clone(), hold.id);
        let change = HoldChange::Release { name, id };
        self.commit_hold_change(timeline, change, None).await
    }

    fn get_hold(&self, timeline: TimelineId, name: &str) -> Result<Hold, ClientError> {
        let catalog = self.get_catalog_client().get_catalog();
        Ok(catalog.require_hold(timeline, name)?)
    }

    async fn commit_hold_change(
        &self,
        timeline: TimelineId,
        change: HoldChange,
        base_version: Option<CatalogVersion>,
    ) -> Result<(), ClientError> {
        change.check_name()?;
        self.find_timeline(timeline).await?;
        let changes = vec![Change::ChangeHold { timeline, change }];
        let catalog = self.get_catalog_client();
        Ok(catalog.commit_from_version(changes, base_version).await?)
    }
}
