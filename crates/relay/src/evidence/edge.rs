//! Counts and describes one edge's bundles. A position is not a count: some expired, and branches share numbers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use postern_wire::limits::RECEIPT_SKIPS_MAX;
use postern_wire::{Place, Receipt, Skip, SkipReason, Time, pb};

use super::folded::{Folded, Held};
use super::numbers::Numbers;
use super::reuse::Reuse;
use crate::custody::{BRANCHED_KEPT_MAX, Queue, RunKey, after};

/// Receipts of branches are dropped only while the limit's worth stay. Half of those overlap an earlier one, or are
/// kept for a number that waits or was used again. The last may have lost its rival.
const SHARED_IN_DOUBT: u64 = BRANCHED_KEPT_MAX as u64 / 2 - 1;

/// What an operator is shown of a queue.
pub(crate) struct Counts {
    /// Not expired.
    pub(crate) waiting: u64,
    pub(crate) collected: u64,
}

/// `time` has surely come.
pub(crate) fn count(queue: &Queue, time: Time) -> Counts {
    let mut settling = Settling::new(queue, 0);
    queue.receipts.iter().for_each(|(key, held)| _ = settling.add(queue, key, held.seq));
    Counts { waiting: queue.valid_at(time), collected: settling.settled.collected }
}

fn lies_in(rising: &[Range<u64>], seq: u64) -> bool {
    rising.get(rising.partition_point(|it| it.end <= seq)).is_some_and(|it| it.start <= seq)
}

fn stretch(run: u64, from: u64, to: u64) -> pb::Stretch {
    pb::Stretch { run, from, to, ..Default::default() }
}

pub(super) fn highest_skips(queue: &Queue) -> Vec<Skip> {
    let highest = queue.receipts.highest().and_then(|(_, bytes)| Receipt::parse(bytes).ok());
    highest.map(|receipt| receipt.skips).unwrap_or_default()
}

/// Each receipt speaks for its own run, and the highest also for the numbers whose receipts are no longer kept.
struct Settling {
    settled: pb::Settled,
    /// See [`pb::SkipEvidence::claimed`].
    claimed: VecDeque<pb::Stretch>,
    claimed_max: usize,
    highest_skips: Vec<Skip>,
    /// The highest sequence number that the receipts so far name.
    highest: u64,
}

impl Settling {
    fn new(queue: &Queue, claimed_max: usize) -> Self {
        let (settled, claimed) = Default::default();
        Self { settled, claimed, claimed_max, highest_skips: highest_skips(queue), highest: 0 }
    }

    /// Receipts must come in their order. Returns the numbers before this one's run that no receipt names.
    fn add(&mut self, queue: &Queue, key @ (first, _): RunKey, seq: u64) -> Range<u64> {
        let (gap, highest_skips) = (self.highest + 1..first, std::mem::take(&mut self.highest_skips));
        self.settle(gap.clone(), &highest_skips);
        self.settle(first..seq + 1, queue.receipts.own_skips(key));
        (self.highest, self.highest_skips) = (self.highest.max(seq), highest_skips);
        gap
    }

    /// A skip that overlaps an earlier one counts only beyond it, so that it cannot stand for other numbers.
    fn settle(&mut self, mut left: Range<u64>, skips: &[Skip]) {
        for skip in skips {
            let skipped = skip.from.max(left.start)..(skip.to + 1).min(left.end);
            if skipped.is_empty() {
                continue;
            }
            self.settled.collected = self.settled.collected.saturating_add(skipped.start - left.start);
            left.start = skipped.end;
            let total = match skip.reason {
                SkipReason::Expired | SkipReason::NotMember => {
                    self.note_claim(&skipped, skip.reason == SkipReason::Expired);
                    &mut self.settled.expired
                }
                SkipReason::Unknown | SkipReason::Declined => &mut self.settled.forgotten,
                // The device had the bytes.
                SkipReason::Unopenable => &mut self.settled.collected,
            };
            *total = total.saturating_add(skipped.end - skipped.start);
        }
        self.settled.collected = self.settled.collected.saturating_add(left.end.saturating_sub(left.start));
    }

    fn note_claim(&mut self, numbers: &Range<u64>, expired: bool) {
        match self.claimed.back_mut() {
            Some(last) if (last.to + 1, last.expired) == (numbers.start, expired) => {
                last.to = numbers.end - 1
            }
            _ => {
                self.claimed.push_back(pb::Stretch { expired, ..stretch(0, numbers.start, numbers.end - 1) })
            }
        }
        if self.claimed.len() > self.claimed_max {
            self.claimed.pop_front();
        }
    }
}

/// How much is said of one edge.
pub(super) struct Scope<'a> {
    pub(super) clearances: &'a [pb::Clearance],
    pub(super) time: Time,
    pub(super) stretches_max: usize,
}

