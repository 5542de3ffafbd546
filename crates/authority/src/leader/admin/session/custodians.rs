//! Asks custodians what waits on edges.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_admin::Waiting;
use postern_wire::{BootTime, GrantId, IdMap, Partition, RelayId, pb};

use super::call::{Call, Outcome, Step, repeat};
use crate::state::{GrantIndex, State, relay_id};

/// A round trip to the farthest region, and some more.
const ANSWER_WAIT: Duration = Duration::from_millis(250);
const ANSWER_WAIT_AN_EDGE: Duration = Duration::from_micros(10);

/// Only the relays that answered.
pub(crate) type Answers = BTreeMap<RelayId, Vec<pb::EdgeReport>>;

pub(crate) fn partition_of(state: &State, grant: GrantIndex) -> Partition {
    state.directory.devices()[state.directory.grants()[grant].recipient].partition
}

pub(crate) fn ask_custodians(
    call: &mut Call,
    grants: &[GrantIndex],
    then: impl FnOnce(&mut Call, &Answers) -> Outcome + Send + 'static,
) -> Outcome {
    await_answers(Question::put(call, grants, false), then)
}

pub(crate) fn await_answers(
    mut question: Question,
    then: impl FnOnce(&mut Call, &Answers) -> Outcome + Send + 'static,
) -> Outcome {
    let mut then = Some(then);
    repeat(move |call| {
        then.take_if(|_| question.is_settled(call))
            .map_or(Ok(Step::Wait), |then| then(call, &question.answers))
    })
}

pub(crate) struct Question {
    open: Vec<(RelayId, u64)>,
    deadline: BootTime,
    pub answers: Answers,
    /// Only if it is about a device.
    pub sightings: BTreeMap<RelayId, pb::Sighting>,
}

impl Question {
    pub(crate) fn put(call: &mut Call, grants: &[GrantIndex], counts_untagged: bool) -> Self {
        Self::put_for(call, grants, &pb::Inspect { counts_untagged, ..Default::default() })
    }

    /// Asks for the `counts` that take a look at each bundle.
    pub(crate) fn put_for(call: &mut Call, grants: &[GrantIndex], counts: &pb::Inspect) -> Self {
        let (state, mut questions) = (call.state(), BTreeMap::<_, Vec<_>>::new());
        let mut shelves = vec![Vec::new(); state.directory.partitions() as usize];
        for &grant in grants {
            shelves[partition_of(state, grant) as usize].push(state.directory.grants()[grant].id);
        }
        for (partition, ids) in (0..).zip(&shelves).filter(|(_, ids)| !ids.is_empty()) {
            for relay in state.roster.custodians(partition) {
                questions.entry(relay_id(relay)).or_default().extend_from_slice(ids);
            }
        }
        // A relay that no longer keeps the device's mailbox may be the last to have heard it.
        for relay in state.roster.relays.keys().filter(|_| !counts.device.is_empty()) {
            questions.entry(*relay).or_default();
        }
        let asked = questions
            .iter()
            .filter_map(|(relay, ids)| Some((*relay, call.reign.inspect(call.turn, *relay, ids, counts)?)));
        let open = asked.collect();
        let deadline = call.turn.now + ANSWER_WAIT + ANSWER_WAIT_AN_EDGE * grants.len() as u32;
        Self { open, deadline, answers: Answers::new(), sightings: BTreeMap::new() }
    }

    /// Whether all have answered, or have had their time.
    pub(crate) fn is_settled(&mut self, call: &mut Call) -> bool {
        self.open.retain(|(relay, request)| {
            let Some(answer) = call.reign.take_inspection(*request) else { return true };
            self.answers.insert(*relay, answer.edges);
            self.sightings.extend(answer.sighting.map(|it| (*relay, it)));
            false
        });
        self.open.is_empty() || call.has_reached(self.deadline)
    }
}

