//! Sending files. A file has a copy for each of its bundle's, and only [`change`] alters one.
//!
//! 1. [`staging`] stores the sealed pieces, and then gives them to a bundle.
//! 2. [`course`] starts a copy once its bundle is accepted, and stops it with its bundle, its edge or its time.
//! 3. [`upload`] submits the pieces.
//! 4. [`inquiry`] learns what became of it, from a receipt or from the custodians.
//!
//! [`orphans`] ends those that only another copy of this device had.

mod course;
mod inquiry;
mod open;
mod orphans;
pub(crate) mod staging;
mod upload;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
pub(crate) use course::follow_time;
pub(super) use course::{follow_bundle, follow_edges, follow_request};
pub(crate) use inquiry::Inquirer;
use open::OpenCopies;
pub(crate) use orphans::Orphans;
use postern_wire::limits::FILES_MAX;
use postern_wire::{BundleId, GrantId, Time};
pub(crate) use upload::Uploader;

use super::Sender;
use super::queue::awaits_joiners;
use crate::files::Ends;
use crate::files::listing::Listed;
use crate::records::{
    self, CopyId, Course, FileCopy, FileCopyId, Records, SentBundle, SentFile, Subject, TakeBack,
};
use crate::scheduler::Source;
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Event, FileDelivery, FileState, Result, State};

/// Release 0.6.0 stored this for a recipient that took no files. None of it has left, so it is sure before the custodians
/// have answered.
const NOT_TAKEN: Course = Course::Stopping(FileState::Unsupported);
/// Twice a file's id in a frame, so that those leave half of a share.
const ID_BYTES: u64 = 40;

#[derive(Default)]
pub(crate) struct SentFiles {
    open: OpenCopies,
    outcomes: Ends,
    /// By lane and run.
    orphans: BTreeMap<(GrantId, u64), records::Orphan>,
    /// Those whose cancellation a custodian has refused, and that stay stopped with their bundles.
    refused: BTreeSet<FileCopyId>,
}

impl SentFiles {
    pub(super) fn read(store: &mut Records) -> Result<Vec<FileCopy>> {
        let ids = store.all(&records::open_file_copies())?;
        let read = |id: FileCopyId| {
            let is_paused = store.find(&id.copy.key())?.is_some_and(|it| it.take_back.is_pending());
            Ok(FileCopy { is_paused, ..store.get(&id.key())? })
        };
        ids.into_iter().map(read).collect()
    }

    pub(super) fn reload(&mut self, open: Vec<FileCopy>) {
        self.open.reload(open);
    }

    pub(super) fn next_expiry(&self) -> Option<Time> {
        self.open.by_expiry().next().map(|(_, passage)| passage.expires_at)
    }

    /// Whether the answer to the bundle's cancellation has to wait for its files'.
    pub(super) fn is_cancelling(&self, sent: &SentBundle, copy: CopyId, request: TakeBack) -> bool {
        (0..sent.files)
            .map(|file| FileCopyId { number: sent.number, file, copy })
            .filter(|id| !(request.may_have_blocked() && self.refused.contains(id)))
            .filter_map(|id| self.open.get(&id))
            .any(|it| it.passage.is_some() && it.course == Course::Stopping(FileState::Cancelled))
    }

    /// Those of a bundle's copy, for its cancellation, as far as the budget pays for them.
    pub(super) fn ids_under_way(
        &self,
        Subject { number, copy, .. }: Subject,
        uplink: &mut Uplink,
    ) -> Vec<Bytes> {
        let files =
            (0..FILES_MAX as u16).filter_map(|file| self.open.get(&FileCopyId { number, file, copy }));
        let mut ids = Vec::from_iter(files.filter(|it| it.passage.is_some()).map(|it| it.file.to_bytes()));
        if !ids.is_empty() {
            ids.truncate(
                (uplink.scheduler.share(Source::Questions) / ID_BYTES).min(FILES_MAX as u64) as usize
            );
        }
        ids
    }

    pub(crate) fn has_queued(&self) -> bool {
        self.open.uploading().next().is_some()
    }

    pub(crate) fn has_outcome(&mut self, tx: &mut Transaction) -> Result<bool> {
        Ok(self.outcomes.peek(tx, records::file_outcomes)?.is_some())
    }

    pub(crate) fn rewind(&mut self) {
        self.outcomes = Ends::default();
    }

    pub(crate) fn next_outcome(&mut self, tx: &mut Transaction) -> Result<Option<FileDelivery>> {
        self.outcomes.next(tx, records::file_outcomes)?.map_or(Ok(None), |id| find_delivery(tx, id))
    }
}

impl FileCopy {
    pub(crate) fn new(id: FileCopyId, name: &str, listed: &Listed) -> Self {
        Self {
            id,
            name: name.to_owned(),
            file: listed.id,
            pieces: listed.info.pieces(),
            passage: None,
            accepted: 0,
            received: 0,
            course: Course::Going,
            unconfirmed: 0,
            was_refused: false,
            is_abandoned: false,
            is_paused: false,
        }
    }

