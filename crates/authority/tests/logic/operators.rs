//! What operators do in an incident, and what they are allowed to.

use postern_admin::*;
use postern_wire::{PublicKey, RequestId, SigningKey, pb};

use crate::requests::{DAY_MS, ask, device, device_rows, edge, enrolment, grant_rows};
use crate::rig::{Rig, seconds};

fn network() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b", "c"]);
    rig.grant(&[("a", "b"), ("b", "c")]);
    rig
}

pub(crate) fn add_operator(rig: &mut Rig, name: &str, role: Role, valid_ms: u64) -> PublicKey {
    let key = rig.new_key();
    ask!(rig, Request::AddOperator(AddOperator { name: name.into(), key, role, valid_ms, missions: Vec::new() }) => Operator).key
}

#[test]
fn roles_expiry_and_revocation_limit_a_key() {
    let mut rig = network();
    let (issuer, viewer) =
        (add_operator(&mut rig, "i", Role::Issuer, DAY_MS), add_operator(&mut rig, "v", Role::Viewer, 2_000));
    let (stranger, revoke) =
        (rig.new_key(), Request::Restrict(rig.restriction(Action::Revoke, vec![device("a")])));
    let grant = Request::AddGrants(grant_rows(&[("c", "a")]));
    let backup = Request::Node(NodeRequest::Backup);
    assert!(rig.ask_as(issuer, grant.clone()).is_ok() && rig.ask_as(viewer, Request::Status).is_ok());
    for (key, request) in
        [(stranger, &Request::Status), (viewer, &grant), (issuer, &revoke), (issuer, &backup)]
    {
        assert_eq!(rig.ask_as(key, request.clone()).unwrap_err().kind, ErrorKind::Forbidden);
    }
    assert!(rig.authority.take_node_requests().is_empty());
    ask!(rig, Request::RevokeOperator { name: "i".into(), reason: String::new() } => Revocation);
    rig.run(seconds(3));
    assert!(rig.ask_as(issuer, grant).unwrap_err().message.contains("revoked"));
    assert!(rig.ask_as(viewer, Request::Status).unwrap_err().message.contains("expired"));
    let last = rig.ask(Request::RevokeOperator { name: "first".into(), reason: String::new() });
    assert_eq!(last.unwrap_err().kind, ErrorKind::Refused);
}

#[test]
fn the_root_key_gets_past_a_stolen_admin_key() {
    let mut rig = network();
    let (thief, root) = (add_operator(&mut rig, "laptop", Role::Admin, DAY_MS), rig.root.public());
    let revoke = |name: &str| Request::RevokeOperator { name: name.into(), reason: String::new() };
    rig.ask_as(thief, revoke("first")).unwrap();
    assert_eq!(rig.ask_as(thief, revoke("(root key)")).unwrap_err().kind, ErrorKind::Refused);
    rig.operator = root;
    rig.operator = add_operator(&mut rig, "first", Role::Admin, DAY_MS);
    rig.ask(revoke("laptop")).unwrap();
    assert_eq!(rig.ask_as(thief, Request::Status).unwrap_err().kind, ErrorKind::Forbidden);
}

#[test]
fn what_a_stolen_key_issued_can_be_selected_and_is_audited() {
    let mut rig = network();
    let thief = add_operator(&mut rig, "laptop", Role::Issuer, DAY_MS);
    rig.ask_as(thief, Request::AddDevices(device_rows("m", &["honest"]))).unwrap();
    rig.run(seconds(2));
    let since = Some(rig.true_time());
    rig.ask_as(thief, Request::AddDevices(device_rows("m", &["planted"]))).unwrap();
    rig.ask_as(thief, Request::AddGrants(grant_rows(&[("a", "c")]))).unwrap();
    let selection = Selection { issued_by: Some("laptop".into()), since, ..Selection::default() };
    let restrict =
        Restrict { selection, reason: "stolen".into(), ..rig.restriction(Action::Revoke, Vec::new()) };
    let hit = ask!(rig, Request::Restrict(restrict) => Restricted);
    assert_eq!((hit.device_names, hit.edge_names), (vec!["planted".into()], vec![("a".into(), "c".into())]));
    let newest = ask!(rig, Request::Audit(AuditQuery::default()) => Audit).items.remove(0);
    assert_eq!((&newest.operator[..], &newest.reason[..], newest.revocation), ("first", "stolen", Some(1)));
    assert_eq!(ask!(rig, Request::Audit(AuditQuery { operator: Some("laptop".into()), ..Default::default() }) => Audit).total, 3);
}