/// The mail on one edge, or on several. `None` is a number that the custodians' answers do not tell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Mail {
    pub bundles: Option<u64>,
    pub files: Option<u64>,
}

impl Mail {
    pub(crate) const NOTHING: Self = Self { bundles: Some(0), files: Some(0) };

    pub(crate) fn is_known_to_wait(self) -> bool {
        self.bundles.max(self.files) > Some(0)
    }
}

impl std::iter::Sum for Mail {
    fn sum<I: Iterator<Item = Self>>(edges: I) -> Self {
        let add = |one: Option<u64>, other: Option<u64>| Some(one?.saturating_add(other?));
        edges.fold(Self::NOTHING, |sum, edge| Self {
            bundles: add(sum.bundles, edge.bundles),
            files: add(sum.files, edge.files),
        })
    }
}

/// For each grant: what waits at the custodian that has most.
pub(crate) fn waiting_on(state: &State, grants: &[GrantIndex], answers: &Answers) -> Vec<Mail> {
    mail_on(state, grants, answers, |edge| edge.bundles, |edge| edge.files)
}

/// The same, of what is from before the question's time.
pub(crate) fn earlier_on(state: &State, grants: &[GrantIndex], answers: &Answers) -> Vec<Mail> {
    mail_on(state, grants, answers, |edge| edge.earlier.unwrap_or(edge.bundles), |edge| edge.earlier_files)
}

fn mail_on(
    state: &State,
    grants: &[GrantIndex],
    answers: &Answers,
    bundles: fn(&pb::EdgeReport) -> u64,
    files: fn(&pb::EdgeReport) -> u64,
) -> Vec<Mail> {
    let [bundles, files, untold] = [bundles, files, |edge| u64::from(!edge.counts_files)]
        .map(|count| most_on(state, grants, answers, count));
    let files =
        files.into_iter().zip(untold).map(|(files, untold)| files.filter(|it| *it > 0 || untold == Some(0)));
    bundles.into_iter().zip(files).map(|(bundles, files)| Mail { bundles, files }).collect()
}

pub(crate) fn most_on(
    state: &State,
    grants: &[GrantIndex],
    answers: &Answers,
    bundles: impl Fn(&pb::EdgeReport) -> u64,
) -> Vec<Option<u64>> {
    let mut most = IdMap::<_, u64>::default();
    for edge in answers.values().flatten().filter(|edge| bundles(edge) > 0) {
        let Ok(grant) = GrantId::parse(&edge.grant) else { continue };
        most.entry(grant).and_modify(|most| *most = bundles(edge).max(*most)).or_insert(bundles(edge));
    }
    // An accepted bundle is in two zones, so one custodian alone cannot say that there is none.
    let has_two_answers = |partition| {
        state.roster.custodians(partition).filter(|relay| answers.contains_key(&relay_id(relay))).count() > 1
    };
    let answered: Vec<_> = (0..state.directory.partitions()).map(has_two_answers).collect();
    let count = |&index| {
        let none = answered[partition_of(state, index) as usize].then_some(0);
        most.get(&state.directory.grants()[index].id).copied().or(none)
    };
    grants.iter().map(count).collect()
}

pub(crate) fn count_waiting(
    call: &mut Call,
    grants: Vec<GrantIndex>,
    then: impl FnOnce(&mut Call, Waiting) -> Outcome + Send + 'static,
) -> Outcome {
    ask_custodians(call, &grants.clone(), move |call, answers| {
        then(call, total(&waiting_on(call.state(), &grants, answers)))
    })
}

pub(crate) fn total(edges: &[Mail]) -> Waiting {
    let sum = |count: fn(&Mail) -> Option<u64>| edges.iter().filter_map(count).fold(0, u64::saturating_add);
    Waiting {
        bundles: sum(|edge| edge.bundles),
        files: sum(|edge| edge.files),
        uncounted_edges: edges.iter().filter(|edge| edge.bundles.and(edge.files).is_none()).count(),
    }
}
