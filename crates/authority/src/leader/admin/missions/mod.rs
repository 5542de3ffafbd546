//! The list of missions, and their rules.

mod ahead;
pub(super) mod at_stake;
pub(super) mod members;
pub(super) mod movers;
pub(super) mod parts;
pub(super) mod rearrange;
pub(super) mod rule_parts;
pub(super) mod rules;

use std::collections::BTreeMap;

use postern_admin::limits::{GRANT_VALIDITY_MAX, RULE_TERM_DEFAULT, RULE_TERM_MIN};
use postern_admin::{
    DeviceState, Error, ErrorKind, Fill, MissionInfo, MissionsSet, Response, SearchQuery, SetMissions, Talk,
};

use super::audit::search::{Search, plain};
use super::devices::Zones;
use super::devices::spelling::is_slip;
use super::pending::{Pending, device_state, is_pending};
use super::roster::newcomers::{NewMissions, claim_missions};
use super::session::call::{Call, Outcome, done};
use super::session::check;
use super::session::job::Job;
use super::session::remainders::{Concern, await_remainders};
use crate::leader::lanes::Lane;
use crate::state::{Footing, MissionIndex, Rearrangement, Rule, State, Verb};
use rearrange::{Counting, Forecast};
use rule_parts::{RuleParts, SettingRules};

pub(super) fn list(call: &Call, query: &SearchQuery) -> Outcome {
    let (directory, search) = (&call.state().directory, Search::new(query.search.as_deref())?);
    let (pending, missions) = (Pending::of(call.state()), directory.missions());
    let shown = missions
        .in_order()
        .filter(|it| missions.is_in_use(*it) || pending.leavers(call.state(), *it).next().is_some());
    let matches = shown.filter(|it| search.finds_in([&*missions[*it].name]));
    done(Response::Missions(query.paging.page(matches, |index| describe_known(call, &pending, index))))
}

pub(super) fn show(call: &Call, name: &str) -> Outcome {
    let (state, pending) = (call.state(), Pending::of(call.state()));
    let being_left =
        state.directory.missions().by_name(name).filter(|it| pending.leavers(state, *it).next().is_some());
    let index = being_left.map_or_else(|| check::mission(state, name), Ok)?;
    done(Response::Mission(describe_known(call, &pending, index)))
}

fn describe_known(call: &Call, pending: &Pending, index: MissionIndex) -> MissionInfo {
    let (directory, mission) = (&call.state().directory, &call.state().directory.missions()[index]);
    let is_logged = directory.leavings().is_suspended(Footing::Rule(index));
    MissionInfo {
        rule_suspended: is_logged && !pending.suspends_rule(index),
        rule_suspension_pending: is_logged && pending.suspends_rule(index),
        ..describe(call, pending, &mission.name, mission.rule, None)
    }
}

fn describe(
    call: &Call,
    pending: &Pending,
    name: &str,
    rule: Option<Rule>,
    fill: Option<&Fill>,
) -> MissionInfo {
    let (directory, now) = (&call.state().directory, call.time().late);
    let known = directory.missions().by_name(name);
    let leavers = known.map_or(0, |it| pending.leavers(call.state(), it).count());
    let has_pending = is_pending(call.state(), call.state().revocations.latest());
    let mut mission = MissionInfo {
        devices: leavers,
        pending_devices: leavers,
        pending: known.and_then(|it| pending.on_mission(it)),
        members: fill.or(known.map(|it| directory.missions().fill(it))).cloned().unwrap_or_default(),
        name: name.to_owned(),
        talk: rule.map(|rule| rule.talk).unwrap_or_default(),
        until: rule.and_then(|rule| rule.until),
        term_ms: rule.map(|rule| rule.term.as_millis() as u64),
        leads: known.map_or(0, |mission| directory.missions().members(mission).leads.len()),
        ..MissionInfo::default()
    };
    for member in directory.members_if(known, fill) {
        mission.devices += 1;
        if has_pending {
            mission.pending = mission.pending.max(Pending::on_phones(call.state(), member));
        }
        *match device_state(call.state(), &directory.devices()[member], now) {
            DeviceState::Active => &mut mission.active,
            DeviceState::Invited | DeviceState::InviteExpired => &mut mission.unjoined,
            DeviceState::Suspended => &mut mission.suspended,
            DeviceState::Revoked => &mut mission.revoked,
            DeviceState::SuspensionPending | DeviceState::RevocationPending => &mut mission.pending_devices,
        } += 1;
    }
    mission
}

