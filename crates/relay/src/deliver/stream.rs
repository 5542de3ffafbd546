//! Streams a mailbox to its device: edges in turn, ancestors first, each frame through the gate.
//!
//! The device is the judge of order. So when something arrives behind what has been sent, the edge simply
//! starts again from there.

mod turn;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postern_gate::{Motive, Stamp, Verdict};
use postern_store::Prefetch;
use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::{self, Ground, Reason};
use postern_wire::{
    BootTime, BundleId, DeviceId, Envelope, GrantId, Header, IdMap, Lane, LinkId, Place, Time, TimeBounds,
};

use super::Delivering;
use super::cutoffs::Care;
use super::fetch::WantedFiles;
use super::leads::Leads;
use super::order::{Order, Rank};
use super::rewind::Unwanted;
use super::rotation::Rotation;
use super::shortfall::Shortfall;
use super::twins::Twins;
use crate::custody::run_key;
use crate::custody::{Custody, Edge, Entry, Queue, ReadAhead, Reader, StoredBundle, chunk_data};
use crate::effect::Effect;
use crate::evidence::Handovers;
use crate::fence::{Fence, Sockets};
use crate::replicas::{Lone, Openings};
use crate::view::View;
use crate::work;

/// What is read or queued ahead. On a slow link it is all that a new order has to wait behind.
const WINDOW_BYTES_MIN: usize = CHUNK_BYTES;
const WINDOW_BYTES_FIRST: usize = 64 << 10;
const WINDOW_BYTES_MAX: usize = 256 << 10;
/// A link that takes a whole window within this time, the relay's own turns aside, gets a larger one.
const QUICK_DRAIN: Duration = Duration::from_millis(20);
/// A window is read, packed, written and found to be gone in different turns.
const OWN_TURNS: u32 = 4;
const BLOCKED_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A mailbox within both of these is read ahead of every drain.
const SHORT_MAILBOX_BUNDLES: u64 = 32;
const SHORT_MAILBOX_BYTES: u64 = 512 << 10;
/// So is an edge that gets a bundle when it has no backlog, until it has fallen this many records behind.
const PROMPT_READS_MAX: u8 = 64;

/// How many of a mailbox's edges each stage of a session looks at in one serving.
pub(super) const EDGES_AT_ONCE: usize = 4_096;

/// How far one edge has been streamed.
#[derive(Default)]
pub(super) struct Flow {
    /// Everything before this is written, and everything before `planned` is being read.
    sent: Rank,
    planned: Rank,
    /// How many of its pieces are being read. `planned` can be ahead of `sent` with none, in the middle of a body.
    pieces: u32,
    /// The last one that a verdict waits for.
    owed: Option<Rank>,
    /// `None` from a restart until it is needed, so that many restarts in one turn cost no more than one.
    order: Option<Order>,
    /// The next chunk to read of the bundle at `planned`, once its envelope is being read.
    next_chunk: Option<u32>,
    /// The stamp of the bundle whose chunks are being written, and the id that would fence it.
    open: Option<(Stamp, BundleId)>,
    /// Reads from before the last rewind are thrown away.
    rewinds: u32,
    is_in_rotation: bool,
    /// An urgent bundle may be yet to be read, and the edge has not used up its lead.
    is_hurried: bool,
    /// How many more records it may read from the disk without waiting in line.
    prompt_reads: u8,
    pub(super) blocked: Option<Reason>,
    /// Bundles that were passed over, where an operator has released only some.
    pub(super) quarantined: u64,
    /// How many of the edge's bundles were cancelled at the last look.
    cancelled: usize,
    lane: Lane,
    unwanted: Option<Box<Unwanted>>,
    /// When a header alone last arrived, and the search that one has called for. See `twins.rs`.
    header_came_at: BootTime,
    twins: Option<Box<Twins>>,
}

struct Piece {
    grant: GrantId,
    rank: Rank,
    rewinds: u32,
    /// `None` for the envelope.
    chunk: Option<(BundleId, u32)>,
    is_last: bool,
    /// When the bundle was queued. A notice needs no clearance.
    queued_after: Option<Time>,
    /// It is read only for its id, which [`Twins`] wants.
    is_searched: bool,
}

pub(super) struct Stream {
    /// Boxed, since a growing map moves all its values at once.
    pub(super) flows: IdMap<GrantId, Box<Flow>>,
    rotation: Rotation,
    pub(super) files: WantedFiles,
    /// The bundles that waited at the start, which decide its place in line.
    bundles: u64,
    /// The bytes of those.
    bytes: u64,
    /// Edges that the stream has yet to look at for the first time, and blocked ones that it has yet to try again.
    unopened: Vec<GrantId>,
    unblocking: Vec<GrantId>,
    /// A stage has had its share of a serving, so the session is to be served again.
    pub(super) is_cut_short: bool,
    /// Some edge has been hurried. Leads are weighed against turns of one bundle, so none is longer from then on.
    has_hurried: bool,
    /// It could take more, but has not been called.
    is_in_line: bool,
    written_at: Option<BootTime>,
    /// Since when it has written nothing because of the disk.
    pub(super) waiting_since: Option<BootTime>,
    blocked: Vec<GrantId>,
    /// Edges that wait for the mail of their senders' earlier phones or for a signal, and whether that may be
    /// over by now.
    behind: Vec<GrantId>,
    may_be_ahead: bool,
    retry_at: BootTime,
    reading: ReadAhead<Piece>,
    prefetch: Prefetch,
    /// The edges for that, until the drain first reads. Many sessions end before, to try another custodian.
    unplanned: Vec<GrantId>,
    window: usize,
    filled_at: Option<BootTime>,
    /// For some bodies, how many chunks the device has or has been sent. So an edge that starts again resumes them.
    pub(super) partials: BTreeMap<BundleId, u32>,
    /// A custodian that is not whole may lack what is due first, and so waits for a conclusive comparison.
    pub(super) is_paused: bool,
    /// Set by a comparison that fell short of that: this relay takes itself to have all that was accepted before
    /// this time.
    pub(super) complete_before: Option<Time>,
    pub(super) shortfall: Option<Box<Shortfall>>,
    /// A new run waits, and no peer has vouched for it.
    pub(super) wants_comparison: bool,
    /// When the last conclusive comparison began.
    pub(super) compared_at: Option<BootTime>,
    /// The newest that the device can read.
    pub(super) envelope_version: u32,
    pub(super) care: Care,
    /// See `Collect.frugal_from`.
    pub(super) frugal_from: u32,
    /// See `Collect.kept_runs`. An edge that starts again starts from its beginning.
    kept: BTreeMap<u64, u64>,
    /// How many notes the mailbox had at the last look.
    notes: usize,
}

