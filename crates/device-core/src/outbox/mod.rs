//! Sending. Each recipient's *copy* of a bundle has one record, which only [`copies::change`] alters. By its stage:
//!
//! 1. [`queue`] seals the bundle, and each copy waits in its recipient's [line](lines).
//! 2. [`placing`] gives it a position on an [edge](edges), or gives it up. Very many go by [`stepping`].
//! 3. [`submit`] sends it, and [`custody`] follows what relays and the authority say of its edge.
//! 4. [`fate`] learns what became of it, from a receipt or from the custodians.
//!
//! Its [`files`] follow it. One that relays never took is [`set_aside`], and the application can [`resend`] it.
//! A waiting one can be replaced by the [`latest`], and one header stands for many that have [`lapsed`].
//!
//! A part's state is private. The steps are functions that borrow the parts through a [`Sender`].

mod awaiting;
mod bundles;
mod copies;
mod custody;
mod edges;
mod fate;
pub(crate) mod files;
mod lapsed;
mod latest;
mod lines;
mod listing;
pub(crate) mod old_phones;
mod outcomes;
mod placing;
mod progress;
mod queue;
pub(crate) mod resend;
mod rota;
pub(crate) mod set_aside;
mod stepping;
mod submit;

use std::collections::BTreeSet;

use postern_wire::{GrantId, Time};

pub use awaiting::Awaiting;
pub(crate) use bundles::{deliveries, sent};
pub(crate) use copies::add as add_copy;
pub(crate) use custody::{affirm, follow_edges, sweep};
use edges::Edges;
pub(crate) use fate::{
    Asker, ReceiptWatcher, cancel, cancellations, check_receipts_ahead, joiners_mark, set_joiners,
};
use fate::{Questions, Readings};
use files::SentFiles;
use lines::Lines;
pub(crate) use listing::{contacts, pending};
pub(crate) use outcomes::Outcomes;
pub(crate) use placing::place_waiting;
pub use progress::Progress;
pub(crate) use progress::{progress, some_deliveries};
pub use queue::Ticket;
pub(crate) use queue::{
    address_orders, follow_correction, let_orders_pass, missions, prepare, queue, queue_prepared,
};
use stepping::Window;
pub(crate) use stepping::{next_step_at, take_step};
pub(crate) use submit::Submitter;

use crate::Result;
use crate::directory::Directory;
use crate::records::{self, FileCopy, InLine, Records, Sending, Subject, Topic};
use crate::transaction::Transaction;

#[derive(Default)]
pub(crate) struct Outbox {
    pub edges: Edges,
    pub outcomes: Outcomes,
    pub readings: Readings,
    pub files: SentFiles,
    lines: Lines,
    window: Window,
    questions: Questions,
}

/// The outbox within a transaction.
pub(crate) struct Sender<'a> {
    pub tx: &'a mut Transaction,
    pub directory: &'a Directory,
    edges: &'a mut Edges,
    outcomes: &'a mut Outcomes,
    readings: &'a mut Readings,
    files: &'a mut SentFiles,
    lines: &'a mut Lines,
    window: &'a mut Window,
    questions: &'a mut Questions,
}

impl Sender<'_> {
    pub(crate) fn live_grant_to(&self, name: &str) -> Option<GrantId> {
        self.edges.live_grant_to(self.directory, name)
    }

    /// A time that has certainly passed.
    fn passed(&self) -> Time {
        self.tx.clock.passed(self.tx.now)
    }
}

/// What the parts keep in memory, but for the edges.
pub(crate) struct Stored {
    waiting: Vec<InLine>,
    unaddressed: BTreeSet<u64>,
    questions: Vec<(Subject, Option<Time>)>,
    outcomes: u64,
    file_copies: Vec<FileCopy>,
    last_urgent: Vec<(GrantId, u64)>,
}

