//! A device's calls for a server with many callers. Each does in one transaction what many have asked.

use postern_wire::{BootTime, BundleId};

use super::Device;
use crate::outbox::{self, Sender};
use crate::parts::Parts;
use crate::{
    Awaiting, Consumer, Delay, Delivery, Draft, Error, Event, Expiry, Progress, Result, Ticket, inbox,
};

/// Behind a full page, outcomes are numbered for this part of one.
const OUTCOMES_SHARE: usize = 8;

#[derive(Clone, Copy)]
pub enum Errand<'a> {
    Send(Draft<'a>),
    Prepare(Draft<'a>),
    SendPrepared(&'a Ticket, &'a [u8]),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Served {
    Sent(Progress),
    Prepared(Ticket),
}

/// From [`Device::read_page`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Page {
    pub items: Vec<(u64, Event)>,
    pub delay: Option<Delay>,
    /// As [`Device::held_senders`].
    pub held: Vec<String>,
    pub is_revoked: bool,
}

impl Device {
    /// Does these in their order. One that is refused stops no other. After any other failure, none is done.
    pub fn serve(&mut self, now: BootTime, errands: &[Errand]) -> Result<Vec<Result<Served>>> {
        self.queue(now, |s| {
            let serve = |errand: &Errand| match (s.tx.counters.sent, errand.run(s)) {
                // Storing a bundle begins with counting it, so there is nothing to roll back.
                (sent, Err(refusal @ (Error::BadInput(_) | Error::Limit(_) | Error::TimeUnknown)))
                    if sent == s.tx.counters.sent =>
                {
                    Ok(Err(refusal))
                }
                (_, served) => served.map(Ok),
            };
            errands.iter().map(serve).collect()
        })
    }

    /// Does these in their order, and none if one is refused.
    pub fn serve_all(&mut self, now: BootTime, errands: &[Errand]) -> Result<Vec<Served>> {
        self.queue(now, |s| errands.iter().map(|errand| errand.run(s)).collect())
    }

    /// For each wait that is over, or that is marked to end all the same: its bundle's progress.
    pub fn end_waits(&mut self, waits: &mut [(&mut Awaiting, bool)]) -> Result<Vec<Option<Progress>>> {
        let ends = self.change(|Parts { tx, .. }| {
            let end = |(wait, must_end): &mut (&mut Awaiting, bool)| {
                (*must_end || wait.is_over(tx)?).then(|| outbox::progress(tx, wait)).transpose()
            };
            waits.iter_mut().map(end).collect::<Result<Vec<_>>>()
        });
        ends.map(|ends| self.in_utc(ends))
    }

    pub fn progress(&mut self, id: BundleId) -> Result<Progress> {
        outbox::progress(&mut self.parts.tx, &mut Awaiting::acceptance(id)).map(|it| self.in_utc(it))
    }

    /// A part of [`deliveries`](Self::deliveries).
    pub fn some_deliveries(&mut self, id: BundleId, first: u64, count: usize) -> Result<Vec<Delivery>> {
        outbox::some_deliveries(&mut self.parts.tx, id, first, count)
    }

    /// How many copies of bundles are queued.
    pub fn queued(&self) -> u64 {
        self.parts.tx.counters.queued
    }

    /// Has this process sign only for what is confirmed or removed, as with [failover](crate::Settings::failover).
    pub fn sign_once_confirmed(&mut self) {
        self.parts.tx.signs_once_confirmed = true;
    }

    /// Has relays keep ordinary mail back while even the fastest reader of [pages](Self::read_page) is behind.
    pub fn keep_pace_with_pages(&mut self) {
        self.parts.inbox.window.get_or_insert_default();
    }

    /// Takes the events that are not stored, and counts all that ever were. It shows no item.
    pub fn take_news(&mut self) -> (Vec<Event>, u64) {
        let Parts { tx, outbox, .. } = &mut self.parts;
        let stored = tx.counters.inbox + tx.counters.file_ends + outbox.outcomes.count();
        (std::iter::from_fn(|| tx.events.pop()).collect(), stored)
    }

    /// The first unconfirmed items behind `after`, which must have been shown. Outcomes and the ends of files become
    /// items as the page has room for them, so no report waits behind the outcomes of a large order. While reports fill
    /// every page, they get a small share.
    pub fn read_page(&mut self, consumer: Option<&str>, after: u64, count: usize) -> Result<Page> {
        self.refresh()?;
        let start = self.parts.inbox.page_start(&mut self.parts.tx, consumer, after)?;
        let last = start + count as u64;
        let is_fastest = self.parts.inbox.window.as_ref().is_some_and(|window| window.is_fastest(start));
        let share = if is_fastest { count.div_ceil(OUTCOMES_SHARE) } else { 0 };
        let numbered = self.change(|Parts { tx, inbox, outbox, .. }| {
            let room = |numbered: u64| share.max(last.saturating_sub(numbered) as usize);
            if room(tx.counters.inbox) > 0 {
                inbox.number_file_ends(tx)?;
            }
            for outcome in outbox.outcomes.take_oldest(tx, room(tx.counters.inbox))? {
                inbox::add_outcome(tx, outcome)?;
            }
            let outcomes = outbox::files::take_oldest_outcomes(tx, room(tx.counters.inbox))?;
            outcomes.into_iter().try_for_each(|outcome| inbox::add_file_outcome(tx, outcome))
        });
        // They must not keep back the items whose confirmation would make room.
        numbered.or_else(|error| if error == Error::DiskFull { Ok(()) } else { Err(error) })?;
        let mut items = Vec::new();
        if let Some(lost) = self.parts.inbox.read_page(&mut self.parts.tx, start + 1..=last, &mut items)? {
            self.fetch_again(lost)?;
        }
        if let (Some(name), Some((last, _))) = (consumer, items.last()) {
            self.parts.inbox.consumers.note_shown(name, *last);
        }
        let Parts { tx, inbox, .. } = &mut self.parts;
        let reached = items.last().map_or(start, |(last, _)| *last);
        inbox.window.iter_mut().for_each(|window| window.note_page(tx.now, start, reached));
        self.save_shown().ok();
        let held = self.held_senders().into_iter().map(str::to_owned).collect();
        Ok(Page { items, delay: self.delay_or(self.inbox_delay()), held, is_revoked: self.is_revoked() })
    }

    /// As [`confirm`](Self::confirm), and removes the files whose ends are among the erased items. With consumers, those
    /// are the items that all have confirmed.
    pub fn confirm_page(&mut self, consumer: Option<&str>, number: u64) -> Result<()> {
        self.confirm_in_steps(number, |Parts { tx, inbox, .. }, through| {
            inbox.check_shown(tx, consumer, number)?;
            inbox.confirm_with_files(tx, consumer, through)
        })
    }

    /// Adds those that the store lacks. Each gets every item that is not erased yet, and all later ones. From then on
    /// only consumers can confirm.
    pub fn add_consumers(&mut self, names: &[String]) -> Result<()> {
        self.change(|Parts { tx, inbox, owes_spare_keys, .. }| {
            *owes_spare_keys = true;
            let erased = inbox.confirmed(tx)?;
            names.iter().try_for_each(|name| inbox.consumers.add(tx, name, erased))
        })
    }

    /// Erases what all the others have confirmed. The last consumer's items stay.
    pub fn remove_consumer(&mut self, name: &str) -> Result<()> {
        self.refresh()?;
        if let Some(number) = self.parts.inbox.consumers.confirmed_by_others(Some(name)) {
            self.confirm_in_steps(number, |Parts { tx, inbox, .. }, through| {
                inbox.confirm_with_files(tx, Some(name), through)
            })?;
        }
        self.change(|Parts { tx, inbox, owes_spare_keys, .. }| {
            *owes_spare_keys = true;
            // Another process may have confirmed since.
            if let Some(through) = inbox.consumers.confirmed_by_others(Some(name)) {
                inbox.confirm_with_files(tx, Some(name), through)?;
            }
            inbox.consumers.remove(tx, name)
        })
    }

    pub fn consumers(&mut self, now: BootTime) -> Result<Vec<Consumer>> {
        self.refresh()?;
        Ok(self.parts.inbox.consumers.all(&self.parts.tx, now))
    }
}

impl Errand<'_> {
    fn run(self, s: &mut Sender) -> Result<Served> {
        let sent = match self {
            Self::Send(draft) => outbox::queue(s, draft)?,
            Self::SendPrepared(ticket, payload) => outbox::queue_prepared(s, ticket, payload)?,
            Self::Prepare(Draft { files: [_, ..], .. }) => {
                return Err(Error::BadInput("a ticket cannot have files"));
            }
            Self::Prepare(Draft { to, payload, expiry, urgent, .. }) => {
                let deadline = match expiry {
                    Expiry::At(deadline) => deadline,
                    Expiry::After(validity) => {
                        s.tx.clock.counted(s.tx.now).before(s.tx.clock.utc_offset()) + validity
                    }
                };
                return outbox::prepare(s, to, payload, deadline)
                    .map(|it| Served::Prepared(it.with_urgency(urgent)));
            }
        };
        outbox::progress(s.tx, &mut Awaiting::acceptance(sent.id)).map(Served::Sent)
    }
}
