//! A restriction that no leader has served is kept. It holds the mail of whoever it would cut off, and does no more.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_admin::*;
use postern_authority::Snapshot;
use postern_gate::{Acquaintance, Gate, Terms};
use postern_wire::{DeviceId, GrantId, Hash, PublicKey, RequestId, Signable, Time, pb};

use super::confirmed::silence;
use crate::operators::add_operator;
use crate::permissions::unanswered::ask_once;
use crate::requests::{DAY_MS, ask, device, device_rows, edge, grant_rows};
use crate::rig::{Rig, seconds};

const EDGES: [(&str, &str); 4] = [("ana", "ben"), ("ana", "cy"), ("ben", "ana"), ("hal", "ida")];
const BENS: [&str; 2] = ["ana:ben", "ben:ana"];
const NONE: [&str; 0] = [];

fn network() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["ana", "ben", "cy"]);
    rig.add_devices("other", &["hal", "ida"]);
    rig.grant(&EDGES);
    rig.run(seconds(1));
    rig
}

/// Every machine restarts, and the relays stay away.
pub(super) fn black_out(rig: &mut Rig, log: &[u8]) {
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    silence(rig, &[0, 1, 2]);
    rig.take_over(Some(log));
    rig.run(seconds(5));
}

/// As `authority restore` makes it.
pub(super) fn as_restored(backup: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Snapshot::read(backup).unwrap().awaiting_resumption().into_backup().write(&mut bytes).unwrap();
    bytes
}

pub(super) fn wipe_nodes(rig: &mut Rig) {
    rig.authority = rig.blank_node();
}

fn keep_in_blackout(rig: &mut Rig, key: PublicKey, request: &Request) -> RequestId {
    let log = rig.backup();
    black_out(rig, &log);
    rig.keep(key, request)
}

/// The gate of a relay, with the revocations that its lease names.
pub(super) fn gate_of(rig: &Rig, relay: usize) -> Gate {
    let relay = &rig.relays[relay];
    gate_with(&relay.revocations[..relay.checkpoint().revocation as usize])
}

fn gate_with(revocations: &[pb::Signed]) -> Gate {
    let mut gate = Gate::default();
    for signed in revocations {
        gate.revocations.add(signed.clone(), pb::Revocation::unverified(signed).unwrap()).unwrap();
    }
    gate
}

fn terms_of(grant: &pb::Grant) -> Terms {
    let [sender, recipient] = [&grant.sender, &grant.recipient].map(|it| DeviceId::parse(it).unwrap());
    let (grant, acquaintance) = (GrantId::parse(&grant.grant).unwrap(), Acquaintance::of(grant).unwrap());
    Terms { grant, sender, recipient, acquaintance, not_after: Time(0), after_revocation: 0 }
}

/// The edges on which that gate releases nothing.
fn stopped_by(rig: &mut Rig, gate: &Gate) -> Vec<String> {
    let devices = ask!(rig, Request::ListDevices(DeviceQuery::default()) => Devices).items;
    let name = |id| devices.iter().find(|it| it.id == id).map(|it| it.name.clone());
    let stopped = rig.relays[0].grants.values().filter_map(|(_, grant)| {
        let terms @ Terms { sender, recipient, .. } = terms_of(grant);
        let is_stopped = gate.admit(&terms).is_err() || gate.revocations.is_device_suspended(recipient);
        is_stopped.then(|| Some(format!("{}:{}", name(sender)?, name(recipient)?)))?
    });
    Vec::from_iter(BTreeSet::from_iter(stopped))
}

#[track_caller]
fn stopped_in_first_lease(rig: &mut Rig) -> Vec<String> {
    silence(rig, &[]);
    let deadline = rig.now + seconds(40);
    let first = loop {
        assert!(rig.now < deadline, "no lease came: {:?}", rig.status().problems);
        match rig.relays.iter().position(|it| it.leased_at.is_some()) {
            Some(first) => break first,
            None => rig.step(),
        }
    };
    let gate = gate_of(rig, first);
    stopped_by(rig, &gate)
}

fn stopped(rig: &mut Rig) -> Vec<String> {
    rig.run(seconds(3));
    let gate = gate_of(rig, 0);
    stopped_by(rig, &gate)
}

#[track_caller]
fn assert_closed(rig: &mut Rig, code: &str) {
    silence(rig, &[]);
    rig.run(seconds(30));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
    let Status { problems, diagnosis, .. } = rig.status();
    assert_eq!((&*problems[0].code, diagnosis.delivering), (code, Extent::No), "{problems:?}");
}

fn restriction(rig: &mut Rig, action: Action, targets: &[Target]) -> Request {
    Request::Restrict(rig.restriction(action, targets.into()))
}

fn revocation_of(rig: &mut Rig, name: &str) -> Request {
    restriction(rig, Action::Revoke, &[device(name)])
}

