//! Admission of appends: credit, tenants' limits and the disk budget.

pub(crate) mod admission;
mod disk_budget;
mod limits;
