//! Questions that only custodians can answer.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_admin::{
    CustodianView, DeviceState, Explanation, GrantInfo, GrantState, Paging, Problem, QuarantinedEdge,
    Response, describe_mail,
};
use postern_wire::limits::VALIDITY_MAX;
use postern_wire::pb::Reason;
use postern_wire::{Time, pb};

use super::devices::listing::grant_info;
use super::pending::{Pending, device_state, is_pending};
use super::quarantine::{has_last_reports, is_quarantined, released_before, stopped_by_number};
use super::session::call::{Call, Outcome, Step, done, repeat};
use super::session::check;
use super::session::custodians::{
    Answers, Mail, Question, ask_custodians, await_answers, most_on, partition_of, waiting_on,
};
use super::session::pages;
use crate::leader::diagnosis::survey::survey;
use crate::leader::wording::{argument, problem};
use crate::state::{Device, DeviceIndex, Footing, Grant, GrantIndex, MissionIndex, Outlook, State, relay_id};

/// A few milliseconds.
const EDGES_A_STEP: usize = 5_000;
const RESTRICTIONS: [&str; 7] = [
    "device_revoked",
    "device_suspended",
    "edge_revoked",
    "edge_suspended",
    "edge_ended",
    "membership_suspended",
    "quarantined",
];
/// With a day for relays that heard of the hold late.
const HOLD_EMPTY_AFTER: Duration = VALIDITY_MAX.saturating_add(Duration::from_secs(24 * 3600));

pub(super) fn quarantine(
    call: &mut Call,
    device: Option<&str>,
    revocation: Option<u64>,
    paging: Paging,
) -> Outcome {
    let state = call.state();
    let directory = &state.directory;
    let phones = revocation.map(|number| stopped_by_number(state, number)).transpose()?;
    let mut senders: Vec<_> = match (device, &phones) {
        (Some(name), _) => vec![check::device(state, name)?],
        (None, Some(phones)) => phones.iter().copied().collect(),
        (None, None) => {
            let stopped = directory.devices().indexed().filter(|(_, device)| {
                device.restriction.is_revoked() || directory.holds().leavings_of(device.id).next().is_some()
            });
            stopped.map(|(index, _)| index).collect()
        }
    };
    let mut grants = BTreeSet::new();
    repeat(move |call| {
        let (state, now, mut looked_at) = (call.state(), call.time().early, 0);
        let may_wait = |index: &GrantIndex| {
            let grant = &state.directory.grants()[*index];
            // A held edge takes nothing, so it is empty once the longest validity has passed.
            let is_recent =
                state.directory.holds().on(grant.id).is_some_and(|it| now - it.since <= HOLD_EMPTY_AFTER);
            (is_quarantined(state, *index) || (is_recent && has_last_reports(state, *index)))
                && phones.as_ref().is_none_or(|it| it.contains(&grant.sender))
        };
        while looked_at < EDGES_A_STEP {
            let Some(sender) = senders.pop() else {
                return list_waiting(call, Vec::from_iter(std::mem::take(&mut grants)), paging);
            };
            let sent = Vec::from_iter(state.directory.edges().grants_from_name(sender));
            looked_at += 1 + sent.len();
            grants.extend(sent.into_iter().filter(may_wait));
        }
        call.go_on();
        Ok(Step::Wait)
    })
}

fn list_waiting(call: &mut Call, grants: Vec<GrantIndex>, paging: Paging) -> Outcome {
    ask_custodians(call, &grants.clone(), move |call, answers| {
        let counted = grants.iter().copied().zip(waiting_on(call.state(), &grants, answers));
        let waiting = counted.filter(|(_, mail)| *mail != Mail::NOTHING);
        pages::answer(call, paging, waiting, quarantined_edge, Response::Quarantine)
    })
}

/// The sender's revocation, or else its leaving.
fn stopped_by(state: &State, grant: GrantIndex) -> u64 {
    let (directory, grant) = (&state.directory, &state.directory.grants()[grant]);
    match directory.devices()[grant.sender].restriction.revoked {
        0 => directory.holds().on(grant.id).map_or(0, |hold| hold.number),
        number => number,
    }
}

