//! Whom the device may reach, and in which missions. It learns that from its grants alone.

use std::collections::BTreeMap;

use postern_names::{NameIndex, name_key};
use postern_wire::GrantId;

use super::Outbox;
use super::bundles::deliveries;
use crate::directory::Directory;
use crate::records::{self, Reach};
use crate::transaction::Transaction;
use crate::{Contact, Error, Result};

impl Outbox {
    /// In the order of their names.
    pub(crate) fn contacts(&self, tx: &mut Transaction, directory: &Directory) -> Result<Vec<Contact>> {
        let mut reach: BTreeMap<_, _> =
            tx.records.all(&records::reach())?.into_iter().map(|it| (it.grant, it)).collect();
        // The clock alone does not tell: a grant may have been renewed while the device was away.
        let has_lapsed = |reach: &Reach| !directory.lags() && reach.not_after <= directory.checkpoint_time();
        let live = directory
            .grants_by_name()
            .filter_map(|grants| self.choose(directory, grants))
            .filter(|grant| self.can_send_on(directory, *grant));
        let contacts = live
            .map(|grant| (grant, reach.remove(&grant)))
            .filter(|(_, reach)| !reach.as_ref().is_some_and(has_lapsed));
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

    /// The recipients of a bundle to a mission, and the idempotency key to queue it under. A repeat goes to those
    /// of the first attempt, whoever has joined or left since.
    pub(crate) fn address_mission(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        mission: &str,
        key: Option<&str>,
    ) -> Result<(Vec<String>, Option<String>)> {
        let key = key.map(|key| format!("mission\0{}\0{key}", name_key(mission)));
        if let Some(key) = &key
            && let Some(first) = tx.records.find(&records::idempotency().id(&tx.me.blind(key).0))?
        {
            return Ok((deliveries(tx, first)?.into_iter().map(|copy| copy.to).collect(), Some(key.clone())));
        } else if directory.is_revoked() {
            return Err(Error::Revoked);
        }
        let (contacts, mut missions) = (self.contacts(tx, directory)?, NameIndex::default());
        contacts.iter().flat_map(|contact| &contact.missions).for_each(|name| missions.insert(name, name));
        let mission = missions
            .get(mission)
            .ok_or(Error::BadInput("this device knows of nobody in that mission whom it may reach"))?;
        let members = contacts.iter().filter(|contact| contact.missions.contains(mission));
        Ok((members.map(|contact| contact.name.clone()).collect(), key))
    }
}
