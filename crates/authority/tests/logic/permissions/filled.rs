//! Missions that keep themselves filled, and whose leads announce.

use postern_wire::PublicKey;

use super::*;
use crate::requests::device;

fn fill(members: &str) -> SetMissions {
    SetMissions { members: Some(members.parse().unwrap()), ..rule("everyone", Talk::Announce) }
}

const ROSTER: [(&str, &str, bool); 4] =
    [("desk", "staff", false), ("hq", "ridge", false), ("ben", "ridge", false), ("ana", "ridge", false)];

/// `desk` leads `everyone`.
fn fleet() -> Rig {
    let mut rig = ridge();
    rig.add_devices("staff", &["desk"]);
    rig.set(fill("all"));
    rig.obey(regroup("desk", None, Some(("everyone", true))));
    rig
}

fn to_zone(name: &str, zone: &str) -> Request {
    let mut add = device_rows("ridge", &[name]);
    add.rows[0].zone = zone.into();
    Request::AddDevices(add)
}

impl Rig {
    fn has_grant(&mut self, from: &str, to: &str) -> bool {
        self.explain(from, to).grant.is_some()
    }

    /// How many missions' orders the relays take on the edge.
    fn tags(&mut self, from: &str, to: &str) -> usize {
        let grant = self.explain(from, to).grant.unwrap().id;
        MissionTag::list(self.relays[0].grants[&grant].1.missions()).count()
    }

    fn move_to_zone(&mut self, name: &str, zone: &str) {
        self.obey(to_zone(name, zone));
    }

    fn key_of(&mut self, mission: &str) -> PublicKey {
        let (name, key, missions) = (format!("of {mission}"), self.new_key(), vec![mission.into()]);
        self.obey(Request::AddOperator(AddOperator {
            name,
            key,
            role: Role::Admin,
            valid_ms: DAY_MS,
            missions,
        }));
        key
    }

    fn size_of_everyone(&mut self) -> usize {
        ask!(self, Request::ShowMission { name: "everyone".into() } => Mission).devices
    }
}

#[test]
fn its_leads_reach_every_device_at_once_and_nobody_writes_back_or_gives_its_orders() {
    let mut rig = fleet();
    rig.grant(&[("ana", "ben")]);
    rig.add_devices("harbour", &["xia"]);
    assert_eq!((rig.tags("desk", "xia"), rig.tags("ana", "ben"), rig.size_of_everyone()), (2, 1, 5));
    assert!(rig.is_open("desk", "ana") && !rig.has_grant("ana", "desk") && !rig.has_grant("ben", "ana"));

    rig.ask(regroup("ana", None, Some(("everyone", true)))).unwrap();
    assert_eq!((rig.tags("ana", "ben"), rig.tags("ana", "xia")), (2, 2));
    rig.obey(regroup("ana", None, Some(("everyone", false))));
    assert!(rig.tags("ana", "ben") == 1 && !rig.is_open("ana", "xia") && rig.is_open("desk", "ana"));
}

#[test]
fn an_ordinary_mission_can_announce_too() {
    let mut rig = ridge();
    rig.obey(regroup("hq", None, Some(("ridge", true))));
    rig.set(rule("ridge", Talk::Leads));
    rig.set(rule("ridge", Talk::Announce));
    assert!(rig.is_open("hq", "ana") && !rig.is_open("ana", "hq"));
}

#[test]
fn a_lead_of_very_many_missions_reaches_everyone() {
    let mut rig = fleet();
    let missions = Vec::from_iter((0..70).map(|it| format!("m{it}")));
    let rows =
        missions.iter().map(|it| ("desk", &**it, true)).chain(ROSTER).chain([("xia", "harbour", false)]);
    rig.obey(roster(&Vec::from_iter(rows)));
    assert!(rig.is_open("desk", "ana") && rig.is_open("desk", "xia") && !rig.has_grant("xia", "desk"));
}

#[test]
fn a_zones_mission_follows_the_devices_zones_and_outlasts_a_restore() {
    let mut rig = fleet();
    let [here, there] = [0, 1].map(|it| rig.status().relays[it].zone.clone());
    rig.move_to_zone("ana", &here);
    rig.move_to_zone("ben", &there);
    let backup = rig.backup();
    rig.set(fill(&format!("zone:{}", here.to_uppercase())));
    assert!(rig.is_open("desk", "ana") && !rig.is_open("desk", "ben"));
    rig.move_to_zone("ana", &there);
    rig.move_to_zone("ben", &here);
    for (backup, joiner) in [(rig.backup(), "cy"), (backup, "dee")] {
        assert!(!rig.is_open("desk", "ana") && rig.is_open("desk", "ben"));
        rig.take_over(Some(&backup));
        rig.await_ready();
        rig.move_to_zone(joiner, &there);
        assert!(!rig.has_grant("desk", joiner) && !rig.is_open("desk", "ana"));
        rig.move_to_zone(joiner, &here);
        assert!(rig.is_open("desk", joiner));
    }
}

