use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::EXIT_TIME_MAX;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{
    BootTime, BundleId, DeviceId, Envelope, GrantId, Lane, MissionTag, Time, TimeBounds, chunk_count,
};

use crate::{Acquaintance, Lease, LeaseError, RevocationList};

/// Releases stop this long before an expiry, which leaves the fence half a second before the dead-man timer.
pub const EXPIRY_MARGIN: Duration = EXIT_TIME_MAX.saturating_add(Duration::from_millis(500));

/// What a grant allows. It counts from when it was made, so its `not_before` can be ahead only if the time has been set back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Terms {
    pub grant: GrantId,
    pub sender: DeviceId,
    pub recipient: DeviceId,
    pub acquaintance: Acquaintance,
    /// As this edition has it. [`Gate::end`] has the end that counts.
    pub not_after: Time,
    /// As in [`pb::Grant`].
    pub after_revocation: u64,
}

/// What the gate needs to know of one bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    pub expires_at: Time,
    /// When it reached a relay. A thief can backdate what he signs, but not this.
    pub received_at: Time,
    /// Set if the bundle is an order: one that is for a mission's members only.
    pub mission: Option<MissionTag>,
    /// Set if its envelope is too old to name a mission, so that it may be an order: the earliest that it was queued.
    pub untagged_at: Option<Time>,
}

/// Proof of a passed check. It borrows the gate, so no revocation or lease can be applied between the
/// check and the write.
#[derive(Debug)]
pub struct Permit<'gate> {
    grant: GrantId,
    stamp: Stamp,
    until: Option<Time>,
    /// The notice is for an order that one end's leaving has stopped.
    is_for_leaving: bool,
    /// For an order's notice: when either end last came back to the mission.
    returned_at: Option<Time>,
    gate: PhantomData<&'gate Gate>,
}

/// Why a sender has taken a bundle back. Its header does not say.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Motive {
    /// Its application has asked.
    Wish,
    /// It is an order, and one end had left the mission, or the sender its lead.
    Leaving,
    /// Its fence does not say. The notice then tells of any leaving since the order was queued, though that is over.
    Unsaid,
}

/// A frame for a device, with the permit that built it.
#[derive(Debug)]
pub struct Permitted<'gate> {
    permit: Permit<'gate>,
    frame: ToDevice,
}

impl<'gate> Permitted<'gate> {
    /// As in [`pb::Parcel`].
    pub fn arrived_at(mut self, time: Option<Time>) -> Self {
        if let ToDevice::Parcel(parcel) = &mut self.frame {
            parcel.arrived_at = time.unwrap_or_default().0;
        }
        self
    }

    pub fn into_parts(self) -> (Permit<'gate>, ToDevice) {
        (self.permit, self.frame)
    }
}

impl<'gate> Permit<'gate> {
    /// The envelope, with its body if that has one chunk. A notice has only the shrunk header.
    /// `turn` is as in [`pb::Parcel`].
    ///
    /// # Panics
    /// If the envelope is of another edge or mission than the one that was checked.
    pub fn parcel(self, envelope: Envelope, body: Bytes, turn: u64) -> Permitted<'gate> {
        assert_eq!(envelope.header().grant, self.grant, "a permit is for one edge");
        assert_eq!(envelope.header().mission, self.stamp.mission, "a permit is for one mission");
        let parcel = match self.until {
            None => pb::Parcel {
                envelope: envelope.shrunk().into_bytes(),
                turn,
                not_member: self.is_for_leaving,
                ..Default::default()
            },
            Some(_) => {
                let body = if chunk_count(envelope.header().body_bytes) == 1 { body } else { Bytes::new() };
                pb::Parcel { envelope: envelope.into_bytes(), body, turn, ..Default::default() }
            }
        };
        Permitted { permit: self, frame: ToDevice::Parcel(parcel) }
    }

    /// The notice for a bundle that its sender has taken back.
    pub fn cancellation(self, envelope: Envelope, motive: Motive, turn: u64) -> Permitted<'gate> {
        let is_for_leaving = self.is_for_leaving
            || match motive {
                Motive::Wish => false,
                Motive::Leaving => self.stamp.mission.is_some(),
                Motive::Unsaid => self.returned_at >= Some(envelope.header().queued_after),
            };
        let mut permitted = Self { until: None, is_for_leaving, ..self }.parcel(envelope, Bytes::new(), turn);
        if let ToDevice::Parcel(parcel) = &mut permitted.frame {
            parcel.cancelled = true;
        }
        permitted
    }

    /// One chunk of a longer body.
    ///
    /// # Panics
    /// If the permit is for a notice.
    pub fn download(self, bundle: BundleId, index: u32, data: Bytes) -> Permitted<'gate> {
        assert!(self.until.is_some(), "a notice has no body");
        let download = pb::Download { grant: self.grant.to_bytes(), bundle: bundle.to_bytes(), index, data };
        Permitted { permit: self, frame: ToDevice::Download(download) }
    }

    /// For the notice in an order's place, since one end is no member.
    pub(crate) fn for_leaving(self) -> Self {
        Self { until: None, is_for_leaving: true, ..self }
    }

    pub fn grant(&self) -> GrantId {
        self.grant
    }

    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// When the bundle or its grant runs out. `None` for a notice.
    pub fn until(&self) -> Option<Time> {
        self.until
    }
}

