//! Every machine has rebooted, so only wall clocks can say how long that took.

use std::time::Duration;

use postern_admin::*;
use postern_wire::{Time, pb};

use crate::operators::add_operator;
use crate::requests::{DAY_MS, ask, device, device_rows, edge, grant_rows};
use crate::rig::{Rig, seconds};

const MINUTE_MS: i64 = 60_000;

/// Of six relays, the first `wrong_relays` and the authority's nodes come back that far from the true time.
fn reboot(outage: Duration, authority_skew_ms: i64, (wrong_relays, relay_skew_ms): (usize, i64)) -> Rig {
    let mut rig = Rig::new(2);
    let backup = rig.backup();
    rig.now = rig.now + outage;
    rig.wall_skew_ms = authority_skew_ms;
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    rig.relays.iter_mut().take(wrong_relays).for_each(|relay| relay.wall_skew_ms = relay_skew_ms);
    rig.take_over(Some(&backup));
    rig.run(seconds(2));
    rig
}

#[track_caller]
fn assert_serves_by_the_true_time(rig: &mut Rig) {
    let (status, now) = (rig.status(), rig.true_time());
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_some()));
    assert!((status.time.early..=status.time.late).contains(&now), "{:?} misses {now:?}", status.time);
    assert!(status.time.late - status.time.early < seconds(1), "{:?}", status.time);
    assert!(status.problems.iter().all(|problem| !problem.code.starts_with("time")));
}

#[track_caller]
fn assert_asks_first_for_a_confirmation(rig: &mut Rig) {
    let first = rig.status().problems.remove(0);
    assert_eq!(first.mend.as_deref(), Some("postern authority confirm-time"), "{first:?}");
}

fn confirm(rig: &mut Rig) -> Result<Response, Error> {
    let answer = rig.ask(Request::ConfirmClocks { now: rig.true_time() });
    rig.run(seconds(2));
    answer
}

#[test]
fn wall_clocks_that_agree_on_a_gap_of_up_to_an_hour_need_no_operator() {
    for outage in [45, 3_590] {
        for wrong_relays in [(0, 0), (2, 600 * MINUTE_MS), (2, -MINUTE_MS), (2, 3_000)] {
            assert_serves_by_the_true_time(&mut reboot(seconds(outage), 0, wrong_relays));
        }
    }
}

#[test]
fn after_a_longer_gap_nothing_is_signed_until_it_is_confirmed() {
    let mut rig = reboot(seconds(3_700), 0, (0, 0));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
    assert_asks_first_for_a_confirmation(&mut rig);
    assert_eq!(confirm(&mut rig), Ok(Response::Done));
    assert_serves_by_the_true_time(&mut rig);
}

#[test]
fn the_authoritys_wrong_wall_clocks_open_no_relay_even_with_half_of_the_relays() {
    for skew_ms in [-10 * MINUTE_MS, -10_000, 10_000, 10 * MINUTE_MS] {
        let mut rig = reboot(seconds(1_200), skew_ms, (3, skew_ms));
        assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
        assert_asks_first_for_a_confirmation(&mut rig);
        rig.wall_skew_ms = 0;
        assert_eq!(confirm(&mut rig), Ok(Response::Done));
        assert_serves_by_the_true_time(&mut rig);
    }
}

#[test]
fn relays_wrong_wall_clocks_open_no_relay_until_the_time_is_confirmed() {
    for skew_ms in [-10 * MINUTE_MS, 10 * MINUTE_MS] {
        let mut rig = reboot(seconds(1_200), 0, (6, skew_ms));
        assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
        assert_asks_first_for_a_confirmation(&mut rig);
        assert_eq!(confirm(&mut rig), Ok(Response::Done));
        assert_serves_by_the_true_time(&mut rig);
    }
}

#[test]
fn a_wiped_authority_does_not_go_by_its_own_wall_clocks_alone() {
    for (relays_are_late, checkpoints_are_lost) in [(true, false), (false, true), (true, true)] {
        let mut rig = Rig::new(2);
        rig.wall_skew_ms = 780 * MINUTE_MS;
        for relay in &mut rig.relays {
            relay.restart();
            relay.silent = relays_are_late;
            relay.checkpoint.take_if(|_| checkpoints_are_lost);
        }
        rig.take_over(None);
        rig.run(seconds(2));
        rig.relays.iter_mut().for_each(|relay| relay.silent = false);
        rig.run(seconds(5));
        assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
        rig.wall_skew_ms = 0;
        rig.run(seconds(5));
        assert_serves_by_the_true_time(&mut rig);
    }
}

