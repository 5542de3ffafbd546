//! What grants say of missions: their names, which edges take their orders, and which edges are held.

use std::collections::{BTreeMap, BTreeSet};

use postern_names::NameIndex;
use postern_wire::{DeviceId, GrantId, MissionTag, Time, pb};

use super::Directory;
use crate::Result;
use crate::records::{self, Key, Outsider, Reach};
use crate::transaction::Transaction;

impl Directory {
    /// Whether nothing permits the outgoing edge at present, so that relays keep what waits on it.
    pub(crate) fn is_held(&self, grant: GrantId) -> bool {
        self.held.contains(&grant)
    }

    fn outsiders(&mut self, tx: &mut Transaction) -> Result<&mut BTreeMap<GrantId, Outsider>> {
        let known = match self.outsiders.take() {
            Some(known) => known,
            None => tx.records.all(&records::outsiders())?.into_iter().map(|it| (it.grant, it)).collect(),
        };
        Ok(self.outsiders.insert(known))
    }

    pub(super) fn tells_anew_of_outsider(
        &mut self,
        tx: &mut Transaction,
        id: GrantId,
        grant: &pb::Grant,
    ) -> Result<bool> {
        Ok(self.outsiders(tx)?.get(&id) != outsider_in(id, grant).as_ref())
    }

    /// Keeps what a verified incoming grant says of its sender's missions.
    pub(super) fn keep_outsider(
        &mut self,
        tx: &mut Transaction,
        id: GrantId,
        grant: &pb::Grant,
    ) -> Result<()> {
        let (key, known) = (records::outsiders().id(&id.0), self.outsiders(tx)?);
        if let Some(outsider) = outsider_in(id, grant) {
            tx.records.put(&key, &outsider)?;
            known.insert(id, outsider);
        } else if known.remove(&id).is_some() {
            tx.records.delete(&key)?;
        }
        Ok(())
    }

    pub(crate) fn missions_from(&self, tx: &mut Transaction, sender: &str) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for edge in self.edges().filter(|it| self.sender_of(it.grant) == Some(sender)) {
            for tag in tx.records.find(&records::senders_missions().id(&edge.grant.0))?.unwrap_or_default() {
                names.insert(mission_name(tx, tag)?);
            }
        }
        Ok(names)
    }

    pub(crate) fn order_givers(&self, tx: &mut Transaction) -> Result<Vec<(String, Vec<String>)>> {
        let mut by_tag = BTreeMap::<MissionTag, BTreeSet<&str>>::new();
        for (grant, tags) in tx.records.all(&records::order_givers())? {
            let edge = self.find_edge(grant).filter(|edge| !edge.revoked);
            let sender = edge.and_then(|edge| self.find_peer(edge.sender)).filter(|peer| !peer.revoked);
            for tag in tags {
                sender.map(|peer| by_tag.entry(tag).or_default().insert(&peer.name));
            }
        }
        let named = |(tag, names): (_, BTreeSet<_>)| {
            Ok((mission_name(tx, tag)?, names.into_iter().map(String::from).collect()))
        };
        by_tag.into_iter().map(named).collect()
    }

    /// Keeps what a verified outgoing grant says besides its edge.
    pub(super) fn keep_reach(
        &mut self,
        tx: &mut Transaction,
        id: GrantId,
        recipient: DeviceId,
        grant: &pb::Grant,
    ) -> Result<()> {
        let (key, is_live) = (records::reach().id(&id.0), grant.standing == pb::Standing::Good as i32);
        if is_live && grant.is_held {
            self.held.insert(id);
            tx.records.put(&records::held_edges().id(&id.0), &id)?;
        } else if self.held.remove(&id) {
            tx.records.delete(&records::held_edges().id(&id.0))?;
        }
        let known = tx.records.find(&key)?;
        // An ended edge's grant names no missions, and can come before the standing that says why. Nobody has left.
        if is_live
            && grant.sealed_missions.is_empty()
            && known.as_ref().is_some_and(|it| !it.missions.is_empty())
        {
            return Ok(());
        }
        // Every mission whose orders an edge takes is among those that its grant names.
        for name in known.map(|reach| reach.missions).unwrap_or_default() {
            tx.records.delete(&audience_key(tx.me.names.mission_tag(&name), id))?;
        }
        if !is_live {
            return tx.records.delete(&key);
        }
        let (missions, not_after) =
            (learn_missions(tx, recipient, grant)?, Time(grant.dormant_until.unwrap_or(grant.not_after)));
        let outside_of = Some(MissionTag::list(&grant.outside_of).collect());
        let reach = Reach {
            grant: id,
            not_after,
            missions,
            is_complete: true,
            outside_of,
            arrivals: grant.arrivals().collect(),
        };
        match &grant.missions {
            Some(tags) => {
                MissionTag::list(tags).try_for_each(|tag| tx.records.put(&audience_key(tag, id), &id))?
            }
            None => index_by_names(tx, &reach)?,
        }
        tx.records.put(&key, &reach)
    }
}

/// Keeps the names of a verified grant's missions, and returns them.
pub(super) fn learn_missions(
    tx: &mut Transaction,
    recipient: DeviceId,
    grant: &pb::Grant,
) -> Result<Vec<String>> {
    let names = tx.me.names.open_missions(recipient, &grant.sealed_missions).unwrap_or_default();
    names.iter().try_for_each(|name| keep_name(tx, name).map(drop))?;
    Ok(names)
}