#[test]
fn a_leaver_is_out_with_her_leaving_and_back_with_her_return() {
    let mut rig = fleet();
    let order = rig.mail("desk", "ana");
    for leaving in [roster(&ROSTER[..3]), regroup("ana", Some("ridge"), None)] {
        let before = rig.status().revocation;
        rig.obey(leaving);
        assert_eq!(
            (rig.hands_over(order), rig.status().revocation, rig.size_of_everyone()),
            (false, before + 1, 3)
        );
        rig.set(fill("all"));
        assert!(!rig.hands_over(order));
        rig.obey(roster(&ROSTER));
        assert!(rig.hands_over(order) && rig.tags("desk", "ana") == 2);
    }
}

#[test]
fn one_who_is_taken_out_by_name_stays_out_until_she_is_named_again() {
    let mut rig = fleet();
    rig.obey(regroup("ana", Some("everyone"), None));
    rig.obey(roster(&ROSTER[..3]));
    rig.obey(roster(&ROSTER));
    assert!(!rig.is_open("desk", "ana"));
    rig.obey(regroup("ana", None, Some(("everyone", false))));
    assert!(rig.is_open("desk", "ana"));
}

#[test]
fn a_sync_keeps_its_leads_while_it_lists_them() {
    let mut rig = fleet();
    rig.obey(roster(&[&[("desk", "harbour", false)], &ROSTER[1..]].concat()));
    assert!(rig.is_open("desk", "ana"));
    rig.obey(roster(&ROSTER[1..]));
    assert!(!rig.is_open("desk", "ana") && rig.show("desk").device.missions.is_empty());
    rig.obey(roster(&ROSTER));
    assert!(rig.is_open("desk", "ana") && rig.tags("desk", "ana") == 2);
}

#[test]
fn a_leads_new_phone_reaches_those_who_came_meanwhile() {
    let mut rig = fleet();
    rig.revoke(device("desk"));
    rig.add_devices("harbour", &["xia"]);
    let replacement = rig.replacement("desk", false);
    rig.obey(replacement);
    assert!(rig.is_open("desk", "ana") && rig.is_open("desk", "xia"));
}

#[test]
fn its_edges_count_for_no_guard_of_a_roster() {
    let mut rig = fleet();
    let Request::SyncRoster(sync) = roster(&ROSTER[..3]) else { panic!() };
    rig.obey(Request::SyncRoster(SyncRoster { ended_max: Some(0), ..sync }));
    assert!(!rig.is_open("desk", "ana"));
}

#[test]
fn it_keeps_no_explicit_grant_renewable_and_stops_no_renewal() {
    let mut rig = fleet();
    for lead in ["ana", "ben"] {
        rig.obey(regroup(lead, None, Some(("everyone", true))));
    }
    rig.obey(Request::AddGrants(rows_for(&[("ana", "ben"), ("hq", "desk")], DAY_MS)));
    rig.obey(regroup("ana", Some("ridge"), Some(("harbour", false))));
    rig.obey(regroup("hq", Some("everyone"), None));
    let renewed = ask!(rig, renewal() => GrantsRenewed);
    assert_eq!((renewed.renewed, renewed.parted), (1, 1));
    assert!(rig.explain("hq", "desk").grant.unwrap().expires_at > rig.true_time() + seconds(200_000));
}

#[test]
fn a_missions_key_still_stops_its_own_phones_and_gets_no_hold_of_the_fleet() {
    let mut rig = fleet();
    let [rita, other] = ["ridge", "everyone"].map(|it| rig.key_of(it));
    rig.obey(regroup("hq", None, Some(("everyone", true))));
    rig.obey(regroup("desk", Some("everyone"), None));
    let refused = [
        (rita, rig.replacement("hq", false)),
        (rita, Request::SetMissions(SetMissions { missions: vec!["ridge".into()], ..fill("all") })),
        (rita, regroup("ana", None, Some(("everyone", true)))),
        (other, regroup("ana", None, Some(("everyone", true)))),
        (other, Request::Restrict(rig.restriction(Action::Suspend, vec![device("hq")]))),
    ];
    for (key, request) in refused {
        assert_eq!(rig.ask_as(key, request).unwrap_err().kind, ErrorKind::Forbidden);
    }
    let theft = Request::Restrict(rig.restriction(Action::Revoke, vec![device("ana"), device("hq")]));
    for request in [rig.replacement("ben", false), theft] {
        rig.ask_as(rita, request).unwrap();
    }
}

