//! How a device learns that it is revoked while its store takes no write. Erasing needs no room, and so must not wait for any.

use postern_wire::Entropy;

use super::Device;
use crate::records::{self, Records};
use crate::{Clocks, Config, MemoryStore, Mode, Result};

impl Device {
    /// Whether the authority's signed word has come. Unlike [`is_revoked`](Self::is_revoked), it need not be stored.
    pub fn has_heard_revocation(&self) -> bool {
        self.parts.has_heard_revocation || self.is_revoked()
    }

    /// A copy in memory, which has no mail and collects none, to be run in this device's place.
    ///
    /// A device leaves a link whose Welcome it cannot store, and the word of its revocation comes behind that.
    pub fn lookout(&mut self, entropy: Entropy, clocks: Clocks) -> Result<Self> {
        let (own, mut copy) = (&mut self.parts.tx.records, Records::new(Box::new(MemoryStore::new())));
        copy.0.begin()?;
        copy.put(&records::format(), &own.get(&records::format())?)?;
        copy.put(&records::identity(), &own.get(&records::identity())?)?;
        copy.put(&records::known(), &own.get(&records::known())?)?;
        copy.0.commit()?;
        let mut lookout =
            Self::open(copy.0, Config { track_delivery: false, ..Config::default() }, entropy, clocks)?;
        lookout.set_mode(Mode::SendOnly);
        Ok(lookout)
    }
}
