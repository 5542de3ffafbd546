//! A retired key is believed about nothing new, and all that it had signed stays.

use postern_admin::*;
use postern_wire::*;

use crate::relay::Relay;
use crate::requests::{ask, device, enrolment};
use crate::rig::{Rig, seconds};

/// A network whose second signing key has leaked: the rig does not give the first one out.
struct Leak {
    rig: Rig,
    key: SigningKey,
    backup: Vec<u8>,
}

fn rotate(rig: &mut Rig, retire_older: bool) -> SigningKey {
    let key = SigningKey::generate(&mut rig.entropy);
    let epoch = rig.status().signer + 1;
    assert_eq!(
        rig.ask(Request::rotate_signer(&rig.root, epoch, &key, retire_older, None)),
        Ok(Response::Done)
    );
    key
}

fn audited(rig: &mut Rig) -> Vec<String> {
    let entries = ask!(rig, Request::Audit(AuditQuery::default()) => Audit).items;
    entries.into_iter().map(|line| line.entry.action).collect()
}

impl Leak {
    /// `b` is suspended and `c` revoked after the backup, and before the retirement.
    fn new() -> Self {
        let mut rig = Rig::new(1);
        let key = rotate(&mut rig, false);
        let backup = rig.backup();
        rig.add_devices("m", &["a", "b", "c"]);
        rig.grant(&[("a", "b"), ("a", "c")]);
        let suspend = rig.restriction(Action::Suspend, vec![device("b")]);
        ask!(rig, Request::Restrict(suspend) => Restricted);
        let number = rig.revoke(device("c"));
        rig.await_commit(number);
        Self { rig, key, backup }
    }

    fn forge(&self, paper: &impl Signable) -> pb::Signed {
        paper.sign(self.rig.root.public().network(), 2, &self.key)
    }

    /// Gives the relay a newer placement that names it, a resumption of `b`, and a grant from `b`. The nodes'
    /// own keys sign the placement too, so that only the retirement can keep it out.
    fn plant(&mut self, mut relay: Relay) -> Relay {
        let (a, b) = (self.rig.show("a").device.id, self.rig.show("b").device.id);
        let mut placement = relay.placement.clone().unwrap().1;
        placement.epoch += 1 << 40;
        (placement.relays[0].relay, placement.relays[0].key) =
            (relay.id.to_bytes(), relay.key.public().to_bytes());
        countersign(&self.rig, &mut placement, &self.rig.node_keys);
        relay.placement = Some((self.forge(&placement), placement));
        let resume = pb::Measure {
            kind: pb::MeasureKind::ResumeDevice.into(),
            subjects: b.to_bytes(),
            ..Default::default()
        };
        relay.revocations.push(self.forge(&pb::Revocation {
            number: 3,
            previous_hash: Hash::of(&[&relay.revocations[1].payload]).to_bytes(),
            request: vec![9; 16].into(),
            measures: vec![resume],
            ..Default::default()
        }));
        let model = relay.grants.values().next().unwrap().1.clone();
        let (sender, recipient) = (b.to_bytes(), a.to_bytes());
        let grant = pb::Grant { number: 1 << 62, grant: vec![9; 16].into(), sender, recipient, ..model };
        relay.grants.insert(GrantId([9; 16]), (self.forge(&grant), grant));
        relay.restart();
        relay
    }

    fn stranger(&mut self) -> Relay {
        let mut stranger = self.rig.relays[0].clone();
        (stranger.id, stranger.key) = (RelayId([9; 16]), SigningKey::generate(&mut self.rig.entropy));
        self.plant(stranger)
    }

    /// Lets the relay tell all that it has. It reads nothing but the leader's questions.
    fn hear(&mut self, mut relay: Relay) {
        let rig = &mut self.rig;
        let link = rig.open(Service::Lease, relay.key.public());
        relay.outbox.clear();
        relay.greet(rig.now);
        for _ in 0..20 {
            std::mem::take(&mut relay.outbox).into_iter().for_each(|(_, frame)| rig.deliver(link, frame));
            rig.step();
            for frame in rig.wires.frames.remove(&link).unwrap_or_default() {
                if let Some(pb::lease_reply::Kind::Recall(_)) =
                    pb::LeaseReply::decode(&frame[..]).unwrap().kind
                {
                    relay.lease_reply(rig.now, &frame);
                }
            }
        }
    }

