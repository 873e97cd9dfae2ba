//! Creates branches, with a certificate that may change the catalog.

use std::time::SystemTime;

use serde::Serialize;
use walbroker_catalog::{CatalogError, ConsumerSpec, Fork, TimelineSpec};
use walbroker_core::{Lsn, TimelineId};

use crate::retention::to_unix_millis;
use crate::{Client, ClientError, TimeLsn};

/// Where a branch leaves its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForkPoint {
    /// The end of the committed log, which covers every append that has succeeded before the call.
    End,
    Lsn(Lsn),
    /// The result of [`Client::find_lsn`]. One that is not exact gives [`ClientError::InexactTime`].
    Time(SystemTime),
}

/// A branch to create. It has the tenant and the segment size of its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BranchRequest {
    /// Chosen by the caller, usually at random, so that a repeated call creates no second branch.
    pub timeline: TimelineId,
    pub parent: TimelineId,
    pub point: ForkPoint,
    /// `None` selects the parent's page server, and the branch inherits the parent's pages.
    pub consumer: Option<ConsumerSpec>,
}

impl BranchRequest {
    /// Requests a branch without a consumer.
    pub fn new(timeline: TimelineId, parent: TimelineId, point: ForkPoint) -> Self {
        Self {
            timeline,
            parent,
            point,
            consumer: Some(ConsumerSpec::NONE),
        }
    }
}

/// The result of [`Client::create_branch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CreatedBranch {
    /// The end of the inherited log, where the branch's first writer starts.
    pub fork_lsn: Lsn,
    /// False if the branch existed, and its time has no exact LSN now, or if a gateway of 0.6.0 has
    /// accepted such a time. See [`crate::TimeLsn::is_exact`].
    pub is_exact: bool,
}

impl Client {
    /// Creates a timeline whose log begins with the committed log of its parent, or returns the one
    /// that has these parameters. It copies no log, and may be repeated after any error.
    ///
    /// ```no_run
    /// use walbroker_client::{BranchRequest, Client, ClientError, ForkPoint};
    /// use walbroker_core::TimelineId;
    ///
    /// # async fn run_example(client: Client, parent: TimelineId, child: TimelineId) -> Result<(), ClientError> {
    /// let branch = client.create_branch(BranchRequest::new(child, parent, ForkPoint::End)).await?;
    /// let writer = client.open_writer(child).await?;
    /// assert_eq!(writer.get_commit_lsn(), branch.fork_lsn);
    /// # Ok(())
    /// # }
    /// ```
    pub async fn create_branch(
        &self,
        request: BranchRequest,
    ) -> Result<CreatedBranch, ClientError> {
        let _pins = [request.parent, request.timeline].map(|timeline| self.pin_timeline(timeline));
        let error = match self.commit_branch(request).await {
            Err(error) if !error.is_transient() => error,
            result => return result,
        };
        // An earlier call may have succeeded, even if the parent has expired or is deleted by now.
        match self.find_timeline(request.timeline).await {
            Ok(spec) => self.match_existing_branch(request, &spec).await,
            Err(lookup_error) if lookup_error.is_transient() => Err(lookup_error),
            Err(_) => Err(error),
        }
    }

    async fn commit_branch(&self, request: BranchRequest) -> Result<CreatedBranch, ClientError> {
        let parent = self.find_timeline(request.parent).await?;
        let (lsn, time) = match request.point {
            ForkPoint::End => {
                let lsn = self.get_reader().get_commit_lsn(parent.id).await?;
                (lsn, None)
            }
            ForkPoint::Lsn(lsn) => (lsn, None),
            ForkPoint::Time(time) => {
                let TimeLsn { lsn, is_exact } = self.find_lsn(parent.id, time).await?;
                if !is_exact {
                    let timeline = parent.id;
                    return Err(ClientError::InexactTime { timeline, lsn });
                }
                (lsn, Some(time))
            }
        };
        let build_fork = || Fork {
            timeline: request.timeline,
            parent: parent.id,
            lsn,
            unix_millis: to_unix_millis(time.unwrap_or_else(SystemTime::now)),
        };
        let client = self.get_catalog_client();
        let plan_branch = || {
            client
                .get_catalog()
                .plan_branch(build_fork(), request.consumer)
        };
        // An invalid request must cost no store request.
        plan_branch()?;
        if lsn > parent.start_lsn {
            tokio::select! {
                result = self.get_reader().archive_log(parent.id, lsn) => result?,
                Err(error @ ClientError::AfterEnd { .. }) = self.require_committed(parent.id, lsn) => {
                    return Err(error);
                }
            }
        }
        let (creation, change) = plan_branch()?;
        if let Err(error) = client
            .create_timelines_with(&[creation], vec![change])
            .await
        {
            // The committer's refusal is only text. An expiry or a deletion may have come first.
            if !error.is_transient() {
                client.refresh_catalog().await?;
                plan_branch()?;
            }
            return Err(error.into());
        }
        Ok(CreatedBranch {
            fork_lsn: lsn,
            is_exact: true,
        })
    }

    async fn match_existing_branch(
        &self,
        request: BranchRequest,
        spec: &TimelineSpec,
    ) -> Result<CreatedBranch, ClientError> {
        let has_consumer = match request.consumer {
            Some(consumer) => spec.consumer == consumer,
            None => matches!(spec.consumer, ConsumerSpec::Shard(_)),
        };
        let branch = self.get_catalog_client().get_catalog().get_branch(spec.id);
        let branch = branch.filter(|branch| {
            let has_fork = match request.point {
                ForkPoint::End => true,
                ForkPoint::Lsn(lsn) => branch.fork_lsn == lsn,
                ForkPoint::Time(time) => branch.unix_millis == to_unix_millis(time),
            };
            has_fork && has_consumer && branch.parent == request.parent
        });
        let fork_lsn = branch
            .ok_or(CatalogError::DuplicateTimeline(spec.id))?
            .fork_lsn;
        let is_exact = match request.point {
            ForkPoint::Time(time) => (self.find_lsn(request.parent, time).await)
                .is_ok_and(|answer| answer.is_exact && answer.lsn <= fork_lsn),
            ForkPoint::End | ForkPoint::Lsn(_) => true,
        };
        Ok(CreatedBranch { fork_lsn, is_exact })
    }
}
