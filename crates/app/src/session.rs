//! An unlocked app: the device and its history, which change together or not at all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use postern_app_store::Vault;
use postern_device_core::{Clocks, Config, Delay, Device, Error, Event, Mode, Result, State, Store};
use postern_message::Message;
use postern_wire::{BootId, BootTime, Entropy, Time, pb};

use crate::conversation::Conversation;
use crate::files::Drafts;
use crate::following::{
    drop_unless_calling, follow_deliveries, follow_file_end, follow_old_phones, repeat_barred_stops,
};
use crate::history::{Chat, History};
use crate::lookout::Lookout;
use crate::protocol::{Answer, Refusal};
use crate::room_search::RoomSearch;
use crate::sending::{drop_set_aside, note_recipients};
use crate::sockets::Sockets;
use crate::view::{self, Expiries, Finder};

const DEVICE_SHELF: u8 = 0;
const HISTORY_SHELF: u8 = 1;
/// If the wall clock gains more than this on the monotonic one, that one is taken to have stood still.
const CLOCK_GAIN_MAX_MS: i64 = 2_000;
/// A browser holds a dial back for seconds if others have failed, so a search may go on and on.
const CONNECTING_TIME_MAX: Duration = Duration::from_secs(4);
const BATCH_EVENTS: usize = 512;
const BATCH_BYTES: usize = 1 << 20;
/// Nothing tells when other programs have made room.
pub(crate) const STORE_RETRY: Duration = Duration::from_secs(15);
/// A turn is due at least with each `STORE_RETRY`, so after a longer pause the browser has frozen the app.
const PAUSE_MAX: Duration = Duration::from_secs(20);
/// A link that works is silent no longer, even at 2.4 kbit/s.
const BUSY_SILENCE_MAX: Duration = Duration::from_secs(8);

/// Both clocks, at the start of a turn.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub now: BootTime,
    pub wall: Time,
    /// How long the turn before took.
    pub last_turn: Duration,
}

pub(crate) struct Session {
    pub vault: Vault,
    pub device: Device,
    pub history: History,
    pub drafts: Drafts,
    /// The bytes that have come of each file that is under way. The store counts only whole pieces.
    pub arrived: BTreeMap<u64, u64>,
    pub expiries: Expiries,
    pub finder: Finder,
    /// The directory's, when her missions were last looked at.
    pub followed_edition: Option<u64>,
    pub erase_old_at: BootTime,
    lookout: Lookout,
    pub at: Moment,
    /// Stands for a stretch in which the monotonic clock has run.
    boot: BootId,
    least_wall_lead_ms: i64,
    /// The device believes what the store has undone, or trusts a clock that stood still.
    must_reopen: bool,
    /// Why the inbox could not be moved into the history, and when to try again.
    stalled: Option<(Error, BootTime)>,
    room_search: RoomSearch,
    /// Until then it is too early to say that no relay is in reach.
    connecting_until: BootTime,
    pub last_up_to_date: Option<Time>,
}

impl Moment {
    fn wall_lead_ms(self) -> i64 {
        self.wall.0 as i64 - self.now.0.as_millis() as i64
    }

    fn clocks(self, boot: BootId) -> Clocks {
        Clocks { now: self.now, wall: self.wall, boot: Some(boot) }
    }
}

fn new_boot() -> BootId {
    BootId(Entropy::from_os().bytes())
}

impl Session {
    pub(crate) fn open(
        vault: Vault,
        invite: Option<&pb::Invite>,
        sockets: &mut Sockets,
        at: Moment,
    ) -> Result<Self> {
        let boot = new_boot();
        Ok(Self {
            device: open_device(&vault, invite, sockets, at.clocks(boot))?,
            history: History(vault.shelf(HISTORY_SHELF)),
            drafts: Drafts::default(),
            arrived: BTreeMap::new(),
            expiries: Expiries::default(),
            finder: Finder::default(),
            followed_edition: None,
            erase_old_at: at.now,
            vault,
            lookout: Lookout::default(),
            at,
            boot,
            least_wall_lead_ms: at.wall_lead_ms(),
            must_reopen: false,
            stalled: None,
            room_search: RoomSearch::at_once(),
            connecting_until: at.now + CONNECTING_TIME_MAX,
            last_up_to_date: None,
        })
    }