/// What releasing needs of the relay.
struct Context<'a, 'net> {
    net: &'a mut Sockets<'net>,
    view: View<'a>,
    link: LinkId,
    openings: &'a Openings,
    custody: &'a mut Custody,
    fence: &'a mut Fence,
    handed: &'a mut u64,
    leads: &'a mut Leads,
    handovers: Handovers<'a>,
    /// `None` before the first lease.
    time: Option<TimeBounds>,
    /// Only bundles that were queued before this may go.
    cleared_until: Time,
    has_current_directory: bool,
    is_short_of_memory: bool,
    /// Whether edges that are not prompt may read, and how many records they have asked for.
    may_drain: bool,
    drained: u32,
}

impl Stream {
    pub(super) fn of(
        device: DeviceId,
        care: Care,
        custody: &Custody,
        leads: &Leads,
        view: View,
        collect: &pb::Collect,
    ) -> Self {
        let (notes, frugal_from) = (custody.notes().count(device), collect.frugal_from);
        let kept = collect.kept_runs.iter().copied().zip(collect.kept_through.iter().copied()).collect();
        let mut stream =
            Self { frugal_from, kept, notes, ..Self::new(custody.directory().list_waiting(device), care) };
        stream.open_some(custody, leads, view);
        stream
    }

    /// Starts the next edges on which something waits. An arrival may have started one already.
    fn open_some(&mut self, custody: &Custody, leads: &Leads, view: View) {
        let unexpired = Stamp {
            expires_at: Time(u64::MAX),
            received_at: Time(u64::MAX),
            mission: None,
            untagged_at: None,
        };
        let is_held = |grant| match view.gate.check(view.now, &custody.directory()[grant].terms, unexpired) {
            Verdict::Wait(reason) | Verdict::Refuse(reason) => !reason.concerns_relay(),
            Verdict::Release(_) | Verdict::Notice(_) => false,
        };
        let mut waiting: Vec<_> = take_some(&mut self.unopened)
            .filter_map(|grant| Some((grant, custody.directory().queue(grant)?)))
            .filter(|(grant, queue)| queue.bundles > 0 && !self.flows.contains_key(grant))
            .collect();
        let first = self.frugal_from as usize % waiting.len().max(1);
        waiting.rotate_left(first);
        let due = || waiting.iter().filter(|(grant, _)| !is_held(*grant));
        let was_short = self.is_short();
        (self.bundles, self.bytes) = due()
            .fold((self.bundles, self.bytes), |sum, (_, queue)| (sum.0 + queue.bundles, sum.1 + queue.bytes));
        if was_short && !self.is_short() {
            self.unplanned = due().map(|(grant, _)| *grant).collect();
        }
        let prompt_reads = if self.is_short() { PROMPT_READS_MAX } else { 0 };
        let time = view.gate.time(view.now).unwrap_or_default().late;
        for (grant, queue) in waiting {
            self.flows.entry(grant).or_default().prompt_reads = prompt_reads;
            if queue.has_urgent(time) && leads.has_some_left(&custody.directory()[grant]) {
                self.hurry(grant);
            }
            self.start(grant);
            if self.kept.is_empty() {
                continue;
            } else if queue.may_have_branches() {
                let named = |run| self.kept.get(&pb::Collect::run_name(grant, run)).copied();
                self.flows.entry(grant).or_default().order = Some(Order::without_kept(queue, named));
            } else if let Some(place) = self.last_kept(grant, queue) {
                let (flow, rank) =
                    (self.flows.entry(grant).or_default(), Rank { time: Time(0), place }.next());
                // With its order known, an arrival that makes a branch starts the edge again.
                (flow.sent, flow.planned, flow.order) = (rank, rank, Some(Order::Line));
            }
        }
    }

    /// The device has this bundle and, as the edge has no branches, all that wait before it.
    fn last_kept(&self, grant: GrantId, queue: &Queue) -> Option<Place> {
        queue.span_ends().rev().find_map(|(start, last)| {
            let seq = *self.kept.get(&pb::Collect::run_name(grant, start.run))?;
            (start.seq <= seq).then_some(Place { seq: seq.min(last.seq), ..start })
        })
    }

    fn is_short(&self) -> bool {
        self.bundles <= SHORT_MAILBOX_BUNDLES && self.bytes <= SHORT_MAILBOX_BYTES
    }

    /// Until then an edge may lack its flow, or count as blocked when it no longer is. No verdict can rest on that.
    pub(super) fn has_looked_at_all(&self) -> bool {
        self.unopened.is_empty() && self.unblocking.is_empty()
    }

    fn go_on_looking(&mut self, custody: &Custody, leads: &Leads, view: View) {
        if !self.unopened.is_empty() {
            self.open_some(custody, leads, view);
        } else if !self.unblocking.is_empty() {
            self.unblock_some();
            self.retry_at = view.now + BLOCKED_RETRY_INTERVAL;
        }
        self.is_cut_short |= !self.has_looked_at_all();
    }

    fn new(unopened: Vec<GrantId>, care: Care) -> Self {
        Self {
            flows: IdMap::default(),
            rotation: Rotation::default(),
            files: WantedFiles::default(),
            bundles: 0,
            bytes: 0,
            unopened,
            unblocking: Vec::new(),
            is_cut_short: false,
            has_hurried: false,
            is_in_line: false,
            written_at: None,
            waiting_since: None,
            blocked: Vec::new(),
            behind: Vec::new(),
            may_be_ahead: false,
            retry_at: BootTime::default(),
            reading: ReadAhead::default(),
            prefetch: Prefetch::default(),
            unplanned: Vec::new(),
            window: WINDOW_BYTES_FIRST,
            filled_at: None,
            partials: BTreeMap::new(),
            is_paused: true,
            complete_before: None,
            shortfall: None,
            wants_comparison: false,
            compared_at: None,
            envelope_version: 1,
            care,
            frugal_from: 0,
            kept: BTreeMap::new(),
            notes: 0,
        }
    }

