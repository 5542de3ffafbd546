//! Answering a peer's summary with what it lacks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use postern_store::Urgency;
use postern_wire::FrameBudget;
use postern_wire::pb::merged::Kind as Part;
use postern_wire::pb::peer_reply::Kind as Reply;
use postern_wire::{
    BootTime, DeviceId, GrantId, IdMap, IdSet, Message, Partition, Place, RelayId, WireError, pb,
};

use super::Repairing;
use super::bodies::name_of;
use crate::coverage::Coverage;
use crate::custody::{
    BodyKey, Compared, Comparison, Custody, Directory, Edge, EdgeWalk, NOTES_A_FRAME, Queue, ReadAhead,
    Reader, RunKey, StoredBundle, TIMES_A_FRAME, TheirEdge, chunk_data, receipt_data, run_key,
};
use crate::fence::Sockets;
use crate::lacks::lack;
use crate::links::{Bulk, Caller, Window, reply};
use crate::route::ServerLink;
use crate::work::{self, Slice};

/// An answer stops about here, and the asker sends a new summary when it has room for more.
const ANSWER_BYTES: usize = 512 << 10;
/// A large summary earns a longer answer, or most of a repair would be spent on summaries.
const ANSWER_BYTES_PER_SUMMARY_BYTE: usize = 16;
const RECEIPT_BYTES_USUAL: usize = 128;
/// A longer answer is bulk: it is paced, and shorter ones pass it.
const SHORT_ANSWER_BYTES_MAX: usize = 8 << 10;
/// What may be read or queued ahead on one link.
const AHEAD_BYTES: usize = 256 << 10;
/// A mailbox of which no more is missing is read ahead of drains and repair.
const PROMPT_ITEMS_MAX: usize = 64;
/// The edges that one answer asks to hear more of.
const UNSURE_MAX: usize = 16_384;
/// A partition with more edges is not put into the disk's order, which would take a long turn.
const ORDERED_EDGES_MAX: usize = 16_384;

enum Item {
    Bundle(GrantId, Place),
    Chunk(BodyKey, u32),
    Receipt(GrantId, RunKey),
    /// The times of sending of so many bundles, from that place on.
    Times(GrantId, Place, u64),
}

/// What is being read.
enum Read {
    Bundle { shared: bool, body_was_sent: bool },
    Chunk(BodyKey, u32),
    Receipt,
}

struct Answer {
    merge: u64,
    partition: Partition,
    /// As of when the summary came, with the generation that it holds for.
    coverage: Option<(Coverage, u64)>,
    items: VecDeque<Item>,
    reading: ReadAhead<Read>,
    unsure: Vec<Bytes>,
    scope: Option<Box<pb::Scope>>,
    /// The summary had a scope, so the asker goes by the coverage of an earlier answer.
    is_narrowed: bool,
    more: bool,
    has_failed: bool,
    /// See [`Plan::sent_bodies`].
    sent_bodies: Option<BTreeSet<BodyKey>>,
    /// The long bodies that it brings for the answers behind it too.
    carried: BTreeSet<BodyKey>,
}

#[derive(Default)]
pub(super) struct Serving {
    /// Summaries of which more frames are to come.
    partial: BTreeMap<u64, Theirs>,
    /// For mailboxes, and for partitions. A device is waiting for the first, whose reads go ahead.
    short: [VecDeque<Answer>; 2],
    /// Likewise. The two take turns at the window.
    long: [VecDeque<Answer>; 2],
    first_at_window: usize,
    /// For the partitions whose last answers said that there is more.
    sent_bodies: IdMap<Partition, BTreeSet<BodyKey>>,
    /// The long bodies of answers that have ended here, but may not have reached the asker.
    on_the_way: BTreeMap<u64, BTreeSet<BodyKey>>,
    pub(super) window: Window,
    /// A slice ended while the link had room for more, and the next turn goes on.
    is_cut_short: bool,
}

impl Serving {
    fn lines(&mut self) -> impl Iterator<Item = &mut VecDeque<Answer>> {
        self.short.iter_mut().chain(&mut self.long)
    }
}

/// Where an answer goes, and how much of it may go now.
struct Outlet<'a> {
    link: ServerLink,
    now: BootTime,
    slice: Slice,
    window: Option<&'a mut Window>,
}