fn replacement(rig: &mut Rig, name: &str, is_broken: bool) -> Request {
    let (request, name, reason) = (RequestId(rig.entropy.bytes()), name.into(), String::new());
    Request::ReplaceDevice { request, name, reason, shown: None, is_broken }
}

fn leaving(name: &str) -> Request {
    Request::ChangeMembers(ChangeMembers {
        names: vec![name.into()],
        leave: Some("m".into()),
        ..Default::default()
    })
}

/// Without `hal` and `ida` unless they are named.
fn roster(names: &[&str]) -> Request {
    let row = |name: &&str| {
        let mission = if ["hal", "ida"].contains(name) { "other" } else { "m" }.into();
        RosterRow {
            device: DeviceRow { name: (*name).into(), mission, is_vouched_for: true, ..Default::default() },
            leads: None,
        }
    };
    let list = Some(ListSummary { digest: Hash::of(&[names.concat().as_bytes()]), lines: names.len() });
    Request::SyncRoster(SyncRoster {
        rows: names.iter().map(row).collect(),
        list,
        ended_max: Some(9),
        ..Default::default()
    })
}

fn grant_sync(rig: &mut Rig, edges: &[(&str, &str)]) -> Request {
    let list = Some(ListSummary { digest: Hash::of(&[format!("{edges:?}").as_bytes()]), lines: edges.len() });
    Request::AddGrants(AddGrants {
        sync: Some(RequestId(rig.entropy.bytes())),
        list,
        ended_max: Some(9),
        ..grant_rows(edges)
    })
}

fn limited_key(rig: &mut Rig, role: Role) -> PublicKey {
    let (name, key, missions) = ("rita".into(), rig.new_key(), vec!["other".into()]);
    ask!(rig, Request::AddOperator(AddOperator { name, key, role, valid_ms: DAY_MS, missions }) => Operator)
        .key
}

pub(super) fn held_up(rig: &mut Rig) -> Vec<HeldUp> {
    ask!(rig, Request::ResumeDeliveries { agreed: Vec::new() } => HeldUp)
}

fn give_up_all(rig: &mut Rig, key: PublicKey) -> Result<Response, Error> {
    let agreed = held_up(rig).iter().map(|it| it.id).collect();
    rig.ask_as(key, Request::ResumeDeliveries { agreed })
}

#[test]
fn the_first_lease_holds_the_mail_of_whoever_would_lose_permission_and_the_repeat_ends_the_hold() {
    type Case = (fn(&mut Rig) -> Request, &'static [&'static str], &'static [&'static str]);
    let cases: [Case; 9] = [
        (|rig| revocation_of(rig, "ben"), &BENS, &BENS),
        (|rig| restriction(rig, Action::Suspend, &[edge("ana", "cy")]), &["ana:cy"], &["ana:cy"]),
        (
            |rig| restriction(rig, Action::Suspend, &[Target::Mission { line: 0, name: "other".into() }]),
            &["hal:ida"],
            &["hal:ida"],
        ),
        (|rig| replacement(rig, "ben", false), &BENS, &NONE),
        (|rig| replacement(rig, "ben", true), &BENS, &NONE),
        // His explicit grants stay open, and may carry the mission's orders until he has left.
        (|_| leaving("ben"), &BENS, &NONE),
        (|_| roster(&["ana", "cy", "hal", "ida"]), &BENS, &BENS),
        (|rig| grant_sync(rig, &EDGES[..3]), &["hal:ida"], &["hal:ida"]),
        (|_| roster(&["ana", "ben", "cy", "hal", "ida"]), &NONE, &NONE),
    ];
    for (request, held, afterwards) in cases {
        let mut rig = network();
        let (request, admin) = (request(&mut rig), rig.operator);
        let words = request.words();
        keep_in_blackout(&mut rig, admin, &request);
        assert!(rig.has_problem("restriction_held_up"), "{words}");
        assert_eq!(stopped_in_first_lease(&mut rig), held, "{words}");
        let ben = rig.show("ben").device;
        assert!(ben.state != DeviceState::Revoked && ben.missions.len() == 1, "{words} was carried out");
        assert_eq!(rig.has_problem("mail_held"), !held.is_empty(), "{words}");

        if let Response::DeviceReplaced(replaced) = rig.ask(request).unwrap() {
            assert!(!replaced.was_cut_off);
        }
        rig.run(seconds(12));
        assert_eq!(stopped(&mut rig), afterwards, "{words}");
        assert_eq!(rig.status().problems, [], "{words}");
        assert!(rig.authority.kept().is_empty() && rig.relays.iter().all(|it| it.kept.is_empty()), "{words}");
    }
}

