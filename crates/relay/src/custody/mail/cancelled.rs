//! Finds the cancelled bundles that still have their payloads, for [`Expiry`](super::Expiry) to shrink.
//!
//! Nothing of this is saved, since a restart goes through all fences again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use postern_wire::{BundleId, GrantId, Place};

use super::queue::after;
use super::{Entry, MailWriter};
use crate::custody::NO_BUNDLE;

/// A fence can overtake its bundle's copy, so that is looked for in so many passes.
const PASSES: u16 = 300;
/// Only its record has a bundle's id, so a fence without a position has the whole queue read. All edges share this pace.
const READS_A_PASS: usize = 1_024;
/// An edge is read again after so many passes, for later fences and for the copies that a fence has overtaken.
const PASSES_BETWEEN_SEARCHES: u64 = 60;

/// The bundles that a record may be shrunk for.
pub(super) enum Ids {
    /// Over a thousand reads may wait for a slow disk, and a set for each would take more memory than its record.
    One(BundleId),
    Several(Arc<BTreeSet<BundleId>>),
}

impl Ids {
    pub(super) fn contains(&self, bundle: &BundleId) -> bool {
        match self {
            Self::One(id) => id == bundle,
            Self::Several(ids) => ids.contains(bundle),
        }
    }
}

/// For an edge's fences that have no position, or whose bundles may also be at others.
#[derive(Default)]
struct Search {
    ids: Arc<BTreeSet<BundleId>>,
    /// The same, for the round after this one.
    next_ids: BTreeSet<BundleId>,
    from: Place,
    from_pass: u64,
}

/// The edge, the run and sequence number, and the bundle that its sender says is there.
type Sought = (GrantId, (u64, u64), BundleId);

#[derive(Default)]
struct Seeking {
    passes_left: u16,
    /// A standby's repeat is in another run than the primary's copy, of which its fence knows nothing. A search reads
    /// the whole queue, so it is made only for a fence that is new to this process.
    may_be_repeat: bool,
}

#[derive(Default)]
pub(super) struct Cancelled {
    sought: BTreeMap<Sought, Seeking>,
    /// What the present pass has looked for last.
    last: Option<Sought>,
    is_in_pass: bool,
    searches: BTreeMap<GrantId, Search>,
    /// Their edges, in the order of their turns.
    turns: VecDeque<GrantId>,
    pass: u64,
    reads_left: usize,
}

impl Cancelled {
    pub(super) fn begin_pass(&mut self) {
        (self.is_in_pass, self.pass, self.reads_left) = (true, self.pass + 1, READS_A_PASS);
    }

    pub(super) fn is_in_pass(&self) -> bool {
        self.is_in_pass || self.edge_to_search().is_some()
    }

    fn edge_to_search(&self) -> Option<GrantId> {
        let is_due = |grant: &GrantId| self.reads_left > 0 && self.searches[grant].from_pass <= self.pass;
        self.turns.front().copied().filter(is_due)
    }

    fn search_for(&mut self, grant: GrantId, bundle: BundleId) {
        let search = self.searches.entry(grant).or_insert_with(|| {
            self.turns.push_front(grant);
            Search::default()
        });
        Arc::make_mut(&mut search.ids).insert(bundle);
        search.next_ids.insert(bundle);
    }

    fn end_round(&mut self) -> Option<()> {
        let grant = self.turns.pop_front()?;
        let ids = self.searches.remove(&grant).map(|it| it.next_ids).filter(|it| !it.is_empty())?;
        let from_pass = self.pass + PASSES_BETWEEN_SEARCHES;
        self.searches.insert(grant, Search { ids: ids.into(), from_pass, ..Search::default() });
        self.turns.push_back(grant);
        Some(())
    }

    fn next(&mut self) -> Option<Sought> {
        let next = self.sought.range_mut((self.last.map_or(Unbounded, Excluded), Unbounded)).next();
        (self.last, self.is_in_pass) = (next.as_ref().map(|(sought, _)| **sought), next.is_some());
        let (&sought, seeking) = next?;
        seeking.passes_left -= 1;
        if seeking.passes_left == 0 {
            self.sought.remove(&sought);
        }
        Some(sought)
    }
}

impl MailWriter<'_> {
    pub(crate) fn note_cancelled_bundle(
        &mut self,
        grant: GrantId,
        position: (u64, u64),
        bundle: BundleId,
        is_new: bool,
    ) {
        if self.mail.directory.edge(grant).is_none() || self.mail.directory.is_for_files(grant) {
            return;
        }
        if position.1 > 0 {
            let seeking = self.mail.cancelled.sought.entry((grant, position, bundle)).or_default();
            *seeking = Seeking { passes_left: PASSES, may_be_repeat: seeking.may_be_repeat || is_new };
        } else if bundle != NO_BUNDLE {
            self.mail.cancelled.search_for(grant, bundle);
        }
    }

    /// Looks for one. What it finds has yet to be checked against the ids.
    pub(super) fn seek_cancelled(&mut self) -> Option<(GrantId, Place, Entry, Ids)> {
        if !self.mail.cancelled.is_in_pass {
            return self.search_on();
        }
        let sought @ (grant, (run, seq), bundle) = self.mail.cancelled.next()?;
        let queue = self.mail.directory.queue(grant)?;
        let (place, entry) = queue.locate(run, seq)?;
        if self.mail.cancelled.sought.get_mut(&sought).is_some_and(|it| std::mem::take(&mut it.may_be_repeat))
            && queue.span_ends().any(|(first, _)| first.run != run)
        {
            self.mail.cancelled.search_for(grant, bundle);
        }
        if entry.is_shrunk() || self.may_shrink(&entry) {
            self.mail.cancelled.sought.remove(&sought);
        }
        self.may_shrink(&entry).then_some((grant, place, entry, Ids::One(bundle)))
    }

    fn search_on(&mut self) -> Option<(GrantId, Place, Entry, Ids)> {
        let cancelled = &mut self.mail.cancelled;
        let grant = cancelled.edge_to_search()?;
        cancelled.reads_left -= 1;
        let search = cancelled.searches.get_mut(&grant)?;
        let next = self.mail.directory.queue(grant).and_then(|queue| queue.iter_from(search.from).next());
        let Some((place, entry)) = next else {
            cancelled.end_round();
            return None;
        };
        search.from = after(place);
        let ids = Ids::Several(search.ids.clone());
        self.may_shrink(&entry).then_some((grant, place, entry, ids))
    }
}
