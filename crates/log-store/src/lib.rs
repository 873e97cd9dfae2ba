//! On-disk log shared by all timelines of a log node.
