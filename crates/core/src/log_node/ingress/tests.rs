use std::num::NonZeroU64;

use bytes::Bytes;

use super::*;
use crate::protocol::{Append, BACKLOG_SIGNAL_INTERVAL};
use crate::{Lsn, MembershipVersion, Term};

const STEP: Duration = Duration::from_millis(1);
const STEP_COUNT: u32 = 3000;

/// A client that offers `read_bytes` every `interval_steps`, or always if that is zero.
#[derive(Clone, Copy)]
struct Client {
    tenant: u32,
    consumer: u32,
    read_bytes: usize,
    interval_steps: u32,
}

const HEAVY: Client = Client {
    tenant: 1,
    consumer: 1,
    read_bytes: 128 << 10,
    interval_steps: 0,
};
const QUIET: Client = Client {
    read_bytes: 1 << 10,
    interval_steps: 1,
    ..HEAVY
};

#[derive(Clone, Copy, Default)]
struct Outcome {
    byte_count: u64,
    delay_count: u32,
}

/// Runs a node whose disk writes 100 KiB per step, while `slow_consumer` signals a backlog.
fn run_node(clients: &[Client], slow_consumer: Option<u32>) -> Vec<Outcome> {
    let (mut ingress, mut outcomes) = (Ingress::default(), vec![Outcome::default(); clients.len()]);
    let (mut disk, mut write) = (DiskBacklog::default(), (Instant::ZERO, Duration::ZERO));
    let data = Bytes::from(vec![0; HEAVY.read_bytes]);
    for step in 0..STEP_COUNT {
        let now = Instant::ZERO + STEP * step;
        if now >= write.0 + write.1 {
            ingress.record_write(now, disk.unsynced_bytes - disk.open_bytes, write.1);
            disk.unsynced_bytes = std::mem::take(&mut disk.open_bytes);
            write = (now, STEP * disk.unsynced_bytes.div_ceil(100 << 10) as u32);
        }
        if let Some(consumer) = slow_consumer.filter(|_| step.is_multiple_of(50)) {
            assert_eq!(STEP * 50, BACKLOG_SIGNAL_INTERVAL);
            ingress.record_consumer_backlog(now, NodeId(consumer));
        }
        ingress.start_iteration(now, disk);
        for (index, client) in clients.iter().enumerate() {
            let session = SessionId(index as u64);
            let mut is_due =
                client.interval_steps == 0 || step.is_multiple_of(client.interval_steps);
            while is_due && ingress.request_read(session, disk) {
                let request = Request {
                    timeline: TimelineId::from(1),
                    body: RequestBody::Append(Append {
                        membership_version: MembershipVersion(1),
                        term: Term(1),
                        lsn: Lsn(0),
                        commit_lsn: Lsn(0),
                        data: data.slice(..client.read_bytes),
                    }),
                };
                let owners = (TenantId(client.tenant), Some(NodeId(client.consumer)));
                ingress.charge_requests(now, session, &[request], |_| Some(owners));
                disk.open_bytes += client.read_bytes as u64;
                disk.unsynced_bytes += client.read_bytes as u64;
                outcomes[index].byte_count += client.read_bytes as u64;
                is_due = client.interval_steps == 0;
            }
            outcomes[index].delay_count += u32::from(is_due);
        }
    }
    outcomes
}

#[test]
fn tenants_get_equal_shares_whatever_their_session_counts() {
    let mut clients = vec![HEAVY; 9];
    clients[8].tenant = 2;
    let outcomes = run_node(&clients, None);
    let crowd_bytes: u64 = outcomes[..8].iter().map(|it| it.byte_count).sum();
    let ratio = crowd_bytes as f64 / outcomes[8].byte_count as f64;
    assert!((0.8..1.25).contains(&ratio), "{ratio}");
    let disk_bytes = u64::from(STEP_COUNT) * (100 << 10);
    assert!(crowd_bytes + outcomes[8].byte_count > disk_bytes / 10 * 8);
    assert!(outcomes.iter().all(|it| it.byte_count > crowd_bytes / 10));
}

#[test]
fn quiet_session_never_waits_for_heavy_ones_of_any_tenant() {
    let other_tenant = Client { tenant: 2, ..QUIET };
    for slow_consumer in [None, Some(1)] {
        let outcomes = run_node(&[HEAVY, HEAVY, HEAVY, QUIET, other_tenant], slow_consumer);
        assert!(outcomes[0].delay_count > 0);
        assert_eq!((outcomes[3].delay_count, outcomes[4].delay_count), (0, 0));
    }
}

#[test]
fn slow_consumer_slows_only_its_own_writers_and_stops_none() {
    let other_consumer = Client {
        consumer: 2,
        ..HEAVY
    };
    let outcomes = run_node(&[HEAVY, other_consumer], Some(1));
    let [slowed_mib, other_mib] = [0, 1].map(|index| outcomes[index].byte_count >> 20);
    assert!((20..45).contains(&slowed_mib), "{slowed_mib}");
    assert!(other_mib > 200, "{other_mib}");
}

#[test]
fn tenant_limit_holds_its_rate_and_refuses_heavy_timelines_first() {
    let rate = NonZeroU64::new(100_000).unwrap();
    let mut ingress = Ingress::default();
    ingress.set_tenant_limits(TenantLimits {
        default_rate: None,
        tenant_rates: [(TenantId(1), rate)].into_iter().collect(),
    });
    let mut admitted_bytes = 0;
    for now in (0..10_000).map(|step| Instant::ZERO + STEP * step) {
        let mut admit_append = |tenant, byte_count, uncommitted_bytes| {
            let append = NewBytes {
                byte_count,
                uncommitted_bytes,
            };
            ingress.admit_append(now, TenantId(tenant), append)
        };
        match admit_append(1, 1000, 1 << 20) {
            Ok(()) => admitted_bytes += 1000,
            Err(refusal) => assert!(refusal.to_string().contains("limit of 100000 bytes")),
        }
        assert_eq!(admit_append(1, 10, 10), Ok(()));
        assert_eq!(admit_append(2, 1 << 20, 1 << 20), Ok(()));
    }
    // Ten seconds and the burst, less what the quiet timeline has used.
    assert!(
        (990_000..1_010_000).contains(&admitted_bytes),
        "{admitted_bytes}"
    );
}
