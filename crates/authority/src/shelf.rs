//! The restrictions that this node keeps apart from its log, which may be old or have no leader.
//!
//! They come from operators, from the other nodes and from relays. Each stays until a leader says that it is *spent*:
//! its key had no right to it, or its operation has ended and most relays have the card that says so.

use std::collections::{BTreeMap, VecDeque};

use postern_admin::SignedRequest;
use postern_wire::{PublicKey, RequestId, Time, pb};

use crate::state::{Marks, Operation, Progress, State, What};

/// One that is forgotten is only fetched and judged once more.
const SPENT_REMEMBERED: usize = 8_192;

pub(crate) struct Shelved {
    pub operation: Operation,
    /// As another keeper takes it. A mark of an earlier release has none.
    pub paper: Option<pb::KeptRequest>,
    /// Its key is known to have had a right to it.
    pub is_upheld: bool,
}

#[derive(Default)]
pub(crate) struct Shelf {
    all: BTreeMap<RequestId, Shelved>,
    spent: VecDeque<RequestId>,
    /// Grows with each change.
    pub edition: u64,
}

impl Shelved {
    /// `None` unless it opens, and its key has signed it.
    pub(crate) fn open(state: &State, paper: pb::KeptRequest) -> Option<Self> {
        let signed = match paper.sealed.is_empty() {
            true => paper.signed,
            false => postern_seal::open_request(&paper.sealed, &state.keys.request_reader()).ok()?.into(),
        };
        let (asker, asked) = SignedRequest::verify(&signed, state.keys.ring().network())?;
        let id = Some(SignedRequest::id(asker, asked.nonce)).filter(|id| paper.id == id.0[..])?;
        let asked_at = (asked.asked_at + state.steps.utc_offset()).max(Time(paper.kept_at));
        let request = asked.request.map(|it| it.into_frame(asked.once).into());
        let what = What { words: asked.words, first_targets: asked.first_targets, role: asked.role, request };
        let paper = pb::KeptRequest { asker: asker.to_bytes(), signed, sealed: Default::default(), ..paper };
        let operation = Operation { id, asker, asked_at, is_retyped: false, what, progress: Progress::Kept };
        Some(Self { operation, paper: Some(paper), is_upheld: false })
    }

    fn is_whole(&self) -> bool {
        self.operation.what.request.is_some()
    }

    /// Whether the log has yet to take it, or has only its words.
    pub(crate) fn is_unweighed(&self, state: &State) -> bool {
        let is_news = |logged: &Operation| self.is_whole() && logged.what.request.is_none();
        state.end_of(self.operation.id).is_none()
            && state.operations.get(self.operation.id).is_none_or(is_news)
    }
}

impl Shelf {
    pub(crate) fn all(&self) -> impl Iterator<Item = &Shelved> {
        self.all.values()
    }

    pub(crate) fn papers(&self) -> impl Iterator<Item = &pb::KeptRequest> {
        self.all().filter_map(|it| it.paper.as_ref())
    }

    pub(crate) fn get(&self, id: RequestId) -> Option<&Shelved> {
        self.all.get(&id)
    }

    pub(crate) fn has_whole(&self, id: RequestId) -> bool {
        self.all.get(&id).is_some_and(Shelved::is_whole)
    }

    pub(crate) fn has_unweighed(&self, state: &State) -> bool {
        self.all().any(|it| it.is_unweighed(state))
    }

    /// Returns whether it is here now.
    pub(crate) fn add_if_there_is_room(&mut self, state: &State, new: Shelved) -> bool {
        let is_known = |key: PublicKey| state.operators.by_key(key).is_some();
        let is_here = self.all.contains_key(&new.operation.id);
        let Some(paper) = new.paper.as_ref().filter(|it| it.has_room_among(self.papers(), is_known)) else {
            return is_here;
        };
        // A stranger could otherwise have the disk written to without end.
        if is_known(new.operation.asker) && !is_here {
            self.all.retain(|_, it| it.paper.as_ref().is_none_or(|earlier| !paper.supersedes(earlier)));
        }
        self.add(new);
        true
    }

    pub(crate) fn add(&mut self, new: Shelved) {
        let id = new.operation.id;
        if self.all.get(&id).is_none_or(|known| new.is_whole() && !known.is_whole()) {
            self.all.insert(id, new);
            self.edition += 1;
        }
    }

    pub(crate) fn add_marks(&mut self, state: &State, marks: &Marks) {
        let converted = marks.0.iter().filter_map(|mark| state.convert(mark));
        converted.for_each(|(operation, is_upheld)| self.add(Shelved { operation, paper: None, is_upheld }));
    }

    pub(crate) fn remove(&mut self, id: RequestId) {
        self.edition += u64::from(self.all.remove(&id).is_some());
    }

    /// For the leader, which tells the other keepers.
    pub(crate) fn spend(&mut self, id: RequestId) {
        self.all.remove(&id);
        self.spent.push_back(id);
        self.spent.drain(..self.spent.len().saturating_sub(SPENT_REMEMBERED));
        self.edition += 1;
    }

    /// In this reign. A next one may be on an older log.
    pub(crate) fn spent(&self) -> impl Iterator<Item = RequestId> {
        self.spent.iter().copied()
    }

    pub(crate) fn begin_reign(&mut self) {
        self.spent.clear();
    }
}