    #[track_caller]
    fn assert_as_it_was(&mut self) {
        let rig = &mut self.rig;
        rig.await_ready();
        let states = ["b", "c"].map(|name| rig.show(name).device.state);
        assert_eq!(states, [DeviceState::Suspended, DeviceState::Revoked]);
        let status = rig.status();
        assert_eq!((status.relays.len(), status.revocation, rig.show("a").grant_count), (3, 2, 2));
        assert!(status.placement_epoch < rig.true_time().0 + 60_000);
    }
}

#[test]
fn neither_a_stranger_nor_a_seized_relay_is_believed_under_a_retired_key() {
    let mut leak = Leak::new();
    rotate(&mut leak.rig, true);
    let seized = leak.rig.relays[0].clone();
    for relay in [leak.stranger(), leak.plant(seized)] {
        leak.hear(relay);
        leak.rig.run(seconds(3));
        leak.assert_as_it_was();
    }
    assert!(audited(&mut leak.rig).iter().all(|action| !action.starts_with("adopt")));
}

#[test]
fn a_restore_or_a_wipe_keeps_what_a_retired_key_had_signed_and_takes_no_forgery() {
    for (is_wiped, is_noted) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut leak = Leak::new();
        let stranger = leak.stranger();
        rotate(&mut leak.rig, true);
        let (rig, oldest_signer) = (&mut leak.rig, 3);
        assert_eq!(rig.authority.oldest_signer(), oldest_signer);
        rig.take_over((!is_wiped).then_some(&leak.backup));
        rig.authority.note_use();
        if is_noted {
            rig.authority.note_retirement(oldest_signer);
        }
        // The stranger comes first, and tells nothing of the retirement.
        rig.relays.iter_mut().for_each(|relay| relay.silent = true);
        rig.run(seconds(1));
        (0..2).for_each(|_| leak.hear(stranger.clone()));
        let rig = &mut leak.rig;
        rig.run(seconds(if is_noted { 30 } else { 1 }));
        rig.relays.iter_mut().for_each(|relay| relay.silent = false);
        rig.run(seconds(5));
        assert!(rig.advice().unwrap().contains("rotate-key"));
        rotate(rig, false);
        leak.assert_as_it_was();
        let audit = audited(&mut leak.rig);
        for action in ["adopt key", "adopt retirement", "adopt revocation", "adopt directory"] {
            assert!(audit.iter().any(|entry| entry == action), "no {action} in {audit:?}");
        }
        leak.rig.relays[0].verify_directory();
    }
}

#[test]
fn a_relay_that_missed_a_retirement_is_a_witness_and_catches_up() {
    let mut leak = Leak::new();
    let rig = &mut leak.rig;
    rig.relays[2].silent = true;
    rotate(rig, true);
    rig.relays[2].revocations.clear();
    rig.relays[2].restart();
    (rig.relays[0].silent, rig.relays[2].silent) = (true, false);
    rig.elect();
    rig.run(seconds(2));
    assert_eq!((rig.relays[2].bulletin.oldest_signer, rig.relays[2].revocations.len()), (3, 2));
    rig.relays[2].verify_directory();
}

