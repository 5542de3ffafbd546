//! The devices that were suspended with a mission, and have left it since. Resuming the mission resumes them too.

use std::collections::BTreeSet;

use bytes::Bytes;
use postern_admin::{Action, Selection, Target};
use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, pb};

use crate::leader::admin::restrict::selection::cause_of_mission;
use crate::leader::admin::session::call::Call;
use crate::leader::admin::session::check;
use crate::leader::admin::session::scope::Scope;
use crate::state::{DeviceIndex, Part, State, measure, subjects};

#[derive(Default)]
pub(crate) struct Movers {
    /// With the causes to lift.
    resumed: BTreeSet<(Bytes, DeviceIndex)>,
    /// They are beyond a key that is limited to missions.
    out_of_reach: BTreeSet<DeviceIndex>,
}

impl Movers {
    /// Takes out of the selection the missions that only these still stand for.
    pub(crate) fn take(call: &Call, selection: &mut Selection, action: Action) -> Self {
        let (state, mut movers, is_limited) = (call.state(), Self::default(), Scope::of(call).is_limited());
        let directory = &state.directory;
        selection.targets.retain(|target| match target {
            Target::Mission { name, .. }
                if action == Action::Resume && !is_limited && check::mission(state, name).is_err() =>
            {
                !movers.add_deserted(state, name)
            }
            _ => true,
        });
        let missions = selection.targets.iter().filter_map(|target| match target {
            Target::Mission { name, .. } if action == Action::Resume => directory.missions().by_name(name),
            _ => None,
        });
        for mission in missions {
            let cause = cause_of_mission(state, mission);
            let suspended = directory.holds().causes.with_cause(&cause);
            for device in suspended.filter_map(|id| directory.devices().by_id(DeviceId(id))) {
                let has_moved = !directory.devices()[device].restriction.is_revoked()
                    && directory.part(device, mission) == Part::Outsider;
                if has_moved && is_limited {
                    movers.out_of_reach.insert(device);
                } else if has_moved {
                    movers.resumed.insert((cause.clone(), device));
                }
            }
        }
        movers
    }

    /// For a mission with no member and no rule, whose name a restore may have forgotten. It takes all that were ever
    /// suspended with it, so that a repeat finds them too. Returns whether there are any.
    fn add_deserted(&mut self, state: &State, name: &str) -> bool {
        let (devices, known) = (state.directory.devices(), state.directory.missions().by_name(name));
        let cause = known.map_or_else(|| state.cause("mission", name), |it| cause_of_mission(state, it));
        let measures = (1..).map_while(|number| state.revocations.get(number)).flat_map(|it| it.measures());
        let own = measures
            .filter(|it| it.kind() == MeasureKind::SuspendDevice && it.cause == cause && !it.lifts_cause);
        let phones =
            own.flat_map(|it| Vec::from_iter(subjects(&it))).filter_map(|id| devices.by_id(DeviceId(id)));
        let phones = Vec::from_iter(phones.filter(|it| !devices[*it].restriction.is_revoked()));
        self.resumed.extend(phones.iter().map(|it| (cause.clone(), *it)));
        !phones.is_empty()
    }

    pub(crate) fn devices(&self) -> impl Iterator<Item = DeviceIndex> {
        self.resumed.iter().map(|(_, device)| *device)
    }

    pub(crate) fn resumptions(&self, state: &State) -> Vec<pb::Measure> {
        let resume = |alike: &[&(Bytes, DeviceIndex)]| {
            let ids = alike.iter().map(|(_, device)| state.directory.devices()[*device].id.0);
            pb::Measure { cause: alike[0].0.clone(), ..measure(MeasureKind::ResumeDevice, ids) }
        };
        Vec::from_iter(&self.resumed).chunk_by(|one, other| one.0 == other.0).map(resume).collect()
    }

    pub(crate) fn still_suspended(&self, state: &State) -> impl Iterator<Item = String> {
        let names = self.out_of_reach.iter().map(|device| &state.directory.devices()[*device].name);
        names.map(|name| format!("{name} (has left the mission since its suspension; resume it by name)"))
    }
}
