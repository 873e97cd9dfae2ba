//! The parameters of the log benchmark.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use walbroker_core::protocol::MAX_CHUNK_BYTES;

/// The parameters of [`super::run_log_bench`].
#[derive(Clone, Debug, clap::Args)]
pub struct LogBenchSettings {
    /// Existing directory on the measured disk
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    pub directory: PathBuf,
    /// Existing directory, such as /dev/shm, for the other two log nodes and the object store. It
    /// needs three times --size [default: --directory]
    #[arg(long, value_name = "DIRECTORY")]
    pub peer_directory: Option<PathBuf>,
    /// Size of one append, up to 1MiB
    #[arg(long, value_name = "BYTES", default_value = "256KiB")]
    pub record_size: ByteSize,
    /// Timelines, which receive appends in turn
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    pub timelines: usize,
    /// Uncommitted appends of all writers together
    #[arg(long, value_name = "COUNT", default_value_t = 384)]
    pub in_flight: usize,
    /// Writer threads, each with its own timelines and connections
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    pub writers: usize,
    /// Limit on the appended bytes
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    pub size: ByteSize,
    /// Limit on the time of the appends
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Afterwards, append open-loop for this long, and time a restart, a reboot and a rebuild
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub aged_duration: Option<Duration>,
    /// Appends per second during --aged-duration
    #[arg(long, value_name = "COUNT", default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub aged_rate: u64,
    /// Use mutual TLS
    #[arg(long)]
    pub tls: bool,
}

impl LogBenchSettings {
    pub(super) fn validate_limits(&self) -> anyhow::Result<()> {
        let Self {
            record_size,
            writers,
            size,
            ..
        } = *self;
        anyhow::ensure!(
            (1..=MAX_CHUNK_BYTES as u64).contains(&record_size.0),
            "record_size is {record_size}, expected 1 to {MAX_CHUNK_BYTES} bytes"
        );
        anyhow::ensure!(
            (1..=self.timelines.min(self.in_flight)).contains(&writers),
            "writers is {writers}, expected at least 1 and at most timelines and in_flight"
        );
        anyhow::ensure!(
            size.0 / record_size.0 >= writers as u64,
            "size is {size}, expected at least one record for each writer"
        );
        Ok(())
    }
}
