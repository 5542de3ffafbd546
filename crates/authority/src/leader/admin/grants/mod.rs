//! Granting, renewing and syncing edges.

pub(super) mod overtaken;
pub(super) mod renew;
pub(super) mod reopening;

use std::collections::btree_map::IntoValues;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::Flatten;
use std::time::Duration;

use postern_admin::limits::{GRANT_VALIDITY_MAX, ROWS_MAX};
use postern_admin::{
    AddGrants, ChangeKind, EdgesChanged, Error, ErrorKind, GrantChange, GrantRow, GrantsAdded, MissionGrant,
    Response, Role, Validity,
};
use postern_wire::pb::MeasureKind;
use postern_wire::{Hash, IdMap, Partition, RequestId, Time};

use super::quarantine::needs_renewals;
use super::restrict::selection::{check_as_shown, check_subject_count};
use super::roster::unusual::{self, Allowance, Effects};
use super::session::call::{Call, Outcome, Step, done, in_steps, repeat, when};
use super::session::check::{self, Faults};
use super::session::custodians::{Mail, ask_custodians, waiting_on};
use super::session::import::{BATCH_ROWS, import};
use crate::leader::lanes::Lane;
use crate::state::{Change, Cut, DeviceIndex, Edge, GrantIndex, Loss, NewGrant, Rows, State, Verb};
use overtaken::Planned;
use reopening::{Manner, Reopening};

/// A few milliseconds of look-ups.
const ROWS_A_STEP: usize = 8_192;
/// Their devices and grants fit the processor's cache.
const SENDERS_A_GROUP: DeviceIndex = 256;

#[derive(Clone)]
struct Row {
    line: u64,
    sender: DeviceIndex,
    recipient: DeviceIndex,
    validity: Validity,
}

/// The rows of one request, with their names looked up as their frames come.
#[derive(Default)]
pub(super) struct GrantRows {
    count: usize,
    /// The first step's worth in the file's order, and the rest by their senders. In any other order, each row of a long
    /// file would miss the processor's cache dozens of times on its way through the plan, the log and the feeds.
    groups: BTreeMap<Option<DeviceIndex>, Vec<Row>>,
    devices: IdMap<String, DeviceIndex>,
    faults: Faults,
}

impl GrantRows {
    pub(super) fn extend(&mut self, call: &Call, rows: Vec<GrantRow>) {
        for GrantRow { line, from, to, validity } in rows {
            match self
                .device(call.state(), from)
                .and_then(|sender| Ok((sender, self.device(call.state(), to)?)))
            {
                Ok((sender, recipient)) => self.push(Row { line, sender, recipient, validity }),
                Err(error) => {
                    self.count += 1;
                    self.faults.add(line, error)
                }
            }
        }
    }

    fn device(&mut self, state: &State, name: String) -> Result<DeviceIndex, Error> {
        if let Some(known) = self.devices.get(&name) {
            return Ok(*known);
        }
        check::device(state, &name).inspect(|device| _ = self.devices.insert(name, *device))
    }

    fn push(&mut self, row: Row) {
        self.count += 1;
        if self.count <= ROWS_MAX {
            let group = (self.count > ROWS_A_STEP).then_some(row.sender / SENDERS_A_GROUP);
            self.groups.entry(group).or_default().push(row);
        }
    }

    fn add_mission(
        &mut self,
        state: &State,
        MissionGrant { mission, validity }: MissionGrant,
    ) -> Result<(), Error> {
        check::not_filled(state, &mission, "grant its members' edges by name, or in their own missions")?;
        let members = &state.directory.missions().members(check::mission(state, &mission)?).all;
        let is_live = |device: &&DeviceIndex| !state.directory.devices()[**device].restriction.is_revoked();
        let members: Vec<_> = members.iter().filter(is_live).copied().collect();
        check::row_count(self.count + members.len() * members.len().saturating_sub(1))?;
        for &sender in &members {
            let others = members.iter().filter(|other| **other != sender);
            others.for_each(|&recipient| self.push(Row { line: 0, sender, recipient, validity }));
        }
        Ok(())
    }
}

/// What the rows say of one edge.
#[derive(Clone, Copy)]
struct Listed {
    until: Time,
    /// A grant that ends no later than this agrees with them. A length counts from a time that has two bounds.
    at_most: Time,
    counted_as: Option<ChangeKind>,
}

