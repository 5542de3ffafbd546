//! Whom this relay has stopped believing, and how far its disk has followed a change of signing key.

use bytes::Bytes;
use postern_store::SyncPoint;
use postern_wire::pb;

use crate::custody::Custody;

#[derive(Default)]
pub(super) struct Trust {
    /// The keys of authority nodes that a placement has dropped.
    replaced: Vec<Bytes>,
    /// The signing key under which the whole directory has come, and when that is on the disk.
    signer: Option<(u32, SyncPoint)>,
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

    pub(super) fn note_directory_under(&mut self, signer: u32, custody: &mut Custody) {
        if !self.has_directory_under(signer) {
            self.signer = Some((signer, custody.sync_point()));
        }
    }

    pub(super) fn doubt_directory(&mut self) {
        self.signer = None;
    }

    /// That key, once the directory is on the disk, or 0.
    pub(super) fn signer_saved(&self, durable: SyncPoint) -> u32 {
        self.signer.filter(|(_, sync_point)| *sync_point <= durable).map_or(0, |(signer, _)| signer)
    }
}
