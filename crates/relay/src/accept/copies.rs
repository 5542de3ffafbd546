//! The other custodians' part: they keep copies, and signal what is fsynced.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::pb::peer_reply::Kind as Reply;
use postern_wire::{Envelope, Header, Partition, WireError, pb};

use super::Accepting;
use super::keep::{Batch, Batches};
use crate::custody::{Arrival, Kept, body_key};
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::links::{Caller, reply};
use crate::unsynced::Unsynced;

/// What one inbound link's envelopes have come to.
#[derive(Default)]
pub(super) struct Signals {
    received: u64,
    refused: VecDeque<u64>,
    /// Envelopes up to a number are durable at a sync point.
    unsynced: Unsynced<u64>,
    on_one_line: Vec<pb::Run>,
}

impl Accepting<'_> {
    pub(crate) fn take_copy(
        &mut self,
        net: &mut Sockets,
        Caller { link, relay: asker }: Caller,
        copy: pb::Copy,
    ) -> Result<(), WireError> {
        let arrival = Arrival::of_copy(&copy);
        let (mut refused, mut onward, mut on_one_line) = (Vec::new(), Batches::new(), Vec::new());
        for (index, bytes) in (1..).zip(&copy.envelopes) {
            let envelope = Envelope::parse(bytes.clone())?;
            self.custody.mail_mut().open_lane(envelope.header().grant);
            let edge = self.custody.directory().edge(envelope.header().grant);
            let partition = edge.map(|edge| edge.partition);
            let has_ended = edge.is_some_and(|edge| self.view.gate.ended(&edge.terms).is_some());
            let is_welcome = |partition: &Partition| {
                self.replicas.get(*partition).is_some() && self.view.takes_from(*partition, asker)
            };
            let welcome =
                partition.filter(is_welcome).filter(|_| edge.is_some_and(|edge| self.admits_copy(edge)));
            let kept =
                welcome.and_then(|_| self.custody.mail_mut().keep(self.view.now, &envelope, &arrival).ok());
            let header @ Header { grant, place, .. } = envelope.header();
            match kept {
                Some(kept) => self.effects.extend(self.replicas.note_kept(
                    self.custody.directory(),
                    self.view.now,
                    header,
                    kept,
                    Duration::ZERO,
                )),
                None => refused.push(index),
            }
            if kept == Some(Kept::Known) {
                self.settle_lone(*grant, *place, true);
            }
            if copy.on_one_line {
                self.take_vouching(asker, *grant, place.run);
            }
            if copy.opens_run && self.can_vouch_for(header) {
                on_one_line.push(pb::Run { grant: grant.to_bytes(), run: place.run });
            }
            match welcome.zip(kept) {
                Some((partition, Kept::New | Kept::Opening)) if copy.pass_on => {
                    for third in
                        self.view.co_custodians(partition).filter(|co_custodian| *co_custodian != asker)
                    {
                        Batch::add(&mut onward, (third, false, arrival.ground), &envelope, None);
                    }
                }
                None if !has_ended => self.effects.push_back(Effect::FellBehind { peer: asker, partition }),
                _ => {}
            }
        }
        self.send_copies(net, &onward, &Arrival { repeat: true, ..arrival });

        let sync_point = self.custody.sync_point();
        let signals = self.accepts.signals.entry(link).or_default();
        signals.refused.extend(refused.iter().map(|index| signals.received + index));
        signals.on_one_line.extend(on_one_line);
        signals.received += copy.envelopes.len() as u64;
        self.accepts.owed_signals.extend((signals.unsynced.len() == 0).then_some(link));
        signals.unsynced.supersede(sync_point, signals.received);
        Ok(())
    }

    /// If the chunk is not kept, its envelope is refused, and a merge brings both.
    pub(crate) fn take_chunk_copy(
        &mut self,
        net: &mut Sockets,
        caller: Caller,
        chunk: pb::ChunkCopy,
    ) -> Result<(), WireError> {
        let key = body_key(&chunk)?;
        self.custody.mail_mut().make_way(self.view.now, key, chunk.index);
        if self.admits_chunk_copy(key) {
            let index =
                self.custody.mail().bodies().find(&key).map_or(0, |(_, body)| body.chunks.len() as u32);
            if chunk.index == index {
                self.custody.mail_mut().keep_chunk(self.view.now, &chunk)?;
                self.effects.push_back(Effect::ChunkCopied(key));
            } else {
                let got = Some(pb::ChunkCopy { data: Default::default(), ..chunk });
                reply(net, caller.link, Reply::ChunkWanted(pb::ChunkWanted { got, index }));
            }
        }
        reply(net, caller.link, Reply::Taken(true));
        Ok(())
    }

    pub(crate) fn send_signals(&mut self, net: &mut Sockets) {
        let durable = self.custody.store().durable();
        self.accepts.owed_signals.retain(|link| {
            let Some(Signals { unsynced, refused, on_one_line, .. }) = self.accepts.signals.get_mut(link)
            else {
                return false;
            };
            if let Some(through) = unsynced.pop_newest(durable) {
                let refused = refused.drain(..refused.partition_point(|number| *number <= through)).collect();
                let on_one_line = std::mem::take(on_one_line);
                reply(net, *link, Reply::Signal(pb::Signal { through, refused, on_one_line }));
            }
            unsynced.len() > 0
        });
    }
}
