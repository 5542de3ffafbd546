//! Finds edges by their other end and by its name, and notes those that a new card or grant concerns.

use std::collections::{BTreeMap, BTreeSet};

use postern_names::NameIndex;
use postern_wire::{DeviceId, GrantId, IdMap, Time};
use smallvec::SmallVec;

use super::Directory;
use crate::records::{Edge, Peer};

type Grants = SmallVec<[GrantId; 1]>;

#[derive(Default)]
pub(super) struct EdgeIndex {
    by_peer: IdMap<DeviceId, SmallVec<[GrantId; 2]>>,
    /// The outgoing ones, whether or not they are in force.
    by_name: NameIndex<Grants, IdMap<Box<str>, Grants>>,
    /// The incoming ones whose sender has been replaced or revoked, by its name.
    from_former_phones: BTreeMap<String, BTreeSet<GrantId>>,
}

impl Directory {
    /// Every grant that has ever led to the name.
    pub(crate) fn grants_to(&self, name: &str) -> &[GrantId] {
        self.index.by_name.get(name).map_or(&[], |grants| grants)
    }

    /// `None` unless the edge is outgoing, and its recipient's card has come.
    pub(crate) fn recipient_of(&self, grant: GrantId) -> Option<&str> {
        let edge = self.find_edge(grant).filter(|edge| edge.sender == self.own_id)?;
        Some(&self.find_peer(edge.recipient)?.name)
    }

    pub(crate) fn edges_of_former_phones(&self, name: &str) -> impl Iterator<Item = GrantId> {
        self.index.from_former_phones.get(name).into_iter().flatten().copied()
    }

    /// An edge runs between two names. These are from the phones that this one's sender had before.
    pub(crate) fn edges_of_earlier_phones(&self, grant: GrantId) -> impl Iterator<Item = GrantId> {
        self.edges_of_former_phones(self.sender_of(grant).unwrap_or_default()).filter(move |other| {
            self.edge(*other).sender != self.edge(grant).sender
                && self.seniority(*other) < self.seniority(grant)
        })
    }

    /// Sorts the edges from one name's phones, the earliest phone first.
    pub(crate) fn seniority(&self, grant: GrantId) -> Option<(bool, Time)> {
        let edge = self.find_edge(grant)?;
        let is_present = !self.find_peer(edge.sender)?.revoked;
        Some((is_present, if is_present { Time(0) } else { edge.not_before }))
    }

    /// The edges whose grant, or whose other end's card, has changed since the last call.
    pub(crate) fn take_news(&mut self) -> BTreeSet<GrantId> {
        std::mem::take(&mut self.news)
    }

    /// Returns the edges that it concerns.
    pub(super) fn set_peer(&mut self, peer: Peer) -> Vec<GrantId> {
        let (id, is_renamed) = (peer.id, self.find_peer(peer.id).is_some_and(|old| old.name != peer.name));
        self.peers.insert(id, peer);
        if is_renamed {
            return self.index_all();
        }
        let grants = self.index.by_peer.get(&id).map_or_else(Vec::new, |grants| grants.to_vec());
        grants.iter().for_each(|grant| self.index_edge(*grant));
        grants
    }

    /// Returns the edges that it concerns.
    pub(super) fn set_edge(&mut self, edge: Edge) -> Vec<GrantId> {
        let (grant, ends) = (edge.grant, |edge: &Edge| (edge.sender, edge.recipient));
        let has_moved = self.find_edge(grant).is_some_and(|old| ends(old) != ends(&edge));
        self.edges.load(grant, edge);
        if has_moved {
            return self.index_all();
        }
        self.index_edge(grant);
        vec![grant]
    }

    /// Names and ends change only where a genuine paper replaces one that was planted.
    fn index_all(&mut self) -> Vec<GrantId> {
        self.index = EdgeIndex::default();
        let grants = Vec::from_iter(self.edges().map(|edge| edge.grant));
        grants.iter().for_each(|grant| self.index_edge(*grant));
        grants
    }

    fn index_edge(&mut self, grant: GrantId) {
        let &Edge { sender, recipient, .. } = self.edge(grant);
        let is_outgoing = sender == self.own_id;
        let of_peer = self.index.by_peer.entry(if is_outgoing { recipient } else { sender }).or_default();
        if !of_peer.contains(&grant) {
            of_peer.push(grant);
        }
        if let Some(former) = self.peers.get(&sender).filter(|peer| peer.revoked && !is_outgoing) {
            self.index.from_former_phones.entry(former.name.clone()).or_default().insert(grant);
        }
        let Some(peer) = is_outgoing.then(|| self.peers.get(&recipient)).flatten() else { return };
        let mut grants = self.index.by_name.spelled(&peer.name).cloned().unwrap_or_default();
        if !grants.contains(&grant) {
            grants.push(grant);
            self.index.by_name.insert(&peer.name, grants);
        }
    }
}
