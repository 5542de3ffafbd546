//! Whom a revocation is about. It holds only ids, so the names are looked up when it is shown or searched.

use std::collections::BTreeSet;

use postern_admin::Names;
use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, GrantId, IdSet, MissionTag, RelayId, Time, pb};

use crate::leader::admin::audit::finder::Finder;
use crate::state::{Change, DeviceIndex, Line, NewDevice, State, subjects};

/// Parts a logged subject from its devices' missions. No name has one.
pub(crate) const BEFORE_MISSIONS: char = '\t';
pub(crate) const NAMES_IN_A_ROW: usize = 8;
const MISSIONS_MAX: usize = 8;
/// The missions of a larger revocation are taken from this many of its subjects.
const LOOKED_AT_MAX: usize = 10_000;
/// Passing over an id is that much quicker than looking it up.
const IDS_A_COST: usize = 20;

enum Subject<'a> {
    Device(DeviceIndex),
    Edge(DeviceIndex, DeviceIndex),
    Staff(&'a str),
}

impl<'a> Subject<'a> {
    fn devices(&self) -> impl Iterator<Item = DeviceIndex> + use<'a> {
        let ends = match *self {
            Self::Device(device) => [Some(device), None],
            Self::Edge(from, to) => [Some(from), Some(to)],
            Self::Staff(_) => [None, None],
        };
        ends.into_iter().flatten()
    }

    fn name(&self, state: &State) -> String {
        let name = |device: &DeviceIndex| &state.directory.devices()[*device].name;
        match self {
            Self::Device(device) => name(device).to_string(),
            Self::Edge(from, to) => format!("{}:{}", name(from), name(to)),
            Self::Staff(name) => (*name).to_owned(),
        }
    }
}

/// A change of members, or of a broken phone, is about those devices, and not about everyone at the far ends of their edges.
fn telling(measures: &[pb::Measure]) -> impl Iterator<Item = &pb::Measure> {
    let is_regrouping = measures.iter().any(is_membership);
    let is_revoking = measures.iter().any(|it| it.kind() == MeasureKind::RevokeDevice);
    measures.iter().filter(move |it| match it.kind() {
        MeasureKind::HoldGrant | MeasureKind::ReopenGrant | MeasureKind::LimitGrant => !is_regrouping,
        MeasureKind::ReleaseQuarantine | MeasureKind::WithdrawQuarantineRelease => !is_revoking,
        _ => it.leaving() != pb::LeavingKind::OfActs,
    })
}

fn is_membership(measure: &pb::Measure) -> bool {
    matches!(measure.kind(), MeasureKind::LeaveMission | MeasureKind::ReturnToMission)
}

/// Each once, though a device that leaves two missions is in two measures.
fn ids(measures: &[pb::Measure]) -> impl Iterator<Item = (MeasureKind, [u8; 16])> {
    let may_overlap =
        |it: &pb::Measure| is_membership(it) || it.kind() == MeasureKind::LimitGrant || !it.cause.is_empty();
    let (may_repeat, mut seen) = (measures.len() > 1 && measures.iter().any(may_overlap), IdSet::default());
    let all = telling(measures).flat_map(|measure| subjects(measure).map(|id| (measure.kind(), id)));
    all.filter(move |(_, id)| !may_repeat || seen.insert(*id))
}

/// Those that are left, or returned to.
fn changed_missions<'a>(state: &'a State, measures: &[pb::Measure]) -> impl Iterator<Item = &'a str> {
    let (missions, tags) =
        (state.directory.missions(), measures.iter().filter_map(|it| MissionTag::parse(&it.mission).ok()));
    tags.filter_map(move |tag| Some(&*missions[missions.by_tag(tag)?].name))
}

fn look_up<'a>(
    state: &'a State,
    ids: impl Iterator<Item = (MeasureKind, [u8; 16])>,
) -> impl Iterator<Item = Subject<'a>> {
    let directory = &state.directory;
    ids.filter_map(move |(kind, id)| match kind {
        MeasureKind::RevokeDevice
        | MeasureKind::SuspendDevice
        | MeasureKind::ResumeDevice
        | MeasureKind::LeaveMission
        | MeasureKind::ReturnToMission => Some(Subject::Device(directory.devices().by_id(DeviceId(id))?)),
        MeasureKind::RevokeRelay => Some(Subject::Staff(&state.roster.relays.get(&RelayId(id))?.name)),
        MeasureKind::RevokeOperator => {
            let mut all = state.operators.all.indexed();
            all.find(|(index, _)| state.operators.id(*index).0 == id).map(|(_, it)| Subject::Staff(&it.name))
        }
        _ => {
            let grant = &directory.grants()[directory.grants().by_id(GrantId(id))?];
            Some(Subject::Edge(grant.sender, grant.recipient))
        }
    })
}

fn possible_hits<'a>(
    state: &'a State,
    measures: &[pb::Measure],
    finder: &Finder,
) -> impl Iterator<Item = Subject<'a>> {
    finder.charge(measures.iter().map(|measure| subjects(measure).len()).sum::<usize>() / IDS_A_COST);
    look_up(state, ids(measures).filter(move |(_, id)| finder.may_hit(id)))
}

