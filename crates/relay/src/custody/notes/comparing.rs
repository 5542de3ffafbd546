//! Which notes a merge brings. Each side deals its notes into heaps, and only the heaps that differ are sent.

use bytes::Bytes;
use postern_wire::{DeviceId, Hash, Message, Partition, pb};

use super::{NO_GRANT, Note, Notes};
use crate::custody::Custody;
use crate::work::counted;

/// Fewer cost little more than their digest.
const COMPARED_MIN: usize = 4;
const NOTES_A_HEAP: usize = 32;
const HEAPS_MAX: usize = 256;

/// Ids are random, so their last bytes spread the notes evenly.
fn deal(notes: Vec<pb::Note>, count: usize) -> Vec<Vec<pb::Note>> {
    let mut heaps = vec![Vec::new(); count];
    for note in notes {
        let ids = [&note.device, &note.grant, &note.bundle];
        let byte = ids.iter().filter_map(|id| id.last()).fold(0, |all, byte| all ^ byte);
        heaps[usize::from(byte) % count].push(note);
    }
    heaps
}

fn digest(heap: &[pb::Note]) -> Bytes {
    let encode = |note: &pb::Note| {
        pb::Note { run: 0, seq: 0, is_for_leaving: false, is_for_value: false, ..note.clone() }
            .encode_length_delimited_to_vec()
    };
    let encoded: Vec<u8> = heap.iter().flat_map(encode).collect();
    Bytes::copy_from_slice(&Hash::of(&[&encoded]).first_half())
}

impl Notes {
    /// In an order that all relays share. A device waits for its `mailbox`, so that has only what bears on releases.
    fn list(
        &self,
        partition: Partition,
        mailbox: Option<DeviceId>,
        wanted: impl Fn(&Note) -> bool,
    ) -> Vec<pb::Note> {
        let mut mailboxes: Vec<_> = match mailbox {
            Some(device) => self.mailboxes.get_key_value(&device).into_iter().collect(),
            None => self.mailboxes.iter().filter(|(_, it)| it.partition == partition).collect(),
        };
        mailboxes.sort_unstable_by_key(|(device, _)| **device);
        let notes = mailboxes.into_iter().flat_map(|(device, it)| {
            let notes = counted(it.notes.iter()).filter(|(_, note)| wanted(note));
            notes.map(|(subject, note)| note.to_wire(*device, it.partition, *subject))
        });
        let bears_on_releases = |note: &pb::Note| !note.grant.is_empty() && note.grant != NO_GRANT.0[..];
        notes.filter(|note| mailbox.is_none() || bears_on_releases(note)).collect()
    }

    pub(crate) fn missing_from(
        &self,
        partition: Partition,
        mailbox: Option<DeviceId>,
        digests: &[Bytes],
    ) -> Vec<pb::Note> {
        let all = self.list(partition, mailbox, |_| true);
        if !(1..=HEAPS_MAX).contains(&digests.len()) {
            return all;
        }
        let heaps = deal(all, digests.len()).into_iter().zip(digests);
        heaps.filter(|(heap, theirs)| digest(heap) != **theirs).flat_map(|(heap, _)| heap).collect()
    }
}

impl Custody {
    /// For a summary. A note that the disk had no room for is left out, since it is written when it comes again.
    pub(crate) fn digest_notes(&mut self, partition: Partition, mailbox: Option<DeviceId>) -> Vec<Bytes> {
        let saved = self.notes.list(partition, mailbox, |note| note.at.is_some());
        if saved.len() < COMPARED_MIN {
            return Vec::new();
        }
        // These will not come again, and a piece may have come after its file's cancellation.
        saved.iter().for_each(|note| self.drop_what_is_fenced_by(note, false));
        let count = saved.len().div_ceil(NOTES_A_HEAP).min(HEAPS_MAX);
        deal(saved, count).iter().map(|heap| digest(heap)).collect()
    }
}
