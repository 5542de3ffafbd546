//! Uploads files on one link, oldest first, with what bundles leave of its window. A piece goes once for all the
//! recipients that are at it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_wire::limits::{CHUNK_BYTES, ENVELOPES_A_FRAME_MAX};
use postern_wire::pb::from_device::Kind;
use postern_wire::pb::{self, Reason};
use postern_wire::{AttachedFile, BootTime, BundleId, Header, Place, chunk_count};

use super::course::stop;
use super::{SentFiles, abandon, change};
use crate::outbox::Sender;
use crate::outbox::bundles::envelop_on;
use crate::outbox::rota::Rota;
use crate::outbox::submit::closes_edge;
use crate::records::{self, FileCopy, FileCopyId, Piece, SentFile};
use crate::scheduler::{Demand, Scheduler, Source};
use crate::timing::backoff;
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Error, FileState, Result};

/// With one more frame, and the tickets of bundles, this is within what a relay takes.
const TICKETS_MAX: usize = 1_024;
/// Bounds what a failover has to send again.
const UNANSWERED_BYTES_MAX: u64 = 16 << 20;
const PIECES_AHEAD_MAX: u32 = 64;
/// Noting progress costs syncs, during which nothing is sent. Without the note, the next link only has to ask.
const NOTING_INTERVAL: Duration = Duration::from_millis(250);
/// Sets these apart from the tickets of bundles.
const FILE_TICKET: u64 = 1 << 63;
/// An envelope in a frame, with its answer.
const COPY_BYTES: u64 = 340;
const ANSWER_BYTES: u64 = 40;
const RETRY_MIN: Duration = Duration::from_millis(200);
const RETRY_MAX: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Uploader {
    cursors: BTreeMap<FileCopyId, Cursor>,
    tickets: BTreeMap<u64, Ticket>,
    ticket_count: u32,
    load: Option<Load>,
    note_at: BootTime,
    /// Only a budget goes by it. Without one, every copy is tried on each link.
    rota: Rota<FileCopyId>,
    has_budget: bool,
    /// Whether the relay has shown a fresh lease lately.
    is_final: bool,
    /// The copies that [wait](Self::line_up) for an earlier file.
    in_line: BTreeSet<FileCopyId>,
}

/// One copy's progress on this link.
struct Cursor {
    /// Every piece before this one is accepted, stored or submitted.
    next: u32,
    /// From where the relay needs that piece. `None` if it has to be asked.
    chunk: Option<u32>,
    is_asking: bool,
    /// Those that wait for an earlier one, or for a fresh lease, to count as accepted.
    stored: BTreeSet<u32>,
    refusal: Option<Reason>,
    is_refused_everywhere: bool,
    strikes: u32,
    retry_at: BootTime,
}

/// What a copy means for the later files on its edge.
#[derive(PartialEq)]
enum Progress {
    Moving,
    Refused,
    /// Its refusal may concern its mission alone.
    Barred,
}

struct Ticket {
    copy: FileCopyId,
    seq: u32,
    /// What was uploaded for it. `None` if it only asks how much of the piece the relay has.
    bytes: Option<u64>,
}

/// The piece that is being uploaded.
struct Load {
    copies: Vec<FileCopyId>,
    seq: u32,
    piece: Piece,
    chunk: Option<u32>,
}

impl Uploader {
    pub(crate) fn begin_turn(&mut self, s: &mut Sender, has_budget: bool, survey: Option<u64>) -> Result<()> {
        self.has_budget = has_budget;
        self.rota.load(s.tx, &records::file_turns(), |id| {
            s.files.open.get(id).is_some_and(FileCopy::is_uploading)
        })?;
        survey.into_iter().for_each(|digest| self.rota.note_survey(digest));
        Ok(())
    }

    pub(crate) fn end_turn(&mut self, tx: &mut Transaction, is_done: bool) -> Result<()> {
        self.rota.end_turn(tx, &records::file_turns(), is_done)
    }

    /// Such a copy gets only what all else leaves of a budget, and a call can be done without it.
    fn is_known_closed(&self, id: FileCopyId) -> bool {
        self.has_budget && self.rota.was_closed_just_now(id)
    }

