//! A request in the words of the audit trail, for when it is refused.

use crate::*;

const NAMES_MAX: usize = 5;

impl Request {
    /// Such as `device add: ana`. `None` for one that only looks.
    pub fn deed(&self) -> Option<String> {
        let about = |command: &str, names: &mut dyn Iterator<Item = &String>| {
            deed(command, names.map(|name| format!("{name:.128}")))
        };
        let of = |command, name| about(command, &mut [name].into_iter());
        Some(match self {
            Self::AddDevices(add) => about("device add", &mut add.rows.iter().map(|row| &row.name)),
            Self::Reinvite { name, .. } => of("device invite", name),
            Self::ReplaceDevice { name, .. } | Self::ShowDevice { name, replacement: Some(_) } => {
                of("device replace", name)
            }
            Self::ListInvites { mission } => format!("the invites of mission {mission:.128}"),
            Self::ReplaceRevoked { names, .. } => about("device replace", &mut names.iter()),
            Self::IdentifyDevice { name, .. } => of("device identify", name),
            Self::RenamePerson { name, .. } => of("device rename", name),
            Self::MarkServers(it) if it.are_servers => about("device mark-server", &mut it.names.iter()),
            Self::MarkServers(it) => about("device unmark-server", &mut it.names.iter()),
            Self::SyncRoster(_) => "device sync".into(),
            // Under the sync's own words, the sync would count as begun.
            Self::HoldLeavers(_) => "suspend the leavers of a refused device sync".into(),
            Self::DismissRoster => "device dismiss-roster".into(),
            Self::SetMissions(set) => about("mission set", &mut set.missions.iter()),
            Self::ChangeMembers(ChangeMembers { names, join, leave, .. }) => {
                let command = match (leave, join) {
                    (Some(from), Some(to)) => format!("mission move {from:.128} {to:.128}"),
                    (Some(mission), None) => format!("mission leave {mission:.128}"),
                    (None, mission) => format!("mission join {:.128}", mission.as_deref().unwrap_or("")),
                };
                about(&command, &mut names.iter())
            }
            Self::AddGrants(AddGrants { sync: Some(_), .. }) => "grant sync".into(),
            Self::AddGrants(AddGrants { rows, mission, .. }) => {
                let edges = rows.iter().map(|row| format!("{:.128} to {:.128}", row.from, row.to));
                deed(
                    "grant add",
                    edges.chain(mission.iter().map(|it| format!("mission {:.128}", it.mission))),
                )
            }
            Self::RenewGrants(_) => "grant renew".into(),
            Self::Restrict(Restrict { action, selection, .. }) => {
                let targets = selection.targets.iter().map(|target| match target {
                    Target::Device { name, .. } => format!("{name:.128}"),
                    Target::Edge { from, to, .. } => format!("{from:.128} to {to:.128}"),
                    Target::Mission { name, .. } => format!("mission {name:.128}"),
                });
                let issued = selection.issued_by.iter().map(|name| format!("what {name:.128} issued"));
                deed(&format!("{action:?}").to_lowercase(), issued.chain(targets))
            }
            Self::ReleaseQuarantine(it) => about("quarantine release", &mut it.devices.iter()),
            Self::DiscardQuarantine(it) => about("quarantine discard", &mut it.devices.iter()),
            Self::AddOperator(add) => of("operator add", &add.name),
            Self::RevokeOperator { name, .. } => of("operator revoke", name),
            Self::AddRelays(relays) => about("relay add", &mut relays.iter().map(|relay| &relay.name)),
            Self::ChangeRelay { name, .. } => of("relay change", name),
            Self::RevokeRelay { name, .. } => of("relay revoke", name),
            Self::WriteOff(it) => about("relay write-off", &mut it.relays.iter()),
            Self::RotateSigner { .. } => "authority rotate-key".into(),
            Self::Found => "authority found".into(),
            Self::ResumeAuthority { .. } => "authority resume".into(),
            Self::ResumeDeliveries { .. } => "authority resume-deliveries".into(),
            Self::ConfirmClocks { .. } => "authority confirm-time".into(),
            Self::Node(NodeRequest::Replace { zone, .. }) => of("authority replace", zone),
            Self::Node(NodeRequest::Backup) => "authority backup".into(),
            Self::NoteAnswer { .. } => "a change".into(),
            _ if self.role() == Role::Viewer => return None,
            _ => "a change".into(),
        })
    }
}

fn deed(command: &str, mut subjects: impl Iterator<Item = String>) -> String {
    let first = Vec::from_iter(subjects.by_ref().take(NAMES_MAX)).join(", ");
    format!("{command}: {first}{}", if subjects.next().is_some() { ", and more" } else { "" })
}
