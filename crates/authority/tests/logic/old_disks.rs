//! Only the authority can tell a relay that it has run on another disk.

use crate::rig::{Rig, seconds};

#[test]
fn a_relay_is_told_if_its_disk_is_from_before_its_last_boot_also_by_a_later_leader() {
    for is_left_behind in [false, true] {
        let mut rig = Rig::new(1);
        let left_behind = rig.relays[0].checkpoint.clone();
        rig.relays[0].restart();
        rig.run(seconds(3));
        if is_left_behind {
            rig.relays[0].checkpoint = left_behind;
        }
        rig.relays[0].restart();
        rig.elect();
        rig.run(seconds(3));
        assert_eq!(rig.relays[0].is_told_of_loss, is_left_behind);
    }
}