    /// Returns when a refused copy is to be tried again.
    pub(crate) fn pump(&mut self, s: &mut Sender, uplink: &mut Uplink) -> Result<Option<BootTime>> {
        self.follow_copies(s)?;
        self.line_up(s.files);
        let is_idle = uplink.scheduler.is_idle();
        while uplink.has_room_for_files()
            && let Some(mut load) = self.load.take().map_or_else(
                || self.next_load(s, uplink.scheduler.share(Source::Files), is_idle),
                |it| Ok(Some(it)),
            )?
        {
            let chunk = load.chunk.filter(|it| *it < chunk_count(load.piece.body.len() as u32));
            let copies =
                (uplink.scheduler.share(Source::Files) / COPY_BYTES).clamp(1, load.copies.len() as u64);
            let cost = match (load.piece.body.len(), chunk) {
                (inline @ ..=CHUNK_BYTES, _) => inline as u64 + copies * COPY_BYTES,
                (_, Some(_)) => CHUNK_BYTES as u64 + COPY_BYTES,
                (_, None) => copies * COPY_BYTES,
            };
            if !uplink.scheduler.admits(Source::Files, cost) {
                self.load = Some(load).filter(|it| !self.is_known_closed(it.copies[0]));
                break;
            }
            load.chunk.iter().for_each(|_| uplink.scheduler.note_turn(Source::Files));
            match chunk.filter(|_| load.piece.body.len() > CHUNK_BYTES) {
                Some(index) => load.upload(s, uplink, index),
                None => self.submit(s, uplink, &mut load, copies as usize),
            }
            self.load = Some(load).filter(|it| !it.copies.is_empty());
        }
        Ok(self.cursors.values().map(|it| it.retry_at).filter(|at| *at > s.tx.now).min())
    }

    fn follow_copies(&mut self, s: &mut Sender) -> Result<()> {
        let mut too_large = self.cursors.iter().filter(|(_, it)| it.refusal == Some(Reason::PayloadTooLarge));
        too_large.try_for_each(|(id, _)| stop(s, *id, FileState::OverLimit))?;
        self.cursors.retain(|id, _| s.files.open.get(id).is_some_and(FileCopy::is_uploading));
        for copy in s.files.open.uploading() {
            let done = copy.done(self.is_final);
            match self.cursors.get_mut(&copy.id) {
                // Another process is ahead.
                Some(cursor) if cursor.next <= done => (cursor.next, cursor.chunk) = (done + 1, None),
                Some(_) => {}
                None => {
                    let has_left = s.tx.records.get(&copy.id.file_key())?.has_left;
                    self.cursors.insert(copy.id, Cursor::at(done + 1, (!has_left).then_some(0)));
                }
            }
        }
        if let Some(Load { copies, seq, .. }) = &mut self.load {
            copies.retain(|id| self.cursors.get(id).is_some_and(|it| it.next == *seq));
        }
        self.load.take_if(|it| it.copies.is_empty());
        Ok(())
    }

    /// An edge's files of several pieces go one by one. Otherwise two could each get half of its share, and a recipient
    /// that signs only for whole files would free neither. A refusal tells of that too late, with more on its way.
    fn line_up(&mut self, files: &SentFiles) {
        self.in_line.clear();
        let is_long = |it: &FileCopy| it.is_uploading() && it.pieces > 1 && it.stored() < it.pieces;
        // By edge: the earlier copies that are not behind another, with their missions.
        let mut ahead = BTreeMap::<_, Vec<_>>::new();
        let mut waiting_file = None;
        for (copy, passage) in
            files.open.uploading().filter(|it| is_long(it)).filter_map(|it| Some((it, it.passage?)))
        {
            let ahead = ahead.entry(passage.grant).or_default();
            match ahead.iter().find(|(mission, it)| *mission == passage.mission || *it != Progress::Barred) {
                None => ahead.push((passage.mission, self.progress_of(copy.id))),
                // Its other recipients wait too, or its pieces would go several times.
                Some((_, Progress::Moving)) => {
                    let file = Some((copy.id.number, copy.id.file));
                    if std::mem::replace(&mut waiting_file, file) != file {
                        self.in_line.extend(
                            files.open.of_same_file(copy.id).filter(|it| is_long(it)).map(|it| it.id),
                        );
                    }
                }
                Some(_) => _ = self.in_line.insert(copy.id),
            }
        }
    }

    fn progress_of(&self, id: FileCopyId) -> Progress {
        match self.cursors.get(&id).and_then(|it| it.refusal) {
            Some(reason) if closes_edge(reason) && reason != Reason::QuotaExceeded => Progress::Barred,
            Some(_) => Progress::Refused,
            // A budget may not get to ask why.
            None if self.has_budget && self.rota.is_turned_away(id) => Progress::Barred,
            None => Progress::Moving,
        }
    }

