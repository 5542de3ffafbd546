//! A change to a hub's edges is done in parts, and whatever comes between two of them stands.

use postern_wire::LinkId;
use postern_wire::pb::MeasureKind;

use super::huge_rule::count;
use super::jobs::finish;
use super::*;
use crate::requests::device;

const PHONES: usize = 60;
const EDGES_AN_ENTRY: usize = 16;

fn phones() -> Vec<String> {
    (0..PHONES).map(|at| format!("d{at}")).collect()
}

/// `desk` leads `everyone`, to and from all the phones.
fn star() -> Rig {
    star_with_hubs_above(EDGES_AN_ENTRY)
}

fn star_with_hubs_above(edges: usize) -> Rig {
    let mut rig = Rig::without_relays(64);
    rig.make_hubs_above(edges);
    rig.add_relays(1);
    rig.await_ready();
    rig.add_devices("ridge", &phones());
    rig.add_devices("staff", &["desk"]);
    rig.set(SetMissions { members: Some(Fill::All), ..rule("everyone", Talk::Leads) });
    rig.obey(leading());
    rig
}

fn leading() -> Request {
    regroup("desk", None, Some(("everyone", true)))
}

fn leaving() -> Request {
    regroup("desk", Some("everyone"), None)
}

/// Returns once the first entry is applied.
fn begin(rig: &mut Rig, request: Request) -> LinkId {
    let link = rig.send(rig.operator, request);
    let deadline = rig.now + seconds(10);
    while !rig.authority.has_remainders() {
        assert!(rig.now < deadline, "it is not done in parts");
        rig.step();
    }
    link
}

/// From and to the desk's present phone.
fn open_edges(rig: &mut Rig) -> usize {
    let (relay, desk) = (
        rig.relays[0].clone(),
        ask!(rig, Request::preview_replacement("desk".into(), false) => Device).device.id,
    );
    let (gate, all) = (
        relay.gate(),
        relay.grants.iter().filter(|it| it.1.1.not_after > 0).map(|(id, (_, grant))| terms(*id, grant)),
    );
    all.filter(|it| [it.sender, it.recipient].contains(&desk) && gate.admit(it).is_ok()).count()
}

#[test]
fn no_revocation_names_more_edges_than_an_entry_may_and_a_theft_passes_them() {
    let narrowing = Request::SetMissions(rule("everyone", Talk::None));
    for ending in [leaving(), regroup("desk", None, Some(("everyone", false))), narrowing] {
        let mut rig = star();
        assert_eq!(open_edges(&mut rig), 2 * PHONES);
        let link = begin(&mut rig, ending);
        let theft = rig.revoke(device("d7"));
        rig.await_commit(theft);
        assert!(rig.authority.has_remainders(), "the theft waited for all the edges");
        finish(&mut rig, link);
        assert_eq!((open_edges(&mut rig), count(&rig, MeasureKind::HoldGrant)), (0, 2 * PHONES));
        let numbers = 1..=rig.status().revocation as usize;
        let largest = numbers
            .flat_map(|it| rig.relays[0].revocation(it).measures)
            .map(|it| it.subjects.len() / 16)
            .max();
        assert!(largest <= Some(EDGES_AN_ENTRY));
    }
}

#[test]
fn a_leaving_and_its_repeat_are_answered_only_once_every_edge_is_closed() {
    for loses_leader in [false, true] {
        let mut rig = star();
        let mut link = begin(&mut rig, leaving());
        if loses_leader {
            rig.elect();
            link = rig.send(rig.operator, leaving());
        }
        let Some(Step::Finished(Ok(_))) = rig.answer(link, seconds(60)) else { panic!("no answer") };
        let metrics = rig.authority.metrics(rig.now);
        assert_eq!(
            (metrics.revocation_committed, count(&rig, MeasureKind::HoldGrant)),
            (metrics.revocation, 2 * PHONES)
        );
    }
}

#[test]
fn the_next_leader_finishes_without_a_repeat_whatever_part_it_finds() {
    for steps in [0, 7, 40] {
        let mut rig = star();
        let replacement = rig.replacement("desk", false);
        for (request, open) in [(leaving(), 0), (leading(), 2 * PHONES), (replacement, 2 * PHONES)] {
            begin(&mut rig, request);
            (0..steps).for_each(|_| rig.step());
            rig.elect();
            rig.await_ready();
            rig.run(seconds(15));
            assert_eq!(
                (open_edges(&mut rig), rig.authority.has_remainders()),
                (open, false),
                "after {steps}"
            );
        }
    }
}

#[test]
fn the_later_of_two_changes_that_overlap_decides_every_edge() {
    let mut rig = star();
    let replacement = rig.replacement("desk", false);
    begin(&mut rig, replacement);
    rig.obey(leaving());
    assert_eq!(open_edges(&mut rig), 0);
    begin(&mut rig, leading());
    rig.obey(leaving());
    assert_eq!(open_edges(&mut rig), 0);
    begin(&mut rig, leading());
    rig.obey(regroup("d0", Some("ridge"), None));
    rig.run(seconds(5));
    assert_eq!(open_edges(&mut rig), 2 * PHONES - 2);
}

