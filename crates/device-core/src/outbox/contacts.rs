//! Whom the device may reach, and in which missions. It learns that from its grants alone.

use std::collections::BTreeMap;

use postern_wire::GrantId;

use super::Outbox;
use crate::directory::Directory;
use crate::records::{self, Reach};
use crate::transaction::Transaction;
use crate::{Contact, Result};

/// The clock alone does not tell: a grant may have been renewed while the device was away.
pub(super) fn has_lapsed(directory: &Directory, reach: &Reach) -> bool {
    !directory.lags() && reach.not_after <= directory.checkpoint_time()
}

impl Outbox {
    /// In the order of their names.
    pub(crate) fn contacts(&self, tx: &mut Transaction, directory: &Directory) -> Result<Vec<Contact>> {
        let mut reach: BTreeMap<_, _> =
            tx.records.all(&records::reach())?.into_iter().map(|it| (it.grant, it)).collect();
        let live = directory
            .grants_by_name()
            .filter_map(|grants| self.choose(directory, grants))
            .filter(|grant| self.can_send_on(directory, *grant) && !directory.is_held(*grant));
        let contacts = live
            .map(|grant| (grant, reach.remove(&grant)))
            .filter(|(_, reach)| !reach.as_ref().is_some_and(|reach| has_lapsed(directory, reach)));
        let describe = |(grant, reach): (GrantId, Option<Reach>)| {
            let peer = directory.peer(directory.edge(grant).recipient);
            let (until, missions) = reach.map(|reach| (reach.not_after, reach.missions)).unzip();
            Contact {
                name: peer.name.clone(),
                missions: missions.unwrap_or_default(),
                until,
                has_joined: peer.keys.is_some(),
            }
        };
        Ok(contacts.map(describe).collect())
    }
}
