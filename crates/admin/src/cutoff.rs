//! What a request cuts off, in the short form for which a leader that must turn it away keeps deliveries closed.

use std::collections::BTreeSet;

use postern_names::name_key;
use postern_wire::{Hash, RequestId, Time};
use serde::{Deserialize, Serialize};

use crate::{
    Action, AddGrants, ChangeMembers, Fill, Request, Restrict, Role, SetMissions, SyncRoster, Talk, Target,
};

/// For a request that [may take permission away](Request::may_take_away), was not served, and has no [`Cutoff`].
pub const NOTHING_IS_CLOSED: &str = "NOTHING is closed for this, and deliveries start by themselves once the authority \
    has heard the relays; they wait for `postern revoke --device NAME --yes` or `postern suspend --device NAME --yes`, so \
    run that now for any phone that must not collect";

/// For every promise that deliveries stay closed.
pub const UNLESS_WIPED: &str = "unless every node is wiped before a relay has saved a copy";

const WORDS_CHARS_MAX: usize = 200;
/// A line of [`Cutoff::lines`] fits an entry of the audit trail.
const LINE_BYTES_MAX: usize = 3_000;
const LINES_MAX: usize = 4;
/// What follows those about `--since`.
const SINCE_CHARS_MAX: usize = 64;
/// Of the names in one [`Concerns`], with what it takes to list each.
const CONCERNS_BYTES_MAX: usize = 8 << 10;

/// The bits of how far a request goes. It is not a suspension; it allows for wrong clocks; it includes open invites.
const FOR_GOOD: u8 = 1;
const BY_ANY_CLOCK: u8 = 2;
const OPEN_INVITES: u8 = 4;
/// It is a sync of this kind.
const WHOLE_ROSTER: u8 = 8;
const WHOLE_GRANTS: u8 = 16;
/// A revoker could not even do a part of it.
const ADMINS_ONLY: u8 = 32;
/// It ends memberships or leads by name, which a roster can bring back.
const LEAVING: u8 = 64;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Cutoff {
    /// The same for a repeat, though that has another request id.
    /// Its first byte says how far it goes, the next four from which second on, and the rest whom it names.
    pub id: RequestId,
    pub words: String,
    /// If those are cut short: the same in several lines, which name many more. The last may be cut short too.
    #[serde(default)]
    pub lines: Vec<String>,
    /// Absent if they are not known.
    pub concerns: Option<Concerns>,
    /// The id under which it is logged whole, if that is known. It tells a late repeat from a new request.
    #[serde(default)]
    pub request: Option<RequestId>,
}

/// The names in a request, by which it is later told whether a key for some missions had any say in it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Concerns {
    pub devices: Vec<String>,
    pub missions: Vec<String>,
    /// It has more, which are left out.
    #[serde(default)]
    pub is_cut_short: bool,
}

/// Tells one sync's list from another, even before the authority has helped to read it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ListSummary {
    pub digest: Hash,
    pub lines: usize,
    /// A roster's cells for missions, each once, if it can be read that far.
    #[serde(default)]
    pub missions: Option<Vec<String>>,
}

impl ListSummary {
    fn of_rows(rows: &[impl Serialize], earlier_rows: Hash) -> Self {
        let encoded = serde_json::to_vec(rows).expect("rows have only text keys");
        Self { digest: Hash::of(&[&earlier_rows.0, &encoded]), lines: rows.len(), missions: None }
    }
}

impl Request {
    /// For a sync that does not say which list it has. `earlier_rows` is of the frames that went ahead of it, if any.
    pub fn summarize_list(&mut self, earlier_rows: Hash) {
        match self {
            Self::SyncRoster(SyncRoster { rows, list: list @ None, .. }) => {
                *list = Some(ListSummary::of_rows(rows, earlier_rows));
            }
            Self::AddGrants(AddGrants { rows, list: list @ None, sync: Some(_), .. }) => {
                *list = Some(ListSummary::of_rows(rows, earlier_rows));
            }
            _ => {}
        }
    }

