//! What every part may read and none may change.

use postern_gate::Gate;
use postern_store::Room;
use postern_wire::pb::Reason;
use postern_wire::{BootId, BootTime, KeyRing, Partition, PassKey, PublicKey, RelayId};

use crate::custody::Custody;
use crate::layout::{Layout, Vacancy};

/// The present moment, and what the authority has signed as of then.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    /// The time of the event that is being handled.
    pub(crate) now: BootTime,
    pub(crate) own: RelayId,
    pub(crate) boot: BootId,
    pub(crate) gate: &'a Gate,
    pub(crate) layout: &'a Layout,
    pub(crate) keys: &'a KeyRing,
    /// The newest bulletin's number.
    pub(crate) bulletin: u64,
    pub(crate) pass_key: Option<&'a PassKey>,
    /// It was whole once, but has not been on this disk, which may be a mount point that waits for the real one.
    pub(crate) is_blank: bool,
}

impl View<'_> {
    /// The partition's custodians other than this relay.
    pub(crate) fn co_custodians(self, partition: Partition) -> impl Iterator<Item = RelayId> {
        self.layout.co_custodians(partition, self.own)
    }

    /// Those to merge from: the co-custodians, and the replaced custodians.
    pub(crate) fn sources(self, partition: Partition) -> impl Iterator<Item = RelayId> {
        self.layout.sources(partition, self.own)
    }

    /// Without a lease, a newer placement may have taken effect unheard.
    pub(crate) fn is_surely_co_custodian(self, partition: Partition, peer: RelayId) -> bool {
        self.layout.custodian(partition, peer).is_some() && self.gate.open(self.now).is_ok()
    }

    /// Whether this relay may talk to that one.
    pub(crate) fn is_member(self, relay: RelayId) -> bool {
        let revoked = |relay: RelayId| self.gate.revocations.is_relay_revoked(relay);
        self.layout.members.contains_key(&relay) && !revoked(relay) && !revoked(self.own)
    }

    /// Whether that relay will never be heard again.
    pub(crate) fn is_gone(self, relay: RelayId) -> bool {
        self.layout.is_written_off(relay) || self.gate.revocations.is_relay_revoked(relay)
    }

    /// The relay with that key, if this one may talk to it.
    pub(crate) fn member_with(self, key: PublicKey) -> Option<RelayId> {
        let named = self.layout.members.iter().find(|(_, member)| member.key == key);
        named.map(|(relay, _)| *relay).filter(|relay| self.is_member(*relay))
    }

    /// Whether its lease answers a nonce that was drawn after that moment.
    pub(crate) fn has_lease_asked_after(self, moment: BootTime) -> bool {
        self.gate.lease().is_some_and(|lease| lease.age(self.now) < self.now - moment)
    }

    /// The newest epoch that has taken effect.
    pub(crate) fn effective_epoch(self) -> u64 {
        self.gate.lease().map_or(0, |lease| lease.checkpoint().effective_epoch)
    }

    /// Whether the relay is a custodian whose copies count towards two zones.
    pub(crate) fn counts(self, partition: Partition, relay: RelayId) -> bool {
        self.is_in_effect(partition, relay) && !self.is_vacant(partition, relay)
    }

    /// Whether this relay takes that one's copies and clearances. A newcomer or a survivor may have merged from
    /// this relay already, so a replaced or vacant custodian must not get anything accepted with it. A newcomer
    /// neither takes nor gives any, since it may still be counted for an earlier time as a custodian.
    pub(crate) fn takes_from(self, partition: Partition, relay: RelayId) -> bool {
        self.is_in_effect(partition, self.own) && self.counts(partition, relay)
    }

    /// Until a custodian's epoch has taken effect, some relay may compare copies without knowing of it.
    pub(crate) fn is_in_effect(self, partition: Partition, relay: RelayId) -> bool {
        self.layout.custodian(partition, relay).is_some_and(|it| it.since <= self.effective_epoch())
    }

    /// A vacancy's end holds only once it is in effect, since until then a restore of the authority can lose it.
    fn is_vacant(self, partition: Partition, relay: RelayId) -> bool {
        self.heeded_vacancy(partition).is_some_and(|vacancy| {
            vacancy.relay == relay && vacancy.until.is_none_or(|until| until > self.effective_epoch())
        })
    }

    /// The partition's latest vacancy, unless only a peer has shown it. A relay that is cut from the authority would never
    /// hear that its end is in effect, and would shun a custodian that is back.
    pub(crate) fn heeded_vacancy(self, partition: Partition) -> Option<Vacancy> {
        let is_named = |it: &Vacancy| {
            self.gate.lease().is_none_or(|lease| it.from <= lease.checkpoint().placement_epoch)
        };
        self.layout.vacancy(partition).filter(is_named)
    }

    /// Whether this relay itself can take new bundles.
    pub(crate) fn accepting(self, custody: &Custody) -> Result<(), Reason> {
        self.gate.lease().ok_or(Reason::Starting)?;
        match custody.store().room() {
            Room::Plenty => Ok(()),
            Room::Busy => Err(Reason::Busy),
            Room::Full => Err(Reason::DiskFull),
        }
    }
}