pub(super) fn set(call: &mut Call, set: SetMissions) -> Outcome {
    let known = call.state().directory.missions();
    if set.dry_run
        || set.missions.iter().all(|name| known.by_name(name).is_some_and(|it| known.is_in_use(it)))
    {
        return set_rules(call, set, Lane::Overtaking);
    }
    // A roster that is under way may be about to add its joiners to that mission.
    call.leave_lane();
    Call::enter_lane(Lane::Roster, |call| set_rules(call, set, Lane::Roster))
}

fn set_rules(call: &mut Call, set: SetMissions, lane: Lane) -> Outcome {
    let (change, missions) = plan(call, &set)?;
    rearrange::forecast(call, change, Counting::of_request(set.dry_run), move |_, Forecast { edges, .. }| {
        if set.dry_run {
            return done(Response::MissionsSet(MissionsSet { missions, edges, revocation: None }));
        }
        if set.ended_max.is_some_and(|most| edges.ended > most) {
            return Err(check::refused(
                "this would now end more edges than its preview did; nothing was changed",
            ));
        }
        // A long forecast has left the lane, and others may have changed the rules since.
        Call::enter_lane(lane, move |call| {
            let (change, missions) = plan(call, &set)?;
            let grants =
                change.fill.is_some() || change.rules.iter().any(|(_, rule)| rule.talk != Talk::None);
            let members = change.devices(&call.state().directory);
            let concern = Concern::of(call.state(), members.iter().copied());
            let devices = if grants { Vec::from_iter(members) } else { Vec::new() };
            if call.is_answered() && are_in_force(call.state(), &change) {
                return await_remainders(call, Verb::MissionSet.words(), concern, |call, _| {
                    let revocation = call.state().revocations.pending_rearrangement();
                    let answer = MissionsSet { missions, edges: Default::default(), revocation };
                    rules::await_grants(call, devices, |_| done(Response::MissionsSet(answer)))
                });
            }
            let foreseen = || MissionsSet { missions: Vec::new(), edges: edges.clone(), revocation: None };
            call.tell_plan(|| Response::MissionsSet(foreseen()));
            let _claim = claim_missions(call, change.rules.iter().map(|(name, _)| name))?;
            let job =
                SettingRules { parts: RuleParts::new(call, change), reason: set.reason, concern, _claim };
            job.log(call, move |call, _, logged| {
                let answer = MissionsSet { missions, edges, revocation: logged.awaited(call.state()) };
                rules::await_grants(call, devices, |_| done(Response::MissionsSet(answer)))
            })
        })
    })
}

fn are_in_force(state: &State, change: &Rearrangement) -> bool {
    let (missions, terms) = (state.directory.missions(), |rule: &Rule| (rule.talk, rule.until, rule.term));
    change.rules.iter().all(|(name, rule)| {
        missions.by_name(name).is_some_and(|it| {
            missions[it].rule.as_ref().map(terms) == Some(terms(rule))
                && change.fill.as_ref().is_none_or(|fill| *fill == *missions.fill(it))
                && (change.keeps_talk || !state.directory.leavings().is_suspended(Footing::Rule(it)))
        })
    })
}

