//! A relay takes nothing under a retired key, whoever tells it of the retirement.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, pb};

use crate::authority::{Authority, POSER, RECIPIENTS, SENDER, card, grant, retirement, sign, signed_again};
use crate::rig::{NEXT_DAY, Rig, acknowledge, collect, envelope, place};

const EDGE: u8 = RECIPIENTS[0];
const THIEF: u8 = 13;

fn with_a_bundle() -> Rig {
    let mut rig = Rig::new();
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(EDGE, place(1), b"orders", NEXT_DAY)], b"orders");
    rig.run(100);
    rig
}

fn retire(rig: &mut Rig) {
    rig.authority.has_retired = true;
    rig.directory.cards = rig.directory.cards.iter().map(signed_again::<pb::DeviceCard>).collect();
    rig.directory.grants = rig.directory.grants.iter().map(signed_again::<pb::Grant>).collect();
    rig.run(300);
}

fn collected(rig: &mut Rig, relay: usize) -> Vec<ToDevice> {
    let recipient = rig.connect(relay, EDGE);
    rig.send(recipient, collect(1));
    rig.run(50);
    rig.told(recipient)
}

fn has_parcel(told: &[ToDevice]) -> bool {
    told.iter().any(|frame| matches!(frame, ToDevice::Parcel(_)))
}

fn signers_of_papers(told: &[ToDevice]) -> Vec<u32> {
    let papers = told.iter().flat_map(|frame| match frame {
        ToDevice::Directory(directory) => [&directory.cards[..], &directory.grants].concat(),
        _ => Vec::new(),
    });
    papers.map(|signed| signed.signer).collect()
}

#[test]
fn a_lease_under_a_retired_key_opens_nothing_even_after_a_restart() {
    let mut rig = with_a_bundle();
    retire(&mut rig);
    rig.restart(0);
    rig.members[0].impostor = Some(Authority::default());
    rig.run(100);
    assert!(!has_parcel(&collected(&mut rig, 0)));
}

#[test]
fn a_relay_that_only_an_impostor_answers_learns_of_the_retirement_from_its_peers() {
    let mut rig = with_a_bundle();
    let mut impostor = Authority::default();
    impostor.revoke_edge(99);
    rig.members[0].impostor = Some(impostor);
    retire(&mut rig);
    assert!(!has_parcel(&collected(&mut rig, 0)));

    // What the impostor has added to its list does not keep the authority out.
    rig.members[0].impostor = None;
    rig.run(300);
    assert!(has_parcel(&collected(&mut rig, 0)));
}

#[test]
fn a_fork_under_a_retired_key_is_dropped_though_it_misses_the_nodes_floor() {
    let mut rig = with_a_bundle();
    rig.members[0].impostor.insert(Authority::default()).revoke_edge(99);
    rig.run(100);
    rig.authority.revocations.push(sign(pb::Revocation {
        number: 1,
        previous_hash: vec![0; 32].into(),
        request: vec![7; 16].into(),
        ..Default::default()
    }));
    retire(&mut rig);
    rig.members[0].impostor = None;
    rig.run(600);
    assert!(has_parcel(&collected(&mut rig, 0)));
}

/// Longer than a lease.
const STALE_STEPS: u64 = 1_200;

/// Whether the first relay releases, once only that thief has answered any relay for longer than a lease lasts.
fn releases_under(rig: &mut Rig, thief: impl Fn() -> Authority) -> bool {
    rig.members.iter_mut().for_each(|member| member.impostor = Some(thief()));
    rig.run(STALE_STEPS);
    has_parcel(&collected(rig, 0))
}

/// All that a thief can try with the signing key and one node's key.
const THIEVES: [fn() -> Authority; 3] = [
    || Authority { missing_nodes: 2, replays_placement: true, ..Default::default() },
    || Authority { own_nodes: Some([32, 40, 41]), outbids_by: 1 << 40, ..Default::default() },
    || Authority { is_of_0_4_0: true, outbids_by: 1 << 40, ..Default::default() },
];

#[test]
fn custodians_that_hear_of_a_retirement_from_nobody_release_nothing() {
    for thief in THIEVES {
        let mut rig = with_a_bundle();
        rig.authority.has_retired = true;
        assert!(!releases_under(&mut rig, thief), "released under the retired key");
        rig.restart(0);
        assert!(!releases_under(&mut rig, thief), "released after a restart");
        assert!(releases_under(&mut rig, || Authority { missing_nodes: 1, ..Default::default() }));
    }
}

#[test]
fn an_empty_disk_does_not_take_a_relay_back_to_the_signing_key_alone() {
    assert_that_no_thief_opens_an_empty_relay(|rig| rig.has_folders = true);
}

