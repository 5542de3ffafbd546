//! The conversation with one relay.

use std::time::Duration;

use postern_wire::pb::from_device::Kind;
use postern_wire::pb::to_device::Kind as Frame;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, LinkId, Message, PublicKey};

use super::credit::Credit;
use super::line::{Line, PATIENCE_MAX, PATIENCE_MIN};
use super::route::Target;
use super::{backoff, earliest};
use crate::book::Book;
use crate::inbox::{Collector, Intake, Parcel};
use crate::outbox::{Submitter, Watcher};
use crate::welcome::Standing;
use crate::{Delay, Result};

/// A relay that answers pings and nothing else for this long, on top of the link's own delays, is left.
const STALL_MIN: Duration = Duration::from_millis(500);
/// How often a lasting link asks for the time again.
const REFRESH_INTERVAL: Duration = Duration::from_secs(600);
const REFRESH_SOON_MIN: Duration = Duration::from_millis(1_200);
const REFRESH_SOON_MAX: Duration = Duration::from_secs(30);

pub(super) struct Link {
    pub id: LinkId,
    pub target: Target,
    pub dialled_at: BootTime,
    pub peer: Option<PublicKey>,
    pub line: Line,
    pub credit: Credit,
    /// Set once the relay has shown its lease.
    pub standing: Option<Standing>,
    /// Set once it has also said that it is a custodian.
    pub serving: bool,
    pub synced: bool,
    pub submitter: Submitter,
    watcher: Watcher,
    pub collector: Option<Collector>,
    intake: Intake,
    greeted_at: Option<BootTime>,
    refresh_at: Option<BootTime>,
    refreshes: u32,
    pub wants_welcome: bool,
    /// When something last came that the device was waiting for, or it began to wait.
    awaiting_since: Option<BootTime>,
    /// The count of sent bytes whose arrival is to be confirmed.
    flush_through: u64,
    receipts_through: u64,
}

impl Link {
    pub(super) fn new(id: LinkId, target: Target, now: BootTime) -> Self {
        Self {
            id,
            target,
            dialled_at: now,
            peer: None,
            line: Line::new(now),
            credit: Credit::default(),
            standing: None,
            serving: false,
            synced: false,
            submitter: Submitter::default(),
            watcher: Watcher::default(),
            collector: None,
            intake: Intake::default(),
            greeted_at: None,
            refresh_at: None,
            refreshes: 0,
            wants_welcome: false,
            awaiting_since: None,
            flush_through: 0,
            receipts_through: 0,
        }
    }

    pub(super) fn join(&mut self, book: &Book) {
        let enrolment = pb::Signed::decode(book.identity.enrolment.clone()).ok();
        self.line.send(Kind::Join(pb::Join { enrolment }));
    }

    /// Any Welcome but the first is taken to be as quick as the handshake.
    pub(super) fn round_trip_of_welcome(&self, now: BootTime) -> Duration {
        if self.standing.is_none() {
            now - (self.dialled_at + self.line.handshake)
        } else {
            self.line.handshake
        }
    }

    pub(super) fn has_greeted(&self) -> bool {
        self.greeted_at.is_some()
    }

