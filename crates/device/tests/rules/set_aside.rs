//! Bundles that no monotonic clock can date, in an application that has a person to ask.

use std::time::Duration;

use postern_device::{Clocks, Config, Device, State};
use postern_wire::{BootId, BootTime, Entropy, Time};

use crate::bad_days::power_on;
use crate::stage::*;

const DAY: Duration = Duration::from_secs(24 * 3600);

fn open_setting_aside(phone: &mut Phone, wall: Time, boot: u8) {
    let config = Config { sets_aside: true, is_never_restored: true, ..Config::default() };
    let clocks = Clocks { now: BootTime::default(), wall, boot: Some(BootId([boot; 16])) };
    phone.device =
        Device::open(Box::new(phone.store.clone()), config, Entropy::from_seed(1), clocks).unwrap();
}

#[test]
fn whatever_the_wall_clock_says_a_bundle_goes_within_its_validity_or_is_kept() {
    for (queued, connected) in [(0, 8), (1, 6), (6, 6), (8, 8), (8, 16)] {
        for walls in [0, 1, 8, 400].map(|then| [0, 6, 8, 400].map(|now| (then, now))).concat() {
            let (authority, mut alice, _, _) = pair();
            power_on(&mut alice, queued * DAY, EPOCH + walls.0 * DAY, 2);
            let sent = alice.send_for(&["bob"], b"1", 7 * DAY);
            let wall = EPOCH + walls.1 * DAY;
            power_on(&mut alice, connected * DAY, wall, 3);
            open_setting_aside(&mut alice, wall, 3);
            alice.send("2");
            let parcels = alice.post(&authority);
            let set_aside = Vec::from_iter(alice.device.unsent().unwrap().into_iter().map(|it| it.id));
            if connected < 7 {
                assert_eq!((parcels.len(), set_aside), (2, vec![]));
                assert!(
                    alice.device.sent(sent.id).unwrap().unwrap().expires_at <= EPOCH + (queued + 7) * DAY
                );
            } else {
                assert_eq!((parcels.len(), set_aside), (1, vec![sent.id]));
            }
        }
    }
}

/// The store cannot tell whether it has lost the writes of a connection that sent the bundle.
#[test]
fn a_bundle_that_seems_never_to_have_left_is_called_expired_only_on_its_custodians_word() {
    for (is_dated, was_handed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (authority, mut alice, _, _) = pair();
        power_on(&mut alice, DAY, EPOCH + DAY, 2);
        open_setting_aside(&mut alice, EPOCH + DAY, 2);
        if is_dated {
            alice.post(&authority);
        }
        let sent = alice.send("1");
        power_on(&mut alice, 2 * DAY, EPOCH + 2 * DAY, 3);
        open_setting_aside(&mut alice, EPOCH + 2 * DAY, 3);
        alice.handed.extend(was_handed.then_some(sent.id));
        alice.post(&authority);
        let word = if was_handed { State::Unknown } else { State::Expired };
        assert_eq!(alice.device.deliveries(sent.id).unwrap()[0].state, word, "dated: {is_dated}");
    }
}
