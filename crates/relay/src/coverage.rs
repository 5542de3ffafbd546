//! What a relay can say for its copy of a partition, and what the answers of several add up to.
//!
//! An accepted bundle counted the copies of two zones. A zone is *covered* if the relays that have answered hold,
//! between them, every bundle that counted that zone's copy. So two covered zones have every accepted bundle.
//! `tests/survivors` explores these rules.

use postern_wire::Time;
use postern_wire::{BootId, Partition, RelayId, pb};

use crate::layout::{Custodian, Layout, ZONES_NEEDED};

/// Enough of a boot's random id to tell it from every other boot of any relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Boot(pub(crate) u64);

impl From<BootId> for Boot {
    fn from(id: BootId) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|at| id.0[at])))
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Coverage {
    /// It covers its zone by itself.
    pub(crate) whole: bool,
    /// It has lost nothing since a checkpoint that named this epoch.
    pub(crate) unbroken_from: Option<u64>,
    /// The vacancy that it heeds, by its first epoch. It refuses the vacant custodian's copies while that lasts.
    pub(crate) vacancy: Option<u64>,
    /// That vacancy, if it is open and in effect, and this is one whole survivor's answer to the other. Every later boot
    /// will heed it too.
    pub(crate) shuns_in: Option<u64>,
    /// It is not whole, but has lost nothing in this boot.
    pub(crate) unbroken_boot: Option<Boot>,
    /// Other custodians' boots, by seat. It is whole, and has merged from the whole third custodian since each began.
    pub(crate) covers: [Option<Boot>; 3],
    /// It has merged from the other survivor in this vacancy, and so has all that was accepted before its end.
    pub(crate) paired_in: Option<u64>,
    /// It was whole when it was replaced, having been a custodian since this epoch.
    pub(crate) left_whole: Option<u64>,
    /// It was replaced before it was whole, having been a custodian since this epoch and lost nothing since.
    pub(crate) left_unbroken: Option<u64>,
    /// Its disk shows that it was whole at this time. An old disk shows an earlier one, and an empty disk none.
    /// It is the end of time if a witness shows that the disk has lost nothing since.
    pub(crate) whole_at: Time,
    /// A witness has shown that the disk is an old one.
    pub(crate) is_old: bool,
    /// Its relay has lost its disk, or started without it, and this copy has not been whole since.
    pub(crate) is_blank: bool,
    /// Like `unbroken_from`, but by its disk's word, which a rollback that nobody has noticed would make false.
    pub(crate) seems_unbroken_from: Option<u64>,
    /// Like `left_whole`, with the same doubt.
    pub(crate) seems_left_whole: Option<u64>,
}

impl Coverage {
    /// It was whole once, and is not known to have lost anything since.
    pub(crate) fn seems_intact(self) -> bool {
        self.whole_at > Time(0) && !self.is_old
    }

    /// What that relay may be told. The vacant custodian must not take itself for a survivor.
    pub(crate) fn for_asker(mut self, layout: &Layout, partition: Partition, asker: RelayId) -> Option<Self> {
        let seat = layout.custodians(partition).iter().position(|custodian| custodian.relay == asker)?;
        self.shuns_in.take_if(|_| layout.vacancy(partition).is_some_and(|it| it.relay == asker));
        self.covers = std::array::from_fn(|at| self.covers[at].filter(|_| at == seat));
        Some(self)
    }

    pub(crate) fn read(end: &pb::MergeEnd) -> Self {
        let pb::MergeEnd {
            whole,
            unbroken_from,
            vacancy,
            paired_in,
            left_whole,
            whole_at,
            is_old,
            is_blank,
            seems_unbroken_from,
            seems_left_whole,
            left_unbroken,
            shuns_in,
            unbroken_boot,
            covers,
            ..
        } = *end;
        Self {
            left_unbroken,
            shuns_in,
            unbroken_boot: unbroken_boot.map(Boot),
            covers: [covers.map(Boot), None, None],
            whole,
            unbroken_from,
            vacancy,
            paired_in,
            left_whole,
            whole_at: Time(whole_at),
            is_old,
            is_blank,
            seems_unbroken_from,
            seems_left_whole,
        }
    }

