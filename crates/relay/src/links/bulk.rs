//! The bulk that waits for one link's [`Window`]. All other frames pass it, but for a sender's backlog of small ones.
//!
//! Each sender has a line in each [`Lane`], and the lines take turns. So nobody waits for another's backlog. An urgent line
//! has a few turns ahead of all, and then those of its sender's ordinary line. A long body waits on the disk, and is read
//! as its turns come.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::peer_request::Kind as Request;
use postern_wire::{BootTime, BundleId, DeviceId, Pace, RelayId, pb};

use super::window::Window;
use crate::custody::{BodyKey, Custody, ReadAhead, Reader, chunk_data};
use crate::pacing::Allowances;
use crate::route::Route;
use crate::work;

/// Of frames that wait in memory. From here, senders are slowed. It is what one device may have unanswered in bodies.
const FRAME_BYTES_FILLING: usize = 32 << 20;
/// The rest is for envelopes, and for senders whose forwarders cannot be slowed.
const FRAME_BYTES_MAX: usize = 48 << 20;
/// The KiB of small frames that each sender may send past the lines. More is a backlog.
const PROMPT_KIB: Pace = Pace { interval: Duration::from_millis(30), burst: 256 };
/// So much may be on its way while small frames wait, whatever the window. A route that has become longer passes for a
/// queue, and a busy sender's live traffic would fall behind at one chunk a round trip.
const BACKLOG_WINDOW_BYTES: usize = 256 << 10;
/// Frames are marked for the window once they add up to this.
const MARK_BYTES: usize = 4 << 10;
const READ_AHEAD_BYTES: usize = 1 << 20;
/// Well within a sender's patience.
const NEWS_INTERVAL: Duration = Duration::from_millis(250);

/// While other bulk waits, all files together get one turn in this many.
const FILES_SHARE: u32 = 8;
/// The pieces that each sender's urgent line may have out of turn: 256 KiB a minute.
const URGENT_LEAD: Pace = Pace { interval: Duration::from_millis(3_750), burst: 16 };

/// How soon bulk is wanted. It is this relay's own choice, so a new lane needs nothing of the peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    Urgent,
    /// Its recipient waits for it at the far end.
    Awaited,
    Ordinary,
    Files,
}

impl Lane {
    fn pieces_a_turn(self) -> u32 {
        match self {
            Self::Awaited => 4,
            Self::Urgent | Self::Ordinary | Self::Files => 1,
        }
    }
}

/// Whose bulk it is.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub(crate) sender: DeviceId,
    pub(crate) lane: Lane,
    /// Where the sender waits for an answer, if it does.
    pub(crate) route: Option<Route>,
}

pub(crate) struct Frame {
    pub(crate) request: Request,
    /// For each envelope of a copy, the acceptance that it counts towards.
    pub(crate) acceptances: Vec<Option<u64>>,
}

impl From<Request> for Frame {
    fn from(request: Request) -> Self {
        Self { request, acceptances: Vec::new() }
    }
}

enum Load {
    Body(BodyKey),
    Frame { frame: Box<Frame>, bundle: BundleId, route: Option<Route>, since: BootTime },
}

impl Load {
    fn bundle(&self) -> BundleId {
        match self {
            Self::Body((_, bundle)) | Self::Frame { bundle, .. } => *bundle,
        }
    }
}

struct Body {
    origin: Origin,
    since: BootTime,
    /// The chunks from here up to `end` are yet to be read.
    next: u32,
    end: u32,
    went_back_to: Option<u32>,
    being_read: u32,
    is_in_line: bool,
    sent_at: BootTime,
    envelopes: Vec<Frame>,
}

impl Body {
    fn has_gone(&self) -> bool {
        self.next >= self.end && self.being_read == 0
    }
}

#[derive(Default)]
struct Lines {
    all: BTreeMap<(DeviceId, Lane), VecDeque<Load>>,
    rota: VecDeque<(DeviceId, Lane)>,
    /// Of the first in the rota.
    pieces_taken: u32,
    /// Lines of files have a rota of their own, and this many turns of the other have passed since its last.
    files_rota: VecDeque<(DeviceId, Lane)>,
    files_passed_over: u32,
    /// Senders whose urgent lines may have some of their lead left.
    leading: VecDeque<DeviceId>,
    leads: Allowances,
}

impl Lines {
    fn rota_of(&mut self, lane: Lane) -> &mut VecDeque<(DeviceId, Lane)> {
        if lane == Lane::Files { &mut self.files_rota } else { &mut self.rota }
    }

    fn push(&mut self, sender: DeviceId, lane: Lane, load: Load) {
        if !self.all.contains_key(&(sender, lane)) {
            self.rota_of(lane).push_back((sender, lane));
        }
        self.all.entry((sender, lane)).or_default().push_back(load);
        if lane == Lane::Urgent && !self.leading.contains(&sender) {
            self.leading.push_back(sender);
        }
    }

