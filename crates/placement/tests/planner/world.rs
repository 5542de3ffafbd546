//! A model network that takes one second a step, and checks each placement that it is given.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_placement::{Duty, Relay, Situation, Traffic, plan};
use postern_wire::{BootTime, RelayId, pb};

pub(crate) const ZONES: [&str; 3] = ["north", "south", "west"];
const COPY_SECONDS: u64 = 2;
const REST_SECONDS: u64 = postern_wire::limits::HEIR_RESTS_FOR.as_secs();

pub(crate) struct Model {
    pub card: pb::RelayCard,
    pub duty: Duty,
    pub alive: bool,
    pub reaches_authority: bool,
    /// A relay that is given more is full, and whole in none of its partitions.
    pub disk_bytes: Option<u64>,
    /// When its disk last finished a write, if it has been stuck since.
    pub stuck_at: Option<u64>,
    /// What a sync takes while it has partitions.
    pub sync_ms: u64,
    disk: postern_placement::DiskRecord,
    /// Its processor is behind while it has more partitions.
    pub keeps_up_with: usize,
    strain: postern_placement::StrainRecord,
    /// Other files have filled its disk since it became whole.
    pub is_filled: bool,
    /// It answers the authority, and no peer.
    pub is_withdrawn: bool,
    heard: u64,
    missed: Option<u64>,
    report: Option<pb::RelayReport>,
}

#[derive(Default)]
pub(crate) struct World {
    pub relays: Vec<Model>,
    pub placement: Option<pb::Placement>,
    pub bytes: Vec<u64>,
    pub rates: Vec<u64>,
    pub moves: usize,
    /// The partitions for which the last plan found no room.
    pub unplaced: usize,
    pub effective_after: u64,
    /// Survivors stay whole beside a dead custodian, and pair in its vacancy.
    pub has_survivors: bool,
    pub now: u64,
    taken: Vec<u64>,
    /// When each epoch was made, from epoch 1.
    epochs: Vec<u64>,
    traffic: Traffic,
}

impl World {
    pub(crate) fn new(per_zone: usize, partitions: usize) -> Self {
        let mut world = Self { bytes: vec![0; partitions], rates: vec![0; partitions], ..Self::default() };
        world.grow(per_zone);
        world.run(3);
        world
    }

    pub(crate) fn grow(&mut self, per_zone: usize) {
        (0..3 * per_zone).for_each(|index| self.add(index % 3));
    }

    pub(crate) fn add(&mut self, zone: usize) {
        let relay = RelayId((self.relays.len() as u128).to_be_bytes()).to_bytes();
        let card = pb::RelayCard { relay, zone: ZONES[zone].into(), ..Default::default() };
        let (duty, heard) = (Duty::Active, self.now);
        self.relays.push(Model {
            card,
            duty,
            alive: true,
            reaches_authority: true,
            disk_bytes: None,
            stuck_at: None,
            sync_ms: 1,
            disk: Default::default(),
            keeps_up_with: usize::MAX,
            strain: Default::default(),
            is_filled: false,
            is_withdrawn: false,
            heard,
            missed: None,
            report: None,
        });
    }

    pub(crate) fn new_leader(&mut self) {
        self.traffic = Traffic::default();
        for relay in &mut self.relays {
            (relay.heard, relay.missed, relay.report) = (self.now, None, None);
        }
    }

    pub(crate) fn placement(&self) -> &pb::Placement {
        self.placement.as_ref().expect("a placement")
    }

    pub(crate) fn custodians(&self) -> Vec<Vec<usize>> {
        self.placement()
            .partitions
            .iter()
            .map(|custody| numbers(self.placement(), &custody.custodians))
            .collect()
    }

    pub(crate) fn held_by(&self, relay: usize) -> Vec<usize> {
        self.custodians()
            .iter()
            .enumerate()
            .filter(|(_, custodians)| custodians.contains(&relay))
            .map(|(at, _)| at)
            .collect()
    }

    pub(crate) fn counts(&self) -> Vec<usize> {
        let mut counts = vec![0; self.relays.len()];
        self.custodians().iter().flatten().for_each(|relay| counts[*relay] += 1);
        counts
    }

    pub(crate) fn most_peers(&self) -> usize {
        let mut peers = vec![BTreeSet::<usize>::new(); self.relays.len()];
        for custodians in self.custodians() {
            custodians.iter().for_each(|relay| peers[*relay].extend(&custodians));
        }
        peers.iter().map(|peers| peers.len().saturating_sub(1)).max().unwrap()
    }

    pub(crate) fn has_formers(&self) -> bool {
        self.placement().partitions.iter().any(|custody| !custody.former.is_empty())
    }

