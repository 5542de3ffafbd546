//! The releases that `--issued-by` takes back. Left as they are, they would deliver what a stolen phone has sent.
//!
//! The bundles are kept, and what other keys have released stays so, unless those are revoked too. Relays keep
//! only an edge's last release of untagged mail, so that is taken back whole.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::Action;
use postern_wire::pb::MeasureKind::{
    self, HoldGrant, ReleaseHeld, ReleaseQuarantine, ReleaseUntagged, WithdrawHeldRelease,
    WithdrawQuarantineRelease,
};
use postern_wire::{GrantId, Time, pb};

use super::Suspects;
use crate::state::{State, measure, subjects};

/// For each of the key's releases, how far others have released the same grant.
#[derive(Default)]
pub(crate) struct Releases(BTreeMap<(MeasureKind, GrantId), Time>);

impl Releases {
    pub(crate) fn of(state: &State, suspects: &Suspects, action: Action) -> Self {
        if suspects.keys.is_empty() || action == Action::Resume {
            return Self::default();
        }
        let (mut hit, mut trusted) = (BTreeSet::new(), BTreeMap::<_, Time>::new());
        for revocation in (1..).map_while(|number| state.revocations.get(number)) {
            for measure in revocation.measures().iter() {
                let ((kind, is_withdrawal), before) = (release_in(measure), Time(measure.before));
                let grants = subjects(measure).map(GrantId);
                if kind == HoldGrant {
                    grants.for_each(|grant| _ = trusted.remove(&(ReleaseHeld, grant)));
                } else if kind == ReleaseUntagged && is_withdrawal {
                    grants.for_each(|grant| _ = trusted.remove(&(kind, grant)));
                } else if kind == ReleaseUntagged && suspects.include(&revocation.issue) {
                    for grant in grants {
                        hit.insert((kind, grant));
                        trusted.insert((kind, grant), Time(0));
                    }
                } else if matches!(kind, ReleaseQuarantine | ReleaseHeld) {
                    for grant in grants {
                        let until = trusted.entry((kind, grant)).or_default();
                        if is_withdrawal {
                            *until = before.min(*until);
                        } else if suspects.include(&revocation.issue) {
                            hit.insert((kind, grant));
                        } else if !suspects.doubt(&revocation.issue) {
                            *until = before.max(*until);
                        }
                    }
                }
            }
        }
        let (grants, holds) = (state.directory.grants(), state.directory.holds());
        trusted.retain(|&(kind, grant), until| {
            let frees_more = match kind {
                ReleaseHeld => holds.on(grant).and_then(|hold| hold.released_before) > Some(*until),
                ReleaseQuarantine => grants.released_before(grant) > Some(*until),
                _ => true,
            };
            // A restore may have lost a grant that relays still have.
            let is_dead = grants.by_id(grant).map(|it| &grants[it]).is_some_and(|it| {
                state.directory.edges().is_closed(it)
                    || it.is_dormant()
                    || state.directory.devices()[it.recipient].restriction.is_revoked()
            });
            hit.contains(&(kind, grant)) && frees_more && !is_dead && !state.revocations.is_discarded(grant)
        });
        Self(trusted)
    }

    pub(crate) fn describe(&self, state: &State) -> impl Iterator<Item = String> {
        let (grants, devices) = (state.directory.grants(), state.directory.devices());
        self.0.keys().filter_map(|(_, id)| grants.by_id(*id)).map(move |grant| {
            let [from, to] = [grants[grant].sender, grants[grant].recipient].map(|end| &devices[end].name);
            format!("the release of {from}:{to}")
        })
    }

    pub(crate) fn withdrawals(&self) -> impl Iterator<Item = pb::Measure> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for (&(kind, grant), &until) in &self.0 {
            alike.entry((kind, until)).or_default().push(grant.0);
        }
        alike.into_iter().map(|((release, until), grants)| {
            // A relay on 0.3.0 knows those two releases, and must stop at what takes them back.
            let kind = match release {
                ReleaseQuarantine => WithdrawQuarantineRelease,
                ReleaseHeld => WithdrawHeldRelease,
                untagged => untagged,
            };
            pb::Measure {
                before: until.0,
                is_withdrawal: kind == release,
                ..measure(kind, grants.into_iter())
            }
        })
    }
}

/// The kind of release that the measure is about, if any, and whether it takes that back.
fn release_in(measure: &pb::Measure) -> (MeasureKind, bool) {
    match measure.kind() {
        WithdrawQuarantineRelease => (ReleaseQuarantine, true),
        WithdrawHeldRelease => (ReleaseHeld, true),
        kind => (kind, measure.is_withdrawal),
    }
}
