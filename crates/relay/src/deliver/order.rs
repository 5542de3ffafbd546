//! The order in which one edge's bundles are streamed: ancestors first, and the branches of a restored sender by
//! the time at which each bundle was sent.
//!
//! A relay knows only that a bundle was sent no later than some time, and a bundle was sent no later than its
//! descendants. So a bundle ranks by the earliest time among the bundle and the descendants that are held. For
//! example, a restored sender submits bundle 5 again at 10:30, and its child 6 has been here since 10:00. Both
//! rank at 10:00, and their places put 5 first.
//!
//! Nothing here is kept for each bundle. To start, or to go back, costs a look at each span.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::{Place, Time};

use crate::custody::{Entry, Queue, after};

/// A bundle's rank in the stream. The default comes before all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// 0 on an edge without branches. The device gets it as `Parcel.turn`.
    pub(super) time: Time,
    pub(super) place: Place,
}

impl Rank {
    pub(super) fn next(self) -> Self {
        Self { place: after(self.place), ..self }
    }
}

pub(super) enum Order {
    /// The edge has no branches, so the queue's own order serves.
    Line,
    /// `None` after an arrival that may have changed other bundles' ranks.
    Tree(Option<Box<Tree>>),
}

pub(super) struct Tree {
    /// By run and sequence number: the earliest time among the descendants of that bundle that lie in later spans.
    /// Within a run the times rise, so the first key from a bundle on is the one that counts.
    caps: BTreeMap<(u64, u64), Time>,
    /// By run, how far the device has its bundles already. They are left out until the tree is built again.
    kept: BTreeMap<u64, u64>,
    /// The first rank from `cursor` on in each span.
    heads: BTreeSet<Rank>,
    /// `None` until the heads have been found.
    cursor: Option<Rank>,
}

impl Order {
    pub(super) fn of(queue: &Queue) -> Self {
        if queue.may_have_branches() { Self::Tree(None) } else { Self::Line }
    }

    /// For an edge with branches. `named` gives how far the device says it has a run, which goes for the ancestors too.
    pub(super) fn without_kept(queue: &Queue, named: impl Fn(u64) -> Option<u64>) -> Self {
        let mut kept = BTreeMap::new();
        for (start, _) in queue.span_ends().rev() {
            let through = named(start.run).max(kept.get(&start.run).copied());
            if let Some(through) = through.filter(|through| *through >= start.first) {
                kept.insert(start.run, through);
                let parent = kept.entry(start.parent).or_default();
                *parent = (start.first - 1).max(*parent);
            }
        }
        Self::Tree(Some(Box::new(Tree { kept, ..Tree::of(queue) })))
    }

    /// Takes in a bundle that has just been queued. Returns the rank from which the edge has to be streamed for its
    /// sake, or `None` if the edge has to start again.
    pub(super) fn add(&mut self, queue: &Queue, place: Place) -> Option<Rank> {
        let tree = match self {
            Self::Line => return (!queue.breaks_line_at(&place)).then_some(Rank { time: Time(0), place }),
            Self::Tree(tree) => {
                tree.as_mut().filter(|tree| queue.bundles > 1 && tree.cap(&place).is_none())?
            }
        };
        let rank = Rank { time: queue.get(&place)?.sent_at(), place };
        if queue.merely_extends(&place) {
            let predecessor = tree.rank(queue, Place { seq: place.seq - 1, ..place });
            let is_head = Some(predecessor) < tree.cursor || place.seq == tree.first_wanted(place.run);
            tree.heads.extend(is_head.then_some(rank));
            return Some(rank);
        }
        // The bundle may have brought its ancestors forward, but to no earlier time than its own.
        *self = Self::Tree(None);
        Some(Rank { place: Place::default(), ..rank })
    }

    pub(super) fn first_from(&mut self, queue: &Queue, from: Rank) -> Option<(Rank, Entry)> {
        match self {
            Self::Line => {
                queue.first_from(&from.place).map(|(place, entry)| (Rank { time: Time(0), place }, entry))
            }
            Self::Tree(tree) => tree.get_or_insert_with(|| Box::new(Tree::of(queue))).first_from(queue, from),
        }
    }

    /// No bundle that is held comes after this. On a line it is the last one's own rank.
    pub(super) fn end(&self, queue: &Queue) -> Option<Rank> {
        let place = queue.last()?;
        Some(match self {
            Self::Line => Rank { time: Time(0), place },
            Self::Tree(_) => Rank { time: queue.sent_after_all(), place: Place::default() },
        })
    }
}

impl Tree {
    fn of(queue: &Queue) -> Self {
        let mut tree =
            Self { caps: BTreeMap::new(), kept: BTreeMap::new(), heads: BTreeSet::new(), cursor: None };
        // Descendants come first this way round.
        for (start, _) in queue.span_ends().rev() {
            tree.lower_cap(start.run, start.seq - 1, queue.earliest_from(&start));
            if let Some(earliest) = tree.cap(&Place { seq: 0, ..start }) {
                tree.lower_cap(start.parent, start.first - 1, earliest);
            }
        }
        tree
    }

    /// `None` if no later span descends from the place.
    fn cap(&self, place: &Place) -> Option<Time> {
        self.caps.range((place.run, place.seq)..=(place.run, u64::MAX)).next().map(|(_, time)| *time)
    }

