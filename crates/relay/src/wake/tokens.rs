//! Takes the tokens with which devices are woken. Each is a write at three custodians, so one that comes too soon
//! after the last waits in memory, where a later one replaces it.

use std::collections::VecDeque;
use std::time::Duration;

use postern_store::Room;
use postern_wire::limits::is_wake_token;
use postern_wire::pb::peer_request::Kind as ToPeer;
use postern_wire::{DeviceId, IdMap, Pace, WireError, pb};

use super::Waking;
use crate::fence::Sockets;
use crate::pacing::{Paces, Ration};

/// Longer than any bundle is valid. A connection renews it once a day.
pub(super) const TOKEN_LIFE: Duration = Duration::from_secs(365 * 24 * 3600);
const TOKEN_RENEWAL: Duration = Duration::from_secs(24 * 3600);
const WRITES: Paces = Paces {
    each: Pace { interval: Duration::from_secs(2), burst: 8 },
    all: Pace { interval: Duration::from_millis(1), burst: 4_096 },
};
/// Apart, so that what a device has sent during a suspension does not hold up its last token afterwards.
const WRITES_WHILE_SUSPENDED: Paces = Paces { each: Pace { burst: 1, ..WRITES.each }, ..WRITES };
const TRIES_A_TICK: usize = 64;

#[derive(Default)]
pub(super) struct Tokens {
    ration: Ration,
    ration_while_suspended: Ration,
    waiting: IdMap<DeviceId, pb::Note>,
    /// The devices in `waiting`, each once.
    line: VecDeque<DeviceId>,
}

impl Waking<'_> {
    /// From the device. An empty token takes the last one back.
    pub(crate) fn take_token(
        &mut self,
        net: &mut Sockets,
        device: DeviceId,
        token: String,
    ) -> Result<(), WireError> {
        if !token.is_empty() && !is_wake_token(&token) {
            return Err(WireError::Malformed("wake token"));
        }
        let card = self.custody.directory().card(device);
        let (Some(card), Some(time)) = (card, self.view.gate.time(self.view.now)) else { return Ok(()) };
        let (known, known_until) = self.custody.notes().wake_token(device).unwrap_or_default();
        let until = time.late + TOKEN_LIFE;
        let is_known = token == known && until < known_until + TOKEN_RENEWAL;
        // It is dated now, so that however long it waits it cannot undo a later token at another custodian.
        let note = pb::Note {
            device: device.to_bytes(),
            partition: card.partition,
            until: until.0.max(known_until.0 + 1),
            wake_token: token,
            ..Default::default()
        };
        if let Some(earlier) = self.wakes.tokens.waiting.get_mut(&device) {
            *earlier = note;
        } else if !is_known {
            self.save_token(net, device, note);
        }
        Ok(())
    }

    pub(super) fn save_waiting_tokens(&mut self, net: &mut Sockets) {
        for _ in 0..self.wakes.tokens.line.len().min(TRIES_A_TICK) {
            let Tokens { waiting, line, .. } = &mut self.wakes.tokens;
            if let Some((device, note)) = line.pop_front().and_then(|device| waiting.remove_entry(&device)) {
                self.save_token(net, device, note);
            }
        }
    }

    /// Or else puts it in line.
    fn save_token(&mut self, net: &mut Sockets, device: DeviceId, note: pb::Note) {
        let (revocations, tokens) = (&self.view.gate.revocations, &mut self.wakes.tokens);
        if revocations.is_device_revoked(device) || self.replicas.get(note.partition).is_none() {
            return;
        }
        let must_wait = self.custody.store().room() == Room::Busy;
        let (ration, paces) = match revocations.is_device_suspended(device) {
            true => (&mut tokens.ration_while_suspended, WRITES_WHILE_SUSPENDED),
            false => (&mut tokens.ration, WRITES),
        };
        if must_wait || !ration.spend(device, paces, self.view.now) {
            tokens.waiting.insert(device, note);
            return tokens.line.push_back(device);
        }
        self.custody.keep_note(&note).expect("this relay wrote it");
        self.tell_co_custodians(net, note.partition, &ToPeer::Notes(pb::Notes { notes: vec![note] }));
    }
}
