//! The hash-chained list of revocations, and the sets that it amounts to.

use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, GrantId, Hash, IdMap, IdSet, MissionTag, OperatorId, RelayId, Time, pb};

use crate::untagged::UntaggedHolds;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("revocation {0} follows none that this relay has")]
pub struct OutOfOrder(pub u64);

/// The ids that a measure names.
pub fn subjects(measure: &pb::Measure) -> impl Iterator<Item = [u8; 16]> {
    measure.subjects.as_chunks().0.iter().copied()
}

struct Entry {
    signed: pb::Signed,
    revocation: pb::Revocation,
    hash: Hash,
}

#[derive(Default)]
pub(crate) struct Sets {
    pub(crate) revoked_devices: IdSet<DeviceId>,
    pub(crate) revoked_grants: IdSet<GrantId>,
    pub(crate) suspended_devices: IdSet<DeviceId>,
    pub(crate) suspended_grants: IdSet<GrantId>,
    pub(crate) released_before: IdMap<GrantId, Time>,
    /// Each with the time before which an operator has released what it holds.
    pub(crate) held_grants: IdMap<GrantId, Time>,
    /// Each with the last revocation that limited it, and the end that this has set.
    pub(crate) limits: IdMap<GrantId, (u64, Time)>,
    pub(crate) left_missions: IdSet<(DeviceId, MissionTag)>,
    pub(crate) suspended_memberships: IdSet<(DeviceId, MissionTag)>,
    pub(crate) untagged: UntaggedHolds,
    /// When each last came back.
    pub(crate) returned_at: IdMap<(DeviceId, MissionTag), Time>,
    revoked_relays: IdSet<RelayId>,
    revoked_operators: IdSet<OperatorId>,
    pub(crate) has_unknown_measure: bool,
}

#[derive(Default)]
pub struct RevocationList {
    entries: Vec<Entry>,
    /// Another tail for the list, from an authority that was restored and has numbered anew.
    rival: Vec<Entry>,
    displaced: Vec<pb::Revocation>,
    pub(crate) sets: Sets,
}

impl RevocationList {
    pub fn number(&self) -> u64 {
        self.entries.len() as u64
    }

    /// The running hash after the latest revocation.
    pub fn hash(&self) -> Hash {
        self.entries.last().map_or_else(Hash::default, |entry| entry.hash)
    }

    /// The revocations with a higher number, in order.
    pub fn after(&self, number: u64) -> impl Iterator<Item = (&pb::Signed, &pb::Revocation)> {
        self.entries.iter().skip(number as usize).map(|entry| (&entry.signed, &entry.revocation))
    }

    /// What forks have replaced since the last call, under the numbers that it had.
    pub fn take_displaced(&mut self) -> Vec<pb::Revocation> {
        std::mem::take(&mut self.displaced)
    }

    pub fn is_operator_revoked(&self, operator: OperatorId) -> bool {
        self.sets.revoked_operators.contains(&operator)
    }

    pub fn is_device_revoked(&self, device: DeviceId) -> bool {
        self.sets.revoked_devices.contains(&device)
    }

    /// The time before which operators have freed the edge's mail, from its quarantine and from its hold alike.
    pub fn released_before(&self, sender: DeviceId, grant: GrantId) -> Option<Time> {
        let from_quarantine = || self.sets.released_before.get(&grant).copied().unwrap_or_default();
        let from_hold = self.sets.held_grants.get(&grant).copied();
        self.is_device_revoked(sender).then(from_quarantine).into_iter().chain(from_hold).min()
    }

    pub fn is_device_suspended(&self, device: DeviceId) -> bool {
        self.sets.suspended_devices.contains(&device)
    }

    pub fn is_grant_held(&self, grant: GrantId) -> bool {
        self.sets.held_grants.contains_key(&grant)
    }

    pub fn has_left(&self, device: DeviceId, mission: MissionTag) -> bool {
        self.sets.left_missions.contains(&(device, mission))
    }

    pub fn is_relay_revoked(&self, relay: RelayId) -> bool {
        self.sets.revoked_relays.contains(&relay)
    }

