//! Operators' links. An operator whom no leader answers leaves a restriction here, and is told once it is on the disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use postern_store::SyncPoint;
use postern_wire::{LinkId, PublicKey, Signable, WireError, pb};

use crate::custody::{Custody, SignedKind};
use crate::fence::Sockets;
use crate::route::ServerLink;
use crate::view::View;

/// A known key may send a long frame, so it has only so many links. The oldest gives way.
const LINKS_A_KEY_MAX: usize = 4;

struct Visit {
    link: ServerLink,
    key: PublicKey,
    has_asked: bool,
    /// With what must be saved first.
    answer: Option<(SyncPoint, pb::Kept)>,
}

#[derive(Default)]
pub(crate) struct Desk(BTreeMap<LinkId, Visit>);

impl Desk {
    pub(crate) fn open(
        &mut self,
        net: &mut Sockets,
        view: View,
        custody: &Custody,
        link: ServerLink,
        key: PublicKey,
    ) {
        // No leader would heed its request, but one would have to fetch it.
        if view.gate.revocations.is_operator_revoked(key.operator_id()) {
            return net.reset(link.id());
        }
        if custody.knows_operator(key) {
            net.trust(link.id());
            let own = self.0.iter().rev().filter(|(_, it)| it.key == key).map(|(id, _)| *id);
            Vec::from_iter(own.skip(LINKS_A_KEY_MAX - 1)).into_iter().for_each(|old| self.reset(net, old));
        }
        self.0.insert(link.id(), Visit { link, key, has_asked: false, answer: None });
    }

    pub(crate) fn owns(&self, link: LinkId) -> bool {
        self.0.contains_key(&link)
    }

    pub(crate) fn take(
        &mut self,
        view: View,
        custody: &mut Custody,
        link: LinkId,
        frame: &Bytes,
    ) -> Result<(), WireError> {
        let visit = self.0.get_mut(&link).filter(|it| !it.has_asked);
        let (visit, request) =
            visit.zip(pb::Keep::read(frame)).ok_or(WireError::Malformed("request to keep"))?;
        let saved =
            || pb::Checkpoint::unverified(&custody.signed_records().newest(SignedKind::Checkpoint)?).ok();
        let time = view.gate.time(view.now).or_else(|| saved().map(|it| it.time())).unwrap_or_default();
        let request = pb::KeptRequest { asker: visit.key.to_bytes(), kept_at: time.late.0, ..request };
        // A relay with a fresh lease knows every operator.
        let may_ask = custody.knows_operator(visit.key) || view.gate.open(view.now).is_err();
        let id = if may_ask && custody.keep_request(&request) { request.id } else { Bytes::new() };
        let saved_at = if id.is_empty() { SyncPoint::default() } else { custody.sync_point() };
        (visit.has_asked, visit.answer) = (true, Some((saved_at, pb::Kept { id })));
        Ok(())
    }

    pub(crate) fn answer(&mut self, net: &mut Sockets, durable: SyncPoint) {
        for visit in self.0.values_mut() {
            if let Some((_, answer)) = visit.answer.take_if(|(saved_at, _)| *saved_at <= durable) {
                net.send(visit.link, &answer);
            }
        }
    }

    pub(crate) fn reset(&mut self, net: &mut Sockets, link: LinkId) {
        if self.0.remove(&link).is_some() {
            net.reset(link);
        }
    }
}
