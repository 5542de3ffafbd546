//! What an operator's link, or a device that joins, can cost the leader.

use postern_admin::*;
use postern_wire::{LinkId, PublicKey, Service};

use crate::requests::{device, enrolment};
use crate::rig::{Rig, seconds};

fn add_viewer(rig: &mut Rig, name: &str, valid_ms: u64) -> PublicKey {
    let key = rig.new_key();
    let add = AddOperator { name: name.into(), key, role: Role::Viewer, valid_ms, missions: Vec::new() };
    rig.ask(Request::AddOperator(add)).unwrap();
    key
}

fn pipeline(rig: &mut Rig, link: LinkId, requests: usize) {
    let frame = Request::WhoAmI.into_frames().remove(0);
    (0..requests).for_each(|_| rig.deliver(link, frame.clone()));
}

fn last_error(rig: &Rig, link: LinkId) -> Error {
    assert!(rig.wires.closed.contains(&link));
    match Exchange::default().take(rig.wires.frames[&link].back().unwrap()).unwrap() {
        Step::Finished(Err(error)) => error,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_unknown_revoked_or_expired_key_gets_one_refusal_and_no_log_entry() {
    let mut rig = Rig::new(1);
    let keys = [rig.new_key(), add_viewer(&mut rig, "gone", 3_600_000), add_viewer(&mut rig, "old", 1_000)];
    let idle = rig.open(Service::Admin, keys[1]);
    rig.ask(Request::RevokeOperator { name: "gone".into(), reason: String::new() }).unwrap();
    rig.run(seconds(3));
    assert_eq!(last_error(&rig, idle).kind, ErrorKind::Forbidden);

    let entries = rig.applied.len();
    let links: Vec<_> = (0..300)
        .map(|at| {
            let link = rig.open(Service::Admin, keys[at % 3]);
            pipeline(&mut rig, link, 20);
            rig.step();
            link
        })
        .collect();
    rig.run(seconds(1));
    assert!(rig.applied.len() - entries <= 4, "more than the checkpoints of 1.6 s");
    for link in links {
        assert_eq!((last_error(&rig, link).kind, rig.wires.frames[&link].len()), (ErrorKind::Forbidden, 1));
    }
}

#[test]
fn a_valid_operator_may_pipeline_so_many_requests_on_all_links_together() {
    let mut rig = Rig::new(1);
    let key = add_viewer(&mut rig, "kim", 3_600_000);
    let [first, second] = [(); 2].map(|()| rig.open(Service::Admin, key));
    pipeline(&mut rig, first, 1_000);
    pipeline(&mut rig, second, 100);
    assert_eq!(last_error(&rig, second).kind, ErrorKind::BadInput);
    rig.status();
    rig.run(seconds(10));
    assert_eq!(rig.wires.frames[&first].len(), 1_000);
}

#[test]
fn a_join_that_changes_nothing_is_not_logged() {
    let mut rig = Rig::new(1);
    let invites = rig.add_devices("m", &["joined", "stolen", "never-joined"]);
    let joins: Vec<_> = invites.iter().map(|it| enrolment(&it.invite, rig.new_key())).collect();
    joins[..2].iter().for_each(|join| drop(rig.join(join.clone()).unwrap()));
    ["stolen", "never-joined"].into_iter().for_each(|name| _ = rig.revoke(device(name)));
    rig.run(seconds(2));

    let (entries, began) = (rig.applied.len(), rig.now);
    for _ in 0..10 {
        let outcomes = joins.iter().map(|join| rig.join(join.clone()).is_ok());
        assert_eq!(outcomes.collect::<Vec<_>>(), [true, false, false]);
    }
    let checkpoints = (rig.now - began).div_duration_f64(postern_wire::limits::CHECKPOINT_INTERVAL);
    assert!(rig.applied.len() - entries <= checkpoints as usize + 1);
}
