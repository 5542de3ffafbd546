//! Remembers which columns said that someone has left.
//!
//! An export that has lost that column, or its values, lists her like anyone else. Her row alone cannot be told from
//! a rehire's, so she comes back only by a file in which one of those columns still has a word.

use std::collections::BTreeMap;

use postern_admin::DeviceRow;

use super::people::PEOPLE_AN_ENTRY;
use crate::leader::admin::session::call::{Call, Outcome};
use crate::state::{Change, State};

/// For one person. Any one that still has a word is enough.
const COLUMNS_MAX: usize = 8;

/// What is news, by the devices' names.
#[derive(Default)]
pub(crate) struct LeaverNotes(BTreeMap<String, Vec<u32>>);

pub(crate) fn left_by(state: &State, device: &str) -> Vec<u32> {
    state.people.of(device).map(|it| it.left_by.clone()).unwrap_or_default()
}

pub(crate) fn has_fallen_silent(state: &State, device: &str, row: &DeviceRow) -> bool {
    let columns = left_by(state, device);
    !columns.is_empty() && !columns.iter().any(|it| row.columns.contains(it))
}

impl LeaverNotes {
    /// For a row that has its device's name.
    pub(crate) fn take(&mut self, state: &State, row: &DeviceRow) {
        let Some(person) = state.people.of(&row.name) else { return };
        let left_by = Vec::from_iter(row.columns.iter().copied().filter(|_| row.has_left).take(COLUMNS_MAX));
        // A row that is a leaver's by its name or its unit says nothing of columns.
        if left_by != person.left_by && !(row.has_left && left_by.is_empty()) {
            self.0.insert(person.device.clone(), left_by);
        }
    }

    pub(crate) fn log(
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
