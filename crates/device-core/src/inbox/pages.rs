//! The inbox for readers that may die or lose an answer. They read any unconfirmed part of it again, and the ends of
//! files are among its items, so that one number confirms everything.

use std::ops::RangeInclusive;

use super::items::{self, Read, add_to_inbox};
use super::{Inbox, READ_AHEAD_BYTES};
use crate::records::{self, InboxItem};
use crate::transaction::Transaction;
use crate::{Error, Event, FileDelivery, IncomingFile, Result};

const PAGE_BYTES: usize = 4 << 20;

impl Inbox {
    /// The last number that a reader who has got this far can do without.
    pub(crate) fn page_start(
        &mut self,
        tx: &mut Transaction,
        consumer: Option<&str>,
        after: u64,
    ) -> Result<u64> {
        self.check_shown(tx, consumer, after)?;
        let own = self.consumers.cursor(consumer)?.map_or(0, |cursor| cursor.confirmed);
        Ok(after.max(own).max(self.confirmed(tx)?))
    }

    /// `None` if there is no limit, as when readers wait for a lost bundle that is yet to come again.
    pub(crate) fn room_for_ordinary(&mut self, tx: &mut Transaction) -> Result<Option<u64>> {
        if self.window.is_none() || self.has_lost() {
            return Ok(None);
        }
        let erased = self.confirmed(tx)?;
        Ok(self.window.as_ref().map(|window| window.room_bytes(erased, tx.counters.inbox)))
    }

    /// Adds items to `page`. Returns the number of one that has turned out to be [lost](super::lost).
    pub(crate) fn read_page(
        &mut self,
        tx: &mut Transaction,
        numbers: RangeInclusive<u64>,
        page: &mut Vec<(u64, Event)>,
    ) -> Result<Option<u64>> {
        let awaited = self.awaited().find(|number| number >= numbers.start());
        let last = awaited.map_or(tx.counters.inbox, |number| number - 1).min(*numbers.end());
        let (mut next, mut bytes, mut lost) = (*numbers.start(), 0, None);
        while next <= last && bytes < PAGE_BYTES && lost.is_none() {
            match items::read(tx, next, last, READ_AHEAD_BYTES)? {
                Read::Lost(number) => lost = Some(number),
                Read::Items(items) if items.is_empty() => break,
                Read::Items(items) => page.extend(items.into_iter().map(|item| {
                    bytes += if let InboxItem::Bundle(bundle) = &item { bundle.payload.len() } else { 0 };
                    next = item.number() + 1;
                    (item.number(), item.into())
                })),
            }
        }
        if let Some((last, _)) = page.last().filter(|(last, _)| *last > self.shown) {
            (self.shown, self.read_ahead) = (*last, Default::default());
        }
        Ok(lost)
    }

    /// Gives an item to each file that has ended, also if its last one was confirmed by a reader who left the file.
    pub(crate) fn number_file_ends(&mut self, tx: &mut Transaction) -> Result<()> {
        let confirmed = self.confirmed(tx)?;
        // A stalled consumer's files pile up, and must not be read for each page of the others.
        let files = match self.numbered_ends.replace(tx.counters.file_ends) {
            None => tx.records.all(&records::received_files())?,
            Some(last) => {
                let ends = records::ended_files;
                let ends = tx.records.between(&ends().number(last + 1), &ends(), usize::MAX)?;
                let file =
                    |(_, number): (u64, u64)| tx.records.get(&records::received_files().number(number));
                ends.into_iter().map(file).collect::<Result<_>>()?
            }
        };
        for mut file in files {
            if file.shown.state.is_end() && file.item <= confirmed {
                add_to_inbox(tx, |number| InboxItem::FileEnd(number, file.shown.clone()))?;
                file.item = tx.counters.inbox;
                file.save(tx)?;
            }
        }
        Ok(())
    }

    /// Removes a file that has ended, and leaves `end` as an item, unless it has an unconfirmed one.
    pub(crate) fn replace_file_by_item(&mut self, tx: &mut Transaction, end: &IncomingFile) -> Result<()> {
        let file = tx.records.find(&records::received_files().number(end.number))?;
        let Some(mut file) = file.filter(|it| it.shown.state.is_end()) else { return Ok(()) };
        if file.item <= self.confirmed(tx)? {
            add_to_inbox(tx, |number| InboxItem::FileEnd(number, end.clone()))?;
            file.item = tx.counters.inbox;
            file.save(tx)?;
        }
        self.remove_file(tx, end.number)
    }

    pub(crate) fn confirm_with_files(
        &mut self,
        tx: &mut Transaction,
        consumer: Option<&str>,
        through: u64,
    ) -> Result<()> {
        let files = self.files_through(tx, self.erasable(consumer, through))?;
        self.confirm(tx, consumer, through)?;
        files.into_iter().try_for_each(|file| self.remove_file(tx, file))
    }

    /// The files whose ends are unconfirmed items up to this one. A reader may have had only a notice in the place of
    /// a damaged item, so its file stays, and gets another.
    fn files_through(&mut self, tx: &mut Transaction, through: u64) -> Result<Vec<u64>> {
        let items = self.confirmed(tx)? + 1..=through;
        let files = if items.is_empty() { Vec::new() } else { tx.records.all(&records::received_files())? };
        let mut told = Vec::new();
        for file in files.iter().filter(|file| items.contains(&file.item)) {
            match tx.records.find(&records::inbox().number(file.item)) {
                Ok(Some(InboxItem::FileEnd(..))) => told.push(file.shown.number),
                Ok(_) | Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(told)
    }
}

pub(crate) fn add_file_outcome(tx: &mut Transaction, outcome: FileDelivery) -> Result<()> {
    add_to_inbox(tx, |number| InboxItem::FileOutcome(number, outcome))
}
