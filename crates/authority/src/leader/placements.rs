//! Brings each relay the present placement: as a patch if its link has had the one before.

use bytes::Bytes;
use postern_wire::pb::lease_reply::Kind;
use postern_wire::{LinkId, Message, Network, pb};

use super::leases::frame;
use crate::state::Keys;

/// The placement that one link's relay has.
pub(super) struct Held {
    signature: Bytes,
    /// A relay whose patch failed says Hello again, and must then get the whole.
    is_from_hello: bool,
}

impl Held {
    pub(super) fn from_hello(hello: &pb::RelayHello) -> Self {
        Self { signature: Bytes::copy_from_slice(&hello.placement_signature), is_from_hello: true }
    }
}

/// The frames for the present placement, encoded once for all relays.
#[derive(Default)]
pub(super) struct Placements {
    /// The signature that it has in the log, which may be an earlier key's.
    logged: Bytes,
    present: pb::Signed,
    whole: Vec<u8>,
    /// With the signature of the placement that it applies to.
    patch: Option<(Bytes, Vec<u8>)>,
}

impl Placements {
    pub(super) fn update(
        &mut self,
        net: &mut dyn Network,
        link: LinkId,
        held: &mut Held,
        logged: &pb::Signed,
        keys: &Keys,
    ) {
        if self.logged != logged.signature || self.present.signer != keys.epoch() {
            self.logged = logged.signature.clone();
            let present = &keys.renewed::<pb::Placement>(logged);
            let before = std::mem::replace(&mut self.present, present.clone());
            self.whole = frame(Kind::Placement(present.clone()));
            self.patch = pb::PlacementPatch::between(&before, present)
                .filter(|patch| patch.encoded_len() < self.whole.len())
                .map(|patch| (before.signature, frame(Kind::PlacementPatch(patch))));
        }
        let present = &self.present;
        if held.signature != present.signature {
            let patch =
                self.patch.as_ref().filter(|(base, _)| *base == held.signature && !held.is_from_hello);
            net.send(link, patch.map_or(&self.whole, |(_, patch)| patch));
            held.signature = present.signature.clone();
        }
        held.is_from_hello = false;
    }
}
