//! One edge's receipts, one for each run. None is dropped while a bundle can still need it as proof that its
//! predecessor was collected. Their bytes stay on disk, but for those of the highest.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::{Bound, Deref, DerefMut};
use std::sync::LazyLock;
use std::time::Duration;

use postern_store::{Location, Store};
use postern_wire::{Hash, Place, Receipt, Skip, SkipReason, Time, pb};
use smallvec::SmallVec;

use super::rivals::Fingerprint;
use crate::work::{Slice, counted};

/// So many of the last runs keep their receipts for good, for a sender that comes late to read them.
/// A summary lists as many at first.
pub(crate) const RECENT_RUNS: usize = 8;
/// Receipts go on the hour, between one and two hours late, so that custodians seldom differ by their clocks.
const DROP_PERIOD: Duration = Duration::from_secs(3600);
pub(super) const PARENT_SEARCH_MAX: usize = 64;
/// An edge can have millions.
pub(crate) const SIFTED_AT_ONCE: usize = 8_192;
/// Of those sifted at once. Beyond it they go, or an edge's two ends could fill a relay with branches. So many that
/// stay tell a report that others may have gone.
pub(crate) const BRANCHED_KEPT_MAX: usize = 2_048;

/// A run's first sequence number, and its id. That puts ancestors first.
pub(crate) type RunKey = (u64, u64);

pub(crate) fn run_key(place: &Place) -> RunKey {
    (place.first, place.run)
}

/// The number of the period in which `time` lies.
pub(super) fn drop_period(time: Time) -> u32 {
    (time.0 / DROP_PERIOD.as_millis() as u64).min((u32::MAX - 2).into()) as u32
}

pub(crate) struct HeldReceipt {
    pub(crate) seq: u64,
    pub(crate) serial: u64,
    pub(crate) parent: u64,
    pub(crate) at: Location,
    pub(super) fingerprint: Option<Fingerprint>,
    /// The period from which nothing needs it.
    spare_from: u32,
}

#[derive(Default)]
pub(crate) struct Receipts {
    by_run: BTreeMap<RunKey, HeldReceipt>,
    /// The skips that reach into a receipt's own run. Few have any.
    own_skips: BTreeMap<RunKey, Box<[Skip]>>,
    /// The one that senders and restored recipients ask for nearly always.
    highest: Option<(Place, SmallVec<[u8; 128]>)>,
    /// The highest serial, and the most positions in one run, so far.
    serial_max: u64,
    run_length_max: u64,
    /// Of all runs and their sequence numbers, in any order.
    digest: u128,
    /// None can be dropped before this period.
    spare_from: u32,
    /// Where the search for those goes on.
    next_spare: Option<RunKey>,
    /// No later position, reminder or report needs them.
    pub(super) are_for_files: bool,
}

/// Takes no room until it is changed. An edge that has never been collected from has no receipt.
#[derive(Default)]
pub(crate) struct LazyReceipts(Option<Box<Receipts>>);

impl Deref for LazyReceipts {
    type Target = Receipts;

    fn deref(&self) -> &Receipts {
        static NONE: LazyLock<Receipts> = LazyLock::new(Receipts::default);
        self.0.as_deref().unwrap_or_else(|| &NONE)
    }
}

impl DerefMut for LazyReceipts {
    fn deref_mut(&mut self) -> &mut Receipts {
        self.0.get_or_insert_default()
    }
}

/// A peer's summary of one edge, and how far this relay has compared it.
#[derive(Default)]
pub(crate) struct TheirEdge {
    /// Its last part, and nearly always its only one.
    pub(crate) summary: pb::EdgeSummary,
    /// The receipts in the earlier parts, as each run's sequence number.
    earlier: BTreeMap<u64, u64>,
    next: Option<RunKey>,
}

impl TheirEdge {
    pub(crate) fn add(&mut self, part: pb::EdgeSummary) {
        for &[run, seq] in
            counted(std::mem::replace(&mut self.summary, part).acknowledged.as_chunks().0.iter())
        {
            self.earlier.entry(run).and_modify(|other| *other = seq.max(*other)).or_insert(seq);
        }
    }

    pub(crate) fn is_partly_compared(&self) -> bool {
        self.next.is_some()
    }