fn quarantined_edge(call: &Call, (index, Mail { bundles, files }): (GrantIndex, Mail)) -> QuarantinedEdge {
    let directory = &call.state().directory;
    let (devices, grant) = (directory.devices(), &directory.grants()[index]);
    QuarantinedEdge {
        from: devices[grant.sender].name.to_string(),
        to: devices[grant.recipient].name.to_string(),
        grant: grant.id,
        revocation: stopped_by(call.state(), index),
        is_pending: is_pending(call.state(), stopped_by(call.state(), index)),
        has_left: !devices[grant.sender].restriction.is_revoked(),
        bundles,
        files,
        released_before: released_before(call.state(), index),
    }
}

pub(super) fn why(call: &mut Call, from: &str, to: &str) -> Outcome {
    let ends = (check::device(call.state(), from)?, check::device(call.state(), to)?);
    let inquiry = inquire(call, ends, (from, to), is_delayed(call, ends.1));
    let question = Question::put(call, &inquiry.grants, inquiry.counts_untagged);
    await_answers(question, move |call, answers| {
        done(Response::Explanation(inquiry.explain(call.state(), answers)))
    })
}

pub(super) fn is_delayed(call: &Call, recipient: DeviceIndex) -> bool {
    let partition = call.state().directory.devices()[recipient].partition;
    survey(call.state(), call.reign, call.turn.now).is_delayed(partition)
}

/// What the log says about one edge, before its custodians have answered.
#[derive(Default)]
pub(super) struct Inquiry {
    /// Absent if the edge has never been granted.
    latest: Option<(GrantIndex, GrantInfo)>,
    /// What the sender's earlier phones have sent waits under their own grants.
    grants: Vec<GrantIndex>,
    counts_untagged: bool,
    obstacles: Vec<Problem>,
    pending: Option<u64>,
    /// As words of a command.
    names: [String; 2],
}

pub(super) fn inquire(
    call: &Call,
    (sender, recipient): (DeviceIndex, DeviceIndex),
    (from, to): (&str, &str),
    is_delayed: bool,
) -> Inquiry {
    let (state, now) = (call.state(), call.time().late);
    let devices = state.directory.devices();
    let mut obstacles: Vec<_> = [sender, recipient]
        .into_iter()
        .filter_map(|end| device_obstacle(state, &devices[end], now))
        .collect();
    let (pair, edge) = (format!("{} {}", argument(from), argument(to)), argument(&format!("{from}:{to}")));
    // Every grant is refused while an end is off the roster.
    let leaver = [sender, recipient].into_iter().find(|end| state.directory.leavings().is_leaver(*end));
    let grant_again = |flags| leaver.is_none().then(|| format!("postern grant add {pair} --for 30d{flags}"));
    // No grant is the way back for someone who has left.
    let has_outsider =
        [sender, recipient].iter().any(|end| state.directory.leavings().is_in_no_mission(*end));
    let mend_by_grant = |flags| grant_again(flags).filter(|_| !has_outsider);
    let pending = Pending::of(state);
    let on_ends = pending.on_name(state, sender).max(pending.on_name(state, recipient));
    let Some(index) = state.directory.edges().latest_grant(sender, recipient) else {
        obstacles.push(problem("no_grant", "this edge has never been granted", mend_by_grant("")));
        return Inquiry { obstacles, pending: on_ends, ..Default::default() };
    };
    let grant = &state.directory.grants()[index];
    let (info, pending) =
        (grant_info(state, &pending, index, now), pending.on_grant(state, grant).max(on_ends));
    if grant.restriction.is_revoked() {
        let mut message =
            format!("revocation {} ended this edge and purged its bundles", grant.restriction.revoked);
        message.extend(
            leaver.map(|it| format!(", and the roster no longer lists device {:?}", devices[it].name)),
        );
        obstacles.push(problem("edge_revoked", message, grant_again(" --regrant")));
    } else if let Some(number) =
        state.directory.edges().ended_by(grant).filter(|_| !grant.restriction.is_suspended())
    {
        let message = format!(
            "revocation {number} ended this edge and purged its bundles, since nothing permitted it any longer"
        );
        obstacles.push(problem("edge_ended", message, mend_by_grant("")));
    } else if state.directory.edges().is_held(grant) {
        obstacles.push(why_held(state, grant, call.time().late, grant_again));
    } else if (grant.sender, grant.recipient) != (sender, recipient) && !grant.restriction.is_suspended() {
        obstacles.push(problem(
            "no_grant",
            "only a phone that has been replaced had this edge",
            grant_again(""),
        ));
    } else if grant.restriction.is_suspended() {
        obstacles.push(problem(
            "edge_suspended",
            "the edge is suspended",
            format!("postern resume --edge {edge}"),
        ));
    } else if info.state == GrantState::Lapsed {
        obstacles.push(problem(
            "grant_lapsed",
            "the grant has lapsed, so its bundles are held",
            grant_again(""),
        ));
    }
    if is_delayed {
        let message = "fewer than two of the mailbox's custodians are whole and fresh";
        obstacles.push(problem("delayed", message, "postern status".to_owned()));
    }
    let missions = state.directory.memberships(recipient).map(|it| it.mission);
    let is_suspended = |mission: &MissionIndex| {
        [sender, recipient]
            .iter()
            .any(|end| Outlook::PRESENT.is_in_doubt(&state.directory, Footing::Membership(*end, *mission)))
    };
    if let Some(mission) = missions.filter(|_| !state.directory.edges().is_held(grant)).find(is_suspended) {
        let message = format!(
            "a membership of {:?} is suspended with the key that made it, so its orders wait, and all that is behind them",
            state.directory.missions()[mission].name
        );
        obstacles.push(problem(
            "membership_suspended",
            message,
            "postern revocation list suspend".to_owned(),
        ));
    }
    let grants = Vec::from_iter(state.directory.edges().grants_in_force(index));
    let counts_untagged =
        super::quarantine::untagged::may_be_held(state, index) && !state.directory.edges().is_held(grant);
    let names = [from, to].map(argument);
    Inquiry { latest: Some((index, info)), grants, counts_untagged, obstacles, pending, names }
}

