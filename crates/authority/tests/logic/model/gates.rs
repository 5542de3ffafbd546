//! Asks the real gate, as each custodian would, with only what the authority has fed to that custodian.

use std::collections::{BTreeMap, BTreeSet};

use postern_gate::{Acquaintance, Gate, Stamp, Terms, Verdict};
use postern_wire::{DeviceId, GrantId, MissionTag, Time, pb};

use super::command::{MISSIONS, Step};
use super::interruptions::Glimpse;
use super::network::Network;
use super::rules::{Fate, Model, PhoneId};
use super::{Agreement, agree};
use crate::relay::Relay;

#[derive(Clone)]
struct Bundle {
    number: usize,
    grant: GrantId,
    from: PhoneId,
    to: PhoneId,
    sent: Step,
    day: u64,
    stamp: Stamp,
}

/// Of a bundle.
const VALIDITY_DAYS: u64 = 30;

struct Custodian {
    gate: Gate,
    /// The grants into its mailboxes, as the gate takes them and as they are signed.
    terms: BTreeMap<GrantId, (Terms, pb::Grant)>,
}

impl Custodian {
    fn of(relay: &Relay) -> Self {
        let partitions = relay.partitions();
        let kept =
            relay.grants.iter().filter(|(_, (_, grant))| partitions.contains(&grant.recipient_partition));
        Self {
            gate: relay.gate(),
            terms: kept.map(|(id, (_, grant))| (*id, (terms(*id, grant), grant.clone()))).collect(),
        }
    }
}

fn fate_of(verdict: &Verdict) -> Fate {
    match verdict {
        Verdict::Release(_) => Fate::Collected,
        Verdict::Notice(_) => Fate::Notice,
        Verdict::Wait(_) => Fate::Kept,
        Verdict::Refuse(_) => Fate::Destroyed,
    }
}

#[derive(Clone, Default)]
pub(super) struct Mailboxes {
    /// Every bundle that has been accepted. None is ever collected, so each is judged after every command until it expires.
    bundles: Vec<Bundle>,
    /// The grants' editions before the last command, as a relay with a slow feed still has them.
    earlier: BTreeMap<GrantId, Terms>,
}

impl Mailboxes {
    /// Sends on every edge that a gate admits, and compares every verdict with the model's.
    pub(super) fn judge(&mut self, network: &Network, model: &mut Model, step: Step) -> Agreement {
        let custodians = Vec::from_iter(network.rig().relays.iter().map(Custodian::of));
        self.check_earlier_editions(&custodians)?;
        self.bundles.retain(|bundle| model.today < bundle.day + VALIDITY_DAYS);
        self.send(&custodians, network, model, step)?;
        let mut open = BTreeSet::new();
        for Bundle { number, grant, from, to, sent, stamp, .. } in &self.bundles {
            let (mut asked, due) = (0, model.fate(*number));
            for Custodian { gate, terms } in &custodians {
                let Some((terms, _)) = terms.get(grant) else { continue };
                let verdict = gate.check(network.rig().now, terms, *stamp);
                agree(fate_of(&verdict), due, || {
                    format!("what {from:?} sent to {to:?} after step {sent} gets {verdict:?}")
                })?;
                asked += 1;
                open.extend(
                    (due == Fate::Collected && *sent == step).then_some(((from.0, to.0), gate.end(terms))),
                );
            }
            let is_kept = asked >= 3 || due == Fate::Destroyed;
            agree(is_kept, true, || {
                format!("only {asked} custodians have the grant from {from:?} to {to:?}")
            })?;
        }
        let expected = model.open_edges().map(|(ends, day)| (ends, network.day(day))).collect();
        agree(open, expected, || "other edges are open than should be, or for longer or shorter".into())
    }

