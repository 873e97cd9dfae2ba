//! Conversions for `health.proto`.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tonic::Status;

use crate::v1::HealthDocument;

impl HealthDocument {
    /// Encodes a type of `walbroker-health`.
    pub fn from_value(value: &impl Serialize) -> Self {
        let json = serde_json::to_string(value).expect("health types have a JSON form");
        Self { json }
    }

    /// Decodes a type of `walbroker-health`.
    pub fn parse_value<T: DeserializeOwned>(&self) -> Result<T, Status> {
        serde_json::from_str(&self.json).map_err(|error| {
            let (category, column) = (error.classify(), error.column());
            Status::invalid_argument(format!("invalid json: {category:?} at column {column}"))
        })
    }
}
