//! A lead gives orders to a mission of all phones, a few copies at a time. Revocations race those steps, amid faults.

use std::num::NonZero;

use postern_device::Mode;

use crate::clock::{MS, SECOND};
use crate::script::{add_phones, await_cluster, endure, found, open_order, wait};
use crate::world::World;
use crate::world::hosts::{HostId, ZONES};
use crate::world::mix::Mix;
use crate::world::orders::LONG;
use crate::world::trouble::Fault;
use crate::{faults, trace};

const PHONES: usize = 14;
/// One of these follows each order closely.
const RACERS: [&str; 6] = [
    "revocation",
    "revocation",
    "suspension",
    "phone stolen",
    "earlier bundle or order cancelled",
    "phone killed",
];
const OTHERS: [&str; 6] = [
    "partition",
    "link reset",
    "cut from the authority",
    "empty disk",
    "phone restored",
    "phone stalls or slows",
];

pub(crate) fn play(world: &mut World) -> Option<()> {
    let mix = Mix::draw(&mut world.dice, &OTHERS.map(fault));
    world.mix = Mix { copies_a_step: NonZero::new(world.dice.one_of([1, 2, 3])), ..mix };
    found(world);
    await_cluster(world)?;
    let phones = add_phones(world, (0..PHONES).map(|index| index % ZONES.len()).collect())?;
    let lead = phones[0];
    world.fill_mission(lead);
    // The last one joins late.
    phones[..PHONES - 1].iter().for_each(|&host| world.set_mode(host, Mode::Collect));
    wait(world, "members", 100 * MS, |world| {
        let contacts = world.device(lead).and_then(|device| device.contacts().ok()).unwrap_or_default();
        let is_known =
            contacts.len() == PHONES - 1 && contacts.iter().filter(|it| !it.has_joined).count() == 1;
        open_order(world).or_else(|| (!is_known).then(String::new))
    })?;
    // Whatever becomes of the lead from here on, the checker has an order to judge.
    world.send_order(lead, LONG);
    wait(world, "first order", 10 * MS, |world| world.observer.accepted.is_empty().then(String::new))?;
    world.after(MS, move |world| keep_ordering(world, lead));
    endure(world)
}

fn fault(name: &str) -> Fault {
    *faults::ALL.iter().find(|Fault(own, _)| *own == name).expect("there is such a fault")
}

fn keep_ordering(world: &mut World, lead: HostId) {
    if world.trouble.is_over() {
        return;
    }
    let is_sent = world.send_order(lead, LONG).is_some();
    let (delay, Fault(name, strike)) = (world.dice.spread(100..300 * MS), fault(world.dice.one_of(RACERS)));
    world.after(delay, move |world| {
        if is_sent && !world.trouble.is_over() && strike(world) {
            trace::count(name);
        }
    });
    let gap = world.dice.within(0..6 * SECOND);
    world.after(gap, move |world| keep_ordering(world, lead));
}