    /// Half of a command may keep any bundle waiting. It does nothing else that neither the state before it nor the one
    /// after it does, and once it has promised anything, it hands over only what the latter does.
    pub(super) fn judge_half_done(&self, glimpses: &[Glimpse], [before, after]: [&Model; 2]) -> Agreement {
        for Glimpse { at, relay, is_promised } in glimpses {
            let Custodian { gate, terms } = Custodian::of(relay);
            for Bundle { number, grant, from, to, sent, stamp, .. } in &self.bundles {
                let Some((terms, _)) = terms.get(grant) else { continue };
                let (verdict, due) =
                    (gate.check(*at, terms, *stamp), [before, after].map(|it| it.fate(*number)));
                let is_one_end_out = [before, after].iter().any(|it| it.is_order_of_one_who_is_out(*number));
                let is_sound = match fate_of(&verdict) {
                    Fate::Kept => true,
                    Fate::Collected if *is_promised => due[1] == Fate::Collected,
                    Fate::Notice if due[1] == Fate::Destroyed => true,
                    // An edge that is open while one end is out of the mission skips its orders.
                    Fate::Notice if is_one_end_out && due.contains(&Fate::Kept) => true,
                    fate => due.contains(&fate),
                };
                agree(is_sound, true, || {
                    format!(
                        "half way from {due:?}, with promise {is_promised}, what {from:?} sent to {to:?} after step {sent} gets {verdict:?}"
                    )
                })?;
            }
        }
        Ok(())
    }

    fn check_earlier_editions(&mut self, custodians: &[Custodian]) -> Agreement {
        let earlier = std::mem::take(&mut self.earlier);
        for Custodian { gate, terms } in custodians {
            for (id, (present, _)) in terms {
                let end = earlier.get(id).map(|it| gate.end(it));
                agree(end <= Some(gate.end(present)), true, || {
                    "only a new edition tells of an earlier end".into()
                })?;
                self.earlier.insert(*id, *present);
            }
        }
        Ok(())
    }

    /// One plain bundle on each edge, and an order for one of the missions in turn.
    fn send(
        &mut self,
        custodians: &[Custodian],
        network: &Network,
        model: &mut Model,
        sent: Step,
    ) -> Agreement {
        let mut admitted = BTreeMap::new();
        for Custodian { gate, terms } in custodians {
            for (terms, signed) in terms.values() {
                let (from, to) = (network.phone(terms.sender), network.phone(terms.recipient));
                if gate.ended(terms).is_none() {
                    let is_held = gate.revocations.is_grant_held(terms.grant);
                    agree(signed.is_held, is_held, || {
                        format!("{from:?} is misinformed about its edge to {to:?}")
                    })?;
                }
                if gate.admit(terms).is_err() || gate.is_over(gate.end(terms), network.rig().now) {
                    continue;
                }
                admitted.insert(terms.grant, (from, to));
                for mission in MISSIONS {
                    let (tag, tags) = (network.tag(mission), || MissionTag::list(signed.missions()));
                    let answers = [gate.admit_order(terms, tag, tags()).is_ok(), tags().any(|it| it == tag)];
                    let due = model.takes_order((from.0, to.0), mission);
                    agree(answers, [due; 2], || {
                        format!("the gate and the grant, on {mission} from {from:?} to {to:?}")
                    })?;
                }
            }
        }
        for (grant, (from, to)) in admitted {
            let order = Some(MISSIONS[sent % 2]).filter(|mission| model.takes_order((from.0, to.0), mission));
            for mission in [None].into_iter().chain(order.map(Some)) {
                let tag = mission.map(|mission| network.tag(mission));
                let stamp = Stamp {
                    received_at: network.now(),
                    expires_at: network.day(3_650),
                    mission: tag,
                    untagged_at: None,
                };
                self.bundles.push(Bundle {
                    number: model.send(from, to, mission, sent)?,
                    grant,
                    from,
                    to,
                    sent,
                    day: model.today,
                    stamp,
                });
            }
        }
        Ok(())
    }
}

/// The phones of every grant that has had a term.
pub(super) fn granted_phones(network: &Network) -> BTreeSet<(PhoneId, PhoneId)> {
    let grants = network.rig().relays.iter().flat_map(|relay| &relay.grants);
    let all = grants.map(|(id, (_, grant))| terms(*id, grant)).filter(|it| it.not_after > Time(0));
    all.map(|it| (network.phone(it.sender), network.phone(it.recipient))).collect()
}

pub(crate) fn terms(id: GrantId, grant: &pb::Grant) -> Terms {
    Terms {
        grant: id,
        sender: DeviceId::parse(&grant.sender).unwrap(),
        recipient: DeviceId::parse(&grant.recipient).unwrap(),
        acquaintance: Acquaintance::of(grant).unwrap(),
        not_after: Time(grant.not_after),
        after_revocation: grant.after_revocation,
    }
}
