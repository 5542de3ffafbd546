//! The audit trail.

pub(super) mod finder;
pub(super) mod refusals;
pub(super) mod search;

use postern_admin::limits::NAME_BYTES_MAX;
use postern_admin::{AuditEntry, AuditLine, AuditQuery, NodeRequest, Response};
use postern_names::is_same_name;
use postern_wire::pb;

use super::restrict::names::{self, BEFORE_MISSIONS, NAMES_IN_A_ROW};
use super::session::call::{Call, Outcome, Step, done};
use super::session::check;
use crate::state::{DeviceIndex, GivenTime, Issued, State, Verb};
use finder::Finder;
use search::Search;

/// In a subject, a device's name comes first, or after one of these.
const BEFORE_NAMES: [&str; 3] = [", ", ": ", " to "];

/// The entry without its missions, and those. Releases before 0.6.0 logged none.
fn read(state: &State, index: u32) -> (AuditEntry, Option<&str>) {
    let logged = state.audit.words(index);
    let parts = logged.subject.split_once(BEFORE_MISSIONS);
    let (subject, missions) = parts.filter(|it| it.1.is_empty() || it.1.starts_with(" (in ")).unzip();
    (AuditEntry { subject: subject.unwrap_or(&logged.subject).to_owned(), ..logged.clone() }, missions)
}

pub(super) fn list(call: &mut Call, query: AuditQuery) -> Outcome {
    let (state, search) = (call.state(), Search::new(query.search.as_deref())?);
    let AuditQuery { operator, since, after, paging, .. } = query;
    let cut_off_at = operator.as_ref().and_then(|name| state.last_revoked_at(&state.operators.named(name)));
    let since =
        since.map(|at| state.steps.earliest_stamp(GivenTime { at, clocks_were_right: false, cut_off_at }));
    let is_own = |entry: &AuditEntry| operator.as_ref().is_none_or(|it| is_same_name(&entry.operator, it));
    if let Some(name) = &operator
        && state.operators.named(name).is_empty()
        && !state.audit.newest_first().any(|it| is_own(state.audit.words(it.0)))
    {
        return Err(check::not_found("operator", name));
    }
    let mut wanted = match after {
        Some(number) => state.audit.after(number),
        None => state.audit.newest_first().map(|(index, _)| index).collect(),
    };
    wanted.retain(|index| {
        let entry = state.audit.words(*index);
        since.is_none_or(|at| entry.at >= at) && is_own(entry)
    });
    finder::find(call, search, wanted, is_found, move |call, finder, found| {
        done(Response::Audit(paging.page(found.into_iter(), |index| describe(call.state(), finder, index))))
    })
}

fn is_found(state: &State, finder: &Finder, index: &u32) -> bool {
    let (entry, missions) = &read(state, *index);
    let (named, rest) = read_subject(state, finder, entry);
    let measures = measures(state, *index);
    let since = missions.is_none().then(|| names::missions_since(state, finder, &measures, entry.at));
    let texts = [&*entry.operator, &entry.action, &entry.reason, missions.unwrap_or_default()]
        .into_iter()
        .chain(rest)
        .chain(since.flatten().into_iter().flatten());
    names::is_found(state, finder, &measures, texts, named.into_iter().chain(touched(state, *index)))
}

fn describe(state: &State, finder: &Finder, index: u32) -> AuditLine {
    let (mut entry, missions) = read(state, index);
    let measures = measures(state, index);
    let mut names = names::names(state, &measures, finder, NAMES_IN_A_ROW);
    let since = missions.is_none().then(|| names::missions_since(state, finder, &measures, entry.at));
    let since = since.flatten().map(|all| names::then_or_since(all, names.count));
    let missions = missions.or(since.as_deref());
    names
        .missions
        .retain(|_| missions.is_none_or(|it| it.is_empty() && names::is_only_of_memberships(&measures)));
    // One name is the subject itself, unless the request also named devices that it left as they were.
    if names.count > 1
        || (names.count == 1 && is_count(&entry) && names.first.iter().any(|it| *it != entry.subject))
    {
        entry.subject += &format!(": {names}{}", missions.unwrap_or_default());
    } else if finder.has_hits() {
        let (named, _) = read_subject(state, finder, &entry);
        let devices = state.directory.devices();
        let hits =
            touched(state, index).filter(|it| finder.is_hit(*it) && !named.contains(&devices.holder(*it)));
        let hits: Vec<_> = hits.take(NAMES_IN_A_ROW).map(|device| &*devices[device].name).collect();
        if !hits.is_empty() {
            entry.subject += &format!("; they include {}", hits.join(", "));
        }
    }
    AuditLine { number: state.audit.number(index), entry }
}

