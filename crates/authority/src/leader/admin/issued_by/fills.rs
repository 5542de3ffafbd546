//! What a key has done that puts devices into filled missions with no membership on record to show for it.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Fill};
use postern_wire::pb::LeavingKind;
use postern_wire::pb::MeasureKind::{LeaveMission, ReturnToMission};
use postern_wire::pb::author_dossier::Of;
use postern_wire::{DeviceId, MissionTag};

use crate::state::{DeviceIndex, Footing, Issue, MissionIndex, Part, State, subjects};

/// The phones that are in the zones which the key has moved them to.
pub(super) fn rezoned_by(state: &State, is_hit: impl Fn(&Issue) -> bool) -> BTreeSet<DeviceIndex> {
    let devices = state.directory.devices();
    let moved = state.authors().filter_map(|(of, issue)| match of {
        Of::Zone(name) if is_hit(&issue) => devices.by_name(name),
        _ => None,
    });
    moved.filter(|it| !devices[*it].zone.is_empty()).collect()
}

/// The memberships to suspend or resume for the sake of a device's zone. A mission may have had another fill since.
pub(super) fn by_zone(state: &State, device: DeviceIndex, action: Action) -> impl Iterator<Item = Footing> {
    let missions = state.directory.missions();
    let own = missions.filled().filter(move |it| {
        (action == Action::Resume || matches!(missions.fill(*it), Fill::Zone(_)))
            && missions.membership(device, *it).is_none()
            && state.directory.part(device, *it) != Part::Outsider
    });
    own.map(move |it| Footing::Membership(device, it))
}

/// The exceptions that the key has lifted, and that nobody has made again.
pub(super) fn exceptions_lifted_by(
    state: &State,
    is_hit: impl Fn(&Issue) -> bool,
) -> BTreeSet<(DeviceIndex, MissionIndex)> {
    let (devices, missions) = (state.directory.devices(), state.directory.missions());
    let (mut standing, mut lifted) = (BTreeSet::new(), BTreeSet::new());
    for revocation in (1..).map_while(|number| state.revocations.get(number)) {
        for measure in revocation.measures().iter().filter(|it| !it.is_suspension) {
            let Some(mission) = MissionTag::parse(&measure.mission).ok().and_then(|it| missions.by_tag(it))
            else {
                continue;
            };
            let phones = subjects(measure).filter_map(|id| devices.by_id(DeviceId(id)));
            for membership in phones.map(|it| (devices.holder(it), mission)) {
                match (measure.kind(), measure.leaving()) {
                    (LeaveMission, LeavingKind::Exception | LeavingKind::Confirmation) => {
                        standing.insert(membership);
                        lifted.remove(&membership);
                    }
                    (ReturnToMission, _) => {
                        lifted.extend(standing.take(&membership).filter(|_| is_hit(&revocation.issue)))
                    }
                    _ => {}
                }
            }
        }
    }
    lifted
}

/// The memberships that the key has made, of names that have been off the roster since. A return gives them another issue.
pub(super) fn reserved_by(
    state: &State,
    is_hit: impl Fn(&Issue) -> bool,
) -> BTreeSet<(DeviceIndex, MissionIndex)> {
    let (devices, leavings) = (state.directory.devices(), state.directory.leavings());
    let mut by_time = BTreeMap::<_, Vec<_>>::new();
    for (phone, tag) in leavings.ever_reserved() {
        if let Some(device) = devices.by_id(phone).map(|it| devices.holder(it))
            && let Some((at, mission)) =
                leavings.named_at(device, tag).zip(state.directory.missions().by_tag(tag))
        {
            by_time.entry(at).or_default().push((device, mission));
        }
    }
    let acts = state.audit.as_logged().filter_map(|entry| Some((entry, by_time.get(&entry.at)?)));
    let own = acts.filter(|(entry, _)| {
        state.operators.named(&entry.operator).into_iter().any(|by| is_hit(&Issue { by, at: entry.at }))
    });
    own.flat_map(|(_, memberships)| memberships).copied().collect()
}
