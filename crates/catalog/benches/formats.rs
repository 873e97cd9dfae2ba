//! Measures a snapshot's size, and its encoding and decoding, at each format level.
//!
//! Run it with `cargo bench -p walbroker-catalog --bench formats`.

use std::time::Instant;

use walbroker_catalog::{Batch, ConsumerSpec, TimelineSpec};
use walbroker_core::{FormatLevel, Lsn, Membership, NodeId, SegmentSize, ShardId, TenantId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const TIMELINE_COUNT: u64 = 2_000_000;
const ROUND_COUNT: usize = 5;

/// Spreads random ids over 90 log nodes, 720 shards and a million tenants.
fn build_spec(index: u64) -> TimelineSpec {
    let draw_number =
        |salt: u64, limit: u64| (xxh3_64(&(index << 3 | salt).to_le_bytes()) % limit) as u32;
    let members = [0, 1, 2].map(|rack| NodeId(1 + 30 * rack + draw_number(rack.into(), 30)));
    TimelineSpec {
        id: xxh3_128(&index.to_le_bytes()).into(),
        tenant: TenantId(draw_number(3, 1_000_000)),
        segment_size: SegmentSize::default(),
        start_lsn: Lsn(0),
        membership: Membership::new(members),
        first_uploader: members[draw_number(4, 3) as usize],
        consumer: ConsumerSpec::Shard(ShardId(draw_number(5, 720))),
    }
}

fn main() {
    let mut batch = Batch {
        timelines: (0..TIMELINE_COUNT).map(build_spec).collect(),
        ..Batch::default()
    };
    batch.timelines.sort_unstable_by_key(|spec| spec.id);
    let divide_by_count = |total: u128| total as f64 / TIMELINE_COUNT as f64;
    for level in [FormatLevel::POSITIONAL, FormatLevel::TAGGED].repeat(ROUND_COUNT) {
        let (start_time, mut encoded) = (Instant::now(), Vec::new());
        batch.encode_content(level, &mut encoded);
        let encoding_duration = start_time.elapsed();
        let decoded = Batch::decode_content(level, &encoded).expect("the batch is intact");
        let decoding_duration = start_time.elapsed() - encoding_duration;
        assert!(decoded.timelines == batch.timelines);
        println!(
            "level {level}, per timeline: {:.1} bytes, {:.0} ns to encode, {:.0} ns to decode",
            divide_by_count(encoded.len() as u128),
            divide_by_count(encoding_duration.as_nanos()),
            divide_by_count(decoding_duration.as_nanos()),
        );
    }
}
