//! Conversions for `broker.proto`.

use tonic::Status;
use walbroker_broker_core::{
    BrokerMessage, ClientMessage, LagMetric, NodeView, Participant, Registration, Reporter, Rows,
    TimelineView,
};
use walbroker_core::progress::{Incarnation, LeasePromise, NodeRole, Progress, Report};
use walbroker_core::{Generation, LeaseEpoch, Lsn, NodeId, TenantId, Term};

use crate::v1::{self, broker_session_request, broker_session_response};

/// Returns the value of a required field, or an error that names it.
pub fn require_field<T>(value: Option<T>, name: &str) -> Result<T, Status> {
    value.ok_or_else(|| Status::invalid_argument(format!("missing field {name}")))
}

impl From<NodeRole> for v1::ReporterRole {
    fn from(role: NodeRole) -> Self {
        match role {
            NodeRole::LogNode => Self::LogNode,
            NodeRole::PageServer => Self::PageServer,
        }
    }
}

impl TryFrom<v1::ReporterRole> for NodeRole {
    type Error = Status;

    fn try_from(role: v1::ReporterRole) -> Result<Self, Status> {
        match role {
            v1::ReporterRole::LogNode => Ok(Self::LogNode),
            v1::ReporterRole::PageServer => Ok(Self::PageServer),
            v1::ReporterRole::Unspecified => require_field(None, "role"),
        }
    }
}

impl From<Reporter> for v1::Reporter {
    fn from(reporter: Reporter) -> Self {
        Self {
            node: reporter.node.0,
            role: v1::ReporterRole::from(reporter.role).into(),
            rack: reporter.rack,
            generation: reporter.incarnation.generation.0,
            boot_count: reporter.incarnation.boot_count,
        }
    }
}

impl TryFrom<v1::Reporter> for Reporter {
    type Error = Status;

    fn try_from(reporter: v1::Reporter) -> Result<Self, Status> {
        Ok(Self {
            node: NodeId(reporter.node),
            role: reporter.role().try_into()?,
            rack: reporter.rack,
            incarnation: Incarnation {
                generation: Generation(reporter.generation),
                boot_count: reporter.boot_count,
            },
        })
    }
}

impl From<Progress> for v1::Progress {
    fn from(progress: Progress) -> Self {
        Self {
            flush_lsn: progress.flush_lsn.0,
            commit_lsn: progress.commit_lsn.0,
            uploaded_lsn: progress.uploaded_lsn.0,
            page_durable_lsn: progress.page_durable_lsn.0,
            start_lsn: progress.start_lsn.0,
            term: progress.term.0,
            lease_epoch: progress.lease.epoch.0,
            lease_holder: progress.lease.holder.map(|holder| holder.0),
            is_verified: progress.is_verified,
        }
    }
}

impl From<v1::Progress> for Progress {
    fn from(progress: v1::Progress) -> Self {
        Self {
            flush_lsn: Lsn(progress.flush_lsn),
            commit_lsn: Lsn(progress.commit_lsn),
            uploaded_lsn: Lsn(progress.uploaded_lsn),
            page_durable_lsn: Lsn(progress.page_durable_lsn),
            start_lsn: Lsn(progress.start_lsn),
            term: Term(progress.term),
            lease: LeasePromise {
                epoch: LeaseEpoch(progress.lease_epoch),
                holder: progress.lease_holder.map(NodeId),
            },
            is_verified: progress.is_verified,
        }
    }
}

impl From<Report> for v1::watch_response::Report {
    fn from(report: Report) -> Self {
        Self {
            timeline: report.timeline.to_string(),
            node: report.node.0,
            role: v1::ReporterRole::from(report.role).into(),
            progress: Some(report.progress.into()),
        }
    }
}

impl From<TimelineView> for v1::TimelineProgress {
    fn from(view: TimelineView) -> Self {
        let reports = view
            .reports
            .iter()
            .map(|view| v1::timeline_progress::Report {
                node: view.report.node.0,
                role: v1::ReporterRole::from(view.report.role).into(),
                progress: Some(view.report.progress.into()),
                age_ms: view.age.as_millis() as u64,
                is_stale: view.is_stale,
            });
        Self {
            timeline: view.timeline.to_string(),
            reports: reports.collect(),
            retained_bytes: view.get_lag_bytes(LagMetric::Retained),
            upload_lag_bytes: view.get_lag_bytes(LagMetric::Upload),
            delivery_lag_bytes: view.get_lag_bytes(LagMetric::Delivery),
            is_incomplete: view.is_incomplete(),
            is_stale: view.is_stale(),
            tenant: None,
            write_bytes_per_second: None,
        }
    }
}