#[test]
fn a_rule_that_is_narrowed_holds_the_edges_that_it_would_end() {
    for (talk, until) in [(Some(Talk::None), None), (None, Some(seconds(2))), (None, Some(seconds(900)))] {
        let mut rig = network();
        let set = SetMissions { missions: vec!["other".into()], ..Default::default() };
        rig.ask(Request::SetMissions(SetMissions { talk: Some(Talk::All), ..set.clone() })).unwrap();
        let (until, admin) = (until.map(|it| rig.true_time() + it), rig.operator);
        keep_in_blackout(&mut rig, admin, &Request::SetMissions(SetMissions { talk, until, ..set }));
        // The explicit grant outlasts the rule, but may carry the mission's orders.
        assert_eq!(stopped_in_first_lease(&mut rig), ["hal:ida", "ida:hal"]);
    }
}

#[test]
fn one_relay_is_enough_though_it_comes_last() {
    for keeper in 0..3 {
        let mut rig = network();
        let request = revocation_of(&mut rig, "ben");
        let (_, paper) = rig.sign(rig.operator, &request);
        rig.leave_with_relay(keeper, paper);
        silence(&mut rig, &[0, 1, 2]);
        rig.stuck = true;
        rig.run(seconds(11));
        rig.stuck = false;
        rig.relays.iter_mut().for_each(|relay| relay.leased_at = None);
        rig.elect();
        rig.wires.frames.clear();
        silence(&mut rig, &[keeper]);
        rig.run(seconds(1));
        assert_eq!(stopped_in_first_lease(&mut rig), BENS);
    }
}

#[test]
fn an_ordinary_election_waits_for_no_further_relay() {
    let mut rig = network();
    silence(&mut rig, &[2]);
    rig.elect();
    rig.relays.iter_mut().for_each(|relay| relay.leased_at = None);
    rig.run(Duration::from_millis(200));
    assert!(rig.relays[0].leased_at.is_some());
}

#[test]
fn a_leader_that_learns_later_holds_at_once_and_only_phones_that_are_older() {
    let mut rig = network();
    let request = restriction(&mut rig, Action::Revoke, &[device("ben"), device("cy")]);
    let (_, paper) = rig.sign(rig.operator, &request);
    rig.run(seconds(5));
    let replace = replacement(&mut rig, "ben", false);
    rig.ask(replace).unwrap();
    rig.leave_with_relay(2, paper);
    rig.run(Duration::from_millis(100));
    assert_eq!(
        ["ben", "cy"].map(|it| rig.show(it).device.state),
        [DeviceState::Invited, DeviceState::Suspended]
    );
}

#[test]
fn a_clock_that_is_behind_spares_no_phone() {
    let mut rig = network();
    let request = revocation_of(&mut rig, "ben");
    let asked = SignedRequest { asked_at: Time(1), ..rig.sign(rig.operator, &request).0 };
    let paper = asked.sign(&rig.secrets[&rig.operator], rig.root.public().network());
    assert!(rig.leave_with_node(rig.operator, paper));
    assert_eq!(stopped(&mut rig), BENS);
}

#[test]
fn a_request_that_has_ended_holds_nothing_when_a_copy_comes_back() {
    for way in ["served", "given up", "resumed by name"] {
        let mut rig = network();
        let (request, backup) = (restriction(&mut rig, Action::Suspend, &[device("ben")]), rig.backup());
        let (asked, paper) = rig.sign(rig.operator, &request);
        if way == "served" {
            rig.ask(Request::NoteServed { nonce: asked.nonce }).unwrap();
        } else {
            assert!(rig.leave_with_node(rig.operator, paper.clone()));
            assert_eq!(stopped(&mut rig), BENS);
            let (resumption, admin) = (restriction(&mut rig, Action::Resume, &[device("ben")]), rig.operator);
            if way == "given up" { give_up_all(&mut rig, admin) } else { rig.ask(resumption) }.unwrap();
        }
        rig.run(seconds(3));
        black_out(&mut rig, &backup);
        rig.leave_with_relay(1, paper);
        assert_eq!(stopped_in_first_lease(&mut rig), NONE, "{way}");
        assert_eq!(held_up(&mut rig), [], "{way}");
    }
}

#[test]
fn no_repeat_is_advised_before_the_relays_have_said_whether_it_was_done() {
    for is_done in [true, false] {
        let mut rig = network();
        let (request, admin) = (revocation_of(&mut rig, "ben"), rig.operator);
        let advises_repeat =
            |rig: &mut Rig| rig.status().problems.iter().any(|it| it.message.contains("repeat that now"));
        keep_in_blackout(&mut rig, admin, &request);
        assert_eq!(stopped_in_first_lease(&mut rig), BENS);
        assert!(advises_repeat(&mut rig));
        let backup = as_restored(&rig.backup());
        if is_done {
            rig.ask(request).unwrap();
            rig.run(seconds(12));
        }
        black_out(&mut rig, &backup);
        assert!(rig.has_problem("mail_held") && !advises_repeat(&mut rig), "restore-942");
        silence(&mut rig, &[]);
        let advice = Vec::from_iter((0..500).map(|_| advises_repeat(&mut rig)));
        assert_eq!((advice.contains(&true), advice[499]), (!is_done, !is_done), "restore-942");
    }
}

