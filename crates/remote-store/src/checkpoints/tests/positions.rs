//! Sparse and complete runs.

use walbroker_core::TimelineId;
use walbroker_page_core::CheckpointView;

use super::*;

const TIMELINE_COUNT: usize = 60;

fn list_lsns(view: &ShardView) -> BTreeMap<TimelineId, Lsn> {
    let positions = view.iter_positions();
    (positions.map(|position| (position.timeline, position.lsn))).collect()
}

#[tokio::test]
async fn positions_match_a_model_through_deletions_merges_and_the_format_gate() {
    let mut fixture = Fixture::new();
    let mut numbers = (0u64..).map(|index| xxh3_64(&index.to_le_bytes()) as usize);
    let mut draw_timeline = || (numbers.next().unwrap() % TIMELINE_COUNT) as u128;
    let (mut model, mut deleted) = (BTreeMap::new(), Vec::new());
    for (round, value) in (1..=120).enumerate() {
        fixture.cached_pages.1 = if round < 20 {
            Arc::default()
        } else {
            CachedPages::default().1
        };
        let (writer, previous) = fixture.claim_shard().await;
        // One large timeline keeps deletions from causing a merge of all runs.
        let mut checkpoint = create_checkpoint(1000..1000 + u128::from(round == 0), 0..600, 1);
        let timeline = draw_timeline();
        if !deleted.contains(&timeline) {
            let changes = create_checkpoint(timeline..timeline + 1, 0..1, value).timelines;
            checkpoint.timelines.splice(..0, changes);
        }
        let other = draw_timeline();
        if round % 4 == 3 && other != timeline {
            deleted.push(other);
            checkpoint.deleted_timelines.push(other.into());
            model.remove(&other.into());
        }
        let positions = checkpoint.timelines.iter().map(|entry| &entry.position);
        model.extend(positions.map(|position| (position.timeline, position.lsn)));
        let view = writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
        let run = view.runs.last().unwrap();
        let expected_count = if round < 20 {
            model.len()
        } else {
            checkpoint.timelines.len()
        };
        assert_eq!(
            (run.is_complete(), run.timelines.ids.len()),
            (round < 20, expected_count)
        );

        writer.compact_runs(round % 50 == 49).await.unwrap();
        let (latest, old_lsns) = (fixture.find_latest().await, list_lsns(&previous));
        assert_eq!(list_lsns(&latest), model);
        for timeline in (0..TIMELINE_COUNT as u128).map(TimelineId::from) {
            assert_eq!(latest.find_lsn(timeline), model.get(&timeline).copied());
        }
        assert!(latest.has_same_positions(&view));
        assert_eq!(latest.has_same_positions(&previous), old_lsns == model);
        let deleted_pages = previous
            .iter_deleted_pages(&latest)
            .map(|page| page.timeline);
        let expected = old_lsns.keys().filter(|id| !model.contains_key(id));
        assert!(itertools::Itertools::dedup(deleted_pages).eq(expected.copied()));
        let advanced = model
            .iter()
            .filter(|(id, lsn)| old_lsns.get(id) < Some(lsn));
        assert!(
            advanced
                .map(|(id, _)| *id)
                .eq(previous.list_reverted_timelines(&latest))
        );
    }
}

#[tokio::test]
async fn checkpoint_of_one_timeline_is_small_beside_many_sleeping_ones() {
    let fixture = Fixture::new();
    let (writer, _) = fixture.claim_shard().await;
    for checkpoint in [
        create_checkpoint(0..30_000, 0..0, 1),
        create_checkpoint(7..8, 0..0, 2),
    ] {
        writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
    }
    assert!(fixture.list_run_sizes().await.iter().min() < Some(&100));
    let view = fixture.find_latest().await;
    assert_eq!(
        [7, 8].map(|id| view.find_lsn(id.into())),
        [Some(Lsn(2)), Some(Lsn(1))]
    );
}