impl Stored {
    pub(crate) fn read(store: &mut Records) -> Result<Self> {
        Ok(Self {
            waiting: store.all(&records::lines())?,
            unaddressed: store.all(&records::unaddressed())?.into_iter().map(|(number, _)| number).collect(),
            questions: store.all(&records::questions())?,
            outcomes: store.find(&records::outcome_count())?.unwrap_or(0),
            file_copies: SentFiles::read(store)?,
            // This is also read before a conversion, and format 4 had another record under the bare letter.
            last_urgent: store.between(
                &records::last_urgent().id(&[0]),
                &records::last_urgent(),
                usize::MAX,
            )?,
        })
    }
}

impl Outbox {
    pub(crate) fn with<'a>(&'a mut self, tx: &'a mut Transaction, directory: &'a Directory) -> Sender<'a> {
        let Self { edges, outcomes, readings, files, lines, window, questions } = self;
        Sender { tx, directory, edges, outcomes, readings, files, lines, window, questions }
    }

    /// The edges follow, `all` or those that have changed.
    pub(crate) fn reload(&mut self, all: bool, stored: Stored) {
        self.edges.reload(all);
        self.edges.urgency.load(stored.last_urgent);
        self.readings.reload(all, stored.waiting.iter().filter_map(|it| it.recalled_from));
        self.outcomes.reload(stored.outcomes);
        self.files.reload(stored.file_copies);
        self.lines.reload(stored.waiting, stored.unaddressed);
        self.questions.reload(stored.questions);
    }

    pub(crate) fn load_edge(&mut self, grant: GrantId, sending: Sending, is_held: bool) {
        if (sending.refused || is_held) && sending.settled < sending.accepted {
            self.readings.begin_ending(grant);
        }
        self.edges.load(grant, sending);
    }

    pub(crate) fn end_transaction(&mut self, has_committed: bool) {
        self.questions.end_transaction(has_committed);
    }

    /// The time has moved on, which may decide a copy that waits.
    pub(crate) fn look_again(&mut self) {
        self.lines.look_at_the_unparked();
    }

    pub(crate) fn lose_link(&mut self) {
        self.edges.lose_link();
        self.hold_behind_orders();
    }

    /// The next relay to answer may know more of who is in the missions.
    pub(crate) fn hold_behind_orders(&mut self) {
        self.lines.let_pass_through(0);
    }

    pub(crate) fn note_members(&mut self, are_stale: bool) {
        if std::mem::replace(&mut self.lines.has_stale_members, are_stale) != are_stale {
            self.lines.look_at_the_unparked();
        }
    }

    pub(crate) fn is_cancelling(&self) -> bool {
        self.questions.has(Topic::TakeBack)
    }

    pub(crate) fn has_steps_left(&self) -> bool {
        self.lines.has_put_off()
    }

    pub(crate) fn needs_checkpoint(&self) -> bool {
        self.lines.needs_checkpoint()
    }

    /// The number of the latest bundle that waits for a newer directory.
    pub(crate) fn latest_unaddressed(&self) -> Option<u64> {
        self.lines.latest_unaddressed()
    }

    /// Of the copies that have no position, and of files.
    pub(crate) fn next_expiry(&self) -> Option<Time> {
        self.lines.next_expiry().into_iter().chain(self.files.next_expiry()).min()
    }

    /// Whether a copy's word waits for its edge's last receipts, or for the custodians to vouch.
    pub(crate) fn awaits_custodians(&self) -> bool {
        !self.readings.endings().is_empty() || self.awaits_vouching()
    }

    fn awaits_vouching(&self) -> bool {
        self.questions.has(Topic::Vouch) || self.questions.has(Topic::Line)
    }

    /// What is left on an ended edge once the custodians have been asked is *unknown*, and may never get a receipt.
    pub(crate) fn awaits_receipts(&self, directory: &Directory) -> bool {
        let mut owed = self.edges.all().filter(|(_, sending)| sending.settled < sending.accepted);
        self.is_cancelling()
            || self.awaits_vouching()
            || owed.any(|(grant, _)| !directory.has_ended(grant) || self.readings.endings().contains(&grant))
    }
}
