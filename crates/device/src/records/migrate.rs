//! Brings an earlier release's records up to date, in the transaction that opens the store.

use crate::book::Book;
use crate::{Delivery, Result, State, records};

/// A store without a format record has format 1.
const FORMAT: u8 = 2;

pub(crate) fn migrate(book: &mut Book) -> Result<()> {
    if book.records.find(&records::format())? == Some(FORMAT) {
        return Ok(());
    }
    // Format 1 did not record whether a failure had been told, so each is told now.
    let mut originals = book.records.all(&records::originals())?;
    originals.sort_by_key(|original| original.number);
    let has_failed =
        |delivery: &Delivery| !matches!(delivery.state, State::Queued | State::Accepted | State::Delivered);
    for original in originals {
        for delivery in book.deliveries(original.sent().id)?.into_iter().filter(has_failed) {
            book.keep_outcome(&delivery)?;
            book.emit(crate::Event::Delivery(delivery));
        }
    }
    book.records.put(&records::format(), &FORMAT)
}
