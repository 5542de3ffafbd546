//! Decides when to tell a sleeping phone that mail waits. The process makes the call, and says how it went.
//!
//! Every custodian sees each bundle. They call in the order of the placement, newcomers last, and the first whose call goes
//! through tells the others. So a burst draws one call, and a custodian that cannot call is made up for. One that
//! has more calls to make than fit into its shift says so, and the others wait for as long as its calls go through.
//!
//! Urgent mail ends the quiet that follows a call, and its call goes ahead of others.
//!
//! Mail can also need a call with no bundle arriving: after a restart, when the gate stops holding it back, and when
//! the push service has dropped the last wake. A round of all mailboxes finds those.

mod endpoint;
mod look;
mod tokens;

use std::time::Duration;

use postern_wire::pb::peer_request::Kind as ToPeer;
use postern_wire::{BootTime, DeviceId, GrantId, IdMap, Pace, Partition, Place, RelayId, Time, pb};

pub use self::endpoint::WakeFailure;
use self::endpoint::{Endpoint, Setback};
use self::look::{Look, Waiting};
use self::tokens::{TOKEN_LIFE, Tokens};
use crate::custody::Custody;
use crate::fence::Sockets;
use crate::links::Peers;
use crate::replicas::Replicas;
use crate::view::View;
use crate::work::Slice;

/// Far longer than a shift: a call that is given up may wake the phone all the same, and so may each repeat.
pub const WAKE_CALL_TIME_MAX: Duration = Duration::from_secs(35);
/// How long a push service is asked to keep a wake. It is the same for every call, so that it tells nothing of the mail.
pub const WAKE_LIFE: Duration = Duration::from_secs(24 * 3600);
/// Where a service keeps wakes for less, the time between them doubles up to this, since the phone may be off for weeks.
const REPEAT_AFTER_MAX: Duration = Duration::from_secs(3600);
const SHIFT: Duration = Duration::from_secs(5);
/// An order to a whole fleet wakes its phones no faster than a relay serves them at ease.
const CALLS: Pace = Pace { interval: Duration::from_millis(2), burst: 500 };
/// A phone that is collecting has signed for the bundle by then.
const SETTLE: Duration = Duration::from_secs(1);
/// For word of a call to reach the other custodians. It is less than [`SETTLE`], the least time from a receipt to a call.
const NEWS_TRAVEL: Duration = Duration::from_millis(900);
/// How long after a call more mail draws none: while the phone stays away, and once it has collected.
const QUIET: Duration = Duration::from_secs(300);
const QUIET_AFTER_COLLECTING: Duration = Duration::from_secs(5);
/// In a call's note, in place of the digest of its mail: the phone has collected since.
const HEEDED: u64 = u64::MAX;
/// After an urgent call, more urgent mail draws none for this long.
const URGENT_QUIET: Duration = Duration::from_secs(5);
/// An urgent call goes ahead of those that have been due for less than this.
const URGENT_LEAD: Duration = Duration::from_secs(120);
/// For mail that the gate holds back.
const LOOK_AGAIN: Duration = Duration::from_secs(2);
const SCAN_INTERVAL: Duration = Duration::from_millis(250);
const ROUND_INTERVAL: Duration = Duration::from_secs(5);
/// A look that nobody has gone on with for this long is out of date.
const LOOK_PAUSE_MAX: Duration = Duration::from_secs(1);
/// So that a round holds up no delivery.
const REVIEWS_A_STEP: usize = 64;

/// Make it at once: the gate has just been asked.
pub struct WakeCall {
    /// For reporting the result. It is not for the webhook.
    pub device: DeviceId,
    pub token: String,
    pub is_urgent: bool,
    began_at: BootTime,
}

#[derive(Default)]
struct Sleeper {
    partition: Partition,
    /// Since when there may be mail that no call has told of.
    mail_since: Option<BootTime>,
    not_before: BootTime,
    woken_at: Option<BootTime>,
    /// When the phone last signed for mail.
    collected_at: Option<BootTime>,
    /// When the phone may last have collected, though no receipt has come.
    visited_at: Option<BootTime>,
    /// Some of the mail that no call has told of is urgent.
    has_urgent: bool,
    /// How long after the last call urgent mail draws none.
    urgent_quiet: Duration,
    /// From a call until one has gone through.
    setback: Option<Setback>,
}

