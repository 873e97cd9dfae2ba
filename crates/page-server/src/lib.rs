//! The page server process.
