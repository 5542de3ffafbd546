//! The one check of what a key that is limited to missions may ask for.
//!
//! Every request, every preview and every frame of rows passes [`check_request`] before its handler sees it.
//! Handlers refuse nothing for its scope. Those that choose their own subjects, as a sync and a renewal do,
//! ask a [`Scope`] which to pass over.
//!
//! A device is *shared* with the key if the device is in one of the key's missions, and is the key's *own* if it is
//! in no other. Say that `hq` is in ridge and harbour, and `ana` in ridge alone. A key for ridge decides whether
//! `hq` is in ridge, but not whether `hq` is revoked, since harbour's mail would die too. It decides about the
//! edges between `hq` and `ana`, because one end is its own and the other is shared. It does not decide about an
//! edge between `hq` and a second device of both missions.
//!
//! A mission that keeps itself filled is no key's, and neither it nor its edges make a device any less a key's own.
//! But a key can only stop the phone of such a mission's lead, since that phone's invite reaches the whole fleet.
//! Nor can it take that lead off the roster, or move a device into or out of such a mission by its zone.

use std::collections::BTreeSet;

use postern_admin::{Action, DeviceRow, Error, ErrorKind, GrantRow, Request, Restrict, Role, Target};
use postern_names::is_same_name;
use postern_wire::MissionTag;

use super::call::Call;
use super::check::{self, Faults};
use crate::leader::admin::devices::zones::Zones;
use crate::leader::admin::roster::people::{self, Meaning};
use crate::state::{DeviceIndex, GrantIndex, MissionIndex, OperatorIndex, State};

pub(crate) struct Scope<'a> {
    state: &'a State,
    operator: &'a str,
    /// Empty for a key without limits. Some may be yet to be made.
    names: &'a [String],
    missions: BTreeSet<MissionIndex>,
}

/// A request that is not named here is refused, so a new command is closed to limited keys until it says otherwise.
/// Names that are unknown are for the handler to refuse or skip.
pub(crate) fn check_request(call: &Call, request: &Request) -> Result<(), Error> {
    let scope = Scope::of(call);
    if !scope.is_limited() || request.role() == Role::Viewer {
        return Ok(());
    }
    let mission = |name: &String| scope.check_mission(name);
    let phone = |name: &String| scope.find(name).map_or(Ok(()), |it| scope.check_own_with_edges(it));
    match request {
        Request::DeviceRows(rows) => scope.check_device_rows(rows),
        Request::AddDevices(add) => scope.check_device_rows(&add.rows),
        Request::RosterRows(rows) => scope.check_device_rows(rows.iter().map(|row| &row.device)),
        Request::SyncRoster(sync) => {
            let mut leads = sync.policy.default_leads.iter().filter_map(|name| scope.find(name));
            leads.try_for_each(|it| scope.check_may_join(it))?;
            scope.check_device_rows(sync.rows.iter().map(|row| &row.device))
        }
        Request::HoldLeavers(refused) => scope.check_device_rows(refused.rows.iter().map(|row| &row.device)),
        Request::GrantRows(rows) => scope.check_grant_rows(rows),
        Request::AddGrants(add) if add.sync.is_none() => {
            add.mission.iter().try_for_each(|it| scope.check_edges_within(&it.mission))?;
            scope.check_grant_rows(&add.rows)
        }
        Request::ListInvites { mission: name } => mission(name),
        Request::RenewGrants(renew) => renew.mission.iter().try_for_each(mission),
        Request::SetMissions(set) if set.members.is_none() => set.missions.iter().try_for_each(mission),
        Request::ChangeMembers(change) => {
            change.leave.iter().chain(&change.join).try_for_each(mission)?;
            // One that is not in the mission which it is to leave is not changed.
            let joiners = change.names.iter().filter(|_| change.join.is_some());
            joiners.filter_map(|name| scope.find(name)).try_for_each(|it| scope.check_may_join(it))
        }
        Request::Restrict(restrict) => scope.check_restriction(restrict),
        Request::Reinvite { name, .. }
        | Request::ReplaceDevice { name, .. }
        | Request::ShowDevice { name, replacement: Some(_) } => phone(name),
        Request::ReplaceRevoked { names, .. } => names.iter().try_for_each(phone),
        Request::ReleaseQuarantine(release) => release.devices.iter().try_for_each(phone),
        Request::DiscardQuarantine(discard) => discard.devices.iter().try_for_each(phone),
        // It concerns only the key's own requests.
        Request::ResumeDeliveries { .. } | Request::NoteServed { .. } | Request::DismissRoster => Ok(()),
        _ => Err(scope.refusal("this concerns the whole network")),
    }
}

