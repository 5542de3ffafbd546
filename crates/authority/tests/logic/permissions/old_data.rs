//! What release 0.5.0 did not note: who changed a zone or a fill, what an import gave, and an entry's missions.
//!
//! It wrote the sample. `hq` leads `alerts`, which takes in the north, and `wide`, both by name. One import put `max` in
//! `alerts`, and `lea` as a lead, and another had only `solo`. The key `kim` imported `ana` and `ben` into the north, and
//! gave `wide` all members. The first key then moved `ben` away and back, and said who talks in `wide`. Last, `harbour`
//! was suspended and resumed, with `cy` and `dee`.

use super::*;
use crate::samples::replay_on_genesis;

fn upgraded() -> Rig {
    let mut rig = Rig::without_relays(4);
    rig.add_relays(1);
    rig.await_ready();
    let (log, snapshot) =
        (include_str!("../../samples/log-v5-authors"), include_bytes!("../../samples/snapshot-v5-authors"));
    let replayed = replay_on_genesis(&mut rig, log, snapshot);
    rig.now = rig.now + seconds(40);
    rig.take_over(Some(&replayed));
    rig.await_ready();
    rig.run(seconds(2));
    rig
}

/// Whether it is suspended, if the device is in the mission.
fn place(rig: &mut Rig, name: &str, mission: &str) -> Option<bool> {
    rig.show(name).device.missions.into_iter().find(|it| it.mission == mission).map(|it| it.suspended)
}

/// Lists everyone in `ridge` alone, and in the south.
fn sync(rig: &mut Rig, more: &[&str]) -> MembersChanged {
    let names = ["hq", "ana", "ben", "lea", "max", "solo", "cy", "dee"].iter().chain(more);
    let mut request = roster(&Vec::from_iter(names.map(|it| (*it, "ridge", false))));
    let Request::SyncRoster(sync) = &mut request else { unreachable!() };
    sync.rows.iter_mut().for_each(|it| it.device.zone = "south".into());
    let Response::DevicesAdded(done) = rig.obey(request) else { panic!() };
    done.members
}

#[test]
fn issued_by_finds_a_zone_that_the_key_gave() {
    for (action, due) in [(Action::Revoke, None), (Action::Suspend, Some(true))] {
        let mut rig = upgraded();
        let orders = ["ana", "ben"].map(|it| rig.admitted_order("hq", it, "alerts"));
        let Ok(Response::Restricted(hit)) = rig.select_key(action) else { panic!() };
        assert_eq!(["ana", "ben"].map(|it| place(&mut rig, it, "alerts")), [due, Some(false)], "permit-530");
        assert_eq!((orders.map(|it| rig.hands_over(it)), hit.not_undone), ([false, true], Vec::new()));
        if action == Action::Suspend {
            rig.select_key(Action::Resume).unwrap();
            assert!(rig.hands_over(orders[0]));
        }
    }
}

#[test]
fn issued_by_finds_a_fill_behind_another_keys_rule() {
    let mut rig = upgraded();
    let order = rig.admitted_order("hq", "cy", "wide");
    _ = rig.select_key(Action::Revoke);
    rig.set(rule("wide", Talk::Announce));
    assert!(!rig.hands_over(order), "permit-530");
}

/// As by release 0.5.0, whose relays have no card for the author of a zone.
fn restored_before_upgrade() -> Rig {
    let mut rig = upgraded();
    for relay in 0..rig.relays.len() {
        let mut cards = std::mem::take(&mut rig.relays[relay].cards);
        cards.retain(|id, (_, card)| match rig.dossier_on(*id, card).kind {
            Some(pb::dossier::Kind::Author(it)) => !matches!(it.of, Some(pb::author_dossier::Of::Zone(_))),
            _ => true,
        });
        rig.relays[relay].cards = cards;
    }
    rig.take_over(None);
    rig.run(seconds(15));
    rig.await_ready();
    rig
}

#[test]
fn issued_by_holds_zones_whose_authors_a_restore_has_lost_until_a_roster_states_them() {
    for action in [Action::Revoke, Action::Suspend] {
        let mut rig = restored_before_upgrade();
        let orders = ["ana", "ben"].map(|it| rig.admitted_order("hq", it, "alerts"));
        rig.select_key(action).unwrap();
        assert_eq!(orders.map(|it| rig.hands_over(it)), [false; 2], "permit-753");
        assert!(rig.problem("mail_held").unwrap().contains("ana in alerts"));

        let names = ["hq", "ana", "ben", "lea", "max", "cy", "dee"];
        let mut request = roster(&names.map(|it| (it, "ridge", false)));
        let Request::SyncRoster(sync) = &mut request else { unreachable!() };
        for RosterRow { device, .. } in &mut sync.rows {
            device.zone = if device.name == "ben" { "north" } else { "south" }.into();
        }
        rig.obey(request);
        assert_eq!(orders.map(|it| rig.hands_over(it)), [false, true]);
        assert_eq!(rig.problem("mail_held"), None);
    }
}

#[test]
fn zones_that_either_of_two_keys_may_have_given_are_held_until_both_are_resumed() {
    for resumes_kim_first in [true, false] {
        let mut rig = restored_before_upgrade();
        let order = rig.admitted_order("hq", "ana", "alerts");
        let Ok(Response::Operator(own)) = rig.ask(Request::WhoAmI) else { panic!() };
        let mut keys = ["kim".into(), own.name];
        keys.rotate_left(usize::from(!resumes_kim_first));
        let mut turn = |action, key: &String| {
            let mut restrict = rig.restriction(action, Vec::new());
            restrict.selection.issued_by = Some(key.clone());
            rig.obey(Request::Restrict(restrict));
            (rig.hands_over(order), rig.problem("mail_held").is_some())
        };
        let after =
            [Action::Suspend, Action::Resume].map(|action| keys.each_ref().map(|it| turn(action, it)));
        assert_eq!(after, [[(false, true); 2], [(false, true), (true, false)]], "permit-992");
    }
}