    pub(super) fn has_more(&self) -> bool {
        !(self.rotation.is_empty() && self.unopened.is_empty())
    }

    pub(super) fn is_sending(&self) -> bool {
        self.has_more() || !(self.unblocking.is_empty() && self.reading.is_empty())
    }

    pub(super) fn is_idle(&self) -> bool {
        let waits = self.is_in_line || self.waiting_since.is_some() || self.wants_comparison;
        !(waits || self.has_more())
            && [&self.unblocking, &self.blocked, &self.behind].iter().all(|edges| edges.is_empty())
            && self.reading.is_empty()
            && self.files.is_idle()
    }

    pub(super) fn ahead_bytes(&self, net: &Sockets, link: LinkId) -> usize {
        self.reading.bytes() + net.backlog(link)
    }

    pub(super) fn unshare_old(&mut self, now: BootTime) {
        self.reading.unshare_old(now);
    }

    pub(super) fn only_waits_in_line(&self) -> bool {
        self.is_in_line && self.reading.is_empty()
    }

    /// The bundles of a long mailbox that has neither been read nor stood in line.
    pub(super) fn new_backlog(&self) -> Option<u64> {
        (!self.is_in_line && !self.unplanned.is_empty() && self.written_at.is_none()).then_some(self.bundles)
    }

    /// Whether it stands in line for mail, and has been handed none since that time.
    pub(super) fn has_stood_since(&self, time: BootTime) -> bool {
        self.only_waits_in_line() && self.rotation.has_mail() && self.written_at.is_none_or(|at| at <= time)
    }

    pub(super) fn waits_for_disk(&self) -> bool {
        self.is_in_line || self.reading.is_waiting()
    }

    pub(super) fn record_arrived(&mut self, token: u64, record: &Option<Bytes>) {
        self.reading.arrived(token, record);
    }

    /// Streams all that waits on the edge.
    pub(super) fn start(&mut self, grant: GrantId) {
        let flow = self.flows.entry(grant).or_default();
        (flow.order, flow.quarantined) = (None, 0);
        flow.rewind(Rank::default());
        self.include(grant, Rank::default());
    }

    /// For an edge that is at its start, or is about to start again.
    pub(super) fn leave_out(&mut self, grant: GrantId, unwanted: Box<Unwanted>) {
        self.flows.entry(grant).and_modify(|flow| flow.unwanted = Some(unwanted));
    }

    /// Makes sure that the edge is streamed from `rank` on.
    fn include(&mut self, grant: GrantId, rank: Rank) {
        let flow = self.flows.entry(grant).or_default();
        if rank < flow.planned {
            flow.rewind(rank);
        }
        flow.join(&mut self.rotation, grant);
    }

    fn hurry(&mut self, grant: GrantId) {
        self.has_hurried = true;
        let flow = self.flows.entry(grant).or_default();
        if !std::mem::replace(&mut flow.is_hurried, true) && flow.is_in_rotation {
            self.rotation.hurry(grant);
        }
    }

    /// Makes sure that a wanted file is streamed. It goes ahead of those that were asked for later.
    pub(super) fn include_file(&mut self, lane: GrantId, rank: Rank) {
        let flow = self.flows.entry(lane).or_default();
        flow.lane = Lane::Files;
        let from = if rank.time < flow.planned.time { rank } else { flow.planned };
        self.include(lane, from);
    }

    /// Whether it has written all the wanted pieces that it has, but for those that their edge holds.
    pub(super) fn has_written_files(&self) -> bool {
        let is_busy = |flow: &Flow| flow.pieces > 0 || flow.blocked.is_some_and(Reason::concerns_relay);
        !self.rotation.has_files()
            && !self.files.lanes().filter_map(|lane| self.flows.get(&lane)).any(|flow| is_busy(flow))
    }

    /// An edge that has no backlog, or is keeping up, need not wait for any drain.
    fn note_arrival(&mut self, grant: GrantId) {
        let flow = self.flows.entry(grant).or_default();
        if !flow.is_in_rotation && flow.blocked.is_none() {
            flow.prompt_reads = PROMPT_READS_MAX;
        } else if flow.prompt_reads > 0 {
            flow.prompt_reads = (flow.prompt_reads + 1).min(PROMPT_READS_MAX);
        }
    }

    /// Starts the edges again on which something has been cancelled, and returns whether there are any. The device may
    /// have had no room for that bundle, and have dropped all behind it.
    pub(super) fn follow_cancellations(&mut self, device: DeviceId, custody: &Custody) -> bool {
        let notes = custody.notes();
        if std::mem::replace(&mut self.notes, notes.count(device)) == self.notes {
            return false;
        }
        let has_more = |(grant, flow): (&GrantId, &mut Box<Flow>)| {
            let cancelled = notes.count_cancelled(device, *grant);
            (std::mem::replace(&mut flow.cancelled, cancelled) < cancelled).then_some(*grant)
        };
        let mut grants = Vec::from_iter(work::counted(self.flows.iter_mut()).filter_map(has_more));
        grants.sort_unstable();
        grants.iter().for_each(|grant| self.start(*grant));
        !grants.is_empty()
    }

    /// Returns whether there is anything to try again.
    pub(super) fn retry_blocked(&mut self, now: BootTime) -> bool {
        if self.blocked.is_empty() && self.behind.is_empty() || now < self.retry_at {
            return false;
        }
        self.retry_at = now + BLOCKED_RETRY_INTERVAL;
        self.unblock();
        true
    }

    pub(super) fn unblock(&mut self) {
        self.unblocking.append(&mut self.blocked);
        self.may_be_ahead = true;
        self.look_behind();
        self.unblock_some();
    }

    /// A hub can have thousands of edges that wait for a peer's word, and each word frees only one. An edge that
    /// waits behind this one is tried again within [`BLOCKED_RETRY_INTERVAL`].
    pub(super) fn unblock_edge(&mut self, grant: GrantId) {
        if let Some(flow) = self.flows.get_mut(&grant) {
            flow.blocked = None;
            flow.join(&mut self.rotation, grant);
        }
    }

