//! A restored log may name nodes that have been replaced since.

use std::time::Duration;

use postern_authority::Contact;
use postern_wire::PublicKey;

use super::confirmed::silence;
use super::network;
use crate::rig::{ZONES, seconds};

#[test]
fn nothing_is_signed_under_an_older_list_of_nodes() {
    // The planner runs at intervals, so it matters when the log opens.
    for delay_ms in (0..2_000).step_by(250) {
        let mut rig = network();
        let backup = rig.backup();
        let node = |zone: &str| Contact {
            zone: zone.into(),
            address: format!("new-{zone}:1"),
            key: PublicKey([7; 32]),
        };
        let nodes = ZONES.map(node);
        rig.authority.set_members(nodes.to_vec());
        assert_eq!(rig.authority.have_relays_saved(&nodes[0]), Some(false));
        rig.run(seconds(1));
        assert_eq!(rig.authority.have_relays_saved(&nodes[0]), Some(true));

        silence(&mut rig, &[2]);
        rig.take_over(Some(&backup));
        rig.authority.set_members(nodes.to_vec());
        rig.run(Duration::from_millis(delay_ms));
        silence(&mut rig, &[]);
        for _ in 0..1_000 {
            rig.step();
            let named = rig.relays.iter().flat_map(|relay| &relay.placement.as_ref().unwrap().1.authorities);
            assert!(named.into_iter().all(|node| node.address.starts_with("new-")), "after {delay_ms} ms");
        }
        rig.await_ready();
    }
}
