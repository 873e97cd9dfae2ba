//! The `walbroker` command.

fn main() {}
