use postern_wire::{Envelope, GrantId, Header, IdMap, NetworkId, SigningKey};

use crate::ratchet::Ratchet;
use crate::stretch::{Opening, Stretch};
use crate::{PayloadKey, SealError, SealingPublicKey};

/// Makes one device's envelopes. Its secrets are never stored, and open nothing that it has made already.
pub struct Sealer {
    network: NetworkId,
    key: SigningKey,
    /// Boxed, so that a map that grows leaves no copy of a secret behind.
    latest: IdMap<GrantId, Box<(Stretch, Opening, Ratchet)>>,
}

impl Sealer {
    pub fn new(network: NetworkId, key: SigningKey) -> Self {
        Self { network, key, latest: IdMap::default() }
    }

    /// Takes any header in any order. It is cheap for one that follows the edge's last in the same stretch.
    pub fn seal(
        &mut self,
        header: Header,
        key: &PayloadKey,
        recipient: SealingPublicKey,
    ) -> Result<Envelope, SealError> {
        let stretch = Stretch::of(&header, self.network, self.key.public(), recipient);
        let mut latest = match self.latest.remove(&header.grant) {
            Some(latest) if latest.0 == stretch && !latest.2.has_passed(header.step()) => latest,
            _ => {
                let (opening, ratchet) = stretch.begin(&self.key).map_err(|_| SealError::BadKey)?;
                Box::new((stretch, opening, ratchet))
            }
        };
        let (_, opening, ratchet) = &mut *latest;
        let secret = ratchet.take(header.step());
        let envelope = Envelope::new(header, opening, &secret.mask(&header, key.as_bytes()), |covered| {
            secret.tag(covered)
        });
        self.latest.insert(header.grant, latest);
        Ok(envelope)
    }
}
