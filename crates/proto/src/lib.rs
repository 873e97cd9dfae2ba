//! Wire protocol and transport of walbroker.
