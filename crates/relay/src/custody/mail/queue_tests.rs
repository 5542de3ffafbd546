//! The queue against a slow, obvious model, on random trees of runs.

use std::collections::BTreeSet;

use postern_store::{Config, MemoryDisk, Store};
use postern_wire::{Entropy, GrantId, Hash, Header, Place, Time, TimeBounds};

use super::queue::{Entry, Queue, after};

fn any_entry() -> Entry {
    let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::tiny(), |_, _| {}).unwrap();
    let header = Header {
        suite: 1,
        sender_epoch: 0,
        recipient_epoch: 0,
        grant: GrantId::default(),
        place: Place::default(),
        expires_at: Time(1),
        horizon: Time(1),
        body_bytes: 1,
        body_hash: Hash::default(),
        ..Header::default()
    };
    Entry::new(store.append(1, &[b"x"]), &header, Default::default(), None, false)
}

/// Every position of an edge whose sender restarts, and is restored from backups, at random.
fn history(entropy: &mut Entropy) -> Vec<Place> {
    let mut places = vec![Place { first: 1, run: 7, seq: 1, parent: 0 }];
    for _ in 0..60 {
        let (tip, any) = (places[places.len() - 1], places[entropy.below(places.len() as u64) as usize]);
        let run_after =
            |from: Place, run| Place { first: from.seq + 1, run, seq: from.seq + 1, parent: from.run };
        places.push(match entropy.below(10) {
            0 => run_after(any, entropy.number() | 1),
            1 => run_after(tip, entropy.number() | 1),
            _ => Place { seq: tip.seq + 1, ..tip },
        });
    }
    places
}

/// Holds about `in_ten` tenths of the places, inserted in random order.
fn some_of(places: &[Place], in_ten: u64, entropy: &mut Entropy) -> (Queue, BTreeSet<Place>) {
    let mut picked: Vec<_> = places
        .iter()
        .map(|place| (entropy.number(), *place))
        .filter(|(dice, _)| dice % 10 < in_ten)
        .collect();
    picked.sort_unstable();
    let (mut queue, entry) = (Queue::default(), any_entry());
    picked.iter().for_each(|(_, place)| queue.insert(*place, entry));
    (queue, picked.into_iter().map(|(_, place)| place).collect())
}

fn ancestors(places: &[Place], of: Place) -> BTreeSet<Place> {
    let before = |place: &Place| {
        places.iter().find(|other| Some((other.run, other.seq)) == place.predecessor()).copied()
    };
    std::iter::successors(Some(of), before).collect()
}

fn held(queue: &Queue) -> BTreeSet<Place> {
    queue.iter().map(|(place, _)| place).collect()
}

#[test]
fn streaming_visits_everything_once_and_ancestors_first() {
    for seed in 0..200 {
        let mut entropy = Entropy::from_seed(seed);
        let places = history(&mut entropy);
        let (queue, model) = some_of(&places, 7, &mut entropy);
        let next = |(place, _): &(Place, Entry)| queue.first_from(&after(*place));
        let order: Vec<_> = std::iter::successors(queue.first_from(&Place::default()), next)
            .map(|(place, _)| place)
            .collect();
        assert_eq!(order, model.iter().copied().collect::<Vec<_>>(), "seed {seed}");
        for (index, place) in order.iter().enumerate() {
            assert!(
                ancestors(&places, *place).iter().all(|ancestor| !order[index + 1..].contains(ancestor)),
                "seed {seed}"
            );
        }
        assert!(
            places.iter().all(|place| queue.get(place).is_some() == model.contains(place)),
            "seed {seed}"
        );
    }
}

#[test]
fn a_receipt_frees_exactly_the_ancestors_that_it_names() {
    for seed in 0..400 {
        let mut entropy = Entropy::from_seed(seed);
        let (places, in_ten) = (history(&mut entropy), if seed % 2 == 0 { 10 } else { 6 });
        let (mut queue, model) = some_of(&places, in_ten, &mut entropy);
        let done = places[entropy.below(places.len() as u64) as usize];
        let mut freed = 0;
        (0..places.len()).for_each(|_| queue.remove_through(done, 1 + seed % 9, &mut |_| freed += 1));

        let mut named = ancestors(&places, done);
        named.retain(|place| place.run == done.run);
        assert_eq!(held(&queue), &model - &named, "seed {seed}");
        assert_eq!(freed, model.intersection(&named).count(), "seed {seed}");
    }
}

#[test]
fn a_version_1_receipt_frees_ancestors_and_never_a_sibling() {
    for seed in 0..400 {
        let mut entropy = Entropy::from_seed(seed);
        let (places, in_ten) = (history(&mut entropy), if seed % 2 == 0 { 10 } else { 6 });
        let (mut queue, model) = some_of(&places, in_ten, &mut entropy);
        let done = places[entropy.below(places.len() as u64) as usize];
        queue.freed_by(done, true).into_iter().for_each(|it| queue.remove_through(it, u64::MAX, &mut drop));

        let others = &model - &ancestors(&places, done);
        let goes_on =
            |place: &Place| place.run != done.run && others.iter().any(|other| other.run == place.run);
        let must_stay = model.iter().copied().filter(|place| others.contains(place) || goes_on(place));
        assert!(others.is_subset(&held(&queue)), "seed {seed}");
        assert!(in_ten < 10 || held(&queue) == must_stay.collect(), "seed {seed}");
    }
}

