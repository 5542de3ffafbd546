//! A workload says what a fleet does. It is a folder of four plain files; see `tools/fleet/README.md`.

mod builder;
mod error;
mod event;
mod generate;
mod reader;
mod roster;
mod target;

pub use builder::Builder;
pub use error::WorkloadError;
pub use event::{Alert, Edge, Event, Fault, FaultAction, HostileMode, Lane, Send};
pub use generate::{Recipe, Size, generate};
pub use reader::{Events, Workload};
pub use roster::{Device, Grant, Layout};
pub use target::Target;

const LAYOUT_FILE: &str = "workload.json";
const DEVICES_FILE: &str = "devices.csv";
const GRANTS_FILE: &str = "grants.csv";
const EVENTS_FILE: &str = "events.jsonl";
