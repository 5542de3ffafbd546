//! Records `handed` from the frames on the wire. It shares nothing with the device library, so
//! nothing that the library drops or checks can hide a handover.

use std::rc::Rc;

use postern_history::Event;
use postern_seal::NamesKey;
use postern_wire::pb::to_device::Kind;
use postern_wire::{BundleId, DeviceId, Envelope, GrantId, IdMap, Message, pb};

use super::links::Link;
use super::observer::Observer;
use crate::clock::Micros;
use crate::recorder::Hex;

/// Learns from the directories that pass who is behind each grant.
#[derive(Default)]
pub(super) struct Tap {
    pub names_key: Option<NamesKey>,
    names: IdMap<DeviceId, Rc<str>>,
    senders: IdMap<GrantId, DeviceId>,
    /// By a piece's id: its file's.
    files: IdMap<BundleId, BundleId>,
    /// Handovers that came before their grant did.
    nameless: Vec<Handover>,
}

struct Handover {
    at: Micros,
    device: Rc<str>,
    link: Link,
    grant: GrantId,
    bundle: Option<BundleId>,
}

impl Tap {
    pub(super) fn see(
        &mut self,
        frame: &Kind,
        at: Micros,
        device: &Rc<str>,
        link: &Link,
        observer: &mut Observer,
    ) {
        if let Kind::Directory(directory) = frame {
            return self.learn(directory, observer);
        }
        let nameless = (GrantId::default(), None);
        let handed = |parcel: pb::Parcel| match Envelope::parse(parcel.envelope) {
            // The header of an expired bundle has neither its key nor its body.
            Ok(envelope) if envelope.wrapped_key().is_none() && parcel.body.is_empty() => None,
            Ok(envelope) => {
                let header = envelope.header();
                self.files.extend(header.file.map(|file| (header.bundle(), file.id)));
                Some((header.grant, Some(header.bundle())))
            }
            Err(_) => Some(nameless),
        };
        let handovers = match frame {
            Kind::Download(chunk) => {
                vec![(GrantId::parse(&chunk.grant).unwrap_or_default(), BundleId::parse(&chunk.bundle).ok())]
            }
            _ => match link.unpacker.borrow_mut().parcels(frame) {
                Ok(parcels) => parcels.into_iter().filter_map(handed).collect(),
                Err(_) => vec![nameless],
            },
        };
        for (grant, bundle) in handovers {
            let file = bundle.and_then(|piece| self.files.get(&piece));
            let (grant, bundle) = file.map_or((grant, bundle), |file| (grant.other_lane(), Some(*file)));
            self.record(Handover { at, device: device.clone(), link: link.clone(), grant, bundle }, observer);
        }
    }

    pub(super) fn finish(&mut self, observer: &mut Observer) {
        self.nameless.drain(..).for_each(|handover| handover.record("unknown", observer));
    }

    fn record(&mut self, handover: Handover, observer: &mut Observer) {
        match self.senders.get(&handover.grant).and_then(|sender| self.names.get(sender)) {
            Some(from) => handover.record(from, observer),
            None => self.nameless.push(handover),
        }
    }

    fn learn(&mut self, directory: &pb::Directory, observer: &mut Observer) {
        let named = |signed: &pb::Signed| {
            let card = pb::DeviceCard::decode(signed.payload.clone()).ok()?;
            let id = DeviceId::parse(&card.device).ok()?;
            Some((id, self.names_key.as_ref()?.open(id, &card.sealed_name).ok()?.into()))
        };
        self.names.extend(directory.cards.iter().filter_map(named));
        self.senders.extend(directory.grants.iter().filter_map(|signed| {
            let grant = pb::Grant::decode(signed.payload.clone()).ok()?;
            Some((GrantId::parse(&grant.grant).ok()?, DeviceId::parse(&grant.sender).ok()?))
        }));
        std::mem::take(&mut self.nameless).into_iter().for_each(|handover| self.record(handover, observer));
    }
}

impl Handover {
    fn record(&self, from: &str, observer: &mut Observer) {
        let id = self.bundle.map(|bundle| Hex::of(bundle.0));
        observer.record(Event::Handed {
            at: self.at,
            device: &self.device,
            from,
            relay: &self.link.relay,
            asked_at: self.link.asked_at,
            id: id.as_ref().map(Hex::as_str),
        });
    }
}
