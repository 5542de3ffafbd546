//! Taking receipts in, and letting them go.

use postern_store::{Location, Room};
use postern_wire::limits::{
    EDGE_RECEIPTS_ASSURED, RECEIPT_VALIDITY_MAX, RECIPIENT_RECEIPTS_MAX, VALIDITY_CLOCK_SLACK,
};
use postern_wire::{DeviceId, GrantId, Partition, PublicKey, Receipt, Time};

use super::receipts::{RECENT_RUNS, Receipts, run_key};
use super::{MailWriter, record};

pub(crate) enum Unkept {
    /// Covered by one that is here, or for another relay's partition.
    NotNeeded,
    UnknownGrant,
    /// Its recipient's card has yet to come, or is under a retired key.
    UnknownKey(DeviceId),
}

impl MailWriter<'_> {
    /// Whether to take a receipt from its device, which can make up any number. A peer's needs no room.
    /// One that frees nothing is no loss if it is turned down, and one that would leaves its bundles waiting.
    pub(crate) fn has_room_for(&self, receipt: &Receipt, now_at_latest: Time) -> bool {
        let Some(edge) = self.mail.directory.edges.get(&receipt.grant) else { return false };
        let queue = edge.queue.as_deref();
        let frees = || queue.is_some_and(|queue| queue.holds_up_to(&receipt.place));
        let is_within = |share| {
            queue.is_none_or(|it| {
                it.receipts.len() < share || it.receipts.get(run_key(&receipt.place)).is_some()
            })
        };
        let recipient = &self.mail.directory.devices[&edge.terms.recipient];
        // With that many on each of its edges, a hub could fill a relay with receipts that it has made up.
        let share = (RECIPIENT_RECEIPTS_MAX / recipient.incoming.len().max(1))
            .clamp(RECENT_RUNS, EDGE_RECEIPTS_ASSURED);
        let has_quota = || is_within(EDGE_RECEIPTS_ASSURED) || recipient.receipts < RECIPIENT_RECEIPTS_MAX;
        receipt.lane == edge.lane
            && receipt.expires_at <= Some(now_at_latest + RECEIPT_VALIDITY_MAX + VALIDITY_CLOCK_SLACK)
            && (is_within(share) || frees() && has_quota())
            && (self.store.room() == Room::Plenty || frees())
    }

    /// Whether the receipt is news, and yet names no bundle that waits here.
    pub(crate) fn frees_nothing(&self, receipt: &Receipt) -> bool {
        let queue = self.mail.directory.queue(receipt.grant);
        queue.is_none_or(|queue| !queue.holds_up_to(&receipt.place) && !queue.is_acknowledged(&receipt.place))
    }

    /// The key that has to vouch for a peer's receipt, if that is news and its partition `is_own`.
    pub(crate) fn signer_of(
        &mut self,
        receipt: &Receipt,
        is_own: impl FnOnce(Partition) -> bool,
    ) -> Result<PublicKey, Unkept> {
        self.open_lane(receipt.grant);
        let directory = &self.mail.directory;
        let edge = directory.edge(receipt.grant).ok_or(Unkept::UnknownGrant)?;
        let is_wanted = edge.queue.as_ref().is_none_or(|it| it.wants_receipt(self.store, &receipt.place));
        if !(is_own(edge.partition) && is_wanted) {
            return Err(Unkept::NotNeeded);
        }
        let recipient = edge.terms.recipient;
        directory.card(recipient).and_then(|card| card.key).ok_or(Unkept::UnknownKey(recipient))
    }

    /// Stores a receipt that is known to be its recipient's, and frees what it names. Returns its partition and that
    /// recipient, if it was news and the partition `is_own`.
    pub(crate) fn acknowledge(
        &mut self,
        receipt: &Receipt,
        bytes: &[u8],
        is_own: impl FnOnce(Partition) -> bool,
    ) -> Option<(Partition, DeviceId)> {
        let mut open = self.open_edge(receipt.grant).filter(|open| is_own(open.edge.partition))?;
        let owner = (open.edge.partition, open.edge.terms.recipient);
        let freed = open.take_receipt(receipt, bytes, |store| record::append_receipt(store, bytes))?;
        freed.into_iter().for_each(|place| self.free_through(receipt.grant, place));
        Some(owner)
    }

    /// Frees the records that `change` gives up. Returns how many those are.
    pub(super) fn change_receipts<I: IntoIterator<Item = Location>>(
        &mut self,
        grant: GrantId,
        change: impl FnOnce(&mut Receipts) -> I,
    ) -> usize {
        self.open_edge(grant).map_or(0, |mut edge| edge.change_receipts(change))
    }
}