#[derive(Default)]
pub(crate) struct Wakes {
    sleepers: IdMap<DeviceId, Sleeper>,
    /// The next call last.
    due: Vec<DeviceId>,
    scan_at: BootTime,
    /// When an urgent call may be due that is not in that list.
    urgent_at: Option<BootTime>,
    calls_paid_until: BootTime,
    /// What has come of calls, until the partition's other custodians are told.
    untold: Vec<(Partition, ToPeer)>,
    /// A call has gone through while first calls were still due. Peers hear of that at `tell_peers_at`.
    is_behind: bool,
    tell_peers_at: BootTime,
    /// When each peer has last said the same.
    peers_behind_at: IdMap<RelayId, BootTime>,
    tokens: Tokens,
    endpoint: Endpoint,
    /// For each mailbox that this boot has reviewed, the edges whose mail the gate then held back, in order.
    held: IdMap<DeviceId, Vec<GrantId>>,
    /// At mailboxes that take several slices. Whoever was cut short asks again in the next turn.
    looks: IdMap<DeviceId, (Look, BootTime)>,
    /// What is left of the round.
    unreviewed: Vec<DeviceId>,
    round_at: BootTime,
}

pub(crate) struct Waking<'a> {
    pub(crate) wakes: &'a mut Wakes,
    pub(crate) view: View<'a>,
    pub(crate) replicas: &'a Replicas,
    pub(crate) custody: &'a mut Custody,
    pub(crate) peers: &'a mut Peers,
}

impl Sleeper {
    fn due_at(&self, view: View, peers: &Peers, wakes: &Wakes) -> Option<BootTime> {
        let retry_at =
            self.setback.as_ref().map(|setback| wakes.endpoint.retry_at(setback)).unwrap_or_default();
        let first = self.mail_since?.max(self.not_before).max(retry_at) + SETTLE;
        let custodians = view.layout.custodians(self.partition).iter();
        let newcomers = custodians.clone().filter(|it| it.is_newcomer());
        let ahead =
            custodians.filter(|it| !it.is_newcomer()).chain(newcomers).take_while(|it| it.relay != view.own);
        let ahead = ahead.map(|it| it.relay).filter(|relay| peers.is_healthy(*relay, view.now));
        let behind_at = |relay| wakes.peers_behind_at.get(&relay).copied().unwrap_or_default();
        Some(ahead.fold(first, |begins, relay| begins.max(behind_at(relay)) + SHIFT))
    }

    fn note_arrival(&mut self) {
        // The shifts that a receipt has begun are not this bundle's. Two custodians would call for it at once.
        self.mail_since.take_if(|since| Some(*since) == self.collected_at);
        self.setback.iter_mut().for_each(Setback::note_new_mail);
    }

    fn note_visit(&mut self, now: BootTime) {
        self.visited_at = Some(now);
        self.end_quiet_soon();
    }

    /// The last call has done its work, or cannot have told of what waits now.
    fn end_quiet_soon(&mut self) {
        self.shorten_quiet(QUIET_AFTER_COLLECTING);
    }

    fn shorten_quiet(&mut self, to: Duration) {
        self.not_before = self.woken_at.map_or(self.not_before, |at| self.not_before.min(at + to));
    }

    fn note_call(&mut self, is_urgent: bool) {
        (self.has_urgent, self.urgent_quiet) = (false, if is_urgent { URGENT_QUIET } else { Duration::ZERO });
    }
}

impl Wakes {
    fn has_first_calls_due(&self) -> bool {
        self.due.last().is_some_and(|device| self.sleepers.get(device).is_none_or(|it| it.setback.is_none()))
    }

    pub(crate) fn report(&self, now: BootTime) -> pb::WakeReport {
        self.endpoint.report(now)
    }
}

