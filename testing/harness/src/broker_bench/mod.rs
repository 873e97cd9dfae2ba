//! Loads a real broker process open-loop through the real client library, and verifies every
//! delivery.

mod fleet;
mod node;
mod report;
mod server;
mod settings;
mod target;
mod valkey;
mod verifier;
mod workload;

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use self::fleet::{Fleet, get_freeze_interval};
use self::node::{Phase, RunContext};
pub use self::report::BrokerBenchReport;
pub use self::settings::{BenchCase, BrokerBenchSettings, ValkeyChannels};
use self::target::{Brokers, Sample, Target, Valkey};
use self::workload::Workload;

const PREPARATION_TIMEOUT: Duration = Duration::from_secs(120);
/// How long after the load a final value counts as missing.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// The search ends when the sustained and the failed rate are within this factor.
const SEARCH_PRECISION: f64 = 1.1;

/// Runs the benchmark. It starts brokers from the current executable, which must be `walbroker`.
pub async fn run_broker_bench(settings: &BrokerBenchSettings) -> anyhow::Result<BrokerBenchReport> {
    settings.validate_settings()?;
    let mut report = measure_target::<Brokers>(settings).await?;
    if settings.valkey_server.is_some() {
        let valkey_report = measure_target::<Valkey>(settings).await?;
        report.add_valkey_report(&valkey_report, settings.valkey_channels);
    }
    Ok(report)
}

async fn measure_target<T: Target>(
    settings: &BrokerBenchSettings,
) -> anyhow::Result<BrokerBenchReport> {
    let (mut rate, mut sustained, mut failed_rate) = (settings.rate, None, None);
    loop {
        let report = run_load::<T>(settings, rate).await?;
        tracing::info!(rate, ?report, "finished a run");
        // A search must not hide a wrong answer behind a lower rate.
        if !settings.find_max_rate || report.wrong_values + report.order_violations > 0 {
            return Ok(report);
        }
        if report.is_sustained {
            sustained = Some((rate, report));
        } else {
            failed_rate = Some(rate);
        }
        rate = match (&sustained, failed_rate) {
            (Some((low, report)), Some(high))
                if high as f64 <= *low as f64 * SEARCH_PRECISION + 1.0 =>
            {
                return Ok(report.clone());
            }
            (Some((low, _)), Some(high)) => (*low as f64 * high as f64).sqrt().ceil() as u64,
            (Some(_), None) => rate * 2,
            (None, _) if rate * 64 > settings.rate && rate > 1 => rate / 2,
            (None, _) => anyhow::bail!("no rate down to {rate} updates/s is sustained"),
        };
    }
}

async fn run_load<T: Target>(
    settings: &BrokerBenchSettings,
    rate: u64,
) -> anyhow::Result<BrokerBenchReport> {
    let workload = Workload::new(settings, rate);
    let target = T::start_target(settings, workload.cluster).await?;
    let mut fleet = prepare_fleet(settings, workload, &target).await?;

    let first_sample = target.read_sample().await?;
    let (start, initial_cpu_time) = (Instant::now(), read_own_cpu_time()?);
    fleet.begin_phase(Phase::Running { start });
    let longest_query = target.run_case(settings, start).await?;
    sleep_until(start + settings.duration).await;
    let last_sample = target.read_sample().await?;
    let (elapsed, cpu_time) = (start.elapsed(), read_own_cpu_time()? - initial_cpu_time);
    fleet.wait_for_completion(DRAIN_TIMEOUT).await?;
    let observations = fleet.stop_nodes().await?;

    let get_recovery_ms =
        |offset: Duration| observations.get_recovery_micros(offset.as_micros() as u64) as f64 / 1e3;
    let restart_offset = (last_sample.start_time).and_then(|at| at.checked_duration_since(start));
    let mut report = BrokerBenchReport::new(&observations, settings.duration);
    report.client_cores = cpu_time.div_duration_f64(elapsed);
    report.client_cores_per_log_node = report.client_cores / f64::from(settings.log_nodes);
    report.view_rebuild_ms = restart_offset.map(get_recovery_ms);
    report.wake_recovery_ms =
        get_freeze_interval(settings).map(|freeze| get_recovery_ms(freeze.end));
    report.query_max_ms = longest_query.map(|duration| duration.as_secs_f64() * 1e3);
    add_server_usage(
        &mut report,
        [first_sample, last_sample],
        elapsed,
        restart_offset,
    );
    Ok(report)
}

/// Starts the nodes, and waits until each has the initial value of all of its subscriptions.
async fn prepare_fleet<T: Target>(
    settings: &BrokerBenchSettings,
    workload: Workload,
    target: &T,
) -> anyhow::Result<Fleet> {
    let mut fleet = Fleet::start::<T::Connection>(RunContext {
        settings: settings.clone(),
        workload,
        addresses: target.list_addresses(),
        phase: watch::Sender::new(Phase::Subscribing),
        completed_count: 0.into(),
    })?;
    if fleet.wait_for_completion(PREPARATION_TIMEOUT).await? {
        fleet.begin_phase(Phase::PublishingInitialValues);
        if fleet.wait_for_completion(PREPARATION_TIMEOUT).await? {
            return Ok(fleet);
        }
    }
    anyhow::bail!(
        "the initial values did not arrive within {PREPARATION_TIMEOUT:?}; \
         set WALBROKER_LOG_LEVEL=warn to see the nodes' errors"
    )
}

/// After a restart at `restart_offset`, the rates cover only the new process.
fn add_server_usage(
    report: &mut BrokerBenchReport,
    samples: [Sample; 2],
    elapsed: Duration,
    restart_offset: Option<Duration>,
) {
    let [first, last] = samples.map(|sample| sample.counters);
    let convert_to_mib = |byte_count: u64| (byte_count as f64 / f64::from(1 << 20)).round();
    report.broker_initial_rss_mib = first.resident_bytes.map(convert_to_mib);
    report.broker_rss_mib = last.resident_bytes.map(convert_to_mib);
    report.broker_peak_rss_mib = last.peak_resident_bytes.map(convert_to_mib);
    let base = restart_offset.map_or(first, |_| Default::default());
    let running_time = elapsed.saturating_sub(restart_offset.unwrap_or_default());
    report.broker_cores = (last.cpu_seconds - base.cpu_seconds) / running_time.as_secs_f64();
    let delivery_count = last.delivery_count - base.delivery_count;
    report.bytes_per_delivery = (delivery_count > 0)
        .then(|| (last.sent_bytes - base.sent_bytes) as f64 / delivery_count as f64);
}

fn read_own_cpu_time() -> anyhow::Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}