    fn is_uploading(&self) -> bool {
        self.passage.is_some()
            && self.course == Course::Going
            && !self.is_paused
            && self.accepted < self.pieces
    }

    /// The pieces that the application hears of as accepted.
    fn stored(&self) -> u32 {
        self.accepted.max(self.unconfirmed)
    }

    /// Those that need not go to a relay, whose word may be final.
    fn done(&self, is_final: bool) -> u32 {
        if is_final { self.accepted } else { self.stored() }
    }

    fn delivery(&self, tx: &mut Transaction, file: &SentFile) -> Result<FileDelivery> {
        let SentFile { bundle, index, listed, .. } = file;
        let (state, outcome) = match self.course {
            Course::Ended(state, outcome) => (state, Some(outcome)),
            NOT_TAKEN => (FileState::Unsupported, None),
            _ if self.stored() < self.pieces => (FileState::Queued, None),
            // It is fenced, so it will not come unless it has come.
            Course::Blocked => (FileState::Unknown, None),
            // Only a recipient that reads the bundle asks for the file. A receipt can still tell of both.
            _ if tx.records.find(&self.id.copy.key())?.is_some_and(|it| it.state == State::Unknown) => {
                (FileState::Unknown, None)
            }
            _ => (FileState::Accepted, None),
        };
        let [accepted_bytes, received_bytes] =
            [self.stored(), self.received].map(|it| listed.info.bytes_in(it));
        let (to, info) = (self.name.clone(), listed.info.clone());
        Ok(FileDelivery {
            bundle: *bundle,
            index: *index,
            to,
            info,
            accepted_bytes,
            received_bytes,
            state,
            outcome,
        })
    }
}

/// Another process may have had it forgotten.
fn find_delivery(tx: &mut Transaction, id: FileCopyId) -> Result<Option<FileDelivery>> {
    let found = tx.records.find(&id.key())?.zip(tx.records.find(&id.file_key())?);
    found.map(|(copy, file)| copy.delivery(tx, &file)).transpose()
}

pub(crate) fn deliveries(tx: &mut Transaction, bundle: BundleId) -> Result<Vec<FileDelivery>> {
    let files = tx.records.all(&records::sent_files().id(&bundle.0))?;
    let copies = tx.records.all(&records::file_copies().id(&bundle.0))?;
    copies.iter().filter_map(|copy| Some(copy.delivery(tx, files.get(usize::from(copy.id.file))?))).collect()
}