impl Inquiry {
    pub(super) fn explain(self, state: &State, answers: &Answers) -> Explanation {
        let Self { latest, grants, counts_untagged, mut obstacles, pending, names: [from, to] } = self;
        let Some((index, info)) = latest else {
            return Explanation {
                grant: None,
                custodians: Vec::new(),
                obstacles: heed_pending(obstacles, pending),
            };
        };
        let release = format!("postern quarantine list --device {from}");
        let frees_untagged =
            format!("postern quarantine release --device {from} --untagged-to {to} --before now");
        let untagged = || most_on(state, &grants, answers, |edge| edge.untagged);
        if counts_untagged && untagged().iter().any(|bundles| *bundles > Some(0)) {
            let message = "bundles from release 0.2.0 wait, and those that may be orders for a mission that either end has left are held";
            obstacles.push(problem("untagged", message, frees_untagged));
        }
        let custodians = state.roster.custodians(partition_of(state, index));
        let custodians: Vec<_> =
            custodians.map(|relay| view(state, relay, (index, &grants), answers)).collect();
        let waiting = grants.iter().zip(waiting_on(state, &grants, answers));
        for (&own, mail) in
            waiting.filter(|(it, mail)| mail.is_known_to_wait() && is_quarantined(state, **it))
        {
            let fate = match released_before(state, own) {
                Some(before) => {
                    format!("in quarantine, but for those from before {}", check::date(state, before))
                }
                None => "in quarantine".to_owned(),
            };
            let count = describe_mail(mail.bundles.unwrap_or(0), mail.files.unwrap_or(0), |it, noun| {
                check::count(it as usize, noun)
            });
            let message = format!("what a revoked phone of the sender has sent ({count}) is {fate}");
            obstacles.push(problem("quarantined", message, release.clone()));
        }
        if let Some(gap) = gap_at(&custodians) {
            obstacles.push(gap);
        } else if holders(&custodians).any(|view| view.blocked.is_none())
            && !custodians.iter().any(|view| view.recipient_connected)
        {
            let what = if holders_of_bundles(&custodians).next().is_some() { "bundles" } else { "files" };
            obstacles.push(problem(
                "recipient_offline",
                format!("{what} wait for the recipient to connect"),
                None,
            ));
        }
        obstacles.extend(obstacle_at(&custodians, obstacles.is_empty()));
        Explanation { grant: Some(info), custodians, obstacles: heed_pending(obstacles, pending) }
    }
}

