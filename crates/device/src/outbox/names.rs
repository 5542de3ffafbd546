//! Which edge a name leads to, and what becomes of an edge that the authority has ended.

use std::collections::BTreeSet;

use postern_names::{NameIndex, name_key};
use postern_wire::GrantId;

use super::Outbox;
use crate::Result;
use crate::directory::Directory;
use crate::records::Edge;
use crate::transaction::Transaction;

impl Outbox {
    pub(crate) fn index_names(&mut self, tx: &Transaction, directory: &Directory) {
        let mut outgoing: Vec<_> = directory.edges().filter(|edge| edge.sender == tx.me.id).collect();
        // One with the number 0 is from before a retirement, and may have been planted.
        outgoing
            .sort_by_key(|edge| (edge.number > 0, self.can_send_on(directory, edge.grant), edge.not_before));
        let named = |edge: &Edge| Some((directory.find_peer(edge.recipient)?.name.as_str(), edge.grant));
        // Inserted in turn, so that the last for each name wins.
        self.grant_to = NameIndex::default();
        outgoing.into_iter().filter_map(named).for_each(|(name, grant)| self.grant_to.insert(name, grant));
    }

    /// In the order given, and each device once, however it is spelled.
    pub(super) fn recipients<'a>(&self, names: &'a [String]) -> Vec<&'a str> {
        let mut seen = BTreeSet::new();
        let is_first = |name: &&'a str| seen.insert(self.grant_to.get(name).ok_or_else(|| name_key(name)));
        names.iter().map(String::as_str).filter(is_first).collect()
    }

    pub(crate) fn live_grant_to(&self, directory: &Directory, name: &str) -> Option<GrantId> {
        self.grant_to.get(name).copied().filter(|grant| self.can_send_on(directory, *grant))
    }

    pub(super) fn can_send_on(&self, directory: &Directory, grant: GrantId) -> bool {
        !self.sending.get(grant).refused && !directory.has_ended(grant)
    }

    pub(crate) fn close_ended_edges(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<()> {
        let unsettled = self.sending.iter().filter(|(_, sending)| sending.settled < sending.tip.seq);
        let ended = unsettled.map(|(grant, _)| grant).filter(|grant| directory.has_ended(*grant));
        Vec::from_iter(ended).into_iter().try_for_each(|grant| self.withhold(tx, directory, grant))?;
        // A grant can come ahead of the end of the one that it replaces, and what waits there must go first.
        let replaced = self.unaccepted.iter().copied().filter(|grant| self.is_replaced(directory, *grant));
        Vec::from_iter(replaced).into_iter().try_for_each(|grant| self.recall(tx, directory, grant))
    }

    fn is_replaced(&self, directory: &Directory, grant: GrantId) -> bool {
        let old = directory.edge(grant);
        let name = directory.find_peer(old.recipient).map(|peer| peer.name.as_str());
        let live = name.and_then(|name| self.live_grant_to(directory, name)).filter(|live| *live != grant);
        live.map(|live| directory.edge(live)).is_some_and(|new| {
            let follows_it = |(last, _)| last == grant || new.not_before > old.not_before;
            new.number > 0 && new.follows.is_some_and(follows_it)
        })
    }
}
