//! The audit trail. Each entry has a card, so that relays can give it back after a restore.

use std::collections::BTreeMap;
use std::sync::Arc;

use postern_admin::AuditEntry;
use postern_seal::NamesKey;
use postern_wire::{Hash, Message, RequestId, Time, pb};
use serde::{Deserialize, Serialize};

use super::table::Table;

/// The action of an entry for a request that has changed nothing.
pub(crate) const REFUSED: &str = "refused";
const BACKDATING: &str = "time unknown";
const RANKS_A_MILLISECOND: u64 = 1024;
/// Keeps numbers below 2^53, which JavaScript reads exactly.
const NUMBERS_A_MILLISECOND: u64 = 1_000;
/// Of a subject on a card. Only a list of very many names is longer.
const SUBJECT_BYTES_MAX: usize = 4_096;

/// Entries come back from relays in any order. This has their indexes by rank and id.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct AuditOrder(Arc<BTreeMap<(u64, [u8; 16]), u32>>);

/// Where the entries' numbers jump. A reader's cursor may be from a lost log, and must hide no entry of this one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Jumps {
    /// An entry's index, and its number. Those after it count on from there.
    made: Vec<(u32, u64)>,
    /// How many entries the log had when it was found to be old. It has yet to learn the time.
    due_at: Option<u32>,
}

pub(crate) struct Audit {
    pub(super) entries: Table<AuditEntry>,
    pub(super) order: AuditOrder,
    pub(super) jumps: Jumps,
}

impl Audit {
    /// With their indexes.
    pub(crate) fn newest_first(&self) -> impl Iterator<Item = (u32, &AuditEntry)> {
        self.order.0.values().rev().map(|index| (*index, self.entry(*index)))
    }

    /// Of the newest such entry, or 0. Unlike its number, that outlasts a restore.
    pub(super) fn last_rank(&self, is_meant: impl Fn(&AuditEntry) -> bool) -> u64 {
        let mut all = self.order.0.iter().rev();
        all.find(|(_, index)| is_meant(self.entry(**index))).map_or(0, |((rank, _), _)| *rank)
    }

    /// The indexes of the entries whose numbers are higher, in the order of those.
    pub(crate) fn after(&self, number: u64) -> Vec<u32> {
        let all = self.entries.len() as u32;
        let first = (0..all).rev().take_while(|index| self.number(*index) > number).last().unwrap_or(all);
        let listed = self.order.0.values().rev().copied().filter(|index| *index >= first);
        let mut indexes = Vec::from_iter(listed.take((all - first) as usize));
        indexes.sort_unstable();
        indexes
    }

    pub(crate) fn number(&self, index: u32) -> u64 {
        let (from, number) = self.jumps.made.iter().rfind(|(from, _)| *from <= index).unwrap_or(&(0, 1));
        number.saturating_add(u64::from(index - from))
    }

    pub(super) fn note_closing(&mut self) {
        self.jumps.due_at.get_or_insert(self.entries.len() as u32);
    }

    /// No lost log has counted as far as a number that is drawn from the time.
    pub(super) fn note_reopening(&mut self, now: Time) {
        if let Some(from) = self.jumps.due_at.take() {
            let number = now.0.saturating_mul(NUMBERS_A_MILLISECOND).max(self.number(from));
            self.jumps.made.push((from, number));
        }
    }

    pub(crate) fn entry(&self, index: u32) -> &AuditEntry {
        &self.entries[index]
    }

    /// What was adopted comes where it was adopted.
    pub(crate) fn as_logged(&self) -> impl Iterator<Item = &AuditEntry> {
        self.entries.iter()
    }

    /// The earliest that any entry bears, or 0. Entries from before the network had a time bear none.
    pub(crate) fn first_date(&self) -> Time {
        self.entries.iter().map(|entry| entry.at).filter(|at| *at > Time(0)).min().unwrap_or_default()
    }

