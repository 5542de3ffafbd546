//! A log that is known to be old delivers nothing until it has heard every relay, or the root key says to go on.

use postern_admin::*;
use postern_wire::*;

use super::confirmed::silence;
use super::network;
use crate::relay::Relay;
use crate::requests::{ask, device, device_rows, edge, grant_rows};
use crate::rig::{Rig, seconds};

/// `late` was added after the backup, and the last relay is away.
fn restored_without_a_relay() -> Rig {
    let mut rig = network();
    let backup = rig.backup();
    rig.add_devices("m", &["late"]);
    rig.run(seconds(1));
    silence(&mut rig, &[2]);
    rig.take_over(Some(&backup));
    rig.run(seconds(12));
    rig
}

fn is_leased(rig: &Rig, relay: usize) -> bool {
    rig.relays[relay].leased_at.is_some_and(|at| rig.now - at < seconds(2))
}

#[test]
fn it_says_first_whom_it_waits_for_and_opens_when_they_return() {
    let mut rig = restored_without_a_relay();
    assert!(!is_leased(&rig, 0) && !is_leased(&rig, 1));
    let problems = rig.status().problems;
    let [Problem { code, message, mend }] = &problems[..] else { panic!("{problems:?}") };
    assert!(code == "restoring" && message.contains("(r2)"), "{problems:?}");
    assert_eq!(mend.as_deref(), Some("postern authority resume --root-key FILE"));
    assert_eq!(rig.authority.metrics(rig.now).problem_codes, ["restoring"]);
    let refusal = rig.ask(Request::AddDevices(device_rows("m", &["d"]))).unwrap_err();
    assert!(refusal.kind == ErrorKind::Unavailable && refusal.message.contains("(r2)"), "{refusal:?}");

    silence(&mut rig, &[]);
    rig.await_ready();
    assert_eq!(rig.status().signer, 1);
    rig.show("late");
}

#[test]
fn a_revocation_by_name_is_in_the_first_lease_and_a_resumption_waits() {
    let mut rig = restored_without_a_relay();
    rig.revoke(device("late"));
    let suspend = rig.restriction(Action::Suspend, vec![edge("a", "b")]);
    ask!(rig, Request::Restrict(suspend) => Restricted);
    let resume = rig.restriction(Action::Resume, vec![edge("a", "b")]);
    assert_eq!(rig.ask(Request::Restrict(resume)).unwrap_err().kind, ErrorKind::Unavailable);
    silence(&mut rig, &[]);
    while !is_leased(&rig, 0) {
        rig.step();
    }
    assert_eq!(rig.relays[0].checkpoint().revocation, 2);
}

#[test]
fn the_root_key_goes_on_without_a_relay_whose_return_then_closes_nothing() {
    let mut rig = restored_without_a_relay();
    assert_eq!(
        rig.ask(Request::ResumeAuthority { agreed: Some(Resumption::default()) }).unwrap_err().kind,
        ErrorKind::Forbidden
    );
    let stands = rig.resume(true);
    assert_eq!((stands.unheard, stands.partitions_at_risk), (vec!["r2".to_owned()], 0));
    rig.resume(false);
    rig.rotate(false);
    rig.run(seconds(3));
    assert!(!is_leased(&rig, 0), "it opened under a key that retires nothing");
    rig.rotate(true);
    assert!(is_leased(&rig, 0) && rig.relays[0].bulletin.oldest_signer == 3);

    silence(&mut rig, &[1]);
    rig.run(seconds(12));
    assert!(is_leased(&rig, 0) && is_leased(&rig, 2) && !rig.has_problem("restoring"));
    rig.relays[2].verify_directory();
}

#[test]
fn going_on_needs_two_custodians_of_each_partition_and_most_relays() {
    let mut rig = Rig::new(4);
    let backup = rig.backup();
    rig.run(seconds(1));
    let own: Vec<_> = (0..12).filter(|relay| rig.relays[*relay].partitions().contains(&0)).collect();
    for silent in [&own[..2], &[0, 1, 2, 3, 4, 5]] {
        silence(&mut rig, silent);
        rig.take_over(Some(&backup));
        let refusal = rig.ask_as(rig.root.public(), Request::ResumeAuthority { agreed: None }).unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Refused);
    }
}

#[test]
fn a_link_that_dies_in_silence_during_its_answer_holds_nothing_up() {
    for comes_back in [true, false] {
        let mut rig = network();
        let backup = rig.backup();
        rig.run(seconds(1));
        rig.relays[2].dies_when_recalled = true;
        rig.take_over(Some(&backup));
        rig.run(seconds(4));
        rig.relays[2].restart();
        (rig.relays[2].silent, rig.relays[2].dies_when_recalled) = (!comes_back, false);
        rig.run(seconds(1));
        let number = rig.revoke(device("b"));
        rig.follow_advice();
        rig.await_commit(number);
    }
}