/// Searches these texts and devices together with the measures' subjects.
pub(crate) fn is_found<'a>(
    state: &'a State,
    finder: &Finder,
    measures: &[pb::Measure],
    texts: impl IntoIterator<Item = &'a str>,
    devices: impl Iterator<Item = DeviceIndex>,
) -> bool {
    // A relay or an operator is revoked alone.
    let staff = look_up(state, ids(measures).take(1))
        .filter_map(|subject| if let Subject::Staff(name) = subject { Some(name) } else { None });
    let subjects = possible_hits(state, measures, finder).flat_map(|subject| subject.devices());
    finder.finds(
        texts.into_iter().chain(staff).chain(changed_missions(state, measures)),
        devices.chain(subjects),
    )
}

/// Those that the search has hit come first, so that a row shows why it was found.
pub(crate) fn names(state: &State, measures: &[pb::Measure], finder: &Finder, limit: usize) -> Names {
    let is_hit = |subject: &Subject| subject.devices().any(|device| finder.is_hit(device));
    let hits = finder
        .has_hits()
        .then(|| possible_hits(state, measures, finder))
        .into_iter()
        .flatten()
        .filter(is_hit);
    let others = look_up(state, ids(measures)).filter(|subject| !is_hit(subject));
    let mut missions = Vec::from_iter(present_missions(state, measures));
    missions.sort_by_cached_key(|mission| finder.words_in(mission) == 0);
    let count = ids(measures).count();
    let first = hits.chain(others).take(limit).map(|subject| subject.name(state)).collect();
    Names { first, count, ..only_missions(missions, count) }
}

/// Its missions are then those that it names, and else those that its devices are in now.
pub(crate) fn is_only_of_memberships(measures: &[pb::Measure]) -> bool {
    telling(measures).all(is_membership)
}

fn present_missions<'a>(state: &'a State, measures: &[pb::Measure]) -> BTreeSet<&'a str> {
    if is_only_of_memberships(measures) {
        return changed_missions(state, measures).collect();
    }
    let devices = look_up(state, ids(measures)).take(LOOKED_AT_MAX).flat_map(|subject| subject.devices());
    devices.flat_map(|device| state.directory.missions().names_of(device)).collect()
}

/// For an entry that has not kept its missions: all that its devices have been in from then on, if any has moved since.
pub(crate) fn missions_since<'a>(
    state: &'a State,
    finder: &Finder,
    measures: &[pb::Measure],
    at: Time,
) -> Option<BTreeSet<&'a str>> {
    if is_only_of_memberships(measures) {
        return None;
    }
    let (leavings, missions) = (state.directory.leavings(), state.directory.missions());
    let devices = look_up(state, ids(measures)).take(LOOKED_AT_MAX).flat_map(|subject| subject.devices());
    let movers =
        Vec::from_iter(devices.inspect(|_| finder.charge(1)).filter(|it| leavings.has_moved_after(*it, at)));
    let left = movers.iter().flat_map(|it| leavings.left_after(*it, at));
    let left = left.filter_map(|tag| Some(&*missions[missions.by_tag(tag)?].name));
    (!movers.is_empty()).then(|| left.chain(present_missions(state, measures)).collect())
}

pub(crate) fn then_or_since(missions: BTreeSet<&str>, subjects: usize) -> String {
    only_missions(Vec::from_iter(missions), subjects).to_string().replacen("(in ", "(then or since in ", 1)
}

fn only_missions(missions: Vec<&str>, subjects: usize) -> Names {
    Names {
        first: Vec::new(),
        count: 0,
        more_missions: missions.len() > MISSIONS_MAX || subjects > LOOKED_AT_MAX,
        missions: missions.into_iter().take(MISSIONS_MAX).map(String::from).collect(),
    }
}

/// As [`names`], without the subjects.
pub(crate) fn missions(state: &State, measures: &[pb::Measure]) -> Names {
    only_missions(
        Vec::from_iter(present_missions(state, measures)),
        ids(measures).take(LOOKED_AT_MAX + 1).count(),
    )
}

pub(crate) fn of_import(devices: &[NewDevice]) -> Names {
    let missions: BTreeSet<_> = devices.iter().take(LOOKED_AT_MAX).map(|device| &*device.mission).collect();
    Names {
        first: devices.iter().take(NAMES_IN_A_ROW).map(|device| device.name.to_string()).collect(),
        count: devices.len(),
        more_missions: missions.len() > MISSIONS_MAX || devices.len() > LOOKED_AT_MAX,
        missions: missions.into_iter().take(MISSIONS_MAX).map(String::from).collect(),
    }
}

/// Gives each revocation's entry the missions that its devices are in now, since they may move on.
pub(crate) fn note_missions(state: &State, changes: &mut [Change]) {
    let mut noted = None;
    for change in changes {
        match change {
            Change::Restrict(order)
            | Change::Release(order)
            | Change::SyncGrants { order, .. }
            | Change::RearrangeAndFill { order, .. }
                if !order.measures.is_empty() =>
            {
                let measures = Vec::from_iter(order.measures.iter().map(|it| it.0.clone()));
                noted = Some((order.request, missions(state, &measures)));
            }
            Change::Record(Line { record, words, request: Some(request) })
                if !record.verb.is_regrouping() =>
            {
                let names = noted.as_ref().filter(|it| it.0 == *request).map(|it| it.1.to_string());
                words.subject += &format!("{BEFORE_MISSIONS}{}", names.unwrap_or_default());
            }
            _ => {}
        }
    }
}
