//! The model lets any custodian be vacated at any time, so no choice of the planner's can lose a bundle. A bad choice
//! costs waits. So the real planner is shown every way in which three custodians and their links can fail.

use std::time::Duration;

use postern_placement::{Duty, Pace, Relay, Situation, Traffic, plan};
use postern_wire::{RelayId, pb};

const EPOCH: u64 = 5;
const OPEN: pb::Vacancy = pb::Vacancy { zone: 2, from: EPOCH, until: None, paired: 0 };

#[derive(Debug, Clone, Copy, PartialEq)]
enum Health {
    Whole,
    Unwhole,
    /// It runs, and the authority does not hear it.
    Cut,
    Dead,
}

#[derive(Debug)]
struct Faults {
    health: [Health; 3],
    /// By the zone that it does not touch.
    is_link_up: [bool; 3],
    /// By the last reports of those that are not heard.
    were_whole: bool,
}

impl Faults {
    fn all() -> impl Iterator<Item = Self> {
        let healths = [Health::Whole, Health::Unwhole, Health::Cut, Health::Dead];
        (0..1 << 10).map(move |bits: usize| Self {
            health: std::array::from_fn(|zone| healths[bits >> (2 * zone) & 3]),
            were_whole: bits >> 9 == 1,
            is_link_up: std::array::from_fn(|zone| bits >> (6 + zone) & 1 == 1),
        })
    }

    fn is_heard(&self, zone: usize) -> bool {
        matches!(self.health[zone], Health::Whole | Health::Unwhole)
    }

    fn are_in_touch(&self, one: usize, other: usize) -> bool {
        one != other
            && self.is_link_up[3 - one - other]
            && [one, other].iter().all(|it| self.health[*it] != Health::Dead)
    }

    fn is_reached_by_one_heard(&self, zone: usize) -> bool {
        (0..3).any(|other| self.is_heard(other) && self.are_in_touch(other, zone))
    }

    /// A relay that is not heard last said that it was in touch with all.
    fn report(&self, zone: usize) -> pb::RelayReport {
        let in_touch = (0..3).filter(|other| self.are_in_touch(zone, *other) || !self.is_heard(zone));
        let whole = if self.is_heard(zone) { self.health[zone] == Health::Whole } else { self.were_whole };
        pb::RelayReport {
            placement_epoch: if self.is_heard(zone) { EPOCH } else { EPOCH - 1 },
            in_touch: in_touch.map(|other| card(other).relay).collect(),
            partitions: vec![pb::PartitionReport { whole, paired: whole, ..Default::default() }],
            ..Default::default()
        }
    }

    /// The partition's vacancy after the next plan.
    fn plan(&self, vacancy: Option<pb::Vacancy>) -> Option<pb::Vacancy> {
        let (cards, reports) = ([0, 1, 2].map(card), [0, 1, 2].map(|zone| self.report(zone)));
        let relays = [0, 1, 2].map(|zone| Relay {
            card: &cards[zone],
            duty: Duty::Active,
            silent_for: Duration::from_secs(if self.is_heard(zone) { 0 } else { 2 }),
            back_for: None,
            report: Some(&reports[zone]),
            pace: Pace::Sound,
            strain: Default::default(),
        });
        let custody =
            pb::Custody { custodians: vec![0, 1, 2], since: vec![1; 3], vacancy, ..Default::default() };
        let present = pb::Placement {
            epoch: EPOCH,
            relays: cards.to_vec(),
            partitions: vec![custody],
            ..Default::default()
        };
        let planned = plan(&Situation {
            placement: Some(&present),
            effective_epoch: EPOCH,
            unchanged_for: Duration::ZERO,
            relays: &relays,
            authorities: &[],
            traffic: &Traffic::default(),
            partitions: 1,
            invited_for: None,
        });
        planned.next.unwrap_or(present).partitions[0].vacancy
    }
}

fn card(zone: usize) -> pb::RelayCard {
    pb::RelayCard {
        relay: RelayId([zone as u8; 16]).to_bytes(),
        zone: zone.to_string(),
        ..Default::default()
    }
}

#[test]
fn a_custodian_is_vacated_just_when_the_other_two_can_pair_and_accept_without_it() {
    for faults in Faults::all() {
        let is_best_vacant = |zone: &usize| {
            let survivors = [(zone + 1) % 3, (zone + 2) % 3];
            let healths = survivors.map(|it| faults.health[it]);
            !(faults.is_heard(*zone) || faults.is_reached_by_one_heard(*zone))
                && faults.are_in_touch(survivors[0], survivors[1])
                && healths.contains(&Health::Whole)
                && !healths.contains(&Health::Unwhole)
                && (faults.were_whole || !healths.contains(&Health::Cut))
        };
        assert_eq!(faults.plan(None).map(|it| it.zone as usize), (0..3).find(is_best_vacant), "{faults:?}");
    }
}

#[test]
fn only_the_word_of_relays_that_are_heard_ends_a_vacancy_or_records_a_pairing() {
    for faults in Faults::all() {
        let pb::Vacancy { until, paired, .. } = faults.plan(Some(OPEN)).unwrap();
        assert_eq!(until.is_some(), faults.is_reached_by_one_heard(2), "{faults:?}");
        assert_eq!(paired > 0, until.is_none() && faults.health[..2] == [Health::Whole; 2], "{faults:?}");
    }
}
