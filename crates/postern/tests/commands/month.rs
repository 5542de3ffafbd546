//! A month of daily rosters, in which every phone must collect exactly what a ledger says is due to it.
//! `POSTERN_MONTH_DEVICES=40000` sets the size. Each phone takes over 1 MiB under `TMPDIR`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use postern_wire::Entropy;
use serde_json::json;

use crate::support::{Desk, column, payload, text};
use crate::week::restore_the_authority;

const DAYS: usize = 30;
const DEVICES_IN_CI: usize = 32;
const MISSION_SIZE_MAX: usize = 33;
/// Their lead is one device, so a move among these missions leaves the edges open.
const MISSIONS_A_LEAD: usize = 4;

type Mission = usize;

fn lead(mission: Mission) -> String {
    format!("lead-{}", mission / MISSIONS_A_LEAD)
}

/// An accepted bundle that its recipient has not been handed yet.
struct Waiting {
    from: String,
    mission: Option<Mission>,
    words: String,
    is_released: bool,
}

struct Month {
    desk: Desk,
    dice: Entropy,
    missions: usize,
    /// The missions of each member as of the last sync, and all that the member has ever been in.
    members: BTreeMap<String, BTreeSet<Mission>>,
    ever: BTreeMap<String, BTreeSet<Mission>>,
    stolen: BTreeSet<String>,
    /// Whom the last file left out. They have no ids, so their return takes the operator's word.
    unlisted: BTreeSet<String>,
    /// By recipient, in the order of sending.
    ledger: BTreeMap<String, Vec<Waiting>>,
    collected: usize,
    notices: usize,
}

#[test]
fn a_month_of_rosters_leaks_nothing_and_loses_nothing() {
    let devices = std::env::var("POSTERN_MONTH_DEVICES").map_or(DEVICES_IN_CI, |it| it.parse().unwrap());
    let mut month = Month::begin(devices);
    for day in 1..=DAYS {
        month.live_a_day(day, (devices / 100).max(2));
        match day {
            8 => month.force_a_bad_file_and_correct_it(),
            15 => month.restart_the_leader(),
            22 => restore_the_authority(&month.desk, "first.backup"),
            _ => {}
        }
    }
    let held = month.collect_everywhere();
    assert!(held > 0 && month.notices > 0, "the month was too quiet to show anything");

    // All that is still held must come out when everybody returns.
    month.members = month.ever.clone();
    month.sync();
    assert_eq!(month.collect_everywhere(), 0);
    println!(
        "{} bundles collected, {held} of them after being held, and {} notices",
        month.collected, month.notices
    );
}

fn in_parallel<T: Send, R: Send>(jobs: impl IntoIterator<Item = T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
    let jobs = Mutex::new(Vec::from_iter(jobs));
    let worker = || Vec::from_iter(std::iter::from_fn(|| jobs.lock().unwrap().pop()).map(&work));
    let threads = std::thread::available_parallelism().unwrap().get().min(jobs.lock().unwrap().len() / 2 + 1);
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    })
}

impl Month {
    fn begin(devices: usize) -> Self {
        let missions = (devices / MISSION_SIZE_MAX).max(2 * MISSIONS_A_LEAD);
        let mut month = Self {
            desk: Desk::with_devices(&[]),
            dice: Entropy::from_seed(23),
            missions,
            members: (0..devices).map(|it| (format!("member-{it}"), [it % missions].into())).collect(),
            ever: BTreeMap::new(),
            stolen: BTreeSet::new(),
            unlisted: BTreeSet::new(),
            ledger: BTreeMap::new(),
            collected: 0,
            notices: 0,
        };
        let names: Vec<_> = (0..missions).map(|it| format!("mission-{it}")).collect();
        month.desk.json(&format!("mission set {} --talk leads", names.join(" ")));
        month.sync();
        month.desk.json("authority backup first.backup");
        month
    }