impl From<NodeView> for v1::get_fleet_response::Node {
    fn from(view: NodeView) -> Self {
        Self {
            reporter: Some(view.reporter.into()),
            load: view.load.map(Into::into),
            age_ms: view.age.as_millis() as u64,
            is_stale: view.is_stale,
            registration_count: view.registration_count,
            report_count: view.report_count,
            dirty_count: view.dirty_count,
        }
    }
}

impl From<Participant> for v1::BrokerSessionRequest {
    fn from(participant: Participant) -> Self {
        Self {
            hello: Some(broker_session_request::Hello {
                cluster: Some(participant.cluster.into()),
                reporter: participant.reporter.map(Into::into),
            }),
            ..Self::default()
        }
    }
}

impl TryFrom<v1::BrokerSessionRequest> for Participant {
    type Error = Status;

    fn try_from(request: v1::BrokerSessionRequest) -> Result<Self, Status> {
        let hello = require_field(request.hello, "hello")?;
        Ok(Self {
            cluster: require_field(hello.cluster, "cluster")?.into(),
            reporter: hello.reporter.map(TryInto::try_into).transpose()?,
        })
    }
}

impl From<ClientMessage> for v1::BrokerSessionRequest {
    fn from(message: ClientMessage) -> Self {
        let encode_registration = |item: &Registration| broker_session_request::Registration {
            handle: item.handle,
            timeline: Some(item.timeline.into()),
            is_publisher: item.is_publisher,
            tenant: item.tenant.map(|tenant| tenant.0),
            has_no_consumer: item.has_no_consumer,
            fork_lsn: item.fork_lsn.0,
        };
        Self {
            hello: None,
            acknowledged_cost: message.acknowledged_cost,
            removed_handles: message.removed_handles,
            registrations: (message.registrations.iter().map(encode_registration)).collect(),
            row_keys: message.rows.keys,
            row_values: message.rows.values,
            load: message.load.map(Into::into),
            has_backlog: message.has_backlog,
        }
    }
}

impl TryFrom<v1::BrokerSessionRequest> for ClientMessage {
    type Error = Status;

    fn try_from(request: v1::BrokerSessionRequest) -> Result<Self, Status> {
        let registrations = request.registrations.iter().map(|item| {
            Ok(Registration {
                handle: item.handle,
                timeline: require_field(item.timeline, "timeline")?.into(),
                is_publisher: item.is_publisher,
                tenant: item.tenant.map(TenantId),
                has_no_consumer: item.has_no_consumer,
                fork_lsn: Lsn(item.fork_lsn),
            })
        });
        Ok(Self {
            acknowledged_cost: request.acknowledged_cost,
            removed_handles: request.removed_handles,
            registrations: registrations.collect::<Result<_, Status>>()?,
            rows: Rows {
                keys: request.row_keys,
                values: request.row_values,
            },
            load: request.load.map(Into::into),
            has_backlog: request.has_backlog,
        })
    }
}

impl From<BrokerMessage> for v1::BrokerSessionResponse {
    fn from(message: BrokerMessage) -> Self {
        let loads = (message.loads.into_iter()).map(|(node, load)| broker_session_response::Load {
            node: node.0,
            load: Some(load.into()),
        });
        Self {
            acknowledged_cost: message.acknowledged_cost,
            row_keys: message.rows.keys,
            row_values: message.rows.values,
            loads: loads.collect(),
            refusal: message.refusal,
            queries: message.queries.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<v1::BrokerSessionResponse> for BrokerMessage {
    fn from(response: v1::BrokerSessionResponse) -> Self {
        Self {
            acknowledged_cost: response.acknowledged_cost,
            rows: Rows {
                keys: response.row_keys,
                values: response.row_values,
            },
            loads: (response.loads.iter())
                .filter_map(|item| Some((NodeId(item.node), item.load?.into())))
                .collect(),
            refusal: response.refusal,
            queries: response.queries.into_iter().map(Into::into).collect(),
        }
    }
}
