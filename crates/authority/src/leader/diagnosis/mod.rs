//! The one diagnosis that `status`, the console and the metrics all show.
//!
//! Each relay gets a condition. The verdict follows from those, and the problems name their causes. A new
//! kind of trouble at a relay is a [`Condition`], a test in `conditions`, and its words in `relays`.

mod conditions;
mod devices;
pub(super) mod disks;
mod doubts;
mod ends;
mod held_up;
mod jobs;
mod links;
mod naming;
mod network;
mod relays;
pub(super) mod restoring;
mod rosters;
mod second_failure;
mod silence;
mod stuck_work;
pub(super) mod survey;
mod verdict;

use std::collections::BTreeSet;

use postern_admin::{AuthorityNode, Condition, Diagnosis, NodeState, Problem};
use postern_wire::{BootTime, PublicKey, RelayId, Release};

use super::reign::Reign;
use super::wording::{argument, problem};
use crate::genesis::{Contact, Past};
use crate::metrics::Metrics;
use crate::nodes::Nodes;
use crate::state::State;
use conditions::Conditions;
use network::{leading_problems, trailing_problems};
use survey::{Survey, survey};

/// All that the leader knows.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub state: &'a State,
    pub reign: &'a Reign,
    pub shelf: &'a crate::shelf::Shelf,
    pub nodes: &'a Nodes,
    pub members: Option<&'a [Contact]>,
    pub own_key: PublicKey,
    pub past: Past,
    pub now: BootTime,
}

impl<'a> View<'a> {
    /// Each with the bytes by which its log can still grow.
    pub(super) fn full_nodes(self) -> impl Iterator<Item = (&'a Contact, u64)> {
        let members = self.members.unwrap_or(&self.state.roster.authorities);
        members.iter().filter_map(|node| Some((node, self.nodes.last_bytes(node.key)?)))
    }

    /// Whether the root key has said that it is, and it has no placement yet.
    pub(super) fn is_new(self) -> bool {
        self.past == Past::New && self.state.roster.placed.is_none()
    }

    pub(crate) fn add_metrics(self, metrics: &mut Metrics) {
        let (findings, reign, timekeeping) = (diagnose(self), self.reign, self.reign.timekeeping());
        metrics.leading = true;
        metrics.signing = reign.opening().is_open() && !reign.log.is_stalled(self.now);
        metrics.relays_connected = reign.relays().leases.connected().len();
        metrics.partitions_short = findings.survey.copies.short_of_copies;
        metrics.diagnosis = findings.diagnosis;
        metrics.problem_codes = findings.problems.into_iter().map(|problem| problem.code).collect();
        metrics.note_codes = findings.notes.into_iter().map(|note| note.code).collect();
        metrics.time_in_doubt = timekeeping.is_unknown() || timekeeping.wall_distance().is_some();
    }
}

pub(super) struct Findings {
    pub diagnosis: Diagnosis,
    pub problems: Vec<Problem>,
    pub notes: Vec<Problem>,
    pub authority: Vec<AuthorityNode>,
    pub survey: Survey,
    conditions: Conditions,
}

impl Findings {
    pub(super) fn condition(&self, relay: RelayId) -> Condition {
        self.conditions.of(relay)
    }
}

pub(super) fn diagnose(view: View) -> Findings {
    let mut survey = survey(view.state, view.reign, view.now);
    let (conditions, authority) = (Conditions::find(view, &survey), authority_nodes(view));
    survey.copies.known =
        conditions.are_known() && view.state.roster.placed.is_some() && !view.state.restore.is_closed;
    let (mut problems, mut notes) = (leading_problems(view), Vec::new());
    problems.extend(outdated_relays(view));
    // Relays send a closed log no reports, and its own problem names those that it misses.
    if !view.state.restore.is_closed {
        problems.extend(relays::problems(view, &survey, &conditions));
    }
    problems.extend(authority.iter().filter_map(node_problem));
    problems.extend(second_failure::slow_disks(view));
    problems.extend(second_failure::restarting(view));
    let unseen = unseen_node_problems(view);
    let are_nodes_sound = unseen.is_empty();
    problems.extend(unseen);
    let is_counted = |relay| match conditions.of(relay) {
        Condition::Unheard => true,
        Condition::Silent => false,
        _ if conditions.saves_nothing(relay) => false,
        _ => view.reign.relays().tracker.is_up(relay, view.now),
    };
    problems.extend(trailing_problems(view, &survey, is_counted));
    devices::add_forgetful(view, &mut problems, &mut notes);
    if problems.is_empty() && survey.copies.known {
        problems.extend(relays::missed_copies(view, &survey));
    }
    problems.extend(doubts::problems(view.state));
    notes.extend(mixed_versions(view, &authority));
    notes.extend(jobs::notes(view));
    if view.state.directory.devices().len() == 0 && survey.copies.known {
        let message = "there is no device yet; invite one with `postern device add NAME --mission MISSION`";
        notes.push(problem("no_devices", message, None));
    }
    notes.extend(second_failure::distrusted_disks(view));
    notes.extend(second_failure::lately_restarting(view));
    notes.extend(second_failure::few_relays(view));
    notes.extend(ends::coming(view));
    rosters::add(view, &mut problems, &mut notes);
    let diagnosis =
        verdict::judge(view, &survey, &conditions, (&authority, are_nodes_sound), problems.is_empty());
    Findings { diagnosis, problems, notes, authority, survey, conditions }
}

