//! Holds the signed revocation reports against what relays really sent, and records them for the checker.

use std::collections::BTreeSet;

use postern_admin::{DeviceAccount, EdgeAccount, Request, Response, RevocationReport};
use postern_history::Event;
use postern_wire::GrantId;

use crate::clock::unix;
use crate::doubts::{self, Answer};
use crate::script::answer;
use crate::trace;
use crate::world::World;

pub(crate) fn check(world: &mut World) -> Option<()> {
    let committed = world.observer.history.iter().filter_map(|event| match event {
        Event::RevokeCommitted { number, .. } => Some(*number),
        _ => None,
    });
    for number in committed.collect::<BTreeSet<_>>() {
        let Response::Report(signed) = answer(world, Request::RevocationReport { number })? else {
            unreachable!("that is no report")
        };
        let report = signed.verify(world.roster.root.public()).expect("the authority signs its reports");
        for account in &report.devices {
            for edge in &account.edges {
                check_edge(world, number, account, edge);
                check_files(world, number, account, edge);
            }
            check_times(world, &report, account);
            doubts::note(
                Answer::ReportedLeast,
                account.at_least || account.files.is_none_or(|it| it.at_least),
            );
            doubts::note(Answer::ReportedMost, account.at_most);
            let fates = account.total.plus(account.files.unwrap_or_default().total);
            (0..fates.all()).for_each(|index| doubts::note(Answer::ReportedFate, index < fates.unknown));
            world.observer.record(Event::reported(unix(world.now()), number, account));
        }
    }
    Some(())
}

/// By places, which a history does not have. So this also holds across new grants and restored senders.
fn check_edge(world: &mut World, number: u64, account: &DeviceAccount, edge: &EdgeAccount) {
    let EdgeAccount { from, grant, tally, .. } = edge;
    (0..tally.never_handed).for_each(|_| trace::count("reported as never handed"));
    let on_edge = |places: &BTreeSet<(GrantId, u64, u64)>| {
        places.range((*grant, 0, 0)..=(*grant, u64::MAX, u64::MAX)).count() as u64
    };
    let (submitted, handed) =
        (on_edge(&world.observer.submitted_places), on_edge(&world.observer.handed_places));
    let read = world.observer.handed_on_edges.iter().filter(|(it, _)| it == grant).count() as u64;
    let is_complete = account.vouched && account.doubt_until.is_none();
    if tally.never_handed + handed > submitted || (is_complete && tally.exposed() < read) {
        let device = &account.name;
        world.fail(
            "report",
            format!("{device} got {read} bundles at {handed} of {submitted} places from {from}, but report {number} says {tally:?}"),
        );
    }
}

/// A file is one run on the edge's other lane.
fn check_files(world: &mut World, number: u64, account: &DeviceAccount, edge: &EdgeAccount) {
    let (tally, lane) = (edge.files.unwrap_or_default(), edge.grant.other_lane());
    (0..tally.acknowledged).for_each(|_| trace::count("file reported as collected"));
    (0..tally.never_handed).for_each(|_| trace::count("file reported as never handed"));
    let runs = |places: &BTreeSet<(GrantId, u64, u64)>| {
        BTreeSet::from_iter(places.range((lane, 0, 0)..=(lane, u64::MAX, u64::MAX)).map(|(_, run, _)| *run))
    };
    // A recipient can sign a file off before any of it is submitted.
    let mut known = runs(&world.observer.submitted_places);
    known.extend(world.observer.ended_files.iter().filter(|(it, _)| *it == lane).map(|(_, run)| run));
    let (known, handed) = (known.len() as u64, runs(&world.observer.handed_places).len() as u64);
    let is_complete = account.vouched && account.files.is_some_and(|it| !it.at_least);
    if tally.never_handed + handed > known || is_complete && tally.exposed() < handed {
        let (device, from) = (&account.name, &edge.from);
        world.fail(
            "report",
            format!("{device} got {handed} of {known} files from {from}, but report {number} says {tally:?}"),
        );
    }
}

/// A leaver's other edges stay open, so only a device that is revoked is sure to get nothing after the commit.
fn check_times(world: &mut World, report: &RevocationReport, account: &DeviceAccount) {
    let is_revoked = |event: &Event| matches!(event, Event::RevokeCommitted { number, subjects, .. } if *number == report.number && subjects.devices.contains(&account.name));
    let latest = account.bundles.iter().filter_map(|it| it.handed_at).max();
    if latest > Some(report.committed_at) && world.observer.history.iter().any(is_revoked) {
        world.fail(
            "report",
            format!("report {} dates a handover to {} after its commit", report.number, account.name),
        );
    }
}
