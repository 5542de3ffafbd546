//! What the authority has signed, as far as this relay has heard. Other parts read it through a [`View`].

mod apply;
mod loss;
mod recall;

use std::collections::VecDeque;

use postern_gate::{Gate, Lease, RevocationList};
use postern_store::SyncPoint;
use postern_wire::{BootId, BootTime, GrantId, KeyRing, KnownNodes, PassKey, RelayId, Time, pb};

use crate::identity::Identity;
use crate::layout::Layout;
use crate::unsynced::Unsynced;
use crate::view::View;

pub(crate) use self::apply::Applying;
pub use self::loss::DiskNote;
pub(crate) use self::recall::Recalling;

pub(crate) struct Ledger {
    own: RelayId,
    boot: BootId,
    keys: KeyRing,
    gate: Gate,
    layout: Layout,
    /// Later than the layout's after a start on an old disk. Absent while the authority is of release 0.4.0.
    known_nodes: Option<KnownNodes>,
    invited_by: Option<KnownNodes>,
    bulletin: pb::Bulletin,
    /// It is not saved: a boot serves nobody before its first lease, and this comes first.
    pass_key: Option<PassKey>,
    /// The newest checkpoint that this relay has seen, in any boot, after its number.
    checkpoint: Option<(u64, pb::Signed)>,
    /// The number of the last one that was written to the store, and when the next is due.
    written_checkpoint: u64,
    save_checkpoint_at: BootTime,
    /// The late bound at this boot's first lease.
    booted_by: Option<Time>,
    has_booted_on_loss: bool,
    /// See [`View::is_blank`].
    is_blank: bool,
    /// From when the disk shows that the relay was whole, or its folder does.
    was_whole_by: Option<SyncPoint>,
    /// What is durable, and what is on its way there.
    saved: Progress,
    saving: Unsynced<Progress>,
    /// When the latest retirement of signing keys is durable.
    retired_at: Option<SyncPoint>,
    purges: VecDeque<Purge>,
}

/// Edges that have ended by that revocation, and are not purged yet.
struct Purge {
    revocation: u64,
    since: Time,
    edges: Vec<GrantId>,
}

/// How far the relay has followed the authority.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    pub(crate) revocation: u64,
    pub(crate) placement_epoch: u64,
    pub(crate) checkpoint: u64,
    pub(crate) signer: u32,
}

/// What a commit waits for: how much is applied and fenced, and how much of that is on the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Confirmation {
    pub(crate) applied: Progress,
    pub(crate) saved: Progress,
}

impl Ledger {
    pub(crate) fn new(identity: &Identity, boot: BootId) -> Self {
        Self {
            own: identity.id,
            boot,
            keys: KeyRing::new(identity.root),
            gate: Gate::default(),
            layout: Layout::default(),
            known_nodes: identity.known_nodes.clone(),
            invited_by: identity.invited_by.clone(),
            bulletin: pb::Bulletin::default(),
            pass_key: None,
            checkpoint: None,
            written_checkpoint: 0,
            save_checkpoint_at: BootTime::default(),
            booted_by: None,
            has_booted_on_loss: false,
            is_blank: false,
            was_whole_by: None,
            saved: Progress::default(),
            saving: Unsynced::default(),
            retired_at: None,
            purges: VecDeque::new(),
        }
    }

    pub(crate) fn view(&self, now: BootTime) -> View<'_> {
        let Self { own, boot, ref gate, ref layout, ref keys, .. } = *self;
        View {
            now,
            own,
            boot,
            gate,
            layout,
            keys,
            bulletin: self.bulletin.number,
            pass_key: self.pass_key.as_ref(),
            is_blank: self.is_blank,
        }
    }

    pub(crate) fn take_pass_key(&mut self, key: &[u8]) {
        self.pass_key = PassKey::parse(key);
    }

    pub(crate) fn checkpoint(&self) -> Option<&pb::Signed> {
        self.checkpoint.as_ref().map(|(_, signed)| signed)
    }

    pub(crate) fn known_nodes(&self) -> Option<&KnownNodes> {
        self.known_nodes.as_ref()
    }

    /// A relay without a placement has nothing to release, and its lease is looked at again with the first.
    fn is_backed_by_nodes(&self, lease: &Lease, list: Option<&RevocationList>) -> bool {
        let nodes = &self.layout.authorities;
        self.known_nodes()
            .filter(|_| self.layout.epoch > 0)
            .is_none_or(|known| lease.is_backed_by_most((known, nodes), list, &self.keys))
    }

    pub(crate) fn booted_by(&self) -> Option<Time> {
        self.booted_by
    }

    pub(crate) fn confirmation(&mut self, durable: SyncPoint) -> Confirmation {
        if let Some(saved) = self.saving.pop_newest(durable) {
            self.saved = saved;
        }
        // Not each new checkpoint is worth a frame.
        Confirmation { applied: Progress { checkpoint: 0, ..self.applied() }, saved: self.saved }
    }

    /// The oldest signing key that is not retired, once the disk says so too, or 0.
    pub(crate) fn oldest_signer_saved(&self, durable: SyncPoint) -> u32 {
        if self.retired_at.is_some_and(|sync_point| sync_point <= durable) {
            self.keys.oldest_signer()
        } else {
            0
        }
    }

    fn applied(&self) -> Progress {
        Progress {
            revocation: self.gate.revocations.number(),
            placement_epoch: self.layout.epoch,
            checkpoint: self.written_checkpoint,
            signer: self.keys.complete_through(),
        }
    }
}