#[test]
fn relays_that_wait_are_given_a_copy_that_outlasts_the_nodes_data() {
    let mut rig = network();
    let (request, backup, admin) = (revocation_of(&mut rig, "ben"), rig.backup(), rig.operator);
    keep_in_blackout(&mut rig, admin, &request);
    silence(&mut rig, &[1, 2]);
    rig.run(seconds(1));
    let copy = &rig.relays[0].kept.values().next().unwrap().sealed;
    assert!(copy.windows(5).all(|it| it != b"\"ben\""));
    wipe_nodes(&mut rig);
    black_out(&mut rig, &backup);
    assert_eq!(stopped_in_first_lease(&mut rig), BENS);
    assert_eq!(held_up(&mut rig)[0].what, "revoke device ben");
}

#[test]
fn a_restore_delivers_nothing_until_an_admin_says_so_and_that_frees_no_held_mail() {
    let mut rig = network();
    let kim = add_operator(&mut rig, "kim", Role::Revoker, DAY_MS);
    let (request, backup) = (revocation_of(&mut rig, "ben"), as_restored(&rig.backup()));
    black_out(&mut rig, &backup);
    rig.keep(kim, &request);
    assert_closed(&mut rig, "restored");
    rig.elect();
    assert_closed(&mut rig, "restored");
    let closing = held_up(&mut rig).into_iter().filter(|it| it.closes_everything);
    let resumption = Request::ResumeDeliveries { agreed: closing.map(|it| it.id).collect() };
    assert_eq!(rig.ask_as(kim, resumption.clone()).unwrap_err().kind, ErrorKind::Forbidden);
    rig.ask(resumption).unwrap();
    assert_eq!(stopped_in_first_lease(&mut rig), BENS);
}

#[test]
fn a_slip_in_an_outage_closes_everything_and_giving_that_up_leaves_the_known_phone_held() {
    let mut rig = network();
    let (request, admin) =
        (restriction(&mut rig, Action::Revoke, &[device("ben"), device("nosuch")]), rig.operator);
    keep_in_blackout(&mut rig, admin, &request);
    assert_closed(&mut rig, "restriction_held_up");
    give_up_all(&mut rig, admin).unwrap();
    assert_eq!(stopped_in_first_lease(&mut rig), BENS);
    give_up_all(&mut rig, admin).unwrap();
    assert_eq!(stopped(&mut rig), NONE);
}

#[test]
fn a_slip_in_an_election_needs_nobody() {
    let mut rig = network();
    let request = revocation_of(&mut rig, "nosuch");
    rig.keep(rig.operator, &request);
    rig.elect();
    rig.relays.iter_mut().for_each(|relay| relay.leased_at = None);
    assert_eq!(stopped_in_first_lease(&mut rig), NONE);
}

#[test]
fn words_alone_close_everything_until_the_whole_request_comes() {
    let mut rig = network();
    let (asked, whole) = rig.sign(rig.operator, &roster(&["ana", "cy", "hal", "ida"]));
    let words = SignedRequest { request: None, ..asked }
        .sign(&rig.secrets[&rig.operator], rig.root.public().network());
    rig.leave_with_relay(0, words);
    rig.run(seconds(1));
    rig.relays.iter_mut().for_each(|relay| relay.leased_at = None);
    assert_closed(&mut rig, "restriction_held_up");
    assert!(rig.leave_with_node(rig.operator, whole));
    assert_eq!(stopped_in_first_lease(&mut rig), BENS);
}

#[test]
fn a_missions_key_holds_only_its_own_phones_and_all_of_them_for_a_slip() {
    for (names, held) in
        [(&["ben"][..], &NONE[..]), (&["ben", "ida"], &["hal:ida"]), (&["xyz"], &["hal:ida"])]
    {
        let mut rig = network();
        let rita = limited_key(&mut rig, Role::Revoker);
        let request =
            restriction(&mut rig, Action::Revoke, &Vec::from_iter(names.iter().map(|it| device(it))));
        keep_in_blackout(&mut rig, rita, &request);
        assert_eq!(stopped_in_first_lease(&mut rig), held, "{names:?}");
    }
}

#[test]
fn a_sync_that_would_be_refused_holds_nothing() {
    type Key = fn(&mut Rig) -> PublicKey;
    let keys: [(Key, &[&str]); 3] = [
        (|rig| add_operator(rig, "kim", Role::Revoker, DAY_MS), &["ana", "cy", "hal", "ida"]),
        (|rig| limited_key(rig, Role::Admin), &["ana", "hal"]),
        (|rig| rig.operator, &["ana"]),
    ];
    for (key, names) in keys {
        let mut rig = network();
        let key = key(&mut rig);
        keep_in_blackout(&mut rig, key, &roster(names));
        assert_eq!(stopped_in_first_lease(&mut rig), NONE, "{names:?}");
    }
}