/// Works out what a request would change.
#[derive(Default)]
struct Plan {
    rows: Flatten<IntoValues<Option<DeviceIndex>, Vec<Row>>>,
    rows_left: usize,
    faults: Faults,
    manner: Manner,
    ended_max: Option<usize>,
    shown: Option<Hash>,
    sync: Option<RequestId>,
    dry_run: bool,
    /// Its first try has counted the lengths, so a term that still runs stays as it is.
    is_answered: bool,
    /// By their edge keys.
    listed: BTreeMap<(DeviceIndex, DeviceIndex), Listed>,
    /// The late bound on the time at `added.at`.
    latest_start: Time,
    new: Vec<Planned>,
    /// The last revocation that closed an edge which is now granted again.
    last_reopened: u64,
    /// Those of the recipients, of unchanged edges too: an earlier attempt may still be pending.
    partitions: BTreeSet<Partition>,
    /// For a sync: the next grant to look for among the listed edges.
    scanned: GrantIndex,
    cuts: Vec<Cut>,
    /// Unless it is a sync: the withdrawn edges that it grants again.
    regranted: BTreeSet<GrantIndex>,
    withdrawn: BTreeSet<GrantIndex>,
    reopening: Reopening,
    withdrawals: Vec<GrantChange>,
    added: GrantsAdded,
    /// Of a sync that has overtaken a change of members: what it begins again with, once it has made its cuts.
    again: Option<Box<(GrantRows, AddGrants)>>,
    /// What it had taken away by then.
    ahead: Option<GrantsAdded>,
}

pub(super) fn add(call: &mut Call, mut rows: GrantRows, mut add: AddGrants) -> Outcome {
    rows.extend(call, std::mem::take(&mut add.rows));
    plan(call, rows, add, None)
}

fn plan(call: &mut Call, mut rows: GrantRows, add: AddGrants, ahead: Option<GrantsAdded>) -> Outcome {
    let copy = || GrantRows { count: rows.count, groups: rows.groups.clone(), ..Default::default() };
    let again = call.is_ahead().then(|| Box::new((copy(), add.clone())));
    let AddGrants { mission, regrant, is_by_hand, sync, ended_max, dry_run, shown, .. } = add;
    check::row_count(rows.count)?;
    sync.map_or(Ok(()), check::request_id)?;
    if let Some(mission) = mission {
        expiry(mission.validity, call.validity_start())?;
        rows.add_mission(call.state(), mission)?;
    }
    if sync.is_some() && rows.count == 0 {
        return Err(check::bad_input("no grant is listed, so a sync would withdraw every edge"));
    }
    let added = GrantsAdded { at: call.validity_start(), ..Default::default() };
    let may_revoke = call.state().operators.all[call.operator].role.covers(Role::Revoker);
    let mut plan = Plan {
        rows: rows.groups.into_values().flatten(),
        rows_left: rows.count,
        faults: rows.faults,
        manner: Manner { regrant, may_revoke, is_by_hand, is_sync: sync.is_some() },
        ended_max,
        shown,
        sync,
        dry_run,
        is_answered: call.is_answered(),
        added,
        again,
        ahead,
        latest_start: call.time().late,
        ..Default::default()
    };
    repeat(move |call| {
        if plan.advance(call.state()) {
            let plan = std::mem::take(&mut plan);
            let start = call.turn.now + plan.regrant_wait(call);
            return when(move |call| call.has_reached(start), |call| plan.review(call));
        }
        call.go_on();
        Ok(Step::Wait)
    })
}

/// Waits for the sync's own lane. Any further cuts are another revocation.
fn begin_again(call: &mut Call, (rows, add): (GrantRows, AddGrants), mut ahead: GrantsAdded) -> Outcome {
    ahead.revocation = add.sync.and_then(|it| call.state().revocations.number_of(it));
    let sync = add.sync.map(|it| RequestId(Hash::of(&[&it.0]).first_half()));
    call.leave_lane();
    Call::enter_lane(Lane::GrantSync, move |call| plan(call, rows, AddGrants { sync, ..add }, Some(ahead)))
}

