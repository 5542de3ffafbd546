//! The life of a link between relays that share no partition.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, pb};

use crate::authority::{RECIPIENTS, SENDER, reissued};
use crate::rig::Rig;

const STEPS_A_MINUTE: u64 = 6_000;

#[test]
fn it_lasts_while_a_sender_may_await_receipts_and_is_dialled_again_for_the_next() {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.authority.is_split = true;
    rig.directory.grants[0] = reissued(&rig.directory.grants[0], |it| it.recipient_partition = 1);
    rig.run(100);
    for _ in 0..2 {
        assert_eq!((rig.peer_links(0), rig.peer_links(1)), (0, 2));
        let (sender, grants) = (rig.connect(0, SENDER), vec![GrantId([RECIPIENTS[0]; 16]).to_bytes()]);
        rig.send(sender, FromDevice::Watch(pb::Watch { grants, request: 1, ..Default::default() }));
        rig.run(STEPS_A_MINUTE);
        let told = rig.told(sender);
        assert_eq!(told.iter().filter(|it| matches!(it, ToDevice::Watched(_))).count(), 2);
        assert!(!told.iter().any(|it| matches!(it, ToDevice::Resubmit(_))));
        assert_eq!(rig.peer_links(0), 1);
        rig.hang_up(sender);
        rig.run(STEPS_A_MINUTE / 4);
    }
}
