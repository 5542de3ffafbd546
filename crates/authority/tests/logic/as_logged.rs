//! Answers as they will be once all is committed, for tests that ask what a log holds at some moment.

use postern_admin::{DeviceInfo, DeviceState, MissionInfo};

pub(crate) fn device(mut device: DeviceInfo) -> DeviceInfo {
    device.missions.retain(|it| !it.is_leaving);
    device.missions.iter_mut().for_each(|it| it.suspended |= it.pending.take().is_some());
    if device.missions.is_empty() {
        device.mission.clear();
    }
    let state = match device.state {
        DeviceState::RevocationPending => DeviceState::Revoked,
        DeviceState::SuspensionPending => DeviceState::Suspended,
        state => state,
    };
    DeviceInfo { state, pending: None, ..device }
}

/// `devices` are all, as listed at the same time. `None` if the mission has no members and no rule left.
pub(crate) fn mission(mut mission: MissionInfo, devices: &[DeviceInfo]) -> Option<MissionInfo> {
    for device in devices {
        let Some(membership) = device.missions.iter().find(|it| it.mission == mission.name) else { continue };
        match device.state {
            _ if membership.is_leaving => mission.devices -= 1,
            DeviceState::RevocationPending => mission.revoked += 1,
            DeviceState::SuspensionPending => mission.suspended += 1,
            _ => continue,
        }
        mission.pending_devices -= 1;
    }
    mission.rule_suspended |= std::mem::take(&mut mission.rule_suspension_pending);
    (mission.devices > 0 || mission.term_ms.is_some()).then_some(MissionInfo { pending: None, ..mission })
}
