//! The limit on the pipelined reads of slow sessions.

use walbroker_core::flow::{Account, MemoryOwner};
use walbroker_core::protocol::{Read, RequestBody, SessionRole};
use walbroker_core::{Lsn, TenantId, TimelineId};

use super::fixture::TIMELINE;
use super::hung_store::{LOCAL_BYTES, send_request, start_session};
use crate::streaming::read_queue::{PendingRead, ReadPurpose, ReadQueue};
use crate::{ReadPlan, SessionId, TaskId};

/// 12 sessions of one tenant request 30 reads of 1 MiB, one session after another, and no read
/// completes. Returns how many each session starts.
fn count_started_reads(needs_store: bool) -> [u64; 12] {
    let (tenant, timeline, range) = (TenantId(1), TimelineId::from(1), Lsn(0)..Lsn(1 << 20));
    let (mut queue, owner) = (ReadQueue::default(), MemoryOwner::Tenant(tenant));
    let mut read_counts = [0; 12];
    for session in (0..12).map(SessionId) {
        for request_id in 0..30 {
            let read = PendingRead {
                timeline,
                session,
                range: range.clone(),
                purpose: ReadPurpose::Client { request_id },
                store_owner: needs_store.then_some(owner),
                reservation: None,
            };
            queue.push_read(owner, tenant, read);
        }
        for _ in 0..100 {
            while let Some(read) = queue.pop_admissible(0) {
                read_counts[read.session.0 as usize] += 1;
                let plan = ReadPlan {
                    timeline,
                    segment_size: Default::default(),
                    range: range.clone(),
                    parts: Vec::new(),
                    segments_end_lsn: if needs_store { range.end } else { range.start },
                };
                queue.start_read(TaskId(read_counts.iter().sum()), read, plan);
            }
            queue.release_backlogs(|_| false);
        }
    }
    read_counts
}

#[test]
fn pipelining_limit_covers_reads_of_trimmed_log() {
    let expected = [16, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1];
    assert_eq!(count_started_reads(false), expected);
    // The store reads of one tenant stop at 22 MiB.
    let expected = [16, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0, 0];
    assert_eq!(count_started_reads(true), expected);
}

#[test]
fn disk_read_is_shortened_only_in_the_last_quarter_of_a_share() {
    let response_bytes = [23 << 20, 24 << 20].map(|used_bytes| {
        let mut node = start_session(SessionRole::Client { tenant: None });
        let account = Account::Responses(MemoryOwner::Operator);
        let _reservation = node.context.reads.memory.try_reserve(account, used_bytes);
        let read = Read {
            request_id: 1,
            lsn: Lsn(LOCAL_BYTES / 2),
            max_bytes: 1 << 20,
        };
        send_request(&mut node, TIMELINE, RequestBody::Read(read))
    });
    assert_eq!(response_bytes, [1 << 20, 128 << 10]);
}

/// Returns the admitted bytes of a store read of 1 MiB while its account holds `used_bytes`.
fn admit_store_read(used_bytes: u64) -> u64 {
    let (mut queue, owner) = (ReadQueue::default(), MemoryOwner::Operator);
    let reservation = queue
        .memory
        .try_reserve(Account::Responses(owner), used_bytes);
    assert!(reservation.is_some());
    let read = PendingRead {
        timeline: TIMELINE,
        session: SessionId(0),
        range: Lsn(0)..Lsn(1 << 20),
        purpose: ReadPurpose::Client { request_id: 0 },
        store_owner: Some(owner),
        reservation: None,
    };
    queue.push_read(owner, TenantId(1), read);
    let range = queue.pop_admissible(0).unwrap().get_admitted_range();
    range.end - range.start
}

#[test]
fn store_read_is_not_shortened_before_the_last_eighth_of_a_share() {
    let used_bytes = [24 << 20, 27 << 20];
    assert_eq!(used_bytes.map(admit_store_read), [1 << 20; 2]);
}

#[test]
fn known_issue_store_read_is_too_short_for_read_ahead_in_the_last_eighth_of_a_share() {
    assert!(
        admit_store_read(28 << 20) == 128 << 10,
        "known issue no longer shows: the store read is not shortened to 128 KiB; remove it from docs/known-issues.md and invert this test"
    );
}
