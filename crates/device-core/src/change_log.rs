//! Tells the other processes on a store which edges and peers have changed, so that they read only those.

use crate::Result;
use crate::records::{self, Changes, Edge, EdgeRow, Peer, Receiving, Records, Sending};

/// A device with fewer edges keeps no log, and reads them all. Edges are never removed, so once a process has
/// seen this many, every later writer has too.
const EDGES_MIN: usize = 256;
/// The log is a ring, with one slot for each transaction.
const SLOTS: u64 = 1_024;

#[derive(Default)]
pub(crate) struct ChangeLog {
    count: u64,
    /// Whether memory holds just what the store did at `count`, and all since is logged.
    is_followed: bool,
}

/// What a process has to take from the store.
pub(crate) struct Rows {
    /// If so, they replace all that it has.
    pub are_all: bool,
    pub peers: Vec<Peer>,
    pub edges: Vec<(Edge, Sending, Receiving)>,
}

impl ChangeLog {
    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    /// Also works outside a transaction: a row that is newer than the count is read again the next time.
    pub(crate) fn read(&mut self, records: &mut Records) -> Result<Rows> {
        let was_followed = std::mem::take(&mut self.is_followed);
        let count = records.find(&records::change_count())?.unwrap_or(0);
        let changes = if was_followed { self.through(records, count)? } else { None };
        self.count = count;
        let Some(Changes { edges, peers }) = changes else {
            let edges = records.all(&records::edges())?.into_iter().map(EdgeRow::into_shares).collect();
            return Ok(Rows { are_all: true, edges, peers: records.all(&records::peers())? });
        };
        let edge =
            |id: &postern_wire::GrantId| records.get(&records::edges().id(&id.0)).map(EdgeRow::into_shares);
        let edges = edges.iter().map(edge).collect::<Result<_>>()?;
        let peers = peers.iter().map(|id| records.get(&records::peers().id(&id.0))).collect::<Result<_>>()?;
        Ok(Rows { are_all: false, edges, peers })
    }

    /// Memory has taken what was read.
    pub(crate) fn follow(&mut self, edge_count: usize) {
        self.is_followed = edge_count >= EDGES_MIN;
    }

    /// Memory holds changes that the store does not.
    pub(crate) fn lose_track(&mut self) {
        self.is_followed = false;
    }

    pub(crate) fn write(
        &mut self,
        records: &mut Records,
        changes: &Changes,
        edge_count: usize,
    ) -> Result<()> {
        if changes.is_empty() || edge_count < EDGES_MIN {
            return Ok(());
        }
        (self.count, self.is_followed) = (self.count + 1, true);
        records.put(&records::changes().number(self.count % SLOTS), &(self.count, changes.clone()))?;
        records.put(&records::change_count(), &self.count)
    }

    /// `None` if the ring no longer has them all.
    fn through(&self, records: &mut Records, last: u64) -> Result<Option<Changes>> {
        let mut all = Changes::default();
        for number in self.count + 1..=last {
            let slot = records.find(&records::changes().number(number % SLOTS))?;
            let Some((_, changes)) = slot.filter(|(held, _)| *held == number) else { return Ok(None) };
            all.edges.extend(changes.edges);
            all.peers.extend(changes.peers);
        }
        Ok(Some(all))
    }
}
