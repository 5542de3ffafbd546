//! Gives a standby's repeat the time of the first attempt.
//!
//! Every guard against a restored sender goes by when a bundle was queued: whether it is late, whether it came before a
//! revocation, whether it may have been given up. A standby has no record of what the primary has sent, and no copy knows
//! whether it is the standby. So with failover on, a keyed bundle gets no position until the device's own custodians have
//! kept its time under a mark, or have told of another. A repeat is from then on like a bundle that a backup held.
//!
//! To rule out another attempt takes two custodians that have lost nothing. But one copy runs at a time, and a repeat has
//! the first attempt's deadline. So a process asks early on for the last deadline of all attempts so far. What outlasts
//! that is new, and any two custodians can keep it.

use std::time::Duration;

use postern_wire::limits::ATTEMPT_DETAIL_BYTES_MAX;
use postern_wire::{BundleId, Time, pb};

use super::Outbox;
use super::absentees::{SKETCH_BYTES_MAX, note_first_recipients, sketch};
use super::dating::signed_time;
use super::given_up::Mark;
use super::orders::mission_of;
use super::unplaced::waiting_list;
use crate::Result;
use crate::directory::Directory;
use crate::records::{self, SentBundle, Waiting};
use crate::transaction::Transaction;

/// A repeat has the same deadline, and is refused after that by a clock that may be behind.
const KEPT_PAST_EXPIRY: Duration = Duration::from_secs(60);

/// Until when the custodians keep attempts. It is not stored, since a copy of the store would take it for its own.
#[derive(Default)]
pub(super) struct AttemptsUntil {
    /// Those that other processes have made, once the custodians have said so.
    others: Option<u64>,
    own: u64,
}

impl AttemptsUntil {
    pub(super) fn take_answer(&mut self, all: u64) {
        if self.others.is_none() || all > self.own {
            self.others = self.others.max(Some(all));
        }
    }

    /// Returns whether no other process has made that attempt.
    fn note_own(&mut self, until: u64) -> bool {
        self.own = self.own.max(until);
        self.others.is_some_and(|others| until > others)
    }
}

/// It does not tell relays the bundle.
fn mark(tx: &Transaction, bundle: BundleId) -> Mark {
    tx.me.blind(&format!("attempt\0{bundle}")).first_half()
}

/// 0 would make it another kind of request.
fn attempted_after(sent: &SentBundle) -> u64 {
    sent.queued_after.0.max(1)
}

/// The time that its headers sign, and for an order a sketch of its recipients.
/// After long offline, that time is well after the one that has surely passed.
fn detail(tx: &mut Transaction, sent: &SentBundle) -> Result<Vec<u8>> {
    const { assert!(size_of::<Time>() + SKETCH_BYTES_MAX <= ATTEMPT_DETAIL_BYTES_MAX) };
    let (bundle, mut detail) = (sent.summary().id, signed_time(tx, sent)?.early.0.to_be_bytes().to_vec());
    if mission_of(tx, bundle)?.is_some() {
        detail.extend(sketch(tx, bundle)?);
    }
    Ok(detail)
}

impl Outbox {
    pub(super) fn begin_attempt(&mut self, tx: &mut Transaction, sent: &SentBundle) -> Result<()> {
        if sent.idempotency.is_none() || !tx.settings.failover {
            return Ok(());
        }
        let bundle = sent.summary().id;
        self.attempts.insert(sent.number, bundle);
        tx.records.put(&records::attempts().number(sent.number), &(sent.number, bundle))
    }

    pub(super) fn awaits_first_attempt(&self, sent: &SentBundle) -> bool {
        self.attempts.contains_key(&sent.number)
    }

    /// Oldest first. An order's is noted once its recipients are fixed.
    fn due_attempts(&self) -> impl Iterator<Item = (u64, BundleId)> {
        self.attempts.iter().map(|(number, id)| (*number, *id)).take_while(|it| !self.awaits_members(it.0))
    }

