//! Puts together what the custodians say of one edge.

use std::collections::BTreeMap;

use postern_admin::{Exposed, FileAccount, Tally};
use postern_wire::Time;
use postern_wire::pb::{EdgeEvidence, NamedBundle, Stretch};

use super::positions::Positions;
use super::repeats::{Fate, count_once, merge_times};
use super::skips::{Skips, can_be_proven};

/// What the recipient's clearances prove. Both are times of queueing.
#[derive(Clone, Copy, Default)]
pub(super) struct Bounds {
    /// Before this, a bundle may have been handed over by a relay that has not testified.
    pub doubt: u64,
    /// From here on, no relay was cleared to hand it over.
    pub cleared: u64,
}

impl Bounds {
    pub(super) const UNKNOWN: Self = Self { doubt: u64::MAX, cleared: u64::MAX };

    pub(super) fn doubt_until(self) -> Option<Time> {
        (2..u64::MAX).contains(&self.doubt).then_some(Time(self.doubt))
    }

    /// Release 0.1.0 needed no clearance, and its bundles count as queued at time 0.
    pub(super) fn spares(self, waiting: &Stretch) -> bool {
        waiting.queued_after >= self.doubt.max(1)
    }
}

/// The positions that the custodians tell apart.
struct Known<'a> {
    highest: u64,
    /// What the custodian with that receipt says.
    furthest: &'a EdgeEvidence,
    acknowledged: Positions,
    /// Not acknowledged.
    handed: Positions,
    /// Waiting, and neither of those.
    doubted: Positions,
    /// Waiting at some custodian, and out of the reach of those that have not testified.
    spared: Positions,
}

/// What one custodian had waiting.
struct Waiting {
    all: u64,
    never_handed: u64,
}

#[derive(Default)]
pub(super) struct Findings {
    pub tally: Tally,
    /// Of the never handed, those that relays still had.
    pub waiting: u64,
    /// A custodian may have dropped the receipts of further bundles.
    pub is_cut_short: bool,
    /// Some positions have no id, and may be those of bundles that count already.
    pub may_count_twice: bool,
    pub files: Option<FileAccount>,
    /// The bundles that were or may have been read, as far as they are named.
    pub exposed: Vec<(NamedBundle, Exposed)>,
}

pub(super) fn tally(said: &[EdgeEvidence], bounds: Bounds) -> Findings {
    let Some(furthest) = said.iter().max_by_key(|it| (it.highest, settled_count(it))) else {
        return Default::default();
    };
    let named = named(said);
    let known = Known::new(said, &named, furthest, bounds);
    let counted = said.iter().max_by_key(|it| (settled_count(it), it.skips.is_some())).unwrap_or(furthest);
    let (settled, skips) = (counted.settled.unwrap_or_default(), Skips::check(said, counted, bounds));
    let [listed, expired, forgotten] = [&furthest.acknowledged, &furthest.expired, &furthest.forgotten]
        .map(|it| Positions::of(it.iter().copied()));

    // One that lacks a receipt or a clearance would count again what the others have accounted for.
    let is_any_informed = said.iter().any(|it| it.later > 0 && is_informed(it, bounds));
    let current =
        said.iter().filter(|it| it.highest == known.highest && (is_informed(it, bounds) || !is_any_informed));
    let later = Positions::of(current.clone().flat_map(|it| &it.named).filter(|it| it.is_later).map(single));

    let (mut disputed, mut fates) = (0, Vec::new());
    let [claimed_expired, claimed_stopped] = [true, false].map(|expired| {
        Positions::of(
            counted.skips.iter().flat_map(|it| &it.claimed).filter(|it| it.expired == expired).copied(),
        )
    });
    for bundle in named {
        let (run, seq) = (bundle.run, bundle.seq);
        // Branches share numbers, so the highest receipt speaks only where a run's own is gone.
        let receipt = if listed.contains(run, seq) { run } else { 0 };
        let fate = match known.acknowledged.contains(run, seq) {
            true if forgotten.contains(receipt, seq) => Fate::Unknown,
            true if !expired.contains(receipt, seq) => Fate::Acknowledged,
            // A thief can sign that what he has read had expired.
            true if bundle.handed_at > 0 && disputed < settled.expired => {
                disputed += 1;
                Fate::MaybeHanded
            }
            true if !can_be_proven(said, bounds) => Fate::Unknown,
            true if claimed_expired.contains(0, seq) => Fate::Expired,
            true if claimed_stopped.contains(0, seq) => Fate::Stopped,
            false if known.handed.contains(run, seq) => Fate::MaybeHanded,
            false if known.doubted.contains(run, seq) => Fate::Unknown,
            false if known.spared.contains(run, seq) => Fate::Waiting,
            false if later.contains(run, seq) && is_any_informed => Fate::Waiting,
            false if later.contains(run, seq) => Fate::Unknown,
            _ => continue,
        };
        fates.push((bundle, fate));
    }

    let never_handed = said.iter().map(|it| known.waiting(it, bounds).never_handed).max().unwrap_or(0);
    let waiting = current.map(|it| known.waiting(it, bounds).all).max().unwrap_or(0);
    let unknown = known.doubted.count().max(waiting.saturating_sub(never_handed));
    let disputed = skips.handed.clamp(disputed, settled.expired);
    let expired = skips.expired.min(settled.expired - disputed);
    let stopped = skips.stopped.min(settled.expired - disputed - expired);
    let unproven = settled.expired - disputed - expired - stopped;
    let tally = Tally {
        acknowledged: settled.collected,
        maybe_handed: known.handed.count().saturating_add(disputed),
        unknown: unknown.saturating_add(settled.forgotten).saturating_add(unproven),
        never_handed: never_handed.saturating_add(stopped),
        expired,
    };
    let is_cut_short = said.iter().any(|it| it.may_lack_branches);
    // Only the custodian that has read the singles has compared them, and only with the bundles that it names.
    let singles =
        said.iter().filter(|it| it.singles + it.named.len() as u64 >= tally.all()).map(|it| it.singles);
    let identified = fates.len() as u64 + singles.max().unwrap_or(0);
    let may_count_twice = said.iter().any(|it| it.has_branches) && identified < tally.all();
    let files = super::files::tally(said, bounds);
    count_once(
        Findings { tally, waiting: never_handed, is_cut_short, may_count_twice, files, exposed: Vec::new() },
        fates,
    )
}

