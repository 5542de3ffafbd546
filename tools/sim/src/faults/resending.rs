//! A bundle that expires before its phone is back, and an application that then sends again all that is unsent.

use postern_device::{Mode, State};
use postern_wire::BundleId;

use super::{fault_span, strike_after};
use crate::clock::{MS, SECOND};
use crate::world::World;
use crate::world::hosts::HostId;

pub(super) fn expire_and_resend(world: &mut World) -> bool {
    let Some((edge, to)) = world.any_recipients() else { return false };
    let (host, validity) = (edge.from, world.dice.spread(300 * MS..3 * SECOND));
    let Some(restores) = world.phone(host).map(|it| it.restores) else { return false };
    world.set_mode(host, Mode::Offline);
    let Some(id) = world.send_with_id(host, &to, validity) else { return false };
    let absence = validity + world.dice.spread(MS..5 * SECOND);
    strike_after(world, absence, move |world| {
        world.set_mode(host, Mode::Collect);
        let delay = fault_span(world);
        strike_after(world, delay, move |world| {
            if world.phone(host).is_some_and(|it| it.restores == restores) {
                check_kept(world, host, id);
            }
            world.resend_all(host);
        });
    });
    true
}

/// Each copy that has ended though no relay was ever offered its body must be kept, unless it has gone again already.
fn check_kept(world: &mut World, host: HostId, id: BundleId) {
    let payload = |id| world.observer.drafts.get(id).map(|it| &it.payload);
    let is_resent = world.observer.drafts.keys().any(|other| *other != id && payload(other) == payload(&id));
    let was_offered = world.observer.offered_whole.contains(&id);
    if is_resent || was_offered || world.roster.is_revoked(host) || world.cancellations.was_asked(id) {
        return;
    }
    let Some((device, unsent)) = world.unsent(host).and_then(|unsent| Some((world.device(host)?, unsent)))
    else {
        return;
    };
    for copy in device.deliveries(id).expect("memory can be read") {
        let has_ended = !copy.state.is_in_custody() && copy.state != State::Queued;
        // A full disk takes the room back, since this application confirms each outcome at once.
        let may_have_made_way = world.phone(host).is_some_and(|it| it.has_had_small_disk);
        if has_ended && !may_have_made_way && !unsent.iter().any(|it| (it.id, &it.to) == (id, &copy.to)) {
            world.fail("resend", format!("{copy:?} has never left, and is not kept"));
        }
    }
}
