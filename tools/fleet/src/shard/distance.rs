//! The time that frames take between a phone and a relay of another zone.
//!
//! Frames wait in the shard's memory, above the sockets. A proxy would cost two more sockets for each link, and four
//! system calls for each frame. So a round trip is as long as a real one, but TCP's own windows never feel it.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_net::{Event, Reactor};
use postern_wire::{BootTime, IdMap, LinkId, Network};

/// What a phone does to a link.
pub(super) enum Step {
    Release,
    Send(Vec<u8>),
    Close,
    Reset,
}

/// The links of a shard that cross zones, and all that is under way on them.
#[derive(Default)]
pub(super) struct Distances {
    links: IdMap<LinkId, FarLink>,
    outward: UnderWay<(LinkId, Step)>,
    inward: UnderWay<Event>,
}

struct FarLink {
    one_way: Duration,
    stage: Stage,
    /// Whether the phone itself holds the link. The reactor holds every far one until its connect has been paid for.
    is_held: bool,
    /// Frames that follow the handshake, which the phone has yet to see the end of.
    queued: Vec<Vec<u8>>,
    /// No later event may overtake the one that arrives then.
    last_arrival: BootTime,
    heard_at: Option<BootTime>,
}

/// As the phone sees it.
#[derive(PartialEq)]
enum Stage {
    Connecting,
    Greeting,
    Open,
}

/// By the time of arrival, and then in the order of setting out.
struct UnderWay<T> {
    items: BTreeMap<(BootTime, u64), T>,
    count: u64,
}

impl Distances {
    /// For a link that has just been dialled.
    pub(super) fn add(&mut self, link: LinkId, round_trip: Duration, reactor: &mut Reactor) {
        reactor.hold(link);
        let far = FarLink {
            one_way: round_trip / 2,
            stage: Stage::Connecting,
            is_held: false,
            queued: vec![],
            last_arrival: BootTime::now() + round_trip,
            heard_at: None,
        };
        self.links.insert(link, far);
    }

    /// What has already set out for the relay still gets there.
    pub(super) fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub(super) fn one_way(&self, link: LinkId) -> Duration {
        self.links.get(&link).map_or(Duration::ZERO, |far| far.one_way)
    }

    pub(super) fn hold(&mut self, link: LinkId, reactor: &mut Reactor) {
        match self.links.get_mut(&link) {
            Some(far) => far.is_held = true,
            None => reactor.hold(link),
        }
    }

    pub(super) fn send(&mut self, link: LinkId, frame: &[u8], reactor: &mut Reactor) {
        match self.links.get_mut(&link) {
            Some(far) if far.stage != Stage::Open => far.queued.push(frame.into()),
            Some(_) => self.act(link, Step::Send(frame.into()), reactor),
            None => reactor.send(link, frame),
        }
    }

    /// A frame that rides in the call is delayed with the call.
    pub(super) fn send_early(&mut self, link: LinkId, frame: &[u8], reactor: &mut Reactor) {
        match self.links.get(&link) {
            Some(far) if far.stage == Stage::Open || !far.queued.is_empty() => {
                self.send(link, frame, reactor)
            }
            _ => reactor.send_early(link, frame),
        }
    }

    pub(super) fn act(&mut self, link: LinkId, step: Step, reactor: &mut Reactor) {
        let Some(far) = self.links.get_mut(&link) else { return step.take(link, reactor) };
        let arrival = BootTime::now() + far.one_way;
        match step {
            Step::Release if far.stage == Stage::Connecting => return far.is_held = false,
            Step::Close => far.send_queued(link, arrival, &mut self.outward),
            _ => {}
        }
        self.outward.push(arrival, (link, step));
    }

    pub(super) fn heard_at(&self, link: LinkId, reactor: &Reactor) -> Option<BootTime> {
        let read_at = reactor.heard_at(link);
        let Some(far) = self.links.get(&link) else { return read_at };
        read_at.map(|at| at + far.one_way).filter(|at| *at <= BootTime::now()).or(far.heard_at)
    }

    /// Takes an event of the reactor, and gives it straight back unless its link is a far one.
    pub(super) fn delay(&mut self, event: Event, read_at: BootTime) -> Option<Event> {
        let Some(far) = self.links.get_mut(&event.link()) else { return Some(event) };
        // The phone's own kernel tells it that, not the relay.
        if matches!(event, Event::Drained { .. }) && far.stage == Stage::Open {
            return Some(event);
        }
        far.last_arrival = far.last_arrival.max(read_at + far.one_way);
        self.inward.push(far.last_arrival, event);
        None
    }

