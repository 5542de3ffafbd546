//! The one check before a sender's bytes go to this relay's disk.
//!
//! | what comes | needs |
//! | --- | --- |
//! | An envelope or chunk from its sender, forwarded or not | A live grant, a header within the limits, both ends in an order's mission, a share of each custodian's disk, room, and a custodian that has kept its disk |
//! | A first custodian's copy of an envelope | An edge that has not ended, and room |
//! | Its copy of a chunk | A sender that is not revoked, a share, and room |
//!
//! A merge (`repair`) takes whatever an edge that has not ended lacks, since it may have been accepted.

use std::time::Duration;

use postern_wire::limits::{
    BODY_BYTES_MAX, CHUNK_BYTES, EDGE_QUEUE_BUNDLES_MAX, EDGE_QUEUE_BYTES_MAX, EDGE_QUEUE_RUNS_MAX,
    VALIDITY_CLOCK_SLACK, VALIDITY_MAX,
};
use postern_wire::pb::{self, Reason};
use postern_wire::{AttachedFile, DeviceId, Envelope, GrantId, Header, Lane, Partition, Place, TimeBounds};

use super::Accepting;
use super::transit::is_bulk;
use crate::custody::Objection;
use crate::custody::{BodyKey, Budget, Claim, Edge, Held, Queue, RECORD_OVERHEAD_BYTES};
use crate::fence::Sockets;

/// A sender counts on from the last time that it was told, and its clock may run a little fast.
const QUEUED_AHEAD_MAX: Duration = Duration::from_secs(60);

/// What a sender wants stored.
#[derive(Clone, Copy)]
pub(super) enum Write<'a> {
    Envelope(&'a Envelope),
    /// An envelope that is forwarded again, most often in a burst that was recalled from another custodian.
    Repeat(&'a Envelope),
    /// The next chunk of a body that is meant for this edge.
    Chunk(GrantId, BodyKey),
}

impl Write<'_> {
    pub(super) fn grant(&self) -> GrantId {
        match self {
            Self::Envelope(envelope) | Self::Repeat(envelope) => envelope.header().grant,
            Self::Chunk(grant, _) => *grant,
        }
    }
}

