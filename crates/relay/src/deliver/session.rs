//! One device's connection, and the dispatch of its frames.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postern_sys::prefetch;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, DeviceId, GrantId, IdSet, LinkId, Partition, PublicKey, WireError};
use smallvec::SmallVec;

use super::beats::Beats;
use super::caught_up::Request;
use super::directory_sync::UnsentPapers;
use super::rewind::Unwanted;
use super::stream::Stream;
use super::{Delivering, Sessions};
use crate::custody::{Edge, ReceiptFeed, Wanted};
use crate::fence::Sockets;

/// A device that has pinged more lately than this cannot have been paused for long.
const TIMED_PONG_SILENCE: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    New,
    Enrolling,
    /// Told where its custodians are. Nothing more is done for it.
    Redirected,
    Served {
        device: DeviceId,
        partition: Partition,
    },
}

pub(super) struct Session {
    pub(super) key: PublicKey,
    /// On a Noise link: the device whose call began it.
    pub(super) caller: Option<DeviceId>,
    pub(super) stage: Stage,

    opened_at: BootTime,
    pub(super) heard_at: BootTime,
    pinged_at: BootTime,
    pub(super) tell_to_stay_at: BootTime,
    /// What it would cost the device to go to another custodian.
    pub(super) move_time: Duration,
    pub(super) beats: Beats,
    /// The signing key epoch and the bulletin that the device has.
    pub(super) has_seen: (u32, u64),
    /// The digest of the custodians that it has, or 0.
    pub(super) has_custodians: u32,
    /// Its own word on the formats that it reads, until its card says as much.
    pub(super) unlisted_formats: Option<Box<pb::Signed>>,
    pub(super) directory_through: u64,
    pub(super) is_directory_due: bool,
    /// The edges with a new grant or card since the device was last told. `None` if any may have one.
    pub(super) changed_edges: Option<Vec<GrantId>>,
    pub(super) unsent_papers: UnsentPapers,
    /// The device wants to hear when it has been sent all papers and reminders, and has been sent some since it last did.
    pub(super) wants_ends: bool,
    pub(super) is_end_due: bool,
    /// Its Hello asks for no reminders of lower grants, nor of that edge's runs that start earlier.
    pub(super) reminders_from: (GrantId, u64),
    /// What is left of the Hello's `reminder_bytes`.
    pub(super) reminder_bytes_left: u64,
    /// A few bytes that ask for the whole directory, so they are answered once a turn at most.
    pub(super) repeated_hello: Option<Box<pb::Hello>>,

    /// Both are there once the device collects.
    pub(super) stream: Option<Stream>,
    pub(super) request: Option<Request>,
    /// By Rewinds that have come before that.
    pub(super) unwanted: BTreeMap<GrantId, Box<Unwanted>>,
    pub(super) reminders: ReceiptFeed,
    /// Of receipts that have come from peers.
    pub(super) late_reminders: Vec<(GrantId, Wanted)>,
    /// Since when reminders wait for the device's slips to be on the disk.
    pub(super) awaits_slips_since: Option<BootTime>,
    pub(super) is_welcome_due: bool,
    pub(super) is_awake: bool,
}

impl Session {
    pub(super) fn served(&self) -> Option<(DeviceId, Partition)> {
        match self.stage {
            Stage::Served { device, partition } => Some((device, partition)),
            _ => None,
        }
    }
}

impl Sessions {
    pub(crate) fn open(&mut self, link: LinkId, key: PublicKey, caller: Option<DeviceId>, now: BootTime) {
        let session = Session {
            key,
            caller,
            stage: Stage::New,

            opened_at: now,
            heard_at: now,
            pinged_at: now,
            tell_to_stay_at: now,
            move_time: Duration::MAX,
            beats: Beats::default(),
            has_seen: (0, 0),
            has_custodians: 0,
            unlisted_formats: None,
            directory_through: 0,
            is_directory_due: false,
            changed_edges: None,
            unsent_papers: UnsentPapers::default(),
            wants_ends: false,
            is_end_due: false,
            reminders_from: Default::default(),
            reminder_bytes_left: u64::MAX,
            repeated_hello: None,

            stream: None,
            request: None,
            unwanted: BTreeMap::new(),
            reminders: ReceiptFeed::default(),
            late_reminders: Vec::new(),
            awaits_slips_since: None,
            is_welcome_due: false,
            is_awake: false,
        };
        self.all.insert(link, Box::new(session));
        self.reviews.hasten(link);
    }

