//! The settings of a log node process.

use std::num::NonZeroU64;
use std::path::PathBuf;

use bytesize::ByteSize;
use humantime::Duration;
use walbroker_catalog::fleet::{MoveLimits, ReplacementSettings};
use walbroker_log_node_core::{
    DEFAULT_HIBERNATION_DELAY, LogNodeSettings as CoreSettings, TenantLimits, TrustedTenants,
};
use walbroker_remote_store::StoreSettings;
use walbroker_remote_store::get_max_request_count;
use walbroker_service::{FleetSettings, NodeSettings};

/// A PUT, and one more for the reads that follow it. Uploads must wait in their own queue, where no
/// timeout runs, and not for a connection.
const REQUESTS_PER_UPLOAD: usize = 2;

const MIN_DISK_BUDGET: ByteSize = ByteSize::mib(32);

/// The settings of a log node process.
#[derive(Clone, Debug, clap::Args)]
pub struct LogNodeSettings {
    #[command(flatten)]
    pub node: NodeSettings,
    #[command(flatten)]
    pub fleet: FleetSettings,
    #[command(flatten)]
    pub store: StoreSettings,
    /// Directory of the node's log
    #[arg(long, value_name = "DIRECTORY")]
    pub data_directory: PathBuf,
    /// Directory on tmpfs whose marker proves after a restart that the disk is current
    #[arg(long, value_name = "DIRECTORY")]
    pub runtime_directory: PathBuf,
    /// Accepts a data directory on tmpfs, where a power loss erases acknowledged data
    #[arg(long)]
    pub allow_volatile_data: bool,
    /// Serves from an intact disk at once after a reboot. Set it only if no snapshot or rollback can
    /// restore the disk, as with local NVMe: an old disk could then lose acknowledged data. It adds
    /// a synchronous write to each batch, and must be set before the reboot
    // It lets timelines commit after a reboot beside a dead node or without the store. It is off,
    // because no node can tell a block-level snapshot from a power loss. See `journal/trusted-reboots.md`.
    #[arg(long)]
    pub trust_disk_after_reboot: bool,
    /// Stores each segment as the log's bytes, for programs that read the bucket without zstd
    // It saves only the compression's processor time. It is off, because PostgreSQL's WAL then takes
    // several times the space. See `journal/compressed-segments.md`.
    #[arg(long)]
    pub skip_segment_compression: bool,
    /// Limit on the size of the log, at least 32MiB [default: the file system's free space]
    #[arg(long, value_name = "SIZE", value_parser = parse_disk_budget)]
    pub disk_budget: Option<ByteSize>,
    /// Limit on the untrimmed log of one timeline
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(CoreSettings::default().timeline_retention_bytes))]
    pub timeline_retention: ByteSize,
    /// Limits on the bytes that a tenant appends to this node per second, such as
    /// `7=10MiB,default=50MiB` [default: none]
    #[arg(long, value_name = "TENANT=SIZE,...", value_parser = parse_tenant_limits)]
    pub tenant_rate_limit: Option<TenantLimits>,
    /// The tenants whose certificates may write without a gateway, such as `7,12`, or `all`. A
    /// faulty program with such a certificate can corrupt its tenant's timelines [default: none]
    #[arg(long, value_name = "TENANT,...", value_parser = parse_trusted_tenants)]
    pub trusted_tenants: Option<TrustedTenants>,
    /// How often a replica publishes changed progress
    #[arg(long, value_name = "DURATION", default_value_t = CoreSettings::default().report_interval.into())]
    pub report_interval: Duration,
    /// How long an upload lease lasts, and how long its holder may be silent
    #[arg(long, value_name = "DURATION", default_value_t = CoreSettings::default().lease_duration.into())]
    pub lease_duration: Duration,
    /// How long a live holder may leave a segment waiting before its lease moves
    #[arg(long, value_name = "DURATION", default_value_t = CoreSettings::default().upload_stall_timeout.into())]
    pub upload_stall_timeout: Duration,
    /// How long a writer may be silent before the replicas commit its tail
    #[arg(long, value_name = "DURATION", default_value_t = CoreSettings::default().tail_recovery_timeout.into())]
    pub tail_recovery_timeout: Duration,
    /// How long one write may take before the node releases its streams and leases
    #[arg(long, value_name = "DURATION", default_value_t = CoreSettings::default().disk_stall_timeout.into())]
    pub disk_stall_timeout: Duration,
    /// How long a replica must be without a client's request before it hibernates
    #[arg(long, value_name = "DURATION", default_value_t = DEFAULT_HIBERNATION_DELAY.into())]
    pub hibernation_delay: Duration,
    /// How long after its last commit the incomplete segment of an idle timeline is in the store
    #[arg(long, value_name = "DURATION", default_value_t = CoreSettings::default().archive_after.into())]
    pub archive_after: Duration,
    /// How long another log node may be dead before the fleet replaces its replicas
    #[arg(long, value_name = "DURATION", default_value_t = ReplacementSettings::default().timeout.into(), value_parser = parse_replacement_timeout)]
    pub replacement_timeout: Duration,
    /// Limit on the log bytes that the fleet copies per second to replace them
    #[arg(long, value_name = "SIZE", default_value = "128MiB", value_parser = parse_rate)]
    pub replacement_rate: NonZeroU64,
    /// Add this stopped node's catalog and segments to a store that was restored from a backup,
    /// list what is missing, and exit
    #[arg(long)]
    pub recover_store: bool,
    /// With --recover-store: also upload the segments that it lists as unproven
    #[arg(long, requires = "recover_store")]
    pub accept_uncompared_segments: bool,
}

