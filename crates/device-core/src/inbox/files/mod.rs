//! The files that received bundles list. A [`Fetcher`] asks for their pieces, and [`pieces`] stores and checks them.
//! Other copies of the device learn of them by their [`slips`].

mod fetch;
mod pace;
mod pieces;
mod slips;
mod turns;
mod unkept;
mod wishes;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use bytes::Bytes;
pub(crate) use fetch::Fetcher;
use pieces::Arriving;
use postern_wire::limits::VALIDITY_MAX;
use postern_wire::{
    BootTime, BundleId, GrantId, Header, Lane, Lineage, Place, Receipt, Skip, SkipReason, Time, pb,
};
use slips::Slip;

use super::Inbox;
use crate::directory::Directory;
use crate::files::Ends;
use crate::files::listing::Listed;
use crate::records::{self, FileReceipt, ReceivedFile, Records, UnkeptSlip};
use crate::transaction::Transaction;
use crate::{Error, Event, FileState, IncomingFile, Result};

const NO_SUCH_FILE: Error = Error::BadInput("this device has no whole file with that number");
/// In place of the position of an unsigned file's bundle.
const HAS_SLIP: u64 = 0;

#[derive(Default)]
pub(crate) struct ReceivedFiles {
    stored: StoredFiles,
    /// What this process has of coming files beyond their records.
    arriving: BTreeMap<u64, Arriving>,
    ends: Ends,
    /// When to ask again for the slips that the gate has withheld. A new process asks at once.
    reread_at: Option<BootTime>,
    /// The files that a revoked sender may have left unfinished. Their slips tell.
    stranded: BTreeSet<u64>,
    pub wishes: wishes::Wishes,
}

/// All by the file's number.
#[derive(Default)]
pub(crate) struct StoredFiles {
    coming: BTreeMap<u64, ReceivedFile>,
    receipts: BTreeMap<u64, FileReceipt>,
    unsigned: BTreeMap<u64, (GrantId, u64)>,
    unconfirmed: BTreeMap<u64, ReceivedFile>,
    unkept_slips: unkept::UnkeptSlips,
    slip_search: Option<Bytes>,
    is_slip_withheld: bool,
    /// An application has asked about them, or removed one. Until then, `delivered_bytes` is added up on demand.
    are_handled: bool,
    delivered_bytes: Option<u64>,
}

impl StoredFiles {
    pub(crate) fn read(store: &mut Records) -> Result<Self> {
        let receipts = store.all(&records::file_receipts())?.into_iter().map(|it| (it.number, it)).collect();
        let unsigned = store.all(&records::unsigned_files())?.into_iter().collect();
        let unconfirmed = store.all(&records::unconfirmed_files())?.into_iter();
        let numbers = store.all(&records::coming_files())?.into_iter();
        let coming =
            numbers.map(|number| Ok((number, store.get(&records::received_files().number(number))?)));
        Ok(Self {
            coming: coming.collect::<Result<_>>()?,
            receipts,
            unsigned,
            unconfirmed: unconfirmed.map(|it| (it.shown.number, it)).collect(),
            unkept_slips: store.all(&records::unkept_slips())?.into_iter().collect(),
            are_handled: store.find(&records::handles_files())?.is_some(),
            delivered_bytes: None,
            slip_search: store.find(&records::slip_search())?,
            is_slip_withheld: store.find(&records::withheld_slip())?.is_some(),
        })
    }
}

impl ReceivedFile {
    pub(super) fn save(&self, tx: &mut Transaction) -> Result<()> {
        tx.records.put(&records::received_files().number(self.shown.number), self)
    }

    fn whole(&self) -> Prefix {
        let (lane, file, expires_at) = (self.lane, self.shown.id, self.expires_at);
        Prefix { lane, file, expires_at, pieces: self.shown.info.pieces(), last_piece: file }
    }

    fn stored(&self) -> Prefix {
        Prefix { pieces: self.pieces, last_piece: self.last_piece, ..self.whole() }
    }
}

/// The pieces of a file that a receipt covers.
struct Prefix {
    lane: GrantId,
    file: BundleId,
    expires_at: Time,
    pieces: u32,
    last_piece: BundleId,
}

