//! Whether a position belongs to another bundle than the one that claims it.
//!
//! Senders see to it that this never happens, even if they are rolled back with their memory. But say that one has sent
//! A at position 5, and now sends B there. Taken for a repeat, B would be called stored and never be delivered. So a
//! relay keeps four bytes of each position's lineage, and refuses B.

use postern_wire::{Header, Lineage};

use super::Queue;
use super::receipts::run_key;

/// Enough of a lineage to tell an accident. Senders check all of it, in receipts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Fingerprint(pub(super) [u8; 4]);

impl From<Lineage> for Fingerprint {
    fn from(Lineage([a, b, c, d, ..]): Lineage) -> Self {
        Self([a, b, c, d])
    }
}

impl Queue {
    /// A receipt at 7 does not tell a relay which bundle was at 5. The sender can tell, if it reads that receipt before
    /// it hears *stored* and lets go of the body.
    pub(crate) fn is_signed_past(&self, header: &Header) -> bool {
        self.receipts.get(run_key(&header.place)).is_some_and(|it| it.seq > header.place.seq)
    }

    pub(crate) fn has_rival(&self, header: &Header) -> bool {
        let receipt = self.receipts.get(run_key(&header.place)).filter(|it| it.seq == header.place.seq);
        let held =
            self.get(&header.place).and_then(|it| it.fingerprint()).or(receipt.and_then(|it| it.fingerprint));
        held.zip(header.lineage()).is_some_and(|(held, own)| held != own.into())
    }
}
