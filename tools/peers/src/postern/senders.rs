//! The two kinds of sender: one that submits bundles sealed beforehand, and the device library.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use postern_device::{Config, Device, Outgoing, State, machine_clocks};
use postern_net::{Event, Reactor, Routes};
use postern_seal::{PayloadKey, Sealer};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, Entropy, Hash, Header, Message, Network, Place, SUITE, pb};
use rayon::prelude::*;

use super::enrol::{Fleet, connect, frame, mailbox_name};
use crate::round::{Note, Round, SENDERS_PER_GROUP};

const VALIDITY: Duration = Duration::from_secs(3_600);
/// How long a sender with nothing to do waits before it looks again. Valkey's wait as long.
const IDLE: Duration = Duration::from_millis(1);

/// For each sender, a `Submit` frame for each note of its script.
pub(super) fn seal(fleet: &Fleet, round: &Round) -> Result<Vec<Vec<Vec<u8>>>> {
    let expires_at = machine_clocks().wall + VALIDITY;
    let sealing_keys: Vec<_> = fleet.mailboxes.iter().map(|mailbox| mailbox.sealing_key.public()).collect();
    let seal_one = |(entropy, sealer): &mut (Entropy, Sealer),
                    sender: usize,
                    ticket: usize,
                    &Note { mailbox, seq, .. }: &Note|
     -> Result<Vec<u8>> {
        let (key, body) = PayloadKey::seal(&round.payload(sender, mailbox, seq), entropy);
        let header = Header {
            suite: SUITE,
            sender_epoch: 0,
            recipient_epoch: 0,
            grant: fleet.mailboxes[mailbox as usize].grants[sender % SENDERS_PER_GROUP],
            place: Place { first: 1, run: 1, seq: seq.into(), parent: 0 },
            expires_at,
            horizon: expires_at,
            body_bytes: body.len() as u32,
            body_hash: Hash::of(&[&body]),
            ..Header::default()
        };
        let envelope = sealer.seal(header, &key, sealing_keys[mailbox as usize])?.bytes().clone();
        Ok(frame(FromDevice::Submit(pb::Submit {
            envelopes: vec![pb::Ticketed { ticket: ticket as u64, envelope }],
            body,
            ..Default::default()
        })))
    };
    let seal_script = |(sender, script): (usize, &Vec<Note>)| {
        let mut own =
            (Entropy::from_os(), Sealer::new(fleet.network, fleet.senders[sender].member.key.clone()));
        script.iter().enumerate().map(|(ticket, note)| seal_one(&mut own, sender, ticket, note)).collect()
    };
    round.scripts.par_iter().enumerate().map(seal_script).collect()
}

/// Plays the senders from `first` on, one for each list of frames.
pub(super) fn send_sealed(fleet: &Fleet, round: &Round, first: usize, frames: &[Vec<Vec<u8>>]) -> Result<()> {
    let mut reactor = Reactor::new(&fleet.senders[first].member.key, Routes::default())?;
    let senders = first..first + frames.len();
    let links: Vec<_> =
        senders.clone().map(|sender| fleet.senders[sender].member.dial(&mut reactor, sender, 0)).collect();
    let mut next = vec![0; frames.len()];
    while !round.is_over.load(Relaxed) {
        for (index, sender) in senders.clone().enumerate() {
            let count = round.due(sender, next[index]).len();
            frames[index][next[index]..][..count].iter().for_each(|frame| reactor.send(links[index], frame));
            next[index] += count;
        }
        reactor.wait(BootTime::now() + IDLE)?;
        while let Some(event) = reactor.next_event() {
            let Some(index) = links.iter().position(|link| *link == event.link()) else { continue };
            match event {
                Event::Opened { .. } => _ = round.connected.fetch_add(1, Relaxed),
                Event::Closed { error, .. } => bail!("a sender lost its relay: {error}"),
                Event::Connected { .. } | Event::Drained { .. } => {}
                Event::Frame { frame, .. } => {
                    let Some(ToDevice::Answers(answers)) = pb::ToDevice::decode(frame)?.kind else {
                        continue;
                    };
                    round.note_accepted(
                        answers.stored.iter().map(|ticket| round.scripts[first + index][*ticket as usize]),
                    );
                    round.retries.fetch_add(answers.refused.len() as u64, Relaxed);
                    answers.refused.iter().for_each(|refusal| {
                        reactor.send(links[index], &frames[index][refusal.ticket as usize])
                    });
                }
            }
        }
    }
    Ok(())
}

pub(super) fn send_with_library(fleet: &Fleet, round: &Round, sender: usize) -> Result<()> {
    let store = Box::new(fleet.senders[sender].store.clone());
    let mut device = Device::open(store, Config::default(), Entropy::from_os(), machine_clocks())?;
    let mut reactor = connect(&mut device)?;
    round.connected.fetch_add(1, Relaxed);
    let (mut unaccepted, mut next) = (HashMap::new(), 0);
    while !round.is_over.load(Relaxed) {
        for note in round.due(sender, next) {
            let (to, payload) =
                ([mailbox_name(note.mailbox as usize)], round.payload(sender, note.mailbox, note.seq));
            let sent = device.send(
                BootTime::now(),
                Outgoing { to: &to, payload: &payload, valid_for: VALIDITY, idempotency_key: None },
            )?;
            unaccepted.insert(sent.id, *note);
            next += 1;
        }
        let due = reactor.settle(&mut device);
        while let Some(event) = device.next_event()? {
            if let postern_device::Event::Delivery(delivery) = event
                && delivery.state == State::Accepted
            {
                round.note_accepted(unaccepted.remove(&delivery.id).into_iter());
            }
        }
        reactor.deliver(&mut device, due.min(BootTime::now() + IDLE))?;
    }
    Ok(())
}
