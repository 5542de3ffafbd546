//! Starts an edge again for a device that had to drop parcels. On a byte budget, it gets only what can get it further.

use std::collections::BTreeMap;

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{DeviceId, GrantId, LinkId, Place, WireError, pb};

use super::Delivering;
use crate::custody::Wanted;
use crate::fence::Sockets;
use crate::work;

const GAPS_MAX: usize = 64;
/// Passing over a bundle takes no credit, so this bounds the work. The device drops any more by itself.
const LEFT_OUT_MAX: u32 = 16_384;

/// The bundles of one edge that its device would only drop.
#[derive(Default)]
pub(super) struct Unwanted {
    /// By run: the first of them, and how far they go.
    runs: BTreeMap<u64, (Place, u64)>,
    left_out: u32,
}

impl Unwanted {
    /// It is to be asked of ancestors first.
    pub(super) fn leaves_out(&mut self, place: Place) -> bool {
        let parent = self.runs.get(&place.parent);
        if parent.is_some_and(|(from, through)| *through == u64::MAX && from.seq < place.first) {
            self.runs.insert(place.run, (Place { seq: place.first, ..place }, u64::MAX));
        }
        let covers = |(from, through): &(Place, u64)| {
            Place { seq: from.seq, ..place } == *from && (from.seq..=*through).contains(&place.seq)
        };
        let is_left_out = self.left_out < LEFT_OUT_MAX && self.runs.get(&place.run).is_some_and(covers);
        self.left_out += u32::from(is_left_out);
        work::count(1);
        is_left_out
    }
}

impl Delivering<'_> {
    pub(super) fn rewind(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        device: DeviceId,
        rewind: &pb::Rewind,
    ) -> Result<(), WireError> {
        let grant = GrantId::parse(&rewind.grant)?;
        if rewind.gaps.len() > GAPS_MAX {
            return Err(WireError::Malformed("gaps"));
        } else if !self.is_recipient(device, grant) {
            return Ok(());
        }
        if let Some(word) = self.custody.notes().acceptance(device, grant) {
            self.fence.tell(net, link, ToDevice::Acceptance(word));
        }
        let Some(session) = self.sessions.wake(link) else { return Ok(()) };
        let (edge, mut unwanted) = (&self.custody.directory()[grant], Box::<Unwanted>::default());
        if !rewind.is_budgeted {
            session.reminders.want(grant, Wanted::default());
        }
        if rewind.gaps.is_empty() {
            session.unsent_papers.repeat_card(edge.terms.sender);
        }
        for &pb::Gap { run, seq, first, parent, unwanted_through, awaits_other_branch } in &rewind.gaps {
            let place = Place { run, seq, first, parent };
            let Some(receipts) = edge.queue.as_deref().map(|queue| &queue.receipts) else { break };
            let proof = receipts.proof_of_predecessor(&place);
            if let Some(run) = proof.or_else(|| receipts.oldest_if_undated()) {
                session.reminders.want(grant, Wanted::of_run(run));
            }
            if (proof.is_none() || awaits_other_branch) && unwanted_through > 0 {
                unwanted.runs.insert(run, (place, unwanted_through));
            }
        }
        match &mut session.stream {
            Some(stream) => stream.leave_out(grant, unwanted),
            None => _ = session.unwanted.insert(grant, unwanted),
        }
        self.stream_afresh(grant);
        Ok(())
    }
}
