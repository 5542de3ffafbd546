//! A month of joiners, movers, leavers and rehires goes through a nightly sync, which nobody watches.
//!
//! No night is refused, though leaders die in the midst of some and backups are restored. After each, a relay's real gate
//! opens exactly the company's edges, and hands no earlier day's mail to anyone who should not have it now. The previews
//! say what is done, leavers' phones are revoked on their day, and `status` is silent unless the job has stopped.
//! Where the directory parks a leaver in a new unit, a job that has not vouched for new missions suspends her.

mod company;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_admin::*;
use postern_gate::{Missions, Stamp, Verdict};
use postern_seal::NamesKey;
use postern_wire::{DeviceId, Entropy, GrantId, Time, pb};

use super::network::await_relays;
use super::{play_range, seeds, terms};
use crate::requests::{DAY_MS, ask, enrolment};
use crate::rig::Rig;
use company::{Company, DESK, GRACE_DAYS, OLD_MISSION};

const DAYS: u64 = 31;
/// The job is broken on these nights.
const SILENT_NIGHTS: std::ops::Range<u64> = 17..20;

type Ends = (String, String);

struct Month {
    rig: Rig,
    company: Company,
    names_key: NamesKey,
    /// Every phone that an invite has named, and each name's last.
    names: BTreeMap<DeviceId, String>,
    phones: BTreeMap<String, DeviceId>,
    /// Of those who never get round to joining.
    unused_invites: BTreeMap<String, String>,
    /// One order waits for each grant and mission that has ever taken one, with the edition that took it.
    orders: BTreeMap<(GrantId, String), (pb::Grant, Stamp)>,
    open: BTreeSet<Ends>,
    backups: Vec<Vec<u8>>,
    /// Whether the directory moves some leavers to new units, and changes nothing else in their rows.
    parks_leavers: bool,
}

impl Month {
    fn new(seed: u64) -> Self {
        let mut rig = Rig::without_relays(2);
        rig.entropy = Entropy::from_seed(!seed);
        // In a real company the desk is a hub, whose changes are done in parts.
        if seed % 2 == 1 {
            rig.make_hubs_above(16);
        }
        rig.add_relays(1);
        rig.await_ready();
        let (names, missions) = (vec![DESK.to_owned()], vec![OLD_MISSION.0.to_owned()]);
        let desk = rig.add_devices(OLD_MISSION.0, &names).remove(0);
        let join = Some(OLD_MISSION.0.into());
        for request in [
            Request::MarkServers(MarkServers {
                names: names.clone(),
                are_servers: true,
                ..Default::default()
            }),
            Request::ChangeMembers(ChangeMembers { names, join, leads: Some(true), ..Default::default() }),
            Request::SetMissions(SetMissions { missions, talk: Some(OLD_MISSION.1), ..Default::default() }),
        ] {
            rig.ask(request).unwrap();
        }
        Self {
            backups: vec![rig.backup()],
            rig,
            company: Company::new(seed),
            names_key: NamesKey::parse(&pb::Invite::from_text(&desk.invite).unwrap().names_key).unwrap(),
            names: [(desk.id, desk.name.clone())].into(),
            phones: [(desk.name, desk.id)].into(),
            unused_invites: BTreeMap::new(),
            orders: BTreeMap::new(),
            open: BTreeSet::new(),
            parks_leavers: seed % 4 > 1,
        }
    }

    /// Sometimes the authority comes back from an old backup.
    fn let_a_day_pass(&mut self, story: &mut String) {
        self.backups.push(self.rig.backup());
        self.rig.now = self.rig.now + Duration::from_millis(DAY_MS);
        self.rig.take_over(Some(&self.rig.backup()));
        self.rig.await_ready();
        if self.company.entropy.below(8) == 0 {
            let backup = self.company.entropy.below(self.backups.len() as u64) as usize;
            *story += &format!(" restore {backup};");
            self.rig.take_over(Some(&self.backups[backup]));
            self.rig.await_ready();
        }
        await_relays(&mut self.rig);
    }

