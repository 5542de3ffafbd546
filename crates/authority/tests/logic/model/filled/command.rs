//! What operators may do around filled missions, how a seed draws it, and the request for it.

use postern_admin::*;
use postern_wire::{Entropy, RequestId};

use super::members::Seat;
use crate::model::command::{Ends, FIRST, Name};
use crate::requests::{DAY_MS, grant_rows};
use crate::rig::ZONES;

pub(super) const NAMES: [Name; 4] = ["ana", "ben", "cem", "dee"];
/// Only these are given explicit grants to send on.
pub(super) const GRANTED: &[Name] = NAMES.split_at(2).0;
const ORDINARY: [Name; 2] = ["red", "blue"];
pub(super) const FILLABLE: [Name; 2] = ["fleet", "alerts"];
pub(super) const MISSIONS: [Name; 4] = [ORDINARY[0], ORDINARY[1], FILLABLE[0], FILLABLE[1]];
pub(super) const THIEF: Name = "kim";

#[derive(Debug, Clone)]
pub(super) struct Row {
    pub name: Name,
    /// Empty if the file does not say.
    pub zone: Name,
    /// Each with whether it leads, if the file says.
    pub missions: Vec<(Name, Option<bool>)>,
}

#[derive(Debug, Clone)]
pub(super) enum Command {
    Set {
        mission: Name,
        talk: Talk,
        fill: Option<Fill>,
    },
    Join(Seat, bool),
    Leave(Seat),
    Sync(Vec<Row>),
    Import {
        name: Name,
        mission: Name,
        zone: Name,
    },
    Grant(Ends),
    ReplaceBroken(Name),
    /// With `--issued-by` the thief.
    Undo(Action),
    BackUp,
    Restore,
}

impl Command {
    /// Makes a network in which things can happen. The second ordinary mission is yet to be made.
    pub(super) fn opening() -> Vec<Self> {
        let rows = NAMES.map(|name| Row { name, zone: ZONES[0], missions: vec![(ORDINARY[0], Some(false))] });
        let set = |mission, fill| Self::Set { mission, talk: Talk::Announce, fill };
        vec![
            Self::Sync(rows.into()),
            set(FILLABLE[0], Some(Fill::All)),
            set(FILLABLE[1], None),
            Self::Join((NAMES[0], FILLABLE[0]), true),
        ]
    }

    /// With who gives it.
    pub(super) fn draw(dice: &mut Entropy) -> (Name, Self) {
        let (name, zone) = (pick(dice, &NAMES), pick(dice, &ZONES[..2]));
        let anyone = pick(dice, &[FIRST, FIRST, THIEF]);
        match dice.below(32) {
            0..4 => {
                let fills = [Fill::All, Fill::Zone(zone.into()), Fill::Zone(zone.into()), Fill::Named];
                let fill = (dice.below(5) > 0).then(|| pick(dice, &fills));
                let talk = pick(dice, &[Talk::Announce, Talk::Announce, Talk::Announce, Talk::None]);
                (anyone, Self::Set { mission: pick(dice, &FILLABLE), talk, fill })
            }
            4..6 => {
                let talk = pick(dice, &[Talk::All, Talk::All, Talk::None]);
                (anyone, Self::Set { mission: pick(dice, &ORDINARY), talk, fill: None })
            }
            6..12 => (anyone, Self::Join((name, pick(dice, &MISSIONS)), dice.below(2) == 0)),
            12..16 => (anyone, Self::Leave((name, pick(dice, &MISSIONS)))),
            16..20 => (anyone, Self::Sync(NAMES.into_iter().filter_map(|it| draw_row(dice, it)).collect())),
            20..23 => (anyone, Self::Import { name, mission: pick(dice, &ORDINARY), zone }),
            23..25 => (FIRST, Self::Grant((pick(dice, GRANTED), name))),
            25 => (FIRST, Self::ReplaceBroken(name)),
            26..30 => (FIRST, Self::Undo(pick(dice, &[Action::Revoke, Action::Suspend, Action::Resume]))),
            30 => (FIRST, Self::BackUp),
            _ => (FIRST, Self::Restore),
        }
    }

