//! What the operator orders about grants and devices, and what it knows of them.
//!
//! It has at most one open order for each device and edge, so that the history says which came first.

use std::collections::BTreeSet;

use postern_admin::{
    Action, AddGrants, Cause, CommitState, GrantRow, GrantsAdded, ReleaseQuarantine, Request, Response,
    Restrict, Selection, Target, Validity,
};
use postern_history::{Event, Subjects};
use postern_wire::{RequestId, SigningKey};

use crate::clock::{MS, Micros, SECOND, true_time, unix};
use crate::trace;
use crate::world::World;
use crate::world::hosts::HostId;

/// Longer than any run.
pub(crate) const LONG: Micros = 100_000 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Device(HostId),
    /// An index into the roster's edges.
    Edge(usize),
}

#[derive(Clone, Copy)]
pub(crate) struct Edge {
    pub(crate) from: HostId,
    pub(crate) to: HostId,
    /// 0 until it is first granted.
    pub(crate) until: Micros,
}

pub(crate) struct Roster {
    pub(crate) root: SigningKey,
    /// The highest epoch that the root key has certified, which the commands note in its `.epoch` file.
    pub(crate) certified: u32,
    pub(crate) edges: Vec<Edge>,
    /// These two hold from the asking on.
    pub(crate) revoked: BTreeSet<Subject>,
    pub(crate) suspended: BTreeSet<Subject>,
    busy: BTreeSet<Subject>,
    /// Also those edges that have been granted again.
    pub(crate) ever_revoked: BTreeSet<Subject>,
}

impl Roster {
    pub(crate) fn new(root: SigningKey) -> Self {
        let (edges, revoked, suspended, busy) = Default::default();
        Self { root, certified: 1, edges, revoked, suspended, busy, ever_revoked: BTreeSet::new() }
    }

    pub(crate) fn is_revoked(&self, device: HostId) -> bool {
        self.revoked.contains(&Subject::Device(device))
    }

    /// Whether the edge is granted, and neither it nor either end revoked or about to change.
    pub(crate) fn is_open(&self, from: HostId, to: HostId) -> bool {
        let index = self.edges.iter().position(|edge| (edge.from, edge.to) == (from, to) && edge.until > 0);
        index.map(Subject::Edge).is_some_and(|edge| self.is_free(edge) && !self.revoked.contains(&edge))
    }

    /// Keeps other orders away from the subject, if it [is free](Self::is_free).
    pub(crate) fn reserve(&mut self, subject: Subject) -> bool {
        self.is_free(subject) && self.busy.insert(subject)
    }

    pub(crate) fn free(&mut self, subject: Subject) {
        self.busy.remove(&subject);
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.busy.is_empty()
    }

    /// The edges between devices in good standing on which no order is open.
    pub(crate) fn free_edges(&self) -> Vec<usize> {
        (0..self.edges.len()).filter(|&edge| self.is_free(Subject::Edge(edge))).collect()
    }

    /// Whether an order for it would overlap with none that is open, and could change something.
    pub(crate) fn is_free(&self, subject: Subject) -> bool {
        let touches = |edge: usize, device| [self.edges[edge].from, self.edges[edge].to].contains(&device);
        let concerns = |other: &Subject| match (subject, *other) {
            (Subject::Device(device), Subject::Edge(edge))
            | (Subject::Edge(edge), Subject::Device(device)) => touches(edge, device),
            _ => subject == *other,
        };
        let mut revoked_devices = self.revoked.iter().filter(|it| matches!(it, Subject::Device(_)));
        !self.busy.iter().any(concerns) && !revoked_devices.any(concerns)
    }
}

impl World {
    pub(crate) fn grant_span(&mut self) -> Micros {
        if self.dice.percent(self.mix.short_grants) {
            self.dice.spread(3 * SECOND..40 * SECOND)
        } else {
            LONG
        }
    }

    /// Grants, renews or grants again.
    pub(crate) fn grant(&mut self, index: usize, span: Micros) {
        let (subject, edge, asked_at) = (Subject::Edge(index), self.roster.edges[index], unix(self.now()));
        let regrant = self.roster.revoked.contains(&subject);
        let [from, to] = [edge.from, edge.to].map(|device| self.name(device));
        let validity = Validity::ForMs(span / MS);
        let rows = vec![GrantRow { line: 0, from: from.clone(), to: to.clone(), validity }];
        self.roster.busy.insert(subject);
        self.see_granted(
            [edge.from, edge.to],
            AddGrants { rows, regrant, ..AddGrants::default() },
            move |world, added| {
                let expires_at =
                    added.changes.first().map_or(added.at.0 * MS + span, |change| change.expires_at.0 * MS);
                let at = unix(world.now());
                world.observer.record(Event::Granted { asked_at, at, edges: vec![[from, to]], expires_at });
                world.roster.edges[index].until = expires_at.saturating_sub(unix(0)).max(1);
                world.roster.revoked.remove(&subject);
                world.roster.busy.remove(&subject);
            },
        );
    }

    /// The authority passes over a file's row that would undo a leaving, and asks for the grant by hand. So does one that
    /// is restored, and does not know why an edge is held. It also passes over a row that a leaving has overtaken.
    fn see_granted(
        &mut self,
        ends: [HostId; 2],
        order: AddGrants,
        then: impl FnOnce(&mut Self, GrantsAdded) + 'static,
    ) {
        self.demand(Request::AddGrants(order.clone()), move |world, response| {
            let Response::GrantsAdded(added) = response else {
                unreachable!("{response:?} answered a grant")
            };
            if added.skipped.iter().any(|row| row.cause == Cause::Overtaken)
                && (world.trouble.has_restored_authority || world.mission.may_have_parted(ends))
            {
                trace::count("grant repeated, since a leaving had overtaken it");
                return world.see_granted(ends, order, then);
            }
            let is_advised =
                !order.is_by_hand && added.skipped.iter().any(|row| row.cause == Cause::NeedsGrantByHand);
            if !(is_advised && (world.trouble.has_restored_authority || world.mission.may_have_parted(ends)))
            {
                return then(world, added);
            }
            trace::count("edge granted by hand after a leaving or a restore");
            world.see_granted(ends, AddGrants { is_by_hand: true, ..order }, then);
        });
    }