#[test]
fn resuming_the_key_frees_the_zones_that_may_be_its_own() {
    let mut rig = restored_before_upgrade();
    let order = rig.admitted_order("hq", "ana", "alerts");
    rig.select_key(Action::Suspend).unwrap();
    assert!(!rig.hands_over(order), "permit-753");
    rig.select_key(Action::Resume).unwrap();
    assert!(rig.hands_over(order));
}

#[test]
fn issued_by_names_an_import_whose_zones_a_restore_has_made_untraceable() {
    let mut rig = restored_before_upgrade();
    let Ok(Response::Restricted(hit)) = rig.select_key(Action::Revoke) else { panic!() };
    assert!(hit.not_undone.iter().any(|it| it.contains("ana, ben")), "permit-530: {hit:?}");
}

#[test]
fn issued_by_finds_an_old_imports_zone_after_a_restore() {
    for (action, due) in [(Action::Revoke, None), (Action::Suspend, Some(true))] {
        let mut rig = upgraded();
        rig.take_over(None);
        rig.run(seconds(15));
        rig.await_ready();
        rig.select_key(action).unwrap();
        assert_eq!(["ana", "ben"].map(|it| place(&mut rig, it, "alerts")), [due, Some(false)], "permit-672");
    }
}

#[test]
fn a_sync_holds_what_an_import_of_one_row_may_have_given_until_that_is_settled() {
    let listing = || {
        let others = ["hq", "ana", "ben", "lea", "max", "solo", "cy", "dee"].map(|it| (it, "ridge", false));
        roster(&[&others[..], &[("solo", "alerts", false)]].concat())
    };
    let (joining, leaving) =
        (regroup("solo", None, Some(("alerts", false))), regroup("solo", Some("alerts"), None));
    for (settlement, stays) in [(joining, true), (listing(), true), (leaving, false)] {
        let mut rig = upgraded();
        let order = rig.admitted_order("hq", "solo", "alerts");
        for _ in 0..2 {
            sync(&mut rig, &[]);
            assert!(!rig.hands_over(order), "permit-675");
            assert!(rig.problem("mail_held").unwrap().contains("solo in alerts"));
            rig.take_over(None);
            rig.run(seconds(15));
            rig.await_ready();
        }
        rig.obey(settlement);
        assert_eq!((rig.hands_over(order), rig.problem("mail_held")), (stays, None));
    }
}

#[test]
fn a_sync_ends_an_imports_lead_and_keeps_one_by_name() {
    let mut rig = upgraded();
    sync(&mut rig, &[]);
    let found = ["lea", "max", "hq"].map(|it| place(&mut rig, it, "alerts").is_some());
    assert_eq!(found, [false, false, true], "permit-531");
}

#[test]
fn a_joining_by_name_keeps_an_imports_lead() {
    let mut rig = upgraded();
    rig.obey(regroup("lea", None, Some(("alerts", true))));
    sync(&mut rig, &[]);
    assert!(rig.show("lea").device.missions.iter().any(|it| it.mission == "alerts" && it.leads));
}

#[test]
fn a_sync_names_what_an_import_of_one_row_may_have_given_until_that_is_confirmed() {
    let mut rig = upgraded();
    rig.obey(Request::AddDevices(AddDevices { corrects_nothing: true, ..device_rows("alerts", &["new"]) }));
    assert_eq!(sync(&mut rig, &["new"]).kept_in_doubt, ["solo in alerts"], "permit-531");
    rig.obey(regroup("solo", None, Some(("alerts", false))));
    assert!(sync(&mut rig, &["new"]).kept_in_doubt.is_empty());
    assert_eq!(["solo", "new"].map(|it| place(&mut rig, it, "alerts")), [Some(false); 2]);
}

#[test]
fn an_old_command_appoints_nobody_since_it_does_not_say_whether_an_import_does() {
    let old = br#"{"change_members":{"names":["max"],"join":"alerts","leads":true}}"#;
    let mut rig = upgraded();
    assert!(rig.ask(Request::decode(old).unwrap()).unwrap_err().message.contains("update it"), "permit-531");
    rig.obey(Request::decode(&regroup("max", None, Some(("alerts", true))).into_frames()[0]).unwrap());
    sync(&mut rig, &[]);
    assert!(place(&mut rig, "max", "alerts").is_some());
}

#[test]
fn an_old_entry_is_not_given_its_devices_later_missions_as_its_own() {
    let mut rig = upgraded();
    let suspension = |rig: &mut Rig| {
        let query = AuditQuery { search: Some("suspend harbour".into()), ..Default::default() };
        Vec::from_iter(ask!(rig, Request::Audit(query) => Audit).items.into_iter().map(|it| it.entry.subject))
    };
    assert!(suspension(&mut rig)[0].ends_with(" (in harbour)"));
    for name in ["cy", "dee"] {
        rig.obey(regroup(name, Some("harbour"), Some(("ridge", false))));
    }
    let found = suspension(&mut rig);
    assert!(
        found.iter().any(|it| it.ends_with(" (then or since in harbour, ridge)")),
        "permit-217: {found:?}"
    );
}
