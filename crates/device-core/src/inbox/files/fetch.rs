//! Fetches files on one link: asks for them, opens their pieces, and signs for what is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_wire::limits::{CHUNK_PLAIN_BYTES, FETCHED_FILES_MAX, PIECE_BYTES};
use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, BundleId, GrantId, Header, chunk_count, pb};

use super::ReceivedFiles;
use super::slips::SlipClerk;
use super::turns::{Turns, has_place};
use crate::directory::Directory;
use crate::inbox::download::Progress;
use crate::inbox::open::Opened;
use crate::inbox::{Inbox, Parcel};
use crate::records::{self, FetchRound, ReceivedFile};
use crate::timing::{backoff, earliest, is_in_a_row};
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Event, FileState, IncomingFile, Result};

/// What files leave of the disk, for bundles.
const SPARE_BYTES: u64 = 8 << 20;
const LOOK_AGAIN: Duration = Duration::from_secs(2);
/// A link that has gone on from an earlier one's files, and lasts, then asks for those too.
const ROUND_TIME_MAX: Duration = Duration::from_secs(30);
const SIGN_AGAIN_MAX: Duration = Duration::from_secs(300);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// On a byte budget, so much credit goes with each file that is asked for, and with each receipt that is repeated.
const CREDIT_BYTES_EACH: u64 = 2 << 10;
/// With less credit than this for each wanted file, asking for them all takes much of the budget.
const AMPLE_CREDIT_BYTES_EACH: u64 = 512;
const RECEIPTS_IN_FRAME_MAX: usize = 1_024;

#[derive(Default)]
pub(crate) struct Fetcher {
    request: u32,
    /// Only then does the relay remember what is wanted, and tell of the receipts that it drops.
    is_collecting: bool,
    /// By the last verdict, another link collects there in this one's place.
    is_superseded: bool,
    /// Files have been asked for since the last answer.
    is_expecting: bool,
    /// The edition of the application's wishes that the requests follow.
    wishes: u64,
    /// The numbers of the files that the relay has been asked for, by lane and id.
    asked: BTreeMap<(GrantId, BundleId), u64>,
    /// Those of them that the relay may be about to send, and that have room set aside. Once it has sent what it has,
    /// a file may stand still for days, so each further piece has to find room by itself.
    reserved: BTreeSet<u64>,
    /// The first file that waits for that room.
    first_deferred: Option<u64>,
    /// Of the last file that has been looked at, and when to look at those that had to wait.
    looked_through: u64,
    look_at: Option<BootTime>,
    ask_afresh_at: Option<BootTime>,
    turns: Turns,
    /// The files that this link's relay has called held, and those of them that it has been asked for again since. Of
    /// one that it no longer holds, it then says nothing.
    held: BTreeSet<u64>,
    maybe_released: BTreeSet<u64>,
    /// When a piece or a chunk last came.
    flowed_at: BootTime,
    /// By lane: the piece whose chunks are coming.
    downloading: BTreeMap<GrantId, Parcel>,
    progress_at: BootTime,
    /// By file: how many pieces this link has signed for.
    signed: BTreeMap<u64, u32>,
    /// The files whose last receipts it has sent, and those of them that an earlier link had sent too. Each of
    /// those has the last request before it, whose answer says nothing of it.
    signed_off: BTreeSet<u64>,
    repeated: Vec<(u64, u32)>,
    /// The relay has dropped some, so many times.
    refusals: u32,
    pub sign_again_at: Option<BootTime>,
    round: Round,
    pub slips: SlipClerk,
}

/// Whether this link has a part in a stored [`FetchRound`].
#[derive(Default, Clone, Copy, PartialEq)]
enum Round {
    #[default]
    Unread,
    /// The budget is small, so the end of the round is to be stored.
    Shared,
    Stored,
    /// The call is done, and the next asks for all files again.
    Over,
}

fn count_for(uplink: &Uplink, credit: Option<u64>) -> usize {
    let count = |bytes: u64| (bytes / CREDIT_BYTES_EACH).clamp(1, FETCHED_FILES_MAX as u64) as usize;
    if uplink.has_budget() { credit.map_or(0, count) } else { usize::MAX }
}

