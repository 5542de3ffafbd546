//! A gateway, or a device with a standby, signs for no piece before it has the whole file. So the pieces of its
//! unfinished files never go, and a sender that waits for their room would wait until they expire.

use std::collections::BTreeMap;

use postern_wire::limits::PIECE_BYTES;
use postern_wire::pb::Reason;
use postern_wire::{Header, Lane};

use super::Accepting;
use crate::custody::{BegunFile, Budget, Claim, Held, run_key};

const LOOKED_AT_MAX: usize = 1_024;
/// With the records of its chunks, rounded up.
const PIECE_COST: u64 = (PIECE_BYTES + PIECE_BYTES / 32) as u64;

impl Accepting<'_> {
    /// Makes a piece's refusal final, if waiting would make no room for it.
    pub(super) fn refusal_of_piece(&mut self, header: &Header, reason: Reason) -> Reason {
        let is_final = reason == Reason::QuotaExceeded && self.must_give_way(header) == Some(true);
        if is_final { Reason::PayloadTooLarge } else { reason }
    }

    /// Whether the file is too large for an empty disk, or is the largest of several that leave each other no room.
    fn must_give_way(&mut self, header: &Header) -> Option<bool> {
        let (id, edge) = (header.file?.id, self.custody.directory().edge(header.grant)?);
        let own = self.custody.slip_of(edge, id).filter(|it| it.is_taken_whole)?;
        let others = self.view.co_custodians(edge.partition).filter_map(|peer| self.peers.usage(peer));
        let disk = others
            .map(|it| it.disk_bytes)
            .chain([self.custody.mail().budget().disk])
            .filter(|it| *it > 0)
            .min()?;
        // Rounded down. One that is only just too large goes on until its own pieces show that.
        let queue = edge.queue.as_ref();
        let signed = queue.and_then(|it| it.receipts.get(run_key(&header.place))).map_or(0, |it| it.seq);
        let before_last = u64::from(own.pieces).saturating_sub(signed.saturating_add(1)) * PIECE_BYTES as u64;
        if !has_room(disk, [before_last; 3], 0) {
            return Some(true);
        }
        // A frame can have a piece for each of a thousand recipients. Those that are passed over come again.
        (!std::mem::replace(&mut self.accepts.has_weighed_files, true)).then_some(())?;
        let frees_room = queue?.pieces_of(id) > 0;
        let begun = Vec::from_iter(self.custody.begun_whole_files(edge.terms.recipient, LOOKED_AT_MAX));
        // Another recipient's file that stands still must not keep these waiting.
        let of_recipient = begun.partition_point(|it| it.lane.terms.recipient == edge.terms.recipient);
        let gives_way = |files: &[BegunFile]| {
            files.iter().all(|it| (it.slip.pieces, &it.slip.file) <= (own.pieces, &own.file))
                && leave_no_room(disk, files)
        };
        Some(frees_room && (gives_way(&begun[..of_recipient]) || gives_way(&begun)))
    }
}

/// Whether none of them could grow, on a disk that held nothing else.
fn leave_no_room(disk: u64, files: &[BegunFile]) -> bool {
    let (mut on_lanes, mut bodies, mut of_senders) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for BegunFile { slip, lane, pieces } in files {
        let (sender, bytes) = (lane.terms.sender, pieces * PIECE_COST);
        *on_lanes.entry((sender, lane.id())).or_insert(0) += bytes;
        // Its recipients share a file's pieces.
        let body = bodies.entry((sender, &slip.file)).or_insert(0);
        *of_senders.entry(sender).or_insert(0) += bytes.saturating_sub(*body);
        *body = bytes.max(*body);
    }
    let in_all = of_senders.values().sum();
    !files.is_empty()
        && on_lanes
            .iter()
            .all(|((sender, _), on_lane)| !has_room(disk, [*on_lane, of_senders[sender], in_all], PIECE_COST))
}

fn has_room(disk: u64, [on_lane, of_sender, held]: [u64; 3], bytes: u64) -> bool {
    let claim = Claim {
        lane: Lane::Files,
        bytes,
        is_small: false,
        edge_bytes: on_lane,
        other_lane_bytes: 0,
        fills_gap: false,
    };
    Budget { disk, room: disk, held, apart: 0 }
        .allow(Held { bytes: of_sender, file_bytes: of_sender }, claim)
        .is_ok()
}