impl<'a> Scope<'a> {
    pub(crate) fn of(call: &Call<'_, 'a>) -> Self {
        Self::of_operator(call.state(), call.operator)
    }

    pub(crate) fn of_operator(state: &'a State, operator: OperatorIndex) -> Self {
        let names = state.operators.missions(operator);
        let all = state.directory.missions();
        let missions =
            names.iter().filter_map(|name| all.by_name(name)).filter(|it| !all.is_filled(*it)).collect();
        Self { state, operator: state.operators.name(operator), names, missions }
    }

    pub(crate) fn has(&self, mission: MissionIndex) -> bool {
        !self.is_limited() || self.missions.contains(&mission)
    }

    /// All that a limited key could suspend by name.
    pub(crate) fn own_devices(&self) -> impl Iterator<Item = DeviceIndex> {
        let members = self.missions.iter().flat_map(|it| &self.state.directory.missions().members(*it).all);
        members.copied().filter(|it| self.check_own(*it).is_ok())
    }

    pub(crate) fn shares(&self, device: DeviceIndex) -> bool {
        let (missions, holder) = (self.state.directory.missions(), self.holder(device));
        !self.is_limited()
            || self.missions.iter().any(|own| missions.members(*own).all.contains(&holder))
            || self.are_own(self.state.directory.leavings().unfinished_returns(device))
    }

    pub(crate) fn may_suspend(&self, device: DeviceIndex) -> bool {
        !self.is_limited() || self.check_own(device).is_ok()
    }

    pub(crate) fn may_revoke(&self, device: DeviceIndex) -> bool {
        !self.is_limited() || self.check_may_revoke(device).is_ok()
    }

    pub(crate) fn may_invite(&self, device: DeviceIndex) -> bool {
        !self.is_limited() || self.check_own_with_edges(device).is_ok()
    }

    /// Between members. A leaver's edges are changed only by name.
    pub(crate) fn has_edge(&self, from: DeviceIndex, to: DeviceIndex) -> bool {
        !self.is_limited() || (self.shares(from) && self.shares(to) && self.has_own_end(from, to))
    }

    /// A rule reopens an edge that a sync of grants has withdrawn, and frees the mail that is held on it. Which edges
    /// those are shows only once a change has been worked out, so this one check comes later than the others.
    pub(crate) fn check_overruled(&self, edges: &BTreeSet<GrantIndex>) -> Result<(), Error> {
        let mut grants =
            edges.iter().filter(|_| self.is_limited()).map(|it| &self.state.directory.grants()[*it]);
        grants.try_for_each(|grant| self.check_edge(grant.sender, grant.recipient))
    }

    fn has_own_end(&self, from: DeviceIndex, to: DeviceIndex) -> bool {
        self.other_mission(from).is_none() || self.other_mission(to).is_none()
    }

    pub(crate) fn is_limited(&self) -> bool {
        !self.names.is_empty()
    }

    fn reaches(&self, device: DeviceIndex) -> bool {
        self.shares(device) || self.is_own_leaver(device)
    }

    /// So that the key can mend a bad file of its own, and release a leaver's last reports. It goes by the missions
    /// that the device left last.
    fn is_own_leaver(&self, device: DeviceIndex) -> bool {
        self.state.directory.missions().ordinary(self.holder(device)).next().is_none()
            && self.are_own(self.state.directory.leavings().last_missions(device))
    }

    /// Not if there is none.
    fn are_own(&self, missions: impl Iterator<Item = MissionTag>) -> bool {
        let is_own =
            |tag| self.names.iter().any(|name| self.state.directory.missions().tag_of_name(name) == tag);
        let mut missions = missions.peekable();
        missions.peek().is_some() && missions.all(is_own)
    }

    fn other_mission(&self, device: DeviceIndex) -> Option<&str> {
        let missions = self.state.directory.missions();
        let other = missions.ordinary(self.holder(device)).find(|it| !self.has(*it))?;
        Some(&missions[other].name)
    }

    fn check_mission(&self, name: &str) -> Result<(), Error> {
        let is_own = match self.state.directory.missions().by_name(name) {
            Some(mission) => self.has(mission),
            None => self.names.iter().any(|own| is_same_name(own, name)),
        };
        if is_own { Ok(()) } else { Err(self.refusal(&format!("mission {name:?} is not among them"))) }
    }

