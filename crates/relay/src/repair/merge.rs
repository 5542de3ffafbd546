//! Asking a peer for what it has and this relay lacks. This one exchange serves a restart, a lost or damaged
//! disk, a move, and the comparison behind "caught up".

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use postern_store::Room;
use postern_wire::FrameBudget;
use postern_wire::limits::NODE_FRAME_BYTES_MAX;
use postern_wire::pb::merged::Kind as Part;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{
    BootTime, DeviceId, Envelope, GrantId, Header, IdMap, Message, Partition, Receipt, RelayId, Time,
    WireError, pb,
};

use super::Repairing;
use super::bodies::{Bodiless, name_of};
use super::futility::{Futility, Gist};
use super::schedule::FULL_DISK_RETRY_DELAY;
use super::schedule::RETRY_DELAY;
use crate::coverage::Coverage;
use crate::custody::{
    Arrival, BodyKey, Compared, EdgeWalk, Kept, NotKept, Queue, RECENT_RUNS, RunKey, SIFTED_AT_ONCE,
    SignedKind, Unkept, body_key, false_receipt_note,
};
use crate::effect::{Effect, MailboxCheck};
use crate::fence::Sockets;
use crate::lacks::Lacks;
use crate::proofs::{Checked, Origin};
use crate::replicas::Outset;
use crate::work::{self, Slice};

const SUMMARY_FRAME_BYTES: usize = 256 << 10;
/// How many times more receipts are listed for an edge whose older ones differ.
const LISTING_GROWTH: usize = 32;
/// A peer whose disk hangs ends its links long before this. One of an earlier release does not.
const ANSWER_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy)]
pub(super) enum Purpose {
    Partition {
        generation: u64,
        outset: Outset,
    },
    Mailbox(MailboxCheck),
    /// A full disk can take no bundle, but a receipt that it has missed would free some.
    Receipts,
    /// For what this relay holds, but cannot read.
    Renewal,
}

#[derive(Clone)]
pub(super) struct Merge {
    pub(super) peer: RelayId,
    pub(super) partition: Partition,
    pub(super) purpose: Purpose,
    pub(super) began: BootTime,
    /// When it was last asked for, or something came for it.
    stirred_at: BootTime,
    /// Something that the peer sent could not be kept.
    is_spoiled: bool,
    /// Of the present answer, which leaves them out of a mailbox if the disk is full.
    lacks: Lacks,
    /// `None` once the peer has been asked to cut the answer short.
    gist: Option<Gist>,
    futility: Futility,
    /// An envelope came without a body that had been sent before, and has been freed since.
    lacks_body: bool,
    bodiless: Bodiless,
    /// It counts on bodies that have yet to begin. A mailbox is compared with their first custodian too, which then
    /// hurries them. It does so only once, or a stream of them might keep it from ending.
    is_patient: bool,
    /// The edges of which more than the recent receipts are listed, and how many.
    listed: IdMap<GrantId, usize>,
    /// The edges that the peer has narrowed it down to, and what the peer said of its copy then. The peer may have
    /// become whole since, with bundles on other edges, so only that word counts.
    narrowed: Option<(Box<pb::Scope>, Coverage)>,
    /// How many checks of its receipts are under way, and the answer's end if that waits for them.
    checks: usize,
    end: Option<pb::MergeEnd>,
}

/// A peer answers for mailboxes one after another, and likewise for partitions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Line {
    peer: RelayId,
    is_for_mailboxes: bool,
}

impl Merge {
    fn compared(&self) -> Compared {
        let mailbox = match self.purpose {
            Purpose::Mailbox(asker) => Some(asker.device),
            Purpose::Partition { .. } | Purpose::Receipts | Purpose::Renewal => None,
        };
        Compared { partition: self.partition, mailbox }
    }

    fn line(&self) -> Line {
        Line { peer: self.peer, is_for_mailboxes: matches!(self.purpose, Purpose::Mailbox(_)) }
    }
}

/// The part of a summary that has yet to be sent.
pub(super) struct Unsent {
    merge: u64,
    /// The partition's version when the summary began.
    epoch: u64,
    grants: EdgeWalk,
    /// See [`pb::Summary::heaps`].
    heaps: Option<Bytes>,
    /// An edge whose receipts are listed in parts, and where the next one starts.
    resumed: Option<(GrantId, RunKey)>,
    /// Of the senders so far.
    arriving: BTreeSet<BodyKey>,
}

