//! Finds a custodian, and leaves it for another when it fails.
//!
//! At most one link serves. While it is silent, stalled or in trouble, others are dialled beside it and
//! the first to be welcomed takes over. So a slow link that works is never given up for nothing.

mod approach;
mod backlog;
mod credit;
mod files;
mod homing;
mod link;
mod lookout;
mod pulse;
mod route;
mod search;

use std::collections::BTreeSet;
use std::time::Duration;

use postern_wire::pb::to_device::Kind as Frame;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, GrantId, LinkId, Network, PublicKey};

use approach::Way;
pub(crate) use approach::call;
use backlog::Backlog;
use homing::Homing;
use link::Link;
use lookout::Lookout;
use route::Fault;
use search::Search;

use crate::budget::{Budget, FRAME_OVERHEAD_BYTES, Greeting};
use crate::inbox::Parcel;
use crate::parts::Parts;
use crate::scheduler::Source;
use crate::timing::earliest;
use crate::uplink::{PATIENCE_MAX, PATIENCE_MIN};
use crate::{Delay, Event, Result, Wait};

/// Between two turns at the backlog, so that the application and other processes get theirs.
const BACKLOG_PAUSE: Duration = Duration::from_millis(2);
/// A link that has carried this much has served, even if it falls silent afterwards.
const LARGE_FRAME_BYTES: usize = 4 << 10;
/// Links that are given up as silent, one after another, double the patience this often.
const SILENCES_MAX: u32 = 8;

#[expect(clippy::large_enum_variant, reason = "a box would cost each frame an allocation")]
pub(crate) enum Input {
    Connected,
    Opened(PublicKey),
    /// Those of one frame.
    Parcels(Vec<Parcel>, usize),
    Frame(Frame, usize),
    /// A kind of frame from a later release.
    Unknown(usize),
    Garbage,
    Closed,
}

#[derive(Default)]
pub(crate) struct Links {
    serving: Option<Box<Link>>,
    backlog: Backlog,
    search: Search,
    homing: Homing,
    lookout: Lookout,
    /// Why the last relay turned the device away.
    dismissal: Option<Reason>,
    /// Links given up as silent since one last brought anything.
    silences: u32,
    /// Since when another custodian is wanted, and the budget pays for none.
    stuck_since: Option<BootTime>,
    /// A caller waits for a directory from after this moment.
    directory_wanted: Option<BootTime>,
    pub invite_refused: bool,
    /// Addresses that have shown a lease for which this device's authority does not vouch.
    pub foreign: BTreeSet<String>,
}