#[test]
fn a_new_relay_in_an_upgraded_network_follows_only_the_nodes_of_its_invite() {
    assert_that_no_thief_opens_an_empty_relay(|rig| {
        rig.invited_by = rig.members[1].relay.known_nodes().cloned()
    });
}

fn assert_that_no_thief_opens_an_empty_relay(prepare: fn(&mut Rig)) {
    for thief in THIEVES {
        let mut rig = with_a_bundle();
        prepare(&mut rig);
        rig.members[0].disk = MemoryDisk::new(9);
        rig.restart(0);
        rig.members[0].impostor = Some(thief());
        rig.run(300);
        assert!(!has_parcel(&collected(&mut rig, 0)), "released under the signing key alone");
        rig.members[0].impostor = None;
        rig.run(600);
        assert!(has_parcel(&collected(&mut rig, 0)));
    }
}

/// A relay cannot check a lease until it has a placement.
#[test]
fn a_lease_from_before_the_first_placement_does_not_outlast_it() {
    let mut rig = with_a_bundle();
    rig.members[0].disk = MemoryDisk::new(9);
    rig.restart(0);
    for hides_placement in [true, false] {
        rig.members[0].impostor = Some(Authority {
            hides_placement,
            missing_nodes: 3,
            replays_placement: true,
            ..Default::default()
        });
        rig.run(200);
    }
    assert!(!has_parcel(&collected(&mut rig, 0)), "released under a lease that no node has signed");
}

/// A key's placement replaces that of a key which it retires, whatever its epoch.
#[test]
fn a_placement_of_epoch_zero_does_not_pass_for_none() {
    let mut rig = with_a_bundle();
    let recipient = rig.connect(0, EDGE);
    rig.run(50);
    let thief = || Authority {
        has_rotated: true,
        retires_before: 2,
        has_epoch_zero: true,
        missing_nodes: 3,
        replays_placement: true,
        ..Default::default()
    };
    rig.members.iter_mut().for_each(|member| member.impostor = Some(thief()));
    rig.run(STALE_STEPS);
    rig.send(recipient, collect(1));
    rig.run(50);
    assert!(!has_parcel(&rig.told(recipient)), "released under a lease that no node has signed");
}

#[test]
fn a_relay_follows_an_authority_of_0_4_0_only_until_that_is_upgraded() {
    let earlier = || Authority { is_of_0_4_0: true, ..Default::default() };
    for is_upgraded in [false, true] {
        let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
        rig.authority = earlier();
        rig.run(300);
        let sender = rig.connect(0, SENDER);
        rig.submit(sender, &[envelope(EDGE, place(1), b"orders", NEXT_DAY)], b"orders");
        rig.authority.is_of_0_4_0 = !is_upgraded;
        rig.run(100);
        assert_eq!(releases_under(&mut rig, earlier), !is_upgraded);
    }
}

#[test]
fn a_seized_node_that_leads_cannot_hide_a_revocation_that_the_others_have() {
    let leader = || {
        let mut leader = Authority { hides_revocations: true, ..Default::default() };
        leader.revoke_edge(EDGE);
        leader
    };
    assert!(!releases_under(&mut with_a_bundle(), leader), "released on a revoked edge");
}

#[test]
fn nodes_that_a_seized_leader_has_voted_in_cannot_hide_an_earlier_revocation() {
    let usurper = |is_voted_in, hides_revocations| {
        let (own_nodes, elsewhere) = (Some([32, 40, 41]), Some(2 - u64::from(is_voted_in)));
        let mut leader =
            Authority { own_nodes, elsewhere, is_voted_in, hides_revocations, ..Default::default() };
        leader.revoke_edge(99);
        leader
    };
    let mut rig = with_a_bundle();
    rig.has_folders = true;
    assert!(!releases_under(&mut rig, || usurper(true, true)), "released without the revocation");
    rig.restart(0);
    assert!(!releases_under(&mut rig, || usurper(false, true)), "the floor went with the chain");
    assert!(releases_under(&mut rig, || usurper(false, false)));
}

#[test]
fn a_placement_that_only_a_stolen_key_in_force_has_signed_is_refused() {
    let mut rig = with_a_bundle();
    rig.members[0].impostor = Some(Authority { missing_nodes: 3, ..outbidding() });
    rig.run(100);
    assert_eq!(rig.report(0).placement_epoch, 1, "the forged placement is believed");
}

/// The second relay stands for the seized one, and the first has the card from a merge.
#[test]
#[should_panic(expected = "restore-162")]
fn a_card_that_a_seized_peer_has_forged_with_a_key_in_force_collects_nothing() {
    let mut rig = with_a_bundle();
    let genuine = std::mem::replace(&mut rig.directory.cards, vec![card(POSER)]);
    rig.feed(1);
    rig.directory.cards = genuine;
    rig.wipe(0);
    rig.run(300);
    let thief = rig.connect(0, POSER);
    rig.send(thief, collect(1));
    rig.run(50);
    assert!(!has_parcel(&rig.told(thief)), "restore-162");
}

