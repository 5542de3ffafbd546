//! What is wrong with the network, and the commands that would mend it.

use std::collections::BTreeSet;

use postern_admin::{Problem, RelayInfo, RelayState};
use postern_wire::RelayId;

use super::check::count;
use super::desk::Desk;
use super::disks;
use super::survey::{Survey, is_fresh};

pub(super) fn problem(code: &str, message: impl Into<String>, mend: impl Into<Option<String>>) -> Problem {
    Problem { code: code.to_owned(), message: message.into(), mend: mend.into() }
}

/// A name as one word of a command that an operator may paste into a shell.
pub(super) fn argument(name: &str) -> String {
    let is_plain = name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.:@/".contains(letter));
    if is_plain { name.to_owned() } else { format!("'{}'", name.replace('\'', r"'\''")) }
}

pub(super) fn network_problems(desk: &Desk, survey: &Survey) -> Vec<Problem> {
    let (state, reign, now) = (desk.state(), &*desk.reign, desk.turn.now);
    let (roster, copies, mut problems) = (&state.roster, survey.copies, Vec::from_iter(time_problem(desk)));
    let missing = if reign.is_open {
        roster.short_of_majority(|relay| reign.watch.is_up(relay, now))
    } else {
        reign.hearing.witnesses_missing(state)
    };
    if missing > 0 {
        let stops = if reign.is_open { "no revocation commits" } else { "this leader signs no checkpoint" };
        let message = format!(
            "{stops} until {} more can be heard; start them, or write off the dead",
            count(missing, "relay")
        );
        problems.push(problem(
            "witnesses_missing",
            message,
            "postern relay write-off NAME... --root-key FILE".to_owned(),
        ));
    }
    if desk.turn.has_lost_placement() {
        let message = "the authority has lost its data and waits to hear a relay; start the relays, or restore a backup";
        problems.push(problem("state_lost", message, None));
    } else if roster.placed.is_none() {
        let mend = "postern relay add NAME --zone ZONE --address HOST:PORT".to_owned();
        problems.push(problem(
            "no_placement",
            "nothing is carried until each of three zones has a running relay",
            mend,
        ));
    } else if copies.delayed > 0 {
        let message = format!(
            "{} lack two whole and fresh custodians, so their devices are told delayed",
            count(copies.delayed, "partition")
        );
        problems.push(problem("delayed", message, None));
    }
    if roster.effective_epoch < roster.epoch() {
        problems.push(problem("placement_pending", "a new placement waits for relays to confirm it", None));
    }
    let pending = state.revocations.committed() + 1;
    if pending <= state.revocations.latest() {
        let message = format!(
            "revocation {pending} is pending; `postern revocation status {pending}` shows what it waits for"
        );
        problems.push(problem("revocation_pending", message, None));
    }
    if state.keys.epoch() < roster.oldest_signer {
        let message = "the restored signing key is retired, so relays refuse its checkpoints";
        problems.push(problem(
            "signer_retired",
            message,
            "postern authority rotate-key --root-key FILE".to_owned(),
        ));
    }
    problems.extend(super::lost::problems(desk));
    problems
}

fn time_problem(desk: &Desk) -> Option<Problem> {
    let mend = "postern authority confirm-time".to_owned();
    if desk.reign.is_time_unknown {
        let message = "every machine has rebooted, and the authority's wall clocks and most relays' do not agree on the time, so nothing is accepted or delivered; start the other relays, set the clocks right, or confirm that the authority's are";
        return Some(problem("time_unknown", message, mend));
    }
    let apart = desk.reign.clock.as_ref()?.doubt(desk.turn.now)?.as_secs();
    let message = format!(
        "the authority nodes' wall clocks are {apart} s from authority time, so bundles near their expiry wait; set them right, or confirm that they are"
    );
    Some(problem("time_step", message, mend))
}

pub(super) fn relay_problem(desk: &Desk, survey: &Survey, relay: &RelayInfo) -> Option<Problem> {
    let (share, name) = (survey.share(relay.id), argument(&relay.name));
    let report = desk.reign.watch.recent_report(relay.id, desk.turn.now);
    let write_off = Some(format!("postern relay write-off {name}"));
    let (code, what, mend) = match (relay.state, report) {
        (RelayState::Invited | RelayState::Removed, _) => return None,
        (RelayState::Revoked | RelayState::WrittenOff, _) if share.seats > 0 => {
            let mend = format!("postern relay add NAME --zone {} --address HOST:PORT", argument(&relay.zone));
            (
                "relay_unreplaced",
                format!("is gone, and {} need another relay in its zone", count(share.seats, "partition")),
                Some(mend),
            )
        }
        (RelayState::Revoked, _) if share.former > 0 => {
            ("relay_awaited", "is revoked, but its copies may still be needed".to_owned(), write_off)
        }
        (RelayState::Revoked | RelayState::WrittenOff, _) => return None,
        (RelayState::Maintenance, None) => ("relay_silent", "is silent, and in maintenance".to_owned(), None),
        (_, None) if relay.connected => return None,
        (_, None) => (
            "relay_silent",
            "is silent; start it, or write it off if it is lost for good".to_owned(),
            write_off,
        ),
        (_, Some(report)) if !is_fresh(report) => {
            ("relay_stale", "has no fresh checkpoint, and releases nothing".to_owned(), None)
        }
        (_, Some(report)) if report.disk_full || report.usage.as_ref().is_some_and(|usage| usage.crowded) => {
            let (cause, mend) = disks::advice(desk.state(), relay, &report.usage.clone().unwrap_or_default());
            if report.disk_full {
                ("disk_full", format!("has a full disk, and takes no new bundles; {cause}"), mend)
            } else {
                ("disk_crowded", format!("has little room for large bundles; {cause}"), mend)
            }
        }
        (_, Some(report)) if share.whole < share.seats => {
            let awaited: BTreeSet<_> = report
                .partitions
                .iter()
                .flat_map(|copy| &copy.awaits)
                .filter_map(|id| RelayId::parse(id).ok())
                .collect();
            let names: Vec<_> = awaited.into_iter().map(|id| desk.state().roster.name(id)).collect();
            let from = if names.is_empty() { String::new() } else { format!(" from {}", names.join(", ")) };
            (
                "relay_catching_up",
                format!("is catching {} up{from}", count(share.seats - share.whole, "partition")),
                None,
            )
        }
        (_, Some(_)) => return None,
    };
    Some(problem(code, format!("relay {name} {what}"), mend))
}
