//! The authority's own failures: relays are the witnesses.

mod closed;
mod common;
mod confirmed;
mod crossings;
mod dossiers;
mod formats;
mod founding;
mod held_up;
mod held_up_model;
mod holds;
mod joinings;
mod members;
mod needed;
mod savers;

use postern_admin::*;
use postern_authority::{Command, FormatError, Snapshot};
use postern_wire::{Signable, SigningKey, pb};

use crate::requests::{ask, device, edge, enrolment, grant_rows};
use crate::rig::{Rig, seconds};

fn network() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b", "c"]);
    rig.grant(&[("a", "b"), ("a", "c")]);
    rig
}

/// Rotates to a key of epoch 2, with which a test can sign what release 0.1.0 would have.
fn known_signer(rig: &mut Rig) -> SigningKey {
    let key = SigningKey::generate(&mut rig.entropy);
    rig.ask(Request::rotate_signer(&rig.root, 2, &key, false, None)).unwrap();
    key
}

#[test]
fn a_relay_that_has_reached_a_number_which_this_log_skipped_is_fed_from_the_start() {
    let mut rig = network();
    let lost = rig.relays[0].cursors.values().max().unwrap() + 500;
    let backup = rig.backup();
    rig.take_over(Some(&backup));
    rig.relays[0].silent = true;
    rig.run(seconds(3));
    rig.relays[0].cursors.values_mut().for_each(|number| *number = lost);
    let grants = std::mem::take(&mut rig.relays[0].grants).len();
    rig.relays[0].silent = false;
    rig.run(seconds(5));
    assert_eq!((grants, rig.relays[0].grants.len()), (2, 2));
    let given = &rig.relays[0].given;
    assert!(given.skipped_from.last() < Some(&lost) && given.skipped_to.last() > Some(&lost));
}

#[test]
fn a_follower_and_a_restored_node_have_the_leaders_state() {
    let mut rig = network();
    let (early, applied) = (rig.backup(), rig.applied.len());
    let frozen = rig.authority.snapshot();
    rig.add_devices("m", &["d"]);
    rig.revoke(edge("a", "b"));
    let request = postern_wire::RequestId([1; 16]);
    ask!(rig, Request::ReplaceDevice { request, name: "a".into(), reason: String::new(), shown: None, is_broken: false } => DeviceReplaced);
    rig.add_devices("other", &["e"]);
    let (mut follower, mut restored) = (rig.blank_node(), rig.blank_node());
    restored.restore(Snapshot::read(&early[..]).unwrap());
    for (node, from) in [(&mut follower, 0), (&mut restored, applied)] {
        rig.applied[from..].iter().for_each(|command| node.apply(rig.now, command).unwrap());
        let mut bytes = Vec::new();
        node.snapshot().write(&mut bytes).unwrap();
        assert!(bytes == rig.backup());
    }
    let mut bytes = Vec::new();
    frozen.write(&mut bytes).unwrap();
    assert!(bytes == early, "a snapshot changed with the state");
}

#[test]
fn damaged_and_newer_data_is_an_error() {
    let mut rig = network();
    let mut backup = rig.backup();
    (0..backup.len()).step_by(7).for_each(|length| assert!(Snapshot::read(&backup[..length]).is_err()));
    backup[0] = 8;
    assert!(matches!(Snapshot::read(&backup[..]), Err(FormatError::UnknownVersion(8))));
    assert!(rig.authority.apply(rig.now, &Command(vec![1, 1].into())).is_err());
}

#[test]
fn a_restore_forgets_no_committed_revocation_and_reuses_no_number() {
    let mut rig = network();
    let backup = rig.backup();
    let (invite, key) = (rig.add_devices("m", &["late", "lost"]).remove(0).invite, rig.new_key());
    rig.join(enrolment(&invite, key)).unwrap();
    rig.grant(&[("late", "c"), ("c", "late")]);
    for target in [device("b"), edge("c", "late"), device("lost")] {
        let number = rig.revoke(target);
        rig.await_commit(number);
    }
    rig.run(seconds(1));
    let (list, before) = (rig.relays[0].revocations.clone(), rig.relays[0].checkpoint().clone());

    rig.take_over(Some(&backup));
    assert_eq!(rig.show("b").device.state, DeviceState::Revoked);
    assert_eq!(rig.show("lost").device.state, DeviceState::Revoked);
    let late = rig.show("late");
    assert_eq!(late.device.state, DeviceState::Active);
    assert_eq!(
        late.grants.iter().map(|grant| grant.state).collect::<Vec<_>>(),
        [GrantState::Active, GrantState::Revoked]
    );
    assert_eq!(
        rig.ask(Request::AddGrants(grant_rows(&[("c", "late")]))).unwrap_err().kind,
        ErrorKind::Refused
    );
    assert_eq!(rig.join(enrolment(&invite, key)).unwrap().signing_key, key.0[..]);
    assert_eq!(rig.revoke(device("a")), 4);
    rig.await_commit(4);
    assert_eq!(rig.relays[0].revocations[..3], list);
    assert!(
        rig.relays[0]
            .cards
            .values()
            .all(|(_, card)| card.number > before.directory || card.standing() == pb::Standing::Good)
    );
    rig.relays[0].verify_directory();
}