    fn live_a_day(&mut self, day: usize, changes: usize) {
        let names: Vec<_> = self.members.keys().filter(|it| !self.stolen.contains(*it)).cloned().collect();
        let chosen: BTreeSet<_> = (0..changes).map(|_| names[self.below(names.len())].clone()).collect();
        let missions: BTreeSet<_> = chosen.iter().flat_map(|name| &self.members[name]).copied().collect();
        self.send_orders(&missions, &format!("before-{day}"));
        self.exchange_messages(&chosen, day);

        let mut leavers = Vec::new();
        for name in &chosen {
            let now: BTreeSet<_> = match (self.members[name].first().copied(), self.below(4)) {
                (None, _) => self.ever[name].iter().take(1).copied().collect(),
                (Some(_), 0) => BTreeSet::new(),
                (Some(old), 1) => [(old ^ 1).min(self.missions - 1)].into(),
                (Some(_), _) => [self.below(self.missions)].into(),
            };
            leavers.extend(now.is_empty().then(|| name.clone()));
            self.members.insert(name.clone(), now);
        }
        for number in 0..changes / 4 + day % 2 {
            let mission = self.below(self.missions);
            self.members.insert(format!("joiner-{day}-{number}"), [mission].into());
        }
        self.sync();
        self.send_orders(&missions, &format!("after-{day}"));

        match leavers.first() {
            Some(leaver) if day.is_multiple_of(3) => self.steal(leaver),
            Some(leaver) if day % 3 == 1 => self.release_last_reports(leaver),
            _ => {}
        }
        // Some phones stay offline for days, and through several moves.
        let online: Vec<_> = chosen.into_iter().filter(|_| self.below(3) > 0).collect();
        self.collect(online.into_iter().chain(missions.into_iter().map(lead)).collect());
    }

    fn below(&mut self, bound: usize) -> usize {
        self.dice.below(bound as u64) as usize
    }

    fn roster(&self) -> String {
        let leads = (0..self.missions).map(|mission| format!("{},mission-{mission},yes\n", lead(mission)));
        let members = self
            .members
            .iter()
            .flat_map(|(name, own)| own.iter().map(move |it| format!("{name},mission-{it},\n")));
        ["device,mission,lead\n".to_owned()].into_iter().chain(members).chain(leads).collect()
    }

    fn sync(&mut self) {
        self.desk.write("roster.csv", self.roster());
        let is_back = |name: &String| !self.members[name].is_empty();
        let flag = if self.unlisted.iter().any(is_back) { " --same-people" } else { "" };
        let synced =
            self.desk.json(&format!("device sync roster.csv --yes --move-by-name --timeout 10m{flag}"));
        self.unlisted =
            self.members.iter().filter(|(_, own)| own.is_empty()).map(|it| it.0.clone()).collect();
        assert_eq!(synced["state"], "committed");
        self.members.iter().for_each(|(name, own)| self.ever.entry(name.clone()).or_default().extend(own));
        if synced["added"] != 0 {
            let invites = self.desk.read("roster.invites.csv");
            in_parallel(invites.lines().skip(1), |row| {
                let cells: Vec<_> = row.split(',').collect();
                self.desk.join(cells[0], &json!({"invite": cells[1]}))
            });
        }
    }

    fn send_orders(&mut self, missions: &BTreeSet<Mission>, occasion: &str) {
        let mut audiences = BTreeMap::<_, Vec<_>>::new();
        for (name, own) in self.members.iter().filter(|(name, _)| !self.stolen.contains(*name)) {
            own.iter()
                .filter(|it| missions.contains(it))
                .for_each(|it| audiences.entry(*it).or_default().push(&**name));
        }
        let audiences = Vec::from_iter(audiences);
        let words = |mission| format!("order-{mission}-{occasion}");
        in_parallel(audiences.chunk_by(|one, other| lead(one.0) == lead(other.0)), |audiences| {
            for (mission, audience) in audiences {
                let sent = self.desk.json(&format!(
                    "--home {} send --mission mission-{mission} {}",
                    lead(*mission),
                    words(*mission)
                ));
                let mut recipients = column(sent["recipients"].as_array().unwrap(), "to");
                recipients.sort();
                assert_eq!((text(&sent["state"]), &recipients), ("accepted", audience));
            }
        });
        for (mission, audience) in audiences {
            for name in audience {
                let order = Waiting {
                    from: lead(mission),
                    mission: Some(mission),
                    words: words(mission),
                    is_released: false,
                };
                self.ledger.entry(name.to_owned()).or_default().push(order);
            }
        }
    }

    /// Each member reports to its lead, who writes to the member alone.
    fn exchange_messages(&mut self, members: &BTreeSet<String>, day: usize) {
        let mut by_sender = BTreeMap::<_, Vec<_>>::new();
        for name in members {
            for lead in self.members[name].iter().copied().map(lead) {
                by_sender.entry(name.clone()).or_default().push(lead.clone());
                by_sender.entry(lead).or_default().push(name.clone());
            }
        }
        let words = format!("message-{day}");
        in_parallel(&by_sender, |(from, recipients)| {
            recipients.iter().for_each(|to| self.desk.send(from, to, &words))
        });
        for (from, recipients) in by_sender {
            for to in recipients {
                let message =
                    Waiting { from: from.clone(), mission: None, words: words.clone(), is_released: false };
                self.ledger.entry(to).or_default().push(message);
            }
        }
    }

