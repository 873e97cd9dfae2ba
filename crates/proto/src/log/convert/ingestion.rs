//! Conversions of the messages about PostgreSQL's ingestion.

use walbroker_core::protocol::{
    IngestionCondition, IngestionReport, IngestionState, IngestionStatus,
};

use super::{Convert, MalformedMessage};
use crate::v1::{self, log_ingestion_report, log_ingestion_status};

convert_with!(String => String, |text| text, |wire| wire);

convert_structs! {
    IngestionReport => v1::LogIngestionReport { gateway, condition }
    IngestionStatus => v1::LogIngestionStatus { state, commit_lsn, report }
}

convert_variants! {
    IngestionCondition => log_ingestion_report::Condition { unit: ; tuple: Streaming, Down, Unreachable, Failed }
}

convert_variants! {
    IngestionState => log_ingestion_status::State { unit: Absent, Unknown, Stopped, Streaming, Sealed; tuple: }
}
