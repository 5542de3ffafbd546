//! Keeps the book in step with the store. Nothing is in the book before it is on the disk.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use postern_wire::Time;

use crate::book::Book;
use crate::fact::{Erasure, Fact, Number};
use crate::signal::Signal;
use crate::store::{Record, Store};
use crate::{Key, lock};

pub(crate) const PIECE_BYTES: usize = 1 << 20;
/// Lets a waiting report have the store.
const ERASURE_PAUSE: Duration = Duration::from_millis(5);

pub(crate) struct History {
    key: Key,
    /// Writers take turns by this lock.
    store: Mutex<Store>,
    book: RwLock<Book>,
    news: Arc<Signal>,
    /// How many facts could not be read at the start.
    pub damaged: u64,
}

/// The one turn to write. What its holder has read in the book still holds when it adds to it.
pub(crate) struct Writer<'a> {
    history: &'a History,
    store: MutexGuard<'a, Store>,
}

impl History {
    pub(crate) fn open(dir: &Path, key: Key, news: Arc<Signal>) -> Result<Self> {
        let (store, mut book, mut damaged) = (Store::open(dir, &key)?, Book::default(), 0);
        let mut erasure = None;
        store.scan(0, false, |record| {
            match record.fact(&key) {
                // Each erasure covers the earlier ones, and takes a pass over the whole book.
                Some(Fact::Erased(latest)) => erasure = Some(latest),
                Some(fact) => book.apply(record.number, record.at, fact),
                None => damaged += 1,
            }
            true
        })?;
        erasure.into_iter().for_each(|erasure| book.erase(erasure));
        Ok(Self { key, store: store.into(), book: book.into(), news, damaged })
    }

    /// Do not hold it while you wait for the [`writer`](Self::writer), or while you add.
    pub(crate) fn book(&self) -> RwLockReadGuard<'_, Book> {
        self.book.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// For what the gateway can tell again at any time, and is not stored.
    pub(crate) fn annotate<T>(&self, change: impl FnOnce(&mut Book) -> T) -> T {
        let result = change(&mut self.book_mut());
        self.news.raise();
        result
    }

    pub(crate) fn writer(&self) -> Writer<'_> {
        Writer { history: self, store: lock(&self.store) }
    }

    pub(crate) fn store(&self) -> MutexGuard<'_, Store> {
        lock(&self.store)
    }

    pub(crate) fn add_piece(&self, at: Time, bytes: Vec<u8>) -> Result<Number> {
        let mut store = self.store();
        let number = store.head() + 1;
        store.append(&[Record::seal(&self.key, number, at, true, bytes)?])?;
        Ok(number)
    }

    pub(crate) fn piece(&self, number: Number) -> Result<Vec<u8>> {
        let record = self.store().record(number)?.context("a piece of the file is erased")?;
        record.open(&self.key).context("a piece of the file is damaged")
    }

    /// Also finishes an erasure that was cut short.
    pub(crate) fn erase_older(&self, keep: Duration, now: Time) -> Result<()> {
        let before = Time(now.0.saturating_sub(keep.as_millis() as u64));
        let mut writer = self.writer();
        let (earlier, unfinished) = {
            let book = self.book();
            (book.erasure.clone(), book.unfinished(now).into_iter())
        };
        let through = writer.store.last_before(earlier.through, before, now)?.unwrap_or(earlier.through);
        let erasure = Erasure { through, spared: unfinished.filter(|number| *number <= through).collect() };
        if (through, &erasure.spared) != (earlier.through, &earlier.spared) {
            writer.add(now, vec![Fact::Erased(erasure.clone())])?;
        }
        drop(writer);
        while self.store().erase_some(&erasure)? {
            std::thread::sleep(ERASURE_PAUSE);
        }
        Ok(())
    }

    fn book_mut(&self) -> RwLockWriteGuard<'_, Book> {
        self.book.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Writer<'_> {
    /// Stores all or none, and leaves out events that it has already. Returns the history's last number.
    pub(crate) fn add(&mut self, at: Time, mut facts: Vec<Fact>) -> Result<Number> {
        let History { key, news, .. } = self.history;
        self.history.book().drop_repeats(&mut facts);
        let first = self.store.head() + 1;
        let seal = |(number, fact)| Record::seal(key, number, at, false, serde_json::to_vec(fact)?);
        let records = (first..).zip(&facts).map(seal).collect::<Result<Vec<_>>>()?;
        self.store.append(&records).context("the desk cannot write to its disk")?;
        if !facts.is_empty() {
            let mut book = self.history.book_mut();
            (first..).zip(facts).for_each(|(number, fact)| book.apply(number, at, fact));
            drop(book);
            news.raise();
        }
        Ok(self.store.head())
    }
}