impl Fetcher {
    /// `credit` is what the relay may still send, if any. Only a link that collects learns whether a repeat is kept.
    pub(crate) fn send_receipts(
        &mut self,
        tx: &mut Transaction,
        inbox: &mut Inbox,
        uplink: &mut Uplink,
        credit: Option<u64>,
        is_collecting: bool,
    ) -> Result<()> {
        let is_collecting = is_collecting && !self.is_superseded;
        let begins = !std::mem::replace(&mut self.is_collecting, is_collecting) && is_collecting;
        if self.sign_again_at.take_if(|at| *at <= tx.now).is_some() || begins {
            (self.signed, self.signed_off) = Default::default();
        }
        let (stored, mut due) = (&mut inbox.files.stored, Vec::new());
        let repeats_max = if is_collecting { count_for(uplink, credit) } else { 0 };
        for receipt in stored.receipts.values_mut() {
            if receipt.was_sent && self.repeated.len() >= repeats_max
                || !self.signed_off.insert(receipt.number)
            {
                continue;
            }
            due.push(receipt.signed.clone());
            if std::mem::replace(&mut receipt.was_sent, true) {
                self.repeated.push((receipt.number, self.request));
            } else {
                tx.records.put(&records::file_receipts().number(receipt.number), receipt)?;
            }
        }
        self.signed.retain(|number, _| stored.coming.contains_key(number));
        // The last piece is signed for once the hash is checked. A standby must find them all.
        let is_begun = |file: &ReceivedFile| {
            (1..file.shown.info.pieces()).contains(&file.pieces)
                && self.asked.contains_key(&(file.lane, file.shown.id))
        };
        for (number, file) in stored.coming.iter().filter(|(_, file)| is_begun(file) && !tx.signs_late()) {
            if self.signed.insert(*number, file.pieces) != Some(file.pieces) {
                due.push(file.stored().sign(tx, None));
            }
        }
        for receipts in due.chunks(RECEIPTS_IN_FRAME_MAX) {
            uplink.send(Kind::Acknowledge(pb::Acknowledgement::untagged(receipts.into())));
        }
        Ok(())
    }

    /// For a link that collects. Returns when to be called again.
    pub(crate) fn ask(
        &mut self,
        tx: &mut Transaction,
        inbox: &mut Inbox,
        uplink: &mut Uplink,
        credit: Option<u64>,
    ) -> Result<Option<BootTime>> {
        let count_max = count_for(uplink, credit);
        let reread_at = self.slips.reread(tx, &mut inbox.files)?;
        let search_at = earliest(reread_at, self.slips.search(tx, &inbox.files, uplink, count_max));
        if count_max == 0 {
            return Ok(search_at);
        }
        let (files, now, before) = (&inbox.files, tx.now, self.asked.len());
        let done = self.asked.extract_if(.., |_, number| !files.lacks_pieces(*number));
        for (_, number) in done {
            self.turns.note_done(number);
            self.held.remove(&number);
        }
        let has_new_wishes =
            std::mem::replace(&mut self.wishes, files.wishes.edition) != files.wishes.edition;
        let is_turn_over = !uplink.has_budget() && self.turn_ends_at().is_some_and(|at| at <= now);
        if uplink.has_budget() {
            self.turns = Turns::default();
        } else if is_turn_over {
            let wanted = files.wanted_after(0).map(|number| (number, &files.stored.coming[&number]));
            let fitting = wanted.filter(|(_, file)| file.shown.state != FileState::NoRoom);
            self.turns.begin_next(now, fitting.map(|(number, file)| (number, file.lane)));
        } else if has_new_wishes {
            self.turns.end_rests();
        }
        let mut afresh = is_turn_over
            || has_new_wishes && self.asked.values().any(|number| files.wishes.is_put_off(*number))
            || self.ask_afresh_at.take_if(|at| *at <= now).is_some();
        if afresh {
            self.asked.clear();
            self.reserved.clear();
            self.maybe_released.clear();
        }
        if afresh
            || has_new_wishes
            || self.look_at.take_if(|at| *at <= now || self.asked.len() < before).is_some()
        {
            self.looked_through = 0;
            self.turns.forget_placeless();
        }
        if self.request == 0 && uplink.has_budget() {
            self.resume_round(tx, inbox, credit.unwrap_or(0))?;
        }
        let may_ask = afresh || !(uplink.has_budget() && self.is_expecting);
        let has_budget = uplink.has_budget();
        let mut wanted = if may_ask { self.pick(tx, inbox, count_max, has_budget)? } else { Vec::new() };
        // A budget does not pay for asking twice, so it goes on from the first file that has found no place.
        if may_ask && wanted.is_empty() && inbox.files.wanted_after(self.looked_through).next().is_some() {
            (afresh, self.look_at) = (true, Some(now + ROUND_TIME_MAX));
            self.asked.clear();
            wanted = self.pick(tx, inbox, count_max, has_budget)?;
        }
        if afresh || !wanted.is_empty() || self.request == 0 && !self.repeated.is_empty() {
            self.request += 1;
            self.is_expecting |= !wanted.is_empty();
            uplink.send(Kind::Fetch(pb::Fetch { request: self.request, files: wanted, afresh }));
        }
        if !self.is_expecting && inbox.files.wanted_after(self.looked_through).next().is_none() {
            tx.counters.files_asked_through = 0;
        }
        Ok(earliest(earliest(search_at, self.turn_ends_at()), earliest(self.look_at, self.ask_afresh_at)))
    }