#[test]
fn nothing_revokes_or_connects_the_whole_fleet_by_its_name() {
    let mut rig = fleet();
    for action in [Action::Revoke, Action::Suspend] {
        let all = rig.restriction(action, vec![Target::Mission { line: 0, name: "Everyone".into() }]);
        let refusal = rig.ask(Request::Restrict(Restrict { skip_unknown: true, ..all })).unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Refused);
    }
    for set in [rule("everyone", Talk::All), fill("zone:nowhere"), SetMissions { talk: None, ..fill("all") }]
    {
        assert_eq!(rig.ask(Request::SetMissions(set)).unwrap_err().kind, ErrorKind::BadInput);
    }
    rig.set(fill("named"));
    assert!(!rig.is_open("desk", "ana") && rig.size_of_everyone() == 1);
}

#[test]
fn devices_that_are_added_to_it_share_no_partition_for_that() {
    let mut rig = fleet();
    rig.add_devices("everyone", &["one", "two"]);
    assert_ne!(rig.show("one").device.partition, rig.show("two").device.partition);
}

#[test]
fn a_leaving_that_loses_its_leader_is_still_counted_whole() {
    let (mut rig, mut plan, mut leaving) =
        (fleet(), Plan::default(), regroup("desk", Some("everyone"), None));
    leaving.ask_for_plan();
    let link = rig.send(rig.operator, leaving.clone());
    while rig.authority.metrics(rig.now).revocation == 0 {
        rig.step();
    }
    let Ok(Step::Part(told)) = Exchange::default().take(&rig.wires.frames[&link][0]) else {
        panic!("no plan")
    };
    plan.hear(told);
    rig.elect();
    let Response::MembersChanged(whole) = plan.complete(rig.ask(leaving).unwrap()) else { panic!() };
    assert_eq!((whole.left, whole.edges.ended), (1, 3));
}

#[test]
fn only_a_key_that_may_take_a_device_out_of_a_zones_mission_moves_it_out_of_the_zone() {
    let mut rig = fleet();
    rig.set(fill("zone:north"));
    let (name, key, missions) = ("ivy".into(), rig.new_key(), Vec::new());
    rig.obey(Request::AddOperator(AddOperator { name, key, role: Role::Issuer, valid_ms: DAY_MS, missions }));
    for key in [key, rig.key_of("ridge")] {
        assert_eq!(rig.ask_as(key, to_zone("ana", "south")).unwrap_err().kind, ErrorKind::Forbidden);
        rig.move_to_zone("ben", "south");
        rig.ask_as(key, to_zone("ben", "west")).unwrap();
    }
    assert!(rig.is_open("desk", "ana"));
}

#[test]
fn an_import_of_a_new_zone_waits_out_a_silent_relay_and_so_does_its_repeat() {
    let mut rig = fleet();
    rig.set(fill("zone:north"));
    rig.grant(&[("desk", "ana")]);
    rig.relays[0].silent = true;
    rig.send(rig.operator, to_zone("ana", "south"));
    rig.run(seconds(1));
    rig.ask(to_zone("ana", "south")).unwrap();
    assert_eq!(rig.status().revocation_committed, 1);
}

#[test]
fn a_roster_in_parts_stops_the_orders_of_those_who_change_zones_and_no_others() {
    let mut rig = fleet();
    rig.set(fill("zone:north"));
    let names = Vec::from_iter((0..150).map(|it| format!("unit {it}")));
    rig.add_devices("dam", &names);
    rig.set(rule("dam", Talk::All));
    rig.grant(&[("desk", "unit 1"), ("desk", "unit 149")]);
    let orders = [0, 1, 148, 149].map(|it| rig.admitted_order("desk", &names[it], "everyone"));
    let rows = Vec::from_iter(names.iter().map(|it| (&**it, "harbour", false)).chain(ROSTER));
    let Request::SyncRoster(mut sync) = roster(&rows) else { panic!() };
    sync.rows[..150].iter_mut().skip(1).step_by(2).for_each(|it| it.device.zone = "south".into());
    rig.obey(Request::SyncRoster(sync));
    assert_eq!(orders.map(|it| rig.hands_over(it)), [true, false, true, false]);

    let (relay, tag) = (&rig.relays[0], orders[0].mission.unwrap());
    let measures = (1..=relay.revocations.len()).flat_map(|it| relay.revocation(it).measures);
    let named: usize = measures.filter(|it| it.mission == tag.0[..]).map(|it| it.subjects.len() / 16).sum();
    assert!(relay.revocations.len() > 2 && named == 75, "{named}");
}