    /// Sends all that is due, without waiting for the Welcome. Returns when to be called again.
    pub(super) fn pump(
        &mut self,
        book: &mut Book,
        collect: bool,
        budget_bytes: u64,
    ) -> Result<Option<BootTime>> {
        let now = book.now;
        self.line.now = now;
        self.line.set_budget(budget_bytes);
        if book.cache.card.is_none() {
            return Ok(None);
        }
        let mut due = self.greet(book);
        if collect {
            if self.intake.resume(book, &mut self.line)? {
                self.collector.iter_mut().for_each(Collector::ask_again);
            }
            due = earliest(due, self.intake.due(now));
            let budget_bytes = if self.intake.is_paused() { 0 } else { budget_bytes };
            let remembered = || book.handshake_with(self.target.key).unwrap_or_default();
            let handshake = if self.peer.is_some() { self.line.link_handshake() } else { remembered() };
            if let Some(limit) = self.credit.renew(now, handshake, budget_bytes) {
                self.line.send(Kind::Credit(limit));
            }
            let (collector, before) = (self.collector.get_or_insert_default(), self.line.sent_bytes());
            due = earliest(due, collector.pump(book, &mut self.line)?);
            if self.serving && self.line.sent_bytes() > before {
                self.receipts_through = self.line.sent_bytes();
            }
        }
        if self.serving || book.handshake_with(self.target.key).is_some() {
            due = earliest(due, self.watcher.pump(book, &mut self.line, self.serving));
            due = earliest(due, self.submitter.pump(book, &mut self.line)?);
        }
        if !self.serving {
            return Ok(due);
        }
        let awaits = self.submitter.awaits_answer()
            || !self.synced
            || self.collector.is_some() && self.delay() == Some(Delay::Collecting);
        self.awaiting_since = awaits.then(|| self.awaiting_since.unwrap_or(now));
        if self.line.silent_since().is_none() {
            let ping_at = match self.awaiting_since {
                _ if !self.is_flushed() => now,
                // Ever more rarely, so that pings do not add to an overload.
                Some(since) => {
                    let pause = PATIENCE_MIN / 2 + 2 * self.line.handshake + (self.line.heard_at - since) / 2;
                    since.max(self.line.heard_at) + pause.min(book.config.idle_ping)
                }
                None => self.line.heard_at + book.config.idle_ping,
            };
            if ping_at <= now { self.line.ping() } else { due = earliest(due, Some(ping_at)) }
        }
        Ok(due)
    }

    /// A repeated Hello brings a new lease, the time and the directory.
    fn greet(&mut self, book: &mut Book) -> Option<BootTime> {
        let doubts_verdict =
            self.is_stale() && self.collector.as_ref().is_some_and(|collector| collector.delay().is_none());
        if !self.serving || !(book.unplaced.needs_checkpoint() || doubts_verdict) {
            (self.refresh_at, self.refreshes) = (None, 0);
        } else if self.refresh_at.is_none() {
            if !self.is_stale() && !book.directory_lags() {
                self.refreshes = 0;
            }
            let wait = backoff(&mut book.entropy, REFRESH_SOON_MIN, REFRESH_SOON_MAX, self.refreshes);
            self.refresh_at =
                Some(if doubts_verdict && self.refreshes == 0 { book.now } else { book.now + wait });
        }
        let due = earliest(self.refresh_at, self.greeted_at.map(|at| at + REFRESH_INTERVAL));
        if !std::mem::take(&mut self.wants_welcome) && due.is_some_and(|due| due > book.now) {
            return due;
        }
        self.line.send(Kind::Hello(pb::Hello {
            card: book.cache.card.as_ref().map(|(signed, _)| signed.clone()),
            directory: book.cache.known.directory,
            signer: book.keys.complete_through(),
            bulletin: book.cache.bulletin.number,
            receipt_serial: book.cache.counters.receipts,
        }));
        if self.greeted_at.is_none() {
            // The directory may take several frames, and this pong comes after the last.
            self.line.ping();
        }
        (self.greeted_at, self.refresh_at, self.refreshes) = (Some(book.now), None, self.refreshes + 1);
        None
    }

    pub(super) fn take_parcel(&mut self, book: &mut Book, parcel: Parcel) -> Result<()> {
        self.progress(book.now);
        match &mut self.collector {
            Some(collector) if self.intake.admits(book, &parcel.envelope)? => {
                collector.take_parcel(book, parcel)
            }
            _ => Ok(()),
        }
    }