impl Outlet<'_> {
    fn room(&mut self, net: &Sockets) -> usize {
        let paced = self.window.as_mut().map_or(usize::MAX, |window| window.room(self.now));
        AHEAD_BYTES.saturating_sub(net.backlog(self.link.id())).min(paced)
    }

    fn mark(&mut self, net: &mut Sockets, bytes: usize) {
        if let Some(window) = self.window.as_mut().filter(|_| bytes > 0) {
            window.note_sent(self.now, bytes);
            reply(net, self.link, Reply::Mark(true));
        }
    }
}

/// The edges of a summary's frames, and how long those were.
#[derive(Default)]
struct Theirs {
    /// Boxed, since a growing map moves all its values at once.
    edges: IdMap<GrantId, Box<TheirEdge>>,
    bytes: usize,
}

/// A whole summary, and as much of its answer as is planned.
pub(super) struct Question {
    pub(super) link: ServerLink,
    asker: RelayId,
    /// The last frame, without its edges.
    summary: pb::Summary,
    theirs: Theirs,
    /// See [`Answer::coverage`]. A bundle that was here then is still here when its edge's turn comes, or else its
    /// receipt is, or the generation has changed.
    coverage: Option<(Coverage, u64)>,
    /// For a summary that has only heaps.
    scope: Option<Box<pb::Scope>>,
    unplanned: EdgeWalk,
    /// An edge with more receipts than are compared at once.
    resumed: Option<(GrantId, TheirEdge)>,
    plan: Plan,
}

impl Question {
    fn next_edge(&mut self, directory: &Directory) -> Option<(GrantId, TheirEdge)> {
        let next = || {
            let grant = self.unplanned.next(directory)?;
            Some((grant, self.theirs.edges.remove(&grant).map(|it| *it).unwrap_or_default()))
        };
        self.resumed.take().or_else(next)
    }
}

fn send_part(net: &mut Sockets, link: ServerLink, merge: u64, part: Part) {
    reply(net, link, Reply::Merged(pb::Merged { merge, kind: Some(part) }));
}

