//! Which requests take permission away, and what those are called while they are held up.

use postern_wire::{Hash, Time};
use serde::{Deserialize, Serialize};

use crate::{
    Action, AddGrants, ChangeMembers, Fill, Request, Restrict, SetMissions, SyncRoster, Talk, Target,
};

const WORDS_CHARS_MAX: usize = 200;

/// Tells one sync's file from another.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ListSummary {
    pub digest: Hash,
    pub lines: usize,
}

/// The devices, edges and missions that a request names first. They are kept even where the request is too long to be.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FirstTargets {
    pub targets: Vec<Target>,
    pub has_more: bool,
}

impl FirstTargets {
    pub(crate) fn of(mut all: impl Iterator<Item = Target>) -> Self {
        let (mut this, mut chars) = (Self::default(), 0);
        while let Some(target) = all.next().filter(|_| !this.has_more) {
            chars += words_of_target(&target).chars().count();
            this.has_more = chars > WORDS_CHARS_MAX;
            this.targets.extend((!this.has_more).then_some(target));
        }
        this
    }
}

impl Request {
    /// At least those that its [words](Self::words) name.
    pub fn first_targets(&self) -> FirstTargets {
        let device = |name: &String| Target::Device { line: 0, name: name.clone() };
        match self {
            Self::Restrict(restrict) => FirstTargets::of(restrict.selection.targets.iter().cloned()),
            Self::ChangeMembers(change) => FirstTargets::of(change.names.iter().map(device)),
            Self::ReplaceDevice { name, .. } => FirstTargets::of([device(name)].into_iter()),
            _ => FirstTargets::default(),
        }
    }

    /// Whether it takes permission from what it names, or from what a whole list lacks. If no leader serves it, it is
    /// [kept](crate::SignedRequest).
    pub fn cuts_off(&self) -> bool {
        match self {
            Self::Restrict(restrict) => !restrict.preview && self.may_take_away(),
            Self::ChangeMembers(change) => !change.dry_run && self.may_take_away(),
            Self::SyncRoster(sync) => !sync.dry_run,
            Self::HoldLeavers(refused) => !(refused.rows.is_empty() && refused.leavers.is_empty()),
            Self::AddGrants(add) => !add.dry_run && self.may_take_away(),
            Self::SetMissions(set) => !set.dry_run && !narrowings(set).is_empty(),
            Self::ReplaceDevice { .. } | Self::RevokeOperator { .. } | Self::RevokeRelay { .. } => true,
            _ => false,
        }
    }

    /// Whether it, or what it previews, may take any permission away.
    pub fn may_take_away(&self) -> bool {
        match self {
            Self::Restrict(restrict) => restrict.action != Action::Resume,
            Self::ChangeMembers(change) => change.leave.is_some() || change.leads == Some(false),
            Self::AddGrants(add) => add.sync.is_some(),
            // A device's new zone can put it out of a mission.
            Self::AddDevices(add) => !add.corrects_nothing,
            Self::ShowDevice { replacement, .. } => replacement.is_some(),
            Self::ReplaceDevice { .. }
            | Self::RevokeOperator { .. }
            | Self::RevokeRelay { .. }
            | Self::SyncRoster(_)
            | Self::HoldLeavers(_)
            | Self::SetMissions(_)
            | Self::DiscardQuarantine(_) => true,
            _ => false,
        }
    }

    /// The file of a sync.
    pub fn list(&self) -> Option<&ListSummary> {
        match self {
            Self::SyncRoster(SyncRoster { list, .. }) | Self::AddGrants(AddGrants { list, .. }) => {
                list.as_ref()
            }
            _ => None,
        }
    }

    /// Such as `revoke device ben`, for one that [cuts off](Self::cuts_off). Long ones are cut short.
    pub fn words(&self) -> String {
        let sync = |what: &str| match self.list() {
            Some(ListSummary { digest, lines }) => {
                format!("sync the {what} with list {digest:.8} of {lines} lines")
            }
            None => format!("sync the {what}"),
        };
        match self {
            Self::Restrict(restrict) => words_of_restriction(restrict),
            Self::ChangeMembers(ChangeMembers { names, join, leave, .. }) => {
                let what = match leave {
                    Some(mission) => format!("mission {mission}"),
                    None => format!("the leads of mission {}", join.as_deref().unwrap_or_default()),
                };
                sentence("take", names.iter().map(|name| format!("device {name} out of {what}")))
            }
            Self::ReplaceDevice { name, .. } => sentence("replace", [format!("device {name}")]),
            Self::RevokeOperator { name, .. } => sentence("revoke", [format!("operator {name}")]),
            Self::RevokeRelay { name, .. } => sentence("revoke", [format!("relay {name}")]),
            Self::SyncRoster(_) => sync("devices"),
            Self::AddGrants(_) => sync("grants"),
            Self::SetMissions(set) => {
                let to = narrowings(set).join(" and ");
                let at = set.until.map(|until| format!(" at {}", utc_date(until))).unwrap_or_default();
                sentence("set", set.missions.iter().map(|name| format!("mission {name} to {to}"))) + &at
            }
            _ => self.deed().unwrap_or_default(),
        }
    }
}

fn words_of_target(target: &Target) -> String {
    match target {
        Target::Device { name, .. } => format!("device {name}"),
        Target::Edge { from, to, .. } => format!("edge {from}:{to}"),
        Target::Mission { name, .. } => format!("mission {name}"),
    }
}

fn words_of_restriction(Restrict { action, selection, .. }: &Restrict) -> String {
    let named = selection.targets.iter().map(words_of_target);
    let issued = selection.issued_by.iter().map(|name| format!("what {name} issued"));
    let invites = if selection.open_invites { ", with open invites" } else { "" };
    let since =
        selection.since.map(|since| format!(" since {}{invites}", utc_date(since))).unwrap_or_default();
    sentence(if *action == Action::Revoke { "revoke" } else { "suspend" }, issued.chain(named)) + &since
}

/// Those of its settings that can end an edge.
fn narrowings(set: &SetMissions) -> Vec<String> {
    let talk = set.talk.filter(|talk| *talk != Talk::All).map(|talk| format!("talk {talk:?}").to_lowercase());
    let members =
        set.members.as_ref().filter(|fill| **fill != Fill::All).map(|fill| format!("members {fill}"));
    talk.into_iter().chain(members).chain(set.until.map(|_| "an end".into())).collect()
}

fn sentence(verb: &str, subjects: impl IntoIterator<Item = String>) -> String {
    let mut words =
        format!("{verb} {}", Vec::from_iter(subjects.into_iter().take(WORDS_CHARS_MAX)).join(", "));
    if let Some((end, _)) = words.char_indices().nth(WORDS_CHARS_MAX) {
        words.replace_range(end.., "…");
    }
    words
}

pub fn utc_date(time: Time) -> String {
    let timestamp =
        i64::try_from(time.0).ok().and_then(|millis| jiff::Timestamp::from_millisecond(millis).ok());
    format!("{:.0}", timestamp.unwrap_or(jiff::Timestamp::MAX))
}
