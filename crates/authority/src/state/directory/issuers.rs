//! Who has granted or renewed an edge before its last issuer did. A renewal must not hide what a stolen key has granted.

use std::sync::Arc;

use postern_wire::{Time, pb};
use serde::{Deserialize, Serialize};

use super::extensions::Extension;
use super::{Directory, GrantIndex};
use crate::state::operators::{Issue, Operators};
use crate::state::table::Table;

/// By grant. A table ends with the last grant that needs a row.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EarlierIssues {
    /// From the oldest: its first issue, and each operator's last one.
    kept: Table<Arc<[Issue]>>,
    explicit_origins: Table<Option<Issue>>,
    pub(super) extensions: Table<Arc<[Extension]>>,
}

pub(super) fn row<T: Clone + Default>(table: &mut Table<T>, grant: GrantIndex) -> &mut T {
    while table.len() <= grant as usize {
        table.push(T::default());
    }
    &mut table[grant]
}

/// Release 0.1.0 did not date its grants.
fn issues_in(copy: &pb::Grant) -> impl Iterator<Item = (&[u8], Time)> {
    let earlier = copy.earlier_issues.iter().map(|it| (&it.issuer[..], Time(it.at)));
    earlier.chain((copy.issued_at != 0).then_some((&copy.issuer[..], Time(copy.issued_at))))
}

impl Directory {
    pub(crate) fn earlier_issues(&self, grant: GrantIndex) -> &[Issue] {
        let all = &self.earlier_issues.kept;
        if (grant as usize) < all.len() { &all[grant] } else { &[] }
    }

    /// The last one too.
    pub(crate) fn issues(&self, grant: GrantIndex) -> impl Iterator<Item = Issue> {
        self.earlier_issues(grant).iter().copied().chain([self.grants[grant].issue])
    }

    pub(super) fn set_issue(&mut self, grant: GrantIndex, issue: Issue) {
        let replaced = std::mem::replace(&mut self.grants.edit(grant).issue, issue);
        self.add_earlier_issues(grant, vec![replaced]);
    }

    /// The issue that gave the edge an explicit term when it had none. Later ones have only extended that.
    pub(crate) fn explicit_origin(&self, grant: GrantIndex) -> Option<Issue> {
        self.later_explicit_origin(grant)
            .or_else(|| self.issues(grant).min_by_key(|it| self.dates.moment(it.at)))
    }

    /// Absent if it is the grant's first issue.
    pub(crate) fn later_explicit_origin(&self, grant: GrantIndex) -> Option<Issue> {
        let all = &self.earlier_issues.explicit_origins;
        if (grant as usize) < all.len() { all[grant] } else { None }
    }

    pub(super) fn note_explicit_origin(&mut self, grant: GrantIndex, issue: Issue) {
        let moment = |it: Issue| self.dates.moment(it.at);
        if self.later_explicit_origin(grant).is_none_or(|known| moment(known) <= moment(issue)) {
            *row(&mut self.earlier_issues.explicit_origins, grant) = Some(issue);
        }
    }

    /// For a new phone's grant.
    pub(super) fn inherit_issues(&mut self, heir: GrantIndex, from: GrantIndex) {
        self.add_earlier_issues(heir, self.earlier_issues(from).to_vec());
        self.set_extensions(heir, self.extensions(from).to_vec());
        if let Some(origin) = self.later_explicit_origin(from) {
            self.note_explicit_origin(heir, origin);
        }
    }

    /// A copy can tell of more issues though it lasts no longer, since a limit may have taken back what they gave.
    pub(super) fn lacks_issues(&self, grant: GrantIndex, copy: &pb::Grant, operators: &Operators) -> bool {
        issues_in(copy).any(|(issuer, at)| {
            let mut own = self.issues(grant).filter(|it| operators.id(it.by).0 == issuer);
            !own.any(|it| self.dates.moment(it.at) >= self.dates.moment(at))
        })
    }

    pub(super) fn adopt_issues(&mut self, grant: GrantIndex, copy: &pb::Grant, operators: &mut Operators) {
        if self.is_replaying_release {
            return;
        }
        let is_news = self.lacks_issues(grant, copy, operators);
        let issues = Vec::from_iter(issues_in(copy).map(|(by, at)| Issue { by: operators.reserve(by), at }));
        let is_later = |it: &Issue| self.dates.moment(it.at) > self.dates.moment(self.grants[grant].issue.at);
        if let Some(last) = issues.last().copied().filter(is_later) {
            self.set_issue(grant, last);
        }
        self.add_earlier_issues(grant, issues);
        self.adopt_extensions(grant, copy, operators);
        if let Some(origin) = &copy.explicit_origin {
            self.note_explicit_origin(
                grant,
                Issue { by: operators.reserve(&origin.issuer), at: Time(origin.at) },
            );
        }
        if is_news {
            self.publish_grant(grant);
        }
    }

    pub(super) fn add_earlier_issues(&mut self, grant: GrantIndex, mut issues: Vec<Issue>) {
        issues.extend(self.issues(grant));
        issues.sort_by_key(|it| (self.dates.moment(it.at), it.by));
        issues.dedup();
        let is_kept = |(at, issue): &(usize, &Issue)| {
            **issue != self.grants[grant].issue
                && (*at == 0 || issues[at + 1..].iter().all(|it| it.by != issue.by))
        };
        let kept = Vec::from_iter(issues.iter().enumerate().filter(is_kept).map(|(_, issue)| *issue));
        if kept != self.earlier_issues(grant) {
            *row(&mut self.earlier_issues.kept, grant) = kept.into();
        }
    }
}