impl Repairing<'_> {
    /// One at a time for a device and a peer, or each new session would add to what a slow peer has to read.
    pub(crate) fn compare_mailbox(
        &mut self,
        net: &mut Sockets,
        peer: RelayId,
        partition: Partition,
        asker: MailboxCheck,
    ) {
        if let Some(next) = self.merges.comparing.get_mut(&(peer, asker.device)) {
            *next = Some(asker);
        } else if self.ask_to_merge(net, peer, partition, Purpose::Mailbox(asker)) {
            self.merges.comparing.insert((peer, asker.device), None);
        } else {
            self.effects.push_back(Effect::MailboxCompared { peer, asker, answer: None });
        }
    }

    /// Returns whether the peer could be asked.
    pub(super) fn ask_to_merge(
        &mut self,
        net: &mut Sockets,
        peer: RelayId,
        partition: Partition,
        purpose: Purpose,
    ) -> bool {
        let is_for_partition = matches!(purpose, Purpose::Partition { .. });
        let futility = self.merges.unfinished.get(&(peer, partition)).filter(|_| is_for_partition);
        self.send_summary(
            net,
            Merge {
                peer,
                partition,
                purpose,
                began: self.view.now,
                stirred_at: self.view.now,
                is_spoiled: false,
                lacks: Lacks::default(),
                gist: Some(Gist::default()),
                futility: futility.copied().unwrap_or_default(),
                lacks_body: false,
                bodiless: Bodiless::default(),
                is_patient: matches!(purpose, Purpose::Mailbox(_)),
                listed: IdMap::default(),
                narrowed: None,
                checks: 0,
                end: None,
            },
        )
    }

    fn send_summary(&mut self, net: &mut Sockets, asked: Merge) -> bool {
        let Merge { peer, partition, purpose, .. } = asked;
        let Some(link) = self.peers.ready(peer) else { return false };
        let epoch = self.view.layout.version(partition);
        if link.placement_epoch() < epoch
            && let Some(signed) = self.custody.signed_records().newest(SignedKind::Placement)
        {
            link.send_placement(net, signed, self.view.layout.epoch);
        }
        // Digests do not show what cannot be read.
        let may_narrow =
            link.narrows_merges && asked.narrowed.is_none() && !matches!(purpose, Purpose::Renewal);
        let directory = self.custody.directory();
        let heaps = may_narrow.then(|| directory.digest_heaps(asked.compared())).flatten();
        let scope = asked.narrowed.as_ref().map(|(scope, _)| &**scope);
        let grants =
            if heaps.is_some() { Ok(Vec::new()) } else { directory.list_compared(asked.compared(), scope) };
        let Ok(grants) = grants else { return false };
        let merge = self.merges.next_id;
        self.merges.next_id += 1;
        self.merges.asked.insert(merge, Merge { stirred_at: self.view.now, ..asked });
        self.send_summary_frame(
            net,
            Unsent {
                merge,
                epoch,
                grants: EdgeWalk::through(grants),
                heaps,
                resumed: None,
                arriving: BTreeSet::new(),
            },
        );
        true
    }

    /// Gives the summaries that one frame could not hold, and the answers to such, a slice each. Returns whether any is left.
    pub(crate) fn go_on_merging(&mut self, net: &mut Sockets) -> bool {
        let slice = Slice::begin();
        while !slice.is_over()
            && let Some(unsent) = self.merges.unsent.pop_front()
        {
            self.send_summary_frame(net, unsent);
        }
        self.go_on_planning(net) || !self.merges.unsent.is_empty()
    }

    /// Sends nothing for a merge that has ended with its link.
    fn send_summary_frame(&mut self, net: &mut Sockets, mut unsent: Unsent) -> Option<()> {
        let asked = self.merges.asked.get(&unsent.merge)?;
        let Merge { peer, partition, purpose, ref listed, ref narrowed, is_patient, .. } = *asked;
        let (link, slice) = (self.peers.ready(peer)?, Slice::begin());
        let is_whole = self.replicas.get(partition).is_some_and(|replica| replica.is_whole());
        let (mut edges, mut bytes) = (Vec::new(), 0);
        while bytes < SUMMARY_FRAME_BYTES
            && !slice.is_over()
            && let Some((grant, from)) = unsent
                .resumed
                .take()
                .or_else(|| Some((unsent.grants.next(self.custody.directory())?, (0, 0))))
        {
            work::count(1);
            let Some(edge) = self.custody.directory().edge(grant) else { continue };
            self.merges.arriving.add_names(&mut unsent.arriving, edge.terms.sender, is_patient);
            let wants_no_bundles =
                matches!(purpose, Purpose::Receipts) || self.view.gate.ended(&edge.terms).is_some();
            let listed = listed.get(&grant).copied().unwrap_or(RECENT_RUNS);
            let is_long = |queue: &&Queue| listed.min(queue.receipts.len()) > SIFTED_AT_ONCE || from > (0, 0);
            let in_parts = edge.queue.as_deref().filter(is_long);
            if let Some((acknowledged, next)) = in_parts.map(|queue| queue.receipts.list_some(from)) {
                bytes += size_of_val(&acknowledged[..]);
                edges.push(pb::EdgeSummary { grant: grant.to_bytes(), acknowledged, ..Default::default() });
                unsent.resumed = next.map(|next| (grant, next));
                if next.is_some() {
                    continue;
                }
            }
            let listed = if in_parts.is_some() { RECENT_RUNS } else { listed };
            let forged = self.merges.forged.get(&peer).and_then(|edges| edges.get(&grant));
            let blank = || forged.map(|_| pb::EdgeSummary { grant: grant.to_bytes(), ..Default::default() });
            let edge_queue = edge.queue.as_deref();
            let renewed = edge_queue.filter(|_| matches!(purpose, Purpose::Renewal));
            if let Some(mut edge) = edge.summary(wants_no_bundles, listed, is_whole).or_else(blank) {
                if let Some(queue) = renewed {
                    edge.held = self.custody.mail().readable_in(self.custody.store(), queue);
                    edge.unreadable_receipts = queue.receipts.list_unreadable(self.custody.store());
                } else if let Some((queue, time)) = edge_queue.zip(self.view.gate.time(self.view.now)) {
                    edge.headers = queue.headers(time.early);
                }
                edge.unwanted_receipts.extend(forged.into_iter().flatten().flat_map(|(run, seq)| [run, seq]));
                if in_parts.is_some() {
                    (edge.listed_from, edge.unlisted_digest) = Default::default();
                }
                bytes += edge.encoded_len();
                edges.push(edge);
            }
        }
        let mailbox = asked.compared().mailbox;
        let more = !unsent.grants.is_over() || unsent.resumed.is_some();
        let has_logbooks = !more && mailbox.is_none();
        let logbooks = if has_logbooks { self.custody.logbooks().summary(partition) } else { Vec::new() };
        // The peer sends all pages of a logbook that is left out, which does no harm.
        let logbooks = FrameBudget::split(NODE_FRAME_BYTES_MAX / 4, logbooks).next().unwrap_or_default();
        let is_filling =
            !more && unsent.heaps.is_none() && !is_whole && matches!(purpose, Purpose::Partition { .. });
        let mut held_bodies = if is_filling { self.merges.bodies.names(self.custody) } else { Vec::new() };
        held_bodies.extend(unsent.arriving.iter().copied().take_while(|_| !more).map(name_of));
        let Unsent { merge, epoch, .. } = unsent;
        let unended = self.merges.asked.iter().take_while(|_| is_filling).filter(|(_, it)| it.peer == peer);
        let summary = pb::Summary {
            merge,
            partition,
            mailbox: mailbox.map(|device| device.to_bytes()).unwrap_or_default(),
            unended: unended.map(|(id, _)| *id).collect(),
            note_digests: if more { Vec::new() } else { self.custody.digest_notes(partition, mailbox) },
            edges,
            more,
            epoch,
            logbooks,
            held_bodies,
            heaps: unsent.heaps.take().unwrap_or_default(),
            scope: narrowed.as_ref().filter(|_| !more).map(|(scope, _)| scope.clone()),
            answers_marks: true,
            has_no_room: self.custody.store().room() == Room::Full,
            keeps_bodies: is_filling && !self.merges.lacking_bodies.remove(&partition),
        };
        link.ask(net, Request::Summary(summary));
        self.merges.unsent.extend(more.then_some(unsent));
        Some(())
    }

    pub(crate) fn take_merged(
        &mut self,
        net: &mut Sockets,
        peer: RelayId,
        merged: pb::Merged,
    ) -> Result<(), WireError> {
        let Some(merge) = self.merges.asked.get_mut(&merged.merge).filter(|merge| merge.peer == peer) else {
            return Ok(());
        };
        match (&merged.kind, &mut merge.gist) {
            (Some(Part::Copy(copy)), Some(gist)) => gist.add(&copy.envelopes),
            (Some(Part::Receipts(copies)), Some(gist)) => gist.add(&copies.receipts),
            _ => {}
        }
        let merge = &self.merges.asked[&merged.merge];
        if matches!(merged.kind, Some(Part::Copy(_) | Part::Chunk(_) | Part::Receipts(_))) {
            self.merges.moved_at.insert(merge.line(), self.view.now);
        }
        let (partition, has_room) = (merge.partition, self.has_room_for(merge.partition));
        let is_bulk = matches!(merge.purpose, Purpose::Partition { .. })
            && matches!(merged.kind, Some(Part::Copy(_) | Part::Chunk(_)));
        let bulk_bytes = is_bulk.then(|| merged.encoded_len());
        let is_kept = match merged.kind {
            Some(Part::End(end)) => {
                self.take_end(net, merged.merge, end);
                true
            }
            Some(Part::Directory(mut signed_records)) => {
                let is_own = |partition| self.replicas.get(partition).is_some();
                super::papers::confine(
                    &mut signed_records,
                    self.custody.directory(),
                    merge.partition,
                    is_own,
                );
                self.custody.directory().sift(&mut signed_records, self.view.keys);
                let devices = self.custody.mail_mut().adopt(&signed_records)?;
                self.effects.push_back(Effect::DirectoryChanged(devices));
                true
            }
            Some(Part::Receipts(copies)) => self.check_receipts(merged.merge, copies)?,
            Some(Part::Chunk(chunk)) => {
                if chunk.index == 0 {
                    self.merges.bodies.note(body_key(&chunk)?);
                }
                has_room && self.custody.mail_mut().keep_chunk(self.view.now, &chunk).map(|()| true)?
            }
            Some(Part::Copy(copy)) if self.turn_down_cancelled_piece(net, peer, &copy).is_some() => true,
            Some(Part::Copy(copy)) => {
                let is_kept = has_room && self.keep_merged(&copy, Some(merged.merge))?;
                // The log is written in order, so every accept would wait behind all that merges bring.
                if self.custody.store().is_backed_up() {
                    self.peers.tell(net, peer, Request::Enough(pb::Resubmit {}));
                    self.merges.asked.values_mut().filter(|it| it.peer == peer).for_each(|it| it.gist = None);
                }
                is_kept
            }
            Some(Part::Notes(part)) => {
                self.custody.merge_notes(&part.notes, |partition| self.replicas.get(partition).is_some())?;
                true
            }
            Some(Part::Logbooks(part)) => {
                self.custody
                    .merge_logbooks(&part.logbooks, |partition| self.replicas.get(partition).is_some())?;
                true
            }
            Some(Part::SendingTimes(times)) => {
                let grant = GrantId::parse(&times.grant)?;
                let is_whole = self.replicas.get(partition).is_some_and(|replica| replica.is_whole());
                if self.custody.mail_mut().take_sending_times(grant, &times, is_whole) {
                    self.effects.push_back(Effect::Reordered(grant));
                }
                true
            }
            Some(Part::Lacks(told)) => match self.merges.asked.get_mut(&merged.merge) {
                Some(Merge { purpose: Purpose::Mailbox(_), lacks, .. }) => lacks.read(told).map(|()| true)?,
                _ => false,
            },
            None => false,
        };
        if let Some(bytes) = bulk_bytes {
            self.merges.schedule.rest_moves(self.view.now, bytes);
        }
        if let Some(merge) = self.merges.asked.get_mut(&merged.merge) {
            merge.is_spoiled |= !is_kept;
            merge.stirred_at = self.view.now;
        }
        Ok(())
    }

    /// Returns whether the checker had room for them.
    fn check_receipts(&mut self, id: u64, copies: pb::ReceiptCopies) -> Result<bool, WireError> {
        let Some(merge) = self.merges.asked.get_mut(&id) else { return Ok(false) };
        let (&mut Merge { peer, partition, purpose, .. }, mut claims) = (&mut *merge, Vec::new());
        for bytes in copies.receipts {
            let is_own = |partition| self.replicas.get(partition).is_some();
            match self.custody.mail_mut().signer_of(&Receipt::parse(&bytes)?, is_own) {
                Ok(key) => claims.push((key, pb::Acknowledgement::untagged(vec![bytes]))),
                Err(Unkept::UnknownGrant) => self.replicas.fall_behind(self.view, peer, Some(partition)),
                Err(Unkept::UnknownKey(recipient)) => {
                    self.merges.unverified.entry(recipient).or_default().insert((peer, partition));
                }
                Err(Unkept::NotNeeded) => {}
            }
        }
        let origin = Origin::Merge { id, is_urgent: matches!(purpose, Purpose::Mailbox(_)) };
        Ok(self.proofs.check(origin, claims, self.view.now).inspect(|begun| merge.checks += begun).is_some())
    }

    /// If the merge has ended with its link, the next one brings the receipts again.
    pub(crate) fn take_checked(&mut self, net: &mut Sockets, id: u64, checked: Checked) {
        let Some(merge) = self.merges.asked.get_mut(&id) else { return };
        (merge.checks, merge.stirred_at) = (merge.checks - 1, self.view.now);
        let (peer, end) = (merge.peer, merge.end.take());
        let is_own = |partition| self.replicas.get(partition).is_some();
        for bytes in checked.genuine.iter().flat_map(|batch| &batch.receipts) {
            if let Ok(receipt) = Receipt::parse(bytes)
                && let Some((_, recipient)) = self.custody.mail_mut().acknowledge(&receipt, bytes, is_own)
            {
                self.effects.push_back(Effect::receipt_kept(&receipt, recipient, None));
            }
        }
        for Receipt { grant, place, .. } in checked.unproven.iter().flat_map(|bytes| Receipt::parse(bytes)) {
            let unwanted = self.merges.forged.entry(peer).or_default().entry(grant).or_default();
            unwanted.entry(place.run).and_modify(|seq| *seq = place.seq.max(*seq)).or_insert(place.seq);
            // The peer may have it from the phone itself, and it may be all that is left of bundles that were read.
            let edge = self.custody.directory().edge(grant).filter(|edge| is_own(edge.partition));
            let note = edge.map(|edge| false_receipt_note(edge.terms.recipient, edge.partition, grant));
            note.into_iter().for_each(|note| _ = self.custody.keep_note(&note));
        }
        end.into_iter().for_each(|end| self.take_end(net, id, end));
    }

    /// Fetches the device's receipts that came before its card.
    pub(crate) fn card_changed(&mut self, device: DeviceId) {
        for (peer, partition) in self.merges.unverified.remove(&device).into_iter().flatten() {
            self.replicas.fall_behind(self.view, peer, Some(partition));
        }
    }

    /// The peer is sent the fence, or its next answer would bring the piece again.
    fn turn_down_cancelled_piece(&mut self, net: &mut Sockets, peer: RelayId, copy: &pb::Copy) -> Option<()> {
        let [envelope] = &copy.envelopes[..] else { return None };
        let header = Header::parse(envelope).ok()?;
        let (file, terms) = (header.file?.id, self.custody.directory().edge(header.grant)?.terms);
        let notes = vec![self.custody.notes().fence(terms.recipient, header.grant, file)?];
        self.peers.tell(net, peer, Request::Notes(pb::Notes { notes }));
        Some(())
    }

    /// Returns whether all is kept, or left for the `open` merge to keep once its body is here.
    fn keep_merged(&mut self, copy: &pb::Copy, open: Option<u64>) -> Result<bool, WireError> {
        for bytes in &copy.envelopes {
            let envelope = Envelope::parse(bytes.clone())?;
            self.custody.mail_mut().open_lane(envelope.header().grant);
            let edge = self.custody.directory().edge(envelope.header().grant);
            let sender = edge.map(|edge| edge.terms.sender);
            if edge.is_none_or(|edge| self.view.gate.ended(&edge.terms).is_none()) {
                let arrival = Arrival { repeat: true, ..Arrival::of_copy(copy) };
                if self.custody.mail_mut().take_earlier_arrival(&envelope, arrival.received_at) {
                    self.effects.push_back(Effect::Reordered(envelope.header().grant));
                }
                match self.custody.mail_mut().keep_merged(
                    self.view.now,
                    &envelope,
                    &arrival,
                    copy.body_was_sent,
                ) {
                    Ok(kept) => {
                        self.merges.repaired += u64::from(kept != Kept::Known);
                        self.effects.extend(self.replicas.note_kept(
                            self.custody.directory(),
                            self.view.now,
                            envelope.header(),
                            kept,
                            Duration::ZERO,
                        ));
                    }
                    Err(NotKept::BodyMissing { .. }) => {
                        let merge = open.and_then(|id| self.merges.asked.get_mut(&id));
                        let Some((merge, sender)) = merge.zip(sender) else { return Ok(false) };
                        if copy.body_was_sent {
                            merge.lacks_body = true;
                            continue;
                        }
                        let header = envelope.header();
                        let alone =
                            pb::Copy { envelopes: vec![bytes.clone()], body: Default::default(), ..*copy };
                        merge.bodiless.push((sender, header.bundle()), header.body_bytes, alone);
                    }
                    Err(_) => return Ok(false),
                }
            }
        }
        Ok(true)
    }

    fn take_end(&mut self, net: &mut Sockets, id: u64, mut end: pb::MergeEnd) {
        if let Some(merge) = self.merges.asked.get_mut(&id).filter(|merge| merge.checks > 0) {
            merge.end = Some(end);
            return;
        }
        let Some(mut merge) = self.merges.asked.remove(&id) else { return };
        if std::mem::take(&mut merge.lacks_body) {
            self.merges.lacking_bodies.insert(merge.partition);
            (end.more, end.complete) = (end.more || end.complete, false);
        }
        if merge.bodiless.is_empty() || merge.is_spoiled || !(end.complete || end.more) {
            self.end_merge(net, merge, end);
        } else {
            self.merges.awaiting_bodies.push((merge, end));
            self.end_merges_that_await_bodies(net);
        }
    }

    pub(crate) fn chunk_copied(&mut self, net: &mut Sockets, key: BodyKey) {
        self.merges.arriving.note(key, self.view.now);
        // By the next tick, a receipt may have freed the body again.
        if self.merges.awaiting_bodies.iter().any(|(merge, _)| merge.bodiless.has_all_of(self.custody, &key))
        {
            self.end_merges_that_await_bodies(net);
        }
    }

    /// If a body has stopped coming, the peer is asked again, and then sends it.
    pub(super) fn end_merges_that_await_bodies(&mut self, net: &mut Sockets) {
        let is_over = |(merge, _): &mut (Merge, _)| !merge.bodiless.are_arriving(self.custody, self.view.now);
        for (mut merge, end) in Vec::from_iter(self.merges.awaiting_bodies.extract_if(.., is_over)) {
            let (has_room, mut is_kept) = (self.has_room_for(merge.partition), true);
            for copy in merge.bodiless.take() {
                is_kept &= has_room && self.keep_merged(&copy, None).unwrap_or(false);
            }
            merge.is_patient &= is_kept;
            let end = if is_kept { end } else { pb::MergeEnd { complete: false, more: true, ..end } };
            self.end_merge(net, merge, end);
        }
    }

    /// What a peer holds may have been accepted, so any space will do that releasing and revoking can spare.
    fn has_room_for(&self, partition: Partition) -> bool {
        !self.custody.store().may_be_full() && self.replicas.get(partition).is_some()
    }

    fn end_merge(&mut self, net: &mut Sockets, mut merge: Merge, mut end: pb::MergeEnd) {
        if let Some(replica) = self.replicas.get_mut(merge.partition) {
            replica.note_peers_revocation(merge.peer, end.revocation);
            replica.note_peers_damage(merge.peer, Time(end.damaged_by));
        }
        let has_more = end.more && !merge.is_spoiled;
        let coverage =
            merge.narrowed.as_ref().map_or_else(|| Coverage::read(&end), |(_, coverage)| *coverage);
        let outcome = (end.complete && !merge.is_spoiled).then_some(coverage);
        if let Some(scope) = end.scope.take() {
            let narrowed = Merge { narrowed: Some((scope, coverage)), ..merge.clone() };
            if !(outcome.is_some() && self.send_summary(net, narrowed)) {
                self.conclude_merge(merge, None);
            }
            return;
        }
        for grant in end.unsure.iter().filter_map(|grant| GrantId::parse(grant).ok()) {
            let listed = merge.listed.entry(grant).or_insert(RECENT_RUNS);
            *listed = listed.saturating_mul(LISTING_GROWTH);
        }
        if let Some(gist) = merge.gist.replace(Gist::default()).filter(|_| end.unsure.is_empty()) {
            merge.futility.note(gist);
        }
        match merge.purpose {
            Purpose::Partition { .. } if has_more && end.unsure.is_empty() => {
                self.merges.unfinished.insert((merge.peer, merge.partition), merge.futility);
                self.retry_merge(&merge, merge.futility.pause())
            }
            _ if has_more
                && !(merge.futility.is_evident() && end.unsure.is_empty())
                && !self.custody.store().is_backed_up()
                && self.send_summary(net, Merge { lacks: Lacks::default(), ..merge.clone() }) => {}
            _ => self.conclude_merge(merge, outcome),
        }
    }

    /// `outcome` is the peer's coverage, if it answered in full.
    fn conclude_merge(&mut self, merge: Merge, outcome: Option<Coverage>) {
        if let Purpose::Partition { .. } = merge.purpose {
            self.merges.unfinished.remove(&(merge.peer, merge.partition));
        }
        match (merge.purpose, outcome) {
            (Purpose::Mailbox(asker), coverage) => {
                let Merge { peer, partition, lacks, .. } = merge;
                self.effects.push_back(Effect::MailboxCompared {
                    peer,
                    asker,
                    answer: coverage.map(|it| Box::new((it, lacks))),
                });
                let next = self.merges.comparing.remove(&(peer, asker.device)).flatten();
                self.effects.extend(next.map(|asker| Effect::CompareMailbox { peer, partition, asker }));
            }
            (Purpose::Partition { .. }, Some(coverage)) => {
                self.merges.schedule.settling.push(self.custody.sync_point(), (merge, coverage))
            }
            (Purpose::Partition { .. }, None)
                if merge.is_spoiled && self.custody.store().room() == Room::Full =>
            {
                self.retry_merge(&merge, FULL_DISK_RETRY_DELAY)
            }
            (Purpose::Partition { .. }, None) => self.retry_merge(&merge, RETRY_DELAY),
            (Purpose::Receipts | Purpose::Renewal, _) => {}
        }
    }

    /// A partition has one merge at a time, so a peer that answers only pings would keep the others from being asked.
    pub(super) fn leave_mute_peers(&mut self, net: &mut Sockets) {
        let is_long_ago = |at: &BootTime| self.view.now - *at >= ANSWER_PATIENCE;
        let is_stalled = |merge: &&Merge| {
            is_long_ago(&merge.stirred_at) && self.merges.moved_at.get(&merge.line()).is_none_or(is_long_ago)
        };
        if let Some(peer) = self.merges.asked.values().find(is_stalled).map(|merge| merge.peer) {
            tracing::warn!(?peer, "a peer leaves a merge unanswered");
            self.peers.hang_up(net, self.view.now, peer, self.effects);
        }
    }

    pub(super) fn abandon_merges_from(&mut self, peer: RelayId) {
        self.merges.moved_at.retain(|line, _| line.peer != peer);
        self.merges.forged.remove(&peer);
        let asked = self.merges.asked.extract_if(.., |_, merge| merge.peer == peer).map(|(_, merge)| merge);
        let answered = self.merges.awaiting_bodies.extract_if(.., |(merge, _)| merge.peer == peer);
        let abandoned = Vec::from_iter(asked.chain(answered.map(|(merge, _)| merge)));
        abandoned.into_iter().for_each(|merge| self.conclude_merge(merge, None));
    }
}
