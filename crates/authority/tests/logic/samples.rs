//! Data that earlier releases wrote must go on opening. The samples' keys come from a public seed.

use postern_admin::*;
use postern_authority::{Command, FormatError, Snapshot};
use postern_wire::RequestId;

use crate::requests::{DAY_MS, ask, device, edge, enrolment};
use crate::rig::{Rig, seconds};

const SNAPSHOT: &[u8] = include_bytes!("../samples/snapshot-v1");
/// Commands from the start of the log, one a line, in hex.
const LOG: &str = include_str!("../samples/log-v1");

fn assert_opens(mut rig: Rig, backup: &[u8]) {
    rig.take_over(Some(backup));
    let status = rig.status();
    assert_eq!(
        (status.devices, status.grants, status.revocation_committed, status.relays.len()),
        (2, 3, 3, 3)
    );
}

#[test]
fn a_version_1_snapshot_opens() {
    assert_opens(Rig::without_relays(64), SNAPSHOT);
}

#[test]
fn a_snapshot_with_a_wrong_index_is_an_error_and_no_panic() {
    let mut dangling = 0;
    for (at, value) in (0..SNAPSHOT.len()).flat_map(|at| [(at, 0), (at, 100)]) {
        let mut bytes = SNAPSHOT.to_vec();
        bytes[at] = value;
        dangling += usize::from(matches!(Snapshot::read(&bytes[..]), Err(FormatError::Dangling)));
    }
    assert!(dangling > 0);
}

#[test]
fn a_version_1_log_replays() {
    let mut rig = Rig::without_relays(64);
    rig.authority = rig.blank_node();
    for line in LOG.lines() {
        rig.authority.apply(rig.now, &Command(hex::decode(line).unwrap().into())).unwrap();
    }
    let backup = rig.backup();
    assert_opens(rig, &backup);
}

/// Returns the state that both give.
fn replay(rig: &mut Rig, log: &str, snapshot: &[u8]) -> Vec<u8> {
    rig.use_earlier_genesis();
    replay_on_genesis(rig, log, snapshot)
}

pub(crate) fn replay_on_genesis(rig: &mut Rig, log: &str, snapshot: &[u8]) -> Vec<u8> {
    rig.authority = rig.blank_node();
    for line in log.lines() {
        rig.authority.apply(rig.now, &Command(hex::decode(line).unwrap().into())).unwrap();
    }
    let replayed = rig.backup();
    rig.authority.restore(Snapshot::read(snapshot).unwrap());
    assert_eq!(hex::encode(&replayed), hex::encode(rig.backup()));
    replayed
}

/// Release 0.1.0 wrote both from one history, with a restore, replacements and suspensions.
#[test]
fn a_version_1_log_replays_to_what_its_snapshot_has() {
    let (log, snapshot) =
        (include_str!("../samples/log-v1-restored"), include_bytes!("../samples/snapshot-v1-restored"));
    replay(&mut Rig::without_relays(64), log, snapshot);
}

/// Release 0.2.0 wrote both from one history, with a retirement, a restore and resumptions in it.
#[test]
fn a_version_2_log_replays_to_what_its_snapshot_has() {
    let mut rig = Rig::without_relays(64);
    let replayed =
        replay(&mut rig, include_str!("../samples/log-v2"), include_bytes!("../samples/snapshot-v2"));
    rig.take_over(Some(&replayed));
    let status = rig.status();
    assert_eq!((status.devices, status.grants, status.revocation_committed, status.signer), (3, 3, 7, 4));
    assert!(!rig.has_problem("restoring"));
}

/// Release 0.3.0 wrote both from one history of 90 commands, with rules, rosters, replacements and suspensions.
#[test]
fn a_version_3_log_replays_to_what_its_snapshot_has() {
    let mut rig = Rig::without_relays(4);
    let replayed =
        replay(&mut rig, include_str!("../samples/log-v3"), include_bytes!("../samples/snapshot-v3"));
    rig.take_over(Some(&replayed));
    assert!(rig.status().revocation_committed > 10);
}

/// Release 0.4.0 wrote both. Its time went five hours ahead, three edges were granted, and the time was set back in two
/// steps. An end of each edge then moved to another mission, under a date that is earlier than the grant's.
#[test]
fn acts_keep_their_order_across_a_time_that_a_release_has_set_back() {
    let mut rig = Rig::new(1);
    let (log, snapshot) =
        (include_str!("../samples/log-v4-set-back"), include_bytes!("../samples/snapshot-v4-set-back"));
    let replayed = replay(&mut rig, log, snapshot);
    rig.now = rig.now + seconds(120);
    rig.take_over(Some(&replayed));
    // The sample's own cannot sign a lease.
    rig.authority.set_members(rig.nodes.clone());
    rig.await_ready();
    let (expiring_within_ms, validity) = (90 * DAY_MS, Validity::ForMs(90 * DAY_MS));
    let all = RenewGrants { expiring_within_ms, validity, skip_lapsed: false, mission: None, dry_run: false };
    let found = ask!(rig, Request::RenewGrants(all) => GrantsRenewed);
    assert_eq!((found.renewed, found.parted), (0, 3));
}

