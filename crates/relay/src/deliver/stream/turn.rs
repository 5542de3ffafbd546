//! Most of a drain is plain: short bundles in a line, on an edge about which nothing is in doubt, for a fast link. Such
//! an edge's turn is read in one go. Each bundle still passes the gate by itself when it is written.

use postern_store::Location;
use postern_wire::{GrantId, Lane, Place, Time};
use smallvec::SmallVec;

use super::{Care, Context, Entry, Order, Piece, Rank, Reader, Stream, WINDOW_BYTES_FIRST};
use crate::custody::{TURN_BYTES, TURN_RECORDS};

type Bundles = SmallVec<[(Place, Entry, Option<Location>); TURN_RECORDS as usize]>;

impl Stream {
    /// For an edge whose turn has just begun with a whole bundle of so many `bytes`. Returns whether it was plain.
    pub(super) fn read_rest_of_turn(&mut self, context: &mut Context, grant: GrantId, bytes: u32) -> bool {
        let Some((bundles, has_more)) = self.plain_bundles(context, grant, bytes) else { return false };
        let (flow, mail) = (self.flows.entry(grant).or_default(), &mut context.custody.mail_mut());
        for (place, entry, body) in &bundles {
            let rank = Rank { time: Time(0), place: *place };
            let (rewinds, queued_after) = (flow.rewinds, Some(entry.queued_after()));
            let piece =
                Piece { grant, rank, rewinds, chunk: None, is_last: true, queued_after, is_searched: false };
            [Some(entry.at), *body]
                .into_iter()
                .flatten()
                .for_each(|at| mail.prefetch(&mut self.prefetch, at));
            self.reading.push(mail, Reader::Drain(context.link), piece, entry.at, *body);
            flow.planned = rank.next();
        }
        flow.pieces += bundles.len() as u32;
        context.drained += bundles.len() as u32;
        if has_more {
            flow.join(&mut self.rotation, grant);
        }
        true
    }

    /// They end before the first that needs any thought. Also returns whether the edge has more.
    fn plain_bundles(&self, context: &Context, grant: GrantId, mut bytes: u32) -> Option<(Bundles, bool)> {
        let (flow, mail) = (self.flows.get(&grant)?, context.custody.mail());
        let edge = context.custody.directory().edge(grant)?;
        let is_fast = self.frugal_from == 0
            && self.window >= WINDOW_BYTES_FIRST
            && !context.is_short_of_memory
            && context.fence.is_unlimited(context.link);
        let is_plain = !self.is_paused
            && !self.has_hurried
            && self.care == Care::None
            && edge.lane == Lane::Main
            && edge.earlier_phones.is_none()
            && matches!(flow.order, Some(Order::Line))
            && flow.twins.is_none()
            && flow.unwanted.is_none()
            && !mail.is_freeing(grant);
        let queue = edge.queue.as_deref().filter(|_| is_fast && is_plain)?;
        let mut bundles = Bundles::new();
        for (place, entry) in queue.iter_from(flow.planned.place) {
            let body = mail.small_body(&entry);
            let is_plain = !entry.is_shrunk()
                && entry.body().is_some() == body.is_some()
                && u32::from(entry.envelope_version()) <= self.envelope_version
                && context.openings.lone(grant, place).is_none()
                && context.openings.compare_at(grant, place.run).is_none();
            if !is_plain || bundles.len() + 1 >= TURN_RECORDS as usize || bytes >= TURN_BYTES {
                return Some((bundles, true));
            }
            bytes += entry.at.bytes() + body.map_or(0, Location::bytes);
            bundles.push((place, entry, body));
        }
        Some((bundles, false))
    }
}
