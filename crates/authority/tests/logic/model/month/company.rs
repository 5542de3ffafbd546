//! A company's directory as the days change it, and who may then write to whom. It knows nothing of the authority.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{DeviceRow, RosterRow, Talk};
use postern_wire::Entropy;

/// The server that no roster lists. It leads every mission.
pub(super) const DESK: &str = "desk";
/// The rule of a mission that was there before the first sync. The desk leads only that and the later ones.
pub(super) const OLD_MISSION: (&str, Talk) = ("base", Talk::All);
/// Off the roster for so many days, a phone is revoked.
pub(super) const GRACE_DAYS: u64 = 6;
const STAFF: usize = 100;
const TEAM: usize = 8;

pub(super) struct Person {
    pub listed_as: String,
    pub mission: String,
    pub leads: bool,
    pub left: Option<Leaving>,
    /// As of the last sync.
    pub is_revoked: bool,
}

pub(super) struct Leaving {
    /// Of the first sync that has lacked her.
    pub day: Option<u64>,
    /// The export keeps her row, with a status.
    has_row: bool,
}

pub(super) struct Company {
    pub entropy: Entropy,
    /// By their devices' names, which are their first names in the roster.
    pub people: BTreeMap<String, Person>,
    pub default_talk: Talk,
    missions: usize,
}

impl Company {
    pub(super) fn new(seed: u64) -> Self {
        let default_talk = [Talk::Leads, Talk::Announce, Talk::All][seed as usize % 3];
        let (entropy, missions) = (Entropy::from_seed(seed), STAFF.div_ceil(TEAM));
        let mut this = Self { entropy, people: BTreeMap::new(), default_talk, missions };
        (0..STAFF).for_each(|at| this.hire(mission(at / TEAM), at % TEAM == 0));
        this
    }

    fn hire(&mut self, mission: String, leads: bool) {
        let name = format!("p{:03}", self.people.len());
        self.people
            .insert(name.clone(), Person { listed_as: name, mission, leads, left: None, is_revoked: false });
    }

    fn any_mission(&mut self) -> String {
        if self.entropy.below(5) == 0 {
            self.missions += 1;
            return mission(self.missions - 1);
        }
        mission(self.entropy.below(self.missions as u64) as usize)
    }

    fn pick(&mut self, fits: impl Fn(&Person) -> bool) -> Option<(&String, &mut Person)> {
        let count = self.people.values().filter(|it| fits(it)).count() as u64;
        let at = self.entropy.below(count.max(1)) as usize;
        self.people.iter_mut().filter(|(_, it)| fits(it)).nth(at)
    }

    /// An ordinary day, which no guard may take for a damaged file. In so small a company, that has one lead's change at
    /// most. Returns what has happened.
    pub(super) fn live_a_day(&mut self, day: u64) -> Vec<String> {
        let (mut events, mut has_lost_lead) = (Vec::new(), false);
        for kind in ["leave", "move", "return", "rename", "recast", "hire", "hire"] {
            let (happens, has_row) = (self.entropy.below(3) > 0, self.entropy.below(2) == 0);
            if !happens {
                continue;
            }
            let to =
                if matches!(kind, "hire" | "move" | "return") { self.any_mission() } else { String::new() };
            if kind == "hire" {
                events.push(format!("hire {to}"));
                self.hire(to, false);
                continue;
            }
            let is_gone = |it: &Person| it.left.as_ref().is_some_and(|it| it.day.is_some());
            let Some((name, person)) = self.pick(|it| {
                if kind == "return" { is_gone(it) } else { it.left.is_none() && !(it.leads && has_lost_lead) }
            }) else {
                continue;
            };
            events.push(format!("{kind} {name} {to}"));
            has_lost_lead |= person.leads;
            match kind {
                "leave" => person.left = Some(Leaving { day: None, has_row }),
                "rename" => person.listed_as = format!("wed{day}"),
                "recast" => person.leads ^= true,
                _ => (person.mission, person.leads, person.left) = (to, false, None),
            }
        }
        events
    }

    /// The rows of a directory that leaves today's leavers their status, and moves them to that unit.
    pub(super) fn rows_with_leavers_in(&self, unit: &str) -> (Vec<RosterRow>, Vec<String>) {
        let is_new = |it: &Person| it.left.as_ref().is_some_and(|it| it.day.is_none() && it.has_row);
        let (mut rows, mut parked) = (self.rows(), Vec::new());
        for (name, _) in self.people.iter().filter(|(_, it)| is_new(it)) {
            let row = rows.iter_mut().find(|it| it.device.person == format!("E{name}")).unwrap();
            (row.device.mission, row.device.has_left, row.leads) = (unit.into(), false, Some(false));
            parked.push(name.clone());
        }
        (rows, parked)
    }

    pub(super) fn rows(&self) -> Vec<RosterRow> {
        let listed = self.people.iter().filter(|(_, it)| it.left.as_ref().is_none_or(|it| it.has_row));
        let row = |(name, person): (&String, &Person)| RosterRow {
            device: DeviceRow {
                name: person.listed_as.clone(),
                person: format!("E{name}"),
                mission: if person.left.is_some() { String::new() } else { person.mission.clone() },
                has_left: person.left.is_some(),
                columns: vec![7],
                has_lifelong_id: true,
                ..Default::default()
            },
            leads: person.left.is_none().then_some(person.leads),
        };
        listed.map(row).collect()
    }

    /// Returns whose phones this sync revokes, and who gets a new one by it.
    pub(super) fn note_sync(&mut self, day: u64) -> [Vec<String>; 2] {
        let [mut revoked, mut replaced] = [Vec::new(), Vec::new()];
        for (name, person) in &mut self.people {
            let is_due =
                person.left.as_mut().is_some_and(|it| *it.day.get_or_insert(day) + GRACE_DAYS <= day);
            match (std::mem::replace(&mut person.is_revoked, is_due), is_due) {
                (false, true) => revoked.push(name.clone()),
                (true, false) => replaced.push(name.clone()),
                _ => {}
            }
        }
        [revoked, replaced]
    }

    /// Each edge that is to be open, with the one mission that permits it.
    pub(super) fn edges(&self) -> BTreeMap<(String, String), String> {
        let staff = || self.people.iter().filter(|(_, it)| it.left.is_none());
        let mut edges = BTreeMap::new();
        for mission in BTreeSet::from_iter(staff().map(|(_, it)| &it.mission)) {
            let own = staff().filter(|(_, it)| it.mission == *mission).map(|(name, it)| (&**name, it.leads));
            let members = Vec::from_iter(own.chain([(DESK, true)]));
            let talk = if mission == OLD_MISSION.0 { OLD_MISSION.1 } else { self.default_talk };
            for ((from, from_lead), (to, to_lead)) in
                members.iter().flat_map(|a| members.iter().map(move |b| (a, b)))
            {
                let may = talk == Talk::All || *from_lead || (talk == Talk::Leads && *to_lead);
                edges.extend(
                    (may && from != to).then(|| ((from.to_string(), to.to_string()), mission.clone())),
                );
            }
        }
        edges
    }
}

fn mission(number: usize) -> String {
    if number == 0 { OLD_MISSION.0.into() } else { format!("team {number}") }
}
