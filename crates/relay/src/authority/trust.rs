//! Whom this relay has stopped believing, and how far its disk has followed a change of signing key.

use bytes::Bytes;
use postern_store::{Mark, Store};
use postern_wire::pb;

#[derive(Default)]
pub(crate) struct Trust {
    /// The keys of authority nodes that a placement has dropped.
    replaced: Vec<Bytes>,
    /// The signing key under which the whole directory has come, and the retirement that is known. Each is on
    /// disk from its mark on.
    signer: Option<(u32, Mark)>,
    oldest_signer: Option<(u32, Mark)>,
}

impl Trust {
    pub(super) fn note_nodes(&mut self, before: &[pb::Contact], after: &[pb::Contact]) {
        self.replaced.extend(before.iter().map(|node| Bytes::copy_from_slice(&node.key)));
        self.replaced.retain(|key| after.iter().all(|node| node.key != key));
    }

    pub(super) fn is_replaced(&self, node: &pb::Contact) -> bool {
        self.replaced.contains(&node.key)
    }

    pub(super) fn has_directory_under(&self, signer: u32) -> bool {
        self.signer.is_some_and(|(known, _)| known == signer)
    }

    pub(super) fn note_directory_under(&mut self, signer: u32, store: &mut Store) {
        if !self.has_directory_under(signer) {
            self.signer = Some((signer, store.mark()));
        }
    }

    pub(super) fn doubt_directory(&mut self) {
        self.signer = None;
    }

    pub(super) fn note_retirement(&mut self, oldest_signer: u32, store: &mut Store) {
        self.oldest_signer = Some((oldest_signer, store.mark()));
    }

    /// A report's `signer_saved` and `oldest_signer_saved`.
    pub(crate) fn saved(&self, store: &Store) -> [u32; 2] {
        let saved = |(epoch, mark)| if mark <= store.durable() { epoch } else { 0 };
        [self.signer, self.oldest_signer].map(|noted| noted.map_or(0, saved))
    }
}