/// Whether a relay that has followed `lost` releases again, under a log that signs with the second key and has retired nothing yet.
fn follows_the_second_key_after(lost: Authority, retires_before: u32) -> bool {
    let mut rig = with_a_bundle();
    rig.members[0].impostor = Some(lost);
    rig.run(100);
    (rig.authority.has_rotated, rig.authority.retires_before) = (true, retires_before);
    rig.members[0].impostor = None;
    rig.run(1_200);
    has_parcel(&collected(&mut rig, 0))
}

/// The retirement is completed only once most relays have had a lease under the new key.
#[test]
fn a_revocation_under_an_outgoing_key_does_not_keep_its_successor_out() {
    let lost = || {
        let mut lost = Authority::default();
        lost.revoke_edge(99);
        lost
    };
    assert!(follows_the_second_key_after(lost(), 2));
    assert!(!follows_the_second_key_after(lost(), 0), "a key that stays in force still binds the relay");
}

#[test]
fn a_checkpoint_under_an_outgoing_key_does_not_keep_its_successor_out() {
    let lost = || Authority { outbids_by: 1 << 50, ..Default::default() };
    assert!(follows_the_second_key_after(lost(), 2));
    assert!(!follows_the_second_key_after(lost(), 0), "a key that stays in force still binds the relay");
}

fn outbidding() -> Authority {
    Authority { outbids_by: 1 << 50, ..Default::default() }
}

/// The leader sends its placement once, and the retirement is completed only later.
#[test]
fn a_placement_under_an_outgoing_key_gives_way_to_its_successors_and_spreads_no_further() {
    let mut rig = with_a_bundle();
    rig.members[0].impostor = Some(outbidding());
    rig.run(100);
    (rig.authority.has_rotated, rig.authority.retires_before) = (true, 2);
    rig.members[0].impostor = None;
    rig.run(1_200);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).placement_epoch), [1; 3]);
}

#[test]
fn an_outgoing_key_gives_no_placement_and_no_lease_once_its_successor_has() {
    let mut rig = with_a_bundle();
    (rig.authority.has_rotated, rig.authority.retires_before) = (true, 2);
    rig.run(300);
    rig.restart(0);
    rig.members[0].impostor = Some(outbidding());
    rig.run(300);
    assert!(!has_parcel(&collected(&mut rig, 0)));
    rig.members[0].impostor = None;
    rig.run(1_200);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).placement_epoch), [1; 3]);
}

#[test]
fn a_phone_with_an_old_card_gets_its_bundle_and_papers_under_the_new_key() {
    let mut rig = with_a_bundle();
    retire(&mut rig);
    assert_eq!((rig.report(0).signer_saved, rig.report(0).oldest_signer_saved), (2, 2));
    rig.directory = pb::Directory { through: rig.directory.through, ..Default::default() };
    rig.restart(0);
    rig.run(100);
    let told = collected(&mut rig, 0);
    assert_eq!(signers_of_papers(&told), [2; 3]);
    assert!(has_parcel(&told));
}

/// A freed record stays on the disk for a while, and recovery finds it beside the one that replaced it.
#[test]
fn what_a_leaked_key_had_outbid_stays_out_after_a_restart() {
    let mut rig = with_a_bundle();
    let impostor = || {
        let mut impostor = outbidding();
        (97..100).for_each(|edge| impostor.revoke_edge(edge));
        Some(impostor)
    };
    rig.members[0].impostor = impostor();
    rig.run(600);
    rig.members[0].impostor = None;
    rig.authority.revoke_edge(RECIPIENTS[1]);
    retire(&mut rig);

    rig.restart(0);
    rig.members[0].impostor = impostor();
    rig.run(2);
    let hello = rig.members[0].hello.clone().unwrap();
    let signer = hello.checkpoint.unwrap().signer;
    assert_eq!((hello.oldest_signer, hello.placement_epoch, hello.revocation, signer), (2, 1, 1, 2));
    rig.run(100);
    assert!(!has_parcel(&collected(&mut rig, 0)));
}

#[test]
fn a_card_or_grant_that_a_leaked_key_had_planted_ends_with_that_key() {
    let mut rig = with_a_bundle();
    let planted = pb::Directory {
        cards: vec![card(POSER), card(THIEF)],
        grants: vec![grant(THIEF, (SENDER, THIEF), 15, u64::MAX)],
        through: 14,
    };
    let genuine = std::mem::replace(&mut rig.directory, planted);
    (0..3).for_each(|relay| rig.feed(relay));
    rig.directory = genuine;
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(THIEF, place(1), b"orders", NEXT_DAY)], b"orders");
    rig.run(100);
    assert_eq!(rig.report(0).bundles, 2);

    retire(&mut rig);
    for _ in ["at once", "after a restart"] {
        let thief = rig.connect(0, THIEF);
        rig.send(thief, collect(1));
        assert!(has_parcel(&collected(&mut rig, 0)));
        assert!(!has_parcel(&rig.told(thief)));
        rig.restart(0);
        rig.run(100);
    }
}

