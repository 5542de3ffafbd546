//! The open questions to custodians. A question names only its subject, and is put into words each time that it is asked.
//!
//! Those that follow from a copy's record are stored with it. The others come from a look at a line or an edge, which
//! every process takes again.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::{GrantId, Time};

use crate::Result;
use crate::records::{self, Key, Subject, Topic};
use crate::transaction::Transaction;

#[derive(Default)]
pub(crate) struct Questions {
    open: BTreeMap<Subject, Open>,
    memos: BTreeMap<Subject, Memo>,
    /// Those that the asker has yet to see.
    news: BTreeSet<Subject>,
    /// Those that cannot be put into words before something else has happened.
    postponed: BTreeSet<Subject>,
    /// In this transaction.
    closed: Vec<Subject>,
    /// How many links have been left since the last answer, for want of one.
    pub(super) silent_links: u32,
}

#[derive(Default)]
struct Open {
    is_stored: bool,
    /// When a link last had no answer.
    silent_at: Option<Time>,
}

/// What is asked about a waiting copy. The answer is kept until that copy is decided.
#[derive(Clone, Copy)]
pub(super) struct Memo {
    pub grant: GrantId,
    pub takes_back: bool,
    answer: Option<bool>,
    shows_other_copy: Option<bool>,
}

fn key(Subject { topic, number, copy }: Subject) -> Key<(Subject, Option<Time>)> {
    records::questions().number(number).number(copy.index).id(&[topic as u8])
}

impl Questions {
    /// The others stay open, or a process that writes more often than answers come would void them all.
    pub(crate) fn reload(&mut self, stored: Vec<(Subject, Option<Time>)>) {
        let stored = BTreeMap::from_iter(stored);
        self.open.retain(|subject, it| !it.is_stored || stored.contains_key(subject));
        for (subject, silent_at) in stored {
            self.raise(subject);
            self.open.insert(subject, Open { is_stored: true, silent_at });
        }
        self.wake();
    }

    /// One that opens again for nothing is dropped when it is next put into words.
    pub(crate) fn end_transaction(&mut self, has_committed: bool) {
        let closed = std::mem::take(&mut self.closed);
        if !has_committed {
            closed.into_iter().for_each(|subject| self.raise(subject));
            // It may have made them for a grant that was never saved. They are made again.
            self.memos.retain(|_, memo| memo.answer.is_some());
        }
    }

    pub(crate) fn raise(&mut self, subject: Subject) {
        if !self.is_open(subject) {
            self.open.insert(subject, Open::default());
            self.news.insert(subject);
        }
    }

    pub(crate) fn close(&mut self, subject: Subject) {
        self.closed.extend(self.open.remove(&subject).map(|_| subject));
        self.memos.remove(&subject);
        self.news.remove(&subject);
        self.postponed.remove(&subject);
    }

    pub(crate) fn store(&mut self, tx: &mut Transaction, subject: Subject) -> Result<()> {
        self.raise(subject);
        self.open.insert(subject, Open { is_stored: true, silent_at: None });
        tx.records.put(&key(subject), &(subject, None))
    }

    pub(crate) fn erase(&mut self, tx: &mut Transaction, subject: Subject) -> Result<()> {
        self.close(subject);
        tx.records.delete(&key(subject))
    }

    /// Raises the question, unless its answer for this grant is known.
    pub(crate) fn answer_for(&mut self, subject: Subject, grant: GrantId, takes_back: bool) -> Option<bool> {
        if self.memos.get(&subject).is_none_or(|memo| memo.grant != grant) {
            self.close(subject);
            self.raise(subject);
            self.memos.insert(subject, Memo { grant, takes_back, answer: None, shows_other_copy: None });
        }
        self.memos[&subject].answer
    }

    pub(super) fn memo(&self, subject: Subject) -> Option<Memo> {
        self.memos.get(&subject).copied().filter(|memo| memo.answer.is_none())
    }

    pub(super) fn note_answer(&mut self, subject: Subject, answer: bool) {
        let memo = self.memo(subject);
        self.close(subject);
        self.memos.extend(memo.map(|memo| (subject, Memo { answer: Some(answer), ..memo })));
    }

    pub(super) fn note_other_copy(&mut self, subject: Subject, is_shown: bool) {
        self.memos.entry(subject).and_modify(|memo| memo.shows_other_copy = Some(is_shown));
    }

    /// Whether the custodians know of positions on the edge that this store has not given, if they have said.
    pub(crate) fn shows_other_copy(&self, subject: Subject) -> Option<bool> {
        self.memos.get(&subject)?.shows_other_copy
    }

    pub(super) fn note_silence(&mut self, tx: &mut Transaction, subject: Subject) -> Result<()> {
        let Some(open) = self.open.get_mut(&subject) else { return Ok(()) };
        open.silent_at = Some(tx.clock.counted(tx.now));
        if open.is_stored { tx.records.put(&key(subject), &(subject, open.silent_at)) } else { Ok(()) }
    }

    pub(super) fn silent_at(&self, subject: Subject) -> Option<Time> {
        self.open.get(&subject)?.silent_at
    }

    pub(super) fn postpone(&mut self, subject: Subject) {
        self.postponed.insert(subject);
    }

    /// For whatever a postponed question can wait for.
    pub(crate) fn wake(&mut self) {
        self.news.append(&mut self.postponed);
    }

    /// A new link takes `all`.
    pub(super) fn take_news(&mut self, all: bool) -> BTreeSet<Subject> {
        if all {
            (self.news, self.postponed) = (self.open.keys().copied().collect(), BTreeSet::new());
        }
        std::mem::take(&mut self.news)
    }

    pub(super) fn has_news(&self) -> bool {
        self.news.iter().any(|subject| self.is_open(*subject))
    }

    pub(crate) fn is_open(&self, subject: Subject) -> bool {
        self.open.contains_key(&subject)
    }

    pub(crate) fn of(&self, topic: Topic) -> impl Iterator<Item = Subject> {
        let first = Subject { topic, number: 0, copy: Default::default() };
        self.open.range(first..).map(|(subject, _)| *subject).take_while(move |it| it.topic == topic)
    }

    pub(crate) fn has(&self, topic: Topic) -> bool {
        self.of(topic).next().is_some()
    }
}