#[test]
fn unknown_names_stop_a_revocation_and_repeats_take_no_number() {
    let mut rig = network();
    let restrict =
        rig.restriction(Action::Revoke, vec![device("a"), Target::Device { line: 7, name: "typo".into() }]);
    let error = rig.ask(Request::Restrict(restrict.clone())).unwrap_err();
    assert_eq!((error.exit_code(), error.rows[0].line), (2, 7));
    let skipping = Restrict { skip_unknown: true, ..restrict };
    let preview = ask!(rig, Request::Restrict(Restrict { preview: true, ..skipping.clone() }) => Restricted);
    assert_eq!((preview.devices, preview.skipped_count, rig.status().revocation), (1, 1, 0));
    ask!(rig, Request::Restrict(skipping) => Restricted);
    assert_eq!((rig.revoke(device("a")), rig.status().revocation), (1, 1));

    let suspend = rig.restriction(Action::Suspend, vec![device("b")]);
    let resume = rig.restriction(Action::Resume, vec![device("b")]);
    let numbers = [suspend.clone(), resume, suspend]
        .map(|step| ask!(rig, Request::Restrict(step) => Restricted).revocation.unwrap().number);
    assert_eq!((numbers, rig.show("b").device.state), ([2, 3, 2], DeviceState::Invited));
}

#[test]
fn a_quarantine_is_listed_and_released_by_time() {
    let mut rig = network();
    rig.revoke(device("b"));
    rig.relays[1].edge.bundles = 4;
    let list = Request::ListQuarantine { device: None, revocation: None, paging: Paging::default() };
    let edges = ask!(rig, list.clone() => Quarantine).items;
    assert_eq!(
        edges.iter().map(|edge| (&edge.from[..], &edge.to[..], edge.bundles)).collect::<Vec<_>>(),
        [("b", "c", Some(4))]
    );
    let before = rig.status().time.early;
    let release = ReleaseQuarantine {
        request: RequestId([1; 16]),
        devices: vec!["b".into()],
        before,
        ..Default::default()
    };
    ask!(rig, Request::ReleaseQuarantine(release) => Restricted);
    rig.await_commit(2);
    let measure = rig.relays[0].revocation(2).measures.remove(0);
    assert_eq!(
        (measure.kind(), measure.before, &measure.subjects[..]),
        (pb::MeasureKind::ReleaseQuarantine, before.0, &edges[0].grant.0[..])
    );
    assert_eq!(ask!(rig, list => Quarantine).items[0].released_before, Some(before));
}

#[test]
fn a_discard_takes_a_revoker_outlives_a_restore_and_leaves_a_new_phone_its_edges() {
    let mut rig = network();
    let issuer = add_operator(&mut rig, "i", Role::Issuer, DAY_MS);
    rig.revoke(device("b"));
    rig.relays[1].edge.bundles = 4;
    let (backup, request) = (rig.backup(), RequestId([1; 16]));
    let discard = Request::DiscardQuarantine(DiscardQuarantine {
        request,
        devices: vec!["b".into()],
        ..Default::default()
    });
    assert_eq!(rig.ask_as(issuer, discard.clone()).unwrap_err().kind, ErrorKind::Forbidden);
    for _ in 0..2 {
        assert_eq!(ask!(rig, discard.clone() => Restricted).revocation.unwrap().number, 2);
    }
    rig.await_commit(2);
    assert_eq!(rig.relays[0].revocation(2).measures[0].kind(), pb::MeasureKind::DiscardQuarantine);

    // First from the relays, and then from a snapshot.
    for backup in [Some(backup), None] {
        let backup = backup.unwrap_or_else(|| rig.backup());
        rig.take_over(Some(&backup));
        let list = Request::ListQuarantine { device: None, revocation: None, paging: Paging::default() };
        assert!(ask!(rig, list => Quarantine).items.is_empty());
    }
    let (request, name) = (RequestId([2; 16]), "b".into());
    let replaced = ask!(rig, Request::ReplaceDevice { request, name, reason: String::new(), shown: None, is_broken: false } => DeviceReplaced);
    assert_eq!(replaced.grants, 2);
}