    /// Not before the relay has sent what it has, since to ask afresh drops the chunks that are on their way.
    fn turn_ends_at(&self) -> Option<BootTime> {
        let ends_at = self.turns.ends_at().filter(|_| !self.is_expecting)?;
        let is_downloading = |parcel: &Parcel| {
            let header = parcel.envelope.header();
            header.file.is_some_and(|file| self.asked.contains_key(&(header.grant, file.id)))
        };
        let is_any_downloading = self.downloading.values().any(is_downloading);
        Some(if is_any_downloading { ends_at.max(self.flowed_at + ROUND_TIME_MAX) } else { ends_at })
    }

    fn resume_round(&mut self, tx: &mut Transaction, Inbox { files, .. }: &Inbox, credit: u64) -> Result<()> {
        let affordable = (credit / AMPLE_CREDIT_BYTES_EACH).max(1) as usize;
        if self.round != Round::Unread || files.wanted_after(0).nth(affordable).is_none() {
            return Ok(());
        }
        self.round = Round::Shared;
        if let Some(FetchRound { through, count, ended_at }) = tx.records.find(&records::fetch_round())?
            && is_in_a_row(tx, Some(ended_at))
            && files.wanted_after(0).take_while(|number| *number <= through).count() as u64 == count
        {
            (self.looked_through, self.round) = (through, Round::Stored);
            self.look_at = Some(tx.now + ROUND_TIME_MAX);
        }
        Ok(())
    }

    pub(crate) fn end_turn(&mut self, tx: &mut Transaction, inbox: &Inbox, is_done: bool) -> Result<()> {
        if is_done {
            if std::mem::replace(&mut self.round, Round::Over) != Round::Over
                && tx.records.find(&records::fetch_round())?.is_some()
            {
                tx.records.delete(&records::fetch_round())?;
            }
        } else if self.round == Round::Shared && !self.wants_pieces(inbox) {
            let (count, ended_at) = (inbox.files.wanted_after(0).count() as u64, tx.clock.counted(tx.now));
            tx.records.put(
                &records::fetch_round(),
                &FetchRound { through: self.looked_through, count, ended_at },
            )?;
            self.round = Round::Stored;
        }
        Ok(())
    }

    /// Those that have not been asked for, as far as the disk has room for all of them.
    fn pick(
        &mut self,
        tx: &mut Transaction,
        Inbox { files, .. }: &mut Inbox,
        count_max: usize,
        has_budget: bool,
    ) -> Result<Vec<pb::WantedFile>> {
        // Or files that their sender does not finish would use up every budget.
        if self.request == 0 && files.wanted_after(0).nth(count_max).is_some() {
            self.looked_through = self.looked_through.max(tx.counters.files_asked_through);
            self.look_at = Some(tx.now + ROUND_TIME_MAX);
        }
        let (mut promised, mut wanted) = (None, Vec::new());
        while wanted.len() < count_max {
            let Some(number) = files.wanted_after(self.looked_through).next() else { break };
            let before = std::mem::replace(&mut self.looked_through, number);
            let spare = SPARE_BYTES + files.unhandled_bytes(tx)?;
            let file @ &ReceivedFile { lane, mission, shown: IncomingFile { id, .. }, .. } =
                &files.stored.coming[&number];
            let Some(from) = files.next_piece(number).filter(|_| !self.asked.contains_key(&(lane, id)))
            else {
                continue;
            };
            let (promised, rest) = (promised.get_or_insert_with(|| self.promised(files)), files.rest(number));
            let mut fits_beside = |others: u64| tx.records.0.has_room_for(others + rest + spare);
            let fits = fits_beside(*promised)?;
            let is_deferred = !fits && *promised > 0 && fits_beside(0)?;
            let on_lane = self.asked.range((lane, BundleId([0; _]))..=(lane, BundleId([u8::MAX; _])));
            let is_placeless = self.turns.is_resting(number) || !has_place(self.asked.len(), on_lane.count());
            if fits && is_placeless && has_budget {
                self.looked_through = before;
                break;
            } else if fits && is_placeless {
                self.turns.note_placeless(number);
                self.look_at = Some(tx.now + LOOK_AGAIN);
            } else if fits {
                self.turns.note_asked(number);
                self.maybe_released.extend(self.held.get(&number));
                *promised += rest;
                self.reserved.insert(number);
                self.asked.insert((lane, id), number);
                let (pieces, mission) =
                    (file.shown.info.pieces(), mission.map(|it| it.to_bytes()).unwrap_or_default());
                wanted.push(pb::WantedFile {
                    lane: lane.to_bytes(),
                    file: id.to_bytes(),
                    from,
                    pieces,
                    mission,
                });
                files.amend_slip(tx, number)?;
            } else {
                self.look_at = Some(tx.now + LOOK_AGAIN);
            }
            if is_deferred {
                self.first_deferred = Some(self.first_deferred.map_or(number, |first| first.min(number)));
            }
            let state = match fits || is_deferred {
                true if self.held.contains(&number) => FileState::Held,
                true => FileState::Coming,
                false => FileState::NoRoom,
            };
            files.restate(tx, number, state)?;
        }
        Ok(wanted)
    }

