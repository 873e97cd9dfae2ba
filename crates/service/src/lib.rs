//! Settings, logging, metrics and health endpoints shared by all nodes.
