//! What all nodes share: settings, logging, metrics, health, the catalog service and object verification.
//!
//! A node declares each setting once, as a field of a [`clap::Args`] struct that flattens
//! [`NodeSettings`]. [`load_settings`] derives the environment variable and the TOML key from it.

pub mod ambiguity;
mod catalog;
mod catalog_opener;
mod context;
mod endpoints;
mod event_log;
mod health;
mod http_server;
mod id_arguments;
mod limits;
mod liveness;
mod loader;
mod log_limit;
mod logging;
mod metrics;
mod node_server;
mod profile;
mod readiness;
mod registration;
mod revocations;
mod settings;
mod shutdown;
mod store_guard;

pub use catalog::add_catalog_services;
pub use catalog_opener::CatalogOpener;
pub use context::ServiceContext;
pub use event_log::{EventLog, EventRecord, get_monotonic_nanos};
pub use health::{HealthMonitor, Inspection, ProcessHealth, find_answering_nodes};
pub use limits::{check_file_limit, check_memory_limit, find_mapping_limit, find_memory_limit};
pub use liveness::Liveness;
pub use loader::{SettingsError, load_settings};
pub use logging::{LogFormat, initialize_logging};
pub use metrics::add_metric;
pub use node_server::NodeServer;
pub use profile::{
    DEFAULT_CLUSTER_DIRECTORY, ORIGIN_FILE_NAME, PROFILE_FILE_NAME, Profile, ProfileOrigin,
};
pub use readiness::Readiness;
pub use revocations::exchange_revocations;
pub use settings::{FleetSettings, NodeSettings, parse_address};
pub use shutdown::listen_for_shutdown;
pub use store_guard::{LocalHistory, ObjectVerifier, StoreGuard};
