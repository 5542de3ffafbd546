//! Which devices and edges a request's selectors mean.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use postern_admin::limits::{LISTED_MAX, SUBJECTS_MAX};
use postern_admin::{Action, Error, OtherMission, Restricted, Selection, Target};
use postern_wire::{Partition, pb};

use crate::leader::admin::devices::lost;
use crate::leader::admin::pending::is_pending;
use crate::leader::admin::session::check::{self, Faults};
use crate::state::{
    Device, DeviceIndex, Footing, GrantIndex, Issue, MissionIndex, Restriction, State, Suspects,
};

/// A device's or a grant's id, and what holds for it now.
pub(crate) type Subject = ([u8; 16], Restriction);

pub(crate) fn check_subject_count(subjects: usize) -> Result<(), Error> {
    if subjects > SUBJECTS_MAX {
        return Err(check::bad_input(format!(
            "one revocation is limited to {SUBJECTS_MAX} devices and edges"
        )));
    }
    Ok(())
}

/// What an operator agreed to must still be what the request would do.
pub(crate) fn check_as_shown<T: PartialEq>(shown: Option<T>, present: T) -> Result<(), Error> {
    if shown.is_some_and(|shown| shown != present) {
        return Err(check::refused("what this would hit has changed since the preview; nothing was changed"));
    }
    Ok(())
}

#[derive(Default)]
pub(crate) struct Selected {
    devices: BTreeSet<DeviceIndex>,
    /// One grant for each edge.
    edges: BTreeSet<GrantIndex>,
    /// The further devices that only a date from before the time was set back puts after `since`.
    misdated: BTreeSet<DeviceIndex>,
    /// Those that were named.
    missions: BTreeSet<MissionIndex>,
}

impl Selected {
    /// Also returns the names that it cannot place.
    pub(crate) fn by(state: &State, selection: &Selection) -> Result<(Self, Faults), Error> {
        let (mut selected, mut unknown) = (Self::default(), Faults::default());
        for target in &selection.targets {
            selected.add(state, target).unwrap_or_else(|error| unknown.add(line(target), error));
        }
        if let Some(name) = &selection.issued_by {
            selected.add_issued(state, name, selection)?;
        }
        lost::name_the_doubtful(state, selection, &selected.devices, &mut unknown);
        check_subject_count(selected.devices.len() + selected.edges.len())?;
        Ok((selected, unknown))
    }

    pub(crate) fn include_devices(&mut self, devices: impl Iterator<Item = DeviceIndex>) {
        self.devices.extend(devices);
    }

    /// Takes out the phones and edges that are not revoked, and whose names have had earlier ones that are. What the
    /// key in `issued_by` has invited stays, since no repeat can hit that by mistake.
    pub(crate) fn take_successors(&mut self, state: &State, selection: &Selection) -> Self {
        let (devices, grants) = (state.directory.devices(), state.directory.grants());
        let suspects = Suspects::of(state, selection);
        let is_later_phone = |it: &DeviceIndex| {
            devices.phones_of_name(*it).nth(1).is_some()
                && !devices[*it].restriction.is_revoked()
                && !suspects.include(&devices[*it].issue)
        };
        let is_regranted = |it: &GrantIndex| {
            let mut all = state.directory.edges().grants_between(grants[*it].sender, grants[*it].recipient);
            !grants[*it].restriction.is_revoked() && all.any(|it| grants[it].restriction.is_revoked())
        };
        Self {
            devices: self.devices.extract_if(.., is_later_phone).collect(),
            edges: self.edges.extract_if(.., is_regranted).collect(),
            ..Self::default()
        }
    }

    /// The first 1,000, with edges as `FROM:TO`.
    pub(crate) fn names(&self, state: &State) -> Vec<String> {
        let Restricted { device_names, edge_names, .. } = self.summary(state);
        let edges = edge_names.into_iter().map(|(from, to)| format!("{from}:{to}"));
        device_names.into_iter().chain(edges).take(LISTED_MAX).collect()
    }

    pub(crate) fn include_misdated(&mut self) {
        self.devices.append(&mut self.misdated);
    }

    /// They are good if the clocks were right, and else may be a thief's. So a revocation only
    /// suspends them, as if by name.
    pub(crate) fn misdated(&self, state: &State) -> Vec<DeviceIndex> {
        let further = self.misdated.difference(&self.devices).copied();
        further.filter(|it| !state.directory.devices()[*it].restriction.is_revoked()).collect()
    }

