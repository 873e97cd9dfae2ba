//! Replaces a primary with a standby, without losing a confirmed commit.

use std::time::{Duration, Instant};

use walbroker_client::Client;
use walbroker_core::catalog::{Catalog, Change, ConsumerSpec, TimelineRequest, TimelineSpec};
use walbroker_core::{Lsn, TimelineId};
use walbroker_proto::Identity;

use crate::connection::Connection;
use crate::lineage::Lineage;
use crate::names::parse_lsn;
use crate::promotion::Successor;
use crate::records::has_complete_record;
use crate::server::Server;
use crate::setup::require_administrator;
use crate::{PostgresError, PrimarySettings};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long replay may stand still beyond the caller's timeout. A standby sleeps for
/// `wal_retrieve_retry_interval`, 5 s by default, before it asks for more WAL.
const REPLAY_SLACK: Duration = Duration::from_secs(5);

/// The default wait of `pg_promote`.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(60);

/// Seals `timeline`, waits until the standby has replayed all of it, promotes the standby, and
/// returns its new, linked timeline and whether the standby was the consumer. After an error it can
/// be repeated, with any standby.
///
/// It calls `pg_promote` in `database`, and fails if replay stands still for about `timeout`.
pub async fn fail_over(
    client: &Client,
    standby: &PrimarySettings,
    database: &str,
    timeline: TimelineId,
    timeout: Duration,
) -> Result<(TimelineSpec, bool), PostgresError> {
    require_administrator(client)?;
    let spec = client.find_timeline(timeline).await?;
    let mut session = Connection::open_session(standby, database).await?;
    let cleanup_command = session
        .query_row("SHOW archive_cleanup_command")
        .await?
        .concat();
    let was_consumer =
        spec.consumer != ConsumerSpec::NONE && cleanup_command.contains("report-durable");
    // The promotion's checkpoint would remove WAL that the new timeline needs.
    let mut wal_reservation = Connection::open_replication(standby).await?;
    if is_in_recovery(&mut session).await? {
        wal_reservation.create_temporary_slot().await?;
        check_standby(client, standby, &mut session, &spec, timeout).await?;
        check_catalog_writes(client, &spec).await?;
        let end_lsn = client.seal_timeline(timeline).await?;
        wait_for_replay(client, &mut session, &spec, end_lsn, timeout).await?;
        // A standby can replay a clone's WAL as far, which only its content shows.
        check_standby(client, standby, &mut session, &spec, timeout).await?;
        promote_standby(&mut session).await?;
    }
    // A primary reports no restart point. With TLS, the id is also what lets other servers read.
    let keeps_consumer =
        !was_consumer || client.get_transport().get_own_identity() != Identity::Unrestricted;
    let successor = Successor {
        client,
        predecessor: spec,
        tenant: spec.tenant,
        consumer: if keeps_consumer {
            spec.consumer
        } else {
            ConsumerSpec::NONE
        },
        may_branch: false,
        may_seal: true,
    };
    let server = Server::connect(standby).await?;
    Ok((successor.link_server(standby, server).await?, was_consumer))
}

/// Finds what would stop the promotion, so that a mistake seals nothing.
async fn check_standby(
    client: &Client,
    standby: &PrimarySettings,
    session: &mut Connection,
    spec: &TimelineSpec,
    timeout: Duration,
) -> Result<(), PostgresError> {
    let mut lineage = Lineage::default();
    lineage.load_later(client, spec.id).await?;
    if let Some(newest) = lineage.iter_specs().next_back() {
        return Err(PostgresError::Superseded {
            timeline: spec.id,
            newest: newest.id,
        });
    }
    compare_standby_wal(client, standby, spec, timeout).await?;
    let delay_condition = format!(
        "extract(epoch FROM current_setting('recovery_min_apply_delay')::interval) <= {}",
        timeout.as_secs()
    );
    for (condition, requirement) in [
        (
            "has_function_privilege('pg_promote(boolean, integer)', 'EXECUTE')",
            "the role must be allowed to execute pg_promote",
        ),
        ("NOT pg_is_wal_replay_paused()", "replay must not be paused"),
        (
            "current_setting('restore_command') <> ''",
            "restore_command must run `walbroker postgres restore-wal`",
        ),
        (
            &delay_condition,
            "recovery_min_apply_delay must not exceed --timeout",
        ),
        (
            "count(*) < current_setting('max_replication_slots')::int FROM pg_replication_slots",
            "max_replication_slots must leave two slots free",
        ),
    ] {
        if session.query_row(&format!("SELECT {condition}")).await? != ["t"] {
            return Err(PostgresError::UnfitStandby(requirement));
        }
    }
    Ok(())
}

