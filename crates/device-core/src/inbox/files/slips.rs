//! Only its bundle names a file, and a receipt frees that long before the file need have come. So the device
//! leaves a *slip* for each file with its custodians, sealed to itself, and signs for the bundle only once two zones have
//! those. A standby or a restored phone reads them once it is reminded of a receipt, and fetches the files that it would
//! have missed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::{SLIPS_A_FRAME_MAX, SLIPS_MAX, VALIDITY_MAX};
use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, BundleId, GrantId, Message, MissionTag, SkipReason, Time, pb};
use serde::{Deserialize, Serialize};

use super::pace::Pace;
use super::{Prefix, ReceivedFiles};
use crate::directory::Directory;
use crate::files::listing::Listed;
use crate::identity::Me;
use crate::inbox::{Inbox, seen};
use crate::records::{self, Key, ReceivedFile, UnkeptSlip};
use crate::scheduler::{Demand, Source};
use crate::timing::{backoff, earliest};
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Event, FileState, IncomingFile, Result};

/// An answer takes two zones. Mail does not, so nothing waits for one for longer.
const PATIENCE: Duration = Duration::from_secs(1);
const ASK_AGAIN_MIN: Duration = Duration::from_secs(2);
const ASK_AGAIN_MAX: Duration = Duration::from_secs(30);
/// A request without its slips, and the answer.
const REQUEST_BYTES: u64 = 80;
/// In place of the run of a file's bundle, which release 0.5.0 did not keep.
const UNKNOWN_RUN: u64 = 0;

/// All that a bundle says of one of its files.
#[derive(Serialize, Deserialize)]
pub(super) struct Slip {
    pub grant: GrantId,
    pub run: u64,
    pub seq: u64,
    pub bundle: BundleId,
    pub mission: Option<MissionTag>,
    pub expires_at: Time,
    pub index: u16,
    pub listed: Listed,
}

impl Slip {
    fn of(
        ReceivedFile { shown, lane, mission, expires_at, .. }: ReceivedFile,
        UnkeptSlip { run, seq, .. }: UnkeptSlip,
    ) -> Self {
        let IncomingFile { id, bundle, index, info, .. } = shown;
        Self {
            grant: lane.other_lane(),
            run,
            seq,
            bundle,
            mission,
            expires_at,
            index,
            listed: Listed { id, info },
        }
    }

    fn seal(&self, tx @ Transaction { me, .. }: &Transaction) -> pb::Slip {
        pb::Slip {
            is_taken_whole: tx.signs_late(),
            lane: self.grant.other_lane().to_bytes(),
            file: self.listed.id.to_bytes(),
            pieces: self.listed.info.pieces(),
            expires_at: self.expires_at.0,
            sealed: me.slips_key().seal_slip(me.id, &records::encode(self)),
            mission: self.mission.map(|it| it.to_bytes()).unwrap_or_default(),
            ..Default::default()
        }
    }

    fn open(me: &Me, slip: &pb::Slip) -> Option<Self> {
        postcard::from_bytes(&me.slips_key().open_slip(me.id, &slip.sealed).ok()?).ok()
    }

    /// It is there if this store has ever listed the file.
    pub(super) fn seen_key(&self) -> Key<()> {
        seen::file_key(self.grant, self.listed.id, self.expires_at)
    }
}

impl UnkeptSlip {
    pub(super) fn at(grant: GrantId, run: u64, seq: u64) -> Self {
        Self { grant, run, seq, was_refused: false, is_amendment: false, kept_at: None }
    }
}

impl ReceivedFiles {
    /// Another copy of the device has signed for bundles.
    pub(in crate::inbox) fn begin_search(&mut self, tx: &mut Transaction) -> Result<()> {
        if std::mem::take(&mut self.stored.is_slip_withheld) {
            tx.records.delete(&records::withheld_slip())?;
        }
        self.move_search(tx, Some(Bytes::new()))
    }

    fn move_search(&mut self, tx: &mut Transaction, after: Option<Bytes>) -> Result<()> {
        self.stored.slip_search = after;
        match &self.stored.slip_search {
            Some(after) => tx.records.put(&records::slip_search(), after),
            None => tx.records.delete(&records::slip_search()),
        }
    }

    pub(super) fn owe_slip(&mut self, tx: &mut Transaction, number: u64, slip: UnkeptSlip) -> Result<()> {
        self.stored.unkept_slips.insert(number, slip);
        tx.records.put(&records::unkept_slips().number(number), &(number, slip))
    }

