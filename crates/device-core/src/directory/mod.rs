//! What the device knows of the network: its own card, its edges and their other ends, signers and relays.

mod cards;
mod distrust;
mod index;
mod missions;
mod relays;
mod welcome;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use postern_wire::{
    DEVICE_VERSION, DeviceId, GrantId, IdMap, KeyRing, Message, OLDEST_DEVICE_VERSION, PublicKey, Signable,
    Time, pb,
};

use index::EdgeIndex;
pub(crate) use missions::{audience, find_mission, index_named_missions, mission_of_order, takes_orders};
pub(crate) use welcome::ShownLease;

use crate::identity::Me;
use crate::per_edge::PerEdge;
use crate::records::{self, Anchor, Changes, Edge, KnownNetwork, Peer, Records};
use crate::{Error, Result};

pub(crate) struct Directory {
    own_id: DeviceId,
    /// Its own word on what it reads.
    formats: pb::Signed,
    keys: KeyRing,
    known: KnownNetwork,
    known_changed: bool,
    /// These two are in `known` too, encoded.
    card: Option<(pb::Signed, pb::DeviceCard)>,
    bulletin: pb::Bulletin,
    retirement: Option<pb::Retirement>,
    peers: IdMap<DeviceId, Peer>,
    changed_peers: BTreeSet<DeviceId>,
    edges: PerEdge<Edge>,
    index: EdgeIndex,
    held: BTreeSet<GrantId>,
    /// Read when an incoming grant first comes.
    outsiders: Option<BTreeMap<GrantId, records::Outsider>>,
    news: BTreeSet<GrantId>,
    /// The newest checkpoint's time and directory number.
    checkpoint: (Time, u64),
    /// The link that brought the last Welcome had opened by then.
    linked_by: Time,
    /// How far a relay has brought this process. The saved number may be a lost log's, and ahead.
    told_through: u64,
    /// The same, as of the end of a series of papers. Midway, a grant may be missing that has since had a higher number.
    whole_through: u64,
}

impl Directory {
    pub(crate) fn new(root: PublicKey, me: &Me) -> Self {
        Self {
            own_id: me.id,
            formats: pb::Formats { reads: DEVICE_VERSION }.sign(me.network, 0, &me.signing),
            keys: KeyRing::new(root),
            known: KnownNetwork::default(),
            known_changed: false,
            card: None,
            bulletin: pb::Bulletin::default(),
            retirement: None,
            peers: IdMap::default(),
            changed_peers: BTreeSet::new(),
            edges: PerEdge::default(),
            index: EdgeIndex::default(),
            held: BTreeSet::new(),
            outsiders: None,
            news: BTreeSet::new(),
            checkpoint: (Time(0), 0),
            linked_by: Time(0),
            told_through: 0,
            whole_through: 0,
        }
    }

    /// The peers and edges follow, `all` or those that have changed.
    pub(crate) fn reload(&mut self, records: &mut Records, all: bool) -> Result<()> {
        let signed = |bytes: &Bytes| pb::Signed::decode(bytes.clone()).map_err(Error::damaged);
        let known = records.find(&records::known())?.unwrap_or_default();
        for signer in &known.signers {
            self.keys.add_signer(&signed(signer)?).map_err(Error::damaged)?;
        }
        let card = known.card.as_ref().map(signed).transpose()?;
        let card = card.map(|card| Signable::unverified(&card).map(|opened| (card, opened))).transpose();
        let card = card.map_err(Error::damaged)?;
        let bulletin = pb::Bulletin::decode(known.bulletin.clone()).map_err(Error::damaged)?;
        let held = records.all(&records::held_edges())?;
        let retirement = records.find(&records::retirement())?.map(pb::Retirement::decode).transpose();
        self.retirement = retirement.map_err(Error::damaged)?;
        self.keys.retire_before(bulletin.oldest_signer);
        (self.known, self.known_changed) = (known, false);
        (self.card, self.bulletin, self.held) = (card, bulletin, held.into_iter().collect());
        self.outsiders = None;
        if all {
            (self.peers, self.edges, self.index, self.news) = Default::default();
        }
        Ok(())
    }

    pub(crate) fn load_peer(&mut self, peer: Peer) {
        self.set_peer(peer);
    }

    pub(crate) fn load_edge(&mut self, edge: Edge) {
        self.set_edge(edge);
    }

    /// All but the edges and peers.
    pub(crate) fn save(&mut self, records: &mut Records) -> Result<()> {
        if std::mem::take(&mut self.known_changed) {
            records.put(&records::known(), &self.known)?;
        }
        Ok(())
    }

    pub(crate) fn take_changes(&mut self) -> Changes {
        Changes { edges: self.edges.take_changed(), peers: std::mem::take(&mut self.changed_peers) }
    }

    pub(crate) fn edge_count(&self) -> usize {
        self.edges.count()
    }

    pub(crate) fn has_joined(&self) -> bool {
        self.card.is_some()
    }

    pub(crate) fn signed_card(&self) -> Option<&pb::Signed> {
        self.card.as_ref().map(|(signed, _)| signed)
    }