#[test]
fn a_second_restore_recalls_grants_that_had_not_got_their_new_numbers() {
    let mut rig = network();
    let mut backup = rig.backup();
    rig.grant(&[("b", "c"), ("c", "b")]);
    let all = rig.status().grants;
    let newest = rig.relays[0].grants.iter().max_by_key(|(_, (_, grant))| grant.number);
    let (id, under_old_number) = newest.map(|(id, paper)| (*id, paper.clone())).unwrap();
    rig.take_over(Some(&backup));
    // The second backup has the hearing's end, and none of the adoption.
    while rig.authority.metrics(rig.now).grants < all {
        backup = rig.backup();
        rig.step();
    }
    rig.run(seconds(1));
    rig.relays.iter_mut().for_each(|relay| _ = relay.grants.insert(id, under_old_number.clone()));
    rig.take_over(Some(&backup));
    rig.run(seconds(5));
    assert_eq!(rig.status().grants, all);
}

#[test]
fn a_leader_that_dies_while_adopting_grants_loses_none() {
    let mut rig = network();
    let backup = rig.backup();
    rig.add_devices("big", &(0..40).map(|at| format!("d{at}")).collect::<Vec<_>>());
    let mission = Some(MissionGrant { mission: "big".into(), validity: Validity::ForMs(1_000_000) });
    ask!(rig, Request::AddGrants(AddGrants { mission, ..Default::default() }) => GrantsAdded);
    let all = rig.status().grants;
    rig.take_over(Some(&backup));
    while rig.authority.metrics(rig.now).grants < all / 2 {
        rig.step();
    }
    rig.take_over(Some(&rig.backup()));
    rig.run(seconds(1));
    assert_eq!(rig.status().grants, all);
}

#[test]
fn a_grant_that_is_recovered_after_it_was_made_again_is_the_same_edge() {
    let grant_for = |rig: &mut Rig, ms| {
        let mut request = grant_rows(&[("b", "c")]);
        request.rows[0].validity = Validity::ForMs(ms);
        // With two custodians silent it is not confirmed, but it is logged.
        _ = rig.ask(Request::AddGrants(request));
        rig.show("b").grants.iter().find(|grant| grant.from == "b").unwrap().expires_at
    };
    let ends = |rig: &mut Rig| -> Vec<_> {
        rig.show("b").grants.iter().filter(|grant| grant.from == "b").map(|grant| grant.expires_at).collect()
    };
    let validities = [(900_000, 100_000), (100_000, 900_000)].into_iter();
    for ((lost_ms, renewed_ms), grants) in validities.flat_map(|pair| [(pair, 1), (pair, 2)]) {
        let mut rig = network();
        let key = known_signer(&mut rig);
        let backup = rig.backup();
        (rig.relays[0].silent, rig.relays[1].silent) = (true, true);
        let lost = grant_for(&mut rig, lost_ms);
        rig.run(seconds(1));
        // Release 0.1.0 drew ids at random, so its grant comes back as a twin, which shares one end.
        if grants == 2 {
            let (signed, grant) = rig.relays[2].grants.values_mut().max_by_key(|it| it.1.number).unwrap();
            grant.grant = vec![7; 16].into();
            *signed = grant.sign(rig.root.public().network(), 2, &key);
        }
        rig.roll_back_unawares(&backup);
        rig.relays[..2].iter_mut().for_each(|relay| relay.restart());
        [false, false, true]
            .into_iter()
            .zip(&mut rig.relays)
            .for_each(|(silent, relay)| relay.silent = silent);
        let renewed = grant_for(&mut rig, renewed_ms);

        rig.relays[2].silent = false;
        rig.run(seconds(2));
        assert_eq!(ends(&mut rig), vec![lost.max(renewed); grants]);
        let latest = grant_for(&mut rig, 2_000_000);
        assert_eq!(ends(&mut rig), vec![latest; grants]);
    }
}

