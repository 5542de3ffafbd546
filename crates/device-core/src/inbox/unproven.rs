//! Parcels whose turn had come, but that nothing shows to be their sender's.
//!
//! Alone, such a parcel is no bundle, and is dropped: a relay could make up any number. But a faulty sender makes
//! them too, such as by sealing an envelope of version 2 to the wrong key, and its next good order then waits
//! behind that position. So they are kept in mind, and an authentic parcel that follows them turns them into
//! notices. A seized relay gains little by that, since it can already shrink any envelope that it has.
//!
//! A byte budget may end between the two. So the store keeps a few, and the next link on a budget asks the relay that
//! sent them to leave them out. No other is asked, or one seized relay could have all keep mail back.

use std::collections::BTreeMap;

use postern_wire::{GrantId, Header, Place, PublicKey, pb};

use super::Inbox;
use super::order::Fit;
use crate::transaction::Transaction;
use crate::{Result, records};

const HEADERS_MAX: usize = 16_384;
/// Any budget's greeting has room to name so many.
const STORED_OF_A_RELAY_MAX: usize = 8;
const STORED_MAX: usize = 4 * STORED_OF_A_RELAY_MAX;

/// Encoded headers, each with the relay that sent it.
type Stored = Vec<(PublicKey, Vec<u8>)>;

#[derive(Default)]
pub(super) struct Unproven {
    /// Consecutive positions, by the edge, run and sequence number of their last.
    lines: BTreeMap<(GrantId, u64, u64), Vec<Header>>,
    headers: usize,
    has_overflowed: bool,
    /// This link's relay and what the store has, if the link has resumed from that.
    stored: Option<(PublicKey, Stored)>,
}

impl Unproven {
    /// For the start of a link on a budget.
    pub(super) fn resume(&mut self, tx: &mut Transaction, inbox: &Inbox, relay: PublicKey) -> Result<()> {
        let stored = tx.records.find(&records::unproven())?.unwrap_or_default();
        let own = stored.iter().filter(|(sender, _)| *sender == relay);
        for header in own.filter_map(|(_, header)| Header::parse(header).ok()) {
            if !tx.clock.has_expired(tx.now, header.expires_at) && inbox.fit(tx, &header)? != Fit::Duplicate {
                let line = self.take_before(&header).unwrap_or_default();
                self.keep(line, header);
            }
        }
        self.stored = Some((relay, stored));
        Ok(())
    }

    /// For each turn of a link that has resumed, since any may be its last.
    pub(super) fn save(&mut self, tx: &mut Transaction, peer: Option<PublicKey>) -> Result<()> {
        // Another may have answered than was dialled.
        let Some((relay, stored)) = self.stored.as_ref().filter(|(relay, _)| Some(*relay) == peer) else {
            return Ok(());
        };
        let mut kept = Vec::from_iter(stored.iter().filter(|(sender, _)| sender != relay).cloned());
        kept.extend(self.first_headers().map(|header| (*relay, header.encode())));
        kept.drain(..kept.len().saturating_sub(STORED_MAX));
        if kept != *stored {
            tx.records.put(&records::unproven(), &kept)?;
            self.stored = Some((*relay, kept));
        }
        Ok(())
    }

    /// Adds to the Rewinds of a link on a budget what its relay is to leave out.
    pub(super) fn name(&self, rewinds: &mut Vec<pb::Rewind>) {
        for line in self.first_headers().collect::<Vec<_>>().chunk_by(|a, b| is_next_in_run(a, b)) {
            let (grant, Place { first, run, seq, parent }) = (line[0].grant.to_bytes(), line[0].place);
            let unwanted_through = line[line.len() - 1].place.seq;
            // Without that mark, a relay leaves out nothing whose predecessor is signed for.
            let gap = pb::Gap { run, seq, first, parent, unwanted_through, awaits_other_branch: true };
            match rewinds.iter_mut().find(|it| it.grant == grant) {
                Some(rewind) => rewind.gaps.insert(0, gap),
                None => rewinds.push(pb::Rewind { grant, is_budgeted: true, gaps: vec![gap] }),
            }
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    fn first_headers(&self) -> impl Iterator<Item = &Header> {
        self.lines.values().flatten().take(STORED_OF_A_RELAY_MAX)
    }

    /// Whether some were not kept, so that an edge may be stuck behind them.
    pub(super) fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Takes out the line that ends in the header's predecessor, if there is one.
    pub(super) fn take_before(&mut self, header: &Header) -> Option<Vec<Header>> {
        let (run, seq) = header.place.predecessor()?;
        self.lines.remove(&(header.grant, run, seq)).inspect(|line| self.headers -= line.len())
    }

    pub(super) fn keep(&mut self, mut line: Vec<Header>, header: Header) {
        line.push(header);
        if self.headers + line.len() > HEADERS_MAX {
            self.has_overflowed = true;
            return;
        }
        self.headers += line.len();
        let replaced = self.lines.insert((header.grant, header.place.run, header.place.seq), line);
        self.headers -= replaced.map_or(0, |line| line.len());
    }
}

fn is_next_in_run(one: &Header, next: &Header) -> bool {
    (one.grant, one.place.run) == (next.grant, next.place.run)
        && next.place.predecessor() == Some((one.place.run, one.place.seq))
}