#[derive(Debug)]
pub enum Verdict<'gate> {
    Release(Permit<'gate>),
    /// The bundle has expired, or is about to, or is an order and one end has left its mission: only its shrunk header may go.
    /// The sender chose those bytes, so they need the grant as a bundle does.
    Notice(Permit<'gate>),
    /// Keep it, and ask again.
    Wait(Reason),
    /// It will never be released.
    Refuse(Reason),
}

impl Verdict<'_> {
    /// A grant covers both its lanes. A permit is for the main one until this names the other.
    pub fn on(mut self, lane: Lane) -> Self {
        if let (Self::Release(permit) | Self::Notice(permit), Lane::Files) = (&mut self, lane) {
            permit.grant = permit.grant.other_lane();
        }
        self
    }
}

#[derive(Default)]
pub struct Gate {
    pub revocations: RevocationList,
    lease: Option<Lease>,
}

impl Gate {
    /// The newest lease of this boot, fresh or not.
    pub fn lease(&self) -> Option<&Lease> {
        self.lease.as_ref()
    }

    /// Checks a lease against what the relay has seen before: a checkpoint number and a placement epoch.
    pub fn vet(&self, lease: &Lease, newest_checkpoint: u64, placement_epoch: u64) -> Result<(), LeaseError> {
        let checkpoint = lease.checkpoint();
        if checkpoint.number <= newest_checkpoint || checkpoint.revocation < self.revocations.number() {
            Err(LeaseError::GoesBack)
        } else if checkpoint.revocation_hash != self.revocations.hash().0[..] {
            Err(LeaseError::Forks)
        } else if checkpoint.placement_epoch > placement_epoch {
            Err(LeaseError::PlacementMissing)
        } else {
            Ok(())
        }
    }

    /// The caller has vetted the lease, fenced, and armed the dead-man timer.
    pub fn extend(&mut self, mut lease: Lease) {
        self.lease.iter().for_each(|earlier| lease.keep_time_of(earlier));
        self.lease = Some(lease);
    }

    /// Bounds on the present time, if this boot has had a checkpoint.
    pub fn time(&self, now: BootTime) -> Option<TimeBounds> {
        self.lease.as_ref().map(|lease| lease.time(now))
    }

    /// Whether a bundle or a grant counts as ended.
    ///
    /// What is too near its end to be released never will be, so waiting for the end itself would only hold up all
    /// that is behind it. Only a lease that was read late leaves a doubt, and the next one ends it.
    pub fn is_over(&self, end: Time, now: BootTime) -> bool {
        self.lease.as_ref().is_some_and(|lease| end <= lease.over_through(lease.time(now)))
    }

    /// When the grant ends, which a revocation may have brought forward since this edition.
    pub fn end(&self, terms: &Terms) -> Time {
        let limit = self.revocations.sets.limits.get(&terms.grant);
        let limit = limit.filter(|(number, _)| *number > terms.after_revocation);
        limit.map_or(terms.not_after, |(_, end)| terms.not_after.min(*end))
    }

