//! Drops the mail, grants and cards of partitions that have moved away, a slice at a time.

use postern_wire::{GrantId, Partition};

use super::MailWriter;
use crate::work::Slice;

/// Each takes a look at the lists of its two devices, so they are forgotten together.
const EDGES_FORGOTTEN_AT_ONCE: usize = 1_024;

pub(crate) struct LettingGo {
    /// By partition.
    kept: Vec<bool>,
    /// What is left: whole partitions, and edges of the present one.
    partitions: Vec<Partition>,
    edges: Vec<GrantId>,
}

impl LettingGo {
    pub(crate) fn of_all_but(kept: Vec<bool>) -> Self {
        let partitions =
            (0..).zip(&kept).filter(|(_, kept)| !**kept).map(|(partition, _)| partition).collect();
        Self { kept, partitions, edges: Vec::new() }
    }

    pub(in crate::custody) fn keeps(&self, partition: Partition) -> bool {
        self.kept.get(partition as usize) != Some(&false)
    }
}

impl MailWriter<'_> {
    /// Returns whether all is gone. An edge's grant stays if its sender's partition is kept.
    pub(in crate::custody) fn let_go(&mut self, plan: &mut LettingGo) -> bool {
        let (slice, mut unneeded) = (Slice::begin(), Vec::new());
        while !slice.is_over() && unneeded.len() < EDGES_FORGOTTEN_AT_ONCE {
            let Some(&grant) = plan.edges.last() else {
                let Some(partition) = plan.partitions.pop() else { break };
                plan.edges = self.mail.directory.shelved(partition).to_vec();
                continue;
            };
            if self.purge_some(grant) {
                let mut next = None;
                self.change_receipts(grant, |receipts| receipts.remove_some(&mut next, |_, _| true));
                if next.is_some() {
                    continue;
                }
                plan.edges.pop();
                let Some(edge) = self.mail.directory.edges.get_mut(&grant) else { continue };
                edge.queue = None;
                unneeded.extend((!plan.keeps(edge.sender_partition)).then_some(grant));
            }
        }
        self.mail.directory.forget_edges(self.store, &unneeded);
        plan.edges.is_empty() && plan.partitions.is_empty()
    }

    /// Drops the cards that neither a kept partition nor an edge needs. Returns whether there were any.
    pub(crate) fn forget_cards(&mut self, plan: &LettingGo) -> bool {
        self.mail.directory.forget_devices(self.store, &|partition| plan.keeps(partition))
    }
}

#[cfg(test)]
mod tests {
    use postern_store::{Config, MemoryDisk, Store};
    use postern_wire::{DeviceId, Header, Message, Place, PublicKey, TimeBounds, pb};

    use super::super::{Entry, Mail, record};
    use super::*;
    use crate::work::steps_taken;

    #[test]
    fn a_large_partition_goes_in_many_short_steps_and_only_what_others_need_stays() {
        const EDGES: u32 = 5_000;
        const BUNDLES: u64 = 200_000;
        let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::default(), |_, _| ()).unwrap();
        let mut mail = Mail::default();
        let mut writer = mail.writer(&mut store);
        let id = |number: u32| GrantId(u128::from(number).to_be_bytes());
        let signed = |number| {
            // The first edge ends in the kept partition, and the second begins there.
            let grant = pb::Grant {
                grant: id(number).to_bytes(),
                sender: id(number).to_bytes(),
                recipient: id(number + EDGES).to_bytes(),
                recipient_partition: (number != 0).into(),
                sender_partition: (number != 1).into(),
                ..Default::default()
            };
            pb::Signed { payload: grant.encode_to_vec().into(), ..Default::default() }
        };
        writer
            .adopt(&pb::Directory { grants: (0..EDGES).map(signed).collect(), ..Default::default() })
            .unwrap();
        for (edge, seq) in (1..=BUNDLES).map(|seq| (2, seq)).chain([(0, 1), (1, 1)]) {
            let at = record::append_receipt(writer.store, &[0]);
            let entry = Entry::new(at, &Header::default(), TimeBounds::default(), None, true);
            writer.index(id(edge), Place { first: 1, run: 1, seq, parent: 0 }, entry, false);
        }

        let (mut plan, mut is_done) = (LettingGo::of_all_but(vec![true, false]), false);
        while !is_done {
            let before = steps_taken();
            is_done = writer.let_go(&mut plan);
            assert!(steps_taken() - before < BUNDLES / 3);
        }
        assert!(!writer.forget_cards(&plan));
        let directory = mail.directory();
        let bundles = [0, 1].map(|edge| directory[id(edge)].queue.as_ref().map(|queue| queue.bundles));
        assert_eq!((bundles, directory.count_edges(), directory.devices.len()), ([Some(1), None], 2, 4));
        assert_eq!(directory.shelved(1), [id(1)]);
    }

    #[test]
    fn a_dropped_card_names_its_caller_only_for_a_partition_elsewhere_and_until_a_retirement() {
        let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::default(), |_, _| ()).unwrap();
        let (mut mail, device, key) = (Mail::default(), DeviceId([1; 16]), PublicKey([2; 32]));
        let card = pb::DeviceCard {
            device: device.to_bytes(),
            signing_key: key.to_bytes(),
            partition: 1,
            ..Default::default()
        };
        let cards = vec![pb::Signed { payload: card.encode_to_vec().into(), ..Default::default() }];
        let mut writer = mail.writer(&mut store);
        writer.adopt(&pb::Directory { cards, ..Default::default() }).unwrap();
        assert!(writer.forget_cards(&LettingGo::of_all_but(vec![true, false])));

        assert!(mail.directory.card(device).is_none());
        assert_eq!(mail.directory.caller(device, |kept| kept == 0), Some((key, 1)));
        assert_eq!(mail.directory.caller(device, |_| true), None, "the phone may have been replaced since");
        mail.directory.retire_before(1);
        assert_eq!(mail.directory.caller(device, |_| false), None, "the card may have been planted");
    }
}