    fn lower_cap(&mut self, run: u64, seq: u64, time: Time) {
        if self.cap(&Place { run, seq, ..Place::default() }).is_some_and(|known| known <= time) {
            return;
        }
        while let Some((&key, _)) =
            self.caps.range((run, 0)..(run, seq)).next_back().filter(|(_, it)| **it >= time)
        {
            self.caps.remove(&key);
        }
        self.caps.insert((run, seq), time);
    }

    /// The place must be held.
    fn rank(&self, queue: &Queue, place: Place) -> Rank {
        Rank { time: queue.earliest_from(&place).min(self.cap(&place).unwrap_or(Time(u64::MAX))), place }
    }

    fn first_from(&mut self, queue: &Queue, from: Rank) -> Option<(Rank, Entry)> {
        if self.cursor.replace(from).is_none_or(|cursor| from < cursor) {
            self.heads = queue.span_ends().filter_map(|span| self.first_in_span(queue, span, from)).collect();
        }
        loop {
            let head = *self.heads.first()?;
            if let Some(entry) = queue.get(&head.place).filter(|_| head >= from) {
                return Some((head, entry));
            }
            self.heads.pop_first();
            let next = queue.first_from(&after(head.place)).filter(|(next, _)| next.run == head.place.run);
            self.heads.extend(next.map(|(place, _)| self.rank(queue, place)));
        }
    }

    fn first_wanted(&self, run: u64) -> u64 {
        self.kept.get(&run).map_or(0, |through| through.saturating_add(1))
    }

    /// Ranks rise along a span.
    fn first_in_span(&self, queue: &Queue, (start, last): (Place, Place), from: Rank) -> Option<Rank> {
        let rank = |seq| self.rank(queue, Place { seq, ..start });
        let (mut low, mut high) = (start.seq.max(self.first_wanted(start.run)), last.seq + 1);
        while low < high {
            let middle = low.midpoint(high);
            if rank(middle) < from { low = middle + 1 } else { high = middle }
        }
        (low <= last.seq).then(|| rank(low))
    }
}

#[cfg(test)]
mod tests {
    use postern_store::{Config, MemoryDisk, Store};
    use postern_wire::{Entropy, Header, TimeBounds};

    use super::*;

    /// Every position of an edge whose sender is restored at random, each with its predecessor's index.
    fn history(entropy: &mut Entropy) -> Vec<(Place, usize)> {
        let mut places = vec![(Place { first: 1, run: 1, seq: 1, parent: 0 }, 0)];
        for run in 2..60 {
            let from = if entropy.below(4) == 0 { entropy.below(run - 1) } else { run - 2 } as usize;
            let (last, goes_on) = (places[from].0, from == places.len() - 1 && entropy.below(5) > 0);
            let opening = Place { first: last.seq + 1, run, seq: last.seq + 1, parent: last.run };
            places.push((if goes_on { Place { seq: last.seq + 1, ..last } } else { opening }, from));
        }
        places
    }

    #[test]
    fn a_stream_sends_every_arrival_and_starts_again_in_the_order_of_the_rule() {
        let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::tiny(), |_, _| {}).unwrap();
        let (at, header) =
            (store.append(1, &[b"x"]), Header { expires_at: Time(1_000), ..Header::default() });
        for seed in 0..300 {
            let entropy = &mut Entropy::from_seed(seed);
            let places = history(entropy);
            let mut times =
                Vec::from_iter((0..places.len() as u64).map(|index| Time(index + entropy.below(8))));
            let mut arrivals = Vec::from_iter(0..places.len());
            arrivals.sort_by_cached_key(|index| *index as u64 + entropy.below(1 + seed % 9));

            let (mut queue, mut order, mut next) = (Queue::default(), Order::Line, Rank::default());
            let mut sent = BTreeSet::new();
            for (count, index) in (1..).zip(arrivals) {
                let (place, arrival) =
                    (places[index].0, TimeBounds { early: times[index], late: times[index] });
                queue.insert(place, Entry::new(at, &header, arrival, None, false));
                queue.bundles += 1;
                match order.add(&queue, place) {
                    Some(rank) => next = next.min(rank),
                    None => (order, next) = (Order::of(&queue), Rank::default()),
                }
                for _ in 0..if count == places.len() { 1_000 } else { entropy.below(4) } {
                    let Some((rank, _)) = order.first_from(&queue, next) else { break };
                    sent.insert(rank.place);
                    next = rank.next();
                }
            }
            assert_eq!(sent.len(), places.len(), "seed {seed}");

            (1..places.len())
                .rev()
                .for_each(|index| times[places[index].1] = times[places[index].1].min(times[index]));
            let mut expected = Vec::from_iter(
                places.iter().zip(times).map(|((place, _), time)| Rank { time, place: *place }),
            );
            expected.sort();
            let start = entropy.below(20) as usize;
            let first = order.first_from(&queue, expected[start]);
            let all = std::iter::successors(first, |(rank, _)| order.first_from(&queue, rank.next()));
            assert_eq!(Vec::from_iter(all.map(|(rank, _)| rank)), expected[start..], "seed {seed}");
        }
    }
}