    /// The devices and grants that each part of the selection means, with the cause that it gives their suspension.
    pub(crate) fn by_cause(
        state: &State,
        selection: &Selection,
    ) -> Result<BTreeMap<Bytes, [Vec<Subject>; 2]>, Error> {
        let mut parts = BTreeMap::<_, Self>::new();
        for target in &selection.targets {
            let cause = match target {
                Target::Mission { name, .. } => match check::mission(state, name) {
                    Ok(mission) => cause_of_mission(state, mission),
                    Err(_) => continue,
                },
                Target::Device { .. } | Target::Edge { .. } => Bytes::new(),
            };
            // The caller has dealt with unknown names.
            _ = parts.entry(cause).or_default().add(state, target);
        }
        if let Some(name) = &selection.issued_by {
            parts.entry(cause_of_operator(state, name)).or_default().add_issued(state, name, selection)?;
        }
        let subjects = |(cause, mut part): (Bytes, Self)| {
            part.include_misdated();
            part.leave_out_revoked(state);
            (cause, part.subjects(state))
        };
        Ok(parts.into_iter().map(subjects).collect())
    }

    /// One line for each device and edge that these resumptions leave suspended.
    pub(crate) fn still_suspended(&self, state: &State, measures: &[pb::Measure]) -> Vec<String> {
        let (directory, outlasting) = (&state.directory, state.directory.holds().causes.outlasting(measures));
        let name = |device: DeviceIndex| &directory.devices()[device].name;
        let devices = self.devices.iter().filter_map(|device| {
            Some((name(*device).to_string(), outlasting.get(&directory.devices()[*device].id.0)?))
        });
        let edges = self.edges.iter().map(|grant| &directory.grants()[*grant]).filter_map(|grant| {
            let number = outlasting.get(&grant.id.0)?;
            Some((format!("{}:{}", name(grant.sender), name(grant.recipient)), number))
        });
        devices.chain(edges).map(|(name, number)| format!("{name} (suspended by number {number})")).collect()
    }

    /// One line for each device whose membership or rule `suspend --issued-by` has suspended. Resuming the device leaves that.
    pub(crate) fn on_suspended_footing(&self, state: &State) -> Vec<String> {
        let directory = &state.directory;
        let describe = |device: &DeviceIndex| {
            let missions = directory.missions().memberships(*device).iter().map(|it| it.mission);
            let mut footings = missions.flat_map(|mission| {
                [("membership", Footing::Membership(*device, mission)), ("rule", Footing::Rule(mission))]
                    .map(|(word, footing)| (word, footing, mission))
            });
            let (word, _, mission) =
                footings.find(|(_, footing, _)| directory.leavings().is_suspended(*footing))?;
            let (name, mission) = (&directory.devices()[*device].name, &directory.missions()[mission].name);
            Some(format!(
                "{name} (the {word} in {mission} is suspended, until `postern resume --issued-by KEY`)"
            ))
        };
        self.devices.iter().filter_map(describe).collect()
    }

    pub(crate) fn of_grants(edges: BTreeSet<GrantIndex>) -> Self {
        Self { edges, ..Self::default() }
    }

    /// Returns how many it has left out.
    pub(crate) fn leave_out_revoked(&mut self, state: &State) -> usize {
        let before = self.devices.len() + self.edges.len();
        self.devices.retain(|device| !state.directory.devices()[*device].restriction.is_revoked());
        self.edges.retain(|grant| !state.directory.grants()[*grant].restriction.is_revoked());
        before - self.devices.len() - self.edges.len()
    }

    /// Those of the recipients whose edges get a grant only when they are resumed.
    pub(crate) fn held_partitions(&self, state: &State) -> Vec<Partition> {
        let directory = &state.directory;
        let held = self
            .edges
            .iter()
            .map(|grant| &directory.grants()[*grant])
            .filter(|it| directory.edges().is_holding(it));
        held.map(|grant| directory.devices()[grant.recipient].partition).collect()
    }

