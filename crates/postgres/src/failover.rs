//! Replaces a primary with a standby, without losing a confirmed commit.

use std::time::{Duration, Instant};

use walbroker_catalog::{
    Catalog, ConsumerSpec, MAX_POSTGRES_TIMELINE, TimelineRequest, TimelineSpec,
};
use walbroker_client::Client;
use walbroker_core::{Lsn, TimelineId};
use walbroker_proto::Identity;

use crate::ancestry::Ancestry;
use crate::connection::Connection;
use crate::conninfo::is_gateway_conninfo;
use crate::databases::check_database_move;
use crate::lineage::{Lineage, require_newest};
use crate::link_owner::plan_tombstone;
use crate::names::{SlotName, parse_lsn};
use crate::promotion::{Successor, has_seal_promise};
use crate::replication::SlotState;
use crate::requirements::check_requirements;
use crate::server::Server;
use crate::setup::require_administrator;
use crate::slots::SlotManager;
use crate::start_record::verify_start_record;
use crate::{DatabaseReference, PostgresError, PrimarySettings};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long replay may stand still beyond the caller's timeout. A standby sleeps for
/// `wal_retrieve_retry_interval`, 5 s by default, before it asks for more WAL.
const REPLAY_SLACK: Duration = Duration::from_secs(5);

/// The default wait of `pg_promote`.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(60);

/// Seals the timeline of `reference`, waits until the standby has replayed all of it, promotes the standby, and
/// returns its new, linked timeline and whether the standby was the consumer. After an error it can
/// be repeated, with any standby.
///
/// It calls `pg_promote` in `database`, and fails if replay stands still for about `timeout`.
pub async fn fail_over(
    client: &Client,
    standby: &PrimarySettings,
    database: &str,
    reference: &DatabaseReference,
    timeout: Duration,
) -> Result<(TimelineSpec, bool), PostgresError> {
    require_administrator(client)?;
    let spec = find_replaced_timeline(client, standby, reference).await?;
    let timeline = spec.id;
    let number = timeline.get_postgres_timeline();
    if spec.is_postgres() && number >= MAX_POSTGRES_TIMELINE {
        return Err(PostgresError::TimelineNumber(number + 1));
    }
    let mut session = Connection::open_session(standby, database).await?;
    let cleanup_command = session.show_setting("archive_cleanup_command").await?;
    let was_consumer =
        spec.consumer != ConsumerSpec::NONE && cleanup_command.contains("report-durable");
    // A primary reports no restart point. With TLS, the id is also what lets other servers read.
    let keeps_consumer =
        !was_consumer || client.get_transport().get_own_identity() != Identity::Unrestricted;
    let slots = SlotManager {
        settings: standby,
        database,
    };
    let successor = Successor {
        client,
        slots,
        predecessor: spec,
        tenant: spec.tenant,
        consumer: if keeps_consumer {
            spec.consumer
        } else {
            ConsumerSpec::NONE
        },
        may_branch: false,
        may_seal: true,
        is_named: false,
    };
    let failover = async {
        if is_in_recovery(&mut session).await?
            && let Err(error) = seal_and_promote(client, slots, &mut session, &spec, timeout).await
            // An overlapping command may have promoted the server. The link verifies it again.
            && is_in_recovery(&mut session).await.unwrap_or(true)
        {
            return Err(error);
        }
        successor.link_server(Server::connect(standby).await?).await
    };
    match failover.await {
        Ok(spec) => Ok((spec, was_consumer)),
        Err(error) => Err(handle_failure(slots, timeline, error).await),
    }
}

/// A name has moved on once the failover is linked, so a repetition continues from the predecessor.
async fn find_replaced_timeline(
    client: &Client,
    standby: &PrimarySettings,
    reference: &DatabaseReference,
) -> Result<TimelineSpec, PostgresError> {
    let spec = reference.find_current_timeline(client).await?;
    let link = client.get_catalog_client().get_catalog().get_link(spec.id);
    if let (DatabaseReference::Name(_), Some(link)) = (reference, link)
        && let mut server = Server::connect(standby).await?
        && server.source == spec.id.into()
        && !server.connection.is_in_recovery().await?
        && !has_seal_promise(client, &spec).await
    {
        return Ok(client.find_timeline(link.predecessor).await?);
    }
    Ok(spec)
}