    fn sync(&mut self, day: u64, story: &mut String) {
        let policy = SyncPolicy {
            default_talk: Some(self.company.default_talk),
            default_leads: vec![DESK.into()],
            revoke_after_ms: Some(GRACE_DAYS * DAY_MS - DAY_MS / 2),
            next_within_ms: None,
        };
        let meant_missions = Some(vec!["*".into()]);
        let sync = SyncRoster { rows: self.company.rows(), policy, meant_missions, ..Default::default() };
        if self.parks_leavers && day > 0 {
            self.try_with_parked_leavers(&sync, day);
        }
        let preview =
            ask!(self.rig, Request::SyncRoster(SyncRoster { dry_run: true, ..sync.clone() }) => DevicesAdded);
        assert_eq!((&preview.members.objection, &preview.people.kept_out), (&None, &Vec::new()));
        let [revoked, replaced] = self.company.note_sync(day);
        let Housekeeping { spared, never_listed, .. } = &preview.housekeeping;
        assert_eq!((&spared[..], &never_listed[..]), (&[DESK.to_owned()][..], &[][..]));
        let sorted = |names: &[String]| Vec::from_iter(BTreeSet::from_iter(names.iter().cloned()));
        assert_eq!(
            [sorted(&preview.housekeeping.revoked), sorted(&preview.housekeeping.new_phones)],
            [revoked, replaced]
        );
        let open = BTreeSet::from_iter(self.company.edges().into_keys());
        assert_eq!(
            preview.members.edges.ended,
            (&self.open - &open).len(),
            "the preview is not what is done"
        );
        self.open = open;

        if self.company.entropy.below(3) == 0 {
            let entries = self.rig.applied.len() + 1 + self.company.entropy.below(8) as usize;
            *story += &format!(" a new leader after {} entries;", entries - self.rig.applied.len());
            self.rig.send(self.rig.operator, Request::SyncRoster(sync.clone()));
            while self.rig.applied.len() < entries {
                self.rig.step();
            }
            self.rig.elect();
        }
        for DeviceInvite { name, id, invite, .. } in
            ask!(self.rig, Request::SyncRoster(sync) => DevicesAdded).invites
        {
            self.names.insert(id, name.clone());
            self.phones.insert(name.clone(), id);
            if name.ends_with('7') {
                self.unused_invites.insert(name, invite);
            } else {
                let key = self.rig.new_key();
                self.rig.join(enrolment(&invite, key)).unwrap();
            }
        }
        await_relays(&mut self.rig);
    }

    /// The job has not said that any new mission is a team. The night's `sync` is then the operator's correction.
    fn try_with_parked_leavers(&mut self, sync: &SyncRoster, day: u64) {
        let (rows, parked) = self.company.rows_with_leavers_in(&format!("pool {day}"));
        if parked.is_empty() {
            return;
        }
        let job = SyncRoster { rows, meant_missions: Some(Vec::new()), ..sync.clone() };
        let Error { message: refusal, leavers, .. } = self.rig.ask(Request::SyncRoster(job)).unwrap_err();
        self.rig.ask(Request::HoldLeavers(RefusedRoster { refusal, leavers, ..Default::default() })).unwrap();
        await_relays(&mut self.rig);
        let list = self.rig.relays[0].gate().revocations;
        assert!(parked.iter().all(|it| list.is_device_suspended(self.phones[it])), "{parked:?} stay in");
    }