#[test]
fn a_key_retires_only_once_most_relays_have_its_papers_anew_and_one_relay_cannot_prevent_it() {
    let mut rig = Leak::new().rig;
    let retire = rig.rotation(true);
    rig.relays[..2].iter_mut().for_each(|relay| relay.ignores_rotation = true);
    assert_eq!(rig.ask(retire.clone()).unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(rig.authority.oldest_signer(), 1);
    rig.relays[1].ignores_rotation = false;
    rig.relays[1].wipe();
    assert_eq!(rig.ask(retire), Ok(Response::Done));
    assert!(rig.relays.iter().all(|relay| relay.bulletin.oldest_signer == 3));
}

#[test]
fn a_key_does_not_retire_until_two_custodians_of_each_partition_have_its_papers_anew() {
    let mut rig = Rig::new(3);
    let custodians: Vec<_> = (0..9).filter(|index| rig.relays[*index].partitions().contains(&0)).collect();
    custodians.iter().for_each(|index| rig.relays[*index].ignores_rotation = true);
    let retire = rig.rotation(true);
    for custodian in &custodians[..2] {
        assert_eq!(rig.ask(retire.clone()).unwrap_err().kind, ErrorKind::Unavailable);
        assert!(rig.authority.oldest_signer() <= 1);
        rig.relays[*custodian].ignores_rotation = false;
        rig.relays[*custodian].wipe();
    }
    assert_eq!(rig.ask(retire), Ok(Response::Done));
}

/// The whole folder is rolled back, and a thief with the retired key comes long before any true relay.
fn restore_and_meet_a_thief(is_wiped: bool) -> Leak {
    let mut leak = Leak::new();
    let stranger = leak.stranger();
    rotate(&mut leak.rig, true);
    leak.rig.take_over((!is_wiped).then_some(&leak.backup));
    leak.rig.authority.note_use();
    leak.rig.relays.iter_mut().for_each(|relay| relay.silent = true);
    for _ in 0..4 {
        leak.rig.run(seconds(3));
        leak.hear(stranger.clone());
    }
    leak.rig.relays.iter_mut().for_each(|relay| relay.silent = false);
    leak.rig.run(seconds(5));
    assert_eq!(leak.rig.authority.oldest_signer(), 3);
    leak
}

#[test]
fn a_backup_believes_no_stranger_until_half_of_its_own_relays_have_spoken() {
    let mut leak = restore_and_meet_a_thief(false);
    leak.rig.follow_advice();
    leak.assert_as_it_was();
}

#[test]
fn an_empty_log_that_believed_a_retired_key_gets_no_new_key_until_it_is_restored_again() {
    let mut leak = restore_and_meet_a_thief(true);
    let rig = &mut leak.rig;
    let rotation = rig.rotation(false);
    assert_eq!(rig.ask(rotation).unwrap_err().kind, ErrorKind::Refused);
    let resume =
        rig.ask_as(rig.root.public(), Request::ResumeAuthority { agreed: Some(Resumption::default()) });
    assert_eq!(resume.unwrap_err().kind, ErrorKind::Refused);

    rig.take_over(None);
    rig.authority.note_use();
    rig.authority.note_retirement(3);
    rig.run(seconds(5));
    rotate(rig, false);
    leak.assert_as_it_was();
}

#[test]
fn the_planners_placements_and_a_recovery_are_in_the_audit() {
    let Leak { mut rig, backup, .. } = Leak::new();
    rig.take_over(Some(&backup));
    rig.await_ready();
    let audit = audited(&mut rig);
    for action in ["place", "recovery begins", "recovery ends"] {
        assert!(audit.iter().any(|entry| entry == action), "no {action} in {audit:?}");
    }
}

/// Only the last relay has had the first key of epoch 2, and it is away while the second is made.
fn lose_a_rotation() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b"]);
    let backup = rig.backup();
    rig.relays[..2].iter_mut().for_each(|relay| relay.silent = true);
    let signer = NewSigner::certify(&rig.root, 2, &SigningKey::generate(&mut rig.entropy), false, None);
    let pending = rig.ask(Request::RotateSigner {
        signer,
        retire_older: false,
        invite_keys: InviteKeys::default(),
        skipped: Vec::new(),
    });
    assert_eq!(pending.unwrap_err().kind, ErrorKind::Unavailable);
    rig.revoke(device("b"));
    rig.run(seconds(1));
    rig.roll_back_unawares(&backup);
    for relay in &mut rig.relays {
        relay.restart();
        relay.silent = !relay.silent;
    }
    rig.run(seconds(5));
    assert_eq!(rig.status().signer, 1);
    rig
}

#[test]
fn a_relay_that_has_the_key_of_a_lost_rotation_is_believed_and_served() {
    let mut rig = lose_a_rotation();
    rotate(&mut rig, false);
    rig.relays[2].silent = false;
    rig.await_ready();
    rig.run(seconds(15));
    assert_eq!(rig.show("b").device.state, DeviceState::Revoked);
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_some_and(|at| rig.now - at < seconds(2))));
}

