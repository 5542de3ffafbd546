//! Decides when to tell a sleeping phone that mail waits. The process makes the call, and says how it went.
//!
//! Every custodian sees each bundle. They take turns in the order of the placement, and the first whose call goes
//! through tells the others. So a burst draws one call, and a custodian that cannot call is made up for.

use std::time::Duration;

use postern_gate::{Stamp, Verdict};
use postern_wire::limits::is_wake_token;
use postern_wire::pb::peer_request::Kind as ToPeer;
use postern_wire::{BootTime, DeviceId, GrantId, IdMap, Partition, Time, WireError, pb};

use crate::custody::Custody;
use crate::fence::Sockets;
use crate::links::Peers;
use crate::view::View;

/// A call that takes longer is given up, since the next custodian's turn comes.
pub const WAKE_CALL_TIME_MAX: Duration = Duration::from_secs(4);
const TURN: Duration = Duration::from_secs(5);
/// A phone that is collecting has signed for the bundle by then.
const SETTLE: Duration = Duration::from_secs(1);
/// How long after a call more mail draws none: while the phone stays away, and once it has collected.
const QUIET: Duration = Duration::from_secs(300);
const QUIET_AFTER_COLLECTING: Duration = Duration::from_secs(5);
const RETRY_MIN: Duration = Duration::from_secs(15);
const RETRY_MAX: Duration = Duration::from_secs(900);
/// For mail that the gate holds back.
const LOOK_AGAIN: Duration = Duration::from_secs(2);
const SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// Longer than any bundle is valid. A connection renews it once a day.
const TOKEN_LIFE: Duration = Duration::from_secs(365 * 24 * 3600);
const TOKEN_RENEWAL: Duration = Duration::from_secs(24 * 3600);

/// Make it at once: the gate has just been asked.
pub struct WakeCall {
    /// For reporting the result. It is not for the webhook.
    pub device: DeviceId,
    pub token: String,
}

#[derive(Default)]
struct Sleeper {
    partition: Partition,
    /// Since when there may be mail that no call has told of.
    mail_since: Option<BootTime>,
    not_before: BootTime,
    woken_at: Option<BootTime>,
    failures: u32,
}

#[derive(Default)]
pub(crate) struct Wakes {
    sleepers: IdMap<DeviceId, Sleeper>,
    /// The longest wait last.
    due: Vec<DeviceId>,
    scan_at: BootTime,
    /// Calls that went through, of which the other custodians have not heard.
    untold: Vec<(DeviceId, Partition)>,
}

pub(crate) struct Waking<'a> {
    pub(crate) wakes: &'a mut Wakes,
    pub(crate) view: View<'a>,
    pub(crate) custody: &'a mut Custody,
    pub(crate) peers: &'a mut Peers,
}

enum Mail {
    None,
    Held,
    Releasable,
}

