//! The read-only live page: static files, and the queries of [`crate::queries`] as JSON.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use axum::extract::{ConnectInfo, Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};
use walbroker_broker_core::is_released;
use walbroker_core::{ClusterId, TimelineId};
use walbroker_health::{Cause, Diagnosis, FleetHealth};
use walbroker_proto::v1::{GetFleetRequest, ListWorstTimelinesRequest, TimelineProgress};

use crate::health::HealthService;
use crate::queries::parse_id;

const RANKING_LIMIT: u32 = 10;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Parameters {
    cluster: String,
    timeline: String,
}

#[derive(Serialize)]
struct WithHealth<View, Health> {
    #[serde(flatten)]
    view: View,
    health: Health,
}

/// Creates the page's routes. They have no authentication, so unless `is_public` they answer only
/// requests from this machine.
pub(crate) fn create_routes(service: HealthService, is_public: bool) -> Router {
    let serve_script = |content| serve_file("text/javascript", content);
    let routes = Router::new()
        .route(
            "/",
            serve_file("text/html", include_str!("../dashboard/static/index.html")),
        )
        .route(
            "/style.css",
            serve_file("text/css", include_str!("../dashboard/static/style.css")),
        )
        .route(
            "/main.js",
            serve_script(include_str!("../dashboard/static/main.js")),
        )
        .route(
            "/format.js",
            serve_script(include_str!("../dashboard/static/format.js")),
        )
        .route(
            "/plot.js",
            serve_script(include_str!("../dashboard/static/plot.js")),
        )
        .route(
            "/patch.js",
            serve_script(include_str!("../dashboard/static/patch.js")),
        )
        .route(
            "/ranking.js",
            serve_script(include_str!("../dashboard/static/ranking.js")),
        )
        .route(
            "/timeline.js",
            serve_script(include_str!("../dashboard/static/timeline.js")),
        )
        .route(
            "/views.js",
            serve_script(include_str!("../dashboard/static/views.js")),
        )
        .route("/api/fleet", get(get_fleet))
        .route("/api/rankings", get(get_rankings))
        .route("/api/timeline", get(get_timeline))
        .with_state(service);
    if is_public {
        routes
    } else {
        routes.layer(middleware::from_fn(require_loopback))
    }
}

fn serve_file(content_type: &'static str, content: &'static str) -> MethodRouter<HealthService> {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-cache"),
        (
            header::CONTENT_SECURITY_POLICY,
            "default-src 'self'; img-src data:",
        ),
    ];
    get((headers, content))
}

async fn require_loopback(
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    let host = request
        .headers()
        .get(header::HOST)
        .map_or(&[][..], |host| host.as_bytes());
    if is_local_request(peer.ip(), host) {
        return next.run(request).await;
    }
    let message =
        "The live page is served only to localhost. Use an SSH tunnel, or set public_live_page.\n";
    (StatusCode::FORBIDDEN, message).into_response()
}

/// Checks `host` as well as `peer`, because a website can point its own name at a loopback address.
fn is_local_request(peer: IpAddr, host: &[u8]) -> bool {
    let is_loopback = |address: IpAddr| address.to_canonical().is_loopback();
    is_loopback(peer)
        && Authority::try_from(host).is_ok_and(|authority| {
            let name = authority.host().trim_matches(['[', ']']);
            name == "localhost" || name.parse().is_ok_and(is_loopback)
        })
}

async fn get_fleet(
    State(service): State<HealthService>,
    Query(parameters): Query<Parameters>,
) -> Response {
    let query = async {
        let cluster = service.resolve_cluster(&parameters.cluster)?;
        let health = FleetHealth::clone(&*service.get_recent_health(cluster).await);
        let cluster = cluster.to_string();
        let view = service.broker.get_fleet(&GetFleetRequest { cluster })?;
        Ok(WithHealth { view, health })
    };
    convert_result(query.await)
}

