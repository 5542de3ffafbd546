//! What a sync of grants takes away. The log has what its file says, and each edge is judged when that is applied.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::pb::MeasureKind;
use postern_wire::{Time, pb};
use serde::{Deserialize, Serialize};

use super::last_reports::trace_of_explicit_term;
use super::{Directory, GrantIndex, Outlook};
use crate::state::measures::measure;

/// An edge whose explicit grant says more than the file does.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Cut {
    /// Any of the edge's grants.
    pub grant: GrantIndex,
    /// Absent if the file has no row for it.
    pub until: Option<Time>,
    /// It comes with a regrant, which is to bring back none of the term that was withdrawn.
    pub only_if_withdrawn: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Loss {
    /// The edge is held.
    Withdrawal,
    /// The explicit term ends then. Rules keep their own.
    Shortening(Time),
}

impl Directory {
    /// For an edge's latest grant.
    pub(crate) fn loss(
        &self,
        Cut { grant: index, until, only_if_withdrawn }: Cut,
        now: Time,
    ) -> Option<Loss> {
        let (grant, edges) = (&self.grants()[index], self.edges());
        if !edges.is_standing(index) || (only_if_withdrawn && !self.holds().is_withdrawn(grant.id)) {
            return None;
        } else if let Some(until) = until {
            return (self.grants().explicit_until(index) > until).then_some(Loss::Shortening(until));
        }
        let ruled_until = Outlook::PRESENT.ruled_until(self, grant);
        let is_explicit = self.grants().has_explicit_term(index, now);
        match ruled_until {
            // To withdraw it would take back the release of a leaver's last reports. Those ask whether the grant
            // outlasted the hold's start, so a term that did is left just that.
            _ if let Some(hold) = self.holds().on(grant.id) => {
                let just_after = trace_of_explicit_term(hold);
                let (until, is_cut) = (self.grants().explicit_until(index), self.grants().is_by_rule(index));
                let end = if until > just_after { just_after } else { Time(0) };
                (is_explicit && !hold.is_withdrawal && !(is_cut && until == just_after))
                    .then_some(Loss::Shortening(end))
            }
            Some(_) if !is_explicit => None,
            Some(end) if now < end => Some(Loss::Shortening(Time(0))),
            _ => Some(Loss::Withdrawal),
        }
    }

    /// Ends these edges' explicit terms.
    pub(crate) fn explicit_endings(&self, edges: &[GrantIndex]) -> impl Iterator<Item = pb::Measure> {
        let grants = edges.iter().flat_map(|edge| self.edges().grants_in_force(*edge));
        self.limit_measures(grants.map(|it| (it, Time(0))))
            .map(|it| pb::Measure { is_withdrawal: true, ..it })
    }

    pub(in crate::state) fn cut_measures(&self, cuts: &[Cut], now: Time) -> Vec<pb::Measure> {
        let (mut withdrawn, mut explicit, mut whole) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
        for cut in cuts {
            let (named, edges) = (&self.grants()[cut.grant], self.edges());
            let latest = edges.latest_grant(named.sender, named.recipient).unwrap_or(cut.grant);
            match self.loss(Cut { grant: latest, ..*cut }, now) {
                Some(Loss::Withdrawal) => withdrawn.extend(edges.grants_in_force(latest)),
                Some(Loss::Shortening(until)) => {
                    let grant = &self.grants()[latest];
                    let end = until.max(Outlook::PRESENT.ruled_until(self, grant).unwrap_or_default());
                    explicit.extend(edges.grants_in_force(latest).map(|it| (it, until)));
                    // A held edge gets its end when it reopens.
                    if !edges.is_held(grant) && end < grant.not_after {
                        whole.extend(edges.grants_in_force(latest).map(|it| (it, end)));
                    } else if cut.until.is_some() {
                        whole.extend(
                            edges.grants_in_force(latest).filter_map(|it| self.cut_release(it, until)),
                        );
                    }
                }
                None => {}
            }
        }
        let hold = measure(MeasureKind::HoldGrant, withdrawn.into_iter().map(|it| self.grants()[it].id.0));
        let of_file = [hold].into_iter().chain(self.limit_measures(explicit));
        let all =
            of_file.map(|it| pb::Measure { is_withdrawal: true, ..it }).chain(self.limit_measures(whole));
        all.filter(|it| !it.subjects.is_empty()).collect()
    }

    /// The end of a held grant's released bundles, if an explicit term to `until` brings that forward.
    fn cut_release(&self, index: GrantIndex, until: Time) -> Option<(GrantIndex, Time)> {
        let grant = &self.grants()[index];
        self.holds().on(grant.id)?.released_before?;
        let end = until.max(Outlook::PRESENT.last_reports(self, index)?.ruled_until.unwrap_or_default());
        (end < grant.not_after).then_some((index, end))
    }
}
