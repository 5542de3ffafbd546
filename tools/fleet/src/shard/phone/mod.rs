//! One device: the real library, with an application that records all that it is told.

mod actions;
mod files;
mod inbox;
mod storage;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use postern_device::{Clocks, Config, Device, Mode, State};
use postern_net::{Event, Identity};
use postern_seal::NamesKey;
use postern_wire::pb::to_device::Kind;
use postern_wire::{BootId, BootTime, BundleId, Entropy, IdSet, LinkId, Message, Node, Time, pb};
use postern_workload::HostileMode;

use self::inbox::Session;
use self::storage::Storage;
use super::World;
use super::links::{Air, Radio, RoundTrips};
use super::outbox::{Batch, Outbox};
use super::thief::Thief;
use crate::clock::{self, Micros};
use crate::order::{Goal, Habits, Orphan, Slot};

pub(super) struct Phone {
    pub name: Rc<str>,
    /// `None` while it is killed.
    device: Option<Device>,
    machine: Machine,
    radio: Radio,
    pub outbox: Outbox,
    /// When the first frame came that has been read since the last poll, or else when the present poll began.
    turn_began: Option<Micros>,
    pub orphans: IdSet<BundleId>,
    /// The files that its own rollbacks have orphaned.
    forgotten: Vec<Orphan>,
    /// Those that it has read of, and that relays do not hold back.
    coming_files: IdSet<BundleId>,
    queued: u64,
    restart_after: Option<NonZeroU32>,
    queued_since_start: u32,
    /// Sends that came while it was killed.
    deferred: Vec<Batch>,
    /// Present while it is online.
    session: Option<Session>,
    /// As it was on joining, before any revocation.
    card: Option<pb::Signed>,
    /// Addresses, as a relay last gave them.
    custodians: Vec<String>,
    /// The last that a relay gave it.
    pass: Vec<u8>,
    hostile: Option<HostileMode>,
    thief: Option<Thief>,
    condemned: bool,
    revocation_committed: bool,

    /// Connected for an untimed task, without collecting.
    pub on_errand: bool,
    /// Untimed sends that wait for their turn. It stays connected for them.
    pub sends_ahead: u32,
    pub grants_heard: u32,
    pub headway_at: BootTime,
    pub stirred: bool,
    pub alarm: Option<BootTime>,
    mode: Mode,
}

/// What outlives the device's process.
struct Machine {
    storage: Storage,
    snapshot: Option<(Storage, Outbox)>,
    config: Config,
    boot: BootId,
    skew_ms: i64,
}

impl Phone {
    pub(super) fn create(
        slot: Slot,
        name: &str,
        invite: &str,
        home: Option<PathBuf>,
        round_trips: RoundTrips,
        Habits { track_delivery, restart_after }: Habits,
        world: &mut World,
    ) -> Result<Self> {
        let invite = pb::Invite::from_text(invite)?;
        world.tap.names_key = Some(NamesKey::parse(&invite.names_key)?);
        let seal_threads = rayon::current_num_threads();
        let config =
            Config { track_delivery, seal_threads, remember_sent: Duration::ZERO, ..Config::default() };
        let machine = Machine {
            storage: Storage::new(home)?,
            snapshot: None,
            config,
            boot: BootId(world.entropy.bytes()),
            skew_ms: 0,
        };
        let device =
            Device::create(machine.storage.open()?, &invite, config, Entropy::from_os(), machine.clocks())?;
        Ok(Self {
            name: name.into(),
            radio: Radio::new(slot, Identity::new(device.signing_key()), round_trips),
            device: Some(device),
            machine,
            outbox: Outbox::default(),
            turn_began: None,
            orphans: IdSet::default(),
            forgotten: Vec::new(),
            coming_files: IdSet::default(),
            queued: 0,
            restart_after,
            queued_since_start: 0,
            deferred: vec![],
            session: None,
            card: None,
            custodians: vec![],
            pass: vec![],
            hostile: None,
            thief: None,
            condemned: false,
            revocation_committed: false,
            on_errand: false,
            sends_ahead: 0,
            grants_heard: 0,
            headway_at: BootTime::now(),
            stirred: false,
            alarm: None,
            mode: Mode::Offline,
        })
    }

    /// Takes an event of one of its links.
    pub(super) fn take(&mut self, event: Event, world: &mut World) {
        let link = event.link();
        if let (Some(trail), Some(link)) = (&mut self.radio.trail, world.links.get(link)) {
            match event {
                Event::Connected { .. } => trail.add("connect", &link.relay, clock::now()),
                Event::Opened { .. } => trail.add("handshake", &link.relay, clock::now()),
                Event::Closed { .. } => trail.add("close", &link.relay, clock::now()),
                Event::Frame { .. } | Event::Drained { .. } => {}
            }
        }
        let for_device = match &event {
            Event::Frame { frame, at, .. } => self.tap(link, frame, *at, world),
            Event::Opened { .. } if self.hostile.is_none() => {
                world.observer.phase_of(clock::now()).handshakes += 1;
                true
            }
            _ => true,
        };
        let mut air = Air { radio: &mut self.radio, links: &mut world.links };
        let closed = matches!(event, Event::Closed { .. });
        if closed {
            air.forget(link);
        }
        match (self.thief.as_mut().filter(|thief| thief.owns(link)), &mut self.device) {
            (Some(thief), _) if closed => thief.closed(link),
            (None, Some(device)) if for_device => event.give_to(device, &mut air),
            _ => {}
        }
    }

