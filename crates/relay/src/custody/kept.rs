//! Operators' restrictions that no leader has served. They are sealed, so a relay knows only their ids and whose they are.

use bytes::Bytes;
use postern_store::Room;
use postern_wire::limits::KEPT_SHORT_BYTES;
use postern_wire::{DeviceId, Message, PublicKey, RequestId, pb};

use super::{Custody, SignedKind};

/// A record starts with it, as a relay's other notes start with their numbers.
fn number(RequestId([a, b, c, d, e, f, g, h, ..]): RequestId) -> u64 {
    u64::from_be_bytes([a, b, c, d, e, f, g, h])
}

fn request_in(record: pb::Signed) -> Option<pb::KeptRequest> {
    pb::KeptRequest::decode(record.payload.slice(size_of::<u64>()..)).ok()
}

impl Custody {
    fn kept_requests(&self) -> impl Iterator<Item = pb::KeptRequest> {
        self.signed_records().all(SignedKind::KeptRequest).filter_map(request_in)
    }

    /// End to end.
    pub(crate) fn kept_request_ids(&self) -> Bytes {
        self.kept_requests().flat_map(|it| it.id).collect()
    }

    pub(crate) fn kept_request(&self, id: RequestId) -> Option<pb::KeptRequest> {
        self.signed_records().get(SignedKind::KeptRequest, number(id)).and_then(request_in)
    }

    /// Whether the authority has signed a card for an operator with this key.
    pub(crate) fn knows_operator(&self, key: PublicKey) -> bool {
        self.directory().card(DeviceId(key.operator_id().0)).is_some()
    }

    /// Returns whether it is here now.
    pub(crate) fn keep_request(&mut self, new: &pb::KeptRequest) -> bool {
        let (Ok(id), Ok(asker)) = (RequestId::parse(&new.id), PublicKey::parse(&new.asker)) else {
            return false;
        };
        if let Some(known) = self.kept_request(id) {
            return (known.id, known.asker) == (new.id.clone(), new.asker.clone());
        }
        // The reserve of a full disk is for revocations, which a short request stands for.
        let fits_disk = self.store.room() != Room::Full || new.encoded_len() <= KEPT_SHORT_BYTES;
        let others = Vec::from_iter(self.kept_requests());
        if !new.signed.is_empty()
            || !fits_disk
            || !new.has_room_among(others.iter(), |key| self.knows_operator(key))
        {
            return false;
        }
        let payload = [&number(id).to_be_bytes()[..], &new.encode_to_vec()].concat().into();
        self.save_signed(SignedKind::KeptRequest, number(id), &pb::Signed { payload, ..Default::default() });
        // A stranger could otherwise have the disk written to without end.
        let is_known = self.knows_operator(asker);
        let earlier = others.iter().filter(|it| is_known && new.supersedes(it));
        earlier.flat_map(|it| RequestId::parse(&it.id)).for_each(|id| self.forget_request(id));
        true
    }

    /// It can come back at the next start. The leader then says again that it is spent.
    pub(crate) fn forget_request(&mut self, id: RequestId) {
        self.signed_records.forget_one(&mut self.store, SignedKind::KeptRequest, number(id));
    }
}
