//! Restrictions that overlap with other requests, or are repeated. The model plays one request at a time.

use postern_admin::*;
use postern_wire::RequestId;

use crate::requests::{ask, device, edge};
use crate::rig::{Rig, seconds};

fn network() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b"]);
    rig.grant(&[("a", "b")]);
    rig
}

fn restrict(rig: &mut Rig, action: Action, target: Target) -> Restricted {
    let restrict = rig.restriction(action, vec![target]);
    ask!(rig, Request::Restrict(restrict) => Restricted)
}

#[test]
fn an_edge_is_closed_to_the_phone_whose_replacement_is_still_in_the_log() {
    for (action, state) in [(Action::Suspend, GrantState::Suspended), (Action::Revoke, GrantState::Revoked)] {
        let mut rig = network();
        let replace = Request::ReplaceDevice {
            request: RequestId([1; 16]),
            name: "b".into(),
            reason: String::new(),
            shown: None,
            is_broken: false,
        };
        let restrict = Request::Restrict(rig.restriction(action, vec![edge("a", "b")]));
        let links = [replace, restrict].map(|request| rig.send(rig.operator, request));
        for link in links {
            assert!(matches!(rig.answer(link, seconds(5)), Some(Step::Finished(Ok(_)))));
        }
        assert_eq!(rig.show("b").grants[0].state, state);
    }
}

#[test]
fn a_mission_includes_the_rest_of_an_import_that_is_under_way() {
    let mut rig = Rig::without_relays(4);
    let names: Vec<_> = (0..20_000).map(|at| format!("d{at}")).collect();
    rig.send(rig.operator, Request::AddDevices(crate::requests::device_rows("m", &names)));
    while rig.authority.metrics(rig.now).devices == 0 {
        rig.step();
    }
    let mission = Target::Mission { line: 0, name: "m".into() };
    assert_eq!(restrict(&mut rig, Action::Revoke, mission).devices, names.len());
}

#[test]
fn a_confirmed_resumption_lifts_no_suspension_that_came_after_its_preview() {
    let mut rig = network();
    restrict(&mut rig, Action::Suspend, device("a"));
    let resume = rig.restriction(Action::Resume, vec![Target::Mission { line: 0, name: "m".into() }]);
    let preview = ask!(rig, Request::Restrict(Restrict { preview: true, ..resume.clone() }) => Restricted);
    restrict(&mut rig, Action::Suspend, device("b"));
    let confirmed = Request::Restrict(Restrict { shown: Some(preview.fingerprint), ..resume });
    assert_eq!(rig.ask(confirmed).unwrap_err().kind, ErrorKind::Refused);
    assert_eq!(rig.show("b").device.state, DeviceState::Suspended);
}

#[test]
fn a_confirmation_that_is_repeated_gets_its_number_whatever_has_changed() {
    let mut rig = network();
    let suspend = rig.restriction(Action::Suspend, vec![device("a")]);
    let preview = ask!(rig, Request::Restrict(Restrict { preview: true, ..suspend.clone() }) => Restricted);
    let confirmed = Request::Restrict(Restrict { shown: Some(preview.fingerprint), ..suspend });
    ask!(rig, confirmed.clone() => Restricted);
    rig.revoke(device("a"));
    assert_eq!(ask!(rig, confirmed => Restricted).revocation.unwrap().number, 1);
}

#[test]
fn a_resumption_that_a_restore_has_emptied_is_done_when_it_is_repeated() {
    let mut rig = network();
    restrict(&mut rig, Action::Suspend, device("b"));
    rig.await_commit(1);
    let backup = rig.backup();
    (rig.relays[0].silent, rig.relays[1].silent) = (true, true);
    let resume = Request::Restrict(rig.restriction(Action::Resume, vec![device("b")]));
    ask!(rig, resume.clone() => Restricted);
    rig.run(seconds(1));
    rig.roll_back_unawares(&backup);
    rig.relays[..2].iter_mut().for_each(|relay| relay.restart());
    [false, false, true].into_iter().zip(&mut rig.relays).for_each(|(silent, relay)| relay.silent = silent);
    restrict(&mut rig, Action::Suspend, device("b"));
    rig.relays[2].silent = false;
    rig.run(seconds(1));
    assert_eq!((rig.status().revocation, rig.show("b").device.state), (3, DeviceState::Suspended));

    let numbers = [(); 2].map(|()| ask!(rig, resume.clone() => Restricted).revocation.unwrap().number);
    assert_eq!((numbers, rig.show("b").device.state), ([4, 4], DeviceState::Invited));
}

#[test]
fn a_release_is_not_narrowed_by_a_second_one() {
    let mut rig = network();
    let early = rig.status().time.early;
    rig.run(seconds(1));
    rig.revoke(device("a"));
    let late = rig.status().time.early;
    let outcomes = [late, late, early].map(|before| {
        let (request, devices) = (RequestId(rig.entropy.bytes()), vec!["a".into()]);
        let release = ReleaseQuarantine { request, devices, before, ..Default::default() };
        rig.ask(Request::ReleaseQuarantine(release)).err().map(|error| error.kind)
    });
    assert_eq!(outcomes, [None, None, Some(ErrorKind::Refused)]);
}

#[test]
fn a_write_off_that_risks_more_than_its_preview_showed_is_refused() {
    let mut rig = network();
    rig.relays[0].silent = true;
    rig.run(seconds(5));
    let write_off = WriteOff { relays: vec!["r0".into()], ..Default::default() };
    let preview = ask!(rig, Request::WriteOff(WriteOff { preview: true, ..write_off.clone() }) => WrittenOff);
    assert_eq!(preview.partitions_at_risk, 0);
    rig.relays[1].silent = true;
    rig.run(seconds(5));
    let root_order = Some(Attested::by_root(&preview.order, &rig.root));
    let confirmed = Request::WriteOff(WriteOff { root_order, shown_at_risk: Some(0), ..write_off });
    assert!(rig.ask(confirmed).unwrap_err().message.contains("preview"));
}

#[test]
fn a_sync_closes_a_revoked_phones_edge_and_keeps_its_quarantine() {
    let mut rig = network();
    rig.add_devices("m", &["c"]);
    rig.revoke(device("a"));
    let sync = |rig: &mut Rig| {
        let (from, to, validity) = ("b".into(), "c".into(), Validity::ForMs(3_600_000));
        let (rows, sync) =
            (vec![GrantRow { line: 1, from, to, validity }], Some(RequestId(rig.entropy.bytes())));
        ask!(rig, Request::AddGrants(AddGrants { rows, sync, ..Default::default() }) => GrantsAdded).withdrawn
    };
    assert_eq!([sync(&mut rig), sync(&mut rig)], [1, 0]);
    let (request, devices) = (RequestId([1; 16]), vec!["a".into()]);
    let discard = DiscardQuarantine { request, devices, ..Default::default() };
    assert_eq!(ask!(rig, Request::DiscardQuarantine(discard) => Restricted).edges, 1);
    assert_eq!(sync(&mut rig), 0);
}

#[test]
fn a_confirmed_replacement_revokes_only_the_phone_that_was_shown() {
    let mut rig = network();
    let shown = Some(rig.show("b").device.id);
    let outcomes = [1, 1, 2].map(|id| {
        let (request, name, reason) = (RequestId([id; 16]), "b".into(), String::new());
        rig.ask(Request::ReplaceDevice { request, name, reason, shown, is_broken: false })
            .err()
            .map(|error| error.kind)
    });
    assert_eq!(outcomes, [None, None, Some(ErrorKind::Refused)]);
}