impl Accepting<'_> {
    /// Returns the recipient's partition.
    pub(super) fn admit(&self, net: &Sockets, sender: DeviceId, write: Write) -> Result<Partition, Reason> {
        // A relay that may have missed a renewal sends the device to another.
        let is_sure = |edge: &Edge| {
            self.replicas.has_current_directory(self.view, edge.partition)
                && self.view.gate.open(self.view.now).is_ok()
        };
        let partition = self.check_sender(sender, write).map_err(|reason| match reason {
            Reason::GrantLapsed if !self.custody.directory().edge(write.grant()).is_some_and(is_sure) => {
                Reason::DirectoryBehind
            }
            reason => reason,
        })?;
        self.second_zone(
            net,
            sender,
            partition,
            matches!(write, Write::Envelope(it) | Write::Repeat(it) if is_bulk(it)),
        )?;
        self.check_disks(partition)?;
        Ok(partition)
    }

    /// Empty disks may be mount points, and what only those hold vanishes when the real disks are mounted.
    fn check_disks(&self, partition: Partition) -> Result<(), Reason> {
        let is_blank = self.replicas.get(partition).is_some_and(|replica| replica.is_blank(self.view));
        if is_blank && !self.view.co_custodians(partition).any(|peer| self.peers.has_its_disk(peer)) {
            return Err(Reason::NotWhole);
        }
        Ok(())
    }

    /// Whether a second copy can be had.
    fn second_zone(
        &self,
        net: &Sockets,
        sender: DeviceId,
        partition: Partition,
        for_bulk: bool,
    ) -> Result<(), Reason> {
        let mut reason = Reason::NoSecondZone;
        for co_custodian in self.view.co_custodians(partition) {
            if self.peers.is_healthy(co_custodian, self.view.now) {
                let for_bulk = for_bulk || self.peers.has_backlog_of(co_custodian, sender);
                if self.peers.has_room(net, co_custodian, for_bulk) {
                    return Ok(());
                }
                reason = Reason::Busy;
            }
        }
        Err(reason)
    }

    /// The rules for what a sender brings. The first that fails gives the reason.
    fn check_sender(&self, sender: DeviceId, write: Write) -> Result<Partition, Reason> {
        let edge = self.custody.directory().edge(write.grant()).ok_or(Reason::DirectoryBehind)?;
        if edge.terms.sender != sender {
            return Err(Reason::Malformed);
        }
        self.view.gate.admit(&edge.terms)?;
        self.replicas.get(edge.partition).ok_or(Reason::NotCustodian)?;
        let time = self.view.gate.time(self.view.now).ok_or(Reason::Starting)?;
        if let Write::Envelope(envelope) | Write::Repeat(envelope) = write {
            check_header(edge, envelope, time)?;
            self.check_mission(edge, envelope)?;
        }
        if self.view.gate.is_over(self.view.gate.end(&edge.terms), self.view.now) {
            return Err(Reason::GrantLapsed);
        }
        match write {
            Write::Envelope(envelope) | Write::Repeat(envelope) => {
                self.check_envelope_space(edge, envelope)?
            }
            Write::Chunk(_, key) => self.check_chunk_space(Some(edge), key)?,
        }
        match write {
            // That custodian's copy would be taken a moment later.
            Write::Repeat(_) if self.has_room_for_copies() => Ok(edge.partition),
            _ => self.view.accepting(self.custody).map(|()| edge.partition),
        }
    }

    /// An order's header alone passes whoever has left, since its position must be filled.
    fn check_mission(&self, edge: &Edge, envelope: &Envelope) -> Result<(), Reason> {
        let Some(mission) = envelope.header().mission.filter(|_| envelope.wrapped_key().is_some()) else {
            return Ok(());
        };
        self.view.gate.admit_order(&edge.terms, mission, edge.missions.admitted_on(edge.lane))
    }

    /// Its first custodian has made the whole check. To turn it down here would only leave it to a merge.
    pub(super) fn admits_copy(&self, edge: &Edge) -> bool {
        self.view.gate.ended(&edge.terms).is_none() && self.has_room_for_copies()
    }

    /// A store that is only a little short of spare files takes them, or a merge would bring them a moment later.
    fn has_room_for_copies(&self) -> bool {
        match self.view.accepting(self.custody) {
            Err(Reason::Busy) => !(self.custody.store().is_behind() || self.custody.store().may_be_full()),
            other => other.is_ok(),
        }
    }

    pub(super) fn admits_chunk_copy(&self, key: BodyKey) -> bool {
        let is_revoked = self.view.gate.revocations.is_device_revoked(key.0);
        !is_revoked && self.has_room_for_copies() && self.check_chunk_space(None, key).is_ok()
    }

    /// Whether an upload is beyond its sender's share on any edge. It then only holds up the others.
    pub(super) fn is_hopeless(&self, key: BodyKey, header: &Header) -> bool {
        let lane = if header.file.is_some() { Lane::Files } else { Lane::Main };
        let claim = Claim {
            lane,
            bytes: header.body_bytes.into(),
            is_small: false,
            edge_bytes: 0,
            other_lane_bytes: 0,
            fills_gap: true,
        };
        self.check_own_share(None, key, claim).is_err()
    }

    fn check_envelope_space(&self, edge: &Edge, envelope: &Envelope) -> Result<(), Reason> {
        let (header, queue) = (envelope.header(), edge.queue.as_deref());
        if queue
            .is_some_and(|queue| queue.get(&header.place).is_some() || queue.is_acknowledged(&header.place))
        {
            return Ok(());
        }
        let is_overtaken = queue.and_then(Queue::last).is_some_and(|last| header.place < last);
        // What fills a gap gets twice the room, or a full queue behind the gap could never be collected.
        if queue.is_some_and(|queue| is_over_limit(queue, 1 + u64::from(is_overtaken))) {
            return Err(Reason::QuotaExceeded);
        }
        let body_bytes = envelope.wrapped_key().map_or(0, |_| u64::from(header.body_bytes));
        let claim = Claim {
            lane: edge.lane,
            bytes: body_bytes + envelope.bytes().len() as u64 + RECORD_OVERHEAD_BYTES,
            is_small: body_bytes <= CHUNK_BYTES as u64,
            edge_bytes: queue.map_or(0, |queue| queue.bytes),
            other_lane_bytes: self.other_lane_bytes(edge),
            fills_gap: is_overtaken && queue.is_some_and(is_stalled),
        };
        self.check_own_share(Some(edge), (edge.terms.sender, header.bundle()), claim)?;
        self.check_co_custodians_shares(edge, claim)
    }

    /// Whether a bundle that its sender has may be refused for what the edge or that sender holds.
    pub(super) fn is_near_quota(&self, edge: &Edge, queue: &Queue) -> bool {
        let claim = Claim {
            lane: edge.lane,
            bytes: BODY_BYTES_MAX as u64,
            is_small: false,
            edge_bytes: queue.bytes,
            other_lane_bytes: self.other_lane_bytes(edge),
            fills_gap: false,
        };
        let mail = self.custody.mail();
        is_over_limit(queue, 1)
            || mail.budget().allow(mail.held_by(edge.terms.sender), claim).is_err()
            || self.check_co_custodians_shares(edge, claim).is_err()
    }

    fn check_chunk_space(&self, edge: Option<&Edge>, key: BodyKey) -> Result<(), Reason> {
        let queue = edge.and_then(|edge| edge.queue.as_deref());
        let fills_gap = edge.is_none() || queue.is_some_and(is_stalled);
        if !self.custody.mail().bodies().may_upload(key.0) {
            return Err(Reason::QuotaExceeded);
        }
        let bytes = self.uploaded(key) + CHUNK_BYTES as u64;
        let edge_bytes = queue.map_or(0, |queue| queue.bytes);
        let lane = edge.map_or(Lane::Main, |edge| edge.lane);
        let other_lane_bytes = edge.map_or(0, |edge| self.other_lane_bytes(edge));
        self.check_own_share(
            edge,
            key,
            Claim { lane, bytes, is_small: false, edge_bytes, other_lane_bytes, fills_gap },
        )
    }

    fn other_lane_bytes(&self, edge: &Edge) -> u64 {
        self.custody.directory().queue(edge.id().other_lane()).map_or(0, |queue| queue.bytes)
    }

    /// The claim is for a whole body, so what is here of it is left out. The answer is then the same
    /// before an upload and after it.
    fn check_own_share(&self, edge: Option<&Edge>, key: BodyKey, claim: Claim) -> Result<(), Reason> {
        let mail = self.custody.mail();
        let is_counted =
            !claim.is_small && mail.bodies().find(&key).is_some_and(|(_, body)| body.is_charged());
        let (budget, uploaded) = (mail.budget(), if is_counted { self.uploaded(key) } else { 0 });
        let (budget, sender) =
            (Budget { held: budget.held - uploaded, ..budget }, mail.held_by(key.0).without(uploaded));
        let budget = budget.seen_by(sender, claim.lane, mail.largest_holding_but(key.0));
        budget.allow(sender, claim).map_err(|reason| match edge {
            // That sends the device on to them.
            Some(edge) if budget.is_squeezed(sender, claim) && self.have_others_more_room(edge, budget) => {
                Reason::DiskFull
            }
            _ => reason,
        })
    }

    /// By a margin, so that three like disks do not pass a sender round.
    fn have_others_more_room(&self, edge: &Edge, own: Budget) -> bool {
        self.view.co_custodians(edge.partition).all(|peer| {
            self.peers.usage(peer).is_some_and(|usage| usage.room_bytes - usage.room_bytes / 8 > own.room)
        })
    }

    /// Two zones are enough, so a disk that is short for everyone has a say only if no other can take the second copy.
    fn check_co_custodians_shares(&self, edge: &Edge, claim: Claim) -> Result<(), Reason> {
        let objection = |usage: &pb::Usage| {
            let budget =
                Budget { disk: usage.disk_bytes, room: usage.room_bytes, held: usage.held_bytes, apart: 0 };
            let others = usage.senders.iter().filter(|holding| holding.id != edge.terms.sender.0[..]);
            let largest_other = others.map(|holding| holding.bytes).max().unwrap_or(0);
            let Some(&pb::Holding { bytes, file_bytes, loose_bytes, .. }) =
                usage.senders.iter().find(|holding| holding.id == edge.terms.sender.0[..])
            else {
                let budget = budget.seen_by(Held::default(), claim.lane, largest_other);
                return (claim.lane == Lane::Files && budget.is_full_for_files())
                    .then_some(Objection::Crowding);
            };
            let budget = Budget { held: budget.held.saturating_sub(loose_bytes), ..budget };
            let held = Held { bytes, file_bytes }.without(loose_bytes);
            budget.seen_by(held, claim.lane, largest_other).objection(held, claim)
        };
        let (mut is_crowding, mut has_second) = (false, false);
        for peer in self.view.co_custodians(edge.partition).filter(|peer| !self.peers.is_full(*peer)) {
            match self.peers.usage(peer).map(objection) {
                Some(Some(Objection::OverShare)) => return Err(Reason::QuotaExceeded),
                Some(Some(Objection::Crowding)) => is_crowding = true,
                Some(None) => has_second = true,
                None => {}
            }
        }
        if is_crowding && !has_second { Err(Reason::QuotaExceeded) } else { Ok(()) }
    }

    fn uploaded(&self, key: BodyKey) -> u64 {
        self.custody.mail().bodies().find(&key).map_or(0, |(_, body)| body.bytes.into())
    }
}

