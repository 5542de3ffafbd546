//! Files that bundles have attached, and whether what both ends are told of them holds.
//!
//! A piece that leaves a relay is recorded as a handover of its bundle, so the history's checks of the gate cover it.

use postern_device::{Attachment, Device, Error, FileDelivery, FileState, IncomingFile};
use postern_history::Event;
use postern_wire::limits::{CHUNK_PLAIN_BYTES, PIECE_BYTES};
use postern_wire::{BundleId, Hash, Header, IdMap, IdSet, pb};

use super::hosts::{HostId, Role};
use super::observer::MARKER;
use super::orders::LONG;
use crate::clock::{MS, SECOND, true_time};
use crate::dice::Dice;
use crate::doubts::Answer;
use crate::trace;
use crate::world::World;

/// Pieces of a megabyte are slow to simulate.
const LARGE_FILES_MAX: u32 = 2;
/// The faults that part a file from its bundle.
const PARTING_FAULTS: [&str; 5] = [
    "orders while members move",
    "leaving with bytes queued",
    "phone left off the roster",
    "revocation",
    "standby takes over",
];

pub(crate) struct Files {
    /// Of its own, so that a seed without files has the course that it would have if there were no such thing.
    dice: Dice,
    /// The percentage of bundles that have some.
    share: u64,
    large_left: u32,
    /// A fault needs the next bundle to have some.
    are_due: bool,
    /// By bundle: its files' ids and hashes.
    sent: IdMap<BundleId, Vec<(BundleId, Hash)>>,
    /// Those that a damaged store had lost when their bundles were sent again.
    lost: IdSet<BundleId>,
    /// By a piece's id: its file's.
    pieces: IdMap<BundleId, BundleId>,
    /// Each by file and recipient. `missed` has those of which a sender was told that they never come whole.
    declined: IdSet<(BundleId, String)>,
    missed: IdSet<(BundleId, String)>,
    last_handed: IdSet<(BundleId, String)>,
    accepted: IdSet<(BundleId, String)>,
    delivered: IdSet<(BundleId, String)>,
    /// The phones whose stores have shown their last restores.
    evident_copies: IdSet<HostId>,
    /// Some copy of the recipient has been told of their ends.
    ended: IdSet<(BundleId, String)>,
    /// The edges on which a restored sender has written again, so as to hear of the files that it has forgotten.
    revisited: IdSet<(HostId, HostId)>,
}

impl Files {
    pub(crate) fn draw(seed: u64, may_have_any: bool) -> Self {
        let mut dice = Dice::new(seed.rotate_left(32) ^ 0xf11e);
        let share = if may_have_any { dice.one_of([0, 0, 10, 50]) } else { 0 };
        let large_left = if share > 0 && dice.percent(15) { LARGE_FILES_MAX } else { 0 };
        let (sent, pieces, declined, missed, last_handed, accepted, delivered, ended, revisited) =
            Default::default();
        Self {
            dice,
            share,
            large_left,
            sent,
            pieces,
            declined,
            missed,
            last_handed,
            accepted,
            are_due: false,
            lost: IdSet::default(),
            delivered,
            evident_copies: IdSet::default(),
            ended,
            revisited,
        }
    }

    /// A seed with such a fault gets a second chance of having files.
    pub(crate) fn draw_beside<'a>(&mut self, mut faults: impl Iterator<Item = &'a str>) {
        if self.share == 0 && faults.any(|it| PARTING_FAULTS.contains(&it)) {
            self.share = self.dice.one_of([0, 50]);
        }
    }

    pub(crate) fn may_be_large(&self) -> bool {
        self.large_left > 0
    }

    /// For a new bundle.
    pub(super) fn make_up(&mut self, may_be_large: bool) -> Vec<Vec<u8>> {
        let count =
            if self.dice.percent(self.share) || self.are_due { self.dice.one_of([1, 1, 3]) } else { 0 };
        let content = |_| {
            let is_large = may_be_large && self.large_left > 0;
            self.large_left -= u32::from(is_large);
            let bytes = self.dice.spread(20..3 * CHUNK_PLAIN_BYTES as u64) as usize;
            let mut content = [MARKER, &self.dice.bytes::<8>()].concat();
            content.resize(bytes + if is_large { 2 * PIECE_BYTES } else { 0 }, b'.');
            content
        };
        (0..count).map(content).collect()
    }

    pub(super) fn note_sent(&mut self, bundle: BundleId, ids: &[BundleId], contents: &[Vec<u8>]) {
        let files = Vec::from_iter(ids.iter().zip(contents).map(|(id, content)| (*id, Hash::of(&[content]))));
        self.sent.extend((!files.is_empty()).then_some((bundle, files)));
    }

    /// Returns whether the contents are those of the first bundle's files, in their order. A damaged store may lack some.
    /// The new bundle lists those too, under ids that no relay learns with a piece.
    pub(super) fn note_resent(
        &mut self,
        [first, new]: [BundleId; 2],
        (ids, contents): (&[BundleId], &[Vec<u8>]),
        may_lack_some: bool,
    ) -> bool {
        let mut kept = ids.iter().zip(contents).map(|(id, content)| (*id, Hash::of(&[content]))).peekable();
        let mut files = self.sent.get(&first).cloned().unwrap_or_default();
        for (id, hash) in &mut files {
            *id =
                kept.next_if(|(_, it)| it == hash).map_or_else(|| BundleId(self.dice.bytes()), |(id, _)| id);
            self.lost.extend((!ids.contains(id)).then_some(*id));
        }
        let is_whole = contents.len() == files.len();
        self.sent.extend((!files.is_empty()).then_some((new, files)));
        kept.next().is_none() && (may_lack_some || is_whole)
    }

    fn listed(&self, bundle: BundleId, index: u16) -> (BundleId, Hash) {
        self.sent[&bundle][usize::from(index)]
    }

    /// Of a piece, the bundle that lists its file.
    pub(super) fn bundle_of(&self, piece: BundleId) -> Option<BundleId> {
        let file = self.pieces.get(&piece)?;
        self.sent.iter().find(|(_, files)| files.iter().any(|(id, _)| id == file)).map(|(bundle, _)| *bundle)
    }
}

