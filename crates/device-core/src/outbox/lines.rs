//! The copies that have no position, in a line for each name, and which of them are to be decided next.
//!
//! Each start, greeting and order has the waiting copies decided. A lead can have hundreds of orders for each of hundreds
//! of members who have not joined, and none of those occasions changes anything for them. So they are *parked*, and only
//! their expiry or news of their name has them decided again.
//!
//! If such an occasion concerns more lines than one [step](super::stepping) takes, the rest are *put off*. News of a name
//! never is, since the next process would not come to it by itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use postern_names::name_key;
use postern_wire::{IdMap, Time};

use crate::Result;
use crate::records::{self, InLine, Key, SentBundle};
use crate::transaction::Transaction;

#[derive(Default)]
pub(super) struct Lines {
    /// By [`name_key`], so that what waits under two spellings stays in order.
    all: IdMap<String, Line>,
    /// Those that lack a grant or a date. Only a newer checkpoint can tell whether the directory merely lags.
    awaiting_checkpoint: BTreeSet<String>,
    /// Those that begin with copies which later ones may pass. Only a whole pass finds out how far those go.
    passable: BTreeSet<String>,
    due: BTreeMap<String, Pass>,
    is_routine_due: bool,
    /// Some may have had their pass since.
    put_off: VecDeque<String>,
    next_expiry: Option<Time>,
    /// The numbers of the waiting bundles that this process has queued, and so no backup can have held.
    own: BTreeSet<u64>,
    /// The numbers of those that wait for a directory which is newer than they are.
    unaddressed: BTreeSet<u64>,
    /// Those up to this number hold nothing back, since no relay can tell more at present.
    passable_through: u64,
    /// The last relay that told who is in the missions had no fresh lease.
    pub has_stale_members: bool,
    /// The last urgent bundle that this process has put among those.
    last_urgent: u64,
}

/// The bundle's number and the copy's index.
type RowId = (u64, u32);

#[derive(Default)]
struct Line {
    /// In order. The store keeps their rows by bundle, so that an order's are written and deleted side by side.
    rows: VecDeque<RowId>,
    first_unparked: Option<u64>,
    last: u64,
    next_expiry: Option<Time>,
    is_put_off: bool,
}

impl Line {
    fn add(&mut self, row: &InLine) {
        if let Err(place) = self.rows.binary_search(&id_of(row)) {
            // Most lines of a crowd never have another.
            self.rows.reserve_exact(usize::from(self.rows.is_empty()));
            self.rows.insert(place, id_of(row));
        }
    }

    fn routine_pass(&self, passed: Time) -> Option<Pass> {
        let from = if self.next_expiry.is_some_and(|at| at <= passed) { 0 } else { self.first_unparked? };
        Some(Pass { from, through: u64::MAX, skips_parked: true })
    }
}

/// The numbers of the bundles to decide in one line. The pass goes further for as long as no copy stays.
#[derive(Clone, Copy)]
pub(super) struct Pass {
    pub from: u64,
    pub through: u64,
    pub skips_parked: bool,
}

pub(super) const WHOLE: Pass = Pass { from: 0, through: u64::MAX, skips_parked: false };

fn least<T: Ord>(known: Option<T>, new: Option<T>) -> Option<T> {
    known.into_iter().chain(new).min()
}

impl Lines {
    pub(super) fn reload(&mut self, waiting: Vec<InLine>, unaddressed: BTreeSet<u64>) {
        (self.all, self.next_expiry) = Default::default();
        for row in &waiting {
            self.note(&row.name, row.number, row.parked_until.is_some(), row.parked_until).add(row);
        }
        self.awaiting_checkpoint.retain(|name| self.all.contains_key(name));
        self.passable.retain(|name| self.all.contains_key(name));
        (self.unaddressed, self.is_routine_due) = (unaddressed, true);
    }

    pub(super) fn add(&mut self, tx: &mut Transaction, row: &InLine, expires_at: Time) -> Result<()> {
        self.note(&row.name, row.number, row.parked_until.is_some(), Some(expires_at)).add(row);
        tx.records.put(&key(id_of(row)), row)
    }

    pub(super) fn remove(&mut self, tx: &mut Transaction, row: &InLine) -> Result<()> {
        if let Some(Line { rows, .. }) = self.all.get_mut(&*name_key(&row.name))
            && let Ok(place) = rows.binary_search(&id_of(row))
        {
            rows.remove(place);
        }
        tx.records.delete(&key(id_of(row)))
    }

