//! A device's calls for bundles that may be too old to send.

use postern_wire::BundleId;

use super::Device;
use crate::outbox::set_aside;
use crate::{Attachment, Result};

impl Device {
    /// The bundles that have ended as expired and never left, though they may still have been valid. There are none
    /// without [`sets_aside`](crate::Config::sets_aside).
    pub fn set_aside(&mut self) -> Result<Vec<BundleId>> {
        set_aside::all(&mut self.parts.tx)
    }

    /// Takes a bundle off that list, if it is there. Returns its files, to be sent anew or discarded.
    pub fn take_set_aside(&mut self, id: BundleId) -> Result<Option<Vec<Attachment>>> {
        self.change(|parts| set_aside::take(&mut parts.tx, id))
    }
}