    /// The revocation destroys what waited for the phone, and keeps back what the phone had sent.
    fn steal(&mut self, name: &str) {
        self.desk.json(&format!("revoke --device {name} --yes"));
        self.desk.run(&format!("--home {name} recv")).exits(1).says("revoked");
        self.stolen.insert(name.to_owned());
    }

    fn release_last_reports(&mut self, name: &str) {
        let before = jiff::Timestamp::from_millisecond(self.desk.await_relay_dates().0 as i64).unwrap();
        self.desk.json(&format!("quarantine release --device {name} --before {before} --yes"));
        self.ledger.values_mut().flatten().for_each(|it| it.is_released |= it.from == name);
        // A release ends with its hold, which the ledger does not follow.
        self.collect(self.ever[name].iter().copied().map(lead).collect());
    }

    fn force_a_bad_file_and_correct_it(&mut self) {
        self.desk.write("bad.csv", self.roster().replace("yes", ""));
        self.desk.run("device sync bad.csv --yes --timeout 10m").exits(1).says("--max-ended");
        self.desk.json("device sync bad.csv --yes --timeout 10m --max-ended 1000000");
        let addressee =
            self.ledger.iter().find(|(name, mail)| !mail.is_empty() && !self.stolen.contains(*name));
        assert_eq!(self.desk.collect(addressee.unwrap().0), [""; 0]);
        self.sync();
    }

    fn restart_the_leader(&self) {
        let leader = self.desk.cluster().leader().unwrap().name;
        self.desk.cluster().kill(&leader).unwrap();
        self.desk.cluster().start(&leader).unwrap();
    }

    /// Returns how many bundles are left that a return could bring.
    fn collect_everywhere(&mut self) -> usize {
        self.collect(self.members.keys().cloned().chain((0..self.missions).map(lead)).collect());
        let mail = self.ledger.iter().filter(|(to, _)| !self.stolen.contains(*to)).flat_map(|(_, mail)| mail);
        mail.filter(|it| !self.stolen.contains(&it.from)).count()
    }

    fn collect(&mut self, homes: BTreeSet<String>) {
        let homes = homes.into_iter().filter(|home| !self.stolen.contains(home));
        for (home, events) in
            in_parallel(homes, |home| (home.clone(), self.desk.list(&format!("--home {home} recv"))))
        {
            assert_eq!(events.last().unwrap()["event"], "caught_up");
            let bundles =
                events.iter().filter_map(|it| payload(it).map(|words| (text(&it["from"]).to_owned(), words)));
            let mut got: Vec<_> =
                bundles.map(|(from, words)| (from, String::from_utf8(words).unwrap())).collect();
            let notices = events.iter().filter(|it| it["event"] == "skipped");
            let notices: u64 = notices.map(|it| it["count"].as_u64().unwrap()).sum();
            let (mut due, notices_due) = self.take_due(&home);
            // Each sender's order is kept.
            [&mut got, &mut due].into_iter().for_each(|mail| mail.sort_by(|one, other| one.0.cmp(&other.0)));
            assert_eq!((&got, notices as usize), (&due, notices_due), "what {home} got, and what was due");
            (self.collected, self.notices) = (self.collected + got.len(), self.notices + notices_due);
        }
    }

    /// The senders and words of what the phone must get now, and how many orders must become notices.
    fn take_due(&mut self, home: &str) -> (Vec<(String, String)>, usize) {
        let is_led = |member: &str, by: &str| {
            self.members.get(member).is_some_and(|own| own.iter().any(|it| lead(*it) == by))
        };
        let flows = |it: &mut Waiting| {
            !self.stolen.contains(&it.from)
                && (is_led(home, &it.from) || is_led(&it.from, home) || it.is_released)
        };
        let mail = self.ledger.entry(home.to_owned()).or_default().extract_if(.., flows);
        let (due, notices): (Vec<_>, Vec<_>) =
            mail.partition(|it| it.mission.is_none_or(|it| self.members[home].contains(&it)));
        (due.into_iter().map(|it| (it.from, it.words)).collect(), notices.len())
    }
}
