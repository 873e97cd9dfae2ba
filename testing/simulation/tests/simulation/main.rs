//! Handwritten scenarios and a fixed set of random seeds. The checkers observe all of them.

mod busy_replicas;
mod comparison;
mod deletion;
mod disk_pressure;
mod elections;
mod exclusion;
mod faulty_clients;
mod gateways;
mod offloaded_commits;
mod partial_links;
mod reads;
mod recovery;
mod replacement;
mod scenario;
mod seals;
mod seeds;
mod slow_store;
mod streaming;
mod subscriptions;
mod tail_extents;
mod tenants;
mod time_limits;
mod trimming;
mod unequal_budgets;
mod uploads;
mod verification;
