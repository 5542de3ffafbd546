//! The requests for receipts that one link has made, and whose end matters: the relays say when they have sent all.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, GrantId, pb};

use crate::Result;
use crate::outbox::Sender;
use crate::outbox::custody::finish_ending;
use crate::records::{self, Key, LastReceipts, Sending};
use crate::transaction::Transaction;
use crate::uplink::{RECEIPT_BYTES, Uplink};

/// Edges in one Watch.
pub(super) const RATION: usize = 512;
const OPEN_MAX: usize = 8;
/// Each of them sends its own copy of an ended edge's receipts.
const CUSTODIANS: u64 = 3;
/// An answer can be lost between relays without a Resubmit, and a slow link can take long over many receipts.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
struct Inquiry {
    /// The edges that wait for it to end, each with the lowest `seq` at which a custodian has cut its list. Empty for others.
    endings: BTreeMap<GrantId, LastReceipts>,
    /// A budget has limited it.
    is_in_part: bool,
    /// For a survey: of its answers so far.
    digest: Option<u64>,
    answers: u32,
}

#[derive(Default)]
pub(super) struct Inquiries {
    open: BTreeMap<u32, Inquiry>,
    last_request: u32,
    heard_at: BootTime,
    has_asked_about_endings: bool,
    /// The digest of the last survey, once it is answered.
    pub survey: Option<u64>,
}

impl Inquiries {
    pub(super) fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub(super) fn awaits_receipts(&self) -> bool {
        self.open.values().any(|inquiry| inquiry.digest.is_none())
    }

    pub(super) fn has_room(&self) -> bool {
        self.open.len() < OPEN_MAX
    }

    /// When the open ones count as lost.
    pub(super) fn lost_at(&self) -> Option<BootTime> {
        (!self.is_idle()).then(|| self.heard_at + PATIENCE)
    }

    pub(super) fn note_progress(&mut self, now: BootTime) {
        self.heard_at = now;
    }

    pub(super) fn start_over(&mut self) {
        self.open.clear();
    }

    pub(super) fn is_open(&self, request: u32) -> bool {
        self.open.contains_key(&request)
    }

    /// Returns the number for its Watch.
    pub(super) fn begin(&mut self, now: BootTime) -> u32 {
        self.add(now, Inquiry::default())
    }

    /// Asks for a digest of all the device's edges. While that stays the same, what earlier calls have found still holds.
    pub(super) fn ask_for_survey(&mut self, now: BootTime, uplink: &mut Uplink) {
        let request = self.add(now, Inquiry { digest: Some(0), ..Inquiry::default() });
        uplink.send(Kind::Watch(pb::Watch { request, is_survey: true, ..Default::default() }));
    }

    pub(super) fn forget_survey(&mut self) {
        self.open.retain(|_, inquiry| inquiry.digest.is_none());
        self.survey = None;
    }

    fn add(&mut self, now: BootTime, inquiry: Inquiry) -> u32 {
        (self.last_request, self.heard_at) = (self.last_request + 1, now);
        self.open.insert(self.last_request, inquiry);
        self.last_request
    }

    /// Returns how many receipts a budget is to expect, if it has asked.
    pub(super) fn ask_about_endings(&mut self, s: &mut Sender, uplink: &mut Uplink) -> Result<Option<usize>> {
        let is_in_part = uplink.has_budget();
        // Any budget pays for a link's first request, or other work could starve these.
        if s.readings.endings.is_empty()
            || self.open.values().any(|inquiry| is_in_part || !inquiry.endings.is_empty())
            || self.has_asked_about_endings && uplink.is_over_budget()
        {
            return Ok(None);
        }
        let affordable = (uplink.budget_left() / RECEIPT_BYTES / CUSTODIANS).clamp(1, RATION as u64) as usize;
        let grants = Vec::from_iter(s.readings.endings.iter().copied().take(affordable));
        let (mut watch, mut endings) = (watch(s, &grants), BTreeMap::new());
        for (after, &grant) in watch.after.iter_mut().zip(&grants) {
            endings.insert(grant, LastReceipts { occasion: occasion(s, grant), after: None });
            if is_in_part && let Some(read) = last_receipts(s, grant)? {
                *after = read.after.unwrap_or_default().max(*after);
            }
        }
        let receipts_max = if is_in_part { (affordable / grants.len()) as u32 } else { 0 };
        let request = self.add(s.tx.now, Inquiry { endings, is_in_part, ..Inquiry::default() });
        uplink.send(Kind::Watch(pb::Watch { request, everywhere: true, receipts_max, ..watch }));
        self.has_asked_about_endings = true;
        Ok(is_in_part.then_some(affordable * CUSTODIANS as usize))
    }

    pub(super) fn take_answer(&mut self, s: &mut Sender, answer: &pb::Watched) -> Result<()> {
        let Some(mut inquiry) = self.open.remove(&answer.request) else { return Ok(()) };
        self.heard_at = s.tx.now;
        inquiry.answers += 1;
        inquiry.digest = inquiry.digest.map(|digest| digest ^ answer.digest);
        for cut in &answer.cuts {
            if let Some(read) = GrantId::parse(&cut.grant).ok().and_then(|it| inquiry.endings.get_mut(&it)) {
                read.after = Some(read.after.map_or(cut.after, |other| other.min(cut.after)));
            }
        }
        if inquiry.answers < answer.answers {
            self.open.insert(answer.request, inquiry);
            return Ok(());
        }
        self.survey = inquiry.digest.or(self.survey);
        for (grant, read) in inquiry.endings {
            if inquiry.is_in_part {
                s.tx.records.put(&last_receipts_key(grant), &read)?;
            }
            let (had_ended, ..) = read.occasion;
            if had_ended == s.directory.has_ended(grant) && read.after.is_none() {
                finish_ending(s, grant)?;
            }
        }
        Ok(())
    }
}

fn last_receipts_key(grant: GrantId) -> Key<LastReceipts> {
    records::last_receipts().id(&grant.0)
}

/// For when a hold begins or ends.
pub(crate) fn forget_reading(tx: &mut Transaction, grant: GrantId) -> Result<()> {
    tx.records.delete(&last_receipts_key(grant))
}

pub(super) fn finish_read_endings(s: &mut Sender) -> Result<()> {
    for grant in s.readings.endings.clone() {
        if last_receipts(s, grant)?.is_some_and(|read| read.after.is_none()) {
            finish_ending(s, grant)?;
        }
    }
    Ok(())
}

fn last_receipts(s: &mut Sender, grant: GrantId) -> Result<Option<LastReceipts>> {
    Ok(s.tx.records.find(&last_receipts_key(grant))?.filter(|read| read.occasion == occasion(s, grant)))
}

fn occasion(s: &Sender, grant: GrantId) -> (bool, bool, u64) {
    let Sending { refused, accepted, .. } = *s.edges.get(grant);
    (s.directory.has_ended(grant), refused, accepted)
}

pub(super) fn watch(s: &Sender, grants: &[GrantId]) -> pb::Watch {
    pb::Watch {
        grants: grants.iter().map(|grant| grant.to_bytes()).collect(),
        after: grants.iter().map(|grant| s.edges.get(*grant).settled).collect(),
        ..Default::default()
    }
}
