//! Relays' conditions in words, each with the least destructive next step.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Condition, Problem};
use postern_wire::RelayId;

use super::conditions::Conditions;
use super::disks;
use super::naming::{names, some, subject};
use super::survey::Survey;
use super::{View, links, silence, stuck_work};
use crate::leader::wording::{argument, count, problem};
use crate::state::Relay;

/// Relays of one zone that have the same trouble share a line.
pub(super) fn problems(view: View, survey: &Survey, conditions: &Conditions) -> Vec<Problem> {
    let relays = &view.state.roster.relays;
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (id, condition) in conditions.all() {
        groups.entry((condition, &relays[&id].zone)).or_default().push(id);
    }
    let mut problems = Vec::from_iter(data_missing(view));
    for ((condition, zone), ids) in &groups {
        let each = |describe: fn(View, RelayId) -> Option<Problem>| {
            ids.iter().filter_map(move |id| describe(view, *id))
        };
        let all = |code, what: &str| Some(problem(code, format!("{}: {what}", subject(view, ids)), None));
        match condition {
            Condition::Silent => problems.extend(silence::problems(view, survey, conditions, zone, ids)),
            Condition::CutFromAuthority => problems.extend(all(
                "relay_cut_from_authority",
                "reached by peers but not heard by the authority, so storing but releasing nothing; check the route to the authority's nodes",
            )),
            Condition::Cloned => problems.extend(each(cloned)),
            Condition::CutFromPeers => problems.extend(all(
                "relay_cut_from_peers",
                "heard by the authority but reaching no peer, so copies are missed; check the routes and firewalls between the zones",
            )),
            Condition::Unreachable => problems.extend(each(unreachable)),
            Condition::DiskStuck => problems.extend(all(
                "disk_stuck",
                "the disk finishes no write, or hangs in a read, so counting as failed; mend the disk; after a minute, any other relays in its zone take over",
            )),
            Condition::Stale => problems.extend(all(
                "relay_stale",
                "no fresh checkpoint, so releasing nothing; the relay's log says why",
            )),
            Condition::DiskFull | Condition::DiskCrowded => problems.extend(each(short_of_space)),
            Condition::CatchingUp => {
                let partitions = ids.iter().map(|id| survey.share(*id).unfinished()).sum();
                let awaited = awaited_by(view, ids.iter().copied());
                let from = if awaited.is_empty() { String::new() } else { format!(" from {}", names(view, &awaited)) };
                problems.extend(all("relay_catching_up", &format!("catching {} up{from}", count(partitions, "partition"))));
            }
            Condition::Well => {
                let back: Vec<_> = ids.iter().copied().filter(|id| survey.share(*id).vacant > 0).collect();
                let what = "heard, but copies there count only once a peer is in touch";
                let message = format!("{}: {what}", subject(view, &back));
                problems.extend((!back.is_empty()).then(|| problem("relay_uncounted", message, None)));
            }
            Condition::Unheard | Condition::OutOfService => {}
        }
    }
    problems.extend(relays.keys().flat_map(|id| stuck_work::problems(view, *id)));
    problems.extend(overloaded(view));
    problems.extend(unplaced(view));
    problems.extend(saturated(view));
    problems.extend(links::thin(view));
    problems.extend(stranded(view));
    problems.extend(wakes_failing(view));
    let cuts: Vec<_> = conditions.other_cuts().collect();
    if !cuts.is_empty() {
        let name = |id| view.state.roster.name(id);
        let pairs = cuts.iter().map(|(from, to)| format!("{} cannot reach {}", name(*from), name(*to)));
        problems.push(problem(
            "peers_cut",
            format!("{}; check the routes and firewalls between them", some(pairs.collect())),
            None,
        ));
    }
    let awaited = awaited_by(view, relays.keys().copied());
    let holding_up = |(id, relay)| {
        gone(view, survey, id, relay, awaited.contains(id) && conditions.of(*id) == Condition::Silent)
    };
    problems.extend(relays.iter().filter_map(holding_up));
    problems
}

