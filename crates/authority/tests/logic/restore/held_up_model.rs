//! Mixes elections, blackouts, restores and wipes with requests that are kept, and holds each lease to what callers were told.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::*;
use postern_wire::{BootTime, DeviceId, Entropy, PublicKey, RequestId};

use super::confirmed::silence;
use super::held_up::{as_restored, black_out, gate_of, held_up, wipe_nodes};
use crate::operators::add_operator;
use crate::requests::{DAY_MS, device};
use crate::rig::{Rig, seconds};

const STEPS: usize = 24;

struct Model {
    rig: Rig,
    dice: Entropy,
    backups: Vec<Vec<u8>>,
    phones: Vec<DeviceId>,
    /// The last is newer than the first backup.
    lawful: [PublicKey; 3],
    /// Revoked, expired, for another mission, and unknown.
    void: [PublicKey; 4],
    /// By its phone: what is kept, and is not given up. With the time from which every lease must hold it.
    owed: BTreeMap<usize, (Request, BootTime)>,
    repeated: BTreeSet<usize>,
    /// No relay is in reach.
    is_dark: bool,
    story: Vec<String>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut rig = Rig::new(1);
        let names = Vec::from_iter((0..=STEPS).map(|step| format!("p{step}")));
        let phones = rig.add_devices("m", &names).iter().map(|it| it.id).collect();
        rig.add_devices("other", &["hal"]);
        let [kim, gone] = ["kim", "gone"].map(|name| add_operator(&mut rig, name, Role::Revoker, DAY_MS));
        let (old, rita) = (add_operator(&mut rig, "old", Role::Revoker, 1_000), rig.new_key());
        let (name, role, missions) = ("rita".into(), Role::Revoker, vec!["other".into()]);
        rig.ask(Request::AddOperator(AddOperator { name, key: rita, role, valid_ms: DAY_MS, missions }))
            .unwrap();
        let backups = vec![rig.backup()];
        let lawful = [rig.operator, kim, add_operator(&mut rig, "ada", Role::Admin, DAY_MS)];
        rig.ask(Request::RevokeOperator { name: "gone".into(), reason: String::new() }).unwrap();
        rig.run(seconds(3));
        let (void, dice, story) =
            ([gone, old, rita, rig.new_key()], Entropy::from_seed(seed), vec![format!("seed {seed}")]);
        Self {
            rig,
            dice,
            backups,
            phones,
            lawful,
            void,
            owed: BTreeMap::new(),
            repeated: BTreeSet::new(),
            is_dark: false,
            story,
        }
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.dice.below(all.len() as u64) as usize].clone()
    }

    /// Checks each lease as it comes.
    fn run(&mut self, millis: u64) {
        let end = self.rig.now + std::time::Duration::from_millis(millis);
        while self.rig.now < end {
            self.rig.step();
            for relay in (0..3).filter(|it| self.rig.relays[*it].leased_at == Some(self.rig.now)) {
                let list = gate_of(&self.rig, relay).revocations;
                let is_stopped = |phone| list.is_device_suspended(phone) || list.is_device_revoked(phone);
                for (phone, (_, from)) in &self.owed {
                    assert!(
                        self.rig.now < *from || is_stopped(self.phones[*phone]),
                        "p{phone} collects: {:#?}",
                        self.story
                    );
                }
                assert!(!is_stopped(self.phones[STEPS]), "a void key holds mail: {:#?}", self.story);
                let is_revoked_unasked =
                    |at: &usize| list.is_device_revoked(self.phones[*at]) && !self.repeated.contains(at);
                assert_eq!(
                    (0..STEPS).find(is_revoked_unasked),
                    None,
                    "carried out unasked: {:#?}",
                    self.story
                );
            }
        }
    }

    fn cut_off(&mut self, step: usize) {
        let (key, action) = (self.pick(&self.lawful.clone()), self.pick(&[Action::Revoke, Action::Suspend]));
        let request = Request::Restrict(self.rig.restriction(action, vec![device(&format!("p{step}"))]));
        let (_, paper) = self.rig.sign(key, &request);
        let keeper = self.dice.below(4) as usize;
        self.story.push(format!("p{step} is kept by {keeper}"));
        match keeper {
            3 => assert!(self.rig.leave_with_node(key, paper), "{:#?}", self.story),
            relay => self.rig.leave_with_relay(relay, paper),
        }
        // A leader that gives leases needs a moment to learn of it.
        let from = self.rig.now + std::time::Duration::from_millis(if self.is_dark { 0 } else { 50 });
        self.owed.insert(step, (request, from));
    }

    /// Some relay has been in reach for a moment. Then the nodes lose all their data, and nobody runs `authority restore`.
    fn wipe(&mut self) {
        let away = if self.is_dark { self.pick(&[&[0, 1][..], &[1, 2], &[0, 2]]) } else { &[] };
        silence(&mut self.rig, away);
        self.run(1_000);
        wipe_nodes(&mut self.rig);
        self.go_back(false);
    }

    fn go_back(&mut self, by_command: bool) {
        let backup = self.pick(&self.backups.clone());
        black_out(&mut self.rig, &if by_command { as_restored(&backup) } else { backup });
        self.is_dark = true;
    }

    fn reopen(&mut self) {
        silence(&mut self.rig, &[]);
        self.run(8_000);
        if self.rig.has_problem("restored") {
            let agreed =
                held_up(&mut self.rig).iter().filter(|it| it.closes_everything).map(|it| it.id).collect();
            self.rig.ask(Request::ResumeDeliveries { agreed }).unwrap();
        }
        self.run(2_000);
        self.is_dark = false;
        let is_fresh =
            |it: &crate::relay::Relay| it.leased_at.is_some_and(|at| self.rig.now - at < seconds(1));
        assert!(self.rig.relays.iter().all(is_fresh), "it needs a person: {:#?}", self.story);
    }

    /// Repeats the oldest request, or gives it up.
    fn settle(&mut self, repeats: bool) {
        self.reopen();
        let Some((phone, (mut request, from))) = self.owed.pop_first() else { return };
        let words = request.words();
        let ids =
            |rig: &mut Rig| Vec::from_iter(held_up(rig).iter().filter(|it| it.what == words).map(|it| it.id));
        if !repeats {
            let agreed = ids(&mut self.rig);
            self.rig.ask(Request::ResumeDeliveries { agreed }).unwrap();
        } else {
            request.set_id(RequestId(self.dice.bytes()));
            self.repeated.insert(phone);
            self.rig.ask(request.clone()).unwrap();
            self.owed.insert(phone, (request, from));
        }
        self.run(1_500);
        assert_eq!(ids(&mut self.rig), [], "p{phone} stays held up: {:#?}", self.story);
        let is_held = gate_of(&self.rig, 0).revocations.is_device_suspended(self.phones[phone]);
        assert!(repeats || !is_held, "p{phone} stays held: {:#?}", self.story);
        self.owed.remove(&phone);
    }

    fn step(&mut self, step: usize) {
        let event = self.dice.below(16);
        self.story.push(format!("event {event}"));
        match event {
            0 if !self.is_dark => {
                self.run(100);
                self.rig.elect();
                self.run(100);
            }
            0..=2 => {
                let log = self.rig.backup();
                black_out(&mut self.rig, &log);
                self.is_dark = true;
            }
            3 | 4 => self.go_back(event == 3),
            5 => self.wipe(),
            6 => self.backups.push(self.rig.backup()),
            7..=10 => self.cut_off(step),
            11 => {
                let key = self.pick(&self.void.clone());
                let request = Request::Restrict(
                    self.rig.restriction(Action::Revoke, vec![device(&format!("p{STEPS}"))]),
                );
                let (_, paper) = self.rig.sign(key, &request);
                self.rig.leave_with_relay(0, paper);
            }
            12 | 13 => self.settle(event == 12),
            _ => self.reopen(),
        }
        let pause = self.pick(&[0, 4, 10, 300]);
        self.run(pause);
    }
}

#[test]
fn no_lease_lacks_the_hold_of_a_kept_request_and_none_is_carried_out_or_revived() {
    for seed in 0..std::env::var("HELD_UP_SEEDS").map_or(40, |count| count.parse().unwrap()) {
        let mut model = Model::new(seed);
        (0..STEPS).for_each(|step| model.step(step));
        model.reopen();
        let held = BTreeSet::from_iter(held_up(&mut model.rig).into_iter().map(|it| it.what));
        assert_eq!(
            held,
            model.owed.values().map(|(request, _)| request.words()).collect(),
            "{:#?}",
            model.story
        );
    }
}
