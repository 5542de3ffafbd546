//! Follows what she has sent or stopped, so that no failure passes without a call.

use std::collections::BTreeSet;

use postern_device_core::{Cancelled, Delivery, Device, FileDelivery, FileState, Result, State};
use postern_wire::{BundleId, Time};

use crate::history::{Entry, History, LateStop, Mark, Place, Recipient};
use crate::sending::{drop_set_aside, note_recipients, too_old};
use crate::view::is_missed;

/// Whether the copy has ended, and is not known to have arrived.
fn is_miss(state: State) -> bool {
    !state.is_in_custody() && !matches!(state, State::Queued | State::Delivered)
}

/// For one bundle's events.
pub(crate) fn follow_deliveries(
    device: &mut Device,
    history: &mut History,
    (id, events): (BundleId, &[Delivery]),
    time: Time,
) -> Result<()> {
    let miss = events.iter().find(|it| is_miss(it.state) && it.state != State::Cancelled);
    let is_hidden = history.is_hidden(id)?;
    let copies = if miss.is_some() || is_hidden { device.deliveries(id)? } else { Vec::new() };
    let is_set_aside = miss.is_some() && too_old(device)?.contains(&id);
    // Only her latest position is worth a call, or sending again.
    let is_outdated = miss.is_some() && history.is_outdated_check_in(id)?;
    let miss = miss.filter(|it| !is_outdated && it.state != State::Superseded);
    let mark = miss.and_then(|_| mark_for(events, if copies.is_empty() { events } else { &copies }));
    if is_hidden && (is_set_aside || mark.is_some()) {
        // She was told that it would still go.
        history.transact(|history| history.show_hidden(id))?;
        note_recipients(device, history, id)?;
    } else if is_hidden && copies.iter().all(|it| it.state != State::Queued) {
        history.transact(|history| history.drop_hidden(id))?;
    }
    history.transact(|history| events.iter().try_for_each(|it| history.note_delivery(it)))?;
    if events.iter().any(|it| it.state == State::Delivered) {
        follow_arrival(history, id)?;
    }
    match history.place_of(id)?.zip(history.entry_of(id)?) {
        None if is_set_aside => {
            drop_set_aside(device, id)?;
            miss.map_or(Ok(()), |it| history.transact(|history| history.add_notice_of_unsent(&it.to, time)))
        }
        _ if is_outdated => drop_set_aside(device, id),
        // That has a call of its own.
        _ if is_set_aside => Ok(()),
        None | Some((_, Entry { is_sent_again: true, .. })) => Ok(()),
        Some((place, Entry { from: Some(asker), .. })) => {
            history.transact(|history| history.set_older_ask(place, mark.and(Some(asker))))
        }
        Some((place, _)) => update_mark(device, history, (id, place), mark),
    }
}

/// For after [`follow_deliveries`]. The device keeps an unsent bundle only while that calls her, or may come to.
pub(crate) fn drop_unless_calling(device: &mut Device, history: &mut History, id: BundleId) -> Result<()> {
    if device.unsent_of(id)?.is_empty()
        || too_old(device)?.contains(&id)
        || device.deliveries(id)?.iter().any(|it| it.state == State::Queued)
    {
        return Ok(());
    }
    let mark = history.place_of(id)?.map(|place| history.mark(place)).transpose()?.flatten();
    if mark.is_some_and(|it| it != Mark::Stopped) { Ok(()) } else { drop_set_aside(device, id) }
}

/// A file can fail after its message has arrived.
pub(crate) fn follow_file_end(device: &mut Device, history: &mut History, end: &FileDelivery) -> Result<()> {
    history.transact(|history| history.note_file_end(end))?;
    if end.state == FileState::Delivered {
        follow_arrival(history, end.bundle)?;
    }
    let Some(place) = history.place_of(end.bundle)? else { return Ok(()) };
    let is_failure = is_file_failure(end.state.code());
    let mark = if is_failure { mark_for_files(&history.copies(place.0, end.bundle)?) } else { None };
    update_mark(device, history, (end.bundle, place), mark)
}

/// If a stop's call only ended, she would take that for its success.
fn follow_arrival(history: &mut History, id: BundleId) -> Result<()> {
    match history.place_of(id)? {
        Some(place) if history.mark(place)? == Some(Mark::Stopped) => {
            history.transact(|history| history.set_late_stop(place, LateStop::Calling))
        }
        _ => Ok(()),
    }
}

