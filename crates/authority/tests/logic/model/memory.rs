//! What the authority says about operators, relays, missions and its own past. No mishap may change any of it.

use postern_admin::*;
use postern_wire::PublicKey;

use crate::as_logged;
use crate::requests::ask;
use crate::rig::Rig;

#[derive(Debug, PartialEq)]
pub(super) struct Memory {
    operators: Vec<(PublicKey, OperatorInfo)>,
    /// The name, the address, and the state that an operator has asked for.
    relays: Vec<(String, String, RelayState)>,
    missions: Vec<MissionInfo>,
    memberships: Vec<(String, Vec<MembershipInfo>)>,
    /// What operators did.
    audit: Vec<AuditEntry>,
}

impl Memory {
    pub(super) fn of(rig: &mut Rig, breaks_commands_off: bool) -> Self {
        let operators = ask!(rig, Request::ListOperators => Operators);
        let mut operators: Vec<_> = operators.into_iter().map(|it| (it.key, it)).collect();
        operators.sort_by_key(|(key, _)| key.0);
        let relays = ask!(rig, Request::ListRelays => Relays);
        let mut relays: Vec<_> = relays.into_iter().map(|it| (it.name, it.address, it.state)).collect();
        relays.sort_by(|a, b| a.0.cmp(&b.0));
        let paging = Paging { limit: Some(1_000), ..Default::default() };
        let mut audit = ask!(rig, Request::Audit(AuditQuery { paging, ..Default::default() }) => Audit).items;
        audit.retain(|entry| !entry.operator.starts_with('('));
        // A revocation whose entry never reached a relay stands in for that, and names only an operator whom the backup has.
        audit.retain(|entry| !breaks_commands_off || entry.action != "revocation");
        let audit = audit.into_iter().map(|line| line.entry).collect();
        let missions = ask!(rig, Request::ListMissions(SearchQuery::default()) => Missions).items;
        let devices = ask!(rig, Request::ListDevices(DeviceQuery::default()) => Devices).items;
        let missions = missions.into_iter().filter_map(|it| as_logged::mission(it, &devices)).collect();
        let memberships =
            devices.into_iter().map(as_logged::device).map(|it| (it.name, it.missions)).collect();
        Self { operators, relays, missions, memberships, audit }
    }
}
