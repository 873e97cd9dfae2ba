//! Valkey pub/sub as the system under test, configured for its highest throughput: pipelined
//! commands without replies, short binary channels and payloads, and no output buffer limit.
//!
//! A payload is a series of rows. With a channel per timeline it has one row, whose timeline id is
//! the channel name.

use std::io::Write;
use std::path::Path;
use std::process::Command;

use bytes::{Buf, BufMut, BytesMut};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use walbroker_core::progress::{Progress, Report};
use walbroker_core::{Lsn, NodeId, TimelineId};

use super::ValkeyChannels;
use super::node::{Connection, RunContext};
use super::server::Server;
use super::workload::{CONSTANT_FIELDS, Workload};

const PUBLISH_PREFIX: &[u8] = b"*3\r\n$7\r\nPUBLISH\r\n$16\r\n";
const MESSAGE_PREFIX: &[u8] = b"*3\r\n$7\r\nmessage\r\n$16\r\n";
const CHANNEL_BYTES: usize = 16;
/// The timeline id, the publisher and five positions.
const ROW_BYTES: usize = 16 + 4 + 5 * 8;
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
    node: u32,
    workload: Workload,
    channels: ValkeyChannels,
    /// The rows of the current batch, indexed by destination node.
    batches: Vec<Vec<u8>>,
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
        let (workload, channels) = (context.workload, context.settings.valkey_channels);
        let channel_names: Vec<u128> = match channels {
            ValkeyChannels::PerDestination => vec![node.into()],
            ValkeyChannels::PerTimeline => (timelines.iter())
                .map(|timeline| workload.get_timeline_id(*timeline).into())
                .collect(),
        };
        for channel in channel_names {
            commands.put_slice(b"*2\r\n$9\r\nSUBSCRIBE\r\n$16\r\n");
            commands.put_u128(channel);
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
            node,
            workload,
            channels,
            batches: vec![Vec::new(); workload.get_node_count() as usize],
            publisher,
            subscriber: subscriber.into_inner(),
            unsent: BytesMut::from("CLIENT REPLY OFF\r\n"),
            received: BytesMut::with_capacity(BUFFER_BYTES),
        })
    }

    fn publish_updates(&mut self, updates: &[(TimelineId, Progress)]) {
        for (timeline, progress) in updates {
            let row = encode_row(*timeline, self.node, progress);
            if self.channels == ValkeyChannels::PerTimeline {
                let (channel, payload) = row.split_at(CHANNEL_BYTES);
                encode_publish(&mut self.unsent, channel, payload);
                continue;
            }
            let append_row = |destination: u32| {
                if destination != self.node {
                    self.batches[destination as usize].extend_from_slice(&row);
                }
            };
            let index = timeline.low as u32;
            if self.workload.get_hot_timelines().contains(&index) {
                (0..self.workload.get_node_count()).for_each(append_row);
            } else {
                self.workload
                    .list_publishers(index)
                    .into_iter()
                    .for_each(append_row);
            }
        }
        for (destination, batch) in (0u128..).zip(&mut self.batches) {
            if !batch.is_empty() {
                encode_publish(&mut self.unsent, &destination.to_be_bytes(), batch);
                batch.clear();
            }
        }
    }

    async fn receive_reports(&mut self) -> anyhow::Result<Vec<Report>> {
        while split_message(&self.received)?.is_none() {
            self.received.reserve(BUFFER_BYTES / 2);
            let byte_count = tokio::select! {
                result = self.publisher.write_buf(&mut self.unsent), if !self.unsent.is_empty() => result?,
                result = self.subscriber.read_buf(&mut self.received) => result?,
            };
            anyhow::ensure!(byte_count > 0, "Valkey closed the connection");
        }
        let (mut reports, mut unread) = (Vec::new(), &self.received[..]);
        while let Some([channel, payload, rest]) = split_message(unread)? {
            match self.channels {
                ValkeyChannels::PerDestination => {
                    for row in payload.chunks(ROW_BYTES) {
                        reports.push(decode_row(&self.workload, row)?);
                    }
                }
                ValkeyChannels::PerTimeline => {
                    reports.push(decode_row(&self.workload, Buf::chain(channel, payload))?);
                }
            }
            unread = rest;
        }
        self.received.advance(self.received.len() - unread.len());
        reports.retain(|report| report.node != NodeId(self.node + 1));
        Ok(reports)
    }

    fn is_congested(&self) -> bool {
        self.unsent.len() >= BUFFER_BYTES
    }
}

