//! Mailboxes that take parcels in order and sign receipts at once, but open them only afterwards.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postern_net::{Event, Reactor, Routes};
use postern_seal::Opener;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{
    BootTime, Envelope, Hash, Header, LinkId, Message, Network, Place, Receipt, Time, Unpacker, pb,
};
use rayon::prelude::*;

use super::enrol::{Fleet, Mailbox, frame};
use crate::round::{Round, SENDERS_PER_GROUP, Tally, senders_of};

struct Collector {
    mailbox: usize,
    dialled: Instant,
    /// Which relay it dials next, counted round.
    zone: usize,
    /// For each sender: the last position taken, and whether a receipt for it is due.
    edges: [(Place, bool); SENDERS_PER_GROUP],
    receipt_serial: u64,
    unpacker: Unpacker,
    parcels: Vec<pb::Parcel>,
    counted: usize,
    /// The latest expiry among its parcels.
    expires_at: Time,
}

impl Collector {
    fn dial(&mut self, fleet: &Fleet, reactor: &mut Reactor) -> LinkId {
        let link = fleet.mailboxes[self.mailbox].member.dial(reactor, self.zone, self.receipt_serial);
        reactor.send(link, &frame(FromDevice::Collect(pb::Collect { pack: true, ..pb::Collect::new(0) })));
        self.unpacker = Unpacker::default();
        self.zone += 1;
        link
    }

    fn take(&mut self, own: &Mailbox, parcel: pb::Parcel) -> Result<()> {
        let header = Header::parse(&parcel.envelope)?;
        let (last, is_due) = &mut self.edges
            [own.grants.iter().position(|grant| *grant == header.grant).context("a misdirected parcel")?];
        if header.place.seq == last.seq + 1 {
            *last = header.place;
            self.expires_at = self.expires_at.max(header.expires_at);
            self.parcels.push(parcel);
        }
        *is_due |= header.place.seq <= last.seq;
        Ok(())
    }

    fn acknowledge(&mut self, fleet: &Fleet, round: &Round, reactor: &mut Reactor, link: LinkId) {
        let total = self.parcels.len();
        round.note_delivered(self.dialled, total - std::mem::replace(&mut self.counted, total), total);
        let (own, mut receipts) = (&fleet.mailboxes[self.mailbox], Vec::new());
        for ((place, is_due), grant) in self.edges.iter_mut().zip(own.grants) {
            if std::mem::take(is_due) {
                self.receipt_serial += 1;
                let (serial, expires_at) = (self.receipt_serial, Some(self.expires_at));
                receipts.push(
                    Receipt { grant, place: *place, serial, expires_at, ..Receipt::default() }
                        .sign(fleet.network, &own.member.key),
                );
            }
        }
        if !receipts.is_empty() {
            let others = [0, 1].map(|later| own.tag_keys[(self.zone + later) % own.tag_keys.len()]);
            reactor
                .send(link, &frame(FromDevice::Acknowledge(pb::Acknowledgement::tagged(receipts, others))));
        }
    }
}

/// Plays these mailboxes until the round is over, and returns each one's parcels.
pub(super) fn collect(
    fleet: &Fleet,
    round: &Round,
    mailboxes: impl Iterator<Item = usize>,
) -> Result<Vec<(usize, Vec<pb::Parcel>)>> {
    let mut reactor = Reactor::new(&fleet.mailboxes[0].member.key, Routes::default())?;
    let (mut offline, mut online, mut touched) = (mailboxes.peekable(), HashMap::new(), Vec::new());
    while !round.is_over.load(Relaxed) {
        while let Some(mailbox) =
            offline.next_if(|mailbox| round.dial_time(*mailbox).is_some_and(|time| time <= Instant::now()))
        {
            let mut collector = Collector {
                mailbox,
                dialled: Instant::now(),
                zone: mailbox,
                edges: Default::default(),
                receipt_serial: 0,
                unpacker: Unpacker::default(),
                parcels: Vec::new(),
                counted: 0,
                expires_at: Time(0),
            };
            online.insert(collector.dial(fleet, &mut reactor), collector);
        }
        reactor.wait(BootTime::now() + Duration::from_millis(1))?;
        while let Some(event) = reactor.next_event() {
            let link = event.link();
            let Some(collector) = online.get_mut(&link) else { continue };
            let must_move = match event {
                Event::Connected { .. } | Event::Opened { .. } | Event::Drained { .. } => false,
                Event::Closed { .. } => true,
                Event::Frame { frame, .. } => match pb::ToDevice::decode(frame)?.kind {
                    Some(frame @ (ToDevice::Parcel(_) | ToDevice::Packed(_))) => {
                        for parcel in collector.unpacker.parcels(&frame)? {
                            collector.take(&fleet.mailboxes[collector.mailbox], parcel)?;
                        }
                        touched.extend((touched.last() != Some(&link)).then_some(link));
                        false
                    }
                    Some(ToDevice::Verdict(verdict)) => {
                        round.connected.fetch_add((verdict.delayed == 0).into(), Relaxed);
                        verdict.delayed().concerns_relay()
                    }
                    _ => false,
                },
            };
            if must_move && let Some(mut collector) = online.remove(&link) {
                collector.acknowledge(fleet, round, &mut reactor, link);
                reactor.reset(link);
                online.insert(collector.dial(fleet, &mut reactor), collector);
            }
        }
        for link in touched.drain(..) {
            online
                .get_mut(&link)
                .into_iter()
                .for_each(|collector| collector.acknowledge(fleet, round, &mut reactor, link));
        }
    }
    Ok(online.into_values().map(|collector| (collector.mailbox, collector.parcels)).collect())
}

/// Verifies and opens every parcel.
pub(super) fn open(fleet: &Fleet, round: &Round, mailbox: usize, parcels: &[pb::Parcel]) -> Result<Tally> {
    let own = &fleet.mailboxes[mailbox];
    let open_one = |opener: &mut Opener, parcel: &pb::Parcel| -> Result<Vec<u8>> {
        let envelope = Envelope::parse(parcel.envelope.clone())?;
        let header = envelope.header();
        let (sender, _) = senders_of(mailbox)
            .zip(own.grants)
            .find(|(_, grant)| *grant == header.grant)
            .context("a misdirected parcel")?;
        let key = opener.open(&envelope, &fleet.senders[sender].member.key.public())?;
        ensure!(Hash::of(&[&parcel.body]) == header.body_hash, "an altered body");
        Ok(key.context("an expired bundle")?.open(header.version, &parcel.body)?.1.into())
    };
    let mut tally = Tally::default();
    for payload in parcels
        .par_iter()
        .map_init(|| Opener::new(fleet.network, own.sealing_key.clone()), open_one)
        .collect::<Result<Vec<_>>>()?
    {
        tally.take(round, mailbox, &payload)?;
    }
    Ok(tally)
}
