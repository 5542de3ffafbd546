//! The dials that look for a custodian.
//!
//! A TCP connect costs three small packets, so connects race. A hello can fill a slow link for seconds, so
//! hellos go one at a time: the next only when all before it are late. The first to be answered ends the race.
//!
//! Being late never ends a dial. A phone that has gone from Wi-Fi to 2.4 kbit/s cannot tell its new link from
//! a frozen relay, so it tries others beside the first, ever more slowly, and gives the first a full minute.
//!
//! On the slowest links even connects are dear: both kernels repeat an unanswered one every second, and six of
//! them fill 2.4 kbit/s for good. So after a slow connect they go one at a time as well, until one is quick.
//! A browser's connect is a whole handshake, so there the pace drops as soon as three are unanswered.

use std::time::Duration;

use postern_wire::limits::HANDSHAKE_TIME_MAX;
use postern_wire::{BootTime, LinkId, Network};

use super::approach::{Approaches, Way};
use super::link::Link;
use super::route::{Choice, Fault, Router, Target};
use crate::parts::Parts;
use crate::timing::earliest;
use crate::transaction::Transaction;
use crate::uplink::PATIENCE_MAX;

/// What a dial gets on top of its usual time, before it has rivals.
const HEAD_START: Duration = Duration::from_millis(50);
/// The same for a custodian that a busy one has named. It is in another zone, and may never have been dialled.
const REFERRAL_HEAD_START: Duration = Duration::from_millis(250);
/// No link takes longer for a connect, unless it has lost a packet.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
const FALLBACK_GAP: Duration = Duration::from_millis(500);
/// Just under the time after which TCP repeats a connect.
const SLOW_CONNECT: Duration = Duration::from_millis(900);
const SLOW_CONNECT_GAP: Duration = Duration::from_secs(5);
/// One for each custodian.
const DEAR_CONNECTS_RACED: usize = 3;
/// A browser's connect sends about 2.8 KB, which takes 2.4 kbit/s almost this long.
const DEAR_CONNECT_GAP: Duration = Duration::from_secs(10);
/// How long a link with a slow connect may be silent, in such connects. A full packet each way takes five.
const SLOW_SILENCE_CONNECTS: u32 = 8;
/// The same as the head start, with one hello late already, and with more. By then the link is the likelier cause.
const HELLO_GAPS: [Duration; 3] = [HEAD_START, Duration::from_secs(1), Duration::from_secs(4)];
/// After this much silence a dial no longer stands for its address. TCP retries ever more rarely, so a
/// new dial is the first to find a path that has come back.
const LAPSE_AFTER: Duration = Duration::from_secs(5);
/// The oldest stay, since on a slow link they have come furthest.
const LAPSED_MAX: usize = 3;
/// Beside the lapsed ones. Custodians are dialled even beyond it.
const DIALS_MAX: usize = 6;
/// Custodians that have failed this often may be gone, so their retries do not hold up asking the way.
const MAY_BE_GONE_STRIKES: u32 = 2;

struct Dial {
    id: LinkId,
    target: Target,
    way: Way,
    dialled_at: BootTime,
    stage: Stage,
    has_lapsed: bool,
}

enum Stage {
    Connecting,
    Connected(BootTime),
    Greeted(Box<Link>),
}

impl Dial {
    fn link(&self) -> Option<&Link> {
        if let Stage::Greeted(link) = &self.stage { Some(link) } else { None }
    }

    fn link_mut(&mut self) -> Option<&mut Link> {
        if let Stage::Greeted(link) = &mut self.stage { Some(link) } else { None }
    }

    fn is_answered(&self) -> bool {
        self.link().is_some_and(|link| link.uplink.is_answered())
    }

    /// Only a custodian's start is worth watching for.
    fn penalize(&self, router: &mut Router, tx: &mut Transaction, fault: Fault) {
        let is_in_vain = matches!(fault, Fault::NotUp) && !self.target.is_custodian;
        router.penalize(tx, &self.target.address, if is_in_vain { Fault::Failed } else { fault });
    }

    fn is_unanswered_call(&self) -> bool {
        self.way == Way::Noise && self.link().is_some_and(|link| link.peer.is_none())
    }

    fn is_under_way(&self) -> bool {
        self.is_answered() && !self.has_lapsed
    }

    /// How long the connect took, if the dial waits for its turn to greet.
    fn connect(&self) -> Option<Duration> {
        if let Stage::Connected(at) = self.stage { Some(at - self.dialled_at) } else { None }
    }

    /// Bytes are progress, but one who is not a relay must not keep the device for ever with them.
    fn ends_at(&self) -> BootTime {
        self.dialled_at + HANDSHAKE_TIME_MAX * if self.is_answered() { 2 } else { 1 }
    }

