//! Which orders an edge admits, and what ends one that is stored.
//!
//! Grants say who is in a mission, and revocations who has left. A grant travels slowly, so it cannot stop an order: only
//! a leaving, which commits, can. But a recipient that was never in the mission has never left it, so the grant turns
//! that one's orders away. A relay stores the [`Ground`] on which it admitted each order, and never admits it anew.

use postern_wire::pb::{self, Ground, Reason};
use postern_wire::{BootTime, Lane, MissionTag, Time};

use crate::{Gate, Stamp, Terms, Verdict};

/// What a grant says of orders.
#[derive(Debug, Clone)]
pub struct Missions {
    /// The edge takes orders for the first `listed`. The sender is in the first `joined` of those, and writes to the
    /// others from outside. The rest are the grant's `not_led`, and with a time, those that it could write to from
    /// outside until then. The recipient is in each, unless it has left.
    tags: Box<[(MissionTag, Time)]>,
    joined: u16,
    listed: u16,
    listing: pb::Listing,
    restored_at: Time,
}

impl Missions {
    pub fn of(grant: &pb::Grant) -> Self {
        let is_joined = |tag: &MissionTag| MissionTag::list(&grant.outside_of).all(|other| other != *tag);
        let (own, others): (Vec<_>, Vec<_>) = MissionTag::list(grant.missions()).partition(is_joined);
        let [joined, listed] =
            [own.len(), own.len() + others.len()].map(|it| it.try_into().unwrap_or(u16::MAX));
        let tags = own.into_iter().chain(others).chain(MissionTag::list(&grant.not_led));
        let closed = grant.joinings().filter(|(tag, at)| *at > Time(0) && !grant.lists(*tag));
        let tags = tags.map(|it| (it, Time(0))).chain(closed).collect();
        Self { tags, joined, listed, listing: grant.listing(), restored_at: Time(grant.restored_at) }
    }

    pub fn listed(&self) -> impl Iterator<Item = MissionTag> {
        self.tags[..self.listed as usize].iter().map(|it| it.0)
    }

    /// The missions whose orders, or whose orders' pieces, are admitted. A former lead or an outsider may finish the files
    /// of its accepted orders. Pieces command nothing, since only a bundle can name them.
    pub fn admitted_on(&self, lane: Lane) -> impl Iterator<Item = MissionTag> {
        let count = if lane == Lane::Files { self.tags.len() } else { self.listed as usize };
        self.tags[..count].iter().map(|it| it.0)
    }

    /// False for an edition of a held edge, or of release 0.3.0, whose silence about a mission means nothing.
    pub fn tells_of_members(&self) -> bool {
        self.listing != pb::Listing::Unsaid
    }

    /// For an order that this edition admits.
    pub fn ground(&self, mission: MissionTag) -> Ground {
        match self.tells_of_members() && self.shared().any(|it| it == mission) {
            true => Ground::Member,
            false => Ground::Outsider,
        }
    }

    /// The missions that both ends are in, whether or not the edge takes new orders for them.
    fn shared(&self) -> impl Iterator<Item = MissionTag> {
        let not_led = self.tags[self.listed as usize..].iter().filter(|it| it.1 == Time(0));
        self.tags[..self.joined as usize].iter().chain(not_led).map(|it| it.0)
    }

    /// Whether this edition still has the joinings on which the order was admitted.
    fn bears_out(&self, stamp: Stamp, ground: Ground) -> bool {
        let is_own = |tag| Some(tag) == stamp.mission;
        match ground {
            Ground::Member => self.shared().any(is_own),
            Ground::Outsider => self.tags.iter().any(|it| is_own(it.0)),
            // Release 0.6.0 also stored orders that it did not admit, so only the time shows an outsider's.
            _ => {
                self.listed().any(is_own)
                    || self.tags.iter().any(|it| is_own(it.0) && stamp.received_at < it.1)
            }
        }
    }
}

impl Gate {
    /// Whether the edge takes an order for `mission`. `listed` are the missions that its grant takes orders for.
    pub fn admit_order(
        &self,
        terms: &Terms,
        mission: MissionTag,
        mut listed: impl Iterator<Item = MissionTag>,
    ) -> Result<(), Reason> {
        if [terms.sender, terms.recipient].iter().any(|end| self.revocations.has_left(*end, mission)) {
            Err(Reason::NotMember)
        } else if !listed.any(|known| known == mission) {
            // The sender may have a later edition of the grant.
            Err(Reason::DirectoryBehind)
        } else {
            Ok(())
        }
    }

    /// Whether the grants that the relay's checkpoint names say all that the authority knew of missions at `time`.
    pub fn names_grants_as_of(&self, time: Time) -> bool {
        self.lease().map(|lease| lease.checkpoint()).is_some_and(|checkpoint| {
            // A return comes before the checkpoint that names the grants which follow from it.
            checkpoint.revocation == self.revocations.number()
                && !checkpoint.is_reissuing
                && Time(checkpoint.time_early) > time
        })
    }

    /// As [`Self::check`], for a stored order. `is_current` says whether the relay has all the grants that its checkpoint names.
    ///
    /// Besides a leaving, only one thing ends an order: a restore of the authority that has lost a joining on which the
    /// order was admitted. No roster then makes a leaving, since the log knows of no member. Say that `ben` joins `ridge`,
    /// one relay hears of that and takes an order for him, and that relay's disk is lost with the authority's. Another
    /// relay has the second copy, under a grant that does not name `ridge`.
    ///
    /// Every later edition of a grant names the mission, whoever leads it and however it is filled, unless an end has left.
    /// So an order that its grant does not bear out waits until that grant is known to be the latest, and then ends as a
    /// notice. A grant to a recipient in very many missions is too short to tell of an outsider's order, which then waits
    /// if it is from before a restore, and otherwise goes. What an operator has released goes too, since the grant of a
    /// sender that is gone names nothing. It waits for the latest grant, by which its recipient tells whether it is a
    /// member's order.
    pub fn check_order(
        &self,
        now: BootTime,
        terms: &Terms,
        (stamp, ground): (Stamp, Ground),
        missions: &Missions,
        is_current: bool,
    ) -> Verdict<'_> {
        let (verdict, sets) = (self.check(now, terms, stamp), &self.revocations.sets);
        let Verdict::Release(permit) = verdict else { return verdict };
        if missions.bears_out(stamp, ground) {
            return Verdict::Release(permit);
        } else if !(is_current && self.names_grants_as_of(Time(0))) {
            return Verdict::Wait(Reason::DirectoryBehind);
        } else if sets.revoked_devices.contains(&terms.sender) || sets.held_grants.contains_key(&terms.grant)
        {
            return Verdict::Release(permit);
        }
        let listing = if ground == Ground::Member { pb::Listing::All } else { missions.listing };
        match (listing, stamp.received_at < missions.restored_at) {
            // Another custodian may have admitted it under an edition that only the next checkpoint names.
            (pb::Listing::All, false) if !self.names_grants_as_of(stamp.received_at) => {
                Verdict::Wait(Reason::DirectoryBehind)
            }
            (pb::Listing::All, _) | (pb::Listing::Some | pb::Listing::Unsaid, true) => {
                Verdict::Notice(permit.for_leaving())
            }
            (pb::Listing::Shared, true) => Verdict::Wait(Reason::DirectoryBehind),
            (pb::Listing::Shared | pb::Listing::Some | pb::Listing::Unsaid, false) => {
                Verdict::Release(permit)
            }
        }
    }
}
