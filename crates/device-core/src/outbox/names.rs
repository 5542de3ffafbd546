//! Which edge a name leads to, and what becomes of an edge that the authority has ended.

use std::collections::BTreeSet;

use postern_names::name_key;
use postern_wire::{GrantId, Time};

use super::Outbox;
use crate::Result;
use crate::directory::Directory;
use crate::transaction::Transaction;

/// In the order given, and each device once, however it is spelled.
pub(super) fn recipients<'a>(directory: &Directory, names: &'a [String]) -> Vec<&'a str> {
    let mut seen = BTreeSet::new();
    let is_first =
        |name: &&'a str| seen.insert(directory.grants_to(name).first().ok_or_else(|| name_key(name)));
    names.iter().map(String::as_str).filter(is_first).collect()
}

impl Outbox {
    /// The latest, whether or not it is in force.
    pub(super) fn grant_to(&self, directory: &Directory, name: &str) -> Option<GrantId> {
        self.choose(directory, directory.grants_to(name))
    }

    /// Among the grants to one name.
    pub(super) fn choose(&self, directory: &Directory, grants: &[GrantId]) -> Option<GrantId> {
        grants.iter().copied().max_by_key(|&grant| {
            let edge = directory.edge(grant);
            // One with the number 0 is from before a retirement, and may have been planted.
            (edge.number > 0, self.can_send_on(directory, grant), edge.not_before, grant)
        })
    }

    pub(crate) fn live_grant_to(&self, directory: &Directory, name: &str) -> Option<GrantId> {
        self.grant_to(directory, name).filter(|grant| self.can_send_on(directory, *grant))
    }

    pub(super) fn can_send_on(&self, directory: &Directory, grant: GrantId) -> bool {
        !self.sending.get(grant).refused && !directory.has_ended(grant)
    }

    /// Looks only at these edges, and at others to the same names.
    pub(crate) fn close_ended_edges(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grants: &BTreeSet<GrantId>,
    ) -> Result<()> {
        if directory.is_revoked() {
            self.give_up_claims(tx, Time(u64::MAX))?;
            self.stop_giving_up(tx)?;
        }
        let is_unsettled = |grant| self.sending(grant).settled < self.sending(grant).tip.seq;
        let ended =
            grants.iter().copied().filter(|grant| is_unsettled(*grant) && directory.has_ended(*grant));
        Vec::from_iter(ended).into_iter().try_for_each(|grant| self.withhold(tx, directory, grant))?;
        // A grant can come ahead of the end of the one that it replaces, and what waits there must go first.
        let names = grants.iter().filter_map(|grant| directory.recipient_of(*grant));
        let rivals = names.flat_map(|name| directory.grants_to(name)).copied();
        let replaced =
            rivals.filter(|grant| self.unaccepted.contains(grant) && self.is_replaced(directory, *grant));
        BTreeSet::from_iter(replaced).into_iter().try_for_each(|grant| self.recall(tx, directory, grant))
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