impl Waking<'_> {
    pub(crate) fn bundle_kept(&mut self, grant: GrantId, place: Place) {
        if !self.custody.notes().is_empty()
            && let Some(edge) = self.custody.directory().edge(grant)
        {
            if token(self.custody, edge.terms.recipient).is_none() {
                // A token may be set again before the next round, which must then take the mailbox for unseen.
                self.wakes.held.remove(&edge.terms.recipient);
                return;
            }
            self.wakes.looks.entry(edge.terms.recipient).and_modify(|(look, _)| look.note_arrival(grant));
            let (device, time) =
                (edge.terms.recipient, self.view.gate.time(self.view.now).unwrap_or_default());
            let is_urgent = edge.queue.as_deref().is_some_and(|queue| queue.hurries(&place, time.late));
            self.wakes.sleepers.entry(device).and_modify(Sleeper::note_arrival);
            self.note_mail(device, edge.partition);
            self.note_urgency(device, is_urgent);
        }
    }

    fn note_urgency(&mut self, device: DeviceId, is_urgent: bool) {
        if is_urgent && let Some(sleeper) = self.wakes.sleepers.get_mut(&device) {
            sleeper.has_urgent = true;
            sleeper.shorten_quiet(sleeper.urgent_quiet);
            let due_at = (*sleeper.mail_since.get_or_insert(self.view.now)).max(sleeper.not_before) + SETTLE;
            self.wakes.urgent_at = self.wakes.urgent_at.into_iter().chain([due_at]).min();
        }
    }

    fn note_mail(&mut self, device: DeviceId, partition: Partition) -> &mut Sleeper {
        let blank = || Sleeper { partition, ..Sleeper::default() };
        let sleeper = self.wakes.sleepers.entry(device).or_insert_with(blank);
        sleeper.mail_since.get_or_insert(self.view.now);
        sleeper
    }

    fn continue_round(&mut self, slice: Slice) {
        let Wakes { held, unreviewed, round_at, .. } = &mut *self.wakes;
        if unreviewed.is_empty() && self.view.now >= *round_at {
            *round_at = self.view.now + ROUND_INTERVAL;
            held.retain(|device, _| token(self.custody, *device).is_some());
            unreviewed.extend(self.custody.notes().devices());
        }
        for _ in 0..REVIEWS_A_STEP {
            let Some(device) = self.wakes.unreviewed.pop_if(|_| !slice.is_over()) else { break };
            self.review(device);
        }
    }

    /// `None` if the mailbox needs no review, or this relay cannot judge it at present.
    fn review(&mut self, device: DeviceId) -> Option<()> {
        token(self.custody, device)?;
        let (now, time) = (self.view.now, self.view.gate.open(self.view.now).ok()?);
        let partition = self.custody.directory().card(device)?.partition;
        self.replicas.get(partition).filter(|replica| replica.is_whole())?;
        let Some(mut mail) = self.mail_for(device) else {
            self.wakes.unreviewed.push(device);
            return None;
        };
        mail.held.sort_unstable();
        let (told_of, until, repeat_after) = self.custody.notes().last_wake_call(device).unwrap_or_default();
        let is_dropped = !repeat_after.is_zero() && until + repeat_after <= time.late + TOKEN_LIFE;
        match self.wakes.held.insert(device, std::mem::take(&mut mail.held)) {
            _ if mail.releasable.is_empty() => {}
            Some(held) if mail.releasable.iter().any(|(grant, ..)| held.binary_search(grant).is_ok()) => {
                self.note_mail(device, partition).end_quiet_soon();
                self.note_urgency(device, mail.is_urgent);
            }
            _ if is_dropped => _ = self.note_mail(device, partition),
            Some(_) => {}
            // An earlier boot, or another custodian, may have called.
            None => {
                if told_of != mail.digest() {
                    let quiet = if told_of == HEEDED { QUIET_AFTER_COLLECTING } else { QUIET };
                    let quiet = (until + quiet) - (time.late + TOKEN_LIFE);
                    let sleeper = self.note_mail(device, partition);
                    if sleeper.woken_at.is_none() && !quiet.is_zero() {
                        (sleeper.woken_at, sleeper.not_before) = (Some(now), now + quiet.min(QUIET));
                    }
                    self.note_urgency(device, mail.is_urgent);
                }
            }
        }
        Some(())
    }

    /// The device is awake. Whatever it leaves behind calls for another wake.
    pub(crate) fn receipt_kept(&mut self, device: DeviceId) {
        // Or this boot's first review would keep the quiet of a call that the phone has heeded.
        if !self.custody.notes().is_empty()
            && token(self.custody, device).is_some()
            && !self.wakes.held.contains_key(&device)
            && let Some(partition) = self.custody.directory().card(device).map(|card| card.partition)
        {
            self.wakes.held.insert(device, Vec::new());
            self.note_mail(device, partition);
        }
        if let Some(sleeper) = self.wakes.sleepers.get_mut(&device) {
            sleeper.mail_since = Some(self.view.now);
            (sleeper.setback, sleeper.collected_at) = (None, Some(self.view.now));
            sleeper.end_quiet_soon();
        }
        self.record_heeding(device);
    }

    /// So that no restart keeps the quiet of that call.
    fn record_heeding(&mut self, device: DeviceId) -> Option<()> {
        let (told_of, until, repeat_after) = self.custody.notes().last_wake_call(device)?;
        if told_of == HEEDED || until + QUIET <= self.view.gate.time(self.view.now)?.early + TOKEN_LIFE {
            return None;
        }
        // Of two notes, the one that lasts longer wins.
        self.keep_call_note(device, (HEEDED, until + Duration::from_millis(1), repeat_after))
    }

    /// With failover on, its receipts come only with its next call.
    pub(crate) fn caught_up(&mut self, device: DeviceId) {
        if let Some(sleeper) = self.wakes.sleepers.get_mut(&device) {
            sleeper.note_visit(self.view.now);
        }
    }

    /// Any of its phones may have collected there, and the receipt be lost. At worst, new mail draws its call sooner.
    pub(crate) fn peer_lost(&mut self, peer: RelayId) {
        for sleeper in self.wakes.sleepers.values_mut() {
            if self.view.co_custodians(sleeper.partition).any(|other| other == peer) {
                sleeper.note_visit(self.view.now);
            }
        }
    }

    pub(crate) fn next_call(&mut self) -> Option<WakeCall> {
        let (now, slice) = (self.view.now, Slice::begin());
        self.continue_round(slice);
        let has_urgent = self.wakes.urgent_at.is_some_and(|at| at <= now);
        if (has_urgent || !self.wakes.has_first_calls_due()) && now >= self.wakes.scan_at {
            self.scan();
        }
        if self.wakes.endpoint.is_paused(now) {
            self.wakes.due.clear();
        }
        while !slice.is_over()
            && CALLS.next_at(self.wakes.calls_paid_until) <= now
            && let Some(device) = self.wakes.due.pop()
        {
            if let Some(call) = self.call_for(device) {
                CALLS.spend(&mut self.wakes.calls_paid_until, now);
                return Some(call);
            }
        }
        None
    }

    fn call_for(&mut self, device: DeviceId) -> Option<WakeCall> {
        let (now, sleeper) = (self.view.now, self.wakes.sleepers.get(&device)?);
        sleeper.due_at(self.view, self.peers, self.wakes).filter(|at| *at <= now)?;
        if sleeper.setback.as_ref().is_some_and(|setback| !self.wakes.endpoint.may_retry(setback, now)) {
            return None;
        }
        let Some(mail) = self.mail_for(device) else {
            self.wakes.due.push(device);
            return None;
        };
        let is_paused = self.is_paused(device);
        let sleeper = self.wakes.sleepers.get_mut(&device)?;
        match token(self.custody, device) {
            Some(token) if !mail.releasable.is_empty() && !is_paused => {
                self.wakes.endpoint.begin_call(&mut sleeper.setback, token, now);
                sleeper.note_call(mail.is_urgent);
                return Some(WakeCall {
                    device,
                    token: token.into(),
                    is_urgent: mail.is_urgent,
                    began_at: now,
                });
            }
            Some(_) if !mail.releasable.is_empty() => sleeper.not_before = now + LOOK_AGAIN,
            Some(_) if !mail.held.is_empty() => {
                (sleeper.not_before, sleeper.setback) = (now + LOOK_AGAIN, None)
            }
            _ => (sleeper.mail_since, sleeper.setback, sleeper.has_urgent) = (None, None, false),
        }
        None
    }

    fn scan(&mut self) {
        let (now, Wakes { sleepers, scan_at, endpoint, .. }) = (self.view.now, &mut *self.wakes);
        *scan_at = now + SCAN_INTERVAL;
        sleepers.retain(|device, sleeper| {
            // What went wrong with one token says nothing of the next. The custodians' shifts begin again.
            if sleeper.setback.take_if(|setback| !setback.concerns(token(self.custody, *device))).is_some() {
                sleeper.mail_since = Some(now);
            }
            let may_await_answer =
                sleeper.collected_at.is_some_and(|at| now - at <= WAKE_CALL_TIME_MAX + SETTLE);
            sleeper.mail_since.is_some() || sleeper.not_before > now || may_await_answer
        });
        endpoint.count_unwoken(sleepers.values().filter_map(|sleeper| sleeper.setback.as_ref()), now);
        let place_in_line = |(device, sleeper): (&DeviceId, &Sleeper)| {
            let at = sleeper.due_at(self.view, self.peers, self.wakes).filter(|at| *at <= now)?;
            let rank = if sleeper.has_urgent { at } else { at + URGENT_LEAD };
            // First calls, then retries, and last those of tokens that may be dead.
            Some((sleeper.setback.as_ref().map(Setback::is_unknown_token), rank, *device))
        };
        let mut line = Vec::from_iter(self.wakes.sleepers.iter().filter_map(place_in_line));
        line.sort_unstable();
        self.wakes.due = line.into_iter().rev().map(|(.., device)| device).collect();
        let urgent = self.wakes.sleepers.values().filter(|sleeper| sleeper.has_urgent);
        self.wakes.urgent_at =
            urgent.filter_map(|it| it.due_at(self.view, self.peers, self.wakes)).filter(|at| *at > now).min();
    }

    /// Whether the endpoint has asked any custodian not to call this token for now.
    fn is_paused(&self, device: DeviceId) -> bool {
        let early = self.view.gate.time(self.view.now).unwrap_or_default().early;
        let pause = self.custody.notes().wake_pause(device);
        pause.is_some_and(|(paused, until)| early < until && Some(paused) == token(self.custody, device))
    }

    /// `None` until a large mailbox has been gone through.
    fn mail_for(&mut self, device: DeviceId) -> Option<Waiting> {
        let (directory, now) = (self.custody.directory(), self.view.now);
        self.wakes.looks.retain(|_, (_, at)| now - *at < LOOK_PAUSE_MAX);
        let begun = self.wakes.looks.remove(&device).map(|(look, _)| look);
        let mut look = begun.unwrap_or_else(|| Look::at(directory.list_waiting(device)));
        let mail = look.go_on(directory, self.view);
        self.wakes.looks.extend(mail.is_none().then_some((device, (look, now))));
        mail
    }

    pub(crate) fn call_went_through(&mut self, call: &WakeCall, life: Duration) {
        self.wakes.is_behind |= self.wakes.has_first_calls_due();
        let (device, took) = (call.device, self.view.now - call.began_at);
        let news = ToPeer::Woken(pb::Woken {
            device: device.to_bytes(),
            seconds: life.min(WAKE_LIFE).as_secs() as u32,
            took_ms: Some(took.as_millis() as u64),
        });
        let sleeper = self.wakes.sleepers.get(&device);
        self.wakes.endpoint.call_went_through(sleeper.and_then(|it| it.setback.as_ref()), self.view.now);
        self.wakes.untold.extend(sleeper.map(|it| (it.partition, news)));
        // It has come since the call began.
        let has_urgent =
            self.wakes.sleepers.get_mut(&device).is_some_and(|it| std::mem::take(&mut it.has_urgent));
        self.woken(device, life, took);
        self.note_urgency(device, has_urgent);
    }

    pub(crate) fn peer_is_waking(&mut self, peer: RelayId) {
        self.wakes.peers_behind_at.insert(peer, self.view.now);
    }

    pub(crate) fn call_failed(&mut self, call: &WakeCall, failure: WakeFailure, detail: String) {
        let setback = self.wakes.sleepers.get_mut(&call.device).and_then(|it| it.setback.as_mut());
        self.wakes.endpoint.call_failed(setback, failure, detail, self.view.now);
        if let Some(pause) = failure.pause() {
            self.record_pause(call, pause);
        }
    }

    /// In a note, so that the pause binds the other custodians and outlasts a restart.
    fn record_pause(&mut self, call: &WakeCall, pause: Duration) -> Option<()> {
        let note = pb::Note {
            device: call.device.to_bytes(),
            partition: self.custody.directory().card(call.device)?.partition,
            until: (self.view.gate.time(self.view.now)?.late + pause).0,
            wake_token: call.token.clone(),
            is_pause: true,
            ..Default::default()
        };
        self.custody.keep_note(&note).ok()?;
        self.wakes.untold.push((note.partition, ToPeer::Notes(pb::Notes { notes: vec![note] })));
        Some(())
    }

    /// Notes a call that this custodian or another has made.
    pub(crate) fn woken(&mut self, device: DeviceId, life: Duration, took: Duration) {
        let now = self.view.now;
        self.wakes.endpoint.knew_a_token(now);
        // The call has also told of what the next round would have found.
        self.review(device);
        // A phone can collect, and get more mail, before the call is answered. The call has not told of that.
        let sleeper = self.wakes.sleepers.get(&device);
        let call_age = took + NEWS_TRAVEL;
        let is_since_call = |at: Option<BootTime>| at.is_some_and(|at| now - at <= call_age);
        let is_overtaken = sleeper.is_some_and(|it| is_since_call(it.collected_at));
        let has_come = is_overtaken || sleeper.is_some_and(|it| is_since_call(it.visited_at));
        if !is_overtaken {
            self.record_call(device, life);
        }
        if let Some(sleeper) = self.wakes.sleepers.get_mut(&device) {
            if sleeper.has_urgent {
                sleeper.note_call(true);
            }
            *sleeper = Sleeper {
                mail_since: is_overtaken.then_some(now),
                not_before: now + if has_come { QUIET_AFTER_COLLECTING } else { QUIET },
                woken_at: Some(now),
                setback: None,
                ..*sleeper
            };
        }
    }

    fn record_call(&mut self, device: DeviceId, life: Duration) -> Option<()> {
        token(self.custody, device)?;
        // For a mailbox that takes several slices, a restart may cost a needless call.
        let told_of = self.mail_for(device).unwrap_or_default().digest();
        let earlier = self.custody.notes().last_wake_call(device).filter(|(earlier, ..)| *earlier == told_of);
        let rest =
            earlier.map_or(QUIET, |(.., repeat_after)| (2 * repeat_after).clamp(QUIET, REPEAT_AFTER_MAX));
        let until = self.view.gate.open(self.view.now).ok()?.late + TOKEN_LIFE;
        self.keep_call_note(device, (told_of, until, life.clamp(rest, WAKE_LIFE)))
    }

    fn keep_call_note(
        &mut self,
        device: DeviceId,
        (told_of, until, repeat_after): (u64, Time, Duration),
    ) -> Option<()> {
        let note = pb::Note {
            device: device.to_bytes(),
            partition: self.custody.directory().card(device)?.partition,
            until: until.0,
            told_of,
            repeat_after: repeat_after.as_secs() as u32,
            ..Default::default()
        };
        self.custody.keep_note(&note).ok().map(drop)
    }

    pub(crate) fn tick(&mut self, net: &mut Sockets) {
        self.save_waiting_tokens(net);
        for (partition, news) in std::mem::take(&mut self.wakes.untold) {
            self.tell_co_custodians(net, partition, &news);
        }
        if self.view.now >= self.wakes.tell_peers_at && std::mem::take(&mut self.wakes.is_behind) {
            self.wakes.tell_peers_at = self.view.now + SCAN_INTERVAL;
            for peer in Vec::from_iter(self.peers.co_custodians_in_touch(self.view.now)) {
                self.peers.tell(net, peer, ToPeer::IsWaking(true));
            }
        }
    }

    fn tell_co_custodians(&mut self, net: &mut Sockets, partition: Partition, news: &ToPeer) {
        for co_custodian in self.view.co_custodians(partition) {
            self.peers.tell(net, co_custodian, news.clone());
        }
    }
}

fn token(custody: &Custody, device: DeviceId) -> Option<&str> {
    custody.notes().wake_token(device).map(|(token, _)| token).filter(|token| !token.is_empty())
}
