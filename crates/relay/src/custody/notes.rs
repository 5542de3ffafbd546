//! What a mailbox's custodians are told about it: which bundles are cancelled, which its device has given up, which were accepted,
//! which files it waits for, and how and when its device is woken.
//! Of two notes on one subject, the one that lasts longer wins.

mod comparing;
mod slips;

pub(crate) use slips::BegunFile;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::time::Duration;

use postern_store::{Location, Room, Store, SyncPoint};
use postern_wire::{BootTime, BundleId, DeviceId, GrantId, IdMap, Message, Partition, Time, WireError, pb};

use super::record;
use crate::work::counted;

pub(crate) const NOTES_A_FRAME: usize = 1_000;
/// What a device has given up is kept like a bundle that is cancelled on this edge. So relays of release 0.3.0 pass it on.
pub(crate) const NO_GRANT: GrantId = GrantId([0; 16]);
/// In a note about a whole edge.
pub(crate) const NO_BUNDLE: BundleId = BundleId([0; 16]);
/// Release 0.4.0 noted on this edge when a bundle was first queued. Such notes are dropped, from disks and from merges.
const ATTEMPTS: GrantId = GrantId([u8::MAX; 16]);
const REWRITTEN_AT_ONCE: usize = 256;
const PRUNE_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    #[default]
    WakeToken,
    WakeCall,
    WakePause,
    Cancelled(GrantId, BundleId),
    Acceptance(GrantId),
    FalseReceipt(GrantId),
    /// By lane and file.
    Slip(GrantId, BundleId),
}

impl Subject {
    /// Its device's key opens a slip, so that is erased with the rest of an edge that ends.
    fn free(self, store: &mut Store, at: Location) {
        match self {
            Self::Slip(lane, _) => store.free_secret(at, super::mail::subject(lane)),
            _ => store.free(at),
        }
    }

    fn is_give_up(self) -> bool {
        matches!(self, Self::Cancelled(NO_GRANT, _))
    }

    fn is_slip(self) -> bool {
        matches!(self, Self::Slip(..))
    }

    fn is_attempt(self) -> bool {
        matches!(self, Self::Cancelled(ATTEMPTS, _))
    }
}

/// A position among one mailbox's notes. The default is the first.
#[derive(Clone, Copy, Default)]
pub(super) struct NextNote(Subject);

struct Note {
    until: Time,
    wake_token: Box<str>,
    told_of: u64,
    repeat_after: u32,
    is_cancellation: bool,
    is_for_leaving: bool,
    is_for_value: bool,
    file_fault: i32,
    /// A cancelled bundle's run and sequence number.
    position: (u64, u64),
    acceptance: Box<[u8]>,
    slip: Option<Box<pb::Slip>>,
    /// `None` if the disk had no room.
    at: Option<Location>,
}

struct Mailbox {
    partition: Partition,
    notes: BTreeMap<Subject, Note>,
    /// How many of them are on [`NO_GRANT`], by whether they are for replaced values.
    give_ups: [usize; 2],
    slips: usize,
    /// Where the last slip is durable.
    slips_synced_at: SyncPoint,
    /// As its device has said with the last slips that it left.
    holds_receipts: bool,
}

#[derive(Default)]
pub(crate) struct Notes {
    mailboxes: IdMap<DeviceId, Mailbox>,
    /// The mailboxes with cancellations that their devices' sockets have yet to be checked for.
    newly_fenced: BTreeSet<DeviceId>,
    prune_at: BootTime,
    slip_review: slips::Review,
}

fn parse(note: &pb::Note) -> Result<(DeviceId, Subject), WireError> {
    let subject = match note.grant.is_empty() {
        true if note.told_of != 0 => Subject::WakeCall,
        true if note.is_pause => Subject::WakePause,
        true => Subject::WakeToken,
        false if !note.slip.is_empty() => slips::subject(&pb::Slip::decode(note.slip.clone())?)?,
        false if note.is_false_receipt => Subject::FalseReceipt(GrantId::parse(&note.grant)?),
        false if !note.acceptance.is_empty() => Subject::Acceptance(GrantId::parse(&note.grant)?),
        false => Subject::Cancelled(GrantId::parse(&note.grant)?, BundleId::parse(&note.bundle)?),
    };
    Ok((DeviceId::parse(&note.device)?, subject))
}

