//! Branches the timelines of a run and their branches, and writes, reads and deletes each branch.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use walbroker_client::{BranchRequest, ClientError, ForkPoint, TimelineWriter};
use walbroker_core::{Lsn, TimelineId};
use walbroker_remote_store::keys::SEGMENTS_PREFIX;

use super::coordinator::Coordinator;
use crate::history::{
    BranchStep, HistoryWriter, Micros, Observation, Read, ReadResult, get_time, to_micros,
};
use crate::load::{Readers, TimelinePlan, generate_branch_bytes, mix_seed, sleep_until};
use crate::polling::{POLL_INTERVAL, poll_until};
use crate::scenario::Branches;

/// A read covers the whole log of a small timeline, and the end of a large one.
const MAX_READ_BYTES: u64 = 256 << 10;
const MAX_APPEND_BYTES: u64 = 600;

/// A planned timeline, or one of its descendants.
#[derive(Clone, Copy)]
struct Member<'a> {
    root: &'a TimelinePlan,
    number: Option<u32>,
    id: TimelineId,
}

struct BranchRun<'a> {
    coordinator: &'a Coordinator,
    settings: &'a Branches,
    readers: Readers,
    history: RefCell<HistoryWriter>,
    /// The written branches, which may be branched in turn.
    parents: RefCell<BTreeMap<u32, Member<'a>>>,
}

impl Coordinator {
    /// Returns once every branch is deleted, and the store has no object of any.
    pub(super) async fn run_branches(&self) -> Result<()> {
        let scenario = &self.plan.scenario;
        let Some(settings) = &scenario.branches else {
            return Ok(());
        };
        let path = self.evidence_directory.join("branches.history");
        let run = BranchRun {
            coordinator: self,
            settings,
            readers: Readers::new(&self.client),
            history: RefCell::new(HistoryWriter::create(&path)?),
            parents: RefCell::default(),
        };
        let numbers = 0..(scenario.duration.as_secs_f64() * settings.rate) as u32;
        let due_branches = stream::iter(numbers.clone()).then(async |number| {
            let offset = Duration::from_secs_f64(f64::from(number) / settings.rate);
            // A timer takes a millisecond, even if its time has passed.
            if get_time() < self.get_time_at(offset) {
                sleep_until(self.get_time_at(offset)).await;
            }
            (number, self.get_time_at(offset))
        });
        let branches = due_branches
            .for_each_concurrent(None, |(number, due_time)| run.run_branch(number, due_time));
        self.wait_with_deadline("the deletion of the branches", branches)
            .await;
        let names = numbers.map(|number| run.get_branch_id(number).to_string());
        let (names, store) = (
            HashSet::<_>::from_iter(names),
            self.client.get_catalog_client().get_store(),
        );
        let is_branch_object = |key: &str| key.split('/').any(|name| names.contains(name));
        let sweeps = poll_until(async || {
            let objects = store.list_objects(SEGMENTS_PREFIX).await;
            objects.is_ok_and(|objects| !objects.iter().any(|object| is_branch_object(&object.key)))
        });
        self.wait_with_deadline("the deletion of the branches' objects", sweeps)
            .await;
        run.history.into_inner().flush_entries()
    }
}

impl<'a> BranchRun<'a> {
    /// No planned timeline has it, because their low half is a small index.
    fn get_branch_id(&self, number: u32) -> TimelineId {
        TimelineId {
            high: mix_seed(self.coordinator.plan.timelines[0].id.high, number.into()),
            low: !u64::from(number),
        }
    }

    fn record_step(&self, branch: Member<'_>, step: BranchStep) {
        let observation = Observation::Branch(branch.number.expect("it is a branch"), step);
        let mut history = self.history.borrow_mut();
        history.record_observation(get_time(), branch.root.index, observation);
    }

    async fn run_branch(&self, number: u32, due_time: Micros) {
        let (client, plan) = (&self.coordinator.client, &self.coordinator.plan);
        let random = &mut SmallRng::seed_from_u64(mix_seed(!plan.scenario.seed, number.into()));
        let Some(branch) = self.create_branch(number, due_time, random).await else {
            return;
        };
        let lifetime = self
            .settings
            .lifetime
            .mul_f64(random.random_range(0.0..2.0));
        let end_time = get_time() + to_micros(lifetime);
        if let Some(interval) = self.settings.append_interval {
            self.parents.borrow_mut().insert(number, branch);
            if random.random()
                && let Ok(lsn) = client.get_archive_start_lsn(branch.id).await
                && client.create_hold(branch.id, "scenario", lsn).await.is_ok()
            {
                self.record_step(branch, BranchStep::Held(lsn));
            }
            let mut writer = None;
            while get_time() < end_time {
                sleep(interval.mul_f64(random.random_range(0.0..2.0))).await;
                let byte_count = random.random_range(1..=MAX_APPEND_BYTES);
                writer = self.append_bytes(branch, writer, byte_count).await.ok();
                self.read_branch(branch, false).await;
                self.read_pages(branch, random).await;
            }
        }
        sleep_until(end_time).await;
        while !self.read_pages(branch, random).await {
            sleep(POLL_INTERVAL).await;
        }
        poll_until(async || self.read_branch(branch, true).await).await;
        let catalog = client.get_catalog_client();
        poll_until(async || catalog.delete_timelines(&[branch.id]).await.is_ok()).await;
        self.parents.borrow_mut().remove(&number);
    }

