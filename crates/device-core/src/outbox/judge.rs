//! What a receipt proves about the bundles that this store has sent.

use postern_wire::{GrantId, Lineage, Place, Receipt, SkipReason};

use super::Outbox;
use super::bundles::{entry_key, sent_bundle};
use crate::directory::Directory;
use crate::records::{Entry, Sending};
use crate::transaction::Transaction;
use crate::{Result, State};

/// A receipt of an earlier version names no bundles, and is taken at its word.
pub(super) fn names(receipt: &Receipt, lineage: Option<Lineage>) -> bool {
    receipt.lineage.is_none_or(|named| lineage == Some(named))
}

/// What a receipt says of a copy whose position it covers.
pub(super) enum Word {
    Final(State),
    /// That the recipient never had it, which only the [custodians](super::claims) can know.
    Claimed(State),
}

pub(super) fn word_of(receipt: &Receipt, seq: u64, before: State) -> Word {
    let skip = receipt.skips.iter().find(|skip| (skip.from..=skip.to).contains(&seq));
    match (skip.map(|skip| skip.reason), before) {
        (None, _) | (_, State::Delivered) => Word::Final(State::Delivered),
        (Some(SkipReason::Unopenable), _) => Word::Final(State::Unopenable),
        (_, State::Cancelled | State::NotMember | State::Expired | State::Unopenable) => Word::Final(before),
        (Some(SkipReason::Unknown), _) => Word::Final(State::Unknown),
        (_, State::Withheld | State::RecipientReplaced) => Word::Final(before),
        (Some(SkipReason::Expired), _) => Word::Claimed(State::Expired),
        (Some(SkipReason::NotMember), _) => Word::Claimed(State::NotMember),
    }
}

impl Outbox {
    /// Settles the accepted positions that a receipt covers, and returns whether there were any.
    pub(super) fn take_receipt(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        receipt: &Receipt,
        signed: &[u8],
    ) -> Result<bool> {
        let Receipt { grant, place, .. } = *receipt;
        let sending = self.sending.get(grant);
        let Sending { settled, accepted, tip, refused, .. } = *sending;
        let is_news = settled < place.seq && (settled < tip.seq || refused);
        if !is_news || !is_genuine(tx, directory, grant, signed) {
            return Ok(false);
        }
        let is_doubted = self.is_contested(tx, receipt)?;
        if is_doubted {
            self.leave_contested_run(tx, directory, receipt)?;
        }
        if refused {
            self.settle_recalled(tx, directory, receipt)?;
        }
        let (first, last) = (entry_key(grant, settled + 1), entry_key(grant, accepted.min(place.seq)));
        let entries =
            if settled < accepted { tx.records.between(&first, &last, usize::MAX)? } else { Vec::new() };
        let (covered, others) = entries.split_at(count_covered(&entries, place));
        // The recipient has gone past the others in runs that this store has forgotten, so their receipt may be gone.
        self.doubt_expired(tx, others)?;
        for entry in covered {
            // A run's id depends on its first bundle.
            let is_believed = !is_doubted || entry.seq <= place.first && entry.seq < place.seq;
            let word = match tx.records.get(&entry.copy.key())?.state {
                before if is_believed => word_of(receipt, entry.seq, before),
                before => Word::Final(if before.is_in_custody() { State::Unknown } else { before }),
            };
            match word {
                Word::Final(state) => self.settle(tx, entry.copy, state)?,
                Word::Claimed(state) => self.note_claim(tx, grant, entry, state)?,
            }
        }
        self.let_go(tx, grant, covered)?;
        if !is_doubted && accepted < place.seq && self.questioned.contains(&grant) {
            self.answer_by_receipt(tx, receipt)?;
        }
        Ok(!covered.is_empty())
    }

    /// Custodians answer no question about a bundle that the recipient has signed for. If their word that it was stored
    /// got lost, and the edge has closed since, this receipt is all that its sender will hear.
    fn answer_by_receipt(&mut self, tx: &mut Transaction, receipt: &Receipt) -> Result<()> {
        let Receipt { grant, place, .. } = *receipt;
        let first = entry_key(grant, self.sending.get(grant).accepted + 1);
        let mut entries = tx.records.between(&first, &entry_key(grant, place.seq), usize::MAX)?;
        entries.truncate(count_covered(&entries, place));
        // A copy of this process may have sent another bundle from a position that is not [proven](super::runs).
        if entries.last().is_some_and(|last| (last.run, last.seq) != (place.run, place.seq)) {
            let submitted = self.sending.get(grant).submitted;
            entries.retain(|entry| entry.is_proven || entry.lineage.is_none() || entry.seq <= submitted);
        }
        for entry in entries {
            let is_asked_about = tx.records.find(&entry.copy.cancelling_key())?.is_some()
                || sent_bundle(tx, entry.copy.bundle)?.expires_at <= tx.clock.passed(tx.now);
            if is_asked_about
                && let Word::Final(state @ (State::Delivered | State::Unopenable)) =
                    word_of(receipt, entry.seq, State::Queued)
            {
                self.restate(tx, grant, entry, |_| state)?;
            }
        }
        Ok(())
    }
}

fn is_genuine(tx: &Transaction, directory: &Directory, grant: GrantId, signed: &[u8]) -> bool {
    let keys = directory.find_edge(grant).and_then(|edge| directory.find_peer(edge.recipient)?.keys);
    keys.is_some_and(|(key, _)| Receipt::verify(signed, tx.me.network, &key).is_ok())
}

/// After a restore the receipt may be for another branch, which shares only some ancestors with this one.
fn count_covered(entries: &[Entry], place: Place) -> usize {
    entries.iter().rposition(|entry| leads_to(entry, place)).map_or(0, |index| index + 1)
}

fn leads_to(entry: &Entry, place: Place) -> bool {
    entry.run == place.run || entry.run == place.parent && entry.seq < place.first
}