    /// A connect says ever less about its path, so one that has waited long for its turn is made anew.
    fn lapses_at(&self) -> Option<BootTime> {
        match &self.stage {
            _ if self.has_lapsed => None,
            Stage::Connecting => Some(self.dialled_at + LAPSE_AFTER),
            Stage::Connected(at) => Some(*at + LAPSE_AFTER),
            Stage::Greeted(link) => Some(link.uplink.heard_at + slow_silence(link).unwrap_or(LAPSE_AFTER)),
        }
    }
}

/// For a link whose connect was slow: the silence that is no surprise.
fn slow_silence(link: &Link) -> Option<Duration> {
    let connect = link.uplink.connect;
    (connect >= SLOW_CONNECT).then(|| (SLOW_SILENCE_CONNECTS * connect).min(HANDSHAKE_TIME_MAX / 2))
}

#[derive(Default)]
pub(super) struct Search {
    /// The oldest first.
    dials: Vec<Dial>,
    /// Whether the last connect, answer or refusal to come took that long.
    is_slow: Option<bool>,
    dialled_at: Option<BootTime>,
    was_fallback: bool,
    pub router: Router,
    approaches: Approaches,
    /// Links that the network has yet to be told to reset.
    pub ended: Vec<LinkId>,
    /// Every address has been tried since a link last served.
    pub is_exhausted: bool,
}