    /// The earliest date that an operator's act from `time` on can bear. It is earlier if the time was unknown then.
    pub(crate) fn earliest_date_since(&self, time: Time) -> Time {
        let (mut earliest, mut last_act) = (time, None);
        for (_, entry) in self.newest_first().filter(|(_, entry)| entry.at < time) {
            let is_backdating = entry.action == BACKDATING;
            // Only operators' entries bear the authority's time. Others may go by wall clocks.
            if !is_backdating && entry.operator.starts_with('(') {
                continue;
            } else if last_act.is_some_and(|date| date != entry.at) {
                break;
            }
            (earliest, last_act) = if is_backdating { (entry.at, None) } else { (earliest, Some(entry.at)) };
        }
        earliest
    }

    /// After revocations have been given other numbers.
    pub(super) fn renumber(&mut self, new_number: impl Fn(u64) -> Option<u64>) {
        for index in 0..self.entries.len() as u32 {
            let revocation = self.entries[index].revocation.and_then(&new_number);
            if revocation != self.entries[index].revocation {
                self.entries[index].revocation = revocation;
            }
        }
    }

    pub(super) fn is_sound(&self) -> bool {
        self.order.0.values().all(|index| (*index as usize) < self.entries.len())
    }

    /// Puts an entry after all others. Returns the id and the dossier of its card.
    pub(super) fn rank_last(
        &mut self,
        index: u32,
        request: Option<RequestId>,
        by_operator: bool,
        names: &NamesKey,
    ) -> ([u8; 16], pb::AuditDossier) {
        let AuditEntry { at, operator, action, mut subject, reason, .. } = self.entries[index].clone();
        subject.truncate(subject.floor_char_boundary(SUBJECT_BYTES_MAX));
        let next = self.order.0.last_key_value().map_or(0, |((rank, _), _)| rank.saturating_add(1));
        let (rank, request) = (next.max(rank_at(at)), request.map(|it| it.to_bytes()).unwrap_or_default());
        let dossier =
            pb::AuditDossier { rank, at: at.0, operator, by_operator, action, subject, reason, request };
        let id = card_id(&dossier, names);
        Arc::make_mut(&mut self.order.0).insert((rank, id), index);
        (id, dossier)
    }

    /// A revocation says who made it and when. That stands in for its entry until the card is back.
    pub(super) fn stand_in(&mut self, request: RequestId, entry: AuditEntry) {
        Arc::make_mut(&mut self.order.0).insert((rank_at(entry.at), request.0), self.entries.push(entry));
    }

    pub(super) fn adopt(&mut self, id: [u8; 16], dossier: &pb::AuditDossier, revocation: Option<u64>) {
        let pb::AuditDossier { rank, at, operator, action, subject, reason, .. } = dossier.clone();
        let order = Arc::make_mut(&mut self.order.0);
        if let Some(request) = RequestId::parse(&dossier.request).ok().filter(|_| dossier.by_operator) {
            order.remove(&(rank_at(Time(at)), request.0));
        }
        let entry = AuditEntry { at: Time(at), operator, action, subject, reason, revocation };
        order.insert((rank, id), self.entries.push(entry));
    }
}

/// Goes ahead of the acts that bear `date` because the time is unknown.
pub(crate) fn backdating(date: Time) -> AuditEntry {
    AuditEntry {
        at: date,
        operator: "(authority)".to_owned(),
        action: BACKDATING.to_owned(),
        subject: "changes bear this date until the time is known".to_owned(),
        reason: String::new(),
        revocation: None,
    }
}

/// Such an entry tells what this log has believed, so it gets no card and no other log takes it.
pub(super) fn is_adoption(dossier: &pb::AuditDossier) -> bool {
    dossier.action.starts_with("adopt ")
}

fn rank_at(time: Time) -> u64 {
    time.0.saturating_mul(RANKS_A_MILLISECOND)
}

/// Derived, so that an old backup gives the same cards each time it is restored. The key keeps relays from guessing.
fn card_id(dossier: &pb::AuditDossier, names: &NamesKey) -> [u8; 16] {
    Hash::of(&[b"postern/1/audit-id", names.as_bytes(), &dossier.encode_to_vec()]).first_half()
}