    /// Returns when to be polled next.
    pub(super) fn poll(&mut self, world: &mut World) -> Result<Option<BootTime>> {
        let mode = self.wanted_mode();
        let Some(device) = &mut self.device else { return Ok(None) };
        if std::mem::replace(&mut self.mode, mode) != mode {
            device.set_mode(mode);
        }
        let (mut air, now) = (Air { radio: &mut self.radio, links: &mut world.links }, BootTime::now());
        self.turn_began.get_or_insert_with(clock::now);
        let thief_due = self.thief.as_mut().map(|thief| thief.poll(&mut air, now));
        let due = device.poll(&mut air, now);
        self.outbox.undated.record(device, &mut world.observer);
        self.read_events(world)?;
        self.turn_began = None;
        Ok(Some(if self.wanted_mode() == mode { thief_due.map_or(due, |other| other.min(due)) } else { now }))
    }

    /// As the library's own `join`, it stays until a custodian has served it. Otherwise it would have to ask the way again.
    pub(super) fn has_joined(&self) -> bool {
        self.card.is_some() && self.device.as_ref().is_some_and(|it| it.unfinished().is_none())
    }

    pub(super) fn meets(&self, goal: Goal) -> bool {
        let Some(session) = &self.session else { return true };
        match goal {
            _ if self.thief.as_ref().is_some_and(Thief::is_catching_up_on_reading) => false,
            _ if self.condemned || self.hostile.is_some() => true,
            Goal::Idle | Goal::Abandon => true,
            Goal::Answered => self.is_answered(),
            Goal::CaughtUp => {
                session.is_caught_up()
                    && self.coming_files.is_subset(&self.orphans)
                    && !self.device.as_ref().is_some_and(|it| it.awaits_custodians())
            }
        }
    }

    pub(super) fn forgotten_files(&self) -> impl Iterator<Item = (Orphan, bool)> {
        let is_away =
            self.session.is_none() || self.device.is_none() || self.condemned || self.hostile.is_some();
        self.forgotten.iter().map(move |orphan| (orphan.clone(), is_away))
    }

    /// A refusal that only an operator or the recipient can end counts as an answer.
    pub(super) fn is_answered(&self) -> bool {
        let Some(device) = &self.device else { return true };
        self.outbox.unanswered() == 0 || self.revocation_committed || device.unfinished().is_none()
    }

    /// For a message about why it is not done.
    pub(super) fn plight(&mut self) -> String {
        let Some(device) = &mut self.device else { return format!("{} is killed", self.name) };
        let status = device.status();
        let relay = status.relay.unwrap_or_else(|| "no relay".into());
        let delay = status.delay.map_or("caught up".into(), |delay| delay.to_string());
        let first = device.outbox().ok().and_then(|all| all.into_iter().find(|it| it.state == State::Queued));
        let first =
            first.map(|it| format!(", the first ({} to {}) since {}", it.sent.id, it.to, it.waits_for));
        format!(
            "{} at {relay}: {delay}; {} unanswered{}",
            self.name,
            self.outbox.unanswered(),
            first.unwrap_or_default()
        )
    }

    fn wanted_mode(&self) -> Mode {
        let lingers = self.sends_ahead > 0 && self.mode == Mode::SendOnly;
        match (&self.session, self.hostile) {
            (Some(_), None) => Mode::Collect,
            (Some(_), Some(_)) if self.outbox.unanswered() > 0 => Mode::SendOnly,
            _ if self.on_errand || lingers => Mode::SendOnly,
            _ => Mode::Offline,
        }
    }

    /// Sees a frame before the library does, and returns whether the library is to have it.
    fn tap(&mut self, link: LinkId, frame: &Bytes, at: BootTime, world: &mut World) -> bool {
        let Ok(pb::ToDevice { kind: Some(kind) }) = pb::ToDevice::decode(frame.clone()) else { return true };
        let at = world.time_of(at);
        self.turn_began.get_or_insert(at);
        // Joining and a thief's dials are shown the way as a matter of course.
        if self.card.is_some() && self.hostile.is_none() {
            world.observer.count_setbacks(&kind, at);
        }
        let came = at + world.links.distance(link);
        if let Some(link) = world.links.get(link) {
            self.radio.last_heard.clone_from(&link.relay);
            self.radio.trail.iter_mut().for_each(|trail| trail.see(&kind, &link.relay, came));
            world.tap.see(&kind, at, &self.name, link, &mut world.observer);
        }
        if let Some(thief) = &mut self.thief {
            thief.frame(&mut Air { radio: &mut self.radio, links: &mut world.links }, link, &kind);
        }
        match kind {
            Kind::Directory(directory) => {
                self.grants_heard = self.grants_heard.saturating_add(directory.grants.len() as u32)
            }
            Kind::Welcome(welcome) if welcome.serving => {
                if !welcome.pass.is_empty() {
                    self.pass = welcome.pass.into();
                }
                if !welcome.custodians.is_empty() {
                    self.custodians = welcome.custodians.into_iter().map(|contact| contact.address).collect();
                }
                self.session.iter_mut().for_each(|session| session.note_custodians(&self.custodians));
            }
            // A hostile device sends through the library, which would obey this.
            Kind::Dismissal(_) => return self.hostile.is_none(),
            _ => {}
        }
        true
    }
}

impl Machine {
    fn clocks(&self) -> Clocks {
        let wall = Time((clock::now() / 1_000).saturating_add_signed(self.skew_ms));
        Clocks { now: BootTime::now(), wall, boot: Some(self.boot) }
    }
}
