//! Devices that join through relays.

use std::collections::VecDeque;

use postern_seal::SealingPublicKey;
use postern_wire::limits::ENROLMENT_BYTES_MAX;
use postern_wire::pb::Reason;
use postern_wire::pb::feed_reply::Kind;
use postern_wire::{BootTime, DeviceId, LinkId, SUITE, Signable, Time, pb};

use super::feeds::{FOLLOW_WAIT, Feeds, send};
use super::proposer::{Proposer, Ticket};
use super::raises::known_part;
use super::signatures::signed_card;
use super::turn::{Turn, audit};
use crate::state::{Change, Device, DeviceIndex, DeviceKeys, Doubt, State};

/// Each takes about 100 µs of key derivation and checking.
const CHECKS_A_POLL: usize = 64;
const QUEUE_MAX: usize = 100_000;
const LEAVERS_INVITE: &str = "you are not on the roster; the same invite works once you are listed again";

/// With the words that the phone shows.
struct Refusal(Reason, String);

impl From<Reason> for Refusal {
    fn from(reason: Reason) -> Self {
        Self(reason, reason.to_string())
    }
}

struct Joining {
    link: LinkId,
    request: u64,
    device: DeviceIndex,
    keys: DeviceKeys,
}

#[derive(Default)]
pub(super) struct Enrolments {
    unchecked: VecDeque<(LinkId, pb::Enrol)>,
    /// A refusal is final, so it waits for proof that no newer leader knows better.
    refusals: VecDeque<(Ticket, LinkId, u64, Refusal)>,
    logging: VecDeque<(Ticket, Vec<Joining>)>,
    /// Waiting for custodians to follow that directory number, or for that time.
    spreading: VecDeque<(u64, BootTime, Vec<Joining>)>,
}

impl Enrolments {
    pub(super) fn queue(&mut self, turn: &mut Turn, link: LinkId, enrol: pb::Enrol) {
        let bytes =
            enrol.enrolment.as_ref().map_or(0, |signed| signed.payload.len() + signed.signature.len());
        if bytes > ENROLMENT_BYTES_MAX {
            answer(turn, link, enrol.request, Err(Reason::Malformed.into()));
        } else if self.unchecked.len() + self.refusals.len() >= QUEUE_MAX {
            answer(turn, link, enrol.request, Err(Reason::Busy.into()));
        } else {
            self.unchecked.push_back((link, enrol));
        }
    }

    pub(super) fn poll(&mut self, turn: &mut Turn, log: &mut Proposer, feeds: &Feeds, time: Time) {
        self.propose(turn, log, time);
        while let Some((_, link, request, refusal)) =
            self.refusals.pop_front_if(|(ticket, ..)| log.is_applied(*ticket))
        {
            answer(turn, link, request, Err(refusal));
        }
        while let Some((_, batch)) = self.logging.pop_front_if(|(ticket, _)| log.is_applied(*ticket)) {
            self.spreading.push_back((turn.state.directory.number(), turn.now + FOLLOW_WAIT, batch));
        }
        let Some((number, deadline, batch)) = self.spreading.front() else { return };
        let is_late = turn.now >= *deadline;
        if !is_late && feeds.followed_by_all(turn.now) < *number {
            return turn.wake_at(*deadline);
        }
        let (devices, is_saved) = (turn.state.directory.devices(), feeds.confirmations(turn.state));
        let cards = batch.iter().map(|joining| &devices[joining.device]);
        let saved: Vec<_> = cards.map(|card| is_saved(card.partition, card.number)).collect();
        if !is_late && saved.contains(&false) {
            return turn.wake_at(*deadline);
        }
        let batch = self.spreading.pop_front().into_iter().flat_map(|ready| ready.2);
        for (Joining { link, request, device, keys }, is_saved) in batch.zip(saved) {
            let joined = &devices[device];
            let outcome = if joined.keys != Some(keys) || joined.restriction.is_revoked() {
                Err(Reason::InviteRefused)
            } else if is_saved {
                Ok(signed_card(turn.state, device))
            } else {
                Err(Reason::Busy)
            };
            answer(turn, link, request, outcome.map_err(Refusal::from));
        }
        turn.wake_at(turn.now);
    }