    /// Must come before each use. After a sleep the device starts as after a reboot, and asks a relay for the time.
    pub(crate) fn ready(&mut self, sockets: &mut Sockets, at: Moment) -> Result<()> {
        let pause = (at.now - std::mem::replace(&mut self.at, at).now).saturating_sub(at.last_turn);
        if pause > PAUSE_MAX {
            self.redial(sockets);
        }
        if at.wall_lead_ms() > self.least_wall_lead_ms + CLOCK_GAIN_MAX_MS {
            (self.boot, self.least_wall_lead_ms, self.must_reopen) = (new_boot(), i64::MAX, true);
        }
        self.least_wall_lead_ms = self.least_wall_lead_ms.min(at.wall_lead_ms());
        if std::mem::take(&mut self.must_reopen) || self.lookout.is_over(at.now) {
            self.lookout.stand_in = None;
            self.device = open_device(&self.vault, None, sockets, at.clocks(self.boot))?;
            self.connecting_until = at.now + CONNECTING_TIME_MAX;
        }
        Ok(())
    }

    /// Returns when it is next due.
    pub(crate) fn work(&mut self, sockets: &mut Sockets) -> BootTime {
        let now = self.at.now;
        self.seek_room();
        let mut due = sockets.settle(self.on_the_links(), now).min(now + STORE_RETRY);
        if self.lookout.stand_in.is_some() || self.is_revoked() {
            return due;
        } else if self.lookout.follow(&mut self.device, self.at.clocks(self.boot)) {
            return now;
        }
        self.stalled.take_if(|(_, retry_at)| *retry_at <= now);
        if self.stalled.is_none() {
            match self.take_events().and_then(|has_taken| Ok(has_taken || self.follow_missions()?)) {
                Ok(false) => self.erase_old_if_due(),
                Ok(true) => due = now,
                Err(error) => (self.stalled, self.must_reopen) = (Some((error, now + STORE_RETRY)), true),
            }
        }
        // A link counts as good for a while after it has died, so only the relay's last word dates this.
        if let Some(heard_at) = sockets.last_heard_at().filter(|_| self.delay().is_none()) {
            self.last_up_to_date = Some(self.time().before(now - heard_at));
        }
        if self.is_connecting() {
            due = due.min(self.connecting_until);
        }
        if self.must_reopen { now } else { due }
    }

    fn seek_room(&mut self) {
        if self.room_search.take_if_due(self.at.now, self.at.last_turn) {
            self.vault.forget_room();
            if self.device.status().delay == Some(Delay::DiskFull) {
                self.device.set_mode(Mode::Collect);
            }
        }
    }

    pub(crate) fn on_the_links(&mut self) -> &mut Device {
        self.lookout.stand_in.as_mut().unwrap_or(&mut self.device)
    }

    pub(crate) fn is_revoked(&self) -> bool {
        self.lookout.stand_in.iter().chain([&self.device]).any(Device::has_heard_revocation)
    }

    /// `None` once all that waited is in the history.
    pub(crate) fn delay(&mut self) -> Option<Delay> {
        match &self.stalled {
            Some((Error::DiskFull, _)) => Some(Delay::DiskFull),
            Some(_) => Some(Delay::Store),
            None => {
                let delay = self.lookout.explain(self.device.status().delay, self.at.now);
                delay.or_else(|| (self.device.unconfirmed() != Ok(0)).then_some(Delay::Collecting))
            }
        }
    }

    pub(crate) fn time(&self) -> Time {
        self.device.time(self.at.now).unwrap_or(self.at.wall)
    }

