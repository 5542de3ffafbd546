//! `--issued-by` closes all that an operator's key has touched, and puts nothing back. It cannot tell what was right
//! before, and the operator's roster, rules and grants can.

mod doubts;
pub(super) mod edges;
mod given_up;

use postern_admin::{Action, Error, Restrict, Selection};
use postern_wire::pb::PersonDossier;
use postern_wire::pb::author_dossier::Of;
use postern_wire::{Hash, RequestId, pb};

use super::missions::rearrange;
use super::missions::rule_parts::RuleParts;
use super::restrict::selection::{Selected, Subject};
use super::session::call::Call;
use super::session::check;
use super::session::job::Job;
use super::session::remainders::Concern;
use crate::proto::Proto;
use crate::state::released::zones;
use crate::state::{
    Act, Change, DeviceIndex, GrantIndex, Rearrangement, Releases, Resumptions, State, Suspects, Undoing,
    Verb,
};
use edges::TouchedEdges;

/// All of it but the devices. It is empty unless the selection names a key.
pub(super) struct Touched {
    pub edges: TouchedEdges,
    undoing: Undoing,
    releases: Releases,
    resumptions: Resumptions,
    /// The devices whose ids the key has given. A leaver's phone with a member's id would come in with the next roster.
    ids: Vec<String>,
    /// The devices that the key has marked as servers. No roster would take a leaver's phone out with that mark.
    servers: Vec<String>,
    pub doubts: Vec<String>,
}

impl Touched {
    /// `selected` are the devices and the grants that the request names besides.
    pub(super) fn of(
        call: &Call,
        selection: &Selection,
        action: Action,
        edges: TouchedEdges,
        selected: [&[Subject]; 2],
    ) -> Self {
        let (state, suspects) = (call.state(), Suspects::of(call.state(), selection));
        let selected = selected.into_iter().flatten().map(|it| it.0);
        let authors = (action == Action::Revoke && selection.issued_by.is_some()).then(|| state.authors());
        let ids = authors.into_iter().flatten().filter_map(|(of, issue)| match of {
            Of::Device(name) if suspects.include(&issue) => Some(state.people.of(name)?.device.clone()),
            _ => None,
        });
        let cuts_off = action != Action::Resume && selection.issued_by.is_some();
        let marked =
            cuts_off.then(|| state.servers()).into_iter().flatten().filter(|it| suspects.include(&it.1));
        let mut servers = Vec::from_iter(marked.map(|(name, _)| name.to_owned()));
        let mut doubts = if cuts_off { doubts::of(state, &suspects) } else { Vec::new() };
        if action == Action::Suspend {
            doubts.extend(servers.drain(..).map(|name| doubts::of_server(&name)));
        }
        Self {
            edges,
            servers,
            doubts,
            undoing: Undoing::of(state, &suspects, action),
            releases: Releases::of(state, &suspects, action),
            resumptions: Resumptions::of(
                state,
                &suspects,
                action,
                selected,
                given_up::spared(state, &suspects),
            ),
            ids: ids.collect(),
        }
    }

    /// One line for each act, other than on edges.
    pub(super) fn describe(&self, call: &Call) -> Vec<String> {
        let mut lines = self.undoing.describe(call.state());
        lines.extend(self.ids.iter().map(|name| format!("{name} has no id")));
        lines.extend(self.servers.iter().map(|name| format!("{name} is no server")));
        lines.extend(self.resumptions.describe(call.state()).chain(self.releases.describe(call.state())));
        lines
    }

    pub(super) fn missions_are_as_wanted(&self, state: &State) -> bool {
        self.undoing.is_done(state)
    }

    pub(super) fn rearrangement(&self, call: &Call) -> Rearrangement {
        self.undoing.rearrangement(call.state(), call.issue(), call.time().early)
    }

    /// Those that the key has lifted.
    pub(super) fn suspensions(&self, state: &State) -> impl Iterator<Item = pb::Measure> {
        self.resumptions.suspensions(state)
    }

    pub(super) fn has_releases(&self, state: &State) -> bool {
        self.releases.describe(state).next().is_some()
    }

    pub(super) fn changes_missions(&self) -> bool {
        !self.undoing.is_empty()
    }
}

/// Logs a restriction. The first part has all that is not an edge or a membership, so that no device waits for those.
pub(super) struct Restricting {
    /// Only the last part bears it, so a repeat is taken for done only if all is.
    request: RequestId,
    action: Action,
    selection: Selection,
    /// For the audit trail.
    subject: String,
    reason: String,
    measures: Vec<pb::Measure>,
    ids: Vec<String>,
    servers: Vec<String>,
    zone_authors: Vec<Proto<pb::AuthorDossier>>,
    edges: Vec<GrantIndex>,
    missions: RuleParts,
    /// Those that a resumption gives grants to.
    pub regranted: Vec<DeviceIndex>,
}

