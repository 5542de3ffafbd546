//! The old values that `revoke --issued-by` puts back, where no other key has given a new one since.
//!
//! Left as it is, a mission's later end would return with the next good rule, and an id that has gone to a leaver's
//! phone would let the next good roster bring that phone in.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use postern_admin::{Action, Selection};
use postern_names::id_key;
use postern_wire::pb::overwritten_dossier::Of;
use postern_wire::pb::{Overwriting, OverwrittenDossier, PersonDossier as Person};
use postern_wire::{Partition, RequestId, Time};

use crate::leader::admin::restrict::selection::{earliest_date, was_issued, was_issued_in_doubt};
use crate::leader::admin::session::call::Call;
use crate::leader::admin::session::check;
use crate::proto::Proto;
use crate::state::{Change, Issue, MissionIndex, Rule, State};

const REASON: &str = "changed by a key that is undone";

#[derive(Default)]
pub(crate) struct Reverts {
    /// With their earlier ends.
    rules: BTreeMap<MissionIndex, Rule>,
    /// By the device's name.
    people: BTreeMap<String, Person>,
    /// Without the changes that are taken back.
    records: Vec<OverwrittenDossier>,
}

impl Reverts {
    pub(crate) fn of(state: &State, selection: &Selection, action: Action) -> Self {
        let mut this = Self::default();
        if selection.issued_by.is_none() || action != Action::Revoke {
            return this;
        }
        let (is_hit, is_doubted) = (was_issued(state, selection), was_issued_in_doubt(state, selection));
        let issue = |it: &Overwriting| Issue { by: state.operators.by_id(&it.issuer), at: Time(it.at) };
        // Another revoked key may have been undone while this one's change still passed for good, and kept its own in place.
        // Only `since` tells such a key from one that has retired.
        let since = earliest_date(state, selection);
        let is_void = |it: &Issue| is_hit(it) || since.is_some_and(|since| it.at >= since);
        for OverwrittenDossier { of, changes } in state.overwritten() {
            let latest = changes.iter().map(issue).enumerate().rev();
            let untrusted = latest.take_while(|(_, it)| is_hit(it) || is_doubted(it));
            let from_last_hit = untrusted.skip_while(|(_, it)| !is_hit(it));
            let Some((first, _)) = from_last_hit.filter(|(_, it)| is_void(it)).last() else { continue };
            let is_change = match of {
                Some(Of::Mission(name)) => {
                    // The other key may have been a good one after all, and have set the true end.
                    let after_others = changes[first..].windows(2).filter(|it| !is_hit(&issue(&it[0])));
                    let ends = after_others.map(|it| it[1].until).chain([changes[first].until]);
                    this.add_end(state, name, ends.flatten().min().map(Time)).is_some()
                }
                Some(Of::Device(name)) => this.add_person(state, name, &changes[first]),
                None => false,
            };
            if is_change {
                this.records.push(OverwrittenDossier { of: of.clone(), changes: changes[..first].to_vec() });
            }
        }
        this.settle_ids(state, is_hit);
        this
    }

    fn add_person(&mut self, state: &State, device: &str, earlier: &Overwriting) -> bool {
        let (present, Overwriting { id, listed_as, .. }) =
            (state.people.of(device).cloned().unwrap_or_default(), earlier.clone());
        let is_change = (&id, &listed_as) != (&present.id, &present.listed_as);
        let person = Person { device: device.to_owned(), id, listed_as, left_by: present.left_by };
        self.people.extend(is_change.then(|| (device.to_owned(), person)));
        is_change
    }

    /// An id returns from a device that the key has added. Where a good key has given it to another, it stays there.
    fn settle_ids(&mut self, state: &State, is_hit: impl Fn(&Issue) -> bool) {
        let (devices, mut returned) = (state.directory.devices(), BTreeSet::new());
        for Person { device, id, .. } in self.people.clone().into_values().filter(|it| !it.id.is_empty()) {
            let other =
                state.people.by_id(&id).map(|it| &it.device).filter(|it| !self.people.contains_key(*it));
            let is_good = |name: &String| devices.by_name(name).is_some_and(|it| !is_hit(&devices[it].issue));
            let loser = if other.is_some_and(is_good) || !returned.insert(id_key(&id)) {
                Some(device)
            } else {
                other.cloned()
            };
            self.people.extend(loser.map(|device| (device.clone(), Person { device, ..Default::default() })));
        }
    }

    /// Those that keep the cards of people.
    pub(crate) fn partitions(&self, state: &State) -> Range<Partition> {
        0..if self.people.is_empty() { 0 } else { state.directory.partitions() }
    }

    /// An end that the key has brought forward stays, since the command opens nothing.
    fn add_end(&mut self, state: &State, name: &str, earlier: Option<Time>) -> Option<()> {
        let (mission, end) = (state.directory.missions().by_name(name)?, earlier?);
        let rule =
            state.directory.missions()[mission].rule.filter(|it| it.until.is_none_or(|it| end < it))?;
        self.rules.insert(mission, Rule { until: Some(end), ..rule });
        Some(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub(crate) fn describe(&self, state: &State) -> Vec<String> {
        let ends =
            self.rules.iter().filter_map(|(mission, rule)| Some((*mission, check::date(state, rule.until?))));
        let ends =
            ends.map(|(mission, end)| format!("{}: until {end}", state.directory.missions()[mission].name));
        let ids = self.people.values().map(|Person { device, id, .. }| match id.is_empty() {
            true => format!("{device} has no id"),
            false => format!("{device} is {id}"),
        });
        ends.chain(ids).collect()
    }

    pub(crate) fn end_of(&self, mission: MissionIndex) -> Option<Time> {
        self.rules.get(&mission)?.until
    }

    /// They go ahead of the command's revocation, whose commit then speaks for them.
    pub(crate) fn changes(&self, call: &mut Call) -> Vec<Change> {
        let (mut changes, request) = (Vec::new(), RequestId(call.turn.entropy.bytes()));
        let (state, now) = (call.state(), call.time().early);
        if !self.rules.is_empty() {
            let rules =
                self.rules.iter().map(|(it, rule)| (state.directory.missions()[*it].name.clone(), *rule));
            let order = call.bare_order(request, Vec::new(), REASON);
            let subject = format!("the ends of {}", check::count(self.rules.len(), "mission"));
            changes.push(Change::Retime { rules: rules.collect(), order, now });
            changes.push(call.audit_of_revocation(request, "mission set", subject, REASON));
        }
        if !self.people.is_empty() {
            let people = self.people.values().cloned().map(Proto).collect();
            changes.push(Change::Identify { people, overrules: true, issue: call.issue() });
            changes.push(call.audit_with_reason(
                "device identify",
                check::count(self.people.len(), "id"),
                REASON,
            ));
        }
        if !self.is_empty() {
            changes.push(Change::SetOverwritten(self.records.iter().cloned().map(Proto).collect()));
        }
        changes
    }
}