fn measures(state: &State, index: u32) -> Vec<pb::Measure> {
    let number =
        state.audit.words(index).revocation.filter(|_| !state.audit.record(index).verb.is_regrouping());
    number.and_then(|it| state.revocations.get(it)).map_or_else(Vec::new, |it| it.measures())
}

fn is_count(entry: &AuditEntry) -> bool {
    entry.subject.starts_with(|first: char| first.is_ascii_digit())
}

/// The devices of an entry that only counts them, such as `40000 devices`.
fn touched(state: &State, index: u32) -> impl Iterator<Item = DeviceIndex> {
    let (entry, record) = (state.audit.words(index), state.audit.record(index));
    let noun = entry.subject.split([' ', ':']).nth(1).unwrap_or_default();
    let issued: &[_] = match (entry.action.split(' ').next(), noun) {
        _ if entry.revocation.is_some() || !is_count(entry) => &[],
        (Some("device"), "id" | "ids") => &[Issued::Ids],
        (Some("device"), "new") => &[Issued::Corrections],
        (Some("device"), "device" | "devices") => &[Issued::Devices, Issued::Corrections],
        (Some("device"), _) => &[Issued::Devices],
        (Some("grant"), _) => &[Issued::Grants],
        _ => &[],
    };
    issued.iter().flat_map(move |it| state.touched.by(&state.operators, record, *it))
}

/// The devices that a subject such as `ana to ben` or `ana joins ridge, ben leaves dam` names, and the texts
/// between them. A name can hold a comma or start with another name, so the longest one counts.
fn read_subject<'a>(
    state: &State,
    finder: &Finder,
    entry: &'a AuditEntry,
) -> (Vec<DeviceIndex>, Vec<&'a str>) {
    let (mut devices, mut texts, mut rest) = (Vec::new(), Vec::new(), &*entry.subject);
    let is_about_others =
        ["relay ", "operator ", "authority ", "mission set"].map(|it| entry.action.starts_with(it));
    if is_about_others.contains(&true) {
        return (devices, vec![rest]);
    }
    if !finder.may_hit_in(rest) {
        return (devices, texts);
    }
    while !rest.is_empty() {
        let start = &rest[..rest.floor_char_boundary(NAME_BYTES_MAX + 1)];
        let ends = [rest.len()].into_iter().filter(|end| *end <= NAME_BYTES_MAX);
        let named = ends.chain(start.rmatch_indices([' ', ',']).map(|(end, _)| end)).find_map(|end| {
            finder.charge(1);
            Some((state.directory.devices().by_name(&rest[..end])?, end))
        });
        if let Some((device, end)) = named {
            devices.push(device);
            rest = &rest[end..];
        }
        let is_before_name =
            |(at, _)| Some((at, BEFORE_NAMES.iter().find(|it| rest[at..].starts_with(**it))?.len()));
        let (end, gap) = rest.char_indices().find_map(is_before_name).unwrap_or((rest.len(), 0));
        texts.push(&rest[..end + gap]);
        rest = &rest[end + gap..];
    }
    (devices, texts)
}

pub(super) fn pass_to_node(call: &mut Call, request: NodeRequest) -> Outcome {
    match &request {
        NodeRequest::List | NodeRequest::Replace { only_checks: true, .. } => {}
        // Ahead of the deed, so that no replacement goes unrecorded.
        NodeRequest::Replace { zone, address, key, .. } => {
            let audit = call.audit(Verb::ReplaceNode, format!("{zone:.128} at {address:.260}, key {key}"));
            return call.log(vec![audit], |call| call.confirm(|_| Ok(Step::ToNode(request))));
        }
        // It changes nothing, and must work while relays are down.
        NodeRequest::Backup => {
            let audit = call.audit(Verb::Backup, String::new());
            call.reign.log.propose(call.turn.now, vec![audit]);
        }
    }
    Ok(Step::ToNode(request))
}