/// As when a request is repeated after a lost answer, or the operator has taken a while to say yes.
#[test]
fn it_goes_on_without_relays_only_as_far_as_the_operator_has_agreed() {
    let mut rig = restored_without_a_relay();
    let shown = rig.resume(true);
    let to_a_placement = Resumption { unvouched: vec!["r3:1".into()], ..shown.clone() };
    let without_another = Resumption { unheard: vec!["r1".into()], ..shown.clone() };
    for agreed in [to_a_placement, without_another] {
        assert!(!rig.resume_with(Some(agreed)).is_resumed);
    }
    assert!(rig.resume_with(Some(shown)).is_resumed);
}

#[test]
fn a_write_off_ends_the_wait_with_no_new_key() {
    let mut rig = restored_without_a_relay();
    ask!(rig, Request::WriteOff(WriteOff { relays: vec!["r2".into()], ..Default::default() }) => WrittenOff);
    rig.run(seconds(1));
    assert!(is_leased(&rig, 0) && rig.status().signer == 1);
}

#[test]
fn a_folder_from_before_all_relays_were_replaced_takes_the_new_ones_on_the_root_keys_word() {
    let mut rig = network();
    let backup = rig.backup();
    rig.add_relays(1);
    for name in ["r0", "r1", "r2"] {
        rig.run(seconds(2));
        rig.drain(name);
        rig.run(seconds(60));
        ask!(rig, Request::ChangeRelay { name: name.into(), change: RelayChange::Remove } => Relay);
    }
    silence(&mut rig, &[0, 1, 2]);
    rig.take_over(Some(&backup));
    assert_eq!(rig.resume(true).unvouched, ["r3:1", "r4:1", "r5:1"]);
    rig.follow_advice();
    rig.await_ready();
    assert_eq!(rig.status().signer, 1);
}

#[test]
fn neither_an_election_with_a_zone_down_nor_a_wiped_relay_nor_a_bare_number_closes_it() {
    let mut rig = Rig::new(2);
    rig.add_devices("m", &["a"]);
    silence(&mut rig, &[2, 5]);
    rig.relays[0].wipe();
    rig.relays[1].cursors.values_mut().for_each(|number| *number = u64::MAX - 1);
    rig.relays[1].restart();
    rig.elect();
    rig.run(seconds(1));
    assert!([0, 1, 3, 4].into_iter().all(|relay| is_leased(&rig, relay)) && !rig.has_problem("restoring"));
}

/// The relays that are heard hold neither the change nor a checkpoint from after it.
#[test]
fn the_mark_of_a_confirmed_change_alone_closes_it() {
    let mut rig = Rig::new(4);
    let invite = rig.add_devices("m", &["a"]).remove(0);
    let (backup, before, key) = (rig.backup(), rig.relays.clone(), rig.new_key());
    rig.join(crate::requests::enrolment(&invite.invite, key)).unwrap();
    for (relay, old) in rig.relays.iter_mut().zip(before) {
        (relay.silent, relay.checkpoint, relay.cards) =
            (old.cards.contains_key(&invite.id), old.checkpoint, old.cards);
        relay.restart();
    }
    rig.take_over(Some(&backup));
    rig.run(seconds(1));
    assert!(rig.has_problem("restoring"));
}

/// Relay 1 saves the second of two rivals for number 1, but never gets that leader's checkpoint.
#[test]
fn no_two_revocations_are_committed_under_one_number() {
    let mut rig = network();
    rig.relays[1].silent = true;
    rig.run(seconds(2));
    let backup = rig.backup();
    rig.relays[0].silent = true;
    rig.revoke(device("b"));
    rig.run(seconds(1));
    let mut committed = Vec::new();
    for (silent, is_last) in [(2, false), (0, true)] {
        rig.roll_back_unawares(&backup);
        rig.relays.iter_mut().for_each(Relay::restart);
        silence(&mut rig, &[silent]);
        rig.relays[1].misses_leases = !is_last;
        rig.run(seconds(5));
        if is_last {
            silence(&mut rig, &[]);
        } else {
            rig.revoke(device("c"));
        }
        let first = rig.revocation(1, seconds(30));
        committed.extend((first.state == CommitState::Committed).then_some(first.request));
    }
    committed.dedup();
    assert_eq!(committed.len(), 1);
    assert_eq!(["b", "c"].map(|name| rig.show(name).device.state), [DeviceState::Revoked; 2]);
}

