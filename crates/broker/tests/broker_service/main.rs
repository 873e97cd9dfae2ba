//! Tests of the broker and its client library over loopback connections.

mod access;
mod plain_calls;
mod sessions;
mod support;