    /// The earliest piece of the oldest file that can go on. Those who are behind thus catch up with the others.
    fn next_load(&mut self, s: &mut Sender, share: u64, is_idle: bool) -> Result<Option<Load>> {
        let unanswered_bytes: u64 = self.tickets.values().filter_map(|it| it.bytes).sum();
        if self.tickets.len() >= TICKETS_MAX || unanswered_bytes >= UNANSWERED_BYTES_MAX {
            return Ok(None);
        }
        let ready = |copy: &FileCopy| {
            let (cursor, last) =
                (self.cursors.get(&copy.id)?, copy.pieces.min(copy.done(self.is_final) + PIECES_AHEAD_MAX));
            (copy.is_uploading() && cursor.next <= last && cursor.retry_at <= s.tx.now)
                .then_some((copy.id, cursor))
                .filter(|_| !self.in_line.contains(&copy.id) && (is_idle || !self.is_known_closed(copy.id)))
        };
        // Those that relays have refused go last, and take turns.
        let rank = |id: FileCopyId| if self.has_budget { self.rota.rank(id) } else { 0 };
        let ids = || s.files.open.uploading().filter_map(ready).map(|(id, _)| id);
        let first = if self.has_budget { ids().min_by_key(|id| rank(*id)) } else { ids().next() };
        let Some(first) = first else { return Ok(None) };
        let mut group = Vec::from_iter(s.files.open.of_same_file(first).filter_map(ready));
        group.retain(|(id, _)| (rank(*id) > 0) == (rank(first) > 0));
        group.sort_by_key(|(id, _)| rank(*id));
        // Questions for all of them would use up every budget, so one goes ahead.
        if share < 4 * COPY_BYTES * group.len() as u64 {
            let is_unasked = |it: &Cursor| it.chunk.is_none() && !it.is_asking;
            match group.iter().all(|(_, it)| is_unasked(it)) {
                true => group.truncate(1),
                false => group.retain(|(_, it)| !is_unasked(it)),
            }
        }
        let (seq, chunk) =
            group.iter().map(|(_, it)| (it.next, it.chunk)).min().expect("the first is among them");
        group.retain(|(_, it)| it.next == seq && it.chunk.is_some() == chunk.is_some() && !it.is_asking);
        let copies = Vec::from_iter(group.into_iter().map(|(id, _)| id).take(ENVELOPES_A_FRAME_MAX));
        if copies.is_empty() {
            return Ok(None);
        }
        match read_piece(s, first, seq) {
            Ok(piece) => Ok(Some(Load { copies, seq, piece, chunk })),
            Err(Error::Damaged(cause)) => {
                tracing::warn!(cause, "a queued file cannot be read, and is given up");
                copies.into_iter().try_for_each(|id| stop(s, id, FileState::Damaged))?;
                self.next_load(s, share, is_idle)
            }
            Err(error) => Err(error),
        }
    }

    /// For the first `count` of the load's copies.
    fn submit(&mut self, s: &mut Sender, uplink: &mut Uplink, load: &mut Load, count: usize) {
        let (seq, piece, chunk, mut envelopes) = (load.seq, &load.piece, load.chunk, Vec::new());
        let is_inline = piece.body.len() <= CHUNK_BYTES;
        for id in load.copies.drain(..count) {
            let (copy, cursor) =
                (&s.files.open[&id], self.cursors.get_mut(&id).expect("a load's copies have one"));
            let passage = copy.passage.expect("it is uploading");
            let header = Header {
                sender_epoch: s.directory.key_epoch(),
                recipient_epoch: s.directory.peer(s.directory.edge(passage.grant).recipient).key_epoch,
                grant: passage.grant.other_lane(),
                place: Place::of_piece(copy.file, seq),
                expires_at: passage.expires_at,
                horizon: if seq > 1 { passage.expires_at } else { Default::default() },
                body_bytes: piece.body.len() as u32,
                body_hash: piece.hash,
                queued_after: passage.queued_after,
                mission: passage.mission,
                file: Some(AttachedFile {
                    id: copy.file,
                    bundle: id.copy.bundle,
                    run: passage.run,
                    seq: passage.seq,
                }),
                ..Header::default()
            };
            let Some(envelope) = envelop_on(s.tx, s.directory, passage.grant, header, Some(piece.key)) else {
                cursor.pause(s, Reason::DirectoryBehind);
                continue;
            };
            cursor.is_asking = chunk.is_none() && !is_inline;
            if !cursor.is_asking {
                cursor.move_past(seq, Some(0));
            }
            // TCP can bring one answer to both copies of a process that was rolled back, so a ticket names its piece.
            self.ticket_count += 1;
            let name = (header.place.run as u32 ^ seq) ^ id.copy.index << 16;
            let ticket = FILE_TICKET | u64::from(self.ticket_count) << 32 | u64::from(name);
            let bytes = if envelopes.is_empty() { piece.body.len() as u64 } else { 0 };
            self.tickets
                .insert(ticket, Ticket { copy: id, seq, bytes: (!cursor.is_asking).then_some(bytes) });
            envelopes.push(pb::Ticketed { ticket, envelope: envelope.bytes().clone() });
        }
        let body = if is_inline { piece.body.clone() } else { Default::default() };
        uplink.scheduler.expect(envelopes.len() as u64 * ANSWER_BYTES);
        let is_budgeted = uplink.has_budget();
        uplink.send(Kind::Submit(pb::Submit {
            envelopes,
            body,
            repeat: true,
            is_budgeted,
            ..Default::default()
        }));
    }