impl Sleeper {
    fn due_at(&self, view: View, peers: &Peers) -> Option<BootTime> {
        let first = self.mail_since?.max(self.not_before) + SETTLE;
        let ahead = view.layout.custodians(self.partition).iter().take_while(|it| it.relay != view.own);
        Some(first + TURN * ahead.filter(|it| peers.is_healthy(it.relay, view.now)).count() as u32)
    }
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
        let card = self.custody.directory.card(device);
        let (Some(card), Some(time)) = (card, self.view.gate.time(self.view.now)) else { return Ok(()) };
        let (known, known_until) = self.custody.notes.wake_token(device).unwrap_or_default();
        let until = time.late + TOKEN_LIFE;
        if token == known && until < known_until + TOKEN_RENEWAL {
            return Ok(());
        }
        let note = pb::Note {
            device: device.to_bytes(),
            partition: card.partition,
            until: until.0.max(known_until.0 + 1),
            wake_token: token,
            ..Default::default()
        };
        self.custody.notes.keep(&mut self.custody.store, &note)?;
        for co_custodian in self.view.co_custodians(note.partition) {
            self.peers.tell(net, co_custodian, ToPeer::Notes(pb::Notes { notes: vec![note.clone()] }));
        }
        Ok(())
    }

    pub(crate) fn bundle_kept(&mut self, grant: GrantId) {
        if !self.custody.notes.is_empty()
            && let Some(edge) = self.custody.directory.edges.get(&grant)
            && token(self.custody, edge.terms.recipient).is_some()
        {
            let blank = || Sleeper { partition: edge.partition, ..Sleeper::default() };
            let sleeper = self.wakes.sleepers.entry(edge.terms.recipient).or_insert_with(blank);
            sleeper.mail_since.get_or_insert(self.view.now);
        }
    }

    /// The device is awake. Whatever it leaves behind calls for another wake.
    pub(crate) fn receipt_kept(&mut self, device: DeviceId) {
        if let Some(sleeper) = self.wakes.sleepers.get_mut(&device) {
            sleeper.mail_since = Some(self.view.now);
            if let Some(woken_at) = sleeper.woken_at {
                sleeper.not_before = sleeper.not_before.min(woken_at + QUIET_AFTER_COLLECTING);
            }
        }
    }

    pub(crate) fn next_call(&mut self) -> Option<WakeCall> {
        let now = self.view.now;
        if self.wakes.due.is_empty() && now >= self.wakes.scan_at {
            self.scan();
        }
        while let Some(device) = self.wakes.due.pop() {
            let mail = self.mail_for(device);
            let sleeper = self.wakes.sleepers.get_mut(&device);
            let Some(sleeper) =
                sleeper.filter(|it| it.due_at(self.view, self.peers).is_some_and(|at| at <= now))
            else {
                continue;
            };
            match (mail, token(self.custody, device)) {
                (Mail::None, _) | (_, None) => sleeper.mail_since = None,
                (Mail::Held, _) => sleeper.not_before = now + LOOK_AGAIN,
                (Mail::Releasable, Some(token)) => {
                    // Until it is known to have gone through, a call counts as failed.
                    sleeper.not_before = now + (RETRY_MIN * (1 << sleeper.failures.min(6))).min(RETRY_MAX);
                    sleeper.failures += 1;
                    return Some(WakeCall { device, token: token.into() });
                }
            }
        }
        None
    }

    fn scan(&mut self) {
        let (now, Wakes { sleepers, due, scan_at, .. }) = (self.view.now, &mut *self.wakes);
        *scan_at = now + SCAN_INTERVAL;
        sleepers.retain(|_, sleeper| sleeper.mail_since.is_some() || sleeper.not_before > now);
        let times =
            sleepers.iter().filter_map(|(device, it)| Some((it.due_at(self.view, self.peers)?, *device)));
        let mut times: Vec<_> = times.filter(|(at, _)| *at <= now).collect();
        times.sort_unstable();
        due.extend(times.into_iter().rev().map(|(_, device)| device));
    }

    fn mail_for(&self, device: DeviceId) -> Mail {
        let (directory, mut mail) = (&self.custody.directory, Mail::None);
        let late = self.view.gate.time(self.view.now).unwrap_or_default().late;
        for (grant, queue) in directory.waiting_for(device) {
            let valid = queue.iter().find(|(_, entry)| !entry.is_shrunk() && entry.expires_by() > late);
            let Some((_, entry)) = valid else { continue };
            // The time of arrival is not in memory, so what a revoked sender has left wakes nobody.
            let stamp = Stamp { expires_at: entry.expires_by(), received_at: Time(u64::MAX) };
            match self.view.gate.check(self.view.now, &directory.edges[&grant].terms, stamp) {
                Verdict::Release(_) => return Mail::Releasable,
                Verdict::Wait(_) => mail = Mail::Held,
                Verdict::Notice(_) | Verdict::Refuse(_) => {}
            }
        }
        mail
    }

    pub(crate) fn call_went_through(&mut self, device: DeviceId) {
        self.woken(device);
        self.wakes.untold.extend(self.wakes.sleepers.get(&device).map(|sleeper| (device, sleeper.partition)));
    }

    /// By this custodian, or by another.
    pub(crate) fn woken(&mut self, device: DeviceId) {
        let now = self.view.now;
        if let Some(sleeper) = self.wakes.sleepers.get_mut(&device) {
            *sleeper = Sleeper {
                mail_since: None,
                not_before: now + QUIET,
                woken_at: Some(now),
                failures: 0,
                ..*sleeper
            };
        }
    }

    pub(crate) fn tell_co_custodians(&mut self, net: &mut Sockets) {
        for (device, partition) in std::mem::take(&mut self.wakes.untold) {
            for co_custodian in self.view.co_custodians(partition) {
                self.peers.tell(net, co_custodian, ToPeer::Woken(device.to_bytes()));
            }
        }
    }
}

fn token(custody: &Custody, device: DeviceId) -> Option<&str> {
    custody.notes.wake_token(device).map(|(token, _)| token).filter(|token| !token.is_empty())
}