    /// One end of each edge.
    pub(crate) fn senders(&self, state: &State) -> Vec<DeviceIndex> {
        let senders = self
            .edges
            .iter()
            .map(|grant| state.directory.devices().holder(state.directory.grants()[*grant].sender));
        senders.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// The devices, and every grant that the edges have in force.
    pub(crate) fn subjects(&self, state: &State) -> [Vec<Subject>; 2] {
        let directory = &state.directory;
        let devices = self.devices.iter().map(|index| &directory.devices()[*index]);
        let grants: BTreeSet<_> =
            self.edges.iter().flat_map(|edge| directory.edges().grants_in_force(*edge)).collect();
        let grants = grants.into_iter().map(|index| &directory.grants()[index]);
        // An operator's revocation that follows a sync's is the one to wait for.
        let devices = devices.map(|device| {
            let revoked =
                directory.holds().revoked_outright_by(device.id).unwrap_or(device.restriction.revoked);
            (device.id.0, Restriction { revoked, ..device.restriction })
        });
        [devices.collect(), grants.map(|grant| (grant.id.0, grant.restriction)).collect()]
    }

    /// The subjects as `action` finds them. A listing can follow a sync's revocation with a new phone, so an operator's
    /// revocation still has that to end.
    pub(crate) fn subjects_for(&self, state: &State, action: Action) -> [Vec<Subject>; 2] {
        let [mut devices, grants] = self.subjects(state);
        for (device, (_, restriction)) in self.devices.iter().zip(&mut devices) {
            if action == Action::Revoke && state.is_revoked_as_leaver(*device) {
                restriction.revoked = 0;
            }
        }
        [devices, grants]
    }

    pub(crate) fn count_ended(&self, state: &State) -> usize {
        let directory = &state.directory;
        let held = self.edges.iter().filter(|grant| directory.edges().is_held(&directory.grants()[**grant]));
        held.count() + self.devices.iter().filter(|device| directory.leavings().is_leaver(**device)).count()
    }

    pub(crate) fn count_as_wanted(&self, state: &State, action: Action) -> usize {
        let devices = self.devices.iter().filter(|device| !state.is_revoked_as_leaver(**device));
        let devices = devices.map(|device| state.directory.devices()[*device].restriction);
        let edges = self.edges.iter().map(|grant| state.directory.grants()[*grant].restriction);
        let is_as_wanted = |restriction: &Restriction| match action {
            Action::Revoke => restriction.is_revoked(),
            Action::Suspend => restriction.is_suspended(),
            Action::Resume => !restriction.is_suspended(),
        };
        devices.chain(edges).filter(is_as_wanted).count()
    }

    /// The last number that has revoked or suspended any of it, unless that is committed.
    pub(crate) fn last_pending(&self, state: &State) -> Option<u64> {
        let numbers = self.subjects(state).into_iter().flatten().map(|(_, it)| it.revoked.max(it.suspended));
        numbers.max().filter(|it| is_pending(state, *it))
    }

    pub(crate) fn summary(&self, state: &State) -> Restricted {
        let mut summary =
            Restricted { devices: self.devices.len(), edges: self.edges.len(), ..Default::default() };
        let name = |device| state.directory.devices()[device].name.to_string();
        self.devices
            .iter()
            .for_each(|device| check::push_listed(&mut summary.device_names, || name(*device)));
        for grant in self.edges.iter().map(|grant| &state.directory.grants()[*grant]) {
            check::push_listed(&mut summary.edge_names, || (name(grant.sender), name(grant.recipient)));
        }
        let others = self.other_missions(state);
        summary.other_mission_count = others.len();
        summary.other_missions = others.into_iter().take(LISTED_MAX).collect();
        summary
    }

    /// The missions that lose a lead, or a member who was selected for being in another. Those with leads come first.
    fn other_missions(&self, state: &State) -> Vec<OtherMission> {
        let (directory, mut others) = (&state.directory, BTreeMap::<_, OtherMission>::new());
        for device in self.devices.iter().filter(|it| !directory.devices()[**it].restriction.is_revoked()) {
            let memberships = directory.missions().memberships(*device);
            let is_by_mission = memberships.iter().any(|it| self.missions.contains(&it.mission));
            for membership in memberships.iter().filter(|it| !self.missions.contains(&it.mission)) {
                if is_by_mission || membership.leads {
                    let other = others.entry(&directory.missions()[membership.mission].name).or_default();
                    other.devices += 1;
                    other
                        .leads
                        .extend(membership.leads.then(|| directory.devices()[*device].name.to_string()));
                }
            }
        }
        let mut others: Vec<_> = others
            .into_iter()
            .map(|(name, other)| OtherMission { name: name.to_string(), ..other })
            .collect();
        others.sort_by_key(|other| other.leads.is_empty());
        others
    }

    /// The edges whose queues a revocation drops.
    pub(crate) fn dropped_queues(&self, state: &State) -> Vec<GrantIndex> {
        let (grants, edges) = (state.directory.grants(), state.directory.edges());
        let incoming = self.devices.iter().flat_map(|device| grants.to(*device));
        let all = incoming.chain(self.edges.iter().flat_map(|edge| edges.grants_in_force(*edge)));
        all.filter(|grant| !edges.is_closed(&grants[*grant])).collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn add(&mut self, state: &State, target: &Target) -> Result<(), Error> {
        match target {
            Target::Device { name, .. } => _ = self.devices.insert(check::device(state, name)?),
            Target::Mission { name, .. } => {
                let mission = check::mission(state, name)?;
                self.missions.insert(mission);
                self.devices.extend(&state.directory.missions().members(mission).all);
            }
            // A list cannot tell the edge `unit:7` from a device of that name.
            Target::Edge { from, to, .. } => {
                match (edge(state, from, to), state.directory.devices().by_name(&format!("{from}:{to}"))) {
                    (Err(_), Some(device)) => _ = self.devices.insert(device),
                    (edge, _) => _ = self.edges.insert(edge?),
                }
            }
        }
        Ok(())
    }

    /// Only the devices.
    fn add_issued(&mut self, state: &State, name: &str, selection: &Selection) -> Result<(), Error> {
        let (directory, suspects) = (&state.directory, Suspects::of(state, selection));
        if suspects.keys.is_empty() {
            return Err(check::not_found("operator", name));
        }
        let since = suspects.given.map(|it| state.steps.earliest_stamp(it));
        let had_open_invite = |device: &Device| {
            let was_open =
                |since| device.invite_expiry > since && device.joined_at.is_none_or(|at| at >= since);
            selection.open_invites && suspects.keys.contains(&device.issue.by) && since.is_some_and(was_open)
        };
        let devices = directory
            .devices()
            .indexed()
            .filter(|(_, device)| suspects.include(&device.issue) || had_open_invite(device));
        let surely_since = selection.since.map(|since| {
            state.audit.earliest_date_since(&state.operators, state.steps.undoubted_stamp(since))
        });
        let is_misdated = |issue: Issue| {
            suspects.include(&issue) && Some(directory.dates().moment(issue.at).at) < surely_since
        };
        let (misdated, devices): (Vec<_>, Vec<_>) = devices
            .partition(|(_, it)| is_misdated(it.issue) && (it.joined_at.is_some() || !had_open_invite(it)));
        self.misdated.extend(misdated.into_iter().map(|(index, _)| index));
        // Building a set from sorted rows is many times faster than inserting each.
        self.devices.append(&mut devices.into_iter().map(|(index, _)| index).collect());
        Ok(())
    }
}

pub(crate) fn cause_of_mission(state: &State, mission: MissionIndex) -> Bytes {
    state.cause("mission", &state.directory.missions()[mission].name)
}

pub(crate) fn cause_of_operator(state: &State, name: &str) -> Bytes {
    let first_key = state.operators.named(name).first().copied();
    state.cause("operator", first_key.map_or(name, |key| state.operators.name(key)))
}

/// Fails if any target that is named by itself is revoked.
pub(crate) fn check_none_revoked(state: &State, targets: &[Target]) -> Result<(), Error> {
    let mut faults = Faults::default();
    for target in targets {
        if let Some(fate) = fate(state, target) {
            faults.add(line(target), check::refused(fate));
        }
    }
    faults.into_result()
}

fn fate(state: &State, target: &Target) -> Option<String> {
    let (what, restriction, way_back) = match target {
        Target::Device { name, .. } => (
            format!("device {name:?}"),
            state.directory.devices()[state.directory.devices().by_name(name)?].restriction,
            "`postern device replace` gives its name a new phone",
        ),
        Target::Edge { from, to, .. } => (
            format!("the edge from {from:?} to {to:?}"),
            state.directory.grants()[edge(state, from, to).ok()?].restriction,
            "an admin's `postern grant add --regrant` makes a new one",
        ),
        Target::Mission { .. } => return None,
    };
    let number = restriction.revoked;
    if is_pending(state, number) {
        return Some(format!(
            "{what} is being revoked for good, but number {number} is NOT committed yet; {way_back}"
        ));
    }
    restriction.is_revoked().then(|| format!("{what} is revoked for good (number {number}); {way_back}"))
}

fn edge(state: &State, from: &str, to: &str) -> Result<GrantIndex, Error> {
    let latest = state.directory.edges().latest_grant(check::device(state, from)?, check::device(state, to)?);
    latest.ok_or_else(|| check::not_found("edge", &format!("{from}:{to}")))
}

fn line(target: &Target) -> u64 {
    let (Target::Device { line, .. } | Target::Edge { line, .. } | Target::Mission { line, .. }) = target;
    *line
}
