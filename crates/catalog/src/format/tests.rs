use walbroker_core::progress::NodeRole;
use walbroker_core::{Generation, Lsn, Membership, NodeId, Replacement, ShardId, TenantId};

use super::timeline_chunks::CHUNK_TIMELINE_COUNT;
use super::*;
use crate::testing::{PAGE_SERVER, build_catalog};
use crate::{Admission, Change, ConsumerSpec, FollowerChange, TableChanges};

fn encode_batch(batch: &Batch, level: FormatLevel) -> Vec<u8> {
    let mut encoded = Vec::new();
    batch.encode_content(level, &mut encoded);
    encoded
}

fn build_spec(index: u32) -> TimelineSpec {
    let mut membership = Membership::new([1, 200, 70_000].map(|id| NodeId(id + index)));
    membership.replacement = index.is_multiple_of(1000).then_some(Replacement {
        leaving: membership.members[1],
        joining: NodeId(index),
    });
    let consumers = [
        ConsumerSpec::Shard(ShardId(index)),
        ConsumerSpec::External(NodeId(index)),
        ConsumerSpec::NONE,
    ];
    TimelineSpec {
        id: (u128::from(index) << 90 | 5).into(),
        tenant: TenantId(index + 3),
        segment_size: (1024 << (index % 17)).try_into().unwrap(),
        start_lsn: Lsn(u64::from(index + 1) << 26),
        membership,
        first_uploader: membership.members[2],
        consumer: consumers[index as usize % 3],
    }
}

/// Returns a batch with a distinct value in every field of level 1.
fn build_full_batch(format_level: FormatLevel) -> Batch {
    let (shard, node) = (ShardId(0), NodeId(PAGE_SERVER.0 + 1));
    let mut catalog = build_catalog(3, 3, 2, 0);
    let generation = Generation(0);
    let follower_changes = [
        FollowerChange::SetSuccessor { shard, node },
        FollowerChange::PermitExit { node, generation },
    ];
    let mut changes = Change::build_exclusions(vec![(NodeId(1), generation)], 19);
    changes.extend(follower_changes.map(Change::ChangeFollowers));
    catalog.apply_changes(changes).unwrap();
    let snapshot = catalog.to_snapshot();
    let admission: Option<Admission> = snapshot.tables.admissions[0].1;
    let link = TimelineLink {
        predecessor: 20.into(),
        switch_lsn: Lsn(21),
    };
    let mut tables = TableChanges::default();
    tables
        .links
        .extend([(22.into(), Some(link)), (23.into(), None)]);
    tables
        .lineage_gaps
        .extend([(24.into(), Some(())), (25.into(), None)]);
    tables.admissions.push((NodeId(0), admission));
    tables.lost_disks.push((NodeId(26), Some(Generation(0))));
    tables
        .consumer_versions
        .push((27.into(), Some(CatalogVersion(28))));
    tables
        .node_versions
        .push((NodeId(29), Some(CatalogVersion(30))));
    tables
        .shard_versions
        .push((ShardId(31), Some(CatalogVersion(32))));
    Batch {
        format_level,
        raises_format_level: format_level > FormatLevel::POSITIONAL,
        cluster: 1.into(),
        base_version: CatalogVersion(2),
        version: CatalogVersion(300),
        id: Some(4.into()),
        predecessor: Some(5.into()),
        request_ids: vec![6],
        rejected_request_ids: vec![7],
        nodes: vec![NodeSpec {
            id: NodeId(8),
            role: NodeRole::PageServer,
            rack: "r".to_owned(),
            address: "a:1".to_owned(),
            generation: Generation(9),
            state: NodeState::Removed,
        }],
        shards: vec![ShardSpec {
            id: ShardId(10),
            owner: NodeId(11),
            first_owner: NodeId(12),
        }],
        followers: snapshot.followers,
        timelines: (0..3).map(build_spec).collect(),
        tables,
        removed_timelines: vec![13.into(), 14.into()],
        is_scoped: true,
        tombstone_tenants: vec![None, Some(TenantId(0))],
        archival: Some(Archival {
            archive: TombstoneArchive {
                sequence: 15,
                nonce: u64::MAX,
                first_ids: vec![33.into()],
            },
            timelines: vec![34.into()],
        }),
        snapshot_index: None,
        content_version: Some(CatalogVersion(16)),
        recovery_version: Some(CatalogVersion(17)),
        unrecorded_version: Some(CatalogVersion(0)),
    }
}

/// Release 0.5.0 reads and writes exactly the first file. Neither may change: stores hold such bytes.
#[test]
fn each_level_has_fixed_bytes() {
    for (level, expected) in [
        (
            FormatLevel::POSITIONAL,
            &include_bytes!("level-1.batch")[..],
        ),
        (FormatLevel::TAGGED, include_bytes!("level-2.batch")),
    ] {
        let batch = build_full_batch(level);
        assert_eq!(encode_batch(&batch, level), expected);
        assert_eq!(Batch::decode_content(level, expected), Ok(batch));
    }
}

#[test]
fn timelines_are_restored_across_chunks() {
    for count in [0, CHUNK_TIMELINE_COUNT, 2 * CHUNK_TIMELINE_COUNT + 1] {
        let batch = Batch {
            format_level: FormatLevel::TAGGED,
            timelines: (0..count as u32).map(build_spec).collect(),
            ..Batch::default()
        };
        let encoded = encode_batch(&batch, batch.format_level);
        assert!(Batch::decode_content(batch.format_level, &encoded) == Ok(batch));
    }
}

#[test]
fn field_of_a_later_release_is_refused() {
    let level = FormatLevel::TAGGED;
    let later_field = [0xd8, 0x05, 1];
    let later_table = [0x62, 3, 0xd8, 0x05, 1];
    let later_column = [0xa2, 0x06, 3, 0xd8, 0x05, 1];
    for (suffix, type_name) in [
        (&later_field[..], "Batch"),
        (&later_table, "TableChanges"),
        (&later_column, "TimelineChunk"),
    ] {
        let encoded = [&encode_batch(&build_full_batch(level), level), suffix].concat();
        let expected = DecodeError::UnknownTag { type_name, tag: 91 };
        assert_eq!(Batch::decode_content(level, &encoded), Err(expected.into()));
    }
}