/// Stores the files for `send`, and discards them unless that takes them.
pub(super) fn attach<T>(
    device: &mut Device,
    contents: &[Vec<u8>],
    send: impl FnOnce(&mut Device, &[Attachment]) -> Result<T, Error>,
) -> Result<(T, Vec<BundleId>), Error> {
    let mut files = Vec::new();
    let stored = contents.iter().try_for_each(|content| {
        let mut sealer = device.begin_file("report.txt", "text/plain")?;
        let pieces = content.chunks(PIECE_BYTES).filter_map(|piece| sealer.seal(piece).transpose());
        device.store_pieces(&pieces.collect::<Result<Vec<_>, _>>()?).map(|()| files.push(sealer.finish()))
    });
    let sent = stored.and_then(|()| send(device, &files));
    files.iter().filter(|_| sent.is_err()).try_for_each(|file| device.discard_file(file.staging))?;
    Ok((sent?, files.iter().map(Attachment::id).collect()))
}

impl World {
    pub(crate) fn with_a_file<T>(&mut self, send: impl FnOnce(&mut Self) -> T) {
        self.files.are_due = true;
        send(self);
        self.files.are_due = false;
    }

    pub(crate) fn put_files_off(&mut self, host: HostId, are_put_off: bool) {
        self.act(host, |device| device.put_files_off(are_put_off));
        self.wake(host);
    }

    pub(crate) fn note_restore(&mut self, host: HostId, shows: bool) {
        self.files.evident_copies.remove(&host);
        self.files.evident_copies.extend(shows.then_some(host));
    }

    /// Thieves ask for every file that there is.
    pub(super) fn observe_submitted_piece(&mut self, header: &Header) {
        let Some(file) = header.file.map(|file| file.id) else { return };
        self.files.pieces.insert(header.bundle(), file);
        let (lane, file) = (header.grant.to_bytes(), file.to_bytes());
        let wanted = pb::WantedFile { lane, file, from: 1, pieces: u32::MAX, ..Default::default() };
        for host in &mut self.hosts {
            if let Role::Thief(thief) = &mut host.role {
                thief.want(&wanted);
            }
        }
        self.observer.files.extend((!self.observer.files.contains(&wanted)).then_some(wanted));
    }

    pub(super) fn observe_handed_piece(&mut self, piece: BundleId, device: &str) {
        let copy = (self.files.pieces[&piece], device.to_owned());
        if self.files.missed.contains(&copy) {
            self.fail(
                "files",
                format!("a piece of {} left for {device}, after its sender heard of its end", copy.0),
            );
        }
        self.files.last_handed.extend((piece == copy.0).then_some(copy));
    }

    /// At times the recipient declines one, or puts them all off for a while.
    pub(super) fn consider_files(&mut self, host: HostId, files: &[IncomingFile]) {
        for &IncomingFile { number, bundle, index, .. } in files {
            let (delay, id) = (self.files.dice.spread(MS..10 * SECOND), self.files.listed(bundle, index).0);
            if self.files.dice.percent(10) {
                self.after(delay, move |world| world.decline(host, number, bundle, id));
            } else if self.files.dice.percent(20) {
                self.act(host, |device| device.put_files_off(true));
                self.after(delay, move |world| world.put_files_off(host, false));
            }
        }
    }