#[test]
fn two_keys_in_a_row_retire_the_key_of_a_lost_rotation_too() {
    let mut rig = lose_a_rotation();
    [false, true].into_iter().for_each(|retire_older| rig.rotate(retire_older));
    rig.relays[2].revocations.clear();
    rig.relays[2].silent = false;
    rig.await_ready();
    assert!(rig.relays.iter().all(|relay| relay.bulletin.oldest_signer == 3));
}

#[test]
fn what_a_log_adopted_before_the_retirement_is_no_reason_to_distrust_it() {
    let mut rig = Leak::new().rig;
    let backup = rig.backup();
    rig.add_devices("m", &["d"]);
    rig.take_over(Some(&backup));
    rig.await_ready();
    rig.relays[2].silent = true;
    assert!(audited(&mut rig).iter().any(|action| action == "adopt directory"));
    let backup = rig.backup();
    rotate(&mut rig, false);
    let mut away = rig.relays[0].checkpoint.clone().unwrap();
    rotate(&mut rig, true);
    // A relay that has been away since before the adoption shows a checkpoint of that time.
    away.1.time_late = away.1.time_early - 10_000;
    let key = rotate(&mut rig, false);
    away.0 = away.1.sign(rig.root.public().network(), 5, &key);
    rig.relays[0].checkpoint = Some(away);
    rig.relays.iter_mut().for_each(Relay::restart);
    rig.relays[2].silent = false;
    rig.take_over(Some(&backup));
    rig.run(seconds(5));
    assert!(rig.advice().unwrap().contains("rotate-key"));
    rotate(&mut rig, false);
}

#[test]
fn a_custodian_that_missed_a_retirement_does_not_stand_in_for_a_silent_one() {
    let mut leak = Leak::new();
    let rig = &mut leak.rig;
    rig.relays[2].silent = true;
    rotate(rig, true);
    rig.relays[2].restart();
    (rig.relays[0].silent, rig.relays[2].silent) = (true, false);
    rig.take_over(Some(&leak.backup));
    rig.run(seconds(10));
    assert!(rig.has_problem("restoring"));
    rig.relays[0].restart();
    rig.relays[0].silent = false;
    rig.run(seconds(5));
    rotate(rig, false);
    leak.assert_as_it_was();
}

#[test]
fn a_restore_can_lose_only_one_rotation() {
    let mut rig = Rig::new(1);
    rig.relays[..2].iter_mut().for_each(|relay| relay.silent = true);
    for _ in 0..2 {
        let rotation = rig.rotation(false);
        assert_eq!(rig.ask(rotation).unwrap_err().kind, ErrorKind::Unavailable);
        assert_eq!(rig.status().signer, 2);
    }
}

#[test]
fn nothing_commits_under_a_key_whose_retirement_an_unheard_relay_may_hold() {
    let mut leak = Leak::new();
    let rig = &mut leak.rig;
    // The relays have saved both keys of a retirement. Its last step may have reached the silent one alone.
    rotate(rig, false);
    rotate(rig, false);
    rig.run(seconds(3));
    rig.relays[2].silent = true;
    rig.take_over(Some(&leak.backup));
    rig.run(seconds(15));
    let number = rig.revoke(device("a"));
    rig.run(seconds(15));
    assert!(rig.status().revocation_committed < number && rig.has_problem("restoring"));
    rig.follow_advice();
    rig.await_commit(number);
}

