//! The ends that revocations have set to grants.
//!
//! A grant's editions travel slowly, and a relay may keep a longer one. So an earlier end is a revocation, which
//! commits. It cuts every edition that was signed before it, and a later renewal passes it.

use std::collections::BTreeMap;

use postern_wire::pb::MeasureKind;
use postern_wire::{GrantId, Time, pb};

use super::records::Term;
use super::{Directory, Grant, GrantIndex};
use crate::state::measures::{measure, subjects};

#[derive(Debug, Clone, Copy)]
pub(crate) struct Limit {
    pub end: Time,
    /// The revocation that set it, and when.
    pub number: u64,
    pub since: Time,
    /// A restore has brought it back from a relay, perhaps without the rule that says why it was set.
    pub is_recovered: bool,
}

/// The last of each kind for each grant.
#[derive(Default)]
pub(crate) struct Limits {
    whole: BTreeMap<GrantId, Limit>,
    explicit: BTreeMap<GrantId, Limit>,
    /// For the grants whose last limit is only for their released mail: the one before, which is the edge's.
    before_release: BTreeMap<GrantId, Option<Limit>>,
}

impl Limits {
    pub(crate) fn on(&self, grant: GrantId) -> Option<Limit> {
        self.whole.get(&grant).copied()
    }

    pub(crate) fn on_explicit_term(&self, grant: GrantId) -> Option<Limit> {
        self.explicit.get(&grant).copied()
    }

    /// The last revocation that limited the grant, or 0.
    pub(crate) fn last_number(&self, grant: GrantId) -> u64 {
        self.on(grant).into_iter().chain(self.on_explicit_term(grant)).map(|it| it.number).max().unwrap_or(0)
    }

    /// What is left of the term of an edition that was signed after that revocation.
    pub(super) fn cut(&self, grant: GrantId, term: Term, after_revocation: u64) -> Term {
        let cut = |end: Time, limit: Option<Limit>| {
            limit.filter(|it| it.number > after_revocation).map_or(end, |it| it.end.min(end))
        };
        Term {
            not_after: cut(term.not_after, self.on(grant)),
            explicit_until: cut(term.explicit_until, self.on_explicit_term(grant)),
        }
    }

    pub(super) fn take(
        &mut self,
        measure: &pb::Measure,
        limit: Limit,
        is_released: impl Fn(GrantId) -> bool,
    ) {
        for grant in subjects(measure).map(GrantId) {
            if measure.is_withdrawal {
                self.explicit.insert(grant, limit);
                continue;
            }
            let earlier = self.whole.insert(grant, limit);
            match is_released(grant) {
                true => _ = self.before_release.entry(grant).or_insert(earlier),
                false => _ = self.before_release.remove(&grant),
            }
        }
    }
}

impl Directory {
    /// The limit at which the grant ends. A new phone has its term from the grant before it, and a regrant has not.
    pub(super) fn present_limit(&self, grant: &Grant) -> Option<Limit> {
        let limits = Some(&self.holds().limits).filter(|it| !it.whole.is_empty())?;
        let all = || self.edges().grants_between(grant.sender, grant.recipient).map(|it| &self.grants()[it]);
        // A release of an earlier phone's mail says nothing of the edge's own end.
        let limit_of = |other: &Grant| match (limits.on(other.id)?, limits.before_release.get(&other.id)) {
            (last, Some(earlier)) if other.id != grant.id && last.end != grant.not_after => *earlier,
            (last, _) => Some(last),
        };
        let last = all().filter_map(limit_of).max_by_key(|it| it.number);
        last.filter(|it| {
            it.end == grant.not_after && all().all(|other| other.restriction.revoked < it.number)
        })
    }

    /// One measure for each of the ends.
    pub(crate) fn limit_measures(
        &self,
        ends: impl IntoIterator<Item = (GrantIndex, Time)>,
    ) -> impl Iterator<Item = pb::Measure> {
        let mut by_end = BTreeMap::<_, Vec<_>>::new();
        for (grant, end) in ends {
            by_end.entry(end).or_default().push(self.grants()[grant].id.0);
        }
        by_end.into_iter().map(|(end, grants)| pb::Measure {
            before: end.0,
            ..measure(MeasureKind::LimitGrant, grants.into_iter())
        })
    }
}