    /// Takes a revocation whose signature has been checked. If the list has changed, returns how much
    /// of the old one stands.
    ///
    /// A fork replaces this list's tail only once it includes every request in that tail, so that no
    /// revocation is ever undone.
    pub fn add(&mut self, signed: pb::Signed, revocation: pb::Revocation) -> Result<Option<u64>, OutOfOrder> {
        let (number, hash) = (revocation.number, Hash::of(&[&signed.payload]));
        if self.hash_at(number) == Some(hash) {
            return Ok(None);
        }
        let follows = |hash: Option<Hash>| hash.is_some_and(|hash| revocation.previous_hash == hash.0[..]);
        if follows(number.checked_sub(1).and_then(|previous| self.hash_at(previous))) {
            self.rival.clear();
        } else if !follows(self.rival.last().map(|entry| entry.hash)) {
            return Err(OutOfOrder(number));
        }
        self.rival.push(Entry { signed, revocation, hash });

        let kept = self.rival[0].revocation.number as usize - 1;
        let requests: IdSet<&[u8]> = self.rival.iter().map(|entry| &entry.revocation.request[..]).collect();
        if !self.entries[kept..].iter().all(|entry| requests.contains(&entry.revocation.request[..])) {
            return Ok(None);
        }
        let applied = if kept == self.entries.len() { kept } else { 0 };
        if applied == 0 {
            self.sets = Sets::default();
        }
        self.displaced.extend(self.entries.drain(kept..).map(|entry| entry.revocation));
        self.entries.append(&mut self.rival);
        for Entry { revocation, .. } in &self.entries[applied..] {
            revocation.measures.iter().for_each(|it| self.sets.apply(it, revocation));
        }
        Ok(Some(kept as u64))
    }

    pub(crate) fn hash_at(&self, number: u64) -> Option<Hash> {
        match number.checked_sub(1) {
            None => Some(Hash::default()),
            Some(index) => self.entries.get(index as usize).map(|entry| entry.hash),
        }
    }
}

impl Sets {
    fn apply(&mut self, measure: &pb::Measure, revocation: &pb::Revocation) {
        let (ids, at) = (subjects(measure), Time(revocation.issued_at));
        let release = |before: &mut Time| {
            let bound = match measure.kind() {
                MeasureKind::ReleaseQuarantine | MeasureKind::ReleaseHeld => Time::max,
                _ => Time::min,
            };
            *before = bound(*before, Time(measure.before));
        };
        match measure.kind() {
            MeasureKind::RevokeDevice => self.revoked_devices.extend(ids.map(DeviceId)),
            MeasureKind::RevokeGrant | MeasureKind::DiscardQuarantine => {
                self.revoked_grants.extend(ids.map(GrantId))
            }
            MeasureKind::SuspendDevice => self.suspended_devices.extend(ids.map(DeviceId)),
            MeasureKind::SuspendGrant => self.suspended_grants.extend(ids.map(GrantId)),
            MeasureKind::ResumeDevice => ids.for_each(|id| _ = self.suspended_devices.remove(&DeviceId(id))),
            MeasureKind::ResumeGrant => ids.for_each(|id| _ = self.suspended_grants.remove(&GrantId(id))),
            MeasureKind::ReleaseQuarantine | MeasureKind::WithdrawQuarantineRelease => {
                ids.for_each(|id| release(self.released_before.entry(GrantId(id)).or_default()))
            }
            MeasureKind::HoldGrant => self.held_grants.extend(ids.map(|id| (GrantId(id), Time(0)))),
            MeasureKind::ReopenGrant => ids.for_each(|id| _ = self.held_grants.remove(&GrantId(id))),
            MeasureKind::ReleaseHeld | MeasureKind::WithdrawHeldRelease => {
                for id in ids {
                    self.held_grants.entry(GrantId(id)).and_modify(release);
                }
            }
            MeasureKind::ReleaseUntagged => {
                ids.for_each(|id| self.untagged.release(GrantId(id), measure, revocation))
            }
            MeasureKind::LimitGrant => {
                let limit = (revocation.number, Time(measure.before));
                self.limits.extend(ids.filter(|_| !measure.is_withdrawal).map(|id| (GrantId(id), limit)));
            }
            kind @ (MeasureKind::LeaveMission | MeasureKind::ReturnToMission) => {
                let Ok(mission) = MissionTag::parse(&measure.mission) else {
                    return self.has_unknown_measure = true;
                };
                for membership in ids.map(|id| (DeviceId(id), mission)) {
                    self.untagged.take_move(membership, measure, revocation);
                    self.suspended_memberships.remove(&membership);
                    if kind == MeasureKind::LeaveMission && measure.is_suspension {
                        self.suspended_memberships.insert(membership);
                    } else if kind == MeasureKind::LeaveMission {
                        self.left_missions.insert(membership);
                    } else if self.left_missions.remove(&membership) {
                        self.returned_at.insert(membership, at);
                    }
                }
            }
            MeasureKind::RevokeRelay => self.revoked_relays.extend(ids.map(RelayId)),
            MeasureKind::RevokeOperator => self.revoked_operators.extend(ids.map(OperatorId)),
            MeasureKind::Unspecified => self.has_unknown_measure = true,
        }
    }
}
