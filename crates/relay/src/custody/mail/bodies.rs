//! Bodies that are kept apart from their envelopes: those with several chunks or several recipients.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::time::Duration;

use postern_store::{Location, Store};
use postern_wire::limits::{
    BODY_BYTES_MAX, CHUNK_BYTES, CHUNKS_MAX, LOOSE_UPLOAD_BYTES_MAX, LOOSE_UPLOAD_TIME_MAX,
};
use postern_wire::{BootTime, BundleId, DeviceId, IdMap, Lane, Partition};
use slab::Slab;
use smallvec::SmallVec;

use super::record::{self, BodyKey};
use super::usage::Accounts;
use super::{Entry, Free};
use crate::work::counted;

/// How long an envelope may take to follow its body on one link.
const UNCLAIMED_TIME_MAX: Duration = Duration::from_secs(30);

pub(crate) struct Body {
    pub(crate) key: BodyKey,
    pub(crate) chunks: SmallVec<[Location; 1]>,
    pub(crate) bytes: u32,
    /// Whose account it is in: that of the first envelope that has named it, and until then the main one.
    /// Recovery also finds chunks that were freed, so what it has found is in none until it is named or uploaded to.
    lane: Option<Lane>,
    /// How many envelopes of each partition name it, in the order of the partitions.
    claims: SmallVec<[(Partition, u32); 2]>,
}

impl Body {
    /// An envelope names it, and so it is complete.
    pub(crate) fn is_claimed(&self) -> bool {
        !self.claims.is_empty()
    }

    pub(crate) fn is_charged(&self) -> bool {
        self.lane.is_some()
    }

    /// Only the last chunk of a body is short.
    pub(crate) fn can_grow(&self) -> bool {
        !self.is_claimed()
            && self.chunks.len() < CHUNKS_MAX
            && self.bytes as usize == self.chunks.len() * CHUNK_BYTES
    }
}

/// Of a body that no envelope names.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub(super) ends_at: BootTime,
    /// From then on it may well be a leftover, and goes as soon as its room is wanted. `None` for an upload that is under way.
    spare_from: Option<BootTime>,
}

impl Wait {
    fn begin(now: BootTime, may_be_leftover: bool) -> Self {
        Self {
            ends_at: now + LOOSE_UPLOAD_TIME_MAX,
            spare_from: may_be_leftover.then(|| now + UNCLAIMED_TIME_MAX),
        }
    }

    pub(super) fn is_spare(self, now: BootTime) -> bool {
        self.spare_from.is_some_and(|from| from < now)
    }
}

#[derive(Default)]
pub(crate) struct Bodies {
    /// Boxed, or to grow would take a long turn.
    all: Slab<Box<Body>>,
    by_key: BTreeMap<BodyKey, usize>,
    loose: BTreeMap<usize, Wait>,
    loose_chunks: IdMap<DeviceId, usize>,
    /// Those of them that are in no account.
    uncharged_chunks: IdMap<DeviceId, usize>,
    /// What the partitions' totals count more than once, since several of them name one body.
    repeated_bytes: u64,
    pub(super) accounts: Accounts,
}

impl Bodies {
    pub(crate) fn find(&self, key: &BodyKey) -> Option<(usize, &Body)> {
        self.by_key.get(key).map(|&index| (index, self.get(index)))
    }

    pub(crate) fn get(&self, index: usize) -> &Body {
        &self.all[index]
    }

    /// Brings these entries' bodies into the processor's cache together.
    pub(super) fn warm(&self, entries: &[Entry]) {
        entries.iter().filter_map(Entry::body).for_each(|index| postern_sys::prefetch(self.get(index)));
    }

    pub(super) fn of_sender_after(
        &self,
        sender: DeviceId,
        last: Option<BundleId>,
    ) -> impl Iterator<Item = &Body> {
        let start = last.map_or(Included((sender, BundleId([0; _]))), |last| Excluded((sender, last)));
        let own = self.by_key.range((start, Included((sender, BundleId([u8::MAX; _])))));
        counted(own).map(|(_, index)| self.get(*index))
    }

    pub(crate) fn chunk(&self, key: &BodyKey, chunk: u32) -> Option<Location> {
        self.find(key)?.1.chunks.get(chunk as usize).copied()
    }