impl Prefix {
    /// It has no serial, since no reminder is made of it. It lasts, so that a sender who comes late can read it.
    fn sign(&self, tx: &Transaction, skip: Option<SkipReason>) -> Bytes {
        let receipt = Receipt {
            grant: self.lane,
            place: Place::of_piece(self.file, self.pieces),
            serial: 0,
            expires_at: Some(self.expires_at.max(tx.clock.passed(tx.now) + VALIDITY_MAX)),
            lineage: Some(Lineage::default().then(self.last_piece)),
            lane: Lane::Files,
            skips: Vec::from_iter(skip.map(|reason| Skip { from: 1, to: self.pieces.into(), reason })),
            ..Receipt::default()
        };
        receipt.sign(tx.me.network, &tx.me.signing)
    }
}

impl ReceivedFiles {
    pub(crate) fn reload(&mut self, stored: StoredFiles) {
        let pieces = |files: &StoredFiles, number: &u64| files.coming.get(number).map(|it| it.pieces);
        self.arriving.retain(|number, _| pieces(&stored, number) == pieces(&self.stored, number));
        self.stored = stored;
    }

    /// For a bundle that is being delivered.
    pub(super) fn expect(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        header: &Header,
        files: Vec<Listed>,
    ) -> Result<Vec<IncomingFile>> {
        let Header { grant, mission, expires_at, place: Place { run, seq, .. }, .. } = *header;
        let slip = |(index, listed)| Slip {
            grant,
            run,
            seq,
            bundle: header.bundle(),
            mission,
            expires_at,
            index,
            listed,
        };
        (0..).zip(files).map(|file| self.add(tx, directory, slip(file), header.queued_after)).collect()
    }

    fn add(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        slip: Slip,
        queued_after: Time,
    ) -> Result<IncomingFile> {
        // A slip without a position can come ahead of its bundle.
        if tx.records.find(&slip.seen_key())?.is_some() {
            let is_same = |it: &IncomingFile| (it.id, it.bundle) == (slip.listed.id, slip.bundle);
            if let Some(known) = Self::all(tx)?.into_iter().find(is_same) {
                return Ok(known);
            }
        }
        tx.records.put(&slip.seen_key(), &())?;
        let Slip { grant, run, seq, bundle, mission, expires_at, index, listed: Listed { id, info } } = slip;
        tx.counters.files += 1;
        let (number, state) = (tx.counters.files, FileState::Coming);
        let from = directory.sender_of(grant).unwrap_or_default().to_owned();
        let file = ReceivedFile {
            shown: IncomingFile { number, id, bundle, index, from, info, received_bytes: 0, state },
            lane: grant.other_lane(),
            mission,
            expires_at,
            pieces: 0,
            last_piece: BundleId::default(),
            was_spoiled: false,
            was_lost: false,
            end: 0,
            item: 0,
            slip_in_parts: (!tx.signs_late()).then_some((run, seq)),
            queued_after,
        };
        if tx.signs_late() {
            self.note_unsigned(tx, number, grant)?;
        }
        self.owe_slip(tx, number, UnkeptSlip::at(grant, run, seq))?;
        file.save(tx)?;
        tx.records.put(&records::coming_files().number(number), &number)?;
        Ok(self.stored.coming.entry(number).or_insert(file).shown.clone())
    }

    /// The edges and positions of the bundles that must not be signed for yet, since only they would tell another copy of
    /// this device of their files. Either two zones have yet to keep the slips, or release 0.5.0 has received the bundles.
    /// It has at least the first on each of these `edges`.
    pub(super) fn unsignable(
        &self,
        tx: &Transaction,
        edges: impl RangeBounds<GrantId>,
    ) -> impl Iterator<Item = (GrantId, u64)> {
        let has_standby = tx.settings.failover && tx.signs_once_confirmed;
        let old = self.stored.unsigned.values().take_while(move |(_, seq)| has_standby && *seq != HAS_SLIP);
        old.copied().chain(self.stored.unkept_slips.limits(edges))
    }

    /// The numbers of those that are coming, and not put off.
    fn wanted_after(&self, number: u64) -> impl Iterator<Item = u64> {
        let later = self.stored.coming.range(number + 1..).map(|(number, _)| *number);
        later.filter(|number| !self.wishes.is_put_off(*number))
    }

