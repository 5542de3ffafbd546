//! Why an order is stored, and what takes the place of one that can no longer be admitted.

use postern_wire::pb::{self, Ground, Reason};
use postern_wire::{BundleId, DeviceId, Envelope, GrantId, Hash, Header, IdMap, Time};

use super::Accepting;
use crate::custody::Edge;
use crate::effect::Effect;

/// Beyond this the list starts anew, which only makes those orders wait for one more checkpoint.
const REFUSALS_MAX: usize = 1 << 16;

/// When this relay first turned away each order, or file, whose mission its grant did not name.
pub(super) type Refusals = IdMap<(GrantId, BundleId), Time>;

/// The id under which custodians remember that an order was left out. No bundle has it, so its fence stops nothing.
pub(super) fn trace_of(order: BundleId) -> BundleId {
    BundleId(Hash::of(&[b"left out", &order.0]).first_half())
}

impl Accepting<'_> {
    /// For an envelope that is admitted.
    pub(super) fn ground(&self, envelope: &Envelope, submit: &pb::Submit, now: Time) -> Ground {
        let header = envelope.header();
        match header.mission.zip(self.custody.directory().edge(header.grant)) {
            Some((mission, edge)) if envelope.wrapped_key().is_some() => edge.missions.ground(mission),
            Some(_) if header.expires_at <= now => Ground::Unsaid,
            Some(_) if submit.is_cancellation => Ground::Cancelled,
            Some(_) => Ground::LeftOut,
            None => Ground::Unsaid,
        }
    }

    /// A recipient that has had the notice drops the order, so a backup that sends it on another branch must not hear that
    /// it is accepted. The header will be gone by then, and a block would destroy an order that is accepted already.
    pub(super) fn leave_trace(&mut self, header: &Header) -> Option<()> {
        let Header { grant, place, expires_at, .. } = *header;
        let (directory, notes) = (self.custody.directory(), self.custody.notes());
        let is_blocked = notes.is_cancelled(directory.edge(grant)?.terms.recipient, grant, header.bundle());
        directory.queue(grant)?.get(&place).filter(|it| it.is_left_out() && !is_blocked)?;
        let (grant, bundle) = (grant.to_bytes(), trace_of(header.bundle()).to_bytes());
        let fence = pb::Cancel { grant, bundle, run: place.run, seq: place.seq, ..Default::default() };
        self.effects.push_back(Effect::HeaderKept(fence.into(), expires_at));
        Some(())
    }

    /// Whether no retry would get this order, or this piece of an order's file, to its recipient.
    pub(super) fn is_barred(&mut self, sender: DeviceId, envelope: &Envelope, now: Time) -> bool {
        let header = envelope.header();
        let Some(mission) = header.mission.filter(|_| envelope.wrapped_key().is_some()) else { return false };
        let Some(edge) = self.custody.directory().edge(header.grant).filter(|it| it.terms.sender == sender)
        else {
            return false;
        };
        // The recipient may have had the notice, so only a peer's order replaces a header.
        if edge.queue.as_deref().is_some_and(|it| it.awaits_whole(header))
            || self.is_for_stopped_order(edge, header)
        {
            return true;
        }
        let admission =
            self.view.gate.admit_order(&edge.terms, mission, edge.missions.admitted_on(edge.lane));
        if admission != Err(Reason::DirectoryBehind) || !edge.missions.tells_of_members() {
            return false;
        }
        // The sender had its edition of the grant by the first refusal. Once this relay has a later one, the sender's is
        // outdated, or from a lost log. With the latter it would submit the order, ahead of all its mail, until the expiry.
        let refusals = &mut self.accepts.refusals;
        if refusals.len() >= REFUSALS_MAX {
            refusals.clear();
        }
        let first_refused_at = *refusals.entry((header.grant, header.fence_id())).or_insert(now);
        self.view.gate.names_grants_as_of(first_refused_at)
            && self.replicas.has_current_directory(self.view, edge.partition)
    }

    /// Whether the header is that of a piece, whose order is blocked for a leaving or has only its header here.
    fn is_for_stopped_order(&self, lane: &Edge, header: &Header) -> bool {
        let (Some(file), grant) = (header.file, lane.terms.grant) else { return false };
        let is_left_out = self.custody.directory().queue(grant).is_some_and(|queue| {
            // Another branch may have the order whole.
            queue.has_left_out(file.run, file.seq) && !queue.may_have_branches()
        });
        is_left_out || self.custody.notes().is_for_leaving(lane.terms.recipient, grant, file.bundle)
    }
}