    /// Repeats the request after each transient error. Returns `None` if the parent is absent, or if the
    /// fork has expired.
    async fn create_branch(
        &self,
        number: u32,
        due_time: Micros,
        random: &mut SmallRng,
    ) -> Option<Member<'a>> {
        let client = &self.coordinator.client;
        let root = self.coordinator.plan.timelines.choose(random)?;
        let recent_branch = self
            .parents
            .borrow()
            .values()
            .rev()
            .take(8)
            .copied()
            .choose(random);
        let parent = recent_branch.filter(|_| random.random()).unwrap_or(Member {
            root,
            number: None,
            id: root.id,
        });
        let requested_lsn = match random.random_ratio(1, 3) {
            true => Some(self.coordinator.draw_lsn(parent.id, random).await),
            false => None,
        };
        let point = requested_lsn.map_or(ForkPoint::End, ForkPoint::Lsn);
        let mut request = BranchRequest::new(self.get_branch_id(number), parent.id, point);
        request.consumer.take_if(|_| self.settings.pages > 0);
        let fork_lsn = loop {
            match client.create_branch(request).await {
                Ok(created) => break created.fork_lsn,
                Err(ClientError::Catalog(_)) => return None,
                Err(error) => tracing::warn!(%error, number, "repeating the creation of a branch"),
            }
            sleep(POLL_INTERVAL).await;
        };
        let branch = Member {
            number: Some(number),
            id: request.timeline,
            ..parent
        };
        let step = BranchStep::Created {
            parent: parent.number,
            fork_lsn,
            requested_lsn,
            latency: get_time().saturating_sub(due_time),
        };
        self.record_step(branch, step);
        Some(branch)
    }

    /// Opens a writer unless there is one, and returns it.
    async fn append_bytes(
        &self,
        branch: Member<'_>,
        writer: Option<TimelineWriter>,
        byte_count: u64,
    ) -> Result<TimelineWriter, ClientError> {
        let writer = match writer {
            Some(writer) => writer,
            None => self.coordinator.client.open_writer(branch.id).await?,
        };
        let (lsn, number) = (
            writer.get_commit_lsn(),
            branch.number.expect("it is a branch"),
        );
        let data = generate_branch_bytes(number, self.settings.pages, lsn..lsn + byte_count);
        self.record_step(branch, BranchStep::Acknowledged(writer.append(data).await?));
        Ok(writer)
    }

    /// Reads a page at the end of the committed log and at a retained LSN, and returns whether both have succeeded.
    async fn read_pages(&self, branch: Member<'_>, random: &mut SmallRng) -> bool {
        if self.settings.pages == 0 {
            return true;
        }
        let (start_time, page_number) = (get_time(), random.random_range(0..self.settings.pages));
        let Ok(end_lsn) = self.readers.log.get_commit_lsn(branch.id).await else {
            return false;
        };
        let past_lsn = self.coordinator.draw_lsn(branch.id, random).await;
        let results = tokio::join!(
            self.readers.read_page(branch.id, page_number, end_lsn),
            self.readers
                .read_past_page(branch.id, page_number, past_lsn)
        );
        let mut is_success = true;
        for result in <[_; 2]>::from(results) {
            is_success &= matches!(result, ReadResult::Page { .. });
            let read = Read {
                latency: get_time() - start_time,
                is_final: false,
                result,
            };
            self.record_step(branch, BranchStep::Read(read));
        }
        is_success
    }

    /// Reads up to the end of the committed log, and returns whether that has succeeded.
    async fn read_branch(&self, branch: Member<'_>, is_final: bool) -> bool {
        let start_time = get_time();
        let read = async {
            let end_lsn = self.readers.log.get_commit_lsn(branch.id).await?;
            let first_lsn = self
                .coordinator
                .client
                .get_archive_start_lsn(branch.id)
                .await?;
            let lsn = Lsn(end_lsn.0.saturating_sub(MAX_READ_BYTES)).max(first_lsn.min(end_lsn));
            Ok::<_, ClientError>(self.readers.read_range(branch.id, lsn..end_lsn).await)
        };
        let result = (read.await).unwrap_or_else(|error| ReadResult::Failed(error.to_string()));
        let is_success = matches!(result, ReadResult::Log { .. });
        let read = Read {
            latency: get_time() - start_time,
            is_final,
            result,
        };
        self.record_step(branch, BranchStep::Read(read));
        is_success
    }
}
