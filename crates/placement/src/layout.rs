//! A placement under construction, with what the reports say about it.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{RelayId, pb};

use crate::peers::{LinkCost, Peers};
use crate::{Duty, Pace, Relay, STUCK_AFTER, Situation, Strain, ZONES};

/// A relay that has been silent for less than this is up. It reports about once a second.
const UP_WITHIN: Duration = Duration::from_secs(4);
/// A move that is a matter of choice wants fresher word. A newcomer cannot become whole beside a dead custodian.
pub(crate) const JUST_HEARD: Duration = Duration::from_millis(1_500);
/// An idle partition weighs as much as 16 bundles a second, or as 64 MiB held. So counts decide
/// until the load is worth moving data for.
pub(crate) const IDLE_WEIGHT: u64 = 16;
const BYTES_A_WEIGHT: u64 = 4 << 20;
/// Keeps the sums of absurd reports from overflowing.
const REPORTED_MAX: u64 = 1 << 44;
/// How far a disk is filled, in eighths: with partitions that must go somewhere, and with those that could stay.
pub(crate) const FILL_MAX: u64 = 7;
const FILL_BY_CHOICE_MAX: u64 = 4;

pub(crate) struct Member<'a> {
    pub relay: Relay<'a>,
    pub up: bool,
    pub weight: u64,
    /// What it has to copy for the transfers under way.
    pub incoming_bytes: u64,
}

fn usage(report: &pb::RelayReport) -> Option<&pb::Usage> {
    report.usage.as_ref().filter(|usage| usage.disk_bytes > 0)
}

impl Member<'_> {
    pub(crate) fn is_gone(&self) -> bool {
        self.relay.duty.is_gone()
    }

    /// Whether it would hold no more than so many eighths of what its disk can, with these bytes and all that are on their way.
    pub(crate) fn fits(&self, bytes: u64, eighths: u64) -> bool {
        self.relay.report.and_then(usage).is_none_or(|it| {
            it.held_bytes.saturating_add(self.incoming_bytes + bytes) <= it.room_bytes / 8 * eighths
        })
    }

    pub(crate) fn can_receive(&self) -> bool {
        self.can_step_in() && self.relay.pace == Pace::Sound && self.relay.strain == Strain::None
    }

    /// A slow disk is better than none.
    fn can_step_in(&self) -> bool {
        self.up
            && self.relay.duty == Duty::Active
            && self.relay.report.is_some_and(|report| !report.disk_full)
            && !self.is_stuck_for(STUCK_AFTER)
    }

    /// Whether it runs, and its disk has finished no write for so long.
    pub(crate) fn is_stuck_for(&self, span: Duration) -> bool {
        self.up && self.relay.report.is_some_and(|report| Duration::from_millis(report.sync_wait_ms) >= span)
    }
}

#[derive(Default)]
pub(crate) struct Share {
    pub custodians: [usize; ZONES],
    since: [u64; ZONES],
    pub former: Vec<usize>,
    /// By zone: the `since` of its last former custodian, if that came just before the present one. Otherwise 0.
    follows: [u64; ZONES],
    pub vacancy: Option<pb::Vacancy>,
    /// By zone: reported whole, by a custodian that knew of the newest change.
    pub whole: [bool; ZONES],
    /// By zone: the same by its last report, however old, if this leader has one.
    last_said_whole: [Option<bool>; ZONES],
    /// By zone: reported as paired in the present vacancy.
    pub paired: [bool; ZONES],
    /// Its newest custodian has reported that it fetches no old mail for now.
    pub has_resting_heir: bool,
    /// By zone: reported as not whole, by a custodian that has no room to become so.
    out_of_room: [bool; ZONES],
    /// By zone: its custodian is full, and lacks bundles that the others have taken since.
    overflows: [bool; ZONES],
    pub bytes: u64,
    rate: u64,
    /// It has had bundles, and whether their rate is known, which takes a new leader some minutes.
    is_in_use: bool,
    is_measured: bool,
}

impl Share {
    pub(crate) fn weight(&self) -> u64 {
        IDLE_WEIGHT + self.bytes / BYTES_A_WEIGHT + self.rate
    }

    pub(crate) fn others(&self, zone: usize) -> [usize; 2] {
        [self.custodians[(zone + 1) % ZONES], self.custodians[(zone + 2) % ZONES]]
    }

    pub(crate) fn newest(&self) -> u64 {
        self.since.into_iter().fold(0, u64::max)
    }

    fn is_whole(&self) -> bool {
        self.whole == [true; ZONES]
    }

    /// For a custodian that is not heard.
    pub(crate) fn is_likely_whole(&self, zone: usize) -> bool {
        self.last_said_whole[zone].unwrap_or(self.former.is_empty())
    }