/// It lasts for good, as an edge's last receipts do.
pub(crate) fn false_receipt_note(device: DeviceId, partition: Partition, grant: GrantId) -> pb::Note {
    let (device, grant, bundle) = (device.to_bytes(), grant.to_bytes(), NO_BUNDLE.to_bytes());
    pb::Note {
        device,
        partition,
        grant,
        bundle,
        until: u64::MAX,
        is_false_receipt: true,
        ..Default::default()
    }
}

impl Note {
    fn to_wire(&self, device: DeviceId, partition: Partition, subject: Subject) -> pb::Note {
        let (grant, bundle) = match subject {
            Subject::WakeToken | Subject::WakeCall | Subject::WakePause => Default::default(),
            Subject::Cancelled(grant, bundle) => (grant.to_bytes(), bundle.to_bytes()),
            Subject::Slip(..) => (NO_GRANT.to_bytes(), NO_BUNDLE.to_bytes()),
            Subject::Acceptance(grant) | Subject::FalseReceipt(grant) => {
                (grant.to_bytes(), NO_BUNDLE.to_bytes())
            }
        };
        let wake_token = self.wake_token.to_string();
        pb::Note {
            device: device.to_bytes(),
            partition,
            until: self.until.0,
            grant,
            bundle,
            wake_token,
            told_of: self.told_of,
            repeat_after: self.repeat_after,
            is_cancellation: self.is_cancellation,
            is_for_leaving: self.is_for_leaving,
            is_for_value: self.is_for_value,
            file_fault: self.file_fault,
            run: self.position.0,
            seq: self.position.1,
            is_pause: subject == Subject::WakePause,
            is_false_receipt: matches!(subject, Subject::FalseReceipt(_)),
            acceptance: self.acceptance.to_vec().into(),
            slip: self.slip.as_ref().map(|it| it.encode_to_vec().into()).unwrap_or_default(),
        }
    }

    fn free(&self, store: &mut Store, subject: Subject) {
        self.at.into_iter().for_each(|at| subject.free(store, at));
    }
}

impl Notes {
    /// Returns whether the subject's note is durable at the store's present sync point.
    pub(super) fn keep(&mut self, store: &mut Store, new: &pb::Note) -> Result<bool, WireError> {
        let (device, subject) = parse(new)?;
        if subject.is_attempt() {
            return Ok(false);
        }
        let known =
            self.get(device, subject).map(|known| (known.until.0, known.at.is_some(), known.is_cancellation));
        if known.is_none() && matches!(subject, Subject::Cancelled(..)) {
            self.newly_fenced.insert(device);
        }
        // Nobody waits for a note on waking. If the disk is behind, a later merge has it written.
        let has_room = match store.room() {
            Room::Plenty => true,
            Room::Busy => {
                matches!(subject, Subject::Cancelled(..) | Subject::FalseReceipt(_) | Subject::Slip(..))
            }
            // A bundle is freed only once its slips are saved.
            Room::Full => subject.is_slip() && store.has_reserve_for_freeing(),
        };
        if known < Some((new.until, has_room, new.is_cancellation)) {
            let at = has_room.then(|| record::append_note(store, &new.encode_to_vec()));
            self.insert(store, new, at)?;
            if subject.is_slip() && has_room {
                self.mailboxes.entry(device).and_modify(|it| it.slips_synced_at = store.sync_point());
            }
        }
        Ok(self.get(device, subject).is_some_and(|note| note.at.is_some()))
    }

    pub(super) fn has_subject_of(&self, note: &pb::Note) -> Result<bool, WireError> {
        parse(note).map(|(device, subject)| self.get(device, subject).is_some())
    }

    pub(super) fn take_newly_fenced(&mut self) -> BTreeSet<DeviceId> {
        std::mem::take(&mut self.newly_fenced)
    }

    pub(super) fn recover(
        &mut self,
        store: &mut Store,
        at: Location,
        found: &pb::Note,
    ) -> Result<(), WireError> {
        let (device, subject) = parse(found)?;
        let is_outdone =
            |known: &Note| (known.until.0, known.is_cancellation) >= (found.until, found.is_cancellation);
        if subject.is_attempt() || self.get(device, subject).is_some_and(is_outdone) {
            subject.free(store, at);
            return Ok(());
        }
        self.insert(store, found, Some(at))
    }

