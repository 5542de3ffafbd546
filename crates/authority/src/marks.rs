//! The marks of the brake, on their way from the data that a restore replaces into the backup that replaces it.

use serde::{Deserialize, Serialize};

use crate::state::{Brake, Change};
use crate::{Command, Restored};

/// They only keep deliveries closed, so it does no harm to take one that was never committed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Marks(Brake);

impl Marks {
    /// Of a snapshot, if there is one, and the log's entries after it.
    pub fn of<'a>(snapshot: Option<&Restored>, log: impl IntoIterator<Item = &'a Command>) -> Self {
        let (mut brake, mut lifted) = (snapshot.map(|it| it.0.brake.clone()).unwrap_or_default(), Vec::new());
        for change in log.into_iter().filter_map(|it| it.decode().ok()).flat_map(|entry| entry.changes) {
            match change {
                Change::Brake(mark) => {
                    lifted.retain(|name| *name != mark.name());
                    brake.lift(&[mark.name()]);
                    brake.add(&mark);
                }
                // Until the next checkpoint no relay has the repeat that lifted them, so it is lost with this log.
                Change::LiftBrake(names) => lifted.extend(names),
                Change::Checkpoint { .. } => brake.lift(&std::mem::take(&mut lifted)),
                Change::EndDeferred => drop(brake.take_first()),
                _ => {}
            }
        }
        Self(brake)
    }

    pub fn extend(&mut self, other: &Self) {
        self.0.take_over(&other.0);
    }
}

impl Restored {
    pub fn keep(&mut self, marks: &Marks) {
        self.0.brake.take_over(&marks.0);
    }
}