    /// Returns whether there were any.
    fn take_events(&mut self) -> Result<bool> {
        // Ahead of any message from the name's next phone.
        if !removed_senders(&self.device, &mut self.history)?.is_empty() {
            return self.change(warn_of_removed_senders).map(|()| true);
        }
        let regrants = self.device.regranted_names().len();
        if regrants != self.history.regrants()? {
            return self.change(|device, history| {
                follow_old_phones(device, history, None)?;
                history.transact(|history| history.set_regrants(regrants)).map(|()| true)
            });
        }
        let (mut events, mut through, mut bytes) = (Vec::new(), None, 0);
        while events.len() < BATCH_EVENTS
            && bytes < BATCH_BYTES
            && let Some((number, event)) = self.device.next_numbered_event()?
        {
            bytes += if let Event::Bundle(bundle) = &event { bundle.payload.len() } else { 0 };
            through = number.or(through);
            events.push(event);
        }
        if events.is_empty() {
            return Ok(false);
        }
        self.follow_link(&events);
        for event in &events {
            match event {
                Event::File(file) if file.state.is_end() => self.arrived.remove(&file.number),
                Event::File(file) => self.arrived.insert(file.number, file.received_bytes),
                // Her SOS may have to follow, and this can come after the directory's news of it.
                Event::Delivery(it) if it.state == State::RecipientReplaced => self.followed_edition.take(),
                _ => None,
            };
        }
        let time = self.time();
        self.change(|device, history| {
            let (mut outcomes, mut file_outcomes) = (Vec::new(), Vec::new());
            for event in events {
                match event {
                    Event::Bundle(bundle) => {
                        let message = Message::read(&bundle.payload);
                        // Someone who joined the mission after the order was queued may be in no event yet.
                        if let Some(id) = message.as_ref().and_then(|message| message.ack)
                            && history.copy(id, &bundle.from)?.is_none()
                        {
                            note_recipients(device, history, id)?;
                        }
                        for number in history.transact(|history| history.want_small_files(&bundle.files))? {
                            device.put_file_off(number, false);
                        }
                        history.transact(|history| history.add_received(bundle, message, time))?;
                    }
                    Event::Skipped(skipped) => {
                        let missions = device.missions_from(&skipped.from)?;
                        history.transact(|history| history.add_notice(skipped, missions, time))?;
                        warn_of_removed_senders(device, history)?
                    }
                    Event::Delivery(delivery) => outcomes.push(delivery),
                    Event::CaughtUp => repeat_barred_stops(device, history)?,
                    Event::File(file) if file.state.is_end() => {
                        history.transact(|history| history.want_file(file.number, false))?
                    }
                    Event::FileDelivery(end) if end.outcome.is_some() => {
                        follow_file_end(device, history, &end)?;
                        file_outcomes.extend(end.outcome);
                    }
                    _ => {}
                }
            }
            for id in BTreeSet::from_iter(outcomes.iter().map(|it| it.id)) {
                let events = Vec::from_iter(outcomes.iter().filter(|it| it.id == id).cloned());
                follow_deliveries(device, history, (id, &events), time)?;
                drop_unless_calling(device, history, id)?;
            }
            // A receipt can come after the news of its phone's replacement.
            let regranted = BTreeSet::from_iter(device.regranted_names());
            let ids =
                BTreeSet::from_iter(outcomes.iter().filter(|it| regranted.contains(&*it.to)).map(|it| it.id));
            follow_old_phones(device, history, Some(&ids))?;
            device.confirm_file_outcomes(&file_outcomes)?;
            through.map(|number| device.confirm(number)).transpose()?;
            device.confirm_outcomes(&outcomes).map(|()| true)
        })
    }

    fn follow_link(&mut self, events: &[Event]) {
        if events.iter().any(|event| matches!(event, Event::CaughtUp | Event::Delayed(_))) {
            self.connecting_until = self.at.now;
        }
    }

    pub(crate) fn is_connecting(&self) -> bool {
        self.at.now < self.connecting_until
    }

    pub(crate) fn change<T>(
        &mut self,
        work: impl FnOnce(&mut Device, &mut History) -> Result<T>,
    ) -> Result<T> {
        self.vault
            .at_once(|| work(&mut self.device, &mut self.history))
            .inspect_err(|_| self.must_reopen = true)
    }

    pub(crate) fn mark_read(&mut self, chat: &Chat, numbers: &[u64]) -> Answer<()> {
        let conversation = self.conversation(chat)?;
        Ok(self.history.transact(|history| history.mark_read(conversation, numbers))?)
    }

    pub(crate) fn payload(&mut self, chat: &Chat, number: u64) -> Answer<Bytes> {
        let conversation = self.conversation(chat)?;
        self.history.payload(&conversation, number)?.ok_or(Refusal::Failed)
    }

    pub(crate) fn thumbnail(&mut self, chat: &Chat, number: u64, index: u16) -> Answer<Bytes> {
        let conversation = self.conversation(chat)?;
        self.history.thumbnail(&conversation, number, index)?.ok_or(Refusal::Failed)
    }

    /// It leaves urgent orders that are open, and her own messages that call her.
    pub(crate) fn forget(&mut self, chat: &Chat, through: u64, takes_unread: bool) -> Answer<()> {
        let conversation = self.conversation(chat)?;
        let calling = view::calling(self, &conversation)?;
        let mut numbers = Vec::new();
        for number in conversation.numbers().filter(|it| *it <= through) {
            let entry = self.history.entry(&conversation, number)?.unwrap_or_default();
            let is_unread = conversation.is_unread(number);
            let is_open_order = entry.message.ask_ack && entry.own_ack.is_none();
            let stays = is_unread && (is_open_order || !takes_unread) || calling.contains(&number);
            numbers.extend((!stays).then_some(number));
        }
        self.delete(chat, &numbers)
    }

