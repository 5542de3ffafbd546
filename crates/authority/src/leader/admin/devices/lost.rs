//! Devices that came back, after a restore, on cards of release 0.1.0.

use std::collections::BTreeSet;

use postern_admin::{Selection, Target};

use crate::leader::admin::session::check::{self, Faults};
use crate::state::{DeviceIndex, State};

/// A card from release 0.1.0 does not say its device's mission or issuer. A selector by either might miss
/// such a device, so it counts as a name that is not known, unless it is selected anyway.
pub(crate) fn name_the_doubtful(
    state: &State,
    selection: &Selection,
    selected: &BTreeSet<DeviceIndex>,
    unknown: &mut Faults,
) {
    let by_mission = selection.targets.iter().any(|target| matches!(target, Target::Mission { .. }));
    let by_issuer = selection.issued_by.is_some();
    if !by_mission && !by_issuer {
        return;
    }
    for (index, device) in state.directory.devices().indexed() {
        let (what, mend) = if by_mission && state.directory.has_lost_mission(index) {
            ("mission", "import the roster, name it too")
        } else if by_issuer && !state.operators.is_known(device.issue.by) {
            ("issuer", "name it too")
        } else {
            continue;
        };
        if !device.restriction.is_revoked() && !selected.contains(&index) {
            let message = format!(
                "a restore has lost the {what} of device {:?}; {mend}, or pass it over with --skip-unknown",
                device.name
            );
            unknown.add(0, check::refused(message));
        }
    }
}