fn add_cuts(added: &mut GrantsAdded, mut ahead: GrantsAdded) {
    let sum =
        |own: Option<u64>, earlier: Option<u64>| Some(earlier? + if added.withdrawn > 0 { own? } else { 0 });
    (added.waiting, added.waiting_files) =
        (sum(added.waiting, ahead.waiting), sum(added.waiting_files, ahead.waiting_files));
    added.withdrawn += ahead.withdrawn;
    added.shortened += ahead.shortened;
    added.unchanged = added.unchanged.min(ahead.unchanged);
    added.revocation = ahead.revocation;
    ahead.changes.retain(|it| matches!(it.change, ChangeKind::Withdrawn | ChangeKind::Shortened));
    added.changes.splice(..0, ahead.changes);
}

pub(super) fn expiry(validity: Validity, now: Time) -> Result<Time, Error> {
    let millis = match validity {
        Validity::ForMs(millis) => millis,
        Validity::Until(end) => end.0.saturating_sub(now.0),
    };
    Ok(now + check::validity(millis, GRANT_VALIDITY_MAX)?)
}

fn describe(
    state: &State,
    ends: (DeviceIndex, DeviceIndex),
    change: ChangeKind,
    expires_at: Time,
) -> GrantChange {
    let name = |device| state.directory.devices()[device].name.to_string();
    GrantChange { from: name(ends.0), to: name(ends.1), change, expires_at }
}

/// An earlier attempt may have made any of these. Commits go in order, so the last speaks for all.
fn revocation_to_await(state: &State, reopenings: [RequestId; 2], sync: Option<RequestId>) -> Option<u64> {
    let revocations = &state.revocations;
    let reopening = reopenings.into_iter().filter_map(|request| revocations.number_of(request)).max();
    let withdrawal = sync
        .and_then(|request| revocations.number_of(request).or_else(|| revocations.pending_rearrangement()));
    withdrawal.max(reopening.or_else(|| revocations.last_pending(&[MeasureKind::ReopenGrant])))
}

impl Plan {
    /// Returns whether it is complete.
    fn advance(&mut self, state: &State) -> bool {
        for _ in 0..ROWS_A_STEP {
            if let Some(mut row) = self.rows.next() {
                self.rows_left -= 1;
                // A name may have had a new phone since its row came.
                let devices = state.directory.devices();
                (row.sender, row.recipient) = (devices.holder(row.sender), devices.holder(row.recipient));
                let leaving = self.manner.check_nobody_has_left(state, (row.sender, row.recipient));
                if leaving.is_err() {
                    // The row is passed over, but its edge is not left out.
                    self.list(state, &row, None);
                }
                let may_skip = self.sync.is_some() || (leaving.is_err() && !self.manner.is_by_hand);
                match leaving.and_then(|()| self.take(state, &row)) {
                    // What is closed stays closed, and must not keep the rest from being renewed or withdrawn.
                    Err(error) if error.kind == ErrorKind::Refused && may_skip => {
                        self.added.skipped_count += 1;
                        check::push_listed(&mut self.added.skipped, || error.in_row(row.line));
                    }
                    outcome => outcome.unwrap_or_else(|error| self.faults.add(row.line, error)),
                }
            } else if self.sync.is_some() && (self.scanned as usize) < state.directory.grants().len() {
                self.scan(state);
            } else {
                return true;
            }
        }
        false
    }

    /// Returns whether it is its edge's first row.
    fn list(&mut self, state: &State, row: &Row, counted_as: Option<ChangeKind>) -> bool {
        let [until, at_most] = [self.added.at, self.latest_start].map(|start| match row.validity {
            Validity::ForMs(millis) => Time(start.0.saturating_add(millis)),
            Validity::Until(end) => end,
        });
        let (key, count) = (state.directory.edges().edge_key(row.sender, row.recipient), self.listed.len());
        let listed = self.listed.entry(key).or_insert(Listed { until, at_most, counted_as });
        (listed.until, listed.at_most) = (listed.until.max(until), listed.at_most.max(at_most));
        self.listed.len() > count
    }