    pub(crate) fn run(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.step());
    }

    /// Runs until nothing has changed for a while.
    pub(crate) fn settle(&mut self) {
        let start = self.now;
        while self.now < start.max(*self.epochs.last().unwrap()) + 10 + self.effective_after {
            self.step();
            assert!(self.now < start + 1_000, "the planner never comes to rest");
        }
    }

    fn step(&mut self) {
        self.now += 1;
        self.taken.resize(self.rates.len(), 0);
        self.taken.iter_mut().zip(&self.rates).for_each(|(taken, rate)| *taken += rate);
        self.report();
        for relay in self.relays.iter_mut().filter(|relay| self.now - relay.heard > 10) {
            relay.missed = Some(self.now);
        }
        let relays: Vec<_> = (self.relays.iter())
            .map(|relay| Relay {
                card: &relay.card,
                duty: relay.duty,
                pace: relay.disk.pace(),
                strain: relay.strain.strain(),
                silent_for: Duration::from_secs(self.now - relay.heard),
                back_for: relay.missed.map(|missed| Duration::from_secs(self.now - missed)),
                report: relay.report.as_ref(),
            })
            .collect();
        let effective_epoch =
            self.epochs.partition_point(|made| made + self.effective_after < self.now) as u64;
        let situation = Situation {
            placement: self.placement.as_ref(),
            effective_epoch,
            unchanged_for: Duration::from_secs(self.now - self.epochs.last().unwrap_or(&0)),
            relays: &relays,
            authorities: &[],
            traffic: &self.traffic,
            partitions: self.bytes.len() as u32,
            invited_for: None,
        };
        let planned = plan(&situation);
        self.unplaced = planned.unplaced.values().map(|it| it.partitions).sum();
        let Some(next) = planned.next else { return };
        assert_eq!(plan(&situation).next.as_ref(), Some(&next), "the same situation gave another plan");
        self.check(&next, effective_epoch);
        self.placement = Some(next);
        self.epochs.push(self.now);
    }

    fn is_whole(&self, placement: &pb::Placement, custody: &pb::Custody) -> bool {
        let made = self.epochs[*custody.since.iter().max().unwrap() as usize - 1];
        let alive = numbers(placement, &custody.custodians).iter().all(|relay| self.relays[*relay].alive);
        (alive || self.has_survivors) && made + COPY_SECONDS <= self.now
    }

    /// The custodian that came to end a vacancy, while it fetches nothing.
    fn resting_heir(&self, custody: &pb::Custody) -> Option<usize> {
        let vacancy = custody.vacancy.filter(|it| it.until == Some(custody.since[it.zone as usize]))?;
        let custodians = numbers(self.placement(), &custody.custodians);
        let rests = self.now < self.epochs[vacancy.from as usize - 1] + REST_SECONDS
            && custodians.iter().all(|relay| self.relays[*relay].alive);
        rests.then(|| custodians[vacancy.zone as usize])
    }

    fn report(&mut self) {
        let placement_epoch = self.epochs.len() as u64;
        let mut reports = vec![pb::RelayReport { placement_epoch, ..Default::default() }; self.relays.len()];
        for (partition, custody) in self.placement.iter().flat_map(|placed| &placed.partitions).enumerate() {
            let custodians = numbers(self.placement(), &custody.custodians);
            let dead = custodians
                .iter()
                .map(|relay| &self.relays[*relay])
                .filter(|relay| !relay.alive || relay.is_withdrawn);
            let (formers, heir) = (numbers(self.placement(), &custody.former), self.resting_heir(custody));
            for relay in &custodians {
                reports[*relay].unreachable.extend(dead.clone().map(|dead| dead.card.relay.clone()));
                let alive = custodians
                    .iter()
                    .chain(&formers)
                    .map(|relay| &self.relays[*relay])
                    .filter(|relay| relay.alive && !relay.is_withdrawn && self.has_survivors);
                reports[*relay].in_touch.extend(alive.map(|relay| relay.card.relay.clone()));
                reports[*relay].partitions.push(pb::PartitionReport {
                    paired: custody.vacancy.is_some_and(|it| it.until.is_none()),
                    partition: partition as u32,
                    whole: self.is_whole(self.placement(), custody) && heir != Some(*relay),
                    rests: heir == Some(*relay),
                    bundle_bytes: self.bytes[partition],
                    taken: self.taken[partition],
                    ..Default::default()
                });
            }
        }
        for (relay, mut report) in self.relays.iter_mut().zip(reports) {
            report.overload_ms = if report.partitions.len() > relay.keeps_up_with { 500 } else { 0 };
            relay.strain.observe(BootTime(Duration::from_secs(self.now)), &report);
            if let Some(disk_bytes) = relay.disk_bytes {
                let held_bytes = report.partitions.iter().map(|it| it.bundle_bytes).sum::<u64>();
                report.disk_full = held_bytes > disk_bytes;
                report.partitions.iter_mut().for_each(|it| it.whole &= !report.disk_full);
                report.usage =
                    Some(pb::Usage { disk_bytes, room_bytes: disk_bytes, held_bytes, ..Default::default() });
            }
            report.disk_full |= relay.is_filled;
            report.partitions.iter_mut().for_each(|it| it.in_step = it.whole && !relay.is_filled);
            let wait_ms = if report.partitions.is_empty() { 0 } else { 1_030 * self.now % relay.sync_ms };
            report.sync_wait_ms = relay.stuck_at.map_or(wait_ms, |at| 1_000 * (self.now - at));
            if relay.alive && relay.reaches_authority {
                let id = RelayId::parse(&relay.card.relay).unwrap();
                self.traffic.observe(BootTime(Duration::from_secs(self.now)), id, &report);
                relay.disk.observe(BootTime(Duration::from_secs(self.now)), &report);
                (relay.heard, relay.report) = (self.now, Some(report));
            }
        }
    }

    /// The rules that custody's safety rests on.
    fn check(&mut self, next: &pb::Placement, effective_epoch: u64) {
        assert_eq!(next.epoch, self.epochs.len() as u64 + 1);
        assert_eq!(next.partitions.len(), self.bytes.len());
        for custody in &next.partitions {
            let zones: Vec<_> = custody.custodians.iter().map(|at| &next.relays[*at as usize].zone).collect();
            assert_eq!(zones, ZONES);
        }
        let Some(present) = &self.placement else { return };
        for (old, new) in present.partitions.iter().zip(&next.partitions) {
            let (before, after) = (numbers(present, &old.custodians), numbers(next, &new.custodians));
            let changed: Vec<_> = (0..3).filter(|zone| before[*zone] != after[*zone]).collect();
            assert!(changed.len() <= 1, "two custodians changed at once");
            for zone in 0..3 {
                assert_eq!(
                    new.since[zone],
                    if changed.contains(&zone) { next.epoch } else { old.since[zone] }
                );
            }
            // One full custodian is excused, as long as its zone's former ones stay.
            let lacking =
                Vec::from_iter(before.iter().filter(|relay| !self.reported_whole(**relay, old, present)));
            let is_full = |relay: usize| self.relays[relay].report.as_ref().is_some_and(|it| it.disk_full);
            let reported_whole = match lacking[..] {
                [one] => is_full(*one),
                _ => lacking.is_empty(),
            };
            let may_leave = |former: &usize| {
                reported_whole
                    && lacking.iter().all(|it| self.relays[**it].card.zone != self.relays[*former].card.zone)
            };
            let kept = numbers(next, &new.former);
            let accounted = |relay: &usize| {
                kept.contains(relay) || after.contains(relay) || self.relays[*relay].duty == Duty::WrittenOff
            };
            assert!(
                numbers(present, &old.former).iter().all(|former| may_leave(former) || accounted(former)),
                "a former left early"
            );
            assert!(before.iter().all(accounted), "a replaced custodian is not a former");
            for zone in changed {
                let (leaving, coming) = (&self.relays[before[zone]], &self.relays[after[zone]]);
                assert!(old.since.iter().all(|since| *since <= effective_epoch), "two changes are pending");
                assert_ne!(leaving.duty, Duty::Maintenance);
                assert_eq!(coming.duty, Duty::Active);
                let forced =
                    matches!(leaving.duty, Duty::Gone | Duty::WrittenOff) || self.now - leaving.heard > 10;
                assert!(
                    forced
                        || reported_whole
                        || lacking == [&before[zone]] && numbers(present, &old.former).contains(&after[zone])
                        || leaving.sync_ms > 1_000
                        || leaving.stuck_at.is_some_and(|at| self.now - at >= 60),
                    "a live custodian left a partition that was short of copies"
                );
                self.moves += 1;
            }
        }
    }

    fn reported_whole(&self, relay: usize, custody: &pb::Custody, present: &pb::Placement) -> bool {
        let partition = present.partitions.element_offset(custody).unwrap() as u32;
        self.relays[relay].report.as_ref().is_some_and(|report| {
            custody.since.iter().all(|since| *since <= report.placement_epoch)
                && report.partitions.iter().any(|each| each.partition == partition && each.whole)
        })
    }
}

/// From indexes in a placement to indexes in the world.
fn numbers(placement: &pb::Placement, indexes: &[u32]) -> Vec<usize> {
    let id = |index: &u32| RelayId::parse(&placement.relays[*index as usize].relay).unwrap();
    indexes.iter().map(|index| u128::from_be_bytes(id(index).0) as usize).collect()
}
