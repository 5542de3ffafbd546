//! The course of a run: found the network, load it under faults, heal it, and demand progress.

use std::cell::RefCell;
use std::rc::Rc;

use postern_admin::{Action, AddDevices, DeviceRow, Request, Response};
use postern_authority::{Contact, Genesis};
use postern_device::{Mode, Pending, State, Wait};
use postern_history::Event;
use postern_wire::SigningKey;

use crate::clock::{MS, Micros, SECOND, true_time, unix};
use crate::faults;
use crate::world::World;
use crate::world::hosts::{AUTHORITIES, HostId, OPERATOR, Operator, Role, ZONES};
use crate::world::orders::{Edge, LONG, Subject};

/// For each stage that has no fault in its way.
const PATIENCE: Micros = 150 * SECOND;
/// Longer than the checker gives a receipt to reach its sender.
const RECEIPT_TIME: Micros = 11 * SECOND;
/// Longer than any pause of a fruitless merge that is not yet reported as stuck.
const REST: Micros = 7 * SECOND;

/// A little more than the longest that a device waits before it asks for its receipts again.
const WATCH_INTERVAL_MAX: Micros = 70 * SECOND;

pub(crate) fn play(world: &mut World) -> Option<()> {
    begin(world)?;
    if faults::drill(world)? {
        await_cluster(world)?;
    }
    endure(world)
}

/// From the first fault to the last check.
pub(crate) fn endure(world: &mut World) -> Option<()> {
    world.phones().into_iter().for_each(|host| world.come_and_go(host));
    world.record_trouble("cut");
    world.keep_sending();
    faults::watch_openings(world);
    faults::keep_striking(world);
    world.run_for(world.mix.length).then_some(())?;

    faults::end_trouble(world);
    world.record_trouble("heal");
    settle(world)?;
    world.check_nobody_is_left_out();
    world.search_disks();
    world.observer.record(Event::Settled { at: unix(world.now()), timed_out: false });
    crate::reports::check(world)
}

/// Until no merge has brought a bundle or a chunk for a while, and none is stuck.
fn await_rest_of_repair(world: &mut World) -> Option<()> {
    let (relays, mut seen) = (world.relays(), None);
    wait(world, "repair, which sends data at rest", REST, |world| {
        let is_stuck = |relay| world.relay_report(relay).is_some_and(|it| !it.stuck_merges.is_empty());
        let is_stuck = relays.iter().copied().any(is_stuck);
        let merged = world.observer.merged_records;
        (seen.replace(merged) != Some(merged) || is_stuck).then(|| format!("{merged} records so far"))
    })
}

pub(crate) fn begin(world: &mut World) -> Option<()> {
    tracing::info!("{:?}", world.mix);
    found(world);
    await_cluster(world)?;
    enrol_phones(world)?;
    crate::delays::watch(world);
    Some(())
}

pub(crate) fn found(world: &mut World) {
    let authorities: Vec<_> = AUTHORITIES
        .map(|zone| {
            let key = SigningKey::from_seed(world.dice.bytes());
            let host =
                world.add_host(format!("auth-{}", ZONES[zone]), zone, key.clone(), Role::Authority(None));
            Contact {
                zone: ZONES[zone].into(),
                address: world.net.stations[host].address.clone(),
                key: key.public(),
            }
        })
        .into();
    let key = SigningKey::from_seed(world.dice.bytes());
    world.add_host("operator".into(), 0, key.clone(), Role::Operator(Operator::new(authorities.clone())));
    let genesis =
        Genesis::new(&world.roster.root, "operator", key.public(), authorities, &mut world.dice.entropy());
    world.consensus.genesis = Some(Genesis { partitions: world.mix.partitions, ..genesis });
    AUTHORITIES.into_iter().chain([OPERATOR]).for_each(|host| world.start(host));
    world.elect();
    world.tick_consensus();
    let zones = (0..ZONES.len()).flat_map(|zone| vec![zone; world.mix.relays[zone]]).collect();
    faults::add_relays(world, zones, |_| {});
}

pub(crate) fn add_phones(world: &mut World, zones: Vec<usize>) -> Option<Vec<HostId>> {
    let homes = zones.into_iter().map(|zone| (zone, world.dice.within(0..3) as usize)).collect();
    add_phones_to(world, homes)
}

