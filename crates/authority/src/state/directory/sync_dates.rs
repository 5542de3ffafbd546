//! What the audit trail's records say about rosters, in any order.
//!
//! Before release 0.6.0, a leaving did not say whether a roster had made it. Its date in the audit trail does.

use std::collections::BTreeMap;

use postern_wire::Time;

use crate::state::records::{Detail, Record, Verb};

#[derive(Default)]
pub(crate) struct SyncDates {
    /// For each date, whether only a sync can have taken anyone out then.
    dates: BTreeMap<Time, bool>,
    /// The devices that were added by name, and when.
    added_by_name: BTreeMap<String, Time>,
    /// A sync before release 0.7.0 spared no device, and did not note whom it listed.
    last_of_release: Time,
}

impl SyncDates {
    pub(in crate::state) fn take(&mut self, record: &Record) {
        match (record.verb, &record.detail) {
            (Verb::DeviceSync, _) => {
                self.dates.entry(record.at).or_insert(true);
                if record.is_converted() {
                    self.last_of_release = self.last_of_release.max(record.at);
                }
            }
            (Verb::MissionLeave | Verb::MissionMove, _) => _ = self.dates.insert(record.at, false),
            (_, Detail::Added(name)) => _ = self.added_by_name.insert(name.clone(), record.at),
            _ => {}
        }
    }

    pub(super) fn contains(&self, at: Time) -> bool {
        self.dates.get(&at) == Some(&true)
    }

    /// Whether the device was added by name, and no earlier release's sync has come since.
    pub(in crate::state) fn is_added_by_name(&self, device: &str) -> bool {
        self.added_by_name.get(device).is_some_and(|at| *at > self.last_of_release)
    }

    pub(in crate::state) fn added_by_name(&self) -> impl Iterator<Item = &str> {
        self.added_by_name.keys().map(String::as_str)
    }
}
