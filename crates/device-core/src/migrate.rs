//! Brings an earlier release's records up to date, in the transaction that opens the store.

use crate::directory::Directory;
use crate::inbox::Inbox;
use crate::outbox::{Outbox, Outcomes, deliveries, waiting_key};
use crate::records::FORMAT;
use crate::transaction::Transaction;
use crate::{Delivery, Error, Result, State, records};

pub(crate) fn migrate(
    tx: &mut Transaction,
    directory: &mut Directory,
    outbox: &mut Outbox,
    inbox: &mut Inbox,
) -> Result<()> {
    let format = tx.records.find(&records::format())?.unwrap_or(1);
    if format == FORMAT {
        return Ok(());
    } else if format > FORMAT {
        return Err(Error::Damaged("a later release has written the store".into()));
    }
    if format < 2 {
        leave_format_1(tx, &mut outbox.outcomes)?;
    }
    if format < 3 {
        // Earlier formats kept less of each grant. What format 3 adds to other records reads as absent in theirs.
        directory.start_over();
        crate::directory::index_named_missions(tx)?;
    }
    if format < 4 {
        leave_format_3(tx, inbox)?;
    }
    outbox.leave_attempts(tx, directory)?;
    tx.records.put(&records::format(), &FORMAT)
}

fn leave_format_3(tx: &mut Transaction, inbox: &mut Inbox) -> Result<()> {
    inbox.estimate_queueing(tx);
    // It left out the copies that no relay had accepted. Without it, the next link looks at all.
    tx.records.delete(&records::first_expiry())
}

fn leave_format_1(tx: &mut Transaction, outcomes: &mut Outcomes) -> Result<()> {
    tx.records.put(&records::from_first_release(), &())?;
    // It kept a waiting list for each spelling of a name.
    let waiting = tx.records.all(&records::waiting())?;
    tx.records.delete(&records::waiting())?;
    for waiting in waiting {
        let number = tx.records.get(&records::sent_bundles().id(&waiting.copy.bundle.0))?.number;
        tx.records.put(&waiting_key(tx, number, &waiting), &waiting)?;
    }
    // Format 1 did not record whether a failure had been told, so each is told now.
    let mut sent_bundles = tx.records.all(&records::sent_bundles())?;
    sent_bundles.sort_by_key(|bundle| bundle.number);
    let has_failed =
        |delivery: &Delivery| !matches!(delivery.state, State::Queued | State::Accepted | State::Delivered);
    for bundle in sent_bundles {
        for delivery in deliveries(tx, bundle.summary().id)?.into_iter().filter(has_failed) {
            outcomes.keep(tx, &delivery)?;
            tx.emit(crate::Event::Delivery(delivery));
        }
    }
    Ok(())
}