    fn note_unsigned(&mut self, tx: &mut Transaction, number: u64, grant: GrantId) -> Result<()> {
        let Entry::Vacant(entry) = self.stored.unsigned.entry(number) else { return Ok(()) };
        tx.records.put(&records::unsigned_files().number(number), &(number, *entry.insert((grant, HAS_SLIP))))
    }

    /// For a delivered file: whether its sender has yet to be told, so that relays may still have it.
    fn is_unsigned(&self, tx: &Transaction, number: u64) -> bool {
        tx.signs_late() || self.stored.unsigned.contains_key(&number)
    }

    pub(crate) fn are_handled(&self) -> bool {
        self.stored.are_handled
    }

    pub(crate) fn note_handled(&mut self, tx: &mut Transaction) -> Result<()> {
        let was_noted = std::mem::replace(&mut self.stored.are_handled, true);
        if was_noted { Ok(()) } else { tx.records.put(&records::handles_files(), &()) }
    }

    /// The size of the delivered files, unless the application has shown that it knows of files. One that does not never
    /// removes any, so further files must leave that much more room.
    fn unhandled_bytes(&mut self, tx: &mut Transaction) -> Result<u64> {
        if self.wishes.edition > 0 || tx.signs_once_confirmed || self.stored.are_handled {
            return Ok(0);
        } else if self.stored.delivered_bytes.is_none() {
            let delivered = Self::all(tx)?.into_iter().filter(|it| it.state == FileState::Delivered);
            self.stored.delivered_bytes = Some(delivered.map(|it| it.info.bytes).sum());
        }
        Ok(self.stored.delivered_bytes.unwrap_or_default())
    }

    /// For a state that is no end.
    fn restate(&mut self, tx: &mut Transaction, number: u64, state: FileState) -> Result<()> {
        let Some(file) = self.stored.coming.get_mut(&number).filter(|it| it.shown.state != state) else {
            return Ok(());
        };
        file.shown.state = state;
        tx.emit(Event::File(file.shown.clone()));
        file.save(tx)
    }

    fn note_spoiled(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        self.stored.coming.entry(number).and_modify(|file| file.was_spoiled = true);
        self.stored.coming[&number].save(tx)
    }

    /// A receipt for all of it frees whatever relays have of the file, or get later, and tells its sender.
    fn sign_off(&mut self, tx: &mut Transaction, file: &ReceivedFile) -> Result<()> {
        let skip = match file.shown.state {
            FileState::Delivered => None,
            FileState::Declined | FileState::OverLimit => Some(SkipReason::Declined),
            FileState::Expired => Some(SkipReason::Expired),
            FileState::NotMember => Some(SkipReason::NotMember),
            FileState::Damaged => Some(SkipReason::Unopenable),
            _ => Some(SkipReason::Unknown),
        };
        let number = file.shown.number;
        self.keep_receipt(tx, number, &file.whole(), skip)?;
        // A power cut can take this receipt and leave the bundle's. Only the slip then leads a restored device to the file.
        let is_owed = self.stored.unkept_slips.get(&number).is_some_and(|it| !it.is_amendment);
        // Its sender learns of these ends by itself, and waits for the receipt after any other.
        let is_known_to_sender =
            matches!(file.shown.state, FileState::Expired | FileState::Withheld | FileState::NotMember);
        if is_owed && !is_known_to_sender {
            tx.records.put(&records::signed_files().number(number), file)?;
        } else {
            self.forget_slip(tx, number)?;
        }
        let was_unsigned = self.stored.unsigned.remove(&number);
        was_unsigned.map_or(Ok(()), |_| tx.records.delete(&records::unsigned_files().number(number)))
    }

    fn keep_receipt(
        &mut self,
        tx: &mut Transaction,
        number: u64,
        whole: &Prefix,
        skip: Option<SkipReason>,
    ) -> Result<()> {
        let (signed, until) = (whole.sign(tx, skip), whole.expires_at + VALIDITY_MAX);
        let receipt = FileReceipt { number, signed, until, was_sent: false };
        tx.records.put(&records::file_receipts().number(number), &receipt)?;
        self.stored.receipts.insert(number, receipt);
        Ok(())
    }

