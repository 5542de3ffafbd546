//! Gives a standby's repeat the time of the first attempt.
//!
//! Every guard against a restored sender goes by when a bundle was queued: whether it is late, whether it came before a
//! revocation, whether it may have been given up. A standby has no record of what the primary has sent, and no copy knows
//! whether it is the standby. So with failover on, a keyed bundle gets no position until the device's own custodians have
//! kept its time under a mark, or have told of another. A repeat is from then on like a bundle that a backup held.

use std::time::Duration;

use postern_wire::{BundleId, Time, pb};

use super::Outbox;
use super::dating::signed_time;
use super::given_up::Mark;
use super::unplaced::waiting_list;
use crate::Result;
use crate::records::{self, SentBundle, Waiting};
use crate::transaction::Transaction;

/// A repeat has the same deadline, and is refused after that by a clock that may be behind.
const KEPT_PAST_EXPIRY: Duration = Duration::from_secs(60);

/// It does not tell relays the bundle.
fn mark(tx: &Transaction, bundle: BundleId) -> Mark {
    tx.me.blind(&format!("attempt\0{bundle}")).first_half()
}

/// 0 would make it another kind of request.
fn attempted_after(sent: &SentBundle) -> u64 {
    sent.queued_after.0.max(1)
}

/// The time that its headers sign. After long offline, that is well after the time that has surely passed.
fn detail(tx: &mut Transaction, sent: &SentBundle) -> Result<Vec<u8>> {
    Ok(signed_time(tx, sent)?.early.0.to_be_bytes().to_vec())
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

    /// For the oldest bundles.
    pub(super) fn attempt_requests(&mut self, tx: &mut Transaction, count: usize) -> Result<Vec<pb::GiveUp>> {
        let mut requests = Vec::new();
        for (number, bundle) in Vec::from_iter(self.attempts.iter().take(count).map(|(n, id)| (*n, *id))) {
            match tx.records.find(&records::sent_bundles().id(&bundle.0))? {
                Some(sent) if sent.expires_at > tx.clock.passed(tx.now) => requests.push(pb::GiveUp {
                    mark: mark(tx, bundle).to_vec().into(),
                    until: (sent.expires_at + KEPT_PAST_EXPIRY).0,
                    attempted_after: attempted_after(&sent),
                    attempt_detail: detail(tx, &sent)?.into(),
                    ..Default::default()
                }),
                _ => self.end_attempt(tx, number)?,
            }
        }
        Ok(requests)
    }

    /// An answer is about the oldest bundles, or about some that have had one already.
    pub(super) fn take_first_attempts(&mut self, tx: &mut Transaction, answers: &[pb::GiveUp]) -> Result<()> {
        let count = answers.iter().filter(|it| it.attempted_after > 0).count();
        for (number, bundle) in Vec::from_iter(self.attempts.iter().take(count).map(|(n, id)| (*n, *id))) {
            let mark = mark(tx, bundle);
            let Some(answer) = answers.iter().find(|it| it.mark == mark[..]) else { continue };
            if let Some(sent) = tx.records.find(&records::sent_bundles().id(&bundle.0))?
                && answer.attempted_after != attempted_after(&sent)
            {
                let first = Time(answer.attempted_after);
                let signed =
                    answer.attempt_detail.first_chunk().map_or(first, |it| Time(u64::from_be_bytes(*it)));
                date_back(tx, sent, first, signed)?;
            }
            self.end_attempt(tx, number)?;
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
