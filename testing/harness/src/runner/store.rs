//! The S3 service of a run, with its requests written to the evidence directory.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::store_service::{StoreService, StoreServiceSettings};

/// A [`StoreService`] whose requests the checker can read.
pub struct RecordingStore {
    pub service: StoreService,
    file: File,
}

impl RecordingStore {
    /// Starts the service and creates its file in `evidence_directory`.
    pub fn start(settings: StoreServiceSettings, evidence_directory: &Path) -> Result<Self> {
        let listen = settings.listen;
        let service = StoreService::start(settings)
            .with_context(|| format!("cannot start the S3 service on {listen}"))?;
        fs::create_dir_all(evidence_directory)?;
        let path = evidence_directory.join("store.requests");
        let file =
            File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { service, file })
    }

    /// Appends the requests since the last call.
    pub fn write_records(&self) -> Result<()> {
        let mut output = BufWriter::new(&self.file);
        for record in self.service.take_records() {
            serde_json::to_writer(&mut output, &record)?;
            output.write_all(b"\n")?;
        }
        ensure!(
            self.service.get_dropped_record_count() == 0,
            "the S3 service has dropped request records"
        );
        Ok(output.flush()?)
    }
}
