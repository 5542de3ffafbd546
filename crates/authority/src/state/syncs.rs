//! When rosters have gone in, and which leavers' phones they have revoked.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::MeasureKind;
use postern_wire::pb::dossier::Kind;
use postern_wire::{Time, pb};

use super::State;
use super::directory::DeviceIndex;
use super::measures::measure;

/// A job that runs more often still counts as one that runs twice a day, so that a short break alarms nobody.
const BEAT_MIN: Duration = Duration::from_hours(12);
/// Fewer syncs are no habit, and the second number spans a weekend.
const BEATS_MIN: usize = 3;
const BEATS_MAX: usize = 16;
/// A sync that changes nothing writes to the log at most this often.
const NOTED_EVERY: Duration = Duration::from_hours(1);

impl State {
    /// What the card of the keys for these missions is to say after a sync, if that is news.
    pub(crate) fn syncs_with(
        &self,
        missions: &[String],
        now: Time,
        next_within: Option<Duration>,
    ) -> Option<pb::SyncsDossier> {
        let old = self.syncs_of(missions).cloned().unwrap_or_default();
        let next_within_ms = next_within.unwrap_or_default().as_millis() as u64;
        let precision = next_within.map_or(NOTED_EVERY, |it| NOTED_EVERY.min(it / 16));
        if now < Time(old.last) + precision && old.next_within_ms == next_within_ms {
            return None;
        }
        let mut rhythm = old.rhythm;
        rhythm.extend(rhythm.last().is_none_or(|last| Time(*last) + BEAT_MIN <= now).then_some(now.0));
        rhythm.drain(..rhythm.len().saturating_sub(BEATS_MAX));
        Some(pb::SyncsDossier { missions: missions.to_vec(), last: now.0, rhythm, next_within_ms })
    }

    pub(super) fn note_syncs(&mut self, syncs: &pb::SyncsDossier) {
        self.witness(self.syncs_card_id(&syncs.missions), Kind::Syncs(syncs.clone()));
    }

    pub(crate) fn syncs_of(&self, missions: &[String]) -> Option<&pb::SyncsDossier> {
        match self.kind_on(self.syncs_card_id(missions))? {
            Kind::Syncs(it) if it.last > 0 => Some(it),
            _ => None,
        }
    }

    pub(crate) fn syncs(&self) -> impl Iterator<Item = &pb::SyncsDossier> {
        self.roster_scopes().filter_map(|missions| self.syncs_of(missions))
    }

    /// Whether syncs come from a job, so that nobody may be reading their answers.
    pub(crate) fn expects_syncs(&self) -> bool {
        self.syncs().any(|it| due(it).is_some())
    }

    /// Those whose next has not come. A sync of the whole network stands for every other.
    pub(crate) fn stopped_syncs(&self, now: Time) -> impl Iterator<Item = &pb::SyncsDossier> {
        let of_all = self.syncs_of(&[]).map_or(0, |it| it.last);
        self.syncs().filter(move |it| it.last >= of_all && due(it).is_some_and(|due| due < now))
    }

    fn syncs_card_id(&self, missions: &[String]) -> [u8; 16] {
        self.scope_card_id(b"postern/1/syncs-id", missions)
    }

    pub(crate) fn revoking_leavers(&self, devices: &[DeviceIndex]) -> pb::Measure {
        let phones = devices.iter().map(|it| self.directory.devices()[*it].id.0);
        pb::Measure { cause: self.cause_of_overstay(), ..measure(MeasureKind::RevokeDevice, phones) }
    }

    /// Whether a sync has revoked the phone, and no operator has suspended or revoked it. A listing must get round neither.
    pub(crate) fn is_revoked_as_leaver(&self, device: DeviceIndex) -> bool {
        let phone = &self.directory.devices()[device];
        phone.holds_name
            && phone.restriction.is_revoked()
            && self.directory.holds().revoked_outright_by(phone.id).is_none()
            && self.revokes_leavers(phone.restriction.revoked)
            && !self.is_suspended_outright(device)
    }

    pub(crate) fn revokes_leavers(&self, number: u64) -> bool {
        let Some(revocation) = self.revocations.get(number) else { return false };
        let cause = self.cause_of_overstay();
        revocation.measures().iter().any(|it| it.cause == cause)
    }

    fn cause_of_overstay(&self) -> Bytes {
        // Revocations store what follows from these words, so they must never change.
        self.cause("roster", "time-is-up")
    }
}

/// When the last one said, or else after twice the longest of the recent gaps.
fn due(pb::SyncsDossier { last, rhythm, next_within_ms, .. }: &pb::SyncsDossier) -> Option<Time> {
    let gaps = rhythm.windows(2).map(|it| it[1].saturating_sub(it[0]));
    let usual = gaps.max().filter(|_| rhythm.len() >= BEATS_MIN).map(|gap| gap.saturating_mul(2));
    Some(*next_within_ms).filter(|it| *it > 0).or(usual).map(|wait| Time(last.saturating_add(wait)))
}
