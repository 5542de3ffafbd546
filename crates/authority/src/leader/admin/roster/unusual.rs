//! Tells an ordinary day's sync from that of a damaged file, by what the sync would do.
//!
//! Files go wrong in too many ways to list: rows are cut off, a column comes out empty, a name is spelled anew.
//! So this counts devices, edges and bundles, each against the size of the network.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{EdgesChanged, Error, Talk};

use super::new_missions;
use crate::leader::admin::missions::members::Regrouping;
use crate::leader::admin::missions::rearrange::Announcements;
use crate::leader::admin::session::call::Call;
use crate::leader::admin::session::check;
use crate::leader::admin::session::scope::Scope;
use crate::leader::diagnosis::survey::copies;
use crate::state::{Part, State};

/// An ordinary day has no more leavers than one in so many devices, or than the second number.
const LEAVERS_ONE_IN: usize = 50;
const LEAVERS_ALWAYS_ALLOWED: usize = 2;
/// Nor does it close more than one in so many edges, or move as many devices, or stop as many waiting bundles.
const CLOSED_ONE_IN: usize = 10;
/// In a small network it may close the edges of so many average devices, unless those are nearly all edges.
const DEVICES_WORTH_ALLOWED: usize = 3;
const EDGES_ALWAYS_ALLOWED: usize = 4;
const BUNDLES_ALWAYS_ALLOWED: usize = 500;
/// In a small network so many may move, unless they are over one in the second number.
const MOVERS_ALLOWED: usize = 10;
const FEW_MOVERS_ONE_IN: usize = 3;
/// So many missions may be disbanded or move as a whole on one day, however large they are.
const MISSIONS_ALWAYS_ALLOWED: usize = 2;

/// What an operator has said to expect.
#[derive(Clone, Copy, Default)]
pub(crate) struct Allowance {
    pub leavers: Option<usize>,
    /// An operator who gives this has looked at the preview, so only the leavers are checked besides.
    pub ended: Option<usize>,
}

/// What a sync would do.
pub(crate) struct Effects<'a> {
    /// The devices that it could have changed.
    pub population: usize,
    pub leavers: usize,
    /// Those of the leavers whose names are listed, in rows that are kept out.
    pub unproven_movers: usize,
    /// The new missions that may be slips.
    pub doubtful_missions: BTreeSet<&'a str>,
    /// The leavers who would come back without the operator's word.
    pub returning: usize,
    pub regroupings: &'a [Regrouping],
    pub edges: &'a EdgesChanged,
    pub ended_announcements: Announcements,
    /// What the order of its rows gives away.
    pub slip: Option<String>,
}

impl Effects<'_> {
    /// Without the doubts that concern single rows, and say nothing of whether the file has lost others.
    pub(super) fn if_vouched_for(self) -> Self {
        let leavers = self.leavers - self.unproven_movers;
        Self { leavers, unproven_movers: 0, doubtful_missions: BTreeSet::new(), ..self }
    }
}

pub(super) fn usual_leavers(population: usize) -> usize {
    (population / LEAVERS_ONE_IN).max(LEAVERS_ALWAYS_ALLOWED)
}

/// Why the sync is to be refused, and how to insist on it.
pub(crate) fn objection(call: &Call, effects: &Effects, allowance: Allowance) -> Option<String> {
    let Effects { population, returning, unproven_movers, edges, .. } = *effects;
    let leavers = effects.leavers - unproven_movers;
    let (mut reasons, mut options): (Vec<_>, Vec<_>) =
        new_missions::objections(&effects.doubtful_missions).unzip();
    let usual = usual_leavers(population);
    if returning > usual {
        reasons.push(format!(
            "{returning} leavers would come back, and more than {usual} suggests an old file, or one that has lost its statuses"
        ));
        options.push("--same-people".into());
    }
    let allowed = allowance.leavers.unwrap_or(usual);
    if unproven_movers > allowed {
        reasons.push(format!(
            "{unproven_movers} phones would change missions by name alone, and without ids a namesake's row looks the same"
        ));
        options.push("--same-people".into());
    }
    if leavers > allowed {
        let devices = check::count(leavers, "device");
        reasons.push(format!(
            "{devices} of {population} would leave, and more than {allowed} suggests a file that is cut short"
        ));
        options.push(format!("--max-leavers {leavers}"));
    }
    let losses = match allowance.ended {
        Some(most) if edges.ended - effects.ended_announcements.to_leavers <= most => None,
        Some(most) => {
            Some(format!("{} would end, and --max-ended allows {most}", check::count(edges.ended, "edge")))
        }
        None => renamed_mission(call, effects.regroupings)
            .or_else(|| {
                [false, true].into_iter().find_map(|it| many_edges(call, effects, allowance.leavers, it))
            })
            .or_else(|| many_movers(call, effects))
            .or_else(|| effects.slip.clone())
            .or_else(|| many_bundles(call, effects)),
    };
    options.extend(losses.is_some().then(|| format!("--max-ended {}", edges.ended)));
    reasons.extend(losses);
    options.dedup();
    (!reasons.is_empty())
        .then(|| format!("{}. If that is right, pass {}", reasons.join("; "), options.join(" ")))
}

pub(crate) fn refusal(objection: &str) -> Error {
    check::refused(format!("nothing was changed, since {objection}; --dry-run shows what would be"))
}