    /// The same, with many more rosters and undoings. Most of its files say nothing of zones or of leads.
    pub(super) fn draw_around_rosters(dice: &mut Entropy) -> (Name, Self) {
        let (by, mut command) = match dice.below(8) {
            0..2 => (FIRST, Self::Sync(NAMES.into_iter().filter_map(|it| draw_row(dice, it)).collect())),
            2 => (FIRST, Self::Undo(pick(dice, &[Action::Suspend, Action::Suspend, Action::Revoke]))),
            _ => Self::draw(dice),
        };
        if let Self::Sync(rows) = &mut command {
            let (has_zones, has_leads) = (dice.below(3) == 0, dice.below(2) == 0);
            rows.retain(|it| it.name == NAMES[3] || dice.below(5) > 0);
            for row in rows {
                row.zone = if has_zones { row.zone } else { "" };
                row.missions.iter_mut().for_each(|it| it.1 = it.1.filter(|_| has_leads));
            }
        }
        (by, command)
    }

    /// As [`Self::draw`], with more rules, of which most let a filled mission's members write to its leads.
    pub(super) fn draw_with_reports(dice: &mut Entropy) -> (Name, Self) {
        let (by, mut command) = match dice.below(8) {
            0 => (FIRST, Self::Set { mission: FILLABLE[0], talk: Talk::Leads, fill: Some(Fill::All) }),
            _ => Self::draw(dice),
        };
        if let Self::Set { talk: talk @ Talk::Announce, .. } = &mut command {
            *talk = pick(dice, &[Talk::Leads, Talk::Leads, Talk::Announce]);
        }
        (by, command)
    }

    /// The same as [`Self::draw_around_rosters`], all by the good operator.
    pub(super) fn draw_without_thief(dice: &mut Entropy) -> (Name, Self) {
        (FIRST, Self::draw_around_rosters(dice).1)
    }

    pub(super) fn request(&self, request: RequestId, dry_run: bool) -> Option<Request> {
        let row = |name: Name, mission: Name, zone: Name| DeviceRow {
            name: name.into(),
            mission: mission.into(),
            zone: zone.into(),
            is_vouched_for: true,
            ..Default::default()
        };
        let of = |name: Name| ChangeMembers { names: vec![name.into()], dry_run, ..Default::default() };
        Some(match *self {
            Self::Set { mission, talk, ref fill } => Request::SetMissions(SetMissions {
                missions: vec![mission.into()],
                talk: Some(talk),
                members: fill.clone(),
                term_ms: Some(300 * DAY_MS),
                dry_run,
                ..Default::default()
            }),
            Self::Join((name, mission), leads) => Request::ChangeMembers(ChangeMembers {
                join: Some(mission.into()),
                leads: Some(leads),
                ..of(name)
            }),
            Self::Leave((name, mission)) => {
                Request::ChangeMembers(ChangeMembers { leave: Some(mission.into()), ..of(name) })
            }
            Self::Sync(ref listed) => {
                let rows = listed.iter().flat_map(|it| {
                    it.missions.iter().map(move |&(mission, leads)| RosterRow {
                        device: row(it.name, mission, it.zone),
                        leads,
                    })
                });
                let (rows, most) = (rows.collect(), Some(usize::MAX));
                Request::SyncRoster(SyncRoster {
                    rows,
                    leavers_max: most,
                    ended_max: most,
                    dry_run,
                    ..Default::default()
                })
            }
            Self::Import { name, mission, zone } => Request::AddDevices(AddDevices {
                rows: vec![row(name, mission, zone)],
                dry_run,
                ..Default::default()
            }),
            _ if dry_run => return None,
            Self::Grant(ends) => Request::AddGrants(AddGrants { is_by_hand: true, ..grant_rows(&[ends]) }),
            Self::ReplaceBroken(name) => Request::ReplaceDevice {
                request,
                name: name.into(),
                reason: String::new(),
                shown: None,
                is_broken: true,
            },
            Self::Undo(action) => {
                let selection = Selection { issued_by: Some(THIEF.into()), ..Default::default() };
                Request::Restrict(Restrict { request, action, selection, ..Default::default() })
            }
            Self::BackUp | Self::Restore => return None,
        })
    }
}

/// The last name is always listed, since a roster of nobody is refused.
fn draw_row(dice: &mut Entropy, name: Name) -> Option<Row> {
    let mut missions = vec![(pick(dice, &[ORDINARY[0], ORDINARY[0], ORDINARY[1]]), Some(false))];
    if dice.below(5) == 0 {
        missions.truncate(dice.below(4) as usize);
        missions.push((pick(dice, &FILLABLE), Some(dice.below(2) == 0)));
    }
    (name == NAMES[3] || dice.below(5) > 0).then(|| Row { name, zone: pick(dice, &ZONES[..2]), missions })
}

fn pick<T: Clone>(dice: &mut Entropy, options: &[T]) -> T {
    options[dice.below(options.len() as u64) as usize].clone()
}
