//! The marks of the brake apart from any log: on their way from data that is replaced into the log that goes on.

use serde::{Deserialize, Serialize};

use crate::state::{Brake, Change};
use crate::{Authority, Command, Restored};

/// They only keep deliveries closed, and a leader passes over those that are settled. So it does no harm to have too many.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks(pub(crate) Brake);

impl Marks {
    /// Of a snapshot, if there is one, and the log's entries after it.
    pub fn of<'a>(snapshot: Option<&Restored>, log: impl IntoIterator<Item = &'a Command>) -> Self {
        Self(snapshot.map(|it| it.0.brake.clone()).unwrap_or_default()).after(log)
    }

    /// Some of the entries may have been applied to these already.
    pub fn after<'a>(self, log: impl IntoIterator<Item = &'a Command>) -> Self {
        let (mut brake, mut lifted) = (self.0, Vec::new());
        for change in log.into_iter().filter_map(|it| it.decode().ok()).flat_map(|entry| entry.changes) {
            match change {
                Change::Brake(mark) => {
                    lifted.retain(|name| *name != mark.name());
                    brake.take_over(&mark);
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

    pub fn is_empty(&self) -> bool {
        !self.0.is_on()
    }

    pub fn extend(&mut self, other: &Self) {
        other.0.marks().for_each(|mark| _ = self.0.take_over(mark));
    }
}

impl Authority {
    /// Takes the marks of data that has been replaced, here or on another node. As leader, this node logs them before its
    /// first lease.
    pub fn inherit(&mut self, marks: &Marks) {
        self.legacy.extend(marks);
        self.drop_logged_legacy();
    }

    /// What it has inherited, and the log has yet to take. A shell keeps this apart from the log.
    pub fn legacy(&self) -> &Marks {
        &self.legacy
    }

    /// Of the entries that are applied.
    pub fn marks(&self) -> Marks {
        Marks(self.state.brake.clone())
    }

    pub(crate) fn drop_logged_legacy(&mut self) {
        self.legacy.0.retain(|mark| self.state.lacks(mark));
    }
}