impl Links {
    pub(crate) fn take(&mut self, parts: &mut Parts, id: LinkId, at: BootTime, input: Input) -> Result<()> {
        let Some(link) = find(&mut self.serving, &mut self.search, id) else {
            match input {
                _ if self.lookout.owns(id) => self.lookout.take(&input, self.serving.as_deref_mut()),
                Input::Connected => self.search.take_connected(id, at),
                _ => self.end(parts, id, Fault::Failed),
            }
            return Ok(());
        };
        link.uplink.now = at;
        link.uplink.hear(at);
        if let Input::Parcels(_, bytes) | Input::Frame(_, bytes) | Input::Unknown(bytes) = &input {
            link.credit.count(*bytes);
            if !matches!(input, Input::Frame(Frame::Reminders(_), _)) {
                link.greeting.bytes += *bytes as u64 + FRAME_OVERHEAD_BYTES;
            }
            if matches!(input, Input::Frame(Frame::Directory(_), _)) {
                link.greeting.directory_bytes += *bytes as u64;
            }
            if matches!(input, Input::Parcels(..) | Input::Frame(Frame::Download(_), _)) {
                link.uplink.scheduler.note_turn(Source::Mail);
                let was_awaiting = link.is_awaiting() || matches!(input, Input::Frame(..));
                link.credit.note_mail(*bytes, was_awaiting, &link.uplink);
            }
            let was_uploading = matches!(input, Input::Frame(Frame::Pong(_), _)) && !link.uplink.has_room();
            if link.serving && (*bytes >= LARGE_FRAME_BYTES || was_uploading) {
                self.silences = 0;
            }
        }
        match input {
            Input::Opened(key) => {
                link.peer = Some(key);
                link.uplink.open(at);
                self.search.take_answer(&mut parts.tx, id);
                let is_no_gain =
                    |serving: &Link| self.search.links().any(|link| self.homing.is_no_gain(link, serving));
                if self.serving.as_deref().is_some_and(is_no_gain) {
                    self.end(parts, id, Fault::Failed);
                }
            }
            Input::Garbage if link.peer.is_none() => self.end(parts, id, Fault::Intercepted),
            Input::Closed | Input::Garbage => {
                if link.serving {
                    self.take_gathered(parts)?;
                }
                self.end(parts, id, Fault::Failed)
            }
            Input::Frame(Frame::Welcome(welcome), _) if link.is_asking() => {
                parts.directory.take_bulletin(&mut parts.tx.records, &welcome)?;
                let (address, peer) = (link.target.address.clone(), link.peer.unwrap_or_default());
                self.take_directions(parts, id, (address, peer), &welcome);
            }
            // A relay before release 0.4.0 does not say when a directory is whole, and keeps no give-ups.
            Input::Frame(Frame::Welcome(welcome), _) if welcome.serving && !welcome.marks_ends => {
                self.dismissal = Some(Reason::RelaysOutdated);
                self.end(parts, id, Fault::Failed);
            }
            Input::Frame(Frame::Welcome(welcome), _)
                if link.way == Way::Noise
                    && !link.serving
                    && parts.directory.can_tell_of_retirement(&welcome) =>
            {
                self.search.make_detour(id)
            }
            Input::Frame(Frame::Welcome(welcome), _) => {
                parts.directory.take_bulletin(&mut parts.tx.records, &welcome)?;
                let anchor = parts.directory.anchor();
                self.take_welcome(parts, id, &welcome);
                parts.follow_time(anchor)?;
                let is_fresh = |link: &&Link| link.id == id && link.lease.is_some_and(|it| it.is_fresh());
                if let Some(link) = self.serving.as_deref().filter(is_fresh) {
                    approach::keep_pass(&mut parts.tx, link.way, &welcome)?;
                }
            }
            Input::Frame(Frame::Joined(joined), _) => {
                parts.take_own_card(&joined.card.unwrap_or_default())?;
                if !parts.directory.has_joined() {
                    self.end(parts, id, Fault::Unhelpful);
                } else {
                    // Another link's Join may have been refused a moment later.
                    self.invite_refused = false;
                }
            }
            Input::Frame(Frame::Dismissal(dismissal), _) => {
                let (reason, is_serving) = (dismissal.reason(), link.serving);
                if reason == Reason::InviteRefused && link.lease.is_some() && !parts.directory.has_joined() {
                    self.invite_refused = true;
                    parts.tx.emit(Event::JoinRefused { detail: dismissal.detail.escape_debug().collect() });
                }
                parts.take_own_card(&dismissal.card.unwrap_or_default())?;
                if is_serving && reason == Reason::Busy {
                    // Or the next custodian would have to send it again.
                    self.take_backlog(parts, true)?;
                }
                if reason == Reason::Busy && (is_serving || self.serving.is_none()) {
                    self.search.router.take_referral(PublicKey::parse(&dismissal.quicker).ok());
                }
                self.dismissal =
                    if is_serving || self.serving.is_none() { Some(reason) } else { self.dismissal };
                self.end(parts, id, if reason == Reason::Starting { Fault::NotUp } else { Fault::Failed });
            }
            Input::Frame(Frame::Recovered(pb::Recovered { key, ago_ms }), _) if link.serving => {
                let since = BootTime(at.0.saturating_sub(Duration::from_millis(ago_ms.into())));
                let named =
                    parts.directory.relays().iter().filter(|it| it.custodian && it.key.0[..] == key[..]);
                named.for_each(|custodian| self.search.take_recovery(&custodian.address, since));
            }
            Input::Parcels(..) | Input::Frame(..) if link.serving => {
                if matches!(input, Input::Parcels(..)) && link.delay() == Some(Delay::Collecting) {
                    link.take_piece(at);
                    // They are stored before the link can be left as silent.
                    self.backlog.gather(at, parts.tx.config.gather_time, link.uplink.patience() / 2);
                }
                let is_pong = matches!(input, Input::Frame(Frame::Pong(_), _));
                self.backlog.push(input);
                self.take_backlog(parts, false)?;
                // A quick one shows that a slow handshake was the relay's doing, which must not slow the next search.
                if let Some(link) = self.serving.as_ref().filter(|_| is_pong)
                    && let Some(peer) = link.peer
                {
                    parts.directory.note_handshake(peer, link.uplink.link_handshake());
                }
            }
            Input::Connected | Input::Parcels(..) | Input::Frame(..) | Input::Unknown(_) => {}
        }
        Ok(())
    }

