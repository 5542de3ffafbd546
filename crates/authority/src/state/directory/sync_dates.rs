//! Before release 0.6.0, a leaving did not say whether a roster had made it. Its date in the audit trail does.

use std::collections::BTreeMap;

use postern_wire::Time;

use crate::state::records::{Record, Verb};

/// For each date, whether only a sync can have taken anyone out then.
#[derive(Default)]
pub(crate) struct SyncDates(BTreeMap<Time, bool>);

impl SyncDates {
    /// In any order.
    pub(in crate::state) fn take(&mut self, record: &Record) {
        match record.verb {
            Verb::DeviceSync => _ = self.0.entry(record.at).or_insert(true),
            Verb::MissionLeave | Verb::MissionMove => _ = self.0.insert(record.at, false),
            _ => {}
        }
    }

    pub(super) fn contains(&self, at: Time) -> bool {
        self.0.get(&at) == Some(&true)
    }
}
