//! The files that a device has asked for: which piece the stream is to read next, and why a file does not come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_gate::{Stamp, Verdict};
use postern_store::SyncPoint;
use postern_wire::limits::FETCHED_FILES_MAX;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, BundleId, DeviceId, GrantId, LinkId, MissionTag, Place, Time, WireError, pb};

use super::Delivering;
use super::order::Rank;
use super::seconding::{PATIENCE, QUESTIONS_MAX};
use super::session::Stage;
use crate::custody::{Custody, Edge, Entry, Queue, run_key};
use crate::fence::Sockets;
use crate::view::View;
use crate::work::counted;

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// A device may be done with a file a review sooner than the relay is.
const WANTED_MAX: usize = 4 * FETCHED_FILES_MAX;

#[derive(Default)]
pub(super) struct WantedFiles {
    /// By lane, and in the order in which they were asked for. That number is the time in their pieces' ranks.
    all: BTreeMap<(GrantId, Time), Want>,
    count: u64,
    unanswered: Option<u32>,
    review_at: BootTime,
    has_unknown_lane: bool,
    /// No parcel need draw it again, so the device is told.
    has_dropped_receipt: bool,
    /// For that reason too, the answer to the next request waits until receipts are on two zones' disks.
    has_new_receipts: bool,
    /// The numbers of the questions about them that no co-custodian has answered.
    unseconded: BTreeSet<u64>,
    unsynced: Option<SyncWait>,
}

#[derive(Clone, Copy)]
struct SyncWait {
    point: SyncPoint,
    last_question: u64,
    until: BootTime,
}

struct Want {
    file: BundleId,
    /// The first piece that is not written whole.
    next: Place,
    pieces: u64,
    mission: Option<MissionTag>,
    /// Whether the device was last told that it is held, and that it is stranded.
    told: (bool, bool),
    /// When that piece arrived, while the gate holds it back. The lane's other files go on meanwhile.
    held_piece: Option<Time>,
}

impl WantedFiles {
    pub(super) fn lanes(&self) -> impl Iterator<Item = GrantId> {
        counted(self.all.keys()).map(|(lane, _)| *lane)
    }

    fn on(&self, lane: GrantId, from: Time) -> impl Iterator<Item = Rank> {
        let wants = counted(self.all.range((lane, from)..=(lane, Time(u64::MAX))));
        let free = wants.filter(|(_, want)| want.held_piece.is_none());
        free.map(|((_, time), want)| Rank { time: *time, place: want.next })
    }

    /// Of the file's first piece that is not written, unless that is held.
    pub(super) fn rank(&self, lane: GrantId, run: u64) -> Option<Rank> {
        self.on(lane, Time(0)).find(|rank| rank.place.run == run)
    }

    pub(super) fn hold(&mut self, lane: GrantId, rank: Rank, received_at: Time) {
        self.all.entry((lane, rank.time)).and_modify(|want| want.held_piece = Some(received_at));
        self.review_at = BootTime::default();
    }

    /// A file stops at a piece that is not here, and the next file goes on meanwhile.
    pub(super) fn first_from(&self, lane: GrantId, queue: &Queue, from: Rank) -> Option<(Rank, Entry)> {
        self.on(lane, from.time)
            .map(|rank| rank.max(from))
            .find_map(|rank| Some((rank, queue.get(&rank.place)?)))
    }

    pub(super) fn note_written(&mut self, lane: GrantId, rank: Rank) {
        if let Some(want) = self.all.get_mut(&(lane, rank.time)) {
            want.next = rank.next().place;
            if want.next.seq > want.pieces {
                self.forget(lane, rank);
            }
        }
    }

    pub(super) fn note_receipts(&mut self, has_dropped_any: bool, question: Option<u64>) {
        self.has_new_receipts = true;
        self.has_dropped_receipt |= has_dropped_any;
        self.unseconded.extend(question);
        if self.unseconded.len() > QUESTIONS_MAX {
            self.give_up_sync();
        }
    }

    pub(super) fn note_seconded(&mut self, question: u64) {
        self.unseconded.remove(&question);
    }