    fn take(&mut self, state: &State, row: &Row) -> Result<(), Error> {
        let (directory, ends) = (&state.directory, (row.sender, row.recipient));
        let (from, to) = (&directory.devices()[row.sender], &directory.devices()[row.recipient]);
        if row.sender == row.recipient {
            return Err(check::bad_input(format!(
                "device {:?} cannot be granted an edge to itself",
                from.name
            )));
        }
        self.partitions.insert(to.partition);
        if self.sync.is_some() && matches!(row.validity, Validity::Until(end) if end <= self.added.at) {
            return Err(check::refused("its end has passed, so it permits nothing"));
        }
        let not_after = expiry(row.validity, self.added.at)?;
        if let Some(revoked) = [from, to].into_iter().find(|device| device.restriction.is_revoked()) {
            // A sync lists such an edge to keep it for the next phone, or to bring it back for that.
            let latest = directory.edges().waiting_for_phone(row.sender, row.recipient);
            let latest = latest
                .filter(|_| self.sync.is_some())
                .ok_or_else(|| check::refused(format!("device {:?} is revoked", revoked.name)))?;
            if !needs_renewals(state, latest) && !directory.edges().has_stopped(latest, self.added.at) {
                self.list(state, row, Some(ChangeKind::Unchanged));
                self.added.unchanged += 1;
                return Ok(());
            }
        }
        let edge = directory.edges().edge_of_names(row.sender, row.recipient);
        let is_counted = self.is_answered && matches!(row.validity, Validity::ForMs(_));
        let (change, overrules, expires_at) = match edge {
            Edge::Ungranted => (ChangeKind::Granted, 0, not_after),
            Edge::Granted(known) | Edge::Held(known)
                if directory.edges().is_held(&directory.grants()[known]) =>
            {
                self.reopening.add(state, known, self.manner)?;
                let is_withdrawn = directory.holds().is_withdrawn(directory.grants()[known].id);
                self.regranted.extend((is_withdrawn && self.sync.is_none()).then_some(known));
                let is_kept = self.sync.is_none() && !is_withdrawn;
                let kept = if is_kept { directory.grants().explicit_until(known) } else { Time(0) };
                (ChangeKind::Regranted, 0, not_after.max(kept))
            }
            Edge::Granted(known) | Edge::Held(known) => match directory.grants().explicit_until(known) {
                present if present >= not_after => (ChangeKind::Unchanged, 0, present),
                present if is_counted && present > self.latest_start => (ChangeKind::Unchanged, 0, present),
                _ => (ChangeKind::Renewed, 0, not_after),
            },
            Edge::Barred(_) => {
                let edge = format!("the edge from {:?} to {:?}", from.name, to.name);
                return Err(check::refused(format!("{edge} was suspended when it ended; resume it first")));
            }
            Edge::Revoked(number) => {
                self.manner.check_regrant(state, ends, &format!("revoked (number {number})"))?;
                (ChangeKind::Regranted, number, not_after)
            }
        };
        let ended = || {
            directory.edges().ended_by(&directory.grants()[directory.edges().latest_grant(ends.0, ends.1)?])
        };
        let reopened = if edge == Edge::Ungranted { ended().unwrap_or(0) } else { overrules };
        self.last_reopened = self.last_reopened.max(reopened);
        let is_first = self.list(state, row, Some(change));
        if change != ChangeKind::Unchanged {
            let new = NewGrant { sender: row.sender, recipient: row.recipient, not_after, overrules };
            self.new.push(Planned { new, line: row.line, counted_as: is_first.then_some(change) });
        }
        let added = &mut self.added;
        if let Edge::Granted(known) | Edge::Held(known) = edge {
            added.suspended += usize::from(is_first && directory.grants()[known].restriction.is_suspended());
        }
        let change = if is_first { change } else { ChangeKind::Unchanged };
        *match change {
            ChangeKind::Granted => &mut added.granted,
            ChangeKind::Renewed => &mut added.renewed,
            ChangeKind::Regranted => &mut added.regranted,
            ChangeKind::Unchanged | ChangeKind::Withdrawn | ChangeKind::Shortened => &mut added.unchanged,
        } += 1;
        // In a long file the rows that change nothing would crowd out those that do.
        if change != ChangeKind::Unchanged
            || (self.sync.is_none() && self.listed.len() == 1 && self.rows_left == 0)
        {
            check::push_listed(&mut added.changes, || describe(state, ends, change, expires_at));
        }
        Ok(())
    }