pub(super) fn is_any_queued(tx: &mut Transaction, sent: &SentBundle, copy: CopyId) -> Result<bool> {
    // The last is uploaded last.
    for id in (0..sent.files).rev().map(|file| FileCopyId { number: sent.number, file, copy }) {
        if find_delivery(tx, id)?.is_some_and(|it| it.state == FileState::Queued) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// And the ends that are not confirmed.
pub(crate) fn unfinished(tx: &mut Transaction) -> Result<Vec<FileDelivery>> {
    let mut ids = BTreeSet::from_iter(tx.records.all(&records::open_file_copies())?);
    ids.extend(tx.records.all(&records::file_outcomes())?.into_iter().map(|(_, id)| id));
    ids.into_iter().filter_map(|id| find_delivery(tx, id).transpose()).collect()
}

pub(crate) fn take_oldest_outcomes(tx: &mut Transaction, count: usize) -> Result<Vec<FileDelivery>> {
    let oldest = tx.records.between(&records::file_outcomes(), &records::file_outcomes(), count)?;
    let take = |(number, id)| confirm_outcome(tx, number).and_then(|()| find_delivery(tx, id)).transpose();
    oldest.into_iter().filter_map(take).collect()
}

pub(crate) fn confirm_outcome(tx: &mut Transaction, number: u64) -> Result<()> {
    tx.records.delete(&records::file_outcomes().number(number))
}

fn open_key(id: FileCopyId) -> records::Key<FileCopyId> {
    records::open_file_copies().number(id.number).number(id.file).number(id.copy.index)
}

fn add(s: &mut Sender, id: FileCopyId, name: &str) -> Result<()> {
    let copy = FileCopy::new(id, name, &s.tx.records.get(&id.file_key())?.listed);
    s.tx.records.put(&copy.id.key(), &copy)?;
    s.tx.records.put(&open_key(copy.id), &copy.id)?;
    s.files.open.put(copy);
    Ok(())
}

/// It does nothing to one that has ended.
fn change(s: &mut Sender, id: FileCopyId, edit: impl FnOnce(&mut FileCopy)) -> Result<()> {
    let Some(before) = s.files.open.get(&id) else { return Ok(()) };
    let mut copy = before.clone();
    edit(&mut copy);
    if copy == *before {
        return Ok(());
    }
    if copy.course != before.course {
        s.files.refused.remove(&id);
    }
    s.tx.records.put(&id.key(), &copy)?;
    let file = s.tx.records.get(&id.file_key())?;
    if matches!(copy.course, Course::Ended(..)) {
        s.files.open.remove(id);
        s.tx.records.delete(&open_key(id))?;
    } else {
        if (copy.stored(), copy.received) != (before.stored(), before.received) {
            let progress = copy.delivery(s.tx, &file)?;
            s.tx.emit(Event::FileDelivery(progress));
        }
        s.files.open.put(copy);
        s.files.open.set_left_behind(id, false);
    }
    let sent = s.tx.records.find(&records::sent_bundles().id(&file.bundle.0))?;
    erase_if_unneeded(s, sent.as_ref(), id, file)
}

/// For a bundle that will get no more copies.
pub(super) fn erase_unneeded(s: &mut Sender, sent: &SentBundle) -> Result<()> {
    course::files_of(sent, CopyId { bundle: sent.id(), index: 0 }).try_for_each(|id| {
        let file = s.tx.records.get(&id.file_key())?;
        erase_if_unneeded(s, Some(sent), id, file)
    })
}

fn erase_if_unneeded(
    s: &mut Sender,
    sent: Option<&SentBundle>,
    id: FileCopyId,
    mut file: SentFile,
) -> Result<()> {
    // The last copy is uploaded last.
    if file.staging.is_some()
        && s.files.open.of_same_file(id).rev().all(|it| it.accepted == it.pieces || it.course == NOT_TAKEN)
        && !sent.map_or(Ok(false), |sent| may_go_again(s, sent))?
        && let Some(staging) = file.staging.take()
    {
        staging::erase_pieces(s.tx, staging)?;
        s.tx.records.put(&id.file_key(), &file)?;
    }
    Ok(())
}

/// A copy that is still queued can yet be set aside, though its files have ended or are accepted.
fn may_go_again(s: &mut Sender, sent: &SentBundle) -> Result<bool> {
    Ok(sent.queued > 0 || awaits_joiners(s, sent) || super::set_aside::is_kept(s.tx, sent)?)
}

fn end(s: &mut Sender, id: FileCopyId, word: FileState) -> Result<()> {
    if !s.files.open.contains(&id) {
        return Ok(());
    }
    let outcome = Ends::keep(s.tx, records::file_outcomes, id)?;
    change(s, id, |it| {
        let is_sure = it.course == NOT_TAKEN && word != FileState::Delivered;
        it.course = Course::Ended(if is_sure { FileState::Unsupported } else { word }, outcome);
        if word == FileState::Delivered {
            (it.accepted, it.received) = (it.pieces, it.pieces);
        }
    })
}

/// For a copy whose order is stopped for a leaving. A fence could destroy what another copy of this device has sent, so it
/// gets one only as an [orphan](orphans).
fn abandon(s: &mut Sender, id: FileCopyId) -> Result<()> {
    change(s, id, |it| it.is_abandoned = true)?;
    end(s, id, FileState::Unknown)
}

/// Gives up on the copies that had expired by then, and forgets the files that have outlasted their bundles.
pub(super) fn sweep(s: &mut Sender, expired_by: Time) -> Result<()> {
    let overdue = s.files.open.under_way().filter(|(_, passage)| passage.latest_expiry <= expired_by);
    for id in Vec::from_iter(overdue.map(|(copy, _)| copy.id)) {
        end(s, id, FileState::Unknown)?;
    }
    for SentFile { bundle, .. } in
        s.tx.records.all(&records::sent_files())?.into_iter().filter(|it| it.index == 0)
    {
        if s.tx.records.find(&records::sent_bundles().id(&bundle.0))?.is_none() {
            forget_if_told(s, bundle)?;
        }
    }
    staging::sweep(s.tx)
}

fn forget_if_told(s: &mut Sender, bundle: BundleId) -> Result<()> {
    let copies = records::file_copies().id(&bundle.0);
    let mut outcomes = Vec::new();
    for copy in s.tx.records.all(&copies)? {
        let Course::Ended(_, number) = copy.course else { return Ok(()) };
        let is_recent =
            copy.passage.is_some_and(|it| it.expires_at + 2 * s.tx.config.remember_sent > s.passed());
        let may_be_awaited =
            copy.is_abandoned && copy.passage.is_some_and(|it| it.latest_expiry > s.passed());
        if may_be_awaited
            || is_recent && s.tx.records.find(&records::file_outcomes().number(number))?.is_some()
        {
            return Ok(());
        }
        outcomes.push(number);
    }
    outcomes.into_iter().try_for_each(|number| confirm_outcome(s.tx, number))?;
    s.tx.needs_scrub = true;
    s.tx.records.delete(&copies)?;
    s.tx.records.delete(&records::sent_files().id(&bundle.0))
}