    /// A name's copies, from the bundle with this number on.
    pub(super) fn read(
        &self,
        tx: &mut Transaction,
        name: &str,
        from: u64,
        count: usize,
    ) -> Result<Vec<InLine>> {
        let Some(Line { rows, .. }) = self.all.get(&*name_key(name)) else { return Ok(Vec::new()) };
        let first = rows.partition_point(|(number, _)| *number < from);
        rows.range(first..).take(count).map(|id| tx.records.get(&key(*id))).collect()
    }

    /// For a copy that stays in line.
    pub(super) fn keep(&mut self, name: &str, number: u64, is_parked: bool, expiry: Option<Time>) {
        self.note(name, number, is_parked, expiry);
    }

    fn note(&mut self, name: &str, number: u64, is_parked: bool, expiry: Option<Time>) -> &mut Line {
        let line = self.all.entry(name_key(name).into_owned()).or_default();
        line.first_unparked = least(line.first_unparked, (!is_parked).then_some(number));
        line.last = line.last.max(number);
        (line.next_expiry, self.next_expiry) =
            (least(line.next_expiry, expiry), least(self.next_expiry, expiry));
        line
    }

    pub(super) fn note_empty(&mut self, name: &str) {
        self.all.remove(name);
        self.due.remove(name);
        self.passable.remove(name);
        self.awaiting_checkpoint.remove(name);
        if self.all.is_empty() {
            (self.all, self.own, self.next_expiry) = Default::default();
        }
    }

    /// What a pass covers is forgotten, unless it is [kept](Self::keep).
    pub(super) fn take_due(&mut self, passed: Time, step: usize) -> BTreeMap<String, Pass> {
        if std::mem::take(&mut self.is_routine_due) || self.next_expiry.is_some_and(|at| at <= passed) {
            self.begin_routine(passed, step);
            self.next_expiry =
                self.all.values().filter_map(|it| it.next_expiry).filter(|at| *at > passed).min();
        }
        for (name, pass) in &mut self.due {
            if self.passable.remove(name) {
                *pass = WHOLE;
            }
        }
        for (name, pass) in self.due.iter().filter(|(_, pass)| pass.through == u64::MAX) {
            let line = self.all.entry(name.clone()).or_default();
            let (rows, next_expiry) =
                (std::mem::take(&mut line.rows), line.next_expiry.filter(|_| pass.from > 0));
            *line = Line { rows, next_expiry, ..Line::default() };
            self.awaiting_checkpoint.remove(name);
        }
        std::mem::take(&mut self.due)
    }

    fn begin_routine(&mut self, passed: Time, step: usize) {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for (name, line) in self.all.iter_mut().filter(|(_, line)| !line.is_put_off) {
            if let Some(pass) = line.routine_pass(passed) {
                alike.entry((pass.from, line.last)).or_default().push((
                    line.rows.front().copied(),
                    name,
                    line,
                    pass,
                ));
            }
        }
        // Whoever has other mail than the crowd goes first.
        let (mut alike, mut at_once) = (Vec::from_iter(alike.into_values()), Vec::new());
        alike.sort_by_key(Vec::len);
        alike.iter_mut().for_each(|lines| lines.sort_unstable_by_key(|(first, ..)| *first));
        for (_, name, line, pass) in alike.into_iter().flatten() {
            if at_once.len() < step {
                at_once.push((name.clone(), pass));
            } else if self.unaddressed.first().is_none_or(|first| pass.from < *first) {
                line.is_put_off = true;
                self.put_off.push_back(name.clone());
            }
        }
        at_once.into_iter().for_each(|(name, pass)| self.look(&name, pass));
    }

    pub(super) fn has_put_off(&self) -> bool {
        !self.put_off.is_empty()
    }

    /// Makes up to so many of the lines that are put off due, and returns their names.
    pub(super) fn resume(&mut self, count: usize, passed: Time) -> Vec<String> {
        let mut names = Vec::from_iter(self.put_off.drain(..count.min(self.put_off.len())));
        names.retain(|name| self.hurry(name, passed));
        names
    }