fn holders(custodians: &[CustodianView]) -> impl Iterator<Item = &CustodianView> {
    holders_of_bundles(custodians).chain(custodians.iter().filter(|view| view.files > Some(0)))
}

/// Leaves out a custodian that only lacks another's receipt for all that it holds.
fn holders_of_bundles(custodians: &[CustodianView]) -> impl Iterator<Item = &CustodianView> {
    let signed_for = custodians.iter().map(|view| view.acknowledged_through).max().unwrap_or(0);
    let lacks_receipt =
        move |view: &CustodianView| view.acknowledged_through < signed_for && view.held_through <= signed_for;
    custodians.iter().filter(move |view| view.bundles > 0 && !lacks_receipt(view))
}

/// Only the sender knows whether the missing bundle was ever accepted.
fn gap_at(custodians: &[CustodianView]) -> Option<Problem> {
    let gaps: Option<Vec<_>> = holders_of_bundles(custodians).map(|view| view.missing).collect();
    let message = format!(
        "bundles wait behind number {}, which no custodian that answered has. If it is still in the sender's outbox, \
         they come after it. If it was accepted, it is lost, and they come with a notice at the recipient's next \
         connection. Should they stay, have the sender send anything, from release 0.5.0 or later",
        gaps?.into_iter().max()?
    );
    Some(problem("bundle_missing", message, None))
}

/// What only the custodians' answers show. One of them alone can be behind, and a phone then turns to another.
fn obstacle_at(custodians: &[CustodianView], is_unexplained: bool) -> Option<Problem> {
    let holding = || holders(custodians);
    let serving = holding().find(|view| view.recipient_connected);
    let blocked = match serving {
        Some(view) => view.blocked.as_ref(),
        None => holding().find_map(|view| view.blocked.as_ref()),
    };
    if custodians.iter().filter(|view| view.answered).count() < 2 {
        let message = "too few custodians have answered in time to say what waits; ask again";
        Some(problem("custodians_silent", message, "postern status".to_owned()))
    } else if blocked == Some(&Reason::UpdateNeeded.code()) {
        let message = "the recipient's application is too old to read the next bundle; update it";
        Some(problem("update_needed", message, None))
    } else {
        let message =
            format!("a custodian holds the bundles back, as {}", blocked.filter(|_| is_unexplained)?);
        Some(problem("blocked", message, "postern status".to_owned()))
    }
}

