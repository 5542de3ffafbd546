//! The model's part for filled missions and zones. It has its own dice, so that the other part's seeds keep their stories.
//!
//! After each command the authority lists the model's members, and no edition of a grant lets an order through to a
//! former member. Leads reach all others, and no order between members is destroyed. What a preview has said is done,
//! and tending finds nothing left to close or reopen. `promises` judges the members once more, by rules of its own.

mod command;
mod edges;
mod members;
mod orders;
mod promises;

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::*;
use postern_seal::NamesKey;
use postern_wire::{DeviceId, Entropy, MissionTag, PublicKey, RequestId, pb};

use super::command::{Ends, FIRST, Name};
use super::network::{await_relays, edges_in};
use super::{Agreement, agree, play_seeds, terms};
use crate::requests::{DAY_MS, ask};
use crate::rig::Rig;
use command::{Command, MISSIONS, NAMES, THIEF};
use members::Members;
use orders::Orders;
use promises::{Listed, Promises};

const STEPS: usize = 30;

struct Network {
    rig: Rig,
    thief: PublicKey,
    backup: Vec<u8>,
    names: BTreeMap<DeviceId, Name>,
    tags: BTreeMap<Name, MissionTag>,
}

impl Network {
    fn new(seed: u64, has_hubs: bool) -> Self {
        let mut rig = Rig::without_relays(2);
        if has_hubs {
            rig.make_hubs_above(1 + seed as usize % 6);
        }
        rig.entropy = Entropy::from_seed(!seed);
        rig.add_relays(1);
        rig.await_ready();
        let (name, key, missions) = (THIEF.into(), rig.new_key(), Vec::new());
        rig.ask(Request::AddOperator(AddOperator {
            name,
            key,
            role: Role::Admin,
            valid_ms: DAY_MS,
            missions,
        }))
        .unwrap();
        Self { backup: rig.backup(), rig, thief: key, names: BTreeMap::new(), tags: BTreeMap::new() }
    }

    /// Returns whether the command was carried out.
    fn play(&mut self, operator: Name, command: &Command) -> Result<bool, String> {
        let key = if operator == THIEF { self.thief } else { self.rig.operator };
        let (id, held, listed) =
            (RequestId(self.rig.entropy.bytes()), self.held(), self.rig.relays[0].revocations.len());
        let preview = command.request(id, true).map(|it| self.rig.ask_as(key, it).map(edges_in));
        let answer = match command.request(id, false) {
            Some(request) => self.rig.ask_as(key, request),
            None => {
                self.back_up_or_restore(command);
                Ok(Response::Done)
            }
        };
        await_relays(&mut self.rig);
        self.learn_phones(&answer);
        if let Some(preview) = preview {
            let after = self.held();
            let done = answer.clone().map(|_| ((&after - &held).len(), (&held - &after).len()));
            agree(preview.map(|it| (it.ended, it.reopened)), done, || {
                "the preview is not what is done".into()
            })?;
        }
        let relay = &self.rig.relays[0];
        let is_tended = (listed..relay.revocations.len())
            .any(|it| relay.revocation(it + 1).issuer.iter().all(|byte| *byte == 0));
        // A new phone inherits its name's suspensions by a revocation of the authority's own.
        agree(is_tended && !matches!(command, Command::ReplaceBroken(_)), false, || {
            "tending has had to finish the command".into()
        })?;
        // The model knows neither which missions exist, nor any edges.
        let may_be_refused = match command {
            Command::Sync(_) | Command::Join(..) | Command::ReplaceBroken(_) => false,
            Command::Set { fill, .. } => fill.is_none(),
            _ => true,
        };
        agree(answer.is_ok() || may_be_refused, true, || format!("the authority answered {answer:?}"))?;
        Ok(answer.is_ok() || matches!(command, Command::Undo(_)))
    }

    fn back_up_or_restore(&mut self, command: &Command) {
        if let Command::BackUp = command {
            return self.backup = self.rig.backup();
        }
        self.rig.take_over(Some(&self.backup));
        self.rig.await_ready();
    }

    fn learn_phones(&mut self, answer: &Result<Response, Error>) {
        let invites = match answer {
            Ok(Response::DevicesAdded(added)) => &added.invites[..],
            Ok(Response::DeviceReplaced(replaced)) => std::slice::from_ref(&replaced.invite),
            _ => &[],
        };
        for DeviceInvite { name, id, invite, .. } in invites {
            let key = NamesKey::parse(&pb::Invite::from_text(invite).unwrap().names_key).unwrap();
            self.tags = MISSIONS.map(|mission| (mission, key.mission_tag(mission))).into();
            self.names.extend(NAMES.into_iter().find(|it| it == name).map(|name| (*id, name)));
        }
    }