    /// For a store of release 0.5.0, which left none.
    pub(crate) fn owe_earlier_slips(&mut self, tx: &mut Transaction) -> Result<()> {
        for mut file in tx.records.all(&records::received_files())? {
            let (number, grant) = (file.shown.number, file.lane.other_lane());
            tx.records.put(&seen::file_key(grant, file.shown.id, file.expires_at), &())?;
            if let Some(coming) = self.stored.coming.get_mut(&number) {
                file.slip_in_parts = Some((UNKNOWN_RUN, 0));
                file.save(tx)?;
                *coming = file;
            } else if !self.stored.unsigned.contains_key(&number) {
                continue;
            }
            let slip = UnkeptSlip { is_amendment: true, ..UnkeptSlip::at(grant, UNKNOWN_RUN, 0) };
            self.owe_slip(tx, number, slip)?;
        }
        Ok(())
    }

    /// For a file that is being asked for. Relays must hear if this process takes it whole, and an earlier one did not.
    pub(super) fn amend_slip(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        let file =
            self.stored.coming.get_mut(&number).filter(|it| tx.signs_late() && it.shown.info.pieces() > 1);
        let Some(file) = file else { return Ok(()) };
        let Some((run, seq)) = file.slip_in_parts.take() else { return Ok(()) };
        let amendment = UnkeptSlip { is_amendment: true, ..UnkeptSlip::at(file.lane.other_lane(), run, seq) };
        file.save(tx)?;
        self.owe_slip(tx, number, self.stored.unkept_slips.get(&number).copied().unwrap_or(amendment))
    }

    /// Two zones have it, or nobody needs it.
    pub(super) fn forget_slip(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        let Some(_) = self.stored.unkept_slips.remove(number) else { return Ok(()) };
        tx.records.delete(&records::signed_files().number(number))?;
        tx.records.delete(&records::unkept_slips().number(number))
    }
}

/// Leaves and reads slips on one link.
#[derive(Default)]
pub(crate) struct SlipClerk {
    has_begun: bool,
    requests: u32,
    /// By the file's number: the requests that have had its slip, until that is kept. An answer to any of them counts.
    left: BTreeMap<u64, Vec<u32>>,
    pace: Pace,
    leave_again: Retry,
    /// The last request that is to be repeated after that pause, and the last that is to be now.
    timed_through: u32,
    overdue_through: u32,
    /// Until when a call stays for the answer to slips that have arrived.
    stays_until: Option<BootTime>,
    /// The last answer was a refusal, or did not come in that time. That may last for days, so no call waits.
    is_stalled: bool,
    /// The request for slips that has no answer yet.
    search: Option<u32>,
    search_again: Retry,
    /// The search is only for what the gate withheld a while ago, so it delays no verdict.
    is_rereading: bool,
}

#[derive(Default)]
struct Retry {
    at: Option<BootTime>,
    count: u32,
    /// When the pause was over, and a ping went behind the request and its answer.
    pinged_at: Option<BootTime>,
    was_extended: bool,
}

impl Retry {
    /// On a slow link, the request or its answer may still be on its way when the pause is over.
    fn is_due(&mut self, now: BootTime, uplink: &mut Uplink) -> bool {
        if self.at.is_none_or(|at| at > now) {
            return false;
        }
        let Some(pinged_at) = self.pinged_at else {
            uplink.ping();
            self.pinged_at = Some(now);
            return false;
        };
        if uplink.awaits_pong_from(pinged_at) {
            return false;
        } else if now - pinged_at > PATIENCE && !self.was_extended {
            // The request may only just have arrived.
            *self = Self { at: Some(now + PATIENCE), pinged_at: None, was_extended: true, count: self.count };
            return false;
        }
        *self = Self { count: self.count + 1, ..Self::default() };
        true
    }

    fn wake_at(&self) -> Option<BootTime> {
        self.at.filter(|_| self.pinged_at.is_none())
    }

    fn pause(&self, tx: &mut Transaction) -> Duration {
        backoff(&mut tx.entropy, ASK_AGAIN_MIN, ASK_AGAIN_MAX, self.count)
    }
}

