//! Counts a sent bundle's copies by their states.

use postern_wire::BundleId;

use super::{Awaiting, files};
use crate::records::{self, CopyId, SentBundle, SentCopy};
use crate::transaction::Transaction;
use crate::{Delivery, Error, FileState, Result, Sent, State};

const READ_AT_ONCE: usize = 4_096;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Progress {
    pub sent: Sent,
    /// Whether a wait for its [acceptance](Awaiting::acceptance) is over.
    pub is_decided: bool,
    pub states: Vec<(State, u64)>,
    /// The same for each of its files.
    pub files: Vec<Vec<(FileState, u64)>>,
}

impl Progress {
    /// Whether a copy is only on this device. Once relays have had an order, it waits for no member who has not joined.
    pub fn is_queued(&self) -> bool {
        let has = |test: fn(State) -> bool| self.states.iter().any(|(state, _)| test(*state));
        let has_left = has(|state| state.is_in_custody() || state == State::Delivered);
        has(|state| state == State::Queued) && !(self.is_decided && has_left)
    }

    pub fn state(&self) -> State {
        let states = self.states.iter().map(|(state, _)| *state);
        State::of_bundle(states.filter(|state| *state != State::Queued || self.is_queued()))
    }
}

impl State {
    /// One word for all of a bundle's copies: a failure if there is any, and otherwise the state that is furthest behind.
    pub fn of_bundle(copies: impl IntoIterator<Item = Self>) -> Self {
        let rank = |state: &Self| match state {
            // It comes before the words on which a caller would send again.
            Self::Unknown => 0,
            Self::Queued => 2,
            Self::Held => 3,
            Self::Accepted => 4,
            Self::Delivered => 5,
            _ => 1,
        };
        copies.into_iter().min_by_key(rank).unwrap_or(Self::Unknown)
    }
}

pub(crate) fn progress(tx: &mut Transaction, acceptance: &mut Awaiting) -> Result<Progress> {
    let (id, is_decided) = (acceptance.bundle(), acceptance.is_over(tx)?);
    let sent = find(tx, id)?;
    let (mut states, mut files) = (Vec::new(), vec![Vec::new(); sent.files.into()]);
    for first in (0..sent.recipients).step_by(READ_AT_ONCE) {
        copies(tx, id, first, READ_AT_ONCE)?.iter().for_each(|copy| count(&mut states, copy.shown()));
    }
    if !files.is_empty() {
        files::deliveries(tx, id)?
            .iter()
            .for_each(|copy| count(&mut files[usize::from(copy.index)], copy.state));
    }
    Ok(Progress { sent: sent.summary(), is_decided, states, files })
}

pub(crate) fn some_deliveries(
    tx: &mut Transaction,
    id: BundleId,
    first: u64,
    count: usize,
) -> Result<Vec<Delivery>> {
    let first = first.min(find(tx, id)?.recipients.into()) as u32;
    let delivery = |copy: SentCopy| Delivery { id, state: copy.shown(), to: copy.name };
    Ok(copies(tx, id, first, count)?.into_iter().map(delivery).collect())
}

fn find(tx: &mut Transaction, id: BundleId) -> Result<SentBundle> {
    tx.records.find(&records::sent_bundles().id(&id.0))?.ok_or(Error::NO_SUCH_BUNDLE)
}

fn copies(tx: &mut Transaction, bundle: BundleId, first: u32, count: usize) -> Result<Vec<SentCopy>> {
    let [first, last] = [first, u32::MAX].map(|index| CopyId { bundle, index }.key());
    tx.records.between(&first, &last, count)
}

fn count<S: PartialEq>(counts: &mut Vec<(S, u64)>, state: S) {
    match counts.iter_mut().find(|(counted, _)| *counted == state) {
        Some((_, count)) => *count += 1,
        None => counts.push((state, 1)),
    }
}
