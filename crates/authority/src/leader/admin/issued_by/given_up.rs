//! The held-up requests that a key has given up while they held nobody's mail by name, as all did before release 0.7.0.
//! Left at that, they would let a stolen phone collect. To give up a hold is a resumption, and needs none of this.

use postern_admin::{FirstTargets, Selection};
use postern_wire::{DeviceId, Time};

use crate::leader::admin::restrict::selection::{Selected, was_issued};
use crate::state::{Detail, State};

/// Each with its record's index, and when it was given up.
pub(super) fn requests<'a>(state: &'a State, selection: &Selection) -> Vec<(u32, Time, &'a FirstTargets)> {
    let (records, is_hit) = (state.audit.newest_first(), was_issued(state, selection));
    let own =
        records.take_while(|_| selection.issued_by.is_some()).filter_map(|(index, record)| {
            match &record.detail {
                Detail::GivenUp(named) if record.is_among(&state.operators, &is_hit) => {
                    Some((index, record.at, named))
                }
                _ => None,
            }
        });
    own.collect()
}

/// The ids of the grants and the phones that it had named. A name's later phone is not meant.
pub(super) fn spared(state: &State, at: Time, named: &FirstTargets) -> impl Iterator<Item = [u8; 16]> {
    let selection = Selection { targets: named.targets.clone(), ..Default::default() };
    let selected = Selected::by(state, &selection).map(|it| it.0).unwrap_or_default();
    let ([mut phones, grants], devices) = (selected.subjects(state), state.directory.devices());
    phones.retain(|(id, _)| devices.by_id(DeviceId(*id)).is_some_and(|it| devices[it].issue.at <= at));
    phones.into_iter().chain(grants).map(|(id, _)| id)
}
