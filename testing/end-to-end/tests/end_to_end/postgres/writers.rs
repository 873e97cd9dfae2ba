//! Only `ingest` writes a PostgreSQL timeline, and `timeline status` describes it.

use serde_json::json;
use walbroker_core::Term;

use super::fixture::*;
use super::operations::crash_and_restart;
use crate::support::wait_until;

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generic_writer_is_refused_and_fences_no_ingest() {
    let fixture = Fixture::start().await;
    let mut expected_term = Term(0);
    for node in fixture.spec.membership.members {
        expected_term = expected_term.max(fixture.get_progress(node).await.term);
    }
    let error = fixture
        .client
        .open_writer(fixture.spec.id)
        .await
        .unwrap_err();
    assert!(
        !error.is_transient() && error.to_string().contains("holds PostgreSQL's WAL"),
        "{error}"
    );
    fixture.insert_rows(1).await;
    for node in fixture.spec.membership.members {
        let reader = fixture.client.get_reader();
        let state = reader
            .get_replica_state(node, fixture.spec.id)
            .await
            .unwrap();
        assert!(state.promise.term <= expected_term, "{state:?}");
    }
}

/// Waits for `expected` in the JSON status, and returns the text.
async fn wait_for_status(fixture: &Fixture, expected: serde_json::Value) -> String {
    let arguments = ["timeline", "status", &fixture.spec.id.to_string()];
    wait_until(
        &format!("the status has the ingest {expected}"),
        async || fixture.cluster.run_json_command(&arguments).await["ingest"] == expected,
    )
    .await;
    fixture.cluster.run_command(&arguments).await
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn status_shows_an_absent_ingest_and_a_missing_module() {
    let mut fixture = Fixture::start_without_module().await;
    let build_status =
        |has_module, is_connected| json!({"has_module": has_module, "is_connected": is_connected});
    let status = wait_for_status(&fixture, build_status(false, true)).await;
    assert!(status.contains("a failover can lose"), "{status}");
    // An idle `ingest` returns to restarted nodes.
    fixture.kill_nodes(&[1, 2, 3].map(get_log_node));
    fixture.cluster.start_nodes().await.unwrap();
    wait_for_status(&fixture, build_status(false, true)).await;

    fixture.ingest.kill_process().unwrap();
    let status = wait_for_status(&fixture, build_status(false, false)).await;
    assert!(
        status.contains("waiting for `walbroker postgres ingest`"),
        "{status}"
    );

    fixture.primary.load_module().unwrap();
    crash_and_restart(&mut fixture.primary).await;
    fixture.restart_ingest();
    let status = wait_for_status(&fixture, build_status(true, true)).await;
    assert!(!status.contains("a failover can lose"), "{status}");
    fixture.fence_timeline().await;
    wait_for_status(&fixture, json!(null)).await;
}