/// Drops the slot of this failover if `error` proves it unused, and otherwise names it in the result.
async fn handle_failure(
    slots: SlotManager<'_>,
    timeline: TimelineId,
    error: PostgresError,
) -> PostgresError {
    let slot = SlotName::Failover(timeline);
    let read_slot = async {
        // Both errors show that another server has taken over.
        if let PostgresError::Superseded { .. } | PostgresError::NumberInUse(_) = error {
            slots.drop_slots(&[slot]).await?;
        }
        let mut connection = Connection::open_replication(slots.settings).await?;
        connection.read_slot(slot).await
    };
    match read_slot.await {
        Ok(SlotState::Missing) => error,
        _ => PostgresError::FailoverPending {
            timeline,
            cause: Box::new(error),
        },
    }
}

async fn seal_and_promote(
    client: &Client,
    slots: SlotManager<'_>,
    session: &mut Connection,
    spec: &TimelineSpec,
    timeout: Duration,
) -> Result<(), PostgresError> {
    let standby = slots.settings;
    check_database_move(&client.get_catalog_client().get_catalog(), spec.id, standby)?;
    check_wal_senders(standby).await?;
    check_standby(client, standby, session, spec, timeout).await?;
    // Only replay shows that restore_command works.
    match wait_for_replay(client, standby, session, spec, timeout).await {
        Err(PostgresError::ReplayStalled {
            replay_lsn,
            end_lsn,
        }) => Err(PostgresError::StandbyBehind {
            replay_lsn,
            end_lsn,
        }),
        result => result,
    }?;
    wait_for_target_timeline(standby, spec, timeout).await?;
    check_catalog_writes(client, spec).await?;
    {
        let (mut server, ancestry, lsn) =
            prepare_comparison(client, standby, session, spec).await?;
        ancestry.verify_earlier_segments(&mut server, lsn).await?;
        verify_start_record(client, &mut server, spec.id, timeout).await?;
    }
    // An earlier attempt's slot retains nothing once invalidated, and PostgreSQL 18 cannot reuse it.
    let drop_invalidated_slot = format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots \
         WHERE slot_name = '{}' AND wal_status = 'lost'",
        SlotName::Failover(spec.id)
    );
    session.query_row(&drop_invalidated_slot).await?;
    // A restart point, or the promotion's checkpoint, would remove WAL that the successor needs.
    let retained_lsn = compare_standby_wal(client, standby, session, spec, timeout).await?;
    match slots
        .retain_wal(SlotName::Failover(spec.id), retained_lsn)
        .await
    {
        Err(PostgresError::WalRemoved(lsn)) => Err(PostgresError::StandbyLacksWal(lsn)),
        result => result,
    }?;
    client.seal_timeline(spec.id).await?;
    wait_for_replay(client, standby, session, spec, timeout).await?;
    // A standby can replay a clone's WAL as far, which only its content shows.
    check_standby(client, standby, session, spec, timeout).await?;
    promote_standby(session).await
}

/// Finds what would stop the promotion, so that a mistake seals nothing.
async fn check_standby(
    client: &Client,
    standby: &PrimarySettings,
    session: &mut Connection,
    spec: &TimelineSpec,
    timeout: Duration,
) -> Result<(), PostgresError> {
    require_newest(client, spec.id).await?;
    (Server::connect(standby)
        .await?
        .check_ownership(client, spec.id))
    .await?;
    compare_standby_wal(client, standby, session, spec, timeout).await?;
    // The slots of an earlier or overlapping attempt are among the two.
    let slot_condition = format!(
        "count(*) + 2 <= current_setting('max_replication_slots')::int FROM pg_replication_slots \
         WHERE slot_name <> '{}' AND NOT (temporary AND slot_name LIKE 'walbroker%')",
        SlotName::Failover(spec.id)
    );
    let delay_condition = format!(
        "extract(epoch FROM current_setting('recovery_min_apply_delay')::interval) <= {}",
        timeout.as_secs()
    );
    // Unlike `SHOW`, this view hides a setting that the role may not read.
    let query = "SELECT setting FROM pg_settings WHERE name = 'primary_conninfo'";
    let has_gateway = is_gateway_conninfo(&session.query_row(query).await?.concat());
    let source_condition = format!("{has_gateway} OR current_setting('restore_command') <> ''");
    for (condition, requirement) in [
        (
            "has_function_privilege('pg_promote(boolean, integer)', 'EXECUTE')",
            "the role must be allowed to execute pg_promote",
        ),
        ("NOT pg_is_wal_replay_paused()", "replay must not be paused"),
        (
            &source_condition,
            "restore_command must run `walbroker postgres restore-wal`, or primary_conninfo must name a gateway and the role must have pg_read_all_settings",
        ),
        (
            &delay_condition,
            "recovery_min_apply_delay must not exceed --timeout",
        ),
        (
            &slot_condition,
            "max_replication_slots must leave two slots free",
        ),
    ] {
        if session.query_row(&format!("SELECT {condition}")).await? != ["t"] {
            return Err(PostgresError::UnfitStandby(requirement));
        }
    }
    check_requirements(session, standby).await
}

