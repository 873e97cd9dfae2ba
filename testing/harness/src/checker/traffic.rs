//! Bytes between processes, and requests to the store.

use std::ops::Range;

use super::evidence::Evidence;
use super::resources::compute_ratio;
use super::tally::{Count, Tally};
use super::windows::Windows;
use crate::history::{LinkTraffic, Micros, RunEvent};
use crate::report::TrafficReport;
use crate::scenario::Role;
use crate::store_service::RequestMethod;

pub(super) fn find_traffic(evidence: &Evidence) -> Option<(&Range<Micros>, &[LinkTraffic])> {
    let mut events = evidence.run_events.iter();
    events.find_map(|(_, event)| match event {
        RunEvent::Traffic { period, links } => Some((period, links.as_slice())),
        _ => None,
    })
}

pub(super) fn build_traffic_report(
    evidence: &Evidence,
    windows: &Windows,
    tally: &Tally,
) -> TrafficReport {
    let acked_bytes = tally.counts[Count::AcknowledgedBytesInTraffic];
    let compute_amplification = |is_counted: &dyn Fn(&LinkTraffic) -> bool| {
        let (_, links) = find_traffic(evidence)?;
        let links = (links.iter()).filter(|link| !carries_page_reads(link) && is_counted(link));
        let byte_count: u64 = links.map(|link| link.byte_count).sum();
        compute_ratio(byte_count as f64, acked_bytes as f64)
    };
    let rack_count = evidence.plan.scenario.fleet.racks;
    let measured = &windows.measured;
    let compute_rate = |expected_method| {
        let requests = evidence.store.as_ref()?.requests.iter();
        let request_count = requests
            .filter(|(time, method)| *method == expected_method && measured.contains(time))
            .count();
        let duration = measured.end.saturating_sub(measured.start);
        compute_ratio(request_count as f64 * 1e6, duration as f64)
    };
    TrafficReport {
        network_amplification: compute_amplification(&|_| true),
        cross_rack_amplification: compute_amplification(&|link| {
            link.sender.index % rack_count != link.receiver.index % rack_count
        }),
        store_puts_per_second: compute_rate(RequestMethod::Put),
        store_gets_per_second: compute_rate(RequestMethod::Get),
        store_listings_per_second: compute_rate(RequestMethod::List),
        store_deletions_per_second: compute_rate(RequestMethod::Delete),
    }
}

/// Page reads follow the scenario's read rates and probes, and not the appended bytes.
fn carries_page_reads(link: &LinkTraffic) -> bool {
    let roles = [link.sender.role, link.receiver.role];
    roles.contains(&Role::Writer) && roles.contains(&Role::PageServer)
}
