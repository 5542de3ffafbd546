//! Whether a bundle is newer than the revocation that a new grant follows.
//!
//! The proof is fixed when the bundle is queued, as its [`Floor`]: what relays had last said of the time, plus what the
//! monotonic clock had counted since. A pause can only lower that. The wall clock and counts back from a later contact
//! can both be too late, so neither has a say.

use postern_wire::Time;

use crate::records::{Basis, Dates, Edge, Era, Floor, SentBundle};

/// For dates that have just been given.
pub(super) fn floor_of(dates: &Dates) -> Option<Floor> {
    let time = match &dates.basis {
        Basis::Undated(moment, _) => moment.floor,
        _ => dates.queued_after,
    };
    Some(Floor::At(time, dates.era?))
}

/// An earlier release kept no floor. Its dates are as good, unless it has counted them back or moved them.
fn floor(SentBundle { floor, dates, .. }: &SentBundle) -> Option<(Time, Era)> {
    match floor.filter(Floor::is_fixed).or_else(|| floor_of(dates).filter(|_| !dates.may_differ()))? {
        Floor::At(time, era) => Some((time, era)),
        _ => None,
    }
}

/// For a bundle that repeats `first`, and is to pass no revocation that the first would not have passed.
pub(crate) fn floor_to_inherit(first: &SentBundle, present: Era) -> Floor {
    let (time, era) = floor(first).unwrap_or((Time(0), present));
    Floor::At(time, era)
}

/// Times compare only within one era, since the network's can have stood still between two.
pub(crate) fn follows_revocation(sent: &SentBundle, edge: &Edge) -> bool {
    let times = floor(sent).zip(edge.follows);
    times.is_some_and(|((floor, era), (_, revoked_by))| era == edge.era && floor > revoked_by)
}

/// Whether the bundle may be newer than the revocation though nothing proves it.
pub(crate) fn may_follow_revocation(dates: &Dates, edge: &Edge) -> bool {
    edge.follows.is_some_and(|(_, revoked_by)| dates.queued_by > revoked_by)
        && (dates.may_differ() || dates.era != Some(edge.era))
}

/// Whether another copy of this device can have sent the bundle on the edge, though this one has no proof. That copy may
/// have seen an edition of the grant from the floor's era, or have run an earlier release, which trusted more clocks.
pub(crate) fn may_have_been_carried(sent: &SentBundle, edge: &Edge) -> bool {
    match (sent.floor, edge.follows) {
        (Some(Floor::At(floor, era)), Some((_, revoked_by))) => {
            floor > revoked_by && era != edge.era && edge.revoked_in.0 <= era.0
        }
        _ => may_follow_revocation(&sent.dates, edge),
    }
}