    fn decline(&mut self, host: HostId, number: u64, bundle: BundleId, file: BundleId) {
        // A restored phone gives its numbers to other files.
        let files = self.device(host).map(|device| device.files().expect("memory can be read"));
        let is_it =
            |it: &IncomingFile| it.number == number && self.files.listed(it.bundle, it.index).0 == file;
        if self.is_running(host) && files.iter().flatten().any(is_it) {
            tracing::trace!("{} declines {file} of {bundle}", self.name(host));
            self.files.declined.insert((file, self.name(host)));
            self.act(host, |device| device.remove_file(number).ok());
            self.wake(host);
        }
    }

    pub(super) fn take_file(&mut self, host: HostId, file: &IncomingFile) -> Result<(), Error> {
        if !file.state.is_end() {
            return Ok(());
        }
        tracing::trace!("{file:?}");
        let ((id, hash), name) = (self.files.listed(file.bundle, file.index), self.name(host));
        let (sender, copy) = (self.observer.senders[&file.bundle], (id, name.clone()));
        let is_true = match file.state {
            FileState::Delivered => {
                trace::count(if file.info.pieces() > 1 {
                    "file of several pieces delivered"
                } else {
                    "file delivered"
                });
                let device = self.device(host).expect("it has just told of the file");
                let pieces = (0..).map_while(|index| device.read_piece(file.number, index).transpose());
                Hash::of(&[&pieces.collect::<Result<Vec<_>, _>>()?.concat()]) == hash
                    && file.info.sha256 == hash
            }
            FileState::Cancelled => self.may_be_cancelled(file.bundle, &name),
            FileState::Expired => self.may_have_expired(file.bundle),
            FileState::Withheld => self.was_ever_revoked(sender, host),
            FileState::NotMember => self.is_order(file.bundle),
            FileState::Restored => self.was_restored(host),
            FileState::Damaged => {
                self.may_be_orphan(sender, &copy)
                    && !(self.files.delivered.contains(&copy) && self.files.evident_copies.contains(&host))
            }
            FileState::Unknown => self.may_be_orphan(sender, &copy) && self.was_restored(host),
            _ => false,
        };
        if !is_true {
            self.fail("files", format!("{name} was wrongly told {file:?}"));
        }
        self.files.delivered.extend((file.state == FileState::Delivered).then(|| copy.clone()));
        self.files.ended.insert(copy);
        self.act(host, |device| device.remove_file(file.number)).transpose()?;
        self.wake(host);
        Ok(())
    }

    pub(super) fn take_file_delivery(&mut self, host: HostId, told: &FileDelivery) -> Result<(), Error> {
        let copy = (self.files.listed(told.bundle, told.index).0, told.to.clone());
        self.files.accepted.extend((told.state == FileState::Accepted).then(|| copy.clone()));
        let Some(outcome) = told.outcome else { return Ok(()) };
        tracing::trace!("{told:?}");
        // One that was queued undated can be dated and expire in one turn.
        self.review_dates(host);
        self.note_end(Answer::FileEnd, (told.bundle, &told.to), told.state == FileState::Unknown);
        let has_cause = match told.state {
            FileState::Cancelled => Some(self.may_be_cancelled(told.bundle, &told.to)),
            FileState::Expired => Some(self.may_have_expired(told.bundle)),
            FileState::NotMember => Some(self.is_order(told.bundle)),
            FileState::Withheld => {
                let mut phones = self.observer.device_ids.keys();
                Some(phones.any(|&to| self.name(to) == told.to && self.was_ever_revoked(host, to)))
            }
            _ => None,
        };
        let is_true = match told.state {
            FileState::Delivered => self.files.last_handed.contains(&copy),
            FileState::Declined => self.files.declined.contains(&copy),
            FileState::Unknown | FileState::Unsent => true,
            FileState::Damaged => self.restores(host) > 1 || self.files.lost.contains(&copy.0),
            _ => has_cause == Some(true) && !self.files.last_handed.contains(&copy),
        };
        if !is_true {
            self.fail("files", format!("{} was wrongly told {told:?}", self.name(host)));
        } else if has_cause.is_some() {
            trace::count("sender told that a file was stopped");
            self.files.missed.insert(copy);
        }
        self.act(host, |device| device.confirm_file_outcomes(&[outcome])).transpose().map(drop)
    }

    /// By the history, since the phone may have been stolen since.
    fn restores(&self, host: HostId) -> usize {
        let (device, history) = (format!("device:{}", self.name(host)), self.observer.history.iter());
        history.filter(|it| matches!(it, Event::Fault { action, target, .. } if action == "rollback" && *target == device)).count()
    }

    pub(crate) fn was_restored(&self, host: HostId) -> bool {
        self.restores(host) > 0
    }