    /// Whether anything at all may be released.
    pub fn open(&self, now: BootTime) -> Result<TimeBounds, Reason> {
        let lease = self.lease.as_ref().ok_or(Reason::Starting)?;
        if now >= lease.stale_at() {
            Err(Reason::CheckpointStale)
        } else if self.revocations.sets.has_unknown_measure {
            Err(Reason::UnknownRevocation)
        } else {
            Ok(lease.time(now))
        }
    }

    /// Why the edge's bundles will never be released, if so.
    pub fn ended(&self, terms: &Terms) -> Option<Reason> {
        if self.revocations.is_device_revoked(terms.recipient) {
            Some(Reason::RecipientRevoked)
        } else {
            self.revocations.sets.revoked_grants.contains(&terms.grant).then_some(Reason::EdgeRevoked)
        }
    }

    /// Whether any measure stops the edge from taking new bundles. That needs no fresh lease.
    /// A suspended recipient's mail goes on queueing.
    pub fn admit(&self, terms: &Terms) -> Result<(), Reason> {
        if self.revocations.is_device_revoked(terms.sender) {
            Err(Reason::SenderRevoked)
        } else if let Some(reason) = self.ended(terms) {
            Err(reason)
        } else if self.revocations.is_device_suspended(terms.sender)
            || self.revocations.sets.suspended_grants.contains(&terms.grant)
            || self.revocations.sets.held_grants.contains_key(&terms.grant)
        {
            Err(Reason::Suspended)
        } else {
            Ok(())
        }
    }

    pub fn check(&self, now: BootTime, terms: &Terms, stamp: Stamp) -> Verdict<'_> {
        if let Some(reason) = self.ended(terms) {
            return Verdict::Refuse(reason);
        }
        let time = match self.open(now) {
            Ok(time) => time,
            Err(reason) => return Verdict::Wait(reason),
        };
        let sets = &self.revocations.sets;
        if sets.revoked_devices.contains(&terms.sender) {
            if sets.released_before.get(&terms.grant).is_none_or(|before| stamp.received_at >= *before) {
                return Verdict::Wait(Reason::Quarantined);
            }
        } else if sets.suspended_devices.contains(&terms.sender) {
            return Verdict::Wait(Reason::Suspended);
        }
        if sets.suspended_devices.contains(&terms.recipient) || sets.suspended_grants.contains(&terms.grant) {
            return Verdict::Wait(Reason::Suspended);
        }

        // A hold comes before the mission, so that a mistaken leaving that is undone has cost no order.
        let is_released = match sets.held_grants.get(&terms.grant) {
            Some(released_before) if stamp.received_at >= *released_before => {
                return Verdict::Wait(Reason::EdgeHeld);
            }
            hold => hold.is_some(),
        };
        let is_for_leaving = stamp.mission.is_some_and(|mission| {
            self.revocations.has_left(terms.recipient, mission)
                || !is_released && self.revocations.has_left(terms.sender, mission)
        });

        let has_suspended_end = |mission| {
            let is_suspended = |end| sets.suspended_memberships.contains(&(end, mission));
            is_suspended(terms.recipient) || !is_released && is_suspended(terms.sender)
        };

        let returned_at = |mission| {
            let ends = [terms.sender, terms.recipient].into_iter();
            ends.filter_map(|end| sets.returned_at.get(&(end, mission))).max().copied()
        };
        let permit = |until: Option<Time>| Permit {
            grant: terms.grant,
            stamp,
            until,
            is_for_leaving,
            returned_at: stamp.mission.filter(|_| until.is_none()).and_then(returned_at),
            gate: PhantomData,
        };
        let (latest, not_after) = (time.late + EXPIRY_MARGIN, self.end(terms));
        let over_through = self.lease.as_ref().map_or(Time(0), |lease| lease.over_through(time));
        if not_after <= over_through {
            Verdict::Wait(Reason::GrantLapsed)
        } else if (is_for_leaving || stamp.expires_at <= over_through) && latest < not_after {
            Verdict::Notice(permit(None))
        } else if stamp.mission.is_some_and(has_suspended_end) {
            Verdict::Wait(Reason::Suspended)
        } else if sets.untagged.holds(terms, stamp, is_released) {
            Verdict::Wait(Reason::EdgeHeld)
        } else if latest >= stamp.expires_at.min(not_after) {
            Verdict::Wait(Reason::TimeUncertain)
        } else {
            Verdict::Release(permit(Some(stamp.expires_at.min(not_after))))
        }
    }
}
