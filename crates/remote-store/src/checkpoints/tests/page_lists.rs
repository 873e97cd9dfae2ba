//! The memory and the stored formats of page lists.

use super::super::run::MAX_VERSION1_PAGE_COUNT;
use super::*;

#[tokio::test]
async fn small_updates_of_many_pages_keep_small_indexes_through_a_merge_and_a_load() {
    const PAGE_COUNT: u32 = MAX_VERSION1_PAGE_COUNT as u32;
    let fixture = Fixture::new();
    let (writer, _) = fixture.claim_shard().await;
    // Returns whether the newest run stores the lists that 0.4.0 reads.
    let has_version1 = async || {
        let view = fixture.find_latest().await;
        let run = &view.runs.last().unwrap().reference;
        let key = run.id.format_part_key(SHARD, run.last_part);
        let part = fixture.store.read_part(&key, Some(run.index_range.clone()));
        let data = part.await.unwrap().data;
        let decoded = INDEX_ENVELOPE.decode_value::<(RunIndex, PageLists)>(&key, &data);
        matches!(decoded.unwrap().1, PageLists::Version1(_))
    };
    for value in 1..=4 {
        let mut checkpoint = create_checkpoint(0..1, 0..0, value);
        for index in 0..PAGE_COUNT {
            let page_number = u32::from(value) * PAGE_COUNT + index;
            (checkpoint.timelines[0].pages).push_patch(page_number, 0, &[value], Lsn(0));
        }
        writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
        assert!(has_version1().await);
    }
    let merged = writer.compact_runs(false).await.unwrap().unwrap().view;
    assert!(!has_version1().await);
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
