//! What keeps deliveries closed after the leader has had to turn a revocation or a suspension away.
//!
//! An old log can tell neither whether the caller's key is valid nor whose the names are, and deliveries would start by
//! themselves once it can. So the request leaves a mark, and no lease is given while there is one. Nothing is ever
//! carried out from a mark, so a wrong one costs only time.

use std::collections::BTreeSet;

use bytes::Bytes;
use postern_admin::{Action, Request, Restrict, Role, Target};
use postern_names::name_key;
use postern_wire::{Hash, PublicKey, RequestId};
use serde::{Deserialize, Serialize};

use super::operators::Operators;
use super::utc_date;

/// For each operator, so that a stolen key crowds nobody out. All strangers together get as many.
const MARKS_MAX: usize = 1_024;
const WORDS_CHARS_MAX: usize = 200;

/// The bits of how far a request goes. It is not a suspension; it allows for wrong clocks; it includes open invites.
const FOR_GOOD: u8 = 1;
const BY_ANY_CLOCK: u8 = 2;
const OPEN_INVITES: u8 = 4;

/// What a request cuts off.
#[derive(Clone)]
pub(crate) struct Cutoff {
    /// The same for a repeat, though that has another request id.
    /// Its first byte says how far it goes, the next four from which second on, and the rest whom it names.
    pub id: RequestId,
    pub words: String,
}

impl Cutoff {
    /// Its `--since` must be in UTC.
    pub(crate) fn of(request: &Request) -> Option<Self> {
        let (reach, subjects, since) = match request {
            _ if !request.cuts_off() => return None,
            Request::Restrict(Restrict { action, selection, .. }) => {
                let targets = selection.targets.iter().map(|target| match target {
                    Target::Device { name, .. } => format!("device {name}"),
                    Target::Edge { from, to, .. } => format!("edge {from}:{to}"),
                    Target::Mission { name, .. } => format!("mission {name}"),
                });
                let issued = selection.issued_by.iter().map(|name| format!("what {name} issued"));
                let is_whole = selection.since.is_none();
                let reach = FOR_GOOD * u8::from(*action == Action::Revoke)
                    + BY_ANY_CLOCK * u8::from(is_whole || !selection.clocks_were_right)
                    + OPEN_INVITES * u8::from(is_whole || selection.open_invites);
                (reach, Vec::from_iter(issued.chain(targets)), selection.since)
            }
            Request::RevokeOperator { name, .. } => (FOR_GOOD, vec![format!("operator {name}")], None),
            _ => return None,
        };
        let keys = BTreeSet::from_iter(subjects.iter().map(|it| Hash::of(&[name_key(it).as_bytes()]).0));
        let mut id = RequestId(Hash::of(&[&Vec::from_iter(keys.into_iter().flatten())]).first_half());
        let second = since.map_or(0, |since| u32::try_from(since.0 / 1_000).unwrap_or(u32::MAX));
        id.0[0] = reach;
        id.0[1..5].copy_from_slice(&second.to_be_bytes());
        let verb = if reach & FOR_GOOD == 0 { "suspend" } else { "revoke" };
        let mut words = format!("{verb} {}", subjects.join(", "));
        if let Some((end, _)) = words.char_indices().nth(WORDS_CHARS_MAX) {
            words.replace_range(end.., "…");
        }
        if let Some(since) = since {
            let invites = if reach & OPEN_INVITES == 0 { "" } else { ", with open invites" };
            words += &format!(" since {}{invites}", utc_date(since));
        }
        Some(Self { id, words })
    }

    /// Whether it names the same, and goes at least as far.
    pub(crate) fn repeats(&self, earlier: &Self) -> bool {
        let (own, earlier) = (self.id.0, earlier.id.0);
        own[0] & earlier[0] == earlier[0] && own[1..5] <= earlier[1..5] && own[5..] == earlier[5..]
    }
}

/// Release 0.4.0 stored whole requests in this layout, to carry them out later. Those count as marks.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// The cutoff's, or that of a whole request.
    pub id: RequestId,
    pub key: PublicKey,
    /// The log did not know the key, though it may only have lost it.
    is_strangers: bool,
    words: Option<String>,
    whole_request: Bytes,
}

impl Mark {
    pub(crate) fn new(Cutoff { id, words }: Cutoff, key: PublicKey, operators: &Operators) -> Self {
        let is_strangers = operators.by_key(key).is_none();
        Self { id, key, is_strangers, words: Some(words), whole_request: Bytes::new() }
    }

    pub(crate) fn cutoff(&self) -> Cutoff {
        let of_whole = Request::decode(&self.whole_request).ok().and_then(|request| Cutoff::of(&request));
        of_whole.unwrap_or_else(|| Cutoff { id: self.id, words: self.words.clone().unwrap_or_default() })
    }

    /// Only a whole log can tell. The key need not be valid any more: it may have been when it asked.
    pub(crate) fn is_revokers(&self, operators: &Operators) -> bool {
        operators.by_key(self.key).is_some_and(|it| operators.all[it].role.covers(Role::Revoker))
    }
}

/// In the order in which they came.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Brake(Vec<Mark>);

impl Brake {
    pub(crate) fn is_on(&self) -> bool {
        !self.0.is_empty()
    }

    pub(crate) fn marks(&self) -> impl Iterator<Item = &Mark> {
        self.0.iter()
    }

    /// As [`super::Change::LiftBrake`] names them.
    pub(crate) fn select(&self, is_meant: impl Fn(&Mark) -> bool) -> Vec<(RequestId, PublicKey)> {
        self.marks().filter(|mark| is_meant(mark)).map(|mark| (mark.id, mark.key)).collect()
    }

    pub(crate) fn has(&self, mark: &Mark) -> bool {
        self.marks().any(|it| (it.id, it.key) == (mark.id, mark.key))
    }

    pub(crate) fn has_room_for(&self, new: &Mark) -> bool {
        self.marks().filter(|it| it.key == new.key || (it.is_strangers && new.is_strangers)).count()
            < MARKS_MAX
    }

    pub(super) fn add(&mut self, new: &Mark) {
        if !self.has(new) && self.has_room_for(new) {
            self.0.push(new.clone());
        }
    }

    pub(super) fn lift(&mut self, marks: &[(RequestId, PublicKey)]) {
        let marks = BTreeSet::from_iter(marks);
        self.0.retain(|mark| !marks.contains(&(mark.id, mark.key)));
    }

    pub(super) fn take_first(&mut self) -> Option<Mark> {
        self.is_on().then(|| self.0.remove(0))
    }
}
