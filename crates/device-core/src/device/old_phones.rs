//! A device's calls about recipients whose phones have been replaced.

use std::collections::BTreeSet;

use postern_wire::BundleId;

use super::Device;
use crate::Result;
use crate::outbox::old_phones;

impl Device {
    /// A name for each grant that follows a revoked one, as after its phone's replacement. The list only grows.
    pub fn regranted_names(&self) -> Vec<&str> {
        old_phones::regrants(&self.parts.directory).collect()
    }

    /// The valid bundles, among `ids` or all, that were delivered to a name which has another phone by now. There are
    /// none without [`keeps_recipients_phones`](crate::Config::keeps_recipients_phones).
    pub fn left_on_old_phones(
        &mut self,
        ids: Option<&BTreeSet<BundleId>>,
    ) -> Result<Vec<(BundleId, String)>> {
        self.parts.transact(self.parts.tx.now, |parts| old_phones::left_on(&mut parts.sender(), ids))
    }
}