    /// An edge is held if the grant that speaks for it is, which is its newest.
    fn held(&self) -> BTreeSet<Ends> {
        let (gate, mut grants) = (self.rig.relays[0].gate(), Vec::from_iter(&self.rig.relays[0].grants));
        grants.retain(|(_, (_, grant))| grant.not_after > 0);
        grants.sort_by_key(|(_, (_, grant))| grant.not_before);
        let newest = BTreeMap::from_iter(grants.into_iter().map(|(id, (_, grant))| {
            let terms = terms(*id, grant);
            ((self.names[&terms.sender], self.names[&terms.recipient]), gate.revocations.is_grant_held(*id))
        }));
        newest.into_iter().filter_map(|(ends, is_held)| is_held.then_some(ends)).collect()
    }

    fn check_members(&mut self, members: &Members, promises: &Promises) -> Agreement {
        let devices = ask!(self.rig, Request::ListDevices(DeviceQuery::default()) => Devices).items;
        let devices = Vec::from_iter(devices.into_iter().map(crate::as_logged::device));
        let listed = devices.iter().flat_map(|it| {
            it.missions.iter().map(|own| (&*it.name, &*own.mission, own.leads, own.suspended))
        });
        let parts = listed.clone().map(|it| ((it.0, it.1), Listed { leads: it.2, is_suspended: it.3 }));
        promises.judge(&parts.collect())?;
        let seats = NAMES.into_iter().flat_map(|name| MISSIONS.map(|mission| (name, mission)));
        let due = seats
            .filter(|it| members.is_in(*it))
            .map(|it| (it.0, it.1, members.leads(it), members.is_suspended(it)));
        let (listed, due) = (BTreeSet::from_iter(listed), BTreeSet::from_iter(due));
        agree(&listed - &due, &due - &listed, || "others are members, lead or are suspended".into())
    }
}

/// Adds a line to `story` for each command.
fn play(seed: u64, story: &mut String) {
    play_with(Command::draw, seed, story);
}

fn play_with(draw: fn(&mut Entropy) -> (Name, Command), seed: u64, story: &mut String) {
    play_on(Network::new(seed, false), draw, seed, story);
}

fn play_on(mut network: Network, draw: fn(&mut Entropy) -> (Name, Command), seed: u64, story: &mut String) {
    let (mut members, mut orders) = (Members::new(), Orders::default());
    let (mut dice, mut promises) = (Entropy::from_seed(seed), Promises::default());
    let opening = Command::opening().into_iter().map(|it| (FIRST, it));
    for (operator, command) in opening.chain((0..STEPS).map(|_| draw(&mut dice))) {
        *story += &format!("\n{operator}: {command:?}");
        let agreement = network.play(operator, &command).and_then(|is_done| {
            if is_done {
                members.obey(operator, &command);
                promises.hear(operator, &command);
            } else {
                *story += " is refused";
            }
            network.check_members(&members, &promises)?;
            edges::judge(&network, &members)?;
            orders.judge(&network, &members)
        });
        agreement.unwrap_or_else(|fault| panic!("{fault}"));
    }
}

#[test]
fn no_command_leaves_a_filled_missions_orders_to_a_former_member() {
    play_seeds(play);
}

#[test]
fn members_write_to_a_filled_missions_leads_exactly_while_its_rule_says_so() {
    play_seeds(|seed, story| play_with(Command::draw_with_reports, seed, story));
}

#[test]
fn a_filled_missions_edges_end_the_same_where_those_of_hubs_change_in_parts() {
    play_seeds(|seed, story| play_on(Network::new(seed, true), Command::draw_with_reports, seed, story));
}

#[test]
fn no_roster_brings_back_what_issued_by_has_closed() {
    play_seeds(|seed, story| play_with(Command::draw_around_rosters, seed, story));
}

#[test]
fn no_roster_ends_a_joining_by_name_or_keeps_a_lead_that_it_has_dropped() {
    play_seeds(|seed, story| play_with(Command::draw_without_thief, seed, story));
}

#[test]
fn a_reservation_counts_for_one_return_to_the_roster() {
    play(12_402, &mut String::new());
}

#[test]
fn only_leads_give_orders_once_the_command_that_fills_a_mission_is_answered() {
    for seed in [16_281, 27_645, 31_901] {
        play(seed, &mut String::new());
    }
}

#[test]
fn a_roster_that_ends_a_suspended_membership_has_resumed_nothing() {
    for seed in [102_318, 114_487, 118_075] {
        play(seed, &mut String::new());
    }
}

#[test]
fn a_leaver_does_not_come_back_as_a_lead_of_the_thiefs_making() {
    for seed in [171, 185] {
        play_with(Command::draw_around_rosters, seed, &mut String::new());
    }
}

#[test]
fn a_leaver_who_is_taken_out_by_name_does_not_come_back_as_a_lead() {
    play_with(Command::draw_without_thief, 529, &mut String::new());
}