impl Repairing<'_> {
    pub(crate) fn take_summary(
        &mut self,
        net: &mut Sockets,
        Caller { link, relay: asker }: Caller,
        mut summary: pb::Summary,
    ) -> Result<(), WireError> {
        let serving = self.merges.serving.entry(link).or_default();
        let mut theirs = serving.partial.remove(&summary.merge).unwrap_or_default();
        theirs.bytes += summary.encoded_len();
        theirs.edges.reserve(summary.edges.len());
        for edge in work::counted(std::mem::take(&mut summary.edges).into_iter()) {
            theirs.edges.entry(GrantId::parse(&edge.grant)?).or_default().add(edge);
        }
        if summary.more {
            serving.partial.insert(summary.merge, theirs);
            return Ok(());
        }
        let is_for_partition = summary.mailbox.is_empty() && summary.heaps.is_empty();
        let sent = is_for_partition.then(|| serving.sent_bodies.remove(&summary.partition));
        let sent_bodies = sent.filter(|_| summary.keeps_bodies).map(Option::unwrap_or_default);
        if summary.keeps_bodies {
            serving.on_the_way.retain(|merge, _| summary.unended.contains(merge));
        }
        let (directory, partition) = (self.custody.directory(), summary.partition);
        let for_asker =
            |(own, at): (Coverage, u64)| Some((own.for_asker(self.view.layout, partition, asker)?, at));
        let coverage = self.replicas.coverage(self.view, partition).and_then(for_asker);
        let generation = coverage.map(|(_, generation)| generation);
        // Both must mean the same custodians. From here on this relay refuses those that were replaced.
        if summary.epoch != self.view.layout.version(partition)
            || summary.scope.as_ref().is_some_and(|scope| scope.generation != generation)
        {
            send_part(net, link, summary.merge, Part::End(pb::MergeEnd::default()));
            return Ok(());
        }

        let mailbox = (!summary.mailbox.is_empty()).then(|| DeviceId::parse(&summary.mailbox)).transpose()?;
        let compared = Compared { partition, mailbox };
        let (mut grants, scope) = if summary.heaps.is_empty() {
            (directory.list_compared(compared, summary.scope.as_deref())?, None)
        } else {
            (Vec::new(), directory.find_scope(compared, &summary.heaps))
        };
        if summary.keeps_bodies && grants.len() <= ORDERED_EDGES_MAX {
            // As in runs, so that the answers go through one stretch of each. A scope may name edges that are gone.
            work::count(grants.len());
            grants.sort_by_cached_key(|grant| directory.edge(*grant).map(|edge| edge.terms.recipient));
        }
        let room = ANSWER_BYTES.max(theirs.bytes * ANSWER_BYTES_PER_SUMMARY_BYTE);
        let plan = Plan {
            room,
            their_bodies: summary.held_bodies.drain(..).collect(),
            sent_bodies,
            lacks: summary.has_no_room.then(Vec::new),
            ..Plan::default()
        };
        let question = Question {
            link,
            asker,
            summary,
            theirs,
            coverage,
            scope: scope.map(|scope| Box::new(pb::Scope { generation, ..scope })),
            unplanned: EdgeWalk::through(grants),
            resumed: None,
            plan,
        };
        self.plan_some(net, question, Slice::begin());
        Ok(())
    }

    /// Returns whether any question is left, or any answer that could go on at once.
    pub(super) fn go_on_planning(&mut self, net: &mut Sockets) -> bool {
        let slice = Slice::begin();
        if let Some((&link, serving)) = self.merges.serving.iter_mut().find(|(_, it)| it.is_cut_short) {
            serving.is_cut_short = false;
            self.serve_merges(net, link);
        }
        while !slice.is_over()
            && let Some(question) = self.merges.questions.pop_front()
        {
            self.plan_some(net, question, slice);
        }
        self.merges.serving.values().any(|it| it.is_cut_short) || !self.merges.questions.is_empty()
    }

    /// Lists the receipts and bundles that the asker lacks, and begins to send them once all are listed.
    fn plan_some(&mut self, net: &mut Sockets, mut question: Question, slice: Slice) {
        while !(question.plan.more && question.plan.bodies.is_empty())
            && let Some((grant, mut theirs)) = question.next_edge(self.custody.directory())
        {
            work::count(1);
            if let Some(edge) = self.custody.directory().edge(grant) {
                let has_ended = self.view.gate.ended(&edge.terms).is_some();
                let copies = self.peers.link(question.asker).map(|link| &mut link.bulk);
                let is_done = question.plan.add(self.custody, edge, &mut theirs, has_ended, copies);
                question.resumed = (!is_done).then_some((grant, theirs));
            }
            if slice.is_over() {
                return self.merges.questions.push_back(question);
            }
        }
        let (link, is_for_partition) = (question.link, question.summary.mailbox.is_empty());
        let is_long = question.plan.bytes > SHORT_ANSWER_BYTES_MAX;
        let mut answer = self.begin_answer(net, question);
        if answer.items.is_empty() {
            self.end_answer(net, link, &mut answer);
        } else if let Some(serving) = self.merges.serving.get_mut(&link) {
            let lines = if is_long { &mut serving.long } else { &mut serving.short };
            let line = &mut lines[usize::from(is_for_partition)];
            if answer.sent_bodies.is_some() {
                let ahead = line.iter().map(|it| &it.carried).chain(serving.on_the_way.values());
                answer.leave_bodies_to(ahead);
            }
            line.push_back(answer);
            self.serve_merges(net, link);
        }
    }

    /// Sends the grants, notes and logbooks that the asker lacks.
    fn begin_answer(&self, net: &mut Sockets, question: Question) -> Answer {
        let Question { link, summary, coverage, scope, mut plan, .. } = question;
        let partition = summary.partition;
        let budget = net.frame_budget();
        for cards in FrameBudget::split(budget, plan.directory.cards) {
            send_part(
                net,
                link,
                summary.merge,
                Part::Directory(pb::Directory { cards, ..Default::default() }),
            );
        }
        for grants in FrameBudget::split(budget, plan.directory.grants) {
            send_part(
                net,
                link,
                summary.merge,
                Part::Directory(pb::Directory { grants, ..Default::default() }),
            );
        }
        // Ahead of the bundles that they may fence.
        let mailbox = DeviceId::parse(&summary.mailbox).ok();
        let notes = self.custody.notes().missing_from(partition, mailbox, &summary.note_digests);
        for part in notes.chunks(NOTES_A_FRAME) {
            send_part(net, link, summary.merge, Part::Notes(pb::Notes { notes: part.to_vec() }));
        }
        for runs in FrameBudget::split(budget, plan.lacks.unwrap_or_default()) {
            send_part(net, link, summary.merge, Part::Lacks(pb::Lacks { runs }));
        }
        // Only the last answer counts, and so it has the clearances as they are now.
        if summary.mailbox.is_empty() && !plan.more && plan.unsure.is_empty() {
            let missing = self.custody.logbooks().missing_from(partition, &summary.logbooks);
            for logbooks in FrameBudget::split(budget, missing) {
                send_part(net, link, summary.merge, Part::Logbooks(pb::Logbooks { logbooks }));
            }
        }
        let urgency = match plan.items.len() {
            _ if summary.mailbox.is_empty() => Urgency::Background,
            ..=PROMPT_ITEMS_MAX => Urgency::Prompt,
            _ => Urgency::Drain,
        };
        if !plan.more && plan.unsure.is_empty() {
            plan.items.extend(plan.times);
        }
        Answer {
            merge: summary.merge,
            partition,
            coverage,
            items: plan.items,
            reading: ReadAhead::with(urgency),
            more: plan.more || !plan.unsure.is_empty(),
            unsure: plan.unsure,
            scope,
            is_narrowed: summary.scope.is_some(),
            has_failed: false,
            sent_bodies: plan.sent_bodies,
            carried: BTreeSet::new(),
        }
    }

    fn end_answer(&mut self, net: &mut Sockets, link: ServerLink, answer: &mut Answer) {
        if let Some(serving) = self.merges.serving.get_mut(&link).filter(|_| answer.more) {
            serving.sent_bodies.extend(answer.sent_bodies.take().map(|sent| (answer.partition, sent)));
        }
        let generation =
            self.replicas.coverage(self.view, answer.partition).map(|(_, generation)| generation);
        // Damage or a new placement since the summary may have taken listed bundles away.
        let coverage = answer.coverage.filter(|(_, then)| Some(*then) == generation).unwrap_or_default().0;
        let was_whole = answer.coverage.is_some_and(|(coverage, _)| coverage.whole);
        let is_overtaken =
            answer.is_narrowed && answer.coverage.is_some_and(|(_, then)| Some(then) != generation);
        let complete = !answer.more && !answer.has_failed && coverage.whole == was_whole && !is_overtaken;
        let (more, revocation) = (answer.more, self.view.gate.revocations.number());
        let (unsure, scope) = (std::mem::take(&mut answer.unsure), answer.scope.take());
        let damaged_by = self.custody.damaged_by(self.view.gate.time(self.view.now));
        let damaged_by = damaged_by
            .filter(|_| !self.replicas.has_made_up_for_damage(answer.partition))
            .unwrap_or_default()
            .0;
        send_part(
            net,
            link,
            answer.merge,
            Part::End(pb::MergeEnd {
                complete,
                more,
                revocation,
                unsure,
                scope,
                damaged_by,
                ..coverage.write()
            }),
        );
    }

    pub(crate) fn cut_answers_short(&mut self, net: &mut Sockets, link: ServerLink) {
        let Some(serving) = self.merges.serving.get_mut(&link) else { return };
        for answer in Vec::from_iter(serving.lines().flat_map(|line| line.drain(..))) {
            self.end_answer(net, link, &mut Answer { more: true, ..answer });
        }
    }

    pub(crate) fn merge_record_arrived(
        &mut self,
        net: &mut Sockets,
        link: ServerLink,
        token: u64,
        record: &Option<Bytes>,
    ) {
        let Some(serving) = self.merges.serving.get_mut(&link) else { return };
        serving
            .lines()
            .filter_map(VecDeque::front_mut)
            .for_each(|answer| answer.reading.arrived(token, record));
        self.serve_merges(net, link);
    }

    pub(crate) fn mark_seen(&mut self, net: &mut Sockets, link: ServerLink) {
        if let Some(Serving { window, first_at_window, .. }) = self.merges.serving.get_mut(&link) {
            window.note_answer(self.view.now);
            *first_at_window ^= usize::from(window.room(self.view.now) > 0);
            self.serve_merges(net, link);
        }
    }

    pub(crate) fn serve_merges(&mut self, net: &mut Sockets, link: ServerLink) {
        let mut finished = Vec::new();
        let Some(serving) = self.merges.serving.get_mut(&link).filter(|it| !it.is_cut_short) else { return };
        let slice = Slice::begin();
        let mut serve = |line: &mut VecDeque<Answer>, window: Option<&mut Window>| {
            let mut outlet = Outlet { link, now: self.view.now, slice, window };
            while let Some(answer) =
                line.pop_front_if(|answer| answer.advance(net, &mut outlet, self.custody))
            {
                finished.push(answer);
            }
        };
        serving.short.iter_mut().for_each(|line| serve(line, None));
        for line in [serving.first_at_window, 1 - serving.first_at_window] {
            serve(&mut serving.long[line], Some(&mut serving.window));
        }
        serving.is_cut_short = slice.is_over();
        let carriers = finished.iter_mut().filter(|answer| !(answer.has_failed || answer.carried.is_empty()));
        serving.on_the_way.extend(carriers.map(|answer| (answer.merge, std::mem::take(&mut answer.carried))));
        finished.iter_mut().for_each(|answer| self.end_answer(net, link, answer));
    }
}

