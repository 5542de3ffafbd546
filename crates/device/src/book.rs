//! The device's durable state, and the part of it that is kept in memory.
//!
//! The store is the truth. Whatever is cached here is read again when another process has written, or
//! a transaction has failed, so that several processes can share one device.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use postern_seal::{NamesKey, SealingKey};
use postern_wire::{
    BootTime, BundleId, DeviceId, Entropy, GrantId, Hash, KeyRing, Message, NetworkId, Place, Signable,
    SigningKey, pb,
};

use crate::clock::Clock;
use crate::inbox::Unsaved;
use crate::outbox::{Unplaced, Untold};
use crate::records::{self, Counters, Edge, Identity, Known, Peer, Records};
use crate::{Clocks, Config, Error, Event, Result};

pub(crate) struct Book {
    pub records: Records,
    pub config: Config,
    pub entropy: Entropy,
    pub clock: Clock,
    /// When the present transaction began.
    pub now: BootTime,
    pub identity: Identity,
    pub signing: SigningKey,
    pub sealing: SealingKey,
    pub names: NamesKey,
    pub keys: KeyRing,
    pub cache: Cache,
    /// This process's last write on each edge. Any other tip calls for a new run.
    pub own_tips: BTreeMap<GrantId, Place>,
    pub unplaced: Unplaced,
    pub untold: Untold,
    pub unsaved: BTreeMap<(GrantId, BundleId), Unsaved>,
    /// Each event comes after the inbox item with that number.
    pub events: VecDeque<(u64, Event)>,
    pub inbox_shown: u64,
    /// Plaintext or a payload key was deleted, and may linger in the store's log.
    pub needs_scrub: bool,
    stale: bool,
}

#[derive(Default)]
pub(crate) struct Cache {
    pub known: Known,
    pub known_changed: bool,
    pub card: Option<(pb::Signed, pb::DeviceCard)>,
    pub bulletin: pb::Bulletin,
    pub counters: Counters,
    saved_counters: Counters,
    /// The number of the latest outcome.
    pub outcomes: u64,
    pub peers: BTreeMap<DeviceId, Peer>,
    edges: BTreeMap<GrantId, Box<Edge>>,
    changed_edges: BTreeSet<GrantId>,
    /// The latest grant to each name, whether or not it is in force.
    pub grant_to: BTreeMap<String, GrantId>,
    /// Edges with positions that are not accepted yet.
    pub unaccepted: BTreeSet<GrantId>,
}

impl Book {
    pub(crate) fn open(
        mut records: Records,
        config: Config,
        mut entropy: Entropy,
        clocks: Clocks,
    ) -> Result<Self> {
        let identity = records.find(&records::identity())?.ok_or(Error::NotJoined)?;
        let anchor = records.find(&records::known())?.and_then(|known| known.anchor);
        let mut book = Self {
            records,
            config,
            clock: Clock::new(clocks, anchor, &mut entropy),
            entropy,
            now: clocks.now,
            signing: SigningKey::from_seed(identity.signing_seed),
            sealing: SealingKey::from_bytes(identity.sealing_key),
            names: NamesKey::from_bytes(identity.names_key),
            keys: KeyRing::new(identity.root),
            identity,
            cache: Cache::default(),
            own_tips: BTreeMap::new(),
            unplaced: Unplaced::default(),
            untold: Untold::default(),
            unsaved: BTreeMap::new(),
            events: VecDeque::new(),
            inbox_shown: 0,
            needs_scrub: true,
            stale: true,
        };
        book.transact(clocks.now, records::migrate)?;
        Ok(book)
    }

    /// Runs `work` on current state. If anything fails, nothing has changed and no event is left.
    pub(crate) fn transact<T>(
        &mut self,
        now: BootTime,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.now = self.now.max(now);
        let (events, counters) = (self.events.len(), self.cache.counters);
        let mut outcomes = self.cache.outcomes;
        let attempt = || {
            self.stale |= self.records.0.begin()?;
            if self.stale {
                self.load()?;
                outcomes = self.cache.outcomes;
            }
            let result = work(self)?;
            self.save()?;
            self.records.0.commit()?;
            Ok(result)
        };
        attempt().inspect_err(|_| {
            self.records.0.roll_back();
            self.events.truncate(events);
            self.unsaved.clear();
            (self.cache.counters, self.cache.outcomes) = (counters, outcomes);
            self.needs_scrub = true;
            // Nobody may act on what was rolled back, such as a revocation that was never shown.
            self.load().ok();
            self.stale = true;
        })
    }

