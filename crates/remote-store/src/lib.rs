//! Segments, checkpoints and catalog in an object store.
