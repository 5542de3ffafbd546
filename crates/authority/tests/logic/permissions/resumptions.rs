//! What a lost key has resumed is suspended again.

use super::*;
use crate::requests::{device, edge};

fn mission() -> Target {
    Target::Mission { line: 0, name: "ridge".into() }
}

/// An order to `ana` waits, since `suspended` was, and the key `kim` has resumed `resumed`.
fn after_resumption(suspended: &[Target], resumed: Target) -> (Rig, Mail) {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.grant(&[("hq", "ana")]);
    let mail = rig.mail("hq", "ana");
    suspended.iter().for_each(|it| _ = rig.restrict(Action::Suspend, it.clone()));
    let resumption = rig.restriction(Action::Resume, vec![resumed]);
    rig.obey_thief(key, Request::Restrict(resumption));
    (rig, mail)
}

impl Rig {
    fn lift(&mut self, target: Target) {
        let resumption = self.restriction(Action::Resume, vec![target]);
        self.obey(Request::Restrict(resumption));
    }
}

#[test]
fn a_keys_resumption_is_taken_back() {
    for action in [Action::Suspend, Action::Revoke] {
        for target in [device("ana"), edge("hq", "ana"), mission()] {
            let (mut rig, mail) = after_resumption(std::slice::from_ref(&target), target.clone());
            assert!(rig.hands_over(mail));
            rig.select_key(action).unwrap();
            _ = rig.select_key(Action::Resume);
            assert!(!rig.hands_over(mail), "{action:?} {target:?}");
            rig.lift(target);
            assert_eq!(rig.select_key(action).unwrap_err().kind, ErrorKind::Refused);
            assert!(rig.hands_over(mail));
        }
    }
}

#[test]
fn each_cause_returns_by_itself() {
    for resumed in [device("ana"), mission()] {
        let (mut rig, mail) = after_resumption(&[device("ana"), mission()], resumed);
        rig.select_key(Action::Revoke).unwrap();
        rig.lift(mission());
        assert!(!rig.hands_over(mail));
        rig.lift(device("ana"));
        assert!(rig.hands_over(mail));
    }
}

#[test]
fn a_good_keys_later_resumption_stands_for_its_own_cause() {
    for (later, stands) in [(device("ana"), true), (mission(), false)] {
        let (mut rig, mail) = after_resumption(&[device("ana")], device("ana"));
        rig.lift(later);
        _ = rig.select_key(Action::Revoke);
        assert_eq!(rig.hands_over(mail), stands);
    }
}

#[test]
fn an_edge_is_suspended_again_for_a_new_phone_and_after_a_restore() {
    let (mut rig, _) = after_resumption(&[edge("hq", "ana")], edge("hq", "ana"));
    let (backup, replacement) = (rig.backup(), rig.replacement("ana", false));
    rig.obey(replacement);
    rig.take_over(Some(&backup));
    rig.await_ready();
    let mail = rig.mail("hq", "ana");
    assert!(rig.hands_over(mail));
    rig.select_key(Action::Revoke).unwrap();
    assert!(!rig.hands_over(mail));
    rig.lift(edge("hq", "ana"));
    assert!(rig.hands_over(mail));
}

#[test]
fn another_keys_membership_and_rule_are_suspended_again() {
    for act in [regroup("eve", None, Some(("ridge", false))), Request::SetMissions(rule("ridge", Talk::All))]
    {
        let mut rig = ridge();
        rig.add_devices("dam", &["eve"]);
        let (key, other) = (rig.lose_key(), rig.operator_of("lee", Vec::new()));
        rig.set(rule("ridge", Talk::All));
        if let Request::SetMissions(_) = act {
            rig.obey(regroup("eve", None, Some(("ridge", false))));
        }
        rig.obey_thief(other, act);
        let [suspension, forged, good] =
            [Action::Suspend, Action::Resume, Action::Resume].map(|it| rig.restriction_of_key(it, "lee"));
        rig.obey(suspension);
        rig.obey_thief(key, forged);
        rig.select_key(Action::Suspend).unwrap();
        _ = rig.select_key(Action::Resume);
        rig.add_devices("ridge", &["cy"]);
        rig.run(seconds(2));
        assert!(rig.explain("cy", "eve").grant.is_none());
        rig.obey(good);
        assert!(rig.is_open("cy", "eve"));
    }
}
