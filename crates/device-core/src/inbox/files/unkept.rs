//! The slips that two zones have yet to keep, and the receipts that wait for them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, RangeBounds};

use postern_wire::GrantId;

use crate::records::UnkeptSlip;

/// Reads as a map by the file's number.
#[derive(Default)]
pub(super) struct UnkeptSlips {
    all: BTreeMap<u64, UnkeptSlip>,
    /// The positions of the bundles that they keep from being signed for, each with the file's number.
    by_edge: BTreeMap<GrantId, BTreeSet<(u64, u64)>>,
}

impl UnkeptSlips {
    pub(super) fn insert(&mut self, number: u64, slip: UnkeptSlip) {
        self.remove(number);
        self.all.insert(number, slip);
        if !slip.is_amendment {
            self.by_edge.entry(slip.grant).or_default().insert((slip.seq, number));
        }
    }

    pub(super) fn remove(&mut self, number: u64) -> Option<UnkeptSlip> {
        let slip = self.all.remove(&number)?;
        if let Some(of_edge) = self.by_edge.get_mut(&slip.grant)
            && of_edge.remove(&(slip.seq, number))
            && of_edge.is_empty()
        {
            self.by_edge.remove(&slip.grant);
        }
        Some(slip)
    }

    /// The first position that waits on each of these edges.
    pub(super) fn limits(&self, edges: impl RangeBounds<GrantId>) -> impl Iterator<Item = (GrantId, u64)> {
        self.by_edge.range(edges).filter_map(|(grant, of_edge)| Some((*grant, of_edge.first()?.0)))
    }
}

impl FromIterator<(u64, UnkeptSlip)> for UnkeptSlips {
    fn from_iter<I: IntoIterator<Item = (u64, UnkeptSlip)>>(slips: I) -> Self {
        let mut all = Self::default();
        slips.into_iter().for_each(|(number, slip)| all.insert(number, slip));
        all
    }
}

impl Deref for UnkeptSlips {
    type Target = BTreeMap<u64, UnkeptSlip>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}