    fn insert(&mut self, store: &mut Store, new: &pb::Note, at: Option<Location>) -> Result<(), WireError> {
        let (device, subject) = parse(new)?;
        let blank = || Mailbox {
            partition: new.partition,
            notes: BTreeMap::new(),
            give_ups: [0; 2],
            slips: 0,
            slips_synced_at: SyncPoint::default(),
            holds_receipts: false,
        };
        let note = Note {
            until: Time(new.until),
            wake_token: new.wake_token[..].into(),
            told_of: new.told_of,
            repeat_after: new.repeat_after,
            is_cancellation: new.is_cancellation,
            is_for_leaving: new.is_for_leaving,
            is_for_value: new.is_for_value,
            file_fault: new.file_fault,
            position: (new.run, new.seq),
            acceptance: new.acceptance[..].into(),
            slip: subject.is_slip().then(|| pb::Slip::decode(&new.slip[..]).map(Box::new)).transpose()?,
            at,
        };
        if note.slip.as_ref().is_some_and(|it| it.is_taken_whole) {
            self.slip_review.whole_takers.insert(device);
        }
        let mailbox = self.mailboxes.entry(device).or_insert_with(blank);
        let old = mailbox.notes.insert(subject, note);
        if subject.is_give_up() {
            mailbox.give_ups[usize::from(new.is_for_value)] += 1;
            old.iter().for_each(|old| mailbox.give_ups[usize::from(old.is_for_value)] -= 1);
        }
        mailbox.slips += usize::from(old.is_none() && subject.is_slip());
        old.iter().for_each(|old| old.free(store, subject));
        Ok(())
    }

    fn get(&self, device: DeviceId, subject: Subject) -> Option<&Note> {
        self.mailboxes.get(&device)?.notes.get(&subject)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.mailboxes.is_empty()
    }

    pub(crate) fn is_cancelled(&self, device: DeviceId, grant: GrantId, bundle: BundleId) -> bool {
        self.get(device, Subject::Cancelled(grant, bundle)).is_some()
    }

    pub(crate) fn fence(&self, device: DeviceId, grant: GrantId, bundle: BundleId) -> Option<pb::Note> {
        let (mailbox, subject) = (self.mailboxes.get(&device)?, Subject::Cancelled(grant, bundle));
        Some(mailbox.notes.get(&subject)?.to_wire(device, mailbox.partition, subject))
    }

    /// A file's id starts with its run.
    pub(crate) fn file_fence(&self, device: DeviceId, lane: GrantId, run: u64) -> Option<pb::FileFence> {
        let id = |rest: u64| BundleId((u128::from(run) << 64 | u128::from(rest)).to_be_bytes());
        let [first, last] = [0, u64::MAX].map(|rest| Subject::Cancelled(lane, id(rest)));
        let (_, note) = self.mailboxes.get(&device)?.notes.range(first..=last).next()?;
        Some(pb::FileFence { is_cancellation: note.is_cancellation, fault: note.file_fault })
    }

    /// Whether its fence is at the wish of the sender's application.
    pub(crate) fn is_cancellation(&self, device: DeviceId, grant: GrantId, bundle: BundleId) -> bool {
        self.get(device, Subject::Cancelled(grant, bundle)).is_some_and(|note| note.is_cancellation)
    }

    pub(crate) fn is_for_leaving(&self, device: DeviceId, grant: GrantId, bundle: BundleId) -> bool {
        self.get(device, Subject::Cancelled(grant, bundle)).is_some_and(|note| note.is_for_leaving)
    }

    pub(crate) fn file_fault(&self, device: DeviceId, lane: GrantId, file: BundleId) -> i32 {
        self.get(device, Subject::Cancelled(lane, file)).map_or(0, |note| note.file_fault)
    }

    pub(crate) fn acceptance(&self, device: DeviceId, grant: GrantId) -> Option<pb::Acceptance> {
        pb::Acceptance::decode(&*self.get(device, Subject::Acceptance(grant))?.acceptance).ok()
    }

    pub(crate) fn has_had_false_receipt(&self, device: DeviceId, grant: GrantId) -> bool {
        self.get(device, Subject::FalseReceipt(grant)).is_some()
    }

    /// Without the slips, which come and go all the time.
    pub(crate) fn count(&self, device: DeviceId) -> usize {
        self.mailboxes.get(&device).map_or(0, |mailbox| mailbox.notes.len() - mailbox.slips)
    }

