//! Remembers whose word said that someone has left.
//!
//! An export that has lost that column, or its values, lists her like anyone else. Her row alone cannot be told from
//! a rehire's, so she comes back only by a file in which that source, or a better one, still speaks.

use std::collections::BTreeMap;

use postern_admin::DeviceRow;

use super::call::{Call, Outcome};
use super::people::PEOPLE_AN_ENTRY;
use crate::state::{Change, State};

/// What is news, by the devices' names.
#[derive(Default)]
pub(super) struct LeaverNotes(BTreeMap<String, u32>);

pub(super) fn left_by(state: &State, device: &str) -> u32 {
    state.people.of(device).map_or(0, |it| it.left_by)
}

fn source(row: &DeviceRow) -> u32 {
    row.source.map_or(0, |it| it as u32)
}

pub(super) fn has_fallen_silent(state: &State, device: &str, row: &DeviceRow) -> bool {
    left_by(state, device) > source(row)
}

impl LeaverNotes {
    /// For a row that has its device's name.
    pub(super) fn take(&mut self, state: &State, row: &DeviceRow) {
        let Some(person) = state.people.of(&row.name) else { return };
        let left_by = if row.has_left { source(row).max(person.left_by) } else { 0 };
        if left_by != person.left_by {
            self.0.insert(person.device.clone(), left_by);
        }
    }

    pub(super) fn log(
        mut self,
        call: &mut Call,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        let batch = Vec::from_iter(std::iter::from_fn(|| self.0.pop_first()).take(PEOPLE_AN_ENTRY));
        if batch.is_empty() {
            return then(call);
        }
        call.log(vec![Change::NoteLeavers(batch)], move |call| self.log(call, then))
    }
}
