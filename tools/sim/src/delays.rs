//! No phone may stay delayed for long while it could be served.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use bytes::Bytes;
use postern_device::Mode;
use postern_wire::limits::LEASE_FENCE_AGE;
use postern_wire::pb::to_device::Kind;
use postern_wire::{IdMap, LinkId, Message, Partition, Signable, Unpacker, pb};

use crate::clock::{MS, Micros, SECOND};
use crate::trace;
use crate::world::World;
use crate::world::hosts::HostId;
use crate::world::orders::Subject;

const DELAY_MAX: Micros = 15 * SECOND;
const INTERVAL: Micros = 500 * MS;

/// For each delayed phone and each pair of custodians that could serve it, since when both have held.
type Stretches = IdMap<(HostId, [HostId; 2]), Micros>;

/// The mail and receipts that a phone has moved. To move the same again is no progress, however it is packed.
#[derive(Default)]
pub(crate) struct Intake {
    parts: BTreeSet<u64>,
    unpackers: IdMap<LinkId, Unpacker>,
    /// How often the phone had been restored when it moved those.
    restores: u32,
    has_grown: bool,
}

impl Intake {
    pub(crate) fn note_read(&mut self, link: LinkId, frame: &Bytes, restores: u32, is_metered: bool) {
        if std::mem::replace(&mut self.restores, restores) != restores {
            self.parts.clear();
        }
        match pb::ToDevice::decode(frame.clone()).ok().and_then(|it| it.kind) {
            Some(Kind::Download(chunk)) => self.add((chunk.grant, chunk.bundle, chunk.index)),
            Some(Kind::Receipts(list)) if is_metered => {
                list.receipts.into_iter().for_each(|receipt| self.add(receipt))
            }
            Some(frame @ (Kind::Parcel(_) | Kind::Packed(_))) => {
                let parcels = self.unpackers.entry(link).or_default().parcels(&frame).unwrap_or_default();
                parcels.into_iter().for_each(|parcel| self.add(parcel.envelope));
            }
            _ => {}
        }
    }

    pub(crate) fn add(&mut self, part: impl Hash) {
        self.has_grown |= self.parts.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(part));
    }
}

pub(crate) fn watch(world: &mut World) {
    look(world, &Stretches::default());
}

fn look(world: &mut World, earlier: &Stretches) {
    let (now, mut stretches) = (world.now(), Stretches::default());
    for phone in world.phones() {
        if world.phone(phone).is_some_and(|it| std::mem::take(&mut it.intake.has_grown)) {
            continue;
        }
        // The application's pauses do not count, but calls in vain add up.
        if world
            .phone(phone)
            .and_then(|it| it.meter.as_ref())
            .is_some_and(|it| it.is_between_calls() && now - it.done_at > INTERVAL)
        {
            let own = earlier.iter().filter(|((host, _), _)| *host == phone);
            stretches.extend(own.map(|(key, since)| (*key, since + INTERVAL)));
            continue;
        }
        let Some(partition) = partition_if_delayed(world, phone) else { continue };
        for pair in pairs_in_reach(world, phone, partition) {
            let since = earlier.get(&(phone, pair)).copied().unwrap_or(now);
            stretches.insert((phone, pair), since);
            if now - since == INTERVAL {
                trace::count("phone delayed with two custodians in reach");
            } else if now - since > DELAY_MAX {
                let status = world.device(phone).map(|device| device.status());
                let (phone, [one, other]) = (world.name(phone), pair.map(|relay| world.name(relay)));
                world.fail(
                    "delayed",
                    format!("{phone} has had {one} and {other} in reach, in vain: {status:?}"),
                );
            }
        }
    }
    world.after(INTERVAL, move |world| look(world, &stretches));
}

/// Unless the cause is the phone's own, or an operator's.
fn partition_if_delayed(world: &mut World, host: HostId) -> Option<Partition> {
    let (now, subject) = (world.now(), Subject::Device(host));
    let is_restricted = world.roster.is_revoked(host) || world.roster.suspended.contains(&subject);
    let is_hindered = !world.is_running(host) || world.net.is_slowed(host);
    let is_excused = is_restricted || is_hindered || !world.roster.is_free(subject);
    let phone =
        world.phone(host).filter(|it| it.mode == Mode::Collect && !it.has_small_disk && !is_excused)?;
    if phone.meter.as_ref().is_some_and(|meter| now - meter.done_at <= INTERVAL) {
        return None;
    }
    let device = phone.logic.as_mut()?;
    // A phone that waits without saying so is delayed too.
    if phone.caught_up_at.is_some() {
        device.status().delay?;
    }
    Some(pb::DeviceCard::unverified(device.card()?).ok()?.partition)
}

/// Custodians that are whole, have a lease and a working disk, and reach the phone and each other. A relay's word that it
/// lacks a lease or room counts only if the simulator has seen the same.
fn pairs_in_reach(world: &mut World, phone: HostId, partition: Partition) -> Vec<[HostId; 2]> {
    let mut fit = world.relays();
    fit.retain(|&relay| {
        let lease_age = world.now() - world.observer.lease_start(relay);
        let (was_leased, has_room) =
            (u128::from(lease_age) < LEASE_FENCE_AGE.as_micros(), !world.relay(relay).disk_full);
        let is_fit = |report: pb::RelayReport| {
            (was_leased
                || report.checkpoint_age_ms.is_some_and(|age| u128::from(age) < LEASE_FENCE_AGE.as_millis()))
                && (has_room || !report.disk_full)
                && report.partitions.iter().any(|copy| copy.partition == partition && copy.whole)
        };
        world.is_running(relay)
            && !world.relay(relay).disk_stuck
            && world.net.paths.are_clear(phone, relay)
            && world.relay_report(relay).is_some_and(is_fit)
    });
    let pairs = fit.iter().flat_map(|&one| fit.iter().map(move |&other| [one, other]));
    pairs.filter(|&[one, other]| one < other && world.net.paths.are_clear(one, other)).collect()
}

#[cfg(test)]
mod tests {
    use postern_wire::{Envelope, Header, Packer, Place};

    use super::*;

    fn packed(positions: &[u64]) -> Bytes {
        let mut packer = Packer::default();
        for &seq in positions {
            let header = Header {
                body_bytes: 1,
                place: Place { first: 1, run: 7, seq, parent: 0 },
                ..Header::default()
            };
            let envelope = Envelope::new(header, &[0; _], &[0; _], |_| [0; _]).bytes().clone();
            assert!(packer.pack(&pb::Parcel { envelope, ..Default::default() }));
        }
        pb::ToDevice { kind: packer.take_frame() }.encode_to_vec().into()
    }

    #[test]
    fn the_same_mail_in_another_packing_is_no_progress() {
        let mut intake = Intake::default();
        for (link, (positions, is_new)) in
            (1..).zip([(&[1, 2][..], true), (&[2], false), (&[1], false), (&[2, 3], true)])
        {
            intake.note_read(LinkId(link), &packed(positions), 0, false);
            assert_eq!(std::mem::take(&mut intake.has_grown), is_new, "{positions:?}");
        }
    }
}