#[test]
fn wall_clocks_that_all_went_back_are_not_believed() {
    let skew_ms = -60 * MINUTE_MS;
    let mut rig = reboot(seconds(45), skew_ms, (6, skew_ms));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
    assert_eq!(confirm(&mut rig).unwrap_err().kind, ErrorKind::Refused);
    assert_asks_first_for_a_confirmation(&mut rig);
}

#[test]
fn service_returns_by_itself_once_the_authoritys_wall_clocks_are_mended() {
    let mut rig = reboot(seconds(45), 10 * MINUTE_MS, (0, 0));
    rig.wall_skew_ms = 0;
    rig.run(seconds(2));
    assert_serves_by_the_true_time(&mut rig);
}

/// Machines with no clock of their own go on from the time of their shutdown, until they reach a time server.
#[test]
fn wall_clocks_that_all_missed_the_outage_stop_the_leader_as_soon_as_its_own_are_set() {
    let skew_ms = -19 * MINUTE_MS;
    let mut rig = reboot(seconds(1_200), skew_ms, (6, skew_ms));
    rig.run(seconds(30));
    rig.wall_skew_ms = 0;
    rig.run(seconds(1));
    let last = rig.relays[0].checkpoint().number;
    rig.run(seconds(2));
    assert_eq!(rig.relays[0].checkpoint().number, last);
    assert_asks_first_for_a_confirmation(&mut rig);
    rig.relays.iter_mut().for_each(|relay| relay.wall_skew_ms = 0);
    rig.run(seconds(2));
    assert_serves_by_the_true_time(&mut rig);
}

#[test]
fn while_the_nodes_wall_clocks_are_off_the_relays_keep_the_time_narrow() {
    let mut rig = Rig::new(1);
    rig.wall_skew_ms = 600 * MINUTE_MS;
    rig.run(seconds(300));
    let pb::Checkpoint { time_early, time_late, .. } = *rig.relays[0].checkpoint();
    assert!((time_early..time_late + 600).contains(&rig.true_time().0));
    assert_eq!(rig.status().problems[0].code, "time_step");
}

#[test]
fn once_every_wall_clock_is_off_the_leader_stops_before_its_bounds_are_wide() {
    let mut rig = Rig::new(1);
    rig.wall_skew_ms = 600 * MINUTE_MS;
    rig.relays.iter_mut().for_each(|relay| relay.wall_skew_ms = 600 * MINUTE_MS);
    rig.run(seconds(120));
    assert!(rig.relays[0].checkpoint().time_late < rig.true_time().0 - 20_000);
    assert_eq!(rig.status().problems[0].code, "time_unknown");
    rig.wall_skew_ms = 0;
    rig.run(seconds(2));
    assert_serves_by_the_true_time(&mut rig);
}

#[test]
fn after_a_long_outage_of_the_authority_the_first_checkpoint_is_narrow() {
    for relay_skew_ms in [0, 600 * MINUTE_MS] {
        let mut rig = Rig::new(1);
        let backup = rig.backup();
        rig.now = rig.now + seconds(7_200);
        rig.relays.iter_mut().for_each(|relay| relay.wall_skew_ms = relay_skew_ms);
        rig.take_over(Some(&backup));
        rig.run(seconds(1));
        assert_serves_by_the_true_time(&mut rig);
    }
}

/// A phone may have seen such numbers, and would pass over all that is numbered lower.
#[test]
fn numbers_go_on_above_those_of_a_log_that_no_relay_remembers() {
    let mut rig = Rig::new(1);
    let (backup, disks) = (rig.backup(), rig.relays.clone());
    rig.take_over(Some(&backup));
    rig.run(seconds(1));
    let lost = rig.relays[0].checkpoint().directory;
    rig.relays = disks;
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    rig.take_over(Some(&backup));
    rig.run(seconds(2));
    assert!(rig.relays[0].checkpoint().directory > lost);
}

