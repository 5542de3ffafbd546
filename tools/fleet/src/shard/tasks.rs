//! When a shard carries out its tasks: timed ones when they are due, others as the cluster takes them.

use std::time::Duration;

use anyhow::{Result, bail};
use postern_wire::BootTime;

use super::Shard;
use super::phone::Phone;
use crate::clock::{self, Micros};
use crate::order::{Action, Goal, Slot};

/// What one shard may have under way in an untimed phase.
const JOBS_MAX: usize = 24;
const UNANSWERED_MAX: usize = 2_048;
const UNANSWERED_BYTES_MAX: u64 = 32 << 20;
/// Bundles that are queued in one turn, so that sockets are read in between.
const TURN_BUNDLES_MAX: u32 = 128;
const JOB_PERIOD: Duration = Duration::from_millis(20);

pub(super) struct Task {
    pub due: Option<Micros>,
    pub slot: Slot,
    pub action: Action,
}

pub(super) struct Job {
    slot: Slot,
    end: End,
}

#[derive(Clone, Copy, PartialEq)]
enum End {
    Joined,
    Learnt { grants: u32 },
    CaughtUp,
    Answered,
}

impl Shard {
    pub(super) fn queue(&mut self, task: Task) {
        if task.due.is_none() && matches!(task.action, Action::Send { .. }) {
            self.phones[task.slot as usize].sends_ahead += 1;
        }
        self.tasks.push_back(task);
    }

    /// Returns when to come again.
    pub(super) fn start_tasks(&mut self, behind: Duration) -> Result<BootTime> {
        let mut allowance = TURN_BUNDLES_MAX;
        while let Some(task) = self.tasks.front() {
            match task.due {
                _ if allowance == 0 || self.stirred.len() >= super::TURN_PHONES_MAX => {
                    return Ok(BootTime::now());
                }
                Some(due) if due + clock::micros(behind) > clock::now() => {
                    return Ok(BootTime::now() + clock::until(due).min(JOB_PERIOD));
                }
                None if !self.has_room_for(task.slot) => break,
                _ => {}
            }
            let mut task = self.tasks.pop_front().expect("it was just seen");
            if let Action::Send { bytes, count, .. } = &mut task.action {
                let this_turn = (*count)
                    .min(allowance)
                    .min((UNANSWERED_BYTES_MAX / 8 / u64::from(*bytes).max(1)).max(1) as u32);
                let later = std::mem::replace(count, this_turn) - this_turn;
                allowance -= this_turn;
                if later > 0 {
                    let mut rest = Task { action: task.action.clone(), ..task };
                    if let Action::Send { count, .. } = &mut rest.action {
                        *count = later;
                    }
                    self.tasks.push_front(rest);
                } else if task.due.is_none() {
                    self.phones[task.slot as usize].sends_ahead -= 1;
                }
            }
            self.start(task)?;
        }
        Ok(BootTime::now() + if self.jobs.is_empty() { Duration::from_secs(1) } else { JOB_PERIOD })
    }

    /// A job that makes no headway is left behind, since the workload may have stopped the cluster.
    pub(super) fn end_jobs(&mut self) -> Result<()> {
        let now = BootTime::now();
        for job in std::mem::take(&mut self.jobs) {
            let phone = &mut self.phones[job.slot as usize];
            let stuck = now - phone.headway_at > job.end.patience();
            match job.end {
                end if end.has_come(phone) => {}
                _ if !stuck => {
                    self.jobs.push(job);
                    continue;
                }
                End::Joined => bail!("a device could not join: {}", phone.plight()),
                End::Learnt { grants } => {
                    let heard = phone.grants_heard;
                    bail!("a device heard of only {heard} of its {grants} grants: {}", phone.plight())
                }
                End::Answered => {
                    self.world.observer.warn(format!("an untimed send was not answered: {}", phone.plight()))
                }
                End::CaughtUp => {}
            }
            phone.on_errand = false;
            self.stir(job.slot);
        }
        Ok(())
    }

    fn has_room_for(&self, slot: Slot) -> bool {
        let outboxes = || self.jobs.iter().map(|job| &self.phones[job.slot as usize].outbox);
        (self.jobs.len() < JOBS_MAX || self.jobs.iter().any(|job| job.slot == slot))
            && outboxes().map(|outbox| outbox.unanswered()).sum::<usize>() < UNANSWERED_MAX
            && outboxes().map(|outbox| outbox.bytes()).sum::<u64>() < UNANSWERED_BYTES_MAX
    }

    fn start(&mut self, Task { due, slot, action }: Task) -> Result<()> {
        let (phone, now) = (&mut self.phones[slot as usize], clock::now());
        let end = match action {
            Action::Join => Some(End::Joined),
            Action::Learn { grants } => Some(End::Learnt { grants }),
            Action::Online | Action::Recover => Some(End::CaughtUp),
            Action::Send { .. } => Some(End::Answered),
            _ => None,
        };
        if let Some(due) = due {
            self.world.observer.phase_of(due).lag.record(due, now);
        } else if let Some(end) = end.filter(|_| self.jobs.iter().all(|job| job.slot != slot)) {
            (phone.on_errand, phone.headway_at) = (end != End::CaughtUp, BootTime::now());
            self.jobs.push(Job { slot, end });
        }
        phone.act(action, due.unwrap_or(now), &mut self.world)?;
        self.stir(slot);
        Ok(())
    }
}

impl End {
    fn has_come(self, phone: &Phone) -> bool {
        match self {
            Self::Joined => phone.has_joined(),
            Self::Learnt { grants } => phone.grants_heard >= grants,
            Self::CaughtUp => phone.meets(Goal::CaughtUp),
            Self::Answered => phone.is_answered(),
        }
    }

    fn patience(self) -> Duration {
        Duration::from_secs(if self == Self::CaughtUp { 5 } else { 60 })
    }
}
