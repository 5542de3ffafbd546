//! Where an explicit term ended before operators made it longer. An extension that a sync has cut back whole no longer
//! counts as granting the edge, so it overrules no leaving. Which edges an entry holds depends on that, also in old logs.
//!
//! A grant keeps each operator's last two extensions. The older stands for all of that operator's before it, so one who
//! extends a term again and again gains nothing, and nobody's extensions hide or enlarge another's.

use postern_wire::{Time, pb};
use serde::{Deserialize, Serialize};

use super::dates::Moment;
use super::issuers::row;
use super::{Directory, GrantIndex};
use crate::state::operators::{Issue, Operators};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extension {
    pub issue: Issue,
    pub earlier_end: Time,
}

impl Directory {
    /// Of the present explicit term, from the oldest.
    pub(crate) fn extensions(&self, grant: GrantIndex) -> &[Extension] {
        let all = &self.earlier_issues.extensions;
        if (grant as usize) < all.len() { &all[grant] } else { &[] }
    }

    /// Its last issue, unless all that an extension added has been taken back. Then it is the last one before that.
    pub(super) fn last_granted(&self, grant: GrantIndex) -> Moment {
        let (moment, extensions) = (|it: Issue| self.dates.moment(it.at), self.extensions(grant));
        let Some(void) = extensions.iter().find(|it| it.earlier_end >= self.grants.explicit_until(grant))
        else {
            return moment(self.grants[grant].issue);
        };
        let all = extensions.iter().map(|it| it.issue).chain(self.explicit_origin(grant));
        all.map(moment).filter(|it| *it < moment(void.issue)).max().unwrap_or(self.dates.moment(Time(0)))
    }

    pub(super) fn set_extensions(&mut self, grant: GrantIndex, extensions: Vec<Extension>) {
        if !(extensions.is_empty() && self.extensions(grant).is_empty()) {
            *row(&mut self.earlier_issues.extensions, grant) = extensions.into();
        }
    }

    /// Call it after the issue, which may have left the term as it was.
    pub(super) fn note_extension(&mut self, grant: GrantIndex, new: Extension) {
        if self.is_replaying_release || self.grants.explicit_until(grant) <= new.earlier_end {
            return;
        }
        let is_in_force = |it: &Extension| it.earlier_end < new.earlier_end;
        let mut all = Vec::from_iter(self.extensions(grant).iter().copied().filter(is_in_force).chain([new]));
        let own = Vec::from_iter((0..all.len()).filter(|at| all[*at].issue.by == new.issue.by));
        if let [oldest, next, _, ..] = own[..] {
            all[next].earlier_end = all[oldest].earlier_end;
            all.remove(oldest);
        }
        self.set_extensions(grant, all);
    }

    /// Call it before the copy's origin is adopted.
    pub(super) fn adopt_extensions(
        &mut self,
        grant: GrantIndex,
        copy: &pb::Grant,
        operators: &mut Operators,
    ) {
        let adopt = |it: &pb::Extension| Extension {
            issue: Issue { by: operators.reserve(&it.issuer), at: Time(it.at) },
            earlier_end: Time(it.earlier_end),
        };
        let said = Vec::from_iter(copy.extensions.iter().map(adopt));
        let last_change = |extensions: &[Extension], origin: Option<Time>| {
            extensions.last().map(|it| it.issue.at).or(origin).map(|at| self.dates.moment(at))
        };
        if last_change(&said, copy.explicit_origin.as_ref().map(|it| Time(it.at)))
            > last_change(self.extensions(grant), self.later_explicit_origin(grant).map(|it| it.at))
        {
            self.set_extensions(grant, said);
        }
    }
}
