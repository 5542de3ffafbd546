//! A phone believes only its own card that it is revoked. That card comes ahead of the revocation, and is kept here
//! for the time until the feed brings it too. On the disk, a restore could find it without its revocation.

use std::collections::VecDeque;

use postern_wire::{DeviceId, IdMap, Message, Signable, WireError, pb};

const CARDS_MAX: usize = 1 << 16;

/// Encoded, so as not to pin the buffers that they came in.
#[derive(Default)]
pub(crate) struct Farewells {
    cards: IdMap<DeviceId, Vec<u8>>,
    oldest_first: VecDeque<DeviceId>,
}

impl Farewells {
    /// The phone checks the signature.
    pub(crate) fn keep(&mut self, card: &pb::Signed) -> Result<(), WireError> {
        let device = DeviceId::parse(&pb::DeviceCard::unverified(card)?.device)?;
        if self.cards.insert(device, card.encode_to_vec()).is_none() {
            self.oldest_first.push_back(device);
        }
        if self.cards.len() > CARDS_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.cards.remove(&oldest);
        }
        Ok(())
    }

    pub(super) fn card_of(&self, device: DeviceId) -> Option<pb::Signed> {
        pb::Signed::decode(&self.cards.get(&device)?[..]).ok()
    }
}