    pub(super) fn has_due_attempts(&self) -> bool {
        self.due_attempts().next().is_some()
    }

    /// For the oldest bundles. It stops once their details are past `detail_bytes`.
    pub(super) fn attempt_requests(
        &mut self,
        tx: &mut Transaction,
        count: usize,
        detail_bytes: u64,
    ) -> Result<Vec<pb::GiveUp>> {
        let (mut requests, mut used) = (Vec::new(), 0);
        for (number, bundle) in Vec::from_iter(self.due_attempts().take(count)) {
            match tx.records.find(&records::sent_bundles().id(&bundle.0))? {
                _ if used > detail_bytes => break,
                Some(sent) if sent.expires_at > tx.clock.passed(tx.now) => {
                    let (detail, until) = (detail(tx, &sent)?, (sent.expires_at + KEPT_PAST_EXPIRY).0);
                    used += detail.len() as u64;
                    requests.push(pb::GiveUp {
                        mark: mark(tx, bundle).to_vec().into(),
                        until,
                        is_new: self.attempts_until.note_own(until),
                        attempted_after: attempted_after(&sent),
                        attempt_detail: detail.into(),
                        ..Default::default()
                    })
                }
                _ => self.end_attempt(tx, number)?,
            }
        }
        Ok(requests)
    }

    /// An answer is about the oldest bundles, or about some that have had one already.
    pub(super) fn take_first_attempts(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        answers: &[pb::GiveUp],
    ) -> Result<()> {
        let count = answers.iter().filter(|it| it.attempted_after > 0).count();
        for (number, bundle) in Vec::from_iter(self.due_attempts().take(count)) {
            let mark = mark(tx, bundle);
            let Some(answer) = answers.iter().find(|it| it.mark == mark[..]) else { continue };
            self.end_attempt(tx, number)?;
            if let Some(sent) = tx.records.find(&records::sent_bundles().id(&bundle.0))?
                && answer.attempted_after != attempted_after(&sent)
            {
                let (first, detail) =
                    (Time(answer.attempted_after), answer.attempt_detail.split_first_chunk());
                date_back(
                    tx,
                    sent,
                    first,
                    detail.map_or(first, |(signed, _)| Time(u64::from_be_bytes(*signed))),
                )?;
                note_first_recipients(tx, bundle, detail.map_or(&[], |(_, sketch)| sketch))?;
                if tx.records.find(&records::cancelled_early().id(&bundle.0))?.is_some() {
                    self.cancel(tx, directory, bundle, &[])?;
                }
            }
        }
        Ok(())
    }

    /// A revoked device can ask nobody.
    pub(super) fn end_all_attempts(&mut self, tx: &mut Transaction) -> Result<()> {
        std::mem::take(&mut self.attempts).into_keys().try_for_each(|number| self.end_attempt(tx, number))
    }

    fn end_attempt(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        self.attempts.remove(&number);
        self.unplaced.look_at_the_unparked();
        tx.records.delete(&records::attempts().number(number))
    }
}

/// For a repeat. Nothing says for whom, or for which of their grants, the first attempt was queued.
fn date_back(tx: &mut Transaction, mut sent: SentBundle, first: Time, first_signed: Time) -> Result<()> {
    let (bundle, signed) = (sent.summary().id, signed_time(tx, &sent)?.early.min(first_signed));
    sent.queued_after = sent.queued_after.min(first);
    tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)?;
    tx.records.put(&records::repeated().id(&bundle.0), &())?;
    tx.records.put(&records::counted_times().id(&bundle.0), &signed)?;
    for (index, addressee) in (0u16..).zip(tx.records.all(&records::addressees().id(&bundle.0))?) {
        let key = waiting_list(tx, &addressee.name).number(sent.number).number(index);
        if let Some(waiting) = tx.records.find(&key)? {
            tx.records.put(&key, &Waiting { meant_for: None, known_dead: None, ..waiting })?;
        }
    }
    Ok(())
}