    /// A body's frames stay in their order, and so in one line: the urgent one, from when any of them is urgent.
    fn push_frame(&mut self, sender: DeviceId, mut lane: Lane, load: Load) {
        let is_of_body = |bundle| bundle == load.bundle();
        let has_body = |line: &VecDeque<Load>| line.iter().rev().map(Load::bundle).any(is_of_body);
        if self.all.get(&(sender, Lane::Urgent)).is_some_and(has_body) {
            lane = Lane::Urgent;
        } else if lane == Lane::Urgent {
            self.move_loads(sender, (Lane::Ordinary, lane), is_of_body);
        }
        self.push(sender, lane, load);
    }

    fn move_loads(
        &mut self,
        sender: DeviceId,
        (from, to): (Lane, Lane),
        is_picked: impl Fn(BundleId) -> bool,
    ) {
        let Some(line) = self.all.get_mut(&(sender, from)) else { return };
        let picked: VecDeque<_>;
        (picked, *line) = work::counted(line.drain(..)).partition(|load| is_picked(load.bundle()));
        self.remove_if_empty((sender, from));
        picked.into_iter().for_each(|load| self.push(sender, to, load));
    }

    fn remove_if_empty(&mut self, name: (DeviceId, Lane)) {
        if self.all.get(&name).is_some_and(VecDeque::is_empty) {
            self.all.remove(&name);
            self.rota_of(name.1).retain(|other| *other != name);
        }
    }

    fn take_lead(&mut self, now: BootTime, has_more: impl Fn(&BodyKey) -> bool) -> Option<Load> {
        while let Some(sender) = self.leading.pop_front() {
            let line = self.all.get_mut(&(sender, Lane::Urgent));
            if let Some(line) = line.filter(|_| self.leads.spend(sender, URGENT_LEAD, now)) {
                let load = take_piece(line, has_more);
                self.remove_if_empty((sender, Lane::Urgent));
                self.leading.push_back(sender);
                return load;
            }
        }
        None
    }

    /// The load whose turn it is. A body keeps its place if it `has_more` than one piece.
    fn take_turn(&mut self, now: BootTime, has_more: impl Fn(&BodyKey) -> bool) -> Option<Load> {
        if let Some(load) = self.take_lead(now, &has_more) {
            return Some(load);
        }
        while let Some(&(sender, Lane::Ordinary)) = self.rota.front()
            && self.all.contains_key(&(sender, Lane::Urgent))
        {
            self.rota.rotate_left(1);
        }
        self.files_passed_over = self.files_passed_over.saturating_add(1);
        if (self.rota.is_empty() || self.files_passed_over >= FILES_SHARE)
            && let Some(&name) = self.files_rota.front()
        {
            let load = take_piece(self.all.get_mut(&name)?, has_more);
            self.files_passed_over = 0;
            self.files_rota.rotate_left(1);
            self.remove_if_empty(name);
            return load;
        }
        let name @ (_, lane) = *self.rota.front()?;
        let line = self.all.get_mut(&name)?;
        let load = take_piece(line, has_more)?;
        self.pieces_taken += 1;
        if line.is_empty() {
            self.all.remove(&name);
            self.rota.pop_front();
            self.pieces_taken = 0;
        } else if self.pieces_taken >= lane.pieces_a_turn() {
            self.rota.rotate_left(1);
            self.pieces_taken = 0;
        }
        Some(load)
    }
}

fn take_piece(line: &mut VecDeque<Load>, has_more: impl Fn(&BodyKey) -> bool) -> Option<Load> {
    match line.front()? {
        Load::Body(key) if has_more(key) => Some(Load::Body(*key)),
        _ => line.pop_front(),
    }
}

#[derive(Default)]
pub(crate) struct Bulk {
    pub(super) window: Window,
    lines: Lines,
    /// Each stays until the peer has answered its last chunk.
    bodies: BTreeMap<BodyKey, Body>,
    reading: ReadAhead<(BodyKey, u32)>,
    frame_bytes: usize,
    unmarked_bytes: usize,
    prompt: Allowances,
    /// The senders whose small frames have had to wait, for as long as they have an ordinary line.
    backlogs: BTreeSet<DeviceId>,
    news_at: BootTime,
}

impl Bulk {
    pub(crate) fn is_full(&self) -> bool {
        self.frame_bytes > FRAME_BYTES_MAX
    }

    pub(super) fn is_filling(&self) -> bool {
        self.frame_bytes > FRAME_BYTES_FILLING
    }

    pub(super) fn has_backlog_of(&self, sender: DeviceId) -> bool {
        self.backlogs.contains(&sender) && self.lines.all.contains_key(&(sender, Lane::Ordinary))
    }

