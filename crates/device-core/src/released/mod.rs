//! Brings an earlier release's records up to date, before the store is used.

mod outbox;
pub(crate) mod set_aside;

use outbox::Gathering;

use crate::outbox::deliveries;
use crate::parts::Parts;
use crate::records::FORMAT;
use crate::{Error, Result, State, records};

const STEP_COPIES_MAX: usize = 4_096;

/// In steps that the disk has room for. A kill loses only the last, and any process can take the next.
pub(crate) fn migrate(parts: &mut Parts) -> Result<()> {
    let (mut gathering, mut copies) = (Gathering::default(), STEP_COPIES_MAX);
    loop {
        if parts.tx.records.find(&records::format()).is_ok_and(|format| format < Some(5)) {
            parts.tx.records.0.make_room_to_convert();
        }
        match parts.transact(parts.tx.now, |parts| step(parts, &mut gathering, copies)) {
            Ok(true) => return Ok(()),
            Ok(false) => copies = STEP_COPIES_MAX.min(copies + copies.div_ceil(16)),
            Err(Error::DiskFull) if copies > 1 => copies /= 2,
            Err(error) => return Err(error),
        }
    }
}

/// Returns whether all is done.
fn step(parts: &mut Parts, gathering: &mut Gathering, copies: usize) -> Result<bool> {
    let format = parts.tx.records.find(&records::format())?.unwrap_or(1);
    if format == FORMAT {
        return Ok(true);
    } else if format > FORMAT {
        return Err(Error::Damaged("a later release has written the store".into()));
    }
    // What later formats add to a record of format 5 reads as absent in that.
    if format < 5 {
        if !gathering.go_on(&mut parts.sender(), copies)? {
            return Ok(false);
        }
        reach_format_5(parts, format)?;
    }
    parts.inbox.files.owe_earlier_slips(&mut parts.tx)?;
    parts.tx.records.put(&records::format(), &FORMAT).map(|()| true)
}

/// For once the sent bundles are gathered.
fn reach_format_5(parts: &mut Parts, format: u8) -> Result<()> {
    if format < 2 {
        leave_format_1(parts)?;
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
    Ok(())
}

/// It did not record whether a failure had been told, so each is told now.
fn leave_format_1(Parts { tx, outbox, .. }: &mut Parts) -> Result<()> {
    let mut bundles = tx.records.all(&records::sent_bundles())?;
    bundles.sort_by_key(|it| it.number);
    for bundle in bundles {
        for delivery in deliveries(tx, bundle.id())? {
            if !matches!(delivery.state, State::Queued | State::Accepted | State::Delivered) {
                outbox.outcomes.tell(tx, delivery)?;
            }
        }
    }
    tx.records.put(&records::from_first_release(), &())
}