#[cfg(test)]
mod tests {
    use postern_store::{Config, MemoryDisk, Store};
    use postern_wire::{BootTime, DeviceId, Hash, Header, IdSet, Message, Place, TimeBounds, pb};

    use super::super::{Entry, Expiry, LettingGo, Mail};
    use super::*;
    use crate::work::steps_taken;

    const RECIPIENT: DeviceId = DeviceId([9; 16]);

    fn receipt(edge: u8, run: u64, seq: u64) -> Receipt {
        let place = Place { first: run, run, seq, parent: run - 1 };
        Receipt {
            grant: GrantId([edge; 16]),
            place,
            serial: seq,
            expires_at: Some(Time(1)),
            ..Receipt::default()
        }
    }

    /// A receipt for a bundle that waits.
    fn for_waiting(writer: &mut MailWriter, edge: u8, run: u64, seq: u64) -> Receipt {
        let receipt @ Receipt { grant, place, .. } = receipt(edge, run, seq);
        let header = Header {
            suite: 1,
            sender_epoch: 0,
            recipient_epoch: 0,
            grant,
            place,
            expires_at: Time(1),
            horizon: Time(1),
            body_bytes: 1,
            body_hash: Hash::of(&[]),
            ..Header::default()
        };
        let at = record::append_receipt(writer.store, &[0]);
        writer.index(grant, place, Entry::new(at, &header, TimeBounds::default(), None, true), false);
        receipt
    }

    fn is_news(writer: &mut MailWriter, receipt: &Receipt) -> bool {
        writer.acknowledge(receipt, &[0], |_| true).is_some()
    }

    #[test]
    fn a_full_quota_stops_only_new_runs_on_edges_that_have_had_their_share() {
        let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::default(), |_, _| ()).unwrap();
        let mut mail = Mail::default();
        let mut writer = mail.writer(&mut store);
        for edge in [1, 2] {
            let (grant, recipient) = (GrantId([edge; 16]).to_bytes(), RECIPIENT.to_bytes());
            let grant = pb::Grant { sender: grant.clone(), grant, recipient, ..Default::default() };
            let signed = pb::Signed { payload: grant.encode_to_vec().into(), ..Default::default() };
            let news = pb::Directory { grants: vec![signed], ..Default::default() };
            writer.adopt(&news).unwrap();
        }
        let share = EDGE_RECEIPTS_ASSURED as u64;
        (1..=share).for_each(|run| assert!(is_news(&mut writer, &receipt(1, run, run))));
        let count = &mut writer.mail.directory.devices.get_mut(&RECIPIENT).unwrap().receipts;
        assert_eq!(std::mem::replace(count, RECIPIENT_RECEIPTS_MAX - 1), EDGE_RECEIPTS_ASSURED);

