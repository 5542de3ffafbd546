//! The notes that a device leaves for its other copies, each of a file that it has not signed for. See [`pb::Slip`].

use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds, RangeInclusive};
use std::time::Duration;

use postern_gate::{Gate, Stamp, Verdict};
use postern_wire::limits::{SLIP_AFTERLIFE, SLIP_BYTES_MAX, SLIPS_MAX};
use postern_wire::{
    BootTime, BundleId, DeviceId, GrantId, Message, MissionTag, Partition, Place, Time, WireError, pb,
};

use super::{NO_BUNDLE, NO_GRANT, Subject};
use crate::custody::{Custody, Directory, Edge, mail};
use crate::work::{self, Slice, counted};

const REVIEW_INTERVAL: Duration = Duration::from_secs(10);
const FIRST: Subject = Subject::Slip(NO_GRANT, NO_BUNDLE);

/// The search for slips that are no longer needed.
#[derive(Default)]
pub(super) struct Review {
    unreviewed: Vec<DeviceId>,
    next_at: BootTime,
    /// The devices that have left a slip for a file that they take whole.
    pub(super) whole_takers: BTreeSet<DeviceId>,
}

/// A part of a file whose recipient signs for no piece before it has them all.
pub(crate) struct BegunFile<'a> {
    pub(crate) slip: &'a pb::Slip,
    pub(crate) lane: &'a Edge,
    pub(crate) pieces: u64,
}

pub(super) fn subject(slip: &pb::Slip) -> Result<Subject, WireError> {
    Ok(Subject::Slip(GrantId::parse(&slip.lane)?, BundleId::parse(&slip.file)?))
}

fn all_on(lane: GrantId) -> RangeInclusive<Subject> {
    Subject::Slip(lane, NO_BUNDLE)..=Subject::Slip(lane, BundleId([u8::MAX; _]))
}

fn last_piece(slip: &pb::Slip) -> Option<(GrantId, Place)> {
    Some((GrantId::parse(&slip.lane).ok()?, Place::of_piece(BundleId::parse(&slip.file).ok()?, slip.pieces)))
}

fn is_signed_for(directory: &Directory, slip: &pb::Slip) -> bool {
    last_piece(slip)
        .is_some_and(|(lane, last)| directory.queue(lane).is_some_and(|it| it.is_acknowledged(&last)))
}

fn ended_edge(directory: &Directory, gate: &Gate, slip: &pb::Slip) -> Option<GrantId> {
    let terms = directory.edge(GrantId::parse(&slip.lane).ok()?.other_lane())?.terms;
    gate.ended(&terms).map(|_| terms.grant)
}

impl Custody {
    /// They last until `latest` at most. Returns whether all are durable at the present sync point.
    pub(crate) fn keep_slips(
        &mut self,
        device: DeviceId,
        partition: Partition,
        left: &pb::Slips,
        latest: Time,
    ) -> bool {
        let kept =
            counted(left.slips.iter()).filter(|it| self.keep_slip(device, partition, it, latest)).count();
        if let Some(mailbox) = self.notes.mailboxes.get_mut(&device).filter(|_| kept > 0) {
            mailbox.holds_receipts = left.holds_receipts;
        }
        kept == left.slips.len()
    }

    fn keep_slip(&mut self, device: DeviceId, partition: Partition, slip: &pb::Slip, latest: Time) -> bool {
        let has_room = self.notes.mailboxes.get(&device).is_none_or(|mailbox| {
            mailbox.slips < SLIPS_MAX || subject(slip).is_ok_and(|it| mailbox.notes.contains_key(&it))
        });
        let note = pb::Note {
            device: device.to_bytes(),
            partition,
            // Of two notes the later one is kept, and a gateway may take over a file that another process has read of.
            until: (Time(slip.expires_at).min(latest) + SLIP_AFTERLIFE).0 + u64::from(slip.is_taken_whole),
            grant: NO_GRANT.to_bytes(),
            bundle: NO_BUNDLE.to_bytes(),
            slip: slip.encode_to_vec().into(),
            ..Default::default()
        };
        has_room && slip.sealed.len() <= SLIP_BYTES_MAX && self.keep_note(&note).unwrap_or(false)
    }

    pub(crate) fn has_unsynced_slips(&self, device: DeviceId) -> bool {
        self.notes.mailboxes.get(&device).is_some_and(|it| it.slips_synced_at > self.store.durable())
    }

    /// Whether the device may have signed for a bundle whose slips a power cut could still take.
    pub(crate) fn may_lose_slips(&self, device: DeviceId) -> bool {
        self.has_unsynced_slips(device)
            && self.notes.mailboxes.get(&device).is_some_and(|it| !it.holds_receipts)
    }

    fn slips(&self, device: DeviceId, among: impl RangeBounds<Subject>) -> impl Iterator<Item = &pb::Slip> {
        let notes = self.notes.mailboxes.get(&device).map(|mailbox| mailbox.notes.range(among));
        counted(notes.into_iter().flatten()).filter_map(|(_, note)| note.slip.as_deref())
    }

    /// The first that are still needed, as [`pb::Slips`] asks for them.
    pub(crate) fn find_slips(&self, gate: &Gate, device: DeviceId, asked: &pb::Slips) -> Vec<pb::Slip> {
        let last = asked
            .after
            .split_first_chunk()
            .and_then(|(lane, file)| Some(Subject::Slip(GrantId(*lane), BundleId::parse(file).ok()?)));
        let later = self.slips(device, (Bound::Excluded(last.unwrap_or(FIRST)), Bound::Unbounded));
        let directory = self.directory();
        let needed =
            later.filter(|it| !is_signed_for(directory, it) && ended_edge(directory, gate, it).is_none());
        needed.take(asked.wanted as usize).cloned().collect()
    }