    /// Whether its sender may have lost the file before it was accepted. A second restore can bring it back.
    fn may_be_orphan(&self, sender: HostId, copy: &(BundleId, String)) -> bool {
        self.restores(sender) > usize::from(self.files.accepted.contains(copy))
    }

    /// Unless each request was refused.
    fn may_be_cancelled(&self, bundle: BundleId, name: &str) -> bool {
        let (text, history) = (bundle.to_string(), self.observer.history.iter());
        let asked =
            history.filter(|it| matches!(it, Event::CancelAsked { id, to, .. } if *id == text && to == name));
        asked.count() > self.cancellations.refusals(bundle, name)
    }

    pub(crate) fn was_asked_to_cancel(&self, bundle: BundleId, name: &str) -> bool {
        let text = bundle.to_string();
        self.observer
            .history
            .iter()
            .any(|it| matches!(it, Event::CancelAsked { id, to, .. } if *id == text && to == name))
    }

    pub(crate) fn is_order(&self, bundle: BundleId) -> bool {
        let text = bundle.to_string();
        self.observer.history.iter().any(|it| matches!(it, Event::Ordered { id, .. } if *id == text))
    }

    /// By the date that the bundle itself is judged by, which is checked against true time.
    pub(crate) fn may_have_expired(&self, bundle: BundleId) -> bool {
        let margin = postern_history::Options::default().expiry_margin;
        let (text, by) = (bundle.to_string(), (true_time(self.now()) + margin).0 * MS);
        let mut history = self.observer.history.iter();
        history.any(|it| matches!(it, Event::Sent { id, expires_at, .. } if *id == text && *expires_at <= by))
    }

    /// A file on an open edge that either end still has under way, or whose recipient has read of it and of no end.
    pub(crate) fn unsettled_file(&mut self) -> Option<String> {
        for edge in self.roster.edges.clone() {
            if edge.until < self.now() + 3 * SECOND || !self.roster.is_open(edge.from, edge.to) {
                continue;
            }
            let (sender, name, is_sender_restored) =
                (self.name(edge.from), self.name(edge.to), self.was_restored(edge.from));
            let may_have_forgotten = is_sender_restored || self.was_restored(edge.to);
            let Some(recipient) = self.phone(edge.to) else { continue };
            let mut coming = recipient.logic.as_mut()?.files().expect("memory can be read");
            coming.retain(|file| file.from == sender);
            let sent = self.act(edge.from, |device| device.sent_files().expect("memory can be read"));
            let is_sender_stolen = matches!(self.hosts[edge.from].role, Role::Thief(_));
            // A sender that cannot learn whether the bundle came has to offer its files until they expire.
            let is_due =
                |it: &FileDelivery| it.to == name && (!may_have_forgotten || self.was_read(it.bundle, &name));
            if let Some(file) = sent.iter().flatten().find(|it| is_due(it)) {
                return Some(format!("{sender} still has {file:?}, and {name} has {coming:?}"));
            } else if !coming.is_empty() && !is_sender_stolen {
                if is_sender_restored && self.files.revisited.insert((edge.from, edge.to)) {
                    self.send(edge.from, &[edge.to], LONG);
                }
                return Some(format!("{name} waits for {coming:?}, which nobody is sending"));
            } else if let Some(file) = self.file_without_end(edge.from, &name)
                && !self.was_ever_revoked(edge.from, edge.to)
            {
                return Some(format!("{name} has read of the file {file}, and heard no more"));
            }
        }
        None
    }

    fn was_read(&self, bundle: BundleId, name: &str) -> bool {
        let (text, mut history) = (bundle.to_string(), self.observer.history.iter());
        history
            .any(|line| matches!(line, Event::Delivered { id, device, .. } if *id == text && device == name))
    }

    /// An accepted one that is still valid, and that its sender has not stopped.
    fn file_without_end(&self, sender: HostId, name: &str) -> Option<BundleId> {
        let Files { sent, accepted, ended, declined, missed, last_handed, .. } = &self.files;
        let is_owed = |bundle: BundleId| {
            self.observer.senders[&bundle] == sender
                && self.was_read(bundle, name)
                && !self.observer.was_stopped_after_reading(bundle, name)
                && !self.may_have_expired(bundle)
                && !self.was_asked_to_cancel(bundle, name)
        };
        let files = sent.iter().flat_map(|(bundle, files)| files.iter().map(|(file, _)| (*bundle, *file)));
        let open = files.filter(|&(bundle, file)| {
            let copy = (file, name.to_owned());
            accepted.contains(&copy)
                && !self.observer.has_signed_off_for_leaving(file, name)
                && ![ended, declined, missed, last_handed].iter().any(|it| it.contains(&copy))
                && is_owed(bundle)
        });
        open.map(|(_, file)| file).min()
    }
}