    /// For the removed files whose items are confirmed up to this one.
    pub(super) fn sign_confirmed(&mut self, tx: &mut Transaction, through: u64) -> Result<()> {
        for (number, file) in
            Vec::from_iter(self.stored.unconfirmed.extract_if(.., |_, it| it.item <= through))
        {
            tx.records.delete(&records::unconfirmed_files().number(number))?;
            self.sign_off(tx, &file)?;
        }
        Ok(())
    }

    fn drop_receipt(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        self.stored.receipts.remove(&number);
        tx.records.delete(&records::file_receipts().number(number))
    }

    pub(crate) fn next_expiry(&self) -> Option<Time> {
        let lacking = self.stored.coming.iter().filter(|(number, _)| self.lacks_pieces(**number));
        lacking.map(|(_, file)| file.expires_at).min()
    }

    pub(crate) fn has_end(&mut self, tx: &mut Transaction) -> Result<bool> {
        Ok(self.ends.peek(tx, records::ended_files)?.is_some())
    }

    pub(crate) fn rewind(&mut self) {
        self.ends = Ends::default();
    }

    pub(crate) fn next_end(&mut self, tx: &mut Transaction) -> Result<Option<IncomingFile>> {
        let Some(number) = self.ends.next(tx, records::ended_files)? else { return Ok(None) };
        Self::find(tx, number)
    }

    pub(crate) fn find(tx: &mut Transaction, number: u64) -> Result<Option<IncomingFile>> {
        Ok(tx.records.find(&records::received_files().number(number))?.map(|file| file.shown))
    }

    pub(crate) fn all(tx: &mut Transaction) -> Result<Vec<IncomingFile>> {
        Ok(tx.records.all(&records::received_files())?.into_iter().map(|file| file.shown).collect())
    }

    pub(crate) fn read(tx: &mut Transaction, number: u64, index: u32) -> Result<Option<Bytes>> {
        let file = tx.records.find(&records::received_files().number(number))?;
        let file = file.filter(|it| it.shown.state == FileState::Delivered).ok_or(NO_SUCH_FILE)?;
        (index < file.pieces).then(|| tx.records.get(&pieces::key(number, index + 1))).transpose()
    }

    pub(super) fn sweep(&mut self, tx: &mut Transaction) -> Result<()> {
        let passed = tx.clock.passed(tx.now);
        let old =
            Vec::from_iter(self.stored.receipts.values().filter(|it| it.until <= passed).map(|it| it.number));
        old.into_iter().try_for_each(|number| self.drop_receipt(tx, number))
    }
}

impl Inbox {
    /// It does nothing to one that has ended.
    fn end_file(&mut self, tx: &mut Transaction, number: u64, state: FileState) -> Result<()> {
        let Some(mut file) = self.files.stored.coming.remove(&number) else { return Ok(()) };
        // Any other end would deny that the device has had all of it.
        let state = if file.was_lost && state != FileState::Delivered { FileState::Damaged } else { state };
        self.files.wishes.forget(number);
        self.files.stranded.remove(&number);
        if let Some(piece) = self.files.arriving.remove(&number).and_then(|it| it.begun) {
            self.downloads.drop_partial(tx, file.lane, piece)?;
        }
        (file.shown.state, file.end) = (state, Ends::keep(tx, records::ended_files, number)?);
        file.save(tx)?;
        tx.records.delete(&records::coming_files().number(number))?;
        if let (Some(bytes), FileState::Delivered) = (&mut self.files.stored.delivered_bytes, state) {
            *bytes += file.shown.info.bytes;
        }
        if state != FileState::Delivered {
            pieces::erase(tx, number)?;
        }
        // A receipt frees the slip, from which a standby would learn of an end that nobody has dealt with.
        if tx.signs_late() && state != FileState::Declined {
            // Custodians that have restarted cannot tell its sender. A receipt for all but the last piece can, and frees no slip.
            if state == FileState::OverLimit && file.shown.info.pieces() > 1 {
                let most = Prefix { pieces: file.shown.info.pieces() - 1, ..file.whole() };
                // The file's own number is for the receipt that follows its removal.
                tx.counters.files += 1;
                self.files.keep_receipt(tx, tx.counters.files, &most, Some(SkipReason::Declined))?;
            }
            self.files.note_unsigned(tx, number, file.lane.other_lane())
        } else {
            self.files.sign_off(tx, &file)
        }
    }

