//! A gateway, or a device with a standby, signs for no piece before it has the whole file. So the pieces of its
//! unfinished files never go, and a sender that waits for their room would wait until they expire.

use std::collections::BTreeMap;

use postern_wire::limits::PIECE_BYTES;
use postern_wire::pb::Reason;
use postern_wire::{GrantId, Header, Lane};

use super::Accepting;
use crate::custody::{Budget, Claim, Held};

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
        let has_room = |on_lane: u64, held: u64, bytes: u64| {
            let claim = Claim {
                lane: Lane::Files,
                bytes,
                is_small: false,
                edge_bytes: on_lane,
                other_lane_bytes: 0,
                fills_gap: false,
            };
            Budget { disk, room: disk, held, apart: 0 }
                .allow(Held { bytes: on_lane, file_bytes: on_lane }, claim)
                .is_ok()
        };
        // Rounded down. One that is only just too large goes on until its own pieces show that.
        let before_last = u64::from(own.pieces.saturating_sub(1)) * PIECE_BYTES as u64;
        if !has_room(before_last, before_last, 0) {
            return Some(true);
        }
        // A frame can have a piece for each of a thousand recipients. Those that are passed over come again.
        (!std::mem::replace(&mut self.accepts.has_weighed_files, true)).then_some(())?;
        let (mut lanes, mut is_largest) = (BTreeMap::<GrantId, u64>::from([(header.grant, 0)]), true);
        for (slip, lane, pieces) in self.custody.begun_whole_files(edge.terms.recipient, LOOKED_AT_MAX) {
            *lanes.entry(lane).or_default() += pieces * PIECE_COST;
            is_largest &= (slip.pieces, &slip.file) <= (own.pieces, &own.file);
        }
        let in_all = lanes.values().sum();
        let frees_room = edge.queue.as_ref()?.pieces_of(id) > 0;
        Some(
            is_largest && frees_room && lanes.values().all(|on_lane| !has_room(*on_lane, in_all, PIECE_COST)),
        )
    }
}
