//! What earlier releases stored, and how it becomes the present state.
//!
//! Every type that is named here is part of a released layout. Before one changes, copy its old definition into
//! this file, and convert it in [`image`].

pub(super) mod marks;
pub(super) mod notes;
pub(super) mod places;
pub(super) mod sentences;
pub(crate) mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_admin::{AuditEntry, NewSigner};
use postern_wire::pb::{self, MeasureKind};
use postern_wire::{DeviceId, Hash, Time};
use serde::Deserialize;

use super::audit::AuditOrder;
use super::clearances::{Clearances, Lapse, Logged};
use super::directory::{DirectoryAdditions, DirectoryRecords, FirstRelease};
use super::keys::KeyRecords;
use super::operators::{Limits, Operators, UNKNOWN_OPERATOR};
use super::revocations::RevocationRecords;
use super::roster::Roster;
use super::table::Table;
use super::{Change, Image, Lead, Order, Restore, State, subjects};
use crate::proto::Proto;

/// A snapshot of version 1, and the start of one of version 2.
#[derive(Deserialize)]
pub(crate) struct Version1 {
    lead: Lead,
    keys: KeyRecords,
    operators: Operators,
    roster: Roster,
    revocations: RevocationRecords,
    directory: DirectoryRecords,
    audit: Table<AuditEntry>,
}

/// The rest of a snapshot of version 2.
#[derive(Default, Deserialize)]
pub(crate) struct Version2 {
    directory: DirectoryAdditions,
    is_misled: bool,
    clearances: Arc<BTreeMap<(DeviceId, u64), Logged>>,
    /// From when to when, and after which revocation.
    lapses: Vec<(Time, Time, u64)>,
    is_from_backup: bool,
    audit_order: AuditOrder,
    recovered_revocations: BTreeSet<u64>,
    invite_epoch: u32,
    operator_limits: Limits,
}

pub(crate) fn image(first: Version1, second: Version2) -> Image {
    let lapses = second.lapses.into_iter().map(lapse).collect();
    let restore = Restore {
        is_from_backup: second.is_from_backup,
        is_closed: second.directory.is_recovering,
        is_misled: second.is_misled,
        ..Restore::default()
    };
    Image {
        lead: first.lead,
        rank: 0,
        keys: first.keys,
        invite_epoch: second.invite_epoch,
        next_key: None,
        operators: first.operators,
        operator_limits: second.operator_limits,
        roster: first.roster,
        revocations: first.revocations,
        recovered_revocations: second.recovered_revocations,
        directory: first.directory,
        directory_additions: second.directory,
        has_tagged_grants: false,
        audit: first.audit,
        audit_order: second.audit_order,
        touched: None,
        clearances: Clearances { logged: second.clearances, lapses, outages: Vec::new() },
        restore,
        version_4: Default::default(),
        version_5: Default::default(),
        version_6: Default::default(),
        version_7: Default::default(),
    }
}

fn lapse((from, to, after_revocation): (Time, Time, u64)) -> Lapse {
    Lapse { from, to, after_revocation, spared: BTreeSet::new() }
}

/// Gives cards to what release 0.1.0 kept only in its log.
pub(super) fn upgrade(state: &mut State) {
    if !FirstRelease(&mut state.directory).upgrade() {
        return;
    }
    // What the genesis says must not pass for news after a wipe.
    let changed = state.operators.all.indexed().filter(|(index, it)| *index > 1 || it.expires_at.is_some());
    let changed: Vec<_> = changed.map(|(index, _)| index).collect();
    changed.into_iter().for_each(|operator| state.witness_operator(operator));
    state.roster.relays.clone().keys().for_each(|relay| state.witness_relay(*relay));
    for index in 0..state.audit.entries.len() as u32 {
        let revocation = state.audit.entries[index].revocation.and_then(|it| state.revocations.get(it));
        state.witness_entry(index, revocation.map(|it| it.request), false);
    }
}