#[test]
fn a_summary_draws_exactly_what_is_missing() {
    for seed in 0..200 {
        let mut entropy = Entropy::from_seed(seed);
        let places = history(&mut entropy);
        let ((ours, our_model), (theirs, their_model)) =
            (some_of(&places, 8, &mut entropy), some_of(&places, 5, &mut entropy));
        let done = places[entropy.below(places.len() as u64) as usize];
        let mut summary = theirs.summary(GrantId::default(), 1, true);
        summary.acknowledged = vec![done.run, done.seq];

        let sent: Vec<_> = ours.missing_from(&summary).map(|(place, _)| place).collect();
        let missing =
            our_model.difference(&their_model).filter(|place| place.run != done.run || place.seq > done.seq);
        assert_eq!(sent, missing.copied().collect::<Vec<_>>(), "seed {seed}");
    }
}

#[test]
fn expired_headers_stand_in_for_their_ancestors_and_nothing_else() {
    for seed in 0..400 {
        let mut entropy = Entropy::from_seed(seed);
        let (places, in_ten) = (history(&mut entropy), if seed % 2 == 0 { 10 } else { 6 });
        let (mut queue, model) = some_of(&places, in_ten, &mut entropy);
        let stand_ins: Vec<_> = model.iter().filter(|_| entropy.below(20) == 0).collect();
        let marked = any_entry().with_body(Some(0));
        stand_ins.iter().for_each(|place| *queue.get_mut(place).unwrap() = marked);
        let picked = Vec::from_iter(queue.iter().filter(|(_, entry)| entry.body().is_some()));
        for _ in &places {
            queue.remove_ancestors(picked.iter().map(|(place, _)| *place), 1 + seed % 9, &mut drop);
        }

        let covered = stand_ins.iter().flat_map(|place| &ancestors(&places, **place) - &[**place].into());
        let (left, must_stay) = (held(&queue), &model - &covered.collect());
        assert!(must_stay.is_subset(&left), "seed {seed}");
        assert!(in_ten < 10 || left == must_stay, "seed {seed}");
    }
}

#[test]
fn a_peer_leaves_out_the_ancestors_of_expired_headers_and_nothing_else() {
    for seed in 0..400 {
        let mut entropy = Entropy::from_seed(seed);
        let places = history(&mut entropy);
        let ((ours, all), (mut theirs, picked)) =
            (some_of(&places, 10, &mut entropy), some_of(&places, 1, &mut entropy));
        let missing = |theirs: &Queue, early| {
            let mut summary = theirs.summary(GrantId::default(), 1, true);
            summary.headers = theirs.headers(early);
            BTreeSet::from_iter(ours.missing_from(&summary).map(|(place, _)| place))
        };
        assert_eq!(missing(&theirs, Time(0)), &all - &picked, "seed {seed}");

        theirs.remove_ancestors(picked.iter().copied(), u64::MAX, &mut drop);
        let covered = picked.iter().flat_map(|place| ancestors(&places, *place)).collect();
        assert_eq!(missing(&theirs, any_entry().expires_by()), &all - &covered, "seed {seed}");
    }
}

#[test]
fn a_lost_bundle_takes_no_other_along() {
    for seed in 0..200 {
        let mut entropy = Entropy::from_seed(seed);
        let places = history(&mut entropy);
        let (mut queue, mut model) = some_of(&places, 9, &mut entropy);
        for place in places.iter().filter(|_| entropy.below(3) == 0) {
            assert_eq!(queue.remove(place).is_some(), model.remove(place), "seed {seed}");
            assert!(queue.iter().map(|(place, _)| place).eq(model.iter().copied()), "seed {seed}");
        }
    }
}

#[test]
fn a_bundle_that_is_dated_back_takes_its_ancestors_along() {
    let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::tiny(), |_, _| {}).unwrap();
    let (at, header) = (store.append(1, &[b"x"]), Header { expires_at: Time(1_000), ..Header::default() });
    let place = |index: usize| Place { first: 1, run: 1, seq: index as u64 + 1, parent: 0 };
    for seed in 0..300 {
        let (entropy, mut queue, mut times) = (&mut Entropy::from_seed(seed), Queue::default(), Vec::new());
        for _ in 0..60 {
            let time = Time(times.len() as u64 + entropy.below(20));
            if times.is_empty() || entropy.below(2) == 0 {
                let arrival = TimeBounds { early: time, late: time };
                queue.insert(place(times.len()), Entry::new(at, &header, arrival, None, false));
                times.push(time);
            } else {
                let (index, time) = (entropy.below(times.len() as u64) as usize, Time(time.0 / 2));
                assert_eq!(queue.date_back(&place(index), time), time < times[index]);
                times[index] = times[index].min(time);
            }
            for index in 0..times.len() {
                assert_eq!(Some(&queue.earliest_from(&place(index))), times[index..].iter().min(), "{seed}");
            }
        }
    }
}
