//! Asks a relay's real gate who can write to whom by name.

use std::collections::BTreeSet;

use postern_wire::pb;

use super::Network;
use super::command::{GRANTED, NAMES};
use super::members::Members;
use crate::model::{Agreement, agree, terms};

/// An edge that a rule permits is open, unless `--issued-by` has suspended it. Any other needs an explicit grant.
pub(super) fn judge(network: &Network, members: &Members) -> Agreement {
    let (relay, mut open, mut suspended) = (&network.rig.relays[0], BTreeSet::new(), BTreeSet::new());
    let gate = relay.gate();
    for (&id, (_, edition)) in &relay.grants {
        let terms = terms(id, edition);
        let ends = (network.names[&terms.sender], network.names[&terms.recipient]);
        match gate.admit(&terms) {
            _ if edition.dormant_until.is_some() => suspended.insert(ends),
            Ok(()) => open.insert(ends),
            Err(pb::Reason::Suspended) if !gate.revocations.is_grant_held(id) => suspended.insert(ends),
            Err(_) => false,
        };
    }
    let pairs = NAMES.into_iter().flat_map(|from| NAMES.map(|to| (from, to)));
    pairs.filter(|it| it.0 != it.1 && !suspended.contains(it)).try_for_each(|ends @ (from, to)| {
        let is_due = members.may_write(from, to) || (GRANTED.contains(&from) && open.contains(&ends));
        agree(open.contains(&ends), is_due, || format!("whether {from} can write to {to}"))
    })
}