    /// Whether it takes permission from what it names, or from what a whole list lacks. A leader that must turn that away
    /// keeps deliveries closed until it is repeated.
    pub fn cuts_off(&self) -> bool {
        match self {
            Self::Restrict(restrict) => !restrict.preview && self.may_take_away(),
            Self::ChangeMembers(change) => !change.dry_run && self.may_take_away(),
            Self::SyncRoster(sync) => !sync.dry_run,
            Self::AddGrants(add) => !add.dry_run && self.may_take_away(),
            Self::SetMissions(set) => !set.dry_run && !narrowings(set).is_empty(),
            Self::ReplaceDevice { .. } | Self::RevokeOperator { .. } | Self::RevokeRelay { .. } => true,
            _ => false,
        }
    }

    /// Whether it is a whole list, which takes away what it lacks.
    pub fn is_sync(&self) -> bool {
        matches!(self, Self::SyncRoster(_) | Self::AddGrants(AddGrants { sync: Some(_), .. }))
    }

    /// Whether it is the last step of a command that has [an intent](Self::Intend).
    pub fn ends_intent(&self) -> bool {
        // The repeat of a replacement may need nothing but the invite.
        self.cuts_off() || matches!(self, Self::Reinvite { .. })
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
            | Self::SetMissions(_)
            | Self::DiscardQuarantine(_) => true,
            _ => false,
        }
    }

    /// Present if it [cuts off](Self::cuts_off). Its `--since` must be in UTC.
    pub fn cutoff(&self) -> Option<Cutoff> {
        let cutoff = match self {
            _ if !self.cuts_off() => return None,
            Self::Restrict(restrict) => Cutoff::of_restriction(restrict),
            Self::ChangeMembers(change) => Cutoff::of_leaving(change),
            Self::ReplaceDevice { name, is_broken, .. } => {
                // It stands for the phone's revocation, unless it keeps what the phone has sent out of quarantine.
                let reach = if *is_broken { FOR_GOOD } else { FOR_GOOD | BY_ANY_CLOCK | OPEN_INVITES };
                let concerns = Concerns::of([name], []);
                Cutoff::new("replace", &[format!("device {name}")], reach, concerns)
            }
            Self::RevokeOperator { name, .. } => Cutoff::of_operator(name),
            Self::RevokeRelay { name, .. } => {
                Cutoff::new("revoke", &[format!("relay {name}")], FOR_GOOD | ADMINS_ONLY, Concerns::default())
            }
            Self::SyncRoster(SyncRoster { list, rows, .. }) => {
                let concerns = list.as_ref().and_then(|it| Some(Concerns::of([], it.missions.as_ref()?)));
                Cutoff::of_sync("devices", WHOLE_ROSTER, list.as_ref(), rows, concerns)
            }
            Self::AddGrants(AddGrants { list, rows, .. }) => {
                Cutoff::of_sync("grants", WHOLE_GRANTS, list.as_ref(), rows, Some(Concerns::default()))
            }
            Self::SetMissions(set) => {
                let to = narrowings(set).join(" and ");
                let subjects =
                    Vec::from_iter(set.missions.iter().map(|name| format!("mission {name} to {to}")));
                // No key for some missions may say who fills one.
                let concerns = Concerns::of([], set.missions.iter().filter(|_| set.members.is_none()));
                let mut cutoff = Cutoff::new("set", &subjects, FOR_GOOD | ADMINS_ONLY, concerns);
                if let Some(until) = set.until {
                    cutoff.set_start(until);
                    cutoff.add_words(&format!(" at {}", utc_date(until)));
                }
                cutoff
            }
            _ => return None,
        };
        let request = self.id().filter(|id| *id != RequestId::default() && !self.may_go_in_parts());
        Some(Cutoff { request, ..cutoff })
    }
}

impl Cutoff {
    pub fn of_operator(name: &str) -> Self {
        Self::new("revoke", &[format!("operator {name}")], FOR_GOOD | ADMINS_ONLY, Concerns::default())
    }

    fn of_sync(
        what: &str,
        kind: u8,
        list: Option<&ListSummary>,
        rows: &[impl Serialize],
        concerns: Option<Concerns>,
    ) -> Self {
        let ListSummary { digest, lines, .. } =
            list.cloned().unwrap_or_else(|| ListSummary::of_rows(rows, Hash::default()));
        let digest = digest.to_string();
        let words = format!("sync the {what} with list {digest:.8} of {lines} lines");
        Self { words, ..Self::new("sync", &[digest], FOR_GOOD | ADMINS_ONLY | kind, concerns) }
    }