    fn unblock_some(&mut self) {
        for grant in take_some(&mut self.unblocking) {
            let flow = self.flows.entry(grant).or_default();
            flow.blocked = None;
            let planned = flow.planned;
            self.include(grant, planned);
        }
    }

    fn block(&mut self, grant: GrantId, reason: Reason) {
        if self.flows.entry(grant).or_default().blocked.replace(reason).is_none() {
            self.blocked.push(grant);
        }
    }

    /// When the next bundle was queued, if that is not cleared yet.
    pub(super) fn uncleared(&self, cleared_until: Time) -> Option<Time> {
        self.reading.first()?.queued_after.filter(|queued| *queued >= cleared_until)
    }

    /// A device on a budget may have taken its credit back while the envelope was read, and spent it on something else.
    fn lacks_credit(&self, context: &Context) -> bool {
        self.frugal_from > 0
            && self.reading.first().is_some_and(|piece| piece.chunk.is_none())
            && context.fence.credit_left(context.link) == 0
    }

    fn pump(&mut self, context: &mut Context) {
        if let Some(filled_at) = self.filled_at.take_if(|_| context.net.backlog(context.link) == 0) {
            // A crowded relay may itself hold a window's last frames for that long.
            let quick = if context.net.is_crowded() { 2 * QUICK_DRAIN } else { QUICK_DRAIN };
            let is_quick =
                context.view.now - filled_at < quick + OWN_TURNS * context.net.delay(context.view.now);
            self.window = if is_quick { (self.window * 2).min(WINDOW_BYTES_MAX) } else { WINDOW_BYTES_MIN };
        }
        // An edge that is blocked takes none of the window.
        for _ in 0..2 * EDGES_AT_ONCE {
            while self.uncleared(context.cleared_until).is_none()
                && !self.lacks_credit(context)
                && let Some((piece, records)) = self.reading.pop()
            {
                self.write(context, &piece, records);
                (self.waiting_since, self.may_be_ahead) = (None, true);
                self.written_at = Some(context.view.now);
            }
            if self.rotation.is_empty() {
                self.look_behind();
            }
            if self.rotation.is_empty()
                || self.reading.bytes() as u64 >= context.fence.credit_left(context.link)
            {
                return;
            }
            let backlog = context.net.backlog(context.link);
            let window = match self.uncleared(context.cleared_until) {
                _ if context.is_short_of_memory => WINDOW_BYTES_MIN,
                // The wait for a clearance is spent reading. Records are cheaper to ask for once their extents have come.
                Some(_) if !self.reading.is_waiting() => WINDOW_BYTES_MAX,
                _ => self.window,
            };
            if self.reading.bytes() + backlog >= window {
                self.filled_at = self.filled_at.or((backlog > 0).then_some(context.view.now));
                return;
            }
            if self.reading.bytes() as u64 >= context.fence.ordinary_credit_left(context.link) {
                let Some(grant) = self.rotation.pop_past_ordinary(context.may_drain) else {
                    return self.is_in_line |= self.rotation.has_files();
                };
                self.read_next(context, grant);
                continue;
            }
            let Some(grant) = self.rotation.pop(context.may_drain) else { return self.is_in_line = true };
            self.read_next(context, grant);
        }
        self.is_cut_short = true;
    }

    /// What is held back is tried again within [`BLOCKED_RETRY_INTERVAL`].
    fn note_progress(&mut self, context: &Context) {
        if self.care.puts_lasting_first() && !context.fence.is_encoding(context.link) {
            let progress = context.fence.progress(context.net, context.link);
            self.care.note_progress(context.view.now, progress, !self.has_more() && self.reading.is_empty());
        }
    }