impl Search {
    /// The dials that have greeted.
    pub(super) fn links_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.dials.iter_mut().filter_map(Dial::link_mut)
    }

    pub(super) fn links(&self) -> impl Iterator<Item = &Link> {
        self.dials.iter().filter_map(Dial::link)
    }

    pub(super) fn addresses(&self) -> impl Iterator<Item = (LinkId, &str)> {
        self.dials.iter().map(|dial| (dial.id, &dial.target.address[..]))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.dials.is_empty()
    }

    pub(super) fn take_connected(&mut self, id: LinkId, at: BootTime) {
        if let Some(dial) = self.dials.iter_mut().find(|dial| dial.id == id) {
            (dial.stage, dial.has_lapsed) = (Stage::Connected(at), false);
            self.is_slow = Some(at - dial.dialled_at >= SLOW_CONNECT);
        }
    }

    /// That relay has answered. On a slow link, the others' handshakes would only crowd it out.
    pub(super) fn take_answer(&mut self, tx: &mut Transaction, id: LinkId) {
        let Some(winner) = self.dials.iter_mut().find(|dial| dial.id == id) else { return };
        winner.has_lapsed = false;
        self.is_slow = winner.link().map(|link| link.uplink.connect >= SLOW_CONNECT);
        let dialled_at = winner.dialled_at;
        for loser in self.dials.extract_if(.., |dial| !dial.is_answered()) {
            let was_late = loser.link().is_some() || matches!(loser.stage, Stage::Connecting);
            if was_late && loser.dialled_at < dialled_at && !loser.has_lapsed {
                loser.penalize(&mut self.router, tx, loser.link().map_or(Fault::NotUp, |_| Fault::Failed));
            }
            self.ended.push(loser.id);
        }
    }

    /// Gives up the link that is to serve, and ends all others.
    pub(super) fn finish(&mut self, id: LinkId) -> Option<Box<Link>> {
        self.is_exhausted = false;
        self.keep_only(Some(id));
        if let Stage::Greeted(link) = self.dials.pop()?.stage { Some(link) } else { None }
    }

    pub(super) fn keep_only(&mut self, id: Option<LinkId>) {
        self.ended.extend(self.dials.extract_if(.., |dial| Some(dial.id) != id).map(|dial| dial.id));
    }

    /// Ends a Noise link, to dial its relay again with TLS.
    pub(super) fn make_detour(&mut self, id: LinkId) {
        for dial in self.dials.iter().filter(|dial| dial.id == id) {
            self.approaches.note_unanswered(&dial.target.address);
        }
        self.leave(id);
    }

    /// A custodian is back since then. TCP would repeat an earlier connect to it only after seconds.
    pub(super) fn take_recovery(&mut self, address: &str, at: BootTime) {
        self.router.pardon(address, at);
        let is_outdated = |dial: &mut Dial| {
            dial.target.address == address
                && matches!(dial.stage, Stage::Connecting)
                && dial.dialled_at + SLOW_CONNECT < at
        };
        self.ended.extend(self.dials.extract_if(.., is_outdated).map(|dial| dial.id));
    }

    /// Ends a dial that has done its job.
    pub(super) fn leave(&mut self, id: LinkId) {
        self.ended.extend(self.dials.extract_if(.., |dial| dial.id == id).map(|dial| dial.id));
    }

    pub(super) fn end(&mut self, tx: &mut Transaction, id: LinkId, fault: Fault) {
        for dial in self.dials.extract_if(.., |dial| dial.id == id) {
            self.approaches.note_tried(&dial.target.address, dial.way);
            // A quick refusal shows a quick link as well, even if the connect had to wait for the relay.
            if tx.now - dial.link().map_or(dial.dialled_at, |link| link.uplink.spoke_at) < SLOW_CONNECT {
                self.is_slow = Some(false);
            }
            if dial.is_unanswered_call() && matches!(fault, Fault::Intercepted) {
                self.approaches.note_unanswered(&dial.target.address);
            } else {
                let was_refused =
                    dial.way != Way::Noise && dial.link().is_some_and(|link| link.peer.is_none());
                // A call may be refused for an old pass, so only TLS says anything of the key.
                if dial.way != Way::Noise || dial.target.is_successor {
                    self.router.note_failure(&dial.target, was_refused);
                }
                let is_refused = matches!(fault, Fault::Failed) && !dial.is_answered();
                dial.penalize(&mut self.router, tx, if is_refused { Fault::NotUp } else { fault });
            }
            self.ended.push(id);
        }
    }

    /// Dials and greets as is due, and returns when to be called again. Beside a link that is `serving`,
    /// only custodians are tried.
    pub(super) fn pump(
        &mut self,
        parts: &mut Parts,
        net: &mut dyn Network,
        serving: Option<&Link>,
    ) -> Option<BootTime> {
        self.review(&mut parts.tx);
        let now = parts.tx.now;
        // A rival that was slow to connect shows no better way than the link that is silent.
        let excused_until = self.excused_until(now, serving);
        if self.next_hello_at(parts, serving).is_none() {
            self.greet_next(parts, net, excused_until.map_or(Duration::MAX, |_| SLOW_CONNECT));
        }
        let mut due = self.next_hello_at(parts, serving);
        // Once hellos are seconds apart, each should have the best address to go to.
        let is_stuck =
            self.dials.iter().any(|it| it.has_lapsed) && !self.dials.iter().any(Dial::is_under_way);
        if due.is_none() || is_stuck {
            due = earliest(due, self.widen(parts, net, serving));
        }
        let times = self.dials.iter().flat_map(|dial| [dial.lapses_at(), Some(dial.ends_at())]);
        times.chain([due, excused_until]).flatten().min()
    }

    fn excused_until(&self, now: BootTime, serving: Option<&Link>) -> Option<BootTime> {
        // A relay that is heard, and of no use, is no fault of the link's.
        let silent = serving.filter(|link| now - link.uplink.heard_at >= link.uplink.patience());
        let until = self.links().chain(silent).filter_map(|it| Some(it.uplink.heard_at + slow_silence(it)?));
        until.max().filter(|at| *at > now)
    }

    fn review(&mut self, tx: &mut Transaction) {
        let now = tx.now;
        for dial in self.dials.iter_mut().filter(|dial| dial.lapses_at().is_some_and(|at| at <= now)) {
            dial.has_lapsed = true;
            if dial.connect().is_some() {
                continue;
            }
            if dial.is_unanswered_call() {
                self.approaches.note_unanswered(&dial.target.address);
            }
            self.is_exhausted |= self.router.strikes(&dial.target.address) > 0;
            self.router.penalize(tx, &dial.target.address, Fault::Failed);
        }
        let mut lapsed = 0;
        let is_over = |dial: &mut Dial| {
            lapsed += usize::from(dial.has_lapsed);
            dial.ends_at() <= now || dial.has_lapsed && (lapsed > LAPSED_MAX || dial.connect().is_some())
        };
        self.ended.extend(self.dials.extract_if(.., is_over).map(|dial| dial.id));
    }

    /// When the last hello will be late, unless all are.
    fn next_hello_at(&self, parts: &Parts, serving: Option<&Link>) -> Option<BootTime> {
        // The silence of a link that served may mean overload, to which a quick race would add.
        let late = self.links().chain(serving.filter(|link| link.may_be_overloaded(parts)));
        let others = late.count().saturating_sub(1).min(HELLO_GAPS.len() - 1);
        let late_at = |link: &Link| {
            let wait = if link.uplink.is_answered() {
                link.uplink.patience()
            } else {
                // A slow connect shows a slow link. A quick one shows nothing, as a proxy may have answered it.
                let usual = parts.directory.usual_handshake(link.target.key).max(2 * link.uplink.lull());
                HELLO_GAPS[others] + 2 * usual
            };
            link.uplink.heard_at + wait.min(PATIENCE_MAX)
        };
        self.links().map(late_at).max().filter(|at| *at > parts.tx.now)
    }

    /// Of those that have connected `within` that time: the one that has failed least, and then the quickest.
    pub(super) fn greet_next(&mut self, parts: &Parts, net: &mut dyn Network, within: Duration) {
        let ready = self.dials.iter_mut().filter_map(|dial| match dial.stage {
            Stage::Connected(at) if at - dial.dialled_at < within => Some((at, dial)),
            _ => None,
        });
        let best = ready.min_by_key(|(at, dial)| (self.router.strikes(&dial.target.address), *at));
        let Some((connected_at, dial)) = best else { return };
        let mut link =
            Link::new(dial.id, dial.target.clone(), dial.way, parts.tx.now, connected_at - dial.dialled_at);
        link.join(parts);
        self.approaches.note_tried(&dial.target.address, dial.way);
        net.release(dial.id);
        dial.stage = Stage::Greeted(Box::new(link));
    }

    /// Connects to the device's home, then to all other custodians at once, and then to one fallback after another.
    fn widen(
        &mut self,
        parts: &mut Parts,
        net: &mut dyn Network,
        serving: Option<&Link>,
    ) -> Option<BootTime> {
        let (now, home) =
            (parts.tx.now, parts.directory.relays().iter().find(|it| parts.directory.is_home(it)));
        let was_slow = home.and_then(|relay| relay.handshake).is_some_and(|took| took >= CONNECT_TIME_MAX);
        loop {
            let unanswered = self.dials.iter().filter(|dial| matches!(dial.stage, Stage::Connecting)).count();
            let is_crowded = parts.tx.config.connects_are_dear && unanswered >= DEAR_CONNECTS_RACED;
            let is_slow = is_crowded || self.is_slow.unwrap_or(was_slow);
            let standing = || self.dials.iter().filter(|dial| !dial.has_lapsed);
            let is_out = |address: &str| {
                let mut targets = standing().map(|dial| &dial.target).chain(serving.map(|link| &link.target));
                targets.any(|target| target.address == address)
            };
            let choice = match serving {
                Some(_) => Choice::Custodians,
                None if is_slow && self.was_fallback => Choice::CustodiansTurn,
                None if is_slow => Choice::InTurn,
                None => Choice::CustodiansFirst,
            };
            let (next, free_at) = self.router.pick(&parts.tx, &parts.directory, choice, is_out);
            let Some(next) = next.filter(|next| next.is_custodian || standing().count() < DIALS_MAX) else {
                self.is_exhausted |= self.dials.is_empty();
                return free_at;
            };
            let connecting = standing().filter(|dial| matches!(dial.stage, Stage::Connecting));
            let held_until =
                connecting.filter_map(|dial| Some(dial.dialled_at + self.lead(parts, dial, &next)?));
            let gap = if is_crowded { DEAR_CONNECT_GAP } else { SLOW_CONNECT_GAP };
            let paced_until =
                self.dialled_at.filter(|_| is_slow && !self.dials.is_empty()).map(|at| at + gap);
            match held_until.chain(paced_until).max().filter(|at| *at > now) {
                None => _ = self.dial(&mut parts.tx, net, next),
                until => return earliest(until, free_at),
            }
        }
    }

    /// A relay that has given a mailbox up refuses its device's call, and may keep it waiting among strangers for seconds.
    fn may_have_moved(&self) -> bool {
        self.links().any(|link| link.way == Way::Detour && link.uplink.connect < SLOW_CONNECT)
    }

    /// How long a connect has before `next` is dialled beside it.
    fn lead(&self, parts: &Parts, dial: &Dial, next: &Target) -> Option<Duration> {
        let strikes = self.router.strikes(&dial.target.address);
        let usual = parts.directory.usual_handshake(dial.target.key).min(CONNECT_TIME_MAX);
        let head_start =
            if self.router.is_referred_to(dial.target.key) { REFERRAL_HEAD_START } else { HEAD_START };
        match (dial.target.is_custodian, next.is_custodian) {
            (_, true) => (dial.target.is_home && strikes == 0).then_some(head_start + usual),
            (true, false) if strikes >= MAY_BE_GONE_STRIKES => None,
            (true, false) if !self.may_have_moved() => Some(CONNECT_TIME_MAX),
            (_, false) => Some(FALLBACK_GAP + usual),
        }
    }

    pub(super) fn dial(&mut self, tx: &mut Transaction, net: &mut dyn Network, target: Target) -> LinkId {
        let doubts_detour = self.links().any(|link| link.way == Way::Tls && !link.uplink.is_answered())
            && self.dials.iter().all(|dial| dial.way != Way::Noise);
        let (id, way) = self.approaches.dial(tx, net, &target, doubts_detour);
        net.hold(id);
        tracing::trace!(link = id.0, target.address, "dialling");
        (self.dialled_at, self.was_fallback) = (Some(tx.now), !target.is_custodian);
        self.dials.push(Dial {
            id,
            target,
            way,
            dialled_at: tx.now,
            stage: Stage::Connecting,
            has_lapsed: false,
        });
        id
    }
}
