//! A phone keeps reporting while it is offline, so that its bundles replace each other or expire before they leave.

use postern_device::Mode;

use super::{phones, strike_after};
use crate::clock::{MS, Micros, SECOND};
use crate::world::World;
use crate::world::drafts::Audience;
use crate::world::hosts::HostId;
use crate::world::orders::LONG;

pub(super) fn report_values(world: &mut World) -> bool {
    let Some((edge, to)) = world.any_recipients() else { return false };
    let (host, absence) = (edge.from, world.dice.spread(50 * MS..10 * SECOND));
    let is_for_mission = world.mission.is_member(host) && world.dice.percent(30);
    for _ in 0..world.dice.within(2..9) {
        let audience = if is_for_mission { Audience::Mission } else { world.named(&to) };
        // Some come once the phone is back.
        let delay = world.dice.within(0..absence + absence / 4);
        strike_after(world, delay, move |world| {
            let brief = world.dice.spread(300 * MS..20 * SECOND);
            let validity = world.dice.one_of([brief, LONG]);
            let mut draft = world.draft(audience, validity);
            draft.latest = world.dice.one_of([Some("position"), Some("position"), Some("battery"), None]);
            world.queue(host, &draft);
        });
    }
    stay_away(world, host, absence);
    true
}

pub(super) fn let_many_expire(world: &mut World) -> bool {
    let Some((edge, to)) = world.any_recipients() else { return false };
    let (host, span) = (edge.from, world.dice.spread(MS..5 * SECOND));
    for _ in 0..world.dice.within(2..12) {
        let (delay, to) = (world.dice.within(0..span), to.clone());
        strike_after(world, delay, move |world| {
            let validity = world.dice.spread(300 * MS..2 * SECOND);
            world.send(host, &to, validity);
        });
    }
    let absence = span + world.dice.within(2 * SECOND..8 * SECOND);
    strike_after(world, absence - MS, move |world| world.send(host, &to, LONG));
    stay_away(world, host, absence);
    true
}

/// Often a backup is taken meanwhile, and put back after the phone's return.
fn stay_away(world: &mut World, host: HostId, absence: Micros) {
    world.set_mode(host, Mode::Offline);
    strike_after(world, absence, move |world| world.set_mode(host, Mode::Collect));
    if world.dice.percent(40) {
        let (taken, put_back) = (world.dice.within(0..absence), absence + world.dice.spread(MS..10 * SECOND));
        phones::restore_between(world, host, taken, put_back);
    }
}
