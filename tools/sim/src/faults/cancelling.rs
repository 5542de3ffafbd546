//! Senders take bundles back, so that every other fault meets a cancellation at some stage.

use postern_device::Mode;
use postern_history::Event;

use super::{disks, processes, strike_after};
use crate::clock::{MS, SECOND};
use crate::world::World;
use crate::world::orders::LONG;

/// A new bundle, whose recipient is often away, or comes back at about the same time.
pub(super) fn cancel(world: &mut World) -> bool {
    let granted: Vec<_> = world.roster.edges.iter().copied().filter(|edge| edge.until > 0).collect();
    let Some(edge) = world.dice.pick(&granted) else { return false };
    let delay = world.dice.spread(MS..20 * SECOND);
    if world.dice.percent(70) {
        world.set_mode(edge.to, Mode::Offline);
        let absence = delay / 2 + world.dice.within(0..30 * SECOND);
        strike_after(world, absence, move |world| world.set_mode(edge.to, Mode::Collect));
    }
    let brief = world.dice.spread(SECOND..30 * SECOND);
    let validity = world.dice.one_of([brief, LONG, LONG, LONG]);
    let Some(id) = world.send_with_id(edge.from, &[edge.to], validity) else { return false };
    strike_after(world, delay, move |world| world.take_back(edge.from, id, vec![world.name(edge.to)]));
    // What a relay forgets is what could make the answer false.
    let forget = world.dice.one_of([processes::lose_power, disks::wipe, disks::roll_back]);
    if world.dice.percent(50) {
        let at = world.dice.within(0..2 * delay);
        strike_after(world, at, move |world| _ = forget(world));
    }
    true
}

/// One of the last few bundles or orders of any sender, whatever has become of it, from all its recipients or one.
pub(super) fn cancel_any(world: &mut World) -> bool {
    let sent = world.observer.history.iter().rev().filter_map(|event| match event {
        Event::Sent { id, to, .. } => Some((id, to)),
        _ => None,
    });
    let Some((id, to)) = sent.take(world.dice.spread(1..8) as usize).last() else { return false };
    let known = world.observer.senders.iter().find(|(known, _)| known.to_string() == *id);
    let (&id, &sender) = known.expect("each bundle has a sender");
    let one = to[world.dice.index(to.len())].clone();
    let to = Vec::from_iter(world.dice.percent(40).then_some(one));
    world.take_back(sender, id, to);
    true
}
