//! The signed placement, in a form for quick look-ups.

use postern_wire::{IdMap, Partition, PublicKey, RelayId, WireError, pb};

pub(crate) struct Member {
    pub(crate) zone: String,
    pub(crate) address: String,
    pub(crate) key: PublicKey,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Custodian {
    pub(crate) relay: RelayId,
    /// Its copies count towards two zones once this epoch has taken effect.
    pub(crate) since: u64,
}

#[derive(Default)]
struct Custodians {
    present: Vec<Custodian>,
    former: Vec<RelayId>,
}

#[derive(Default)]
pub(crate) struct Layout {
    pub(crate) epoch: u64,
    pub(crate) members: IdMap<RelayId, Member>,
    partitions: Vec<Custodians>,
    pub(crate) authorities: Vec<pb::Contact>,
}

impl Layout {
    pub(crate) fn parse(placement: pb::Placement) -> Result<Self, WireError> {
        let (mut ids, mut members) = (Vec::new(), IdMap::default());
        for pb::RelayCard { relay, zone, address, key } in placement.relays {
            let id = RelayId::parse(&relay)?;
            ids.push(id);
            members.insert(id, Member { zone, address, key: PublicKey::parse(&key)? });
        }
        let id = |index: &u32| ids.get(*index as usize).copied().ok_or(WireError::Malformed("placement"));
        let parse = |custody: &pb::Custody| -> Result<Custodians, WireError> {
            let custodians = custody.custodians.iter().zip(&custody.since);
            Ok(Custodians {
                present: custodians
                    .map(|(index, &since)| id(index).map(|relay| Custodian { relay, since }))
                    .collect::<Result<_, _>>()?,
                former: custody.former.iter().map(id).collect::<Result<_, _>>()?,
            })
        };
        let partitions = placement.partitions.iter().map(parse).collect::<Result<_, _>>()?;
        Ok(Self { epoch: placement.epoch, members, partitions, authorities: placement.authorities })
    }

    pub(crate) fn partitions(&self) -> std::ops::Range<Partition> {
        0..self.partitions.len() as Partition
    }

    pub(crate) fn custodians(&self, partition: Partition) -> &[Custodian] {
        self.partitions.get(partition as usize).map_or(&[], |it| &it.present)
    }

    pub(crate) fn former(&self, partition: Partition) -> &[RelayId] {
        self.partitions.get(partition as usize).map_or(&[], |it| &it.former)
    }

    pub(crate) fn custodian(&self, partition: Partition, relay: RelayId) -> Option<Custodian> {
        self.custodians(partition).iter().find(|custodian| custodian.relay == relay).copied()
    }

    /// The partition's custodians other than `own`.
    pub(crate) fn co_custodians(&self, partition: Partition, own: RelayId) -> impl Iterator<Item = RelayId> {
        self.custodians(partition).iter().map(|custodian| custodian.relay).filter(move |relay| *relay != own)
    }

    /// Those to merge from: the co-custodians, and the replaced custodians.
    pub(crate) fn sources(&self, partition: Partition, own: RelayId) -> impl Iterator<Item = RelayId> {
        self.co_custodians(partition, own)
            .chain(self.former(partition).iter().copied().filter(move |relay| *relay != own))
    }

    /// The newest epoch that changed the partition's custodians.
    pub(crate) fn version(&self, partition: Partition) -> u64 {
        self.custodians(partition).iter().map(|custodian| custodian.since).max().unwrap_or(0)
    }

    /// Whether `own`, having merged from the relays in `answers` (each with whether it was whole), has
    /// every bundle that was accepted before, whatever its own disk has lost. If not, those that it lacks.
    pub(crate) fn still_to_merge(
        &self,
        partition: Partition,
        own: RelayId,
        answers: &[(RelayId, bool)],
    ) -> Vec<RelayId> {
        if self.co_custodians(partition, own).all(|co_custodian| answers.contains(&(co_custodian, true))) {
            return Vec::new();
        }
        self.sources(partition, own)
            .filter(|source| answers.iter().all(|(relay, _)| relay != source))
            .collect()
    }

    pub(crate) fn contacts(&self, partition: Partition) -> Vec<pb::Contact> {
        let contact = |member: &Member| pb::Contact {
            address: member.address.clone(),
            key: member.key.to_bytes(),
            zone: member.zone.clone(),
        };
        self.custodians(partition).iter().map(|custodian| contact(&self.members[&custodian.relay])).collect()
    }
}
