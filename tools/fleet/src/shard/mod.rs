//! One thread that plays many devices over one reactor.

mod arrivals;
mod distance;
mod files;
mod links;
mod observer;
mod outbox;
mod phone;
mod source;
mod tap;
mod tasks;
mod thief;
mod trail;
mod undated;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError};
use std::time::Duration;

use anyhow::{Context, Result};
use postern_history::Event;
use postern_net::{Reactor, Routes};
use postern_wire::{BootTime, BundleId, Entropy, Network, SigningKey};

use self::links::Links;
use self::observer::Observer;
use self::phone::Phone;
use self::tap::Tap;
use self::tasks::{Job, Task};
use crate::clock::{self, Micros};
use crate::order::{Brief, Goal, Invited, Note, Order, Slot};

/// Beyond this many waiting tasks the shard takes no more orders.
const TASKS_MAX: usize = 16_384;
/// Phones that tasks stir in one turn, and that alarms do. A relay drops a caller that connects and stays silent, so a
/// shard that has fallen behind must finish its dials before it begins more.
const TURN_PHONES_MAX: usize = 128;
const GOAL_PERIOD: Duration = Duration::from_millis(10);
const STRAGGLERS_MAX: usize = 3;

pub(crate) struct Shard {
    world: World,
    phones: Vec<Phone>,
    notes: Sender<Note>,
    tasks: VecDeque<Task>,
    /// Untimed tasks that have begun and are not done.
    jobs: Vec<Job>,
    alarms: BinaryHeap<Reverse<(BootTime, Slot)>>,
    /// The phones to poll in this turn.
    stirred: Vec<Slot>,
    awaited: Option<Awaited>,
}

/// All that a phone touches beside itself.
struct World {
    links: Links,
    tap: Tap,
    observer: Observer,
    entropy: Entropy,
    /// [`clock::boot`], as of this turn.
    boot: Micros,
}

impl World {
    fn time_of(&self, moment: BootTime) -> Micros {
        self.boot + clock::micros(moment.0)
    }
}

struct Awaited {
    token: u64,
    goal: Goal,
    look_at: BootTime,
}

impl Shard {
    /// Each device dials under its own key, so the reactor's is never used.
    pub(crate) fn reactor() -> Result<Reactor> {
        Ok(Reactor::new(&SigningKey::generate(&mut Entropy::from_os()), Routes::default())?)
    }

    pub(crate) fn new(reactor: Reactor, brief: Brief, notes: Sender<Note>) -> Result<Self> {
        let mut world = World {
            links: Links::new(reactor, brief.relays),
            tap: Tap::default(),
            observer: Observer::create(&brief.history_file)?,
            entropy: Entropy::from_os(),
            boot: clock::boot(),
        };
        let round_trips =
            HashMap::<_, _>::from_iter(brief.round_trips.into_iter().map(|(zone, it)| (zone, Rc::new(it))));
        let phone = |(slot, Invited { name, zone, invite }): (Slot, Invited)| {
            let round_trips = round_trips.get(&zone).cloned().unwrap_or_default();
            let home = brief.homes.as_ref().map(|homes| homes.join(slot.to_string()));
            Phone::create(slot, &name, &invite, home, round_trips, brief.habits, &mut world)
                .with_context(|| format!("making {name}"))
        };
        let phones = (0..).zip(brief.devices).map(phone).collect::<Result<_>>()?;
        let (tasks, jobs, alarms, stirred) = Default::default();
        Ok(Self { world, phones, notes, tasks, jobs, alarms, stirred, awaited: None })
    }

    pub(crate) fn run(mut self, orders: &Receiver<Vec<Order>>) -> Result<()> {
        loop {
            while self.tasks.len() < TASKS_MAX {
                match orders.try_recv() {
                    Ok(batch) => {
                        for order in batch {
                            if self.obey(order)?.is_break() {
                                return Ok(());
                            }
                        }
                    }
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return Ok(()),
                }
            }
            self.end_jobs()?;
            // Tasks and alarms wait for the frames that came before they were due. Otherwise the phones of a shard that
            // is behind give up on answers that lie unread, and their new dials keep it from ever reading those.
            let behind = self.world.links.reactor.delay(BootTime::now());
            let tasks_due = self.start_tasks(behind)?;
            self.ring_alarms(behind);
            self.poll_phones()?;
            self.report_goal()?;

            let alarm = self.alarms.peek().map(|Reverse((at, _))| *at);
            let goal = self.awaited.as_ref().map(|awaited| awaited.look_at);
            self.world.links.wait([alarm, goal].into_iter().flatten().fold(tasks_due, BootTime::min))?;
            self.read_sockets()?;
        }
    }