impl LogNodeSettings {
    pub(crate) fn to_core_settings(&self) -> CoreSettings {
        let defaults = CoreSettings::default();
        CoreSettings {
            report_interval: *self.report_interval,
            lease_duration: *self.lease_duration,
            upload_stall_timeout: *self.upload_stall_timeout,
            tail_recovery_timeout: *self.tail_recovery_timeout,
            disk_stall_timeout: *self.disk_stall_timeout,
            hibernation_delay: Some(*self.hibernation_delay),
            archive_after: *self.archive_after,
            timeline_retention_bytes: self.timeline_retention.as_u64(),
            max_upload_count: (defaults.max_upload_count)
                .min(get_max_request_count().div_ceil(REQUESTS_PER_UPLOAD)),
            ..defaults
        }
    }

    pub(crate) fn to_replacement_settings(&self) -> ReplacementSettings {
        ReplacementSettings {
            timeout: *self.replacement_timeout,
            limits: MoveLimits {
                max_bytes_per_second: self.replacement_rate,
                ..MoveLimits::default()
            },
        }
    }

    pub(crate) fn get_disk_budget_bytes(&self) -> u64 {
        self.disk_budget.map_or(u64::MAX, |budget| budget.as_u64())
    }

    /// Returns the disk budget, or the size of the file system if that is known and lower.
    pub(crate) fn measure_max_log_bytes(&self) -> u64 {
        let statistics = rustix::fs::statvfs(&self.data_directory).ok();
        (statistics.filter(|it| it.f_blocks > 0))
            .map_or(u64::MAX, |it| it.f_blocks.saturating_mul(it.f_frsize))
            .min(self.get_disk_budget_bytes())
    }
}

/// Zero often means "never", but would move every replica of a node as soon as it is excluded.
fn parse_replacement_timeout(text: &str) -> anyhow::Result<Duration> {
    let timeout: Duration = text.parse()?;
    anyhow::ensure!(
        !timeout.is_zero(),
        "expected above 0. To disable replacements, set a long duration such as 100years"
    );
    Ok(timeout)
}

fn parse_rate(text: &str) -> Result<NonZeroU64, String> {
    NonZeroU64::new(text.parse::<ByteSize>()?.as_u64()).ok_or_else(|| "expected above 0".to_owned())
}

fn parse_tenant_limits(text: &str) -> Result<TenantLimits, String> {
    let mut limits = TenantLimits::default();
    for entry in text.split(',').map(str::trim) {
        let (name, rate) = (entry.split_once('='))
            .ok_or_else(|| format!("{entry:?}: expected TENANT=SIZE or default=SIZE"))?;
        let rate = parse_rate(rate.trim()).map_err(|cause| format!("{entry:?}: {cause}"))?;
        let previous_rate = match (name.trim(), name.trim().parse()) {
            ("default", _) => limits.default_rate.replace(rate),
            (_, Ok(tenant)) => limits.tenant_rates.insert(tenant, rate),
            (name, Err(_)) => return Err(format!("{name:?}: expected a tenant id or \"default\"")),
        };
        if previous_rate.is_some() {
            return Err(format!("{:?} has two limits", name.trim()));
        }
    }
    Ok(limits)
}

fn parse_trusted_tenants(text: &str) -> Result<TrustedTenants, String> {
    if text.trim() == "all" {
        return Ok(TrustedTenants::All);
    }
    let names = text
        .split(',')
        .map(str::trim)
        .filter(|name| !name.is_empty());
    let tenants = names.map(|name| {
        name.parse()
            .map_err(|_| format!("{name:?}: expected tenant ids, or only \"all\""))
    });
    tenants
        .collect::<Result<_, _>>()
        .map(TrustedTenants::Listed)
}

fn parse_disk_budget(text: &str) -> Result<ByteSize, String> {
    let budget = text.parse()?;
    if budget >= MIN_DISK_BUDGET {
        Ok(budget)
    } else {
        Err(format!("expected at least {MIN_DISK_BUDGET}"))
    }
}
