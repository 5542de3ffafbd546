//! P2: after the commit, nothing reaches the revoked.

use std::net::TcpStream;
use std::time::Duration;

use postern_wire::Header;
use postern_wire::pb::from_device::Kind as Request;
use postern_wire::pb::{self, Reason};
use postern_workload::{FaultAction::*, HostileMode};

use crate::support::*;

#[test]
fn a_client_that_ignores_refusals_gets_nothing_after_the_commit() {
    let story = Story::new(|work| {
        work.phase("before").online(&["a", "c"]).hostile(&["b"], HostileMode::Greedy).online(&["b"]);
        for t in (0..3_000).step_by(10) {
            work.at(t).send("a", &["b", "c"], 1_000, 1);
        }
        work.phase("revoke").revoke_devices(&["b"]);
        for t in (0..4_000).step_by(10) {
            work.at(t).send("a", &["b", "c"], 1_000, 1);
        }
    });
    let (history, report) = story.play(|run| {
        run.play_until("revoke").unwrap();
        eventually("B gets bundles", || !History(run.history().unwrap()).handed("a", "b").is_empty());
    });
    assert_eq!(report.revocations.len(), 1);
    assert_eq!(history.delivered("a", "c"), history.sent("a"));
}

#[test]
fn a_revocation_stops_files_under_way_and_the_others_outlast_a_relay() {
    let story = Story::new(|work| {
        work.phase("before").online(&["a", "b", "c"]);
        for t in (0..2_000).step_by(200) {
            work.at(t).send_file("a", &["b", "c"], 3_000_000).send("a", &["b", "c"], 1_000, 1);
        }
        work.phase("revoke").send_file("a", &["b", "c"], 40_000_000);
        work.at(300).hostile(&["b"], HostileMode::Greedy).revoke_devices(&["b"]);
        work.at(600).fault(Kill, "relay:north:0").fault(Kill, "device:c");
        work.at(900).fault(Start, "device:c").online(&["c"]).send_file("a", &["c"], 0);
    });
    let (history, report) = story.play(|_| {});
    assert_eq!(report.revocations.len(), 1);
    let [mut delivered, mut sent] = [history.delivered("a", "c"), history.sent("a")];
    delivered.sort();
    sent.sort();
    assert_eq!((delivered.len(), delivered), (34, sent));
}

#[test]
fn orders_to_the_whole_fleet_that_race_a_revocation_reach_all_but_the_revoked() {
    let story = Story::new(|work| {
        work.device("desk", "staff", "north");
        work.phase("alerts").hostile(&["b"], HostileMode::Greedy).online(&["desk", "a", "b"]);
        for t in (0..2_000).step_by(100) {
            work.at(t).alert("desk", "all", 100);
            if t == 1_000 {
                work.at(t).revoke_devices(&["b"]);
            }
        }
    });
    let (history, report) = story.play(|_| {});
    assert_eq!((report.revocations.len(), history.sent("desk").len()), (1, 20));
    for member in ["a", "c"] {
        assert_eq!(history.delivered("desk", member), history.sent("desk"));
    }
}

#[test]
fn unacknowledged_bundles_of_a_revoked_edge_are_not_resent() {
    let site = Site::launch();
    let relays = relays(&site.cluster);
    (0..20).for_each(|number| site.a.send("b", &format!("order-{number}")));
    let holder = TicketHolder::new(&site.b);
    let first = holder.collect(&relays[0]);
    assert_eq!((first.parcels.len(), first.tickets), (20, 0));
    let grant_of = |parcel: &pb::Parcel| Header::parse(&parcel.envelope).unwrap().grant;
    let revoked = grant_of(&first.parcels[0]);

    site.c.send("b", "greeting");
    site.operate("revoke --edge a:b --yes");
    for relay in &relays {
        holder.obtain_ticket(relay);
        let again = holder.collect(relay);
        assert_eq!((again.resumed, again.tickets, again.parcels.len()), (false, 0, 1));

        let mut thief = Raw::connect(&site.b, relay);
        let (mut parcels, verdict) = thief.collect();
        assert_eq!((parcels.len(), verdict), (1, Some(Reason::Unspecified)));
        thief.send(Request::Rewind(pb::Rewind { grant: revoked.to_bytes(), ..Default::default() }));
        parcels.extend(thief.collect().0);
        assert!(parcels.iter().chain(&again.parcels).all(|parcel| grant_of(parcel) != revoked));
    }
    let inbox = site.b.receive();
    assert!(inbox.contains(&"greeting".into()) && !inbox.iter().any(|item| item.starts_with("order")));
}