    /// The zone whose custodian came to end a vacancy, and has yet to fetch what the one that it replaced still has.
    pub(crate) fn unfilled_heirs_zone(&self) -> Option<usize> {
        let vacancy = self.vacancy.filter(|it| it.paired > 0)?;
        Some(vacancy.zone as usize).filter(|&zone| {
            vacancy.until == Some(self.since[zone]) && self.follows[zone] > 0 && !self.whole[zone]
        })
    }

    /// The zone of a full custodian that is not whole, beside two that are. No waiting would mend that.
    pub(crate) fn stuck_zone(&self) -> Option<usize> {
        (0..ZONES).find(|stuck| {
            (0..ZONES).all(|zone| if zone == *stuck { self.out_of_room[zone] } else { self.whole[zone] })
        })
    }

    /// Whether the zone's custodian is too full to have all of it.
    pub(crate) fn is_too_much_for(&self, zone: usize) -> bool {
        self.overflows[zone] || self.stuck_zone() == Some(zone)
    }

    fn is_as_whole_as_can_be(&self) -> bool {
        self.is_whole() || self.stuck_zone().is_some()
    }
}

pub(crate) struct Layout<'a> {
    pub epoch: u64,
    effective_epoch: u64,
    pub members: Vec<Member<'a>>,
    pub shares: Vec<Share>,
    pub peers: Peers,
    /// The members, by zone.
    pub zones: [Vec<usize>; ZONES],
    /// By zone: whether the present placement shows partitions moving within that zone.
    pub moving: [bool; ZONES],
}

impl<'a> Layout<'a> {
    /// `None` if the placement is malformed.
    pub(crate) fn read(situation: &Situation<'a>, present: &'a pb::Placement) -> Option<Self> {
        let members = members(situation, present);
        let index = |relay: &u32| Some(*relay as usize).filter(|relay| *relay < present.relays.len());
        let indexes = |relays: &[u32]| relays.iter().map(index).collect::<Option<Vec<_>>>();
        let shares = present.partitions.iter().map(|custody| {
            Some(Share {
                custodians: indexes(&custody.custodians)?.try_into().ok()?,
                since: custody.since[..].try_into().ok()?,
                former: indexes(&custody.former)?,
                follows: custody.follows[..].try_into().unwrap_or_default(),
                vacancy: custody.vacancy.filter(|vacancy| (vacancy.zone as usize) < ZONES),
                ..Share::default()
            })
        });
        let shares = shares.collect::<Option<Vec<_>>>()?;
        let zone_of = |member: usize| &members[member].relay.card.zone;
        let sample = shares.first()?.custodians;
        let zones = sample.map(|custodian| {
            (0..members.len()).filter(|member| zone_of(*member) == zone_of(custodian)).collect()
        });
        let formers = || shares.iter().flat_map(|share| &share.former);
        let moving = sample.map(|custodian| formers().any(|former| zone_of(*former) == zone_of(custodian)));
        let mut layout = Self {
            epoch: present.epoch + 1,
            effective_epoch: situation.effective_epoch,
            peers: Peers::new(members.len()),
            members,
            shares,
            zones,
            moving,
        };
        layout.read_reports(situation);
        layout.add_up();
        Some(layout)
    }

    fn read_reports(&mut self, situation: &Situation) {
        for (index, member) in self.members.iter().enumerate() {
            let Some(report) = member.relay.report else { continue };
            let is_measured =
                RelayId::parse(&member.relay.card.relay).is_ok_and(|id| situation.traffic.has_measured(id));
            for partition in &report.partitions {
                let Some(share) = self.shares.get_mut(partition.partition as usize) else { continue };
                let Some(zone) = share.custodians.iter().position(|custodian| *custodian == index) else {
                    continue;
                };
                let is_whole = partition.whole && report.placement_epoch >= share.newest();
                share.last_said_whole[zone] = Some(is_whole);
                if !member.up {
                    continue;
                }
                share.whole[zone] = is_whole;
                let knows_vacancy = |it: pb::Vacancy| (it.from..self.epoch).contains(&report.placement_epoch);
                share.paired[zone] =
                    share.whole[zone] && partition.paired && share.vacancy.is_some_and(knows_vacancy);
                share.out_of_room[zone] =
                    report.disk_full && !partition.whole && report.placement_epoch >= share.newest();
                share.overflows[zone] = report.disk_full && share.whole[zone] && !partition.in_step;
                share.has_resting_heir |= partition.rests && report.placement_epoch >= share.newest();
                share.is_in_use |= partition.taken > 0;
                share.is_measured |= is_measured;
                // Releases before 0.4.0 count a body once for each recipient.
                let held = usage(report).map_or(u64::MAX, |usage| usage.held_bytes);
                share.bytes = share.bytes.max(partition.bundle_bytes.min(held).min(REPORTED_MAX));
            }
            let Some(id) = RelayId::parse(&member.relay.card.relay).ok().filter(|_| member.up) else {
                continue;
            };
            for (partition, rate) in situation.traffic.rates(id) {
                if let Some(share) = self.shares.get_mut(partition as usize) {
                    share.rate = share.rate.max(REPORTED_MAX.min(rate));
                }
            }
        }
    }

