//! Takes the unconfirmed items and the received files through a rescue.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::{BundleId, Time};

use crate::inbox::{damage_notice, seen_file_key};
use crate::records::{self, Counters, Cursor, InboxItem, ReceivedFile, Records, Remains};
use crate::{FileState, Result};

/// The nth rescue that has lost count of the items goes on from n times this.
const NUMBERS_A_RESCUE: u64 = 1 << 40;

pub(super) struct Chosen {
    /// The items stay in the store meanwhile, since their payloads may not fit the memory.
    numbers: BTreeSet<u64>,
    shown: Option<u64>,
    consumers: BTreeMap<String, Cursor>,
    through: BTreeMap<String, (Time, u64)>,
    files: Vec<ReceivedFile>,
}

pub(super) fn choose(
    records: &mut Records,
    remains: &mut Remains,
    spare_consumers: &[String],
) -> Result<Chosen> {
    let files = choose_files(records, remains)?;
    let (mut numbers, mut through) = (BTreeSet::new(), BTreeMap::new());
    let mut had = BTreeSet::from_iter(files.iter().map(|it| it.shown.id));
    for number in remains.numbers(records, &records::inbox())? {
        let Some(item) = records.find_readable(&records::inbox().number(number))? else { continue };
        remains.keep(records, &records::inbox().number(number))?;
        numbers.insert(number);
        let InboxItem::Bundle(bundle) = item else { continue };
        // Otherwise it has to come again, if relays still have it, to tell of its files.
        if bundle.files.iter().all(|file| had.contains(&file.id)) {
            had.insert(bundle.id);
        }
        let last: &mut (Time, u64) = through.entry(bundle.from).or_default();
        *last = (bundle.sent_at.or(bundle.sent_after).unwrap_or_default(), bundle.seq).max(*last);
    }
    // Relays send again all that was not signed for, and only what the inbox has lost is to be shown again.
    for rest in remains.under(records, &records::seen())? {
        if rest.last_chunk().is_some_and(|id| had.contains(&BundleId(*id))) {
            remains.keep(records, &records::seen().id(&rest))?;
        }
    }
    let mut consumers =
        BTreeMap::from_iter(spare_consumers.iter().map(|name| (name.clone(), Cursor::default())));
    consumers.extend(records.find_readable(&records::consumers())?.unwrap_or_default());
    Ok(Chosen { numbers, shown: records.find_readable(&records::shown())?, consumers, through, files })
}

fn choose_files(records: &mut Records, remains: &mut Remains) -> Result<Vec<ReceivedFile>> {
    let mut files = remains.read(records, &records::received_files())?;
    for file in &mut files {
        let (number, state) = (file.shown.number, file.shown.state);
        let pieces = records::received_pieces().number(number);
        // Reading a delivered file finds out what it lacks, and has it fetched again if that can be done.
        if state == FileState::Delivered || remains.under(records, &pieces)?.len() == file.pieces as usize {
            remains.keep(records, &pieces)?;
        } else {
            (file.pieces, file.last_piece, file.shown.received_bytes) = Default::default();
        }
        remains.keep(records, &records::file_receipts().number(number))?;
        remains.keep(records, &records::unsigned_files().number(number))?;
        remains.keep(records, &records::unkept_slips().number(number))?;
    }
    Ok(files)
}

impl Chosen {
    /// `uncounted` has the number of this rescue if the counters are lost. An application that stores the numbers which
    /// it has handled must meet none of those again, so the items are then numbered above any that there has been.
    pub(super) fn write(
        self,
        records: &mut Records,
        counters: &mut Counters,
        uncounted: Option<u64>,
    ) -> Result<()> {
        let Self { numbers, shown, mut consumers, through, files } = self;
        let last = numbers.last().copied().unwrap_or(0).max(counters.inbox);
        let first = numbers.first().copied().unwrap_or(last + 1);
        let shift = uncounted.map_or(0, |rescue| (rescue * NUMBERS_A_RESCUE).max(last) + 1 - first);
        // The last of these tells of the rescue, and of whatever was lost before the first item.
        for number in first..=last + 1 {
            let item = match numbers.contains(&number) {
                true if shift == 0 => continue,
                true => renumbered(records.get(&records::inbox().number(number))?, number + shift),
                false => damage_notice(number + shift, None),
            };
            records.delete(&records::inbox().number(number))?;
            records.put(&records::inbox().number(number + shift), &item)?;
        }
        counters.inbox = last + 1 + shift;
        if let Some(shown) = shown.filter(|_| shift == 0) {
            records.put(&records::shown(), &shown.min(last))?;
        }
        for cursor in consumers.values_mut() {
            let confirmed = cursor.confirmed.clamp(first - 1, last) + shift;
            let shown = if shift == 0 { cursor.shown.clamp(confirmed, last) } else { confirmed };
            *cursor = Cursor { confirmed, shown };
        }
        if !consumers.is_empty() {
            records.put(&records::consumers(), &consumers)?;
        }
        records.put(&records::rescued_through(), &through)?;
        for mut file in files {
            let number = file.shown.number;
            // One whose item is lost, or confirmed, is told of again.
            file.item = if numbers.contains(&file.item) { file.item + shift } else { 0 };
            (counters.files, counters.file_ends) =
                (counters.files.max(number), counters.file_ends.max(file.end));
            if file.end == 0 {
                records.put(&records::coming_files().number(number), &number)?;
            } else if file.item == 0 {
                records.put(&records::ended_files().number(file.end), &(file.end, number))?;
            }
            // Without this note its bundle or its slip would list it a second time, and only one of the two would end.
            records.put(&seen_file_key(file.lane.other_lane(), file.shown.id, file.expires_at), &())?;
            records.put(&records::received_files().number(number), &file)?;
        }
        Ok(())
    }
}

fn renumbered(mut item: InboxItem, number: u64) -> InboxItem {
    *match &mut item {
        InboxItem::Bundle(bundle) => &mut bundle.number,
        InboxItem::Skipped(skipped) => &mut skipped.number,
        InboxItem::Outcome(own, _) | InboxItem::FileEnd(own, _) | InboxItem::FileOutcome(own, _) => own,
    } = number;
    item
}