/// Each home is a zone and a mission.
pub(crate) fn add_phones_to(world: &mut World, homes: Vec<(usize, usize)>) -> Option<Vec<HostId>> {
    let rows = homes.iter().enumerate().map(|(index, &(zone, mission))| DeviceRow {
        name: "ABCDEFGH"[index % 8..][..1].repeat(1 + index / 8),
        mission: format!("mission{mission}"),
        zone: ZONES[zone].into(),
        ..Default::default()
    });
    let rows = Vec::from_iter(rows);
    world.mission.homes.clone_from(&rows);
    let request = Request::AddDevices(AddDevices { rows, ..AddDevices::default() });
    let Response::DevicesAdded(added) = answer(world, request)? else {
        unreachable!("no devices were added")
    };
    let invites = added.invites.into_iter().zip(homes);
    Some(invites.map(|(it, (zone, _))| world.add_phone_host(it.name, zone, &it.invite)).collect())
}

fn enrol_phones(world: &mut World) -> Option<()> {
    let zones = (0..world.mix.phones).map(|_| world.dice.index(ZONES.len())).collect();
    let phones = add_phones(world, zones)?;
    let mut pairs: Vec<_> =
        phones.iter().flat_map(|&from| phones.iter().map(move |&to| (from, to))).collect();
    pairs.retain(|(from, to)| from != to);
    world.dice.shuffle(&mut pairs);
    world.roster.edges =
        pairs.iter().take(world.mix.edges).map(|&(from, to)| Edge { from, to, until: 0 }).collect();
    world.grant(0, LONG);
    for edge in 1..world.roster.edges.len() {
        let span = world.grant_span();
        world.grant(edge, span);
    }
    let first = world.roster.edges[0];
    let prompt = |world: &mut World, host| {
        [first.from, first.to].contains(&host) || !world.dice.percent(world.mix.late_joiners)
    };
    let prompt: Vec<_> = phones.into_iter().filter(|&host| prompt(world, host)).collect();
    prompt.iter().for_each(|&host| world.set_mode(host, Mode::Collect));
    wait(world, "joining", 100 * MS, |world| {
        let waiting = prompt.iter().find(|&&host| world.phone(host).is_some_and(|phone| !phone.joined));
        waiting.map(|&host| world.name(host)).or_else(|| open_order(world))
    })?;
    // Whatever happens from here on, the checker has a bundle to judge.
    world.send(first.from, &[first.to], LONG);
    wait(world, "first bundle", 100 * MS, |world| world.observer.accepted.is_empty().then(String::new))
}

pub(crate) fn settle(world: &mut World) -> Option<()> {
    world.phones().into_iter().for_each(|host| world.set_mode(host, Mode::Collect));
    wait(world, "orders", 250 * MS, open_order)?;
    let renews = world.dice.percent(70);
    for subject in world.roster.suspended.clone() {
        if world.roster.is_free(subject) {
            world.restrict(Action::Resume, subject, |_| {});
            wait(world, "orders", 250 * MS, open_order)?;
        }
    }
    for edge in world.roster.free_edges() {
        let lapses =
            world.roster.edges[edge].until < LONG / 2 && !world.roster.revoked.contains(&Subject::Edge(edge));
        if renews && lapses {
            world.grant(edge, LONG);
        }
    }
    wait(world, "orders", 250 * MS, open_order)?;
    await_cluster(world)?;
    let healed_at = world.now();
    let unsettled_phone = |world: &mut World| unsettled_phone(world, healed_at);
    wait(world, "phones", 250 * MS, unsettled_phone)?;
    world.phones().into_iter().for_each(|host| world.end_metering(host));
    // Phones that stay connected must get the rest unasked. In other runs they all ask again.
    if world.dice.percent(50) {
        world.run_for(RECEIPT_TIME).then_some(())?;
    } else {
        world.phones().into_iter().for_each(|host| world.set_mode(host, Mode::Offline));
        world.run_for(100 * MS).then_some(())?;
        world.phones().into_iter().for_each(|host| world.set_mode(host, Mode::Collect));
    }
    wait(world, "phones", 250 * MS, unsettled_phone)?;
    wait(world, "files", SECOND, World::unsettled_file)?;
    // Where a restore keeps this script from demanding a receipt, the checker still does for most.
    let (deadline, phones) = (world.now() + WATCH_INTERVAL_MAX, world.phones());
    wait(world, "receipts", SECOND, |world| {
        let is_waiting = world.now() < deadline && phones.iter().any(|&host| awaits_notice(world, host));
        is_waiting.then(String::new)
    })?;
    await_rest_of_repair(world)?;
    // An application may have sent something in the last moment.
    wait(world, "phones", 250 * MS, unsettled_phone)
}

fn awaits_notice(world: &mut World, host: HostId) -> bool {
    let now = true_time(world.now());
    let open = recipients(world, host, |_, edge| {
        edge.until > world.now() && world.roster.is_open(edge.from, edge.to)
    });
    let outbox = world.device(host).map(|device| device.outbox().expect("memory can be read"));
    let is_due =
        |it: &Pending| it.state == State::Accepted && it.sent.expires_at < now && open.contains(&it.to);
    outbox.iter().flatten().any(is_due)
}

