//! The hash-chained list, and what the authority knows about each entry besides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use postern_wire::pb::MeasureKind;
use postern_wire::{GrantId, Hash, Partition, RelayId, RequestId, Signable, Time, pb};
use serde::{Deserialize, Serialize};

use super::measures::subjects;
use super::operators::Issue;
use super::table::Table;
use crate::proto::Proto;

/// A revocation before it has a number.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Order {
    pub request: RequestId,
    pub issue: Issue,
    pub reason: String,
    pub measures: Vec<Proto<pb::Measure>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Revocation {
    pub request: RequestId,
    pub issue: Issue,
    pub reason: String,
    pub signed: Proto<pb::Signed>,
    pub hash: Hash,
    pub committed_at: Option<Time>,
    /// For each partition with a mailbox that it closed: the relays that could have released from it.
    pub custodians: Arc<BTreeMap<Partition, Vec<RelayId>>>,
    /// Encoded `Testimony` messages. A long one is its parts, end to end.
    pub testimony: BTreeMap<RelayId, Bytes>,
}

impl Revocation {
    pub(crate) fn measures(&self) -> Vec<pb::Measure> {
        pb::Revocation::unverified(&self.signed.0).unwrap_or_default().measures
    }

    fn discards(&self) -> Vec<GrantId> {
        let measures = self.measures();
        let discards = measures.iter().filter(|measure| measure.kind() == MeasureKind::DiscardQuarantine);
        discards.flat_map(subjects).map(GrantId).collect()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RevocationRecords {
    list: Table<Revocation>,
    committed: u64,
}

pub(crate) struct Revocations {
    pub(super) records: RevocationRecords,
    /// Those that came back from relays. Who their custodians were is not known.
    pub(super) recovered: BTreeSet<u64>,
    /// The parts so far of the testimony that is being logged.
    pub(super) testimony_parts: Vec<Bytes>,
    requests: BTreeMap<RequestId, u64>,
    /// The edges whose quarantine is discarded.
    discarded: BTreeSet<GrantId>,
}

impl Revocations {
    pub(super) fn open(records: RevocationRecords, recovered: BTreeSet<u64>) -> Self {
        let requests = records.list.iter().map(|revocation| revocation.request).zip(1..).collect();
        let discarded = records.list.iter().flat_map(Revocation::discards).collect();
        Self { records, recovered, testimony_parts: Vec::new(), requests, discarded }
    }

    pub(crate) fn is_recovered(&self, number: u64) -> bool {
        self.recovered.contains(&number)
    }

    pub(crate) fn all_recovered(&self) -> &BTreeSet<u64> {
        &self.recovered
    }

    pub(crate) fn awaits_testimony(&self, number: u64, relay: RelayId) -> bool {
        self.get(number).is_some_and(|revocation| {
            let is_custodian = revocation.custodians.values().any(|relays| relays.contains(&relay));
            !revocation.testimony.contains_key(&relay) && (is_custodian || self.is_recovered(number))
        })
    }

    pub(super) fn set_reason(&mut self, number: u64, reason: &str) {
        reason.clone_into(&mut self.records.list[number as u32 - 1].reason);
    }

    pub(crate) fn is_discarded(&self, grant: GrantId) -> bool {
        self.discarded.contains(&grant)
    }

    pub(crate) fn latest(&self) -> u64 {
        self.records.list.len() as u64
    }

    pub(crate) fn committed(&self) -> u64 {
        self.records.committed
    }

    /// The last one that goes with a change of memberships, rules or grants, and is not yet committed.
    ///
    /// A repeat finds nothing left to do, and has another id. So it waits for this, which commits after its first attempt.
    pub(crate) fn pending_rearrangement(&self) -> Option<u64> {
        use MeasureKind::{HoldGrant, LeaveMission, LimitGrant, ReopenGrant, ReturnToMission};
        self.last_pending(&[HoldGrant, ReopenGrant, LimitGrant, LeaveMission, ReturnToMission])
    }

    pub(crate) fn last_pending(&self, kinds: &[MeasureKind]) -> Option<u64> {
        let is_meant = |it: &Revocation| it.measures().iter().any(|measure| kinds.contains(&measure.kind()));
        (self.committed() + 1..=self.latest()).rfind(|number| self.get(*number).is_some_and(is_meant))
    }

    pub(crate) fn get(&self, number: u64) -> Option<&Revocation> {
        (1..=self.latest()).contains(&number).then(|| &self.records.list[number as u32 - 1])
    }

    pub(crate) fn number_of(&self, request: RequestId) -> Option<u64> {
        self.requests.get(&request).copied()
    }

    pub(crate) fn hash(&self) -> Hash {
        self.get(self.latest()).map_or_else(Hash::default, |latest| latest.hash)
    }

    /// Whether a list of that length and running hash is the start of this one.
    pub(crate) fn starts_with(&self, length: u64, hash: &[u8]) -> bool {
        length == 0 || self.get(length).is_some_and(|revocation| revocation.hash.0 == hash)
    }

    pub(super) fn push(&mut self, revocation: Revocation) {
        self.requests.insert(revocation.request, self.latest() + 1);
        self.discarded.extend(revocation.discards());
        self.records.list.push(revocation);
    }

    pub(super) fn commit_next(&mut self, at: Time) {
        self.records.list[self.records.committed as u32].committed_at = Some(at);
        self.records.committed += 1;
    }

    /// Drops all but the first `count`.
    pub(super) fn keep(&mut self, count: u64) {
        let mut records = RevocationRecords { committed: self.committed().min(count), ..Default::default() };
        self.records.list.iter().take(count as usize).for_each(|kept| _ = records.list.push(kept.clone()));
        *self = Self::open(records, self.recovered.range(..=count).copied().collect());
    }

    /// A leader logs one testimony's parts after the other's, and the next leader starts again from 0.
    pub(super) fn add_testimony_part(
        &mut self,
        (number, relay): (u64, RelayId),
        index: u32,
        more: bool,
        part: &Bytes,
    ) {
        self.testimony_parts.truncate(index as usize);
        if self.testimony_parts.len() == index as usize {
            self.testimony_parts.push(part.clone());
            if !more {
                let whole = std::mem::take(&mut self.testimony_parts).concat();
                self.add_testimony(number, relay, &whole.into());
            }
        }
    }

    pub(super) fn add_testimony(&mut self, number: u64, relay: RelayId, testimony: &Bytes) {
        if self.get(number).is_some() {
            self.records.list[number as u32 - 1].testimony.entry(relay).or_insert_with(|| testimony.clone());
        }
    }
}