#[test]
fn a_key_counts_as_it_was_when_deliveries_last_ran() {
    for fate in
        ["newer than the backup", "revoked before", "expired before", "viewer", "stranger", "revoked after"]
    {
        let mut rig = network();
        let (role, valid_ms) = (
            if fate == "viewer" { Role::Viewer } else { Role::Revoker },
            if fate == "expired before" { 1_000 } else { DAY_MS },
        );
        let backup = rig.backup();
        let kim =
            if fate == "stranger" { rig.new_key() } else { add_operator(&mut rig, "kim", role, valid_ms) };
        let revoke_kim = Request::RevokeOperator { name: "kim".into(), reason: String::new() };
        if fate == "revoked before" {
            rig.ask(revoke_kim.clone()).unwrap();
        }
        rig.run(seconds(3));
        black_out(&mut rig, &backup);
        let request = revocation_of(&mut rig, "ben");
        rig.keep(kim, &request);
        if fate == "revoked after" {
            silence(&mut rig, &[2]);
            rig.ask(revoke_kim).unwrap();
        }
        let counts = ["newer than the backup", "revoked after"].contains(&fate);
        assert_eq!(stopped_in_first_lease(&mut rig), if counts { &BENS[..] } else { &NONE }, "{fate}");
        rig.run(seconds(2));
        assert_eq!(rig.relays.iter().all(|it| it.kept.is_empty()), !counts, "{fate}");
    }
}

#[test]
fn strangers_are_rationed_and_crowd_no_known_key_out() {
    let mut rig = network();
    let leave_as_stranger = |rig: &mut Rig| {
        let (stranger, request) = (rig.new_key(), revocation_of(rig, "hal"));
        let (_, paper) = rig.sign(stranger, &request);
        rig.leave_with_node(stranger, paper)
    };
    assert!(!leave_as_stranger(&mut rig), "a node with a current log knows every operator");
    let log = rig.backup();
    black_out(&mut rig, &log);
    assert_eq!((0..100).filter(|_| leave_as_stranger(&mut rig)).count(), 64);
    let request = revocation_of(&mut rig, "ben");
    rig.keep(rig.operator, &request);
    assert_eq!(stopped_in_first_lease(&mut rig), BENS);
    assert_eq!(rig.authority.kept().len(), 1);
}

#[test]
fn a_seized_relay_can_neither_forge_nor_void_a_request_nor_hold_the_opening_up_for_good() {
    let mut rig = network();
    let [of_ben, of_hal] = ["ben", "hal"].map(|name| {
        let request = revocation_of(&mut rig, name);
        rig.sign(rig.operator, &request).1
    });
    let log = rig.backup();
    black_out(&mut rig, &log);
    let mut forged = of_hal.signed.to_vec();
    forged[40] ^= 1;
    rig.leave_with_relay(0, pb::KeptRequest { signed: forged.into(), ..of_hal.clone() });
    rig.leave_with_relay(0, pb::KeptRequest { id: of_ben.id.clone(), ..of_hal.clone() });
    rig.leave_with_relay(1, pb::KeptRequest { id: vec![7; 16].into(), ..of_hal });
    rig.relays[1].withholds_requests = true;
    rig.leave_with_relay(2, of_ben);
    assert_eq!(stopped_in_first_lease(&mut rig), BENS);
}

#[test]
fn a_late_repeat_of_what_was_done_holds_no_later_phone_and_frees_none() {
    let mut rig = network();
    let (first, backup, admin) = (revocation_of(&mut rig, "ben"), rig.backup(), rig.operator);
    rig.ask(first.clone()).unwrap();
    let replace = replacement(&mut rig, "ben", false);
    rig.ask(replace).unwrap();
    rig.run(seconds(3));
    black_out(&mut rig, &backup);
    rig.keep(admin, &first);
    assert_eq!(stopped_in_first_lease(&mut rig), NONE);

    let second = revocation_of(&mut rig, "ben");
    keep_in_blackout(&mut rig, admin, &second);
    assert_eq!(stopped_in_first_lease(&mut rig), BENS);
    let nonce = rig.keep(admin, &first);
    rig.ask(first).unwrap();
    rig.ask(Request::NoteServed { nonce }).unwrap();
    assert_eq!(stopped(&mut rig), BENS);
}

