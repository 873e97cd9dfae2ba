//! Valkey pub/sub as the system under test, configured for its highest throughput: pipelined
//! commands without replies, short binary channels and payloads, and no output buffer limit.

use std::io::Write;
use std::path::Path;
use std::process::Command;

use bytes::{Buf, BufMut, BytesMut};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use walbroker_core::progress::{NodeRole, Progress, Report};
use walbroker_core::{Lsn, NodeId, TimelineId};

use super::node::{Connection, RunContext};
use super::server::Server;
use super::workload::CONSTANT_FIELDS;

const PUBLISH_PREFIX: &[u8] = b"*3\r\n$7\r\nPUBLISH\r\n$16\r\n";
const MESSAGE_PREFIX: &[u8] = b"*3\r\n$7\r\nmessage\r\n$16\r\n";
const PAYLOAD_PREFIX: &[u8] = b"\r\n$44\r\n";
/// Every message has this size, so the client needs no general RESP parser.
const MESSAGE_BYTES: usize = MESSAGE_PREFIX.len() + 16 + PAYLOAD_PREFIX.len() + 44 + 2;
const BUFFER_BYTES: usize = 1 << 20;

pub(super) async fn start_valkey(executable: &Path) -> anyhow::Result<Server> {
    let executable = executable.to_owned();
    Server::start(move |address| {
        let mut command = Command::new(&executable);
        command.args(["--bind", &address.ip().to_string()]);
        command.args(["--port", &address.port().to_string()]);
        command.args(["--save", "", "--client-output-buffer-limit", "pubsub 0 0 0"]);
        command
    })
    .await
}

pub(super) struct ValkeyConnection {
    node: NodeId,
    publisher: TcpStream,
    subscriber: TcpStream,
    unsent: BytesMut,
    received: BytesMut,
}

impl Connection for ValkeyConnection {
    async fn open_connection(
        context: &RunContext,
        node: u32,
        timelines: &[u32],
    ) -> anyhow::Result<Self> {
        let publisher = TcpStream::connect(&context.addresses[0]).await?;
        publisher.set_nodelay(true)?;
        let mut commands = Vec::new();
        for &timeline in timelines {
            commands.put_slice(b"*2\r\n$9\r\nSUBSCRIBE\r\n$16\r\n");
            commands.put_u128(context.workload.get_timeline_id(timeline).into());
            commands.put_slice(b"\r\n");
        }
        // The reply to this command follows the confirmations of all subscriptions.
        let marker = format!("{}\r\n", context.workload.cluster);
        write!(commands, "PING {marker}")?;
        let mut subscriber = BufReader::new(TcpStream::connect(&context.addresses[0]).await?);
        subscriber.write_all(&commands).await?;
        let mut line = Vec::new();
        while line != marker.as_bytes() {
            line.clear();
            let byte_count = subscriber.read_until(b'\n', &mut line).await?;
            anyhow::ensure!(byte_count > 0, "Valkey closed the connection");
        }
        Ok(Self {
            node: NodeId(node + 1),
            publisher,
            subscriber: subscriber.into_inner(),
            unsent: BytesMut::from("CLIENT REPLY OFF\r\n"),
            received: BytesMut::with_capacity(BUFFER_BYTES),
        })
    }

    fn publish_updates(&mut self, updates: &[(TimelineId, Progress)]) {
        for &(timeline, progress) in updates {
            self.unsent.put_slice(PUBLISH_PREFIX);
            self.unsent.put_u128(timeline.into());
            self.unsent.put_slice(PAYLOAD_PREFIX);
            self.unsent.put_u32(self.node.0);
            self.unsent.put_u64(progress.flush_lsn.0);
            self.unsent.put_u64(progress.commit_lsn.0);
            self.unsent.put_u64(progress.uploaded_lsn.0);
            self.unsent.put_u64(progress.page_durable_lsn.0);
            self.unsent.put_u64(progress.start_lsn.0);
            self.unsent.put_slice(b"\r\n");
        }
    }

    async fn receive_reports(&mut self) -> anyhow::Result<Vec<Report>> {
        while self.received.len() < MESSAGE_BYTES {
            self.received.reserve(BUFFER_BYTES / 2);
            let byte_count = tokio::select! {
                result = self.publisher.write_buf(&mut self.unsent), if !self.unsent.is_empty() => result?,
                result = self.subscriber.read_buf(&mut self.received) => result?,
            };
            anyhow::ensure!(byte_count > 0, "Valkey closed the connection");
        }
        let mut reports = (self.received.chunks_exact(MESSAGE_BYTES))
            .map(decode_message)
            .collect::<anyhow::Result<Vec<_>>>()?;
        self.received.advance(reports.len() * MESSAGE_BYTES);
        reports.retain(|report| report.node != self.node);
        Ok(reports)
    }

    fn is_congested(&self) -> bool {
        self.unsent.len() >= BUFFER_BYTES
    }
}

fn decode_message(message: &[u8]) -> anyhow::Result<Report> {
    let Some(mut fields) = message.strip_prefix(MESSAGE_PREFIX) else {
        anyhow::bail!("unexpected reply from Valkey: {}", message.escape_ascii());
    };
    let timeline = fields.get_u128().into();
    fields.advance(PAYLOAD_PREFIX.len());
    Ok(Report {
        timeline,
        node: NodeId(fields.get_u32()),
        role: NodeRole::LogNode,
        progress: Progress {
            flush_lsn: Lsn(fields.get_u64()),
            commit_lsn: Lsn(fields.get_u64()),
            uploaded_lsn: Lsn(fields.get_u64()),
            page_durable_lsn: Lsn(fields.get_u64()),
            start_lsn: Lsn(fields.get_u64()),
            ..CONSTANT_FIELDS
        },
    })
}
