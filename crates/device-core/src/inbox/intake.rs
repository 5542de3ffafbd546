//! Lets in only the parcels that the disk has room for. The others stay with the relay, unacknowledged.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::{self, from_device::Kind};
use postern_wire::{BootTime, Envelope, GrantId, Header, Signable, chunk_count};

use super::Inbox;
use super::download::Downloads;
use super::items::is_inbox_empty;
use super::order::Fit;
use crate::Result;
use crate::directory::Directory;
use crate::transaction::Transaction;
use crate::uplink::Uplink;

/// An inbox that is not empty leaves this much room for sending.
const SENDING_BYTES: u64 = 2 << 20;
/// The records that come with any parcel. With failover on, it has twice as many.
const RECORDS_BYTES: u64 = 1_024;
const LOOK_AGAIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Intake {
    /// The first parcel of each edge that did not fit. All that follow it are dropped too.
    refused: BTreeMap<GrantId, Header>,
    /// The bodies whose chunks are coming, with their count.
    coming: BTreeMap<GrantId, u32>,
    /// The room that those need, and those that earlier links have begun. Two bodies that took turns to push each
    /// other out would never arrive. `None` until it is needed.
    promised: Option<BTreeMap<GrantId, u64>>,
    /// What is left of the room that was measured at that time.
    measured: Option<(BootTime, u64)>,
    /// What is kept for sending, on a disk that lacks [`SENDING_BYTES`] even with the inbox empty.
    lesser_sending_bytes: Option<u64>,
    paused: bool,
    has_admitted: bool,
}

impl Intake {
    pub(crate) fn admits(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        envelope: &Envelope,
    ) -> Result<bool> {
        let body_bytes = if envelope.wrapped_key().is_some() { envelope.header().body_bytes } else { 0 };
        let header @ Header { grant, .. } = Header { body_bytes, ..*envelope.header() };
        self.coming.remove(&grant);
        self.promised(tx)?.remove(&grant);
        // A lost bundle takes its own room back, and would be given up if it were dropped.
        if inbox.has_lost() && inbox.fit(tx, envelope.header())? == Fit::Duplicate {
            return Ok(true);
        } else if let Some(refused) = self.refused.get_mut(&grant) {
            // It may have shrunk, as when its sender has cancelled it.
            if refused.place == header.place {
                *refused = header;
            }
            return Ok(false);
        }
        if self.waits_for_earlier_phone(directory, grant) {
            self.refused.insert(grant, header);
            return Ok(false);
        }
        let bytes = Downloads::room_needed(tx, &header)?;
        if self.take_room(tx, bytes, 0)? {
            if chunk_count(body_bytes) > 1 {
                self.coming.insert(grant, chunk_count(body_bytes));
                self.promised(tx)?.insert(grant, bytes);
            }
            self.has_admitted = true;
        } else if directory.sender_key(grant).is_some() && inbox.fit(tx, envelope.header())? != Fit::Duplicate
        {
            self.refuse(tx, inbox, header)?;
            // The log may be what takes the room.
            tx.needs_scrub = true;
            return Ok(false);
        }
        Ok(true)
    }

    /// An edge runs between two names, so what a name's earlier phone has sent is not passed by its next phone's mail.
    fn waits_for_earlier_phone(&self, directory: &Directory, grant: GrantId) -> bool {
        directory.edges_of_earlier_phones(grant).any(|earlier| self.refused.contains_key(&earlier))
    }

    /// The part that has come is kept for as long as confirming or emptying the log may make room for the rest.
    fn refuse(&mut self, tx: &mut Transaction, inbox: &mut Inbox, header: Header) -> Result<()> {
        let has_part = Downloads::room_needed(tx, &header)? < header.body_bytes.into();
        if has_part && !tx.needs_scrub && is_inbox_empty(tx)? {
            inbox.downloads.drop_partial(tx, header.grant, header.bundle())?;
            tx.needs_scrub = true;
        }
        self.refused.insert(header.grant, header);
        Ok(())
    }

    pub(crate) fn take_download(&mut self, download: &pb::Download) {
        if let Ok(grant) = GrantId::parse(&download.grant)
            && self.coming.get(&grant).is_some_and(|count| download.index.saturating_add(1) >= *count)
        {
            self.coming.remove(&grant);
            self.promised.iter_mut().for_each(|promised| _ = promised.remove(&grant));
        }
    }