    pub(crate) fn owns(&self, link: LinkId) -> bool {
        self.all.contains_key(&link)
    }

    pub(crate) fn remove(&mut self, link: LinkId) {
        self.reviews.forget(link);
        self.lookouts.forget(link);
        let Some(session) = self.all.remove(&link) else { return };
        let Some((device, _)) = session.served() else { return };
        let last_heard = self.last_heard.entry(device).or_default();
        *last_heard = session.heard_at.max(*last_heard);
        self.line.leave(device, link);
        let links = self.by_device.entry(device).or_default();
        links.retain(|other| *other != link);
        if links.is_empty() {
            self.by_device.remove(&device);
            self.departed.insert(device);
        }
    }

    pub(crate) fn take_departed(&mut self) -> IdSet<DeviceId> {
        self.departed.retain(|device| !self.by_device.contains_key(device));
        std::mem::take(&mut self.departed)
    }

    pub(crate) fn links_of(&self, device: DeviceId) -> &[LinkId] {
        self.by_device.get(&device).map_or(&[], |links| links)
    }

    pub(crate) fn last_heard(&self, device: DeviceId) -> Option<BootTime> {
        let open = self.links_of(device).iter().map(|link| self.all[link].heard_at);
        open.chain(self.last_heard.get(&device).copied()).max()
    }

    /// When the newest of the device's TLS links opened.
    pub(crate) fn on_tls_since(&self, device: DeviceId) -> Option<BootTime> {
        let sessions = self.links_of(device).iter().map(|link| &self.all[link]);
        sessions.filter(|session| session.caller.is_none()).map(|session| session.opened_at).max()
    }

    /// Whether the device is collecting here, and cannot read what is next on the edge.
    pub(crate) fn needs_update(&self, device: DeviceId, grant: GrantId) -> bool {
        let mut streams = self.links_of(device).iter().filter_map(|link| self.all[link].stream.as_ref());
        streams.any(|stream| {
            stream.flows.get(&grant).is_some_and(|flow| flow.blocked == Some(Reason::UpdateNeeded))
        })
    }

    pub(crate) fn handed(&self) -> u64 {
        self.handed
    }

    pub(crate) fn forgetful(&self, now: BootTime) -> Vec<pb::Forgetful> {
        self.forgetful.report(now)
    }

    pub(crate) fn devices_connected(&self) -> usize {
        self.by_device.len()
    }

    /// The session, which will be served at the end of this turn.
    pub(super) fn wake(&mut self, link: LinkId) -> Option<&mut Session> {
        let session = self.all.get_mut(&link)?;
        if !std::mem::replace(&mut session.is_awake, true) {
            self.awake.push_back(link);
        }
        Some(session)
    }

    pub(super) fn wake_collector(&mut self, device: DeviceId) -> Option<&mut Stream> {
        let link = *self.links_of(device).iter().find(|link| self.all[*link].stream.is_some())?;
        self.wake(link)?.stream.as_mut()
    }

    pub(crate) fn warm(&self, edges: &[&Edge]) {
        let link_of = |edge: &&Edge| Some((edge.id(), *self.links_of(edge.terms.recipient).last()?));
        let links: SmallVec<[_; 32]> = edges.iter().filter_map(link_of).collect();
        let sessions = || links.iter().filter_map(|(grant, link)| Some((grant, &**self.all.get(link)?)));
        sessions().for_each(|(_, session)| prefetch(session));
        sessions().filter_map(|(grant, it)| it.stream.as_ref()?.flows.get(grant)).for_each(prefetch);
    }

    pub(crate) fn wake_device(&mut self, device: DeviceId) {
        self.wake_collector(device);
    }

    pub(crate) fn unblock(&mut self, device: DeviceId, grant: GrantId) {
        self.wake_collector(device).into_iter().for_each(|stream| stream.unblock_edge(grant));
    }

    pub(crate) fn directory_changed(&mut self, device: DeviceId, edge: Option<GrantId>) {
        for link in self.links_of(device).to_vec() {
            let Some(session) = self.wake(link) else { continue };
            session.is_directory_due = true;
            session.changed_edges.iter_mut().for_each(|edges| edges.extend(edge));
        }
    }

    /// Returns whether the link is a session's.
    pub(crate) fn drained(&mut self, link: LinkId) -> bool {
        if self.reviews.is_settled(link) {
            return true;
        }
        let Some(session) = self.all.get(&link) else { return false };
        if session.stream.as_ref().is_some_and(Stream::has_more)
            || !session.reminders.is_idle()
            || !session.unsent_papers.is_empty()
        {
            self.wake(link);
        }
        true
    }