impl Answer {
    /// Many partitions are merged at once, and a summary can name only the bodies that have come.
    fn leave_bodies_to<'a>(&mut self, ahead: impl Iterator<Item = &'a BTreeSet<BodyKey>> + Clone) {
        self.items.retain(|item| {
            let Item::Chunk(key, index) = item else { return true };
            if *index == 0 && !work::counted(ahead.clone()).any(|carried| carried.contains(key)) {
                self.carried.insert(*key);
            }
            self.carried.contains(key)
        });
    }

    /// Sends what the link has room for. Returns whether all is sent.
    fn advance(&mut self, net: &mut Sockets, outlet: &mut Outlet, custody: &mut Custody) -> bool {
        let Outlet { link, slice, .. } = *outlet;
        loop {
            let unsent = self.reading.bytes();
            self.send_what_is_read(net, link);
            outlet.mark(net, unsent - self.reading.bytes());
            let count = self.items.len();
            while self.reading.bytes() < outlet.room(net)
                && !slice.is_over()
                && let Some(item) = self.items.pop_front()
            {
                self.read(net, link, custody, item);
            }
            if self.items.len() == count {
                return self.items.is_empty() && self.reading.is_empty();
            }
        }
    }

    fn read(&mut self, net: &mut Sockets, link: ServerLink, custody: &mut Custody, item: Item) {
        let reader = Reader::Merges(link);
        match item {
            Item::Bundle(grant, place) => {
                match custody.directory().queue(grant).and_then(|it| it.get(&place)) {
                    Some(entry) => {
                        let body = custody.mail().small_body(&entry);
                        let key = body.and(entry.body()).map(|body| custody.mail().bodies().get(body).key);
                        let body_was_sent =
                            self.sent_bodies.as_mut().zip(key).is_some_and(|(sent, key)| !sent.insert(key));
                        self.reading.push(
                            &mut custody.mail_mut(),
                            reader,
                            Read::Bundle { shared: body.is_some(), body_was_sent },
                            entry.at,
                            body.filter(|_| !body_was_sent),
                        );
                    }
                    // Since the plan was made it has expired or been revoked, or else its receipt takes its place.
                    None => self.read(net, link, custody, Item::Receipt(grant, run_key(&place))),
                }
            }
            Item::Chunk(key, index) => {
                if let Some(at) = custody.mail().bodies().chunk(&key, index) {
                    self.reading.push(&mut custody.mail_mut(), reader, Read::Chunk(key, index), at, None);
                }
            }
            Item::Receipt(grant, run) => {
                self.reading.push_receipt(&mut custody.mail_mut(), reader, Read::Receipt, grant, run)
            }
            Item::Times(grant, start, count) => {
                if let Some(times) = custody.mail().sending_times(grant, start, count) {
                    let whole = self.coverage.is_some_and(|(coverage, _)| coverage.whole);
                    send_part(net, link, self.merge, Part::SendingTimes(pb::SendingTimes { whole, ..times }));
                }
            }
        }
    }

    fn send_what_is_read(&mut self, net: &mut Sockets, link: ServerLink) {
        let mut parts = Vec::new();
        while let Some((read, records)) = self.reading.pop() {
            let Some((record, body)) = records else {
                self.has_failed = true;
                continue;
            };
            match (read, parts.last_mut()) {
                (Read::Receipt, Some(Part::Receipts(copies))) => copies.receipts.push(receipt_data(&record)),
                (Read::Receipt, _) => parts.push(Part::Receipts(pb::ReceiptCopies {
                    receipts: vec![receipt_data(&record)],
                    ..Default::default()
                })),
                (Read::Chunk((sender, bundle), index), _) => parts.push(Part::Chunk(pb::ChunkCopy {
                    sender: sender.to_bytes(),
                    bundle: bundle.to_bytes(),
                    index,
                    data: chunk_data(record),
                })),
                (Read::Bundle { shared, body_was_sent }, _) => {
                    let StoredBundle { envelope, received_at, received_after, ground, body } =
                        StoredBundle::parse(record, body);
                    parts.push(Part::Copy(pb::Copy {
                        envelopes: vec![envelope.bytes().clone()],
                        body,
                        received_at: received_at.0,
                        received_after: received_after.0,
                        from_member: ground == pb::Ground::Member,
                        ground: ground.into(),
                        shared,
                        body_was_sent,
                        ..Default::default()
                    }));
                }
            }
        }
        parts.into_iter().for_each(|part| send_part(net, link, self.merge, part));
    }
}

