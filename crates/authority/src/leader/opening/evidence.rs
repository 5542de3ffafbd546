//! What a relay's signed records prove to a leader, and how the audit trail records what is taken from them.

use std::collections::BTreeSet;

use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, Hash, KeyRing, Message, RequestId, Signable, WireError, pb};

use crate::leader::turn::{Turn, adoption, audit, rough_time};
use crate::proto::Proto;
use crate::state::{Change, State};

pub(in crate::leader) const MISLED: &str =
    "the restored log took records under a retired key, which may be forged; restore it once more";

pub(super) fn believe(turn: &Turn, key: u32) -> Change {
    Change::Believe { key, at: rough_time(turn) }
}

/// A Recall that asks for nothing but the signing keys and the bulletin, to be widened.
const KEYS_ONLY: pb::Recall =
    pb::Recall { revocations_after: u64::MAX, placement_after: u64::MAX, directory_after: u64::MAX };

/// What to ask anyone whose Hello claims a later key, retirement or placement. Strangers are heard on these, since
/// a lost placement may name them, or a forgery may have made strangers of the true relays.
pub(super) fn recall_keys_and_placement(state: &State, hello: &pb::RelayHello) -> Option<pb::Recall> {
    let claims_more = hello.placement_epoch > state.roster.epoch()
        || hello.signer > state.keys.newest()
        || hello.oldest_signer > state.roster.oldest_signer;
    claims_more.then(|| pb::Recall { placement_after: state.roster.epoch(), ..KEYS_ONLY })
}

/// What to ask a known relay, so that it can prove whatever its Hello claims beyond the log.
pub(super) fn recall_proof(state: &State, hello: &pb::RelayHello) -> Option<pb::Recall> {
    let mut recall = recall_keys_and_placement(state, hello);
    // Its list may have forked anywhere.
    if !state.revocations.starts_with(hello.revocation, &hello.revocation_hash) {
        recall.get_or_insert(KEYS_ONLY).revocations_after = 0;
    }
    if is_lost(state, hello.directory) {
        recall.get_or_insert(KEYS_ONLY).directory_after = hello.directory - 1;
    }
    recall
}

pub(super) fn recall_everything(state: &State) -> pb::Recall {
    pb::Recall { revocations_after: 0, placement_after: state.roster.epoch(), directory_after: 0 }
}

/// Whether that directory number can only come from a lost log, which no restore has dealt with.
fn is_lost(state: &State, number: u64) -> bool {
    number > state.restore.settled_through && state.directory.numbers().never_gave(number)
}

/// Whether a known relay has something that the authority signed and this log never had. A bare number proves nothing.
///
/// Any half of the relays has such a proof of each change that an operator was told is done: a majority has saved
/// the revocation, or the mark of the change's number.
pub(super) fn proves_log_old(
    state: &State,
    ring: &KeyRing,
    hello: &pb::RelayHello,
    answer: pb::Recalled,
) -> bool {
    let checkpoint = checkpoint_in(hello, ring).unwrap_or_default();
    let mark = hello.mark.as_ref().and_then(|signed| ring.open::<pb::Mark>(signed).ok()).unwrap_or_default();
    let pb::Directory { cards, grants, .. } = answer.directory.unwrap_or_default();
    let card: pb::DeviceCard = cards.first().and_then(|signed| ring.open(signed).ok()).unwrap_or_default();
    let grant: pb::Grant = grants.first().and_then(|signed| ring.open(signed).ok()).unwrap_or_default();
    let mut revocations = proven_revocations(ring, &[&checkpoint], answer.revocations).into_iter();
    [&hello.checkpoint, &hello.peers_checkpoint]
        .into_iter()
        .flatten()
        .any(|it| is_beyond_log(state, ring, it))
        || [checkpoint.directory, mark.number, card.number, grant.number]
            .into_iter()
            .any(|it| is_lost(state, it))
        || revocations.any(|(request, _)| state.revocations.number_of(request).is_none())
}

fn is_beyond_log(state: &State, ring: &KeyRing, signed: &pb::Signed) -> bool {
    open_checkpoint(signed, ring).is_ok_and(|seen| {
        seen.number > state.lead.checkpoint || seen.rank > state.rank || signed.signer > state.keys.epoch()
    })
}