/// Release 0.4.0 put back an end, an id and a mover's term, which then lapsed. Another key changed the first two again.
#[test]
fn a_version_4_log_replays_and_still_tells_what_a_key_has_touched() {
    let mut rig = Rig::without_relays(4);
    rig.add_relays(1);
    rig.await_ready();
    rig.run(seconds(120));
    let (log, snapshot) =
        (include_str!("../samples/log-v4-undone"), include_bytes!("../samples/snapshot-v4-undone"));
    let replayed = replay(&mut rig, log, snapshot);
    rig.take_over(Some(&replayed));
    let mut restrict = Restrict { preview: true, ..rig.restriction(Action::Revoke, Vec::new()) };
    restrict.selection.issued_by = Some("lee".into());
    let hit = ask!(rig, Request::Restrict(restrict) => Restricted);
    assert_eq!(hit.undone_names, ["dam: talk none, and it ends now", "ben has no id"]);
}

/// Release 0.5.0 wrote both, and named nobody for dropping out of `everyone`, which `kim` had given the north. `ana` went
/// south, `ben` left his only mission and `hq` moved to a new one. `eve` is back by a key that is suspended.
#[test]
fn a_version_5_log_replays_and_relays_then_hear_who_had_dropped_out() {
    let mut rig = Rig::without_relays(4);
    rig.add_relays(1);
    rig.await_ready();
    let (log, snapshot) =
        (include_str!("../samples/log-v5-filled"), include_bytes!("../samples/snapshot-v5-filled"));
    let replayed = replay_on_genesis(&mut rig, log, snapshot);
    rig.now = rig.now + seconds(20);
    rig.relays[0].reissuing_checkpoints = 0;
    rig.take_over(Some(&replayed));
    rig.await_ready();
    rig.run(seconds(2));
    // Relays end no order by the silence of the old editions until the new ones are named (permit-722).
    assert!(rig.relays[0].reissuing_checkpoints > 0 && !rig.relays[0].checkpoint().is_reissuing);
    let (gate, tag) = (rig.relays[0].gate(), rig.tag_of("everyone"));
    let has_left = ["ana", "ben", "hq"].map(|it| gate.revocations.has_left(rig.show(it).device.id, tag));
    assert_eq!(has_left, [true, true, false]);
    assert_eq!(Vec::from_iter(rig.show("eve").device.missions.iter().map(|it| it.suspended)), [true; 2]);

    let mut restrict = Restrict { preview: true, ..rig.restriction(Action::Revoke, Vec::new()) };
    restrict.selection.issued_by = Some("kim".into());
    let hit = ask!(rig, Request::Restrict(restrict) => Restricted);
    assert_eq!(hit.undone_names, ["everyone: members named, talk none"]);
}

#[test]
#[ignore = "writes samples of the present version into the temporary folder"]
fn write_samples() {
    let mut rig = Rig::new(1);
    let (invite, key) = (rig.add_devices("m", &["a", "b", "c"]).remove(0).invite, rig.new_key());
    rig.join(enrolment(&invite, key)).unwrap();
    rig.grant(&[("a", "b"), ("a", "c")]);
    ask!(rig, Request::AddOperator(AddOperator { name: "second".into(), key, role: Role::Viewer, valid_ms: 1, missions: Vec::new() }) => Operator);
    rig.revoke(edge("a", "c"));
    rig.revoke(device("c"));
    ask!(rig, Request::ReplaceDevice { request: RequestId([1; 16]), name: "b".into(), reason: "lost".into(), shown: None, is_broken: false } => DeviceReplaced);
    rig.run(seconds(1));
    let folder = std::path::Path::new(env!("CARGO_TARGET_TMPDIR"));
    std::fs::write(folder.join("snapshot"), rig.backup()).unwrap();
    std::fs::write(
        folder.join("log"),
        rig.applied.iter().map(|command| hex::encode(&command.0) + "\n").collect::<String>(),
    )
    .unwrap();
}

#[test]
fn nothing_is_written_in_a_version_that_release_0_5_reads() {
    let rig = Rig::new(1);
    assert!(rig.backup()[0] > 5 && rig.applied.iter().all(|command| command.0[0] > 5));
}