#[test]
fn a_restarted_relay_is_not_called_whole_on_the_word_of_its_last_boot() {
    let mut rig = Rig::new(1);
    rig.relays[0].restart();
    rig.relays[0].withholds_reports = true;
    rig.run(Duration::from_millis(1_500));
    assert!(rig.relays[0].leased_at.is_some() && !rig.status().ready);
    rig.relays[0].withholds_reports = false;
    rig.await_ready();
}

#[test]
fn a_phone_is_cut_off_while_the_time_is_unknown() {
    for (is_restored, action) in [(false, Action::Revoke), (false, Action::Suspend), (true, Action::Revoke)] {
        let mut rig = Rig::new(1);
        let early = rig.backup();
        rig.add_devices("m", &["hq", "ben"]);
        rig.grant(&[("hq", "ben")]);
        let log = if is_restored { early } else { rig.backup() };
        rig.now = rig.now + seconds(7_200);
        rig.relays.iter_mut().for_each(|relay| relay.restart());
        rig.take_over(Some(&log));
        rig.run(seconds(5));
        assert_asks_first_for_a_confirmation(&mut rig);

        let restrict = rig.restriction(action, vec![device("ben")]);
        ask!(rig, Request::Restrict(Restrict { preview: true, ..restrict.clone() }) => Restricted);
        let logged = ask!(rig, Request::Restrict(restrict) => Restricted).revocation.unwrap();
        assert!(
            logged.issued_at + seconds(7_000) < rig.true_time(),
            "it is dated by clocks that nobody believes"
        );
        let adding = rig.ask(Request::AddDevices(device_rows("m", &["cho"])));
        assert!(adding.unwrap_err().message.contains("NOTHING of this is logged"));
        assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
        assert_eq!(confirm(&mut rig), Ok(Response::Done));
        assert_serves_by_the_true_time(&mut rig);
        rig.await_commit(logged.number);
        assert_ne!(rig.show("ben").device.state, DeviceState::Invited);
    }
}

/// `hq`, `ben` and `cho` talk by the rule of `m`. Then every machine is off for two hours.
fn without_the_time(is_restored: bool) -> Rig {
    let mut rig = Rig::new(1);
    let early = rig.backup();
    rig.add_devices("m", &["hq", "ben", "cho"]);
    let rule = SetMissions { missions: vec!["m".into()], talk: Some(Talk::All), ..Default::default() };
    ask!(rig, Request::SetMissions(rule) => MissionsSet);
    rig.run(seconds(2));
    let log = if is_restored { early } else { rig.backup() };
    rig.now = rig.now + seconds(7_200);
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    rig.take_over(Some(&log));
    rig.run(seconds(5));
    assert_asks_first_for_a_confirmation(&mut rig);
    rig
}

#[test]
fn whatever_takes_permission_away_while_the_time_is_unknown_is_in_the_first_checkpoint() {
    let rows = device_rows("m", &["hq", "cho", "dan"]).rows;
    let rows = rows.into_iter().map(|device| RosterRow { device, leads: None }).collect();
    let (request, names, missions) = (postern_wire::RequestId([1; 16]), vec!["ben".into()], vec!["m".into()]);
    let selection = Selection { issued_by: Some("first".into()), ..Default::default() };
    let (name, reason) = ("ben".into(), String::new());
    let requests = [
        Request::ChangeMembers(ChangeMembers { names, leave: Some("m".into()), ..Default::default() }),
        Request::SyncRoster(SyncRoster { rows, ..Default::default() }),
        Request::SetMissions(SetMissions { missions, talk: Some(Talk::None), ..Default::default() }),
        Request::ReplaceDevice { request, name, reason, shown: None, is_broken: false },
        Request::Restrict(Restrict { request, action: Action::Suspend, selection, ..Default::default() }),
    ];
    for request in requests {
        for (is_restored, changes_leader) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut rig = without_the_time(is_restored);
            let error = rig.ask(request.clone()).unwrap_err();
            assert!(error.message.starts_with("it is logged"), "{request:?}: {error:?}");
            if changes_leader {
                rig.take_over(Some(&rig.backup()));
                rig.run(seconds(5));
            }
            let logged = rig.status().revocation;
            assert!(logged > 0 && rig.relays.iter().all(|relay| relay.leased_at.is_none()));
            rig.send(rig.root.public(), Request::ConfirmClocks { now: rig.true_time() });
            await_first_lease(&mut rig);
            assert_eq!(rig.relays[0].checkpoint().revocation, logged);
            rig.await_commit(logged);
            rig.ask(request.clone()).unwrap();
            assert_eq!(rig.status().revocation, logged, "the repeat of {request:?} had something left to do");
        }
    }
}

