//! The second link of a phone that only listens.

use postern_device::Mode;
use postern_wire::{LinkId, PassKey, pb};

use crate::stage::*;

fn listening(mode: Mode) -> Phone {
    let (authority, _, mut bob, _) = pair();
    bob.connect(&authority, mode);
    let pass = PassKey::derive(&[1; 32], 0).pass(bob.device.id()).to_bytes();
    bob.hear(Down::Welcome(pb::Welcome { pass, unasked: true, ..authority.welcome("north", bob.time()) }));
    if mode == Mode::Collect {
        bob.verdict(CAUGHT_UP);
    }
    bob.drain();
    bob
}

fn hear_on(phone: &mut Phone, link: LinkId, frame: Down) {
    let serving = std::mem::replace(&mut phone.link, link);
    phone.hear(frame);
    phone.link = serving;
}

/// Returns how many frames asked for an answer, and in how many of those seconds.
fn idle(phone: &mut Phone, seconds: u64, lookouts_answer: bool) -> (usize, usize) {
    let (mut frames, mut wakes) = (0, 0);
    for _ in 0..10 * seconds {
        phone.wait(millis(100));
        let said = Vec::from_iter(
            phone.wires.open.iter_mut().flat_map(|(link, said)| said.drain(..).map(|it| (*link, it))),
        );
        (frames, wakes) = (frames + said.len(), wakes + usize::from(!said.is_empty()));
        for (link, frame) in said {
            match frame {
                Up::Ping(ping) => hear_on(phone, link, Down::Pong(ping)),
                Up::Lookout(watched) if lookouts_answer => {
                    assert_eq!(watched, relay_key("north").0[..]);
                    hear_on(phone, link, Down::Alarm(false));
                }
                _ => {}
            }
        }
    }
    (frames, wakes)
}

#[test]
fn an_idle_phone_says_less_and_wakes_less_with_a_lookout() {
    let [(frames_with, wakes_with), (frames, wakes)] = [Mode::Collect, Mode::SendOnly].map(|mode| {
        let mut bob = listening(mode);
        let costs = idle(&mut bob, 590, true);
        assert_eq!(bob.open_addresses().len(), if mode == Mode::Collect { 2 } else { 1 });
        costs
    });
    assert!(
        frames_with < frames && wakes_with < wakes * 9 / 10,
        "{frames_with}, {frames}; {wakes_with}, {wakes}"
    );
}

#[test]
fn an_alarm_has_the_relay_pinged_and_left_only_if_it_is_silent() {
    for is_silent in [false, true] {
        let mut bob = listening(Mode::Collect);
        idle(&mut bob, 35, true);
        let (dials, lookout) = (bob.wires.dialled.len(), bob.newest_link());
        hear_on(&mut bob, lookout, Down::Alarm(true));
        assert!(matches!(bob.wires.open[&bob.link][..], [Up::Ping(_)]));
        if !is_silent {
            bob.drain();
        }
        bob.wait(millis(600));
        assert_eq!(bob.wires.dialled.len() > dials, is_silent);
    }
}

#[test]
fn relays_that_keep_no_lookout_are_asked_ever_more_rarely() {
    let mut bob = listening(Mode::Collect);
    let dials = bob.wires.dialled.len();
    idle(&mut bob, 590, false);
    assert!((3..=5).contains(&(bob.wires.dialled.len() - dials)));
}

#[test]
fn a_phone_that_hangs_up_ends_its_lookout_too() {
    let mut bob = listening(Mode::Collect);
    idle(&mut bob, 35, true);
    assert_eq!(bob.open_addresses().len(), 2);
    bob.set_mode(Mode::Offline);
    assert_eq!(bob.open_addresses(), [""; 0]);
}