    /// Polls each phone as soon as its link has been read, so that the reactor's time slice counts that work.
    fn read_sockets(&mut self) -> Result<()> {
        self.world.boot = clock::boot();
        let mut visited = None;
        while let Some(event) = self.world.links.next_event() {
            if visited.replace(event.link()).is_some_and(|link| link != event.link()) {
                self.poll_phones()?;
            }
            if let Some(slot) = self.world.links.owner(event.link()) {
                self.phones[slot as usize].take(event, &mut self.world);
                self.stir(slot);
            }
        }
        self.poll_phones()
    }

    fn obey(&mut self, order: Order) -> Result<ControlFlow<()>> {
        match order {
            Order::Task { due, slot, action } => self.queue(Task { due, slot, action }),
            Order::Phase(start) => self.world.observer.begin_phase(start),
            Order::Await { token, goal: Goal::Abandon } => {
                let goal = self.awaited.take().map_or(Goal::Idle, |awaited| awaited.goal);
                let stragglers = self.phones.iter_mut().filter(|phone| !phone.meets(goal));
                let plights = stragglers.take(STRAGGLERS_MAX).map(Phone::plight).collect();
                self.reached(token, plights)?;
            }
            Order::Await { token, goal } => {
                self.awaited = Some(Awaited { token, goal, look_at: BootTime::now() });
                if goal == Goal::CaughtUp {
                    for slot in 0..self.phones.len() as Slot {
                        self.phones[slot as usize].ask_again();
                        self.stir(slot);
                    }
                }
            }
            Order::Condemned(slot) => self.phones[slot as usize].condemn(),
            Order::Committed { slot, device } => {
                self.phones[slot as usize].hear_of_commit(device);
                self.stir(slot);
            }
            Order::Orphans(files) => {
                for phone in &mut self.phones {
                    for ((id, _), is_away) in files.iter().filter(|((_, to), _)| **to == *phone.name) {
                        match is_away {
                            true => phone.orphans.insert(BundleId(*id)),
                            false => phone.orphans.remove(&BundleId(*id)),
                        };
                    }
                }
            }
            Order::Finish => {
                self.phones.iter_mut().for_each(|phone| phone.end_reconnect(false, &mut self.world));
                self.record_gaps();
                self.world.tap.finish(&mut self.world.observer);
                let _ = self.notes.send(Note::Figures(self.world.observer.finish()?));
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn stir(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.phones[slot as usize].stirred, true) {
            self.stirred.push(slot);
        }
    }

    fn ring_alarms(&mut self, behind: Duration) {
        let (now, most) = (BootTime::now(), self.stirred.len() + TURN_PHONES_MAX);
        while self.stirred.len() < most
            && let Some(&Reverse((at, slot))) =
                self.alarms.peek().filter(|Reverse((at, _))| *at + behind <= now)
        {
            self.alarms.pop();
            if self.phones[slot as usize].alarm.take_if(|alarm| *alarm == at).is_some() {
                self.stir(slot);
            }
        }
    }

    fn poll_phones(&mut self) -> Result<()> {
        for slot in std::mem::take(&mut self.stirred) {
            let phone = &mut self.phones[slot as usize];
            phone.stirred = false;
            let due = phone.poll(&mut self.world).with_context(|| format!("playing {}", phone.name))?;
            if let Some(due) = due.filter(|due| phone.alarm.is_none_or(|alarm| *due < alarm)) {
                phone.alarm = Some(due);
                self.alarms.push(Reverse((due, slot)));
            }
            // Otherwise its frames would wait for every other phone of this turn.
            self.world.links.reactor.flush();
        }
        Ok(())
    }

    fn report_goal(&mut self) -> Result<()> {
        let now = BootTime::now();
        let Some(awaited) = self.awaited.as_mut().filter(|awaited| awaited.look_at <= now) else {
            return Ok(());
        };
        awaited.look_at = now + GOAL_PERIOD;
        let (token, goal) = (awaited.token, awaited.goal);
        if self.tasks.is_empty() && self.jobs.is_empty() && self.phones.iter().all(|phone| phone.meets(goal))
        {
            self.awaited = None;
            self.reached(token, vec![])?;
        }
        Ok(())
    }

    fn record_gaps(&mut self) {
        for gap in arrivals::take_gaps() {
            let [since, at] = [gap.start, gap.end].map(|moment| self.world.time_of(moment));
            self.world.observer.record(Event::Unwatched { at, since });
        }
    }

    fn reached(&mut self, token: u64, stragglers: Vec<String>) -> Result<()> {
        self.record_gaps();
        self.world.observer.flush()?;
        let orphans = Vec::from_iter(self.phones.iter().flat_map(Phone::forgotten_files));
        if !orphans.is_empty() {
            let _ = self.notes.send(Note::Orphans(orphans));
        }
        let _ = self.notes.send(Note::Reached { token, stragglers });
        Ok(())
    }
}