    /// Whether a small frame may go at once. If not, it takes its turn like a long one.
    pub(crate) fn lets_pass(&mut self, now: BootTime, sender: DeviceId, lane: Lane, bytes: usize) -> bool {
        if lane != Lane::Urgent && self.has_backlog_of(sender) {
            return false;
        }
        let passes = (0..bytes.div_ceil(1 << 10)).all(|_| self.prompt.spend(sender, PROMPT_KIB, now));
        if !passes {
            self.backlogs.insert(sender);
        }
        passes
    }

    pub(crate) fn push_frame(&mut self, now: BootTime, origin: Origin, bundle: BundleId, frame: Frame) {
        self.frame_bytes += frame.request.encoded_len();
        let stands_alone = matches!(frame.request, Request::Copy(_));
        let load = Load::Frame { frame: Box::new(frame), bundle, route: origin.route, since: now };
        if stands_alone {
            self.lines.push(origin.sender, origin.lane, load);
        } else {
            self.lines.push_frame(origin.sender, origin.lane, load);
        }
    }

    /// The chunk must be in this relay's store.
    pub(crate) fn push_chunk(&mut self, now: BootTime, origin: Origin, key: BodyKey, index: u32) {
        let body = self.bodies.entry(key).or_insert_with(|| Body {
            origin,
            since: now,
            went_back_to: None,
            next: index,
            end: index,
            being_read: 0,
            is_in_line: false,
            sent_at: now,
            envelopes: Vec::new(),
        });
        // An upload that has begun again.
        if index < body.end {
            body.next = body.next.min(index);
        }
        (body.origin.route, body.end) = (origin.route, body.end.max(index + 1));
        if origin.lane == Lane::Urgent {
            self.move_up(key, Lane::Urgent);
        }
        self.line_up(key);
    }

    fn line_up(&mut self, key: BodyKey) {
        if let Some(body) = self.bodies.get_mut(&key).filter(|body| !body.is_in_line) {
            body.is_in_line = true;
            self.lines.push(key.0, body.origin.lane, Load::Body(key));
        }
    }

    pub(crate) fn has_chunks_of(&self, key: &BodyKey) -> bool {
        self.bodies.get(key).is_some_and(|body| !body.has_gone())
    }

    /// For a body that it [has chunks of](Self::has_chunks_of).
    pub(crate) fn push_behind(&mut self, key: &BodyKey, envelopes: Frame) {
        self.frame_bytes += envelopes.request.encoded_len();
        self.bodies.get_mut(key).expect("the caller has asked").envelopes.push(envelopes);
    }

    /// Returns whether the body is on its way. Somebody at the far end waits for it.
    pub(crate) fn hurry(&mut self, key: BodyKey) -> bool {
        let is_coming = self.bodies.get(&key).is_some_and(|body| is_on_its_way(body, &self.window));
        if is_coming {
            self.move_up(key, Lane::Awaited);
        }
        is_coming
    }

    /// An urgent bundle cannot be delivered before the earlier ones of its edges. `is_ahead` picks those by their envelopes.
    pub(crate) fn hurry_ahead(&mut self, sender: DeviceId, is_ahead: impl Fn(&Request) -> bool) {
        let Some(line) = self.lines.all.get(&(sender, Lane::Ordinary)) else { return };
        let ahead = BTreeSet::from_iter(work::counted(line.iter()).filter_map(|load| match load {
            Load::Frame { frame, bundle, .. } => is_ahead(&frame.request).then_some(*bundle),
            Load::Body(key) => {
                self.bodies.get(key)?.envelopes.iter().any(|it| is_ahead(&it.request)).then_some(key.1)
            }
        }));
        self.lines.move_loads(sender, (Lane::Ordinary, Lane::Urgent), |bundle| ahead.contains(&bundle));
        for bundle in ahead {
            self.bodies.entry((sender, bundle)).and_modify(|body| body.origin.lane = Lane::Urgent);
        }
    }

    fn move_up(&mut self, key @ (sender, bundle): BodyKey, lane: Lane) {
        if let Some(body) = self.bodies.get_mut(&key).filter(|body| lane < body.origin.lane) {
            let from = std::mem::replace(&mut body.origin.lane, lane);
            self.lines.move_loads(sender, (from, lane), |other| other == bundle);
        }
    }

    /// The peer has had more of the body from elsewhere, or has missed a chunk. It says so of each one that it `got`
    /// in vain, so the body goes back to a chunk only once.
    pub(crate) fn go_on_from(&mut self, key: BodyKey, got: u32, wanted: u32) {
        let Some(body) = self.bodies.get_mut(&key) else { return };
        if wanted < got && body.went_back_to < Some(wanted) {
            (body.next, body.went_back_to) = (wanted, Some(wanted));
        }
        body.next = body.next.max(wanted);
        self.line_up(key);
    }