    fn check_shared(&self, device: DeviceIndex) -> Result<(), Error> {
        if self.reaches(device) { Ok(()) } else { Err(self.refusal(&self.whereabouts(device))) }
    }

    /// The return of one who is off the roster opens all that its explicit grants permit.
    fn check_may_join(&self, device: DeviceIndex) -> Result<(), Error> {
        self.check_shared(device)?;
        let directory = &self.state.directory;
        if !directory.leavings().is_leaver(device) {
            return Ok(());
        }
        self.explicit_edges(device)
            .map(|it| &directory.grants()[it])
            .try_for_each(|it| self.check_edge(it.sender, it.recipient))
    }

    /// The key takes no device off the roster that has an explicit edge to the outside or leads a filled mission, since that
    /// would end too. For such a device this gives the explicit edges that the key does decide about.
    pub(crate) fn own_edges_if_others_remain(&self, device: DeviceIndex) -> Option<Vec<GrantIndex>> {
        let grants = self.state.directory.grants();
        let is_own = |it: &GrantIndex| self.check_edge(grants[*it].sender, grants[*it].recipient).is_ok();
        let (own, others): (Vec<_>, Vec<_>) =
            self.is_limited().then(|| self.explicit_edges(device).partition(is_own))?;
        (!others.is_empty() || self.state.directory.announces_to(device).is_some()).then_some(own)
    }

    /// Held ones too.
    pub(crate) fn explicit_edges(&self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        let (directory, now) = (&self.state.directory, self.state.lead.time.early);
        directory.edges().grants_of_name(device).filter(move |it| {
            now < directory.grants().explicit_until(*it)
                && directory.edges().is_standing(*it)
                && !directory.holds().is_withdrawn(directory.grants()[*it].id)
        })
    }

    fn check_own(&self, device: DeviceIndex) -> Result<(), Error> {
        self.check_shared(device)?;
        if self.other_mission(device).is_none() {
            return Ok(());
        }
        let advice = "`postern mission leave` takes it out of yours";
        Err(self.refusal(&format!("{}; {advice}", self.whereabouts(device))))
    }

    /// Whoever holds a phone's invite, revokes the phone or lets it go on, reaches along all its edges.
    fn check_own_with_edges(&self, device: DeviceIndex) -> Result<(), Error> {
        self.check_may_revoke(device)?;
        let directory = &self.state.directory;
        if let Some(mission) = directory.announces_to(device) {
            return Err(self.refusal(&format!(
                "device {:?} leads {:?}",
                self.name(device),
                directory.missions()[mission].name
            )));
        }
        // A former lead's orders may still be held. But any device that the key adds could write to the fleet's leads.
        let now = self.state.lead.time.early;
        self.check_edges(
            directory.edges().grants_from_name(device).filter(|it| !directory.is_only_for_reports(*it, now)),
        )
    }

    fn check_may_revoke(&self, device: DeviceIndex) -> Result<(), Error> {
        self.check_own(device)?;
        let (directory, now) = (&self.state.directory, self.state.lead.time.early);
        // An edge that no rule permits any longer was an ordinary mission's if a rule has granted the way back too,
        // unless it was between two leads, or a member's to one.
        let counts = |index: &GrantIndex| {
            let grant = &directory.grants()[*index];
            let back = || directory.edges().latest_grant(grant.recipient, grant.sender);
            !directory.is_only_for_announcements(*index, now)
                || back().is_some_and(|it| directory.grants().is_by_rule(it))
                    && !directory.may_have_announced(grant.sender)
                    && !directory.is_only_for_reports(*index, now)
        };
        self.check_edges(directory.edges().grants_of_name(device).filter(counts))
    }

    fn check_edges(&self, all: impl Iterator<Item = GrantIndex>) -> Result<(), Error> {
        let (grants, edges) = (self.state.directory.grants(), self.state.directory.edges());
        let mut open = all.map(|it| &grants[it]).filter(|it| !edges.is_closed(it));
        open.try_for_each(|grant| self.check_edge(grant.sender, grant.recipient))
    }

    fn check_edge(&self, from: DeviceIndex, to: DeviceIndex) -> Result<(), Error> {
        if self.reaches(from) && self.reaches(to) && self.has_own_end(from, to) {
            return Ok(());
        }
        let outer = if self.reaches(from) { to } else { from };
        let edge = format!("the edge from {:?} to {:?} is not theirs alone", self.name(from), self.name(to));
        Err(self.refusal(&format!("{edge}: {}", self.whereabouts(outer))))
    }