    pub(crate) fn card(&self) -> Option<&pb::DeviceCard> {
        self.card.as_ref().map(|(_, card)| card)
    }

    pub(crate) fn is_revoked(&self) -> bool {
        self.card().is_some_and(|card| card.standing != pb::Standing::Good as i32)
    }

    pub(crate) fn zone(&self) -> &str {
        self.card().map_or("", |card| &card.zone)
    }

    pub(crate) fn key_epoch(&self) -> u8 {
        self.card().map_or(0, |card| card.key_epoch as u8)
    }

    pub(crate) fn edges(&self) -> impl Iterator<Item = &Edge> {
        self.edges.iter().map(|(_, edge)| edge)
    }

    pub(crate) fn find_edge(&self, grant: GrantId) -> Option<&Edge> {
        self.edges.find(grant)
    }

    pub(crate) fn edge(&self, grant: GrantId) -> &Edge {
        self.find_edge(grant).expect("the grant was looked up before, and edges are never removed")
    }

    /// Whether the authority has signed that an outgoing edge is dead.
    pub(crate) fn has_ended(&self, grant: GrantId) -> bool {
        let edge = self.edge(grant);
        edge.revoked || self.is_revoked() || self.find_peer(edge.recipient).is_some_and(|peer| peer.revoked)
    }

    pub(crate) fn find_peer(&self, id: DeviceId) -> Option<&Peer> {
        self.peers.get(&id)
    }

    /// For the recipient of an edge that a name has led to.
    pub(crate) fn peer(&self, id: DeviceId) -> &Peer {
        &self.peers[&id]
    }

    /// The newest version of the formats that an outgoing edge's recipient reads. A card may say less until its phone
    /// connects, but no relay serves that phone before it is updated.
    pub(crate) fn version_read_on(&self, grant: GrantId) -> u32 {
        self.find_peer(self.edge(grant).recipient).map_or(0, |peer| peer.reads).max(OLDEST_DEVICE_VERSION)
    }

    pub(crate) fn sender_of(&self, grant: GrantId) -> Option<&str> {
        Some(&self.peers.get(&self.find_edge(grant)?.sender)?.name)
    }

    /// `None` unless the grant is known to lead here, from a device that has joined.
    pub(crate) fn sender_key(&self, grant: GrantId) -> Option<PublicKey> {
        let edge = self.find_edge(grant).filter(|edge| edge.recipient == self.own_id)?;
        Some(self.peers.get(&edge.sender)?.keys?.0)
    }

    pub(crate) fn anchor(&self) -> Option<Anchor> {
        self.known.anchor
    }

    pub(crate) fn checkpoint_time(&self) -> Time {
        self.checkpoint.0
    }

    /// Whether the newest checkpoint names every grant that a backup's original can have seen. Even a process that is
    /// rolled back with its memory needs a new link, so its original has stopped before that opened.
    pub(crate) fn has_checkpoint_since_link(&self) -> bool {
        self.checkpoint.0 >= self.linked_by
    }

    /// Every card and grant up to this number has been taken. It goes back if their source is distrusted.
    pub(crate) fn through(&self) -> u64 {
        self.known.directory
    }

    /// Whether the newest checkpoint names cards or grants that may not have come yet.
    pub(crate) fn lags(&self) -> bool {
        self.is_known_to_lag() || self.whole_through < self.checkpoint.1
    }

    pub(crate) fn is_known_to_lag(&self) -> bool {
        self.known.directory < self.checkpoint.1
    }

    pub(crate) fn oldest_signer(&self) -> u32 {
        self.keys.oldest_signer()
    }

    pub(crate) fn is_retired_signer(&self, signer: u32) -> bool {
        self.keys.is_retired(signer)
    }

    pub(crate) fn authority_addresses(&self) -> &[String] {
        &self.bulletin.authority_addresses
    }

    /// Says what the device has, so that the relay sends only what is newer.
    pub(crate) fn hello(&self, receipt_serial: u64) -> pb::Hello {
        pb::Hello {
            card: self.signed_card().cloned(),
            directory: self.before_missing_card().unwrap_or(self.known.directory),
            signer: self.keys.complete_through(),
            bulletin: self.bulletin.number,
            receipt_serial,
            custodians: self.custodians_digest(),
            retirement: self.retirement.clone(),
            wants_ends: true,
            version: DEVICE_VERSION,
            formats: self.card().filter(|card| card.reads < DEVICE_VERSION).map(|_| self.formats.clone()),
            ..Default::default()
        }
    }

    /// A relay before release 0.4.0 may have left a recipient's card out. It comes again with its grant, which each
    /// process asks for once.
    fn before_missing_card(&self) -> Option<u64> {
        let edges = (self.told_through == 0).then(|| self.edges())?;
        let lacks_card = |edge: &&Edge| {
            edge.sender == self.own_id && !edge.revoked && self.find_peer(edge.recipient).is_none()
        };
        edges.filter(lacks_card).map(|edge| edge.number.saturating_sub(1).min(self.known.directory)).min()
    }

    fn known_mut(&mut self) -> &mut KnownNetwork {
        self.known_changed = true;
        &mut self.known
    }
}
