//! Keeps requests apart whose plans would outdate each other, so that they end as one of their orders would.
//!
//! A request takes its lane before it reads the state, and leaves it once its changes are applied. Revoking and
//! suspending by name take none, and other restrictions wait for no more than one part of a job. What crosses lanes is
//! judged when it is applied: a file's row against leavings, and a sync of grants against rules and replacements.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use postern_admin::{Action, Request};
use postern_wire::{MissionTag, RequestId};

use super::proposer::{Proposer, Ticket};
use crate::state::{DeviceIndex, OperatorIndex, State};

#[derive(Clone, Copy)]
pub(super) enum Lane {
    /// What changes rules and memberships, or decides by them whose mail to release or discard.
    Missions,
    /// These only extend grants, so any number go together.
    Grants,
    GrantSync,
    /// Comes with [`Self::Missions`], and is kept while that is left for joiners to be added.
    Roster,
    /// Stands in for [`Self::Missions`] while a long request gives way.
    Paused,
    /// The same, once a change of members or an `--issued-by` has logged a part. Tending then knows which devices it is
    /// yet to change.
    Regrouping,
    /// A sync or a move that has overtaken that, and for which it waits. This only takes away, and then enters its own lane.
    Ahead,
    /// [`Self::Missions`] and [`Self::Grants`] at once, for grants between a mission's members.
    MissionGrants,
    /// [`Self::Missions`], ahead of the requests that give way.
    Overtaking,
    /// [`Self::Missions`], ahead of [`Self::Regrouping`]: for what gives as well as takes.
    Moving,
    /// [`Self::GrantSync`], ahead of [`Self::Regrouping`].
    Withdrawing,
}

/// The rest are only ways into these.
const KEPT: usize = Lane::Ahead as usize + 1;

/// Holds lanes until it is dropped.
#[derive(Default)]
pub(super) struct Place {
    tokens: [Option<Arc<()>>; KEPT],
    /// Whatever overtakes it has a higher one.
    pub serial: u64,
    pub is_regrouping: bool,
    key: Option<Arc<()>>,
}

/// How far a job has come.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub operation: RequestId,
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
    /// Who is cutting off what each operator's key has touched.
    keys: BTreeMap<OperatorIndex, Weak<()>>,
    last_serial: u64,
    /// The serial of the last revocation or suspension by `--issued-by`.
    pub last_key_cut_off: u64,
    /// By a name's line and a mission, the serial of the last request that took it out or found it out. Only for as
    /// long as a request that is older may go on.
    pub leavings: BTreeMap<(DeviceIndex, MissionTag), u64>,
}