    /// The edges of revoked phones count too, or a replacement would bring back what the file left out.
    fn scan(&mut self, state: &State) {
        let (directory, index) = (&state.directory, self.scanned);
        self.scanned += 1;
        let grant = &directory.grants()[index];
        let ends = (grant.sender, grant.recipient);
        let listed = self.listed.get(&directory.edges().edge_key(grant.sender, grant.recipient));
        if listed.is_some_and(|it| directory.grants().explicit_until(index) <= it.at_most) {
            return;
        }
        // A rule may not permit it just now only because one end has moved, and the other has yet to.
        if self.again.is_some() && !directory.grants().has_explicit_term(index, self.added.at) {
            return;
        }
        let cut = Cut { grant: index, until: listed.map(|it| it.until), only_if_withdrawn: false };
        let counted_as = listed.and_then(|it| it.counted_as);
        let (change, expires_at) = match directory.loss(cut, self.added.at) {
            Some(Loss::Withdrawal) => {
                self.withdrawn.extend(directory.edges().grants_in_force(index));
                self.added.withdrawn += 1;
                (ChangeKind::Withdrawn, grant.not_after)
            }
            // Its row tells of the new end already.
            Some(Loss::Shortening(_)) if counted_as == Some(ChangeKind::Regranted) => {
                return self.cuts.push(cut);
            }
            Some(Loss::Shortening(until)) => {
                let was_counted = counted_as == Some(ChangeKind::Unchanged);
                self.added.unchanged = self.added.unchanged.saturating_sub(usize::from(was_counted));
                self.added.shortened += 1;
                (ChangeKind::Shortened, until.max(self.added.at))
            }
            None => return,
        };
        self.cuts.push(cut);
        let list =
            if change == ChangeKind::Withdrawn { &mut self.withdrawals } else { &mut self.added.changes };
        check::push_listed(list, || describe(state, ends, change, expires_at));
    }

    fn regrant_wait(&self, call: &Call) -> Duration {
        if self.dry_run { Duration::ZERO } else { call.wait_for_senders(self.last_reopened) }
    }

    /// Counts what waits on the edges that would be withdrawn, and refuses a sync that would withdraw unusually much.
    fn review(mut self, call: &mut Call) -> Outcome {
        std::mem::take(&mut self.faults).into_result()?;
        check_subject_count(self.withdrawn.len() + 2 * (self.cuts.len() - self.added.withdrawn))?;
        let directory = &call.state().directory;
        let granted =
            self.new.iter().filter_map(|it| directory.edges().latest_grant(it.new.sender, it.new.recipient));
        super::held_up::lists::check_list_undoes_nothing(call, &[], granted)?;
        call.so_far
            .losses
            .iter_mut()
            .for_each(|it| it.add_edges(directory, self.cuts.iter().map(|cut| cut.grant)));
        if self.withdrawn.is_empty() {
            return self.carry_out(call);
        }
        let withdrawn = Vec::from_iter(self.withdrawn.iter().copied());
        ask_custodians(call, &withdrawn.clone(), move |call, answers| {
            Mail { bundles: self.added.waiting, files: self.added.waiting_files } =
                waiting_on(call.state(), &withdrawn, answers).into_iter().sum();
            let edges = &EdgesChanged {
                ended: self.added.withdrawn,
                waiting_files: self.added.waiting_files,
                waiting: self.added.waiting,
                ..Default::default()
            };
            let population = call.state().directory.devices().unrevoked();
            let effects = Effects {
                unproven_movers: 0,
                doubtful_missions: Default::default(),
                slip: None,
                population,
                leavers: 0,
                returning: 0,
                regroupings: &[],
                edges,
                ended_announcements: Default::default(),
            };
            self.added.objection =
                unusual::objection(call, &effects, Allowance { leavers: None, ended: self.ended_max });
            match self.added.objection.as_ref().filter(|_| !self.dry_run) {
                Some(objection) => Err(unusual::refusal(objection)),
                None => self.carry_out(call),
            }
        })
    }

