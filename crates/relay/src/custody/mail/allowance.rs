//! How much of a disk one sender may take: no more than it leaves free.
//!
//! A fixed share would be too small for a dispatch server and too large for a crowd of phones. This one
//! shrinks as the disk fills, and any number of senders leave room for one more.

use postern_wire::Lane;
use postern_wire::limits::{BODY_BYTES_MAX, PIECE_BYTES};
use postern_wire::pb::Reason;

/// The part of the disk that is left for freed records, receipts and signed records.
const SLACK_PART: u64 = 8;
/// The part of the rest that only bundles of one chunk may take.
const RESERVE_PART: u64 = 4;
/// The part of the room for large bodies that no piece of a file may take.
const BUNDLES_PART: u64 = 4;
/// With less than this part of the disk free, the relay is short of space, whoever asks.
const CROWDED_PART: u64 = 16;
/// An edge with less than this waiting takes small bundles until its sender has nearly all the disk.
const SHORT_QUEUE_BYTES: u64 = 64 << 10;
const SHORT_QUEUE_DISCOUNT: u64 = 8;
/// An edge's files do not count against its bundles until those are this part of them.
const BESIDE_FILES_PART: u64 = 4;

/// One relay's disk, in bytes.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Budget {
    /// What bundles could take if the relay had the disk to itself, and what they can beside others' files.
    pub(crate) disk: u64,
    pub(crate) room: u64,
    pub(crate) held: u64,
    /// The part of `held` that the reserves leave out. See [`Budget::seen_by`].
    pub(crate) apart: u64,
}

/// What one sender holds of it.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Held {
    pub(crate) bytes: u64,
    /// The part that is pieces of files.
    pub(crate) file_bytes: u64,
}

impl Held {
    /// Files grow until they fill their sender's share, so they would stop all its bundles if they counted against those.
    fn against(self, lane: Lane) -> u64 {
        match lane {
            Lane::Main => self.bytes.saturating_sub(self.file_bytes),
            Lane::Files => self.bytes,
        }
    }

    pub(crate) fn without(self, bytes: u64) -> Self {
        Self { bytes: self.bytes.saturating_sub(bytes), ..self }
    }
}

/// A request for space.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Claim {
    pub(crate) lane: Lane,
    pub(crate) bytes: u64,
    pub(crate) is_small: bool,
    /// What waits on its edge.
    pub(crate) edge_bytes: u64,
    /// And on the edge's other lane.
    pub(crate) other_lane_bytes: u64,
    /// What waits on its edge cannot be collected without it.
    pub(crate) fills_gap: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Objection {
    /// The disk has room for others.
    OverShare,
    /// The disk is short for everyone, or through other files, and the copies of a sender who holds much of it would take its reserve.
    Crowding,
}

impl Claim {
    fn may_take_reserve(&self) -> bool {
        self.is_small && self.lane == Lane::Main
    }

    /// An edge's own bytes count a second time, so one edge stops at a third of the disk, and leaves its
    /// sender room for the others.
    fn charge(&self, sender: Held) -> u64 {
        let sender_bytes = sender.against(self.lane);
        if self.is_small && self.edge_bytes < SHORT_QUEUE_BYTES {
            sender_bytes / SHORT_QUEUE_DISCOUNT
        } else if self.fills_gap {
            sender_bytes.midpoint(self.edge_bytes)
        } else {
            sender_bytes.saturating_add(self.edge_bytes)
        }
    }

    /// An edge's files and bundles together stop at that third too. But other senders' mail shrinks the third, and files
    /// that came before it must still leave their recipient room for orders.
    fn charge_for_both_lanes(&self) -> u64 {
        let assured = SHORT_QUEUE_BYTES.max(self.other_lane_bytes / BESIDE_FILES_PART);
        let is_exempt = self.fills_gap || self.lane == Lane::Main && self.edge_bytes < assured;
        if is_exempt { 0 } else { 2 * (self.edge_bytes + self.other_lane_bytes) }
    }
}

impl Budget {
    /// One sender's small bundles may take more than the room for large ones, and those more than the room for files. So
    /// the others divide what the largest leaves, as a disk of their own. A sender's bundles do so beside its own files.
    pub(crate) fn seen_by(self, sender: Held, lane: Lane, largest_other: u64) -> Self {
        let other = largest_other.min(self.held.saturating_sub(sender.bytes));
        Self { apart: other.max(sender.bytes - sender.against(lane)), ..self }
    }

    /// Whether a sender that holds so much may have more.
    pub(crate) fn allow(&self, sender: Held, claim: Claim) -> Result<(), Reason> {
        let free = match claim.lane {
            Lane::Main => self.free(claim.is_small),
            Lane::Files => self.free_for_files(),
        };
        let fits = |charge: u64, free| charge.saturating_add(claim.bytes) <= free;
        if fits(claim.charge(sender), free) && fits(claim.charge_for_both_lanes(), self.free(true)) {
            Ok(())
        } else if self.is_crowded(claim.may_take_reserve()) {
            Err(Reason::DiskFull)
        } else {
            Err(Reason::QuotaExceeded)
        }
    }