    pub(crate) fn record_arrived(&mut self, link: LinkId, token: u64, record: &Option<Bytes>) {
        if let Some(session) = self.wake(link) {
            session.reminders.arrived(token, record);
            session.stream.iter_mut().for_each(|stream| stream.record_arrived(token, record));
        }
    }
}

impl Delivering<'_> {
    /// A frame that is not about collecting is not for this part, and comes back. `has_feed` says whether an
    /// enrolment can be passed on to the authority.
    pub(crate) fn device_frame(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        frame: pb::FromDevice,
        has_feed: bool,
    ) -> Result<Option<(DeviceId, FromDevice)>, WireError> {
        let (Some(session), Some(kind)) = (self.sessions.all.get_mut(&link), frame.kind) else {
            return Ok(None);
        };
        // Anyone can make a key, so only an identified device may keep its link alive.
        if session.served().is_some() {
            session.heard_at = self.view.now;
        }

        match (session.stage, kind) {
            (_, FromDevice::Ping(ping)) => {
                if ping.beat_ms > 0 {
                    session.beats = Beats::every(Duration::from_millis(ping.beat_ms.into()));
                    self.sessions.reviews.hasten(link);
                }
                let silence = self.view.now - std::mem::replace(&mut session.pinged_at, self.view.now);
                let time = self.view.gate.time(self.view.now).filter(|_| silence >= TIMED_PONG_SILENCE);
                let seconds = time.map_or(0, |it| (it.early.0 / 1000) as u32);
                self.fence.tell(net, link, ToDevice::Pong(pb::Ping { seconds, ..ping }))
            }
            (Stage::New, FromDevice::Hello(hello)) => _ = self.take_hello(net, link, hello),
            (Stage::Served { .. }, FromDevice::Hello(hello)) => {
                session.repeated_hello = Some(Box::new(hello));
                self.sessions.wake(link);
            }
            (Stage::New, FromDevice::Join(join)) => self.enrol(net, link, join, has_feed)?,
            (Stage::New, FromDevice::Lookout(watched)) => self.post_lookout(net, link, &watched)?,
            (Stage::Redirected | Stage::Enrolling, _) | (_, FromDevice::Lookout(_)) => {}
            (Stage::New, _) | (Stage::Served { .. }, FromDevice::Join(_)) => {
                return Err(WireError::Malformed("greeting"));
            }
            (
                Stage::Served { device, .. },
                frame @ (FromDevice::Submit(_)
                | FromDevice::Upload(_)
                | FromDevice::Watch(_)
                | FromDevice::Cancel(_)
                | FromDevice::Acceptance(_)
                | FromDevice::GiveUps(_)
                | FromDevice::WakeToken(_)),
            ) => {
                return Ok(Some((device, frame)));
            }
            (Stage::Served { device, .. }, FromDevice::Collect(collect)) => {
                if collect.copy != 0 {
                    self.sessions.forgetful.note_collect(device, collect.copy, self.view.now);
                }
                self.collect(net, link, device, collect)?
            }
            (Stage::Served { device, .. }, FromDevice::Fetch(fetch)) => self.fetch(link, device, fetch)?,
            (Stage::Served { device, .. }, FromDevice::Acknowledge(batch)) => {
                self.acknowledge(link, device, batch)?
            }
            (Stage::Served { device, .. }, FromDevice::Forgot(forgot)) => {
                self.sessions.forgetful.note(device, link, forgot, self.view.now)
            }
            (Stage::Served { .. }, FromDevice::Credit(bytes)) => {
                self.fence.set_credit(link, bytes);
                self.sessions.wake(link);
            }
            (Stage::Served { .. }, FromDevice::OrdinaryCredit(bytes)) => {
                self.fence.set_ordinary_credit(link, bytes);
                self.sessions.wake(link);
            }
            (Stage::Served { device, .. }, FromDevice::Rewind(rewind)) => {
                self.rewind(net, link, device, &rewind)?
            }
        }
        Ok(None)
    }

    pub(super) fn is_recipient(&self, device: DeviceId, grant: GrantId) -> bool {
        self.custody.directory().edge(grant).is_some_and(|edge| edge.terms.recipient == device)
    }

    pub(super) fn reset(&mut self, net: &mut Sockets, link: LinkId) {
        self.fence.reset(net, link, self.effects);
        self.sessions.remove(link);
    }
}