pub(crate) fn open_order(world: &mut World) -> Option<String> {
    let request = world.open_requests().next().map(|request| format!("{request:?}"));
    request.or_else(|| (!world.roster.is_idle()).then(String::new))
}

/// Until the authority says that every partition has its three copies again.
pub(crate) fn await_cluster(world: &mut World) -> Option<()> {
    wait(world, "cluster", 500 * MS, |world| {
        let Response::Status(status) = answer(world, Request::Status)? else {
            unreachable!("that is no status")
        };
        let in_doubt = status.problems.iter().any(|problem| problem.code.contains("time"));
        if in_doubt {
            world.ask(Request::ConfirmClocks { now: true_time(world.now()) }, |_, _| {});
        }
        let codes: Vec<_> = status.problems.iter().map(|problem| &problem.message).collect();
        // A leader that was deposed a moment ago cannot know what has come up since.
        let is_outdated = status.term != world.consensus.term;
        (in_doubt || is_outdated || !status.ready).then(|| format!("{:?} {codes:?}", status.copies))
    })
}

fn unsettled_phone(world: &mut World, healed_at: Micros) -> Option<String> {
    world
        .phones()
        .into_iter()
        .find_map(|host| Some(format!("{} {}", world.name(host), unsettled(world, host, healed_at)?)))
}

fn unsettled(world: &mut World, host: HostId, healed_at: Micros) -> Option<String> {
    let revoked = world.roster.is_revoked(host);
    // A copy may wait for a renewal, which a revoked edge cannot have.
    let lapsed = recipients(world, host, |index, edge| {
        edge.until < world.now() + 3 * SECOND && !world.roster.revoked.contains(&Subject::Edge(index))
    });
    let signing = recipients(world, host, |index, edge| {
        let is_open = edge.until > LONG / 2 && !world.roster.revoked.contains(&Subject::Edge(index));
        is_open && world.phones().contains(&edge.to)
    });
    let all_sign = signing.len() == recipients(world, host, |_, _| true).len();
    let cancelling = world.cancellations.pending(host);
    let phone = world.phone(host)?;
    let Some(device) = &mut phone.logic else { return Some("is not running".into()) };
    let status = device.status();
    if revoked {
        return (phone.joined && !status.revoked).then(|| "has not been told of its revocation".into());
    }
    match &phone.meter {
        Some(meter) if !meter.has_finished_since(healed_at) => return Some("has finished no sync".into()),
        None if status.delay.is_some() || phone.caught_up_at.is_none() => {
            return Some(format!("is not caught up: {:?} at {:?}", status.delay, status.relay));
        }
        _ => {}
    }
    if let Some(id) = cancelling {
        return Some(format!("has no answer to its cancelling of {id}"));
    }
    let is_overdue = |pending: &Pending| match pending.state {
        _ if pending.waits_for == Wait::Custodians => true,
        State::Queued => !lapsed.contains(&pending.to),
        _ => signing.contains(&pending.to),
    };
    let overdue = device.outbox().expect("memory can be read").into_iter().find(is_overdue);
    // The outbox does not list what has ended. Only a restore may cost that its receipt.
    let lacks_receipt = all_sign && phone.backups.is_empty() && device.awaits_receipts();
    let overdue = overdue.map(|pending| format!("still has {pending:?}"));
    overdue.or_else(|| lacks_receipt.then(|| "still awaits a receipt".into()))
}

fn recipients(world: &World, sender: HostId, wanted: impl Fn(usize, &Edge) -> bool) -> Vec<String> {
    let edges = world
        .roster
        .edges
        .iter()
        .enumerate()
        .filter(|(index, edge)| edge.from == sender && wanted(*index, edge));
    edges.map(|(_, edge)| world.name(edge.to)).collect()
}

pub(crate) fn answer(world: &mut World, request: Request) -> Option<Response> {
    let slot = Rc::new(RefCell::new(None));
    let filled = slot.clone();
    world.demand(request, move |_, response| *filled.borrow_mut() = Some(response));
    wait(world, "operator", 20 * MS, |world| {
        slot.borrow().is_none().then(|| open_order(world).unwrap_or_default())
    })?;
    slot.take()
}

/// Runs until `obstacle` names none. `None` if the run has failed.
pub(crate) fn wait(
    world: &mut World,
    stage: &str,
    interval: Micros,
    mut obstacle: impl FnMut(&mut World) -> Option<String>,
) -> Option<()> {
    let deadline = world.now() + PATIENCE;
    while let Some(obstacle) = obstacle(world) {
        if world.now() > deadline {
            world.fail(&format!("stuck on {stage}"), obstacle);
        }
        world.run_for(interval).then_some(())?;
    }
    world.observer.failures.is_empty().then_some(())
}
