//! The multipart uploads that are in progress.

use std::collections::{BTreeMap, HashMap};

use s3s::{S3Result, s3_error};

/// S3's limit for all parts but the last.
const MIN_PART_BYTES: usize = 5 << 20;

/// The parts of each upload id, by their numbers.
#[derive(Default)]
pub(super) struct UploadTable(HashMap<String, BTreeMap<i32, Vec<u8>>>);

impl UploadTable {
    pub(super) fn create_upload(&mut self) -> String {
        let id = format!("{:x}", rand::random::<u128>());
        self.0.insert(id.clone(), BTreeMap::new());
        id
    }

    pub(super) fn insert_part(&mut self, id: &str, number: i32, data: Vec<u8>) -> S3Result<()> {
        let parts = self.0.get_mut(id).ok_or_else(|| s3_error!(NoSuchUpload))?;
        parts.insert(number, data);
        Ok(())
    }

    pub(super) fn remove_upload(&mut self, id: &str) -> S3Result<Vec<Vec<u8>>> {
        let parts = self.0.remove(id).ok_or_else(|| s3_error!(NoSuchUpload))?;
        Ok(parts.into_values().collect())
    }

    /// Returns the content of the object.
    pub(super) fn complete_upload(&mut self, id: &str) -> S3Result<Vec<u8>> {
        let parts = self.remove_upload(id)?;
        match (parts.iter().rev().skip(1)).all(|part| part.len() >= MIN_PART_BYTES) {
            true => Ok(parts.concat()),
            false => Err(s3_error!(EntityTooSmall)),
        }
    }

    pub(super) fn get_upload_count(&self) -> usize {
        self.0.len()
    }
}
