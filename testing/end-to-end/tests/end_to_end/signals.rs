//! The response of nodes to SIGHUP.

use rustix::process::{Pid, kill_process};
use walbroker_local_cluster::{LocalNode, NodeName, Signal};

use crate::support::{TestCluster, wait_until};

fn send_hangup(node: &LocalNode) {
    let pid = Pid::from_raw(node.get_pid().unwrap() as i32).unwrap();
    kill_process(pid, Signal::HUP).unwrap();
}

#[tokio::test]
async fn sighup_shuts_a_node_down_unless_its_parent_has_ignored_it() {
    let mut cluster = TestCluster::create(|settings| settings.broker_count = 2).await;
    let immune = NodeName::Broker(2);
    for node in cluster.iter_nodes_mut() {
        let flag = match node.name == immune {
            true => "--ignore-signal=HUP",
            false => "--default-signal=HUP",
        };
        node.launcher.splice(..0, ["env".into(), flag.into()]);
    }
    cluster.start_nodes().await.unwrap();
    send_hangup(cluster.get_node(immune));
    let names = Vec::from_iter(cluster.iter_nodes().map(|node| node.name));
    for name in names.into_iter().rev().filter(|&name| name != immune) {
        let node = cluster.get_node_mut(name);
        send_hangup(node);
        wait_until("the node exits", async || {
            let result = node.check_process();
            result
                .inspect_err(|exit| assert!(exit.status.success(), "{exit}"))
                .is_err()
        })
        .await;
    }
    cluster.check_processes().unwrap();
}
