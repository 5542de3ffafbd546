//! A relay that has handed its lease back, and runs on.

use postern_wire::pb::to_device::Kind as ToDevice;

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, is_caught_up, place};

#[test]
fn a_relay_that_stops_releases_nothing_more_even_if_a_lease_is_on_its_way() {
    let (mut rig, edge) = (Rig::new(), RECIPIENTS[0]);
    let (sender, recipient) = (rig.connect(1, SENDER), rig.connect(0, edge));
    rig.send(recipient, collect(1));
    rig.run(10);
    assert!(is_caught_up(&rig.told(recipient), 1));

    rig.stop(0);
    rig.submit(sender, &[envelope(edge, place(1), b"orders", NEXT_DAY)], b"orders");
    rig.send(recipient, collect(2));
    rig.run(500);
    let told = rig.told(recipient);
    assert!(!is_caught_up(&told, 2) && !told.iter().any(|frame| matches!(frame, ToDevice::Parcel(_))));
    assert!(rig.members[0].relay.releasing(rig.now()).is_err());
}
