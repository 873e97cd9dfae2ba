//! The soft-state progress broker.