#[test]
fn an_edge_that_is_yet_to_be_passed_on_can_be_revoked_suspended_and_renewed() {
    let mut rig = star();
    rig.grant(&[("d3", "desk")]);
    let replacement = rig.replacement("desk", false);
    let link = begin(&mut rig, replacement);
    for (action, from) in [(Action::Revoke, "d0"), (Action::Suspend, "d1")] {
        let (request, edge) = (RequestId(rig.entropy.bytes()), crate::requests::edge(from, "desk"));
        let selection = Selection { targets: vec![edge], ..Default::default() };
        rig.send(
            rig.operator,
            Request::Restrict(Restrict { request, action, selection, ..Default::default() }),
        );
    }
    let renewed = ask!(rig, Request::AddGrants(rows_for(&[("d3", "desk")], 200 * DAY_MS)) => GrantsAdded);
    assert_eq!((renewed.renewed, renewed.granted), (1, 0));
    let Some(Step::Finished(Ok(Response::DeviceReplaced(done)))) = rig.answer(link, seconds(60)) else {
        panic!("no answer")
    };
    assert_eq!((done.grants, done.suspended, open_edges(&mut rig)), (2 * PHONES - 2, 1, 2 * PHONES - 2));
    rig.set(rule("everyone", Talk::None));
    assert!(open_edges(&mut rig) == 1 && rig.is_open("d3", "desk"), "the explicit term has passed on too");
}

/// permit-1625.
#[test]
fn a_routine_renewal_misses_no_edge_that_is_yet_to_be_passed_on() {
    let (mut rig, phones) = (star(), phones());
    rig.set(rule("everyone", Talk::None));
    let edges = Vec::from_iter(phones.iter().map(|it| (it.as_str(), "desk")));
    rig.obey(Request::AddGrants(rows_for(&edges, DAY_MS)));
    let replacement = rig.replacement("desk", false);
    let link = begin(&mut rig, replacement);
    let renewed = ask!(rig, renewal() => GrantsRenewed);
    assert!(matches!(rig.answer(link, seconds(60)), Some(Step::Finished(Ok(_)))));
    let desk = rig.show("desk").device.id;
    let own = rig.relays[0].grants.values().filter(|(_, it)| it.recipient == desk.0[..]);
    let lasting = own.filter(|(_, it)| it.not_after == renewed.expires_at.0).count();
    assert_eq!((renewed.renewed, lasting), (PHONES, PHONES));
}

#[test]
fn a_hub_that_has_left_has_last_reports_on_the_edges_of_every_part() {
    let mut rig = star();
    let reports = ["d0", "d59"].map(|to| rig.mail("desk", to));
    rig.obey(leaving());
    rig.release("desk");
    assert_eq!(reports.map(|it| rig.hands_over(it)), [true; 2]);
}

/// permit-1520.
#[test]
fn a_hold_lasts_until_the_last_part_of_the_change_that_it_stood_for() {
    let narrowing = Request::SetMissions(rule("everyone", Talk::None));
    for ending in [leaving(), regroup("desk", None, Some(("everyone", false))), narrowing] {
        let mut rig = star();
        rig.keep(rig.operator, &ending);
        rig.run(seconds(5));
        assert_eq!(open_edges(&mut rig), 0);
        let reports = ["d0", "d59"].map(|from| rig.mail(from, "desk"));
        begin(&mut rig, ending);
        let until = rig.now + seconds(10);
        while rig.now < until {
            rig.step();
            assert!(reports.iter().all(|it| !rig.verdicts(*it, is_release).contains(&true)));
        }
        assert_eq!(count(&rig, MeasureKind::ResumeGrant), 2 * PHONES, "the hold has not ended");
    }
}

/// restore-1523.
#[test]
fn a_kept_request_holds_the_edges_that_its_interrupted_first_try_has_left_open() {
    let narrowing = Request::SetMissions(rule("everyone", Talk::None));
    for ending in [leaving(), regroup("desk", None, Some(("everyone", false))), narrowing] {
        // With one edge a part, the first lease comes before the last of them.
        let mut rig = star_with_hubs_above(4);
        let reports = Vec::from_iter(phones().iter().map(|from| rig.mail(from, "desk")));
        begin(&mut rig, ending.clone());
        rig.now = rig.now + seconds(60);
        rig.relays.iter_mut().for_each(|relay| relay.restart());
        rig.take_over(Some(&rig.backup()));
        rig.keep(rig.operator, &ending);
        let deadline = rig.now + seconds(30);
        while rig.relays.iter().any(|it| it.leased_at.is_none()) {
            assert!(rig.now < deadline, "no lease came");
            rig.step();
        }
        assert!(rig.authority.has_remainders(), "the edges were closed before any lease");
        while rig.authority.has_remainders() {
            assert!(rig.now < deadline, "the parts never end");
            assert!(reports.iter().all(|it| !rig.verdicts(*it, is_release).contains(&true)), "restore-1523");
            rig.step();
        }
        rig.run(seconds(5));
        assert!(open_edges(&mut rig) == 0 && !rig.has_problem("mail_held"));
    }
}

