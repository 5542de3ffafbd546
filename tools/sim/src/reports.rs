//! Holds the signed revocation reports against what relays really sent.

use std::collections::BTreeSet;

use postern_admin::{DeviceAccount, EdgeAccount, Request, Response, Tally};
use postern_history::Event;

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
        for DeviceAccount { name, edges, .. } in &report.devices {
            edges.iter().for_each(|edge| check_edge(world, number, name, edge));
        }
    }
    Some(())
}

fn check_edge(
    world: &mut World,
    number: u64,
    device: &str,
    EdgeAccount { from, grant, tally }: &EdgeAccount,
) {
    let Tally { acknowledged, maybe_handed, unknown, never_handed } = *tally;
    let exposed = acknowledged + maybe_handed + unknown;
    (0..unknown).for_each(|_| trace::count("reported as unknown"));
    for seq in exposed + 1..=exposed + never_handed {
        trace::count("reported as never handed");
        if world.observer.handed_places.contains(&(*grant, seq)) {
            world.fail(
                "report",
                format!("report {number} says that {device} never got bundle {seq} of {from}"),
            );
        }
    }
}