fn revoke_the_edge(rig: &mut Rig) {
    let restrict = rig.restriction(Action::Revoke, vec![edge("hq", "ben")]);
    ask!(rig, Request::Restrict(restrict) => Restricted);
}

fn regrant() -> Request {
    Request::AddGrants(AddGrants { regrant: true, ..grant_rows(&[("hq", "ben")]) })
}

/// A sender lets what it has queued after this time go on a new grant.
fn follows_at(rig: &mut Rig) -> Time {
    rig.run(seconds(2));
    let grants = rig.relays[0].grants.values().map(|(_, grant)| grant);
    Time(grants.filter(|grant| !grant.follows.is_empty()).map(|grant| grant.follows_at).min().unwrap())
}

#[test]
fn a_new_grant_does_not_date_the_revocation_before_it_by_clocks_that_nobody_believes() {
    for pause in [0, 20] {
        let mut rig = without_the_time(false);
        let revoked_at = rig.true_time();
        revoke_the_edge(&mut rig);
        rig.ask(Request::ConfirmClocks { now: rig.true_time() }).unwrap();
        rig.run(seconds(pause));
        rig.ask(regrant()).unwrap();
        let (answered_at, follows_at) = (rig.true_time(), follows_at(&mut rig));
        assert!(follows_at >= revoked_at, "what was queued during the outage would go");
        assert!(follows_at.0 + 990 <= answered_at.0, "what is queued after the answer would not go");
    }
}

#[test]
fn nor_does_one_that_is_made_before_the_time_is_known() {
    let (request, name, reason) = (postern_wire::RequestId([1; 16]), "ben".into(), String::new());
    let replace = Request::ReplaceDevice { request, name, reason, shown: None, is_broken: false };
    for request in [regrant(), replace] {
        for (is_restored, changes_leader) in [(false, false), (false, true), (true, false)] {
            let mut rig = without_the_time(is_restored);
            let revoked_at = rig.true_time();
            if matches!(request, Request::AddGrants(_)) {
                revoke_the_edge(&mut rig);
            }
            let error = rig.ask(request.clone()).unwrap_err();
            assert!(error.message.starts_with("it is logged"), "{request:?}: {error:?}");
            let undated = rig.backup();
            if changes_leader {
                rig.take_over(Some(&undated));
                rig.run(seconds(5));
            }
            assert_eq!(confirm(&mut rig), Ok(Response::Done));
            let first = follows_at(&mut rig);
            assert!(first >= revoked_at, "{request:?}: what was queued during the outage would go");

            rig.take_over(Some(&undated));
            rig.run(seconds(5));
            rig.relays[0].wipe();
            rig.run(seconds(5));
            assert_eq!(follows_at(&mut rig), first, "{request:?}: a restore has moved the time");
        }
    }
}

#[test]
fn a_new_grant_shows_senders_that_the_time_may_have_stood_still_before_its_revocation() {
    let skew_ms = -20 * MINUTE_MS;
    let mut rig = Rig::new(1);
    let last = rig.relays[0].checkpoint().number;
    while rig.relays[0].checkpoint().number == last {
        rig.step();
    }
    let (before, backup) = (rig.relays[0].checkpoint().stepped_ms, rig.backup());
    (rig.now, rig.wall_skew_ms) = (rig.now + seconds(1_200), skew_ms);
    for relay in &mut rig.relays {
        relay.restart();
        relay.wall_skew_ms = skew_ms;
    }
    rig.take_over(Some(&backup));
    rig.run(seconds(2));
    let revoked_at = rig.true_time();
    rig.add_devices("m", &["hq", "ben"]);
    rig.grant(&[("hq", "ben")]);
    revoke_the_edge(&mut rig);
    rig.ask(regrant()).unwrap();
    assert!(follows_at(&mut rig) < revoked_at);
    let mut grants = rig.relays[0].grants.values().map(|(_, grant)| grant);
    let grant = grants.find(|grant| !grant.follows.is_empty()).unwrap();
    let signed = grant.stepped_ms;
    assert_eq!(grant.stepped_before_ms, signed, "the outage came before the revocation");
    assert_ne!(signed, before, "what was queued during the outage would go");

    rig.elect();
    rig.run(seconds(2));
    assert_eq!(signed, rig.relays[0].checkpoint().stepped_ms, "what is queued now would not go");
}