fn is_release(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Release(_))
}

/// restore-1521.
#[test]
fn a_restore_in_the_middle_of_a_replacement_loses_no_explicit_edge() {
    let mut rig = star();
    let phones = phones();
    rig.grant(&Vec::from_iter(phones.iter().map(|it| (it.as_str(), "desk"))));
    rig.set(rule("everyone", Talk::None));
    assert_eq!(open_edges(&mut rig), PHONES);
    let (backup, replacement) = (rig.backup(), rig.replacement("desk", false));
    let known = rig.relays[0].grants.len();
    begin(&mut rig, replacement.clone());
    while rig.relays[0].grants.len() == known {
        rig.step();
    }
    assert!(rig.authority.has_remainders());
    rig.take_over(Some(&backup));
    rig.await_ready();
    rig.obey(replacement);
    let open = open_edges(&mut rig);
    let anew = rig.replacement("desk", false);
    rig.obey(anew);
    assert_eq!(open_edges(&mut rig), PHONES, "a further replacement brings them back");
    assert_eq!(open, PHONES, "restore-1521");
}

/// restore-1524.
#[test]
fn a_restore_in_the_middle_of_a_leaving_leaves_no_edge_open_behind_a_kept_request_or_a_repeat() {
    let endings = [leaving(), regroup("desk", None, Some(("everyone", false)))];
    for (ending, is_kept) in endings.into_iter().flat_map(|it| [(it.clone(), true), (it, false)]) {
        let mut rig = star_with_hubs_above(4);
        let reports = Vec::from_iter(phones().iter().map(|from| rig.mail(from, "desk")));
        let (backup, desk) = (rig.backup(), rig.show("desk").device.id);
        let revision = |rig: &Rig| rig.relays[0].cards[&desk].1.revision;
        let before = revision(&rig);
        begin(&mut rig, ending.clone());
        while revision(&rig) == before || count(&rig, MeasureKind::HoldGrant) == 0 {
            rig.step();
        }
        assert!(rig.authority.has_remainders());
        rig.now = rig.now + seconds(60);
        rig.relays.iter_mut().for_each(|relay| relay.restart());
        rig.take_over(Some(&backup));
        if is_kept {
            rig.keep(rig.operator, &ending);
        } else if let Response::MembersChanged(done) = rig.ask(ending).unwrap() {
            done.revocation.into_iter().for_each(|it| _ = rig.await_commit(it));
            assert_eq!(count(&rig, MeasureKind::HoldGrant), 2 * PHONES, "the repeat has not waited");
        }
        rig.glimpses = Some(Vec::new());
        rig.run(seconds(15));
        for (at, relay) in rig.glimpses.take().unwrap() {
            let gate = relay.gate();
            let verdict =
                |it: &Mail| gate.check(at, &terms(it.grant, &relay.grants[&it.grant].1), it.stamp());
            assert!(!reports.iter().map(verdict).any(is_release), "restore-1524");
        }
        // Tending closes so few edges in one entry, and so before the first lease. It would not close a fleet's.
        assert_eq!(count(&rig, MeasureKind::SuspendGrant) > 0, is_kept, "the kept request has held nothing");
        assert!(open_edges(&mut rig) == 0 && !rig.has_problem("mail_held"));
    }
}

/// restore-1522. Without `hq`, Ben has no open edge at all.
#[test]
fn a_member_who_returns_reopens_no_edge_to_one_whose_leaving_is_held_up() {
    let (bens_leaving, narrowing) = (regroup("ben", Some("ridge"), None), rule("ridge", Talk::None));
    for (gone, ending) in [
        (&["ana"][..], bens_leaving.clone()),
        (&["ana", "hq"], bens_leaving),
        (&["ana"], Request::SetMissions(narrowing)),
    ] {
        let mut rig = ridge();
        rig.set(rule("ridge", Talk::All));
        let order = rig.admitted_order("ana", "ben", "ridge");
        gone.iter().for_each(|name| _ = rig.obey(regroup(name, Some("ridge"), None)));
        rig.keep(rig.operator, &ending);
        rig.run(seconds(10));
        assert!(!rig.hands_over(order) && !rig.is_open("hq", "ben"));
        rig.send(rig.operator, regroup("ana", None, Some(("ridge", false))));
        let (until, mut was_open) = (rig.now + seconds(5), false);
        while rig.now < until {
            rig.step();
            was_open |= rig.verdicts(order, is_release).contains(&true);
        }
        assert!(!rig.hands_over(order));
        assert!(!was_open, "restore-1522");
        rig.obey(ending);
        rig.run(seconds(5));
        assert!(!rig.hands_over(order));
        rig.obey(regroup("ben", None, Some(("ridge", false))));
        rig.set(rule("ridge", Talk::All));
        assert!(rig.is_open("ana", "ben"), "the hold has outlasted its request");
    }
}
