//! Makes a restored device of one whose store has lost records.
//!
//! A missing record says something too, so what is left of the directory and the edges cannot be believed. The device
//! starts over as from a backup that was made as it joined, which relays and senders know how to deal with. It takes along
//! what nobody could give it again: its [keys], its [inbox] and its [outbox]. A notice tells the application.
//!
//! The store first [drops what it has lost](crate::Store::drop_lost), and leaves a flag. No process works on a store
//! with that flag, and whichever meets it does the rest in one transaction.

mod inbox;
pub(crate) mod keys;
mod outbox;
mod sent_files;

use crate::records::{self, Counters, FORMAT, KnownNetwork, OrphanSearch, Records, Remains};
use crate::transaction::Transaction;
use crate::{Error, Result};
use keys::Spare;

/// Earlier formats are converted first, which needs all their records.
const FORMAT_MIN: u8 = 5;

/// Fails as damaged while a rescue is due. Otherwise it returns how many there have been.
pub(crate) fn check(records: &mut Records) -> Result<u64> {
    if is_due(records)? {
        return Err(Error::damaged("it has lost records"));
    }
    Ok(records.find(&records::rescues())?.unwrap_or(0))
}

/// A file that was cut to nothing opens as an empty store, beside its spare keys.
fn is_due(records: &mut Records) -> Result<bool> {
    Ok(records.find(&records::has_lost_records())?.is_some()
        || records.find(&records::identity())?.is_none() && records.0.spare_keys()?.is_some())
}

/// For after a call has met damage. It does nothing if only payloads are lost, or if the device's keys are.
/// Returns whether the device has started over.
pub(crate) fn run(tx: &mut Transaction) -> Result<bool> {
    let spare = Spare::read(&mut tx.records)?;
    let is_possible = match tx.records.find_readable(&records::format())? {
        Some(format) if !(FORMAT_MIN..=FORMAT).contains(&format) => false,
        format => {
            spare.is_some() || format.is_some() && tx.records.find_readable(&records::identity())?.is_some()
        }
    };
    if !is_possible {
        return Ok(false);
    }
    tx.records.0.drop_lost(records::has_lost_records().bytes())?;
    let events = tx.events.count();
    let attempt = || {
        tx.records.0.begin()?;
        tx.records.forget_numbers();
        let is_due = is_due(&mut tx.records)?;
        if is_due {
            start_over(tx, spare)?;
        }
        tx.records.0.commit().map(|()| is_due)
    };
    let outcome = attempt().inspect_err(|_| tx.records.0.roll_back());
    tx.records.forget_numbers();
    // The outcomes come from the store.
    tx.events.keep_earliest(events);
    outcome
}

fn start_over(tx: &mut Transaction, spare: Option<Spare>) -> Result<()> {
    tracing::warn!("the device's store has lost records, so the device goes on as a restored one");
    let records = &mut tx.records;
    let mut remains = Remains::of(records)?;
    let may_be_old = records.find(&records::has_lost_records())?.unwrap_or(true);
    let counted = records.find_readable(&records::counters())?.filter(|_| !may_be_old);
    let spare = Spare::of_remains(records, spare)?;
    let known = records.find_readable(&records::known())?.filter(|it| it.card.is_some());
    for table in
        [records::retirement().bytes(), records::mission_names().bytes(), records::handles_files().bytes()]
    {
        remains.keep(records, &records::Key::<()>::of(table))?;
    }
    // The edges are forgotten, so custodians must remind the device of every receipt. Only then does it believe a slip.
    let mut counters = Counters { queued: 0, unconfirmed: 0, receipts: 0, ..counted.unwrap_or_default() };
    let inbox = inbox::choose(records, &mut remains, &spare.consumers)?;
    let outbox = outbox::choose(records, &mut remains)?;
    remains.erase_the_rest(records)?;

    let Spare { identity, known: spare_known, settings, rescues, .. } = spare;
    records.put(&records::format(), &FORMAT)?;
    records.put(&records::identity(), &identity)?;
    records.put(&records::known(), &KnownNetwork { directory: 0, ..known.unwrap_or(spare_known) })?;
    records.put(&records::settings(), &settings)?;
    records.put(&records::rescues(), &(rescues + 1))?;
    // Both as for a backup that the device knows for one.
    let identity = !records.0.identity();
    records.put(&records::orphan_search(), &OrphanSearch { identity, ..OrphanSearch::default() })?;
    records.put(&records::slip_search(), &bytes::Bytes::new())?;
    inbox.write(records, &mut counters, counted.is_none().then_some(rescues + 1))?;
    outbox.write(tx, &mut counters)?;
    tx.needs_scrub = true;
    tx.records.put(&records::counters(), &counters)
}
