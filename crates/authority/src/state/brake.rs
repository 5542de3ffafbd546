//! What keeps deliveries closed after the leader has had to turn away a request that cuts something off.
//!
//! An old log can tell neither whether the caller's key is valid nor whose the names are, and deliveries would start by
//! themselves once it can. So the request leaves a mark, and no lease is given while there is one. Nothing is ever
//! carried out from a mark, so a wrong one costs only time.
//!
//! Marks come back from backups, from replaced data and from relays. So each asking has a [`Stamp`], and a card says of
//! each stamp that it is settled. That card reaches relays behind the repeat that settled it, and comes back with it.

use std::collections::BTreeSet;

use bytes::Bytes;
use postern_admin::{Concerns, Cutoff, HeldUp, Request};
use postern_wire::{Hash, PublicKey, RequestId, Time};
use serde::{Deserialize, Serialize};

use super::operators::{Operators, UNKNOWN_OPERATOR};

/// For each operator, so that a stolen key crowds nobody out. All strangers together get as many.
const MARKS_MAX: usize = 1_024;
/// A caller that repeats itself adds one in each reign.
const STAMPS_MAX: usize = 64;
/// No request starts with it.
const NOTES_FOLLOW: u8 = 0;
/// Of a mark that stands for several. No request repeats it.
const FOLDED: RequestId = RequestId([0; 16]);
const FOLDED_WORDS: &str = "more requests than relays could keep the words of";

/// As [`super::Change::LiftBrake`] has it.
pub(crate) type MarkName = (RequestId, PublicKey);
/// Never the same for two askings, though their mark's name is.
pub(crate) type Stamp = [u8; 16];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// The cutoff's, or that of a whole request.
    pub id: RequestId,
    pub key: PublicKey,
    /// The log did not know the key, though it may only have lost it.
    is_strangers: bool,
    words: Option<String>,
    /// Its [`Notes`]. Release 0.5.0 left this empty, and 0.4.0 stored the whole request here, to carry it out later.
    rest: Bytes,
}

#[derive(Default, Serialize, Deserialize)]
struct Notes {
    asked_at: Option<Time>,
    /// A whole log has found that the key had a right to ask. What becomes of the key later does not matter.
    is_upheld: bool,
    concerns: Option<Concerns>,
    /// Absent unless the mark stands for this one request alone.
    request: Option<RequestId>,
    /// Of the askings that it stands for.
    stamps: Vec<Stamp>,
    first_asked_at: Time,
    /// The cutoff's.
    lines: Vec<String>,
}

impl Mark {
    pub(crate) fn new(cutoff: Cutoff, key: PublicKey, asked_at: Time, operators: &Operators) -> Self {
        let concerns = cutoff.concerns.clone();
        let notes = Notes {
            asked_at: Some(asked_at),
            concerns,
            request: cutoff.request,
            first_asked_at: asked_at,
            lines: cutoff.lines.clone(),
            ..Notes::default()
        };
        Self::with_notes(cutoff, key, operators.by_key(key).is_none(), &notes)
    }

    /// Stands for all their askings, under the first one's key. It is settled once they all are.
    pub(crate) fn folding(marks: &[Self]) -> Self {
        let notes = Notes {
            asked_at: marks.iter().filter_map(Self::asked_at).max(),
            is_upheld: marks.iter().any(Self::is_upheld),
            stamps: Vec::from_iter(BTreeSet::from_iter(marks.iter().flat_map(Self::stamps))),
            first_asked_at: marks.iter().map(Self::first_asked_at).min().unwrap_or_default(),
            ..Notes::default()
        };
        let cutoff = Cutoff {
            id: FOLDED,
            words: FOLDED_WORDS.into(),
            lines: Vec::new(),
            concerns: None,
            request: None,
        };
        Self::with_notes(cutoff, marks[0].key, marks.iter().all(|it| it.is_strangers), &notes)
    }

    /// Stands for any number of any keys' askings. It is nobody's, so only an admin can give it up.
    pub(crate) fn digesting(marks: &[Self]) -> Self {
        let all = Self { key: PublicKey::default(), ..Self::folding(marks) };
        all.stamped(Hash::of(&[all.stamps().as_flattened()]).first_half()).upheld()
    }

    pub(crate) fn is_folded(&self) -> bool {
        self.id == FOLDED
    }

    /// It then counts for a key for some missions, whatever it names.
    pub(crate) fn without_concerns(&self) -> Self {
        Self::with_notes(
            self.cutoff(),
            self.key,
            self.is_strangers,
            &Notes { concerns: None, lines: Vec::new(), ..self.notes() },
        )
    }

    fn with_notes(
        Cutoff { id, words, .. }: Cutoff,
        key: PublicKey,
        is_strangers: bool,
        notes: &Notes,
    ) -> Self {
        let rest = postcard::to_extend(notes, vec![NOTES_FOLLOW]).expect("notes have known lengths");
        Self { id, key, is_strangers, words: Some(words), rest: rest.into() }
    }

    fn notes(&self) -> Notes {
        let encoded = self.rest.strip_prefix(&[NOTES_FOLLOW]);
        encoded.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_else(|| {
            // No mark is set without notes any more, so the name tells this one from all later ones.
            Notes { stamps: vec![Hash::of(&[&self.id.0, &self.key.0]).first_half()], ..Notes::default() }
        })
    }

