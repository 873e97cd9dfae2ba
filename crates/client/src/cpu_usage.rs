//! Measures how scarce processor time is for this process.

use std::fs::File;
use std::io::Read;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The unit of `/proc/stat`.
const TICKS_PER_SECOND: f64 = 100.0;

/// A process that has a machine to itself takes cores from nobody, so its own use counts only as
/// it approaches its limit.
const OWN_USE_WEIGHT: f64 = 0.25;

/// Cumulative times at one instant.
#[derive(Clone, Copy, Debug)]
struct Sample {
    time: Instant,
    process_time: Duration,
    /// The busy and total ticks of all processors, where `/proc/stat` exists.
    machine_ticks: Option<(u64, u64)>,
}

#[derive(Debug)]
pub(crate) struct CpuMeter {
    /// Respects the affinity mask and the cgroup's quota.
    core_count: f64,
    previous: Sample,
}

impl CpuMeter {
    pub(crate) fn new() -> Self {
        Self {
            core_count: std::thread::available_parallelism().map_or(1, usize::from) as f64,
            previous: take_sample(),
        }
    }

    /// Returns the utilization since the last call, from 0 to 1: the share of the machine that other
    /// processes use, or the weighted share of its cores that this one uses if that is higher.
    pub(crate) fn measure_utilization(&mut self) -> f64 {
        let sample = take_sample();
        let previous = std::mem::replace(&mut self.previous, sample);
        compute_utilization(previous, sample, self.core_count)
    }
}

fn compute_utilization(start: Sample, end: Sample, core_count: f64) -> f64 {
    let own_time = end.process_time - start.process_time;
    let own_share = own_time.div_duration_f64(end.time - start.time) / core_count;
    let other_share = (end.machine_ticks.zip(start.machine_ticks)).map(|(new, old)| {
        let busy_ticks = new.0.saturating_sub(old.0) as f64;
        (busy_ticks - own_time.as_secs_f64() * TICKS_PER_SECOND)
            / new.1.saturating_sub(old.1).max(1) as f64
    });
    (own_share * OWN_USE_WEIGHT).max(other_share.unwrap_or(0.0))
}

fn take_sample() -> Sample {
    let mut text = [0; 256];
    let read = File::open("/proc/stat").and_then(|mut file| file.read(&mut text));
    Sample {
        time: Instant::now(),
        process_time: (clock_gettime(ClockId::ProcessCPUTime).try_into()).unwrap_or_default(),
        machine_ticks: (read.ok()).and_then(|length| parse_ticks(&text[..length])),
    }
}

fn parse_ticks(text: &[u8]) -> Option<(u64, u64)> {
    let line = str::from_utf8(text).ok()?.lines().next()?;
    let mut fields = line.split_whitespace().skip(1).map(str::parse::<u64>);
    let [user, nice, system, idle, iowait, irq, softirq] =
        std::array::from_fn(|_| fields.next().and_then(Result::ok));
    let busy = user? + nice? + system? + irq? + softirq?;
    Some((busy, busy + idle? + iowait?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_use_counts_less_than_that_of_other_processes() {
        let start = Sample {
            time: Instant::now(),
            process_time: Duration::ZERO,
            machine_ticks: Some((0, 0)),
        };
        // One second on two cores, of which this process uses half a core.
        for (busy_ticks, expected) in [(50, 0.0625), (150, 0.5)] {
            let end = Sample {
                time: start.time + Duration::from_secs(1),
                process_time: Duration::from_millis(500),
                machine_ticks: Some((busy_ticks, 200)),
            };
            assert_eq!(compute_utilization(start, end, 2.0), expected);
        }
    }

    #[test]
    fn waiting_for_the_disk_is_not_busy() {
        let text = b"cpu  40 1 10 400 30 2 7 5 0 0\ncpu0 1 2";
        assert_eq!(parse_ticks(text), Some((60, 490)));
        assert_eq!(parse_ticks(b"cpu  40 1"), None);
    }
}