/// One answer's contents.
#[derive(Default)]
struct Plan {
    room: usize,
    /// Of its receipts and bundles.
    bytes: usize,
    more: bool,
    directory: pb::Directory,
    carded: IdSet<DeviceId>,
    /// The edges that are left out, since the summary lists too few of their receipts.
    unsure: Vec<Bytes>,
    items: VecDeque<Item>,
    /// These go only in the last answer, since the asker may ask for them until then.
    times: Vec<Item>,
    /// The bodies of several chunks that are in it.
    bodies: IdSet<usize>,
    /// Those that the asker has.
    their_bodies: BTreeSet<Bytes>,
    /// The short shared bodies that have gone to an asker which keeps them.
    sent_bodies: Option<BTreeSet<BodyKey>>,
    /// Those that its envelopes name.
    short_bodies: IdSet<usize>,
    /// In place of the bundles, for an asker that has no room.
    lacks: Option<Vec<pb::Lack>>,
}

impl Plan {
    /// `copies` are on their way to the asker. Returns whether it has done with the edge.
    fn add(
        &mut self,
        custody: &Custody,
        edge: &Edge,
        theirs: &mut TheirEdge,
        has_ended: bool,
        copies: Option<&mut Bulk>,
    ) -> bool {
        let Some(queue) = &edge.queue else { return true };
        let (count, grant) = (self.items.len(), edge.id());
        let is_first_part = !theirs.is_partly_compared();
        let is_unknown = theirs.summary.grant.is_empty() && is_first_part;
        let Comparison::Missing(runs) = queue.receipts.compare(theirs) else {
            self.more |= self.unsure.len() >= UNSURE_MAX;
            self.unsure.extend((self.unsure.len() < UNSURE_MAX).then(|| grant.to_bytes()));
            return true;
        };
        self.add_receipts(grant, runs);
        // Not with the last part: a receipt that came in between might be missed, and its bundles be gone.
        if is_first_part {
            let unreadable = theirs.summary.unreadable_receipts.as_chunks().0.iter();
            self.add_receipts(grant, unreadable.map(|&[first, run]| (first, run)).collect());
            theirs.recall(queue.span_ends().map(|(first, _)| first.run));
            if !has_ended {
                self.add_bundles(custody, (grant, queue), &theirs.summary, copies);
            }
            self.add_times(grant, queue.unchecked_in(&theirs.summary));
        }
        if is_unknown && count != self.items.len() {
            self.add_papers(custody, edge);
        }
        !theirs.is_partly_compared() || self.more
    }