    fn give_up_sync(&mut self) {
        (self.has_dropped_receipt, self.unsynced) = (true, None);
        self.unseconded.clear();
    }

    fn awaits_sync(&mut self, now: BootTime, durable: SyncPoint) -> bool {
        let is_seconded = |through| self.unseconded.first().is_none_or(|first| *first > through);
        self.unsynced.take_if(|it| it.point <= durable && is_seconded(it.last_question));
        if self.unsynced.is_some_and(|it| it.until <= now) {
            self.give_up_sync();
        }
        self.unsynced.is_some()
    }

    pub(super) fn forget(&mut self, lane: GrantId, rank: Rank) {
        self.all.remove(&(lane, rank.time));
    }

    pub(super) fn is_idle(&self) -> bool {
        self.unanswered.is_none() && self.all.is_empty() && !self.has_dropped_receipt
    }

    pub(super) fn is_review_due(&self, now: BootTime) -> bool {
        !self.is_idle() && self.review_at <= now || self.unsynced.is_some()
    }

    /// Forgets the files that have ended. Returns what has changed, and where the stream has to look again.
    fn review(&mut self, view: View, custody: &Custody) -> (Vec<pb::FileNews>, Vec<(GrantId, Rank)>) {
        self.review_at = view.now + REVIEW_INTERVAL;
        let (mut changes, mut passed_by) = (Vec::new(), Vec::new());
        self.all.retain(|&(lane, time), want| {
            let Some(edge) = custody.directory().edge(lane) else { return false };
            let news = want.news(view, custody, edge);
            want.next.seq = want.next.seq.max(news.signed_through + 1);
            let has_ended =
                news.cancelled || news.not_member || news.is_withheld || want.next.seq > want.pieces;
            let state = (news.is_held, news.is_stranded);
            let has_changed = std::mem::replace(&mut want.told, state) != state;
            // A receipt may have freed the piece at which the stream was.
            let has_moved = news.signed_through > 0;
            if want.held_piece.take_if(|_| has_moved || !news.is_held).is_some() || has_moved {
                passed_by.extend((!has_ended).then_some((lane, Rank { time, place: want.next })));
            }
            changes.extend((has_ended || has_changed || news.signed_through > 0).then_some(news));
            !has_ended
        });
        crate::work::count(self.all.len());
        (changes, passed_by)
    }
}

impl Want {
    /// It needs no piece, since the sender may have stopped before the next.
    fn news(&self, view: View, custody: &Custody, edge: &Edge) -> pb::FileNews {
        let (notes, recipient, lane) = (custody.notes(), edge.terms.recipient, edge.id());
        let check = |received_at| {
            let stamp =
                Stamp { expires_at: Time(u64::MAX), received_at, mission: self.mission, untagged_at: None };
            view.gate.check(view.now, &edge.terms, stamp)
        };
        // A release frees only what had arrived by then. Of a piece that is here, the stream will tell when that was.
        let has = |seq| edge.queue.as_ref().is_some_and(|it| it.get(&Place { seq, ..self.next }).is_some());
        let is_here = has(self.next.seq);
        let (mut is_held, mut has_left, mut is_withheld) = (false, false, false);
        match check(self.held_piece.unwrap_or(Time(u64::MAX))) {
            Verdict::Release(_) => {}
            Verdict::Notice(_) => has_left = true,
            Verdict::Refuse(_) => (is_held, is_withheld) = (true, true),
            Verdict::Wait(reason) if reason.concerns_relay() => {}
            Verdict::Wait(_) if is_here && self.held_piece.is_none() => {
                is_held = matches!(check(Time(0)), Verdict::Wait(_))
            }
            Verdict::Wait(_) => is_held = true,
        }
        let receipt = edge.queue.as_ref().and_then(|queue| queue.receipts.get(run_key(&self.next)));
        let cancelled = notes.is_cancellation(recipient, lane, self.file);
        pb::FileNews {
            lane: lane.to_bytes(),
            file: self.file.to_bytes(),
            cancelled,
            fault: notes.file_fault(recipient, lane, self.file),
            not_member: has_left || !cancelled && notes.is_cancelled(recipient, lane, self.file),
            is_held,
            is_withheld,
            is_stranded: is_held
                && view.gate.revocations.is_device_revoked(edge.terms.sender)
                && !(is_here && has(self.pieces)),
            signed_through: receipt.map(|it| it.seq).filter(|seq| *seq >= self.next.seq).unwrap_or(0),
        }
    }
}

