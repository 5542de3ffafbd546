//! Receiving. Parcels are opened, put in order, stored in the inbox and then acknowledged.

mod acknowledge;
mod collect;
mod consumers;
mod download;
mod files;
mod gaps;
mod intake;
mod items;
mod kept;
mod lapses;
mod lateness;
mod lost;
mod open;
mod order;
mod pages;
mod recheck;
mod repeats;
mod roll_call;
mod runs;
mod seen;
mod tag_keys;
mod tally;
mod unproven;
mod version1;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use postern_wire::{BootTime, GrantId};

pub(crate) use self::lapses::note_lapse;
pub(crate) use collect::Collector;
pub use consumers::Consumer;
use download::Downloads;
pub(crate) use files::{Fetcher, ReceivedFiles, StoredFiles};
pub(crate) use intake::Intake;
use items::{Read, notice};
pub(crate) use open::{Parcel, open_ahead};
pub(crate) use pages::add_file_outcome;
pub(crate) use seen::file_key as seen_file_key;
use tally::Count;

pub(crate) use items::{add_outcome, damage_notice, save_shown, spot_of, unconfirmed};

use crate::directory::Directory;
use crate::per_edge::PerEdge;
use crate::records::{self, InboxItem, Lost, Receiving};
use crate::transaction::Transaction;
use crate::{Delivery, Error, Event, Result, Skip};

/// Each read outside a transaction takes the file's locks, which costs more than a short item.
const READ_AHEAD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Inbox {
    pub files: ReceivedFiles,
    pub consumers: consumers::Consumers,
    /// Only a process that serves pages has one.
    pub window: Option<window::Window>,
    /// The ends of files up to this one have items. `None` if a confirmation may have left a file without.
    numbered_ends: Option<u64>,
    receiving: PerEdge<Receiving>,
    downloads: Downloads,
    /// The number of the last item that the application has been shown.
    shown: u64,
    /// The store knows that it has been shown this far.
    saved_shown: u64,
    /// The stored items that follow it, up to the next event at the most.
    read_ahead: VecDeque<InboxItem>,
    /// No item up to this number is left. `None` until it is needed.
    confirmed: Option<u64>,
    /// The items that have been lost and are not confirmed, by number.
    lost: BTreeMap<u64, Lost>,
    tag_keys: tag_keys::TagKeys,
    /// As in the store.
    pub rescued_through: BTreeMap<String, (postern_wire::Time, u64)>,
}

pub(crate) enum Next {
    Nothing,
    Item,
    /// It has just turned out so.
    Lost(u64),
}

impl Inbox {
    /// The edges follow, `all` or those that have changed.
    pub(crate) fn reload(&mut self, all: bool) {
        (self.confirmed, self.read_ahead, self.numbered_ends) = Default::default();
        if all {
            self.receiving = PerEdge::default();
        }
    }

    /// Forgets all but what the application has asked for.
    pub(crate) fn start_over(&mut self) {
        let wishes = std::mem::take(&mut self.files.wishes);
        *self = Self { window: self.window.take().map(|_| Default::default()), ..Self::default() };
        self.files.wishes = wishes;
    }

    /// Whether a rescue has kept a later bundle of this one's sender. The store had lost this one, and it has come again.
    fn is_behind_rescued(&self, directory: &Directory, header: &postern_wire::Header) -> bool {
        let last = directory.sender_of(header.grant).and_then(|name| self.rescued_through.get(name));
        last.is_some_and(|it| (header.queued_after, header.place.seq) < *it)
    }

    pub(crate) fn load_edge(&mut self, grant: GrantId, receiving: Receiving) {
        self.receiving.load(grant, receiving);
    }

    /// Its share of the edge's record.
    pub(crate) fn receiving(&self, grant: GrantId) -> &Receiving {
        self.receiving.get(grant)
    }

    pub(crate) fn take_changed_edges(&mut self) -> BTreeSet<GrantId> {
        self.receiving.take_changed()
    }

    /// Reads the next stored item, unless an event comes before it. That does not show it.
    pub(crate) fn look_ahead(&mut self, tx: &mut Transaction) -> Result<Next> {
        let through = tx.events.next_follows().unwrap_or(tx.counters.inbox);
        let through = self.first_awaited().map_or(through, |number| through.min(number - 1));
        if self.shown >= through {
            return Ok(Next::Nothing);
        }
        if self.read_ahead.is_empty() {
            match items::read(tx, self.shown + 1, through, READ_AHEAD_BYTES)? {
                Read::Items(items) => self.read_ahead = items.into(),
                Read::Lost(number) => return Ok(Next::Lost(number)),
            }
        }
        if !self.read_ahead.is_empty() {
            return Ok(Next::Item);
        }
        // What an earlier process has confirmed is not worth a write.
        if self.saved_shown == self.shown {
            self.saved_shown = through;
        }
        self.shown = through;
        Ok(Next::Nothing)
    }

    /// The item that [`look_ahead`](Self::look_ahead) has just found, with its number.
    pub(crate) fn show_item(&mut self) -> Option<(u64, Event)> {
        let item = self.read_ahead.pop_front()?;
        self.shown = item.number();
        Some((self.shown, item.into()))
    }