fn settled_count(said: &EdgeEvidence) -> u64 {
    said.settled.map_or(0, |it| it.collected.saturating_add(it.expired).saturating_add(it.forgotten))
}

/// Whether what it took to come after every clearance really does.
fn is_informed(said: &EdgeEvidence, bounds: Bounds) -> bool {
    said.later == 0 || said.later_after >= bounds.cleared
}

/// Each position once, with its first arrival and its first handover.
fn named(said: &[EdgeEvidence]) -> Vec<NamedBundle> {
    let mut all = BTreeMap::new();
    for new in said.iter().flat_map(|it| &it.named) {
        let known = all.entry((new.seq, new.run, &new.id[..])).or_insert_with(|| new.clone());
        merge_times(known, new);
        known.acknowledged |= new.acknowledged;
    }
    all.into_values().collect()
}

fn single(bundle: &NamedBundle) -> Stretch {
    Stretch { run: bundle.run, from: bundle.seq, to: bundle.seq, ..Default::default() }
}

/// Leaves out what has expired below the highest receipt, whose own receipt may be gone by now. A number for which
/// another run has a receipt stays: the bundle is on another branch, and that receipt says nothing of it.
fn early(said: &EdgeEvidence, furthest: &EdgeEvidence) -> impl Iterator<Item = Stretch> {
    unsettled(said.early.iter().copied(), furthest)
}

fn unsettled(all: impl Iterator<Item = Stretch>, furthest: &EdgeEvidence) -> impl Iterator<Item = Stretch> {
    all.flat_map(|it| {
        let above = Stretch { from: it.from.max(if it.expired { furthest.highest + 1 } else { 0 }), ..it };
        let receipts = if above.from > it.from { &furthest.acknowledged[..] } else { &[] };
        let rivals = receipts.iter().filter(move |receipt| ![0, receipt.run].contains(&it.run));
        let beside =
            rivals.map(move |rival| Stretch { from: it.from.max(rival.from), to: it.to.min(rival.to), ..it });
        beside.filter(|part| part.from <= part.to).chain([above])
    })
}

impl<'a> Known<'a> {
    fn new(said: &[EdgeEvidence], named: &[NamedBundle], furthest: &'a EdgeEvidence, bounds: Bounds) -> Self {
        let highest = furthest.highest;
        let all_early = || said.iter().flat_map(|it| early(it, furthest));
        let current = || said.iter().filter(|it| it.highest == highest);
        let waiting = Positions::of(current().flat_map(|it| early(it, furthest)));

        // Only the latest receipts are listed. What a custodian that is behind holds below them is covered too.
        let receipts = || said.iter().flat_map(|it| &it.acknowledged).copied();
        let listed_from = current().flat_map(|it| &it.acknowledged).map(|it| it.from).min().unwrap_or(0);
        let all_handed = || said.iter().flat_map(|it| &it.handed).copied();
        let stale = all_early().chain(all_handed()).filter(|it| it.to < listed_from);
        let inferred = Positions::of(named.iter().filter(|it| it.acknowledged).map(single).chain(stale));
        let acknowledged = inferred.without(&waiting).with(receipts());

        let logged = named.iter().filter(|it| it.handed_at > 0).map(single);
        let handed = Positions::of(all_handed().chain(logged)).without(&acknowledged);
        let spared = Positions::of(all_early().filter(|it| bounds.spares(it)));
        let doubted = Positions::of(all_early()).without(&spared).without(&acknowledged).without(&handed);
        Self { highest, furthest, acknowledged, handed, doubted, spared }
    }