    fn judge_mail(&mut self) {
        let (relay, due, now) = (&self.rig.relays[0], self.company.edges(), self.rig.now);
        let (gate, mut open) = (relay.gate(), BTreeSet::new());
        let ends_of = |id, edition: &pb::Grant| {
            let terms = terms(id, edition);
            let is_present = |phone| self.phones[&self.names[&phone]] == phone;
            let names = (self.names[&terms.sender].clone(), self.names[&terms.recipient].clone());
            (names, is_present(terms.sender) && is_present(terms.recipient))
        };
        let (received_at, expires_at) = (self.rig.true_time(), Time(u64::MAX));
        let plain = Stamp { received_at, expires_at, mission: None, untagged_at: None };
        for (&id, (_, edition)) in &relay.grants {
            if !matches!(gate.check(now, &terms(id, edition), plain), Verdict::Release(_)) {
                continue;
            }
            let (ends, are_present) = ends_of(id, edition);
            let mission =
                due.get(&ends).filter(|_| are_present).unwrap_or_else(|| panic!("{ends:?} is open"));
            let stamp = Stamp { mission: Some(self.names_key.mission_tag(mission)), ..plain };
            self.orders.entry((id, mission.clone())).or_insert((edition.clone(), stamp));
            open.insert(ends);
        }
        assert_eq!(&self.open - &open, BTreeSet::new(), "these edges are closed");
        for ((id, mission), (first, stamp)) in &self.orders {
            let (ends, are_present) = ends_of(*id, first);
            let is_due = are_present && due.get(&ends) == Some(mission);
            let order = (*stamp, Missions::of(first).ground(stamp.mission.unwrap()));
            let is_released = |edition: &pb::Grant| {
                let verdict =
                    gate.check_order(now, &terms(*id, edition), order, &Missions::of(edition), true);
                matches!(verdict, Verdict::Release(_))
            };
            assert_eq!(is_released(&relay.grants[id].1), is_due, "the order for {mission} on {ends:?}");
            assert!(
                is_due || !is_released(first),
                "an old edition hands over the order for {mission} on {ends:?}"
            );
        }
        for (name, phone) in &self.phones {
            let is_revoked = self.company.people.get(name).is_some_and(|it| it.is_revoked);
            assert_eq!(gate.revocations.is_device_revoked(*phone), is_revoked, "the phone of {name}");
        }
    }

    fn try_leavers_invites(&mut self) {
        for (name, invite) in self.unused_invites.iter().filter(|it| self.company.people[it.0].left.is_some())
        {
            let key = self.rig.new_key();
            assert_eq!(
                self.rig.join(enrolment(invite, key)).err(),
                Some(pb::Reason::InviteRefused),
                "{name}"
            );
        }
    }

    fn rosters_problems(&mut self) -> Vec<String> {
        let codes = ["roster_", "never_listed", "members_isolated", "mail_held"];
        let status = self.rig.status();
        let problems = status.problems.into_iter().chain(status.notes).map(|it| it.code);
        problems.filter(|it| codes.iter().any(|code| it.starts_with(code))).collect()
    }
}

fn play(seed: u64, story: &mut String) {
    let mut month = Month::new(seed);
    for day in 0..DAYS {
        *story += &format!("\n{day:3}");
        if day > 0 {
            month.let_a_day_pass(story);
        }
        if SILENT_NIGHTS.contains(&day) {
            // The second of these is on the very edge.
            let overdue = month.rosters_problems() == ["roster_overdue"];
            assert!(day == SILENT_NIGHTS.start + 1 || overdue == (day > SILENT_NIGHTS.start));
            continue;
        }
        if day > 0 {
            *story += &format!(" {:?}", month.company.live_a_day(day));
        }
        month.sync(day, story);
        month.judge_mail();
        month.try_leavers_invites();
        assert_eq!(month.rosters_problems(), [""; 0]);
    }
}

#[test]
fn a_month_of_joiners_movers_and_leavers_needs_nobody_and_lets_nobody_read_what_she_should_not() {
    play_range(seeds(0..6), play);
}

/// roster-1621.
#[test]
fn no_guard_stops_a_day_on_which_two_leave_the_one_team_where_all_talk() {
    play(915_592, &mut String::new());
}