/// The signing keys and the retirement that a relay knows of and the log does not.
pub(super) fn news_of_keys(
    turn: &Turn,
    by: &str,
    hello: &pb::RelayHello,
    recalled: &pb::Recalled,
) -> Vec<Change> {
    let (known, mut changes) = (turn.state.keys.ring(), Vec::new());
    let mut ring = known.clone();
    for signed in &recalled.signers {
        let epoch = pb::SignerCard::unverified(signed).map_or(0, |card| card.epoch);
        // A second key of an epoch that the log has passed was announced by a lost log, and never used.
        let is_needless = epoch <= turn.state.keys.epoch() && !turn.state.restore.is_closed;
        if is_needless || !(1..=ring.complete_through() + 1).contains(&epoch) {
            continue;
        }
        match ring.add_signer(signed) {
            Ok(true) => {}
            Ok(false) => continue,
            // Stopping at the first bad one bounds the signature checks that a stranger can cause.
            Err(_) => break,
        }
        changes.push(Change::AdoptSigner(Proto(signed.clone())));
        changes.push(adoption(turn, by, "key", format!("epoch {epoch}")).into());
    }
    if let Some(signed) = &recalled.bulletin
        && let Ok(Some(bulletin)) = ring.take_bulletin(signed, &turn.state.roster.bulletin())
        && ring.oldest_signer() > known.oldest_signer()
    {
        changes.push(Change::AdoptBulletin(Proto(bulletin)));
        changes.push(audit_retirement(turn, by, ring.oldest_signer()));
    }
    // Then no new key may be put in, since it would sign the forgeries again as the authority's own.
    if !turn.state.restore.is_misled
        && let Some(Ok(bulletin)) = recalled.bulletin.as_ref().map(|signed| ring.open(signed))
        && let Ok(checkpoint) = checkpoint_in(hello, &ring)
        && was_misled(turn.state, &bulletin, &checkpoint)
    {
        changes.extend([Change::Misled, audit(turn, "authority", "distrust log", MISLED.to_owned(), None)]);
    }
    changes
}

/// Whether the log took a key's word while that key was retired, and before it learnt of that.
///
/// An earlier restore may instead be part of the history that went on to retire the key. The retiring bulletin
/// and a checkpoint under a later key each show a time until which that history ran.
fn was_misled(state: &State, bulletin: &pb::Bulletin, checkpoint: &pb::Checkpoint) -> bool {
    state.restore.belief.is_some_and(|belief| {
        bulletin.oldest_signer > belief.key.max(state.keys.epoch())
            && (belief.is_current || belief.at.0 > bulletin.number.max(checkpoint.time_late))
    })
}

pub(super) fn audit_retirement(turn: &Turn, by: &str, oldest_signer: u32) -> Change {
    adoption(turn, by, "retirement", format!("epochs before {oldest_signer}")).into()
}

pub(super) fn checkpoint_in(hello: &pb::RelayHello, ring: &KeyRing) -> Result<pb::Checkpoint, WireError> {
    open_checkpoint(hello.checkpoint.as_ref().ok_or(WireError::Malformed("hello"))?, ring)
}

fn open_checkpoint(signed: &pb::Signed, ring: &KeyRing) -> Result<pb::Checkpoint, WireError> {
    let seen: pb::Checkpoint = ring.open(signed)?;
    // A rank is an earlier checkpoint's number. If the log took a higher one from a thief, no leader could earn its own.
    Ok(pb::Checkpoint { rank: seen.rank.min(seen.number), ..seen })
}

/// The number of the checkpoint on the relay's disk, or 0. Under a retired key that is the relay's own word, like its
/// testimony.
pub(super) fn number_on_disk(hello: &pb::RelayHello, ring: &KeyRing) -> u64 {
    let seen = match (checkpoint_in(hello, ring), &hello.checkpoint) {
        (Err(WireError::RetiredSigner(_)), Some(signed)) => pb::Checkpoint::unverified(signed),
        (seen, _) => seen,
    };
    seen.map_or(0, |seen| seen.number)
}

