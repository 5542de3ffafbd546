//! Real clusters whose authority nodes fail, and whose nodes are replaced, added and taken away.

mod authority_failures;
mod authority_upkeep;
mod custody;
mod detours;
mod recovery;
mod restores;
mod scene;
mod support;
mod vanishing_data;
mod wiring;

use std::time::Duration;

/// For what has to happen some time. It bounds a hang, and says nothing about speed.
const PATIENCE: Duration = Duration::from_secs(240);
