//! Signs one receipt for each run that a batch of parcels has touched. That waits until two zones have the slips of
//! their files and, with failover, until the application has confirmed them.

use std::collections::BTreeMap;

use postern_seal::threads::map_on_threads;
use postern_wire::pb::from_device::Kind;
use postern_wire::{GrantId, Header, PublicKey, pb};

use super::{Inbox, roll_call};
use crate::records::{self, HeldReceipt, Key};
use crate::scheduler::{RECEIPT_BYTES, Source};
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Error, Result};

/// With the most skips, this many receipts still fit one frame.
const RECEIPTS_IN_FRAME_MAX: usize = 256;
/// The number under which a receipt is held that waits only for slips, and for no confirmation.
const NO_ITEM: u64 = 0;

/// One link's receipts. If they are lost with it, their parcels come again on the next.
///
/// Those that wait for a confirmation are in the store, since an application that syncs confirms between two links.
#[derive(Default)]
pub(super) struct Unacknowledged {
    /// The latest position that awaits a receipt, by grant and run. One that was held has its serial already.
    due: BTreeMap<(GrantId, u64), (Header, Option<u64>)>,
    /// The held receipts before this number of the inbox have been sent.
    unsent_from: u64,
    /// Those that these [limits](Inbox::receipt_limits) kept back have not.
    limits: BTreeMap<GrantId, u64>,
    /// By grant and run, the last unsent one that this link has [named as kept](Inbox::kept). The relay then leaves its
    /// parcel out, so this link must send it even if another has taken it from the store.
    named: BTreeMap<(GrantId, u64), (Header, HeldReceipt)>,
    /// Until the relay serves, the link may be to a dead one, so the store keeps what has been sent.
    is_serving: bool,
    is_store_empty: bool,
    is_behind: bool,
}

impl Unacknowledged {
    pub(super) fn note(&mut self, tx: &mut Transaction, inbox: &mut Inbox, header: Header) -> Result<()> {
        if inbox.lacks_names() {
            roll_call::note_answer(tx, &header)?;
        }
        let (is_prompt, limit) =
            (!tx.signs_late() && !inbox.lacks_names(), inbox.receipt_limit(tx, header.grant));
        if is_prompt && limit.is_none() {
            self.make_due(header, None);
            return Ok(());
        }
        let number = if is_prompt && !inbox.has_lost() { NO_ITEM } else { tx.counters.inbox };
        // Drawn now, so that a restored device draws none before it has been reminded of those that it forgot.
        tx.counters.receipts += 1;
        let serial = tx.counters.receipts;
        if number <= inbox.confirmed(tx)? && !is_beyond(limit, &header) {
            self.make_due(header, Some(serial));
            return Ok(());
        }
        (self.is_store_empty, self.unsent_from) = (false, self.unsent_from.min(number));
        let key = key(number, &header);
        match tx.records.find(&key)?.map(|held| held.header()).transpose()? {
            Some(held) if held.place >= header.place => Ok(()),
            _ => tx.records.put(&key, &HeldReceipt { number, header: header.encode(), serial }),
        }
    }

    pub(super) fn note_named(&mut self, tx: &mut Transaction) -> Result<()> {
        for held in tx.records.all(&records::held_receipts())? {
            let header = held.header()?;
            let (run, limit) = ((header.grant, header.place.run), self.limits.get(&header.grant).copied());
            let is_unsent = held.number >= self.unsent_from || is_beyond(limit, &header);
            if is_unsent && self.named.get(&run).is_none_or(|(last, _)| last.place < header.place) {
                self.named.insert(run, (header, held));
            }
        }
        Ok(())
    }

    /// Those of the named that may go now, and that the store no longer has.
    fn take_named(&mut self, tx: &mut Transaction, confirmed: u64) -> Result<()> {
        let limits = &self.limits;
        let may_go = |_: &_, (header, held): &mut (Header, HeldReceipt)| {
            held.number <= confirmed && !is_beyond(limits.get(&header.grant).copied(), header)
        };
        for (_, (header, held)) in Vec::from_iter(self.named.extract_if(.., may_go)) {
            if tx.records.find(&key(held.number, &header))?.is_none() {
                self.make_due(header, Some(held.serial));
            }
        }
        Ok(())
    }

    pub(super) fn holds_any(&self) -> bool {
        !self.is_store_empty
    }

    fn make_due(&mut self, header: Header, serial: Option<u64>) {
        let latest = self.due.entry((header.grant, header.place.run)).or_insert((header, serial));
        if header.place > latest.0.place {
            *latest = (header, serial);
        }
    }

