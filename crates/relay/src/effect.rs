//! What one part has done that concerns another. `relay/effects.rs` passes each on, in order, before the next
//! event or step. So no part calls another that could call it back.

use std::collections::VecDeque;

use postern_wire::{
    BootTime, DeviceId, GrantId, LinkId, Nonce, Partition, Place, Receipt, RelayId, Time, pb,
};

use crate::coverage::Coverage;
use crate::custody::{BodyKey, Wanted};
use crate::lacks::Lacks;
use crate::layout::Layout;
use crate::route::{Route, ServerLink};

/// One queue serves for the relay's whole life, so an effect costs no allocation.
pub(crate) type Effects = VecDeque<Effect>;

pub(crate) enum Effect {
    /// A bundle is new in its queue.
    BundleKept(GrantId, Place),
    /// A first custodian has brought more of a long body.
    ChunkCopied(BodyKey),
    /// A peer knows that bundles of the edge were sent earlier than they seemed.
    Reordered(GrantId),
    /// A new run for this recipient need not wait any longer.
    RunVouchedFor(DeviceId, GrantId),
    /// A receipt was news. `collector` is the custodian to which the recipient has just given it, if known.
    ReceiptKept {
        grant: GrantId,
        place: Place,
        recipient: DeviceId,
        wanted: Wanted,
        collector: Option<RelayId>,
    },
    /// The device has been given all its mail, whether or not it signs for that now.
    CaughtUp(DeviceId),
    /// These devices have new cards or grants.
    DirectoryChanged(Vec<(DeviceId, Option<GrantId>)>),
    /// A device doubts this relay's lease.
    Challenged(LinkId, Nonce),
    /// Partitions were let go, and their edges with them.
    EdgesDropped,
    /// The authority sends a card only once on a feed link, so that link must end.
    CardsForgotten,

    /// `peer` has something that this relay lacks, in one partition or in any.
    FellBehind {
        peer: RelayId,
        partition: Option<Partition>,
    },
    /// A device waits for its mailbox to be compared with the peer's.
    CompareMailbox {
        peer: RelayId,
        partition: Partition,
        asker: MailboxCheck,
    },
    /// `answer` is `None` unless the peer answered in full.
    MailboxCompared {
        peer: RelayId,
        asker: MailboxCheck,
        answer: Option<Box<(Coverage, Lacks)>>,
    },
    /// A comparison has shown that this relay holds all that was accepted for the device before it `began`.
    MailboxComplete {
        device: DeviceId,
        partition: Partition,
        began: BootTime,
    },

    /// A device is collecting. `waiting` is when a bundle was queued that its clearance does not cover.
    Collecting {
        device: DeviceId,
        partition: Partition,
        heard_at: BootTime,
        waiting: Option<Time>,
    },
    /// The device's clearance has grown, or must be asked for again.
    ClearanceDue(DeviceId),
    /// An edge's sender takes a bundle back.
    CancelAsked(Route, Box<pb::Cancel>),
    /// A header alone has come from an edge's sender, and calls for this fence. With the header's expiry.
    HeaderKept(Box<pb::Cancel>, Time),
    CancelAnswered(Route, Box<pb::CancelAnswer>),
    GiveUpsAnswered(LinkId, Box<pb::GiveUps>),
    /// The device has just left these.
    FilesAwaited(DeviceId, Vec<pb::Slip>),

    /// A device has brought news of retired keys, and its greeting waits for that.
    RetirementTold {
        link: LinkId,
        hello: Box<pb::Hello>,
    },
    /// A device's link is gone.
    SessionEnded(LinkId),
    /// The fence is ending a device's link, since something in its socket is about to expire.
    CutOffByExpiry(LinkId),
    /// A link that a peer had dialled is gone.
    CallerLeft(ServerLink),
    /// This relay's link to the peer has answered for the first time.
    PeerReady(RelayId),
    /// The peer has a fresh lease and a link, after it has lacked either.
    PeerRecovered(RelayId),
    /// The peer answers from another boot than it did.
    PeerRestarted(RelayId),
    /// The peer is so late with an answer that senders should look for another way.
    PeerOverdue(RelayId),
    PeerLost {
        peer: RelayId,
        was_ready: bool,
    },

    /// A device waits for a lease that was asked for after this moment.
    LeaseAwaited(BootTime),
    /// For the feed link. Without one it is lost.
    TellAuthority(Box<pb::feed_request::Kind>),
    FeedOpened,
    FeedEnded,
    ReportDue,

    /// The revocations after this number no longer stand.
    RevocationsCut(u64, Vec<pb::Revocation>),
    /// The gate has it, and the fence has acted on it.
    RevocationApplied(Box<pb::Revocation>),
    /// A relay may have been revoked.
    MembersChanged,
    PlacementChanged {
        old: Box<Layout>,
    },
    BulletinChanged,
    /// Checkpoints come under another key.
    SignerChanged,
    KeysRetired,
    /// Some card or grant is under a retired key.
    DirectoryInDoubt,
    /// The node that gave the lease is no longer believed.
    LeaseVoided,
}

/// One round of one session's comparison with the other custodians.
#[derive(Debug, Clone, Copy)]
pub(crate) struct MailboxCheck {
    pub(crate) device: DeviceId,
    pub(crate) session: LinkId,
    pub(crate) round: u64,
}

impl Effect {
    pub(crate) fn receipt_kept(receipt: &Receipt, recipient: DeviceId, collector: Option<RelayId>) -> Self {
        let Receipt { grant, place, .. } = *receipt;
        Self::ReceiptKept { grant, place, recipient, wanted: Wanted::only(receipt), collector }
    }

    pub(crate) fn tell_authority(request: pb::feed_request::Kind) -> Self {
        Self::TellAuthority(Box::new(request))
    }
}