    /// Makes the line due if it is put off, and returns whether it was.
    pub(super) fn hurry(&mut self, name: &str, passed: Time) -> bool {
        let pass = self.all.get_mut(&*name_key(name)).and_then(|line| {
            std::mem::take(&mut line.is_put_off).then(|| line.routine_pass(passed)).flatten()
        });
        pass.inspect(|pass| self.look(name, *pass)).is_some()
    }

    fn look(&mut self, name: &str, new: Pass) {
        let name = name_key(name);
        if self.all.contains_key(&*name) {
            let pass = self.due.entry(name.into_owned()).or_insert(new);
            (pass.from, pass.through) = (pass.from.min(new.from), pass.through.max(new.through));
            pass.skips_parked &= new.skips_parked;
        }
    }

    pub(super) fn look_at(&mut self, name: &str) {
        self.look(name, WHOLE);
    }

    pub(super) fn note_passable(&mut self, name: &str) {
        self.passable.insert(name.to_owned());
    }

    pub(super) fn is_passable(&self, name: &str) -> bool {
        self.passable.contains(&*name_key(name))
    }

    pub(super) fn look_if_passable(&mut self, name: &str) {
        if self.is_passable(name) {
            self.look_at(name);
        }
    }

    pub(super) fn look_at_copy(&mut self, name: &str, number: u64) {
        self.look(name, Pass { from: number, through: number, ..WHOLE });
    }

    pub(super) fn look_at_all(&mut self) {
        self.due.extend(self.all.keys().map(|name| (name.clone(), WHOLE)));
    }

    pub(super) fn look_at_those_awaiting_checkpoint(&mut self) {
        self.due.extend(self.awaiting_checkpoint.iter().map(|name| (name.clone(), WHOLE)));
    }

    pub(super) fn look_at_the_unparked(&mut self) {
        self.is_routine_due = true;
    }

    pub(super) fn await_checkpoint(&mut self, name: &str) {
        self.awaiting_checkpoint.insert(name_key(name).into_owned());
    }

    pub(super) fn needs_checkpoint(&self) -> bool {
        !self.awaiting_checkpoint.is_empty() || !self.unaddressed.is_empty()
    }

    pub(super) fn has(&self, name: &str) -> bool {
        self.all.contains_key(&*name_key(name))
    }

    pub(super) fn next_expiry(&self) -> Option<Time> {
        self.next_expiry
    }

    pub(super) fn note_own(&mut self, number: u64) {
        self.own.insert(number);
    }

    pub(super) fn is_own(&self, number: u64) -> bool {
        self.own.contains(&number)
    }

    /// Neither this bundle nor a later one is decided before a relay has answered a greeting from after now.
    pub(super) fn await_directory(&mut self, tx: &mut Transaction, sent: &SentBundle) -> Result<()> {
        self.unaddressed.insert(sent.number);
        if sent.is_urgent {
            self.last_urgent = sent.number;
        }
        tx.records.put(&records::unaddressed().number(sent.number), &(sent.number, sent.id()))
    }

    pub(super) fn stop_addressing(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        if !self.unaddressed.remove(&number) {
            return Ok(());
        } else if self.unaddressed.is_empty() {
            tx.records.delete(&records::placed_in_outage())?;
        }
        self.is_routine_due = true;
        tx.records.delete(&records::unaddressed().number(number))
    }

    /// Returns the former number.
    pub(super) fn let_pass_through(&mut self, number: u64) -> u64 {
        self.is_routine_due |= number > self.passable_through;
        std::mem::replace(&mut self.passable_through, number)
    }

    pub(super) fn has_unaddressed_through(&self, number: u64) -> bool {
        self.unaddressed.first().is_some_and(|first| *first <= number)
    }

    pub(super) fn is_unaddressed(&self, number: u64) -> bool {
        self.unaddressed.contains(&number)
    }

    pub(super) fn has_urgent_unaddressed(&self) -> bool {
        self.is_unaddressed(self.last_urgent)
    }

    pub(super) fn latest_unaddressed(&self) -> Option<u64> {
        self.unaddressed.last().copied()
    }

    /// Whether the bundle with this number is held back as unaddressed, or was queued after one that is.
    pub(super) fn awaits_members(&self, number: u64) -> bool {
        self.unaddressed.range(self.passable_through + 1..).next().is_some_and(|first| *first <= number)
    }
}

fn id_of(row: &InLine) -> RowId {
    (row.number, row.copy.index)
}

fn key((number, index): RowId) -> Key<InLine> {
    records::lines().number(number).number(index)
}
