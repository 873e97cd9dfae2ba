//! `walbroker log-node --recover-store`.

use std::ops::Range;

use walbroker_core::{Lsn, TimelineId};
use walbroker_log_node::{LogNodeSettings, recover_store};

use crate::output::{format_count, format_table, write_output};

pub(crate) async fn run_command(settings: LogNodeSettings) -> anyhow::Result<()> {
    let recovery = recover_store(&settings).await?;
    let missing = if recovery.missing_ranges.is_empty() {
        "no committed byte of this node's timelines is missing".to_owned()
    } else {
        let table = format_ranges(&recovery.missing_ranges);
        format!("committed bytes that are neither in the store nor on this disk:\n{table}")
    };
    let mut text = format!(
        "the catalog has version {}; uploaded {}\n{missing}\n",
        recovery.catalog_version,
        format_count(recovery.uploaded_segment_count as u64, "segment")
    );
    if !recovery.unproven_ranges.is_empty() {
        text += &format!(
            "unproven segments, which the store lacks and this disk holds without a proof of their commit:\n{}\n\
             If they remain after every node's second run, keep this disk, and add --accept-uncompared-segments. \
             They are correct unless a later writer has replaced them before their commit.\n",
            format_ranges(&recovery.unproven_ranges)
        );
    }
    if !recovery.unprotected_ranges.is_empty() {
        text += &format!(
            "segments that the store has without checksums:\n{}\n\
             They are unreadable until you run `walbroker store verify --add-checksums` on the started cluster.\n",
            format_ranges(&recovery.unprotected_ranges)
        );
    }
    if !recovery.lost_page_ranges.is_empty() {
        text += &format!(
            "past pages that are lost, because log expired during the backup:\n{}\n\
             The log, the current pages and all later past pages are intact.\n",
            format_ranges(&recovery.lost_page_ranges)
        );
    }
    write_output(text.as_bytes())
}

fn format_ranges(ranges: &[(TimelineId, Range<Lsn>)]) -> String {
    let rows = (ranges.iter())
        .map(|(timeline, range)| format!("{timeline}\t{}\t{}", range.start, range.end));
    format_table("TIMELINE\tSTART_LSN\tEND_LSN", rows)
}