impl Restricting {
    pub(super) fn new(
        call: &mut Call,
        Restrict { request, action, selection, reason, .. }: Restrict,
        subject: String,
        mut measures: Vec<pb::Measure>,
        Touched { edges, undoing, releases, resumptions, ids, servers, .. }: Touched,
    ) -> Self {
        let state = call.state();
        measures.extend(resumptions.suspensions(state).chain(releases.withdrawals()));
        let mut change = undoing.rearrangement(state, call.issue(), call.time().early);
        change.reviewed.extend(edges.unfinished);
        let regranted =
            change.devices(&state.directory).into_iter().filter(|_| action == Action::Resume).collect();
        if action != Action::Resume && selection.issued_by.is_some() {
            call.reign.lanes.last_key_cut_off = call.serial();
            call.keep_out(undoing.memberships(state));
        }
        let suspects = Suspects::of(state, &selection);
        let mut zone_authors = match action == Action::Suspend && selection.issued_by.is_some() {
            true => zones::cards(state, |it| suspects.include(it)),
            false => Vec::new(),
        };
        zone_authors.extend(undoing.untraced.iter().map(|it| zones::card(state, *it, Act::UNTRACED)));
        let missions = RuleParts::new(call, change);
        Self {
            request,
            action,
            selection,
            subject,
            reason,
            measures,
            ids,
            servers,
            zone_authors,
            edges: edges.all,
            missions,
            regranted,
        }
    }
}

/// The revocations that a request has made before its last, in all its attempts.
pub(super) fn earlier_parts(state: &State, request: RequestId) -> Vec<u64> {
    let ids = (0..=count_parts(state, request)).flat_map(|part| ids_of_part(request, part));
    ids.filter_map(|it| state.revocations.number_of(it)).collect()
}

/// For its withdrawals, and for the rest. They follow from the request's, so that a repeat can tell their numbers.
fn ids_of_part(request: RequestId, part: usize) -> [RequestId; 2] {
    [0, 1].map(|half| RequestId(Hash::of(&[&request.0, &(part as u64).to_be_bytes(), &[half]]).first_half()))
}

fn count_parts(state: &State, request: RequestId) -> usize {
    (0..).take_while(|part| state.revocations.number_of(ids_of_part(request, *part)[1]).is_some()).count()
}

pub(super) fn verb(action: Action) -> Verb {
    match action {
        Action::Revoke => Verb::Revoke,
        Action::Suspend => Verb::Suspend,
        Action::Resume => Verb::Resume,
    }
}

impl Job for Restricting {
    fn action(&self) -> &'static str {
        verb(self.action).words()
    }

    fn left(&self) -> usize {
        self.edges.len() + self.missions.left()
    }

    fn remainders(&self) -> Option<Concern> {
        self.selection.issued_by.as_ref().map(|_| Concern::Any)
    }

    fn next_part(&mut self, call: &mut Call) -> Result<Vec<Change>, Error> {
        let (state, now, mut changes) = (call.state(), call.time().early, Vec::new());
        if self.action == Action::Resume && call.reign.lanes.last_key_cut_off > call.serial() {
            return Err(check::refused(
                "another `--issued-by` has overtaken this, so at most a part is resumed",
            ));
        }
        call.so_far.lane.iter_mut().for_each(|place| place.is_regrouping = true);
        let (edges, missions) = (
            self.edges
                .split_off(self.edges.len().saturating_sub(call.state().directory.remainders.cost_a_part())),
            self.missions.next_part(call),
        );
        let [other, own] = ids_of_part(self.request, count_parts(state, self.request));
        let (request, reason) = (if self.left() == 0 { self.request } else { own }, &self.reason);
        let (mut measures, has_missions) = (std::mem::take(&mut self.measures), !missions.is_empty());
        if !self.zone_authors.is_empty() {
            changes.push(Change::SetAuthors(std::mem::take(&mut self.zone_authors)));
        }
        if !self.ids.is_empty() {
            changes.push(
                call.line(Verb::DeviceIdentify, check::count(self.ids.len(), "id")).because(reason).into(),
            );
            let people =
                self.ids.drain(..).map(|device| Proto(PersonDossier { device, ..Default::default() }));
            changes.push(Change::Identify { people: people.collect(), overrules: true, issue: call.issue() });
        }
        if !self.servers.is_empty() {
            changes.push(call.line(Verb::UnmarkServer, self.servers.join(", ")).because(reason).into());
            changes.push(Change::MarkServers(std::mem::take(&mut self.servers), None));
        }
        if self.action != Action::Revoke {
            let edges = Selected::of_grants(edges.into_iter().collect());
            self.regranted.extend(edges.senders(state).into_iter().filter(|_| self.action == Action::Resume));
            measures.push(edges::by_key(state, &self.selection, self.action, &edges));
        } else if !edges.is_empty() {
            let (subject, cuts) =
                (check::count(edges.len(), "edge"), edges.into_iter().map(edges::withdrawal).collect());
            // The missions' revocation must find these terms gone, so it cannot be the same.
            if has_missions {
                changes.push(Change::SyncGrants {
                    cuts,
                    order: call.bare_order(other, Vec::new(), reason),
                    now,
                });
                changes.push(call.audit_of_revocation(other, Verb::Withdraw, subject, reason));
            } else {
                changes.push(Change::SyncGrants {
                    cuts,
                    order: call.bare_order(request, std::mem::take(&mut measures), reason),
                    now,
                });
            }
        }
        if has_missions {
            changes.push(rearrange::with_order(
                call,
                missions,
                request,
                std::mem::take(&mut measures),
                reason,
            ));
        }
        // After either of those, this only gives the request a number if relays had nothing to be told.
        changes.extend(call.order(
            request,
            measures,
            verb(self.action),
            self.subject.clone(),
            reason.clone(),
        ));
        Ok(changes)
    }
}