/// A shrunk envelope is held to the same times, since they decide how long it and its receipt are kept.
fn check_header(edge: &Edge, envelope: &Envelope, time: TimeBounds) -> Result<(), Reason> {
    let header = envelope.header();
    let is_misplaced = |file: AttachedFile| {
        file.run == 0 || file.seq == 0 || header.place != Place::of_piece(file.id, header.place.seq as u32)
    };
    if header.lane() != edge.lane || header.file.is_some_and(is_misplaced) {
        Err(Reason::Malformed)
    } else if envelope.wrapped_key().is_some() && header.body_bytes as usize > BODY_BYTES_MAX {
        Err(Reason::PayloadTooLarge)
    } else if header.expires_at.max(header.horizon) > time.late + VALIDITY_MAX + VALIDITY_CLOCK_SLACK {
        Err(Reason::ValidityTooLong)
    } else if header.queued_after > time.late + QUEUED_AHEAD_MAX {
        // Its recipient's clearance would have to reach that far, and nothing before then could be shown unread.
        Err(Reason::TimeUncertain)
    } else {
        Ok(())
    }
}

fn is_over_limit(queue: &Queue, times: u64) -> bool {
    queue.bytes >= times * EDGE_QUEUE_BYTES_MAX
        || queue.bundles >= times * EDGE_QUEUE_BUNDLES_MAX
        || queue.spans() >= times as usize * EDGE_QUEUE_RUNS_MAX
}

/// Whether the queue starts behind a gap, so that its recipient cannot make room by collecting.
fn is_stalled(queue: &Queue) -> bool {
    queue.first_from(&Place::default()).is_some_and(|(first, _)| !queue.receipts.name_predecessor(&first))
}
