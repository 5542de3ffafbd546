//! A restriction that comes while no leader can serve it, is left with nodes or relays, and is repeated much later.

use postern_admin::{Action, Keepers, Request, Response, SignedRequest};
use postern_history::Event;
use postern_wire::{PublicKey, RequestId, pb};

use super::permissions::{any_subject, undo_later};
use super::{fault_span, links, processes, undo_after};
use crate::clock::{MS, Micros, SECOND, true_time, unix};
use crate::trace;
use crate::world::World;
use crate::world::hosts::{AUTHORITIES, OPERATOR};
use crate::world::orders::{Order, Subject};

/// No lease outlasts this much of an outage.
const LEASES_END: Micros = 12 * SECOND;
const OUTAGE: Micros = LEASES_END + 2 * SECOND;

/// Each keeper's address and key, with what it is given.
type Parcels = Vec<(String, PublicKey, pb::KeptRequest)>;

pub(super) fn keep_through_outage(world: &mut World) -> bool {
    if world.open_requests().any(|it| matches!(it, Request::ListKeepers)) {
        return false;
    }
    world.demand(Request::ListKeepers, |world, response| {
        let Response::Keepers(keepers) = response else { unreachable!("{response:?} listed the keepers") };
        if let Some(subject) = any_subject(world).filter(|_| !world.trouble.is_over()) {
            strike(world, subject, keepers);
        }
    });
    true
}

#[derive(Clone, Copy, PartialEq)]
enum Silence {
    Apart,
    /// The leader's reign goes on, and no relay hears it.
    OutOfReach,
    Paused,
    Killed,
}

fn silence_authority(world: &mut World) -> Silence {
    let way = world.dice.one_of([Silence::Apart, Silence::OutOfReach, Silence::Paused, Silence::Killed]);
    match way {
        Silence::Apart => links::cut(world, links::both_ways(&AUTHORITIES, &AUTHORITIES), OUTAGE),
        Silence::OutOfReach => links::isolate(world, &AUTHORITIES, OUTAGE),
        Silence::Paused => AUTHORITIES.into_iter().for_each(|host| processes::pause_for(world, host, OUTAGE)),
        Silence::Killed => {
            for host in AUTHORITIES {
                world.kill(host);
                undo_after(world, OUTAGE, move |world| world.start(host));
            }
        }
    }
    way
}

fn strike(world: &mut World, subject: Subject, keepers: Keepers) {
    let action = world.dice.one_of([Action::Revoke, Action::Suspend]);
    let (nonce, silence) = (RequestId(world.dice.bytes()), silence_authority(world));
    let (asks_nodes, relays) = (silence == Silence::Apart, world.relays());
    let order = world.order(action, subject, move |world| {
        // A repeat by another command leaves the kept request unnamed.
        if world.dice.percent(50) {
            world.demand(Request::NoteServed { nonce }, |_, _| {});
        }
        undo_later(world, action, subject);
    });
    let paper = sign(world, &order, nonce);
    let (id, subjects, before) = (paper.id.clone(), order.subjects.clone(), world.consensus.progress());
    let parcels = if asks_nodes { for_nodes(world, &paper) } else { for_relays(&keepers, &paper) };
    // The simulator's other faults may take any one node, and the relays of any one zone. An authority that has
    // just been restored may list no relay, and then nobody keeps the request.
    let needed = if asks_nodes { 2 } else { parcels.len().max(1) };
    for at in [world.dice.spread(MS..LEASES_END), LEASES_END] {
        let parcels = parcels.clone();
        world.after(at, move |world| parcels.into_iter().for_each(|it| world.leave_request(it)));
    }
    world.after(SECOND, move |world| world.send_some());
    world.after(OUTAGE - SECOND, move |world| {
        let has_leased_nobody = match silence {
            // The end of the trouble mends the cut early.
            Silence::OutOfReach => world.relays() == relays && !world.trouble.is_over(),
            _ => world.consensus.progress() == before,
        };
        if has_leased_nobody && world.keepers_of(&id) >= needed {
            trace::count(if asks_nodes { "restriction kept by nodes" } else { "restriction kept by relays" });
            world.observer.record(Event::Kept { at: unix(world.now()), subjects });
        }
    });
    let delay = OUTAGE + fault_span(world);
    undo_after(world, delay, move |world| world.see_through(order));
}

/// As the command does it: the request is left with the nodes, and repeated until a leader serves it.
pub(crate) fn revoke_during_election(world: &mut World, subject: Subject) {
    let (nonce, order) = (RequestId(world.dice.bytes()), world.order(Action::Revoke, subject, |_| {}));
    for_nodes(world, &sign(world, &order, nonce)).into_iter().for_each(|it| world.leave_request(it));
    world.see_through(order);
}

fn sign(world: &World, order: &Order, nonce: RequestId) -> pb::KeptRequest {
    let asked = SignedRequest::new(order.request.clone(), None, nonce, true_time(world.now()));
    asked.sign(&world.hosts[OPERATOR].key, world.roster.root.public().network())
}

fn for_nodes(world: &World, paper: &pb::KeptRequest) -> Parcels {
    let nodes = world.consensus.genesis.iter().flat_map(|it| &it.authorities);
    nodes.map(|it| (it.address.clone(), it.key, paper.clone())).collect()
}

fn for_relays(keepers: &Keepers, paper: &pb::KeptRequest) -> Parcels {
    let sealed =
        postern_seal::seal_request(&paper.signed, keepers.reader).expect("the reader's key is sound");
    let paper = pb::KeptRequest { signed: Default::default(), sealed: sealed.into(), ..paper.clone() };
    keepers.relays.iter().map(|it| (it.address.clone(), it.key, paper.clone())).collect()
}