    pub(super) fn chunk_mut(&mut self, key: &BodyKey, chunk: u32) -> Option<&mut Location> {
        self.all[*self.by_key.get(key)?].chunks.get_mut(chunk as usize)
    }

    pub(crate) fn may_upload(&self, sender: DeviceId) -> bool {
        self.loose_bytes(sender) + CHUNK_BYTES as u64 <= LOOSE_UPLOAD_BYTES_MAX
    }

    /// Call it before a chunk is admitted. Uploads that take turns could use up the limit with none complete, so
    /// one that goes on pushes out the sender's least advanced others, until a whole body fits. Leftovers go before that.
    pub(super) fn make_way(&mut self, store: &mut Store, now: BootTime, key: BodyKey, chunk: u32) {
        // Its sender has come back to it, so it is no leftover.
        if let Some((index, _)) = self.find(&key).filter(|(_, body)| !body.is_charged()) {
            self.move_to_account(index, Lane::Main);
        }
        if !self.may_upload(key.0) {
            self.discard_loose(store, |body, wait| {
                body.key.0 == key.0 && body.key != key && wait.is_spare(now)
            });
        }
        if chunk == 0 || self.may_upload(key.0) || !self.is_next(&key, chunk) {
            return;
        }
        let loose = counted(self.loose.keys()).map(|index| &self.all[*index]);
        let others = loose.filter(|body| body.key.0 == key.0 && body.key != key);
        let mut others: Vec<_> = others.map(|body| (body.chunks.len(), body.key)).collect();
        others.sort_unstable();
        for (_, other) in others {
            if self.loose_bytes(key.0) + BODY_BYTES_MAX as u64 > LOOSE_UPLOAD_BYTES_MAX {
                self.abandon(store, &other);
            }
        }
    }

    /// A short chunk counts as a full one, since it costs as much memory.
    pub(super) fn loose_bytes(&self, sender: DeviceId) -> u64 {
        (self.loose_chunks(sender) * CHUNK_BYTES) as u64
    }

    /// The part of [`Self::loose_bytes`] that is in the sender's account.
    pub(super) fn charged_loose_bytes(&self, sender: DeviceId) -> u64 {
        let uncharged = self.uncharged_chunks.get(&sender).copied().unwrap_or(0);
        ((self.loose_chunks(sender) - uncharged) * CHUNK_BYTES) as u64
    }

    fn loose_chunks(&self, sender: DeviceId) -> usize {
        self.loose_chunks.get(&sender).copied().unwrap_or(0)
    }

    /// Takes only the chunk that comes next.
    pub(super) fn write(&mut self, store: &mut Store, now: BootTime, key: BodyKey, chunk: u32, data: &[u8]) {
        if (1..=CHUNK_BYTES).contains(&data.len()) && self.is_next(&key, chunk) {
            let at = record::append_chunk(store, key, chunk, data);
            let index = self.attach(key, at, Wait::begin(now, data.len() < CHUNK_BYTES));
            self.move_to_account(index, Lane::Main);
        }
    }

    /// Takes a chunk that recovery found, if it comes next.
    pub(super) fn recover(&mut self, now: BootTime, key: BodyKey, chunk: u32, at: Location) -> bool {
        let is_next = self.is_next(&key, chunk);
        if is_next {
            // Chunks that were freed come back too.
            self.attach(key, at, Wait::begin(now, true));
        }
        is_next
    }

    fn is_next(&self, key: &BodyKey, chunk: u32) -> bool {
        self.find(key).map_or(chunk == 0, |(_, body)| body.can_grow() && body.chunks.len() == chunk as usize)
    }

    fn attach(&mut self, key: BodyKey, at: Location, wait: Wait) -> usize {
        let empty = || Body { key, chunks: SmallVec::new(), bytes: 0, lane: None, claims: SmallVec::new() };
        let index = *self.by_key.entry(key).or_insert_with(|| self.all.insert(empty().into()));
        match self.all[index].lane {
            Some(lane) => self.accounts.charge(key.0, lane, at),
            None => *self.uncharged_chunks.entry(key.0).or_default() += 1,
        }
        self.all[index].chunks.push(at);
        self.all[index].bytes += record::chunk_data_bytes(at);
        *self.loose_chunks.entry(key.0).or_default() += 1;
        self.loose.insert(index, wait);
        index
    }