/// One ended edge's receipts, as this relay had them.
///
/// An edge can have millions, so they are read over several steps, and a leaver's edge may get more meanwhile. From the
/// first step on, no receipt frees a bundle of the edge. A receipt that comes before its run is read then counts, and
/// the tally passes over its bundles. A receipt that comes later does not count, and its bundles count as waiting.
pub(super) struct Examined {
    /// The runs that have yet to be read. Later ones had no receipt at the start.
    unread: Option<(RunKey, RunKey)>,
    /// The highest acknowledged sequence number of each run.
    runs: BTreeMap<u64, u64>,
    /// The same for the last runs, which are listed.
    latest: VecDeque<(RunKey, u64)>,
    settling: Settling,
    /// The numbers below the highest whose receipts are no longer kept.
    gaps: Vec<Range<u64>>,
    reuse: Reuse,
    /// Like `gaps`, where a later branch has receipts for the same numbers. Known once all are read.
    reused: Vec<Range<u64>>,
    /// The runs that overlap an earlier one, and the numbers in `reused`.
    shared: u64,
}

/// Goes through an edge's waiting bundles in as many steps as that takes. No receipt may free any meanwhile, since
/// such a bundle would count neither as collected nor as waiting.
pub(super) struct Tally {
    next: Place,
    /// The highest sequence number of the bundles so far.
    highest: u64,
    folded: Folded,
    /// As in [`Examined`], with the waiting bundles whose numbers a receipt has passed.
    shared: u64,
}

impl Examined {
    pub(super) fn new(queue: &Queue, scope: &Scope) -> Self {
        let unread = queue.receipts.iter().next_back().map(|(last, _)| (RunKey::default(), last));
        let (runs, latest, gaps, reuse, reused) = Default::default();
        Self {
            unread,
            runs,
            latest,
            settling: Settling::new(queue, scope.stretches_max),
            gaps,
            reuse,
            reused,
            shared: 0,
        }
    }

    /// Reads up to `count` receipts, and returns how many.
    pub(super) fn read_some(&mut self, queue: &Queue, scope: &Scope, count: usize) -> usize {
        let Some((from, last)) = self.unread else { return 0 };
        let mut receipts = queue.receipts.iter_from(from).take_while(|(key, _)| *key <= last);
        let mut seen = 0;
        for (key @ (first, run), held) in receipts.by_ref().take(count) {
            self.shared += u64::from(first <= self.settling.highest);
            let gap = self.settling.add(queue, key, held.seq);
            self.gaps.extend((!gap.is_empty()).then_some(gap));
            self.reuse.add(first..held.seq + 1, held.serial, self.runs.contains_key(&held.parent));
            self.runs.insert(run, held.seq);
            self.latest.push_front((key, held.seq));
            self.latest.truncate(scope.stretches_max);
            seen += 1;
        }
        self.unread = receipts.next().map(|(next, _)| (next, last));
        if self.is_read() {
            self.reused = self.reuse.take_found();
            // The receipts that said what became of them are gone.
            let counts = self.reused.iter().map(|numbers| numbers.end - numbers.start);
            let (reused, forgotten) =
                (counts.fold(0, u64::saturating_add), &mut self.settling.settled.forgotten);
            (*forgotten, self.shared) =
                (forgotten.saturating_add(reused), self.shared.saturating_add(reused));
        }
        seen
    }

    pub(super) fn is_read(&self) -> bool {
        self.unread.is_none()
    }

    fn has_counted(&self, queue: &Queue, place: &Place) -> bool {
        self.runs.get(&place.run).is_some_and(|through| place.seq <= *through) && queue.is_acknowledged(place)
    }

    /// How far the receipts have counted a position's run, if at all.
    fn counted_through(&self, run: u64, seq: u64) -> Option<u64> {
        self.runs.get(&run).copied().max(lies_in(&self.gaps, seq).then_some(seq))
    }

    /// A run's receipt is dropped in the end. Then a higher one stands for it, unless the run still waits.
    pub(super) fn is_acknowledged(&self, run: u64, seq: u64, waiting: &[pb::Stretch]) -> bool {
        let is_in_gap = lies_in(&self.gaps, seq) || lies_in(&self.reused, seq);
        match self.runs.get(&run) {
            Some(through) => seq <= *through,
            None => is_in_gap && !waiting.iter().any(|it| it.run == run && (it.from..=it.to).contains(&seq)),
        }
    }

    /// All but the waiting bundles, which the tally adds.
    pub(super) fn describe(
        &self,
        queue: &Queue,
        scope: &Scope,
        handed: impl Iterator<Item = (u64, Place)>,
        numbers: Option<&Numbers>,
    ) -> (pb::EdgeEvidence, Tally) {
        let Settling { settled, highest, .. } = self.settling;
        let may_lack_branches = self.shared >= SHARED_IN_DOUBT;
        let has_branches = self.shared > 0;
        let mut evidence = pb::EdgeEvidence {
            settled: Some(settled),
            highest,
            may_lack_branches,
            has_branches,
            ..Default::default()
        };
        let ranges = numbers.into_iter().flat_map(|numbers| numbers.ranges(scope.stretches_max));
        evidence.skips = Some(pb::SkipEvidence {
            handed: ranges.map(|(from, to)| stretch(0, from, to)).collect(),
            claimed: self.settling.claimed.iter().copied().collect(),
        });
        self.add_receipts(queue, scope.stretches_max, &mut evidence);
        for (from, last) in handed {
            let is_waiting = queue.get(&last).is_some() && !self.has_counted(queue, &last);
            if is_waiting || !self.is_acknowledged(last.run, last.seq, &[]) {
                let from = from.max(self.runs.get(&last.run).map_or(0, |through| through + 1));
                evidence.handed.push(stretch(last.run, from, last.seq));
            }
        }
        (
            evidence,
            Tally {
                next: Place::default(),
                highest: 0,
                folded: Folded::new(highest, self.shared > 0),
                shared: self.shared,
            },
        )
    }