/// For the bundles with these ids, or all. A receipt does not say that anyone has read a message, and the new phone
/// lacks it. Only an urgent one calls her, or a week's chat would.
pub(crate) fn follow_old_phones(
    device: &mut Device,
    history: &mut History,
    ids: Option<&BTreeSet<BundleId>>,
) -> Result<()> {
    for (id, to) in device.left_on_old_phones(ids)? {
        let Some((place, entry)) = history.place_of(id)?.zip(history.entry_of(id)?) else { continue };
        let is_news = history.copy(id, &to)?.is_some_and(|it| !it.is_on_old_phone && !it.acknowledged);
        if is_news && entry.from.is_none() && history.mark(place)? != Some(Mark::Stopped) {
            history.transact(|history| history.note_on_old_phone(id, &to))?;
            update_mark(device, history, (id, place), entry.urgent.then_some(Mark::Unsure))?;
        }
    }
    Ok(())
}

/// Only news begins a call, so that one that she has left stays away. It lasts while any copy gives cause.
fn update_mark(
    device: &mut Device,
    history: &mut History,
    (id, place): (BundleId, Place),
    news: Option<Mark>,
) -> Result<()> {
    let former = history.mark(place)?;
    let mark = match former {
        Some(Mark::Stopped) => former,
        None => news,
        Some(_) => match device.deliveries(id)? {
            // The device has forgotten it.
            copies if copies.is_empty() => news.or(former),
            copies => {
                let recipients = history.copies(place.0, id)?;
                let mut owed = copies.clone();
                for done in recipients.iter().filter(|it| it.is_sent_again) {
                    owed.retain(|it| it.to != done.to);
                }
                let is_owed_anew = |it: &Recipient| it.is_on_old_phone && is_missed(it) && !it.is_sent_again;
                (mark_for(&owed, &copies).or_else(|| mark_for_files(&recipients)))
                    .or(recipients.iter().any(is_owed_anew).then_some(Mark::Unsure))
            }
        },
    };
    if mark == former { Ok(()) } else { history.transact(|history| history.set_mark(place, mark)) }
}

/// One that is unsent has failed with its message, which says why.
fn is_file_failure(code: &str) -> bool {
    use FileState::{Cancelled, Declined, Delivered, Unsent};
    [Delivered, Declined, Cancelled, Unsent].iter().all(|state| state.code() != code)
}

/// If nobody has all of its files.
fn mark_for_files(recipients: &[Recipient]) -> Option<Mark> {
    let has = |copy: &Recipient, test: fn(&str) -> bool| copy.file_ends.iter().flatten().any(|it| test(it));
    let is_unsure = recipients.iter().any(|it| has(it, |code| code == FileState::Unknown.code()));
    let mark = if is_unsure { Mark::Unsure } else { Mark::Undelivered };
    recipients.iter().all(|it| is_missed(it) || has(it, is_file_failure)).then_some(mark)
}

/// In a large mission somebody misses every message. So that calls her only if nobody has it, or if sending it again helps.
fn mark_for(events: &[Delivery], copies: &[Delivery]) -> Option<Mark> {
    let has = |some: &[Delivery], state| some.iter().any(|it| it.state == state);
    if has(events, State::InDoubt) {
        Some(Mark::Unsent)
    } else if has(events, State::RecipientReplaced) {
        Some(Mark::Undelivered)
    } else {
        let mark = if has(copies, State::Unknown) { Mark::Unsure } else { Mark::Undelivered };
        copies.iter().all(|it| is_miss(it.state)).then_some(mark)
    }
}

/// Relays refuse a suspended phone's stop, and the device does not ask again by itself.
pub(crate) fn repeat_barred_stops(device: &mut Device, history: &mut History) -> Result<()> {
    for (place, _) in history.marks()?.into_iter().filter(|(_, mark)| *mark == Mark::Stopped) {
        let Some(Entry { id: Some(id), late_stop, .. }) = history.entry_at(place)? else { continue };
        if device.deliveries(id)?.is_empty() {
            if late_stop != Some(LateStop::Calling) {
                history.transact(|history| history.set_mark(place, None))?;
            }
            continue;
        }
        // Where it is too late for the message, its files may still wait.
        let may_be_barred =
            |answer| matches!(answer, Cancelled::Barred | Cancelled::Unknown | Cancelled::TooLate);
        let answers = device.cancellations(id, &[])?.into_iter();
        let names = Vec::from_iter(answers.filter(|it| may_be_barred(it.answer)).map(|it| it.to));
        if !names.is_empty() {
            device.cancel(id, &names)?;
        }
    }
    Ok(())
}
