//! Every operation and every fault but the throttle, which needs root, on two relays a zone.

use std::path::Path;

use crate::FaultAction::{
    Corrupt, Cut, CutAuthority, CutDirect, Heal, Kill, Pause, Resume, Rollback, Snapshot, Start, Wipe,
};
use crate::{Builder, HostileMode, Layout, Workload, WorkloadError};

const HONEST: [&str; 5] = ["hq", "ada", "ben", "cleo", "dev"];
const STOLEN: [&str; 3] = ["lost", "grabber", "staller"];
const DAY_MS: i64 = 86_400_000;

pub(super) fn write(dir: &Path, seed: u64) -> Result<Workload, WorkloadError> {
    let mut work = Builder::create(dir, Layout::new("smoke", seed, 2))?;
    work.mission("field", &[&HONEST[..], &STOLEN].concat()).mission("depot", &["eli", "fay"]);

    work.untimed_phase("fill").send("hq", &["ada", "ben", "lost", "grabber"], 200, 50);
    work.send("hq", &["staller"], 8_000, 100).send("ben", &["ada"], 100_000, 2).send(
        "lost",
        &["cleo"],
        64,
        3,
    );
    work.send_valid_for("eli", &["fay"], 64, 2, 1).send("eli", &["fay"], 64, 2);

    work.phase("devices").slow_link(&["ben"], 2_000, 60).online(&HONEST).online(&["eli"]);
    work.grant(&[("eli", "hq")], 3_600).skew("device:dev", -DAY_MS).fault(Snapshot, "device:cleo");
    chatter(work.at(300)).at(500).offline_abruptly(&["ada"]).offline(&["dev"]);
    chatter(work.at(600)).at(800).fault(Kill, "device:hq").fault(Rollback, "device:cleo");
    work.at(900).fault(Start, "device:hq").fault(Start, "device:cleo").online(&HONEST);
    chatter(work.at(1_000)).send("eli", &["hq"], 64, 2);
    work.at(1_500).fast_link(&["ben"]).skew("device:dev", 0).online(&["fay"]).settle(60);

    work.phase("revocation").hostile(&["staller"], HostileMode::Stall).online(&["staller"]);
    work.at(300).revoke_devices(&STOLEN).revoke_edges(&[("ada", "ben")]);
    work.at(700).hostile(&["grabber"], HostileMode::Greedy).online(&["grabber", "lost"]);
    work.at(1_000).grant(&[("ada", "ben")], 3_600);
    chatter(work.at(1_500)).settle(60);

    work.phase("outages").fault(Snapshot, "relay:north:0").skew("relay:south:1", DAY_MS);
    let outages = [
        (Kill, Start, "relay:west:0"),
        (Pause, Resume, "relay:south:0"),
        (Cut, Heal, "zone:west"),
        (CutAuthority, Heal, "relay:north:1"),
        (Pause, Resume, "authority:leader"),
        (CutDirect, Heal, "relay:south:0"),
    ];
    for (turn, (action, undo, target)) in (0..).zip(outages) {
        chatter(work.at(turn * 600).fault(action, target)).at(turn * 600 + 500).fault(undo, target);
    }
    work.skew("relay:south:1", 0).await_repair(90).settle(90);

    for (action, target) in [(Rollback, "relay:north:0"), (Wipe, "relay:south:0"), (Corrupt, "relay:west:1")]
    {
        chatter(work.phase(&action.to_string()).offline(&["ben"]));
        chatter(work.at(200).fault(action, target)).at(400).fault(Start, target).online(&["ben"]);
        work.await_repair(90).settle(90);
    }
    work.finish()
}

/// Each honest device writes to the next.
fn chatter(work: &mut Builder) -> &mut Builder {
    for (from, to) in HONEST.iter().zip(HONEST.iter().cycle().skip(1)) {
        work.send(from, &[to], 120, 3);
    }
    work
}