impl SlipClerk {
    /// Leaves those that the window takes and the budget pays for, new ones first. Returns when to be called again.
    pub(crate) fn leave(
        &mut self,
        tx: &mut Transaction,
        Inbox { files, .. }: &Inbox,
        uplink: &mut Uplink,
    ) -> Result<Option<BootTime>> {
        let unkept = &files.stored.unkept_slips;
        if !std::mem::replace(&mut self.has_begun, true) {
            self.pace = Pace::new(!unkept.is_empty());
        }
        self.pace.follow(uplink);
        self.left.retain(|number, _| unkept.contains_key(number));
        if self.left.is_empty() {
            (self.leave_again, self.stays_until) = Default::default();
        } else if self.pace.has_arrived() && !self.is_stalled {
            self.stays_until.get_or_insert(tx.now + PATIENCE);
        }
        self.is_stalled |= self.stays_until.take_if(|until| *until <= tx.now).is_some();
        self.is_stalled &= !unkept.is_empty();
        if self.leave_again.is_due(tx.now, uplink) {
            self.overdue_through = self.timed_through;
        }
        let mut due = Vec::from_iter(unkept.keys().copied().filter(|number| self.is_to_leave(*number)));
        due.sort_by_key(|number| self.last_request(*number));
        self.leave_some(tx, files, uplink, &due)?;
        if self.leave_again.at.is_none() && self.left.keys().any(|number| !self.is_to_leave(*number)) {
            self.leave_again.at = Some(tx.now + self.leave_again.pause(tx) + uplink.link_handshake());
            self.timed_through = self.requests;
        }
        Ok(earliest(self.leave_again.wake_at(), self.stays_until))
    }

    fn leave_some(
        &mut self,
        tx: &mut Transaction,
        ReceivedFiles { stored, .. }: &ReceivedFiles,
        uplink: &mut Uplink,
        numbers: &[u64],
    ) -> Result<()> {
        let mut due = Vec::new();
        for number in numbers {
            if self.pace.is_full() {
                break;
            }
            let signed = tx.records.find(&records::signed_files().number(*number))?;
            let removed = signed.or_else(|| stored.unconfirmed.get(number).cloned());
            let file =
                removed.map_or_else(|| tx.records.get(&records::received_files().number(*number)), Ok)?;
            let slip = Slip::of(file, stored.unkept_slips[number]).seal(tx);
            let bytes = slip.encoded_len() as u64 + REQUEST_BYTES;
            if !uplink.scheduler.admits(Source::Slips, bytes) {
                break;
            }
            uplink.scheduler.note_turn(Source::Slips);
            uplink.scheduler.expect(bytes);
            self.pace.charge(slip.encoded_len() as u64);
            due.push((*number, slip));
        }
        for part in due.chunks(SLIPS_A_FRAME_MAX) {
            let slips = part.iter().map(|(_, slip)| slip.clone()).collect();
            let request = self.send(uplink, pb::Slips { slips, ..Default::default() });
            part.iter().for_each(|(number, _)| self.left.entry(*number).or_default().push(request));
        }
        if !due.is_empty() {
            self.pace.note_sent(uplink);
        }
        Ok(())
    }

    fn last_request(&self, number: u64) -> Option<u32> {
        self.left.get(&number)?.last().copied()
    }

    fn is_to_leave(&self, number: u64) -> bool {
        self.last_request(number) <= Some(self.overdue_through)
    }

    /// Whether receipts wait for slips that two zones may soon have.
    pub(crate) fn holds_receipts(&self, Inbox { files, .. }: &Inbox) -> bool {
        !self.is_stalled && !files.stored.unkept_slips.is_empty()
    }

    pub(crate) fn demand(&self, Inbox { files, .. }: &Inbox) -> Demand {
        let unkept = || files.stored.unkept_slips.keys();
        let is_awaited = !self.is_stalled && unkept().any(|it| self.left.contains_key(it));
        Demand {
            has_work: unkept().any(|it| self.is_to_leave(*it)),
            awaited_bytes: if is_awaited { REQUEST_BYTES } else { 0 },
        }
    }

    /// Nothing tells when the gate lets a withheld slip pass, so the search is repeated. Returns when that is next.
    pub(super) fn reread(
        &mut self,
        tx: &mut Transaction,
        files: &mut ReceivedFiles,
    ) -> Result<Option<BootTime>> {
        if files.stored.slip_search.is_some() {
            return Ok(None);
        }
        self.is_rereading = false;
        let is_due = |files: &ReceivedFiles| files.stored.is_slip_withheld || !files.stranded.is_empty();
        if is_due(files) && files.reread_at <= Some(tx.now) {
            self.is_rereading = files.reread_at.is_some();
            files.begin_search(tx)?;
        }
        Ok(files.reread_at.filter(|_| is_due(files)))
    }

    /// Asks for up to `count` slips, if any are to be read. Returns when to be called again.
    pub(super) fn search(
        &mut self,
        tx: &mut Transaction,
        files: &ReceivedFiles,
        uplink: &mut Uplink,
        count: usize,
    ) -> Option<BootTime> {
        if self.search_again.is_due(tx.now, uplink) {
            self.search = None;
        }
        if let Some(after) = files.stored.slip_search.clone()
            && self.search.is_none()
            && count > 0
        {
            let wanted = count.min(SLIPS_A_FRAME_MAX) as u32;
            self.search = Some(self.send(uplink, pb::Slips { wanted, after, ..Default::default() }));
            let pause = if self.search_again.count == 0 { PATIENCE } else { self.search_again.pause(tx) };
            self.search_again.at = Some(tx.now + pause + uplink.link_handshake());
        }
        self.search_again.wake_at()
    }

