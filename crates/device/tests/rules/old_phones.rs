//! Bundles that a phone has signed for before it was replaced.

use postern_device::{Config, Device, Mode, Sent, State};
use postern_wire::Entropy;

use crate::stage::*;

#[test]
fn only_what_the_old_phone_has_signed_for_is_left_on_it() {
    let (mut authority, mut alice, mut bob, grant) = pair();
    let config = Config { keeps_recipients_phones: true, ..Config::default() };
    alice.device =
        Device::open(Box::new(alice.store.clone()), config, Entropy::from_seed(1), clocks(alice.now))
            .unwrap();
    let deliver = |alice: &mut Phone, to: &mut Phone, authority: &Authority| -> Sent {
        alice.post(authority);
        let sent = alice.send("go");
        to.connect(authority, Mode::Collect);
        to.hear_all(alice.post(authority));
        alice.connect(authority, Mode::SendOnly);
        alice.hear(Down::Receipts(to.receipts()));
        alice.set_mode(Mode::Offline);
        sent
    };
    let old = deliver(&mut alice, &mut bob, &authority);
    assert_eq!(alice.device.left_on_old_phones(None).unwrap(), []);

    alice.wait(millis(5_000));
    let mut new_bob = Phone::join(&mut authority, "bob");
    authority.replace(grant, new_bob.device.id(), alice.time());
    alice.wait(millis(5_000));
    let new = deliver(&mut alice, &mut new_bob, &authority);
    assert_eq!([old, new].map(|it| alice.state(it)), [State::Delivered; 2]);
    assert_eq!(alice.device.regranted_names(), ["bob"]);
    assert_eq!(alice.device.left_on_old_phones(None).unwrap(), [(old.id, "bob".into())]);
    assert_eq!(alice.device.left_on_old_phones(Some(&[new.id].into())).unwrap(), []);
}
