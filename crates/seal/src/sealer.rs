use postern_wire::{Envelope, GrantId, Header, IdMap, NetworkId, SigningKey};

use crate::ratchet::Ratchet;
use crate::stretch::{Opening, Stretch};
use crate::threads::map_on_threads;
use crate::{PayloadKey, SealError, SealingPublicKey};

/// Boxed, so that a map that grows leaves no copy of a secret behind.
type Begun = Box<(Stretch, Opening, Ratchet)>;

/// Makes one device's envelopes. Its secrets are never stored, and open nothing that it has made already.
pub struct Sealer {
    network: NetworkId,
    key: SigningKey,
    latest: IdMap<GrantId, Begun>,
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
        self.seal_in(None, header, key, recipient)
    }

    /// As [`Self::seal`] for each, with the public-key work on up to so many threads.
    pub fn seal_all(
        &mut self,
        drafts: &[(Header, PayloadKey, SealingPublicKey)],
        threads: usize,
    ) -> Vec<Result<Envelope, SealError>> {
        let begin =
            |(header, _, recipient): &(Header, PayloadKey, _)| self.new_stretch(header, *recipient)?.ok();
        let begun = map_on_threads(drafts, threads, begin);
        let all = drafts.iter().zip(begun);
        all.map(|((header, key, recipient), begun)| self.seal_in(begun, *header, key, *recipient)).collect()
    }

    /// `None` if the edge's latest will do.
    fn new_stretch(&self, header: &Header, recipient: SealingPublicKey) -> Option<Result<Begun, SealError>> {
        let stretch = Stretch::of(header, self.network, self.key.public(), recipient);
        let latest = self.latest.get(&header.grant);
        latest.is_none_or(|latest| latest.0 != stretch || latest.2.has_passed(header.step())).then(|| {
            let (opening, ratchet) = stretch.begin(&self.key).map_err(|_| SealError::BadKey)?;
            Ok(Box::new((stretch, opening, ratchet)))
        })
    }

    fn seal_in(
        &mut self,
        begun: Option<Begun>,
        header: Header,
        key: &PayloadKey,
        recipient: SealingPublicKey,
    ) -> Result<Envelope, SealError> {
        if let Some(begun) = begun.map(Ok).or_else(|| self.new_stretch(&header, recipient)) {
            self.latest.insert(header.grant, begun?);
        }
        let (_, opening, ratchet) =
            &mut **self.latest.get_mut(&header.grant).expect("it has a stretch by now");
        let secret = ratchet.take(header.step());
        Ok(Envelope::new(header, opening, &secret.mask(&header, key.as_bytes()), |covered| {
            secret.tag(covered)
        }))
    }
}
