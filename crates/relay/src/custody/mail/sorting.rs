//! Which records a drain reads together, for the store to keep side by side.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use postern_store::{Contents, Copied, Location, Prefetch};
use postern_wire::{BootTime, BundleId, DeviceId, GrantId, Partition, Place};
use smallvec::SmallVec;

use super::record::Label;
use super::{Bodies, Directory, Entry, Mail, MailWriter, Queue, after, subject};
use crate::work::{self, Slice};

/// To plan more at once would hold up the relay. By then a stream reads a large window at a time.
const PLANNED_RECORDS_MAX: usize = 1 << 16;
/// A look-up of an edge misses the processor's cache several times, and a step along a queue hardly ever.
const EDGE_STEPS: usize = 8;

/// How far a walk has come. It goes by partition and device. Each device has the small shared bodies that it has sent,
/// mostly one mission's orders, and then its mailbox.
#[derive(Default)]
pub(super) struct Walk {
    devices: BinaryHeap<Reverse<(Partition, DeviceId)>>,
    /// Of the present device: the last body that was looked at, unless all were, and the edges that are left.
    bodies: Option<(DeviceId, Option<BundleId>)>,
    edges: Vec<GrantId>,
    from: Place,
}

struct Walking<'a> {
    walk: &'a mut Walk,
    directory: &'a Directory,
    bodies: &'a Bodies,
}

impl Contents for Walking<'_> {
    fn rewind(&mut self) {
        let devices = self.directory.devices.iter();
        let placed =
            devices.map(|(id, it)| Reverse((it.card.as_ref().map_or(0, |card| card.partition), *id)));
        *self.walk = Walk { devices: work::listed(placed).into(), ..Walk::default() };
    }

    fn walk(&mut self, mut take: impl FnMut(Location) -> bool) -> bool {
        let (walk, slice) = (&mut *self.walk, Slice::begin());
        while !slice.is_over() {
            work::count(EDGE_STEPS);
            if let Some((sender, last)) = &mut walk.bodies {
                for body in self.bodies.of_sender_after(*sender, *last) {
                    *last = Some(body.key.1);
                    if body.is_claimed() && body.chunks.len() == 1 && take(body.chunks[0]) || slice.is_over()
                    {
                        return false;
                    }
                }
                walk.bodies = None;
            } else if let Some(&grant) = walk.edges.last() {
                let (queue, from) = (self.directory.queue(grant), walk.from);
                for (place, entry) in queue.into_iter().flat_map(|queue| queue.iter_from(from)) {
                    if take(entry.at) || slice.is_over() {
                        walk.from = after(place);
                        return false;
                    }
                }
                walk.edges.pop();
                walk.from = Place::default();
            } else if let Some(Reverse((_, device))) = walk.devices.pop() {
                (walk.bodies, walk.edges) = (Some((device, None)), self.directory.list_waiting(device));
            } else {
                *walk = Walk::default();
                return true;
            }
        }
        false
    }
}

impl MailWriter<'_> {
    pub(crate) fn sort(&mut self, now: BootTime) {
        let Mail { walk, directory, bodies, .. } = self.mail;
        self.store.sort(now, &mut Walking { walk, directory, bodies });
    }

    /// Takes each copy in place of its original, if that is still needed.
    pub(crate) fn take_copies(&mut self, copies: &[Copied]) {
        for &Copied { from, to, ref label } in copies {
            let label = Label::parse(label).expect("it was parsed before it was stored");
            let secret = match &label {
                Label::Envelope { header, .. } => Some(subject(header.grant)),
                _ => None,
            };
            let Some(pointer) = self.mail.pointer_to(&label).filter(|pointer| **pointer == from) else {
                self.store.decline_copy(to, secret);
                continue;
            };
            *pointer = to;
            match secret {
                Some(subject) => self.store.give_up_secret(from, subject),
                None => self.store.give_up(from),
            }
        }
    }

    pub(crate) fn prefetch(&mut self, plan: &mut Prefetch, asked_for: Location) {
        self.store.prefetch(plan, asked_for);
    }

    pub(crate) fn has_room_to_drain(&mut self) -> bool {
        self.store.has_room_to_drain()
    }
}

/// What an edge's turn in a drain brings at most.
pub(crate) const TURN_RECORDS: u32 = 32;
pub(crate) const TURN_BYTES: u32 = 32 << 10;

impl Mail {
    /// For a stream that takes these edges in turn.
    pub(crate) fn plan_drain<'a>(&self, edges: impl Iterator<Item = &'a Queue>) -> Prefetch {
        let mut edges: VecDeque<_> = edges.map(Queue::iter).collect();
        let turns = std::iter::from_fn(|| {
            let mut edge = edges.pop_front()?;
            let entries = edge.by_ref().take(TURN_RECORDS as usize).map(|(_, entry)| entry);
            let turn = SmallVec::<[Entry; TURN_RECORDS as usize]>::from_iter(entries);
            edges.extend((turn.len() == turn.capacity()).then_some(edge));
            self.bodies.warm(&turn);
            // Neighbours on the disk come together, which leaves little to sort.
            let bodies = turn.iter().filter_map(|entry| self.small_body(entry));
            let records = turn.iter().map(|entry| entry.at).chain(bodies);
            Some(SmallVec::<[Location; 2 * TURN_RECORDS as usize]>::from_iter(records))
        });
        let records = turns.flatten();
        Prefetch::of(records.take(PLANNED_RECORDS_MAX))
    }
}