    pub(crate) fn stamps(&self) -> Vec<Stamp> {
        self.notes().stamps
    }

    pub(crate) fn stamped(&self, stamp: Stamp) -> Self {
        let notes = Notes { stamps: vec![stamp], ..self.notes() };
        Self::with_notes(self.cutoff(), self.key, self.is_strangers, &notes)
    }

    pub(crate) fn name(&self) -> MarkName {
        (self.id, self.key)
    }

    pub(crate) fn cutoff(&self) -> Cutoff {
        Request::decode(&self.rest).ok().and_then(|whole| whole.cutoff()).unwrap_or_else(|| {
            let Notes { concerns, request, lines, .. } = self.notes();
            Cutoff { id: self.id, words: self.words.clone().unwrap_or_default(), lines, concerns, request }
        })
    }

    pub(crate) fn asked_at(&self) -> Option<Time> {
        self.notes().asked_at
    }

    pub(crate) fn request(&self) -> Option<RequestId> {
        self.notes().request
    }

    pub(crate) fn first_asked_at(&self) -> Time {
        self.notes().first_asked_at
    }

    /// Whether it is a list that was held up before the `other`, and would undo that by being repeated after it.
    pub(crate) fn is_rival_before(&self, other: &Self) -> bool {
        self.cutoff().can_undo(&other.cutoff()) && self.first_asked_at() < other.first_asked_at()
    }

    pub(crate) fn is_upheld(&self) -> bool {
        self.notes().is_upheld
    }

    pub(crate) fn upheld(&self) -> Self {
        let notes = Notes { is_upheld: true, concerns: None, ..self.notes() };
        Self::with_notes(self.cutoff(), self.key, false, &notes)
    }

    /// As far as the log can tell.
    pub(crate) fn is_revokers(&self, operators: &Operators) -> bool {
        self.is_upheld()
            || operators
                .by_key(self.key)
                .is_some_and(|it| operators.all[it].role.covers(self.cutoff().role()))
    }

    pub(crate) fn describe(&self, operators: &Operators) -> HeldUp {
        let operator = operators.name(operators.by_key(self.key).unwrap_or(UNKNOWN_OPERATOR)).to_owned();
        HeldUp { id: self.id, operator, what: self.cutoff().words }
    }
}

/// In the order in which they came.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Brake(Vec<Mark>);

impl Brake {
    pub(crate) fn is_on(&self) -> bool {
        !self.0.is_empty()
    }

    pub(crate) fn marks(&self) -> impl Iterator<Item = &Mark> {
        self.0.iter()
    }

    pub(crate) fn get(&self, name: MarkName) -> Option<&Mark> {
        self.marks().find(|it| it.name() == name)
    }

    pub(crate) fn has_room_for(&self, new: &Mark) -> bool {
        let shares_room = |it: &&Mark| it.key == new.key || (it.is_strangers && new.is_strangers);
        new.is_folded() || self.marks().filter(shares_room).count() < MARKS_MAX
    }

    /// What stands for both `new` and the mark of its name that is here: the later, and upheld if either is.
    pub(crate) fn merged_with(&self, new: &Mark) -> Mark {
        let Some(old) = self.get(new.name()) else { return new.clone() };
        let later = if old.asked_at() > new.asked_at() { old } else { new };
        let mut stamps = old.stamps();
        let known = self.stamps_for(new.name());
        stamps.extend(new.stamps().into_iter().filter(|it| !known.contains(it)));
        if !new.is_folded() {
            stamps.drain(..stamps.len().saturating_sub(STAMPS_MAX));
        }
        let request = old.request().filter(|id| new.request() == Some(*id));
        let first_asked_at = old.first_asked_at().min(new.first_asked_at());
        let notes = Notes { request, stamps, first_asked_at, ..later.notes() };
        let later = Mark::with_notes(later.cutoff(), later.key, old.is_strangers && new.is_strangers, &notes);
        if old.is_upheld() || new.is_upheld() { later.upheld() } else { later }
    }

    pub(crate) fn add(&mut self, new: &Mark) {
        if self.get(new.name()).is_none() && self.has_room_for(new) {
            self.0.push(new.clone());
        }
    }

    /// The askings that are here already, of those that a mark of this name can stand for.
    pub(crate) fn stamps_for(&self, name: MarkName) -> BTreeSet<Stamp> {
        let is_covered = |it: &&Mark| it.key == name.1 && [it.id, FOLDED].contains(&name.0);
        self.marks().filter(is_covered).flat_map(Mark::stamps).collect()
    }

    /// Takes a mark whose caller has been answered already, so there is always room. Returns whether it was news.
    pub(crate) fn take_over(&mut self, mark: &Mark) -> bool {
        let known = self.stamps_for(mark.name());
        let is_news = mark.stamps().iter().any(|stamp| !known.contains(stamp));
        if is_news {
            let merged = self.merged_with(mark);
            self.lift(&[mark.name()]);
            self.0.push(merged);
        }
        is_news
    }

    pub(crate) fn retain(&mut self, stays: impl Fn(&Mark) -> bool) {
        self.0.retain(stays);
    }

    pub(crate) fn lift(&mut self, marks: &[MarkName]) {
        let marks = BTreeSet::from_iter(marks);
        self.0.retain(|mark| !marks.contains(&mark.name()));
    }

    pub(crate) fn take_first(&mut self) -> Option<Mark> {
        self.is_on().then(|| self.0.remove(0))
    }
}