    /// For one that its sender has taken back. Relays can lose a piece along with its receipt, and the sender can forget
    /// both. So only a device that has forgotten nothing knows that it has never had the file.
    fn end_fenced_file(&mut self, tx: &mut Transaction, number: u64, fault: pb::FileFault) -> Result<()> {
        let Some(file) = self.files.stored.coming.get(&number) else { return Ok(()) };
        let restored_at = self.receiving(file.lane.other_lane()).lateness.forgotten_by.max(tx.copied_at()?);
        let is_in_doubt = fault == pb::FileFault::Damaged && restored_at > file.queued_after;
        self.end_file(tx, number, if is_in_doubt { FileState::Unknown } else { fault.into() })
    }

    /// For when no more of it will come. One that has come whole is checked all the same.
    fn cut_file_off(&mut self, tx: &mut Transaction, number: u64, state: FileState) -> Result<()> {
        if self.files.lacks_pieces(number) { self.end_file(tx, number, state) } else { Ok(()) }
    }

    /// For a delivered file of which the store has lost a part. Returns whether it is coming again. That happens once,
    /// so that a disk which loses everything is not fed for ever.
    pub(crate) fn note_lost_file(&mut self, tx: &mut Transaction, number: u64) -> Result<bool> {
        let file = tx.records.find(&records::received_files().number(number))?;
        let file = file.filter(|it| it.shown.state == FileState::Delivered);
        let Some(mut file) = file.filter(|_| self.files.is_unsigned(tx, number)) else { return Ok(false) };
        pieces::erase(tx, number)?;
        tx.records.delete(&records::ended_files().number(file.end))?;
        // Without its item, confirming the news of its first end leaves it alone.
        (file.shown.state, file.shown.received_bytes) = (FileState::Coming, 0);
        (file.pieces, file.end, file.item) = (0, 0, 0);
        let is_first_loss = !std::mem::replace(&mut file.was_lost, true);
        file.save(tx)?;
        tx.records.put(&records::coming_files().number(number), &number)?;
        self.files.stored.coming.insert(number, file);
        if !is_first_loss {
            self.end_file(tx, number, FileState::Damaged)?;
        }
        Ok(is_first_loss)
    }

    /// Declines it if it is still coming. Relays keep an unsigned one until the item that tells of it is confirmed.
    pub(crate) fn remove_file(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        self.end_file(tx, number, FileState::Declined)?;
        let Some(file) = tx.records.find(&records::received_files().number(number))? else { return Ok(()) };
        self.files.note_handled(tx)?;
        if self.files.stored.unsigned.contains_key(&number)
            || file.shown.state == FileState::Delivered && tx.signs_late()
        {
            if file.item > self.confirmed(tx)? {
                tx.records.put(&records::unconfirmed_files().number(number), &file)?;
                self.files.stored.unconfirmed.insert(number, file.clone());
            } else {
                self.files.sign_off(tx, &file)?;
            }
        }
        tx.records.delete(&records::ended_files().number(file.end))?;
        tx.records.delete(&records::received_files().number(number))?;
        pieces::erase(tx, number)
    }

    /// Ends those that have expired, or whose edge has.
    pub(crate) fn end_dead_files(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<()> {
        let end_of = |file: &ReceivedFile| {
            // A rescued device has its files before it has their edges again.
            let is_revoked = directory.is_revoked()
                || directory.find_edge(file.lane.other_lane()).is_some_and(|it| it.revoked);
            let expired = tx.clock.has_expired(tx.now, file.expires_at).then_some(FileState::Expired);
            Some((file.shown.number, is_revoked.then_some(FileState::Withheld).or(expired)?))
        };
        let dead = Vec::from_iter(self.files.stored.coming.values().filter_map(end_of));
        dead.into_iter().try_for_each(|(number, state)| self.cut_file_off(tx, number, state))
    }
}