/// The cause of a shortfall that nothing else explains.
pub(super) fn missed_copies(view: View, survey: &Survey) -> Option<Problem> {
    let behind: Vec<_> = survey
        .relays
        .iter()
        .filter(|(_, share)| share.in_step < share.partitions)
        .map(|(id, _)| *id)
        .collect();
    let message =
        format!("{}: fetching copies that were missed while a link was down or busy", subject(view, &behind));
    (!behind.is_empty()).then(|| problem("relay_merging", message, None))
}

fn unplaced(view: View) -> impl Iterator<Item = Problem> {
    view.reign.relays().tracker.unplaced().iter().filter_map(move |(id, unplaced)| {
        let zone = argument(&view.state.roster.relays.get(id)?.zone);
        let message = format!(
            "{}: {} of up to {} MiB cannot move, since no other running relay in {zone} has the room; enlarge a disk \
             there or add a relay",
            subject(view, &[*id]),
            count(unplaced.partitions, "partition"),
            unplaced.largest_bytes.div_ceil(1 << 20),
        );
        Some(problem("no_room", message, format!("postern relay add NAME --zone {zone} --address HOST:PORT")))
    })
}

/// Apart from the conditions, since a relay that is catching up may be saturated too.
fn saturated(view: View) -> Option<Problem> {
    let report = |id: &RelayId| Some((*id, view.reign.relays().tracker.recent_report(*id, view.now)?));
    let (ids, reports): (Vec<_>, Vec<_>) =
        view.state.roster.relays.keys().filter_map(report).filter(|(_, report)| report.saturated).unzip();
    let seconds = reports.iter().map(|report| report.longest_wait_ms / 1_000).max()?;
    let devices = count(reports.iter().map(|report| report.drains_waiting as usize).sum(), "device");
    let message = format!(
        "{}: the disk or the processor cannot keep up, with {devices} in line and waits of up to {seconds} s; a restart will not \
         help, so if this lasts, use a faster machine or add a relay to the zone",
        subject(view, &ids)
    );
    Some(problem("relay_saturated", message, None))
}

fn overloaded(view: View) -> Option<Problem> {
    let report =
        |id: &RelayId| Some((*id, view.reign.relays().tracker.recent_report(*id, view.now)?.overload_ms));
    let (ids, waits): (Vec<_>, Vec<_>) =
        view.state.roster.relays.keys().filter_map(report).filter(|(_, wait)| *wait > 0).unzip();
    let seconds = waits.into_iter().max()? as f64 / 1e3;
    let message = format!(
        "{}: the processor cannot keep up, so senders are slowed and answers take {seconds:.1} s or more; a restart \
         will not help, so if this lasts, give each relay a core of its own or add a relay to the zone",
        subject(view, &ids)
    );
    Some(problem("relay_overloaded", message, None))
}

fn data_missing(view: View) -> Option<Problem> {
    let is_blank = |id: &RelayId| {
        view.reign.relays().tracker.recent_report(*id, view.now).is_some_and(|it| it.partitions_blank > 0)
    };
    let ids = Vec::from_iter(view.state.roster.relays.keys().copied().filter(is_blank));
    let what = "started on an empty `data`, and no peer has a copy, so accepting nothing there; mount the data \
        disks, and only if those are lost for good, remove `disk.toml` from each relay's folder and restart it";
    (!ids.is_empty()).then(|| problem("data_missing", format!("{}: {what}", subject(view, &ids)), None))
}

fn stranded(view: View) -> Option<Problem> {
    let report =
        |id: &RelayId| Some((*id, view.reign.relays().tracker.recent_report(*id, view.now)?.stranded));
    let (ids, counts): (Vec<_>, Vec<_>) =
        view.state.roster.relays.keys().filter_map(report).filter(|(_, devices)| *devices > 0).unzip();
    let devices = count(counts.into_iter().max()? as usize, "device");
    let message = format!(
        "{}: lacking grants or cards, for which the mail of at least {devices} has waited over 10 s; if this lasts, \
         restart one such relay at a time",
        subject(view, &ids)
    );
    Some(problem("mail_stranded", message, None))
}

