//! Keeps a change's counts true when its request is repeated.
//!
//! A repeat finds little or nothing left to do, and counts only that. So the leader says what it is about to do before
//! it logs anything, and the client remembers that across its attempts. The request's operation has it too,
//! for a command that is run again.

use postern_wire::{Hash, Time};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{DevicesAdded, EdgesChanged, GrantsAdded, MembersChanged, MissionsSet, Request, Response};

const BRIEFLY_LISTED_MAX: usize = 32;

impl Request {
    /// If its answer counts changes, a [`crate::Reply::Part`] then brings those counts before any is logged.
    pub fn ask_for_plan(&mut self) {
        self.wants_plan().into_iter().for_each(|wanted| *wanted = true);
    }

    /// The same for every run of one command.
    pub fn gist(&self) -> Hash {
        let mut gist = self.clone();
        gist.set_id(Default::default());
        gist.shown().into_iter().for_each(|it| *it = None);
        if let Self::SetMissions(set) = &mut gist {
            set.ended_max = None;
        }
        Hash::of(&[&gist.into_frames().concat()])
    }

    /// Tells it from the other requests under one caller's id: the name of its variant, as frames have it. An import
    /// appoints each mission's leads by a request of its own.
    pub fn step(&self) -> String {
        if let Self::ChangeMembers(crate::ChangeMembers {
            is_from_import: true, join: Some(mission), ..
        }) = self
        {
            return format!("the leads of {mission}");
        }
        match serde_json::to_value(self) {
            Ok(Value::Object(one)) => one.into_iter().map(|(name, _)| name).collect(),
            other => other.unwrap_or_default().to_string(),
        }
    }

    fn shown(&mut self) -> Option<&mut Option<Hash>> {
        match self {
            Self::AddGrants(it) => Some(&mut it.shown),
            Self::ChangeMembers(it) => Some(&mut it.shown),
            Self::SyncRoster(it) => Some(&mut it.shown),
            _ => None,
        }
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

/// What the same rows set out to do over an hour ago, in a run whose answer never reached its caller. Nothing tells
/// a late repeat from the next night's run, so the answer has both runs' counts, apart.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EarlierRun {
    #[schema(value_type = u64)]
    pub asked_at: Time,
    /// This and the next two: devices.
    pub added: usize,
    pub corrected: usize,
    pub leavers: usize,
    /// This and the next: memberships.
    pub joined: usize,
    pub left: usize,
    /// This and the rest: edges.
    pub ended: usize,
    pub granted: usize,
    pub renewed: usize,
    pub shortened: usize,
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

    pub fn of(plan: Response) -> Self {
        let mut this = Self::default();
        this.hear(plan);
        this
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Only for a plan of rows, which a job may bring again each night.
    pub fn into_earlier_run(self, asked_at: Time) -> Option<EarlierRun> {
        let none = EarlierRun { asked_at, ..Default::default() };
        match self.0? {
            Response::DevicesAdded(DevicesAdded { added, corrected, members, .. }) => {
                let MembersChanged { leavers, joined, left, edges, .. } = members;
                Some(EarlierRun { added, corrected, leavers, joined, left, ended: edges.ended, ..none })
            }
            Response::GrantsAdded(GrantsAdded {
                granted, regranted, renewed, withdrawn, shortened, ..
            }) => Some(EarlierRun {
                granted: granted + regranted,
                renewed,
                ended: withdrawn,
                shortened,
                ..none
            }),
            _ => None,
        }
    }

    /// With all of its counts, and the starts of its lists. An empty plan has no text.
    pub fn to_brief_json(&self) -> String {
        fn shorten(value: &mut Value) {
            match value {
                Value::Array(all) => all.truncate(BRIEFLY_LISTED_MAX),
                Value::Object(fields) => fields.values_mut().for_each(shorten),
                _ => {}
            }
        }
        let Some(Ok(mut value)) = self.0.as_ref().map(serde_json::to_value) else { return String::new() };
        shorten(&mut value);
        value.to_string()
    }

    pub fn from_json(json: &str) -> Self {
        Self(serde_json::from_str(json).unwrap_or_default())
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
                let GrantsAdded { revocation, skipped, skipped_count, earlier_run, .. } = last;
                let granted = plan.granted.saturating_sub(overtaken);
                Response::GrantsAdded(GrantsAdded {
                    granted,
                    revocation,
                    skipped,
                    skipped_count,
                    earlier_run,
                    ..plan
                })
            }
            (Some(Response::DevicesAdded(plan)), Response::DevicesAdded(last)) => {
                let members = members(plan.members, &last.members);
                Response::DevicesAdded(DevicesAdded {
                    members,
                    invites: last.invites,
                    earlier_run: last.earlier_run,
                    ..plan
                })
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
    /// For a request whose `earlier` round has only taken away.
    pub fn after(self, earlier: Self) -> Self {
        // A round that has no such edges asks for no count.
        let sum = |count: fn(&Self) -> Option<u64>, edges: fn(&Self) -> usize| {
            let counts = [&self, &earlier].into_iter().filter(|it| edges(it) > 0).map(count);
            counts.reduce(|one, other| Some(one? + other?)).unwrap_or(count(&self))
        };
        Self {
            ended: self.ended + earlier.ended,
            waiting: sum(|it| it.waiting, |it| it.ended),
            waiting_files: sum(|it| it.waiting_files, |it| it.ended),
            left_open: self.left_open + earlier.left_open,
            waiting_on_open: sum(|it| it.waiting_on_open, |it| it.left_open),
            waiting_files_on_open: sum(|it| it.waiting_files_on_open, |it| it.left_open),
            untagged: sum(|it| it.untagged, |it| it.left_open),
            holds_untagged: self.holds_untagged || earlier.holds_untagged,
            ending_later: self.ending_later + earlier.ending_later,
            untagged_edges: [earlier.untagged_edges, self.untagged_edges].concat(),
            ..self
        }
    }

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
            let unlisted =
                it.members.revoked + it.housekeeping.founded.len() + it.housekeeping.new_phones.len();
            (
                it.added + it.corrected + it.people.identified + members(&it.members) + unlisted,
                it.renewed_invites,
            )
        }
        _ => (0, 0),
    }
}