#[test]
fn a_new_grant_follows_the_revocation_of_one_that_a_restore_has_lost() {
    let mut rig = network();
    let newest = |rig: &Rig| {
        let grants = rig.relays[0].grants.values().map(|it| &it.1);
        grants.max_by_key(|it| it.not_before).unwrap().clone()
    };
    let revoke = |rig: &mut Rig| {
        let number = rig.revoke(edge("a", "b"));
        rig.await_commit(number);
        rig.run(seconds(2));
    };
    let regrant = |rig: &mut Rig| {
        let request = postern_admin::AddGrants { regrant: true, ..grant_rows(&[("a", "b")]) };
        rig.ask(Request::AddGrants(request)).unwrap();
        rig.run(seconds(2));
        newest(rig)
    };
    revoke(&mut rig);
    let backup = rig.backup();
    let lost = regrant(&mut rig);
    revoke(&mut rig);
    rig.relays.iter_mut().for_each(|relay| relay.grants.retain(|_, it| it.1.grant != lost.grant));
    rig.take_over(Some(&backup));
    rig.await_ready();
    let third = regrant(&mut rig);
    assert_eq!(third.follows, lost.grant);
    assert!(third.follows_at > lost.not_before);
}

#[test]
fn nothing_is_signed_until_a_majority_of_witnesses_is_heard() {
    let mut rig = network();
    let backup = rig.backup();
    rig.relays[2].silent = true;
    let number = rig.revoke(device("b"));
    rig.await_commit(number);
    // Of the two that know, one is away and one has lost its disk.
    (rig.relays[0].silent, rig.relays[2].silent) = (true, false);
    rig.relays[1].wipe();
    rig.relays[2].restart();
    rig.take_over(Some(&backup));
    let restrict = rig.restriction(Action::Revoke, vec![device("a")]);
    rig.send(rig.operator, Request::Restrict(restrict.clone()));
    rig.run(seconds(30));
    assert!(rig.relays[1..].iter().all(|relay| relay.leased_at.is_none()));
    assert!(rig.has_problem("witnesses_missing"));

    rig.relays[0].silent = false;
    rig.run(seconds(1));
    assert_eq!(ask!(rig, Request::Restrict(restrict) => Restricted).revocation.unwrap().number, 2);
    rig.await_ready();
    assert!(rig.relays.iter().all(|relay| relay.revocations.len() == 2));
}

/// One zone is down, and a survivor has just lost its disk. It would be a witness again after one lease.
fn with_one_witness(is_wiped: bool) -> Rig {
    let mut rig = network();
    rig.relays[2].silent = true;
    rig.run(seconds(15));
    if is_wiped {
        rig.relays[1].wipe()
    } else {
        rig.relays[1].restart()
    }
    rig.relays[1].has_lost_data = !is_wiped;
    rig
}

#[test]
fn an_election_among_running_nodes_needs_no_second_witness() {
    for is_wiped in [true, false] {
        let mut rig = with_one_witness(is_wiped);
        rig.elect();
        rig.authority.hear_uptime(rig.nodes[2].key, seconds(0), rig.now);
        rig.run(seconds(1));
        assert!(rig.relays[1].leased_at.is_some());
    }
}

#[test]
fn one_running_node_and_one_witness_wait_for_the_dead_zone_and_say_why() {
    let mut rig = with_one_witness(true);
    rig.now = rig.now + seconds(2);
    rig.elect();
    for second in 0..30 {
        rig.tell_uptime(seconds(second));
        rig.authority.hear_uptime(rig.nodes[1].key, rig.now.0, rig.now);
        rig.run(seconds(1));
    }
    assert_eq!(rig.relays[1].leased_at, None);
    let first = rig.status().problems.remove(0);
    assert_eq!(first.code, "blackout");
    assert_eq!(first.mend.as_deref(), Some("postern relay write-off r2 --root-key FILE"));
}

#[test]
fn wiped_relays_do_not_block_a_new_leader_once_all_have_spoken() {
    let mut rig = network();
    rig.relays[..2].iter_mut().for_each(|relay| relay.wipe());
    rig.take_over(Some(&rig.backup()));
    rig.await_ready();
}

