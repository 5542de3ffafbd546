//! Which of a peer's cards and grants a merge may bring.
//!
//! A seized relay that has the signing key too can forge any. It must not thereby reach the mail of a partition that it
//! does not keep, or change the keys of a device that is known to be elsewhere.

use postern_wire::{DeviceId, GrantId, Partition, Signable, pb};

use crate::custody::Directory;

/// Keeps those of the `merged` partition, and unknown ones of partitions that this relay does not keep, such as senders'.
pub(super) fn confine(
    papers: &mut pb::Directory,
    known: &Directory,
    merged: Partition,
    is_own: impl Fn(Partition) -> bool,
) {
    let may_come = |named: Partition, known: Option<Partition>| match known {
        Some(known) => named == merged && known == merged,
        None => named == merged || !is_own(named),
    };
    papers.cards.retain(|signed| {
        pb::DeviceCard::unverified(signed).is_ok_and(|card| {
            let known = DeviceId::parse(&card.device).ok().and_then(|device| known.card(device));
            may_come(card.partition, known.map(|it| it.partition))
        })
    });
    papers.grants.retain(|signed| {
        pb::Grant::unverified(signed).is_ok_and(|grant| {
            let known = GrantId::parse(&grant.grant).ok().and_then(|grant| known.edge(grant));
            grant.recipient_partition == merged && known.is_none_or(|it| it.partition == merged)
        })
    });
}

#[cfg(test)]
mod tests {
    use postern_store::{Config, MemoryDisk};
    use postern_wire::Message;

    use super::*;
    use crate::custody::Custody;

    /// A card and a grant for each id, in that partition.
    fn papers(all: &[(u8, Partition)]) -> pb::Directory {
        let signed = |payload: Vec<u8>| pb::Signed { payload: payload.into(), ..Default::default() };
        let both = |&(id, partition): &(u8, Partition)| {
            let [device, grant, sender, recipient] = [(); 4].map(|()| DeviceId([id; 16]).to_bytes());
            let card = pb::DeviceCard { device, partition, ..Default::default() };
            let grant =
                pb::Grant { grant, sender, recipient, recipient_partition: partition, ..Default::default() };
            (signed(card.encode_to_vec()), signed(grant.encode_to_vec()))
        };
        let (cards, grants) = all.iter().map(both).unzip();
        pb::Directory { cards, grants, through: 0 }
    }

    #[test]
    fn a_peer_brings_no_paper_for_the_mail_of_another_partition() {
        let mut custody =
            Custody::open(Box::new(MemoryDisk::new(0)), Config::tiny(), Default::default()).unwrap().custody;
        custody.mail_mut().adopt(&papers(&[(1, 0), (2, 1), (3, 2)])).unwrap();
        let mut brought = papers(&[(1, 0), (4, 0), (5, 2), (1, 1), (2, 0), (2, 1), (3, 0), (3, 2), (6, 1)]);
        confine(&mut brought, custody.directory(), 0, |partition| partition < 2);
        assert_eq!(brought.cards, papers(&[(1, 0), (4, 0), (5, 2)]).cards);
        assert_eq!(brought.grants, papers(&[(1, 0), (4, 0)]).grants);
    }
}