    fn add_receipts(&mut self, grant: GrantId, runs: Vec<RunKey>) {
        for run in runs {
            if self.room == 0 {
                self.more = true;
                break;
            }
            self.items.push_back(Item::Receipt(grant, run));
            self.room = self.room.saturating_sub(RECEIPT_BYTES_USUAL);
            self.bytes += RECEIPT_BYTES_USUAL;
        }
    }

    fn add_bundles(
        &mut self,
        custody: &Custody,
        (grant, queue): (GrantId, &Queue),
        summary: &pb::EdgeSummary,
        mut copies: Option<&mut Bulk>,
    ) {
        if let Some(lacks) = &mut self.lacks {
            let stretches = queue.stretches_missing_from(summary);
            return lacks.extend(stretches.map(|(sent_at, place)| lack(grant, sent_at, place)));
        }
        for (place, entry) in queue.missing_from(summary) {
            let long_body = entry.body().filter(|body| {
                let key = custody.mail().bodies().get(*body).key;
                custody.mail().small_body(&entry).is_none()
                    && !copies.as_mut().is_some_and(|copies| copies.hurry(key))
                    && !self.their_bodies.contains(&name_of(key))
            });
            // Envelopes that share a long body travel with it, or it would be sent again for each.
            if self.room == 0 && long_body.is_none_or(|body| !self.bodies.contains(&body)) {
                self.more = true;
                break;
            }
            let short_body = custody.mail().small_body(&entry).zip(entry.body()).filter(|(_, body)| {
                self.sent_bodies.as_ref().is_none_or(|sent| {
                    self.short_bodies.insert(*body) && !sent.contains(&custody.mail().bodies().get(*body).key)
                })
            });
            let mut bytes = entry.at.bytes() + short_body.map_or(0, |(at, _)| at.bytes());
            if let Some(body) = long_body
                .filter(|body| self.bodies.insert(*body))
                .map(|body| custody.mail().bodies().get(body))
            {
                self.items.extend((0..body.chunks.len() as u32).map(|index| Item::Chunk(body.key, index)));
                bytes += body.bytes;
            }
            self.items.push_back(Item::Bundle(grant, place));
            self.room = self.room.saturating_sub(bytes as usize);
            self.bytes += bytes as usize;
        }
    }

