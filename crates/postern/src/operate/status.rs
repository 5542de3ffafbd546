use anyhow::Result;
use postern_admin::{Copies, LargeQueue, LargeSender, Problem, RelayInfo, RelayState, Status};

use crate::context::Context;
use crate::human::{self, count, number};
use crate::table::table;

pub(crate) fn run(context: &Context) -> Result<()> {
    let status = context.admin()?.status()?;
    context.out.result(&status, describe(&status))
}

fn describe(status: &Status) -> String {
    let revocation =
        match (status.revocation, status.revocation - status.revocation_committed.min(status.revocation)) {
            (0, _) => "none yet".into(),
            (latest, 0) => format!("{latest}, committed"),
            (latest, pending) => format!("{latest}, with {pending} PENDING"),
        };
    let mut parts = vec![format!(
        "Network     {}\nLeader      {} at {}\nCheckpoint  {} at {}\nRevocation  {revocation}\nEnrolled    {}, {}\nCopies      {}",
        status.network,
        status.leader_zone,
        status.leader,
        status.checkpoint,
        human::time(status.time.early),
        count(status.devices, "device"),
        count(status.grants, "grant"),
        describe_copies(&status.copies),
    )];
    let relays: Vec<_> = status.relays.iter().filter(|relay| relay.state != RelayState::Removed).collect();
    if !relays.is_empty() {
        parts.push(table(RELAY_HEADINGS, relays.into_iter().map(relay_cells)));
    }
    if !status.largest_queues.is_empty() {
        parts.push(table(
            ["largest queues", "bundles", "size"],
            status.largest_queues.iter().map(queue_cells),
        ));
    }
    if !status.largest_senders.is_empty() {
        parts.push(table(
            ["largest senders", "most at", "size"],
            status.largest_senders.iter().map(sender_cells),
        ));
    }
    parts.push(match (&status.problems[..], status.ready) {
        ([], true) => "All is well.".into(),
        ([], false) => "Not ready yet.".into(),
        (problems, _) => describe_problems(problems),
    });
    parts.join("\n\n")
}

fn queue_cells(queue: &LargeQueue) -> [String; 3] {
    let note = if queue.quarantined { " (quarantined)" } else { "" };
    [format!("{}:{}{note}", queue.from, queue.to), number(queue.bundles), human::bytes(queue.bytes)]
}

fn sender_cells(sender: &LargeSender) -> [String; 3] {
    let note = if sender.revoked { " (revoked)" } else { "" };
    [format!("{}{note}", sender.name), sender.relay.clone(), human::bytes(sender.bytes)]
}

fn describe_copies(copies: &Copies) -> String {
    let Copies { partitions, short_of_copies, delayed, moving, repair_bundles_done, repair_bundles_total } =
        *copies;
    let mut text = format!(
        "{}: {short_of_copies} short of copies, {delayed} delayed, {moving} moving",
        count(partitions, "partition")
    );
    if repair_bundles_total > 0 {
        text += &format!(
            "; repair has copied {} of {}",
            number(repair_bundles_done),
            count(repair_bundles_total, "bundle")
        );
    }
    text
}

pub(super) fn describe_problems(problems: &[Problem]) -> String {
    let describe = |Problem { message, mend, .. }: &Problem| match mend {
        Some(command) => format!("! {message}\n    To mend it: {command}"),
        None => format!("! {message}"),
    };
    problems.iter().map(describe).collect::<Vec<_>>().join("\n")
}

pub(crate) const RELAY_HEADINGS: [&str; 9] =
    ["relay", "zone", "address", "state", "checkpoint age", "whole", "queued", "disk", "devices"];

pub(crate) fn relay_cells(relay: &RelayInfo) -> [String; 9] {
    let mut state = human::word(&relay.state);
    let expected = matches!(relay.state, RelayState::Active | RelayState::Maintenance | RelayState::Draining);
    if expected && !relay.connected {
        state +=
            &relay.silent_ms.map_or(", SILENT".into(), |ms| format!(", SILENT for {}", human::span_ms(ms)));
    }
    [
        relay.name.clone(),
        relay.zone.clone(),
        relay.address.clone(),
        state,
        human::or_dash(relay.checkpoint_age_ms.map(human::span_ms)),
        format!("{}/{}", relay.partitions_whole, relay.partitions),
        number(relay.bundles),
        human::bytes(relay.disk_bytes) + if relay.disk_full { " FULL" } else { "" },
        number(relay.devices_connected),
    ]
}