    /// Revokes, suspends or resumes, and calls `then` when that is committed.
    pub(crate) fn restrict(
        &mut self,
        action: Action,
        subject: Subject,
        then: impl FnOnce(&mut Self) + 'static,
    ) {
        let order = self.order(action, subject, then);
        self.see_through(order);
    }

    pub(crate) fn see_through(&mut self, order: Order) {
        self.see_committed(order.request, None, order.committed);
    }

    /// It counts as asked for from now on.
    pub(crate) fn order(
        &mut self,
        action: Action,
        subject: Subject,
        then: impl FnOnce(&mut Self) + 'static,
    ) -> Order {
        let (mut subjects, at) = (Subjects { devices: Vec::new(), edges: Vec::new() }, unix(self.now()));
        let target = match subject {
            Subject::Device(device) => {
                subjects.devices.push(self.name(device));
                Target::Device { line: 0, name: self.name(device) }
            }
            Subject::Edge(index) => {
                let [from, to] =
                    [self.roster.edges[index].from, self.roster.edges[index].to].map(|end| self.name(end));
                subjects.edges.push([from.clone(), to.clone()]);
                Target::Edge { line: 0, from, to }
            }
        };
        let roster = &mut self.roster;
        roster.busy.insert(subject);
        match action {
            Action::Revoke => {
                roster.revoked.insert(subject);
                roster.ever_revoked.insert(subject);
            }
            Action::Suspend => _ = roster.suspended.insert(subject),
            Action::Resume => _ = roster.suspended.remove(&subject),
        }
        self.observer.record(match action {
            Action::Revoke => Event::RevokeAsked { at, subjects: subjects.clone() },
            Action::Suspend => Event::SuspendAsked { at, subjects: subjects.clone() },
            Action::Resume => Event::ResumeAsked { at, subjects: subjects.clone() },
        });
        let request = Request::Restrict(Restrict {
            request: RequestId(self.dice.bytes()),
            action,
            selection: Selection { targets: vec![target], ..Selection::default() },
            reason: "simulated".into(),
            skip_unknown: false,
            preview: false,
            shown: None,
        });
        let named = subjects.clone();
        let committed = move |world: &mut Self, number, at| {
            world.observer.record(match action {
                Action::Revoke => Event::RevokeCommitted { at: unix(at), number, subjects },
                Action::Suspend => Event::SuspendCommitted { at: unix(at), subjects },
                Action::Resume => Event::ResumeCommitted { at: unix(at), subjects },
            });
            world.roster.busy.remove(&subject);
            then(world);
        };
        Order { request, subjects: named, committed: Box::new(committed) }
    }

    pub(crate) fn release_quarantine(&mut self, device: HostId, before: Micros) {
        let (devices, subject) = (vec![self.name(device)], Subject::Device(device));
        if !self.roster.busy.insert(subject) {
            return;
        }
        self.observer.record(Event::ReleaseAsked {
            at: unix(self.now()),
            devices: devices.clone(),
            before: unix(before),
        });
        let (request, before) = (RequestId(self.dice.bytes()), true_time(before));
        let order =
            ReleaseQuarantine { request, devices, before, reason: "simulated".into(), ..Default::default() };
        self.ask(Request::ReleaseQuarantine(order), move |world, _| _ = world.roster.busy.remove(&subject));
    }

    /// A restored authority may give a pending order's number to another. So once a number is seen
    /// committed, the request itself is repeated to learn whether that number is still its own.
    fn see_committed(&mut self, request: Request, seen: Option<(u64, Micros)>, then: Committed) {
        self.demand(request.clone(), move |world, response| {
            let Response::Restricted(restricted) = response else {
                unreachable!("{response:?} answered an order")
            };
            let Some(status) = restricted.revocation else {
                return world.fail("operator", format!("{request:?} got no number"));
            };
            if status.state == CommitState::Committed {
                // A resumption that a restored authority had to renumber lifts nothing, and must be asked for anew.
                if let Request::Restrict(order @ Restrict { action: Action::Resume, .. }) = &request
                    && restricted.already == 0
                {
                    let anew = Restrict { request: RequestId(world.dice.bytes()), ..order.clone() };
                    return world.see_committed(Request::Restrict(anew), None, then);
                }
                let at =
                    seen.filter(|(number, _)| *number == status.number).map_or(world.now(), |(_, at)| at);
                return then(world, status.number, at);
            }
            if !status.waiting_for.is_empty() && seen.is_none() {
                trace::count("order pending on a lease holder");
            }
            world.ask(
                Request::RevocationStatus { number: status.number, wait_ms: 3_000 },
                move |world, answer| {
                    let committed =
                        matches!(answer, Ok(Response::Revocation(it)) if it.state == CommitState::Committed);
                    world.see_committed(request, committed.then(|| (status.number, world.now())), then);
                },
            );
        });
    }
}

pub(crate) struct Order {
    pub(crate) request: Request,
    pub(crate) subjects: Subjects,
    committed: Committed,
}

/// Takes the order's number and the time at which the operator first heard that it was committed.
type Committed = Box<dyn FnOnce(&mut World, u64, Micros)>;