    fn add_times(&mut self, grant: GrantId, stretches: Vec<(Place, u64)>) {
        for (start, count) in stretches {
            self.times.extend((0..count).step_by(TIMES_A_FRAME as usize).map(|done| {
                Item::Times(grant, Place { seq: start.seq + done, ..start }, TIMES_A_FRAME.min(count - done))
            }));
        }
    }

    fn add_papers(&mut self, custody: &Custody, edge: &Edge) {
        let ends = [edge.terms.sender, edge.terms.recipient]
            .into_iter()
            .filter(|device| self.carded.insert(*device));
        self.directory.cards.extend(
            ends.filter_map(|device| custody.directory().card(device)).map(|card| card.record.signed()),
        );
        let grant = edge.record.signed();
        self.room = self.room.saturating_sub(grant.payload.len());
        self.directory.grants.push(grant);
    }
}

#[test]
fn a_receipt_that_comes_between_the_parts_of_a_comparison_is_not_missed() {
    use postern_store::{Config, MemoryDisk};
    use postern_wire::{Envelope, Header, Receipt};

    use crate::custody::{Arrival, SIFTED_AT_ONCE};

    let mut custody =
        Custody::open(Box::new(MemoryDisk::new(0)), Config::default(), BootTime::default()).unwrap().custody;
    let (grant, id) = (GrantId([1; 16]), Bytes::from_static(&[1; 16]));
    let terms = pb::Grant { sender: id.clone(), grant: id.clone(), recipient: id, ..Default::default() };
    let signed = pb::Signed { payload: terms.encode_to_vec().into(), ..Default::default() };
    custody.mail_mut().adopt(&pb::Directory { grants: vec![signed], ..Default::default() }).unwrap();
    let run = |seq| Place { first: seq, run: seq, seq, parent: seq - 1 };
    let sign_for = |custody: &mut Custody, seq| {
        let receipt = Receipt { grant, place: run(seq), serial: seq, ..Receipt::default() };
        custody.mail_mut().acknowledge(&receipt, &[0], |_| true).unwrap();
        custody.mail_mut().go_on_freeing(None);
    };
    let header = Header { suite: 1, grant, place: run(1), body_bytes: 1, ..Header::default() };
    let envelope = Envelope::new(header, &[0; _], &[0; _], |_| [0; _]);
    let copy = pb::Copy { body: Bytes::from_static(b"x"), ..Default::default() };
    let kept =
        custody.mail_mut().keep_merged(BootTime::default(), &envelope, &Arrival::of_copy(&copy), false);
    assert!(kept.is_ok());
    (3..2 * SIFTED_AT_ONCE as u64).for_each(|seq| sign_for(&mut custody, seq));

    let (mut plan, mut theirs) = (Plan { room: usize::MAX, ..Plan::default() }, TheirEdge::default());
    assert!(!plan.add(&custody, &custody.directory()[grant], &mut theirs, false, None));
    sign_for(&mut custody, 1);
    assert!(plan.add(&custody, &custody.directory()[grant], &mut theirs, false, None));
    // A listed bundle that is gone is answered with its receipt.
    assert!(plan.items.iter().any(|item| matches!(item, Item::Bundle(_, place) if *place == run(1))));
}
