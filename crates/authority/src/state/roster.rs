//! Relays, their placement, and which of them are witnesses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_names::is_same_name;
use postern_wire::{KnownNodes, Partition, PublicKey, RelayId, Signable, Time, pb};
use serde::{Deserialize, Serialize};

use crate::Contact;
use crate::proto::Proto;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Relay {
    pub name: String,
    pub zone: String,
    pub address: String,
    /// Absent until it has enrolled.
    pub key: Option<PublicKey>,
    pub invite_expiry: Time,
    pub duty: Duty,
    pub revoked: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Duty {
    Active,
    Maintenance { until: Time },
    Draining,
    Removed,
    WrittenOff,
}

impl Relay {
    pub(crate) fn card(&self, id: RelayId) -> pb::RelayCard {
        let key = self.key.unwrap_or_default().to_bytes();
        pb::RelayCard { relay: id.to_bytes(), zone: self.zone.clone(), address: self.address.clone(), key }
    }

    pub(crate) fn is_gone(&self) -> bool {
        self.revoked.is_some() || matches!(self.duty, Duty::Removed | Duty::WrittenOff)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Placed {
    pub signed: Proto<pb::Signed>,
    placement: Proto<pb::Placement>,
}

/// The relays in service from one placement epoch on.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Witnesses {
    epoch: u64,
    relays: BTreeSet<RelayId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub relays: Arc<BTreeMap<RelayId, Relay>>,
    pub authorities: Vec<Contact>,
    pub placed: Option<Arc<Placed>>,
    pub effective_epoch: u64,
    pub bulletin_number: u64,
    pub oldest_signer: u32,
    /// From the effective placement's to the newest. A majority of each is needed.
    witnesses: Vec<Witnesses>,
    /// Written off under the root key.
    no_witnesses: BTreeSet<RelayId>,
    /// Revocations of relays that the log has lost, in case a placement brings them back.
    unmatched: BTreeMap<RelayId, u64>,
    /// How many witnesses were written off since the log's last checkpoint. They may have helped to commit what the
    /// log has lost. Version 3 had no such count, so it is stored apart.
    #[serde(skip)]
    pub(super) newly_dropped: usize,
}

/// The id in a card that the authority itself made.
pub(crate) fn relay_id(card: &pb::RelayCard) -> RelayId {
    RelayId::parse(&card.relay).unwrap_or_default()
}

impl Roster {
    pub(super) fn new(mut authorities: Vec<Contact>) -> Self {
        Contact::sort(&mut authorities);
        Self { authorities, bulletin_number: 1, oldest_signer: 1, ..Self::default() }
    }

    pub(crate) fn placement(&self) -> Option<&pb::Placement> {
        self.placed.as_ref().map(|placed| &placed.placement.0)
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.placement().map_or(0, |placement| placement.epoch)
    }

    pub(crate) fn custody(&self, partition: Partition) -> Option<&pb::Custody> {
        self.placement()?.partitions.get(partition as usize)
    }

    pub(crate) fn custodians(&self, partition: Partition) -> impl Iterator<Item = &pb::RelayCard> {
        self.cards(self.custody(partition).map_or(&[][..], |custody| &custody.custodians))
    }

    pub(crate) fn formers(&self, partition: Partition) -> impl Iterator<Item = &pb::RelayCard> {
        self.cards(self.custody(partition).map_or(&[][..], |custody| &custody.former))
    }

    /// The custodians, and those that they have replaced but that are still needed.
    pub(crate) fn keepers(&self, partition: Partition) -> impl Iterator<Item = &pb::RelayCard> {
        self.custodians(partition).chain(self.formers(partition))
    }

    fn cards<'a>(&'a self, indexes: &'a [u32]) -> impl Iterator<Item = &'a pb::RelayCard> {
        indexes.iter().filter_map(|index| self.placement()?.relays.get(*index as usize))
    }

    pub(crate) fn by_key(&self, key: PublicKey) -> Option<RelayId> {
        self.relays.iter().find(|(_, relay)| relay.key == Some(key)).map(|(id, _)| *id)
    }

    /// The name's present holder, or else its last.
    pub(crate) fn by_name(&self, name: &str) -> Option<RelayId> {
        let named = self.relays.iter().filter(|(_, relay)| is_same_name(&relay.name, name));
        named
            .max_by_key(|(_, relay)| (relay.name == name, !relay.is_gone(), relay.invite_expiry))
            .map(|(id, _)| *id)
    }

    /// A name that [`Self::find`] takes for this relay, also if its own has gone to another.
    pub(crate) fn name(&self, id: RelayId) -> String {
        match self.relays.get(&id) {
            Some(relay) if relay.is_gone() && self.by_name(&relay.name) != Some(id) => self.name_with_id(id),
            Some(relay) => relay.name.clone(),
            None => id.to_string(),
        }
    }

    pub(crate) fn name_with_id(&self, id: RelayId) -> String {
        format!("{}@{id:?}", self.relays.get(&id).map_or("", |relay| &relay.name))
    }

    /// By its name, or by its name with its id.
    pub(crate) fn find(&self, name: &str) -> Option<RelayId> {
        let is_meant = |id: &RelayId| is_same_name(&self.name_with_id(*id), name);
        self.by_name(name).or_else(|| self.relays.keys().copied().find(is_meant))
    }

    /// Another relay that once had the name, and whose copies may still be needed.
    pub(crate) fn awaited_namesake(&self, name: &str) -> Option<RelayId> {
        let holder = self.by_name(name)?;
        let is_awaited = |id: &RelayId| {
            let is_namesake = |it: &Relay| it.duty != Duty::WrittenOff && is_same_name(&it.name, name);
            *id != holder && self.relays.get(id).is_some_and(is_namesake)
        };
        let partitions = 0..self.placement()?.partitions.len() as Partition;
        let keepers: BTreeSet<_> = partitions.flat_map(|it| self.keepers(it)).map(relay_id).collect();
        keepers.into_iter().find(is_awaited)
    }

    /// Why the relay is no longer served. A removed one is, for as long as it is needed as a witness.
    pub(crate) fn refusal(&self, id: RelayId) -> Option<&'static str> {
        match self.relays.get(&id) {
            None => Some("this relay is not known to the authority"),
            Some(relay) if relay.revoked.is_some() => Some("this relay is revoked"),
            Some(relay) if relay.duty == Duty::WrittenOff => Some("this relay is written off"),
            Some(relay) if relay.duty == Duty::Removed && !self.is_witness(id) => {
                Some("this relay is removed")
            }
            Some(_) => None,
        }
    }

    /// As a relay that has the placement knows them.
    pub(crate) fn known_nodes(&self) -> Option<KnownNodes> {
        KnownNodes::of(self.placed.as_ref()?.signed.0.signer, self.placement()?)
    }

    pub(crate) fn witnesses(&self) -> BTreeSet<RelayId> {
        self.witnesses.iter().flat_map(|set| &set.relays).copied().collect()
    }

    pub(crate) fn is_witness(&self, id: RelayId) -> bool {
        self.witnesses.iter().any(|set| set.relays.contains(&id))
    }

    /// Whether the root key has ordered that it is no witness.
    pub(super) fn is_dropped(&self, id: RelayId) -> bool {
        self.no_witnesses.contains(&id)
    }

    /// The relays of the present placement that are still served.
    pub(crate) fn in_service(&self) -> impl Iterator<Item = RelayId> {
        let placed = self.placement().into_iter().flat_map(|placement| &placement.relays);
        placed.map(relay_id).filter(|relay| self.refusal(*relay).is_none())
    }

    /// The highest value that a majority of every set of witnesses has reached.
    pub(crate) fn majority_reached(&self, value: impl Fn(RelayId) -> u64) -> u64 {
        let reached = self.witnesses.iter().filter_map(|set| {
            let mut values: Vec<u64> = set.relays.iter().map(|relay| value(*relay)).collect();
            let middle = values.len().checked_sub(1)? / 2;
            Some(*values.select_nth_unstable(middle).1)
        });
        reached.min().unwrap_or(u64::MAX)
    }

    /// How many more witnesses must count for there to be a majority of every set.
    pub(crate) fn short_of_majority(&self, counts: impl Fn(RelayId) -> bool) -> usize {
        let short = self.witnesses.iter().filter(|set| !set.relays.is_empty()).map(|set| {
            (set.relays.len() / 2 + 1)
                .saturating_sub(set.relays.iter().filter(|relay| counts(**relay)).count())
        });
        short.max().unwrap_or(0)
    }

    /// Whether every partition has two custodians that count, or one if only that is left in service.
    pub(crate) fn covers_all_partitions(&self, counts: impl Fn(RelayId) -> bool) -> bool {
        let partitions = self.placement().map_or(0, |placement| placement.partitions.len()) as Partition;
        (0..partitions).all(|partition| {
            let custodians = || self.custodians(partition).map(relay_id);
            let in_service = custodians().filter(|relay| self.refusal(*relay).is_none()).count();
            custodians().filter(|relay| counts(*relay)).count() >= in_service.clamp(1, 2)
        })
    }

    /// How many more witnesses a new leader must hear. Half of a set is enough to meet any majority.
    /// If all of a set's relays have spoken there is no more to learn, even if too many lost their disks.
    /// A write-off does not make that half smaller until a leader has been through a hearing.
    pub(crate) fn short_of_hearing(&self, heard: &BTreeMap<RelayId, bool>) -> usize {
        let short = self.witnesses.iter().map(|set| {
            let unheard = set.relays.iter().filter(|relay| !heard.contains_key(relay)).count();
            let witnesses = set.relays.iter().filter(|relay| heard.get(relay) == Some(&true)).count();
            (set.relays.len() + self.newly_dropped).div_ceil(2).saturating_sub(witnesses).min(unheard)
        });
        short.max().unwrap_or(0)
    }

    pub(crate) fn bulletin(&self) -> pb::Bulletin {
        let revoked = self.relays.values().filter(|relay| relay.revoked.is_some());
        pb::Bulletin {
            number: self.bulletin_number,
            revoked_relay_keys: revoked.filter_map(|relay| Some(relay.key?.to_bytes())).collect(),
            authority_addresses: self.authorities.iter().map(|node| node.address.clone()).collect(),
            oldest_signer: self.oldest_signer,
        }
    }

    /// Bulletins are numbered by the time, so that a restore reuses no number.
    pub(super) fn new_bulletin(&mut self, time: Time) {
        self.bulletin_number = time.0.max(self.bulletin_number + 1);
    }

    fn relay_mut(&mut self, id: RelayId) -> Option<&mut Relay> {
        Arc::make_mut(&mut self.relays).get_mut(&id)
    }

    pub(super) fn invite(&mut self, id: RelayId, relay: &Relay) {
        let holder = self.by_name(&relay.name).filter(|holder| !self.relays[holder].is_gone());
        let enrolled_or_gone =
            self.relays.get(&id).is_some_and(|known| known.key.is_some() || known.is_gone());
        if holder.is_none_or(|holder| holder == id) && !enrolled_or_gone {
            Arc::make_mut(&mut self.relays).insert(id, relay.clone());
        }
    }

    /// Takes what a witness had. A relay that is gone stays so.
    pub(super) fn adopt(&mut self, id: RelayId, mut relay: Relay) {
        match self.relays.get(&id) {
            Some(known) => {
                (relay.key, relay.revoked) = (known.key.or(relay.key), known.revoked);
                if matches!(known.duty, Duty::Removed | Duty::WrittenOff) && relay.duty != Duty::WrittenOff {
                    relay.duty = known.duty;
                }
            }
            None => relay.revoked = self.unmatched.remove(&id),
        }
        Arc::make_mut(&mut self.relays).insert(id, relay);
    }

    pub(super) fn enrol(&mut self, id: RelayId, key: PublicKey) {
        if self.by_key(key).is_none()
            && let Some(relay) = self.relay_mut(id)
        {
            relay.key.get_or_insert(key);
        }
    }

    pub(super) fn revoke(&mut self, id: RelayId, number: u64, time: Time) {
        match self.relay_mut(id) {
            Some(relay) => _ = relay.revoked.get_or_insert(number),
            None => _ = self.unmatched.insert(id, number),
        }
        self.new_bulletin(time);
    }

    pub(super) fn forget_revocation(&mut self, id: RelayId) {
        self.unmatched.remove(&id);
        self.relay_mut(id).into_iter().for_each(|relay| relay.revoked = None);
    }

    pub(super) fn set_duty(&mut self, id: RelayId, duty: Duty) {
        if let Some(relay) = self.relay_mut(id)
            && (duty == Duty::WrittenOff || !relay.is_gone())
        {
            relay.duty = duty;
        }
    }

    pub(super) fn set_address(&mut self, id: RelayId, address: &str) {
        if let Some(relay) = self.relay_mut(id) {
            address.clone_into(&mut relay.address);
        }
    }

    /// Writes the present witnesses into the next placement. A restored log has missed the placements between
    /// its own and that one, and would go on waiting for relays that have long left.
    pub(crate) fn hand_down_witnesses(&self, next: &mut pb::Placement) {
        let placed: Vec<_> = next.relays.iter().map(relay_id).collect();
        let staying: BTreeSet<_> = placed.iter().copied().collect();
        let describe = |set: &Witnesses| pb::Witnesses {
            epoch: set.epoch,
            without: (0..)
                .zip(&placed)
                .filter(|(_, id)| !set.relays.contains(id))
                .map(|(at, _)| at)
                .collect(),
            departed: set.relays.difference(&staying).map(|id| self.relays[id].card(*id)).collect(),
        };
        (next.effective_epoch, next.witnesses) =
            (self.effective_epoch, self.witnesses.iter().map(describe).collect());
    }

    /// Also learns the relays and witnesses of a recovered placement that the log has lost.
    pub(super) fn place(&mut self, signed: &pb::Signed) {
        let Ok(placement) = pb::Placement::unverified(signed) else { return };
        let (known, effective_epoch) = (self.epoch(), placement.effective_epoch);
        if placement.epoch <= known {
            return;
        }
        placement.relays.iter().for_each(|card| self.learn(card, Duty::Active));
        for set in placement.witnesses.iter().filter(|set| set.epoch > known) {
            set.departed.iter().for_each(|card| self.learn(card, Duty::Removed));
            let staying = (0..).zip(&placement.relays).filter(|(at, _)| !set.without.contains(at));
            self.add_witnesses(set.epoch, staying.map(|(_, card)| card).chain(&set.departed));
        }
        self.add_witnesses(placement.epoch, placement.relays.iter());
        self.placed = Some(Arc::new(Placed { signed: Proto(signed.clone()), placement: Proto(placement) }));
        self.take_effect(effective_epoch);
    }

    fn learn(&mut self, card: &pb::RelayCard, duty: Duty) {
        let (id, key) = (relay_id(card), PublicKey::parse(&card.key).ok());
        if self.relays.get(&id).is_none_or(|relay| relay.key.is_none()) {
            let relay = Arc::make_mut(&mut self.relays).entry(id).or_insert_with(|| Relay {
                name: format!("recovered-{id:?}"),
                zone: card.zone.clone(),
                address: card.address.clone(),
                key,
                invite_expiry: Time(0),
                duty,
                revoked: self.unmatched.remove(&id),
            });
            relay.key = key;
        }
    }

    fn add_witnesses<'a>(&mut self, epoch: u64, cards: impl Iterator<Item = &'a pb::RelayCard>) {
        let relays = cards.map(relay_id).filter(|id| !self.no_witnesses.contains(id)).collect();
        if self.witnesses.last().is_none_or(|last| last.relays != relays) {
            self.witnesses.push(Witnesses { epoch, relays });
        }
    }

    pub(super) fn take_effect(&mut self, epoch: u64) {
        self.effective_epoch = self.effective_epoch.max(epoch.min(self.epoch()));
        let in_effect = self.witnesses.iter().rposition(|set| set.epoch <= self.effective_epoch);
        self.witnesses.drain(..in_effect.unwrap_or(0));
    }

    pub(super) fn drop_witnesses(&mut self, relays: &[RelayId]) {
        self.no_witnesses.extend(relays);
        for set in &mut self.witnesses {
            set.relays.retain(|relay| !relays.contains(relay));
        }
    }
}
