//! Gathers the restrictions that relays keep, gives them those that they lack, and tells them which are spent.
//!
//! A relay lists ids in its Hello and in each Confirm. The leader fetches those only once its log is whole, so that it
//! can drop a stranger's request on sight.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_wire::pb::lease_reply::Kind;
use postern_wire::{BootTime, LinkId, Message, RequestId, pb};

use super::feeds::Feeds;
use super::leases::send;
use super::proposer::{Proposer, Ticket};
use super::turn::Turn;
use crate::shelf::Shelved;

/// For all that relays have listed before the first lease of a reign or of a link. A seized one could list what it never
/// sends.
const PATIENCE: Duration = Duration::from_secs(20);
/// Relays that are in reach have found the leader by then.
pub(super) const RELAYS_EXPECTED: Duration = Duration::from_secs(3);
/// A relay that hears nothing for a few seconds dials again.
const REASSURANCE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer request would hold leases up on their link.
const GIVEN_BYTES_MAX: usize = 256 << 10;

#[derive(Default)]
struct Keeper {
    heard_at: BootTime,
    reassure_at: BootTime,
    listed: BTreeSet<RequestId>,
    /// This and the next: what this link has been told, which is not said twice.
    wanted_or_given: BTreeSet<RequestId>,
    spent: BTreeSet<RequestId>,
}

/// Whether every lease has lapsed in a reign that goes on, as when the nodes were out of everyone's reach. Any single
/// relay may then keep a restriction.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standstill {
    None,
    RelaysMissing,
    RelaysBack,
}

#[derive(Default)]
pub(super) struct Gathering {
    keepers: BTreeMap<LinkId, Keeper>,
    /// What some relay has listed, and none has sent. It outlasts that relay's link.
    awaited: BTreeSet<RequestId>,
    patience_ends: Option<BootTime>,
    /// The shelf's edition and whether the log was whole, when the keepers were last told all.
    told: Option<(u64, bool)>,
    has_taken_marks: bool,
    /// A request whose hold is proposed, and not yet applied. Every later checkpoint follows that in the log, and has it.
    held_ahead: Option<(RequestId, Ticket)>,
}

impl Gathering {
    /// For a relay that the log knows.
    pub(super) fn admit(&mut self, turn: &Turn, link: LinkId, ids: &[u8]) {
        if let Entry::Vacant(new) = self.keepers.entry(link) {
            new.insert(Keeper { heard_at: turn.now, ..Keeper::default() });
            self.told = None;
            self.hear(turn, link, ids);
        }
    }

    pub(super) fn hear(&mut self, turn: &Turn, link: LinkId, ids: &[u8]) {
        let listed = BTreeSet::from_iter(RequestId::list(ids));
        if let Some(keeper) = self.keepers.get_mut(&link).filter(|it| it.listed != listed) {
            self.awaited.extend(listed.difference(&keeper.listed).filter(|id| is_lacked(turn, **id)));
            keeper.spent.retain(|id| listed.contains(id));
            (keeper.listed, self.told) = (listed, None);
        }
    }

    pub(super) fn take(&mut self, turn: &mut Turn, link: LinkId, paper: pb::KeptRequest) -> Option<()> {
        let id = RequestId::parse(&paper.id).ok()?;
        self.keepers.get(&link).filter(|it| it.wanted_or_given.contains(&id))?;
        match Shelved::open(turn.state, paper) {
            Some(shelved) => turn.shelf.add(shelved),
            // Another relay may have the true request under that id.
            None => {
                send(turn.net, link, Kind::SpentRequests(id.to_bytes()));
                self.keepers.get_mut(&link)?.listed.remove(&id);
                if self.keepers.values().any(|it| it.listed.contains(&id)) {
                    return Some(());
                }
            }
        }
        self.awaited.remove(&id);
        Some(())
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.keepers.remove(&link);
    }

    /// Whether the shelf has all that the relays which are heard have listed.
    pub(super) fn is_complete(&self, now: BootTime) -> bool {
        self.awaited.is_empty() || self.patience_ends.is_some_and(|end| now >= end)
    }

    pub(super) fn note_hold(&mut self, id: RequestId, ticket: Ticket) {
        self.held_ahead = Some((id, ticket));
    }

    pub(super) fn is_holding(&self, log: &Proposer) -> bool {
        self.held_ahead.is_some_and(|(_, ticket)| !log.is_applied(ticket))
    }

    /// Whether a checkpoint that is proposed now could lack that request's hold.
    pub(super) fn is_unheld(&self, turn: &Turn, log: &Proposer, request: &Shelved) -> bool {
        let is_ahead =
            self.is_holding(log) && self.held_ahead.is_some_and(|(id, _)| id == request.operation.id);
        request.is_unweighed(turn.state) && !is_ahead
    }