    pub(crate) fn write(self) -> pb::MergeEnd {
        let Self {
            whole,
            unbroken_from,
            vacancy,
            paired_in,
            left_whole,
            whole_at: Time(whole_at),
            is_old,
            is_blank,
            seems_unbroken_from,
            seems_left_whole,
            left_unbroken,
            shuns_in,
            unbroken_boot,
            covers,
        } = self;
        pb::MergeEnd {
            left_unbroken,
            shuns_in,
            unbroken_boot: unbroken_boot.map(|boot| boot.0),
            covers: covers.into_iter().flatten().next().map(|boot| boot.0),
            whole,
            unbroken_from,
            vacancy,
            paired_in,
            left_whole,
            whole_at,
            is_old,
            is_blank,
            seems_unbroken_from,
            seems_left_whole,
            ..Default::default()
        }
    }
}

/// A custodian's own coverage, and those of the peers that it has merged from.
pub(crate) struct Heard<'a> {
    pub(crate) layout: &'a Layout,
    pub(crate) partition: Partition,
    pub(crate) own: (RelayId, Coverage),
    pub(crate) answers: &'a [(RelayId, Coverage)],
}

impl Heard<'_> {
    /// Whether they have every accepted bundle between them.
    pub(crate) fn is_conclusive(&self) -> bool {
        let is_enough = self.covered().count() >= ZONES_NEEDED
            || self.unheard().next().is_none()
            || self.has_both_survivors();
        is_enough && !self.are_all_blank()
    }

    /// Disks that are not mounted yet are a likelier cause than the loss of all, and only an operator can tell.
    /// Beside enough blank disks to hold an accepted bundle, a relay that never had the mail, such as a newcomer, counts as one.
    pub(crate) fn are_all_blank(&self) -> bool {
        let others = || self.all().map(|(_, coverage)| coverage).filter(|it| !it.is_blank);
        let has_been_whole = |it: &Coverage| it.whole || it.left_whole.is_some() || it.whole_at > Time(0);
        let is_any_left_with_mail = match self.all().count() - others().count() {
            ZONES_NEEDED.. => others().any(has_been_whole),
            _ => others().next().is_some(),
        };
        !is_any_left_with_mail
    }

    pub(crate) fn makes_whole(&self) -> bool {
        self.is_conclusive() || self.covered().any(|custodian| custodian.relay == self.own.0)
    }

    /// If none is left, the one zone that may have lost a bundle has not lost its other copy.
    pub(crate) fn unheard(&self) -> impl Iterator<Item = RelayId> {
        self.layout
            .sources(self.partition, self.own.0)
            .filter(move |source| self.coverage(*source).is_none() && !self.layout.is_written_off(*source))
    }

    /// Short of a conclusion: they have every bundle that was accepted before this time, and before they were asked.
    /// `None` if a cancellation, which every custodian had, could be missing too.
    pub(crate) fn complete_before(&self) -> Option<Time> {
        let whole_at = |custodian: &Custodian| match self.covered().any(|covered| covered == custodian) {
            true => Time(u64::MAX),
            false => self.coverage(custodian.relay).unwrap_or_default().whole_at,
        };
        let mut times = Vec::from_iter(self.layout.custodians(self.partition).iter().map(whole_at));
        times.sort_unstable();
        // A custodian that is written off is not waited for, but neither has it told of any cancellation.
        let custodians = self.layout.custodians(self.partition).iter();
        let heard = custodians.clone().filter(|custodian| self.coverage(custodian.relay).is_some()).count();
        // Nor has an empty disk, such as its successor's. So two must have been whole, or one be so now.
        // A witness is not enough: its relay may have run on another host since.
        let was_whole = |it: &&Custodian| whole_at(it) > Time(0) || self.seems_intact_with_predecessor(it);
        let has_no_old_disk_alone =
            custodians.filter(was_whole).count() >= ZONES_NEEDED || self.covered().next().is_some();
        let has_cancellations = heard >= ZONES_NEEDED && has_no_old_disk_alone && self.unheard().count() <= 1;
        times.into_iter().nth_back(ZONES_NEEDED - 1).filter(|_| has_cancellations)
    }

    /// Whether two zones have answered of which neither is known to have lost anything. They have every accepted
    /// bundle, unless one was rebooted on an old disk.
    pub(crate) fn has_two_that_seem_intact(&self) -> bool {
        let seems_intact = |custodian: &&Custodian| {
            self.covered().any(|covered| covered == *custodian)
                || self.coverage(custodian.relay).is_some_and(Coverage::seems_intact)
                || self.seems_intact_with_predecessor(custodian)
        };
        self.layout.custodians(self.partition).iter().filter(seems_intact).count() >= ZONES_NEEDED
    }

    /// Two survivors that had merged each had all that was accepted until the vacancy ended. If one has lost its disk
    /// since, the other has not. So together they stand in for the vacant zone of that time.
    fn has_both_survivors(&self) -> bool {
        let Some(vacancy) = self.layout.vacancy(self.partition) else { return false };
        let (custodians, end) =
            (self.layout.custodians(self.partition), vacancy.until.unwrap_or(self.layout.epoch + 1));
        let mut survivors = custodians.iter().filter(|it| it.relay != vacancy.relay);
        let is_unbroken = |it: Coverage| it.whole || it.unbroken_from.is_some_and(|from| from < end);
        let has_later_ones = survivors.clone().all(|it| self.coverage(it.relay).is_some_and(is_unbroken))
            || custodians.iter().all(|it| it.since <= end && self.coverage(it.relay).is_some());
        has_later_ones && survivors.all(|it| it.since < vacancy.paired)
    }

    fn all(&self) -> impl Iterator<Item = &(RelayId, Coverage)> {
        self.answers.iter().chain([&self.own])
    }

    fn coverage(&self, relay: RelayId) -> Option<Coverage> {
        self.all().find(|(other, _)| *other == relay).map(|(_, coverage)| *coverage)
    }

    fn covered(&self) -> impl Iterator<Item = &Custodian> {
        self.layout.custodians(self.partition).iter().filter(|custodian| {
            self.coverage(custodian.relay).is_some_and(|coverage| {
                let is_made_up =
                    |from| self.has_predecessor(custodian, from) || self.has_survivor(custodian, from);
                let has_earlier_boots = |boot| self.all().any(|(_, it)| it.covers.contains(&Some(boot)));
                coverage.whole
                    || coverage.unbroken_from.is_some_and(is_made_up)
                    || coverage.unbroken_boot.is_some_and(has_earlier_boots)
            })
        })
    }

    /// The custodian has all that counted it, and the one before it has the rest.
    fn has_predecessor(&self, custodian: &Custodian, unbroken_from: u64) -> bool {
        // An heir that has handed its seat back has only what counted it, and a survivor has all from before.
        let follows_heir = self.layout.vacancy(self.partition).is_some_and(|vacancy| {
            vacancy.until.is_some_and(|end| custodian.follows <= end) && self.has_paired_in(vacancy.from)
        });
        let left = |it: &Coverage| it.left_whole.or(it.left_unbroken.filter(|_| follows_heir));
        unbroken_from < custodian.since
            && self.in_zone_of(custodian).any(|it| left(it) == Some(custodian.follows))
    }

    fn has_paired_in(&self, vacancy: u64) -> bool {
        self.all().any(|(_, coverage)| coverage.paired_in == Some(vacancy))
    }

    /// The same by their disks' word, as after either has restarted during the move.
    fn seems_intact_with_predecessor(&self, custodian: &Custodian) -> bool {
        let has_later_ones = |it: Coverage| {
            it.unbroken_from.into_iter().chain(it.seems_unbroken_from).any(|from| from < custodian.since)
        };
        self.coverage(custodian.relay).is_some_and(has_later_ones)
            && self
                .in_zone_of(custodian)
                .any(|it| it.left_whole.or(it.seems_left_whole) == Some(custodian.follows))
    }

    fn in_zone_of(&self, custodian: &Custodian) -> impl Iterator<Item = &Coverage> {
        let zone = |relay| self.layout.members.get(&relay).map(|member| &member.zone);
        let own = zone(custodian.relay);
        self.all().filter(move |(relay, _)| zone(*relay) == own).map(|(_, coverage)| coverage)
    }

    /// A survivor has all from before the vacancy's end, and the custodian has all that counted it afterwards.
    fn has_survivor(&self, custodian: &Custodian, unbroken_from: u64) -> bool {
        self.layout.vacancy(self.partition).is_some_and(|vacancy| {
            let end = vacancy.until.unwrap_or(self.layout.epoch + 1);
            unbroken_from < end && custodian.since <= end && self.has_paired_in(vacancy.from)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout_of(custody: pb::Custody) -> Layout {
        let card = |relay: u8| pb::RelayCard {
            relay: RelayId([relay; 16]).to_bytes(),
            zone: (relay % 3).to_string(),
            key: postern_wire::SigningKey::from_seed([relay; 32]).public().to_bytes(),
            ..Default::default()
        };
        let relays = (0..4).map(card).collect();
        Layout::parse(pb::Placement { epoch: 5, relays, partitions: vec![custody], ..Default::default() })
            .unwrap()
    }

    /// Relay 3 has replaced relay 0 in epoch 5, and relay 2 is dead. Whether relay 1 may release new mail.
    fn goes_on(own: Coverage, former: Coverage, newcomer: Coverage) -> bool {
        let custody = pb::Custody {
            custodians: vec![3, 1, 2],
            since: vec![5, 1, 1],
            follows: vec![1],
            former: vec![0],
            ..Default::default()
        };
        let heard = Heard {
            layout: &layout_of(custody),
            partition: 0,
            own: (RelayId([1; 16]), own),
            answers: &[(RelayId([0; 16]), former), (RelayId([3; 16]), newcomer)],
        };
        assert!(!heard.is_conclusive(), "no verdict may rest on a disk's word");
        heard.has_two_that_seem_intact() && heard.complete_before().is_some()
    }

    #[test]
    fn a_seat_that_is_handed_back_takes_its_heir_and_a_survivor_that_has_paired() {
        // Relay 3 had relay 0's seat from the vacancy's end, if that was in epoch 4, until epoch 5.
        let is_conclusive = |until, survivor: Coverage, heir: Coverage| {
            let layout = layout_of(pb::Custody {
                custodians: vec![0, 1, 2],
                since: vec![5, 1, 1],
                follows: vec![4],
                former: vec![3],
                vacancy: Some(pb::Vacancy { zone: 0, from: 2, until: Some(until), paired: 3 }),
            });
            let owner = Coverage { unbroken_from: Some(4), ..Coverage::default() };
            let answers = &[(RelayId([0; 16]), owner), (RelayId([3; 16]), heir)];
            Heard { layout: &layout, partition: 0, own: (RelayId([1; 16]), survivor), answers }
                .is_conclusive()
        };
        let survivor = Coverage { whole: true, paired_in: Some(2), ..Coverage::default() };
        let heir = Coverage { left_unbroken: Some(4), ..Coverage::default() };
        assert!(is_conclusive(4, survivor, heir));
        assert!(!is_conclusive(3, survivor, heir));
        assert!(!is_conclusive(4, Coverage { paired_in: None, ..survivor }, heir));
        assert!(!is_conclusive(4, survivor, Coverage::default()));
    }

    #[test]
    fn a_zone_in_a_move_seems_intact_only_if_both_of_its_disks_do() {
        let empty = Coverage { unbroken_from: Some(5), ..Coverage::default() };
        let former = Coverage { seems_left_whole: Some(1), ..Coverage::default() };
        let newcomer = Coverage { seems_unbroken_from: Some(4), ..empty };
        for own in [Coverage { whole: true, ..empty }, Coverage { whole_at: Time(9), ..empty }] {
            assert!(goes_on(own, former, newcomer));
            assert!(!goes_on(own, former, empty));
            assert!(!goes_on(own, former, Coverage { seems_unbroken_from: Some(5), ..empty }));
            assert!(!goes_on(own, Coverage::default(), newcomer));
            assert!(!goes_on(own, Coverage { seems_left_whole: Some(0), ..former }, newcomer));
        }
        assert!(!goes_on(empty, former, newcomer));
    }
}
