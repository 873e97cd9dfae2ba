//! Measures how scarce processor time is for this process.

use std::fs::File;
use std::io::Read;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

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

    /// Returns the utilization since the last call, from 0 to 1: that of the machine, or that of
    /// this process's own cores if it is higher.
    pub(crate) fn measure_utilization(&mut self) -> f64 {
        let sample = take_sample();
        let previous = std::mem::replace(&mut self.previous, sample);
        let process_cores = (sample.process_time - previous.process_time)
            .div_duration_f64(sample.time - previous.time);
        let machine = (sample.machine_ticks.zip(previous.machine_ticks)).map(|(new, old)| {
            new.0.saturating_sub(old.0) as f64 / new.1.saturating_sub(old.1).max(1) as f64
        });
        (process_cores / self.core_count).max(machine.unwrap_or(0.0))
    }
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
    #[test]
    fn waiting_for_the_disk_is_not_busy() {
        let text = b"cpu  40 1 10 400 30 2 7 5 0 0\ncpu0 1 2";
        assert_eq!(super::parse_ticks(text), Some((60, 490)));
        assert_eq!(super::parse_ticks(b"cpu  40 1"), None);
    }
}