    fn send(&mut self, uplink: &mut Uplink, slips: pb::Slips) -> u32 {
        self.requests += 1;
        let slips = Some(pb::Slips { request: self.requests, holds_receipts: true, ..slips });
        uplink.send(Kind::GiveUps(pb::GiveUps { slips, ..Default::default() }));
        self.requests
    }

    /// Whether files may be about to turn up.
    pub(crate) fn awaits_slips(&self) -> bool {
        self.search.is_some() && self.search_again.count == 0 && !self.is_rereading
    }

    /// The same, or the relay has yet to be asked.
    pub(super) fn wants_slips(&self, files: &ReceivedFiles) -> bool {
        files.stored.slip_search.is_some() && self.search_again.count == 0
    }

    pub(crate) fn take_answer(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        pb::GiveUps { slips, .. }: &pb::GiveUps,
    ) -> Result<()> {
        match slips {
            // On a slow link, the answer to an earlier request for the same ones comes first.
            Some(answer) if answer.wanted > 0 && self.search.is_some() => {
                (self.search, self.search_again) = Default::default();
                if inbox.files.stored.slip_search.as_ref() == Some(&answer.after) {
                    inbox.read_slips(tx, directory, answer)?;
                }
            }
            Some(answer) if answer.wanted == 0 && !answer.are_kept_here => {
                (self.is_stalled, self.stays_until) = (!answer.are_kept, None);
                let is_kept =
                    |_: &u64, requests: &mut Vec<u32>| answer.are_kept && requests.contains(&answer.request);
                let mut kept = self.left.extract_if(.., is_kept);
                kept.try_for_each(|(number, _)| inbox.files.forget_slip(tx, number))?;
            }
            _ => {}
        }
        Ok(())
    }
}

impl Inbox {
    /// A bundle that is still to come lists its files itself.
    fn read_slips(&mut self, tx: &mut Transaction, directory: &Directory, answer: &pb::Slips) -> Result<()> {
        for sealed in &answer.slips {
            if sealed.sealed.is_empty() {
                self.read_withheld_slip(tx, directory, sealed)?;
            } else if let Some(slip) = Slip::open(&tx.me, sealed)
                && directory.sender_key(slip.grant).is_some()
                && (slip.run == UNKNOWN_RUN || self.may_have_had(tx, slip.grant, slip.run, slip.seq)?)
                && tx.records.find(&slip.seen_key())?.is_none()
            {
                tracing::debug!("a slip tells of a file that another copy of this device has read of");
                let file = self.files.add(tx, directory, slip, Time(0))?;
                tx.emit(Event::File(file));
            }
        }
        self.files.reread_at = Some(tx.now + ASK_AGAIN_MAX);
        let last = answer.slips.last().filter(|_| answer.slips.len() >= answer.wanted as usize);
        self.files.move_search(tx, last.map(|it| [&it.lane[..], &it.file].concat().into()))
    }

    fn read_withheld_slip(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        slip: &pb::Slip,
    ) -> Result<()> {
        let (Ok(lane), Ok(file)) = (GrantId::parse(&slip.lane), BundleId::parse(&slip.file)) else {
            return Ok(());
        };
        let files = &mut self.files;
        if tx.records.find(&seen::file_key(lane.other_lane(), file, Time(slip.expires_at)))?.is_some() {
            let is_unfinished = |number: &u64| {
                files.stored.coming.get(number).is_some_and(|it| (it.lane, it.shown.id) == (lane, file))
                    && files.next_piece(*number).is_some_and(|next| next <= slip.lasting_hole)
            };
            let number = files.stranded.iter().copied().find(is_unfinished);
            number.map_or(Ok(()), |number| self.end_file(tx, number, FileState::Withheld))
        } else if slip.not_member
            && slip.pieces > 0
            && directory.sender_key(lane.other_lane()).is_some()
            && files.stored.receipts.len() < SLIPS_MAX
        {
            // The copy that had read of it would have ended it so. Only a receipt tells its sender, and frees it.
            tx.counters.files += 1;
            let expires_at = Time(slip.expires_at).min(tx.clock.passed(tx.now) + VALIDITY_MAX);
            let whole = Prefix { lane, file, expires_at, pieces: slip.pieces, last_piece: file };
            files.keep_receipt(tx, tx.counters.files, &whole, Some(SkipReason::NotMember))
        } else {
            files.stored.is_slip_withheld = true;
            tx.records.put(&records::withheld_slip(), &())
        }
    }
}
