use anyhow::Result;
use postern_admin::{
    AuthorityNode, Condition, Copies, ErrorKind, LargeQueue, LargeSender, Problem, RelayInfo, RelayState,
    Status,
};

use postern_operator::NO_LEADER;

use crate::context::Context;
use crate::human::{self, count, number};
use crate::table::table;

pub(crate) fn run(context: &Context) -> Result<()> {
    let status = context.admin()?.status().map_err(|mut error| {
        if error.kind == ErrorKind::Unavailable {
            error.message = format!("{NO_LEADER}\n{}", error.message);
        }
        error
    })?;
    context.out.result(&status, describe(&status))
}

fn describe(status: &Status) -> String {
    let revocation =
        match (status.revocation, status.revocation - status.revocation_committed.min(status.revocation)) {
            (0, _) => "none yet".into(),
            (latest, 0) => format!("{latest}, committed"),
            (latest, pending) => format!("{latest}, with {pending} PENDING"),
        };
    let diagnosis = &status.diagnosis;
    let mut parts = vec![format!("{}\n{}", diagnosis.headline, diagnosis.summary.join("\n"))];
    parts.push(describe_problems(&status.problems));
    parts.push(status.notes.iter().map(|note| format!("- {}", note.message)).collect::<Vec<_>>().join("\n"));
    parts.push(format!(
        "Network     {}\nLeader      {} at {}\nCheckpoint  {} at {}\nRevocation  {revocation}\nEnrolled    {}, and {} made so far\nCopies      {}",
        status.network,
        status.leader_zone,
        status.leader,
        status.checkpoint,
        human::time(status.time.early),
        count(status.devices, "device"),
        count(status.grants, "grant"),
        if status.copies.known { describe_copies(&status.copies) } else { "not known yet".into() },
    ));
    parts.push(table(
        ["authority node", "address", "state", "version"],
        status.authority.iter().map(node_cells),
    ));
    let relays: Vec<_> = status.relays.iter().filter(|relay| relay.state != RelayState::Removed).collect();
    if !relays.is_empty() {
        parts.push(table(RELAY_HEADINGS, relays.into_iter().map(relay_cells)));
    }
    if !status.largest_queues.is_empty() {
        parts.push(table(
            ["largest queues", "bundles", "files", "size"],
            status.largest_queues.iter().map(queue_cells),
        ));
    }
    if !status.largest_senders.is_empty() {
        parts.push(table(
            ["largest senders", "most at", "size"],
            status.largest_senders.iter().map(sender_cells),
        ));
    }
    parts.retain(|part| !part.trim().is_empty());
    parts.join("\n\n")
}

fn node_cells(node: &AuthorityNode) -> [String; 4] {
    [node.zone.clone(), node.address.clone(), human::word(&node.state), human::or_dash(node.version.clone())]
}

fn queue_cells(queue: &LargeQueue) -> [String; 4] {
    let note = if queue.quarantined { " (quarantined)" } else { "" };
    [
        format!("{}:{}{note}", queue.from, queue.to),
        number(queue.bundles),
        number(queue.files),
        human::bytes(queue.bytes),
    ]
}

fn sender_cells(sender: &LargeSender) -> [String; 3] {
    let note = if sender.revoked { " (revoked)" } else { "" };
    [format!("{}{note}", sender.name), sender.relay.clone(), human::bytes(sender.bytes)]
}

fn describe_copies(copies: &Copies) -> String {
    let Copies {
        partitions,
        short_of_copies,
        delayed,
        moving,
        repair_bundles_done,
        repair_bundles_total,
        ..
    } = *copies;
    let mut text = format!(
        "{}: {short_of_copies} short of copies, {delayed} delayed, {moving} moving",
        count(partitions, "partition")
    );
    if repair_bundles_done > 0 {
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
        Some(command) => format!("! {message}\n    Next step: {command}"),
        None => format!("! {message}"),
    };
    problems.iter().map(describe).collect::<Vec<_>>().join("\n")
}

pub(crate) const RELAY_HEADINGS: [&str; 10] =
    ["relay", "zone", "address", "state", "checkpoint age", "whole", "queued", "disk", "devices", "version"];

pub(crate) fn relay_cells(relay: &RelayInfo) -> [String; 10] {
    let mut state = human::word(&relay.state);
    match (relay.condition, relay.silent_ms) {
        (Condition::Well | Condition::OutOfService, _) => {}
        (Condition::Unheard, _) => state += ", not heard yet",
        (Condition::Silent, Some(ms)) => state += &format!(", SILENT for {}", human::span_ms(ms)),
        (condition, _) => state += &format!(", {}", human::word(&condition).to_uppercase()),
    }
    let if_known = |figure: String| if relay.reporting { figure } else { "?".into() };
    [
        relay.name.clone(),
        relay.zone.clone(),
        relay.address.clone(),
        state,
        if_known(human::or_dash(relay.checkpoint_age_ms.map(human::span_ms))),
        format!("{}/{}", if_known(relay.partitions_whole.to_string()), relay.partitions),
        if_known(number(relay.bundles)),
        if_known(human::bytes(relay.disk_bytes)),
        if_known(number(relay.devices_connected)),
        human::or_dash(relay.version.clone()),
    ]
}
