//! Reads the positions that a receipt has folded into one *unknown* range, for lack of room.
//!
//! The receipt has a sum of those that were delivered. The sender knows most of the others, since it has cancelled them.
//! So it guesses, and the sum tells whether that is right. A backup that knows of no cancellation learns nothing.

use std::collections::BTreeSet;

use postern_wire::{Receipt, SeqSum};

use crate::outbox::edges::entries;
use crate::outbox::{Sender, copies};
use crate::records::{self, SentCopy, TakeBack};
use crate::{Result, State};

/// Whether a copy is taken for missed.
const GUESSES: [fn(&SentCopy) -> bool; 2] = [has_failed, |copy| {
    has_failed(copy)
        || copy.state == State::Unknown
        || !matches!(copy.take_back, TakeBack::No | TakeBack::Refused(_))
}];

fn has_failed(copy: &SentCopy) -> bool {
    !copy.is_open() && !matches!(copy.state, State::Delivered | State::Unknown)
}

/// The positions after `settled` that were delivered though the first skip has them.
pub(super) fn unfold(s: &mut Sender, receipt: &Receipt, settled: u64) -> Result<BTreeSet<u64>> {
    let Some(fold) = receipt.skips.first().filter(|it| !receipt.folded.is_zero() && settled < it.to) else {
        return Ok(BTreeSet::new());
    };
    let mut folded = Vec::new();
    for entry in entries(s.tx, receipt.grant, fold.from.max(settled + 1)..=fold.to)? {
        if entry.run == receipt.place.run {
            folded.push((entry.seq, SeqSum::of(entry.seq..=entry.seq), copies::get(s, entry.copy)?));
        }
    }
    let wanted = skipped(receipt, fold.to) - receipt.folded - missed_so_far(s, receipt)?;
    for is_missed in GUESSES {
        let (missed, others): (Vec<_>, Vec<_>) = folded.iter().partition(|(.., copy)| is_missed(copy));
        let mut sum: SeqSum = missed.iter().map(|it| it.1).sum();
        // Any number of the oldest may have expired.
        for expired in 0..others.len() {
            if sum == wanted {
                return Ok(others[expired..].iter().map(|it| it.0).collect());
            }
            sum = sum + others[expired].1;
        }
    }
    Ok(BTreeSet::new())
}

/// For once the receipt has settled the positions after `before`, up to `settled`. A later one may fold some of them.
pub(super) fn note_missed(
    s: &mut Sender,
    receipt: &Receipt,
    (before, settled): (u64, u64),
    unfolded: &BTreeSet<u64>,
) -> Result<()> {
    let missed = if receipt.skips.first().is_some_and(|fold| !receipt.folded.is_zero() && settled < fold.to) {
        let delivered = unfolded.range(..=settled).map(|seq| SeqSum::of(*seq..=*seq)).sum();
        missed_so_far(s, receipt)? + skipped(receipt, settled) - skipped(receipt, before) - delivered
    } else {
        skipped(receipt, settled) - receipt.folded
    };
    if missed.is_zero() {
        return Ok(());
    }
    s.tx.records.put(&records::missed().id(&receipt.grant.0), &(receipt.place.run, missed.0))
}

fn missed_so_far(s: &mut Sender, receipt: &Receipt) -> Result<SeqSum> {
    let noted = s.tx.records.find(&records::missed().id(&receipt.grant.0))?;
    Ok(SeqSum(noted.filter(|(run, _)| *run == receipt.place.run).map_or(0, |(_, sum)| sum)))
}

/// In the receipt's own run.
fn skipped(Receipt { place, skips, .. }: &Receipt, through: u64) -> SeqSum {
    skips.iter().map(|skip| SeqSum::of(skip.from.max(place.first)..=skip.to.min(through))).sum()
}
