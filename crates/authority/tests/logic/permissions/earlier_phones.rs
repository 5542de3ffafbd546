//! What a name's earlier phones have sent lasts as long as its edge.

use super::*;
use crate::requests::{device, edge};

#[test]
fn a_broken_phones_mail_follows_the_edges_renewals() {
    let mut rig = ridge();
    rig.obey(Request::AddGrants(rows_for(&[("ana", "hq")], 10_000)));
    let (report, replacement) = (rig.mail("ana", "hq"), rig.replacement("ana", true));
    rig.obey(replacement);
    rig.obey(renewal());
    rig.run(seconds(10));
    assert!(rig.hands_over(report));
}

#[test]
fn a_release_gives_a_lapsed_grant_the_edges_term_and_no_more() {
    let mut rig = ridge();
    rig.obey(Request::AddGrants(rows_for(&[("ana", "hq")], 10_000)));
    let (report, lost, replacement) = (rig.mail("ana", "hq"), rig.true_time(), rig.replacement("ana", false));
    rig.obey(replacement);
    rig.obey(Request::AddGrants(rows_for(&[("ana", "hq")], 20_000)));
    rig.run(seconds(10));
    let release = rig.release_of(&["ana"], lost);
    rig.obey(Request::ReleaseQuarantine(release));
    assert!(rig.hands_over(report));
    rig.run(seconds(10));
    assert!(!rig.hands_over(report));
}

#[test]
fn a_rule_renews_a_revoked_phones_grant_once_its_mail_is_released() {
    let mut rig = ridge();
    rig.set(SetMissions { term_ms: Some(60_000), ..rule("ridge", Talk::All) });
    let report = rig.mail("ana", "hq");
    rig.revoke(device("ana"));
    rig.run(seconds(65));
    rig.release("ana");
    assert!(rig.hands_over(report));
    rig.run(seconds(65));
    assert!(rig.hands_over(report));
}

#[test]
fn a_release_names_a_lapsed_grant_and_a_renewal_mends_it() {
    let mut rig = ridge();
    rig.obey(Request::AddGrants(rows_for(&[("ana", "hq")], 5_000)));
    let report = rig.mail("ana", "hq");
    rig.revoke(device("ana"));
    rig.run(seconds(5));
    let release = rig.release_of(&["ana"], rig.true_time());
    assert_eq!(ask!(rig, Request::ReleaseQuarantine(release) => Restricted).still_closed, 1);
    rig.obey(renewal());
    assert!(rig.hands_over(report));
}

#[test]
fn why_counts_an_earlier_phones_mail() {
    let mut rig = ridge();
    rig.grant(&[("ana", "hq")]);
    let replacement = rig.replacement("ana", false);
    rig.obey(replacement);
    rig.relays.iter_mut().for_each(|relay| relay.edge.bundles = 3);
    let why = rig.explain("ana", "hq");
    assert!(why.custodians.iter().all(|it| it.bundles == 6), "{why:?}");
    assert!(why.obstacles.iter().any(|it| it.code == "quarantined"), "{why:?}");
}

#[test]
fn a_new_phone_on_a_suspended_edge_is_known_to_its_sender_and_gets_nothing_until_that_is_resumed() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let backup = rig.backup();
    let [suspend, resume] =
        [Action::Suspend, Action::Resume].map(|it| rig.restriction(it, vec![edge("hq", "ana")]));
    rig.obey(Request::Restrict(suspend));
    let replacement = rig.replacement("ana", true);
    rig.obey(replacement);
    let ends = ["hq", "ana"].map(|name| rig.show(name).device.id.to_bytes());
    let mut grants = rig.relays[0].grants.iter();
    let (&grant, (_, signed)) =
        grants.find(|(_, (_, it))| [&it.sender, &it.recipient] == ends.each_ref()).unwrap();
    assert!(signed.dormant_until > Some(rig.true_time().0) && !signed.missions().is_empty());

    let mail = Mail { grant, received_at: rig.true_time(), mission: None, untagged_at: None };
    rig.take_over(Some(&backup));
    rig.obey(Request::AddGrants(rows_for(&[("hq", "ana")], 90 * DAY_MS)));
    assert!(!rig.hands_over(mail));
    rig.obey(Request::Restrict(resume));
    assert!(rig.hands_over(mail));
}

#[test]
fn a_release_of_an_earlier_phones_reports_is_not_undone_by_the_authority() {
    let mut rig = ridge();
    rig.obey(Request::AddGrants(rows_for(&[("ana", "hq")], 60_000)));
    rig.set(SetMissions { until: Some(rig.true_time() + seconds(86_400)), ..rule("ridge", Talk::All) });
    let report = rig.mail("ana", "hq");
    let before = rig.true_time();
    rig.obey(regroup("ana", Some("ridge"), None));
    let replacement = rig.replacement("ana", false);
    rig.obey(replacement);
    rig.run(seconds(70));
    let (release, last) = (rig.release_of(&["ana"], before), rig.status().revocation);
    rig.obey(Request::ReleaseQuarantine(release));
    assert!(rig.hands_over(report));
    assert_eq!(rig.status().revocation, last + 1);
}
