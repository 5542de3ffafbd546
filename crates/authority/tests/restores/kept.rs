//! A model of one revocation that no leader has served: who keeps it, who hears them, and what the first lease allows.

use std::collections::HashSet;

/// Sets of three nodes, or of three relays, as bits.
type Three = u8;
const MAJORITIES: [Three; 4] = [0b011, 0b101, 0b110, 0b111];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    AskOtherNodes,
    AskRelays,
    HoldBeforeLease,
    RestoreWaits,
    OnlyOlderPhones,
    OnlyHold,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Harm {
    PhoneCollects,
    NextPhoneIsHit,
    CarriedOutUnasked,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: Three,
    relays: Three,
    /// A leader has heard a majority of each kind, and has yet to give a lease.
    is_elected: bool,
    /// The leader has the request.
    knows: bool,
    /// One of the keepers that it could ask has the request.
    must_know: bool,
    is_held: bool,
    was_restored: bool,
    waits_for_operator: bool,
    /// The operator has repeated the request, and has then given the name to a new phone.
    has_next_phone: bool,
    harm: Option<Harm>,
}

fn steps(now: State, without: Option<Safeguard>) -> Vec<State> {
    let has = |safeguard| without != Some(safeguard);
    let between_leaders = State { is_elected: false, knows: false, must_know: false, ..now };
    let mut next = vec![between_leaders];
    next.push(State {
        nodes: 0,
        is_held: false,
        was_restored: true,
        waits_for_operator: has(Safeguard::RestoreWaits),
        ..between_leaders
    });
    if !now.is_elected {
        for (leader, nodes, relays) in elections() {
            let fetched = if has(Safeguard::AskOtherNodes) { nodes } else { leader };
            let knows = now.nodes & fetched != 0 || (has(Safeguard::AskRelays) && now.relays & relays != 0);
            let must_know = now.nodes & nodes != 0 || now.relays & relays != 0;
            next.push(State { is_elected: true, knows, must_know, ..now });
        }
        return next;
    }
    // Also a leader that has a copy from before the repeat, and a log that has lost the request's end.
    if now.knows {
        let hits_next = now.has_next_phone && !has(Safeguard::OnlyOlderPhones);
        let is_unasked = !now.has_next_phone && !has(Safeguard::OnlyHold);
        let harm =
            hits_next.then_some(Harm::NextPhoneIsHit).or(is_unasked.then_some(Harm::CarriedOutUnasked));
        next.push(State { is_held: true, harm, ..now });
    }
    // Nobody resumes deliveries before repeating what is not listed as held up.
    next.push(State { has_next_phone: true, ..now });
    if now.has_next_phone || now.is_held {
        next.push(State { waits_for_operator: false, ..now });
    }
    let may_lease =
        !now.waits_for_operator && (now.is_held || !now.knows || !has(Safeguard::HoldBeforeLease));
    if may_lease && (now.must_know || now.was_restored) && !now.is_held && !now.has_next_phone {
        next.push(State { harm: Some(Harm::PhoneCollects), ..now });
    }
    next
}

/// The leader, the nodes that it reaches, and the relays that it hears.
fn elections() -> impl Iterator<Item = (Three, Three, Three)> {
    let quorums = MAJORITIES.into_iter().flat_map(|nodes| MAJORITIES.map(|relays| (nodes, relays)));
    quorums
        .flat_map(|(nodes, relays)| [1, 2, 4].map(|leader| (leader, nodes, relays)))
        .filter(|(leader, nodes, _)| leader & nodes != 0)
}

/// The request starts out with any set of keepers, which may be empty.
fn harms(without: Option<Safeguard>) -> HashSet<Harm> {
    let mut open =
        Vec::from_iter((0..64).map(|it| State { nodes: it & 7, relays: it >> 3, ..State::default() }));
    let mut seen: HashSet<_> = open.iter().copied().collect();
    while let Some(state) = open.pop() {
        open.extend(steps(state, without).into_iter().filter(|it| seen.insert(*it) && it.harm.is_none()));
    }
    seen.into_iter().filter_map(|it| it.harm).collect()
}

#[test]
fn a_request_that_is_kept_lets_no_phone_collect_and_hits_no_other() {
    assert_eq!(harms(None), HashSet::new());
}

#[test]
fn harm_is_done_without_any_one_safeguard_of_kept_requests() {
    for (safeguard, harm) in [
        (Safeguard::AskOtherNodes, Harm::PhoneCollects),
        (Safeguard::AskRelays, Harm::PhoneCollects),
        (Safeguard::HoldBeforeLease, Harm::PhoneCollects),
        (Safeguard::RestoreWaits, Harm::PhoneCollects),
        (Safeguard::OnlyOlderPhones, Harm::NextPhoneIsHit),
        (Safeguard::OnlyHold, Harm::CarriedOutUnasked),
    ] {
        assert_eq!(harms(Some(safeguard)), HashSet::from([harm]), "{safeguard:?}");
    }
}