    pub(crate) fn record_arrived(&mut self, token: u64, record: &Option<Bytes>) {
        self.reading.arrived(token, record);
    }

    /// The peer has answered a piece. Returns the senders that are due to hear that their bundles advance, or they
    /// would upload them again to another custodian.
    pub(crate) fn note_answer(&mut self, now: BootTime) -> Vec<Route> {
        self.window.note_answer(now);
        let is_due = now >= self.news_at;
        if is_due || self.lines.all.is_empty() && self.window.awaits_since().is_none() {
            self.bodies.retain(|_, body| body.is_in_line || is_on_its_way(body, &self.window));
        }
        if !is_due {
            return Vec::new();
        }
        self.news_at = now + NEWS_INTERVAL;
        self.backlogs.retain(|sender| self.lines.all.contains_key(&(*sender, Lane::Ordinary)));
        let frames = self.lines.all.values().flatten().filter_map(|load| match load {
            Load::Frame { route, since, .. } => Some((*route, *since)),
            Load::Body(_) => None,
        });
        let waiting = self.bodies.values().map(|body| (body.origin.route, body.since)).chain(frames);
        waiting.filter_map(|(route, since)| route.filter(|_| now - since >= NEWS_INTERVAL)).collect()
    }

    /// What the window has room for. The caller must send it at once, and in this order.
    pub(super) fn take_due(&mut self, now: BootTime, custody: &mut Custody, peer: RelayId) -> Vec<Frame> {
        let mut due = Vec::new();
        loop {
            self.take_what_is_read(now, &mut due);
            let least = if self.backlogs.is_empty() { 0 } else { BACKLOG_WINDOW_BYTES };
            let room = self.window.room(now).max(least.saturating_sub(self.window.unanswered_bytes()));
            if self.reading.bytes() >= room.min(READ_AHEAD_BYTES) {
                return due;
            }
            match self.lines.take_turn(now, |key| self.bodies.get(key).is_some_and(|it| it.next + 1 < it.end))
            {
                Some(Load::Body(key)) => {
                    self.read_next_chunk(custody, peer, key);
                    self.take_envelopes(&key, &mut due);
                }
                Some(Load::Frame { frame, .. }) => {
                    let bytes = frame.request.encoded_len();
                    self.frame_bytes -= bytes;
                    self.unmarked_bytes += bytes;
                    due.push(*frame);
                    if self.unmarked_bytes >= MARK_BYTES {
                        self.window.note_sent(now, std::mem::take(&mut self.unmarked_bytes));
                        due.push(Request::Mark(true).into());
                    }
                }
                None => {
                    self.backlogs.clear();
                    return due;
                }
            }
        }
    }

    fn read_next_chunk(&mut self, custody: &mut Custody, peer: RelayId, key: BodyKey) {
        let Some(body) = self.bodies.get_mut(&key) else { return };
        match custody.mail().bodies().chunk(&key, body.next).filter(|_| body.next < body.end) {
            Some(at) => {
                self.reading.push(&mut custody.mail_mut(), Reader::Copies(peer), (key, body.next), at, None);
                body.next += 1;
                body.being_read += 1;
            }
            // It has been delivered, or has expired or been revoked.
            None => body.end = body.end.min(body.next),
        }
        body.is_in_line = body.next < body.end;
    }

    /// Without a chunk that cannot be read, the peer refuses the envelope, and the sender submits it again.
    fn take_what_is_read(&mut self, now: BootTime, due: &mut Vec<Frame>) {
        while let Some(((key @ (sender, bundle), index), records)) = self.reading.pop() {
            if let Some((record, _)) = records {
                let (sender, bundle, data) = (sender.to_bytes(), bundle.to_bytes(), chunk_data(record));
                self.window.note_sent(now, data.len());
                due.push(Request::Chunk(pb::ChunkCopy { sender, bundle, index, data }).into());
            }
            if let Some(body) = self.bodies.get_mut(&key) {
                (body.being_read, body.sent_at) = (body.being_read - 1, now);
            }
            self.take_envelopes(&key, due);
        }
    }

    fn take_envelopes(&mut self, key: &BodyKey, due: &mut Vec<Frame>) {
        if let Some(body) = self.bodies.get_mut(key).filter(|body| body.has_gone()) {
            self.frame_bytes -= body.envelopes.iter().map(|frame| frame.request.encoded_len()).sum::<usize>();
            due.append(&mut body.envelopes);
        }
    }
}

fn is_on_its_way(body: &Body, window: &Window) -> bool {
    !body.has_gone() || window.awaits_since().is_some_and(|oldest| oldest <= body.sent_at)
}