#[test]
fn a_zone_rolled_back_and_cut_from_the_authority_releases_nothing() {
    const NORTH: &str = "relay:north:0";
    let story = Story::new(|work| {
        let month = Duration::from_secs(30 * 86_400);
        for name in ["near-b", "near-c"] {
            work.device(name, "relief", "north").initial_grant("a", name, month);
        }
        work.untimed_phase("fill").send("a", &["near-b", "near-c"], 1_000, 200).await_repair(PATIENCE_S);
        work.untimed_phase("revoke").fault(Snapshot, NORTH).revoke_devices(&["near-b"]);
        work.untimed_phase("roll back").fault(Rollback, NORTH).fault(CutAuthority, NORTH).fault(Start, NORTH);
        work.phase("collect").hostile(&["near-b"], HostileMode::Greedy).online(&["near-b", "near-c"]);
        work.at(3_000).offline(&["a"]).settle(PATIENCE_S);
    });
    let (history, _) = story.play(|run| {
        let cluster = run.cluster();
        let (asker, north) = (Phone::join(&cluster, "asker"), cluster.relay("north", 0).unwrap());
        run.play_until("roll back").unwrap();
        assert!(run.await_revocations(PATIENCE));
        run.play_until("collect").unwrap();
        eventually("north listens", || TcpStream::connect(north.address).is_ok());
        let (parcels, reason) = Raw::connect(&asker, &north).collect();
        assert!(parcels.is_empty());
        assert!(matches!(reason, Some(Reason::Starting | Reason::CheckpointStale)), "{reason:?}");
    });
    let cut_off = history.between("collect", "finale");
    assert_eq!(cut_off.delivered("a", "near-c"), history.sent("a"));
    assert!(!cut_off.handed("a", "near-c").contains(&NORTH.into()));
    assert!(history.handed("a", "near-b").is_empty());
}

#[test]
fn a_revoked_queue_leaves_all_three_disks() {
    let story = Story::new(|work| {
        work.untimed_phase("fill").send("a", &["b"], 1_000, 100_000).await_repair(PATIENCE_S);
        work.untimed_phase("restart");
        for action in [Kill, Start] {
            work.fault(action, "relay:north:0").fault(action, "relay:south:0").fault(action, "relay:west:0");
        }
        work.await_repair(PATIENCE_S).fault(Kill, "relay:west:0").revoke_devices(&["b"]);
        work.untimed_phase("return").fault(Start, "relay:west:0").untimed_phase("end");
    });
    let (history, _) = story.play(|run| {
        let relays = relays(&run.cluster());
        run.play_until("restart").unwrap();
        eventually("all three hold the queue", || relays.iter().all(|relay| data_bytes(relay) > 130 << 20));
        run.play_until("return").unwrap();
        assert!(run.await_revocations(PATIENCE));
        run.play_until("end").unwrap();
        // An empty relay takes 32 MiB.
        eventually("the space is back", || relays.iter().all(|relay| data_bytes(relay) < 34 << 20));
    });
    assert_eq!((history.accepted("b").len(), history.handed("a", "b").len()), (100_000, 0));
}

#[test]
fn granting_an_edge_again_revives_nothing() {
    let story = Story::new(|work| {
        work.untimed_phase("fill").send("a", &["b"], 200, 100_000);
        work.untimed_phase("regrant").revoke_edges(&[("a", "b")]).grant(&[("a", "b")], 86_400);
        work.untimed_phase("anew").send("a", &["b"], 200, 1_000).online(&["b"]).settle(PATIENCE_S);
    });
    let (history, _) = story.play(|_| {});
    let sent = history.sent("a");
    assert_eq!((sent.len(), history.accepted("b").len()), (101_000, 101_000));
    assert_eq!(history.delivered("a", "b"), sent[100_000..]);
}