/// The revocations that a key in force has signed, or that the hash chain ties to a checkpoint or a later
/// revocation under such a key. So a list from before a retirement stands, and cannot be added to.
pub(super) fn proven_revocations(
    ring: &KeyRing,
    checkpoints: &[&pb::Checkpoint],
    list: Vec<pb::Signed>,
) -> Vec<(RequestId, pb::Signed)> {
    let mut pinned = BTreeSet::from_iter(checkpoints.iter().flat_map(|it| Hash::parse(&it.revocation_hash)));
    let prove = |signed: pb::Signed| {
        let revocation = if pinned.remove(&Hash::of(&[&signed.payload])) {
            pb::Revocation::unverified(&signed).ok()?
        } else {
            ring.open(&signed).ok()?
        };
        pinned.extend(Hash::parse(&revocation.previous_hash));
        Some((RequestId::parse(&revocation.request).ok()?, signed))
    };
    let mut proven: Vec<_> = list.into_iter().rev().filter_map(prove).collect();
    proven.reverse();
    proven
}

/// The leavings and holds of one revocation.
pub(super) struct Leavings {
    /// The revocation's request. The part has another, so that a repeat of the whole is not taken for done.
    pub whole: RequestId,
    pub request: RequestId,
    pub unsigned: pb::Signed,
}

/// The leavings and holds in a list, by the keys that count on cards, if `ring` has put one of those out.
///
/// Until a retirement is complete, the outgoing key still counts on cards, but no longer on revocations. Say that one
/// relay has `ana`'s pending leaving and the card that shows her outside `ridge`, both under that key. With the card
/// alone, a repeated `mission leave` would find nothing to do, and relays would go on handing her orders. So a leaving
/// is believed wherever its card is. A forger gains nothing: he could as well forge the card, and a joining undoes both.
pub(super) fn leavings_behind_cards(
    state: &State,
    ring: &KeyRing,
    hello: &pb::RelayHello,
    list: &[pb::Signed],
) -> Vec<Leavings> {
    let for_cards = state.keys.ring();
    if ring.oldest_signer() <= for_cards.oldest_signer() {
        return Vec::new();
    }
    let part = |(whole, signed): (RequestId, pb::Signed)| {
        let mut revocation = pb::Revocation::unverified(&signed).ok()?;
        revocation.measures.retain(|it| {
            matches!(it.kind(), MeasureKind::LeaveMission | MeasureKind::HoldGrant | MeasureKind::LimitGrant)
        });
        let request = RequestId(*Hash::of(&[b"leavings", &whole.0]).0.first_chunk()?);
        revocation.request = request.to_bytes();
        let unsigned = pb::Signed { payload: revocation.encode_to_vec().into(), ..Default::default() };
        (!revocation.measures.is_empty()).then_some(Leavings { whole, request, unsigned })
    };
    let checkpoint = checkpoint_in(hello, for_cards).unwrap_or_default();
    proven_revocations(for_cards, &[&checkpoint], list.to_vec()).into_iter().filter_map(part).collect()
}

/// One entry for a batch of adopted cards and grants, with the devices' names.
pub(super) fn audit_directory(turn: &Turn, changes: &[Change]) -> Change {
    let name = |change: &Change| match change {
        Change::AdoptCard(Proto(card)) => {
            turn.state.keys.names.open(DeviceId::parse(&card.device).ok()?, &card.sealed_name).ok()
        }
        _ => None,
    };
    let grant = |change: &Change| match change {
        Change::AdoptGrant(grant) => Some(grant.0.grant.clone()),
        _ => None,
    };
    // Each custodian brings its own copy.
    let names: BTreeSet<_> = changes.iter().filter_map(name).collect();
    let grants = changes.iter().filter_map(grant).collect::<BTreeSet<_>>().len();
    let nameless = |change: &Change| match change {
        Change::AdoptCard(Proto(card)) if card.sealed_name.is_empty() => Some(card.device.clone()),
        _ => None,
    };
    let others = changes.iter().filter_map(nameless).collect::<BTreeSet<_>>().len();
    let counts = [("grants", grants), ("operators, relays and audit entries", others)];
    let counts =
        counts.iter().filter(|(_, count)| *count > 0).map(|(what, count)| format!("{what}: {count}"));
    let parts: Vec<_> = names.into_iter().chain(counts).collect();
    adoption(turn, "relays", "directory", parts.join(", ")).into()
}