    /// Starts to read the edge's next envelope or chunk.
    fn read_next(&mut self, context: &mut Context, grant: GrantId) {
        let flow = self.flows.entry(grant).or_default();
        flow.is_in_rotation = false;
        work::count(1);
        let Some(edge) = context.custody.directory().edge(grant).filter(|_| flow.blocked.is_none()) else {
            return;
        };
        if let Some((twins, queue)) = flow.twins.as_mut().zip(edge.queue.as_deref())
            && let Some((place, entry)) = twins.next_to_read(queue)
        {
            return self.read_for_search(context, grant, place, entry);
        }
        let next = |queue| match edge.lane {
            Lane::Main => flow.next(queue),
            Lane::Files => self.files.first_from(grant, queue, flow.planned),
        };
        let Some((rank, entry)) = edge.queue.as_deref().and_then(next) else { return };
        let is_collected = |queue: &Queue| queue.is_acknowledged(&rank.place);
        if context.custody.mail().is_freeing(grant) && edge.queue.as_deref().is_some_and(is_collected) {
            return self.block(grant, Reason::Busy);
        }
        match context.obstacle(edge, &entry) {
            Some(reason) if reason.is_final() => return,
            Some(reason) => return self.block(grant, reason),
            None if u32::from(entry.envelope_version()) > self.envelope_version => {
                return self.block(grant, Reason::UpdateNeeded);
            }
            None if !entry.is_shrunk() && self.care.holds_back(entry.expires_by(), context.time()) => {
                return self.block(grant, Reason::Busy);
            }
            None => {}
        }
        match context.openings.lone(grant, rank.place).filter(|_| !entry.is_shrunk()) {
            // A verdict waits for it, as for a read.
            Some(Lone::AwaitsSignal) => return self.behind.push(grant),
            Some(Lone::HasNoSignalSince(_)) => {
                self.wants_comparison = true;
                return self.block(grant, Reason::NotWhole);
            }
            None => {}
        }
        // What is missing may be a restored sender's earlier branch. That cannot be due before a bundle from when
        // nothing was missing, nor before a run that the recipient has begun.
        let lets_go =
            |it: &Shortfall| it.lets_go(context.custody.directory(), context.openings, edge, rank.place);
        if self.complete_before.is_none_or(|time| time <= entry.sent_at() + CHECKPOINT_WIDTH_MAX)
            && !self.shortfall.as_deref().is_some_and(lets_go)
        {
            if let Some(at) = context.openings.compare_at(grant, rank.place.run) {
                self.wants_comparison |= at <= context.view.now;
                return self.block(grant, Reason::NotWhole);
            }
            let is_begun = |queue: &Queue| queue.receipts.get(run_key(&rank.place)).is_some();
            if self.is_paused && !edge.queue.as_deref().is_some_and(is_begun) {
                return self.block(grant, Reason::NotWhole);
            }
        }
        if edge.earlier_phones.is_some() && self.waits_for_earlier_phone(context, edge) {
            return;
        }
        let flow = self.flows.entry(grant).or_default();
        let is_edges_last = edge.lane == Lane::Main
            && edge.queue.as_ref().and_then(|queue| flow.order(queue).end(queue)) == Some(rank);
        let body = entry
            .body()
            .map(|body| context.custody.mail().bodies().get(body))
            .filter(|body| body.chunks.len() > 1);
        let chunks = body.map_or(0, |body| body.chunks.len() as u32);
        // The bundle that was being read may have been acknowledged or shrunk meanwhile.
        let chunk = flow.next_chunk.zip(body).filter(|(index, _)| flow.planned == rank && *index < chunks);
        let (at, second, next_chunk) = match chunk {
            Some((index, body)) => (body.chunks[index as usize], None, index + 1),
            None => {
                let had = body.and_then(|body| self.partials.get(&body.key.1).copied()).unwrap_or(0);
                (entry.at, context.custody.mail().small_body(&entry), had)
            }
        };
        let is_last = next_chunk >= chunks;
        let brings_chunk = self.frugal_from > 0 && chunk.is_none() && !is_last;
        let piece = Piece {
            grant,
            rank,
            rewinds: flow.rewinds,
            chunk: chunk.map(|(index, body)| (body.key.1, index)),
            is_last,
            queued_after: (!entry.is_shrunk()).then(|| entry.queued_after()),
            is_searched: false,
        };
        let hurries = |place| edge.queue.as_deref().is_some_and(|it| it.hurries(&place, context.time().late));
        let is_hurried = flow.is_hurried && hurries(rank.place);
        flow.is_hurried = is_hurried && (!is_last || hurries(rank.next().place));
        let bytes = at.bytes() + second.map_or(0, |body| body.bytes());
        if is_hurried {
            context.leads.take(context.view.now, edge, bytes, flow.planned == Rank::default());
            flow.is_hurried &= context.leads.has_some_left(edge);
            self.rotation.count_hurried(bytes);
        }
        (flow.planned, flow.next_chunk) =
            if is_last { (rank.next(), None) } else { (rank, Some(next_chunk)) };
        flow.pieces += 1;
        let drains = flow.prompt_reads == 0 && !is_hurried;
        let reader = if drains { Reader::Drain(context.link) } else { Reader::Session(context.link) };
        if drains {
            if !self.unplanned.is_empty() {
                let edges = std::mem::take(&mut self.unplanned).into_iter();
                let queues = edges.filter_map(|grant| context.custody.directory().queue(grant));
                self.prefetch = context.custody.mail().plan_drain(queues);
            }
            [Some(at), second]
                .into_iter()
                .flatten()
                .for_each(|at| context.custody.mail_mut().prefetch(&mut self.prefetch, at));
        }
        context.drained += u32::from(drains);
        if self.reading.push(&mut context.custody.mail_mut(), reader, piece, at, second) {
            flow.prompt_reads = flow.prompt_reads.saturating_sub(1);
        }
        if brings_chunk {
            self.read_next(context, grant);
        } else if !(is_last && is_edges_last) {
            if drains && is_last && self.read_rest_of_turn(context, grant, bytes) {
                return;
            }
            let flow = self.flows.entry(grant).or_default();
            flow.is_in_rotation = drains
                && flow.lane == Lane::Main
                && self.frugal_from == 0
                && self.rotation.prolong_turn(grant, bytes);
            flow.join(&mut self.rotation, grant);
        }
    }

    /// The header that has called for the search is read again behind these records, and so finds the search done.
    fn read_for_search(&mut self, context: &mut Context, grant: GrantId, place: Place, entry: Entry) {
        let flow = self.flows.entry(grant).or_default();
        flow.join(&mut self.rotation, grant);
        if entry.is_shrunk() {
            return;
        }
        let (rank, drains) = (Rank { place, ..Rank::default() }, flow.prompt_reads == 0);
        let (rewinds, chunk, queued_after) = Default::default();
        let piece = Piece { grant, rank, rewinds, chunk, is_last: true, queued_after, is_searched: true };
        let reader = if drains { Reader::Drain(context.link) } else { Reader::Session(context.link) };
        context.drained += u32::from(drains);
        if self.reading.push(&mut context.custody.mail_mut(), reader, piece, entry.at, None) {
            flow.prompt_reads = flow.prompt_reads.saturating_sub(1);
        }
    }

    fn take_searched(&mut self, piece: &Piece, record: Option<Bytes>) -> Option<()> {
        let flow = self.flows.get_mut(&piece.grant)?;
        match record {
            Some(record) => flow.twins.as_mut()?.note(StoredBundle::parse(record, None).envelope.header()),
            None => flow.twins = None,
        }
        Some(())
    }

    /// Whether the order's header has to wait, since the order itself may be accepted. See `twins.rs`.
    fn holds_back_header(&mut self, context: &mut Context, piece: &Piece, stored: &StoredBundle) -> bool {
        let Piece { grant, rank, .. } = *piece;
        let directory = context.custody.directory();
        let Some(edge) = directory.edge(grant).filter(|edge| context.is_unaccounted_for(edge, stored)) else {
            return false;
        };
        let flow = self.flows.entry(grant).or_default();
        // Short of a conclusive comparison, this relay must have all that was accepted before the header came.
        let covers = |complete_before| stored.received_at < complete_before;
        let is_compared = self.compared_at >= Some(flow.header_came_at)
            || self.complete_before.is_some_and(covers)
            || self.shortfall.as_ref().is_some_and(|it| {
                it.compared_at >= flow.header_came_at
                    && covers(it.complete_before)
                    && it.lets_go(directory, context.openings, edge, rank.place)
            });
        if !is_compared {
            flow.rewind(rank);
            self.wants_comparison = true;
            self.block(grant, Reason::NotWhole);
        } else if !matches!(flow.order, Some(Order::Tree(_))) {
            return false;
        } else if let Some(twins) = &mut flow.twins {
            let order = (grant, stored.envelope.header().bundle());
            if !twins.put_ahead(&mut context.custody.mail_mut(), order, rank.time) {
                return false;
            }
            tracing::debug!("an order goes ahead of its header on another branch");
            self.start(grant);
        } else {
            flow.twins = Some(Box::new(Twins::new()));
            flow.rewind(rank);
            self.include(grant, rank);
        }
        true
    }