    fn check_edges_within(&self, mission: &str) -> Result<(), Error> {
        self.check_mission(mission)?;
        let mut shared = self.members(mission).filter(|it| self.other_mission(*it).is_some());
        shared.next().zip(shared.next()).map_or(Ok(()), |(from, to)| self.check_edge(from, to))
    }

    fn check_device_rows<'r>(&self, rows: impl IntoIterator<Item = &'r DeviceRow>) -> Result<(), Error> {
        let check = |row: &DeviceRow| {
            if !row.has_left {
                self.check_mission(&row.mission)?;
            }
            let Ok(Meaning { known: Some(known), is_news, .. }) = people::meaning(self.state, row) else {
                return Ok(());
            };
            let zone = &self.state.directory.devices()[known].zone;
            let is_corrected = !row.zone.is_empty() && !is_same_name(&row.zone, zone);
            let missions = self.state.directory.missions();
            let new_zone = || Zones::of(self.state).spell(&row.zone).map(str::to_owned);
            if is_corrected && let Ok(new) = new_zone() {
                let differs =
                    |it: &MissionIndex| missions.fill(*it).covers(zone) != missions.fill(*it).covers(&new);
                missions
                    .filled()
                    .filter(differs)
                    .try_for_each(|it| self.check_mission(&missions[it].name))?;
            }
            match is_corrected || is_news {
                true => self.check_own(known),
                false if row.has_left => Ok(()),
                false => self.check_may_join(known),
            }
        };
        Faults::of(rows.into_iter().map(|row| (row.line, check(row))))
    }

    fn check_grant_rows(&self, rows: &[GrantRow]) -> Result<(), Error> {
        Faults::of(rows.iter().map(|row| (row.line, self.check_named_edge(&row.from, &row.to))))
    }

    fn check_named_edge(&self, from: &str, to: &str) -> Result<(), Error> {
        self.find(from).zip(self.find(to)).map_or(Ok(()), |(from, to)| self.check_edge(from, to))
    }

    fn check_restriction(&self, Restrict { action, selection, .. }: &Restrict) -> Result<(), Error> {
        if selection.issued_by.is_some() {
            return Err(self.refusal("--issued-by reaches beyond them"));
        }
        // A stolen phone must be stopped at once, wherever its edges lead, and a suspension destroys nothing.
        let device = |it| match action {
            Action::Suspend => self.check_own(it),
            Action::Revoke => self.check_may_revoke(it),
            Action::Resume => self.check_own_with_edges(it),
        };
        selection.targets.iter().try_for_each(|target| match target {
            Target::Device { name, .. } => self.find(name).map_or(Ok(()), device),
            Target::Mission { name, .. } => {
                self.check_mission(name).and_then(|()| self.members(name).try_for_each(device))
            }
            Target::Edge { from, to, .. } => {
                self.find(&format!("{from}:{to}")).map_or(Ok(()), device)?;
                self.check_named_edge(from, to)
            }
        })
    }

    fn find(&self, name: &str) -> Option<DeviceIndex> {
        check::device(self.state, name).ok().or_else(|| self.state.directory.devices().by_name(name))
    }

    fn members(&self, mission: &str) -> impl Iterator<Item = DeviceIndex> {
        let missions = self.state.directory.missions();
        missions.by_name(mission).into_iter().flat_map(|it| &missions.members(it).all).copied()
    }

    fn holder(&self, device: DeviceIndex) -> DeviceIndex {
        self.state.directory.devices().holder(device)
    }

    fn name(&self, device: DeviceIndex) -> &str {
        &self.state.directory.devices()[device].name
    }

    /// Of a device that is not the key's own.
    fn whereabouts(&self, device: DeviceIndex) -> String {
        match (self.other_mission(device), self.name(device)) {
            (Some(other), name) if self.reaches(device) => format!("device {name:?} is in {other:?} too"),
            (Some(other), name) => format!("device {name:?} is in {other:?}, and in none of them"),
            (None, name) => format!("device {name:?} is in none of them"),
        }
    }

    fn refusal(&self, but: &str) -> Error {
        let Self { operator, names, .. } = self;
        let message = format!("operator {operator:?} is limited to the missions {names:?}, and {but}");
        Error::new(ErrorKind::Forbidden, message)
    }
}
