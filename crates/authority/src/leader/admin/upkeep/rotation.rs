//! A new signing key, and the retirement of the old ones. The leader's `rotation` takes the steps.

use std::time::Duration;

use postern_admin::{Error, ErrorKind, InviteKeys, NewSigner, Response, SkippedSigner};

use crate::leader::admin::session::call::{Call, Outcome, done, when};
use crate::leader::admin::session::check;
use crate::leader::opening::MISLED;
use crate::leader::rotation::{have_saved, patience};
use crate::proto::Proto;
use crate::state::{Change, NextKey, Verb};

const MAJORITY_WAIT: Duration = Duration::from_secs(5);
const TOO_FEW: &str = "too few relays are in reach to change the key; repeat this once they are back";

/// No key is announced until most relays have the one before it. So a restore loses at most one announcement, and
/// the second of two keys in a row has no twin that a retirement would spare. Only a command that has noted a later
/// epoch than the log knows skips any, and its note then tells the next command of that.
pub(in crate::leader::admin) fn rotate_signer(
    call: &mut Call,
    signer: NewSigner,
    retire_older: bool,
    invite_keys: InviteKeys,
    skipped: Vec<SkippedSigner>,
) -> Outcome {
    if call.state().restore.is_misled {
        return Err(check::refused(MISLED));
    }
    let is_ready = |call: &mut Call| {
        !call.state().keys.is_announcing() && call.reign.relays().rotation.is_newest_card_saved(call.state())
    };
    call.await_relays(MAJORITY_WAIT, TOO_FEW, is_ready, move |call| {
        announce(call, signer, retire_older, &invite_keys, &skipped)
    })
}

fn announce(
    call: &mut Call,
    signer: NewSigner,
    retire_older: bool,
    invite_keys: &InviteKeys,
    skipped: &[SkippedSigner],
) -> Outcome {
    let (keys, mut ring) = (&call.state().keys, call.state().keys.ring().clone());
    let unproven =
        |error| Error::new(ErrorKind::Forbidden, format!("the root key has not certified this key: {error}"));
    let mut changes = Vec::new();
    for card in skipped {
        changes.extend(card.open(&mut ring).map_err(unproven)?.map(|card| Change::AdoptSigner(Proto(card))));
    }
    let next = ring.complete_through() + 1;
    let (epoch, key) = signer.open(&mut ring).map_err(unproven)?;
    // A retirement that a lost log had begun goes on under this key.
    let (public, outgoing_before) = (key.public(), ring.outgoing_before(epoch));
    if keys.public() != public {
        if epoch != next && !(changes.is_empty() && keys.may_rotate_to(&signer)) {
            return Err(check::refused(format!(
                "the next signing key must have epoch {next}, and this one has {epoch}"
            )));
        }
        let invite_key = invite_keys.of(outgoing_before).map(|key| (outgoing_before, key));
        // A key that is retired already only fills the gap that lost cards have left, and signs for no open log.
        let voids_invites = (keys.epoch() + 1..=epoch).contains(&outgoing_before);
        if (retire_older && outgoing_before < epoch) || (voids_invites && invite_key.is_none()) {
            return Err(check::bad_input("a retirement needs this release's `postern authority rotate-key`"));
        }
        changes.push(Change::AnnounceSigner(NextKey {
            signer,
            invite_key: invite_key.filter(|_| voids_invites),
        }));
        changes.push(call.audit(Verb::RotateKey, format!("epoch {epoch}")));
    }
    call.log(changes, move |call| {
        call.await_relays(
            MAJORITY_WAIT,
            TOO_FEW,
            |call| !call.state().keys.is_announcing(),
            move |call| {
                if call.state().keys.public() != public {
                    return Err(check::refused("another rotation came first"));
                }
                let is_opening = |call: &Call| {
                    call.reign.opening().wait(call.state()).needs_nobody()
                        && !call.reign.is_braked(call.state())
                };
                when(
                    move |call| call.reign.opening().is_open() || !is_opening(call),
                    move |call| conclude(call, retire_older),
                )
            },
        )
    })
}

fn conclude(call: &mut Call, retire_older: bool) -> Outcome {
    if !retire_older {
        // A closed log feeds nobody, so the audit entry cannot be waited for.
        call.so_far.is_unconfirmed = call.reign.opening().is_open();
        return done(Response::Done);
    }
    let (state, now) = (call.state(), call.turn.now);
    let (epoch, due) = (state.keys.outgoing_before(), now + 2 * patience(state));
    let is_up = |relay| call.reign.opening().is_open() && call.reign.relays().tracker.is_up(relay, now);
    let can_end = state.roster.short_of_majority(is_up) == 0 && state.roster.covers_all_partitions(is_up);
    let wait = if can_end { due - now } else { MAJORITY_WAIT };
    let is_known = move |call: &mut Call| {
        have_saved(call.state(), &call.reign.relays().tracker, call.turn.now, due, |report| {
            report.oldest_signer_saved >= epoch
        })
    };
    let pending = "the new key is in use, and the old ones are retired as soon as enough relays are in reach";
    call.await_relays(wait, pending, is_known, |_| done(Response::Done))
}
