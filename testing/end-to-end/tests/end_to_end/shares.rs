//! A load in several shares, as on the machines of a large fleet.

use std::process::Command;

use walbroker_core::Lsn;
use walbroker_harness::history::{Entry, HistoryWriter, Observation, ReadResult, read_history};

use crate::support::{TestCluster, build_command, expect_failure, expect_success};

const SCENARIO: &str = "duration = '3s'
    probed_timelines = 100
    classes.active = { count = 60, rate = 5 }
    classes.sleeping = { count = 40, rate = 1, idle = true }";

#[tokio::test]
async fn shares_are_measured_together_and_wrong_evidence_fails_the_check() {
    let cluster = TestCluster::start(|_| {}).await;
    let directory = cluster.get_directory();
    let scenario = directory.join("share.toml");
    std::fs::write(&scenario, SCENARIO).unwrap();
    let build_load_command = |verb: &str, index: u32, flags: String| {
        let mut command = cluster.build_command(&["scenario", "share", verb]);
        command.arg(&scenario).args(flags.split(' '));
        command.arg("--evidence-directory");
        command.arg(directory.join(index.to_string()));
        command
    };
    let build_file_command = |arguments: &str| -> Command {
        let arguments = format!("scenario share {arguments}");
        build_command(directory, &arguments.split(' ').collect::<Vec<_>>())
    };
    for index in [0, 1] {
        let flags = format!("--share-count=2 --share-index={index}");
        expect_success(build_load_command("create", index, flags), b"").await;
        for rate in [20, 5] {
            let flags = format!("--set=classes.active.rate={rate}");
            expect_success(build_load_command("run", index, flags), b"").await;
        }
        let arguments = format!("check {index} --window=all=0..1000 --report={index}.json");
        let output = expect_success(build_file_command(&arguments), b"").await;
        let output = String::from_utf8(output).unwrap();
        for measure in ["first_commit", "delivery_stall", "read_stall"] {
            assert!(output.contains(measure), "{output}");
        }
    }
    let count_commits = async |reports: &str| -> u64 {
        let output = expect_success(build_file_command(&format!("merge {reports}")), b"").await;
        let output = String::from_utf8(output).unwrap();
        let mut words = output.split_whitespace();
        words.find(|word| *word == "commit").unwrap();
        words.next().unwrap().parse().unwrap()
    };
    assert_eq!(
        count_commits("0.json 1.json").await,
        count_commits("0.json").await + count_commits("1.json").await
    );

    for entry in std::fs::read_dir(directory.join("0"))
        .unwrap()
        .collect::<Vec<_>>()
    {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|name| name == "history") {
            let history = std::fs::read(&path).unwrap();
            std::fs::remove_file(&path).unwrap();
            let mut writer = HistoryWriter::create(&path).unwrap();
            read_history(&history[..], |mut entry| {
                falsify_entry(&mut entry);
                writer.record_entry(&entry);
                Ok(())
            })
            .unwrap();
            writer.flush_entries().unwrap();
        }
    }
    for violation in ["wrong_page", "record_lost"] {
        expect_failure(build_file_command("check 0 --report=0.json"), violation).await;
    }
    expect_failure(build_file_command("merge 0.json 1.json"), "violations").await;
}

/// Changes each probed page, and lets each writer find an empty log.
fn falsify_entry(entry: &mut Entry) {
    match entry {
        Entry::Timeline(_, Observation::Opened { end_lsn, .. }) => *end_lsn = Lsn(0),
        Entry::Timeline(_, Observation::Probe(read)) => {
            if let ReadResult::Page { checksum, .. } = &mut read.result {
                *checksum ^= 1;
            }
        }
        _ => {}
    }
}
