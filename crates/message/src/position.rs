use std::fmt;
use std::str::FromStr;

use postern_wire::Time;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

const RANGES: &str =
    "a position is a latitude from -90 to 90 and a longitude from -180 to 180, such as 12.5,-3.25";

/// A place on Earth, in degrees of WGS 84. It has no `Debug`, so that it cannot reach a log.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(Debug))]
#[serde(try_from = "Map<String, Value>")]
pub struct Position {
    lat: f64,
    lon: f64,
    /// How many metres off it may be.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accuracy: Option<u32>,
    /// When it was measured, if that was before the message was written.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<Time>,
}

/// Browsers give the accuracy and the time with fractions.
#[derive(Deserialize)]
struct Unchecked {
    lat: f64,
    lon: f64,
    accuracy: Option<f64>,
    at: Option<f64>,
}

impl Position {
    pub fn new(lat: f64, lon: f64) -> Result<Self, &'static str> {
        let is_on_earth = lat.abs() <= 90.0 && lon.abs() <= 180.0;
        is_on_earth.then_some(Self { lat, lon, accuracy: None, at: None }).ok_or(RANGES)
    }

    pub fn lat(&self) -> f64 {
        self.lat
    }

    pub fn lon(&self) -> f64 {
        self.lon
    }
}

/// Serde would also take an array, which GeoJSON writes with the longitude first.
impl TryFrom<Map<String, Value>> for Position {
    type Error = &'static str;

    fn try_from(fields: Map<String, Value>) -> Result<Self, Self::Error> {
        let Unchecked { lat, lon, accuracy, at } = Unchecked::deserialize(fields).map_err(|_| RANGES)?;
        let accuracy = accuracy.filter(|metres| *metres >= 0.0).map(|metres| metres.ceil() as u32);
        Ok(Self { accuracy, at: at.map(|at| Time(at as u64)), ..Self::new(lat, lon)? })
    }
}

impl FromStr for Position {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (lat, lon) = text.split_once(',').ok_or(RANGES)?;
        let degrees = |text: &str| text.trim().parse().map_err(|_| RANGES);
        Self::new(degrees(lat)?, degrees(lon)?)
    }
}

/// To about a metre.
impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:.5}, {:.5}", self.lat, self.lon)
    }
}
