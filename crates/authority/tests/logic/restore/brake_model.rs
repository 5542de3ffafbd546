//! Mixes elections, blackouts, restores, wipes and changes of keys, and holds the brake to what callers were told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_admin::*;
use postern_authority::{Marks, Snapshot};
use postern_wire::{BootTime, Entropy, Node, PublicKey, RequestId};

use super::confirmed::silence;
use crate::operators::add_operator;
use crate::requests::{DAY_MS, device, grant_rows};
use crate::rig::{Rig, seconds};

const STEPS: usize = 24;
/// What is owed for a sync has a name that starts so.
const LIST: &str = "sync ";

/// What a caller has heard by the time that it hangs up.
#[derive(Default)]
pub(super) struct Heard {
    pub stays_closed: bool,
    pub outcome: Option<Result<Response, Error>>,
}

pub(super) fn ask_briefly(rig: &mut Rig, key: PublicKey, requests: &[Request], patience: Duration) -> Heard {
    let (link, deadline) = (rig.open(postern_wire::Service::Admin, key), rig.now + patience);
    let mut heard = Heard::default();
    for request in requests {
        request.clone().into_frames().into_iter().for_each(|frame| rig.deliver(link, frame));
        heard.outcome = None;
        while rig.now < deadline && heard.outcome.is_none() {
            rig.step();
            for frame in rig.wires.frames.remove(&link).unwrap_or_default() {
                match Exchange::default().take(&frame).unwrap() {
                    Step::Part(Response::HeldUp(marks)) => heard.stays_closed = !marks.is_empty(),
                    Step::Finished(outcome) => heard.outcome = Some(outcome),
                    _ => {}
                }
            }
        }
        if !matches!(heard.outcome, Some(Ok(_))) {
            break;
        }
    }
    rig.authority.closed(&mut rig.wires, rig.now, link);
    match &heard.outcome {
        Some(Err(error)) => heard.stays_closed = error.message.contains("deliveries stay closed"),
        Some(Ok(_)) => heard.stays_closed = false,
        None => {}
    }
    heard
}

/// As the command does it, on nodes that have kept their disks.
pub(super) fn restore_over_data(rig: &mut Rig, backup: &[u8]) {
    let mut marks = rig.authority.marks();
    marks.extend(rig.authority.legacy());
    restore_with(rig, backup, &marks);
}

pub(super) fn restore_with(rig: &mut Rig, backup: &[u8], legacy: &Marks) {
    let mut bytes = Vec::new();
    Snapshot::read(backup).unwrap().into_backup().write(&mut bytes).unwrap();
    rig.take_over(Some(&bytes));
    rig.authority.inherit(legacy);
}

struct Model {
    rig: Rig,
    dice: Entropy,
    backups: Vec<Vec<u8>>,
    /// An admin that is newer than the first backup.
    ada: PublicKey,
    /// A revoker, until someone asks to change her role or to revoke her.
    kim: PublicKey,
    is_kim_sound: bool,
    /// Revoked, expired, for another mission, and unknown.
    void: [PublicKey; 4],
    /// By its phone: what a valid key was told that deliveries stay closed for, and has not been settled.
    owed: BTreeMap<String, (PublicKey, Request)>,
    /// What was given up or repeated, and deliveries have run since.
    settled: BTreeSet<RequestId>,
    /// Restrictions whose repeat was logged, though perhaps no relay has it.
    repeated: BTreeMap<String, RequestId>,
    last_lease: Option<BootTime>,
    /// Most machines have restarted, and a relay has been away ever since.
    is_stuck: bool,
    story: Vec<String>,
}

