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
    if !recovery.uncompared_ranges.is_empty() {
        text += &format!(
            "committed segments on this disk that the store lacks, and whose digest no log node has verified:\n{}\n\
             If they remain after every node's second run, keep this disk, and add --accept-uncompared-segments. \
             They are correct unless a faulty writer has sent this node other bytes than its peers.\n",
            format_ranges(&recovery.uncompared_ranges)
        );
    }
    write_output(text.as_bytes())
}

fn format_ranges(ranges: &[(TimelineId, Range<Lsn>)]) -> String {
    let rows = (ranges.iter())
        .map(|(timeline, range)| format!("{timeline}\t{}\t{}", range.start, range.end));
    format_table("TIMELINE\tSTART_LSN\tEND_LSN", rows)
}
