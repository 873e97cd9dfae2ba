//! `walbroker log-node --recover-store`.

use walbroker_log_node::{LogNodeSettings, recover_store};

use crate::output::{format_count, format_table, write_output};

pub(crate) async fn run_command(settings: LogNodeSettings) -> anyhow::Result<()> {
    let recovery = recover_store(&settings).await?;
    let rows = (recovery.missing_ranges.iter())
        .map(|(timeline, range)| format!("{timeline}\t{}\t{}", range.start, range.end));
    let missing = if recovery.missing_ranges.is_empty() {
        "no committed byte of this node's timelines is missing".to_owned()
    } else {
        let table = format_table("TIMELINE\tSTART_LSN\tEND_LSN", rows);
        format!("committed bytes that are neither in the store nor on this disk:\n{table}")
    };
    let text = format!(
        "the catalog has version {}; uploaded {}\n{missing}\n",
        recovery.catalog_version,
        format_count(recovery.uploaded_segment_count as u64, "segment")
    );
    write_output(text.as_bytes())
}