/// The link, which follows the seal, needs two replication connections at once.
async fn check_wal_senders(standby: &PrimarySettings) -> Result<(), PostgresError> {
    let _first_connection = Connection::open_replication(standby).await?;
    match Connection::open_replication(standby).await {
        Err(PostgresError::Server { code, .. }) if code == "53300" => Err(
            PostgresError::UnfitStandby("max_wal_senders must leave two WAL senders free"),
        ),
        result => result.map(drop),
    }
}

/// Verifies the last segment that the standby shares with the timeline, and returns the LSN from
/// which it must retain WAL. A standby unlinks that file each time it restores a newer copy, so only
/// an absence that lasts for `timeout` is an error.
async fn compare_standby_wal(
    client: &Client,
    standby: &PrimarySettings,
    session: &mut Connection,
    spec: &TimelineSpec,
    timeout: Duration,
) -> Result<Lsn, PostgresError> {
    let start_time = Instant::now();
    loop {
        let (mut server, ancestry, lsn) =
            prepare_comparison(client, standby, session, spec).await?;
        let verification = async {
            let retained_lsn = ancestry.verify_server(&mut server, lsn).await?;
            // A standby that is behind is compared again before its promotion.
            if retained_lsn >= ancestry.get_end_lsn()
                && let Some(header_lsn) = ancestry.find_unverified_segment(&mut server, lsn).await?
                && let time = find_transaction_time(session).await?
                && !ancestry.has_replay_evidence(&mut server, lsn, time).await?
            {
                return Err(PostgresError::WalRemoved(header_lsn));
            }
            Ok(retained_lsn)
        };
        match verification.await {
            Err(PostgresError::WalRemoved(lsn)) if start_time.elapsed() >= timeout => {
                return Err(PostgresError::StandbyLacksWal(lsn));
            }
            Err(PostgresError::WalRemoved(_)) => drop(server),
            result => return result,
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns a replication connection to `standby`, the ancestry of `spec`, and the LSN below which their
/// WAL must be equal.
async fn prepare_comparison<'a>(
    client: &'a Client,
    standby: &PrimarySettings,
    session: &mut Connection,
    spec: &TimelineSpec,
) -> Result<(Server, Ancestry<'a>, Lsn), PostgresError> {
    // Read first, so that it belongs to the server's timeline or to an earlier one.
    let replay_lsn = get_replay_lsn(session).await?;
    let server = Server::connect(standby).await?;
    let lsn = find_comparable_lsn(client, &server, spec, replay_lsn).await?;
    let ancestry = Ancestry::load_from(client, spec.id, lsn).await?;
    Ok((server, ancestry, lsn))
}

/// Checks the standby's PostgreSQL timeline, and returns the LSN up to which it can send the WAL
/// that leads to `spec`.
async fn find_comparable_lsn(
    client: &Client,
    server: &Server,
    spec: &TimelineSpec,
    replay_lsn: Lsn,
) -> Result<Lsn, PostgresError> {
    let current = spec
        .id
        .with_postgres_timeline(server.source.postgres_timeline);
    // It may have streamed from a standby that an earlier attempt promoted, but did not link.
    if let Some(fork_lsn) = server
        .history
        .find_fork_lsn(spec.id.get_postgres_timeline())
        && has_seal_promise(client, spec).await
    {
        return server.source.check_timeline(current).map(|()| fork_lsn);
    }
    let mut lineage = Lineage::default();
    lineage.load_ancestors(client, spec.id).await?;
    let fork_lsn = lineage.find_shared_lsn(spec.id, current);
    server
        .source
        .check_timeline(fork_lsn.map_or(spec.id, |_| current))?;
    let fork_lsn = fork_lsn.unwrap_or_default();
    if replay_lsn > fork_lsn {
        return Err(PostgresError::UnfitStandby(
            "it has replayed an earlier timeline beyond the promotion, so it cannot follow this one",
        ));
    }
    // A standby on an ancestor restores the segment of the promotion from the later timeline, but
    // can send only the ancestor's file, which may be outdated.
    Ok(server.flush_lsn.min(spec.segment_size.round_down(fork_lsn)))
}

/// A seal needs no object store, but the successor of `spec` does. One commit that creates and
/// deletes a similar timeline tests the same permissions, placement and store.
pub(crate) async fn check_catalog_writes(
    client: &Client,
    spec: &TimelineSpec,
) -> Result<(), PostgresError> {
    let timeline = rand::random::<u128>().into();
    let plan_changes = |catalog: &Catalog| {
        if catalog.is_deleted(timeline) {
            return Ok(Vec::new());
        }
        let request = TimelineRequest {
            tenant: spec.tenant,
            consumer: Some(spec.consumer),
            ..TimelineRequest::new(timeline)
        };
        plan_tombstone(catalog, request)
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

async fn get_replay_lsn(session: &mut Connection) -> Result<Lsn, PostgresError> {
    let text = session
        .query_row("SELECT pg_last_wal_replay_lsn()")
        .await?
        .concat();
    parse_lsn(&text).ok_or_else(|| PostgresError::Protocol(format!("a replay LSN of {text:?}")))
}

/// Returns the timestamp of the last transaction that the standby has replayed since its start, in
/// microseconds since 2000-01-01.
async fn find_transaction_time(session: &mut Connection) -> Result<Option<i64>, PostgresError> {
    let query = "SELECT (extract(epoch FROM pg_last_xact_replay_timestamp() \
                 - timestamptz '2000-01-01 00:00+00') * 1000000)::bigint";
    Ok(session.query_row(query).await?.concat().parse().ok())
}

/// Waits until the standby has replayed every record that is committed at the time of the call.
async fn wait_for_replay(
    client: &Client,
    standby: &PrimarySettings,
    session: &mut Connection,
    spec: &TimelineSpec,
    timeout: Duration,
) -> Result<(), PostgresError> {
    // What a standby replays on a later PostgreSQL timeline is not this timeline's WAL.
    let history = Server::connect(standby).await?.history;
    let fork_lsn = history.find_fork_lsn(spec.id.get_postgres_timeline());
    let max_lsn = fork_lsn.unwrap_or(Lsn(u64::MAX));
    let first_lsn = get_replay_lsn(session).await?.min(max_lsn);
    let ancestry = Ancestry::load_from(client, spec.id, first_lsn).await?;
    let (mut replay_lsn, mut progress_time) = (Lsn(0), Instant::now());
    loop {
        let lsn = get_replay_lsn(session).await?.min(max_lsn);
        if lsn > replay_lsn {
            (replay_lsn, progress_time) = (lsn, Instant::now());
            if !ancestry.has_record_after(lsn).await? {
                return Ok(());
            }
        } else if progress_time.elapsed() > timeout.saturating_add(REPLAY_SLACK) {
            return Err(PostgresError::ReplayStalled {
                replay_lsn,
                end_lsn: ancestry.get_end_lsn(),
            });
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Waits until a promotion would make `spec` the standby's parent. If that timeline has no record,
/// the only evidence is its history file, which the standby restores when it changes its target.
async fn wait_for_target_timeline(
    standby: &PrimarySettings,
    spec: &TimelineSpec,
    timeout: Duration,
) -> Result<(), PostgresError> {
    let (number, start_time) = (spec.id.get_postgres_timeline(), Instant::now());
    let mut server = Server::connect(standby).await?;
    while server.source.postgres_timeline < number
        && server.connection.read_history(number).await?.0.is_empty()
    {
        if start_time.elapsed() > timeout.saturating_add(REPLAY_SLACK) {
            return Err(PostgresError::UnfitStandby(
                "it has not restored this timeline's history file: check recovery_target_timeline and restore_command, which it does not run while it streams from primary_conninfo",
            ));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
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