    /// The first piece that is not here, if its sender can send no more.
    pub(crate) fn lasting_hole(&self, gate: &Gate, slip: &pb::Slip) -> Option<u32> {
        let (lane, last) = last_piece(slip)?;
        let sender = self.directory().edge(lane.other_lane())?.terms.sender;
        gate.revocations.is_device_revoked(sender).then_some(())?;
        let (signed, stored) =
            self.directory().queue(lane).map_or((0, 0), |it| it.pieces_before_hole(last.run));
        u32::try_from(signed.checked_add(stored as u64 + 1)?).ok().filter(|hole| *hole <= slip.pieces)
    }

    /// A slip repeats a part of its bundle, so it passes the gate only if all of its file would.
    pub(crate) fn screen_slip(&self, now: BootTime, gate: &Gate, slip: &mut pb::Slip) {
        let verdict = self.verdict_on_slip(now, gate, slip);
        slip.not_member = matches!(verdict, Some(Verdict::Notice(_)));
        if !matches!(verdict, Some(Verdict::Release(_))) {
            slip.sealed.clear();
        }
    }

    fn verdict_on_slip<'g>(&self, now: BootTime, gate: &'g Gate, slip: &pb::Slip) -> Option<Verdict<'g>> {
        let (lane, last) = last_piece(slip)?;
        let terms = &self.directory().edge(lane.other_lane())?.terms;
        let mission = MissionTag::parse(&slip.mission).ok();
        let check = |received_at| {
            gate.check(
                now,
                terms,
                Stamp { expires_at: Time(u64::MAX), received_at, mission, untagged_at: None },
            )
        };
        // After a release, only a file can come whole all of whose pieces had arrived by then.
        let arrived_at = || self.directory().queue(lane)?.last_arrival_through(last);
        Some(match check(Time(u64::MAX)) {
            held @ (Verdict::Wait(_) | Verdict::Refuse(_)) => arrived_at().map_or(held, check),
            verdict => verdict,
        })
    }

    /// Those of the edge's files that its recipient waits for.
    pub(crate) fn slips_on(&self, edge: &Edge) -> impl Iterator<Item = &pb::Slip> {
        self.slips(edge.terms.recipient, all_on(edge.terms.grant.other_lane()))
    }

    pub(crate) fn slip_of(&self, lane: &Edge, file: BundleId) -> Option<&pb::Slip> {
        let subject = Subject::Slip(lane.id(), file);
        self.slips(lane.terms.recipient, subject..=subject).next()
    }

    /// Those among so many slips, of which the device's own are the `first`.
    pub(crate) fn begun_whole_files(
        &self,
        first: DeviceId,
        among: usize,
    ) -> impl Iterator<Item = BegunFile<'_>> {
        let others = counted(self.notes.slip_review.whole_takers.iter()).filter(move |it| **it != first);
        let devices = [first].into_iter().chain(others.copied()).take(among);
        let slips = devices.flat_map(|device| self.slips(device, FIRST..)).take(among);
        slips.filter(|it| it.is_taken_whole).filter_map(|slip| {
            let lane = self.directory().edge(GrantId::parse(&slip.lane).ok()?)?;
            let pieces = lane.queue.as_ref()?.pieces_of(BundleId::parse(&slip.file).ok()?);
            (1..slip.pieces.into()).contains(&pieces).then_some(BegunFile { slip, lane, pieces })
        })
    }

    pub(crate) fn lacks_last_piece(&self, slip: &pb::Slip) -> bool {
        last_piece(slip).is_some_and(|(lane, last)| {
            self.directory()
                .queue(lane)
                .is_none_or(|it| it.get(&last).is_none() && !it.is_acknowledged(&last))
        })
    }

    /// As [`MailWriter::purge_some`](mail::MailWriter::purge_some), with the edge's slips.
    pub(crate) fn purge_some(&mut self, grant: GrantId) -> bool {
        let recipient = self.directory().edge(grant).map(|edge| edge.terms.recipient);
        if let Some(mailbox) = recipient.and_then(|it| self.notes.mailboxes.get_mut(&it)) {
            mailbox.drop_if(&mut self.store, all_on(grant.other_lane()), |_| true);
        }
        self.mail_mut().purge_some(grant)
    }

    /// A restart or a merge can bring any slip back, so all are looked at again and again.
    pub(crate) fn review_slips(&mut self, now: BootTime, gate: &Gate) {
        let (Review { unreviewed, next_at, whole_takers }, mailboxes) =
            (&mut self.notes.slip_review, &mut self.notes.mailboxes);
        if unreviewed.is_empty() && *next_at <= now {
            unreviewed.extend(mailboxes.iter().filter(|(_, it)| it.slips > 0).map(|(device, _)| *device));
            unreviewed.sort_unstable();
            whole_takers.retain(|device| unreviewed.binary_search(device).is_ok());
            *next_at = now + REVIEW_INTERVAL;
        }
        let (slice, directory, mut ended) = (Slice::begin(), self.mail.directory(), Vec::new());
        while !slice.is_over()
            && let Some(mailbox) = unreviewed.pop().and_then(|device| mailboxes.get_mut(&device))
        {
            work::count(mailbox.slips);
            mailbox.drop_if(&mut self.store, FIRST.., |note| {
                note.slip.as_ref().is_some_and(|slip| {
                    ended_edge(directory, gate, slip).inspect(|grant| ended.push(*grant)).is_some()
                        || is_signed_for(directory, slip)
                })
            });
        }
        ended.into_iter().for_each(|grant| self.store.erase(mail::subject(grant)));
    }
}