async fn get_rankings(
    State(service): State<HealthService>,
    Query(parameters): Query<Parameters>,
) -> Response {
    let query = async {
        let cluster = service.resolve_cluster(&parameters.cluster)?;
        let request = ListWorstTimelinesRequest {
            cluster: cluster.to_string(),
            limit: RANKING_LIMIT,
            include_tenants: true,
            include_write_rates: true,
        };
        let view = service.list_worst_timelines(&request).await?;
        let fleet = service.get_recent_health(cluster).await;
        let rankings = [
            &view.retained,
            &view.upload_lag,
            &view.delivery_lag,
            &view.write_rate,
        ];
        let entries = rankings
            .into_iter()
            .flatten()
            .flat_map(|ranking| &ranking.timelines);
        let diagnoses = try_join_all(entries.map(async |entry| {
            let timeline = parse_id(&entry.timeline, "timeline")?;
            let diagnosis =
                diagnose_entry(&service, cluster, &fleet, timeline, view.has_all_log_nodes);
            Ok::<_, Status>((timeline, diagnosis.await?))
        }));
        let health = BTreeMap::from_iter(diagnoses.await?);
        Ok(WithHealth { view, health })
    };
    convert_result(query.await)
}

async fn diagnose_entry(
    service: &HealthService,
    cluster: ClusterId,
    fleet: &FleetHealth,
    timeline: TimelineId,
    has_all_log_nodes: bool,
) -> Result<Diagnosis, Status> {
    let broker = &service.broker;
    let view =
        broker.access_router(|router, now| router.get_timeline(now, cluster, timeline, None));
    // The missing publishers hibernate. A query would make them report, and so keep the timeline ranked.
    if has_all_log_nodes && is_released(&view) {
        let health = service.diagnose_timeline(cluster, fleet, &view, false);
        let findings = health.diagnosis.findings.into_iter();
        return Ok(findings
            .filter(|it| !it.has_cause(Cause::IncompleteView))
            .collect());
    }
    let view = broker.query_timeline(cluster, timeline, None).await?;
    // Only a replica can tell which node's report is missing.
    let health = service.diagnose_timeline(cluster, fleet, &view, view.is_incomplete());
    Ok(health.diagnosis)
}

async fn get_timeline(
    State(service): State<HealthService>,
    Query(parameters): Query<Parameters>,
) -> Response {
    let query = async {
        let cluster = service.resolve_cluster(&parameters.cluster)?;
        let timeline = parse_id(&parameters.timeline, "timeline")?;
        let fleet = service.get_recent_health(cluster).await;
        let view = service
            .broker
            .query_timeline(cluster, timeline, None)
            .await?;
        if view.reports.is_empty() {
            return Err(Status::not_found(format!(
                "the broker has no report on timeline {timeline}: it does not exist, or all its nodes are down"
            )));
        }
        Ok(WithHealth {
            health: service.diagnose_timeline(cluster, &fleet, &view, true),
            view: TimelineProgress::from(view),
        })
    };
    convert_result(query.await)
}

fn convert_result(result: Result<impl Serialize, Status>) -> Response {
    let convert_status = |status: Status| {
        let code = match status.code() {
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
            _ => StatusCode::BAD_REQUEST,
        };
        (code, status.message().to_owned())
    };
    result.map(Json).map_err(convert_status).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_request_needs_a_loopback_peer_and_host() {
        for (peer, host, expected) in [
            ("127.0.0.1", "localhost:9000", true),
            ("::ffff:127.0.0.1", "127.0.0.1:9000", true),
            ("::1", "[::1]:9000", true),
            ("192.0.2.1", "localhost:9000", false),
            ("127.0.0.1", "localhost.example.com:9000", false),
            ("127.0.0.1", "", false),
        ] {
            assert_eq!(
                is_local_request(peer.parse().unwrap(), host.as_bytes()),
                expected,
                "{peer} {host}"
            );
        }
    }
}
