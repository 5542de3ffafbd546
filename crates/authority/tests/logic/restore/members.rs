//! A restored log may name nodes that have been replaced since.

use std::time::Duration;

use postern_admin::{AddRelay, Request, Response};
use postern_wire::{KnownNodes, SigningKey, digest_of_nodes, pb};

use super::confirmed::silence;
use super::network;
use crate::relay::Relay;
use crate::rig::{Rig, seconds};

#[test]
fn nothing_is_signed_under_an_older_list_of_nodes() {
    // The planner runs at intervals, so it matters when the log opens.
    for delay_ms in (0..2_000).step_by(250) {
        let mut rig = network();
        let backup = rig.backup();
        let earlier_keys = [0, 1, 2].map(|zone| rig.new_node(zone));
        rig.node_keys.extend(earlier_keys);
        let nodes = rig.nodes.clone();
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

fn replace(rig: &mut Rig, zone: usize) {
    rig.new_node(zone);
    rig.authority.set_members(rig.nodes.clone());
}

/// Whether a relay that knows the first nodes and the first card takes the placement, and every relay gets leases.
fn is_followed(rig: &mut Rig) -> bool {
    rig.run(seconds(10));
    let (signed, placement) = rig.relays[0].placement.clone().unwrap();
    KnownNodes::after(None, rig.relays[0].ring(), signed.signer, &placement).unwrap();
    let is_fresh = |relay: &Relay| relay.leased_at.is_some_and(|at| rig.now - at < seconds(1));
    rig.relays.iter().all(is_fresh) && Some(digest_of_nodes(&placement.authorities)) == rig.nodes_digest()
}

#[test]
fn a_leader_that_alone_signs_gives_no_lease_and_goes_on_with_a_second_node() {
    let mut rig = network();
    let others = rig.node_keys.split_off(1);
    assert!(!is_followed(&mut rig));
    rig.node_keys.push(others[1].clone());
    assert!(is_followed(&mut rig));
}

#[test]
fn the_chain_leads_through_the_replacement_of_every_node_and_back() {
    let mut rig = network();
    let first = (rig.nodes[0].clone(), rig.node_keys[0].clone());
    replace(&mut rig, 0);
    assert!(is_followed(&mut rig));
    (rig.nodes[0], rig.node_keys[0]) = first;
    rig.authority.set_members(rig.nodes.clone());
    assert!(is_followed(&mut rig));
    for zone in [1, 2, 0] {
        replace(&mut rig, zone);
        assert!(is_followed(&mut rig));
    }
}

#[test]
fn a_relays_invite_leads_to_later_nodes_and_not_to_earlier_ones() {
    let mut rig = network();
    let earlier = rig.relays[0].placement.clone().unwrap();
    replace(&mut rig, 0);
    assert!(is_followed(&mut rig));
    let new = AddRelay { name: "new".into(), zone: "west".into(), address: "new:1".into() };
    let Ok(Response::RelayInvites(invites)) = rig.ask(Request::AddRelays(vec![new])) else { panic!() };
    let nodes = pb::Invite::from_text(&invites[0].invite).unwrap().nodes();
    replace(&mut rig, 1);
    assert!(is_followed(&mut rig));
    let taken = [earlier, rig.relays[0].placement.clone().unwrap()].map(|(signed, placement)| {
        KnownNodes::after(nodes.as_ref(), rig.relays[0].ring(), signed.signer, &placement).is_ok()
    });
    assert_eq!(taken, [false, true]);
}

#[test]
fn a_folder_gives_the_chain_that_the_backup_and_all_relays_lack() {
    let mut rig = network();
    let backup = rig.backup();
    for zone in [0, 1] {
        replace(&mut rig, zone);
        assert!(is_followed(&mut rig));
    }
    rig.relays.iter_mut().for_each(Relay::wipe);
    rig.take_over_in_place(Some(&backup));
    rig.authority.set_members(rig.nodes.clone());
    assert!(is_followed(&mut rig));
}

#[test]
fn nodes_that_no_earlier_ones_have_signed_for_need_the_root_key() {
    let mut rig = network();
    let backup = rig.backup();
    (0..3).for_each(|zone| _ = rig.new_node(zone));
    rig.take_over(Some(&backup));
    rig.authority.set_members(rig.nodes.clone());
    assert!(!is_followed(&mut rig));
    rig.rotate(false);
    assert!(!is_followed(&mut rig));
    let status = rig.status();
    let problem = status.problems.iter().find(|it| it.code == "nodes_unproven").unwrap();
    assert_eq!(
        problem.mend.as_deref(),
        Some("postern authority rotate-key --root-key FILE --vouch-for FOLDER FOLDER FOLDER")
    );
    let key = SigningKey::generate(&mut rig.entropy);
    rig.ask(Request::rotate_signer(&rig.root, status.signer + 1, &key, false, rig.nodes_digest())).unwrap();
    assert!(is_followed(&mut rig));
    assert!(rig.status().problems.is_empty());
    replace(&mut rig, 0);
    assert!(is_followed(&mut rig));
}