    pub(crate) fn count_cancelled(&self, device: DeviceId, grant: GrantId) -> usize {
        let [first, last] = [0, u8::MAX].map(|byte| Subject::Cancelled(grant, BundleId([byte; 16])));
        self.mailboxes.get(&device).map_or(0, |mailbox| counted(mailbox.notes.range(first..=last)).count())
    }

    pub(crate) fn count_give_ups(&self, device: DeviceId, are_for_values: bool) -> usize {
        self.mailboxes.get(&device).map_or(0, |mailbox| mailbox.give_ups[usize::from(are_for_values)])
    }

    /// How long the device's mark lasts.
    pub(crate) fn give_up(&self, device: DeviceId, mark: BundleId) -> Option<Time> {
        self.get(device, Subject::Cancelled(NO_GRANT, mark)).map(|note| note.until)
    }

    /// The token, which is empty once it is taken back, and how long it lasts.
    pub(crate) fn wake_token(&self, device: DeviceId) -> Option<(&str, Time)> {
        self.get(device, Subject::WakeToken).map(|note| (&*note.wake_token, note.until))
    }

    /// The digest of the mail that the last call told of, how long the note lasts, and when that call is repeated.
    pub(crate) fn last_wake_call(&self, device: DeviceId) -> Option<(u64, Time, Duration)> {
        self.get(device, Subject::WakeCall)
            .map(|note| (note.told_of, note.until, Duration::from_secs(note.repeat_after.into())))
    }

    /// The token that is not to be called, and until when.
    pub(crate) fn wake_pause(&self, device: DeviceId) -> Option<(&str, Time)> {
        self.get(device, Subject::WakePause).map(|note| (&*note.wake_token, note.until))
    }

    pub(crate) fn devices(&self) -> impl Iterator<Item = DeviceId> {
        self.mailboxes.keys().copied()
    }

    /// Writes the record again if it is still needed.
    pub(super) fn sweep(&mut self, store: &mut Store, at: Location, record: &[u8]) -> Option<()> {
        let (device, subject) = parse(&pb::Note::decode(record).ok()?).ok()?;
        let note = self.mailboxes.get_mut(&device)?.notes.get_mut(&subject).filter(|it| it.at == Some(at))?;
        note.at = Some(record::append_note(store, record));
        subject.free(store, at);
        Some(())
    }

    /// Looks at some of the device's notes. Returns where to go on, unless those were the last.
    pub(super) fn rewrite_if(
        &mut self,
        store: &mut Store,
        device: DeviceId,
        NextNote(from): NextNote,
        picked: &dyn Fn(Location) -> bool,
    ) -> Option<NextNote> {
        let Mailbox { partition, notes, .. } = self.mailboxes.get_mut(&device)?;
        let mut notes = counted(notes.range_mut(from..));
        let some = notes.by_ref().take(REWRITTEN_AT_ONCE);
        for (subject, note) in some.filter(|(_, note)| note.at.is_some_and(picked)) {
            let moved =
                record::append_note(store, &note.to_wire(device, *partition, *subject).encode_to_vec());
            note.free(store, *subject);
            note.at = Some(moved);
        }
        notes.next().map(|(subject, _)| NextNote(*subject))
    }

    /// `early` is a time that has surely come.
    pub(super) fn prune(&mut self, store: &mut Store, now: BootTime, early: Time) {
        if now >= self.prune_at {
            self.prune_at = now + PRUNE_INTERVAL;
            self.drop_if(store, |_, note| note.until <= early);
        }
    }

    pub(super) fn keep_only(&mut self, store: &mut Store, kept: &dyn Fn(Partition) -> bool) {
        self.drop_if(store, |partition, _| !kept(partition));
    }

    fn drop_if(&mut self, store: &mut Store, doomed: impl Fn(Partition, &Note) -> bool) {
        self.mailboxes.retain(|_, mailbox| {
            let partition = mailbox.partition;
            mailbox.drop_if(store, .., |note| doomed(partition, note));
            !mailbox.notes.is_empty()
        });
    }
}

impl Mailbox {
    fn drop_if(
        &mut self,
        store: &mut Store,
        among: impl RangeBounds<Subject>,
        mut doomed: impl FnMut(&Note) -> bool,
    ) {
        for (subject, note) in self.notes.extract_if(among, |_, note| doomed(note)) {
            self.give_ups[usize::from(note.is_for_value)] -= usize::from(subject.is_give_up());
            self.slips -= usize::from(subject.is_slip());
            note.free(store, subject);
        }
    }
}
