//! Holds the signed revocation reports against what relays really sent, and records them for the checker.

use std::collections::BTreeSet;

use postern_admin::{DeviceAccount, EdgeAccount, Request, Response};
use postern_history::Event;
use postern_wire::GrantId;

use crate::clock::unix;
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
            account.edges.iter().for_each(|edge| check_edge(world, number, account, edge));
            world.observer.record(Event::reported(unix(world.now()), number, account));
        }
    }
    Some(())
}

/// By places, which a history does not have. So this also holds across new grants and restored senders.
fn check_edge(world: &mut World, number: u64, account: &DeviceAccount, edge: &EdgeAccount) {
    let EdgeAccount { from, grant, tally } = edge;
    (0..tally.unknown).for_each(|_| trace::count("reported as unknown"));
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