    fn propose(&mut self, turn: &mut Turn, log: &mut Proposer, time: Time) {
        let (mut changes, mut batch) = (Vec::new(), Vec::new());
        for (link, enrol) in self.unchecked.drain(..self.unchecked.len().min(CHECKS_A_POLL)) {
            match check(turn.state, &enrol.enrolment.unwrap_or_default(), time) {
                Ok((device, keys, reads)) => {
                    let Device { invite_expiry, keys: known, .. } = turn.state.directory.devices()[device];
                    // Nobody has checked who signed a repeat.
                    if known.is_none() {
                        changes.push(Change::Enrol { device, keys, invite_expiry, at: time });
                        changes.push(Change::RaiseVersion { device, key: keys.signing, reads });
                    }
                    batch.push(Joining { link, request: enrol.request, device, keys });
                }
                Err(refusal) => self.refusals.push_back((log.next_ticket(), link, enrol.request, refusal)),
            }
        }
        let joining = batch.iter().map(|joining| &turn.state.directory.devices()[joining.device]);
        let names: Vec<_> =
            joining.filter(|device| device.keys.is_none()).map(|device| &*device.name).collect();
        if !names.is_empty() {
            changes.push(audit(turn, "invite", "device join", names.join(", "), None));
        }
        if !batch.is_empty() {
            // Repeats cost no entry: the next checkpoint proves as much.
            let ticket = if changes.is_empty() { log.next_ticket() } else { log.propose(turn.now, changes) };
            self.logging.push_back((ticket, batch));
        }
        if !self.unchecked.is_empty() {
            turn.wake_at(turn.now);
        }
    }
}

/// Also returns the version of the formats that it reads.
fn check(state: &State, signed: &pb::Signed, time: Time) -> Result<(DeviceIndex, DeviceKeys, u32), Refusal> {
    let claim = pb::Enrolment::unverified(signed).map_err(|_| Reason::Malformed)?;
    let keys = DeviceKeys::parse(&claim.signing_key, &claim.sealing_key, claim.suite, 1);
    let keys = keys.filter(|keys| keys.suite == u32::from(SUITE)).ok_or(Reason::Malformed)?;
    let id = DeviceId::parse(&claim.subject).map_err(|_| Reason::Malformed)?;
    let index = state.directory.devices().by_id(id).ok_or(Reason::InviteRefused)?;
    let device = &state.directory.devices()[index];
    let is_allowed = match device.keys {
        _ if device.restriction.is_revoked() => false,
        // A repeat changes nothing, so it holds even after the invite has expired.
        Some(known) => known == keys,
        None => {
            time < device.invite_expiry
                && state.keys.enrolled_key(signed, id.0, device.invite_expiry).is_some()
                && SealingPublicKey(keys.sealing).is_strong()
        }
    };
    if !is_allowed {
        return Err(Reason::InviteRefused.into());
    }
    if device.keys.is_none() && has_left_since_invite(state, index) {
        return Err(Refusal(Reason::InviteRefused, LEAVERS_INVITE.into()));
    }
    Ok((index, keys, known_part(claim.reads)))
}

/// The invite may be in an account that was closed with her leaving. It works again if a roster brings her back.
fn has_left_since_invite(state: &State, device: DeviceIndex) -> bool {
    let (directory, leavings) = (&state.directory, state.directory.leavings());
    let [left, invited] = [leavings.last_leaving(device), directory.devices()[device].issue.at];
    state.hold_on(device, Doubt::HasLeft).is_some()
        || leavings.is_leaver(device) && directory.dates().moment(invited) <= directory.dates().moment(left)
}

fn answer(turn: &mut Turn, link: LinkId, request: u64, outcome: Result<pb::Signed, Refusal>) {
    let enrolled = match outcome {
        Ok(card) => pb::Enrolled { request, card: Some(card), ..Default::default() },
        Err(Refusal(reason, detail)) => pb::Enrolled { request, card: None, refused: reason.into(), detail },
    };
    send(turn.net, link, Kind::Enrolled(enrolled));
}
