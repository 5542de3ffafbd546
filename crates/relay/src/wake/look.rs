//! What waits in one mailbox, found in as many slices as that takes.

use postern_gate::{Stamp, Verdict};
use postern_wire::{GrantId, Hash, Place};

use crate::custody::{Directory, after};
use crate::view::View;
use crate::work::{self, Slice};

/// The edges on which valid bundles wait.
#[derive(Default)]
pub(super) struct Waiting {
    pub(super) held: Vec<GrantId>,
    /// Each with the run and the number of its last bundle.
    pub(super) releasable: Vec<(GrantId, u64, u64)>,
    /// Some of the releasable mail is.
    pub(super) is_urgent: bool,
}

impl Waiting {
    /// The same on every custodian, whatever the order of the edges.
    pub(super) fn digest(&self) -> u64 {
        let of_edge = |(grant, run, seq): &(GrantId, u64, u64)| {
            u128::from_be_bytes(Hash::of(&[&grant.0, &run.to_be_bytes(), &seq.to_be_bytes()]).first_half())
                as u64
        };
        self.releasable.iter().map(of_edge).fold(0, u64::wrapping_add).max(1)
    }
}

pub(super) struct Look {
    unseen: Vec<GrantId>,
    /// The edge within which the last slice ended.
    resumed: Option<(GrantId, Place)>,
    found: Waiting,
}

impl Look {
    pub(super) fn at(edges: Vec<GrantId>) -> Self {
        Self { unseen: edges, resumed: None, found: Waiting::default() }
    }

    /// The edge may then be found twice, which costs a needless call at most.
    pub(super) fn note_arrival(&mut self, grant: GrantId) {
        self.unseen.push(grant);
    }

    /// `None` if a slice was not enough.
    pub(super) fn go_on(&mut self, directory: &Directory, view: View) -> Option<Waiting> {
        let (late, slice) = (view.gate.time(view.now).unwrap_or_default().late, Slice::begin());
        while !slice.is_over() {
            let next = self.resumed.take().or_else(|| Some((self.unseen.pop()?, Place::default())));
            let Some((grant, from)) = next else { return Some(std::mem::take(&mut self.found)) };
            work::count(1);
            let Some(queue) = directory.queue(grant) else { continue };
            let found = queue.iter_from(from).find(|(_, entry)| entry.is_valid_at(late) || slice.is_over());
            let Some(((place, entry), last)) = found.zip(queue.last()) else { continue };
            if !entry.is_valid_at(late) {
                self.resumed = Some((grant, after(place)));
                break;
            }
            // The time of arrival is not in memory. This one may be earlier, which costs a needless call at most.
            let stamp = Stamp {
                expires_at: entry.expires_by(),
                received_at: entry.sent_at(),
                mission: None,
                untagged_at: None,
            };
            match view.gate.check(view.now, &directory[grant].terms, stamp) {
                Verdict::Release(_) => {
                    self.found.releasable.push((grant, last.run, last.seq));
                    self.found.is_urgent |= queue.has_urgent(late);
                }
                Verdict::Wait(_) => self.found.held.push(grant),
                Verdict::Notice(_) | Verdict::Refuse(_) => {}
            }
        }
        None
    }
}