impl Lane {
    pub(super) fn of(request: &Request) -> Option<Self> {
        let (lane, only_looks) = match request {
            Request::SetMissions(it) => (Self::Overtaking, it.dry_run),
            Request::ChangeMembers(it) if it.join.is_none() => (Self::Overtaking, it.dry_run),
            Request::ChangeMembers(it) if it.leave.is_some() || it.leads == Some(false) => {
                (Self::Moving, it.dry_run)
            }
            Request::ChangeMembers(it) => (Self::Missions, it.dry_run),
            Request::MarkServers(it) => (Self::Missions, it.dry_run),
            Request::SyncRoster(it) => (Self::Roster, it.dry_run),
            Request::ReleaseQuarantine(it) => (Self::Missions, it.preview),
            Request::DiscardQuarantine(it) => (Self::Missions, it.preview),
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
    pub(super) fn is_ahead(&self) -> bool {
        self.tokens[Lane::Ahead as usize].is_some()
    }

    pub(super) fn take_roster(&mut self) -> Option<Arc<()>> {
        self.tokens[Lane::Roster as usize].take()
    }
}

impl Lanes {
    /// For a request that has just come, or has something to take away.
    pub(super) fn admit(&mut self, lane: Lane, state: &State, log: &Proposer) -> Option<Place> {
        let ahead = match lane {
            _ if self.is_clear(Lane::Regrouping, log) || self.jobs().next().is_none() => None,
            Lane::Roster => Some(Lane::Moving),
            Lane::GrantSync => Some(Lane::Withdrawing),
            _ => None,
        };
        let mut place = self.enter(ahead.unwrap_or(lane), state, log)?;
        if ahead.is_some() {
            self.take(Lane::Ahead, &mut place);
        }
        Some(place)
    }

    pub(super) fn enter(&mut self, lane: Lane, state: &State, log: &Proposer) -> Option<Place> {
        use Lane::*;
        // An import goes on being issued after its request, or its leader, is gone.
        let (issued, activated) = state.directory.imports.progress();
        // A file's rows are first judged against leavings when they are read. So grants wait for the changes to missions
        // that are ahead of them, though later ones do not wait for grants.
        let (awaited, taken): (&[_], &[_]) = match lane {
            Overtaking => (&[Missions], &[Missions]),
            Moving => (&[Missions, Paused], &[Missions]),
            Missions | Paused | Regrouping | Ahead => (&[Missions, Paused, Regrouping], &[Missions]),
            Roster => (&[Missions, Paused, Regrouping, Roster], &[Missions, Roster]),
            Grants => (&[Missions, Paused, Regrouping, Roster, GrantSync], &[Grants]),
            MissionGrants => (&[Missions, Paused, Regrouping, Roster, GrantSync], &[Missions, Grants]),
            Withdrawing => (&[Missions, Paused, GrantSync, Grants], &[GrantSync]),
            GrantSync if issued < activated => return None,
            GrantSync => (&[Missions, Paused, Regrouping, Roster, GrantSync, Grants], &[GrantSync]),
        };
        if !awaited.iter().all(|it| self.is_clear(*it, log)) {
            return None;
        } else if let Roster = lane {
            self.first_joiner = state.directory.devices().len() as DeviceIndex;
        }
        if [Missions, Paused, Regrouping].iter().all(|it| self.is_clear(*it, log)) {
            self.leavings.clear();
        }
        self.last_serial += 1;
        let mut place = Place { serial: self.last_serial, ..Default::default() };
        taken.iter().for_each(|it| self.take(*it, &mut place));
        Some(place)
    }

    /// Returns whether the place has the key to itself. A second request would not see what the first has yet to close.
    pub(super) fn take_key(&mut self, place: &mut Place, key: OperatorIndex) -> bool {
        let holder = self.keys.entry(key).or_default();
        if holder.strong_count() == 0 {
            *holder = Arc::downgrade(place.key.insert(Arc::default()));
        }
        place.key.is_some()
    }

    pub(super) fn give_way(&mut self, place: &mut Place) {
        if place.tokens[Lane::Missions as usize].take().is_some() {
            self.take(if place.is_regrouping { Lane::Regrouping } else { Lane::Paused }, place);
        }
    }

    /// For a request that has no plan yet, which nothing can outdate.
    pub(super) fn wait_aside(&mut self, place: &mut Place) {
        if place.tokens[Lane::Missions as usize].take().is_some() {
            self.take(Lane::Regrouping, place);
        }
    }

    /// Returns whether the place has all that it had before it gave way.
    pub(super) fn go_on(&mut self, place: &mut Place, log: &Proposer) -> bool {
        let is_overtaken = place.is_regrouping && !place.is_ahead() && !self.is_clear(Lane::Ahead, log);
        let paused = &mut place.tokens[Lane::Paused as usize..=Lane::Regrouping as usize];
        if paused.iter().any(Option::is_some) {
            if is_overtaken || !self.is_clear(Lane::Missions, log) {
                return false;
            }
            paused.fill(None);
            self.take(Lane::Missions, place);
        }
        true
    }

    /// Once that is so, nothing is granted until the caller leaves its lane.
    pub(super) fn are_grants_settled(&self, log: &Proposer) -> bool {
        self.is_clear(Lane::Grants, log) && self.is_clear(Lane::GrantSync, log)
    }

    /// Grows with each sync of grants that logs anything.
    pub(super) fn last_sync(&self) -> Ticket {
        self.all[Lane::GrantSync as usize].1
    }

    /// Grows with each change to rules or memberships.
    pub(super) fn last_regrouping(&self) -> Ticket {
        self.all[Lane::Missions as usize].1
    }

    /// Whether a roster that has added this name may yet give it further missions, or make it a lead.
    pub(super) fn is_being_added(&self, line: DeviceIndex, log: &Proposer) -> bool {
        line >= self.first_joiner && !self.is_clear(Lane::Roster, log)
    }

    pub(super) fn is_clear(&self, lane: Lane, log: &Proposer) -> bool {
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
