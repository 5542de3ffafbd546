use std::time::Duration;

use postern_net::{Dial, Event, Identity, Reactor, Routes};
use postern_wire::{BootTime, Network, Service, SigningKey};

const PATIENCE: Duration = Duration::from_secs(20);

fn next_event(reactor: &mut Reactor) -> Event {
    let deadline = BootTime::now() + PATIENCE;
    loop {
        assert!(BootTime::now() < deadline, "no event came");
        if let Some(event) = reactor.next_event().filter(|event| !matches!(event, Event::Drained { .. })) {
            return event;
        }
        reactor.wait(BootTime::now()).unwrap();
    }
}

fn run_for(reactor: &mut Reactor, span: Duration) {
    let end = BootTime::now() + span;
    while BootTime::now() < end {
        reactor.wait(end).unwrap();
        while reactor.next_event().is_some() {}
    }
}

#[test]
fn frames_that_are_read_late_and_together_keep_their_own_times_of_arrival() {
    let key = SigningKey::from_seed([1; 32]);
    let (mut reactor, identity) = (Reactor::new(&key, Routes::new()).unwrap(), Identity::new(&key));
    let address = reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Device]).unwrap().to_string();
    let dial = Dial::new(&identity, Service::Device, &address, None);
    let device = reactor.dial_as(Dial { arrivals: Some(super::begin), ..dial });
    next_event(&mut reactor);
    let served = next_event(&mut reactor).link();
    // The kernel turns its timestamps on in the background, and gives no sign of it.
    run_for(&mut reactor, Duration::from_millis(300));
    reactor.pause(device);
    let gap = Duration::from_secs(1);
    let spans = [5, 20_000, 5].map(|bytes| {
        let (before, arrived) = (BootTime::now(), reactor.arrived(device));
        reactor.send(served, &vec![0; bytes]);
        while reactor.arrived(device) == arrived {
            run_for(&mut reactor, Duration::from_millis(10));
        }
        run_for(&mut reactor, gap);
        before..BootTime::now()
    });
    reactor.resume(device);
    for span in spans {
        let Event::Frame { at, .. } = next_event(&mut reactor) else { panic!("no frame came") };
        // The kernel's stamps are whole microseconds on another clock.
        assert!(span.contains(&(at + Duration::from_millis(1))), "{at:?} is outside {span:?}");
    }
}
