//! What the application can list: whom the device may reach, and what each unfinished copy waits for.

use std::collections::BTreeMap;

use postern_wire::GrantId;

use super::bundles::sent_bundle;
use super::edges::entries;
use super::queue::has_lapsed;
use super::{Sender, copies};
use crate::records::{self, Reach, Stage, Subject, Topic};
use crate::{Contact, Pending, Reason, Result, Wait};

/// In the order of their names. The device learns them from its grants alone.
pub(crate) fn contacts(s: &mut Sender) -> Result<Vec<Contact>> {
    let directory = s.directory;
    let mut reach =
        BTreeMap::from_iter(s.tx.records.all(&records::reach())?.into_iter().map(|it| (it.grant, it)));
    let is_live = |grant| directory.recipient_of(grant).and_then(|name| s.live_grant_to(name)) == Some(grant);
    let live = directory.edges().map(|edge| edge.grant).filter(|it| is_live(*it) && !directory.is_held(*it));
    let contacts = live
        .map(|grant| (grant, reach.remove(&grant)))
        .filter(|(_, reach)| !reach.as_ref().is_some_and(|reach| has_lapsed(directory, reach)));
    let describe = |(grant, reach): (GrantId, Option<Reach>)| {
        let peer = directory.peer(directory.edge(grant).recipient);
        let (until, missions) = reach.map(|reach| (reach.not_after, reach.missions)).unzip();
        let (name, missions) = (peer.name.clone(), missions.unwrap_or_default());
        Contact { name, missions, until, has_joined: peer.keys.is_some() }
    };
    let mut contacts = Vec::from_iter(contacts.map(describe));
    contacts.sort_by_cached_key(|it| it.name.to_lowercase());
    Ok(contacts)
}

/// `on_link` says what an edge's unaccepted positions wait for.
pub(crate) fn pending(s: &mut Sender, on_link: impl Fn(GrantId) -> Wait) -> Result<Vec<Pending>> {
    let mut ids = Vec::from_iter(s.tx.records.all(&records::lines())?.into_iter().map(|it| it.copy));
    ids.extend(
        [Topic::Vouch, Topic::MarkGivenUp].into_iter().flat_map(|it| s.questions.of(it)).map(|it| it.copy),
    );
    for grant in s.edges.those(|it| it.settled < it.tip.seq) {
        ids.extend(entries(s.tx, grant, 0..=u64::MAX)?.into_iter().map(|it| it.copy));
    }
    let (directory, mut pending) = (s.directory, BTreeMap::new());
    for id in ids {
        // One that has ended is kept for its header or a receipt, and neither may ever get through.
        let Some(copy) = copies::find(s, id)?.filter(|it| it.is_open()) else { continue };
        let sent = sent_bundle(s.tx, id.bundle)?;
        let asks = |topic| s.questions.is_open(Subject::new(topic, &sent, id));
        let waits_for = match copy.stage {
            Stage::Placed { grant, .. } if directory.has_ended(grant) => Wait::Custodians,
            Stage::Placed { grant, .. } if directory.is_held(grant) => Wait::Held,
            Stage::Placed { grant, seq, .. } if seq > s.edges.get(grant).accepted => on_link(grant),
            Stage::Placed { .. } => Wait::RecipientToCollect,
            Stage::Waiting(_) if s.lines.awaits_members(sent.number) => Wait::Members,
            Stage::Waiting(_) if !asks(Topic::Vouch) && !asks(Topic::Line) => {
                match s.live_grant_to(&copy.name) {
                    None => Wait::Grant,
                    Some(grant) if directory.is_held(grant) => Wait::Held,
                    Some(grant) if directory.peer(directory.edge(grant).recipient).keys.is_none() => {
                        Wait::RecipientToJoin
                    }
                    Some(_) if !s.tx.clock.is_anchored() => Wait::Connection,
                    Some(_) if !s.tx.clock.can_date() => Wait::Retry(Reason::TimeUncertain),
                    Some(_) => Wait::Relay,
                }
            }
            _ => Wait::Custodians,
        };
        let listed = Pending { sent: sent.summary(), to: copy.name.clone(), state: copy.shown(), waits_for };
        pending.insert((sent.number, copy.name), listed);
    }
    Ok(pending.into_values().collect())
}
