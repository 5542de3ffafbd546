//! A seized relay tries to delete mail at its peers, with receipts that it makes up. It keeps its own copies, so the
//! checker excuses nothing.

use bytes::Bytes;
use postern_wire::pb::merged::Kind as Part;
use postern_wire::pb::peer_reply::Kind as Reply;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{Header, Message, Receipt, SigningKey, TagKey, pb};

use super::{any_relay, undo_later};
use crate::trace;
use crate::world::World;

const FORGED_MAX: usize = 4;

pub(super) fn seize_relay(world: &mut World) -> bool {
    let (seized, network) = (any_relay(world), world.roster.root.public().network());
    let Some(accomplice) = world.dice.pick(&world.phones()) else { return false };
    let Some(accomplice) = world.device(accomplice).map(|device| (device.id(), device.signing_key().clone()))
    else {
        return false;
    };
    let is_to_accomplice =
        |it: &Header| world.observer.ends.get(&it.grant).is_none_or(|ends| ends[1] == accomplice.0);
    let (own, mut targets): (Vec<_>, Vec<_>) = world.observer.submitted_headers().partition(is_to_accomplice);
    world.dice.shuffle(&mut targets);
    targets.truncate(FORGED_MAX);
    // They also cover the bundles that are yet to be sent.
    targets.iter_mut().for_each(|header| header.place.seq += 1_000);
    let forged = Vec::from_iter(targets.iter().map(|header| sign(world, header, &accomplice.1)));
    let relays = world.relays().into_iter().map(|relay| world.hosts[relay].key.public());
    let keys = Vec::from_iter(relays.filter_map(|relay| TagKey::at_device(network, &accomplice.1, relay)));
    // Behind a receipt on the accomplice's own edge, its tags are looked at.
    let decoy = own.first().map(|header| sign(world, header, &world.hosts[seized].key));
    let batch = pb::Acknowledgement::tagged(decoy.into_iter().chain(forged).collect(), keys);
    if targets.is_empty() {
        return false;
    }
    let forge = move |frame: &[u8], has_dialled| {
        if has_dialled { before_request(frame, &batch) } else { before_reply(frame, &batch.receipts) }
    };
    world.net.stations[seized].forger = Some(Box::new(forge));
    undo_later(world, move |world| world.net.stations[seized].forger = None);
    true
}

fn sign(world: &World, &Header { grant, place, expires_at, .. }: &Header, key: &SigningKey) -> Bytes {
    let receipt =
        Receipt { grant, place, serial: 1 << 40, expires_at: Some(expires_at), ..Receipt::default() };
    receipt.sign(world.roster.root.public().network(), key)
}

fn before_request(frame: &[u8], batch: &pb::Acknowledgement) -> Option<Vec<u8>> {
    let (receipts, tags) = match pb::PeerRequest::decode(frame).ok()?.kind? {
        Request::Ping(_) => (batch.receipts.clone(), batch.tags.clone()),
        // True tags, with the receipts for which they were made moved far ahead.
        Request::Receipts(copies) => {
            let (span, any_key) = (copies.spans.first()?, SigningKey::from_seed([0; 32]));
            let receipts = copies.receipts[..span.receipts as usize].iter().flat_map(|it| Receipt::parse(it));
            let move_ahead = |mut receipt: Receipt| {
                receipt.place.seq += 1_000;
                receipt.sign(Default::default(), &any_key)
            };
            trace::count("receipt altered under its tags");
            (receipts.map(move_ahead).collect(), span.tags.clone())
        }
        _ => return None,
    };
    let spans = vec![pb::TaggedSpan { receipts: receipts.len() as u32, tags }];
    let copies = pb::ReceiptCopies { receipts, pass_on: true, spans };
    Some(pb::PeerRequest { kind: Some(Request::Receipts(copies)) }.encode_to_vec())
}

fn before_reply(frame: &[u8], forged: &[Bytes]) -> Option<Vec<u8>> {
    let Reply::Merged(pb::Merged { merge, kind: Some(Part::End(_)) }) =
        pb::PeerReply::decode(frame).ok()?.kind?
    else {
        return None;
    };
    trace::count("receipt forged in a merge");
    let kind = Some(Part::Receipts(pb::ReceiptCopies { receipts: forged.into(), ..Default::default() }));
    Some(pb::PeerReply { kind: Some(Reply::Merged(pb::Merged { merge, kind })) }.encode_to_vec())
}