fn encode_publish(output: &mut BytesMut, channel: &[u8], payload: &[u8]) {
    output.put_slice(PUBLISH_PREFIX);
    output.put_slice(channel);
    write!(output.writer(), "\r\n${}\r\n", payload.len()).expect("a BytesMut grows on demand");
    output.put_slice(payload);
    output.put_slice(b"\r\n");
}

/// Returns the first message's channel, its payload and the bytes after it, or `None` if `input`
/// ends inside that message. A subscriber gets no other reply, so it needs no general RESP parser.
fn split_message(input: &[u8]) -> anyhow::Result<Option<[&[u8]; 3]>> {
    let length_offset = MESSAGE_PREFIX.len() + CHANNEL_BYTES + b"\r\n$".len();
    let Some((header, rest)) = input.split_at_checked(length_offset) else {
        return Ok(None);
    };
    let Some(channel) = header.strip_prefix(MESSAGE_PREFIX) else {
        anyhow::bail!("unexpected reply from Valkey: {}", header.escape_ascii());
    };
    let Some(digit_count) = rest.iter().position(|byte| *byte == b'\r') else {
        return Ok(None);
    };
    let payload_start = digit_count + 2;
    let payload_end = payload_start + str::from_utf8(&rest[..digit_count])?.parse::<usize>()?;
    Ok(
        (rest.split_at_checked(payload_end + 2)).map(|(body, rest)| {
            [
                &channel[..CHANNEL_BYTES],
                &body[payload_start..payload_end],
                rest,
            ]
        }),
    )
}

fn encode_row(timeline: TimelineId, node: u32, progress: &Progress) -> [u8; ROW_BYTES] {
    let mut row = [0; ROW_BYTES];
    let mut fields = &mut row[..];
    fields.put_u128(timeline.into());
    fields.put_u32(node);
    fields.put_u64(progress.flush_lsn.0);
    fields.put_u64(progress.commit_lsn.0);
    fields.put_u64(progress.uploaded_lsn.0);
    fields.put_u64(progress.page_durable_lsn.0);
    fields.put_u64(progress.start_lsn.0);
    row
}

fn decode_row(workload: &Workload, mut fields: impl Buf) -> anyhow::Result<Report> {
    let byte_count = fields.remaining();
    anyhow::ensure!(
        byte_count == ROW_BYTES,
        "a row from Valkey has {byte_count} bytes, expected {ROW_BYTES}"
    );
    let (timeline, node) = (fields.get_u128().into(), fields.get_u32());
    Ok(Report {
        timeline,
        node: NodeId(node + 1),
        role: workload.get_role(node),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_message_requires_a_complete_message() {
        let (channel, payload) = ([b'\r'; CHANNEL_BYTES], [b'\n'; 12]);
        let message = [MESSAGE_PREFIX, &channel, b"\r\n$12\r\n", &payload, b"\r\n"].concat();
        for length in 0..message.len() {
            assert_eq!(split_message(&message[..length]).unwrap(), None);
        }
        let input = [&message[..], b"*3"].concat();
        let expected: [&[u8]; 3] = [&channel, &payload, b"*3"];
        assert_eq!(split_message(&input).unwrap(), Some(expected));
        assert!(split_message(&[b'-'; 64]).is_err());
    }
}