    /// The order of these pieces will not come from here, so they are not accepted. Another copy of this device may have
    /// sent it all.
    pub(crate) fn take_blocks(&mut self, s: &mut Sender, tickets: &[u64]) -> Result<()> {
        for Ticket { copy, .. } in tickets.iter().filter_map(|it| self.tickets.get(it)) {
            if s.files.open.get(copy).is_some_and(FileCopy::is_uploading) {
                abandon(s, *copy)?;
            }
        }
        Ok(())
    }

    pub(crate) fn take_answers(&mut self, s: &mut Sender, scheduler: &mut Scheduler, answers: &pb::Answers) {
        let stored = answers.stored.iter().map(|ticket| (*ticket, None));
        for (ticket, refusal) in stored.chain(answers.refused.iter().map(|it| (it.ticket, Some(it)))) {
            let Some(Ticket { copy, seq, bytes }) = self.tickets.remove(&ticket) else { continue };
            let Some(cursor) = self.cursors.get_mut(&copy) else { continue };
            cursor.is_asking &= bytes.is_some();
            match refusal.is_some_and(|it| closes_edge(it.reason())) {
                true if self.has_budget => self.rota.turn_away(copy, true),
                true => {}
                false => self.rota.let_in(copy),
            }
            match refusal {
                None => {
                    scheduler.note_turn(Source::Files);
                    cursor.stored.insert(seq);
                    cursor.move_past(seq, None);
                }
                Some(_) if seq > cursor.next => {}
                Some(it) if it.reason() == Reason::BodyMissing && bytes.is_none() => {
                    (cursor.next, cursor.chunk, cursor.refusal) = (seq, Some(it.next_chunk), None)
                }
                Some(it) => {
                    (cursor.next, cursor.is_refused_everywhere) = (seq, it.is_everywhere);
                    cursor.pause(s, it.reason());
                    if it.reason() == Reason::NotMember {
                        s.files.open.set_left_behind(copy, true);
                    }
                }
            }
        }
    }

    /// The relay's word `is_final` if it has shown a fresh lease.
    pub(crate) fn accept_stored(&mut self, s: &mut Sender, is_final: bool) -> Result<()> {
        if !std::mem::replace(&mut self.is_final, is_final) && is_final {
            // What was skipped on another link's word is asked about now.
            self.cursors.retain(|id, cursor| {
                let has_all = |it: &FileCopy| {
                    (it.accepted + 1..=it.unconfirmed).all(|seq| cursor.stored.contains(&seq))
                };
                s.files.open.get(id).is_some_and(has_all)
            });
        }
        let is_time = self.note_at <= s.tx.now;
        for (id, cursor) in self.cursors.iter_mut().filter(|(_, it)| !it.stored.is_empty()) {
            let Some(copy) = s.files.open.get(id) else { continue };
            let done = copy.done(is_final);
            let more = (done + 1..).take_while(|seq| cursor.stored.contains(seq)).count() as u32;
            if more == 0 || !is_time && more < (copy.pieces - done).min(PIECES_AHEAD_MAX / 2) {
                continue;
            }
            self.note_at = s.tx.now + NOTING_INTERVAL;
            (cursor.refusal, cursor.strikes) = (None, 0);
            if is_final {
                cursor.stored = cursor.stored.split_off(&(done + more + 1));
                change(s, *id, |copy| copy.accepted = done + more)?;
            } else {
                change(s, *id, |copy| copy.unconfirmed = done + more)?;
            }
        }
        Ok(())
    }