#[test]
fn a_revocation_that_is_reported_late_gets_a_new_number() {
    let mut rig = network();
    let backup = rig.backup();
    (rig.relays[0].silent, rig.relays[1].silent) = (true, true);
    rig.revoke(device("b"));
    rig.run(seconds(1));
    let lost = rig.relays[2].revocation(1);
    rig.roll_back_unawares(&backup);
    rig.relays[..2].iter_mut().for_each(|relay| relay.restart());
    [false, false, true].into_iter().zip(&mut rig.relays).for_each(|(silent, relay)| relay.silent = silent);
    assert_eq!(rig.revoke(device("c")), 1);
    rig.await_commit(1);

    rig.relays[2].silent = false;
    rig.run(seconds(1));
    rig.await_commit(2);
    assert_eq!(
        (rig.relays[0].revocation(2).request, rig.relays[0].revocation(2).measures),
        (lost.request, lost.measures)
    );
    assert_eq!(rig.relays[2].revocations, rig.relays[0].revocations);
    assert_eq!(rig.show("b").device.state, DeviceState::Revoked);
}

#[test]
fn an_empty_log_recovers_the_network_from_its_relays() {
    let mut rig = network();
    let number = rig.revoke(device("b"));
    rig.await_commit(number);
    rig.run(seconds(1));
    let epoch = rig.relays[0].epoch();
    rig.take_over(None);
    // With nobody to hear, the leader takes the network for a new one until a relay turns up.
    rig.relays.iter_mut().for_each(|relay| relay.silent = true);
    rig.run(seconds(1));
    rig.relays[0].silent = false;
    let start = rig.now;
    rig.run(seconds(3));
    assert!(rig.relays[0].leased_at < Some(start), "one relay is no majority of the placement that it names");
    (rig.relays[1].silent, rig.relays[2].silent) = (false, false);
    rig.await_ready();
    assert_eq!(rig.status().placement_epoch, epoch);
    assert_eq!(rig.show("b").device.state, DeviceState::Revoked);
    assert_eq!(rig.show("a").grant_count, 2);
    let number = rig.revoke(device("a"));
    assert!(rig.await_commit(number) > seconds(5));
}

#[test]
fn a_new_history_is_told_from_one_that_began_a_moment_before() {
    let mut rig = network();
    let backup = rig.backup();
    for _ in 0..3 {
        rig.elect();
        rig.run(seconds(1) / 3);
        let lost = rig.relays[0].checkpoint().number;
        rig.take_over(Some(&backup));
        rig.await_ready();
        let lead = rig.relays[0].checkpoint().number - lost;
        assert!(lead > postern_authority::UNCOMMITTED_CHECKPOINTS_MAX, "it is only {lead} ahead");
    }
}

#[test]
fn a_log_that_is_known_to_be_lost_answers_nobody_until_the_relays_are_heard() {
    let mut rig = network();
    rig.run(seconds(1));
    rig.take_over(None);
    rig.authority.note_use();
    rig.relays.iter_mut().for_each(|relay| relay.silent = true);
    rig.run(seconds(1));
    let link = rig.send(rig.operator, Request::ShowDevice { name: "a".into(), replacement: None });
    assert!(rig.answer(link, seconds(30)).is_none());
    assert!(rig.has_problem("restoring"));
    rig.relays.iter_mut().for_each(|relay| relay.silent = false);
    assert!(matches!(rig.answer(link, seconds(5)), Some(Step::Finished(Ok(Response::Device(_))))));
}

#[test]
fn operators_wait_for_a_custodian_of_each_partition_but_not_for_ever() {
    for is_back in [true, false] {
        let mut rig = Rig::new(4);
        let backup = rig.backup();
        let id = rig.add_devices("m", &["a"])[0].id;
        rig.run(seconds(1));
        rig.take_over(Some(&backup));
        rig.relays.iter_mut().for_each(|relay| relay.silent = relay.cards.contains_key(&id));
        rig.run(seconds(1) / 10);
        let link = rig.send(rig.operator, Request::ShowDevice { name: "a".into(), replacement: None });
        assert!(rig.answer(link, seconds(2)).is_none());
        rig.relays.iter_mut().for_each(|relay| relay.silent &= !is_back);
        let Some(Step::Finished(outcome)) = rig.answer(link, seconds(5)) else { panic!("no answer") };
        assert_eq!(outcome.is_ok(), is_back, "{outcome:?}");
    }
}

