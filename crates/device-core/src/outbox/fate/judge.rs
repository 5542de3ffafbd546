//! What a receipt proves about the bundles that this store has sent.

use postern_wire::{Place, Receipt, SkipReason};

use super::folds::{note_missed, unfold};
use super::signatures::is_genuine_news;
use crate::outbox::Sender;
use crate::outbox::bundles::sent_bundle;
use crate::outbox::copies::{self, change, or_unknown, settle};
use crate::outbox::edges::{entries, names};
use crate::records::{Entry, Sending, Stage};
use crate::{Result, State};

/// What a receipt says of a copy whose position it covers.
enum Word {
    Final(State),
    /// That the recipient never had it, which only the [custodians](super::vouching) can know.
    Claimed(State),
}

fn word_of(receipt: &Receipt, seq: u64, before: State) -> Word {
    let skip = receipt.skips.iter().find(|skip| (skip.from..=skip.to).contains(&seq));
    match (skip.map(|skip| skip.reason), before) {
        (None, _) | (_, State::Delivered) => Word::Final(State::Delivered),
        (Some(SkipReason::Unopenable), _) => Word::Final(State::Unopenable),
        (_, State::Cancelled | State::NotMember | State::Expired | State::Unopenable | State::InDoubt) => {
            Word::Final(before)
        }
        (Some(SkipReason::Unknown | SkipReason::Declined), _) => Word::Final(State::Unknown),
        (_, State::Withheld | State::RecipientReplaced) => Word::Final(before),
        (Some(SkipReason::Expired), _) => Word::Claimed(State::Expired),
        (Some(SkipReason::NotMember), _) => Word::Claimed(State::NotMember),
    }
}

/// Settles the accepted positions that a receipt covers, and returns whether there were any.
pub(super) fn take_receipt(s: &mut Sender, receipt: &Receipt, signed: &[u8]) -> Result<bool> {
    let Receipt { grant, place, .. } = *receipt;
    let Sending { settled, accepted, refused, .. } = *s.edges.get(grant);
    if !is_genuine_news(s, receipt, signed) {
        return Ok(false);
    }
    let is_doubted = s.edges.leave_if_contested(s.tx, s.directory, receipt)?;
    if refused {
        settle_recalled(s, receipt)?;
    }
    let entries = entries(s.tx, grant, settled + 1..=accepted.min(place.seq))?;
    let (covered, others) = entries.split_at(count_covered(&entries, place));
    // The recipient has gone past the others in runs that this store has forgotten, so their receipt may be gone.
    for entry in others {
        if sent_bundle(s.tx, entry.copy.bundle)?.dates.expires_at <= s.passed() {
            change(s, entry.copy, |it| it.state = or_unknown(it.state))?;
        }
    }
    let unfolded = unfold(s, receipt, settled)?;
    for &Entry { copy: id, run, seq, .. } in covered {
        // A run's id depends on its first bundle.
        let is_believed = !is_doubted || seq <= place.first && seq < place.seq;
        change(s, id, |it| match word_of(receipt, seq, it.state) {
            _ if !is_believed => (it.state, it.stage) = (or_unknown(it.state), Stage::Settled),
            _ if unfolded.contains(&seq) => (it.state, it.stage) = (State::Delivered, Stage::Settled),
            Word::Final(state) => (it.state, it.stage) = (state, Stage::Settled),
            Word::Claimed(word) => it.stage = Stage::Claimed { grant, run, seq, word },
        })?;
    }
    if let Some(last) = covered.last() {
        note_missed(s, receipt, (settled, last.seq), &unfolded)?;
    }
    s.edges.let_go(s.tx, grant, covered)?;
    if !is_doubted && accepted < place.seq && s.edges.is_questioned(grant) {
        answer_by_receipt(s, receipt)?;
    }
    Ok(!covered.is_empty())
}

/// Custodians answer no question about a bundle that the recipient has signed for. If their word that it was stored
/// got lost, and the edge has closed since, this receipt is all that its sender will hear.
fn answer_by_receipt(s: &mut Sender, receipt @ &Receipt { grant, place, .. }: &Receipt) -> Result<()> {
    let Sending { accepted, submitted, .. } = *s.edges.get(grant);
    let mut entries = entries(s.tx, grant, accepted + 1..=place.seq)?;
    entries.truncate(count_covered(&entries, place));
    // A copy of this process may have sent another bundle from a position that is not proven.
    if entries.last().is_some_and(|last| (last.run, last.seq) != (place.run, place.seq)) {
        entries.retain(|entry| entry.is_proven || entry.lineage.is_none() || entry.seq <= submitted);
    }
    for Entry { copy: id, seq, .. } in entries {
        if let Word::Final(state @ (State::Delivered | State::Unopenable)) =
            word_of(receipt, seq, State::Queued)
            && (copies::get(s, id)?.take_back.is_pending()
                || sent_bundle(s.tx, id.bundle)?.dates.expires_at <= s.passed())
        {
            change(s, id, |it| it.state = state)?;
        }
    }
    Ok(())
}

/// For the copies that were delivered though no relay's answer came before the edge's end.
fn settle_recalled(s: &mut Sender, receipt @ &Receipt { grant, place, .. }: &Receipt) -> Result<()> {
    let (name, mut covered) = (s.directory.recipient_of(grant).unwrap_or_default(), Vec::new());
    for row in
        s.lines.read(s.tx, name, 0, usize::MAX)?.into_iter().filter(|it| it.recalled_from == Some(grant))
    {
        let mut copy = copies::get(s, row.copy)?;
        let recalled = copy.waiting_mut().and_then(|it| it.recalled);
        covered.extend(
            recalled.filter(|it| it.run == place.run && it.seq <= place.seq).map(|it| (row, copy.state, it)),
        );
    }
    let is_own = covered.iter().any(|(.., it)| it.seq == place.seq && names(receipt, it.lineage));
    for (row, state, recalled) in covered {
        let word = match word_of(receipt, recalled.seq, state) {
            Word::Final(State::Cancelled) => continue,
            _ if !is_own => State::Unknown,
            Word::Final(word) => word,
            // The custodians get their question when the copy is given up.
            Word::Claimed(_) => continue,
        };
        s.lines.look_at(name);
        settle(s, row.copy, |_| word)?;
    }
    Ok(())
}

/// After a restore the receipt may be for another branch, which shares only some ancestors with this one.
fn count_covered(entries: &[Entry], place: Place) -> usize {
    let leads_to_it =
        |entry: &Entry| entry.run == place.run || entry.run == place.parent && entry.seq < place.first;
    entries.iter().rposition(leads_to_it).map_or(0, |index| index + 1)
}