    /// Every frame of parcels passes here as it comes, before it is queued. `None` if it is garbage.
    pub(crate) fn unpack(&mut self, id: LinkId, frame: &Frame) -> Option<Vec<Parcel>> {
        let parcels = find(&mut self.serving, &mut self.search, id)?.unpacker.parcels(frame).ok()?;
        parcels.into_iter().map(Parcel::parse).collect()
    }

    /// Takes what the serving relay has sent: `all`, or this transaction's share.
    pub(crate) fn take_backlog(&mut self, parts: &mut Parts, all: bool) -> Result<()> {
        if let Some(link) = self.serving.as_ref().filter(|link| link.is_doubted() && self.backlog.is_full()) {
            self.end(parts, link.id, Fault::Unhelpful);
        }
        if self.backlog.gathers_until().is_some_and(|until| all || until <= parts.tx.now) {
            self.backlog.stop_gathering();
        }
        while let Some(link) = self.serving.as_mut().filter(|link| !link.is_doubted())
            && let Some(input) = self.backlog.pop(all, parts.tx.config.open_threads)
        {
            let id = link.id;
            let is_of_use = match input {
                Input::Parcels(parcels, _) => parcels.into_iter().try_fold(true, |so_far, parcel| {
                    link.take_parcel(parts, parcel).map(|it| it && so_far)
                })?,
                Input::Frame(frame, _) => !link.skips_papers(parts) && link.take_frame(parts, frame)?,
                _ => true,
            };
            if !is_of_use {
                self.end(parts, id, Fault::Failed);
            }
        }
        Ok(())
    }

    /// Stores the parcels that were waiting for more.
    pub(crate) fn take_gathered(&mut self, parts: &mut Parts) -> Result<()> {
        self.take_backlog(parts, self.is_gathering())
    }

    pub(crate) fn is_gathering(&self) -> bool {
        self.backlog.gathers_until().is_some()
    }