fn authority_nodes(view: View) -> Vec<AuthorityNode> {
    let describe = |node: &Contact| {
        let (state, version) = if node.key == view.own_key {
            (NodeState::Leading, Some(env!("CARGO_PKG_VERSION").to_owned()))
        } else {
            view.nodes.describe(node.key)
        };
        AuthorityNode { zone: node.zone.clone(), address: node.address.clone(), state, version }
    };
    view.members.unwrap_or(&view.state.roster.authorities).iter().map(describe).collect()
}

/// Faults that stop nothing while every node runs, and the authority with the next one that fails.
fn unseen_node_problems(view: View) -> Vec<Problem> {
    let members = view.members.unwrap_or(&view.state.roster.authorities);
    let find = |key| members.iter().find(|node| node.key == key);
    let own = find(view.own_key).filter(|_| view.nodes.is_own_disk_behind()).map(|node| {
        let zone = argument(&node.zone);
        let message =
            format!("the authority node in {zone} leads, but has stopped saving its log; check its disk");
        problem("authority_node_behind", message, None)
    });
    let apart =
        view.nodes.apart(|key| find(key).is_some()).and_then(|(one, other)| find(one).zip(find(other)));
    let apart = apart.map(|(one, other)| {
        let (from, to, address) = (argument(&one.zone), argument(&other.zone), &other.address);
        let message = format!(
            "the authority node in {from} does not reach the one in {to} ({address}), so they could elect no \
             leader; check the firewall and the routes between them"
        );
        problem("authority_nodes_apart", message, None)
    });
    let full = view.full_nodes().map(|(Contact { zone, address, .. }, _)| {
        let message = format!(
            "the disk of the authority node in {} ({address}) is full, so the node exits once its reserve is spent, \
             within hours; free some room there",
            argument(zone)
        );
        problem("authority_disk_full", message, None)
    });
    own.into_iter().chain(apart).chain(full).collect()
}

fn node_problem(AuthorityNode { zone, address, state, .. }: &AuthorityNode) -> Option<Problem> {
    let (code, what) = match state {
        NodeState::Silent => (
            "authority_node_silent",
            "does not answer; start it, and only if its machine is lost, see `postern authority replace --help`",
        ),
        NodeState::Behind => (
            "authority_node_behind",
            "has yet to catch up with the log; if that lasts, check its disk and its log",
        ),
        NodeState::Leading | NodeState::Following | NodeState::Unknown => return None,
    };
    Some(problem(code, format!("the authority node in {} ({address}) {what}", argument(zone)), None))
}

fn outdated_relays(view: View) -> Option<Problem> {
    let in_service = view.state.roster.relays.iter().filter(|(_, relay)| !relay.is_gone()).map(|(id, _)| *id);
    let outdated = Vec::from_iter(in_service.filter(|id| view.reign.relays().tracker.is_below_floor(*id)));
    let message = format!(
        "upgrade {}: a relay of a release before {} gets no lease",
        naming::subject(view, &outdated),
        Release::FLOOR
    );
    (!outdated.is_empty()).then(|| problem("relay_outdated", message, None))
}

fn mixed_versions(view: View, authority: &[AuthorityNode]) -> Option<Problem> {
    let reports = view
        .state
        .roster
        .relays
        .keys()
        .filter_map(|id| view.reign.relays().tracker.recent_report(*id, view.now));
    let of_nodes = authority
        .iter()
        .filter(|node| node.state != NodeState::Silent)
        .filter_map(|node| node.version.as_deref());
    let versions: BTreeSet<_> = reports.map(|report| report.version.as_str()).chain(of_nodes).collect();
    let names: Vec<_> =
        versions.iter().map(|name| if name.is_empty() { "one that does not say" } else { name }).collect();
    let message = format!("the nodes run different releases ({}); finish the upgrade", names.join(", "));
    (names.len() > 1).then(|| problem("mixed_versions", message, None))
}
