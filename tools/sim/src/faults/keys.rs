//! A sender that cannot tell whether its `send` returned, and repeats it under the same idempotency key.

use std::time::Duration;

use postern_device::{Error, Sent};

use super::{missions, phones, strike_after};
use crate::clock::{MS, Micros, SECOND};
use crate::trace;
use crate::world::World;
use crate::world::drafts::{Audience, Draft, Term};
use crate::world::hosts::HostId;
use crate::world::orders::{Edge, LONG};

const DAY: Micros = 86_400 * SECOND;

pub(super) fn repeat_send(world: &mut World) -> bool {
    if world.dice.percent(30) {
        return missions::with_members(world, |world, edge| send(world, edge, Audience::Mission));
    }
    let Some((edge, to)) = world.any_recipients() else { return false };
    send(world, edge, world.named(&to));
    true
}

fn send(world: &mut World, Edge { from: host, .. }: Edge, audience: Audience) {
    let brief = world.dice.spread(SECOND..30 * SECOND);
    let validity = world.dice.one_of([brief, LONG, LONG]);
    let mut draft = world.draft(audience, validity);
    draft.key = Some(format!("order-{}", world.dice.within(0..u64::MAX)));
    if let Some(time) = world.time_on(host).filter(|_| world.dice.percent(50)) {
        draft.term = Term::Until(time + Duration::from_micros(validity));
    }
    if world.dice.percent(40) {
        let delay = world.dice.spread(10..SECOND);
        strike_after(world, delay, move |world| phones::crash(world, host));
    }
    let repeats = world.dice.within(1..5);
    attempt(world, host, draft, None, repeats);
}

/// `first` is the bundle that has the key, with how often the phone had been restored by then.
fn attempt(world: &mut World, host: HostId, draft: Draft, mut first: Option<(Sent, u32)>, repeats: u64) {
    // A dispatch server has tickets in their place.
    let Some(restores) = world.phone(host).filter(|it| it.server.is_none()).map(|it| it.restores) else {
        return;
    };
    let knows = |world: &mut World, sent: Sent| {
        world.device(host).is_none_or(|device| device.sent(sent.id).expect("memory can be read").is_some())
    };
    match first {
        Some((sent, then)) if then == restores || knows(world, sent) => repeat(world, host, &draft, sent),
        // A backup may bring the first back, and a second one would then have to be told from it.
        Some(_) => return,
        None => first = world.queue(host, &draft).map(|sent| (sent, restores)),
    }
    if repeats > 0 {
        let delay = world.dice.spread(MS..20 * SECOND);
        world.after(delay, move |world| attempt(world, host, draft, first, repeats - 1));
    }
}

fn repeat(world: &mut World, host: HostId, draft: &Draft, first: Sent) {
    let mut other = draft.clone();
    match (world.dice.within(0..4), draft.term) {
        (0, _) => other.payload[0] ^= 1,
        (1, Term::For(validity)) => other.term = Term::For(validity + DAY),
        (1, Term::Until(end)) => other.term = Term::Until(end + Duration::from_micros(DAY)),
        (2, _) if draft.audience != Audience::Mission => other.audience = Audience::Mission,
        _ => {
            let mut names = world.recipients(host, first.id);
            names.extend((draft.audience != Audience::Mission).then(|| "stranger".into()));
            other.audience = Audience::Names(names);
        }
    }
    match world.try_send(host, &other) {
        None => {}
        Some(Err(Error::BadInput(_))) => trace::count("key refused for another bundle"),
        Some(answer) => {
            world.fail("keys", format!("another bundle under the key of {} got {answer:?}", first.id))
        }
    }
    match world.try_send(host, draft) {
        None => {}
        Some(Ok(sent)) if (sent.id, sent.number) == (first.id, first.number) => {
            trace::count("repeat answered with the first bundle");
        }
        Some(answer) => world.fail("keys", format!("a repeat of {first:?} got {answer:?}")),
    }
}