    pub(crate) fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
            && !self.is_gathering()
            && !self.serving.as_ref().is_some_and(|link| link.is_doubted())
    }

    /// Takes the answer of a server whose key was unknown. Only what the authority vouches for is dialled.
    fn take_directions(
        &mut self,
        parts: &mut Parts,
        id: LinkId,
        (address, key): (String, PublicKey),
        welcome: &pb::Welcome,
    ) {
        if parts.directory.vouches_for(key, welcome) {
            if parts.directory.relays().iter().any(|relay| relay.key == key) {
                self.search.router.confirm(&address);
            }
            let itself = pb::Contact { address, key: key.to_bytes(), ..Default::default() };
            self.search.router.take_hints(&[&[itself], &welcome.custodians[..]].concat());
            self.search.leave(id);
        } else {
            self.search.router.take_hints(&parts.directory.open_directions(welcome));
            self.foreign.extend(welcome.lease.is_some().then_some(address));
            self.end(parts, id, Fault::Unhelpful);
        }
    }

    fn take_welcome(&mut self, parts: &mut Parts, id: LinkId, welcome: &pb::Welcome) {
        let rival =
            self.serving.as_ref().filter(|link| link.id != id).map(|link| (link.id, link.trouble(parts)));
        let rival_is_silent = self
            .serving
            .as_ref()
            .and_then(|link| link.silent_at(self.least_patience()))
            .is_some_and(|at| at <= parts.tx.now);
        let Some(link) = find(&mut self.serving, &mut self.search, id) else { return };
        let Some(peer) = link.peer else { return };
        let was_stale = link.is_stale();
        link.take_welcome(parts, welcome, peer);
        if link.lease.is_some() {
            parts.outbox.look_again();
        }
        // The Welcome that answers a Join names any relays, not custodians.
        let is_for_join = !link.has_greeted();
        let (shown, is_serving, handshake) = (link.lease, link.serving, link.uplink.link_handshake());
        if was_stale && !link.is_stale() && is_serving {
            link.collector.iter_mut().for_each(|collector| collector.ask_again());
        }
        let Some(lease) = shown.filter(|_| !is_for_join) else {
            self.search.router.take_hints(&welcome.custodians);
            if shown.is_none() {
                self.end(parts, id, Fault::Unhelpful);
            }
            return;
        };
        if !lease.is_fresh() && parts.directory.relays().iter().any(|relay| relay.custodian) {
            self.search.router.take_hints(&welcome.custodians);
        } else {
            parts.directory.take_custodians(&welcome.custodians);
        }
        if !welcome.serving {
            if lease.is_fresh() {
                self.search.router.rest_fallbacks(&mut parts.tx);
            }
            return self.end(parts, id, Fault::Failed);
        }
        self.homing.take_welcome();
        if is_serving {
            return;
        }
        parts.directory.note_handshake(peer, handshake);
        let follows_unproven = self.serving.as_deref().is_some_and(Link::is_doubted);
        if let Some((rival, trouble)) = rival {
            // A stale relay hands nothing over, though it stores what is sent.
            let is_no_better = trouble == Some(Reason::CheckpointStale)
                || matches!(trouble, Some(Reason::NotWhole | Reason::NoSecondZone))
                    && parts.outbox.edges.unaccepted().is_empty()
                || self.homing.has_dialled(id);
            if lease.stale && is_no_better && !rival_is_silent {
                return self.end(parts, id, Fault::Unhelpful);
            }
            self.silences += u32::from(rival_is_silent);
            self.end(parts, rival, Fault::Unhelpful);
        }
        self.search.router.take_referral(None);
        self.serving = self.search.finish(id);
        if let Some(link) = &mut self.serving {
            (link.serving, link.submitter.is_serving, link.follows_unproven) = (true, true, follows_unproven);
        }
        parts.outbox.edges.gain_link(welcome.salt);
        self.dismissal = None;
    }

    /// Dials, sends and gives up what is due, and returns when to be called again.
    pub(crate) fn pump(
        &mut self,
        parts: &mut Parts,
        net: &mut dyn Network,
        collect: bool,
        budget: &Budget,
    ) -> Result<Option<BootTime>> {
        self.backlog.end_turn();
        self.take_pieces(parts, net);
        let mut due =
            self.has_backlog().then(|| parts.tx.now + BACKLOG_PAUSE).or(self.backlog.gathers_until());
        let wants_welcome = self.is_synced()
            && self
                .directory_wanted
                .take()
                .is_some_and(|since| !self.has_lease_since(since) || parts.directory.lags());
        if let Some(link) = &mut self.serving {
            link.wants_welcome |= wants_welcome;
            due = earliest(due, self.homing.pump(parts, link));
            due = earliest(due, link.pump(parts, collect, budget)?);
        }
        let (wants_another, review_at) = self.review_serving(parts);
        let listening = self.serving.as_deref_mut().filter(|_| collect && !budget.is_limited());
        due = earliest(due, self.lookout.pump(parts, net, listening));
        if self.serving.is_some() && !budget.pays_for_rival(0) {
            self.search.keep_only(None);
        }
        let pays_for_rival = budget.pays_for_rival(self.search.links().count());
        let is_stuck = self.serving.is_some() && wants_another && !pays_for_rival;
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(parts.tx.now));
        self.follow_spending(parts, budget)?;
        due = earliest(due, earliest(review_at, self.gives_up_at().filter(|at| *at > parts.tx.now)));
        let dial_at = match self.serving.as_deref() {
            Some(_) if !pays_for_rival => None,
            Some(serving) if !wants_another => self.homing.dial(parts, net, &mut self.search, serving),
            serving => self.search.pump(parts, net, serving),
        };
        due = earliest(due, dial_at);
        // Relays that were all asked for mail would all send it. So a rival asks once it has been answered.
        let mut is_asked = self.search.links().any(|link| link.collector.is_some());
        for link in self.search.links_mut() {
            let may_ask = link.collector.is_some() || link.peer.is_some() || !is_asked;
            due = earliest(due, link.pump(parts, collect && may_ask, budget)?);
            is_asked |= link.collector.is_some();
        }
        Ok(due)
    }

    /// When a call ends that is stuck with its relay, unless that is heard.
    fn gives_up_at(&self) -> Option<BootTime> {
        Some(self.stuck_since?.max(self.serving.as_ref()?.uplink.heard_at) + PATIENCE_MAX)
    }

    /// A budget that some custodians have used up in vain pays for no other, so the next must begin elsewhere.
    fn follow_spending(&mut self, parts: &mut Parts, budget: &Budget) -> Result<()> {
        let link = self.serving.as_deref().filter(|link| link.synced);
        // On a slow link, a short silence is no fault of the relay's.
        let is_slow =
            |link: &Link| link.silent_at(self.least_patience()).is_some_and(|at| at <= parts.tx.now);
        let stuck =
            link.filter(|link| self.gives_up_at().is_some_and(|at| at <= parts.tx.now || !is_slow(link)));
        let is_in_vain = |key: &PublicKey| match link.filter(|link| link.has_spent()) {
            _ if stuck.is_some() => stuck.and_then(|link| link.peer) == Some(*key),
            Some(link) if link.submitter.trouble().is_some() => link.peer == Some(*key),
            Some(link) => budget.has_had_detour && link.peer != Some(*key),
            None => false,
        };
        let custodians = parts.directory.relays().iter().filter(|it| it.custodian).map(|it| it.key);
        let in_vain = Vec::from_iter(custodians.filter(is_in_vain));
        let is_done = stuck.is_none()
            && parts.outbox.edges.unaccepted().is_empty()
            && link.is_some_and(|link| {
                (link.collector.is_none() || link.has_verdict())
                    && link.has_outcomes(&parts.tx, &parts.outbox)
            });
        self.search.router.put_last(&mut parts.tx, &in_vain, is_done)
    }

    /// Takes note of bytes that have come since each link's last whole frame.
    fn take_pieces(&mut self, parts: &mut Parts, net: &dyn Network) {
        let mut answered = None;
        for link in self.serving.as_deref_mut().into_iter().chain(self.search.links_mut()) {
            if let Some(at) = net.heard_at(link.id).filter(|at| *at > link.uplink.heard_at) {
                link.take_piece(at);
                answered = Some(link.id);
            }
        }
        answered.into_iter().for_each(|id| self.search.take_answer(&mut parts.tx, id));
    }

    /// Returns whether to look for another custodian, and when that may change.
    fn review_serving(&mut self, parts: &mut Parts) -> (bool, Option<BootTime>) {
        let (now, at_least) = (parts.tx.now, self.least_patience());
        let Some(link) = &self.serving else { return (true, None) };
        let dead_at = link.dead_at(at_least);
        let is_distrusted = link.peer.is_some_and(|key| parts.directory.is_revoked_relay(key))
            || link.lease.is_some_and(|lease| parts.directory.is_retired_signer(lease.signer))
            || link.skips_papers(parts);
        if dead_at.is_some_and(|at| at <= now) || is_distrusted {
            self.silences += 1;
            self.end(parts, link.id, Fault::Failed);
            return (true, None);
        }
        let overdue_at =
            link.proof_due_at().or(earliest(link.silent_at(at_least), link.stalled_at(at_least)));
        let is_overdue = overdue_at.is_some_and(|at| at <= now);
        let wants_another = is_overdue || link.is_worth_leaving(parts);
        if !wants_another && !link.is_awaiting() && link.uplink.has_room() {
            self.search.router.forgive();
            self.silences = 0;
        }
        (wants_another, if is_overdue { dead_at } else { overdue_at })
    }

    /// If every link falls silent before it has carried anything, the device may be judging them too soon.
    fn least_patience(&self) -> Duration {
        let asked = self.serving.as_ref().map_or(Duration::ZERO, |link| link.patience_asked());
        asked.max(PATIENCE_MIN * (1 << self.silences.min(SILENCES_MAX)))
    }

    fn end(&mut self, parts: &mut Parts, id: LinkId, fault: Fault) {
        if let Some(link) = self.serving.take_if(|link| link.id == id) {
            self.backlog = Backlog::default();
            parts.outbox.lose_link();
            self.search.router.penalize(&mut parts.tx, &link.target.address, fault);
            self.search.ended.push(id);
        }
        self.search.end(&mut parts.tx, id, fault);
    }

    /// Hands the frames to the network, once the store has what they depend on.
    pub(crate) fn transmit(&mut self, net: &mut dyn Network, budget: &mut Budget) {
        self.search.ended.drain(..).for_each(|id| net.reset(id));
        for link in self.serving.as_deref_mut().into_iter().chain(self.search.links_mut()) {
            let early_frames = std::mem::take(&mut link.uplink.early_frames);
            for (index, frame) in std::mem::take(&mut link.uplink.frames).into_iter().enumerate() {
                budget.count(frame.len());
                link.greeting.bytes += frame.len() as u64 + FRAME_OVERHEAD_BYTES;
                if index < early_frames { net.send_early(link.id, &frame) } else { net.send(link.id, &frame) }
            }
        }
    }

    /// Whether the budget has achieved all that it can. Hanging up sooner would waste what it has paid for.
    pub(crate) fn has_spent(&self, budget: &Budget, now: BootTime) -> bool {
        let Some(link) = &self.serving else { return budget.is_spent() };
        // What comes before the end of the greeting is kept as it comes, unless the relay is doubted.
        let is_greeting = !link.synced && link.proof_due_at().is_none_or(|at| at <= now);
        link.has_spent()
            || self.gives_up_at().is_some_and(|at| at <= now)
            || budget.is_spent() && is_greeting && !link.submitter.awaits_answer()
    }

    /// About bundles that have expired.
    pub(crate) fn awaits_answers(&self, parts: &Parts) -> bool {
        self.serving.as_ref().is_some_and(|link| link.awaits_answers(&parts.tx, &parts.outbox))
    }

    /// Whether all that the relay has sent was too much for the disk.
    pub(crate) fn lacks_room(&self) -> bool {
        self.serving.as_ref().is_some_and(|link| link.lacks_room())
    }

    /// Ends every link, and forgets every penalty. What was handed to the network may still leave.
    pub(crate) fn hang_up(&mut self, parts: &mut Parts, net: &mut dyn Network) {
        parts.outbox.lose_link();
        let mut links = std::mem::take(self);
        links.serving.iter().for_each(|link| net.close(link.id));
        links.lookout.end(net);
        links.search.keep_only(None);
        links.search.ended.into_iter().for_each(|id| net.reset(id));
    }

    pub(crate) fn ask_again(&mut self) {
        let links = self.serving.as_deref_mut().into_iter().chain(self.search.links_mut());
        links.for_each(Link::ask_again);
    }

    pub(crate) fn flush(&mut self) {
        self.serving.iter_mut().for_each(|link| link.flush());
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.serving.as_ref().is_none_or(|link| link.is_flushed())
    }

    pub(crate) fn relay(&self) -> Option<&str> {
        self.serving.as_ref().map(|link| &link.target.address[..])
    }

    pub(crate) fn addresses(&self) -> impl Iterator<Item = (LinkId, &str)> {
        self.serving.iter().map(|link| (link.id, &link.target.address[..])).chain(self.search.addresses())
    }

    pub(crate) fn is_synced(&self) -> bool {
        self.serving.as_ref().is_some_and(|link| link.synced) && self.backlog.is_empty()
    }

    pub(crate) fn ask_for_directory(&mut self, since: BootTime) {
        self.directory_wanted = self.directory_wanted.max(Some(since));
    }

    /// Whether the serving relay has shown one in answer to a greeting from this moment on.
    pub(crate) fn has_lease_since(&self, since: BootTime) -> bool {
        let lease = self.serving.as_ref().and_then(|link| link.lease);
        lease.is_some_and(|lease| !lease.is_doubted && lease.asked_at >= since)
    }

    /// What the serving link has cost, once it has greeted.
    pub(crate) fn greeting(&self) -> Option<Greeting> {
        self.serving.as_ref().filter(|_| self.is_synced()).map(|link| link.greeting)
    }

    /// Whether it is still too early to call the custodians unreachable.
    pub(crate) fn is_searching(&self) -> bool {
        self.serving.is_none() && !self.search.is_exhausted
    }

    pub(crate) fn delay(&self) -> Option<Delay> {
        match &self.serving {
            Some(link) => link.delay(),
            None => Some(self.dismissal.map_or(Delay::Unreachable, Delay::Relay)),
        }
    }

    /// Whether relays have sent all that they will, though some may have found no room.
    pub(crate) fn has_heard_all(&self) -> bool {
        self.serving.as_ref().is_some_and(|link| link.has_heard_all())
    }

    /// The incoming edges on which mail waits, by the last verdict.
    pub(crate) fn held_edges(&self) -> Vec<GrantId> {
        self.serving.iter().flat_map(|link| &link.collector).flat_map(|it| it.held_edges()).collect()
    }

    pub(crate) fn edges_held_by_senders(&self) -> impl Iterator<Item = GrantId> {
        self.serving.iter().flat_map(|link| &link.collector).flat_map(|it| it.edges_held_by_senders())
    }

    /// What keeps the outbox from being as empty as it can be at present.
    pub(crate) fn outbox_delay(&self, parts: &Parts) -> Option<Delay> {
        let Some(link) = &self.serving else { return self.delay() };
        let is_done = self.is_synced()
            && link.has_submitted(&parts.outbox)
            && link.files.has_sent(&parts.outbox)
            && !link.awaits_word_to_send(&parts.outbox)
            && link.has_outcomes(&parts.tx, &parts.outbox);
        (!is_done).then(|| link.trouble(parts).map_or(Delay::Collecting, Delay::Relay))
    }

    pub(crate) fn is_fetching(&self, Parts { inbox, .. }: &Parts) -> bool {
        inbox.files.is_busy()
            || self.serving.as_ref().is_some_and(|link| {
                let fetcher = &link.files.fetcher;
                fetcher.wants_pieces(inbox)
                    || fetcher.slips.holds_receipts(inbox)
                    || link.collector.as_ref().is_some_and(|it| it.is_behind())
            })
    }

    pub(crate) fn refusal(&self) -> Option<Reason> {
        self.serving.as_ref()?.submitter.trouble()
    }

    pub(crate) fn wait_on(&self, grant: GrantId) -> Wait {
        self.serving
            .as_ref()
            .map_or(Wait::Connection, |link| link.submitter.refusal(grant).map_or(Wait::Relay, Wait::Retry))
    }
}

/// Of the links that have greeted. It leaves the rest of [`Links`] free to be used.
fn find<'a>(serving: &'a mut Option<Box<Link>>, search: &'a mut Search, id: LinkId) -> Option<&'a mut Link> {
    serving.as_deref_mut().into_iter().chain(search.links_mut()).find(|link| link.id == id)
}