#[test]
fn a_dropout_stays_out_after_a_restore_that_has_lost_her_zone_until_a_roster_states_it() {
    let mut rig = fleet();
    rig.set(fill("zone:north"));
    rig.grant(&[("desk", "ana")]);
    let (order, backup) = (rig.admitted_order("desk", "ana", "everyone"), rig.backup());
    let cards = Vec::from_iter(rig.relays.iter().map(|it| it.cards.clone()));
    rig.move_to_zone("ana", "south");
    rig.relays.iter_mut().zip(cards).for_each(|(relay, cards)| relay.cards = cards);
    rig.take_over(Some(&backup));
    rig.await_ready();
    rig.obey(regroup("ana", None, Some(("harbour", false))));
    assert!(rig.show("ana").device.zone == "north" && !rig.hands_over(order));
    rig.obey(roster(&ROSTER));
    assert!(rig.hands_over(order));
}

#[test]
fn a_sync_takes_out_a_lead_whom_an_import_has_appointed() {
    let mut rig = fleet();
    rig.add_devices("everyone", &["xia"]);
    let Request::ChangeMembers(join) = regroup("xia", None, Some(("everyone", true))) else { panic!() };
    rig.obey(Request::ChangeMembers(ChangeMembers { is_from_import: true, ..join }));
    rig.run(seconds(1));
    assert!(rig.is_open("xia", "ana"));
    rig.obey(roster(&[&ROSTER[..], &[("xia", "harbour", false)]].concat()));
    assert!(!rig.is_open("xia", "ana") && rig.is_open("desk", "xia"));
}

/// The same, and its members write to `desk`.
fn reporting_fleet() -> Rig {
    let mut rig = fleet();
    rig.set(rule("everyone", Talk::Leads));
    rig
}

#[test]
fn one_rule_lets_every_device_write_to_its_leads_and_to_nobody_else() {
    let mut rig = reporting_fleet();
    rig.add_devices("harbour", &["xia"]);
    assert!(rig.is_open("xia", "desk") && rig.is_open("ana", "desk") && !rig.has_grant("ana", "ben"));
    assert_eq!((rig.tags("desk", "xia"), rig.tags("xia", "desk")), (2, 1), "only a lead gives its orders");
    let report = rig.mail("ana", "desk");
    rig.set(rule("everyone", Talk::Announce));
    assert!(!rig.hands_over(report) && rig.is_open("desk", "ana"));
    rig.set(rule("everyone", Talk::Leads));
    assert!(rig.hands_over(report));
    let all = rig.ask(Request::SetMissions(rule("everyone", Talk::All)));
    assert_eq!(all.unwrap_err().kind, ErrorKind::BadInput);
}

#[test]
fn the_last_reports_of_one_who_has_dropped_out_can_be_released_while_the_lead_could_have_had_them() {
    let leavings =
        [roster(&ROSTER[..3]), regroup("ana", Some("ridge"), None), regroup("ana", Some("everyone"), None)];
    let endings = [
        Request::SetMissions(rule("everyone", Talk::Announce)),
        regroup("desk", None, Some(("everyone", false))),
        regroup("desk", Some("everyone"), None),
    ];
    for (leaving, ending) in leavings.iter().flat_map(|it| endings.iter().map(move |ending| (it, ending))) {
        let mut rig = reporting_fleet();
        let [report, order] = [("ana", "desk"), ("desk", "ana")].map(|(from, to)| rig.mail(from, to));
        rig.obey(leaving.clone());
        assert!(!rig.hands_over(report));
        rig.release("ana");
        assert!(rig.hands_over(report) && !rig.hands_over(order) && !rig.is_open("ana", "desk"));
        rig.obey(ending.clone());
        assert!(!rig.hands_over(report), "{leaving:?}, then {ending:?}");
    }
}

#[test]
fn a_missions_key_can_replace_and_revoke_its_phones_though_they_write_to_the_desk() {
    let mut rig = reporting_fleet();
    let key = rig.key_of("ridge");
    let replacement = rig.replacement("ana", false);
    rig.ask_as(key, replacement).unwrap();
    assert!(rig.is_open("ana", "desk"));
    let (request, selection) =
        (RequestId([1; 16]), Selection { targets: vec![device("ben")], ..Default::default() });
    let revocation = Restrict { request, action: Action::Revoke, selection, ..Default::default() };
    rig.ask_as(key, Request::Restrict(revocation)).unwrap();

    rig.grant(&[("hq", "desk")]);
    let replacement = rig.replacement("hq", false);
    assert_eq!(rig.ask_as(key, replacement).unwrap_err().kind, ErrorKind::Forbidden);
}

#[test]
fn a_roster_counts_no_leavers_edge_to_the_desk_as_damage() {
    let mut rig = reporting_fleet();
    let Request::SyncRoster(sync) = roster(&ROSTER[..3]) else { unreachable!() };
    let done = ask!(rig, Request::SyncRoster(SyncRoster { ended_max: Some(0), ..sync }) => DevicesAdded);
    assert_eq!(done.members.edges.ended, 2);
}
