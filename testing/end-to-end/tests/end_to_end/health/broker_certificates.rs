use super::*;

#[tokio::test]
async fn status_names_the_certificate_of_either_broker() {
    let cluster =
        TestCluster::create(|it| (it.use_tls, it.store, it.broker_count) = (true, None, 2));
    let mut fixture = Fixture::start(cluster.await).await;
    let directory = fixture.cluster.get_settings().directory.join("certs");
    let authority = CertificateAuthority::open(&directory).unwrap();
    let validity = Duration::from_hours(24);
    (authority.issue_certificate(Identity::Broker, validity)).unwrap();
    fixture.cluster.get_node_mut(BROKER).kill_process().unwrap();
    fixture.cluster.start_node(BROKER).await.unwrap();

    let address = fixture.cluster.get_node(BROKER).address.to_string();
    let faults =
        ProcessFaults::create(&fixture.cluster.get_directory().join("faults"), None).unwrap();
    for (clock_offset, cause) in [
        (Duration::ZERO, Cause::CertificateExpiring),
        (2 * validity, Cause::CertificateExpired),
    ] {
        faults.set_clock_offset_ms(clock_offset.as_millis() as i64);
        wait_until(cause.get_name(), async || {
            let mut command = fixture.cluster.build_command(&["status", "--json"]);
            command.envs(faults.get_environment());
            let status: Value =
                serde_json::from_slice(&expect_success(command, b"").await).unwrap();
            let findings: Vec<Finding> =
                serde_json::from_value(status["findings"].clone()).unwrap();
            (findings.iter()).any(|it| it.has_cause(cause) && it.detail.ends_with(&address))
                && status["health"] != "ok"
        })
        .await;
    }
}

#[tokio::test]
async fn status_names_the_invalid_revocation_file_of_each_broker() {
    let fixture = Fixture::start_with_settings(|settings| {
        (settings.use_tls, settings.store, settings.broker_count) = (true, None, 2)
    })
    .await;
    let directory = (fixture.cluster.get_settings().directory).join("certs/broker");
    std::fs::write(directory.join(walbroker_proto::REVOCATION_FILE), "invalid").unwrap();
    wait_until("status names both brokers", async || {
        let findings = fixture.run_check(&["status"]).await["findings"].take();
        let findings: Vec<Finding> = serde_json::from_value(findings).unwrap();
        (fixture.cluster.get_broker_addresses().iter()).all(|address| {
            (findings.iter()).any(|it| {
                it.has_cause(Cause::RevocationFileInvalid) && it.detail.ends_with(address)
            })
        })
    })
    .await;
}
