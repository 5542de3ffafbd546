//! One short line for each frame, for a replay's trace.

use bytes::Bytes;
use postern_wire::pb::{from_device, merged, peer_reply, peer_request, to_device};
use postern_wire::{GrantId, Header, Message, Place, Receipt, Service, Signable, pb};

use crate::net::Departure;

const LINE_CHARS_MAX: usize = 240;

pub(crate) fn describe(departure: &Departure) -> String {
    let frame = departure.frame.clone();
    let text = match (departure.service, departure.from_dialler) {
        (Service::Device, true) => pb::FromDevice::decode(frame).map(from_device),
        (Service::Device, false) => pb::ToDevice::decode(frame).map(to_device),
        (Service::Peer, true) => pb::PeerRequest::decode(frame).map(peer_request),
        (Service::Peer, false) => pb::PeerReply::decode(frame).map(peer_reply),
        (Service::Lease, true) => pb::LeaseRequest::decode(frame).map(|it| plain(&it.kind)),
        (Service::Lease, false) => pb::LeaseReply::decode(frame).map(lease_reply),
        (Service::Feed, true) => pb::FeedRequest::decode(frame).map(|it| plain(&it.kind)),
        (Service::Feed, false) => pb::FeedReply::decode(frame).map(|it| plain(&it.kind)),
        (Service::Detour, _) => Ok("a node's key".into()),
        (Service::Admin | Service::Raft, _) => {
            Ok(String::from_utf8_lossy(&frame).chars().take(LINE_CHARS_MAX).collect())
        }
    };
    text.unwrap_or_else(|error| error.to_string())
}

fn from_device(frame: pb::FromDevice) -> String {
    match frame.kind {
        Some(from_device::Kind::Submit(submit)) => {
            let each =
                submit.envelopes.iter().map(|it| format!(" #{} {}", it.ticket, envelope(&it.envelope)));
            format!("Submit{} repeat={}", each.collect::<String>(), submit.repeat)
        }
        Some(from_device::Kind::Acknowledge(list)) => format!("Acknowledge {}", receipts(&list.receipts)),
        other => plain(&other),
    }
}

fn to_device(frame: pb::ToDevice) -> String {
    match frame.kind {
        Some(to_device::Kind::Packed(packed)) => format!("Packed, {} bytes", packed.len()),
        Some(to_device::Kind::Parcel(parcel)) => format!("Parcel {}", envelope(&parcel.envelope)),
        Some(to_device::Kind::Receipts(list)) => format!("Receipts {}", receipts(&list.receipts)),
        Some(to_device::Kind::Reminders(list)) => format!("Reminders {}", receipts(&list.receipts)),
        Some(to_device::Kind::Welcome(welcome)) => {
            plain(&Some(pb::Welcome { lease: None, signers: Vec::new(), bulletin: None, ..welcome }))
        }
        Some(to_device::Kind::Directory(pb::Directory { cards, grants, through })) => {
            format!("Directory of {} cards and {} grants, through {through}", cards.len(), grants.len())
        }
        other => plain(&other),
    }
}

fn peer_request(frame: pb::PeerRequest) -> String {
    match frame.kind {
        Some(peer_request::Kind::Copy(it)) => copy(&it),
        Some(peer_request::Kind::Receipts(list)) => format!("Receipts {}", receipts(&list.receipts)),
        Some(peer_request::Kind::Forward(it)) => {
            format!("Forward {}", from_device(it.frame.unwrap_or_default()))
        }
        other => plain(&other),
    }
}

fn peer_reply(frame: pb::PeerReply) -> String {
    match frame.kind {
        Some(peer_reply::Kind::Forwarded(it)) => {
            format!("Forwarded {}", to_device(it.frame.unwrap_or_default()))
        }
        Some(peer_reply::Kind::Merged(pb::Merged { merge, kind })) => match kind {
            Some(merged::Kind::Copy(it)) => format!("Merged {merge} {}", copy(&it)),
            Some(merged::Kind::Receipts(list)) => {
                format!("Merged {merge} Receipts {}", receipts(&list.receipts))
            }
            other => format!("Merged {merge} {}", plain(&other)),
        },
        other => plain(&other),
    }
}

fn lease_reply(frame: pb::LeaseReply) -> String {
    match frame.kind {
        Some(pb::lease_reply::Kind::Lease(lease)) => {
            signed::<pb::Checkpoint>(&lease.checkpoint.unwrap_or_default())
        }
        Some(pb::lease_reply::Kind::Revocation(it)) => signed::<pb::Revocation>(&it),
        Some(pb::lease_reply::Kind::Placement(it)) => {
            let pb::Placement { epoch, relays, partitions, .. } =
                Signable::unverified(&it).unwrap_or_default();
            let addresses: Vec<_> = relays.iter().map(|relay| &relay.address).collect();
            let seats: Vec<_> = partitions.iter().map(|it| (&it.custodians, &it.since, &it.former)).collect();
            format!("Placement {epoch} {addresses:?} {seats:?}")
        }
        other => plain(&other),
    }
}

fn signed<T: Signable + std::fmt::Debug>(signed: &pb::Signed) -> String {
    plain(&T::unverified(signed).ok())
}

fn copy(copy: &pb::Copy) -> String {
    format!(
        "Copy {} pass_on={}",
        copy.envelopes.iter().map(envelope).collect::<Vec<_>>().join(" "),
        copy.pass_on
    )
}

pub(crate) fn envelope(bytes: &Bytes) -> String {
    let form = postern_wire::Envelope::parse(bytes.clone())
        .ok()
        .filter(|it| it.wrapped_key().is_none())
        .map(|_| " shrunk");
    let text = |header: Header| {
        format!("{:?}@{}{}", header.bundle(), place(header.grant, header.place), form.unwrap_or(""))
    };
    Header::parse(bytes).map_or_else(|error| error.to_string(), text)
}

fn receipts(list: &[Bytes]) -> String {
    let text = |it: Receipt| format!("{} serial {} {:?}; ", place(it.grant, it.place), it.serial, it.skips);
    list.iter().flat_map(|bytes| Receipt::parse(bytes)).map(text).collect()
}

fn place(grant: GrantId, Place { first, run, seq, parent }: Place) -> String {
    format!("{grant:?}/{:04x}.{seq}(from {first} after {:04x})", run as u16, parent as u16)
}

/// The derived form, with byte strings left out.
fn plain(kind: &Option<impl std::fmt::Debug>) -> String {
    let (mut text, mut in_bytes) = (String::new(), false);
    let full = kind.as_ref().map(|kind| format!("{kind:?}")).unwrap_or_default();
    let mut chars = full.chars();
    while let Some(next) = chars.next().filter(|_| text.len() < LINE_CHARS_MAX) {
        match next {
            '\\' if in_bytes => _ = chars.next(),
            '"' if in_bytes => in_bytes = false,
            '"' if text.ends_with('b') => in_bytes = true,
            _ if in_bytes => {}
            _ => text.push(next),
        }
    }
    text
}
