//! The explicit edges that `--issued-by` selects: those that the key has granted, renewed or reopened, whoever else has.
//!
//! An edge that only rules permit needs nothing of its own, since it closes with the key's rules and memberships.

use std::collections::BTreeSet;

use postern_admin::{Action, Restricted, Selection};
use postern_wire::pb::MeasureKind;
use postern_wire::{GrantId, Hash, pb};

use crate::leader::admin::restrict::selection::{Selected, cause_of_operator};
use crate::leader::admin::session::call::{Call, Outcome, Step, repeat};
use crate::leader::admin::session::check;
use crate::state::{
    Cut, DeviceIndex, Difference, GrantIndex, Outlook, State, Suspects, Undoing, measure, subjects,
};

/// A few milliseconds of look-ups.
const GRANTS_A_STEP: GrantIndex = 8_192;

#[derive(Default)]
pub(crate) struct TouchedEdges {
    /// By their latest grants, in order.
    pub all: Vec<GrantIndex>,
    /// One end of each edge that an interrupted attempt has left to close or to reopen.
    pub unfinished: BTreeSet<DeviceIndex>,
    /// Only what it says of edges.
    pub summary: Restricted,
    /// The last revocation that holds one of those which are withdrawn already.
    pub last_withdrawal: Option<u64>,
    pub fingerprint: Hash,
}

pub(crate) fn withdrawal(grant: GrantIndex) -> Cut {
    Cut { grant, until: None, only_if_withdrawn: false }
}

impl TouchedEdges {
    /// Restrictions pass while it searches, and it has its lane again for `then`.
    pub(crate) fn find(
        call: &mut Call,
        (selection, action): (Selection, Action),
        then: impl FnOnce(&mut Call, Self) -> Outcome + Send + 'static,
    ) -> Outcome {
        let (state, now) = (call.state(), call.time().early);
        let suspects = Suspects::of(state, &selection);
        let (reopened, mut next) = (reopened_by(state, &suspects), 0);
        let change = Undoing::of(state, &suspects, action).rearrangement(state, call.issue(), now);
        let mut work = Some((Self::default(), Difference::begin(&state.directory, &change, now), then));
        repeat(move |call| {
            let directory = &call.state().directory;
            let end = (directory.grants().len() as GrantIndex).min(next + GRANTS_A_STEP);
            let is_known = work.as_mut().is_some_and(|(this, difference, _)| {
                this.search(call, (&selection, action), &reopened, std::mem::replace(&mut next, end)..end);
                difference.advance(directory, &change, GRANTS_A_STEP as usize)
                    && end as usize == directory.grants().len()
            });
            let Some((mut this, difference, then)) = work.take_if(|_| is_known && call.try_to_go_on()) else {
                if !is_known {
                    call.give_way();
                }
                return Ok(Step::Wait);
            };
            this.summary.held =
                difference.held.len() - this.all.iter().filter(|it| difference.held.contains(it)).count();
            then(call, this)
        })
    }

    fn search(
        &mut self,
        call: &Call,
        (selection, action): (&Selection, Action),
        reopened: &BTreeSet<GrantId>,
        among: std::ops::Range<GrantIndex>,
    ) {
        let (state, directory, now) = (call.state(), &call.state().directory, call.time().early);
        let (suspects, grants, first) = (Suspects::of(state, selection), directory.grants(), self.all.len());
        for index in among.filter(|it| directory.edges().is_standing(*it)) {
            let grant = &grants[index];
            let is_due = if action == Action::Resume { Outlook::reopens } else { Outlook::holds };
            let is_in_hand = |end| call.reign.tending.is_changing(state, end);
            if is_due(Outlook::PRESENT, directory, index, now)
                && !is_in_hand(grant.sender)
                && !is_in_hand(grant.recipient)
            {
                self.unfinished.insert(grant.sender);
            }
            // Release 0.4.0 suspended the edges of rules too.
            let matters = action == Action::Resume || grants.has_explicit_term(index, now);
            let mut own = directory.edges().grants_between(grant.sender, grant.recipient);
            if matters
                && (directory.issues(index).any(|it| suspects.include(&it))
                    || own.any(|it| reopened.contains(&grants[it].id)))
            {
                self.all.push(index);
            }
        }
        let (found, sum) = (&self.all[first..], &mut self.summary);
        let selected = Selected::of_grants(found.iter().copied().collect());
        let [_, subjects] = selected.subjects(state);
        for (id, restriction) in &subjects {
            // A suspension that is made after the preview must not be lifted unseen.
            let suspended = if action == Action::Resume { restriction.suspended } else { 0 };
            self.fingerprint = Hash::of(&[&self.fingerprint.0, id, &suspended.to_be_bytes()]);
        }
        sum.edges += found.len();
        for names in selected.summary(state).edge_names {
            check::push_listed(&mut sum.edge_names, || names);
        }
        if action == Action::Revoke {
            let closed = found.iter().filter(|it| directory.loss(withdrawal(**it), now).is_none());
            let holds =
                Vec::from_iter(closed.map(|it| directory.holds().on(grants[*it].id).map(|it| it.number)));
            (sum.already, sum.withdrawn) =
                (sum.already + holds.len(), sum.withdrawn + found.len() - holds.len());
            return self.last_withdrawal = holds.into_iter().flatten().max().max(self.last_withdrawal);
        }
        sum.already += selected.count_as_wanted(state, action);
        if action == Action::Resume {
            sum.ended += selected.count_ended(state);
            for line in selected.still_suspended(state, &[by_key(state, selection, action, &selected)]) {
                sum.still_closed += 1;
                check::push_listed(&mut sum.still_closed_names, || line);
            }
        }
    }
}

/// Suspends or resumes these edges, with the key as the cause.
pub(crate) fn by_key(state: &State, selection: &Selection, action: Action, edges: &Selected) -> pb::Measure {
    let kind = if action == Action::Resume { MeasureKind::ResumeGrant } else { MeasureKind::SuspendGrant };
    let [_, grants] = edges.subjects(state);
    let cause = cause_of_operator(state, selection.issued_by.as_deref().unwrap_or_default());
    pb::Measure {
        cause,
        ..measure(kind, grants.into_iter().filter(|(_, it)| !it.is_revoked()).map(|(id, _)| id))
    }
}

/// To reopen an edge is to grant it, though the grant keeps its issuers.
fn reopened_by(state: &State, suspects: &Suspects) -> BTreeSet<GrantId> {
    let own =
        (1..).map_while(|number| state.revocations.get(number)).filter(|it| suspects.include(&it.issue));
    let reopenings = own.flat_map(|it| it.measures()).filter(|it| it.kind() == MeasureKind::ReopenGrant);
    reopenings.flat_map(|it| Vec::from_iter(subjects(&it).map(GrantId))).collect()
}
