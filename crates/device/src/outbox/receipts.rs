//! Asks for the receipts of sent bundles on one link, and takes them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, GrantId, Receipt, pb};

use super::Outbox;
use crate::Result;
use crate::directory::Directory;
use crate::records::Sending;
use crate::timing::backoff;
use crate::transaction::Transaction;
use crate::uplink::Uplink;

/// Edges watched in the first flight, so that a reconnect with nothing new stays small.
const FIRST_RATION: usize = 16;
const RATION: usize = 512;
/// The next Watch brings any others again.
const EARLY_RUNS_MAX: usize = 8;
/// The rest follow if the link lasts this long, or as soon as a receipt brings news.
const REST_AFTER: Duration = Duration::from_secs(1);
/// A Watch has no answer and can be lost between relays, so it is repeated while receipts are owed.
const REPEAT_MIN: Duration = Duration::from_secs(4);
const REPEAT_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct ReceiptWatcher {
    rounds: u32,
    /// What is left of this round.
    unwatched: Vec<GrantId>,
    due: Option<BootTime>,
    /// Receipts that came ahead of the answers that accept their positions.
    early: BTreeMap<GrantId, Vec<(Receipt, Bytes)>>,
}

impl ReceiptWatcher {
    /// Returns when to be called again.
    pub(crate) fn pump(
        &mut self,
        tx: &mut Transaction,
        outbox: &Outbox,
        uplink: &mut Uplink,
        is_serving: bool,
    ) -> Option<BootTime> {
        let is_first = self.rounds == 0;
        if !tx.config.track_delivery || !(is_first || is_serving) {
            return None;
        }
        let mut wait = || {
            if self.unwatched.is_empty() {
                backoff(&mut tx.entropy, REPEAT_MIN, REPEAT_MAX, self.rounds - 1)
            } else {
                REST_AFTER
            }
        };
        if !is_first && *self.due.get_or_insert_with(|| tx.now + wait()) > tx.now {
            return self.due;
        }
        if self.unwatched.is_empty() {
            self.start_round(tx, outbox);
        }
        let ration = if is_first { FIRST_RATION } else { RATION };
        let grants = self.unwatched.split_off(self.unwatched.len().saturating_sub(ration));
        if !grants.is_empty() {
            uplink.send(Kind::Watch(pb::Watch {
                grants: grants.iter().map(|grant| grant.to_bytes()).collect(),
                after: grants.iter().map(|grant| outbox.sending.get(*grant).settled).collect(),
            }));
        }
        self.due = None;
        self.pump(tx, outbox, uplink, is_serving)
    }

    fn start_round(&mut self, tx: &mut Transaction, outbox: &Outbox) {
        self.rounds += 1;
        let is_owed = |sending: &Sending| sending.settled < sending.submitted.min(sending.tip.seq);
        self.unwatched =
            outbox.sending.iter().filter(|(_, sending)| is_owed(sending)).map(|(grant, _)| grant).collect();
        // From a random start, so that many short connections cover them all.
        let start = tx.entropy.below(self.unwatched.len() as u64);
        self.unwatched.rotate_left(start as usize);
    }

    pub(crate) fn take_receipts(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        receipts: &[Bytes],
    ) -> Result<()> {
        for signed in receipts {
            let Ok(receipt) = Receipt::parse(signed) else { continue };
            if outbox.take_receipt(tx, directory, &receipt, signed)? && !self.unwatched.is_empty() {
                self.due = Some(tx.now);
            }
            if is_early(tx, outbox, &receipt) {
                let early = self.early.entry(receipt.grant).or_default();
                early.retain(|(kept, _)| {
                    kept.place.run != receipt.place.run || kept.place.seq > receipt.place.seq
                });
                early.truncate(EARLY_RUNS_MAX - 1);
                early.insert(0, (receipt, Bytes::copy_from_slice(signed)));
            }
        }
        Ok(())
    }

    /// More positions have been accepted.
    pub(crate) fn retry_early(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let early = std::mem::take(&mut self.early);
        self.take_receipts(
            tx,
            directory,
            outbox,
            &early.into_values().flatten().map(|(_, signed)| signed).collect::<Vec<_>>(),
        )
    }

    pub(crate) fn start_over(&mut self, now: BootTime) {
        (self.rounds, self.unwatched, self.due) = (1, Vec::new(), Some(now));
    }
}

fn is_early(tx: &Transaction, outbox: &Outbox, receipt: &Receipt) -> bool {
    tx.config.track_delivery
        && outbox.unaccepted.contains(&receipt.grant)
        && outbox.sending.get(receipt.grant).accepted < receipt.place.seq
}