    /// An envelope has come that needs the body no longer. One for another recipient may follow at once.
    pub(super) fn note_unneeded(&mut self, now: BootTime, key: &BodyKey) {
        if let Some(wait) = self.by_key.get(key).and_then(|index| self.loose.get_mut(index)) {
            *wait = Wait { ends_at: wait.ends_at.min(now + UNCLAIMED_TIME_MAX), spare_from: Some(now) };
        }
    }

    pub(crate) fn repeated_bytes(&self) -> u64 {
        self.repeated_bytes
    }

    /// Counts one more envelope that names the body. Returns the bytes by which that makes the partition larger.
    pub(super) fn claim(&mut self, index: usize, partition: Partition, lane: Lane) -> u64 {
        if !self.all[index].is_claimed() {
            self.unloose(index);
            self.move_to_account(index, lane);
        }
        let body = &mut self.all[index];
        match body.claims.binary_search_by_key(&partition, |(partition, _)| *partition) {
            Ok(known) => {
                body.claims[known].1 += 1;
                0
            }
            Err(place) => {
                self.repeated_bytes += if body.is_claimed() { u64::from(body.bytes) } else { 0 };
                body.claims.insert(place, (partition, 1));
                body.bytes.into()
            }
        }
    }

    /// Returns the bytes by which that makes the partition smaller.
    pub(super) fn release(
        &mut self,
        store: &mut Store,
        free: Free,
        index: usize,
        partition: Partition,
    ) -> u64 {
        let body = &mut self.all[index];
        let known = body.claims.binary_search_by_key(&partition, |(partition, _)| *partition);
        let known = known.expect("a release follows a claim");
        body.claims[known].1 -= 1;
        if body.claims[known].1 > 0 {
            return 0;
        }
        body.claims.remove(known);
        let bytes = u64::from(body.bytes);
        if !body.is_claimed() {
            self.discard(store, free, index);
        } else {
            self.repeated_bytes -= bytes;
        }
        bytes
    }

    /// Discards the loose bodies that `doomed` picks, by the body and its wait.
    pub(super) fn discard_loose(&mut self, store: &mut Store, doomed: impl Fn(&Body, Wait) -> bool) {
        let picked = counted(self.loose.iter()).filter(|(index, wait)| doomed(&self.all[**index], **wait));
        for index in picked.map(|(index, _)| *index).collect::<Vec<_>>() {
            self.unloose(index);
            self.discard(store, Store::free, index);
        }
    }

    /// Discards one body, unless an envelope names it.
    pub(super) fn abandon(&mut self, store: &mut Store, key: &BodyKey) {
        if let Some(index) = self.by_key.get(key).copied().filter(|index| self.loose.contains_key(index)) {
            self.unloose(index);
            self.discard(store, Store::free, index);
        }
    }

    fn move_to_account(&mut self, index: usize, lane: Lane) {
        let body = &mut self.all[index];
        let former = body.lane.replace(lane);
        if former.is_none() {
            uncount(&mut self.uncharged_chunks, body);
        }
        for &at in body.chunks.iter().take_while(|_| former != Some(lane)) {
            former.into_iter().for_each(|former| self.accounts.refund(body.key.0, former, at));
            self.accounts.charge(body.key.0, lane, at);
        }
    }

    fn unloose(&mut self, index: usize) {
        if self.loose.remove(&index).is_some() {
            uncount(&mut self.loose_chunks, &self.all[index]);
        }
    }

    fn discard(&mut self, store: &mut Store, free: Free, index: usize) {
        let body = self.all.remove(index);
        self.by_key.remove(&body.key);
        if !body.is_charged() {
            uncount(&mut self.uncharged_chunks, &body);
        }
        for at in body.chunks {
            body.lane.into_iter().for_each(|lane| self.accounts.refund(body.key.0, lane, at));
            free(store, at);
        }
    }
}

fn uncount(chunks_by_sender: &mut IdMap<DeviceId, usize>, body: &Body) {
    let (sender, _) = body.key;
    match chunks_by_sender[&sender] - body.chunks.len() {
        0 => chunks_by_sender.remove(&sender),
        left => chunks_by_sender.insert(sender, left),
    };
}
