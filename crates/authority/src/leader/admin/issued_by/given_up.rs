//! The held-up requests that a key has given up while they held nobody's mail by name, as all did before release 0.7.0.
//! Left at that, they would let a stolen phone collect. To give up a hold is a resumption, and needs none of this.

use postern_admin::{FirstTargets, Selection};
use postern_wire::{DeviceId, Time};

use crate::leader::admin::restrict::selection::Selected;
use crate::state::{Detail, State, Suspects};

/// Each with its record's index, and when it was given up.
pub(super) fn requests<'a>(
    state: &'a State,
    suspects: &Suspects,
) -> impl Iterator<Item = (u32, Time, &'a FirstTargets)> {
    let records = state.audit.newest_first().take_while(|_| !suspects.keys.is_empty());
    records.filter_map(|(index, record)| match &record.detail {
        Detail::GivenUp(named) if suspects.include_record(record) => Some((index, record.at, named)),
        _ => None,
    })
}

/// When each was given up, and the ids of the grants and the phones that it had named. A name's later phone is not meant.
pub(super) fn spared(state: &State, suspects: &Suspects) -> Vec<(Time, Vec<[u8; 16]>)> {
    let spared = |(_, at, named): (u32, Time, &FirstTargets)| {
        let selection = Selection { targets: named.targets.clone(), ..Default::default() };
        let selected = Selected::by(state, &selection).map(|it| it.0).unwrap_or_default();
        let ([mut phones, grants], devices) = (selected.subjects(state), state.directory.devices());
        phones.retain(|(id, _)| devices.by_id(DeviceId(*id)).is_some_and(|it| devices[it].issue.at <= at));
        (at, phones.into_iter().chain(grants).map(|(id, _)| id).collect())
    };
    requests(state, suspects).map(spared).collect()
}