/// Applies a change as release 0.1.0 did, so that it gives the same ids, numbers and hashes.
pub(super) fn change_of_version_1(state: &mut State, change: &Change) {
    let (directory, roster) = (FirstRelease(&mut state.directory), &mut state.roster);
    match change {
        Change::SkipNumbers { checkpoint, directory: number } => {
            state.lead.checkpoint = state.lead.checkpoint.max(*checkpoint);
            directory.0.skip_to(*number);
        }
        Change::Issue(batch) => directory.issue(batch),
        Change::Advance => directory.advance(),
        Change::Reinvite { device, issue, expires_at } => directory.reinvite(*device, *issue, *expires_at),
        Change::Replace { old, new, issue, invite_expiry } => {
            directory.replace(*old, *new, *issue, *invite_expiry, state.lead.time.early)
        }
        Change::InviteRelay(id, relay) => roster.invite(*id, relay),
        Change::EnrolRelay(id, key) => roster.enrol(*id, *key),
        Change::SetDuty(id, duty) => roster.set_duty(*id, *duty),
        Change::DropWitnesses(relays) => roster.drop_witnesses(relays),
        Change::SetOperator(operator) => _ = state.operators.set(operator, &[]),
        Change::Audit(entry, request) => {
            let revocation = request.and_then(|request| state.revocations.number_of(request));
            state.audit.push(sentences::record(entry), AuditEntry { revocation, ..entry.clone() });
        }
        Change::Restrict(order) if state.revocations.number_of(order.request).is_none() => {
            state.append(order, state.sign_next(order))
        }
        Change::AdoptRevocation(Proto(signed)) => match state.lacked_order(signed) {
            Some((order, true)) => state.append(&order, signed.clone()),
            Some((mut order, false)) => {
                order.measures.retain(|measure| !is_resumption(&measure.0));
                state.append(&order, state.sign_next(&order));
            }
            None => {}
        },
        Change::AdoptGrant(grant) => {
            let grant = &grant.0;
            // It kept no place for an issuer whom a restore had lost.
            let is_known = state.operators.by_id(&grant.issuer) != UNKNOWN_OPERATOR;
            let issuer = if is_known { grant.issuer.clone() } else { Default::default() };
            state.change(&Change::AdoptGrant(Box::new(Proto(pb::Grant {
                issuer,
                issued_at: grant.not_before,
                ..grant.clone()
            }))));
        }
        Change::RotateSigner { signer, retire_older } => rotate(state, signer, *retire_older, false),
        Change::AdoptBulletin(_) => state.change(change),
        Change::AdoptCard(Proto(card)) => {
            // Its cards had no revisions.
            state.adopt_card(&pb::DeviceCard { revision: 1, ..card.clone() })
        }
        _ => change_of_version_2(state, change),
    }
}

/// The same for release 0.2.0.
pub(super) fn change_of_version_2(state: &mut State, change: &Change) {
    let is_retired = |state: &State| state.keys.epoch() < state.roster.oldest_signer;
    match change {
        Change::Commit { revocation, epoch, at } => {
            let count =
                state.revocations.latest().min(*revocation).saturating_sub(state.revocations.committed());
            (0..count).for_each(|_| state.revocations.commit_next(*at));
            state.roster.take_effect(*epoch);
        }
        Change::Restrict(order) => {
            let mut order = order.clone();
            for Proto(measure) in order.measures.iter_mut().filter(|measure| is_resumption(&measure.0)) {
                measure.before = suspensions_digest(state, measure);
            }
            state.restrict(&order);
        }
        Change::AdoptRevocation(signed) => state.adopt_revocation_with(&signed.0, drop_overtaken_resumptions),
        Change::RotateSigner { signer, retire_older } => {
            rotate(state, signer, *retire_older, is_retired(state))
        }
        Change::VoidInvites => void_invites(state),
        Change::SetInviteKey(epoch, key) if *epoch <= state.keys.epoch() => {
            state.keys.set_invite_key(*epoch, *key)
        }
        Change::AdoptBulletin(_) => {
            state.change(change);
            if is_retired(state) {
                void_invites(state);
            }
        }
        Change::Lapse { until } => state.clearances.lapses.push(lapse((
            state.lead.time.early,
            *until,
            state.revocations.committed(),
        ))),
        Change::SetRecovering(is_recovering) => {
            state.restore.is_closed = *is_recovering;
            state.directory.pass_number();
        }
        _ => change_of_version_3(state, change),
    }
}

/// The same for release 0.3.0.
pub(super) fn change_of_version_3(state: &mut State, change: &Change) {
    state.change(change)
}

fn rotate(state: &mut State, signer: &NewSigner, retire_older: bool, was_retired: bool) {
    if !state.keys.may_rotate_to(signer) {
        return;
    }
    state.keys.sign_with(signer);
    if retire_older {
        state.roster.oldest_signer = state.keys.epoch();
        state.keys.retire_before(state.roster.oldest_signer);
    }
    if retire_older || was_retired {
        void_invites(state);
    }
    state.roster.new_bulletin(state.lead.time.late);
}

fn void_invites(state: &mut State) {
    let key = Hash::of(&[b"postern/1/invite-key", state.keys.seed()]).0;
    state.keys.set_invite_key(state.keys.invite_epoch, key);
}

fn is_resumption(measure: &pb::Measure) -> bool {
    matches!(measure.kind(), MeasureKind::ResumeDevice | MeasureKind::ResumeGrant)
}

/// Of the requests that hold the measure's subjects suspended.
fn suspensions_digest(state: &State, measure: &pb::Measure) -> u64 {
    let suspension = |subject| state.revocations.get(state.directory.suspension_of(subject));
    let requests =
        subjects(measure).flat_map(|subject| suspension(subject).map_or([0; 16], |it| it.request.0));
    u128::from_be_bytes(Hash::of(&[&requests.collect::<Vec<_>>()]).first_half()) as u64
}

fn drop_overtaken_resumptions(state: &State, order: &mut Order) {
    let mut resumptions = order.measures.iter().filter(|measure| is_resumption(&measure.0));
    if resumptions.any(|Proto(measure)| measure.before != suspensions_digest(state, measure)) {
        order.measures.retain(|measure| !is_resumption(&measure.0));
    }
}
