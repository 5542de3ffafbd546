//! Sends orders on every edge, and asks a relay's real gate what becomes of them.

use std::collections::{BTreeMap, BTreeSet};

use postern_gate::{Gate, Missions, Stamp, Verdict};
use postern_wire::{DeviceId, GrantId, Time, pb};

use super::Network;
use super::command::{FILLABLE, NAMES};
use super::members::Members;
use crate::model::command::{Ends, Name};
use crate::model::{Agreement, agree, terms};

#[derive(Default)]
pub(super) struct Orders {
    /// The first that each grant has admitted for each mission, with that edition. A relay's feed may lag without limit.
    first: BTreeMap<(GrantId, Name), Order>,
}

struct Order {
    ends: Ends,
    edition: pb::Grant,
    stamp: Stamp,
    ground: pb::Ground,
}

impl Order {
    fn verdict<'a>(
        &self,
        network: &Network,
        gate: &'a Gate,
        id: GrantId,
        edition: &pb::Grant,
    ) -> Verdict<'a> {
        let order = (self.stamp, self.ground);
        gate.check_order(network.rig.now, &terms(id, edition), order, &Missions::of(edition), true)
    }
}

impl Orders {
    pub(super) fn judge(&mut self, network: &Network, members: &Members) -> Agreement {
        let relay = &network.rig.relays[0];
        let (gate, is_active) = (relay.gate(), |seat| members.is_in(seat) && !members.is_suspended(seat));
        let flowing = self.send(network, &gate, members)?;
        for (from, to) in NAMES.into_iter().flat_map(|from| NAMES.map(|to| (from, to))) {
            for mission in FILLABLE.into_iter().filter(|it| from != to && members.announces(it)) {
                let is_due =
                    members.leads((from, mission)) && [from, to].iter().all(|it| is_active((*it, mission)));
                agree(is_due && !flowing.contains(&(from, to, mission)), false, || {
                    format!("{from}'s new order for {mission} does not reach {to}")
                })?;
            }
        }
        for (&(id, mission), order @ Order { ends: (from, to), .. }) in &self.first {
            for edition in [&order.edition, &relay.grants[&id].1] {
                let is_released = matches!(order.verdict(network, &gate, id, edition), Verdict::Release(_));
                let is_barred = !is_active((*to, mission))
                    || (order.ground == pb::Ground::Member && !is_active((*from, mission)));
                agree(is_released && is_barred, false, || {
                    format!("edition {} lets {to} collect {from}'s order for {mission}", edition.number)
                })?;
            }
        }
        let is_between_members = |((_, mission), order): &(&(GrantId, Name), &Order)| {
            let (from, to) = order.ends;
            let has_left = |end| gate.revocations.has_left(end, network.tags[mission]);
            let is_outsider = order.ground == pb::Ground::Outsider
                && !has_left(DeviceId::parse(&order.edition.sender).unwrap());
            members.is_in((to, mission)) && (is_outsider || members.is_in((from, mission)))
        };
        for (&(id, mission), order) in self.first.iter().filter(is_between_members) {
            let verdict = order.verdict(network, &gate, id, &relay.grants[&id].1);
            agree(matches!(verdict, Verdict::Notice(_)), false, || {
                format!("the order for {mission} on {:?} is destroyed, though nobody is out", order.ends)
            })?;
        }
        Ok(())
    }

    /// Returns the senders, recipients and missions of those that are released at once, or whose explicit grant
    /// `--issued-by` has suspended. The model's other part checks when it should.
    fn send(
        &mut self,
        network: &Network,
        gate: &Gate,
        members: &Members,
    ) -> Result<BTreeSet<(Name, Name, Name)>, String> {
        let mut flowing = BTreeSet::new();
        for (&id, (_, edition)) in &network.rig.relays[0].grants {
            let (terms, listed) = (terms(id, edition), Missions::of(edition));
            let ends @ (from, to) = (network.names[&terms.sender], network.names[&terms.recipient]);
            for (mission, tag) in FILLABLE.map(|it| (it, network.tags[it])) {
                if gate.admit(&terms) == Err(pb::Reason::Suspended) && !gate.revocations.is_grant_held(id)
                    || edition.dormant_until.is_some()
                {
                    flowing.insert((from, to, mission));
                    continue;
                } else if gate.admit(&terms).and(gate.admit_order(&terms, tag, listed.listed())).is_err() {
                    continue;
                }
                agree(members.is_filled(mission) && !members.leads((from, mission)), false, || {
                    format!("{from} is no lead of {mission}, and gives {to} its orders")
                })?;
                let (received_at, expires_at) = (network.rig.true_time(), Time(u64::MAX));
                let stamp = Stamp { received_at, expires_at, mission: Some(tag), untagged_at: None };
                let order = Order { ends, edition: edition.clone(), stamp, ground: listed.ground(tag) };
                if let Verdict::Release(_) = order.verdict(network, gate, id, edition) {
                    flowing.insert((from, to, mission));
                }
                self.first.entry((id, mission)).or_insert(order);
            }
        }
        Ok(flowing)
    }
}