#[test]
fn a_discard_counts_files_and_spares_those_that_may_be_released() {
    let mut rig = network();
    let (devices, before) = (vec!["b".to_owned()], rig.true_time());
    rig.revoke(device("b"));
    let release = postern_admin::ReleaseQuarantine {
        request: RequestId([1; 16]),
        devices: devices.clone(),
        before,
        ..Default::default()
    };
    ask!(rig, Request::ReleaseQuarantine(release) => Restricted);
    let discard =
        Request::DiscardQuarantine(DiscardQuarantine { devices, preview: true, ..Default::default() });
    let list = Request::ListQuarantine { device: None, revocation: None, paging: Paging::default() };
    let refusal = postern_admin::Cause::SomeAreReleased;
    assert!(ask!(rig, list.clone() => Quarantine).items.is_empty());

    rig.relays[1].counts_files = false;
    assert_eq!(ask!(rig, list.clone() => Quarantine).items[0].files, None);
    assert_eq!(rig.ask(discard.clone()).unwrap_err().cause, refusal);

    (rig.relays[1].counts_files, rig.relays[1].edge.files) = (true, 2);
    assert_eq!(ask!(rig, list => Quarantine).items[0].files, Some(2));
    let preview = ask!(rig, discard.clone() => Restricted);
    assert_eq!(preview.waiting.unwrap().files, 2 * preview.edges as u64);
    rig.relays[1].edge.earlier_files = 1;
    assert_eq!(rig.ask(discard).unwrap_err().cause, refusal);
}

#[test]
fn why_names_what_holds_an_edge() {
    let mut rig = network();
    let suspend = rig.restriction(Action::Suspend, vec![edge("a", "b")]);
    let number = ask!(rig, Request::Restrict(suspend) => Restricted).revocation.unwrap().number;
    rig.await_commit(number);
    (rig.relays[0].edge.bundles, rig.relays[2].silent) = (3, true);
    let why = ask!(rig, Request::Why { from: "a".into(), to: "b".into() } => Explanation);
    let codes: Vec<_> = why.obstacles.iter().map(|obstacle| &obstacle.code[..]).collect();
    assert_eq!(codes, ["not_joined", "not_joined", "edge_suspended", "recipient_offline"]);
    assert_eq!(
        why.custodians.iter().map(|view| (view.answered, view.bundles)).collect::<Vec<_>>(),
        [(true, 3), (true, 0), (false, 0)]
    );
}

#[test]
fn why_blames_a_gap_only_if_no_custodian_can_fill_it() {
    let mut rig = network();
    for (missing, expected) in [([2, 2, 2], "bundle_missing"), ([2, 0, 2], "recipient_offline")] {
        for (relay, missing) in rig.relays.iter_mut().zip(missing) {
            (relay.edge.bundles, relay.edge.missing) = (1, missing);
        }
        let why = ask!(rig, Request::Why { from: "a".into(), to: "b".into() } => Explanation);
        let codes: Vec<_> = why.obstacles.iter().map(|obstacle| &obstacle.code[..]).collect();
        assert_eq!(codes, ["not_joined", "not_joined", expected]);
    }
    rig.relays.iter_mut().for_each(|relay| (relay.edge.missing, relay.edge.held_through) = (2, 3));
    rig.relays[0].edge = postern_wire::pb::EdgeReport { acknowledged_through: 3, ..Default::default() };
    let why = ask!(rig, Request::Why { from: "a".into(), to: "b".into() } => Explanation);
    assert_eq!(why.obstacles.len(), 2, "the others only lack the receipt: {:?}", why.obstacles);
}