fn why_held(
    state: &State,
    grant: &Grant,
    now: Time,
    grant_again: impl Fn(&'static str) -> Option<String>,
) -> Problem {
    let (directory, ends) = (&state.directory, [grant.sender, grant.recipient]);
    let (leavings, name) = (directory.leavings(), |end| &directory.devices()[end].name);
    let has_suspended_footing = |device| {
        let missions = directory.missions().memberships(device).iter().map(|it| it.mission);
        missions
            .flat_map(|it| [Footing::Rule(it), Footing::Membership(device, it)])
            .any(|it| leavings.is_suspended(it))
    };
    let partings =
        [(ends[0], ends[1]), (ends[1], ends[0])].map(|(end, other)| (leavings.parting(end, other), end));
    let (cause, mend) =
        match (ends.into_iter().find(|end| leavings.is_leaver(*end)), partings[0].max(partings[1])) {
            (None, _) if directory.holds().is_withdrawn(grant.id) => {
                ("a sync of grants has left this edge out".to_owned(), grant_again(" --regrant"))
            }
            _ if directory.has_lost_cause_of_hold(grant, now) => (
                "a restore has brought back this edge's hold, but not the change behind it".to_owned(),
                Some("postern mission list".to_owned()),
            ),
            _ if ends.iter().any(|end| has_suspended_footing(directory.devices().holder(*end))) => (
                "a membership or a rule is suspended with the key that made it".to_owned(),
                Some("postern revocation list suspend".to_owned()),
            ),
            (Some(leaver), _) => (format!("the roster no longer lists device {:?}", name(leaver)), None),
            (None, (Some(_), end)) => {
                (format!("device {:?} has left the mission that both were in", name(end)), None)
            }
            _ => (
                "no mission's rule permits this edge any longer".to_owned(),
                Some("postern mission list".to_owned()),
            ),
        };
    let released = directory.holds().on(grant.id).and_then(|hold| hold.released_before);
    let but = released.map_or_else(String::new, |before| {
        format!(", but for those from before {}", check::date(state, before))
    });
    problem("edge_ended", format!("{cause}, so the edge's bundles are held until they expire{but}"), mend)
}

/// While a change is pending, what the log says is no obstacle yet.
fn heed_pending(mut obstacles: Vec<Problem>, pending: Option<u64>) -> Vec<Problem> {
    let Some(number) = pending else { return obstacles };
    let is_restriction = |it: &mut Problem| RESTRICTIONS.contains(&&*it.code);
    let logged = String::from_iter(
        obstacles.extract_if(.., is_restriction).map(|it| format!(". Once it is: {}", it.message)),
    );
    let message =
        format!("number {number} is NOT committed yet, so a relay may still deliver as before{logged}");
    obstacles.insert(0, problem("pending", message, format!("postern revocation status {number}")));
    obstacles
}

fn device_obstacle(state: &State, device: &Device, now: Time) -> Option<Problem> {
    let name = argument(&device.name);
    let (code, fate, mend) = match device_state(state, device, now) {
        DeviceState::Active => return None,
        DeviceState::Invited => ("not_joined", "has not joined yet", None),
        DeviceState::InviteExpired => {
            ("not_joined", "has an expired invite", Some(format!("postern device invite {name}")))
        }
        DeviceState::Suspended | DeviceState::SuspensionPending => {
            ("device_suspended", "is suspended", Some(format!("postern resume --device {name}")))
        }
        DeviceState::Revoked | DeviceState::RevocationPending => {
            ("device_revoked", "is revoked", Some(format!("postern device replace {name}")))
        }
    };
    Some(problem(code, format!("device {:?} {fate}", device.name), mend))
}

/// Positions are those of the `latest` grant, and counts those of all.
fn view(
    state: &State,
    relay: &pb::RelayCard,
    (latest, all): (GrantIndex, &[GrantIndex]),
    answers: &Answers,
) -> CustodianView {
    let answer = answers.get(&relay_id(relay));
    let report =
        |grant: &GrantIndex| answer?.iter().find(|it| it.grant == state.directory.grants()[*grant].id.0[..]);
    let (own, reports) = (report(&latest).cloned().unwrap_or_default(), || all.iter().filter_map(report));
    let first_with =
        |count: fn(&pb::EdgeReport) -> u64| std::iter::once(&own).chain(reports()).find(|it| count(it) > 0);
    let first_waiting = first_with(|it| it.bundles).or_else(|| first_with(|it| it.files)).unwrap_or(&own);
    CustodianView {
        relay: state.roster.name(relay_id(relay)),
        zone: relay.zone.clone(),
        answered: answer.is_some(),
        bundles: reports().map(|it| it.bundles).fold(0, u64::saturating_add),
        bundle_bytes: reports().map(|it| it.bundle_bytes).fold(0, u64::saturating_add),
        files: reports().try_fold(0, |sum, it| it.counts_files.then(|| it.files.saturating_add(sum))),
        file_bytes: reports().map(|it| it.file_bytes).fold(0, u64::saturating_add),
        collected: reports().map(|it| it.collected).fold(0, u64::saturating_add),
        held_through: own.held_through,
        acknowledged_through: own.acknowledged_through,
        missing: Some(first_waiting.missing).filter(|seq| *seq > 0),
        blocked: Some(first_waiting.blocked())
            .filter(|reason| *reason != Reason::Unspecified)
            .map(Reason::code),
        recipient_connected: reports().any(|it| it.recipient_connected),
    }
}
