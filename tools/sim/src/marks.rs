//! The rare paths that a batch of seeds must reach. Without them, a fault that can no longer strike
//! would look like one that is survived.

use crate::Counters;

/// The batch that CI runs.
pub const QUICK_SEEDS: u64 = 300;
const LONG_SEEDS: u64 = 5_000;

/// Names as `--counters` prints them. Each is expected in ten seeds or more of its batch, so that no
/// change misses one by chance.
const QUICK: &[&str] = &[
    "authority: adopting a revocation that a relay has and the log lacks",
    "authority: the relays have given back what the log had lost",
    "device_core: custodians have answered about an expired bundle",
    "device_core: stored by a relay without a fresh lease",
    "device_core: the relay's time is doubted",
    "relay: fenced",
    "relay: the checkpoint is stale; releases wait",
    "relay: the store is damaged; peers will supply what is lost",
    "sim: authority restored from a snapshot",
    "sim: authority restored to just before a committed revocation",
    "sim: authority restored to just before a grant",
    "sim: authority restored while a grant was pending",
    "sim: branched",
    "sim: bundle dated after it was queued",
    "sim: call served at once",
    "sim: call served once confirmed",
    "sim: cancellation answered with a block",
    "sim: dead-man timer fired",
    "sim: drained relay removed",
    "sim: drill: a death during a move",
    "sim: drill: every machine reboots",
    "sim: drill: survivors restart in turn",
    "sim: expired",
    "sim: file delivered",
    "sim: file reported as collected",
    "sim: file reported as never handed",
    "sim: key refused for another bundle",
    "sim: member dropped out of a filled mission and returned",
    "sim: not_member",
    "sim: order pending on a lease holder",
    "sim: order repeated by a standby",
    "sim: phone delayed with two custodians in reach",
    "sim: phone restored, and did go back",
    "sim: phone restored to an older backup",
    "sim: phone told that its disk is full",
    "sim: primary died with its events unread",
    "sim: proposals lost in an election",
    "sim: proposals of a deposed leader",
    "sim: quarantined",
    "sim: receipt forged in a merge",
    "sim: relay could not open its store",
    "sim: relay exited after a disk failure",
    "sim: relay written off",
    "sim: repeat answered with the first bundle",
    "sim: replayed call not served",
    "sim: reported as never handed",
    "sim: sender told that a bundle is superseded",
    "sim: restored",
    "sim: return to a mission",
    "sim: sender told that an order's end has left",
    "sim: sender told that a bundle is cancelled",
    "sim: sender told that a file was stopped",
    "sim: sender told that its mail is held",
    "sim: stored answer checked against the disks",
    "sim: stored piece checked against the disks",
    "sim: sync done",
    "sim: sync out of bytes",
    "sim: urgent bundle delivered",
    "sim: whole authority wiped",
    "store: sorting",
    "store: the disk is full",
];
const LONG: &[&str] = &[
    "device_core: a file that another copy of this device has begun cannot be finished",
    "device_core: a slip tells of a file that another copy of this device has read of",
    "relay: a peer's placement cannot be verified yet",
    "relay: a survivor answers alone",
    "relay: a survivor pairs on its peer's word",
    "relay: an heir hands a seat back",
    "sim: authority restored while an invite was open",
    "sim: call that was held back served at once",
    "sim: handover from a paused relay's kernel",
    "sim: loss after a repair",
    "sim: order addressed to a late joiner",
    "sim: receipt altered under its tags",
    "sim: receipt signed falsely by its phone",
    "sim: restored authority resumed without a relay",
    "sim: restored authority was given a new key",
    "sim: restriction kept by nodes",
    "sim: restriction kept by relays",
    "store: a file is damaged: its end is cut off",
    "store: merging runs",
];

/// What a batch of that many seeds should have done, and did not. Every kind of fault counts too.
pub fn unreached(counters: &Counters, seeds: u64) -> Vec<String> {
    let faults = crate::fault_names().map(|name| format!("sim: {name}"));
    let quick = faults.chain(QUICK.iter().map(|mark| mark.to_string())).filter(|_| seeds >= QUICK_SEEDS);
    let long = LONG.iter().map(|mark| mark.to_string()).filter(|_| seeds >= LONG_SEEDS);
    quick.chain(long).filter(|mark| counters.get(mark).is_none_or(|count| *count == 0)).collect()
}
