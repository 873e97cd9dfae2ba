//! The diagnosis of each state.
