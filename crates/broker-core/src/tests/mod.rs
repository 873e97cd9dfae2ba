//! Real routers and clients, joined by in-memory queues.

mod consumers;
mod fixture;
mod properties;
mod queries;
mod quotas;
mod routing;
mod views;