impl Delivering<'_> {
    pub(super) fn fetch(
        &mut self,
        link: LinkId,
        device: DeviceId,
        fetch: pb::Fetch,
    ) -> Result<(), WireError> {
        let Some(stream) = self.sessions.wake(link).and_then(|it| it.stream.as_mut()) else { return Ok(()) };
        if fetch.afresh {
            let lanes = Vec::from_iter(stream.files.lanes());
            stream.files.all.clear();
            // The device drops the chunks that are on their way.
            stream.partials.clear();
            lanes.into_iter().for_each(|lane| stream.start(lane));
        }
        if stream.files.all.len() + fetch.files.len() > WANTED_MAX {
            return Err(WireError::Malformed("list of files"));
        }
        (stream.files.unanswered, stream.files.review_at) = (Some(fetch.request), self.view.now);
        if std::mem::take(&mut stream.files.has_new_receipts) {
            let until = stream.files.unsynced.map_or(self.view.now + PATIENCE, |it| it.until);
            let last_question = stream.files.unseconded.last().copied().unwrap_or(0);
            stream.files.unsynced = Some(SyncWait { point: self.custody.sync_point(), last_question, until });
        }
        for asked in counted(fetch.files.into_iter()) {
            let (lane, file) = (GrantId::parse(&asked.lane)?, BundleId::parse(&asked.file)?);
            self.custody.mail_mut().open_lane(lane);
            let directory = self.custody.directory();
            if !directory.is_for_files(lane) || directory[lane].terms.recipient != device {
                stream.files.has_unknown_lane = true;
                continue;
            }
            let (next, mission) = (Place::of_piece(file, asked.from), MissionTag::parse(&asked.mission).ok());
            stream.files.count += 1;
            let want = Want {
                file,
                next,
                pieces: asked.pieces.into(),
                mission,
                told: (false, false),
                held_piece: None,
            };
            stream.files.all.insert((lane, Time(stream.files.count)), want);
            stream.include_file(lane, Rank { time: Time(stream.files.count), place: next });
        }
        Ok(())
    }

    pub(super) fn tell_of_files(&mut self, net: &mut Sockets, link: LinkId) -> Option<()> {
        let session = self.sessions.all.get_mut(&link)?;
        let (Stage::Served { device, .. }, Some(stream)) = (session.stage, &mut session.stream) else {
            return None;
        };
        let is_due = stream.files.is_review_due(self.view.now);
        (is_due || stream.files.unanswered.is_some()).then(|| self.view.gate.open(self.view.now).ok())??;
        let (news, passed_by) =
            if is_due { stream.files.review(self.view, self.custody) } else { Default::default() };
        for (lane, rank) in passed_by {
            stream.include_file(lane, rank);
            stream.is_cut_short = true;
        }
        let has_written = stream.files.unanswered.is_some() && stream.has_written_files();
        let awaits_sync = stream.files.awaits_sync(self.view.now, self.custody.store().durable());
        let request = stream.files.unanswered.take_if(|_| has_written && !awaits_sync).unwrap_or(0);
        let ask_again = request != 0 && std::mem::take(&mut stream.files.has_unknown_lane);
        let may_sign = (is_due || request != 0) && !self.view.gate.revocations.is_device_suspended(device);
        // An answer without it would tell the device that its receipts are kept.
        let sign_again = stream.files.has_dropped_receipt && (may_sign || request != 0);
        stream.files.has_dropped_receipt &= !may_sign;
        (request != 0 || sign_again || !news.is_empty()).then(|| {
            self.fence.tell(
                net,
                link,
                ToDevice::Fetched(pb::Fetched { request, news, ask_again, sign_again }),
            )
        })
    }
}