    /// A relay that has sent all that it may has no chunks left to send.
    pub(crate) fn take_verdict(&mut self, verdict: &pb::Verdict) {
        if verdict.delayed == 0 {
            (self.coming, self.promised) = (BTreeMap::new(), Some(BTreeMap::new()));
        }
    }

    /// Rewinds the edges that fit by now, and returns whether there were any.
    pub(crate) fn resume(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        uplink: &mut Uplink,
    ) -> Result<bool> {
        let before = self.refused.len();
        let mut refused = Vec::from_iter(std::mem::take(&mut self.refused));
        refused.sort_by_key(|(grant, _)| directory.seniority(*grant));
        for (grant, header) in refused {
            if self.waits_for_earlier_phone(directory, grant) {
                self.refused.insert(grant, header);
                continue;
            }
            let has_expired = header.body_bytes > 0 && tx.clock.has_expired(tx.now, header.expires_at);
            let bytes = Downloads::room_needed(tx, &header)?;
            // Each rewind wastes what is on the way, so it waits for room for more than one.
            if has_expired || directory.edge(grant).revoked || self.take_room(tx, bytes, 3 * SENDING_BYTES)? {
                uplink.send(Kind::Rewind(pb::Rewind {
                    grant: grant.to_bytes(),
                    is_budgeted: uplink.has_budget(),
                    gaps: Vec::new(),
                }));
            } else {
                self.refuse(tx, inbox, header)?;
            }
        }
        // If confirming can make no room, the other edges' parcels must get past.
        self.paused = self.is_short() && inbox.first_awaited().is_none() && !is_inbox_empty(tx)?;
        Ok(self.refused.len() < before)
    }

    /// An order that did not fit shrinks when one end leaves its mission, of which the edge's grant tells.
    pub(crate) fn take_grants(&mut self, grants: &[pb::Signed]) {
        if self.is_short() {
            for grant in
                grants.iter().filter_map(|it| GrantId::parse(&pb::Grant::unverified(it).ok()?.grant).ok())
            {
                self.refused
                    .get_mut(&grant)
                    .filter(|it| it.mission.is_some())
                    .into_iter()
                    .for_each(|it| it.body_bytes = 0);
            }
        }
    }

    pub(crate) fn has_admitted(&self) -> bool {
        self.has_admitted
    }

    pub(crate) fn is_short(&self) -> bool {
        !self.refused.is_empty()
    }

    /// Whether the relay is to send nothing until the application has confirmed what it has.
    pub(crate) fn is_paused(&self) -> bool {
        self.paused
    }

    pub(crate) fn due(&self, now: BootTime) -> Option<BootTime> {
        self.is_short().then(|| now + LOOK_AGAIN)
    }

    fn promised(&mut self, tx: &mut Transaction) -> Result<&mut BTreeMap<GrantId, u64>> {
        let promised = self.promised.take().map_or_else(|| Downloads::begun(tx), Ok)?;
        Ok(self.promised.insert(promised))
    }

    /// Unless the inbox is empty, `extra` must be left beside the room for sending.
    fn take_room(&mut self, tx: &mut Transaction, body_bytes: u64, extra: u64) -> Result<bool> {
        let bytes = body_bytes + if tx.signs_late() { 2 * RECORDS_BYTES } else { RECORDS_BYTES };
        // A short bundle does not wait for a long one that may not be coming.
        let (is_short, coming) = (body_bytes <= CHUNK_BYTES as u64, std::mem::take(&mut self.coming));
        let promised = self.promised(tx)?.iter().filter(|(grant, _)| !is_short || coming.contains_key(grant));
        let needed = bytes + promised.map(|(_, bytes)| bytes).sum::<u64>();
        self.coming = coming;
        let room = match self.measured.take() {
            Some((at, room)) if at == tx.now && room >= needed + extra + SENDING_BYTES => room,
            _ => tx.records.0.room()?,
        };
        if room >= SENDING_BYTES {
            self.lesser_sending_bytes = None;
        } else if is_inbox_empty(tx)? {
            // Otherwise each call would bring one bundle.
            self.lesser_sending_bytes = Some(room - room / 8);
        }
        let spare = extra + self.lesser_sending_bytes.unwrap_or(SENDING_BYTES);
        let fits = room >= needed + spare || room >= needed && is_inbox_empty(tx)?;
        self.measured = fits.then(|| (tx.now, room - bytes));
        Ok(fits)
    }
}