#[test]
fn a_session_that_began_with_a_forged_card_ends_with_its_key() {
    for is_planted in [false, true] {
        let mut rig = Rig::new();
        if is_planted {
            let genuine = std::mem::replace(&mut rig.directory.cards, vec![card(POSER)]);
            rig.feed(0);
            rig.directory.cards = genuine;
        }
        let thief = rig.connect(0, POSER);
        rig.send(thief, collect(1));
        retire(&mut rig);
        let sender = rig.connect(1, SENDER);
        rig.submit(sender, &[envelope(EDGE, place(1), b"orders", NEXT_DAY)], b"orders");
        rig.run(100);
        assert!(!has_parcel(&rig.told(thief)));
        assert!(has_parcel(&collected(&mut rig, 0)));
    }
}

#[test]
fn a_planted_card_collects_nothing_while_the_genuine_one_is_on_its_way() {
    let mut rig = with_a_bundle();
    rig.directory.cards.push(card(POSER));
    (0..3).for_each(|relay| rig.feed(relay));
    rig.directory.cards.clear();
    retire(&mut rig);
    let thief = rig.connect(0, POSER);
    rig.send(thief, collect(1));
    rig.run(50);
    assert!(!has_parcel(&rig.told(thief)));
}

#[test]
fn a_planted_paper_is_not_passed_on_to_devices() {
    let mut rig = Rig::new();
    rig.directory.cards.push(card(THIEF));
    rig.directory.grants.push(grant(THIEF, (SENDER, THIEF), 15, u64::MAX));
    rig.feed(0);
    rig.directory = crate::authority::directory();
    retire(&mut rig);
    let sender = rig.connect(0, SENDER);
    rig.run(5);
    assert_eq!(signers_of_papers(&rig.told(sender)), [2; 5]);
}

#[test]
fn a_relay_that_hears_only_an_impostor_learns_of_the_retirement_from_a_device() {
    let unproven = pb::Retirement { signers: Vec::new(), ..retirement() };
    for (told, is_believed) in [(retirement(), true), (unproven, false)] {
        let mut rig = with_a_bundle();
        let sender = rig.connect(0, SENDER);
        rig.send(sender, FromDevice::Hello(pb::Hello { retirement: Some(told), ..Default::default() }));
        rig.run(100);
        assert_eq!(has_parcel(&collected(&mut rig, 0)), !is_believed);
    }
}

/// The authority retires the first key on the strength of this report.
#[test]
fn papers_that_a_restored_authority_has_replaced_no_longer_count_as_under_the_new_key() {
    let mut rig = Rig::new();
    let under_first_key = rig.directory.clone();
    rig.authority.has_rotated = true;
    rig.directory.cards = rig.directory.cards.iter().map(signed_again::<pb::DeviceCard>).collect();
    rig.directory.grants = rig.directory.grants.iter().map(signed_again::<pb::Grant>).collect();
    rig.run(300);
    assert_eq!(rig.report(0).signer_saved, 2);

    // A restore has lost the rotation. The feed gives a grant a new number under the first key, and breaks off.
    rig.authority.has_rotated = false;
    let grants = vec![grant(EDGE, (SENDER, EDGE), 20, u64::MAX)];
    rig.directory = pb::Directory { grants, through: 0, ..under_first_key };
    rig.run(300);
    assert!(rig.report(0).signer_saved < 2);
}

#[test]
fn a_receipt_that_came_before_its_signers_new_card_is_fetched_again_with_the_card() {
    let mut rig = with_a_bundle();
    let cards = std::mem::take(&mut rig.directory.cards);
    retire(&mut rig);
    rig.directory.cards = cards.iter().map(signed_again::<pb::DeviceCard>).collect();
    (1..3).for_each(|relay| rig.feed(relay));
    let recipient = rig.connect(1, EDGE);
    rig.send(recipient, acknowledge(EDGE, place(1)));
    rig.run(100);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [1, 0, 0]);

    let summaries = rig.summaries;
    rig.run(300);
    assert_eq!(rig.summaries, summaries, "it asks again though it still has no key");

    rig.feed(0);
    let sender = rig.connect(0, SENDER);
    let grants = vec![GrantId([EDGE; 16]).to_bytes()];
    rig.send(sender, FromDevice::Watch(pb::Watch { grants, ..Default::default() }));
    rig.run(100);
    assert!(rig.told(sender).iter().any(|frame| matches!(frame, ToDevice::Receipts(_))));
    assert_eq!(rig.report(0).bundles, 0);
}