    /// What this disk's want of room means for a sender at another custodian.
    pub(crate) fn objection(&self, sender: Held, claim: Claim) -> Option<Objection> {
        match self.allow(sender, claim).err()? {
            Reason::QuotaExceeded if self.is_squeezed(sender, claim) => Some(Objection::Crowding),
            Reason::QuotaExceeded => Some(Objection::OverShare),
            _ => (claim.charge(sender) > self.disk / CROWDED_PART).then_some(Objection::Crowding),
        }
    }

    /// For a claim that does not fit: whether it would but for other programs' files, or is a piece where nobody's fits.
    pub(crate) fn is_squeezed(&self, sender: Held, claim: Claim) -> bool {
        Self { room: self.disk, ..*self }.allow(sender, claim).is_ok()
            || claim.lane == Lane::Files && self.is_full_for_files()
    }

    /// Whether an operator should hear of it. A sliver of a large disk can still be ample.
    pub(crate) fn needs_attention(&self) -> bool {
        self.is_crowded(false) && self.free(false) <= self.held.max(BODY_BYTES_MAX as u64)
    }

    pub(crate) fn is_full_for_files(&self) -> bool {
        self.free_for_files() < self.held.min(2 * PIECE_BYTES as u64)
    }

    /// Near the bundles' part it shrinks twice as fast as what is free. So the first sender's share is as for bundles,
    /// and later ones still leave room for one more.
    fn free_for_files(&self) -> u64 {
        let (free, for_bundles) =
            (self.free(false), Self { held: self.apart, ..*self }.free(false) / BUNDLES_PART);
        free.min(free.saturating_sub(for_bundles).saturating_mul(2))
    }

    fn is_crowded(&self, for_small: bool) -> bool {
        self.free(for_small) <= self.disk / CROWDED_PART
    }

    fn free(&self, for_small: bool) -> u64 {
        let pool = self.room - self.room / SLACK_PART;
        let reserve = if for_small { 0 } else { pool.saturating_sub(self.apart) / RESERVE_PART };
        (pool - reserve).saturating_sub(self.held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK_BYTES: u64 = 1 << 30;
    const TEXT: (Lane, u64) = (Lane::Main, 16 << 10);
    const KINDS: [(Lane, u64); 3] = [TEXT, (Lane::Main, 1 << 20), (Lane::Files, 1 << 20)];

    /// One sender's mail, with each edge's two lanes.
    #[derive(Default)]
    struct Sender {
        held: Held,
        edges: Vec<[u64; 2]>,
    }

    impl Sender {
        fn send(&mut self, edge: usize, (lane, bytes): (Lane, u64), beside: u64) -> bool {
            self.edges.resize(self.edges.len().max(edge + 1), [0; 2]);
            let (lanes, own) = (&mut self.edges[edge], usize::from(lane == Lane::Files));
            let (edge_bytes, other_lane_bytes, is_small) =
                (lanes[own], lanes[1 - own], (lane, bytes) == TEXT);
            let claim = Claim { lane, bytes, is_small, edge_bytes, other_lane_bytes, fills_gap: false };
            let disk =
                Budget { disk: DISK_BYTES, room: DISK_BYTES, held: self.held.bytes + beside, apart: 0 };
            let is_taken = disk.seen_by(self.held, lane, beside).allow(self.held, claim).is_ok();
            let taken = u64::from(is_taken) * bytes;
            lanes[own] += taken;
            self.held = Held {
                bytes: self.held.bytes + taken,
                file_bytes: self.held.file_bytes + own as u64 * taken,
            };
            is_taken
        }
    }

    /// With every order of three floods.
    fn flooders(edges: usize) -> impl Iterator<Item = Sender> {
        (0..27).map(move |order| {
            let mut sender = Sender::default();
            for kind in [order / 9, order / 3 % 3, order % 3].map(|index| KINDS[index]) {
                while (0..edges).filter(|edge| sender.send(*edge, kind, 0)).count() > 0 {}
            }
            sender
        })
    }

    #[test]
    fn no_flood_for_one_recipient_stops_any_kind_of_mail_for_another() {
        for mut sender in flooders(1) {
            let held = sender.held;
            assert!(KINDS.into_iter().all(|kind| sender.send(1, kind, 0)), "{held:?}");
        }
    }

    #[test]
    fn no_senders_floods_stop_any_kind_of_mail_of_another() {
        for flooder in [1, 7, 20_000].into_iter().flat_map(flooders) {
            let (mut other, beside) = (Sender::default(), flooder.held.bytes);
            assert!(KINDS.into_iter().all(|kind| other.send(0, kind, beside)), "{:?}", flooder.held);
        }
    }

    #[test]
    fn orders_pile_up_beside_their_recipients_files_when_others_have_sent_as_much() {
        let mut sender = Sender::default();
        while sender.send(0, KINDS[2], 0) {}
        let files = sender.held.bytes;
        while sender.send(0, TEXT, files) {}
        assert!(sender.held.bytes - files >= files / 4, "{:?}", sender.held);
        assert!(sender.send(1, KINDS[1], files));
    }

    #[test]
    fn files_keep_no_bundle_from_their_own_recipient() {
        let mut sender = Sender::default();
        while sender.send(0, KINDS[2], 0) {}
        assert!(sender.send(0, (Lane::Main, BODY_BYTES_MAX as u64), DISK_BYTES / 2));
    }
}