    /// An edge runs between two names, so what a name's earlier phones have sent goes first. Mail that an operator has
    /// to free, such as that in quarantine, holds nothing up.
    fn waits_for_earlier_phone(&mut self, context: &Context, edge: &Edge) -> bool {
        for earlier in context.custody.directory().earlier_edges(edge) {
            let Some(queue) = earlier.queue.as_deref().filter(|queue| queue.bundles > 0) else { continue };
            let Some(flow) = self.flows.get_mut(&earlier.terms.grant) else {
                if self.has_looked_at_all() {
                    continue;
                } else {
                    self.behind.push(edge.terms.grant);
                    return true;
                }
            };
            let is_due = flow.pieces > 0
                || flow.next(queue).is_some_and(|(_, entry)| match context.obstacle(earlier, &entry) {
                    Some(Reason::GrantLapsed) => !context.has_current_directory,
                    obstacle => obstacle.is_none_or(|reason| reason.concerns_relay()),
                });
            match flow
                .stopped_by()
                .filter(|reason| reason.concerns_relay() || *reason == Reason::UpdateNeeded)
            {
                _ if !is_due => continue,
                // Only the envelope shows what holds an order back.
                _ if matches!(flow.stopped_by(), Some(Reason::Suspended | Reason::EdgeHeld)) => continue,
                Some(reason) => self.block(edge.terms.grant, reason),
                None => self.behind.push(edge.terms.grant),
            }
            return true;
        }
        false
    }

    /// Gives the edges that wait for earlier phones another look.
    fn look_behind(&mut self) {
        if std::mem::take(&mut self.may_be_ahead) {
            self.behind.sort_unstable();
            self.behind.dedup();
            for grant in work::counted(std::mem::take(&mut self.behind).into_iter()) {
                let planned = self.flows.entry(grant).or_default().planned;
                self.include(grant, planned);
            }
        }
    }

    fn write(&mut self, context: &mut Context, piece: &Piece, records: Option<(Bytes, Option<Bytes>)>) {
        if piece.is_searched {
            self.take_searched(piece, records.map(|(record, _)| record));
            return;
        }
        let Some(flow) = self.flows.get_mut(&piece.grant).filter(|flow| flow.rewinds == piece.rewinds) else {
            return;
        };
        flow.pieces -= 1;
        let Some((record, body)) = records else {
            flow.rewind(piece.rank);
            return self.include(piece.grant, piece.rank);
        };
        let (bundle, chunk) = match piece.chunk {
            None => (Some(StoredBundle::parse(record, body)), None),
            Some((bundle, index)) => (None, Some((bundle, index, chunk_data(record)))),
        };
        if bundle.as_ref().is_some_and(|it| {
            it.envelope.wrapped_key().is_none() && self.holds_back_header(context, piece, it)
        }) {
            return;
        }
        let flow = self.flows.entry(piece.grant).or_default();
        let Some(edge) = context.custody.directory().edge(piece.grant) else { return };
        let is_cancelled = bundle.as_ref().is_some_and(|it| context.is_cancelled(edge, &it.envelope));
        if let Some(StoredBundle { envelope, received_at, .. }) = &bundle {
            // A header alone also waits until it has surely expired, since it may be of a cancelled bundle.
            let expires_at = if is_cancelled { Time(0) } else { envelope.header().expires_at };
            let (header, received_at) = (envelope.header(), *received_at);
            // Version 1 does not say when it was queued, and its release knew no missions.
            let untagged_at = (header.version == 2).then(|| header.queued_after.min(received_at));
            let stamp = Stamp { expires_at, received_at, mission: header.mission, untagged_at };
            flow.open = Some((stamp, header.fence_id()));
        }
        let Some((mut stamp, fence_id)) = flow.open else { return };
        // The gate then permits only a notice. If this is a chunk, the envelope is read again for that.
        if piece.chunk.is_some() && context.is_fenced(edge, fence_id)
            || self.care.ends(stamp.expires_at, context.time())
        {
            stamp.expires_at = Time(0);
        }
        let (mut is_done, rank) = (piece.is_last, piece.rank.time.0);
        let View { gate, now, .. } = context.view;
        let verdict = if let Some(order) = bundle.as_ref().filter(|_| stamp.mission.is_some()) {
            gate.check_order(
                now,
                &edge.terms,
                (stamp, order.ground),
                &edge.missions,
                context.has_current_directory,
            )
        } else {
            gate.check(now, &edge.terms, stamp)
        };
        match (verdict.on(edge.lane), bundle, chunk) {
            (Verdict::Release(permit), Some(StoredBundle { envelope, body, .. }), _) => {
                *context.handed += 1;
                let undated = Some(envelope.header()).filter(|it| it.may_outlast_expiry());
                let arrival = undated.and_then(|it| Some(edge.queue.as_ref()?.get(&it.place)?.sent_at()));
                let time = context.time().late;
                context.handovers.note(
                    (context.custody.directory(), edge),
                    envelope.header(),
                    stamp.received_at,
                    time,
                );
                context.fence.hand_over(
                    context.net,
                    context.view.now,
                    context.link,
                    fence_id,
                    permit.parcel(envelope, body, rank).arrived_at(arrival),
                );
            }
            (Verdict::Release(permit), None, Some((bundle, index, data))) => {
                if piece.is_last {
                    self.partials.remove(&bundle);
                } else {
                    self.partials.insert(bundle, index + 1);
                }
                let download = permit.download(bundle, index, data);
                context.fence.hand_over(context.net, context.view.now, context.link, fence_id, download);
            }
            // A notice cannot say why a file is fenced, and its news can.
            (Verdict::Notice(_), ..) if edge.lane == Lane::Files && context.is_fenced(edge, fence_id) => {
                flow.rewind(piece.rank);
                self.files.hold(piece.grant, piece.rank, stamp.received_at);
                return self.include(piece.grant, piece.rank);
            }
            (Verdict::Notice(permit), Some(bundle), _) => {
                let notice = if is_cancelled {
                    let motive = context.motive(edge, &bundle);
                    permit.cancellation(bundle.envelope, motive, rank)
                } else {
                    permit.parcel(bundle.envelope, bundle.body, rank)
                };
                context.fence.hand_over(context.net, context.view.now, context.link, fence_id, notice);
                self.files.forget(piece.grant, piece.rank);
                is_done = true;
            }
            (Verdict::Wait(Reason::Quarantined), Some(bundle), _) if edge.lane == Lane::Main => {
                flow.quarantined += u64::from(bundle.envelope.wrapped_key().is_some());
                is_done = true;
            }
            (verdict, ..) => {
                flow.rewind(piece.rank);
                return match verdict {
                    Verdict::Wait(reason) if edge.lane == Lane::Files && !reason.concerns_relay() => {
                        self.files.hold(piece.grant, piece.rank, stamp.received_at);
                        self.include(piece.grant, piece.rank)
                    }
                    Verdict::Wait(reason) => self.block(piece.grant, reason),
                    _ => self.include(piece.grant, piece.rank),
                };
            }
        }
        if is_done {
            (flow.sent, flow.open) = (piece.rank.next(), None);
            self.files.note_written(piece.grant, piece.rank);
            if !piece.is_last {
                // Its chunks are not wanted after all.
                flow.rewind(flow.sent);
                self.include(piece.grant, piece.rank.next());
            }
        }
    }
}