    pub(crate) fn delete(&mut self, chat: &Chat, numbers: &[u64]) -> Answer<()> {
        self.remove(chat, numbers)?;
        self.make_room()
    }

    /// With what the device keeps for them. They linger in the files until [room is made](Self::make_room).
    pub(crate) fn remove(&mut self, chat: &Chat, numbers: &[u64]) -> Answer<()> {
        let conversation = self.conversation(chat)?;
        let outbox = self.device.outbox()?;
        let queued =
            BTreeSet::from_iter(outbox.iter().filter(|it| it.state == State::Queued).map(|it| it.sent.id));
        self.change(|device, history| {
            for number in numbers {
                let entry = history.entry(&conversation, *number)?.unwrap_or_default();
                entry
                    .files
                    .iter()
                    .filter_map(|file| file.number)
                    .try_for_each(|it| device.remove_file(it))?;
                entry.sent().map(|id| drop_set_aside(device, id)).transpose()?;
                if let Some(id) = entry.id.filter(|id| entry.from.is_none() && queued.contains(id)) {
                    history.transact(|history| history.keep_hidden(id, chat, entry))?;
                }
            }
            history.transact(|history| history.remove(conversation, numbers))
        })?;
        Ok(())
    }

    /// For after something is deleted.
    pub(crate) fn make_room(&mut self) -> Answer<()> {
        (self.stalled, self.room_search) = (None, RoomSearch::at_once());
        self.lookout.cut_short();
        Ok(self.vault.compact()?)
    }

    pub(crate) fn conversation(&mut self, chat: &Chat) -> Answer<Conversation> {
        self.history.conversation(chat)?.ok_or(Refusal::Failed)
    }

    /// A link that is busy and heard stays, and is only asked again. A browser lets a closed socket take in all that was
    /// on its way, which on a slow link crowds the next one out.
    pub(crate) fn redial(&mut self, sockets: &Sockets) {
        self.lookout.cut_short();
        let is_working = self.device.unfinished() == Some(Delay::Collecting);
        let busy_at = if is_working { sockets.last_heard_at() } else { sockets.last_heard_much_at() };
        if busy_at.is_none_or(|at| self.at.now - at >= BUSY_SILENCE_MAX) {
            self.device.set_mode(Mode::Offline);
        }
        self.device.set_mode(Mode::Collect);
        self.connecting_until = self.at.now + CONNECTING_TIME_MAX;
    }
}

fn open_device(
    vault: &Vault,
    invite: Option<&pb::Invite>,
    sockets: &mut Sockets,
    clocks: Clocks,
) -> Result<Device> {
    let store: Box<dyn Store> = Box::new(vault.shelf(DEVICE_SHELF));
    let config = Config {
        sets_aside: true,
        is_never_restored: true,
        keeps_senders_missions: true,
        keeps_recipients_phones: true,
        connects_are_dear: true,
        ..Config::default()
    };
    let mut device = match invite {
        Some(invite) => Device::create(store, invite, config, Entropy::from_os(), clocks),
        None => Device::open(store, config, Entropy::from_os(), clocks),
    }?;
    sockets.begin_as(Some(device.signing_key()));
    device.put_files_off(true);
    let mut history = History(vault.shelf(HISTORY_SHELF));
    if !history.knows_own_missions()? {
        // A full disk must not keep her out. The next start tries again.
        device.fetch_grants_again().and_then(|()| history.transact(History::note_own_missions)).ok();
    }
    for number in history.wanted_files()? {
        device.put_file_off(number, false);
    }
    device.set_mode(Mode::Collect);
    Ok(device)
}

/// Those of revoked edges, of whose removal the device gives no notice.
fn removed_senders(device: &Device, history: &mut History) -> Result<Vec<(String, [u8; 16])>> {
    let edges = history.revoked_edges()?.into_iter();
    Ok(edges.filter(|(from, spot)| device.is_sender_revoked(from, *spot)).collect())
}

fn warn_of_removed_senders(device: &mut Device, history: &mut History) -> Result<()> {
    let mut removed = removed_senders(device, history)?.into_iter();
    removed.try_for_each(|(from, spot)| history.transact(|it| it.note_removal_after_edge(&from, spot)))
}
