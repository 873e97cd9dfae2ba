//! Supplies the segment of a promotion under the names of the earlier timelines too.
//!
//! Recovery restores that segment only from the new timeline. But while it replays the promotion's
//! checkpoint, it reads each open prepared transaction from the previous timeline's file.

use std::fs::File;
use std::io;
use std::path::Path;

use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_core::Lsn;

use crate::archiving::{has_archive_status, write_local_file};
use crate::lineage::Lineage;
use crate::records::find_divergence;
use crate::restore::read_optional_file;
use crate::{PostgresError, WalFileName};

/// Makes the file of each ancestor that ends in the segment at `header_lsn` start with its part of
/// `prefix`. The files are beside `local_path`, which is that of `spec`.
pub(crate) async fn write_ancestor_segments(
    client: &Client,
    spec: &TimelineSpec,
    header_lsn: Lsn,
    prefix: &[u8],
    local_path: &Path,
) -> Result<(), PostgresError> {
    let link = client.get_catalog_client().get_catalog().get_link(spec.id);
    let wal_directory = local_path.with_file_name("");
    let status_directory = wal_directory.join("archive_status");
    if link.is_none_or(|link| link.switch_lsn <= header_lsn) || !status_directory.exists() {
        return Ok(());
    }
    let mut lineage = Lineage::default();
    lineage.load_ancestors(client, spec.id).await?;
    let history = lineage.build_history(spec.id);
    let segment_bytes = spec.segment_size.to_bytes() as usize;
    for &(postgres_timeline, _) in &history.0 {
        let fork_lsn = history.find_fork_lsn(postgres_timeline).unwrap_or_default();
        let byte_count = fork_lsn.0.saturating_sub(header_lsn.0) as usize;
        let Some(shared) = prefix
            .get(..byte_count)
            .filter(|_| (1..segment_bytes).contains(&byte_count))
        else {
            continue;
        };
        let file = WalFileName {
            postgres_timeline,
            segment: spec.segment_size.get_index(header_lsn),
        };
        let name = file.format_name(spec.segment_size);
        let path = wal_directory.join(&name);
        let local = read_optional_file(&path)?.unwrap_or_default();
        if let Some(lsn) = find_divergence(client, spec, header_lsn, &local, shared).await? {
            return Err(PostgresError::Diverged(lsn));
        }
        let write_segment = || {
            // A checkpoint would archive an old file that has no status, although this one is incomplete.
            if !has_archive_status(&wal_directory, &name) {
                File::create(status_directory.join(format!("{name}.done")))?;
            }
            if !local.starts_with(shared) {
                let mut segment = shared.to_vec();
                segment.resize(segment_bytes, 0);
                write_local_file(&wal_directory, &name, &segment)?;
            }
            io::Result::Ok(())
        };
        write_segment().map_err(|cause| PostgresError::WriteFile { path, cause })?;
    }
    Ok(())
}