    fn carry_out(self, call: &mut Call) -> Outcome {
        let Self {
            sync, manner, new, partitions, cuts, withdrawn, withdrawals, reopening, mut added, ..
        } = self;
        let withdrawn = withdrawn.into_iter().flat_map(|grant| call.state().directory.grants()[grant].id.0);
        added.fingerprint = Hash::of(&[&Vec::from_iter(withdrawn)]);
        let mut changes = match (&new[..], added.changes.first()) {
            _ if self.again.is_some() => Vec::new(),
            ([], _) => Vec::new(),
            ([_], Some(only)) => vec![call.audit(Verb::GrantAdd, format!("{} to {}", only.from, only.to))],
            (all, _) => vec![call.audit(Verb::GrantImport, check::count(all.len(), "edge"))],
        };
        added.changes.splice(..0, withdrawals);
        if self.dry_run {
            return done(Response::GrantsAdded(added));
        }
        if let Some(request) = sync.filter(|_| !cuts.is_empty()) {
            check_as_shown(self.shown.filter(|_| added.withdrawn > 0), added.fingerprint)?;
            if call.state().revocations.number_of(request).is_some() {
                return Err(check::refused("edges have been granted since this sync was done; sync again"));
            }
            let reason =
                if added.withdrawn > 0 { "no longer listed" } else { "no longer listed for so long" };
            let (subject, order) =
                (check::count(cuts.len(), "edge"), call.bare_order(request, Vec::new(), reason));
            changes.push(Change::SyncGrants { cuts, order, now: call.time().early });
            changes.push(call.audit_of_revocation(request, Verb::GrantSync, subject, reason));
        }
        if let Some(ahead) = self.ahead {
            add_cuts(&mut added, ahead);
        }
        call.tell_plan(|| Response::GrantsAdded(added.clone()));
        if let Some(again) = self.again {
            return call.log(changes, move |call| begin_again(call, *again, added));
        }
        let directory = &call.state().directory;
        let cut = |grant: GrantIndex| {
            let key = directory
                .edges()
                .edge_key(directory.grants()[grant].sender, directory.grants()[grant].recipient);
            Cut { grant, until: Some(self.listed[&key].until), only_if_withdrawn: true }
        };
        let cuts = self.regranted.into_iter().map(cut).filter(|it| directory.loss(*it, added.at).is_some());
        let cuts = Vec::from_iter(cuts);
        if !cuts.is_empty() {
            let (request, reason) = (RequestId(call.turn.entropy.bytes()), "granted again for less long");
            let audit =
                call.audit_of_revocation(request, Verb::Shorten, check::count(cuts.len(), "edge"), reason);
            let (order, now) = (call.bare_order(request, Vec::new(), reason), call.time().early);
            changes.extend([Change::SyncGrants { cuts, order, now }, audit]);
        }
        let (not_before, total) = (call.time().early, new.len());
        let rows = new.iter().map(|it| it.new).collect();
        let reopening_id = RequestId(call.turn.entropy.bytes());
        let mut reopening = reopening.changes(call, reopening_id, manner);
        // So that no leaving falls between the two.
        if total <= BATCH_ROWS {
            changes.append(&mut reopening);
        }
        let answer = move |call: &mut Call| {
            let gathered = (added, Reopening::default());
            in_steps(
                call,
                (new, ROWS_A_STEP),
                gathered,
                overtaken::take_out,
                move |call, _, (mut added, late)| {
                    let late_id = RequestId(call.turn.entropy.bytes());
                    let finish = move |call: &mut Call| {
                        added.revocation = revocation_to_await(call.state(), [reopening_id, late_id], sync)
                            .max(added.revocation);
                        match added.skipped.first().filter(|_| manner.is_by_hand) {
                            Some(row) => {
                                Err(check::refused(format!("{}; any other edge is granted", row.message)))
                            }
                            None => call.spread(partitions, total, |_| done(Response::GrantsAdded(added))),
                        }
                    };
                    let late = late.changes(call, late_id, manner);
                    if late.is_empty() { finish(call) } else { call.log(late, finish) }
                },
            )
        };
        let then = move |call: &mut Call| {
            if reopening.is_empty() { answer(call) } else { call.log(reopening, answer) }
        };
        let wrap = move |rows| match manner.is_by_hand {
            true => Rows::Grants { not_before, rows },
            false => Rows::ListedGrants { not_before, rows },
        };
        import(call, rows, wrap, changes, then)
    }
}