#[test]
fn since_finds_what_was_granted_while_the_time_was_unknown_and_nothing_once_it_is_known() {
    let mut rig = without_the_time(false);
    let edges_since = |rig: &mut Rig, since| {
        let selection = Selection {
            issued_by: Some("first".into()),
            since: Some(since),
            clocks_were_right: true,
            ..Default::default()
        };
        let restrict = Restrict { selection, preview: true, ..rig.restriction(Action::Suspend, Vec::new()) };
        let found = ask!(rig, Request::Restrict(restrict) => Restricted);
        (found.devices, found.edges)
    };
    let stolen_at = Time(rig.true_time().0 - 600_000);
    rig.ask(Request::AddGrants(grant_rows(&[("hq", "cho")]))).unwrap_err();
    assert_eq!(confirm(&mut rig), Ok(Response::Done));
    assert_eq!(edges_since(&mut rig, stolen_at), (0, 1));
    let later = rig.true_time();
    assert_eq!(edges_since(&mut rig, later), (0, 0));
}

#[test]
fn a_revocation_that_is_kept_holds_mail_in_the_first_lease_whether_or_not_the_time_is_known() {
    for (is_restored, outage) in [(false, 60), (false, 7_200), (true, 60), (true, 7_200)] {
        let mut rig = Rig::new(1);
        let kim = add_operator(&mut rig, "kim", Role::Admin, DAY_MS);
        let early = rig.backup();
        rig.add_devices("m", &["hq", "ben"]);
        let log = if is_restored { early } else { rig.backup() };
        rig.now = rig.now + seconds(outage);
        rig.relays.iter_mut().for_each(|relay| relay.restart());
        rig.relays[1..].iter_mut().for_each(|relay| relay.silent = true);
        rig.take_over(Some(&log));
        rig.run(seconds(1));
        let restrict = rig.restriction(Action::Revoke, vec![device("ben")]);
        rig.keep(kim, &Request::Restrict(restrict));

        rig.take_over(Some(&rig.backup()));
        rig.relays.iter_mut().for_each(|relay| relay.silent = false);
        if outage > 3_600 {
            rig.run(seconds(5));
            rig.send(rig.root.public(), Request::ConfirmClocks { now: rig.true_time() });
        }
        await_first_lease(&mut rig);
        assert_eq!(rig.relays[0].checkpoint().revocation, 1);
        assert!(rig.has_problem("mail_held"));
    }
}

fn await_first_lease(rig: &mut Rig) {
    let deadline = rig.now + seconds(30);
    while rig.relays[0].leased_at.is_none() {
        assert!(rig.now < deadline, "no lease came");
        rig.step();
    }
}

#[test]
fn a_confirmation_is_done_though_a_restore_still_waits_for_a_relay() {
    let mut rig = Rig::new(1);
    let early = rig.backup();
    rig.add_devices("m", &["hq"]);
    rig.now = rig.now + seconds(7_200);
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    rig.relays[2].silent = true;
    rig.take_over(Some(&early));
    rig.run(seconds(5));
    assert_asks_first_for_a_confirmation(&mut rig);
    assert_eq!(confirm(&mut rig), Ok(Response::Done));
}

#[test]
fn a_step_between_a_revocation_and_its_regrant_is_not_signed_as_before_them() {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["hq", "ben"]);
    rig.grant(&[("hq", "ben")]);
    revoke_the_edge(&mut rig);
    rig.run(seconds(5));
    rig.power_cut(600);
    rig.ask(regrant()).unwrap();
    rig.run(seconds(2));
    let (_, grant) = rig.relays[0].grants.values().find(|(_, grant)| !grant.follows.is_empty()).unwrap();
    assert!(grant.stepped_ms >= 600_000 && grant.stepped_before_ms == 0, "{grant:?}");
}