    fn add_up(&mut self) {
        for share in &self.shares {
            self.peers.add(share.custodians);
            let copying = self.is_transferring(share);
            for (custodian, whole) in share.custodians.into_iter().zip(share.whole) {
                self.members[custodian].weight += share.weight();
                self.members[custodian].incoming_bytes += if copying && !whole { share.bytes } else { 0 };
            }
        }
    }

    /// Has a transfer that is unfinished, and that no absent or full custodian keeps from finishing.
    pub(crate) fn is_transferring(&self, share: &Share) -> bool {
        let finished = share.is_as_whole_as_can_be() && self.may_change(share);
        !share.former.is_empty()
            && !finished
            && share.custodians.iter().all(|custodian| self.members[*custodian].up)
    }

    pub(crate) fn knows_loads(&self) -> bool {
        self.shares.iter().all(|share| share.is_measured || !share.is_in_use)
    }

    pub(crate) fn is_catching_up(&self) -> bool {
        self.shares.iter().any(|share| self.is_transferring(share) && !share.has_resting_heir)
    }

    /// A partition has at most one change that is not yet effective.
    pub(crate) fn may_change(&self, share: &Share) -> bool {
        share.newest() <= self.effective_epoch
    }

    /// Whether the copies of all three custodians count.
    pub(crate) fn counts_all(&self, share: &Share) -> bool {
        let is_over = |vacancy: pb::Vacancy| vacancy.until.is_some_and(|until| until <= self.effective_epoch);
        self.may_change(share) && share.vacancy.is_none_or(is_over)
    }

    /// Has no transfer, and three whole copies or all that it can have. A move leaves as many, since the former
    /// custodian keeps its copy meanwhile.
    pub(crate) fn is_settled(&self, share: &Share) -> bool {
        let is_heard = |custodian: &usize| self.members[*custodian].relay.silent_for < JUST_HEARD;
        share.former.iter().all(|former| self.is_needed_for_stuck(share, *former))
            && share.is_as_whole_as_can_be()
            && self.counts_all(share)
            && share.custodians.iter().all(is_heard)
    }

    fn is_needed_for_stuck(&self, share: &Share, former: usize) -> bool {
        share.stuck_zone().is_some_and(|zone| self.zones[zone].contains(&former))
    }

    pub(crate) fn forget_written_off(&mut self) {
        for share in &mut self.shares {
            let is_written_off = |former: &usize| self.members[*former].relay.duty == Duty::WrittenOff;
            for (follows, zone) in share.follows.iter_mut().zip(&self.zones) {
                if share.former.iter().rfind(|former| zone.contains(former)).is_none_or(is_written_off) {
                    *follows = 0;
                }
            }
            share.former.retain(|former| !is_written_off(former));
        }
    }

    pub(crate) fn finish_transfers(&mut self) {
        for partition in 0..self.shares.len() {
            let share = &self.shares[partition];
            if share.is_as_whole_as_can_be() && self.may_change(share) {
                let former = share
                    .former
                    .iter()
                    .copied()
                    .filter(|former| self.is_needed_for_stuck(share, *former))
                    .collect();
                let follows = std::array::from_fn(|zone| {
                    if share.stuck_zone() == Some(zone) { share.follows[zone] } else { 0 }
                });
                (self.shares[partition].former, self.shares[partition].follows) = (former, follows);
            }
        }
    }

    pub(crate) fn link_cost(&self, partition: usize, zone: usize, receiver: usize) -> LinkCost {
        self.peers.cost(receiver, self.shares[partition].others(zone))
    }

    /// For a move that is a matter of choice.
    pub(crate) fn has_room_to_spare(&self, receiver: usize, partition: usize, bytes_max: u64) -> bool {
        self.has_room(receiver, partition, bytes_max)
            && self.members[receiver].fits(self.shares[partition].bytes, FILL_BY_CHOICE_MAX)
    }

    /// Whether the receiver can take the partition within `bytes_max`. One partition always fits.
    fn has_room(&self, receiver: usize, partition: usize, bytes_max: u64) -> bool {
        let incoming = self.members[receiver].incoming_bytes;
        incoming == 0 || incoming + self.shares[partition].bytes <= bytes_max
    }