    fn waiting(&self, said: &EdgeEvidence, bounds: Bounds) -> Waiting {
        let open = |stretches: Positions| stretches.without(&self.acknowledged).without(&self.handed).count();
        let early = || early(said, self.furthest);
        let spared = open(Positions::of(early().filter(|it| bounds.spares(it))));
        // Their times are lost, and so are some of their runs.
        let folded = unsettled(said.folded.iter().map(|it| Stretch { expired: true, ..*it }), self.furthest);
        let (runless, placed): (Vec<_>, _) = folded.partition(|it| it.run == 0);
        let placed = Positions::of(placed.into_iter());
        let runless = Positions::of(runless.into_iter()).without(&placed.on_any_run());
        let folded = runless.without(&self.handed.on_any_run()).count().saturating_add(open(placed));
        let only_if = |holds: bool, count: u64| if holds { count } else { 0 };
        let sum = |counts: &[u64]| counts.iter().copied().fold(0, u64::saturating_add);
        Waiting {
            all: sum(&[open(Positions::of(early())), said.unlisted, folded, said.later]),
            never_handed: sum(&[
                spared,
                only_if(bounds.doubt == 0, folded),
                only_if(is_informed(said, bounds), said.later),
            ]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_says_nothing_of_what_has_expired_under_its_number_on_another_branch() {
        let stretch = |run, from, to| Stretch { run, from, to, ..Default::default() };
        let expired = |run, from, to| Stretch { expired: true, ..stretch(run, from, to) };
        let ahead = EdgeEvidence { highest: 7, acknowledged: vec![stretch(2, 6, 7)], ..Default::default() };
        let behind = EdgeEvidence { early: vec![expired(1, 1, 5), expired(3, 6, 8)], ..Default::default() };
        assert_eq!(tally(&[ahead, behind], Bounds::UNKNOWN).tally.unknown, 3);
    }

    #[test]
    fn a_receipt_says_nothing_of_what_a_header_stands_for_on_another_branch() {
        let stretch = |run, from, to| Stretch { run, from, to, ..Default::default() };
        let (acknowledged, folded) = (vec![stretch(2, 1, 7)], vec![stretch(3, 1, 4)]);
        let said = EdgeEvidence { highest: 7, acknowledged, folded, ..Default::default() };
        assert_eq!(tally(&[said], Bounds::UNKNOWN).tally.unknown, 4);
    }

    #[test]
    fn a_read_order_counts_once_whatever_became_of_its_repeat() {
        let stretch = |run| Stretch { run, from: 1, to: 1, queued_after: 5, expired: false };
        let bundle = |run| NamedBundle { run, seq: 1, id: vec![9; 16].into(), ..Default::default() };
        let said = |acknowledged: Vec<Stretch>, early, handed| EdgeEvidence {
            settled: Some(postern_wire::pb::Settled {
                collected: acknowledged.len() as u64,
                ..Default::default()
            }),
            highest: 1,
            named: vec![bundle(1), bundle(2)],
            acknowledged,
            early,
            handed,
            ..Default::default()
        };
        for (said, bounds) in [
            (said(vec![stretch(1), stretch(2)], vec![], vec![]), Bounds::default()),
            (said(vec![stretch(2)], vec![stretch(1)], vec![]), Bounds::default()),
            (said(vec![stretch(2)], vec![stretch(1)], vec![]), Bounds::UNKNOWN),
            (said(vec![stretch(2)], vec![stretch(1)], vec![stretch(1)]), Bounds::default()),
        ] {
            let found = tally(&[said], bounds);
            assert_eq!(found.tally, Tally { acknowledged: 1, ..Tally::default() });
            assert_eq!((found.exposed.len(), found.waiting), (1, 0));
        }
    }

    #[test]
    fn a_repeat_that_waits_beyond_all_clearances_counts_once() {
        let bundle = |run, is_later| NamedBundle {
            run,
            seq: 1,
            id: vec![9; 16].into(),
            is_later,
            ..Default::default()
        };
        let both_wait = EdgeEvidence {
            later: 3,
            later_after: 5,
            named: vec![bundle(1, true), bundle(2, true)],
            ..Default::default()
        };
        let one_is_read = EdgeEvidence {
            settled: Some(postern_wire::pb::Settled { collected: 1, ..Default::default() }),
            highest: 1,
            acknowledged: vec![single(&bundle(1, false))],
            later: 2,
            named: vec![bundle(1, false), bundle(2, true)],
            ..both_wait.clone()
        };
        let counts = |said: &EdgeEvidence, bounds| {
            let Tally { acknowledged, unknown, never_handed, .. } =
                tally(&[said.clone(), said.clone()], bounds).tally;
            [acknowledged, unknown, never_handed]
        };
        assert_eq!(counts(&both_wait, Bounds::default()), [0, 0, 2]);
        assert_eq!(counts(&both_wait, Bounds::UNKNOWN), [0, 2, 0]);
        assert_eq!(counts(&one_is_read, Bounds::default()), [1, 0, 1]);
        assert_eq!(counts(&one_is_read, Bounds::UNKNOWN), [1, 1, 0]);
    }
}
