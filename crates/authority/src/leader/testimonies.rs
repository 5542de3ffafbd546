//! Takes custodians' testimony into the log, in entries that are too short to hold a checkpoint up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use postern_wire::pb::feed_reply::Kind as Reply;
use postern_wire::{FrameBudget, LinkId, Message, RelayId, pb};

use super::feeds::send;
use super::proposer::{Proposer, Ticket};
use super::turn::Turn;
use crate::state::Change;

/// Of one testimony. The most edges that a revocation can end take about a tenth of it.
const BYTES_MAX: usize = 1 << 30;

/// A testimony whose last part has yet to come.
struct Arriving {
    revocation: u64,
    parts: Vec<Bytes>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Testimonies {
    arriving: BTreeMap<LinkId, Arriving>,
    taken: BTreeSet<(u64, RelayId)>,
    /// A relay purges nothing until it hears that its testimony is logged.
    unanswered: BTreeSet<(LinkId, u64, RelayId)>,
    /// For each link that has brought testimony: its relay, and how many recovered revocations it has been asked about.
    witnesses: BTreeMap<LinkId, (RelayId, usize)>,
    /// Each change with its length. Short testimonies do not wait for the parts of long ones.
    short: VecDeque<(Change, usize)>,
    parts: VecDeque<(Change, usize)>,
    /// The last proposal, which the next one waits for.
    proposed: Ticket,
}

impl Testimonies {
    pub(super) fn take_whole(
        &mut self,
        turn: &Turn,
        link: LinkId,
        relay: RelayId,
        testimony: &pb::Testimony,
    ) {
        let revocation = testimony.revocation;
        self.unanswered.insert((link, revocation, relay));
        if self.is_wanted(turn, revocation, relay) {
            self.taken.insert((revocation, relay));
            let testimony = Bytes::from(testimony.encode_to_vec());
            let bytes = testimony.len();
            self.short.push_back((Change::Testimony { revocation, relay, testimony }, bytes));
        }
    }

    /// Nothing is logged before the last part is here, since the relay's next boot would say something else.
    pub(super) fn take_part(&mut self, turn: &Turn, link: LinkId, relay: RelayId, part: pb::TestimonyPart) {
        let testimony = part.testimony.unwrap_or_default();
        let revocation = testimony.revocation;
        self.unanswered.extend((!part.more).then_some((link, revocation, relay)));
        let earlier = self.arriving.remove(&link).filter(|it| it.revocation == revocation && part.index > 0);
        let mut arriving = earlier.unwrap_or(Arriving { revocation, parts: Vec::new(), bytes: 0 });
        if arriving.parts.len() != part.index as usize || !self.is_wanted(turn, revocation, relay) {
            return;
        }
        arriving.bytes += testimony.encoded_len();
        arriving.parts.push(testimony.encode_to_vec().into());
        if arriving.bytes > BYTES_MAX {
            tracing::warn!(
                revocation,
                relay = turn.state.roster.name(relay),
                "a testimony is too long to keep"
            );
        } else if part.more {
            self.arriving.insert(link, arriving);
        } else {
            self.taken.insert((revocation, relay));
            self.parts.extend((0..).zip(arriving.parts).map(|(index, bytes)| {
                let (length, more) = (bytes.len(), index < part.index);
                (Change::TestimonyPart { revocation, relay, index, more, bytes }, length)
            }));
        }
    }

    fn is_wanted(&self, turn: &Turn, revocation: u64, relay: RelayId) -> bool {
        turn.state.revocations.awaits_testimony(revocation, relay)
            && !self.taken.contains(&(revocation, relay))
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.arriving.remove(&link);
        self.witnesses.remove(&link);
        self.unanswered.retain(|(other, ..)| *other != link);
    }

    pub(super) fn answer(&mut self, turn: &mut Turn) {
        let revocations = &turn.state.revocations;
        let is_done =
            |&(_, number, relay): &(LinkId, u64, RelayId)| !revocations.awaits_testimony(number, relay);
        for (link, number, relay) in self.unanswered.extract_if(.., is_done) {
            send(turn.net, link, Reply::Testified(number));
            self.witnesses.entry(link).or_insert((relay, 0));
        }
        // Unasked, a relay repeats only its latest testimonies.
        let recovered = revocations.all_recovered();
        for (link, (relay, asked)) in self.witnesses.iter_mut().filter(|(_, it)| it.1 != recovered.len()) {
            *asked = recovered.len();
            let wanted = recovered.iter().copied().filter(|it| revocations.awaits_testimony(*it, *relay));
            for revocations in FrameBudget::split(turn.net.frame_budget(), Vec::from_iter(wanted)) {
                send(turn.net, *link, Reply::WantedTestimony(pb::WantedTestimony { revocations }));
            }
        }
    }

    /// One entry at a time. It has as much as a frame, or else one change.
    pub(super) fn propose(&mut self, turn: &Turn, log: &mut Proposer) {
        if !log.is_applied(self.proposed) {
            return;
        }
        let (mut changes, mut left) = (Vec::new(), turn.net.frame_budget());
        for queue in [&mut self.short, &mut self.parts] {
            while let Some((change, bytes)) =
                queue.pop_front_if(|(_, bytes)| changes.is_empty() || *bytes <= left)
            {
                left = left.saturating_sub(bytes);
                changes.push(change);
            }
        }
        if !changes.is_empty() {
            self.proposed = log.propose(turn.now, changes);
        }
    }
}
