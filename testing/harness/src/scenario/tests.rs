use std::collections::BTreeSet;
use std::path::Path;

use super::*;

fn parse_overrides(overrides: &[&str]) -> anyhow::Result<Scenario> {
    let overrides: Vec<_> = overrides.iter().map(ToString::to_string).collect();
    let text =
        "classes.all.count = 2\nfaults = [{ kind = 'kill', targets = ['rack:1'], at = '1s' }]";
    Scenario::parse_text(&apply_overrides(text, &overrides)?)
}

#[test]
fn every_committed_scenario_is_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let files = crate::faults::disk::list_files(&directory).unwrap();
    assert!(!files.is_empty());
    for (path, _) in files {
        if let Err(error) = read_scenario_file(&path).and_then(|text| Scenario::parse_text(&text)) {
            panic!("{}: {error:#}", path.display());
        }
    }
}

#[test]
fn invalid_input_is_refused_by_name() {
    for (assignment, expected) in [
        ("duraton=5s", "duraton"),
        ("faults.0.duration=2M", "duration is \"2M\""),
        ("fleet.checkpoint_interval=1M", "m for minutes"),
        ("fleet.disk_budget=500", "needs a unit"),
        ("fleet.disk_budget=500Mb", "bits"),
        ("fleet.node_binary=~/walbroker", "not expanded"),
        ("seed", "KEY=VALUE"),
        ("fleet.racks=2", "fleet.racks is 2"),
        ("fleet.segment_size=5000", "segment_size 5000"),
        ("load.tick=0s", "load.tick"),
        ("classes.all.count=0", "0 timelines"),
        ("classes.all.rate=nan", "rate is NaN"),
        ("classes.all.record_sizes=[]", "record_sizes"),
        ("classes.all.record_sizes=[{size=3,weight=1}]", "3 bytes"),
        ("classes.all.replicas=[0,1,6]", "replicas"),
        ("faults.1.at=2s", "\"1\" does not exist"),
        ("faults.0.kind=crash", "crash"),
        ("faults.0.delay=1s", "delay"),
        ("faults.0.at=10s", "after the load has ended"),
        ("faults.0.repeat=2", "interval"),
        ("faults.0.targets=['rack:3']", "rack:3 is not in the fleet"),
        ("faults.0.targets=['node:1']", "invalid target"),
        ("faults.0.kind=rival_writer", "cannot affect log-node:1"),
        (
            "surges=[{at='1s',duration='1s',factor=2,class='hot'}]",
            "\"hot\"",
        ),
        (
            "random_faults={mean_interval='1s',max_duration='1s',kinds=['melt']}",
            "\"melt\"",
        ),
        (
            "fleet.store_latency={p50='2s',p99='1s'}",
            "p50 2s and p99 1s",
        ),
        (
            "fleet={store='x',store_latency={p50='1s',p99='1s'}}",
            "fleet.store is set",
        ),
        ("fleet.upgrade_on_restart=true", "fleet.node_binary"),
        ("classes.all.writers=[2]", "load.writers"),
        ("classes.other.writers=[0,1]", "reserved all"),
        ("expect.speed.max=1", "expect.speed"),
    ] {
        let error = format!("{:#}", parse_overrides(&[assignment]).unwrap_err());
        assert!(error.contains(expected), "{assignment}: {error}");
    }
}

#[test]
fn whole_rack_has_its_log_nodes_and_page_servers() {
    let scenario = parse_overrides(&["fleet.page_servers=5", "faults.0.targets=['whole-rack:1']"]);
    let processes = scenario.unwrap().build_schedule()[0].groups.concat();
    let names: Vec<_> = processes.iter().map(ToString::to_string).collect();
    assert_eq!(
        names,
        ["log-node:1", "log-node:4", "page-server:1", "page-server:4"]
    );
}

#[test]
fn repeated_and_staggered_fault_expands_in_order_of_time() {
    let scenario = parse_overrides(&[
        "faults.0.repeat=1",
        "faults.0.interval=2s",
        "faults.0.stagger=3s",
    ])
    .unwrap();
    let schedule = scenario.build_schedule();
    let occurrences: Vec<_> = schedule
        .iter()
        .map(|fault| (fault.at.as_secs(), fault.groups[0][0].index))
        .collect();
    assert_eq!(occurrences, [(1, 1), (3, 1), (4, 4), (6, 4)]);
}

#[test]
fn random_faults_follow_the_seed_and_lose_disks_in_one_rack() {
    let build_schedule = |seed| {
        parse_overrides(&[
            seed,
            "duration=10m",
            "random_faults={mean_interval='1s',max_duration='5s'}",
        ])
        .unwrap()
        .build_schedule()
    };
    let schedule = build_schedule("seed=4");
    assert_eq!(schedule, build_schedule("seed=4"));
    assert_ne!(schedule, build_schedule("seed=5"));
    let kinds: BTreeSet<_> = schedule.iter().map(|fault| fault.kind.get_name()).collect();
    assert_eq!(kinds.len(), 20);
    let disk_losses = schedule.iter().filter(|fault| fault.kind.is_disk_loss());
    let racks: BTreeSet<_> = disk_losses
        .flat_map(|fault| fault.groups.concat())
        .map(|process| process.index % 3)
        .collect();
    assert_eq!(racks.len(), 1);
}