    /// Whether confirmed receipts are still unsent, so that the relay would send their bundles again.
    pub(super) fn is_behind(&self) -> bool {
        self.is_behind
    }

    fn take_confirmed(&mut self, tx: &mut Transaction, inbox: &mut Inbox, uplink: &mut Uplink) -> Result<()> {
        let limits = inbox.receipt_limits(tx);
        if self.limits != limits {
            (self.limits, self.unsent_from) = (limits, 0);
        }
        let (all, confirmed) = (records::held_receipts, inbox.confirmed(tx)?);
        self.take_named(tx, confirmed)?;
        let (first, last) = (all().number(self.unsent_from), all().number(confirmed));
        let unsent = if confirmed >= self.unsent_from {
            tx.records.between(&first, &last, usize::MAX)?
        } else {
            Vec::new()
        };
        self.is_behind = false;
        for held in unsent {
            let header = held.header()?;
            if is_beyond(self.limits.get(&header.grant).copied(), &header) {
                continue;
            } else if uplink.has_budget() {
                let receipts =
                    self.due.len() + usize::from(!self.due.contains_key(&(header.grant, header.place.run)));
                self.is_behind = !uplink.scheduler.admits(Source::Mail, receipts as u64 * RECEIPT_BYTES);
                if self.is_behind {
                    return Ok(());
                }
                uplink.scheduler.note_turn(Source::Mail);
            }
            if uplink.has_budget() || self.is_serving && !self.limits.is_empty() {
                tx.records.delete(&key(held.number, &header))?;
            }
            self.make_due(header, Some(held.serial));
        }
        self.unsent_from = confirmed + 1;
        let sent = all().number(confirmed);
        if self.is_serving && self.limits.is_empty() && !tx.records.between(&all(), &sent, 1)?.is_empty() {
            tx.records.delete_between(&all(), &sent)?;
        }
        self.is_store_empty = tx.records.between(&all(), &all(), 1)?.is_empty();
        Ok(())
    }

    pub(super) fn send(
        &mut self,
        tx: &mut Transaction,
        inbox: &mut Inbox,
        uplink: &mut Uplink,
        is_serving: bool,
        other_custodians: impl Iterator<Item = PublicKey>,
    ) -> Result<()> {
        self.is_serving = is_serving;
        // A limit may have come since these were made due.
        let limits = inbox.receipt_limits(tx);
        let limited =
            self.due.extract_if(.., |(grant, _), (_, serial)| serial.is_none() && limits.contains_key(grant));
        Vec::from_iter(limited).into_iter().try_for_each(|(_, (header, _))| self.note(tx, inbox, header))?;
        if self.holds_any() || !self.named.is_empty() {
            self.take_confirmed(tx, inbox, uplink)?;
        }
        if self.due.is_empty() {
            return Ok(());
        }
        // Tags only save relays work, so a byte budget does not pay for them.
        let keys = inbox.tag_keys.with(tx, other_custodians.filter(|_| !uplink.has_budget()));
        let mut due: Vec<_> = std::mem::take(&mut self.due).into_values().collect();
        // Ancestors first, so that the newest receipt is that of a tip.
        due.sort_unstable_by_key(|(header, _)| (header.grant, header.place));
        let receipts = due.iter().map(|(header, serial)| inbox.receipt_for(tx, header, *serial));
        let receipts: Vec<_> = receipts.collect::<Result<_>>()?;
        receipts.iter().for_each(|receipt| inbox.note_signed(receipt));
        let (network, key) = (tx.me.network, &tx.me.signing);
        let signed = map_on_threads(&receipts, tx.config.open_threads, |it| it.sign(network, key));
        for receipts in signed.chunks(RECEIPTS_IN_FRAME_MAX).map(Vec::from) {
            uplink.send(Kind::Acknowledge(pb::Acknowledgement::tagged(receipts, keys.iter().copied())));
        }
        Ok(())
    }
}

pub(super) fn held_headers(tx: &mut Transaction) -> Result<Vec<Header>> {
    tx.records.all(&records::held_receipts())?.iter().map(HeldReceipt::header).collect()
}

fn is_beyond(limit: Option<u64>, header: &Header) -> bool {
    limit.is_some_and(|limit| header.place.seq >= limit)
}

fn key(number: u64, header: &Header) -> Key<HeldReceipt> {
    let key = records::held_receipts().number(number).id(&header.grant.0).number(header.place.run);
    // Or a bundle's receipt would wait for the slips of all later ones.
    if number == NO_ITEM { key.number(header.place.seq) } else { key }
}

impl HeldReceipt {
    fn header(&self) -> Result<Header> {
        Header::parse(&self.header).map_err(Error::damaged)
    }
}
