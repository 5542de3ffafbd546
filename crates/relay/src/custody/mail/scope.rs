//! Narrows a merge of a large partition down to the edges on which a peer can have anything to give.
//!
//! Those are the edges on which it holds bundles, and those whose receipts differ. The first it simply names. For the
//! second, both deal the partition's edges into heaps, and compare a digest of each heap's receipts. So no bundle depends
//! on a digest, and neither relay has to remember an earlier merge.

use bytes::Bytes;
use postern_wire::{DeviceId, GrantId, Hash, Partition, WireError, pb};

use super::Directory;
use crate::work;

/// At 400,000 edges, a receipt that differs costs the comparison of a hundred.
const HEAPS_MAX: usize = 4_096;
/// More would lie in nearly every heap.
const NAMED_MAX: usize = 4 * HEAPS_MAX;

/// Ids are random.
fn heap_of(GrantId([.., high, low]): GrantId, heaps: usize) -> usize {
    usize::from(u16::from_be_bytes([high, low])) % heaps
}

/// A digest of the receipts in each heap, in any order.
pub(super) struct Heaps(Vec<u128>);

impl Heaps {
    pub(super) fn for_edges(count: usize) -> Self {
        Self(vec![0; count.next_multiple_of(8).min(HEAPS_MAX)])
    }

    /// Takes the digests of one edge's receipts. They are hashed with its id, since senders choose the runs' ids.
    pub(super) fn replace(&mut self, grant: GrantId, old: u128, new: u128) {
        let term = |digest: u128| match digest {
            0 => 0,
            _ => u128::from_be_bytes(Hash::of(&[&grant.0, &digest.to_be_bytes()]).first_half()),
        };
        if old != new {
            let heap = heap_of(grant, self.0.len());
            self.0[heap] = self.0[heap].wrapping_add(term(new)).wrapping_sub(term(old));
        }
    }

    /// A bit for each heap. `None` if the peer has another number of heaps.
    fn differences(&self, theirs: &[u8]) -> Option<Vec<u8>> {
        let (theirs, mut bits) = (theirs.as_chunks().0, vec![0; self.0.len() / 8]);
        for (heap, (own, theirs)) in self.0.iter().zip(theirs).enumerate() {
            bits[heap / 8] |= u8::from(*own != u128::from_be_bytes(*theirs)) << (heap % 8);
        }
        (theirs.len() == self.0.len()).then_some(bits)
    }
}

fn is_in_heaps(bits: &[u8], grant: GrantId) -> bool {
    let heap = heap_of(grant, 8 * bits.len());
    bits[heap / 8] >> (heap % 8) & 1 == 1
}

/// The edges of a partition, or of one mailbox in it.
#[derive(Clone, Copy)]
pub(crate) struct Compared {
    pub(crate) partition: Partition,
    pub(crate) mailbox: Option<DeviceId>,
}

impl Directory {
    pub(crate) fn is_hub(&self, device: DeviceId) -> bool {
        self.indexes.is_hub(device)
    }

    /// For [`pb::Summary::heaps`]. `None` if there are so few edges that a summary should list them all.
    pub(crate) fn digest_heaps(&self, Compared { partition, mailbox }: Compared) -> Option<Bytes> {
        let Heaps(digests) = &self.indexes.shelf(partition)?.receipts;
        // With few receipts, a summary is shorter than the digests. But a hub does not wait for the walk.
        let has_many_receipts = self.shelf(partition)?.receipts >= digests.len() / 2;
        mailbox.map_or(has_many_receipts, |device| self.indexes.is_hub(device)).then_some(())?;
        Some(digests.iter().flat_map(|digest| digest.to_be_bytes()).collect())
    }

    /// Where this relay may have what the owner of these `heaps` lacks. `None` if nowhere.
    pub(crate) fn find_scope(
        &self,
        Compared { partition, mailbox }: Compared,
        heaps: &[u8],
    ) -> Option<pb::Scope> {
        let differences = self.indexes.shelf(partition).and_then(|it| it.receipts.differences(heaps));
        let mut waiting = mailbox.map_or_else(|| self.list_waiting_on(partition), |it| self.list_waiting(it));
        let Some(bits) = differences.filter(|_| waiting.len() <= NAMED_MAX) else {
            return Some(pb::Scope { heaps: vec![u8::MAX].into(), ..Default::default() });
        };
        waiting.retain(|grant| !is_in_heaps(&bits, *grant));
        let is_empty = waiting.is_empty() && bits.iter().all(|bits| *bits == 0);
        let grants = waiting.iter().map(|grant| grant.to_bytes()).collect();
        (!is_empty).then(|| pb::Scope { heaps: bits.into(), grants, ..Default::default() })
    }

    /// For a job that goes through them in several turns. Any may be gone by then.
    pub(crate) fn list_compared(
        &self,
        Compared { partition, mailbox }: Compared,
        scope: Option<&pb::Scope>,
    ) -> Result<Vec<GrantId>, WireError> {
        let all = match mailbox {
            Some(device) => self.devices.get(&device).map_or(&[][..], |device| &device.incoming),
            None => self.shelved(partition),
        };
        let Some(pb::Scope { heaps, grants, .. }) = scope else {
            return Ok(work::listed(all.iter().copied()));
        };
        let mut listed: Vec<_> =
            grants.iter().map(|grant| GrantId::parse(grant)).collect::<Result<_, _>>()?;
        if heaps.iter().any(|bits| *bits != 0) {
            work::count_copied(all.len());
            listed.extend(all.iter().filter(|grant| is_in_heaps(heaps, **grant)));
        }
        Ok(listed)
    }
}