#[test]
fn the_late_repeat_of_a_leaving_that_was_undone_holds_nothing() {
    let mut rig = network();
    let (backup, once) = (rig.backup(), RequestId([9; 16]));
    ask_once(&mut rig, 9, &leaving("ben")).unwrap();
    rig.ask(Request::ChangeMembers(ChangeMembers {
        names: vec!["ben".into()],
        join: Some("m".into()),
        ..Default::default()
    }))
    .unwrap();
    black_out(&mut rig, &backup);
    let asked = SignedRequest { once: Some(once), ..rig.sign(rig.operator, &leaving("ben")).0 };
    let paper = asked.sign(&rig.secrets[&rig.operator], rig.root.public().network());
    assert!(rig.leave_with_node(rig.operator, paper));
    assert_eq!(stopped_in_first_lease(&mut rig), NONE);
}

#[test]
fn a_list_that_was_held_up_does_not_undo_what_was_taken_away_since() {
    type Pair = fn(&mut Rig) -> [Request; 2];
    let pairs: [Pair; 3] = [
        |_| [roster(&["ana", "ben", "cy", "hal", "ida"]), leaving("ben")],
        |_| [roster(&["ana", "ben", "cy", "hal", "ida"]), roster(&["ana", "cy", "hal", "ida"])],
        |rig| [grant_sync(rig, &EDGES), grant_sync(rig, &EDGES[..3])],
    ];
    for pair in pairs {
        let mut rig = network();
        let ([older, later], admin) = (pair(&mut rig), rig.operator);
        keep_in_blackout(&mut rig, admin, &older);
        assert_eq!(stopped_in_first_lease(&mut rig), NONE);
        rig.ask(later).unwrap();
        rig.elect();
        let refusal = rig.ask(older.clone()).unwrap_err();
        assert!(refusal.kind == ErrorKind::Refused && refusal.message.contains("was held up"), "{refusal:?}");
        rig.ask(older).unwrap();
    }
}

#[test]
fn a_key_whose_revocation_is_held_up_changes_nothing() {
    let mut rig = network();
    let (thief, admin) = (add_operator(&mut rig, "ada", Role::Admin, DAY_MS), rig.operator);
    let revocation = Request::RevokeOperator { name: "ada".into(), reason: String::new() };
    keep_in_blackout(&mut rig, admin, &revocation);
    assert_eq!(stopped_in_first_lease(&mut rig), NONE);
    let grant = rig.ask_as(thief, Request::AddGrants(grant_rows(&[("ana", "hal")])));
    assert_eq!(
        [grant, give_up_all(&mut rig, thief)].map(|it| it.unwrap_err().kind),
        [ErrorKind::Forbidden; 2]
    );
    rig.ask(revocation).unwrap();
    rig.run(seconds(1));
    assert_eq!(held_up(&mut rig), []);
}

#[test]
fn a_relays_revocation_closes_everything_until_it_is_repeated() {
    let mut rig = network();
    let (request, admin) = (Request::RevokeRelay { name: "r2".into(), reason: String::new() }, rig.operator);
    keep_in_blackout(&mut rig, admin, &request);
    assert_closed(&mut rig, "restriction_held_up");
    rig.ask(request).unwrap();
    assert_eq!(stopped_in_first_lease(&mut rig), NONE);
}

fn issued_by(rig: &mut Rig, name: &str, action: Action) -> Request {
    let selection = Selection { issued_by: Some(name.into()), ..Default::default() };
    Request::Restrict(Restrict { selection, ..rig.restriction(action, Vec::new()) })
}

#[test]
fn issued_by_holds_what_the_key_has_opened() {
    for action in [Action::Revoke, Action::Suspend] {
        let mut rig = network();
        let (lee, admin) = (add_operator(&mut rig, "lee", Role::Issuer, DAY_MS), rig.operator);
        rig.ask_as(lee, Request::AddDevices(device_rows("m", &["rogue"]))).unwrap();
        rig.grant(&[("ana", "rogue")]);
        rig.ask_as(lee, Request::AddGrants(grant_rows(&[("ana", "hal")]))).unwrap();
        let request = issued_by(&mut rig, "lee", action);
        keep_in_blackout(&mut rig, admin, &request);
        assert_eq!(stopped_in_first_lease(&mut rig), ["ana:hal", "ana:rogue"]);
        let repeat = issued_by(&mut rig, "lee", action);
        rig.ask(repeat).unwrap();
        assert_eq!(stopped(&mut rig), ["ana:hal", "ana:rogue"]);
        assert_eq!(held_up(&mut rig), [], "{action:?}");
    }
}