fn wakes_failing(view: View) -> Option<Problem> {
    let report =
        |id: &RelayId| Some((*id, view.reign.relays().tracker.recent_report(*id, view.now)?.wakes.as_ref()?));
    let (ids, reports): (Vec<_>, Vec<_>) =
        view.state.roster.relays.keys().filter_map(report).filter(|(_, it)| it.failing_ms.is_some()).unzip();
    let worst = reports.iter().max_by_key(|report| (report.unwoken, report.failing_ms))?;
    let unwoken = match worst.unwoken as usize {
        0 => "though no phone waits for one now".to_owned(),
        phones => format!(
            "and at one relay {} with mail could not be woken, {} of them for an unknown token",
            count(phones, "phone"),
            worst.unknown_tokens
        ),
    };
    let message = format!(
        "{}: calls to the wake webhook fail, {unwoken}; the last failure: {:?}; check `wake_url` and the push service",
        subject(view, &ids),
        worst.last_failure
    );
    Some(problem("wakes_failing", message, None))
}

fn cloned(view: View, id: RelayId) -> Option<Problem> {
    let Relay { name, address, .. } = &view.state.roster.relays[&id];
    let name = argument(name);
    let message = format!(
        "relay {name} runs twice: two processes report under its key; stop the one that is not at {address}, \
         and only if that is not yours, use `postern relay revoke {name}`"
    );
    Some(problem("relay_cloned", message, None))
}

fn unreachable(view: View, id: RelayId) -> Option<Problem> {
    let Relay { name, address, .. } = &view.state.roster.relays[&id];
    let (name, port) = (argument(name), view.reign.relays().tracker.report(id, view.now)?.0.port);
    let (host, listed) = address.rsplit_once(':')?;
    let (cause, new) = if port != 0 && listed.parse() != Ok(port) {
        (
            format!("it listens on port {port}; start it on the listed port, or"),
            argument(&format!("{host}:{port}")),
        )
    } else {
        ("open its firewall, or if it has moved,".to_owned(), "HOST:PORT".to_owned())
    };
    let message =
        format!("relay {name} runs, but no peer reaches it at {address}: {cause} change its address");
    Some(problem("relay_unreachable", message, format!("postern relay set-address {name} {new}")))
}

fn short_of_space(view: View, id: RelayId) -> Option<Problem> {
    let (relay, report) =
        (&view.state.roster.relays[&id], view.reign.relays().tracker.report(id, view.now)?.0);
    let (cause, mend) = disks::advice(view.state, &relay.zone, &report.usage.clone().unwrap_or_default());
    let (code, what) = if report.disk_full {
        ("disk_full", "has a full disk, and takes no new bundles")
    } else {
        ("disk_crowded", "has little room for large bundles")
    };
    Some(problem(code, format!("relay {} {what}; {cause}", argument(&relay.name)), mend))
}

/// A write-off is offered only for a relay that has been replaced, and that others still wait for.
fn gone(view: View, survey: &Survey, id: &RelayId, relay: &Relay, is_missed: bool) -> Option<Problem> {
    let share = survey.share(*id);
    if share.partitions + share.former == 0 {
        return None;
    }
    let name = argument(&view.state.roster.name(*id));
    if relay.is_gone() && share.partitions > 0 {
        let message = format!(
            "relay {name} is gone, and {} need another relay in its zone",
            count(share.partitions, "partition")
        );
        let mend = format!("postern relay add NAME --zone {} --address HOST:PORT", argument(&relay.zone));
        Some(problem("relay_unreplaced", message, mend))
    } else if share.former > 0 && relay.revoked.is_some() {
        let message = format!("relay {name} is revoked, but its copies may still be needed");
        Some(problem("relay_awaited", message, format!("postern relay write-off {name}")))
    } else {
        let message = format!(
            "relay {name} has been replaced, but may have copies that others lack; start it, \
             and only if its disk is lost for good, use `postern relay write-off {name}`"
        );
        (share.former > 0 && is_missed).then(|| problem("relay_awaited", message, None))
    }
}

fn awaited_by(view: View, ids: impl Iterator<Item = RelayId>) -> Vec<RelayId> {
    let copies = ids
        .filter_map(|id| view.reign.relays().tracker.recent_report(id, view.now))
        .flat_map(|report| &report.partitions);
    let awaited: BTreeSet<_> =
        copies.flat_map(|copy| &copy.awaits).filter_map(|id| RelayId::parse(id).ok()).collect();
    awaited.into_iter().collect()
}
