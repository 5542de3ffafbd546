//! The signed placement, in a form for quick look-ups.

use postern_wire::{IdMap, IdSet, Partition, PublicKey, RelayId, WireError, pb};

/// A bundle or a clearance counts once this many zones have fsynced it. Any as many then hold all that counts.
pub(crate) const ZONES_NEEDED: usize = 2;

pub(crate) struct Member {
    pub(crate) zone: String,
    pub(crate) address: String,
    pub(crate) key: PublicKey,
    /// Nobody waits for its copies.
    pub(crate) is_written_off: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Custodian {
    pub(crate) relay: RelayId,
    /// Its copies count towards two zones once this epoch has taken effect.
    pub(crate) since: u64,
    /// The `since` of the custodian that it replaced, while that one is listed as former. Otherwise 0.
    pub(crate) follows: u64,
}

impl Custodian {
    /// It may lack all that came before it, such as receipts and wake tokens. An heir does so for up to a minute.
    pub(crate) fn is_newcomer(&self) -> bool {
        self.follows > 0
    }
}

/// A span of epochs in which one custodian's copies do not count.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Vacancy {
    /// The custodian in that zone now.
    pub(crate) relay: RelayId,
    pub(crate) from: u64,
    pub(crate) until: Option<u64>,
    /// See [`pb::Vacancy::paired`].
    pub(crate) paired: u64,
}

#[derive(Default)]
struct Custodians {
    present: Vec<Custodian>,
    former: Vec<RelayId>,
    vacancy: Option<Vacancy>,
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
            let is_written_off = placement.written_off.contains(&(ids.len() as u32));
            ids.push(id);
            members.insert(id, Member { zone, address, key: PublicKey::parse(&key)?, is_written_off });
        }
        let id = |index: &u32| ids.get(*index as usize).copied().ok_or(WireError::Malformed("placement"));
        let parse = |custody: &pb::Custody| -> Result<Custodians, WireError> {
            let follows = custody.follows.iter().copied().chain(std::iter::repeat(0));
            let custodians = custody.custodians.iter().zip(&custody.since).zip(follows);
            let vacancy = |pb::Vacancy { zone, from, until, paired }| {
                let index = custody.custodians.get(zone as usize).ok_or(WireError::Malformed("placement"))?;
                id(index).map(|relay| Vacancy { relay, from, until, paired })
            };
            Ok(Custodians {
                present: custodians
                    .map(|((index, &since), follows)| {
                        id(index).map(|relay| Custodian { relay, since, follows })
                    })
                    .collect::<Result<_, _>>()?,
                vacancy: custody.vacancy.map(vacancy).transpose()?,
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

    pub(crate) fn is_written_off(&self, relay: RelayId) -> bool {
        self.members.get(&relay).is_some_and(|member| member.is_written_off)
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

    /// The relays that keep no partition, so that nobody has a reason to dial them, and that `own` looks after.
    /// Each has the custodians of one partition for that.
    pub(crate) fn idle_wards(&self, own: RelayId) -> impl Iterator<Item = RelayId> {
        let custodians = self.partitions.iter().flat_map(|it| &it.present);
        let busy = IdSet::from_iter(custodians.map(|custodian| custodian.relay));
        let is_ward = move |relay: &RelayId| {
            let partition = u32::from(relay.0[0]).checked_rem(self.partitions().end);
            !busy.contains(relay)
                && !self.is_written_off(*relay)
                && partition.is_some_and(|partition| self.custodian(partition, own).is_some())
        };
        self.members.keys().copied().filter(is_ward)
    }

    /// The newest epoch that changed the partition's custodians.
    pub(crate) fn version(&self, partition: Partition) -> u64 {
        self.custodians(partition).iter().map(|custodian| custodian.since).max().unwrap_or(0)
    }

    /// The partition's latest, which may be over.
    pub(crate) fn vacancy(&self, partition: Partition) -> Option<Vacancy> {
        self.partitions.get(partition as usize)?.vacancy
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