#[test]
fn issued_by_suspends_all_of_a_thousand_that_a_given_up_request_named() {
    let mut rig = network();
    let (thief, admin) = (add_operator(&mut rig, "ada", Role::Admin, DAY_MS), rig.operator);
    let names = Vec::from_iter((0..1_000).map(|it| format!("stolen-phone-{it:04}")));
    rig.add_devices("crowd", &names);
    let request = restriction(&mut rig, Action::Revoke, &Vec::from_iter(names.iter().map(|it| device(it))));
    keep_in_blackout(&mut rig, admin, &request);
    stopped_in_first_lease(&mut rig);
    give_up_all(&mut rig, thief).unwrap();
    let undoing = issued_by(&mut rig, "ada", Action::Suspend);
    rig.ask(undoing).unwrap();
    rig.run(seconds(12));
    assert_eq!(ask!(rig, Request::ShowMission { name: "crowd".into() } => Mission).suspended, 1_000);
}

#[test]
fn only_its_own_key_or_an_admin_gives_a_request_up() {
    let mut rig = network();
    let [kim, lee] = ["kim", "lee"].map(|name| add_operator(&mut rig, name, Role::Revoker, DAY_MS));
    let request = revocation_of(&mut rig, "ben");
    let nonce = keep_in_blackout(&mut rig, kim, &request);
    stopped_in_first_lease(&mut rig);
    assert_eq!(give_up_all(&mut rig, lee).unwrap_err().kind, ErrorKind::Forbidden);
    rig.ask_as(lee, Request::NoteServed { nonce }).unwrap();
    assert_eq!(stopped(&mut rig), BENS);
    give_up_all(&mut rig, kim).unwrap();
    assert_eq!(stopped(&mut rig), NONE);
}

#[test]
fn giving_a_request_up_lifts_no_other_suspension() {
    let mut rig = network();
    let (request, admin) =
        (restriction(&mut rig, Action::Revoke, &[device("ben"), device("hal")]), rig.operator);
    rig.keep(admin, &request);
    let suspension = restriction(&mut rig, Action::Suspend, &[device("ben")]);
    rig.ask(suspension).unwrap();
    give_up_all(&mut rig, admin).unwrap();
    assert_eq!(stopped(&mut rig), BENS);
}

/// These relays lose their links and their leases, while the leader's reign goes on.
fn cut_off(rig: &mut Rig, relays: &[usize]) {
    silence(rig, relays);
    rig.run(seconds(11));
    for relay in relays {
        (rig.relays[*relay].lease_link, rig.relays[*relay].leased_at) = (None, None);
    }
}

#[test]
fn a_relay_that_was_cut_off_gets_no_lease_before_the_request_that_it_keeps_holds_the_mail() {
    let mut rig = network();
    cut_off(&mut rig, &[2]);
    let request = revocation_of(&mut rig, "ben");
    let (_, paper) = rig.sign(rig.operator, &request);
    rig.leave_with_relay(2, paper);
    silence(&mut rig, &[]);
    let deadline = rig.now + seconds(1);
    while rig.relays[2].leased_at.is_none() {
        assert!(rig.now < deadline);
        rig.step();
    }
    let gate = gate_of(&rig, 2);
    assert_eq!(stopped_by(&mut rig, &gate), BENS);
}

#[test]
fn a_leader_that_has_lost_every_relay_hears_the_last_of_them_before_its_next_lease() {
    for name in ["ben", "nosuch"] {
        let mut rig = network();
        cut_off(&mut rig, &[0, 1, 2]);
        let request = revocation_of(&mut rig, name);
        let (_, paper) = rig.sign(rig.operator, &request);
        rig.leave_with_relay(2, paper);
        silence(&mut rig, &[2]);
        rig.run(seconds(2));
        match name {
            "ben" => assert_eq!(stopped_in_first_lease(&mut rig), BENS),
            _ => assert_closed(&mut rig, "restriction_held_up"),
        }
    }
}

#[test]
fn relays_that_come_back_wait_only_so_long_for_one_that_stays_away_or_withholds_a_request() {
    for (away, withholds, wait) in [(&[][..], false, 1), (&[2], false, 4), (&[], true, 21)] {
        let mut rig = network();
        cut_off(&mut rig, &[0, 1, 2]);
        if withholds {
            let request = revocation_of(&mut rig, "ben");
            let (_, paper) = rig.sign(rig.operator, &request);
            rig.leave_with_relay(2, paper);
            rig.relays[2].withholds_requests = true;
        }
        silence(&mut rig, away);
        rig.run(seconds(wait));
        assert!(rig.relays[..2].iter().all(|it| it.leased_at.is_some()), "{away:?} {withholds}");
    }
}

#[test]
fn a_sync_that_would_be_refused_still_holds_those_who_have_surely_left() {
    let mut rig = network();
    let (Request::SyncRoster(mut sync), admin) = (roster(&["ana", "ben", "hal", "ida"]), rig.operator) else {
        unreachable!()
    };
    sync.rows[0].device.zone = "no such zone".into();
    sync.rows[1].device = DeviceRow { name: "ben".into(), has_left: true, ..Default::default() };
    keep_in_blackout(&mut rig, admin, &Request::SyncRoster(sync.clone()));
    // That `cy` has no row says nothing.
    assert_eq!(stopped_in_first_lease(&mut rig), BENS);
    assert_eq!(rig.ask(Request::SyncRoster(sync.clone())).unwrap_err().kind, ErrorKind::BadInput);
    rig.ask(Request::HoldLeavers(RefusedRoster { rows: sync.rows, ..Default::default() })).unwrap();
    assert_eq!((stopped(&mut rig), held_up(&mut rig)), (BENS.map(String::from).into(), Vec::new()));
}

