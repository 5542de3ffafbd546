//! A restriction that the hearing or a restore holds up is not taken, and keeps deliveries closed until it is repeated.

use postern_admin::*;
use postern_wire::{PublicKey, RequestId};

use super::confirmed::silence;
use crate::operators::add_operator;
use crate::requests::{DAY_MS, ask, device, device_rows};
use crate::rig::{Rig, seconds};

/// Too few for a hearing, and enough for one but not for a restore.
const SILENT: [&[usize]; 2] = [&[1, 2], &[2]];

pub(super) fn network() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["ana", "ben"]);
    rig
}

/// Gives a backup that relays prove old.
pub(super) fn old_backup(rig: &mut Rig) -> Vec<u8> {
    let backup = rig.backup();
    rig.add_devices("other", &["later"]);
    backup
}

pub(super) fn restore(rig: &mut Rig, backup: &[u8], silent: &[usize]) {
    rig.run(seconds(1));
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    silence(rig, silent);
    rig.take_over(Some(backup));
    rig.run(seconds(5));
}

pub(super) fn revocation(rig: &mut Rig, targets: &[Target]) -> Request {
    Request::Restrict(rig.restriction(Action::Revoke, targets.into()))
}

fn mission() -> Target {
    Target::Mission { line: 0, name: "m".into() }
}

/// Returns whether the caller was told that deliveries stay closed.
#[track_caller]
fn turn_away(rig: &mut Rig, key: PublicKey, request: Request) -> bool {
    let error = rig.ask_as(key, request).unwrap_err();
    assert!(error.exit_code() == 3 && error.message.contains("NOTHING of this"), "{error:?}");
    error.message.contains("deliveries stay closed")
}

#[track_caller]
pub(super) fn hold_up(rig: &mut Rig, key: PublicKey, targets: &[Target]) {
    let request = revocation(rig, targets);
    assert!(turn_away(rig, key, request));
}

/// Another node leads, and every relay is back.
pub(super) fn end_wait(rig: &mut Rig) {
    rig.elect();
    silence(rig, &[]);
}

#[track_caller]
pub(super) fn assert_closed(rig: &mut Rig) {
    rig.run(seconds(30));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
    let Status { problems, diagnosis, .. } = rig.status();
    assert_eq!(
        (&*problems[0].code, diagnosis.delivering),
        ("restriction_held_up", Extent::No),
        "{problems:?}"
    );
}

#[track_caller]
pub(super) fn revocations_in_first_lease(rig: &mut Rig) -> u64 {
    let deadline = rig.now + seconds(30);
    while rig.relays[0].leased_at.is_none() {
        assert!(rig.now < deadline, "no lease came");
        rig.step();
    }
    rig.relays[0].checkpoint().revocation
}

pub(super) fn revoke(rig: &mut Rig, targets: &[Target]) -> RevocationStatus {
    ask!(rig, revocation(rig, targets) => Restricted).revocation.unwrap()
}

pub(super) fn resume_deliveries(rig: &mut Rig, agreed: &[HeldUp]) -> Vec<HeldUp> {
    ask!(rig, Request::ResumeDeliveries { agreed: agreed.iter().map(|it| it.id).collect() } => HeldUp)
}

fn states(rig: &mut Rig) -> [DeviceState; 2] {
    ["ana", "ben"].map(|name| rig.show(name).device.state)
}