/// Those that would stop the envelope. A piece counts as a handover of its bundle, so that one's fence holds for it too.
fn fences(header: &Header) -> impl Iterator<Item = (GrantId, BundleId)> {
    let of_bundle = header.file.map(|file| (header.grant.other_lane(), file.bundle));
    [(header.grant, header.fence_id())].into_iter().chain(of_bundle)
}

/// One serving's share of these edges, from the end.
pub(super) fn take_some(grants: &mut Vec<GrantId>) -> impl Iterator<Item = GrantId> + use<> {
    let some = if grants.len() > EDGES_AT_ONCE {
        grants.split_off(grants.len() - EDGES_AT_ONCE)
    } else {
        std::mem::take(grants)
    };
    work::counted(some.into_iter())
}

impl Flow {
    fn join(&mut self, rotation: &mut Rotation, grant: GrantId) {
        match self.lane {
            _ if std::mem::replace(&mut self.is_in_rotation, true) => {}
            Lane::Main if self.is_hurried => rotation.push_hurried(grant),
            Lane::Main => rotation.push(grant, self.prompt_reads > 0),
            Lane::Files => rotation.push_files(grant),
        }
    }

    /// An arrival outdates the search for twins if it is a header, or may have changed other bundles' ranks.
    fn renew_doubts(&mut self, queue: &Queue, place: Place, now: BootTime) {
        if queue.shrunk_at(&place) {
            (self.header_came_at, self.twins) = (now, None);
        } else if self.twins.is_some() && !(queue.get(&place).is_some() && queue.merely_extends(&place)) {
            self.twins = None;
        }
    }

    /// A verdict is to wait for all that is queued now.
    pub(super) fn owe(&mut self, queue: &Queue) {
        self.owed = self.order(queue).end(queue);
    }

    fn order(&mut self, queue: &Queue) -> &mut Order {
        self.order.get_or_insert_with(|| {
            let order = Order::of(queue);
            self.owed = self.owed.and(order.end(queue));
            order
        })
    }

    /// What is to be read next.
    fn next(&mut self, queue: &Queue) -> Option<(Rank, Entry)> {
        loop {
            let planned = self.planned;
            let (rank, entry) = self.order(queue).first_from(queue, planned)?;
            if !self.unwanted.as_mut().is_some_and(|unwanted| unwanted.leaves_out(rank.place)) {
                return Some((rank, entry));
            }
            (self.planned, self.next_chunk) = (rank.next(), None);
        }
    }

    pub(super) fn owes(&mut self, queue: &Queue) -> bool {
        let being_read = (self.pieces > 0).then_some(self.sent);
        let unwritten = being_read.or_else(|| Some(self.next(queue)?.0));
        unwritten.is_some_and(|rank| Some(rank) <= self.owed)
    }

    /// What blocks the edge, once all that comes before that is written.
    pub(super) fn stopped_by(&self) -> Option<Reason> {
        self.blocked.filter(|_| self.pieces == 0)
    }

    fn rewind(&mut self, to: Rank) {
        self.sent = self.sent.min(to);
        (self.planned, self.pieces, self.next_chunk, self.open) = (self.sent, 0, None, None);
        self.rewinds = self.rewinds.wrapping_add(1);
    }
}

impl Context<'_, '_> {
    fn time(&self) -> TimeBounds {
        self.time.unwrap_or_default()
    }

    /// Its sender has had it fenced, or has sent only the header of a bundle that is surely still valid. So near
    /// its end that it counts as over, the header may be from a sender whose clock is a little ahead.
    fn is_cancelled(&self, edge: &Edge, envelope: &Envelope) -> bool {
        let header = envelope.header();
        let is_valid = || {
            self.time.is_some_and(|time| time.late < header.expires_at)
                && !self.view.gate.is_over(header.expires_at, self.view.now)
        };
        fences(header).any(|(lane, id)| self.custody.notes().is_cancelled(edge.terms.recipient, lane, id))
            || envelope.wrapped_key().is_none() && is_valid()
    }

    /// Whether it is a valid order's header alone, which neither a block nor a cancellation explains.
    fn is_unaccounted_for(&self, edge: &Edge, StoredBundle { envelope, ground, .. }: &StoredBundle) -> bool {
        let header = envelope.header();
        header.mission.is_some()
            && edge.lane == Lane::Main
            && *ground != Ground::Cancelled
            && !self.is_fenced(edge, header.bundle())
            && self.is_cancelled(edge, envelope)
    }

