//! The audit trail: each record, and its words. Each entry has a card, so that relays can give it back after a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use postern_admin::AuditEntry;
use postern_seal::NamesKey;
use postern_wire::{Hash, Message, RequestId, Time, pb};
use serde::{Deserialize, Serialize};

use super::operators::Operators;
use super::records::{Detail, Record, Verb};
use super::released::sentences;
use super::table::Table;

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

#[derive(Default)]
pub(crate) struct Audit {
    pub(super) entries: Table<AuditEntry>,
    /// By the same indexes.
    pub(super) records: Table<Record>,
    pub(super) order: AuditOrder,
    pub(super) jumps: Jumps,
    /// The indexes of the records that can have given a membership, by their dates.
    givings: BTreeSet<(Time, u32)>,
    /// See [`Self::was_surely_added_by_name`].
    added_alone: BTreeMap<String, bool>,
}

impl Audit {
    /// `None` if the parts do not fit each other.
    pub(super) fn open(
        entries: Table<AuditEntry>,
        mut records: Table<Record>,
        order: AuditOrder,
        jumps: Jumps,
    ) -> Option<Self> {
        if records.len() == 0 {
            entries.iter().for_each(|it| _ = records.push(sentences::record(it)));
        }
        let is_sound =
            records.len() == entries.len() && order.0.values().all(|index| (*index as usize) < entries.len());
        let mut this = Self { entries, records, order, jumps, ..Self::default() };
        (0..this.records.len() as u32).for_each(|index| this.index(index));
        is_sound.then_some(this)
    }

    /// Returns its index. It has no place in the order yet.
    pub(super) fn push(&mut self, record: Record, words: AuditEntry) -> u32 {
        self.entries.push(words);
        let index = self.records.push(record);
        self.index(index);
        index
    }

    fn index(&mut self, index: u32) {
        let Record { at, verb, detail, .. } = &self.records[index];
        self.givings.extend((verb.is_regrouping() || *verb == Verb::DeviceAdd).then_some((*at, index)));
        if let Detail::Added(name) | Detail::AddedOrImported(name) = detail {
            self.added_alone.insert(name.clone(), matches!(detail, Detail::Added(_)));
        }
    }

    pub(super) fn givings_at(&self, at: Time) -> impl Iterator<Item = &Record> {
        self.givings.range((at, 0)..=(at, u32::MAX)).map(|(_, index)| &self.records[*index])
    }

    /// `None` unless the name was logged as a `device add`.
    pub(super) fn was_surely_added_by_name(&self, name: &str) -> Option<bool> {
        self.added_alone.get(name).copied()
    }

    /// With their indexes.
    pub(crate) fn newest_first(&self) -> impl Iterator<Item = (u32, &Record)> {
        self.order.0.values().rev().map(|index| (*index, &self.records[*index]))
    }

    /// The newest first, each with its rank. Unlike its number, that outlasts a restore.
    pub(super) fn ranked(&self) -> impl Iterator<Item = (u64, &Record)> {
        self.order.0.iter().rev().map(|((rank, _), index)| (*rank, &self.records[*index]))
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

    pub(crate) fn record(&self, index: u32) -> &Record {
        &self.records[index]
    }

    /// For people.
    pub(crate) fn words(&self, index: u32) -> &AuditEntry {
        &self.entries[index]
    }

    /// The earliest that any entry bears, or 0. Entries from before the network had a time bear none.
    pub(crate) fn first_date(&self) -> Time {
        self.entries.iter().map(|entry| entry.at).filter(|at| *at > Time(0)).min().unwrap_or_default()
    }

    /// The earliest date that an operator's act from `time` on can bear. It is earlier if the time was unknown then.
    pub(crate) fn earliest_date_since(&self, operators: &Operators, time: Time) -> Time {
        let (mut earliest, mut last_act) = (time, None);
        for (_, entry) in self.newest_first().filter(|(_, entry)| entry.at < time) {
            let is_backdating = entry.verb == Verb::Backdate;
            // Only operators' entries bear the authority's time. Others may go by wall clocks.
            if !is_backdating && entry.keys(operators).is_empty() {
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

    /// Puts an entry after all others. Returns the id and the dossier of its card.
    pub(super) fn rank_last(
        &mut self,
        index: u32,
        request: Option<RequestId>,
        by_operator: bool,
        record: Bytes,
        names: &NamesKey,
    ) -> ([u8; 16], pb::AuditDossier) {
        let AuditEntry { at, operator, action, mut subject, reason, .. } = self.entries[index].clone();
        subject.truncate(subject.floor_char_boundary(SUBJECT_BYTES_MAX));
        let next = self.order.0.last_key_value().map_or(0, |((rank, _), _)| rank.saturating_add(1));
        let (rank, request) = (next.max(rank_at(at)), request.map(|it| it.to_bytes()).unwrap_or_default());
        let dossier = pb::AuditDossier {
            rank,
            at: at.0,
            operator,
            by_operator,
            action,
            subject,
            reason,
            request,
            record,
        };
        let id = card_id(&dossier, names);
        Arc::make_mut(&mut self.order.0).insert((rank, id), index);
        (id, dossier)
    }

    /// A revocation says who made it and when. That stands in for its entry until the card is back.
    pub(super) fn stand_in(&mut self, request: RequestId, entry: AuditEntry) {
        // A released snapshot has these too, and must give what a replay does.
        let (rank, index) = (rank_at(entry.at), self.push(sentences::record(&entry), entry));
        Arc::make_mut(&mut self.order.0).insert((rank, request.0), index);
    }

    /// Returns its record, unless that is one which no other log takes.
    pub(super) fn adopt(
        &mut self,
        id: [u8; 16],
        dossier: &pb::AuditDossier,
        revocation: Option<u64>,
    ) -> Option<&Record> {
        let pb::AuditDossier { rank, at, operator, action, subject, reason, .. } = dossier.clone();
        let words = AuditEntry { at: Time(at), operator, action, subject, reason, revocation };
        let record = postcard::from_bytes(&dossier.record).unwrap_or_else(|_| sentences::record(&words));
        let index = (record.verb != Verb::Adopt).then(|| self.push(record, words))?;
        let order = Arc::make_mut(&mut self.order.0);
        if let Some(request) = RequestId::parse(&dossier.request).ok().filter(|_| dossier.by_operator) {
            order.remove(&(rank_at(Time(at)), request.0));
        }
        order.insert((rank, id), index);
        Some(&self.records[index])
    }
}

pub(super) fn rank_at(time: Time) -> u64 {
    time.0.saturating_mul(RANKS_A_MILLISECOND)
}

/// Derived, so that an old backup gives the same cards each time it is restored. The key keeps relays from guessing.
fn card_id(dossier: &pb::AuditDossier, names: &NamesKey) -> [u8; 16] {
    Hash::of(&[b"postern/1/audit-id", names.as_bytes(), &dossier.encode_to_vec()]).first_half()
}
