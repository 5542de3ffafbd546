//! The list of missions.

use postern_admin::{DeviceState, MissionInfo, Response, SearchQuery};

use super::call::{Call, Outcome, done};
use super::listing::device_state;
use super::search::Search;
use crate::state::DeviceIndex;

pub(super) fn list(call: &Call, query: &SearchQuery) -> Outcome {
    let (directory, now, search) =
        (&call.state().directory, call.time().late, Search::new(query.search.as_deref())?);
    let name = |members: &[DeviceIndex]| &*directory.devices()[members[0]].mission;
    let describe = |members: &[DeviceIndex]| {
        let mut mission = MissionInfo { name: name(members).to_owned(), ..MissionInfo::default() };
        for device in members.iter().map(|index| &directory.devices()[*index]).filter(|it| it.holds_name) {
            mission.devices += 1;
            *match device_state(device, now) {
                DeviceState::Active => &mut mission.active,
                DeviceState::Invited | DeviceState::InviteExpired => &mut mission.unjoined,
                DeviceState::Suspended => &mut mission.suspended,
                DeviceState::Revoked => &mut mission.revoked,
            } += 1;
        }
        mission
    };
    let matches = directory.missions().filter(|members| search.finds_in([name(members)]));
    done(Response::Missions(query.paging.page(matches, describe)))
}