/// Verifies the last segment that the standby shares with the timeline. A standby unlinks that file
/// each time it restores a newer copy, so only an absence that lasts for `timeout` is an error.
async fn compare_standby_wal(
    client: &Client,
    standby: &PrimarySettings,
    spec: &TimelineSpec,
    timeout: Duration,
) -> Result<(), PostgresError> {
    let start_time = Instant::now();
    loop {
        let mut server = Server::connect(standby).await?;
        server.source.check_timeline(spec.id)?;
        let commit_lsn = client.get_reader().get_commit_lsn(spec.id).await?;
        let shared_lsn = commit_lsn.min(server.flush_lsn).max(spec.start_lsn);
        match server
            .verify_last_segment(client, spec.id, shared_lsn)
            .await
        {
            Err(PostgresError::WalRemoved(lsn)) if start_time.elapsed() >= timeout => {
                return Err(PostgresError::StandbyLacksWal(lsn));
            }
            Err(PostgresError::WalRemoved(_)) => drop(server),
            result => return result,
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A seal needs no object store, but the successor of `spec` does. One commit that creates and
/// deletes a similar timeline tests the same permissions, placement and store.
async fn check_catalog_writes(client: &Client, spec: &TimelineSpec) -> Result<(), PostgresError> {
    let timeline = rand::random::<u128>().into();
    let requests = [TimelineRequest {
        tenant: spec.tenant,
        consumer: Some(spec.consumer),
        ..TimelineRequest::new(timeline)
    }];
    let plan_changes = |catalog: &Catalog| {
        if catalog.is_deleted(timeline) {
            return Ok(Vec::new());
        }
        let specs = catalog.place_timelines(&requests)?;
        Ok(vec![
            Change::CreateTimeline(specs[0]),
            Change::DeleteTimeline(timeline),
        ])
    };
    match client
        .get_catalog_client()
        .commit_changes(plan_changes)
        .await
    {
        Ok(_) => Ok(()),
        Err(error) => Err(PostgresError::CatalogUnwritable(error.into())),
    }
}

async fn wait_for_replay(
    client: &Client,
    session: &mut Connection,
    spec: &TimelineSpec,
    end_lsn: Lsn,
    timeout: Duration,
) -> Result<(), PostgresError> {
    let (mut replay_lsn, mut progress_time) = (Lsn(0), Instant::now());
    loop {
        let text = session
            .query_row("SELECT pg_last_wal_replay_lsn()")
            .await?
            .concat();
        let lsn = parse_lsn(&text)
            .ok_or_else(|| PostgresError::Protocol(format!("a replay LSN of {text:?}")))?;
        if lsn > replay_lsn {
            (replay_lsn, progress_time) = (lsn, Instant::now());
            if !has_complete_record(client, spec, lsn, end_lsn).await? {
                return Ok(());
            }
        } else if progress_time.elapsed() > timeout.saturating_add(REPLAY_SLACK) {
            return Err(PostgresError::ReplayStalled {
                replay_lsn,
                end_lsn,
            });
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn promote_standby(session: &mut Connection) -> Result<(), PostgresError> {
    session
        .query_row("SELECT pg_promote(wait => false)")
        .await?;
    let start_time = Instant::now();
    while is_in_recovery(session).await? {
        if start_time.elapsed() > PROMOTION_TIMEOUT {
            return Err(PostgresError::PromotionPending(PROMOTION_TIMEOUT));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn is_in_recovery(session: &mut Connection) -> Result<bool, PostgresError> {
    Ok(session.query_row("SELECT pg_is_in_recovery()").await? == ["t"])
}
