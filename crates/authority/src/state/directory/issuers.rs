//! Who has granted or renewed an edge before its last issuer did. A renewal must neither hide what a stolen key has
//! granted, nor make a good edge that key's own.

use std::sync::Arc;

use postern_wire::{Time, pb};
use serde::{Deserialize, Serialize};

use super::{Directory, GrantIndex};
use crate::state::operators::{Issue, Operators};
use crate::state::table::Table;

/// By grant, from the oldest: its first issue, and each operator's last one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EarlierIssues(Table<Arc<[Issue]>>);

impl Directory {
    pub(crate) fn earlier_issues(&self, grant: GrantIndex) -> &[Issue] {
        let all = &self.earlier_issues.0;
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

    pub(super) fn adopt_issues(&mut self, grant: GrantIndex, copy: &pb::Grant, operators: &mut Operators) {
        let issue = |it: &pb::Issue| Issue { by: operators.reserve(&it.issuer), at: Time(it.at) };
        self.add_earlier_issues(grant, copy.earlier_issues.iter().map(issue).collect());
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
            let all = &mut self.earlier_issues.0;
            while all.len() <= grant as usize {
                all.push(Arc::default());
            }
            all[grant] = kept.into();
        }
    }
}