#[test]
fn with_a_minority_alive_only_the_root_key_can_write_the_rest_off() {
    let mut rig = network();
    (rig.relays[1].silent, rig.relays[2].silent) = (true, true);
    let number = rig.revoke(device("b"));
    assert_eq!(rig.revocation(number, seconds(30)).state, CommitState::Pending);
    let write_off = WriteOff { relays: vec!["r1".into(), "r2".into()], ..Default::default() };
    let preview = ask!(rig, Request::WriteOff(WriteOff { preview: true, ..write_off.clone() }) => WrittenOff);
    assert_eq!((preview.needs_root, preview.partitions_at_risk, preview.devices_at_risk), (true, 64, 3));
    assert_eq!(rig.ask(Request::WriteOff(write_off.clone())).unwrap_err().kind, ErrorKind::Refused);
    let signed = |key| {
        Request::WriteOff(WriteOff {
            root_order: Some(Attested::by_root(&preview.order, key)),
            ..write_off.clone()
        })
    };
    let (other, root) = (rig.relays[0].key.clone(), rig.root.clone());
    assert_eq!(rig.ask(signed(&other)).unwrap_err().kind, ErrorKind::Forbidden);
    ask!(rig, signed(&root) => WrittenOff);
    rig.await_commit(number);
}

#[test]
fn a_root_write_off_also_drops_the_witnesses_that_went_before() {
    let mut rig = network();
    rig.relays[1].silent = true;
    rig.run(seconds(5));
    let write_off = |name: &str| WriteOff { relays: vec![name.into()], ..Default::default() };
    ask!(rig, Request::WriteOff(write_off("r1")) => WrittenOff);
    rig.relays[2].silent = true;
    rig.run(seconds(5));
    let root_order = Some(Attested::by_root(&WitnessWriteOff { relays: vec![rig.relays[2].id] }, &rig.root));
    ask!(rig, Request::WriteOff(WriteOff { root_order, ..write_off("r2") }) => WrittenOff);
    let number = rig.revoke(device("b"));
    rig.await_commit(number);
}

#[test]
fn a_write_off_spares_no_hearing_of_a_relay_that_may_be_the_last_to_have_a_revocation() {
    // The relays that save the revocation are a bare majority, and all but the last of them are written off.
    for (relays_a_zone, lagging, changes_leader) in [(1, 1, false), (1, 1, true), (2, 2, false), (3, 4, true)]
    {
        let mut rig = Rig::new(relays_a_zone);
        rig.add_devices("m", &["a"]);
        confirmed::silence(&mut rig, &Vec::from_iter(0..lagging));
        let (log, last) = (rig.backup(), rig.relays.len() - 1);
        let number = rig.revoke(device("a"));
        rig.await_commit(number);

        // Or they would read what was sent to them during their silence.
        rig.relays[..lagging].iter_mut().for_each(|relay| relay.restart());
        confirmed::silence(&mut rig, &Vec::from_iter(lagging..=last));
        rig.take_over(Some(&log));
        rig.run(seconds(5));
        let write_off =
            WriteOff { relays: (lagging..last).map(|at| format!("r{at}")).collect(), ..Default::default() };
        let preview =
            ask!(rig, Request::WriteOff(WriteOff { preview: true, ..write_off.clone() }) => WrittenOff);
        let root_order = Some(Attested::by_root(&preview.order, &rig.root));
        rig.send(rig.operator, Request::WriteOff(WriteOff { root_order, ..write_off }));
        rig.run(seconds(5));
        if changes_leader {
            rig.take_over(Some(&rig.backup()));
        }
        rig.run(seconds(15));
        assert_eq!(rig.relays[0].leased_at, None);
        assert!(rig.has_problem("witnesses_missing"));

        rig.relays[last].silent = false;
        rig.run(seconds(30));
        assert!(rig.relays[0].leased_at.is_some());
        assert_eq!(rig.show("a").device.state, DeviceState::Revoked);
    }
}

#[test]
fn a_new_leader_hears_the_relays_before_it_judges_a_write_off() {
    let mut rig = network();
    let write_off = |name: &str| {
        Request::WriteOff(WriteOff { relays: vec![name.into()], preview: true, ..Default::default() })
    };
    for (name, is_dead) in [("r1", false), ("r2", true)] {
        rig.relays.iter_mut().for_each(|relay| relay.silent = true);
        rig.elect();
        let link = rig.send(rig.operator, write_off(name));
        rig.run(seconds(1));
        (rig.relays[0].silent, rig.relays[1].silent) = (false, false);
        match rig.answer(link, seconds(10)) {
            Some(Step::Finished(Ok(Response::WrittenOff(it)))) => {
                assert!(is_dead && !it.needs_root, "{it:?}")
            }
            Some(Step::Finished(Err(error))) => {
                assert!(!is_dead && error.message.contains("is running"), "{error}")
            }
            other => panic!("{other:?}"),
        }
    }
}
