//! A phone believes only its own card that it is revoked. That card comes ahead of the revocation, and is kept here
//! for the time until the feed brings it too. On the disk, a restore could find it without its revocation.

use std::collections::VecDeque;

use postern_wire::{DeviceId, Message, Signable, WireError, pb};

const CARDS_MAX: usize = 4_096;

/// Encoded, so as not to pin the buffers that they came in.
#[derive(Default)]
pub(crate) struct Farewells(VecDeque<(DeviceId, Vec<u8>)>);

impl Farewells {
    /// The phone checks the signature.
    pub(crate) fn keep(&mut self, card: &pb::Signed) -> Result<(), WireError> {
        let device = DeviceId::parse(&pb::DeviceCard::unverified(card)?.device)?;
        self.0.truncate(CARDS_MAX - 1);
        self.0.push_front((device, card.encode_to_vec()));
        Ok(())
    }

    pub(super) fn card_of(&self, device: DeviceId) -> Option<pb::Signed> {
        let (_, card) = self.0.iter().find(|(whose, _)| *whose == device)?;
        pb::Signed::decode(&card[..]).ok()
    }
}
