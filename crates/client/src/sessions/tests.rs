use walbroker_core::TimelineId;
use walbroker_core::protocol::{Fetched, MAX_CHUNK_BYTES, ReplyBody, SessionRole};

use super::slow_frames::is_slow_frame_silence;
use super::*;

#[tokio::test]
async fn slow_frame_ends_a_session_of_a_pool_that_limits_them() {
    const NODE: NodeId = NodeId(1);
    let options = SessionOptions {
        silence_timeout: Duration::from_millis(400),
        ..SessionOptions::for_client(SessionRole::Client { tenant: None })
    };
    let (_catalog_sender, catalog) = watch::channel(Arc::default());
    let mut pool = SessionPool::new(Transport::default(), catalog, options).limit_slow_frames();
    let session = Session {
        grpc_requests: None,
        failure: oneshot::channel().0,
        is_announced: true,
    };
    pool.sessions.insert(NODE, session);
    pool.peers.record_response(pool.clock.now(), NODE);
    // Only iterations in which the frame counts as silence use up the attempts.
    let mut attempt_count = 0;
    while attempt_count < 1000 {
        let pool_age = pool.clock.now() - walbroker_core::Instant::ZERO;
        attempt_count += u32::from(is_slow_frame_silence(pool_age));
        pool.handle_link_event(NODE, PoolEvent::SlowFrame);
        pool.check_silence();
        if pool.try_next_event() == Some((NODE, LinkEvent::Closed)) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("an incomplete frame kept the session open beyond silence_timeout");
}

#[test]
fn limited_slow_frames_may_complete_in_every_second_period() {
    let ages = [0, 19, 20, 39, 40].map(Duration::from_secs);
    assert_eq!(
        ages.map(is_slow_frame_silence),
        [true, true, false, false, true]
    );
}

fn get_time(seconds: u64) -> walbroker_core::Instant {
    walbroker_core::Instant::ZERO + Duration::from_secs(seconds)
}

fn build_fetch_reply(byte_count: usize) -> Response {
    let fetched = Fetched {
        pause_micros: 0,
        state: Default::default(),
        lsn: Default::default(),
        data: vec![0; byte_count].into(),
    };
    let (timeline, body) = (TimelineId::from(1), ReplyBody::Fetched(fetched.into()));
    Response::Reply { timeline, body }
}

#[test]
fn slow_frames_count_as_silence_only_while_fetches_complete() {
    let mut limit = SlowFrameLimit::new(Duration::from_secs(3));
    for (start, expected) in [(40, 0), (80, 20), (120, 0)] {
        limit.record_responses(
            get_time(start),
            NodeId(1),
            &[build_fetch_reply(MAX_CHUNK_BYTES / 2)],
        );
        let silent_seconds = (start..600).filter(|&seconds| limit.is_silence(get_time(seconds)));
        assert_eq!(silent_seconds.count(), expected);
    }
}

#[test]
fn silent_period_is_short_without_a_faster_node() {
    let silent_seconds = [false, true].map(|has_fast_node| {
        let mut limit = SlowFrameLimit::new(Duration::from_secs(3));
        let reply = [build_fetch_reply(MAX_CHUNK_BYTES)];
        let is_silence = |&seconds: &u64| {
            let now = get_time(seconds);
            // Each frame of the slow node takes 8 s.
            limit.record_responses(now, NodeId(1), if seconds % 8 == 7 { &reply } else { &[] });
            if has_fast_node {
                limit.record_responses(now, NodeId(2), &reply);
            }
            limit.is_silence(now)
        };
        (0..400).filter(is_silence).count()
    });
    assert_eq!(silent_seconds, [20 + 9 * 6, 200]);
}
