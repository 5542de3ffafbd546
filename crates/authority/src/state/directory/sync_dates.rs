//! Before release 0.6.0, a leaving did not say whether a roster had made it. Its date in the audit trail does.

use std::collections::BTreeMap;

use postern_wire::Time;

/// For each date, whether only a sync can have taken anyone out then.
#[derive(Default)]
pub(crate) struct SyncDates(BTreeMap<Time, bool>);

impl SyncDates {
    /// For each entry of the audit trail, in any order.
    pub(in crate::state) fn take(&mut self, action: &str, at: Time) {
        match action {
            "device sync" => _ = self.0.entry(at).or_insert(true),
            "mission leave" | "mission move" => _ = self.0.insert(at, false),
            _ => {}
        }
    }

    pub(super) fn contains(&self, at: Time) -> bool {
        self.0.get(&at) == Some(&true)
    }
}
