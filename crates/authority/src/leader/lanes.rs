//! Keeps requests apart whose plans would outdate each other, so that they end as one of their orders would.
//!
//! A request takes its lane before it reads the state, and leaves it once its changes are applied. Revoking and
//! suspending by name take none, so that they wait for nothing. What crosses lanes is judged when it is applied: a
//! file's row against leavings, and a sync of grants against rules and replacements.

use std::sync::{Arc, Weak};

use postern_admin::Request;

use super::proposer::{Proposer, Ticket};
use crate::state::{DeviceIndex, State};

#[derive(Clone, Copy)]
pub(super) enum Lane {
    /// What changes rules and memberships, or decides by them whose mail to release.
    Missions,
    /// These only extend grants, so any number go together.
    Grants,
    GrantSync,
    /// Comes with [`Self::Missions`], and is kept while that is left for joiners to be added.
    Roster,
    /// [`Self::Missions`] and [`Self::Grants`] at once, for grants between a mission's members.
    MissionGrants,
}

/// Holds a lane until it is dropped.
pub(super) struct Place {
    lane: Lane,
    _token: Arc<()>,
    second: Option<Box<Place>>,
}

#[derive(Default)]
pub(super) struct Lanes {
    /// For each lane: who is in it, and what they last proposed. That outlives a request whose link ends.
    all: [(Weak<()>, Ticket); 4],
    /// The first index of the devices that the last request in [`Lane::Roster`] may have added.
    first_joiner: DeviceIndex,
}

impl Lane {
    pub(super) fn of(request: &Request) -> Option<Self> {
        let (lane, only_looks) = match request {
            Request::SetMissions(it) => (Self::Missions, it.dry_run),
            Request::ChangeMembers(it) => (Self::Missions, it.dry_run),
            Request::SyncRoster(it) => (Self::Roster, it.dry_run),
            Request::ReleaseQuarantine(it) => (Self::Missions, it.preview),
            Request::Restrict(it) if it.selection.issued_by.is_some() => (Self::Missions, it.preview),
            Request::AddGrants(it) if it.sync.is_some() => (Self::GrantSync, it.dry_run),
            Request::AddGrants(it) if it.mission.is_some() => (Self::MissionGrants, it.dry_run),
            Request::AddGrants(it) => (Self::Grants, it.dry_run),
            Request::RenewGrants(it) => (Self::Grants, it.dry_run),
            _ => return None,
        };
        (!only_looks).then_some(lane)
    }
}

impl Place {
    pub(super) fn take_roster(&mut self) -> Option<Box<Place>> {
        self.second.take()
    }
}

impl Lanes {
    pub(super) fn enter(&mut self, lane: Lane, state: &State, log: &Proposer) -> Option<Place> {
        let is_clear = |lane| self.is_clear(lane, log);
        // An import goes on being issued after its request, or its leader, is gone.
        let (issued, activated) = state.directory.imports.progress();
        // A file's rows are first judged against leavings when they are read. So grants wait for the changes to missions
        // that are ahead of them, though later ones do not wait for grants.
        let are_missions_settled = is_clear(Lane::Roster) && is_clear(Lane::Missions);
        let may_enter = match lane {
            Lane::Missions => is_clear(Lane::Missions),
            Lane::Roster => are_missions_settled,
            Lane::Grants => are_missions_settled && is_clear(Lane::GrantSync),
            Lane::MissionGrants => are_missions_settled && is_clear(Lane::GrantSync),
            Lane::GrantSync => {
                are_missions_settled
                    && is_clear(Lane::GrantSync)
                    && is_clear(Lane::Grants)
                    && issued == activated
            }
        };
        may_enter.then(|| match lane {
            Lane::Roster => {
                self.first_joiner = state.directory.devices().len() as DeviceIndex;
                Place { second: Some(Box::new(self.take(lane))), ..self.take(Lane::Missions) }
            }
            Lane::MissionGrants => {
                Place { second: Some(Box::new(self.take(Lane::Grants))), ..self.take(Lane::Missions) }
            }
            _ => self.take(lane),
        })
    }

    /// Once that is so, it stays so for as long as [`Lane::Missions`] is held.
    pub(super) fn are_grants_settled(&self, log: &Proposer) -> bool {
        self.is_clear(Lane::Grants, log) && self.is_clear(Lane::GrantSync, log)
    }

    /// Grows with each sync of grants that logs anything.
    pub(super) fn last_sync(&self) -> Ticket {
        self.all[Lane::GrantSync as usize].1
    }

    /// Whether a roster that has added this name may yet give it further missions, or make it a lead.
    pub(super) fn is_being_added(&self, line: DeviceIndex, log: &Proposer) -> bool {
        line >= self.first_joiner && !self.is_clear(Lane::Roster, log)
    }

    fn is_clear(&self, lane: Lane, log: &Proposer) -> bool {
        let (token, proposal) = &self.all[lane as usize];
        token.strong_count() == 0 && log.is_applied(*proposal)
    }

    fn take(&mut self, lane: Lane) -> Place {
        let shared = &mut self.all[lane as usize].0;
        let token = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&token);
        Place { lane, _token: token, second: None }
    }

    pub(super) fn note_proposal(&mut self, place: &Place, proposal: Ticket) {
        self.all[place.lane as usize].1 = proposal;
        place.second.iter().for_each(|second| self.note_proposal(second, proposal));
    }
}
