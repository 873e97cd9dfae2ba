//! The memory and the stored formats of page lists.

use super::super::run::PageVersion;
use super::*;

#[test]
fn unpacked_lists_of_earlier_releases_are_read() {
    let versions =
        [(3, 70, true), (900, 50, false)].map(|(page_number, lsn, is_image)| PageVersion {
            page_number,
            lsn: Lsn(lsn),
            is_image,
        });
    let encoded = [1, 1, 2, 3, 70, 1, 0x84, 7, 50, 0];
    let lists = PageLists::decode_lists(&encoded, 1).unwrap();
    assert!(lists.iter_versions(0).eq(versions));
}

#[tokio::test]
async fn small_updates_of_many_pages_keep_small_indexes_through_a_merge_and_a_load() {
    const PAGE_COUNT: u32 = 1 << 17;
    let fixture = Fixture::new();
    let (writer, _) = fixture.claim_shard().await;
    for value in 1..=4 {
        let mut checkpoint = create_checkpoint(0..1, 0..0, value);
        for index in 0..PAGE_COUNT {
            let page_number = u32::from(value) * PAGE_COUNT + index;
            (checkpoint.timelines[0].pages).push_patch(page_number, 0, &[value], Lsn(0));
        }
        writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
    }
    let merged = writer.compact_runs(false).await.unwrap().unwrap().view;
    for view in [merged, fixture.find_latest().await] {
        assert!(view.compute_excess_index_bytes() < 64 << 10);
        for page_number in (0..6 * PAGE_COUNT).step_by(9973) {
            let expected = (page_number / PAGE_COUNT % 5) as u8;
            let lsn = view.find_page_lsn(create_key(0, page_number));
            let page = fixture.read_page(&view, 0, page_number).await.unwrap();
            assert_eq!((page[0], lsn), (expected, Lsn(expected.into())));
        }
    }
}

#[tokio::test]
async fn page_lists_stay_within_their_budget_through_checkpoints_merges_and_loads() {
    const LIMIT_BYTES: u64 = 256 << 10;
    const END_PAGE: u32 = 20_000_000;
    let fixture = Fixture::new();
    let (mut writer, mut merge_count) = (fixture.claim_shard().await.0, 0);
    for value in 1..=10 {
        // The first runs are those of a server with more memory.
        if value == 4 {
            drop(writer);
            fixture.store.get_page_list_budget().set_limit(LIMIT_BYTES);
            writer = fixture.claim_shard().await.0;
        }
        let mut checkpoint = create_checkpoint(0..2, 0..0, value);
        for timeline in &mut checkpoint.timelines {
            for page_number in (u32::from(value % 7)..END_PAGE).step_by(1000) {
                (timeline.pages).push_patch(page_number, value.into(), &[value], Lsn(0));
            }
        }
        let mut view = writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
        if value < 4 {
            continue;
        }
        if let Some(compaction) = writer.compact_runs(false).await.unwrap() {
            (view, merge_count) = (compaction.view, merge_count + 1);
        }
        let lists = view.runs.iter().flat_map(|run| &run.page_lists);
        let list_bytes: usize = lists.map(|list| list.compute_memory_bytes()).sum();
        let stored_bytes: u64 = view.list_parts(|_| true).iter().map(|part| part.1).sum();
        assert!(list_bytes as u64 <= LIMIT_BYTES + stored_bytes / 200);
        for page_number in [0, 7_777_000, END_PAGE - 1000]
            .into_iter()
            .flat_map(|start| start..start + 8)
        {
            let mut expected = [0; PAGE_SIZE];
            for value in (1..=value).filter(|value| u32::from(value % 7) == page_number % 1000) {
                expected[usize::from(value)] = value;
            }
            for timeline in 0..2 {
                assert!(
                    fixture
                        .read_page(&view, timeline, page_number)
                        .await
                        .unwrap()
                        == expected
                );
            }
        }
    }
    assert!(merge_count >= 2);
    let small = create_checkpoint(0..2, 0..1, 11);
    let view = writer.write_checkpoint(&small, VERSION).await.unwrap();
    assert!(!view.runs[0].has_page_lists() && view.runs.last().unwrap().has_page_lists());
}