/// The bulletin that ends a retirement reaches only the last relay, which is away when the backup is restored.
fn lose_a_retirement() -> (Leak, String) {
    let mut leak = Leak::new();
    let rig = &mut leak.rig;
    let void = rig.add_devices("m", &["invited"]).remove(0).invite;
    rig.relays[..2].iter_mut().for_each(|relay| relay.ignores_retirement = true);
    let retire = rig.rotation(true);
    assert_eq!(rig.ask(retire).unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(Vec::from_iter(rig.relays.iter().map(|relay| relay.bulletin.oldest_signer)), [1, 1, 3]);
    rig.relays.iter_mut().for_each(|relay| relay.ignores_retirement = false);
    rig.relays[2].silent = true;
    rig.take_over(Some(&leak.backup));
    (leak, void)
}

#[test]
fn two_restores_around_a_retirement_that_one_relay_has_lose_no_revocation() {
    let (mut leak, _) = lose_a_retirement();
    let rig = &mut leak.rig;
    rig.run(seconds(5));
    rig.follow_advice();
    let number = rig.revoke(device("a"));
    rig.await_commit(number);

    rig.take_over(Some(&leak.backup));
    rig.relays.iter_mut().for_each(Relay::restart);
    rig.relays[2].silent = false;
    rig.run(seconds(5));
    rig.follow_advice();
    assert_eq!(rig.show("a").device.state, DeviceState::Revoked);
    rig.await_ready();
}

#[test]
fn a_retirement_that_one_relay_has_keeps_invites_void_and_forgeries_out() {
    let (mut leak, void) = lose_a_retirement();
    let (b, relay) = (leak.rig.relays[0].revocation(1).measures[0].subjects.clone(), &leak.rig.relays[1]);
    let resume =
        pb::Measure { kind: pb::MeasureKind::ResumeDevice.into(), subjects: b, ..Default::default() };
    let forged = leak.forge(&pb::Revocation {
        number: 3,
        previous_hash: Hash::of(&[&relay.revocations[1].payload]).to_bytes(),
        request: vec![9; 16].into(),
        measures: vec![resume],
        ..Default::default()
    });
    let rig = &mut leak.rig;
    rig.relays[1].revocations.push(forged);
    rig.run(seconds(5));
    let advice = rig.advice();
    if advice.is_some_and(|command| command.contains("resume")) {
        rig.resume(false);
        rig.run(seconds(1));
        // The seized relay has shown its forgery, and from here on passes for an honest one.
        rig.relays[1].revocations.pop();
        rig.relays[1].restart();
    }
    rig.follow_advice();
    assert_eq!(rig.show("b").device.state, DeviceState::Suspended);
    let key = rig.new_key();
    assert_eq!(rig.join(enrolment(&void, key)), Err(pb::Reason::InviteRefused));
}

#[test]
fn a_retirement_is_finished_without_its_operator() {
    let mut rig = Leak::new().rig;
    let retire = rig.rotation(true);
    rig.relays[..2].iter_mut().for_each(|relay| relay.silent = true);
    assert_eq!(rig.ask(retire).unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(rig.relays[2].checkpoint.as_ref().unwrap().0.signer, 2, "most relays lack the new key's card");
    rig.take_over(Some(&rig.backup()));
    rig.relays.iter_mut().for_each(|relay| relay.silent = false);
    rig.run(seconds(5));
    assert!(rig.relays.iter().all(|relay| relay.bulletin.oldest_signer == 3));
}

#[test]
fn a_placement_under_the_new_key_is_no_reason_to_distrust_the_log() {
    let mut leak = Leak::new();
    leak.rig.add_relays(1);
    leak.rig.run(seconds(60));
    let rig = &mut leak.rig;
    rig.relays[1..].iter_mut().for_each(|relay| relay.ignores_retirement = true);
    let retire = rig.rotation(true);
    assert_eq!(rig.ask(retire).unwrap_err().kind, ErrorKind::Unavailable);
    rig.relays.iter_mut().for_each(|relay| relay.ignores_retirement = false);
    rig.relays[0].silent = true;
    rig.run(seconds(1));
    rig.take_over(Some(&leak.backup));
    rig.run(seconds(1));
    rig.relays[0].silent = false;
    rig.run(seconds(5));
    assert_eq!(rig.advice().unwrap(), "postern authority rotate-key --root-key FILE");
}

/// One relay has missed a retirement, and a seized one hides it. The third comes after the forgery is in.
fn assert_finds_out_that_it_was_misled(mut leak: Leak, wall_skew_ms: i64) {
    let mut seized = leak.plant(leak.rig.relays[1].clone());
    let rig = &mut leak.rig;
    seized.placement = rig.relays[1].placement.clone();
    rig.relays[2].silent = true;
    rotate(rig, true);
    rig.relays[1] = seized;
    rig.relays[2].restart();
    (rig.relays[0].silent, rig.relays[2].silent, rig.wall_skew_ms) = (true, false, wall_skew_ms);
    rig.take_over(Some(&leak.backup));
    rig.run(seconds(5));
    assert_eq!(rig.status().revocation, 3);
    (rig.relays[0].silent, rig.relays[1].silent) = (false, true);
    rig.run(seconds(5));
    let problems = rig.status().problems;
    assert!(problems[0].message.ends_with("restore it once more"), "{problems:?}");
}

#[test]
fn a_log_that_believed_a_retired_key_finds_out_though_its_clocks_are_behind() {
    assert_finds_out_that_it_was_misled(Leak::new(), -3_600_000);
}

#[test]
fn a_log_that_believed_the_second_of_two_retired_keys_finds_out() {
    let mut rig = Rig::new(1);
    let backup = rig.backup();
    let key = rotate(&mut rig, true);
    rig.add_devices("m", &["a", "b"]);
    rig.grant(&[("a", "b")]);
    for _ in 0..2 {
        let suspend = rig.restriction(Action::Suspend, vec![device("b")]);
        ask!(rig, Request::Restrict(suspend) => Restricted);
    }
    rig.await_commit(2);
    assert_finds_out_that_it_was_misled(Leak { rig, key, backup }, 0);
}

#[test]
fn a_rank_that_no_leader_could_earn_does_not_stop_commits_for_good() {
    let mut leak = Leak::new();
    let checkpoint = pb::Checkpoint { rank: 1 << 60, ..leak.rig.relays[0].checkpoint().clone() };
    leak.rig.relays[0].checkpoint = Some((leak.forge(&checkpoint), checkpoint));
    let rig = &mut leak.rig;
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    rig.take_over(Some(&leak.backup));
    rig.run(seconds(5));
    rotate(rig, false);
    rig.await_ready();
    rotate(rig, true);
    let number = rig.revoke(device("b"));
    rig.await_commit(number);
}

/// Expected to fail: see `journal/bugs/restore-17-retirement-heard-from-nobody.md`.
#[test]
#[should_panic(expected = "it asks for another restore")]
fn a_log_that_first_hears_relays_which_missed_a_retirement_needs_no_second_restore() {
    let mut leak = Leak::new();
    let rig = &mut leak.rig;
    let unaware = rig.relays.clone();
    rotate(rig, true);
    let aware = rig.relays[2].clone();
    rig.relays = unaware;
    rig.relays[2] = aware;
    rig.relays.iter_mut().for_each(Relay::restart);
    rig.relays[2].silent = true;
    rig.take_over(Some(&leak.backup));
    rig.run(seconds(10));
    rig.relays[2].silent = false;
    rig.run(seconds(5));
    let problems = rig.status().problems;
    assert!(problems.iter().all(|it| !it.message.contains("once more")), "it asks for another restore");
}

/// They sign it.
fn name_own_nodes(rig: &mut Rig, placement: &mut pb::Placement) {
    let keys = [(); 3].map(|()| SigningKey::generate(&mut rig.entropy));
    placement.authorities.iter_mut().zip(&keys).for_each(|(node, key)| node.key = key.public().to_bytes());
    placement.epoch += 1;
    countersign(rig, placement, &keys);
}

fn countersign(rig: &Rig, placement: &mut pb::Placement, keys: &[SigningKey]) {
    placement.countersignatures.clear();
    let statement = Statement::of_placement(&placement.encode_to_vec(), &placement.authorities);
    let (network, nodes) = (rig.root.public().network(), digest_of_nodes(&placement.authorities));
    placement.countersignatures =
        keys.iter().filter_map(|key| statement.countersign(key, network, nodes, Floor::default())).collect();
}

#[test]
fn a_restore_takes_no_forged_placement_from_a_seized_relay() {
    let forgeries: [fn(&mut Rig, &mut pb::Placement); 3] =
        [|_, _| {}, |_, placement| placement.is_countersigned = false, name_own_nodes];
    for forge in forgeries {
        let mut leak = Leak::new();
        let mut placement = leak.rig.relays[0].placement.clone().unwrap().1;
        let epoch = placement.epoch;
        placement.epoch += 1 << 40;
        forge(&mut leak.rig, &mut placement);
        leak.rig.relays[0].placement = Some((leak.forge(&placement), placement));
        leak.rig.take_over(Some(&leak.backup));
        leak.rig.run(seconds(5));
        assert!(!leak.rig.authority.is_closed());
        assert_eq!(leak.rig.authority.reach().placement_epoch, epoch, "the forged placement is adopted");
    }
}

#[test]
fn a_leader_that_replaces_a_nodes_log_does_not_lower_its_floor_but_the_root_key_can() {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b", "c"]);
    let (log, relays) = (rig.backup(), rig.relays.clone());
    let number = rig.revoke(device("a"));
    rig.await_commit(number);
    let floor = rig.authority.floor();
    assert_eq!(floor.revocation, number);

    rig.relays = relays;
    rig.relays.iter_mut().for_each(Relay::restart);
    rig.authority.restore(postern_authority::Snapshot::read(&log[..]).unwrap());
    rig.authority.leading(rig.now, 2);
    rig.run(seconds(5));
    for name in ["b", "c"] {
        rig.revoke(device(name));
    }
    rig.run(seconds(15));
    let is_fresh = |rig: &Rig| rig.relays[0].leased_at.is_some_and(|at| rig.now - at < seconds(1));
    assert!(rig.authority.floor() == floor && !is_fresh(&rig), "it backs a log without the revocation");
    assert!(rig.status().problems.iter().any(|it| it.code == "revocation_lost"));

    rig.rotate(false);
    rig.run(seconds(15));
    assert!(rig.authority.floor() == floor && !is_fresh(&rig), "a routine rotation has voided the floor");
    let key = SigningKey::generate(&mut rig.entropy);
    rig.ask(Request::accept_lost_revocations(&rig.root, 3, &key, Vec::new(), None)).unwrap();
    rig.await_ready();
    assert!(is_fresh(&rig));
}

#[test]
fn a_snapshot_under_another_root_key_does_not_void_a_nodes_floor() {
    use postern_authority::{Authority, Genesis, Snapshot};

    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a"]);
    let log = rig.backup();
    let number = rig.revoke(device("a"));
    rig.await_commit(number);
    let floor = rig.authority.floor();

    let [root, key] = [(); 2].map(|()| SigningKey::generate(&mut rig.entropy));
    let genesis = Genesis {
        signer: NewSigner::certify(&root, floor.signer + 1, &key, false, None),
        ..Genesis::new(&root, "thief", rig.operator, rig.nodes.clone(), &mut rig.entropy)
    };
    let (thief, mut forged) = (Authority::new(&genesis, key.public(), Entropy::from_seed(1)), Vec::new());
    thief.unwrap().snapshot().write(&mut forged).unwrap();
    for snapshot in [forged, log] {
        rig.authority.restore(Snapshot::read(&snapshot[..]).unwrap());
    }
    assert_eq!(rig.authority.floor(), floor);
}

#[test]
fn a_snapshot_with_a_broken_chain_does_not_move_a_nodes_floor_to_a_fork() {
    let commit = |rig: &mut Rig, name| {
        let number = rig.revoke(device(name));
        rig.await_commit(number);
        rig.authority.floor()
    };
    // The false hash stands only beside the first revocation, or inside the second too.
    for swaps in [1, usize::MAX] {
        let [mut rig, mut fork] = [(); 2].map(|()| Rig::new(1));
        rig.add_devices("m", &["a", "b", "c"]);
        fork.add_devices("m", &["a", "b", "c"]);
        let (floor, forked) = (commit(&mut rig, "a"), commit(&mut fork, "b"));
        commit(&mut fork, "c");
        let mut forged = fork.backup();
        let places = Vec::from_iter((0..forged.len()).filter(|at| forged[*at..].starts_with(&forked.hash.0)));
        assert!(places.len() > 1);
        for at in places.into_iter().take(swaps) {
            forged[at..][..floor.hash.0.len()].copy_from_slice(&floor.hash.0);
        }
        rig.authority.restore(postern_authority::Snapshot::read(&forged[..]).unwrap());
        assert_eq!(rig.authority.floor(), floor);
    }
}

#[test]
fn a_seized_relay_and_a_key_in_force_cannot_name_the_nodes() {
    let mut leak = Leak::new();
    let seized = leak.rig.relays[0].clone();
    let mut placement = seized.placement.unwrap().1;
    let list = |leak: &Leak, placement: &pb::Placement| {
        let shown = pb::Recalled { placement: Some(leak.forge(placement)), ..Default::default() };
        leak.rig.authority.node_list_in(seized.key.public(), &shown, Default::default())
    };
    assert!(list(&leak, &placement).is_some());
    name_own_nodes(&mut leak.rig, &mut placement);
    assert!(list(&leak, &placement).is_none(), "the forged list is believed");
}

#[test]
fn a_seized_relay_and_a_key_in_force_cannot_hide_a_replacement_from_an_old_folder() {
    let mut leak = Leak::new();
    let mut earlier = leak.rig.relays[0].placement.clone().unwrap().1;
    earlier.epoch += 1 << 40;
    leak.rig.new_node(0);
    leak.rig.authority.set_members(leak.rig.nodes.clone());
    leak.rig.run(seconds(2));
    let (old_node, honest) = (leak.rig.blank_node(), leak.rig.relays[1].placement.clone().unwrap().0);
    let list = |relay: &Relay, placement| {
        let (signers, placement) = (relay.ring().signers_after(0), Some(placement));
        let shown = pb::Recalled { signers, placement, ..Default::default() };
        old_node.node_list_in(relay.key.public(), &shown, Default::default())
    };
    let honest = list(&leak.rig.relays[1], honest).unwrap();
    assert!(honest.nodes.contains(&leak.rig.nodes[0]));
    let forged = list(&leak.rig.relays[0], leak.forge(&earlier));
    assert!(forged.is_none_or(|it| it.number < honest.number), "the replacement is hidden");
}

#[test]
fn one_request_retires_the_key_of_a_lost_rotation_too() {
    let mut rig = lose_a_rotation();
    let (key, skipped) =
        (SigningKey::generate(&mut rig.entropy), SkippedSigner::certify(&rig.root, 2, &mut rig.entropy));
    let request = Request::begin_retirement(&rig.root, 3, &key, vec![skipped], None);
    (0..2).for_each(|_| assert_eq!(rig.ask(request.clone()), Ok(Response::Done)));
    rig.relays[2].revocations.clear();
    rig.relays[2].silent = false;
    rig.run(seconds(30));
    assert!(rig.authority.oldest_signer() > 2, "the lost key's epoch is in force");
    assert!(rig.relays.iter().all(|relay| relay.bulletin.oldest_signer == 3));
    rig.await_ready();
}

#[test]
fn a_device_outlasts_the_log_and_the_one_custodian_that_saw_a_retirement() {
    let mut rig = Rig::new(3);
    let backup = rig.backup();
    let id = rig.add_devices("m", &["a"])[0].id;
    rig.run(seconds(1));
    let keepers = Vec::from_iter((0..9).filter(|index| rig.relays[*index].cards.contains_key(&id)));
    assert_eq!(keepers.len(), 3);
    keepers[1..].iter().for_each(|index| rig.relays[*index].ignores_rotation = true);
    let retire = rig.rotation(true);
    // Whether or not it is done.
    _ = rig.ask(retire);
    rig.relays[keepers[0]].wipe();
    rig.take_over(Some(&backup));
    rig.run(seconds(5));
    rig.follow_advice();
    rig.await_ready();
    assert!(
        rig.ask(Request::ShowDevice { name: "a".into(), replacement: None }).is_ok(),
        "the device is lost"
    );
}

/// Expected to fail: see `journal/bugs/restore-21-key-for-names.md`.
#[test]
#[should_panic(expected = "later names are under the leaked key")]
fn a_retirement_ends_the_key_for_names_too() {
    let mut rig = Rig::new(1);
    let key_for = |rig: &mut Rig, name| {
        pb::Invite::from_text(&rig.add_devices("m", &[name])[0].invite).unwrap().names_key
    };
    let leaked = key_for(&mut rig, "a");
    rig.rotate(true);
    assert!(key_for(&mut rig, "b") != leaked, "later names are under the leaked key");
}
