//! Judges devices' calls and relays' knocks: who is answered, who goes ahead of strangers, and how often.

mod replays;

use std::mem;

use postern_wire::limits::{KNOCKS, KNOCKS_REMEMBERED, REVOKED_KNOCKS};
use postern_wire::{Admission, BootTime, Call, DeviceId, DialNonce, IdSet, Knock, Precedence, PublicKey};

use self::replays::Replays;
use crate::pacing::Allowances;
use crate::view::View;

pub(crate) struct Callers {
    booted_at: BootTime,
    replays: Replays,
    allowances: Allowances,
    /// The nonces of dials that were charged: the newer ones, and the older.
    spent: [IdSet<DialNonce>; 2],
}

impl Callers {
    pub(crate) fn new(booted_at: BootTime) -> Self {
        Self {
            booted_at,
            replays: Replays::default(),
            allowances: Allowances::default(),
            spent: Default::default(),
        }
    }

    pub(crate) fn judge_knock(&mut self, view: View, own_key: PublicKey, knock: &Knock) -> Precedence {
        if !view.pass_key.is_some_and(|key| key.has_made(knock, own_key)) {
            return Precedence::Stranger;
        }
        self.charge(view, DeviceId(knock.caller.0), knock.nonce)
    }

    /// A device with an older pass, or with another `key` than its card has here, is refused. It comes back over TLS, with its card.
    pub(crate) fn judge_call(
        &mut self,
        view: View,
        key: PublicKey,
        call: &Call,
        on_tls_since: Option<BootTime>,
    ) -> Option<Admission> {
        let pass = view.pass_key?.pass(call.device);
        if pass.check() != call.check || key != call.key {
            return None;
        }
        let age_max = view.now - on_tls_since.unwrap_or(self.booted_at);
        let is_new = self.replays.is_new(call.device, call.time, view.gate.time(view.now), age_max);
        let precedence = self.charge(view, call.device, call.nonce);
        // Any other may wait long for its turn.
        Some(Admission { pass, precedence, is_served_at_once: is_new && precedence == Precedence::Known })
    }

    /// A replay is a stranger's and costs its owner nothing. It is not last, since it may have outrun the original.
    fn charge(&mut self, view: View, caller: DeviceId, nonce: DialNonce) -> Precedence {
        if self.spent.iter().any(|spent| spent.contains(&nonce)) {
            return Precedence::Stranger;
        }
        let (pace, beyond) = if view.gate.revocations.is_device_revoked(caller) {
            (REVOKED_KNOCKS, Precedence::Last)
        } else {
            (KNOCKS, Precedence::Stranger)
        };
        if !self.allowances.spend(caller, pace, view.now) {
            return beyond;
        }
        if self.spent[0].len() >= KNOCKS_REMEMBERED {
            self.spent[1] = mem::take(&mut self.spent[0]);
        }
        self.spent[0].insert(nonce);
        Precedence::Known
    }
}
