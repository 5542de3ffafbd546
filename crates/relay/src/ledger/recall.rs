//! Gives a restored authority what it has lost, a frame at a time.

use std::collections::VecDeque;

use postern_wire::FrameBudget;
use postern_wire::{Partition, pb};

use super::Ledger;
use crate::custody::{Custody, Directory, Paper, SignedKind};
use crate::work::{self, Slice};

const RECORDS_PER_FRAME: usize = 1_000;

/// The frames of an answer that have yet to be sent.
pub(crate) struct Recalling(VecDeque<Part>);

enum Part {
    Ready(Box<pb::Recalled>),
    /// They are looked up and encoded only when their frame is due.
    Papers(Papers),
}

/// The cards, and then each partition's grants.
struct Papers {
    after: u64,
    listed: Vec<Paper>,
    partitions: Vec<Partition>,
}

impl Ledger {
    pub(crate) fn recall(
        &self,
        custody: &Custody,
        asked: &pb::Recall,
        clearances: &[pb::Clear],
    ) -> Recalling {
        let signed_records = custody.signed_records();
        let keys = pb::Recalled {
            signers: self.keys.signers_after(0),
            placement: signed_records
                .newest(SignedKind::Placement)
                .filter(|_| self.layout.epoch > asked.placement_after),
            bulletin: signed_records.newest(SignedKind::Bulletin),
            ..Default::default()
        };
        let revocations = self.gate.revocations.after(asked.revocations_after);
        let revocations = revocations
            .map(|(signed, _)| pb::Recalled { revocations: vec![signed.clone()], ..Default::default() });
        let papers = Papers {
            after: asked.directory_after,
            listed: custody.directory().list_devices().into_iter().map(Paper::Card).collect(),
            partitions: custody.directory().shelves().map(|(partition, _)| partition).collect(),
        };
        let clearances = clearances.chunks(RECORDS_PER_FRAME).filter(|_| asked.directory_after == 0);
        let clearances =
            clearances.map(|part| pb::Recalled { clearances: part.to_vec(), ..Default::default() });

        let ready = |frame| Part::Ready(Box::new(frame));
        let mut parts = VecDeque::from([ready(keys)]);
        parts.extend(revocations.map(ready));
        parts.push_back(Part::Papers(papers));
        parts.extend(clearances.map(ready));
        Recalling(parts)
    }
}

impl Recalling {
    pub(crate) fn next_frame(&mut self, directory: &Directory, bytes_max: usize) -> Option<pb::Recalled> {
        let frame = match self.0.pop_front()? {
            Part::Ready(frame) => *frame,
            Part::Papers(mut papers) => {
                let part = papers.take_some(directory, FrameBudget::new(bytes_max));
                if !(papers.listed.is_empty() && papers.partitions.is_empty()) {
                    self.0.push_front(Part::Papers(papers));
                }
                pb::Recalled { directory: Some(part), ..Default::default() }
            }
        };
        Some(pb::Recalled { more: !self.0.is_empty(), ..frame })
    }
}

impl Papers {
    /// A slice may find none that is new enough.
    fn take_some(&mut self, directory: &Directory, mut budget: FrameBudget) -> pb::Directory {
        let (mut part, slice) = (pb::Directory::default(), Slice::begin());
        while part.cards.len() + part.grants.len() < RECORDS_PER_FRAME && !slice.is_over() {
            let Some(paper) = self.listed.pop() else {
                let Some(partition) = self.partitions.pop() else { break };
                self.listed = work::listed(directory.shelved(partition).iter().copied().map(Paper::Grant));
                continue;
            };
            if directory.number(paper) > Some(self.after)
                && let Some(signed) = directory.signed(paper)
            {
                if !budget.take(&signed) {
                    self.listed.push(paper);
                    break;
                }
                let list = if let Paper::Card(_) = paper { &mut part.cards } else { &mut part.grants };
                list.push(signed);
            }
        }
        part
    }
}
