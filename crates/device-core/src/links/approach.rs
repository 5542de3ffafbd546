//! How a dial begins, and so who can learn which device dials.
//!
//! A device says who it is only under a key that the authority vouches for: one that has shown a lease, that such a
//! relay has named, or that signed directions name. Anyone can answer at an address. So where the device knows only
//! the address, as from its invite, it asks the way under a throwaway key, and then dials again.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_wire::{Approach, CallTime, LinkId, Message, Network, Pass, PublicKey, Service, SigningKey, pb};

use super::route::Target;
use crate::transaction::Transaction;
use crate::{Result, records};

/// How long a device keeps to TLS after Noise has failed for no reason that the relay could have had.
const DETOUR_TIME: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Way {
    Noise,
    Tls,
    /// TLS, since the last call to that address got no answer.
    Detour,
    /// TLS under this throwaway key.
    Asking(PublicKey),
}

impl Way {
    /// What a dial that asks the way sends, in place of a Hello or a true Join.
    pub(super) fn question(self) -> Option<pb::Join> {
        let Self::Asking(key) = self else { return None };
        let enrolment = pb::Enrolment { signing_key: key.to_bytes(), ..Default::default() };
        let unsigned = pb::Signed { payload: enrolment.encode_to_vec().into(), ..Default::default() };
        Some(pb::Join { enrolment: Some(unsigned) })
    }
}

#[derive(Default)]
pub(super) struct Approaches {
    /// The addresses whose dials are detours, until one has been tried.
    unanswered: BTreeSet<String>,
}

impl Approaches {
    /// `doubts_detour` if TLS has gone unanswered. A relay takes that for a stranger's, and in a flood those wait for long.
    pub(super) fn dial(
        &mut self,
        tx: &mut Transaction,
        net: &mut dyn Network,
        target: &Target,
        doubts_detour: bool,
    ) -> (LinkId, Way) {
        let (approach, way) = if target.key.is_none() {
            let seed = tx.entropy.secret();
            (Approach::Throwaway(seed), Way::Asking(SigningKey::from_seed(seed).public()))
        } else if self.unanswered.contains(&target.address) {
            (Approach::Plain, Way::Detour)
        } else {
            let call = if doubts_detour { call_despite_detour(tx) } else { call(tx) };
            call.map_or((Approach::Plain, Way::Tls), |call| (call, Way::Noise))
        };
        (net.dial_by(approach, Service::Device, &target.address, target.key), way)
    }

    /// For a call that left, and was refused or ignored. The pass may be old, or the network may let only TLS through.
    pub(super) fn note_unanswered(&mut self, address: &str) {
        self.unanswered.insert(address.into());
    }

    /// For a dial that has greeted or failed. One that only lost a race says nothing of TLS.
    pub(super) fn note_tried(&mut self, address: &str, way: Way) {
        if way == Way::Detour {
            self.unanswered.remove(address);
        }
    }
}

/// A record that cannot be read costs only the bytes of TLS.
pub(crate) fn call(tx: &mut Transaction) -> Option<Approach> {
    let (likely, detour) = (tx.clock.counted(tx.now), tx.records.find(&records::detour()).ok()?);
    let is_on_detour = detour.is_some_and(|since| (likely - since).max(since - likely) < DETOUR_TIME);
    call_despite_detour(tx).filter(|_| !is_on_detour)
}

fn call_despite_detour(tx: &mut Transaction) -> Option<Approach> {
    let pass = Pass::parse(&tx.records.find(&records::pass()).ok()??)?;
    let time = CallTime { likely: tx.clock.counted(tx.now), passed: tx.clock.moment(tx.now).floor };
    Some(Approach::Calling { device: tx.me.id, pass, time })
}

/// Only from a custodian that has shown a fresh lease.
pub(super) fn keep_pass(tx: &mut Transaction, way: Way, welcome: &pb::Welcome) -> Result<()> {
    if way == Way::Noise && matches!(tx.records.find(&records::detour()), Ok(Some(_))) {
        tx.records.delete(&records::detour())
    } else if Pass::parse(&welcome.pass).is_none() {
        Ok(())
    } else if tx.records.find(&records::pass())?.as_ref() != Some(&welcome.pass) {
        tx.records.put(&records::pass(), &welcome.pass)
    } else if way == Way::Detour {
        tx.records.put(&records::detour(), &tx.clock.counted(tx.now))
    } else {
        Ok(())
    }
}