    fn add_receipts(&self, queue: &Queue, stretches_max: usize, evidence: &mut pb::EdgeEvidence) {
        let mut add_skips = |span: pb::Stretch, skips: &[Skip]| {
            for skip in skips {
                let skipped = stretch(span.run, skip.from.max(span.from), skip.to.min(span.to));
                match skip.reason {
                    SkipReason::Expired | SkipReason::NotMember => evidence.expired.push(skipped),
                    SkipReason::Unknown | SkipReason::Declined => evidence.forgotten.push(skipped),
                    SkipReason::Unopenable => {}
                }
            }
        };
        add_skips(stretch(0, 0, u64::MAX), &self.settling.highest_skips);
        // Skips are the recipient's to make up, so they count against the limit like receipts.
        let mut skips_left = stretches_max + RECEIPT_SKIPS_MAX;
        for &(key @ (first, run), seq) in &self.latest {
            let Some(left) = skips_left.checked_sub(queue.receipts.own_skips(key).len()) else { break };
            skips_left = left;
            evidence.acknowledged.push(stretch(run, first, seq));
            add_skips(stretch(run, first, seq), queue.receipts.own_skips(key));
        }
    }
}

impl Tally {
    /// Adds up to `count` bundles. Returns how many, the places of those that were queued before some
    /// clearance's end, as far as they are described, and the places of the later ones that may be repeats.
    pub(super) fn add_waiting(
        &mut self,
        (queue, receipts): (&Queue, &Examined),
        scope: &Scope,
        count: usize,
        evidence: &mut pb::EdgeEvidence,
    ) -> (usize, Vec<Place>, Vec<Place>) {
        // How many clearances cover a bundle. An undated one may have gone out with none.
        let covering = |queued: u64| {
            scope.clearances.iter().filter(|it| queued < it.until).count() + usize::from(queued == 0)
        };
        let (mut early, mut later, mut seen) = (Vec::new(), Vec::new(), 0);
        for (place, entry) in queue.iter_from(self.next).take(count) {
            (self.next, seen) = (after(place), seen + 1);
            let (queued_after, expired) = (entry.queued_after().0, entry.has_expired(scope.time));
            // The receipt that passed over it has counted it. One that names its number in another run has not.
            if expired && lies_in(&receipts.gaps, place.seq) || receipts.has_counted(queue, &place) {
                continue;
            }
            self.shared = self.shared.saturating_add((place.seq <= evidence.highest).into());
            // Runs come in the order of their first numbers, so a line's numbers only rise.
            evidence.has_branches |= place.seq <= evidence.highest.max(self.highest);
            self.highest = self.highest.max(place.seq);
            let held = match expired {
                true if entry.outlives_ancestors() => Held::StandIn,
                true => Held::Expired,
                false => Held::Valid,
            };
            evidence
                .folded
                .extend(self.folded.add(place, held, |run, seq| receipts.counted_through(run, seq)));
            evidence.may_lack_branches |= self.shared >= SHARED_IN_DOUBT
                || self.folded.may_lack_some()
                || evidence.folded.len() > scope.stretches_max;
            evidence.folded.truncate(scope.stretches_max);
            let class = covering(queued_after);
            if class == 0 {
                let earliest = if evidence.later == 0 { queued_after } else { evidence.later_after };
                (evidence.later, evidence.later_after) = (evidence.later + 1, earliest.min(queued_after));
                // No run has a bundle twice.
                if queue.spans() > 1 || receipts.runs.keys().any(|run| *run != place.run) {
                    later.push(place);
                }
                continue;
            }
            let goes_on = |last: &&mut pb::Stretch| {
                (last.run, last.to + 1, last.expired, covering(last.queued_after))
                    == (place.run, place.seq, expired, class)
            };
            if let Some(last) = evidence.early.last_mut().filter(goes_on) {
                (last.to, last.queued_after) = (place.seq, last.queued_after.min(queued_after));
            } else if evidence.early.len() < scope.stretches_max {
                evidence.early.push(pb::Stretch {
                    queued_after,
                    expired,
                    ..stretch(place.run, place.seq, place.seq)
                });
            } else {
                evidence.unlisted += 1;
                continue;
            }
            early.push(place);
        }
        (seen, early, later)
    }
}
