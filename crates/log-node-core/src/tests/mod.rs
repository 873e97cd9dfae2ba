//! Scripted schedules for orders of events that the simulation reaches rarely or never.

mod catalog;
mod comparison;
mod donors;
mod elections;
mod exclusion;
mod expiry;
mod failed_openings;
pub(crate) mod fixture;
mod format_levels;
mod hibernation;
mod hung_store;
mod impersonation;
mod ingestion;
mod lost_commits;
mod lost_disks;
mod postgres_writers;
mod previous_disks;
mod read_pipelining;
mod silent_writer;
mod slow_reads;
mod slow_writes;
mod states;
mod stored_promises;
mod subscriptions;
mod tail_conversion;
mod tenant_shares;
mod tenants;
