//! Keeps requests apart whose plans would outdate each other, so that they end as one of their orders would.
//!
//! A request takes its lane before it reads the state, and leaves it once its changes are applied. Revoking and
//! suspending by name take none, and other restrictions wait for no more than one part of a job. What crosses lanes is
//! judged when it is applied: a file's row against leavings, and a sync of grants against rules and replacements.

use std::sync::{Arc, Weak};

use postern_admin::{Action, Request};

use super::proposer::{Proposer, Ticket};
use crate::state::{DeviceIndex, OperatorIndex, State};

#[derive(Clone, Copy)]
pub(super) enum Lane {
    /// What changes rules and memberships, or decides by them whose mail to release.
    Missions,
    /// These only extend grants, so any number go together.
    Grants,
    GrantSync,
    /// Comes with [`Self::Missions`], and is kept while that is left for joiners to be added.
    Roster,
    /// Stands in for [`Self::Missions`] while a long request gives way.
    Paused,
    /// [`Self::Missions`] and [`Self::Grants`] at once, for grants between a mission's members.
    MissionGrants,
    /// [`Self::Missions`], ahead of the requests that give way.
    Overtaking,
}

/// The rest are only ways into these.
const KEPT: usize = Lane::Paused as usize + 1;

/// Holds lanes until it is dropped.
#[derive(Default)]
pub(super) struct Place {
    tokens: [Option<Arc<()>>; KEPT],
    /// The last revocation when it was taken.
    pub after_revocation: u64,
}

/// How far a job has come.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub action: &'static str,
    pub operator: OperatorIndex,
    pub done: u64,
    pub total: u64,
}

#[derive(Default)]
pub(super) struct Lanes {
    /// For each lane: who is in it, and what they last proposed. That outlives a request whose link ends.
    all: [(Weak<()>, Ticket); KEPT],
    /// The first index of the devices that the last request in [`Lane::Roster`] may have added.
    first_joiner: DeviceIndex,
    jobs: Vec<(Weak<()>, Standing)>,
    /// How many revocations and suspensions by `--issued-by` have begun.
    pub keys_cut_off: u64,
}

impl Lane {
    pub(super) fn of(request: &Request) -> Option<Self> {
        let (lane, only_looks) = match request {
            Request::SetMissions(it) => (Self::Overtaking, it.dry_run),
            Request::ChangeMembers(it) if it.join.is_none() => (Self::Overtaking, it.dry_run),
            Request::ChangeMembers(it) => (Self::Missions, it.dry_run),
            Request::SyncRoster(it) => (Self::Roster, it.dry_run),
            Request::ReleaseQuarantine(it) => (Self::Missions, it.preview),
            Request::Restrict(it) if it.selection.issued_by.is_none() => return None,
            Request::Restrict(it) if it.action == Action::Resume => (Self::Missions, it.preview),
            Request::Restrict(it) => (Self::Overtaking, it.preview),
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
    pub(super) fn take_roster(&mut self) -> Option<Arc<()>> {
        self.tokens[Lane::Roster as usize].take()
    }
}

impl Lanes {
    pub(super) fn enter(&mut self, lane: Lane, state: &State, log: &Proposer) -> Option<Place> {
        use Lane::*;
        // An import goes on being issued after its request, or its leader, is gone.
        let (issued, activated) = state.directory.imports.progress();
        // A file's rows are first judged against leavings when they are read. So grants wait for the changes to missions
        // that are ahead of them, though later ones do not wait for grants.
        let (awaited, taken): (&[_], &[_]) = match lane {
            Overtaking => (&[Missions], &[Missions]),
            Missions | Paused => (&[Missions, Paused], &[Missions]),
            Roster => (&[Missions, Paused, Roster], &[Missions, Roster]),
            Grants => (&[Missions, Paused, Roster, GrantSync], &[Grants]),
            MissionGrants => (&[Missions, Paused, Roster, GrantSync], &[Missions, Grants]),
            GrantSync if issued < activated => return None,
            GrantSync => (&[Missions, Paused, Roster, GrantSync, Grants], &[GrantSync]),
        };
        if !awaited.iter().all(|it| self.is_clear(*it, log)) {
            return None;
        } else if let Roster = lane {
            self.first_joiner = state.directory.devices().len() as DeviceIndex;
        }
        let mut place = Place { after_revocation: state.revocations.latest(), ..Default::default() };
        taken.iter().for_each(|it| self.take(*it, &mut place));
        Some(place)
    }

    pub(super) fn give_way(&mut self, place: &mut Place) {
        if place.tokens[Lane::Missions as usize].take().is_some() {
            self.take(Lane::Paused, place);
        }
    }

    /// Returns whether the place has all that it had before it gave way.
    pub(super) fn go_on(&mut self, place: &mut Place, log: &Proposer) -> bool {
        let paused = &mut place.tokens[Lane::Paused as usize];
        if paused.take_if(|_| self.is_clear(Lane::Missions, log)).is_some() {
            self.take(Lane::Missions, place);
        }
        place.tokens[Lane::Paused as usize].is_none()
    }

    /// Once that is so, it stays so for as long as [`Lane::Missions`] or [`Lane::Paused`] is held.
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

    fn take(&mut self, lane: Lane, place: &mut Place) {
        let shared = &mut self.all[lane as usize].0;
        let token = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&token);
        place.tokens[lane as usize] = Some(token);
    }

    pub(super) fn note_proposal(&mut self, place: &Place, proposal: Ticket) {
        self.all
            .iter_mut()
            .zip(&place.tokens)
            .filter(|(_, own)| own.is_some())
            .for_each(|(it, _)| it.1 = proposal);
    }

    /// It counts for as long as the `token` is kept.
    pub(super) fn note_job(&mut self, token: &Arc<()>, standing: Standing) {
        let token = Arc::downgrade(token);
        self.jobs.retain(|(other, _)| other.strong_count() > 0 && !other.ptr_eq(&token));
        self.jobs.push((token, standing));
    }

    pub(super) fn jobs(&self) -> impl Iterator<Item = Standing> {
        self.jobs.iter().filter(|(token, _)| token.strong_count() > 0).map(|(_, standing)| *standing)
    }
}