    pub(crate) fn rewind(&mut self) {
        (self.shown, self.read_ahead) = Default::default();
    }

    pub(crate) fn forget_read_ahead(&mut self) {
        self.read_ahead.clear();
    }

    pub(crate) fn unsaved_shown(&self) -> Option<u64> {
        (self.shown > self.saved_shown).then_some(self.shown)
    }

    pub(crate) fn note_saved(&mut self, shown: u64) {
        self.saved_shown = shown;
    }

    /// How far the inbox is erased once this reader has confirmed `through`.
    pub(crate) fn erasable(&self, consumer: Option<&str>, through: u64) -> u64 {
        self.consumers.confirmed_by_others(consumer).map_or(through, |others| others.min(through))
    }

    /// The caller has [checked](Self::check_shown) the number.
    pub(crate) fn confirm(
        &mut self,
        tx: &mut Transaction,
        consumer: Option<&str>,
        through: u64,
    ) -> Result<()> {
        consumer.map_or(Ok(()), |name| self.consumers.note_confirmed(tx, name, through))?;
        let through = self.erasable(consumer, through);
        if consumer.is_some() && through <= self.confirmed(tx)? {
            return Ok(());
        } else if through > self.shown {
            self.read_ahead.clear();
        }
        self.forget_lost(tx, through)?;
        self.erase_items(tx, through)
    }

    fn erase_items(&mut self, tx: &mut Transaction, through: u64) -> Result<()> {
        (self.confirmed, self.numbered_ends) = (None, None);
        items::erase(tx, through)?;
        self.files.sign_confirmed(tx, through)
    }

    /// A reader may confirm only what it has been shown itself. A standby or a restored phone gives other bundles the
    /// numbers that its application remembers.
    pub(crate) fn check_shown(
        &mut self,
        tx: &mut Transaction,
        consumer: Option<&str>,
        number: u64,
    ) -> Result<()> {
        let is_shown = match self.consumers.cursor(consumer)? {
            Some(cursor) => number <= cursor.shown,
            None => number <= self.shown || number <= items::stored_shown(tx)?.max(tx.records.0.mark()?),
        };
        let is_shown = is_shown || number <= self.confirmed(tx)?;
        if is_shown { Ok(()) } else { Err(Error::NOT_SHOWN) }
    }

    /// For one that has been given a number. The inbox is confirmed in its order, so it goes only if it is the first item.
    pub(crate) fn confirm_outcome(&mut self, tx: &mut Transaction, seen: &Delivery) -> Result<()> {
        let first = self.confirmed(tx)? + 1;
        match tx.records.find(&records::inbox().number(first)) {
            Ok(Some(InboxItem::Outcome(_, outcome)))
                if outcome == *seen && self.erasable(None, first) == first =>
            {
                self.read_ahead.clear();
                self.erase_items(tx, first)
            }
            Ok(_) | Err(Error::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn confirmed(&mut self, tx: &mut Transaction) -> Result<u64> {
        if let Some(confirmed) = self.confirmed {
            return Ok(confirmed);
        }
        let confirmed =
            items::first_number(tx, 0)?.map_or(tx.counters.inbox, |first| first.saturating_sub(1));
        Ok(*self.confirmed.insert(confirmed))
    }

    /// Tells the application once of each of these edges that is incoming, and that the authority has ended.
    pub(crate) fn close_ended_edges(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grants: &BTreeSet<GrantId>,
    ) -> Result<()> {
        for edge in grants.iter().map(|grant| directory.edge(*grant)) {
            let reason = match directory.find_peer(edge.sender) {
                _ if edge.recipient != tx.me.id || self.receiving.get(edge.grant).end_noticed => continue,
                Some(_) if edge.revoked => Skip::Revoked,
                Some(sender) if sender.revoked => Skip::Quarantined,
                _ => continue,
            };
            self.receiving.get_mut(edge.grant).end_noticed = true;
            notice(tx, directory, (edge.grant, Default::default()), Count::exactly(0), reason, None)?;
        }
        Ok(())
    }

    /// Writes `all` downloaded chunks and pieces, or those that are due. Returns when the next are.
    pub(crate) fn save_chunks(&mut self, tx: &mut Transaction, all: bool) -> Result<Option<BootTime>> {
        Ok(crate::timing::earliest(self.save_pieces(tx, all)?, self.downloads.save_chunks(tx, all)?))
    }

    /// The stored chunks that they follow may have been rolled back.
    pub(crate) fn drop_unsaved_chunks(&mut self) {
        self.downloads = Downloads::default();
        self.files.drop_unsaved();
    }

    /// Drops what only served bundles that have expired since.
    pub(crate) fn sweep(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<()> {
        let passed = tx.clock.passed(tx.now);
        for (grant, partial) in tx.records.all(&records::partials())? {
            if partial.expires_at <= passed || directory.find_edge(grant).is_some_and(|it| it.revoked) {
                self.downloads.drop_partial(tx, grant, partial.bundle)?;
            }
        }
        self.files.sweep(tx)?;
        repeats::forget_old_repeat_ids(tx)?;
        tx.records.delete_between(&records::seen(), &records::seen().number(passed.0))
    }
}