    /// The next event that has reached its phone by then.
    pub(super) fn next_arrival(&mut self, by: BootTime) -> Option<Event> {
        loop {
            let (at, event) = self.inward.pop(by)?;
            let link = event.link();
            let Some(far) = self.links.get_mut(&link) else { continue };
            match event {
                Event::Connected { .. } => {
                    far.stage = Stage::Greeting;
                    if !far.is_held {
                        self.outward.push(at + far.one_way, (link, Step::Release));
                        continue;
                    }
                }
                Event::Opened { .. } => {
                    (far.stage, far.heard_at) = (Stage::Open, Some(at));
                    far.send_queued(link, at + far.one_way, &mut self.outward);
                }
                Event::Frame { .. } => far.heard_at = Some(at),
                Event::Drained { .. } | Event::Closed { .. } => {}
            }
            return Some(event);
        }
    }

    /// Gives the reactor all that has reached the relays' end by then.
    pub(super) fn pass_on(&mut self, by: BootTime, reactor: &mut Reactor) {
        while let Some((_, (link, step))) = self.outward.pop(by) {
            step.take(link, reactor);
        }
    }

    pub(super) fn next_due(&self) -> Option<BootTime> {
        self.inward.next_due().into_iter().chain(self.outward.next_due()).min()
    }
}

impl FarLink {
    fn send_queued(&mut self, link: LinkId, arrival: BootTime, outward: &mut UnderWay<(LinkId, Step)>) {
        self.queued.drain(..).for_each(|frame| outward.push(arrival, (link, Step::Send(frame))));
    }
}

impl Step {
    fn take(self, link: LinkId, reactor: &mut Reactor) {
        match self {
            Self::Release => reactor.release(link),
            Self::Send(frame) => reactor.send(link, &frame),
            Self::Close => reactor.close(link),
            Self::Reset => reactor.reset(link),
        }
    }
}

impl<T> UnderWay<T> {
    fn push(&mut self, arrival: BootTime, item: T) {
        self.count += 1;
        self.items.insert((arrival, self.count), item);
    }

    fn pop(&mut self, by: BootTime) -> Option<(BootTime, T)> {
        let ((arrival, _), item) = self.items.first_entry().filter(|it| it.key().0 <= by)?.remove_entry();
        Some((arrival, item))
    }

    fn next_due(&self) -> Option<BootTime> {
        self.items.first_key_value().map(|((arrival, _), _)| *arrival)
    }
}

impl<T> Default for UnderWay<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), count: 0 }
    }
}

#[cfg(test)]
mod tests {
    use postern_net::Routes;
    use postern_wire::{Service, SigningKey};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(60);

    /// What the phone's end and the relay's see of one link, and after how many whole half trips.
    fn play(holds: bool) -> Vec<(String, u32)> {
        let mut reactor = Reactor::new(&SigningKey::from_seed([1; 32]), Routes::new()).unwrap();
        let address = reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Peer]).unwrap().to_string();
        let (mut distances, mut seen, began) = (Distances::default(), vec![], BootTime::now());
        let mut note = |what: &str| {
            seen.push((what.into(), (BootTime::now() - began).div_duration_f64(ROUND_TRIP / 2) as u32))
        };
        let own = reactor.dial(Service::Peer, &address, None);
        distances.add(own, ROUND_TRIP, &mut reactor);
        if holds {
            distances.hold(own, &mut reactor);
        }
        distances.send(own, b"first", &mut reactor);
        loop {
            distances.pass_on(BootTime::now(), &mut reactor);
            reactor.wait(distances.next_due().unwrap_or(BootTime::now() + ROUND_TRIP)).unwrap();
            while let Some(event) = match reactor.next_event() {
                Some(event) => distances.delay(event, BootTime::now()),
                None => distances.next_arrival(BootTime::now()),
            } {
                match event {
                    Event::Connected { .. } => {
                        note("connected");
                        distances.act(own, Step::Release, &mut reactor);
                    }
                    Event::Opened { link, .. } if link == own => note("opened"),
                    Event::Frame { link, .. } if link == own => {
                        note("answer");
                        distances.send(own, b"last", &mut reactor);
                        distances.act(own, Step::Close, &mut reactor);
                        distances.forget(own);
                    }
                    Event::Frame { link, frame, .. } => {
                        note(str::from_utf8(&frame).unwrap());
                        if frame == "last" {
                            return seen;
                        }
                        reactor.send(link, b"answer");
                    }
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn the_connect_the_handshake_and_each_frame_pay_for_the_distance_in_order() {
        let steps = [("connected", 2), ("opened", 4), ("first", 5), ("answer", 6), ("last", 7)];
        for (holds, expected) in [(true, &steps[..]), (false, &steps[1..])] {
            let seen = play(holds);
            let is_as_expected = |(seen, expected): (&(String, u32), &(&str, u32))| {
                seen.0 == expected.0 && seen.1 >= expected.1
            };
            assert!(
                seen.len() == expected.len() && seen.iter().zip(expected).all(is_as_expected),
                "{seen:?}"
            );
        }
    }
}