    fn note_released(&mut self, tx: &mut Transaction, files: &mut ReceivedFiles, number: u64) -> Result<()> {
        self.held.remove(&number);
        files.restate(tx, number, FileState::Coming)
    }

    fn promised(&self, files: &ReceivedFiles) -> u64 {
        self.reserved.iter().map(|number| files.rest(*number)).sum()
    }

    fn look_at_deferred(&mut self) {
        if let Some(first) = self.first_deferred.take() {
            self.looked_through = self.looked_through.min(first - 1);
        }
    }

    /// Whether the relay may have pieces that have yet to come.
    pub(crate) fn is_expecting(&self) -> bool {
        self.is_expecting
    }

    /// The same, or it has yet to be asked.
    pub(crate) fn wants_pieces(&self, Inbox { files, .. }: &Inbox) -> bool {
        let looked_through = if self.wishes == files.wishes.edition { self.looked_through } else { 0 };
        self.is_expecting
            || self.turns.has_unasked()
            || files.wanted_after(looked_through).next().is_some()
            || self.slips.wants_slips(files)
    }

    /// The number of the file whose next piece this is.
    fn awaited(&self, inbox: &Inbox, header: &Header) -> Option<u64> {
        let number = *self.asked.get(&(header.grant, header.file?.id))?;
        (inbox.files.next_piece(number).map(u64::from) == Some(header.place.seq)).then_some(number)
    }

    /// Returns false if the link is of no use, since it has spoiled a piece.
    pub(crate) fn take_parcel(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        mut parcel: Parcel,
    ) -> Result<bool> {
        let header = *parcel.envelope.header();
        self.downloading.remove(&header.grant);
        self.flowed_at = tx.now;
        let Some(number) = self.awaited(inbox, &header) else { return Ok(true) };
        if self.maybe_released.remove(&number) {
            self.note_released(tx, &mut inbox.files, number)?;
        }
        let Some(sender) = directory.sender_key(header.grant.other_lane()) else { return Ok(false) };
        if parcel.envelope.wrapped_key().is_some() && !self.reserved.contains(&number) && {
            let spare = SPARE_BYTES + inbox.files.unhandled_bytes(tx)?;
            !tx.records.0.has_room_for(self.promised(&inbox.files) + inbox.files.rest(number) + spare)?
        } {
            self.asked.retain(|_, it| *it != number);
            self.ask_afresh_at = Some(tx.now);
            return Ok(true);
        }
        let (info, seq) = (&inbox.files.stored.coming[&number].shown.info, header.place.seq as u32);
        let length = info.bytes_in(seq) - info.bytes_in(seq - 1);
        let end = match parcel.open(&mut tx.me, &sender) {
            // The fault may be this relay's, or that of this device's store, so it is fetched once more.
            Opened::Forged | Opened::WrongBody if !inbox.files.stored.coming[&number].was_spoiled => {
                return inbox.files.note_spoiled(tx, number).map(|()| false);
            }
            Opened::Forged => FileState::Damaged,
            _ if parcel.envelope.wrapped_key().is_none() && parcel.is_for_leaving => FileState::NotMember,
            _ if parcel.envelope.wrapped_key().is_none() && parcel.is_cancelled => FileState::Cancelled,
            _ if parcel.envelope.wrapped_key().is_none() => FileState::Expired,
            Opened::Payload(content) if content.payload.len() as u64 == length => {
                inbox.files.take_piece(tx, number, seq, (header.bundle(), content.payload))?;
                return Ok(true);
            }
            Opened::HeaderOnly if chunk_count(header.body_bytes) <= chunk_count(PIECE_BYTES as u32) => {
                inbox.files.arriving.entry(number).or_default().begun = Some(header.bundle());
                self.progress_at = tx.now + PROGRESS_INTERVAL;
                self.downloading.insert(header.grant, parcel);
                return Ok(true);
            }
            _ => FileState::Damaged,
        };
        inbox.end_file(tx, number, end).map(|()| true)
    }

