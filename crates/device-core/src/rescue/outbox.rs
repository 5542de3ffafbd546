//! Takes the sent bundles through a rescue.
//!
//! Their positions are gone, so no copy can be submitted or settled any more. Each that had not ended is *unknown*, and
//! each that relays had not taken is [set aside](crate::outbox::set_aside).

use postern_wire::{BundleId, chunk_count};

use super::sent_files::{self, SentFiles};
use crate::outbox::{Outcomes, set_aside};
use crate::records::{
    self, Caveat, CopyId, Counters, Joiners, Records, Remains, SentBundle, SentCopy, Stage, TakeBack,
};
use crate::transaction::Transaction;
use crate::{Cancelled, Delivery, Result, State};

pub(super) struct Chosen {
    bundles: Vec<Bundle>,
    unconfirmed: Vec<Delivery>,
}

struct Bundle {
    sent: SentBundle,
    is_filed: bool,
    copies: Vec<Copy>,
    files: SentFiles,
}

struct Copy {
    /// Before the rescue, which closes the gaps.
    index: u32,
    record: SentCopy,
    is_unsent: bool,
    resent: Option<(u64, BundleId)>,
}

pub(super) fn choose(records: &mut Records, remains: &mut Remains) -> Result<Chosen> {
    let mut bundles = Vec::new();
    for (mut sent, is_filed) in remains.sent_bundles(records)? {
        let (mut copies, body) = (read_copies(records, remains, &sent)?, records::bodies().id(&sent.id().0));
        let is_whole = sent.key.is_some()
            && remains.under(records, &body)?.len() == chunk_count(sent.body_bytes) as usize;
        if is_whole && copies.iter().any(|it| it.is_unsent) {
            remains.keep(records, &body)?;
        } else {
            sent.key = None;
            copies.iter_mut().for_each(|it| it.is_unsent = false);
        }
        let files = sent_files::choose(records, remains, &sent)?;
        bundles.extend((!copies.is_empty()).then_some(Bundle { sent, is_filed, copies, files }));
    }
    bundles.sort_by_key(|it| it.sent.number);
    let outcomes = remains.read(records, &records::outcomes())?.into_iter();
    let unconfirmed = outcomes.filter(|it| !it.state.is_in_custody());
    Ok(Chosen {
        bundles,
        unconfirmed: unconfirmed.map(|it| Delivery { id: it.id, to: it.to, state: it.state }).collect(),
    })
}

fn read_copies(records: &mut Records, remains: &Remains, sent: &SentBundle) -> Result<Vec<Copy>> {
    let (bundle, mut copies) = (sent.id(), Vec::new());
    for index in remains.numbers(records, &records::copies().id(&bundle.0))? {
        let Some(record) = records.find_readable(&records::copies().id(&bundle.0).number(index))? else {
            continue;
        };
        let was_set_aside =
            records.find_readable(&records::set_aside().number(sent.number).number(index))?.is_some();
        let is_waiting =
            record.state == State::Queued || record.is_open() && record.caveat == Some(Caveat::Lapsed);
        let is_unsent =
            was_set_aside || is_waiting && !record.is_replaced && !record.take_back.may_have_blocked();
        let resent = records.find_readable(&records::resent().id(&bundle.0).number(index))?;
        copies.push(Copy { index: index as u32, record, is_unsent, resent });
    }
    Ok(copies)
}

impl Chosen {
    pub(super) fn write(self, tx: &mut Transaction, counters: &mut Counters) -> Result<()> {
        let mut outcomes = Outcomes::default();
        self.unconfirmed.into_iter().try_for_each(|outcome| outcomes.tell(tx, outcome))?;
        counters.file_ends =
            self.bundles.iter().map(|it| it.files.last_end()).fold(counters.file_ends, u64::max);
        for bundle in self.bundles {
            counters.sent = counters.sent.max(bundle.sent.number);
            bundle.write(tx, &mut outcomes, counters)?;
        }
        Ok(())
    }
}

impl Bundle {
    fn write(self, tx: &mut Transaction, outcomes: &mut Outcomes, counters: &mut Counters) -> Result<()> {
        let Self { mut sent, is_filed, copies, files } = self;
        let bundle = sent.id();
        if is_filed {
            tx.records.file_under(bundle, sent.number)?;
        }
        (sent.recipients, sent.queued, sent.unsettled, sent.files) =
            (copies.len() as u32, 0, 0, files.count());
        if sent.joiners == Joiners::Marking {
            sent.joiners = Joiners::Barred;
        }
        tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)?;
        sent.keys.iter().try_for_each(|hash| tx.records.put(&records::idempotency().id(&hash.0), &bundle))?;
        files.write(&mut tx.records)?;
        let until = tx.clock.counted(tx.now).max(sent.dates.queued_after) + tx.config.remember_sent;
        tx.records.put(&records::finished().number(until.0).id(&bundle.0), &bundle)?;
        for (index, Copy { index: former_index, mut record, is_unsent, resent }) in (0..).zip(copies) {
            if record.is_open() {
                record.state = State::Unknown;
                outcomes.tell(tx, Delivery { id: bundle, to: record.name.clone(), state: record.state })?;
            }
            if record.take_back.is_pending() {
                record.take_back = TakeBack::Refused(Cancelled::Unknown);
            }
            let id = CopyId { bundle, index };
            files.end_copies(&mut tx.records, counters, (former_index, id), &record.name)?;
            tx.records.put(&id.key(), &SentCopy { stage: Stage::Settled, caveat: None, ..record })?;
            resent
                .map_or(Ok(()), |it| tx.records.put(&records::resent().id(&bundle.0).number(index), &it))?;
            if is_unsent {
                set_aside::add(tx, &sent, id)?;
            }
        }
        Ok(())
    }
}