    fn motive(&self, edge: &Edge, StoredBundle { envelope, ground, .. }: &StoredBundle) -> Motive {
        let (notes, header, device) = (self.custody.notes(), envelope.header(), edge.terms.recipient);
        if *ground == Ground::Cancelled
            || fences(header).any(|(lane, id)| notes.is_cancellation(device, lane, id))
        {
            Motive::Wish
        } else if *ground == Ground::LeftOut
            // Release 0.6.0 stored no ground, but a header that it took for a cancellation brought a fence.
            || !fences(header).any(|(lane, id)| notes.is_cancelled(device, lane, id))
            || fences(header).any(|(lane, id)| notes.is_for_leaving(device, lane, id))
        {
            Motive::Leaving
        } else {
            Motive::Unsaid
        }
    }

    fn is_fenced(&self, edge: &Edge, bundle: BundleId) -> bool {
        self.custody.notes().is_cancelled(edge.terms.recipient, edge.id(), bundle)
    }

    /// What would stop the entry at the gate, as far as can be told without reading it.
    fn obstacle(&self, edge: &Edge, entry: &Entry) -> Option<Reason> {
        let expires_at = if entry.is_shrunk() { Time(0) } else { entry.expires_by() };
        match self.view.gate.check(
            self.view.now,
            &edge.terms,
            Stamp { expires_at, received_at: Time(0), mission: None, untagged_at: None },
        ) {
            Verdict::Wait(reason) | Verdict::Refuse(reason) => Some(reason),
            // The device needs the sender's key to verify what it gets.
            _ => self
                .custody
                .directory()
                .card(edge.terms.sender)
                .and_then(|card| card.key)
                .is_none()
                .then_some(Reason::DirectoryBehind),
        }
    }
}

impl Delivering<'_> {
    /// Passes a newly kept bundle on to its recipient, if that is collecting here.
    pub(crate) fn stream(&mut self, grant: GrantId, place: Place) {
        let is_piece = self.custody.directory().is_for_files(grant);
        let time = self.view.gate.time(self.view.now).unwrap_or_default().late;
        let is_hurried = self.custody.directory().edge(grant).is_some_and(|edge| {
            edge.queue.as_deref().is_some_and(|it| it.hurries(&place, time))
                && self.sessions.leads.has_some_left(edge)
        });
        let now = self.view.now;
        let Some((stream, queue)) = self.stream_of(grant) else { return };
        if is_piece {
            return stream
                .files
                .rank(grant, place.run)
                .into_iter()
                .for_each(|rank| stream.include_file(grant, rank));
        }
        stream.note_arrival(grant);
        stream.flows.entry(grant).or_default().renew_doubts(queue, place, now);
        if is_hurried {
            stream.hurry(grant);
        }
        match stream.flows.entry(grant).or_default().order.as_mut().and_then(|order| order.add(queue, place))
        {
            Some(rank) => stream.include(grant, rank),
            None => stream.start(grant),
        }
    }

    /// Times have no say on an edge without branches.
    pub(crate) fn reorder(&mut self, grant: GrantId) {
        if let Some((stream, _)) = self.stream_of(grant)
            && let Some(flow) = stream.flows.get_mut(&grant)
            && matches!(flow.order, Some(Order::Tree(_)))
        {
            flow.twins = None;
            stream.start(grant);
        }
    }

    /// The device may have dropped any of the chunks that it was sent.
    pub(super) fn stream_afresh(&mut self, grant: GrantId) {
        if let Some((stream, _)) = self.stream_of(grant) {
            stream.partials.clear();
            stream.start(grant);
        }
    }

    pub(super) fn stream_again(&mut self, grant: GrantId) {
        if let Some((stream, _)) = self.stream_of(grant) {
            stream.start(grant);
        }
    }

    fn stream_of(&mut self, grant: GrantId) -> Option<(&mut Stream, &Queue)> {
        let edge = self.custody.directory().edge(grant)?;
        Some((self.sessions.wake_collector(edge.terms.recipient)?, edge.queue.as_deref()?))
    }

    pub(super) fn release(&mut self, net: &mut Sockets, link: LinkId, is_called: bool) {
        let Some(session) = self.sessions.all.get_mut(&link) else { return };
        let (Some((device, partition)), Some(stream)) = (session.served(), &mut session.stream) else {
            return;
        };
        let Some(replica) = self.replicas.get(partition) else { return };
        stream.is_paused &= !replica.is_whole();
        let cleared_until = self.evidence.cleared_until(self.view, device, partition);
        stream.is_in_line = false;
        stream.go_on_looking(self.custody, &self.sessions.leads, self.view);
        // A closed gate would only block each edge in turn. The request is then unmet, so every tick comes back here.
        let is_open = self.view.gate.open(self.view.now).is_ok();
        if is_open && (!stream.is_paused || stream.complete_before.is_some() || stream.shortfall.is_some()) {
            let (line, before) = (&mut self.sessions.line, stream.ahead_bytes(net, link));
            let may_drain = is_called
                || (stream.rotation.has_backlog()
                    && line.is_empty()
                    && line.has_time()
                    && self.custody.mail_mut().has_room_to_drain());
            let mut context = Context {
                net,
                view: self.view,
                link,
                openings: replica.openings(),
                has_current_directory: self.replicas.has_current_directory(self.view, partition),
                custody: self.custody,
                fence: self.fence,
                handed: &mut self.sessions.handed,
                leads: &mut self.sessions.leads,
                handovers: self.evidence.handovers(self.view.now, device),
                time: self.view.gate.time(self.view.now),
                cleared_until,
                is_short_of_memory: self.sessions.load.is_short_of_memory(),
                may_drain,
                drained: 0,
            };
            stream.pump(&mut context);
            context.fence.flush(context.net, link);
            stream.note_progress(&context);
            let records = context.drained;
            drop(context);
            let bytes = stream.ahead_bytes(net, link).saturating_sub(before);
            line.charge(device, records, bytes);
            self.sessions.load.add(bytes);
            if !stream.rotation.has_mail() && stream.has_looked_at_all() {
                self.sessions.leads.renew(device);
            }
            if stream.is_in_line {
                line.join(self.view.now, device, link, stream.rotation.has_mail().then_some(stream.bundles));
            } else if !stream.has_more() {
                line.finish(device);
            }
        }
        let (heard_at, waiting) = (session.heard_at, stream.uncleared(cleared_until));
        self.effects.push_back(Effect::Collecting { device, partition, heard_at, waiting });
    }
}
