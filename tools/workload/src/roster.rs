//! Who takes part: `workload.json`, `devices.csv` and `grants.csv`.

use std::path::Path;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::WorkloadError;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub name: String,
    pub seed: u64,
    pub zones: Vec<String>,
    pub relays_per_zone: usize,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Device {
    #[serde(rename = "device")]
    pub name: String,
    pub mission: String,
    pub zone: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub from: String,
    pub to: String,
    #[serde(serialize_with = "write_span", deserialize_with = "read_span")]
    pub valid_for: Duration,
}

impl Layout {
    /// With the zones north, south and west.
    pub fn new(name: &str, seed: u64, relays_per_zone: usize) -> Self {
        let zones = ["north", "south", "west"].map(String::from).into();
        Self { name: name.into(), seed, zones, relays_per_zone }
    }

    pub(crate) fn read(file: &Path) -> Result<Self, WorkloadError> {
        let text = std::fs::read(file).map_err(|cause| WorkloadError::io(file, cause))?;
        let layout: Self = serde_json::from_slice(&text)
            .map_err(|error| WorkloadError::invalid(file, error.line() as u64, error))?;
        match &layout.zones[..] {
            _ if layout.relays_per_zone == 0 => {
                Err(WorkloadError::invalid(file, 1, "relays_per_zone must be at least 1"))
            }
            [a, b, c] if a != b && b != c && a != c => Ok(layout),
            _ => Err(WorkloadError::invalid(file, 1, "zones must name three different zones")),
        }
    }
}

/// Reads a CSV file with a header. `check` sees each row and may object to it.
pub(crate) fn read_rows<Row: DeserializeOwned>(
    file: &Path,
    mut check: impl FnMut(&Row) -> Result<(), String>,
) -> Result<Vec<Row>, WorkloadError> {
    let failure = |error: csv::Error| match error.position() {
        Some(position) => WorkloadError::invalid(file, position.line(), error),
        None => WorkloadError::io(file, error),
    };
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(file).map_err(failure)?;
    let header = reader.headers().map_err(failure)?.clone();
    let (mut rows, mut record) = (Vec::new(), csv::StringRecord::new());
    while reader.read_record(&mut record).map_err(failure)? {
        let row = record.deserialize(Some(&header)).map_err(failure)?;
        let line = record.position().map_or(0, csv::Position::line);
        check(&row).map_err(|problem| WorkloadError::invalid(file, line, problem))?;
        rows.push(row);
    }
    Ok(rows)
}

const UNITS: [(char, u64); 5] = [('w', 604_800), ('d', 86_400), ('h', 3_600), ('m', 60), ('s', 1)];

fn write_span<S: Serializer>(span: &Duration, to: S) -> Result<S::Ok, S::Error> {
    let seconds = span.as_secs();
    let (unit, size) = UNITS[1..].iter().find(|(_, size)| seconds.is_multiple_of(*size)).unwrap_or(&UNITS[4]);
    to.collect_str(&format_args!("{}{unit}", seconds / size))
}

fn read_span<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    let text = String::deserialize(from)?;
    let part = |part: &str| {
        let (count, size) = UNITS.iter().find_map(|(unit, size)| Some((part.strip_suffix(*unit)?, size)))?;
        Some(u64::from(count.trim().parse::<u32>().ok()?) * size)
    };
    let seconds: Option<u64> = text.split_inclusive(char::is_alphabetic).map(part).sum();
    seconds.filter(|seconds| *seconds > 0).map(Duration::from_secs).ok_or_else(|| {
        serde::de::Error::custom(format!("{text:?} is not a duration such as 90s, 12h or 30d"))
    })
}