    /// Has the last part list what the earlier ones say of these runs.
    pub(crate) fn recall(&mut self, runs: impl Iterator<Item = u64>) {
        let listed = runs
            .take_while(|_| !self.earlier.is_empty())
            .filter_map(|run| Some([run, *self.earlier.get(&run)?]));
        self.summary.acknowledged.extend(listed.flatten());
    }
}

/// How an edge's receipts compare with those in a peer's summary.
pub(crate) enum Comparison {
    /// Among those that one call has looked at.
    Missing(Vec<RunKey>),
    /// They differ among those that the summary does not list.
    Unsure,
}

impl Receipts {
    pub(crate) fn len(&self) -> usize {
        self.by_run.len()
    }

    pub(crate) fn get(&self, key: RunKey) -> Option<&HeldReceipt> {
        self.by_run.get(&key)
    }

    pub(super) fn warm_last(&self) {
        if let Some((key, held)) = self.by_run.last_key_value() {
            postern_sys::prefetch(key);
            postern_sys::prefetch(held);
        }
    }

    pub(super) fn location_mut(&mut self, key: RunKey) -> Option<&mut Location> {
        self.by_run.get_mut(&key).map(|held| &mut held.at)
    }

    pub(crate) fn iter_from(&self, key: RunKey) -> impl DoubleEndedIterator<Item = (RunKey, &HeldReceipt)> {
        counted(self.by_run.range(key..)).map(|(key, held)| (*key, held))
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = (RunKey, &HeldReceipt)> {
        self.iter_from((0, 0))
    }

    /// The `seq` of the last of the `count` lowest receipts above `after`, unless none is higher.
    ///
    /// A list is cut by `seq`, since a receipt that settles a position makes its sender blind to a rival's for it.
    pub(crate) fn cut_after(&self, after: u64, count: usize, slice: Slice) -> Option<u64> {
        let (mut lowest, mut highest) = (BinaryHeap::new(), 0);
        for ((first, _), held) in
            slice.bound(self.iter_from(self.first_run_above(after))).filter(|(_, it)| it.seq > after)
        {
            highest = held.seq.max(highest);
            if lowest.len() == count && lowest.peek().is_some_and(|last| first > *last) {
                break;
            }
            lowest.push(held.seq);
            if lowest.len() > count {
                lowest.pop();
            }
        }
        lowest.pop().filter(|last| *last < highest && !slice.is_over())
    }

    /// The same for a list that has every receipt which can cover the position.
    pub(crate) fn cut_behind(&self, seq: u64, slice: Slice) -> Option<u64> {
        let after = seq.checked_sub(1)?;
        let begun = self.iter_from(self.first_run_above(after)).take_while(|((first, _), _)| *first <= seq);
        let cut =
            slice.bound(begun).map(|(_, held)| held.seq).fold(self.cut_after(after, 1, slice)?, u64::max);
        (!slice.is_over()).then_some(cut)
    }

    /// The run of a receipt that shows the position's predecessor to have been collected. A receipt names only its
    /// run and that one's parent.
    pub(crate) fn proof_of_predecessor(&self, place: &Place) -> Option<RunKey> {
        let (before, seq) = place.predecessor()?;
        let names = |run| run == before || run == place.run;
        let proves = |((first, run), held): &(RunKey, &HeldReceipt)| {
            names(*run) && held.seq >= seq || names(held.parent) && *first > seq
        };
        self.iter_from(self.first_run_above(seq - 1)).find(proves).map(|(run, _)| run)
    }

    /// The run of the edge's oldest receipt, if release 0.1.0 has signed that.
    pub(crate) fn oldest_if_undated(&self) -> Option<RunKey> {
        self.iter().next().filter(|(_, held)| held.spare_from == u32::MAX).map(|(run, _)| run)
    }

    /// Those skips of a run's receipt that reach into the run.
    pub(crate) fn own_skips(&self, key: RunKey) -> &[Skip] {
        self.own_skips.get(&key).map_or(&[], |skips| skips)
    }

    /// The position and bytes of the receipt with the highest sequence number.
    pub(crate) fn highest(&self) -> Option<(Place, &[u8])> {
        self.highest.as_ref().map(|(place, bytes)| (*place, &bytes[..]))
    }

    pub(crate) fn highest_seq(&self) -> u64 {
        self.highest.as_ref().map_or(0, |(place, _)| place.seq)
    }

    pub(crate) fn digest(&self) -> u128 {
        self.digest
    }

    pub(crate) fn serial_max(&self) -> u64 {
        self.serial_max
    }

    /// No run before this one has a receipt above `seq`.
    pub(crate) fn first_run_above(&self, seq: u64) -> RunKey {
        (seq.saturating_sub(self.run_length_max), 0)
    }

    pub(crate) fn name(&self, place: &Place) -> bool {
        self.get(run_key(place)).is_some_and(|held| place.seq <= held.seq)
    }

    /// May miss a parent that is buried under many branches.
    pub(crate) fn name_predecessor(&self, place: &Place) -> bool {
        place.seq == 1 || self.of_predecessor(place).is_some_and(|held| place.seq - 1 <= held.seq)
    }

    /// The receipt of the predecessor's run, however far that goes.
    pub(super) fn of_predecessor(&self, place: &Place) -> Option<&HeldReceipt> {
        let (run, _) = place.predecessor()?;
        let mut earlier = self.by_run.range(..=run_key(place)).rev().take(PARENT_SEARCH_MAX);
        earlier.find(|(key, _)| key.1 == run).map(|(_, held)| held)
    }

    /// The receipt must be news, or one that cannot be read. Returns the record that it replaces.
    pub(super) fn insert(&mut self, receipt: &Receipt, bytes: &[u8], at: Location) -> Option<Location> {
        let Receipt { place, serial, .. } = *receipt;
        let key = run_key(&place);
        if self.highest.as_ref().is_none_or(|(top, _)| (top.seq, top.run) <= (place.seq, place.run)) {
            self.highest = Some((place, SmallVec::from_slice(bytes)));
        }
        // Version 1 does not say how long it matters.
        let spare_from = receipt.expires_at.map_or(u32::MAX, |time| drop_period(time) + 2);
        let fingerprint = receipt.lineage.map(Fingerprint::from);
        let Place { seq, parent, .. } = place;
        let replaced =
            self.by_run.insert(key, HeldReceipt { seq, serial, parent, at, fingerprint, spare_from });
        self.digest ^= term(key, place.seq) ^ replaced.as_ref().map_or(0, |old| term(key, old.seq));
        let own_skips: Box<[_]> =
            receipt.skips.iter().copied().filter(|skip| skip.to >= place.first).collect();
        if !own_skips.is_empty() {
            self.own_skips.insert(key, own_skips);
        }
        self.serial_max = self.serial_max.max(serial);
        self.run_length_max = self.run_length_max.max(place.seq - place.first + 1);
        self.spare_from = self.spare_from.min(spare_from);
        replaced.map(|old| old.at)
    }

    /// Looks at some from `next` on, or from the first. Returns the records of those that it removes, and leaves in
    /// `next` where to go on, unless it has come to the end.
    pub(super) fn remove_some(
        &mut self,
        next: &mut Option<RunKey>,
        doomed: impl Fn(RunKey, &HeldReceipt) -> bool,
    ) -> Vec<Location> {
        let from = next.unwrap_or_default();
        *next = counted(self.by_run.range(from..)).map(|(key, _)| *key).nth(SIFTED_AT_ONCE);
        let some = (Bound::Included(from), next.map_or(Bound::Unbounded, Bound::Excluded));
        let remove = |(key, held): (RunKey, HeldReceipt)| {
            self.digest ^= term(key, held.seq);
            self.own_skips.remove(&key);
            self.highest.take_if(|(top, _)| run_key(top) == key);
            held.at
        };
        self.by_run.extract_if(some, |key, held| doomed(*key, held)).map(remove).collect()
    }

    /// Whether its run's receipt reaches that position, with no skip there whose reason `counts`.
    pub(crate) fn sign_for(&self, run: u64, seq: u64, counts: impl Fn(SkipReason) -> bool) -> bool {
        let skips_it = |skip: &Skip| counts(skip.reason) && (skip.from..=skip.to).contains(&seq);
        let candidates = self.iter_from(self.first_run_above(seq.saturating_sub(1)));
        candidates
            .take_while(|((first, _), _)| *first <= seq)
            .any(|(key, held)| key.1 == run && held.seq >= seq && !self.own_skips(key).iter().any(skips_it))
    }

    pub(super) fn may_have_spare(&self, period: u32) -> bool {
        self.len() > RECENT_RUNS && (self.spare_from <= period || self.next_spare.is_some())
    }

    /// Removes some that have expired, but for the recent ones, the highest and the newest. The highest tells
    /// a restored recipient how far it had come, and the newest speaks of a restored sender's short branch.
    /// `waiting` has the sequence numbers of bundles that no receipt has freed.
    pub(super) fn remove_spare(&mut self, period: u32, waiting: &BTreeSet<u64>) -> Vec<Location> {
        let from = self.next_spare.unwrap_or_default();
        let mut branched = self.branched(from, waiting);
        let room = BRANCHED_KEPT_MAX - branched.len();
        let latecomers: Vec<_> =
            self.latecomers(from).filter(|key| !branched.contains(key)).take(room).collect();
        branched.extend(latecomers);
        let (recent, highest) =
            (self.start_of_last(RECENT_RUNS), self.highest().map(|(top, _)| run_key(&top)));
        let (newest, mut next, are_for_files) = (self.serial_max, self.next_spare, self.are_for_files);
        if next.is_none() {
            self.spare_from = period + 1;
        }
        let removed = self.remove_some(&mut next, |key, held| {
            let is_spare =
                key < recent && Some(key) != highest && held.serial < newest && !branched.contains(&key);
            held.spare_from <= period && (is_spare || are_for_files)
        });
        self.next_spare = next;
        removed
    }

    /// The runs that share a number with another, or with a waiting bundle. A report counts each number that has no
    /// receipt once, so it would miss a branch if these went.
    fn branched(&self, from: RunKey, waiting: &BTreeSet<u64>) -> BTreeSet<RunKey> {
        let before = self.by_run.range(..from).rev().take(PARENT_SEARCH_MAX);
        let mut reached = before.map(|(_, held)| held.seq).max().unwrap_or(0);
        let (mut runs, mut branched) =
            (self.iter_from(from).take(SIFTED_AT_ONCE + 1).peekable(), BTreeSet::new());
        while let Some((key @ (first, _), held)) = runs.next() {
            if branched.len() == BRANCHED_KEPT_MAX {
                break;
            } else if first <= reached
                || runs.peek().is_some_and(|((next, _), _)| *next <= held.seq)
                || waiting.range(first..).next().is_some_and(|seq| *seq <= held.seq)
            {
                branched.insert(key);
            }
            reached = reached.max(held.seq);
        }
        branched
    }

    /// The runs that were signed for after a higher one whose parent's receipt has gone. They alone show a report that
    /// their numbers were used twice: see `evidence/reuse.rs`.
    fn latecomers(&self, from: RunKey) -> impl Iterator<Item = RunKey> {
        let runs: Vec<_> = self.iter_from(from).take(SIFTED_AT_ONCE + 1).collect();
        let mut earliest_orphan = u64::MAX;
        runs.into_iter().rev().filter_map(move |(key @ (first, run), held)| {
            if self.of_predecessor(&Place { first, run, seq: first, parent: held.parent }).is_none() {
                earliest_orphan = earliest_orphan.min(held.serial);
            }
            (held.serial > earliest_orphan).then_some(key)
        })
    }

    /// Where the last `count` runs start, or the least key if there are no others.
    fn start_of_last(&self, count: usize) -> RunKey {
        let start = self.by_run.keys().nth_back(count - 1).filter(|_| self.len() > count);
        start.copied().unwrap_or_default()
    }

    fn digest_before(&self, start: RunKey) -> u128 {
        self.iter_from(start).fold(self.digest, |digest, (key, held)| digest ^ term(key, held.seq))
    }

    /// Lists the last `count`, and gives a digest of the others. So a comparison does not grow with old runs.
    pub(super) fn summary(&self, count: usize) -> pb::EdgeSummary {
        let start = self.start_of_last(count);
        let acknowledged = self.iter_from(start).flat_map(|((_, run), held)| [run, held.seq]).collect();
        let mut summary = pb::EdgeSummary { acknowledged, ..Default::default() };
        if self.len() > count {
            summary.listed_from = vec![start.0, start.1];
            summary.unlisted_digest = self.digest_before(start).to_be_bytes().to_vec().into();
        }
        summary
    }

    /// For a summary of more than can be listed at once: one part's pairs, and where the next part starts.
    pub(crate) fn list_some(&self, from: RunKey) -> (Vec<u64>, Option<RunKey>) {
        let mut runs = self.iter_from(from);
        let pairs = runs.by_ref().take(SIFTED_AT_ONCE).flat_map(|((_, run), held)| [run, held.seq]).collect();
        (pairs, runs.next().map(|(key, _)| key))
    }

    /// As a summary's `unreadable_receipts`. Any beyond one part are left to the next time.
    pub(crate) fn list_unreadable(&self, store: &Store) -> Vec<u64> {
        let unreadable = self.iter().filter(|(_, held)| store.is_unreadable(held.at));
        unreadable.take(SIFTED_AT_ONCE).flat_map(|((first, run), _)| [first, run]).collect()
    }

    /// Call it again while `theirs` is [partly compared](TheirEdge::is_partly_compared).
    pub(crate) fn compare(&self, theirs: &mut TheirEdge) -> Comparison {
        let TheirEdge { summary, earlier, next } = theirs;
        let agree_before = |start| {
            self.iter_from(start).nth(2 * SIFTED_AT_ONCE).is_none()
                && summary.unlisted_digest[..] == self.digest_before(start).to_be_bytes()
        };
        let start = match (*next, &summary.listed_from[..]) {
            (Some(next), _) => next,
            (None, &[first, run]) if agree_before((first, run)) => (first, run),
            (None, []) => (0, 0),
            _ => return Comparison::Unsure,
        };
        let mut had =
            [&summary.acknowledged, &summary.unwanted_receipts].map(|it| it.as_chunks::<2>().0).concat();
        had.sort_unstable();
        let lacks = |run, seq| {
            had.get(had.partition_point(|it| *it < [run, seq])).is_none_or(|it| it[0] != run)
                && earlier.get(&run).is_none_or(|listed| *listed < seq)
        };
        let mut runs = self.iter_from(start);
        let missing = runs.by_ref().take(SIFTED_AT_ONCE).filter(|((_, run), held)| lacks(*run, held.seq));
        let missing = missing.map(|(key, _)| key).collect();
        *next = runs.next().map(|(key, _)| key);
        Comparison::Missing(missing)
    }
}

/// Only the recipient chooses what goes in, so a collision that it contrives can harm only itself.
fn term((first, run): RunKey, seq: u64) -> u128 {
    let hash = Hash::of(&[[first, run, seq].map(u64::to_be_bytes).as_flattened()]);
    u128::from_be_bytes(hash.first_half())
}

#[test]
fn a_comparison_of_many_receipts_goes_in_parts_that_each_fit_one_slice() {
    use postern_store::{Config, MemoryDisk};

    fn in_one_slice<T>(work: impl FnOnce() -> T) -> T {
        let (slice, outcome) = (crate::work::Slice::begin(), work());
        assert!(!slice.is_over(), "all of an edge's receipts were looked at in one turn");
        outcome
    }
    let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::tiny(), |_, _| {}).unwrap();
    let at = store.append(1, &[b"x"]);
    let held =
        |seq| ((seq, seq), HeldReceipt { seq, serial: seq, parent: 0, at, fingerprint: None, spare_from: 0 });
    let all = || Receipts { by_run: (1..=100_000).map(held).collect(), ..Receipts::default() };
    for lacked in [Vec::from_iter(1..=100_000), Vec::from_iter(20..=100_000), vec![3, 8_192, 8_193, 100_000]]
    {
        let (ours, mut peers, mut theirs) = (all(), all(), TheirEdge::default());
        lacked.iter().for_each(|seq| _ = peers.by_run.remove(&(*seq, *seq)));
        theirs.add(peers.summary(RECENT_RUNS));
        in_one_slice(|| ours.compare(&mut theirs));

        let (mut theirs, mut next, mut found) = (TheirEdge::default(), Some((0, 0)), Vec::new());
        while let Some((acknowledged, rest)) = next.map(|from| in_one_slice(|| peers.list_some(from))) {
            theirs.add(pb::EdgeSummary { acknowledged, ..Default::default() });
            next = rest;
        }
        while let Comparison::Missing(runs) = in_one_slice(|| ours.compare(&mut theirs)) {
            found.extend(runs.into_iter().map(|(first, _)| first));
            if !theirs.is_partly_compared() {
                break;
            }
        }
        assert_eq!(found, lacked);
    }
}