impl Model {
    fn new(seed: u64, has_lists: bool) -> Self {
        let mut rig = Rig::new(1);
        let phones = Vec::from_iter((0..STEPS).map(|step| format!("p{step}")));
        rig.add_devices("m", &Vec::from_iter(phones.iter().map(String::as_str).chain(["good"])));
        rig.add_devices("other", &["hal"]);
        let listed = Vec::from_iter((0..STEPS).filter(|_| has_lists).map(|step| format!("q{step}")));
        listed.iter().for_each(|name| _ = rig.add_devices("listed", &[name]));
        let [kim, gone] = ["kim", "gone"].map(|name| add_operator(&mut rig, name, Role::Revoker, DAY_MS));
        let (old, rita) = (add_operator(&mut rig, "old", Role::Revoker, 1_000), rig.new_key());
        let (name, role, missions) = ("rita".into(), Role::Revoker, vec!["other".into()]);
        rig.ask(Request::AddOperator(AddOperator { name, key: rita, role, valid_ms: DAY_MS, missions }))
            .unwrap();
        let backups = vec![rig.backup()];
        let ada = add_operator(&mut rig, "ada", Role::Admin, DAY_MS);
        rig.ask(Request::RevokeOperator { name: "gone".into(), reason: String::new() }).unwrap();
        rig.run(seconds(3));
        let void = [gone, old, rita, rig.new_key()];
        let (dice, story) = (Entropy::from_seed(seed), vec![format!("seed {seed}")]);
        let (owed, settled, repeated, last_lease, is_stuck) = Default::default();
        Self {
            rig,
            dice,
            backups,
            ada,
            kim,
            is_kim_sound: true,
            void,
            owed,
            settled,
            repeated,
            last_lease,
            is_stuck,
            story,
        }
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.dice.below(all.len() as u64) as usize].clone()
    }

    fn ask(&mut self, key: PublicKey, request: Request) -> Heard {
        let patience = Duration::from_millis(self.pick(&[300, 1_000, 4_000]));
        let mut heard = ask_briefly(&mut self.rig, key, std::slice::from_ref(&request), patience);
        // A leader that finds its log old starts afresh, and the client follows it.
        if heard.outcome.is_none() && !heard.stays_closed {
            heard = ask_briefly(&mut self.rig, key, std::slice::from_ref(&request), patience);
        }
        let error = heard.outcome.as_ref().map(|it| it.as_ref().err().map(|error| &error.message));
        self.story.push(format!("{:?} by {key:?}: {}, {error:?}", request.deed(), heard.stays_closed));
        heard
    }

    fn cut_power(&mut self) {
        let silent = self.pick(&[&[2][..], &[1, 2], &[0, 1, 2]]);
        self.rig.relays.iter_mut().for_each(|relay| relay.restart());
        silence(&mut self.rig, silent);
        self.is_stuck = true;
    }

    fn cut_off(&mut self, step: usize) {
        let (name, kind) = (format!("p{step}"), self.dice.below(4));
        let key = self.pick(&[self.rig.operator, self.ada, self.kim]);
        let key = if key == self.kim && (kind == 3 || !self.is_kim_sound) { self.ada } else { key };
        let request = match kind {
            0 => Request::Restrict(self.rig.restriction(Action::Revoke, vec![device(&name)])),
            1 => Request::Restrict(self.rig.restriction(Action::Suspend, vec![device(&name)])),
            2 => Request::ChangeMembers(ChangeMembers {
                names: vec![name.clone()],
                leave: Some("m".into()),
                ..Default::default()
            }),
            _ => Request::ReplaceDevice {
                request: RequestId(self.dice.bytes()),
                name: name.clone(),
                reason: String::new(),
                shown: None,
                is_broken: false,
            },
        };
        let heard = self.ask(key, request.clone());
        let is_logged = matches!(heard.outcome, Some(Ok(_)));
        assert!(!self.is_stuck || heard.stays_closed || is_logged, "nothing is closed: {:#?}", self.story);
        if heard.stays_closed {
            self.check();
            self.owed.insert(name, (key, request));
        }
    }

    /// A repeat or a giving-up may have been logged though its caller has hung up.
    fn settle(&mut self, key: PublicKey, request: Request, is_settled: impl Fn(&str, PublicKey) -> bool) {
        let is_in_vain = self.is_stuck;
        let heard = self.ask(key, request);
        if !is_in_vain || matches!(heard.outcome, Some(Ok(_))) {
            self.owed.retain(|name, (owner, _)| !is_settled(name, *owner));
        }
    }

    fn held_up(&mut self) -> Vec<HeldUp> {
        match self.ask(self.rig.root.public(), Request::ResumeDeliveries { agreed: Vec::new() }).outcome {
            Some(Ok(Response::HeldUp(all))) => all,
            _ => Vec::new(),
        }
    }

    fn step(&mut self, step: usize) {
        let (event, admin) = (self.dice.below(20), self.rig.operator);
        let legacy = self.rig.authority.legacy().clone();
        self.story.push(format!("event {event}"));
        match event {
            0 => {
                self.rig.elect();
                self.rig.authority.inherit(&legacy);
                // The rig then has the nodes seem to have run all along.
                self.is_stuck = false;
            }
            1 | 2 => {
                self.cut_power();
                self.rig.take_over(Some(&self.rig.backup()));
                self.rig.authority.inherit(&legacy);
            }
            3 | 4 => {
                self.cut_power();
                let backup = self.pick(&self.backups.clone());
                restore_over_data(&mut self.rig, &backup);
            }
            5 | 6 => self.bring_relays_back(),
            7 => self.backups.push(self.rig.backup()),
            8..=10 => self.cut_off(step),
            11 => {
                let key = self.pick(&self.void.clone());
                let request = self.rig.restriction(Action::Revoke, vec![device("good")]);
                self.ask(key, Request::Restrict(request));
            }
            12 => {
                let first = self.owed.clone().pop_first().filter(|(name, _)| !name.starts_with(LIST));
                if let Some((name, (_, request))) = first {
                    let id =
                        request.cutoff().filter(|_| matches!(request, Request::Restrict(_))).map(|it| it.id);
                    self.repeated.extend(id.map(|id| (name.clone(), id)));
                    self.settle(admin, request, |it, _| it == name);
                }
            }
            13 => {
                let key = self.pick(&[admin, self.kim, self.kim, self.void[2]]);
                let agreed = Vec::from_iter(self.held_up().iter().map(|it| it.id));
                if !agreed.is_empty() {
                    self.repeated.retain(|_, id| !agreed.contains(id));
                    self.settle(key, Request::ResumeDeliveries { agreed }, |_, it| {
                        [admin, it].contains(&key)
                    });
                }
            }
            16 | 17 => self.wipe_nodes(),
            18 | 19 => self.reopen(),
            _ => {
                let (name, key, role, missions) = ("kim".into(), self.kim, Role::Issuer, Vec::new());
                let request = match event {
                    14 => Request::AddOperator(AddOperator { name, key, role, valid_ms: DAY_MS, missions }),
                    _ => Request::RevokeOperator { name, reason: String::new() },
                };
                self.is_kim_sound = false;
                self.ask(admin, request);
            }
        }
        self.check();
    }

    /// Each step has a list of its own, and all come under two keys. A list is owed until that very list is repeated.
    fn sync(&mut self, step: usize) {
        let key = self.pick(&[self.rig.operator, self.ada]);
        let owed = Vec::from_iter(self.owed.keys().filter(|name| name.starts_with(LIST)).cloned());
        if !owed.is_empty() && self.dice.below(3) == 0 {
            let name = self.pick(&owed);
            let (key, request) = self.owed[&name].clone();
            // An earlier list may yet be repeated, and would undo this one.
            return self.settle(key, request, |it, _| it == name && name == owed[0]);
        }
        let rows = grant_rows(&[("good", &format!("q{step}"))]);
        let sync = Some(RequestId(self.dice.bytes()));
        let request = Request::AddGrants(AddGrants { sync, ended_max: Some(usize::MAX), ..rows });
        if self.ask(key, request.clone()).stays_closed {
            self.check();
            self.owed.insert(format!("{LIST}{step:02}"), (key, request));
        }
    }

    /// One relay has been in reach for a moment. Then all machines lose power, and the nodes their data.
    fn wipe_nodes(&mut self) {
        let away = self.pick(&[[0, 1], [1, 2], [0, 2]]);
        silence(&mut self.rig, &away);
        self.rig.run(seconds(1));
        self.check();
        self.cut_power();
        let backup = self.pick(&self.backups.clone());
        restore_with(&mut self.rig, &backup, &Marks::default());
    }

    fn bring_relays_back(&mut self) {
        silence(&mut self.rig, &[]);
        self.is_stuck = false;
        self.rig.run(seconds(8));
    }

    fn check(&mut self) {
        let last = self.rig.relays.iter().filter_map(|relay| relay.leased_at).max();
        let owed = Vec::from_iter(self.owed.keys());
        assert!(owed.is_empty() || last <= self.last_lease, "a lease despite {owed:?}: {:#?}", self.story);
        self.last_lease = self.last_lease.max(last);
    }

    fn reopen(&mut self) {
        self.bring_relays_back();
        self.check();
        let held_up = self.held_up();
        assert!(held_up.iter().all(|it| !it.what.contains("good")), "{held_up:?}: {:#?}", self.story);
        for name in self.owed.keys().map(String::as_str).filter(|it| !it.starts_with(LIST)).chain(["good"]) {
            let state = self.rig.show(name).device.state;
            assert_eq!(state, DeviceState::Invited, "a mark has acted: {:#?}", self.story);
        }
        let agreed = Vec::from_iter(held_up.iter().map(|it| it.id));
        let phones =
            BTreeSet::from_iter(held_up.iter().filter(|it| it.what.contains("device")).map(|it| it.id));
        assert!(phones.is_disjoint(&self.settled), "revived: {held_up:?}: {:#?}", self.story);
        for (name, id) in std::mem::take(&mut self.repeated) {
            let is_lost = self.rig.show(&name).device.state == DeviceState::Invited && !phones.contains(&id);
            assert!(!is_lost, "{name} has lost both its repeat and its mark: {:#?}", self.story);
        }
        self.settled.extend(phones);
        self.backups.push(self.rig.backup());
        self.rig.ask_as(self.rig.root.public(), Request::ResumeDeliveries { agreed }).unwrap();
        self.rig.await_ready();
        self.rig.run(seconds(1));
        self.owed.clear();
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("BRAKE_SEEDS").map_or(40, |count| count.parse().unwrap())
}

#[test]
fn no_lease_follows_the_word_that_deliveries_stay_closed_and_the_root_key_always_reopens() {
    for seed in seeds() {
        let mut model = Model::new(seed, false);
        (0..STEPS).for_each(|step| model.step(step));
        model.reopen();
    }
}

#[test]
fn no_other_list_settles_a_sync() {
    for seed in seeds() {
        let mut model = Model::new(seed, true);
        for step in 0..STEPS {
            model.step(step);
            if model.dice.below(2) == 0 {
                model.sync(step);
                model.check();
            }
        }
        model.reopen();
    }
}