#[test]
fn a_resumption_that_comes_late_lifts_nothing() {
    let mut rig = network();
    let suspend = rig.restriction(Action::Suspend, vec![device("a")]);
    ask!(rig, Request::Restrict(suspend) => Restricted);
    rig.await_commit(1);
    let backup = rig.backup();
    silence(&mut rig, &[0, 1]);
    let resume = rig.restriction(Action::Resume, vec![device("a")]);
    ask!(rig, Request::Restrict(resume) => Restricted);
    rig.run(seconds(1));
    rig.roll_back_unawares(&backup);
    rig.relays.iter_mut().for_each(Relay::restart);
    silence(&mut rig, &[2]);
    assert_eq!(rig.revoke(device("b")), 2);
    silence(&mut rig, &[]);
    rig.run(seconds(2));
    rig.await_commit(3);
    assert_eq!(rig.show("a").device.state, DeviceState::Suspended);
}

#[test]
fn a_backup_whose_key_is_retired_blames_no_relay_and_takes_a_new_key_at_once() {
    let mut rig = network();
    let backup = rig.backup();
    let number = rig.revoke(device("b"));
    rig.await_commit(number);
    let committed_at = rig.revocation(number, seconds(1)).committed_at;
    rig.rotate(true);
    rig.take_over(Some(&backup));
    rig.run(seconds(20));
    let Status { problems, diagnosis, .. } = rig.status();
    assert_eq!(Vec::from_iter(problems.iter().map(|it| &*it.code)), ["restoring", "revocation_pending"]);
    assert_eq!((diagnosis.accepting, diagnosis.delivering), (Extent::Yes, Extent::No));
    assert_eq!(rig.advice().unwrap(), "postern authority rotate-key --root-key FILE");
    rig.rotate(false);
    assert_eq!(rig.revocation(number, seconds(30)).committed_at, committed_at);
}

/// The backup has a renewal that no relay saw. The relays have the grant from a later branch, under a higher number.
#[test]
fn a_grant_that_two_logs_have_changed_ends_up_the_same_everywhere() {
    let mut rig = network();
    let renew = |rig: &mut Rig, days| {
        let mut request = grant_rows(&[("a", "b")]);
        request.rows[0].validity = Validity::ForMs(days * crate::requests::DAY_MS);
        _ = rig.ask(Request::AddGrants(request));
    };
    let common = rig.backup();
    silence(&mut rig, &[0, 1, 2]);
    renew(&mut rig, 9);
    let branch = rig.backup();
    rig.take_over(Some(&common));
    rig.relays.iter_mut().for_each(Relay::restart);
    silence(&mut rig, &[]);
    renew(&mut rig, 5);
    let lost =
        rig.relays[0].grants.values().map(|(_, grant)| grant.clone()).max_by_key(|it| it.number).unwrap();
    rig.take_over(Some(&branch));
    rig.await_ready();
    let (_, held) = &rig.relays[0].grants[&GrantId::parse(&lost.grant).unwrap()];
    assert!(held.not_after > lost.not_after && held.number > lost.number, "a relay keeps the higher number");
}

#[test]
fn a_backup_closes_its_leader_but_not_a_node_that_has_rejoined_live_ones() {
    let mut rig = network();
    let mut marked = Vec::new();
    postern_authority::Snapshot::read(&rig.backup()[..]).unwrap().into_backup().write(&mut marked).unwrap();
    let (mut rejoined, logged) = (rig.blank_node(), rig.applied.len());
    rejoined.restore(postern_authority::Snapshot::read(&marked[..]).unwrap());
    silence(&mut rig, &[0, 1, 2]);
    rig.run(seconds(1));
    rig.applied[logged..].iter().for_each(|command| rejoined.apply(rig.now, command).unwrap());
    let mut caught_up = Vec::new();
    rejoined.snapshot().write(&mut caught_up).unwrap();
    assert!(caught_up == rig.backup());
    rig.take_over(Some(&marked));
    rig.run(seconds(1));
    assert!(rig.has_problem("restoring"));
}

#[test]
fn a_relay_with_a_slow_answer_hears_that_the_leader_listens_and_is_not_given_up() {
    let mut rig = Rig::new(1);
    let backup = rig.backup();
    rig.add_devices("m", &["a"]);
    rig.relays[2].dies_when_recalled = true;
    rig.take_over(Some(&backup));
    rig.run(seconds(2));
    let link = rig.relays[2].lease_link.unwrap();
    let part = pb::lease_request::Kind::Recalled(pb::Recalled { more: true, ..Default::default() });
    let mut nods = |seconds_on: u64, is_sending: bool| {
        rig.wires.frames.remove(&link);
        for _ in 0..seconds_on / 2 {
            if is_sending {
                rig.deliver(link, pb::LeaseRequest { kind: Some(part.clone()) }.encode_to_vec());
            }
            rig.run(seconds(2));
        }
        (rig.wires.frames.get(&link).map_or(0, |frames| frames.len()), rig.advice())
    };
    nods(60, true);
    assert!(matches!(nods(10, true), (5.., None)));
    nods(15, false);
    assert!(matches!(nods(10, false), (0, Some(_))));
}