    fn load(&mut self) -> Result<()> {
        let signed = |bytes: &Bytes| pb::Signed::decode(bytes.clone()).map_err(Error::damaged);
        let known = self.records.find(&records::known())?.unwrap_or_default();
        for signer in &known.signers {
            self.keys.add_signer(&signed(signer)?).map_err(Error::damaged)?;
        }
        let card = known.card.as_ref().map(signed).transpose()?;
        let card = card.map(|card| Signable::unverified(&card).map(|opened| (card, opened))).transpose();
        let counters = self.records.find(&records::counters())?.unwrap_or_default();
        let edges = self.records.all(&records::edges())?;
        let (known_outcomes, outcomes) =
            (self.cache.outcomes, self.records.find(&records::outcome_count())?.unwrap_or(0));
        self.untold.catch_up(known_outcomes, outcomes);
        self.cache = Cache {
            outcomes,
            card: card.map_err(Error::damaged)?,
            bulletin: pb::Bulletin::decode(known.bulletin.clone()).map_err(Error::damaged)?,
            known,
            counters,
            saved_counters: counters,
            peers: self.records.all(&records::peers())?.into_iter().map(|peer| (peer.id, peer)).collect(),
            unaccepted: edges
                .iter()
                .filter(|edge| edge.sending.accepted < edge.sending.tip.seq)
                .map(|edge| edge.grant)
                .collect(),
            edges: edges.into_iter().map(|edge| (edge.grant, Box::new(edge))).collect(),
            ..Cache::default()
        };
        self.keys.retire_before(self.cache.bulletin.oldest_signer);
        self.index_names();
        self.unplaced.reload(self.records.all(&records::waiting())?);
        self.stale = false;
        Ok(())
    }

    fn save(&mut self) -> Result<()> {
        let cache = &mut self.cache;
        for grant in std::mem::take(&mut cache.changed_edges) {
            self.records.put(&records::edges().id(&grant.0), &cache.edges[&grant])?;
        }
        if std::mem::take(&mut cache.known_changed) {
            self.records.put(&records::known(), &cache.known)?;
        }
        if std::mem::replace(&mut cache.saved_counters, cache.counters) != cache.counters {
            self.records.put(&records::counters(), &cache.counters)?;
        }
        Ok(())
    }

    pub(crate) fn network(&self) -> NetworkId {
        self.keys.network()
    }

    pub(crate) fn is_revoked(&self) -> bool {
        self.cache.card.as_ref().is_some_and(|(_, card)| card.standing != pb::Standing::Good as i32)
    }

    pub(crate) fn edges(&self) -> impl Iterator<Item = &Edge> {
        self.cache.edges.values().map(Box::as_ref)
    }

    pub(crate) fn find_edge(&self, grant: GrantId) -> Option<&Edge> {
        self.cache.edges.get(&grant).map(Box::as_ref)
    }

    /// For a grant that was looked up before: edges are never removed.
    pub(crate) fn edge(&self, grant: GrantId) -> &Edge {
        &self.cache.edges[&grant]
    }

    /// The change is saved with the transaction.
    pub(crate) fn edge_mut(&mut self, grant: GrantId) -> &mut Edge {
        self.cache.changed_edges.insert(grant);
        self.cache.edges.entry(grant).or_insert_with(|| Box::new(Edge { grant, ..Edge::default() }))
    }

    pub(crate) fn known_mut(&mut self) -> &mut Known {
        self.cache.known_changed = true;
        &mut self.cache.known
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.events.push_back((self.cache.counters.inbox, event));
    }

    /// Stands for the application's text in a record's key, which an encrypted store leaves readable.
    pub(crate) fn blind(&self, text: &str) -> Hash {
        Hash::of(&[b"postern/1/store-key\0", &self.identity.signing_seed, text.as_bytes()])
    }
}
