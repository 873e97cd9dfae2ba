//! Cut, delayed and capped links between a child process and a listener in the test.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use walbroker_harness::faults::{EndpointId, LinkConditions, Network};

use crate::child::{Child, SILENCE_DURATION, TIMEOUT};

const CUT: LinkConditions = LinkConditions {
    is_cut: true,
    delay: Duration::ZERO,
    bytes_per_second: None,
};

struct Fixture {
    network: Network,
    listener: TcpListener,
    server: EndpointId,
    clients: [EndpointId; 2],
    directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut network = Network::start(directory.path()).unwrap();
        let server = network
            .add_endpoint(&[listener.local_addr().unwrap()])
            .unwrap();
        let clients = [(); 2].map(|()| network.add_endpoint(&[]).unwrap());
        Self {
            network,
            listener,
            server,
            clients,
            directory,
        }
    }

    fn start_client(&self, index: usize) -> Child {
        let mut child = Child::start(
            self.directory.path(),
            self.network.get_environment(self.clients[index]),
        );
        child.run_operations(&[&format!("connect {}", self.listener.local_addr().unwrap())]);
        child
    }

    fn connect_client(&self, index: usize) -> (Child, TcpStream) {
        (self.start_client(index), self.listener.accept().unwrap().0)
    }

    fn set_request_conditions(&self, conditions: LinkConditions) {
        self.network
            .set_conditions(&self.clients[..1], &[self.server], conditions)
            .unwrap();
    }

    fn set_response_conditions(&self, conditions: LinkConditions) {
        self.network
            .set_conditions(&[self.server], &self.clients[..1], conditions)
            .unwrap();
    }
}

fn assert_receipt(mut stream: &TcpStream, expected: &str) {
    let mut data = vec![0; expected.len()];
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.read_exact(&mut data).unwrap();
    assert!(data == expected.as_bytes());
}

fn assert_silence(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(SILENCE_DURATION)).unwrap();
    assert_eq!(
        stream.read_exact(&mut [0]).unwrap_err().kind(),
        ErrorKind::WouldBlock
    );
}

#[test]
fn one_way_cut_holds_one_direction_of_one_link_until_it_is_healed() {
    let fixture = Fixture::new();
    let (mut child, mut stream) = fixture.connect_client(0);
    let (mut other_child, other_stream) = fixture.connect_client(1);
    fixture.set_request_conditions(CUT);
    child.run_operations(&["send request"]);
    other_child.run_operations(&["send request"]);
    assert_receipt(&other_stream, "request");
    writeln!(stream, "response").unwrap();
    child.begin_operation("receive");
    assert_eq!(child.read_reply(), "response");
    assert_silence(&stream);
    fixture.network.heal_links();
    assert_receipt(&stream, "request");
}

#[test]
fn cut_hides_a_reset() {
    let fixture = Fixture::new();
    let (mut child, stream) = fixture.connect_client(0);
    fixture.set_response_conditions(CUT);
    drop(stream);
    child.run_operations(&["send request"; 10]);
    child.begin_operation("receive");
    child.assert_silence();
    fixture.network.heal_links();
    assert_eq!(child.read_reply(), "closed");
}

#[test]
fn cut_holds_new_connections() {
    let fixture = Fixture::new();
    fixture.set_response_conditions(CUT);
    fixture.start_client(0).run_operations(&["send request"]);
    std::thread::sleep(SILENCE_DURATION);
    fixture.listener.set_nonblocking(true).unwrap();
    assert_eq!(
        fixture.listener.accept().unwrap_err().kind(),
        ErrorKind::WouldBlock
    );
    fixture.listener.set_nonblocking(false).unwrap();
    fixture.network.heal_links();
    assert_receipt(&fixture.listener.accept().unwrap().0, "request");
}

#[test]
fn delay_and_bandwidth_set_a_minimum_transfer_time() {
    let fixture = Fixture::new();
    let (mut child, stream) = fixture.connect_client(0);
    let data: String = (0..10_000).map(|index| format!("{index:04}")).collect();
    for conditions in [
        LinkConditions {
            delay: Duration::from_millis(390),
            ..LinkConditions::default()
        },
        LinkConditions {
            bytes_per_second: Some(100_000),
            ..LinkConditions::default()
        },
    ] {
        fixture.set_request_conditions(conditions);
        let start_time = Instant::now();
        child.run_operations(&[&format!("send {data}")]);
        assert_receipt(&stream, &data);
        assert!(
            start_time.elapsed() >= Duration::from_millis(380),
            "{conditions:?}"
        );
    }
}

#[test]
fn healing_releases_delayed_bytes() {
    let fixture = Fixture::new();
    let (mut child, stream) = fixture.connect_client(0);
    fixture.set_request_conditions(LinkConditions {
        delay: 100 * TIMEOUT,
        ..LinkConditions::default()
    });
    child.run_operations(&["send request"]);
    assert_silence(&stream);
    fixture.network.heal_links();
    assert_receipt(&stream, "request");
}

#[test]
fn links_outside_the_restriction_bypass_the_proxy() {
    let mut fixture = Fixture::new();
    fixture
        .network
        .restrict_links(&fixture.clients[..1])
        .unwrap();
    let (mut proxied_child, _proxied_stream) = fixture.connect_client(0);
    let (mut direct_child, direct_stream) = fixture.connect_client(1);
    assert!(
        fixture
            .network
            .set_conditions(&fixture.clients[1..], &[fixture.server], CUT)
            .is_err()
    );
    drop(fixture.network);
    proxied_child.begin_operation("receive");
    assert_eq!(proxied_child.read_reply(), "closed");
    direct_child.run_operations(&["send request"]);
    assert_receipt(&direct_stream, "request");
}
