//! What a device needs of its store, and one in memory.

mod memory;

use std::any::Any;
use std::time::Duration;

use bytes::Bytes;

pub use memory::MemoryStore;

pub use crate::records::{FLEETING_TABLES, SCATTERED_TABLES, is_payload, is_piece_of_file};
use crate::{Error, Result};

pub const BUSY_TIME_MAX: Duration = Duration::from_secs(10);

pub const NOT_PARKED_HERE: Error = Error::BadInput("the value belongs to another store");

/// Every key fits without an allocation.
pub type KeyBytes = smallvec::SmallVec<[u8; 48]>;

/// A long value that waits for its transaction.
pub enum Parked {
    InMemory(Vec<u8>),
    /// Only the store that has made it can read it.
    OnDisk(Box<dyn Any + Send>),
}

/// An ordered map with transactions. Several devices may have one store open, one transaction at a time.
pub trait Store: Send {
    /// Starts a transaction, and returns whether someone else may have written since this one's last.
    fn begin(&mut self) -> Result<bool>;

    /// Returns once the transaction would survive a power cut, and is as safe from damage as it will ever be.
    fn commit(&mut self) -> Result<()>;

    fn roll_back(&mut self);

    /// Also works outside a transaction, as `range` does.
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>>;

    /// The first `limit` values whose keys are in `from..to`, in order.
    fn range(&mut self, from: &[u8], to: &[u8], limit: usize) -> Result<Vec<Bytes>>;

    /// The first values in `from..to`: one if there is any, and no more once they have `bytes` together.
    fn range_within(&mut self, from: &[u8], to: &[u8], _bytes: usize) -> Result<Vec<Bytes>> {
        self.range(from, to, 1)
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) -> Result<()>;

    /// Moves a value out of memory, if it can, without a sync. So many can share one later transaction, which is short.
    /// It too needs a transaction, and writes nothing in that.
    fn park(&mut self, value: Vec<u8>) -> Result<Parked> {
        Ok(Parked::InMemory(value))
    }

    fn put_parked(&mut self, key: &[u8], value: &Parked) -> Result<()> {
        let Parked::InMemory(value) = value else { return Err(NOT_PARKED_HERE) };
        self.put(key, value.clone())
    }

    /// Deletes the keys in `from..to`.
    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<()>;

    /// Deletes the first `count` keys in `from..to`, or more. Returns what is left of `count`, which is 0 if any key is.
    fn delete_first(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<usize> {
        self.delete(from, to).map(|()| count)
    }

    /// For between the transactions that convert an earlier release's records, which need room before they free some.
    fn make_room_to_convert(&mut self) {}

    /// How many bytes of values the open transaction can still add, and leave room to delete them again.
    fn room(&mut self) -> Result<u64> {
        Ok(u64::MAX)
    }

    /// Whether it can take so much, over many transactions.
    fn has_room_for(&mut self, bytes: u64) -> Result<bool> {
        Ok(self.room()? >= bytes)
    }

    /// Raises a number that is kept apart from the records, for when a lost page keeps those from being written.
    /// It is a transaction of its own.
    fn raise_mark(&mut self, _number: u64) -> Result<()> {
        Err(Error::DiskFull)
    }

    fn mark(&mut self) -> Result<u64> {
        Ok(0)
    }

    /// How long `begin` waits for another's transaction before it fails as [busy](crate::Error::Busy).
    fn set_patience(&mut self, _patience: Duration) {}

    /// Whether the next `begin` may return true. It waits for no writer.
    fn has_changed(&mut self) -> bool {
        true
    }

    /// Most often differs between a store and a copy of it, such as a restored backup.
    fn identity(&self) -> u64 {
        0
    }

    /// Gives it another [identity](Self::identity), which no backup takes away that is later written over it.
    fn renew_identity(&mut self) {}

    /// What [`keep_spare_keys`](Self::keep_spare_keys) was last given.
    fn spare_keys(&mut self) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// Keeps the device's keys where no damage to the records reaches them, or erases them. It needs no transaction.
    fn keep_spare_keys(&mut self, _keys: Option<&[u8]>) -> Result<()> {
        Ok(())
    }

    /// If the store has lost records that are no [payloads](is_payload), it replaces itself with those that it can read.
    /// Nothing then shows which are gone, so the same write adds a record under `flag`: the byte 1 if some that stay may
    /// be out of date, and otherwise 0. It is a transaction of its own.
    fn drop_lost(&mut self, _flag: &[u8]) -> Result<()> {
        Ok(())
    }

    /// Every record's. Only a store that can [drop lost ones](Self::drop_lost) is asked.
    fn keys(&mut self) -> Result<Vec<KeyBytes>> {
        Err(Error::damaged("its records cannot be listed"))
    }

    /// Whether someone else has removed the store.
    fn is_wiped(&self) -> bool {
        false
    }

    /// Erases what still lingers of deleted values, and gives their space back. Returns false if that has to be tried again.
    fn scrub(&mut self) -> bool {
        true
    }
}