    pub(crate) fn awaits_lease(&self, files: &SentFiles) -> bool {
        !self.is_final && files.open.uploading().any(|it| it.unconfirmed > it.accepted)
    }

    /// Forgets what is unanswered, so that the relay is asked about it.
    pub(crate) fn start_over(&mut self) {
        *self = Self { ticket_count: self.ticket_count, ..Self::default() };
    }

    pub(crate) fn awaits_answer(&self) -> bool {
        !self.tickets.is_empty()
    }

    pub(crate) fn demand(&self, now: BootTime, files: &SentFiles) -> Demand {
        let is_due = |copy: &FileCopy| {
            let is_due = |it: &Cursor| it.retry_at <= now && it.next <= copy.pieces;
            !self.is_known_closed(copy.id)
                && !self.in_line.contains(&copy.id)
                && self.cursors.get(&copy.id).is_none_or(is_due)
        };
        Demand {
            has_work: files.open.uploading().any(is_due),
            awaited_bytes: self.tickets.len() as u64 * ANSWER_BYTES,
        }
    }

    /// A reason to try another custodian.
    pub(crate) fn trouble(&self) -> Option<Reason> {
        self.cursors
            .iter()
            .filter(|(id, it)| !it.is_refused_everywhere && !self.in_line.contains(id))
            .filter_map(|(_, it)| it.refusal)
            .find(|reason| reason.concerns_relay())
    }

    /// Whether all is accepted that any custodian would accept at present.
    pub(crate) fn is_done(&self, files: &SentFiles) -> bool {
        let is_closed = |copy: &FileCopy| match self.cursors.get(&copy.id).and_then(|it| it.refusal) {
            Some(reason) => closes_edge(reason),
            None => self.is_known_closed(copy.id) && !self.awaits_answer(),
        };
        files.open.uploading().filter(|it| !self.in_line.contains(&it.id)).all(is_closed)
    }
}

impl Cursor {
    fn at(next: u32, chunk: Option<u32>) -> Self {
        let (stored, refusal, retry_at) = Default::default();
        Self {
            next,
            chunk,
            is_asking: false,
            stored,
            refusal,
            is_refused_everywhere: false,
            strikes: 0,
            retry_at,
        }
    }

    fn move_past(&mut self, seq: u32, chunk: Option<u32>) {
        if self.next == seq {
            self.next = (seq + 1..).find(|it| !self.stored.contains(it)).expect("few are stored");
            self.chunk = chunk;
        }
    }

    fn pause(&mut self, s: &mut Sender, reason: Reason) {
        self.retry_at = s.tx.now + backoff(&mut s.tx.entropy, RETRY_MIN, RETRY_MAX, self.strikes);
        (self.chunk, self.refusal, self.strikes) = (None, Some(reason), self.strikes + 1);
    }
}

impl Load {
    fn upload(&mut self, s: &Sender, uplink: &mut Uplink, index: u32) {
        let grants = self.copies.iter().filter_map(|id| s.files.open[id].passage).map(|it| it.grant);
        let by_partition =
            BTreeMap::from_iter(grants.map(|it| (s.directory.edge(it).recipient_partition, it)));
        let (body, start) = (&self.piece.body, index as usize * CHUNK_BYTES);
        uplink.send(Kind::Upload(pb::Upload {
            is_hurried: false,
            bundle: BundleId(self.piece.hash.first_half()).to_bytes(),
            index,
            data: body.slice(start..body.len().min(start + CHUNK_BYTES)),
            grants: by_partition.into_values().map(|grant| grant.other_lane().to_bytes()).collect(),
        }));
        self.chunk = Some(index + 1);
    }
}

fn read_piece(s: &mut Sender, id: FileCopyId, seq: u32) -> Result<Piece> {
    let file = s.tx.records.get(&id.file_key())?;
    let staging = file.staging.ok_or_else(|| Error::damaged("its pieces are erased"))?;
    if !file.has_left {
        s.tx.records.put(&id.file_key(), &SentFile { has_left: true, ..file })?;
    }
    s.tx.records.get(&records::sealed_pieces().number(staging).number(seq))
}