    fn of_restriction(Restrict { action, selection, .. }: &Restrict) -> Self {
        let targets = || selection.targets.iter();
        let named = targets().map(|target| match target {
            Target::Device { name, .. } => format!("device {name}"),
            Target::Edge { from, to, .. } => format!("edge {from}:{to}"),
            Target::Mission { name, .. } => format!("mission {name}"),
        });
        let issued = selection.issued_by.iter().map(|name| format!("what {name} issued"));
        let devices = targets().flat_map(|target| match target {
            Target::Device { name, .. } => vec![name],
            Target::Edge { from, to, .. } => vec![from, to],
            Target::Mission { .. } => Vec::new(),
        });
        let missions =
            targets().filter_map(|it| if let Target::Mission { name, .. } = it { Some(name) } else { None });
        let is_whole = selection.since.is_none();
        let reach = FOR_GOOD * u8::from(*action == Action::Revoke)
            + BY_ANY_CLOCK * u8::from(is_whole || !selection.clocks_were_right)
            + OPEN_INVITES * u8::from(is_whole || selection.open_invites);
        let verb = if *action == Action::Revoke { "revoke" } else { "suspend" };
        let mut cutoff =
            Self::new(verb, &Vec::from_iter(issued.chain(named)), reach, Concerns::of(devices, missions));
        if let Some(since) = selection.since {
            cutoff.set_start(since);
            let invites = if selection.open_invites { ", with open invites" } else { "" };
            cutoff.add_words(&format!(" since {}{invites}", utc_date(since)));
        }
        cutoff
    }

    fn add_words(&mut self, more: &str) {
        [&mut self.words].into_iter().chain(self.lines.first_mut()).for_each(|it| *it += more);
    }

    /// What cuts off from a later time on is then no repeat.
    fn set_start(&mut self, start: Time) {
        let second = u32::try_from(start.0 / 1_000).unwrap_or(u32::MAX);
        self.id.0[1..5].copy_from_slice(&second.to_be_bytes());
    }

    fn of_leaving(ChangeMembers { names, join, leave, .. }: &ChangeMembers) -> Self {
        let what = match leave {
            Some(mission) => format!("mission {mission}"),
            None => format!("the leads of mission {}", join.as_deref().unwrap_or_default()),
        };
        let subjects = Vec::from_iter(names.iter().map(|name| format!("device {name} out of {what}")));
        Self::new("take", &subjects, FOR_GOOD | LEAVING, Concerns::of([], leave.iter().chain(join)))
    }

    fn new(verb: &str, subjects: &[String], reach: u8, concerns: impl Into<Option<Concerns>>) -> Self {
        let keys = BTreeSet::from_iter(subjects.iter().map(|it| Hash::of(&[name_key(it).as_bytes()]).0));
        let mut id = RequestId(Hash::of(&[&Vec::from_iter(keys.into_iter().flatten())]).first_half());
        id.0[..5].copy_from_slice(&[reach, 0, 0, 0, 0]);
        let words = cut_short(format!("{verb} {}", subjects.join(", ")), WORDS_CHARS_MAX);
        let lines = if Self::is_cut_short(&words) { in_lines(verb, subjects) } else { Vec::new() };
        Self { id, words, lines, concerns: concerns.into(), request: None }
    }

    /// The devices, edges and missions that a cutoff's words name in full.
    pub fn targets_in(words: &str) -> Vec<Target> {
        let subjects = words.split_once(' ').map_or("", |(_verb, rest)| rest).split(", ");
        let target = |subject: &str| match subject.split(" since ").next()?.split_once(' ')? {
            ("device", name) => Some(Target::Device { line: 0, name: name.split(" out of ").next()?.into() }),
            ("edge", ends) => ends.split_once(':').map(|(from, to)| Target::Edge {
                line: 0,
                from: from.into(),
                to: to.into(),
            }),
            ("mission", name) => Some(Target::Mission { line: 0, name: name.into() }),
            _ => None,
        };
        // A name may have a comma.
        let mut whole = Vec::<String>::new();
        for subject in subjects {
            match whole.last_mut().filter(|_| target(subject).is_none()) {
                Some(last) => *last += &format!(", {subject}"),
                None => whole.push(subject.into()),
            }
        }
        whole.iter().filter_map(|it| target(it)).collect()
    }

