//! What waits for one device and why, and when it was last seen. Relays are asked each time, so none of it is logged.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{LastContact, Mailbox, Response, Waiting, WaitingEdge};
use postern_wire::{RelayId, Time, pb};

use super::inspect::{inquire, is_delayed};
use super::session::call::{Call, Outcome, Step, done, repeat};
use super::session::check;
use super::session::custodians::{Answers, Mail, Question, total, waiting_on};
use crate::state::{DeviceIndex, GrantIndex, relay_id};

/// A server may have an edge from every phone, and its page asks again and again.
const COUNTED_EDGES_MAX: usize = 20_000;
const SENDERS_MAX: usize = 20;

pub(super) fn show(call: &mut Call, name: &str) -> Outcome {
    let (directory, device) = (&call.state().directory, check::device(call.state(), name)?);
    let may_hold_mail = |it: &GrantIndex| {
        let grant = &directory.grants()[*it];
        !grant.is_dormant() && !directory.edges().is_closed(grant)
    };
    let mut all = directory.grants().to(device).filter(may_hold_mail);
    let (grants, unasked) = (Vec::from_iter(all.by_ref().take(COUNTED_EDGES_MAX)), all.count());
    let id = directory.devices()[device].id.to_bytes();
    let mut question = Question::put_for(
        call,
        &grants,
        &pb::Inspect { device: id, counts_untagged: true, ..Default::default() },
    );
    // A time that is counted back from here can be early, and never late.
    let asked_at = call.time().early;
    repeat(move |call| {
        if !question.is_settled(call) {
            return Ok(Step::Wait);
        }
        let mail = waiting_on(call.state(), &grants, &question.answers);
        let counted = total(&mail);
        let (senders, sender_count) =
            senders(call, device, grants.iter().copied().zip(mail), &question.answers);
        done(Response::Mailbox(Mailbox {
            contact: contact(call, device, &question.sightings, asked_at),
            waiting: Waiting { uncounted_edges: counted.uncounted_edges + unasked, ..counted },
            senders,
            sender_count,
        }))
    })
}

/// Those of whom most waits, and how many there are in all.
fn senders(
    call: &Call,
    recipient: DeviceIndex,
    mail: impl Iterator<Item = (GrantIndex, Mail)>,
    answers: &Answers,
) -> (Vec<WaitingEdge>, usize) {
    let (state, directory, mut by_sender) =
        (call.state(), &call.state().directory, BTreeMap::<_, Vec<_>>::new());
    for (grant, mail) in mail.filter(|it| it.1.is_known_to_wait()) {
        by_sender.entry(directory.devices().holder(directory.grants()[grant].sender)).or_default().push(mail);
    }
    let mut all = Vec::from_iter(by_sender.into_iter().map(|(sender, mail)| (sender, total(&mail))));
    all.sort_by_key(|(_, it)| Reverse(it.bundles.saturating_add(it.files)));
    let (count, is_delayed) = (all.len(), !all.is_empty() && is_delayed(call, recipient));
    all.truncate(SENDERS_MAX);
    // Each explanation goes through all the answers that it is given.
    let shown = all.iter().flat_map(|(sender, _)| directory.edges().grants_between(*sender, recipient));
    let ids = BTreeSet::from_iter(shown.map(|it| &directory.grants()[it].id.0[..]));
    let own = |edges: &Vec<pb::EdgeReport>| {
        edges.iter().filter(|it| ids.contains(&it.grant[..])).cloned().collect()
    };
    let answers: Answers = answers.iter().map(|(relay, edges)| (*relay, own(edges))).collect();
    let describe = |(sender, Waiting { bundles, files, .. })| {
        let [from, to] = [sender, recipient].map(|it| &*directory.devices()[it].name);
        let explanation = inquire(call, (sender, recipient), (from, to), is_delayed).explain(state, &answers);
        WaitingEdge { from: from.to_owned(), bundles, files, obstacles: explanation.obstacles }
    };
    (all.into_iter().map(describe).collect(), count)
}

fn contact(
    call: &Call,
    device: DeviceIndex,
    sightings: &BTreeMap<RelayId, pb::Sighting>,
    now: Time,
) -> LastContact {
    let (state, ago) = (call.state(), |millis: u64| Time(now.0.saturating_sub(millis)));
    let phone = &state.directory.devices()[device];
    let custodians = state.roster.custodians(phone.partition).map(|it| sightings.get(&relay_id(it)));
    let uptimes: Option<Vec<_>> = custodians.map(|it| Some(it?.started_ago_ms)).collect();
    LastContact {
        is_connected: sightings.values().any(|it| it.is_connected),
        last_seen_at: sightings.values().filter_map(|it| it.heard_ago_ms).min().map(ago).max(phone.joined_at),
        known_since: uptimes.and_then(|all| all.into_iter().min()).map(ago),
    }
}