#[test]
fn nothing_is_done_or_delivered_until_the_repeat() {
    for (is_restored, silent) in
        [(false, SILENT[0]), (false, SILENT[1]), (true, SILENT[0]), (true, SILENT[1])]
    {
        let mut rig = network();
        let log = if is_restored { old_backup(&mut rig) } else { rig.backup() };
        rig.relays.iter_mut().for_each(|relay| relay.restart());
        silence(&mut rig, silent);
        rig.take_over(Some(&log));
        rig.run(seconds(5));
        let operator = rig.operator;
        hold_up(&mut rig, operator, &[mission()]);
        end_wait(&mut rig);
        assert_closed(&mut rig);
        assert!(rig.status().problems[0].message.contains(r#""revoke mission m" by first"#));
        assert_eq!(states(&mut rig), [DeviceState::Invited; 2]);

        let number = revoke(&mut rig, &[mission()]).number;
        assert_eq!(revocations_in_first_lease(&mut rig), 1);
        rig.await_commit(number);
        assert!(!rig.has_problem("restriction_held_up"));
    }
}

#[test]
fn each_request_needs_its_own_repeat_in_any_order_and_spelling() {
    let mut rig = network();
    rig.add_devices("m", &["cy"]);
    let (backup, operator) = (old_backup(&mut rig), rig.operator);
    restore(&mut rig, &backup, SILENT[0]);
    hold_up(&mut rig, operator, &[device("ana"), device("ben")]);
    hold_up(&mut rig, operator, &[device("cy")]);
    end_wait(&mut rig);
    assert_closed(&mut rig);
    revoke(&mut rig, &[device("BEN"), device("ana")]);
    assert_closed(&mut rig);
    assert!(rig.revocation(1, seconds(1)).awaits_repeat);
    revoke(&mut rig, &[device("cy")]);
    assert_eq!(revocations_in_first_lease(&mut rig), 2);
}

#[test]
fn a_request_that_does_less_is_no_repeat_but_one_that_does_more_is() {
    let whole = Selection { issued_by: Some("kim".into()), ..Default::default() };
    let late = Selection { since: Some(postern_wire::Time(1_000)), ..whole.clone() };
    let late_and_open = Selection { open_invites: true, ..late.clone() };
    let later = Selection { since: Some(postern_wire::Time(2_000)), ..whole.clone() };
    let late_for_sure = Selection { clocks_were_right: true, ..late.clone() };
    let (revoke, suspend) = (Action::Revoke, Action::Suspend);
    let pairs = [
        [(revoke, &later), (revoke, &late)],
        [(revoke, &late_for_sure), (revoke, &late)],
        [(suspend, &whole), (revoke, &whole)],
        [(revoke, &late), (revoke, &whole)],
        [(revoke, &late), (revoke, &late_and_open)],
    ];
    for [less, more] in pairs {
        for (held_up, later, is_repeat) in [(less, more, true), (more, less, false)] {
            let mut rig = network();
            let kim = add_operator(&mut rig, "kim", Role::Admin, DAY_MS);
            rig.ask_as(kim, Request::AddDevices(device_rows("m", &["rogue"]))).unwrap();
            let [first, second] = [held_up, later].map(|(action, selection)| {
                let selection = selection.clone();
                Request::Restrict(Restrict { selection, ..rig.restriction(action, Vec::new()) })
            });
            let (backup, operator) = (old_backup(&mut rig), rig.operator);
            restore(&mut rig, &backup, SILENT[0]);
            assert!(turn_away(&mut rig, operator, first));
            end_wait(&mut rig);
            assert_closed(&mut rig);
            let said = rig.status().problems.remove(0).message;
            let date = format!("since 1970-01-01T00:00:0{}Z", held_up.1.since.map_or(1, |it| it.0 / 1_000));
            assert_eq!(said.contains(&date), held_up.1.since.is_some(), "{said}");
            rig.send(operator, second);
            if is_repeat { _ = revocations_in_first_lease(&mut rig) } else { assert_closed(&mut rig) }
        }
    }
}

#[test]
fn a_revocation_by_name_that_is_too_early_for_the_brake_is_in_the_first_lease() {
    for is_restored in [false, true] {
        let mut rig = network();
        let log = if is_restored { old_backup(&mut rig) } else { rig.backup() };
        let request = revocation(&mut rig, &[device("ben")]);
        rig.relays.iter_mut().for_each(|relay| relay.restart());
        silence(&mut rig, &[0, 1, 2]);
        rig.take_over(Some(&log));
        let mut link = rig.send(rig.operator, request.clone());
        rig.run(seconds(1));
        silence(&mut rig, &[]);
        while rig.relays[0].leased_at.is_none() {
            // A leader that finds its log old starts afresh, and the client follows it.
            if let Some(Step::Redirect(_)) = rig.answer(link, std::time::Duration::from_millis(1)) {
                link = rig.send(rig.operator, request.clone());
            }
        }
        assert_eq!(rig.relays[0].checkpoint().revocation, 1, "{is_restored}");
    }
}

#[test]
fn a_misspelt_name_does_not_let_the_other_phone_collect() {
    for (silent, skips) in SILENT.into_iter().zip([false, true]) {
        let mut rig = network();
        let (backup, operator) = (old_backup(&mut rig), rig.operator);
        let targets = [device("ben"), device("nosuch")];
        restore(&mut rig, &backup, silent);
        hold_up(&mut rig, operator, &targets);
        end_wait(&mut rig);
        assert_closed(&mut rig);
        let mut repeat = rig.restriction(Action::Revoke, targets.into());
        let error = rig.ask(Request::Restrict(repeat.clone())).unwrap_err();
        assert!(
            error.kind == ErrorKind::NotFound && error.message.contains("resume-deliveries"),
            "{error:?}"
        );
        assert_closed(&mut rig);

        if skips {
            repeat.skip_unknown = true;
            rig.ask(Request::Restrict(repeat)).unwrap();
        } else {
            revoke(&mut rig, &[device("ben")]);
            let held_up = resume_deliveries(&mut rig, &[]);
            assert_eq!(held_up[0].what, "revoke device ben, device nosuch");
            assert_eq!(resume_deliveries(&mut rig, &held_up), []);
        }
        assert_eq!(revocations_in_first_lease(&mut rig), 1);
    }
}

#[test]
fn the_brake_outlasts_the_end_of_the_key_that_set_it() {
    let mut rig = network();
    let kim = add_operator(&mut rig, "kim", Role::Revoker, DAY_MS);
    let backup = old_backup(&mut rig);
    restore(&mut rig, &backup, SILENT[1]);
    hold_up(&mut rig, kim, &[mission()]);
    ask!(rig, Request::RevokeOperator { name: "kim".into(), reason: String::new() } => Revocation);
    end_wait(&mut rig);
    assert_closed(&mut rig);
    let refusal = rig.ask_as(kim, Request::ResumeDeliveries { agreed: Vec::new() }).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Forbidden);
    revoke(&mut rig, &[mission()]);
    assert_eq!(revocations_in_first_lease(&mut rig), 2);
}

#[test]
fn a_key_that_was_added_renewed_or_promoted_after_the_backup_sets_the_brake() {
    for earlier in [None, Some((Role::Admin, 2_000)), Some((Role::Viewer, DAY_MS))] {
        let mut rig = network();
        let key = match earlier {
            Some((role, valid_ms)) => add_operator(&mut rig, "kim", role, valid_ms),
            None => rig.new_key(),
        };
        rig.run(seconds(5));
        let backup = rig.backup();
        let (name, role, missions) = ("kim".into(), Role::Admin, Vec::new());
        rig.ask(Request::AddOperator(AddOperator { name, key, role, valid_ms: DAY_MS, missions })).unwrap();
        restore(&mut rig, &backup, &[0, 1, 2]);
        hold_up(&mut rig, key, &[device("ben")]);
        end_wait(&mut rig);
        assert_closed(&mut rig);
        let repeat = revocation(&mut rig, &[device("ben")]);
        rig.ask_as(key, repeat).unwrap();
        assert_eq!(revocations_in_first_lease(&mut rig), 1, "{earlier:?}");
    }
}

#[test]
fn strangers_and_viewers_stop_nothing_and_crowd_no_known_key_out() {
    let mut rig = network();
    let (viewer, operator) = (add_operator(&mut rig, "vic", Role::Viewer, DAY_MS), rig.operator);
    let backup = rig.backup();
    restore(&mut rig, &backup, SILENT[0]);
    let braked = (0..1_030).filter(|_| {
        let (stranger, request) = (rig.new_key(), revocation(&mut rig, &[device("ana")]));
        turn_away(&mut rig, stranger, request)
    });
    assert_eq!(braked.count(), 1_024);
    let request = revocation(&mut rig, &[device("ana")]);
    let refusal = rig.ask_as(viewer, request).unwrap_err().message;
    assert!(refusal.ends_with("or the relays do not know the key as a revoker's"), "{refusal}");
    assert!(!rig.has_problem("restriction_held_up"));
    hold_up(&mut rig, operator, &[device("ben")]);
    end_wait(&mut rig);
    assert_closed(&mut rig);
    let held_up = resume_deliveries(&mut rig, &[]);
    let agreed = vec![held_up[0].id];
    assert_eq!(
        rig.ask_as(viewer, Request::ResumeDeliveries { agreed }).unwrap_err().kind,
        ErrorKind::Forbidden
    );
    revoke(&mut rig, &[device("ben")]);
    assert_eq!(revocations_in_first_lease(&mut rig), 1);
    assert_eq!(states(&mut rig), [DeviceState::Invited, DeviceState::Revoked]);
}

#[test]
fn what_a_closed_log_cannot_select_yet_sets_the_brake() {
    for targets in [vec![device("ana"), device("ben")], vec![mission()], vec![device("ana"), device("late")]]
    {
        let mut rig = network();
        let number = rig.revoke(device("ben"));
        rig.await_commit(number);
        let (backup, operator) = (old_backup(&mut rig), rig.operator);
        silence(&mut rig, &[0, 1]);
        rig.ask(Request::AddDevices(device_rows("m", &["late"]))).unwrap_err();
        restore(&mut rig, &backup, SILENT[1]);
        hold_up(&mut rig, operator, &targets);
        end_wait(&mut rig);
        assert_closed(&mut rig);
        revoke(&mut rig, &targets);
        assert_eq!(revocations_in_first_lease(&mut rig), 2, "{targets:?}");
    }
}

#[test]
fn no_name_is_skipped_that_only_unheard_relays_may_know() {
    let mut rig = Rig::new(2);
    let (backup, operator) = (old_backup(&mut rig), rig.operator);
    restore(&mut rig, &backup, &[0, 1, 4]);
    let restrict = rig.restriction(Action::Revoke, vec![device("unheard of")]);
    assert!(turn_away(&mut rig, operator, Request::Restrict(Restrict { skip_unknown: true, ..restrict })));
}

#[test]
fn a_closed_log_lifts_the_brake_for_a_repeat_by_name() {
    let mut rig = network();
    let (backup, operator) = (old_backup(&mut rig), rig.operator);
    restore(&mut rig, &backup, SILENT[0]);
    hold_up(&mut rig, operator, &[device("ben")]);
    silence(&mut rig, SILENT[1]);
    rig.run(seconds(5));
    assert!(revoke(&mut rig, &[device("ben")]).awaits_restore);
    end_wait(&mut rig);
    assert_eq!(revocations_in_first_lease(&mut rig), 1);
}

#[test]
fn a_revocation_sets_the_brake_while_a_relay_is_amid_its_answer() {
    let mut rig = network();
    let (backup, operator) = (old_backup(&mut rig), rig.operator);
    restore(&mut rig, &backup, SILENT[1]);
    (rig.relays[2].silent, rig.relays[2].dies_when_recalled) = (false, true);
    rig.run(seconds(1));
    hold_up(&mut rig, operator, &[device("ana")]);
    rig.relays[2].dies_when_recalled = false;
    end_wait(&mut rig);
    assert_closed(&mut rig);
}

#[test]
fn no_lease_overtakes_a_mark_that_is_on_its_way_into_the_log() {
    for steps in 0..12 {
        let mut rig = network();
        let (log, request) = (rig.backup(), revocation(&mut rig, &[device("ben")]));
        rig.relays.iter_mut().for_each(|relay| relay.restart());
        silence(&mut rig, SILENT[0]);
        rig.take_over(Some(&log));
        rig.run(seconds(5));
        silence(&mut rig, &[]);
        (0..steps).for_each(|_| rig.step());
        if rig.ask(request).is_err() {
            assert_closed(&mut rig);
        }
    }
}

#[test]
fn going_on_without_a_relay_leaves_the_brake_on() {
    let mut rig = network();
    let (backup, operator) = (old_backup(&mut rig), rig.operator);
    silence(&mut rig, SILENT[1]);
    rig.take_over(Some(&backup));
    rig.relays.iter_mut().for_each(|relay| relay.leased_at = None);
    rig.run(seconds(5));
    hold_up(&mut rig, operator, &[mission()]);
    let early = rig.ask(Request::ResumeDeliveries { agreed: Vec::new() }).unwrap_err();
    assert_eq!(early.kind, ErrorKind::Unavailable);
    rig.resume(false);
    rig.rotate(false);
    let retirement = rig.rotation(true);
    assert!(rig.ask(retirement).unwrap_err().message.contains("while deliveries are closed"));
    rig.run(seconds(30));
    assert!(!rig.has_problem("restoring") && rig.relays.iter().all(|relay| relay.leased_at.is_none()));
    revoke(&mut rig, &[mission()]);
    assert_eq!(revocations_in_first_lease(&mut rig), 1);
}

#[test]
fn a_repeat_that_must_wait_for_relays_or_has_nothing_to_do_lifts_the_brake() {
    let mut rig = network();
    let kim = add_operator(&mut rig, "kim", Role::Admin, DAY_MS);
    let rule = SetMissions { missions: vec!["m".into()], talk: Some(Talk::All), ..Default::default() };
    rig.ask_as(kim, Request::SetMissions(rule)).unwrap();
    add_operator(&mut rig, "lee", Role::Admin, DAY_MS);
    let by_issuer = |name: &str, id| {
        let selection = Selection { issued_by: Some(name.into()), ..Default::default() };
        let (request, action) = (RequestId([id; 16]), Action::Revoke);
        Request::Restrict(Restrict { request, action, selection, ..Default::default() })
    };
    let of_key = Request::RevokeOperator { name: "kim".into(), reason: String::new() };
    let (backup, operator) = (old_backup(&mut rig), rig.operator);
    restore(&mut rig, &backup, SILENT[0]);
    for request in [of_key.clone(), by_issuer("kim", 1), by_issuer("lee", 2)] {
        assert!(turn_away(&mut rig, operator, request));
    }
    end_wait(&mut rig);
    assert_closed(&mut rig);
    for request in [of_key, by_issuer("kim", 3), by_issuer("lee", 4)] {
        assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
        rig.send(operator, request);
        rig.run(seconds(1));
    }
    assert_eq!(revocations_in_first_lease(&mut rig), rig.status().revocation);
}

/// Ben's revocation is held up and then done, and he gets a new phone. Then the backup with the mark is restored.
fn revive_a_mark(is_lost_meanwhile: bool) -> Rig {
    let mut rig = network();
    let (backup, operator) = (rig.backup(), rig.operator);
    restore(&mut rig, &backup, &[0, 1, 2]);
    hold_up(&mut rig, operator, &[device("ben")]);
    let marked = rig.backup();
    if is_lost_meanwhile {
        restore(&mut rig, &backup, &[]);
    } else {
        end_wait(&mut rig);
        assert_closed(&mut rig);
    }
    revoke(&mut rig, &[device("ben")]);
    rig.await_ready();
    let (request, name, reason) = (RequestId([1; 16]), "ben".into(), String::new());
    rig.ask(Request::ReplaceDevice { request, name, reason, shown: None, is_broken: false }).unwrap();

    restore(&mut rig, &marked, &[]);
    rig
}

#[test]
fn a_settled_mark_that_comes_back_with_an_old_log_closes_nothing() {
    let mut rig = revive_a_mark(false);
    assert!(revocations_in_first_lease(&mut rig) >= 1);
    assert_eq!(states(&mut rig), [DeviceState::Invited; 2]);
}

#[test]
fn a_lost_mark_that_comes_back_with_an_old_log_harms_no_later_phone() {
    let mut rig = revive_a_mark(true);
    assert_closed(&mut rig);
    let advice = rig.status().problems.remove(0).message;
    assert!(advice.contains("old data has brought back") && !advice.contains("repeat that"), "{advice}");
    let held_up = resume_deliveries(&mut rig, &[]);
    resume_deliveries(&mut rig, &held_up);
    rig.await_ready();
    assert_eq!(states(&mut rig), [DeviceState::Invited; 2]);
    let trail = format!("{:?}", rig.ask(Request::Audit(AuditQuery::default())).unwrap());
    assert!(trail.contains("without: revoke device ben"), "{trail}");
}
