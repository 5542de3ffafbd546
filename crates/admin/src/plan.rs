//! Keeps a change's counts true when its request is repeated.
//!
//! A repeat finds little or nothing left to do, and counts only that. So the leader says what it is about to do before
//! it logs anything, and the client remembers that across its attempts. The leader remembers it too, for a
//! command that is run again.

use postern_wire::Hash;

use crate::{DevicesAdded, EdgesChanged, GrantsAdded, MembersChanged, MissionsSet, Request, Response};

impl Request {
    /// If its answer counts changes, a [`crate::Reply::Part`] then brings those counts before any is logged.
    pub fn ask_for_plan(&mut self) {
        self.wants_plan().into_iter().for_each(|wanted| *wanted = true);
    }

    /// The same for every run of one command. `None` unless it asks for a plan.
    pub fn gist(&mut self) -> Option<Hash> {
        let mut gist = self.wants_plan().is_some_and(|wanted| *wanted).then(|| self.clone())?;
        gist.set_id(Default::default());
        match &mut gist {
            Self::AddGrants(it) => it.shown = None,
            Self::ChangeMembers(it) => it.shown = None,
            Self::SyncRoster(it) => it.shown = None,
            _ => {}
        }
        Some(Hash::of(&[&gist.into_frames().concat()]))
    }

    /// `None` for a request that has no plan.
    pub fn wants_plan(&mut self) -> Option<&mut bool> {
        match self {
            Self::AddDevices(it) => Some(&mut it.wants_plan),
            Self::AddGrants(it) => Some(&mut it.wants_plan),
            Self::SetMissions(it) => Some(&mut it.wants_plan),
            Self::ChangeMembers(it) => Some(&mut it.wants_plan),
            Self::SyncRoster(it) => Some(&mut it.wants_plan),
            _ => None,
        }
    }
}

/// The most that any attempt at one request has set out to do.
#[derive(Debug, Clone, Default)]
pub struct Plan(Option<Response>);

impl Plan {
    pub fn hear(&mut self, plan: Response) {
        if size(&plan) > self.0.as_ref().map(size).unwrap_or_default() {
            self.0 = Some(plan);
        }
    }

    /// The last attempt's answer, with the counts of the whole request.
    pub fn complete(self, answer: Response) -> Response {
        match (self.0.filter(|plan| size(plan) > size(&answer)), answer) {
            (Some(Response::MembersChanged(plan)), Response::MembersChanged(last)) => {
                Response::MembersChanged(members(plan, &last))
            }
            (Some(Response::MissionsSet(plan)), Response::MissionsSet(last)) => {
                Response::MissionsSet(MissionsSet { edges: plan.edges, ..last })
            }
            (Some(Response::GrantsAdded(plan)), Response::GrantsAdded(last)) => {
                // A restriction has overtaken the rows that only the repeat has passed over.
                let overtaken = last.skipped_count.saturating_sub(plan.skipped_count);
                let GrantsAdded { revocation, skipped, skipped_count, .. } = last;
                let granted = plan.granted.saturating_sub(overtaken);
                Response::GrantsAdded(GrantsAdded { granted, revocation, skipped, skipped_count, ..plan })
            }
            (Some(Response::DevicesAdded(plan)), Response::DevicesAdded(last)) => {
                let members = members(plan.members, &last.members);
                Response::DevicesAdded(DevicesAdded { members, invites: last.invites, ..plan })
            }
            (_, answer) => answer,
        }
    }
}

fn members(plan: MembersChanged, last: &MembersChanged) -> MembersChanged {
    let kept = plan.edges.kept.max(last.edges.kept);
    MembersChanged { edges: plan.edges.with_kept(kept), revocation: last.revocation, ..plan }
}

impl EdgesChanged {
    /// For a forecast, once it is known how many edges explicit grants have kept open.
    pub fn with_kept(self, kept: usize) -> Self {
        Self { ended: self.ended.saturating_sub(kept.saturating_sub(self.kept)), kept, ..self }
    }
}

/// Renewals count last, since a repeat renews all that was granted for a length of time.
fn size(response: &Response) -> (usize, usize) {
    let edges = |it: &EdgesChanged| it.ended + it.reopened;
    let members = |it: &MembersChanged| it.joined + it.left + it.recast + it.kept_out + edges(&it.edges);
    match response {
        Response::MembersChanged(it) => (members(it), 0),
        Response::MissionsSet(it) => (edges(&it.edges), 0),
        Response::GrantsAdded(it) => (it.granted + it.regranted + it.withdrawn + it.shortened, it.renewed),
        Response::DevicesAdded(it) => {
            (it.added + it.corrected + it.people.identified + members(&it.members), it.renewed_invites)
        }
        _ => (0, 0),
    }
}
