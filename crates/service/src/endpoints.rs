//! The HTTP endpoints for metrics, liveness and readiness.

use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;

use crate::ServiceContext;

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A supervisor restarts a process whose `/healthz` fails, so a busy event loop must not reach it.
const MAX_STALL_DURATION: Duration = Duration::from_secs(10);
const STALLED_RESPONSE: (StatusCode, &str) = (
    StatusCode::SERVICE_UNAVAILABLE,
    "the event loop is blocked\n",
);

pub(crate) fn create_router(context: ServiceContext) -> Router {
    Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(get_liveness))
        .route("/readyz", get(get_readiness))
        .route("/rolloutz", get(get_rollout_readiness))
        .with_state(context)
}

async fn get_metrics(State(context): State<ServiceContext>) -> impl IntoResponse {
    let mut body = String::new();
    prometheus_client::encoding::text::encode(&mut body, &context.metrics.lock())
        .map(|()| ([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], body))
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}

async fn get_liveness(State(context): State<ServiceContext>) -> (StatusCode, &'static str) {
    match context.liveness.get_stall_duration() >= MAX_STALL_DURATION {
        true => STALLED_RESPONSE,
        false => (StatusCode::OK, "ok\n"),
    }
}

async fn get_readiness(State(context): State<ServiceContext>) -> Response {
    if context.shutdown.is_cancelled() {
        (StatusCode::SERVICE_UNAVAILABLE, "draining\n").into_response()
    } else if context.liveness.get_stall_duration() >= MAX_STALL_DURATION {
        STALLED_RESPONSE.into_response()
    } else if context.readiness.is_ready() {
        (StatusCode::OK, "ready\n").into_response()
    } else if let Some(reason) = context.readiness.get_wait_reason() {
        let body = format!("not ready: {reason}\n");
        (StatusCode::SERVICE_UNAVAILABLE, body).into_response()
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n").into_response()
    }
}

async fn get_rollout_readiness(State(context): State<ServiceContext>) -> Response {
    let response = get_readiness(State(context.clone())).await;
    match context.readiness.find_backlog() {
        Some(backlog) if response.status() == StatusCode::OK => {
            let body = format!("recovering: {backlog}\n");
            (StatusCode::SERVICE_UNAVAILABLE, body).into_response()
        }
        _ => response,
    }
}

#[cfg(test)]
mod tests {
    use tower::ServiceExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn blocked_event_loop_fails_liveness_and_readiness() {
        let context = ServiceContext::new(Default::default());
        context.readiness.set_ready(true);
        let assert_status = async |seconds, expected: u16| {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            for path in ["/healthz", "/readyz", "/rolloutz"] {
                let request = axum::http::Request::get(path).body(String::new());
                let response = create_router(context.clone()).oneshot(request.unwrap());
                assert_eq!(response.await.unwrap().status(), expected, "{path}");
            }
        };
        assert_status(60, 200).await;
        context.liveness.record_tick();
        assert_status(9, 200).await;
        assert_status(1, 503).await;
        context.liveness.record_tick();
        assert_status(1, 200).await;
        context.liveness.record_exit();
        assert_status(60, 200).await;
    }
}