#[test]
fn a_whole_roster_that_lacks_only_the_word_on_a_new_mission_holds_its_leavers() {
    let mut rig = network();
    let (Request::SyncRoster(mut sync), admin) = (roster(&["ana", "cy", "hal", "ida", "new"]), rig.operator)
    else {
        unreachable!()
    };
    (sync.rows[4].device.mission, sync.meant_missions) = ("#NV".into(), Some(Vec::new()));
    keep_in_blackout(&mut rig, admin, &Request::SyncRoster(sync.clone()));
    assert_eq!(stopped_in_first_lease(&mut rig), BENS);
    assert_eq!(rig.ask(Request::SyncRoster(sync)).unwrap_err().kind, ErrorKind::Refused);
}

#[test]
fn a_new_phone_at_the_other_end_lifts_no_hold() {
    for request in [(|_| leaving("ben")) as fn(&mut Rig) -> _, |rig| {
        restriction(rig, Action::Revoke, &[edge("ana", "ben")])
    }] {
        let mut rig = network();
        let (request, admin) = (request(&mut rig), rig.operator);
        keep_in_blackout(&mut rig, admin, &request);
        assert!(stopped_in_first_lease(&mut rig).contains(&"ana:ben".into()));
        let replace = replacement(&mut rig, "ana", true);
        rig.ask(replace).unwrap();
        rig.run(seconds(12));
        let ends = ["ana", "ben"].map(|it| rig.show(it).device.id.to_bytes());
        let mut valid = rig.relays[0].grants.values().filter(|(_, it)| it.not_after > rig.true_time().0);
        let is_granted = valid.any(|(_, it)| it.sender == ends[0] && it.recipient == ends[1]);
        assert!(!is_granted || stopped(&mut rig).contains(&"ana:ben".into()), "{}", request.words());
        assert_eq!(held_up(&mut rig).len(), 1, "{}", request.words());
    }
}

#[test]
fn a_leaver_gets_no_order_from_a_member_who_joins_while_her_leaving_is_held_up() {
    let mut rig = network();
    let set = SetMissions { missions: vec!["m".into()], talk: Some(Talk::All), ..Default::default() };
    rig.ask(Request::SetMissions(set)).unwrap();
    let admin = rig.operator;
    keep_in_blackout(&mut rig, admin, &leaving("ben"));
    stopped_in_first_lease(&mut rig);
    rig.add_devices("m", &["dan"]);
    assert_eq!(stopped(&mut rig), ["ana:ben", "ben:ana", "ben:cy", "ben:dan", "cy:ben", "dan:ben"]);
}

/// restore-999. Hal has had an explicit grant to Ben since long before he joins.
#[test]
fn no_relay_hears_of_a_new_members_edge_to_the_leaver_before_its_hold() {
    let mut rig = network();
    rig.grant(&[("hal", "ben")]);
    let set = SetMissions { missions: vec!["m".into()], talk: Some(Talk::All), ..Default::default() };
    rig.ask(Request::SetMissions(set)).unwrap();
    rig.run(seconds(10));
    let admin = rig.operator;
    keep_in_blackout(&mut rig, admin, &leaving("ben"));
    stopped_in_first_lease(&mut rig);
    rig.run(seconds(10));
    let devices = ask!(rig, Request::ListDevices(DeviceQuery::default()) => Devices).items;
    let ben = devices.iter().find(|it| it.name == "ben").unwrap().id;
    rig.relays.iter_mut().for_each(|relay| relay.editions.clear());

    rig.add_devices("m", &["dan"]);
    let joining = ChangeMembers { names: vec!["hal".into()], join: Some("m".into()), ..Default::default() };
    rig.ask(Request::ChangeMembers(joining)).unwrap();
    let stopped = stopped(&mut rig);
    assert!(["dan:ben", "hal:ben"].iter().all(|it| stopped.contains(&it.to_string())), "{stopped:?}");
    for relay in &rig.relays {
        let to_ben = Vec::from_iter(relay.editions.iter().filter(|(it, _)| terms_of(it).recipient == ben));
        let is_held = |(grant, known): &&(pb::Grant, usize)| {
            gate_with(&relay.revocations[..*known]).admit(&terms_of(grant)).is_err()
        };
        assert!(to_ben.len() >= 2 && to_ben.iter().all(is_held));
    }
}