fn plan(call: &Call, set: &SetMissions) -> Result<(Rearrangement, Vec<MissionInfo>), Error> {
    let pending = Pending::of(call.state());
    let &SetMissions { ref missions, talk, until, open_ended, term_ms, ref reason, .. } = set;
    check::reason(reason)?;
    let term = term_ms.map(|millis| check::validity(millis, GRANT_VALIDITY_MAX)).transpose()?;
    // A repeat can come after the end that its first try has set, and must not say that nothing was changed.
    let has_end_already = || {
        let known = call.state().directory.missions();
        missions.iter().filter_map(|name| known[known.by_name(name)?].rule).any(|rule| rule.until == until)
    };
    if term.is_some_and(|term| term < RULE_TERM_MIN) {
        return Err(check::bad_input("a rule's grants must last a minute or more"));
    } else if until.is_some_and(|until| until <= call.time().early) && !has_end_already() {
        return Err(check::bad_input("the mission's end has passed; `--talk none` ends its edges now"));
    } else if missions.is_empty() {
        return Err(check::bad_input("no mission is named"));
    }
    let (state, directory) = (call.state(), &call.state().directory);
    let fill = match &set.members {
        Some(_) if talk.is_none() => return Err(check::bad_input("--members needs --talk")),
        Some(Fill::Zone(zone)) => Some(Fill::Zone(Zones::of(state).spell(zone)?.to_owned())),
        other => other.clone(),
    };
    let (mut new_missions, mut new_rules, mut answer) = (NewMissions::default(), BTreeMap::new(), Vec::new());
    for name in missions {
        check::name("mission", name)?;
        let name = new_missions.open(state, name)?;
        if directory.missions().by_name(&name).is_none_or(|it| !directory.missions().is_in_use(it)) {
            check_may_make(state, &name, talk, until.is_some(), fill.as_ref())?;
        }
        let old = directory.missions().by_name(&name).and_then(|mission| directory.missions()[mission].rule);
        let mut rule = Rule {
            talk: talk.or(old.map(|old| old.talk)).unwrap_or_default(),
            until: until.or(old.and_then(|old| old.until).filter(|_| !open_ended)),
            term: term.or(old.map(|old| old.term)).unwrap_or(RULE_TERM_DEFAULT),
            issue: call.issue(),
        };
        let in_doubt = directory
            .missions()
            .by_name(&name)
            .filter(|it| directory.leavings().is_suspended(Footing::Rule(*it)));
        // `--talk` ends the suspension, and the key in doubt may have said whom the mission takes in.
        if talk.is_some() && fill.is_none() && in_doubt.is_some_and(|it| directory.missions().is_filled(it)) {
            return Err(check::refused(format!(
                "the rule of mission {name:?} is suspended with the key that made it, so give --members too"
            )));
        }
        let is_suspended = talk.is_none() && in_doubt.is_some();
        // Whoever gives no more than the rule did must not hide who made it.
        if let Some(old) = old.filter(|old| is_suspended || (talk.is_none() && !outlasts(&rule, old))) {
            rule.issue = old.issue;
        }
        let info = MissionInfo {
            rule_suspended: is_suspended,
            ..describe(call, &pending, &name, Some(rule), fill.as_ref())
        };
        if info.members != Fill::Named && rule.talk == Talk::All {
            return Err(check::bad_input(format!(
                "mission {name:?} would keep itself filled, which goes only with `--talk leads`, `announce` or `none`"
            )));
        }
        rules::check_size(&name, rule.talk, info.devices, info.leads)?;
        answer.extend(new_rules.insert(name, rule).is_none().then_some(info));
    }
    let change = Rearrangement {
        rules: new_rules.into_iter().collect(),
        keeps_talk: talk.is_none(),
        fill,
        ..Default::default()
    };
    Ok((change, answer))
}

/// An operator who mistypes a mission that she means to narrow must not be told that it is done.
fn check_may_make(
    state: &State,
    name: &str,
    talk: Option<Talk>,
    has_end: bool,
    fill: Option<&Fill>,
) -> Result<(), Error> {
    let (missions, own) = (state.directory.missions(), plain(name));
    let digits = |name: &str| name.matches(char::is_numeric).collect::<String>();
    let is_meant = |other: &&str| digits(other) == digits(name) && is_slip(&own, &plain(other));
    // As `everyone-south` beside `everyone-north`: the names differ only by the zones that they fill from.
    let is_sibling = |other| {
        let (Some(Fill::Zone(zone)), Fill::Zone(theirs)) = (fill, missions.fill(other)) else { return false };
        let (zone, theirs, other) = (plain(zone), plain(theirs), plain(&missions[other].name));
        let renamed = |at: usize| [&own[..at], &theirs, &own[at + zone.len()..]].concat();
        zone != theirs && own.match_indices(&*zone).any(|(at, _)| renamed(at) == other)
    };
    let meant =
        || missions.in_use().filter(|it| !is_sibling(*it)).map(|it| &*missions[it].name).find(is_meant);
    let advice = match talk {
        None | Some(Talk::None) => "only `--talk all`, `leads` or `announce` makes one".to_owned(),
        Some(Talk::All) if !has_end => return Ok(()),
        Some(_) => match meant() {
            Some(other) => format!("if you do not mean {other:?}, put a device into the new one first"),
            None => return Ok(()),
        },
    };
    Err(Error::new(ErrorKind::NotFound, format!("{}; {advice}", check::not_found("mission", name))))
}

fn outlasts(new: &Rule, old: &Rule) -> bool {
    old.until.is_some_and(|old| new.until.is_none_or(|new| new > old))
}