    /// Takes a frame from a custodian. Returns false if it shows that the link is of no use.
    pub(super) fn take_frame(&mut self, book: &mut Book, frame: Frame) -> Result<bool> {
        if !matches!(frame, Frame::Pong(_) | Frame::Receipts(_) | Frame::Resubmit(_)) {
            self.progress(book.now);
        }
        match (frame, &mut self.collector) {
            (Frame::Directory(directory), _) => {
                if !directory.grants.is_empty() {
                    self.submitter.retry_now();
                }
                return book.take_directory(&directory);
            }
            (Frame::Answers(answers), _) => {
                self.submitter.take_answers(book, &answers)?;
                self.watcher.retry_early(book)?;
            }
            (Frame::Receipts(receipts), _) => self.watcher.take_receipts(book, &receipts.receipts)?,
            (Frame::Resubmit(_), _) => {
                self.submitter.start_over();
                self.watcher.start_over(book.now);
            }
            (Frame::Reminders(reminders), collector) => {
                let (receipts, was_ahead) = book.take_reminders(&reminders.receipts)?;
                collector.iter_mut().for_each(|collector| collector.note_reminders(&receipts));
                if was_ahead {
                    self.line.send(Kind::Forgot(pb::Forgot {}));
                }
            }
            (Frame::Download(download), Some(collector)) => {
                self.intake.take_download(&download);
                collector.take_download(book, download)?
            }
            (Frame::Verdict(verdict), Some(collector)) => {
                self.intake.take_verdict(&verdict);
                collector.take_verdict(book, verdict)?
            }
            (Frame::Pong(pong), _) => {
                let arrived = self.line.take_pong(pong.token);
                self.synced = true;
                // An upload that advances is progress. A resubmission that goes round in circles is not.
                if arrived >= postern_wire::limits::CHUNK_BYTES as u64 {
                    self.progress(book.now);
                }
            }
            _ => {}
        }
        Ok(true)
    }

    fn progress(&mut self, now: BootTime) {
        self.awaiting_since = self.awaiting_since.map(|_| now);
    }

    pub(super) fn is_stale(&self) -> bool {
        self.standing.is_some_and(|standing| standing.stale)
    }

    /// `None` when caught up. A verdict counts only from a relay whose lease was fresh.
    pub(super) fn delay(&self) -> Option<Delay> {
        let delay = self.collector.as_ref().map_or(Some(Delay::Collecting), Collector::delay);
        if self.intake.is_paused() || self.intake.is_short() && delay.is_none() {
            return Some(Delay::DiskFull);
        }
        delay.or(self.is_stale().then_some(Delay::Relay(Reason::CheckpointStale)))
    }

    /// What the relay has said that another custodian might not.
    pub(super) fn trouble(&self, book: &Book) -> Option<Reason> {
        let lacks_checkpoint = self.is_stale() && book.unplaced.needs_checkpoint();
        match self.delay() {
            Some(Delay::Relay(reason))
                if reason.concerns_relay() || matches!(reason, Reason::BodyMissing | Reason::Unspecified) =>
            {
                Some(reason)
            }
            _ if lacks_checkpoint => Some(Reason::CheckpointStale),
            _ if book.unplaced.needs_checkpoint() && book.directory_lags() && self.refreshes >= 2 => {
                Some(Reason::DirectoryBehind)
            }
            _ => self.submitter.trouble(),
        }
    }

    /// When the link counts as silent, if nothing comes before.
    pub(super) fn silent_at(&self, at_least: Duration) -> Option<BootTime> {
        Some(self.line.silent_since()? + self.patience(at_least))
    }

    /// When the relay counts as stalled, if nothing but pongs comes before.
    pub(super) fn stalled_at(&self, at_least: Duration) -> Option<BootTime> {
        Some(self.awaiting_since? + STALL_MIN + 2 * self.patience(at_least))
    }

    pub(super) fn patience(&self, at_least: Duration) -> Duration {
        self.line.patience(self.collector.is_some()).max(at_least).min(PATIENCE_MAX)
    }

    pub(super) fn is_awaiting(&self) -> bool {
        self.awaiting_since.is_some()
    }

    pub(super) fn flush(&mut self) {
        self.flush_through = self.receipts_through;
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.line.arrived_bytes() >= self.flush_through
    }
}