fn outsider_in(id: GrantId, grant: &pb::Grant) -> Option<Outsider> {
    let (of_all, missions) = (grant.is_from_outsider, Vec::from_iter(MissionTag::list(&grant.outside_of)));
    let joined = Vec::from_iter(grant.joinings());
    (of_all || !missions.is_empty() || !joined.is_empty()).then_some(Outsider {
        grant: id,
        of_all,
        missions,
        joined,
    })
}

/// The missions whose orders may come on an incoming grant, if they are to be kept and have changed.
pub(super) fn news_of_senders_missions(
    tx: &mut Transaction,
    id: GrantId,
    grant: &pb::Grant,
) -> Result<Option<Vec<MissionTag>>> {
    // An ended edge's grant says nothing of who is a member.
    if !tx.config.keeps_senders_missions || grant.sealed_missions.is_empty() {
        return Ok(None);
    }
    let known = tx.records.find(&records::senders_missions().id(&id.0))?.unwrap_or_default();
    let lists = |tags: &[u8], tag: &MissionTag| MissionTag::list(tags).any(|it| it == *tag);
    let may_come = |tag: &MissionTag| {
        // A former lead's accepted orders still go.
        let has_led = !lists(&grant.not_led, tag) || known.contains(tag);
        has_led && !grant.is_from_outsider && !lists(&grant.outside_of, tag)
    };
    let missions = Vec::from_iter(MissionTag::list(grant.missions()).filter(may_come));
    Ok((missions != known).then_some(missions))
}

/// The missions in which an incoming grant's sender can give orders at present, if they are to be kept and have changed.
pub(super) fn news_of_order_giver(
    tx: &mut Transaction,
    id: GrantId,
    grant: &pb::Grant,
) -> Result<Option<Vec<MissionTag>>> {
    if !tx.config.keeps_senders_missions {
        return Ok(None);
    }
    let known = tx.records.find(&records::order_givers().id(&id.0))?.unwrap_or((id, Vec::new())).1;
    let is_open = !grant.is_held && !grant.is_from_outsider;
    let may_come = |tag: &MissionTag| is_open && MissionTag::list(&grant.outside_of).all(|it| it != *tag);
    let missions = Vec::from_iter(MissionTag::list(grant.missions()).filter(may_come));
    Ok((missions != known).then_some(missions))
}

/// Anyone with a grant can write a mission's tag. Only what a member has queued is that mission's order.
pub(crate) fn mission_of_order(
    tx: &mut Transaction,
    grant: GrantId,
    tag: MissionTag,
    queued_after: Time,
) -> Result<Option<String>> {
    let outsider = tx.records.find(&records::outsiders().id(&grant.0))?;
    let came_later = |(mission, at): &(MissionTag, Time)| *mission == tag && queued_after < *at;
    let is_member = outsider
        .is_none_or(|it| !it.of_all && !it.missions.contains(&tag) && !it.joined.iter().any(came_later));
    is_member.then(|| mission_name(tx, tag)).transpose()
}

/// Format 2 kept only the names of each recipient's missions.
pub(crate) fn index_named_missions(tx: &mut Transaction) -> Result<()> {
    tx.records.all(&records::reach())?.iter().try_for_each(|reach| index_by_names(tx, reach))
}

/// A grant of release 0.2.0 names its recipient's missions, but has no tags. The names stand in until the grant has
/// come again with tags, and meanwhile relays make the edge's orders wait. Otherwise a phone that is updated while it
/// is offline, or before the authority has signed all its grants anew, would take members for outsiders.
fn index_by_names(tx: &mut Transaction, reach: &Reach) -> Result<()> {
    for name in &reach.missions {
        let mission = keep_name(tx, name)?;
        tx.records.put(&audience_key(mission, reach.grant), &reach.grant)?;
    }
    Ok(())
}

fn keep_name(tx: &mut Transaction, name: &String) -> Result<MissionTag> {
    let tag = tx.me.names.mission_tag(name);
    tx.records.put(&records::mission_names().id(&tag.0), name).map(|()| tag)
}

pub(super) fn names_unknown_mission(tx: &mut Transaction, grant: &pb::Grant) -> Result<bool> {
    for mission in MissionTag::list(grant.missions()) {
        if tx.records.find(&records::mission_names().id(&mission.0))?.is_none() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The tag itself stands for a mission that no grant has named to this device.
fn mission_name(tx: &mut Transaction, mission: MissionTag) -> Result<String> {
    Ok(tx.records.find(&records::mission_names().id(&mission.0))?.unwrap_or_else(|| mission.to_string()))
}

/// By any spelling of its name.
pub(crate) fn find_mission(tx: &mut Transaction, name: &str) -> Result<Option<MissionTag>> {
    let (known, mut index) = (tx.records.all(&records::mission_names())?, NameIndex::<_>::default());
    known.iter().for_each(|name| index.insert(name, name));
    Ok(index.get(name).map(|spelling| tx.me.names.mission_tag(spelling)))
}

/// The outgoing edges that take the mission's orders.
pub(crate) fn audience(tx: &mut Transaction, mission: MissionTag) -> Result<Vec<GrantId>> {
    tx.records.all(&records::audiences().id(&mission.0))
}

pub(crate) fn takes_orders(tx: &mut Transaction, grant: GrantId, mission: MissionTag) -> Result<bool> {
    Ok(tx.records.find(&audience_key(mission, grant))?.is_some())
}

fn audience_key(mission: MissionTag, grant: GrantId) -> Key<GrantId> {
    records::audiences().id(&mission.0).id(&grant.0)
}
