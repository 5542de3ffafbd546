//! Each seed draws a world of its own and a few kinds of trouble. A rare pairing comes up far more
//! often in a run with three kinds of fault than in one with all of them.

use std::num::NonZero;
use std::ops::Range;

use crate::clock::{MS, Micros, SECOND};
use crate::dice::Dice;
use crate::world::hosts::ZONES;
use crate::world::trouble::Fault;

#[derive(Debug)]
pub(crate) struct Mix {
    pub(crate) relays: [usize; ZONES.len()],
    pub(crate) partitions: u32,
    pub(crate) phones: usize,
    pub(crate) edges: usize,
    pub(crate) drifts: bool,
    /// Whether relays bring each mailbox's records together.
    pub(crate) sorts: bool,
    /// A tiny store goes through all its work in a few bundles, but turns an upload of megabytes away.
    pub(crate) has_tiny_stores: bool,
    /// So many edges make a device or a partition a hub, if not as many as on a real relay.
    pub(crate) many_edges: Option<usize>,
    /// Whether a tiny store guards its reserve as a real one does. It then takes long bodies only slowly.
    pub(crate) guards_reserve: bool,
    /// How many copies of one bundle every phone places at a time, unless each draws that.
    pub(crate) copies_a_step: Option<NonZero<usize>>,
    /// The longest that one disk operation takes, and that a process waits for a core.
    pub(crate) disk_delay: Micros,
    pub(crate) scheduling_delay: Micros,
    pub(crate) length: Micros,
    pub(crate) send_gap: Micros,
    /// Percentages: of bundles, of grants, of bundles, and of phones.
    pub(crate) short_validity: u64,
    pub(crate) short_grants: u64,
    pub(crate) long_bodies: u64,
    pub(crate) late_joiners: u64,
    /// How long a phone stays away, if phones ever leave.
    pub(crate) absence: Option<Range<Micros>>,
    pub(crate) fault_gap: Micros,
    pub(crate) faults: Vec<(Fault, u64)>,
}

impl Mix {
    pub(crate) fn draw(dice: &mut Dice, kinds: &[Fault]) -> Self {
        let mut sometimes = |chance, range| if dice.percent(chance) { dice.spread(range) } else { 0 };
        let (short_validity, short_grants) = (sometimes(50, 10..90), sometimes(30, 20..90));
        let (long_bodies, late_joiners) = (sometimes(30, 2..30), sometimes(20, 20..50));
        let spare_relays = dice.one_of([0, 30, 50, 100]);
        let phones = dice.within(3..7) as usize;
        let length = if dice.percent(8) { dice.within(70..110) } else { dice.within(10..45) } * SECOND;
        let share = dice.one_of([8, 15, 15, 30, 60]);
        let mut faults: Vec<_> = kinds.iter().copied().filter(|_| dice.percent(share)).collect();
        faults.extend(dice.pick(kinds));
        Self {
            relays: ZONES.map(|_| 1 + usize::from(dice.percent(spare_relays))),
            partitions: dice.within(4..9) as u32,
            phones,
            edges: dice.within(2..2 * phones as u64 + 1) as usize,
            drifts: dice.percent(60),
            sorts: true,
            copies_a_step: None,
            has_tiny_stores: true,
            many_edges: None,
            guards_reserve: false,
            disk_delay: dice.spread(100..30 * MS),
            scheduling_delay: dice.spread(20..10 * MS),
            length,
            send_gap: length / dice.spread(10..60),
            short_validity,
            short_grants,
            long_bodies,
            late_joiners,
            absence: dice.percent(80).then(|| 100 * MS..dice.spread(2 * SECOND..40 * SECOND)),
            fault_gap: length / dice.spread(4..50),
            faults: faults.into_iter().map(|fault| (fault, dice.spread(1..10))).collect(),
        }
    }
}