    pub fn is_cut_short(words: &str) -> bool {
        words.contains('…')
    }

    /// For one that a caller has made.
    pub fn within_limits(self) -> Self {
        let concerns = self.concerns.map(|it| {
            let few = Concerns::of(&it.devices, &it.missions);
            Concerns { is_cut_short: it.is_cut_short || few.is_cut_short, ..few }
        });
        let fits = self.lines.len() <= LINES_MAX
            && self.lines.iter().all(|it| it.len() <= LINE_BYTES_MAX + SINCE_CHARS_MAX);
        let lines = if fits { self.lines } else { Vec::new() };
        Self { words: cut_short(self.words, WORDS_CHARS_MAX + SINCE_CHARS_MAX), lines, concerns, ..self }
    }

    /// The least role that could do any of it.
    pub fn role(&self) -> Role {
        if self.id.0[0] & ADMINS_ONLY == 0 { Role::Revoker } else { Role::Admin }
    }

    /// Whether it is a sync whose list can bring back what the `other` has taken away.
    pub fn can_undo(&self, other: &Self) -> bool {
        let undone = match self.id.0[0] & (WHOLE_ROSTER | WHOLE_GRANTS) {
            WHOLE_ROSTER => WHOLE_ROSTER | LEAVING,
            kind => kind,
        };
        other.id.0[0] & undone != 0 && self.id != other.id
    }

    /// Whether some list can undo it.
    pub fn has_a_turn(&self) -> bool {
        self.id.0[0] & (WHOLE_ROSTER | WHOLE_GRANTS | LEAVING) != 0
    }

    /// Whether it names the same, and goes at least as far.
    pub fn repeats(&self, earlier: &Self) -> bool {
        let (own, earlier) = (self.id.0, earlier.id.0);
        own[0] & earlier[0] == earlier[0] && own[1..5] <= earlier[1..5] && own[5..] == earlier[5..]
    }
}

impl Concerns {
    fn of<'a>(
        devices: impl IntoIterator<Item = &'a String>,
        missions: impl IntoIterator<Item = &'a String>,
    ) -> Self {
        let (mut room, mut is_cut_short) = (CONCERNS_BYTES_MAX, false);
        let mut few = |names: &mut dyn Iterator<Item = &String>| {
            let fits = |name: &&String| {
                is_cut_short |= room.checked_sub(name.len() + 3).map(|left| room = left).is_none();
                !is_cut_short
            };
            names.take_while(fits).cloned().collect()
        };
        let missions = few(&mut missions.into_iter());
        Self { devices: few(&mut devices.into_iter()), missions, is_cut_short }
    }
}

/// Those of its settings that can end an edge.
fn narrowings(set: &SetMissions) -> Vec<String> {
    let talk = set.talk.filter(|talk| *talk != Talk::All).map(|talk| format!("talk {talk:?}").to_lowercase());
    let members =
        set.members.as_ref().filter(|fill| **fill != Fill::All).map(|fill| format!("members {fill}"));
    talk.into_iter().chain(members).chain(set.until.map(|_| "an end".into())).collect()
}

fn in_lines(verb: &str, subjects: &[String]) -> Vec<String> {
    let mut lines = Vec::<String>::new();
    for subject in subjects {
        let is_last = lines.len() == LINES_MAX;
        match lines.last_mut() {
            Some(line) if line.len() + ", ".len() + subject.len() <= LINE_BYTES_MAX => {
                *line += &format!(", {subject}")
            }
            Some(line) if is_last => {
                *line += ", device …";
                break;
            }
            // No name that a network can have is so long.
            _ => lines.push(cut_short(format!("{verb} {subject}"), LINE_BYTES_MAX / 4)),
        }
    }
    lines
}

fn cut_short(mut words: String, chars_max: usize) -> String {
    if let Some((end, _)) = words.char_indices().nth(chars_max) {
        words.replace_range(end.., "…");
    }
    words
}

pub fn utc_date(time: Time) -> String {
    let timestamp =
        i64::try_from(time.0).ok().and_then(|millis| jiff::Timestamp::from_millisecond(millis).ok());
    format!("{:.0}", timestamp.unwrap_or(jiff::Timestamp::MAX))
}