    /// Whether a relay that comes while the reign is open must wait for its first lease. A phone that is to be cut off
    /// may be waiting there, and would be quicker than the hold.
    pub(super) fn holds_back(
        &mut self,
        turn: &mut Turn,
        log: &Proposer,
        link: LinkId,
        standstill: Standstill,
    ) -> bool {
        let Some(heard_at) = self.keepers.get(&link).map(|it| it.heard_at) else { return false };
        let keepers = self.keepers.iter().filter(|(it, _)| **it == link || standstill != Standstill::None);
        let is_unweighed = |id: &RequestId| {
            turn.shelf.get(*id).map_or_else(|| is_lacked(turn, *id), |it| self.is_unheld(turn, log, it))
        };
        let until = match standstill {
            _ if keepers.flat_map(|(_, it)| &it.listed).any(is_unweighed) => heard_at + PATIENCE,
            Standstill::RelaysMissing => heard_at + RELAYS_EXPECTED,
            Standstill::None | Standstill::RelaysBack => return false,
        };
        let Some(keeper) = self.keepers.get_mut(&link).filter(|_| turn.now < until) else { return false };
        if turn.now >= keeper.reassure_at {
            keeper.reassure_at = turn.now + REASSURANCE_INTERVAL;
            send(turn.net, link, Kind::Logging(pb::Logging {}));
        }
        turn.wake_at(until.min(keeper.reassure_at));
        true
    }

    pub(super) fn poll(&mut self, turn: &mut Turn, feeds: &Feeds, (is_whole, is_open): (bool, bool)) {
        let state = turn.state;
        if !std::mem::replace(&mut self.has_taken_marks, true) {
            [&state.marks, turn.inherited_marks].into_iter().for_each(|it| turn.shelf.add_marks(state, it));
        }
        let is_witnessed = |id: &RequestId| is_open && is_end_witnessed(turn, feeds, *id);
        let listed = self.keepers.values().flat_map(|it| it.listed.difference(&it.spent)).copied();
        let ended = BTreeSet::from_iter(
            turn.shelf.all().map(|it| it.operation.id).chain(listed).filter(is_witnessed),
        );
        ended.into_iter().for_each(|id| turn.shelf.spend(id));
        // An id that only a lost link had listed would otherwise stay for the whole reign.
        self.awaited.retain(|id| !is_open && is_lacked(turn, *id));
        if is_whole && !self.awaited.is_empty() {
            let end = *self.patience_ends.get_or_insert(turn.now + PATIENCE);
            turn.wake_at(if turn.now < end { end } else { turn.due });
        }
        if self.told.replace((turn.shelf.edition, is_whole)) != Some((turn.shelf.edition, is_whole)) {
            self.tell_keepers(turn, is_whole, is_open);
        }
    }

    fn tell_keepers(&mut self, turn: &mut Turn, is_whole: bool, is_open: bool) {
        let (state, spent) = (turn.state, BTreeSet::from_iter(turn.shelf.spent()));
        let is_worth_giving = |it: &&Shelved| {
            state.end_of(it.operation.id).is_none()
                && (!is_open || state.operators.by_key(it.operation.asker).is_some())
        };
        let to_give = turn
            .shelf
            .all()
            .filter(is_worth_giving)
            .filter_map(|it| Some((it.operation.id, it.paper.clone()?)));
        let mut to_give = Vec::from_iter(to_give.filter(|(_, paper)| paper.encoded_len() <= GIVEN_BYTES_MAX));
        for (link, Keeper { listed, wanted_or_given, spent: told_spent, .. }) in &mut self.keepers {
            let over = ids(listed.iter().filter(|id| spent.contains(id) && told_spent.insert(**id)));
            let is_wanted = |id: &&RequestId| is_whole && !spent.contains(id) && is_lacked(turn, **id);
            let wanted = ids(listed.iter().filter(is_wanted).filter(|id| wanted_or_given.insert(**id)));
            let lists = [over.map(Kind::SpentRequests), wanted.map(Kind::WantedRequests)];
            lists.into_iter().flatten().for_each(|list| send(turn.net, *link, list));
            for (_, paper) in
                to_give.iter_mut().filter(|(id, _)| !listed.contains(id) && wanted_or_given.insert(*id))
            {
                if paper.sealed.is_empty() {
                    let sealed = postern_seal::seal_request(
                        &std::mem::take(&mut paper.signed),
                        state.keys.request_reader().public(),
                    );
                    paper.sealed = sealed.expect("the network's own key is strong").into();
                }
                send(turn.net, *link, Kind::Keep(paper.clone()));
            }
        }
    }
}

fn is_lacked(turn: &Turn, id: RequestId) -> bool {
    let is_logged = turn.state.operations.get(id).is_some_and(|it| it.what.request.is_some());
    !turn.shelf.has_whole(id)
        && !is_logged
        && turn.state.end_of(id).is_none()
        && turn.shelf.spent().all(|it| it != id)
}

/// Until then a restore could lose both its hold and the word that it has ended.
fn is_end_witnessed(turn: &Turn, feeds: &Feeds, id: RequestId) -> bool {
    turn.state.end_of(id).is_some_and(|card| card > 0 && feeds.has_common_cards(turn.state, card))
}

fn ids<'a>(all: impl Iterator<Item = &'a RequestId>) -> Option<bytes::Bytes> {
    Some(bytes::Bytes::from_iter(all.flat_map(|id| id.0))).filter(|it| !it.is_empty())
}
