//! Keeps the ends of files until the application has dealt with them, so that each process shows each once.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Result;
use crate::records::Key;
use crate::transaction::Transaction;

type Table<T> = fn() -> Key<(u64, T)>;

/// Up to this number, this process has none to show.
#[derive(Default)]
pub(crate) struct Ends(u64);

impl Ends {
    /// Returns its number.
    pub(crate) fn keep<T: Serialize>(tx: &mut Transaction, table: Table<T>, subject: T) -> Result<u64> {
        tx.counters.file_ends += 1;
        let number = tx.counters.file_ends;
        tx.records.put(&table().number(number), &(number, subject)).map(|()| number)
    }

    pub(crate) fn next<T: DeserializeOwned>(
        &mut self,
        tx: &mut Transaction,
        table: Table<T>,
    ) -> Result<Option<T>> {
        Ok(self.peek(tx, table)?.inspect(|_| self.0 += 1))
    }

    pub(crate) fn peek<T: DeserializeOwned>(
        &mut self,
        tx: &mut Transaction,
        table: Table<T>,
    ) -> Result<Option<T>> {
        let last = tx.counters.file_ends;
        if self.0 >= last {
            return Ok(None);
        }
        let (number, subject) =
            tx.records.between(&table().number(self.0 + 1), &table().number(last), 1)?.pop().unzip();
        self.0 = number.map_or(last, |number| number - 1);
        Ok(subject)
    }
}
