//! The relays that the device remembers, custodians first.

use std::time::Duration;

use postern_wire::{PublicKey, pb};

use super::Directory;
use crate::records::Relay;

const RELAYS_KEPT_MAX: usize = 12;

impl Directory {
    pub(crate) fn relays(&self) -> &[Relay] {
        &self.known.relays
    }

    pub(crate) fn is_revoked_relay(&self, key: PublicKey) -> bool {
        self.bulletin.revoked_relay_keys.iter().any(|revoked| revoked[..] == key.0)
    }

    pub(super) fn custodians_digest(&self) -> u32 {
        let contact = |it: &Relay| pb::Contact {
            address: it.address.clone(),
            key: it.key.to_bytes(),
            zone: it.zone.clone(),
        };
        pb::Hello::digest_of(&Vec::from_iter(self.known.relays.iter().filter(|it| it.custodian).map(contact)))
    }

    pub(crate) fn take_custodians(&mut self, contacts: &[pb::Contact]) {
        let before = &self.known.relays;
        let custodian = |contact: &pb::Contact| {
            let key = PublicKey::parse(&contact.key).ok()?;
            let handshake = before.iter().find(|relay| relay.key == key).and_then(|relay| relay.handshake);
            Some(Relay {
                address: contact.address.clone(),
                key,
                zone: contact.zone.clone(),
                custodian: true,
                handshake,
            })
        };
        let mut relays: Vec<_> = contacts.iter().filter_map(custodian).collect();
        let others =
            before.iter().filter(|relay| contacts.iter().all(|contact| contact.address != relay.address));
        relays.extend(others.map(|relay| Relay { custodian: false, ..relay.clone() }));
        relays.truncate(RELAYS_KEPT_MAX);
        if !contacts.is_empty() && relays != *before {
            self.known_mut().relays = relays;
        }
    }

    /// Also marks the key as verified. Small changes are not worth a write.
    ///
    /// The custodian in the device's own zone is no further than any other. So a slower time of its own, from
    /// another network or from an overload, gives way: while it is down, nothing else would correct that.
    pub(crate) fn note_handshake(&mut self, key: PublicKey, took: Duration) {
        let is_close = |known: Duration| known.abs_diff(took) < known.min(took) + Duration::from_millis(20);
        for index in 0..self.known.relays.len() {
            let relay = &self.known.relays[index];
            let is_bounded = self.is_home(relay) && relay.handshake.is_some_and(|known| known > took);
            if (relay.key == key || is_bounded) && !relay.handshake.is_some_and(is_close) {
                self.known_mut().relays[index].handshake = Some(took);
            }
        }
    }

    pub(crate) fn is_home(&self, relay: &Relay) -> bool {
        relay.custodian && relay.zone == self.zone()
    }

    /// What to expect of a handshake. For a relay that never served, as after a move, the others' middle time.
    pub(crate) fn usual_handshake(&self, key: Option<PublicKey>) -> Duration {
        self.handshake_with(key).unwrap_or_else(|| {
            let mut times: Vec<_> = self.known.relays.iter().filter_map(|relay| relay.handshake).collect();
            times.sort();
            times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default()
        })
    }

    /// How long a handshake with this relay took, if it has ever shown a lease.
    pub(crate) fn handshake_with(&self, key: Option<PublicKey>) -> Option<Duration> {
        self.known.relays.iter().find(|relay| Some(relay.key) == key)?.handshake
    }
}
