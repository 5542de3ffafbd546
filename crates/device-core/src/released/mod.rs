//! Brings an earlier release's records up to date, in the transaction that opens the store.

mod outbox;

use postern_wire::BundleId;

use crate::outbox::deliveries;
use crate::parts::Parts;
use crate::records::FORMAT;
use crate::{Error, Event, Result, State, records};

pub(crate) fn migrate(parts: &mut Parts) -> Result<()> {
    let format = parts.tx.records.find(&records::format())?.unwrap_or(1);
    if format == FORMAT {
        return Ok(());
    } else if format > FORMAT {
        return Err(Error::Damaged("a later release has written the store".into()));
    }
    let bundles = outbox::gather(&mut parts.sender())?;
    if format < 2 {
        leave_format_1(parts, bundles)?;
    }
    let Parts { tx, directory, inbox, .. } = parts;
    // Earlier formats kept less of each card and grant. What later ones add to a record reads as absent in theirs.
    directory.start_over();
    if format < 3 {
        crate::directory::index_named_missions(tx)?;
    }
    if format < 4 {
        inbox.estimate_queueing(tx);
    }
    parts.outbox.look_again();
    tx.records.put(&records::format(), &FORMAT)
}

/// It did not record whether a failure had been told, so each is told now.
fn leave_format_1(Parts { tx, outbox, .. }: &mut Parts, bundles: Vec<BundleId>) -> Result<()> {
    for bundle in bundles {
        for delivery in deliveries(tx, bundle)? {
            if !matches!(delivery.state, State::Queued | State::Accepted | State::Delivered) {
                outbox.outcomes.keep(tx, &delivery)?;
                tx.emit(Event::Delivery(delivery));
            }
        }
    }
    tx.records.put(&records::from_first_release(), &())
}