    /// Returns what [`Self::take_parcel`] does.
    pub(crate) fn take_download(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        download: &pb::Download,
    ) -> Result<bool> {
        let parcel = GrantId::parse(&download.grant).ok().and_then(|lane| self.downloading.get(&lane));
        let Some(Parcel { envelope, .. }) = parcel else { return Ok(true) };
        let header = envelope.header();
        let Some(number) = self.awaited(inbox, header).filter(|_| header.bundle().0[..] == download.bundle)
        else {
            return Ok(true);
        };
        self.flowed_at = tx.now;
        match inbox.downloads.take_chunk(tx, header, download.index, &download.data)? {
            Progress::Broken => Ok(false),
            Progress::Complete(body) => {
                self.take_parcel(tx, directory, inbox, Parcel::new(envelope.clone(), body, 0))
            }
            Progress::Continues if tx.now < self.progress_at => Ok(true),
            // On a slow link a piece takes minutes.
            Progress::Continues => {
                let shown = inbox.files.stored.coming[&number].shown.clone();
                let of_piece = u64::from(download.index) * CHUNK_PLAIN_BYTES as u64;
                let received_bytes = shown.info.bytes_in(header.place.seq as u32 - 1) + of_piece;
                tx.emit(Event::File(IncomingFile {
                    received_bytes: received_bytes.min(shown.info.bytes),
                    ..shown
                }));
                self.progress_at = tx.now + PROGRESS_INTERVAL;
                Ok(true)
            }
        }
    }

    pub(crate) fn take_verdict(&mut self, now: BootTime, verdict: &pb::Verdict) {
        if verdict.delayed() == pb::Reason::Superseded {
            (self.is_superseded, self.is_collecting) = (true, false);
            self.repeated.clear();
        } else if std::mem::take(&mut self.is_superseded) && self.request > 0 {
            self.ask_afresh_at = Some(now);
        }
    }

    pub(crate) fn take_answer(
        &mut self,
        tx: &mut Transaction,
        inbox: &mut Inbox,
        answer: &pb::Fetched,
    ) -> Result<()> {
        for news in &answer.news {
            let name = GrantId::parse(&news.lane).ok().zip(BundleId::parse(&news.file).ok());
            let Some(&number) = name.and_then(|name| self.asked.get(&name)) else { continue };
            let Some(next) = inbox.files.next_piece(number) else { continue };
            self.maybe_released.remove(&number);
            if news.cancelled {
                inbox.end_fenced_file(tx, number, news.fault())?;
            } else if news.is_withheld {
                inbox.end_file(tx, number, FileState::Withheld)?;
            } else if news.not_member {
                inbox.end_file(tx, number, FileState::NotMember)?;
            } else if news.signed_through >= next.into() {
                inbox.end_file(tx, number, FileState::Restored)?;
            } else if news.is_held {
                self.reserved.remove(&number);
                self.held.insert(number);
                inbox.files.stranded.extend(news.is_stranded.then_some(number));
                inbox.files.restate(tx, number, FileState::Held)?;
            } else {
                self.note_released(tx, &mut inbox.files, number)?;
            }
        }
        if answer.request == self.request {
            self.reserved.clear();
        }
        self.look_at_deferred();
        if answer.sign_again {
            let pause = backoff(&mut tx.entropy, LOOK_AGAIN, SIGN_AGAIN_MAX, self.refusals);
            self.sign_again_at.get_or_insert(tx.now + pause);
            self.refusals += 1;
            self.repeated.clear();
        }
        if answer.ask_again {
            self.ask_afresh_at = Some(tx.now + LOOK_AGAIN);
        } else if answer.request == self.request && self.request > 0 {
            self.is_expecting = false;
            for number in std::mem::take(&mut self.maybe_released) {
                self.note_released(tx, &mut inbox.files, number)?;
            }
            let has_more = inbox.files.wanted_after(self.looked_through).next().is_some();
            tx.counters.files_asked_through = if has_more { self.looked_through } else { 0 };
            let mut kept = self.repeated.extract_if(.., |(_, behind)| *behind < answer.request);
            kept.try_for_each(|(number, _)| inbox.files.drop_receipt(tx, number))?;
        }
        Ok(())
    }
}