    /// The relay that should take over from one that is leaving, if it can do so now.
    pub(crate) fn successor(&self, partition: usize, zone: usize, bytes_max: u64) -> Option<usize> {
        let share = &self.shares[partition];
        // What is urgent goes to a disk that is too small rather than nowhere, since new mail then has a second zone.
        let fits = |member: &usize| self.members[*member].fits(share.bytes, FILL_MAX);
        let able = || {
            self.zones[zone].iter().copied().filter(|member| {
                self.members[*member].can_step_in() && (bytes_max == u64::MAX || fits(member))
            })
        };
        let lightest = able().map(|member| self.members[member].weight).min()?;
        able()
            .filter(|member| *member != share.custodians[zone])
            .min_by_key(|member| {
                let (cost, weight) = (self.link_cost(partition, zone, *member), self.members[*member].weight);
                // A link that exists is worth a little unevenness, but not a slow repair onto one relay.
                (
                    !fits(member),
                    self.members[*member].relay.pace,
                    self.members[*member].relay.strain != Strain::None,
                    cost.excess,
                    weight + cost.new_links as u64 * (share.weight() + lightest / 16),
                )
            })
            .filter(|member| self.has_room(*member, partition, bytes_max))
    }

    pub(crate) fn reassign(&mut self, partition: usize, zone: usize, receiver: usize) {
        let share = &mut self.shares[partition];
        self.peers.remove(share.custodians);
        let replaced = std::mem::replace(&mut share.custodians[zone], receiver);
        self.peers.add(share.custodians);
        let since = std::mem::replace(&mut share.since[zone], self.epoch);
        share.follows[zone] = 0;
        if let Some(vacancy) = share.vacancy.as_mut().filter(|vacancy| vacancy.zone as usize == zone) {
            vacancy.until.get_or_insert(self.epoch);
        }
        (share.whole, share.paired, share.out_of_room, share.overflows) = Default::default();
        share.has_resting_heir = false;
        share.former.retain(|former| *former != receiver);
        if self.members[replaced].relay.duty != Duty::WrittenOff {
            share.former.push(replaced);
            share.follows[zone] = since;
        }
        self.members[replaced].weight -= share.weight();
        self.members[receiver].weight += share.weight();
        self.members[receiver].incoming_bytes += share.bytes;
    }

    pub(crate) fn write(&self, authorities: &[pb::Contact]) -> pb::Placement {
        let mut listed: Vec<bool> = self.members.iter().map(|member| !member.is_gone()).collect();
        for member in self.shares.iter().flat_map(|share| share.custodians.iter().chain(&share.former)) {
            listed[*member] = true;
        }
        let (mut relays, mut renumbered) = (Vec::new(), Vec::new());
        for (member, listed) in self.members.iter().zip(&listed) {
            renumbered.push(relays.len() as u32);
            relays.extend(listed.then(|| member.relay.card.clone()));
        }
        let renumber = |members: &[usize]| members.iter().map(|member| renumbered[*member]).collect();
        let partitions = self.shares.iter().map(|share| pb::Custody {
            custodians: renumber(&share.custodians),
            since: share.since.to_vec(),
            former: renumber(&share.former),
            follows: if share.follows == [0; ZONES] { Vec::new() } else { share.follows.to_vec() },
            vacancy: share.vacancy,
        });
        let is_written_off =
            |member: &usize| listed[*member] && self.members[*member].relay.duty == Duty::WrittenOff;
        pb::Placement {
            epoch: self.epoch,
            relays,
            written_off: renumber(&Vec::from_iter((0..listed.len()).filter(is_written_off))),
            partitions: partitions.collect(),
            authorities: authorities.to_vec(),
            ..Default::default()
        }
    }
}

/// The placement's relays under their present indexes, and then the new ones.
fn members<'a>(situation: &Situation<'a>, present: &'a pb::Placement) -> Vec<Member<'a>> {
    let mut unplaced: BTreeMap<_, _> =
        situation.relays.iter().map(|relay| (&relay.card.relay, relay)).collect();
    let placed = present.relays.iter().map(|card| match unplaced.remove(&card.relay) {
        Some(relay) => relay.clone(),
        None => Relay {
            card,
            duty: Duty::Gone,
            silent_for: Duration::MAX,
            back_for: None,
            report: None,
            pace: Pace::Sound,
            strain: Strain::None,
        },
    });
    let mut relays: Vec<_> = placed.collect();
    relays.extend(situation.relays.iter().filter(|relay| unplaced.contains_key(&relay.card.relay)).cloned());
    let members = relays.into_iter().map(|relay| {
        let mut member = Member { relay, up: false, weight: 0, incoming_bytes: 0 };
        member.up = !member.is_gone() && member.relay.report.is_some() && member.relay.silent_for < UP_WITHIN;
        member
    });
    members.collect()
}
