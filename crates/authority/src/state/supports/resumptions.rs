//! The resumptions that `--issued-by` takes back. Left as they are, they would let a suspended phone collect.
//!
//! Each suspension returns under its own cause, so that `resume --issued-by` leaves it in place.
//!
//! To grant a revoked edge again counts as resuming it by name. To withdraw that grant is not enough, since a rule may
//! permit the edge, now or later. To revoke it again would destroy its mail, though the regrant may have been a good one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use postern_admin::Action;
use postern_wire::pb::MeasureKind::{ResumeDevice, ResumeGrant, RevokeGrant, SuspendDevice, SuspendGrant};
use postern_wire::{DeviceId, GrantId, Time, pb};

use super::Suspects;
use crate::state::{DeviceIndex, Issue, State, Suspensions, measure, subjects};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Resumed {
    Phone(DeviceIndex),
    /// By the lines of its names, since it outlasts their phones.
    Edge(DeviceIndex, DeviceIndex),
}

impl Resumed {
    fn by_id(state: &State, id: [u8; 16]) -> Option<Self> {
        let directory = &state.directory;
        directory.devices().by_id(DeviceId(id)).map(Self::Phone).or_else(|| {
            let grant = &directory.grants()[directory.grants().by_id(GrantId(id))?];
            let (from, to) = directory.edges().edge_key(grant.sender, grant.recipient);
            Some(Self::Edge(from, to))
        })
    }

    /// Of an edge that was revoked: who has opened it again, if anyone has.
    fn regrant(self, state: &State) -> Option<Issue> {
        let (directory, Self::Edge(from, to)) = (&state.directory, self) else { return None };
        let latest =
            directory.edges().latest_grant(from, to).filter(|it| directory.edges().is_standing(*it))?;
        directory.issues(latest).min_by_key(|it| directory.dates().moment(it.at))
    }

    /// What a suspension of it would name now. Nothing, if it is revoked.
    fn ids(self, state: &State) -> Vec<[u8; 16]> {
        let (devices, grants, edges) =
            (state.directory.devices(), state.directory.grants(), state.directory.edges());
        match self {
            Self::Phone(it) => {
                Vec::from_iter((!devices[it].restriction.is_revoked()).then_some(devices[it].id.0))
            }
            Self::Edge(from, to) => {
                let latest = edges.latest_grant(from, to).filter(|it| !grants[*it].restriction.is_revoked());
                latest
                    .into_iter()
                    .flat_map(|it| edges.grants_in_force(it))
                    .map(|it| grants[it].id.0)
                    .collect()
            }
        }
    }
}

/// The causes that only the key has lifted.
#[derive(Default)]
pub(crate) struct Resumptions(BTreeMap<Resumed, BTreeSet<Bytes>>);

impl Resumptions {
    /// A revocation leaves out the `selected` ids. `given_up` has those that held-up requests had named, each list with
    /// when the key gave its request up.
    pub(crate) fn of(
        state: &State,
        suspects: &Suspects,
        action: Action,
        selected: impl Iterator<Item = [u8; 16]>,
        mut given_up: Vec<(Time, Vec<[u8; 16]>)>,
    ) -> Self {
        let mut this = Self::default();
        if suspects.keys.is_empty() || action == Action::Resume {
            return this;
        }
        let mut suspensions = Suspensions::default();
        for (number, revocation) in (1..).map_while(|it| Some((it, state.revocations.get(it)?))) {
            given_up
                .extract_if(.., |it| it.0 < revocation.issue.at)
                .for_each(|it| this.note_given_up(state, it.1));
            for measure in revocation.measures() {
                match measure.kind() {
                    SuspendDevice | SuspendGrant if !measure.lifts_cause => {
                        this.forget(state, &measure, Some(&measure.cause))
                    }
                    SuspendDevice | SuspendGrant | ResumeDevice | ResumeGrant => {
                        if suspects.include(&revocation.issue) {
                            this.note(state, &measure, &suspensions);
                        } else if !suspects.doubt(&revocation.issue) {
                            this.forget(state, &measure, Some(&measure.cause).filter(|it| !it.is_empty()));
                        } else if suspects.reach_back_to(&revocation.issue) {
                            // That key may have been undone while this one still passed for good. So a later
                            // resumption by this one counts as if it had lifted the suspension.
                            continue;
                        }
                    }
                    // A regrant starts afresh.
                    RevokeGrant if !measure.is_without_cause => {
                        this.forget(state, &measure, None);
                        let revoked = subjects(&measure).filter_map(|id| Resumed::by_id(state, id));
                        let regranted =
                            revoked.filter(|it| it.regrant(state).is_some_and(|it| suspects.include(&it)));
                        this.0.extend(regranted.map(|it| (it, [Bytes::new()].into())));
                        continue;
                    }
                    _ => continue,
                }
                suspensions.take(&measure, number);
            }
        }
        given_up.into_iter().for_each(|it| this.note_given_up(state, it.1));
        if action == Action::Revoke && !this.is_empty() {
            let revoked = selected.filter_map(|id| Resumed::by_id(state, id));
            revoked.for_each(|it| _ = this.0.remove(&it));
        }
        this.0.retain(|resumed, causes| !causes.is_empty() && !resumed.ids(state).is_empty());
        this
    }

    /// To give up a held-up request counts as resuming by name what it had named.
    fn note_given_up(&mut self, state: &State, named: Vec<[u8; 16]>) {
        for resumed in named.into_iter().filter_map(|id| Resumed::by_id(state, id)) {
            self.0.entry(resumed).or_default().insert(Bytes::new());
        }
    }

    fn note(&mut self, state: &State, resumption: &pb::Measure, before: &Suspensions) {
        for id in subjects(resumption) {
            let Some(resumed) = Resumed::by_id(state, id) else { continue };
            let lifted = before.causes(id).filter(|it| !resumption.lifts_cause || **it == resumption.cause);
            self.0.entry(resumed).or_default().extend(lifted.cloned());
        }
    }

    /// One cause, or else all.
    fn forget(&mut self, state: &State, measure: &pb::Measure, cause: Option<&Bytes>) {
        if self.is_empty() {
            return;
        }
        for resumed in subjects(measure).filter_map(|id| Resumed::by_id(state, id)) {
            self.0.entry(resumed).and_modify(|own| own.retain(|it| cause.is_some_and(|gone| it != gone)));
        }
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn describe(&self, state: &State) -> impl Iterator<Item = String> {
        let name = |device| &state.directory.devices()[device].name;
        self.0.keys().map(move |resumed| match *resumed {
            Resumed::Phone(device) => format!("the resumption of {}", name(device)),
            Resumed::Edge(from, to) => format!("the resumption or regrant of {}:{}", name(from), name(to)),
        })
    }

    pub(crate) fn suspensions(&self, state: &State) -> impl Iterator<Item = pb::Measure> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for (resumed, causes) in &self.0 {
            let kind = if let Resumed::Phone(_) = resumed { SuspendDevice } else { SuspendGrant };
            causes
                .iter()
                .for_each(|it| alike.entry((kind, it.clone())).or_default().extend(resumed.ids(state)));
        }
        alike.into_iter().map(|((kind, cause), ids)| pb::Measure { cause, ..measure(kind, ids.into_iter()) })
    }
}