/// One mission among a thousand is too small for any share of the network to show that its name has changed.
fn renamed_mission(call: &Call, regroupings: &[Regrouping]) -> Option<String> {
    let (state, mut moves) = (call.state(), BTreeMap::<_, usize>::new());
    for Regrouping { parts, .. } in regroupings {
        let joined = parts.iter().filter(|(name, ..)| check::mission(state, name).is_err());
        for (new, ..) in joined.take(1) {
            let left = parts.iter().filter(|(_, _, after)| *after == Part::Outsider);
            left.for_each(|(old, ..)| *moves.entry((old, new)).or_default() += 1);
        }
    }
    moves.into_iter().find_map(|((old, new), movers)| {
        let members = state.directory.missions().members(check::mission(state, old).ok()?).all.len();
        (movers > LEAVERS_ALWAYS_ALLOWED && 2 * movers > members).then(|| {
            format!("{movers} of the {members} members of {old:?} would move to {new:?}, which is no mission yet and may be a typing error")
        })
    })
}

/// The edges of announcements are judged apart, or their number would hide damage to the others.
fn many_edges(
    call: &Call,
    effects: &Effects,
    leavers_allowed: Option<usize>,
    announce: bool,
) -> Option<String> {
    let (directory, scope) = (&call.state().directory, Scope::of(call));
    let Announcements { to_leavers, others } = effects.ended_announcements;
    // Those to leavers are not counted, so leavers excuse none.
    let (ended, leavers_allowed, whose) = match announce {
        true => (others, None, " of filled missions"),
        false => (effects.edges.ended - to_leavers - others, leavers_allowed, ""),
    };
    if ended <= EDGES_ALWAYS_ALLOWED {
        return None;
    }
    let open = directory.grants().indexed().filter(|(index, grant)| {
        directory.edges().is_open(*index)
            && scope.shares(grant.sender)
            && scope.shares(grant.recipient)
            && directory.is_open_for_announcements(*index, call.time().early) == announce
    });
    // It stops counting once the sync is sure to be ordinary.
    let open = open.take(ended * CLOSED_ONE_IN).count();
    let edges_of = |devices: usize| (2 * open).saturating_mul(devices) / effects.population.max(1);
    let of_teammates = if announce { 0 } else { edges_of_few_teammates(call.state(), effects.regroupings) };
    let of_few = edges_of(DEVICES_WORTH_ALLOWED).max(open / CLOSED_ONE_IN + of_teammates);
    let allowed = (open / CLOSED_ONE_IN)
        .max(of_few.min(open - open.div_ceil(CLOSED_ONE_IN)))
        .max(edges_of(leavers_allowed.unwrap_or(0).min(effects.leavers)));
    (ended > allowed).then(|| {
        format!("{ended} of the {open} open edges{whose} would end, and more than {allowed} suggests a damaged file")
    })
}

/// Where all talk, a member has many more edges than the average device, and two who leave can end a tenth of a small
/// network's. Each has only what all her team have, unlike a server or a lead whose row is damaged.
fn edges_of_few_teammates(state: &State, regroupings: &[Regrouping]) -> usize {
    let missions = state.directory.missions();
    let edges = |it: &Regrouping| {
        let mut left = it.parts.iter().filter(|(.., after)| *after == Part::Outsider);
        let mission =
            left.find_map(|(name, ..)| missions.by_name(name).filter(|it| !missions.is_filled(*it)))?;
        (missions.ordinary(it.device).count() == 1 && missions[mission].rule?.talk == Talk::All)
            .then(|| 2 * missions.members(mission).all.len().saturating_sub(1))
    };
    let each = Vec::from_iter(regroupings.iter().filter_map(edges).take(DEVICES_WORTH_ALLOWED + 1));
    if each.len() > DEVICES_WORTH_ALLOWED { 0 } else { each.iter().sum() }
}

/// A column that has slipped by a row ends no edge where one server leads all missions, but misdirects every order.
fn many_movers(call: &Call, Effects { population, leavers, regroupings, .. }: &Effects) -> Option<String> {
    let missions = call.state().directory.missions();
    let is_ordinary = |name: &str| missions.by_name(name).is_none_or(|it| !missions.is_filled(it));
    let parts = || {
        regroupings.iter().map(|it| {
            it.parts.iter().filter(|(name, _, after)| *after == Part::Outsider && is_ordinary(name))
        })
    };
    let movers = parts().filter_map(|mut left| left.next()).count().saturating_sub(*leavers);
    let left = BTreeSet::from_iter(parts().flatten().map(|(mission, ..)| mission));
    let moving = regroupings.iter().filter(|it| it.parts.iter().any(|(.., after)| *after == Part::Outsider));
    let mut joined = moving.flat_map(|it| &it.parts).filter(|(_, before, _)| *before == Part::Outsider);
    let is_reshuffle =
        left.len() > MISSIONS_ALWAYS_ALLOWED || joined.any(|(mission, ..)| left.contains(mission));
    let few = (population / FEW_MOVERS_ONE_IN).clamp(LEAVERS_ALWAYS_ALLOWED, MOVERS_ALLOWED);
    let allowed = (population / CLOSED_ONE_IN).max(few);
    (movers > allowed && is_reshuffle).then(|| {
        format!("{movers} of {population} devices would change missions, and more than {allowed} suggests a damaged file")
    })
}

fn many_bundles(call: &Call, effects: &Effects) -> Option<String> {
    let edges = effects.edges;
    let counts = [edges.waiting, edges.waiting_files, edges.waiting_on_open, edges.waiting_files_on_open];
    let held = counts.into_iter().flatten().sum::<u64>() as usize;
    if held <= BUNDLES_ALWAYS_ALLOWED.max(effects.population) {
        return None;
    }
    let partitions = copies(call.state(), &call.reign.relays().tracker, call.turn.now);
    let most = partitions.iter().filter_map(|copies| copies.iter().map(|(_, _, copy)| copy.bundles).max());
    let waiting = most.fold(0, u64::saturating_add) as usize;
    (held > waiting / CLOSED_ONE_IN).then(|| {
        format!(
            "{held} bundles and files might be held or dropped, which is more than a tenth of all that wait"
        )
    })
}