        let [last, over] = [1, 2].map(|more| for_waiting(&mut writer, 1, share + more, share + more));
        assert!(writer.has_room_for(&last, Time(0)) && is_news(&mut writer, &last));
        assert!(!writer.has_room_for(&over, Time(0)));
        for assured in [for_waiting(&mut writer, 1, share, share + 1), for_waiting(&mut writer, 2, 1, 1)] {
            assert!(writer.has_room_for(&assured, Time(0)));
        }
        writer.change_receipts(GrantId([1; 16]), |receipts| {
            receipts.remove_some(&mut None, |(first, _), _| first == 1)
        });
        assert!(writer.has_room_for(&over, Time(0)));
    }

    #[test]
    fn a_hub_can_make_up_only_a_few_receipts_on_each_edge_and_still_signs_for_what_waits() {
        let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::default(), |_, _| ()).unwrap();
        let mut mail = Mail::default();
        let mut writer = mail.writer(&mut store);
        let (id, recipient) = (GrantId([1; 16]).to_bytes(), RECIPIENT.to_bytes());
        let terms = pb::Grant { sender: id.clone(), grant: id, recipient, ..Default::default() };
        let signed = pb::Signed { payload: terms.encode_to_vec().into(), ..Default::default() };
        writer.adopt(&pb::Directory { grants: vec![signed], ..Default::default() }).unwrap();
        let hub = writer.mail.directory.devices.get_mut(&RECIPIENT).unwrap();
        hub.incoming.resize(400_000, GrantId([2; 16]));
        hub.receipts = RECIPIENT_RECEIPTS_MAX;

        let is_taken =
            |writer: &mut MailWriter, it: Receipt| writer.has_room_for(&it, Time(0)) && is_news(writer, &it);
        let made_up = (1..100).filter(|run| is_taken(&mut writer, receipt(1, *run, *run))).count();
        assert_eq!(made_up, RECENT_RUNS);
        for run in 100..200 {
            let for_bundle = for_waiting(&mut writer, 1, run, run);
            assert!(is_taken(&mut writer, for_bundle));
        }
    }

    #[test]
    fn the_receipts_of_many_runs_are_written_off_dropped_and_let_go_in_many_steps() {
        const RUNS: u64 = 150_000;
        let (mut store, _) = Store::open(Box::new(MemoryDisk::new(0)), Config::default(), |_, _| ()).unwrap();
        let mut mail = Mail::default();
        let mut writer = mail.writer(&mut store);
        let grant = GrantId([1; 16]);
        let (id, recipient) = (grant.to_bytes(), RECIPIENT.to_bytes());
        let terms = pb::Grant { sender: id.clone(), grant: id, recipient, ..Default::default() };
        let signed = pb::Signed { payload: terms.encode_to_vec().into(), ..Default::default() };
        writer.adopt(&pb::Directory { grants: vec![signed], ..Default::default() }).unwrap();
        let sign_all =
            |writer: &mut MailWriter| (1..=RUNS).for_each(|run| _ = is_news(writer, &receipt(1, run, run)));
        let left = |writer: &MailWriter| writer.mail.directory.devices[&RECIPIENT].receipts as u64;
        let in_steps = |step: &mut dyn FnMut()| {
            for _ in 0..100 {
                let before = steps_taken();
                step();
                assert!(steps_taken() - before < RUNS / 3);
            }
        };

        sign_all(&mut writer);
        let receipts = &writer.mail.directory.queue(grant).unwrap().receipts;
        let lost = IdSet::from_iter(receipts.iter().step_by(2).map(|(_, held)| held.at));
        let mut search = writer.begin_search(&|at| lost.contains(&at));
        in_steps(&mut || _ = writer.write_off(&mut search, &|at| lost.contains(&at)));
        assert!(search.is_done() && left(&writer) == RUNS / 2);

        sign_all(&mut writer);
        let mut expiry = Expiry::default();
        in_steps(&mut || expiry.step(&mut writer, BootTime::default(), Time(86_400_000)));
        assert_eq!(left(&writer), RECENT_RUNS as u64);

        sign_all(&mut writer);
        let mut plan = LettingGo::of_all_but(vec![false]);
        in_steps(&mut || _ = writer.let_go(&mut plan));
        assert!(writer.mail.directory.edge(grant).is_none() && writer.mail.budget().held == 0);
    }
}