#[test]
fn lists_are_searched_and_paged() {
    let mut rig = network();
    rig.add_devices("Other", &["Émile", "emma"]);
    let paging = Paging { offset: 1, limit: Some(1), streamed: false };
    let page = ask!(rig, Request::ListDevices(DeviceQuery { search: Some("oTHER".into()), paging, ..Default::default() }) => Devices);
    assert_eq!((&page.items[0].name[..], page.total, page.next), ("Émile", 2, None));
    let expiring = |days| {
        Request::ListGrants(GrantQuery { expiring_within_ms: Some(days * DAY_MS), ..Default::default() })
    };
    rig.revoke(device("a"));
    assert_eq!([0, 2].map(|days| ask!(rig, expiring(days) => Grants).total), [0, 1]);
}

#[test]
fn two_attempts_at_adding_a_relay_get_the_same_invite() {
    let mut rig = Rig::new(1);
    let add =
        Request::AddRelays(vec![AddRelay { name: "x".into(), zone: "west".into(), address: "x:1".into() }]);
    let links = [add.clone(), add].map(|attempt| rig.send(rig.operator, attempt));
    let [first, second] = links.map(|link| rig.answer(link, seconds(1)));
    assert!(matches!(first, Some(Step::Finished(Ok(_)))) && first == second);
}

#[test]
fn a_relay_is_drained_before_it_is_removed() {
    let mut rig = Rig::new(1);
    let change = |change| Request::ChangeRelay { name: "r0".into(), change };
    assert_eq!(rig.ask(change(RelayChange::Drain)).unwrap_err().kind, ErrorKind::Refused);
    rig.add_relays(1);
    rig.run(seconds(2));
    assert_eq!(rig.ask(change(RelayChange::Remove)).unwrap_err().kind, ErrorKind::Refused);
    ask!(rig, change(RelayChange::Drain) => Relay);
    rig.run(seconds(60));
    assert_eq!(rig.status().relays[0].state, RelayState::Drained);
    assert_eq!(ask!(rig, change(RelayChange::Remove) => Relay).state, RelayState::Removed);
    rig.run(seconds(1));
    assert!(rig.relays[0].refusal.contains("removed"));
    let fourth = AddRelay { name: "x".into(), zone: "east".into(), address: "x:1".into() };
    assert_eq!(rig.ask(Request::AddRelays(vec![fourth])).unwrap_err().kind, ErrorKind::Refused);
}

#[test]
fn a_revoked_relay_is_refused_waited_out_and_replaced() {
    let mut rig = Rig::new(2);
    let status = ask!(rig, Request::RevokeRelay { name: "r0".into(), reason: String::new() } => Revocation);
    let revoked_at = rig.now;
    assert!(rig.await_commit(status.number) > seconds(9));
    assert!(rig.relays[0].refusal.contains("revoked") && rig.relays[0].leased_at <= Some(revoked_at));
    assert_eq!(rig.relays[1].bulletin.revoked_relay_keys, [rig.relays[0].key.public().to_bytes()]);
    rig.await_ready();
    assert_eq!(rig.relays[3].partitions().len(), 64);
}

#[test]
fn only_a_certified_next_key_is_rotated_in() {
    let mut rig = network();
    let key = SigningKey::generate(&mut rig.entropy);
    let rotate = |root: &SigningKey, epoch| Request::rotate_signer(root, epoch, &key, true, None);
    assert_eq!(rig.ask(rotate(&key, 2)).unwrap_err().kind, ErrorKind::Forbidden);
    let (root, old_invite) = (rig.root.clone(), rig.add_devices("m", &["a"]).remove(0).invite);
    assert_eq!(rig.ask(rotate(&root, 3)).unwrap_err().kind, ErrorKind::Refused);
    assert_eq!([(); 2].map(|()| rig.ask(rotate(&root, 2))), [Ok(Response::Done), Ok(Response::Done)]);
    rig.take_over(Some(&rig.backup()));
    rig.grant(&[("c", "a")]);
    rig.run(seconds(1));
    assert_eq!(
        (rig.relays[0].checkpoint.as_ref().unwrap().0.signer, rig.relays[0].bulletin.oldest_signer),
        (2, 2)
    );
    rig.relays[0].verify_directory();
    let (new_invite, phone) = (rig.add_devices("m", &["a"]).remove(0).invite, rig.new_key());
    assert_eq!(rig.join(enrolment(&old_invite, phone)), Err(pb::Reason::InviteRefused));
    rig.join(enrolment(&new_invite, phone)).unwrap();
}
