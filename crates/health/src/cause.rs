//! Every cause of a finding, with its state and remedy.

use walbroker_core::protocol::Alarm;

use super::HealthState;

macro_rules! define_causes {
    ($($variant:ident, $name:literal, $state:ident, $summary:literal, $remedy:literal;)*) => {
        /// Why a node, a timeline or the fleet is not healthy.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Cause {
            $(#[doc = $summary] $variant,)*
        }

        impl Cause {
            /// Every cause.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the name, state, summary and remedy.
            pub(super) fn get_definition(self) -> (&'static str, HealthState, &'static str, &'static str) {
                match self {
                    $(Self::$variant => ($name, HealthState::$state, $summary, $remedy),)*
                }
            }
        }
    };
}

define_causes! {
    NoQuorum, "no_quorum", Critical,
    "no quorum, so appends cannot commit",
    "Start or reconnect the log nodes that are down. A commit needs two verified replicas, and during a move two of the old and two of the new members.";
    NoContact, "no_contact", Critical,
    "the broker has no contact with any node: either all are down, or the broker is cut off",
    "Check whether the nodes run, and read their logs if they exit. If they run, check the network between them and the broker.";
    AwaitingVerification, "awaiting_verification", Critical,
    "no quorum until an unverified replica has reconciled, so appends cannot commit",
    "Start the log nodes that are down: an unverified replica waits for its peers. If a peer's disk is lost, run `walbroker node remove --declare-disk-lost` on that peer.";
    SegmentMismatch, "segment_mismatch", Critical,
    "alarm: a stored segment differs from the committed log, so trimming is stopped",
    "The replicas with the alarm keep their bytes. If one is unverified and names no segment, start its peers, and run `walbroker timeline repair`. Otherwise find what wrote the named segment, or else the one at the uploaded LSN. See 'Alarms' in docs/operations.md.";
    LogLost, "log_lost", Critical,
    "alarm: every replica ends below a committed LSN or has lost its disk, so the timeline is stopped",
    "Several disks were lost, or a trusted writer announced a false commit. Run `walbroker timeline repair`, which says what can be resumed.";
    TailMissing, "tail_missing", Critical,
    "offloaded log bytes are missing from the object store, and no peer has supplied them",
    "Check the store, start the log nodes that are down, and restore whatever was deleted under segments/TIMELINE/partial/ or tails/. Appends still commit.";
    SegmentMissing, "segment_missing", Critical,
    "a trimmed segment is missing from the object store",
    "`walbroker store verify` lists all missing objects. Restore them from a backup, or delete the timeline. Appends still commit.";
    ReadsFailing, "reads_failing", Critical,
    "reads of committed log bytes keep failing",
    "`walbroker timeline status` shows the error. Check the object store, and run `walbroker store verify`, which lists missing objects.";
    AppendsRefused, "appends_refused", Critical,
    "appends are refused, because the log cannot be trimmed",
    "Resolve the node's other findings, or the blocker that `walbroker timeline status` names.";
    DiskFilled, "disk_filled", Critical,
    "other files fill the file system of the data directory",
    "Delete or move the other files, or grow the file system. The node then recovers by itself.";
    DiskStalled, "disk_stalled", Critical,
    "a disk write does not complete",
    "Check the device and its free space, or replace the machine.";
    DiskSlow, "disk_slow", Critical,
    "a recent disk write took longer than disk_stall_timeout",
    "Check the device and its other users, or replace the machine.";
    EventLoopStalled, "event_loop_stalled", Critical,
    "the node's event loop is blocked, so it serves nothing",
    "Check the machine's processors, memory and file systems, and restart the process.";
    StoreFailing, "store_failing", Critical,
    "requests to the object store fail",
    "Check the store, the route to it and the node's credentials. Uploads and trimming then resume by themselves.";
    WrongStore, "wrong_store", Critical,
    "the node stores and trims nothing, because its object store is a copy, was restored from a backup, or denies stored objects",
    "Correct the node's store and store_endpoint, or follow 'Recover from a restored bucket' in docs/operations.md.";
    ClockSkew, "clock_skew", Critical,
    "the object store refuses requests, because the node's clock is too far off",
    "Synchronize the machine's clock, for example with NTP.";
    UploadLate, "upload_late", Critical,
    "a committed segment has waited over 30 s for its upload",
    "Check the object store's errors and bandwidth. `walbroker timeline top --by upload-lag` lists the timelines.";
    CertificateExpired, "certificate_expired", Critical,
    "a TLS certificate has expired, so its connections fail",
    "Issue a new one with `walbroker certs create --renew`, and copy its cert.pem to the process.";
    Unreachable, "unreachable", Critical,
    "the node runs, but other nodes cannot reach it at its catalog address",
    "Check the firewall and the route, or restart the node with a correct advertise address.";
    StreamsPaused, "streams_paused", Critical,
    "the page server is at its memory_limit, so reads of its busiest timelines wait",
    "Check its checkpoints to the object store, raise memory_limit, or add a page server.";
    ShardsUnclaimed, "shards_unclaimed", Critical,
    "the page server cannot claim shards that it owns",
    "Check its access to the object store.";
    CheckpointDamaged, "checkpoint_damaged", Critical,
    "an object of a shard's page checkpoint is lost or corrupt, so that shard's reads can fail and its log is not trimmed or does not expire",
    "Restore the object from a backup. If it is lost, deleting the shard's timelines with expired log lets the others replay theirs.";
    NoSource, "no_source", Critical,
    "the page server reaches no log node",
    "Check the log nodes, and the network between them and the page server.";
    StreamStalled, "stream_stalled", Critical,
    "no replica delivers a timeline's next bytes to its page server, so reads and trimming wait",
    "Resolve the findings that `walbroker timeline status` shows on the replicas. `walbroker store verify` lists missing segments.";
    NoPageServer, "no_page_server", Critical,
    "every page server is down, so reads and trimming are stopped",
    "Start a page server.";
    NoGateway, "no_gateway", Critical,
    "no gateway reaches log nodes in two racks, so appends through gateways cannot commit",
    "Start the log nodes that are down, and check the firewall and the route from the gateways to the log nodes.";
    ReplacementBlocked, "replacement_blocked", Critical,
    "the replicas of dead log nodes cannot be replaced",
    "Start the missing log nodes, or add log nodes with free space outside the surviving replicas' racks.";
    IngestAbsent, "ingest_absent", Critical,
    "nothing ingests the WAL of a PostgreSQL primary that has not shut down cleanly, so its commits wait",
    "Start the primary, and a gateway of its pool or its `walbroker postgres ingest`, or correct the error. If the primary is lost, fail over or run `walbroker postgres fence`.";
    NodeDown, "down", Degraded,
    "the node is down or cut off",
    "Start it, and read its log if it exits. To retire it, run `walbroker node remove`.";
    GatewaySilent, "gateway_silent", Degraded,
    "a gateway has stopped reporting without a shutdown, so its clients and databases depend on another one",
    "Start it, or check its route to the broker. It needs no state. To retire its id, start it and stop it with SIGTERM.";
    GatewayIsolated, "gateway_isolated", Degraded,
    "a gateway reaches log nodes in fewer than two racks, so its clients and databases depend on another one",
    "Check the firewall and the route from that gateway to the log nodes.";
    PeerUnreachable, "peer_unreachable", Degraded,
    "the node does not reach other nodes that run",
    "Check the firewall and the route between these nodes.";
    BrokerRefused, "broker_refused", Degraded,
    "a broker refuses the node's session or some of its timelines, which it then cannot help to trim",
    "Raise the quota on the broker, or delete timelines.";
    ConsumerAbsent, "consumer_absent", Degraded,
    "an external consumer neither streams nor reports, so complete segments are not trimmed",
    "Start the consumer, or retire it with `walbroker timeline set-consumer`.";
    Excluded, "excluded", Degraded,
    "the node is excluded from quorums, because it was silent",
    "It counts again by itself once it has sessions with all its peers, or with one and the object store. Otherwise its replicas are replaced after replacement_timeout.";
    Unverified, "unverified", Degraded,
    "replicas are unverified, and neither vote nor serve until they have reconciled",
    "Keep their peers running, and do not restart another rack meanwhile. They recover by themselves, unless an alarm requires `walbroker timeline repair`.";
    DiskPressure, "disk_pressure", Degraded,
    "the log uses over 60% of its disk budget, so the node is close to refusing writers",
    "Run `walbroker timeline top`, then `walbroker timeline status` on the largest timelines.";
    StoreUnconfirmed, "store_unconfirmed", Degraded,
    "the node's uploads and checkpoints do not count, because no other log node verifies them",
    "Start the log nodes that are down.";
    CatalogUnverified, "catalog_unverified", Degraded,
    "the node applies no catalog change, because too few other nodes find the next one in their object stores",
    "Start the nodes that are down, restore their access to the store, and check that all nodes use one bucket.";
    StoreSlow, "store_slow", Degraded,
    "the object store is slower than the writers, which are slowed to its rate",
    "Raise the bandwidth to the store, or add log nodes.";
    PageCompactionBacklog, "page_compaction_backlog", Degraded,
    "a shard has over 32 runs, so uncached reads are slow and superseded pages stay stored",
    "Check the page server's processors and its bandwidth to the object store, or raise memory_limit.";
    FollowerLagging, "follower_lagging", Degraded,
    "the page server is over 10 s behind on a timeline that it follows, so reads would wait if the owner failed",
    "Check its processors, its memory_limit and its route to the log nodes, or add a page server.";
    CheckpointStalled, "checkpoint_stalled", Degraded,
    "a checkpoint has not committed for a minute, so log nodes cannot trim",
    "Check the page server's access to the object store.";
    ExpiryStalled, "expiry_stalled", Degraded,
    "log that has reached its maximum age does not expire",
    "Check the object store and the page servers. Restore any segment that the expiry must read from a backup or an archive storage class.";
    CertificateExpiring, "certificate_expiring", Degraded,
    "a TLS certificate expires within 30 days",
    "Issue a new one with `walbroker certs create --renew`, and copy its cert.pem to the process.";
    RevocationMissing, "revocation_missing", Degraded,
    "a node still accepts a revoked key",
    "If this lasts, upgrade the node, or check that it reaches a broker or a log node.";
    RevocationFileInvalid, "revocation_file_invalid", Degraded,
    "a part of a revoked.txt does not apply, so a key that it lists may be accepted",
    "Correct the file in that process's tls_directory. The process cannot restart with it.";
    NotReporting, "not_reporting", Unknown,
    "the node's health is unknown, because its report is missing",
    "If this lasts, check the node's broker setting and its route to the broker.";
    NoBroker, "no_broker", Unknown,
    "the fleet's health is unknown, because no broker gives a diagnosis",
    "Start a broker of this release. Without a broker, commits and streams continue, but trimming pauses.";
    IncompleteView, "incomplete_view", Unknown,
    "the broker's view is incomplete",
    "Wait a few seconds. If this lasts, run `walbroker status`, which also reads the catalog.";
    IngestUnknown, "ingest_unknown", Unknown,
    "nothing reports on a PostgreSQL primary's WAL or confirms that the primary is down, so its commits may wait",
    "Start a gateway of its pool or its `walbroker postgres ingest`, or restore their route to the server. If a stopped database has given up its address, run `walbroker postgres remove`.";
    PrimaryStopped, "primary_stopped", Ok,
    "a PostgreSQL primary has shut down cleanly, and has not been reachable at its address since",
    "Nothing, if it is meant to be stopped. If it runs at another address or behind a firewall, it refuses commits: run `walbroker postgres init --name`, or restore the route.";
    RateLimited, "rate_limited", Ok,
    "commits are slowed to a rate limit",
    "Lower the tenant's load, or raise its limit with `walbroker limit set`.";
}

impl Cause {
    /// Returns the value of the `cause` field in JSON and of the label in metrics.
    pub fn get_name(self) -> &'static str {
        self.get_definition().0
    }
}

impl From<Alarm> for Cause {
    fn from(alarm: Alarm) -> Self {
        match alarm {
            Alarm::SegmentMismatch => Self::SegmentMismatch,
            Alarm::LogLost => Self::LogLost,
        }
    }
}
