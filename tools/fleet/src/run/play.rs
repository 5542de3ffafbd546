//! Reads the events, and hands each to the thread that carries it out.

use std::mem::discriminant;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use postern_admin::Fill;
use postern_history::{Event as Line, Subjects};
use postern_workload::{Alert, Event, Fault, Lane, Send, Target};

use super::Run;
use crate::clock::{self, Micros};
use crate::operator::{Errand, Revocation};
use crate::order::{Action, Addressees, Goal, Order};
use crate::report::{Phase, Wait};

/// Timed events are handed out between this and twice this before they are due.
const LEAD: Micros = 250_000;
/// A timed phase starts this long after it is read, so that its first events are on time too.
const PHASE_LEAD: Micros = 20_000;
/// An untimed phase waits this long for the operator, which covers waiting out a silent relay.
const ERRAND_PATIENCE: Duration = Duration::from_secs(30);
/// Status rests on relays' reports, so just after a fault it may still show the time before.
const REPAIR_STEADY: Duration = Duration::from_millis(1_500);
const STRAGGLERS_SHOWN: usize = 8;

impl Run<'_> {
    pub(super) fn play(&mut self, until_phase: Option<&str>) -> Result<()> {
        let stops =
            |event: &Event| matches!(event, Event::Phase { name, .. } if Some(&name[..]) == until_phase);
        while let Some(event) = self.events.next_if(|event| !event.as_ref().is_ok_and(stops)) {
            self.perform(event?)?;
        }
        self.await_dispatched()
    }

    /// Plays other events than the workload's, and takes each only when it is nearly due. They go on
    /// in the present phase unless they start one. A cut or a node's skew must also occur in the workload.
    pub fn play_events(&mut self, events: impl IntoIterator<Item = Event>) -> Result<()> {
        events.into_iter().try_for_each(|event| self.perform(event))?;
        self.await_dispatched()
    }

    pub(super) fn begin_phase(&mut self, name: String, timed: bool) -> Result<()> {
        self.await_dispatched()?;
        if self.options.cued.contains(&name) {
            self.shared.say(format_args!("awaiting the cue for {name}"));
            std::io::stdin().lines().next().context("standard input has ended before a cue")??;
        }
        let start = self.shared.meeting.agree_on_start(if timed { PHASE_LEAD } else { 0 })?;
        if !timed {
            clock::sleep_until(start);
        }
        self.shared.say(format_args!("phase {name}"));
        self.shared.record(Line::Phase { at: start, name: &name, timed });
        self.shared.crew.tell_all(|| Order::Phase(start));
        self.phases.push(Phase { name, timed, start, last_due: start, waits: vec![] });
        self.latest_due = start;
        Ok(())
    }

    /// Waits until every event so far has had its turn.
    pub(super) fn await_dispatched(&mut self) -> Result<()> {
        self.shared.crew.flush();
        clock::sleep_until(self.latest_due);
        self.faults.await_all(Duration::MAX);
        if self.under_way.take().is_some() {
            self.errands.await_all(ERRAND_PATIENCE);
            self.shared.crew.reach(Goal::Idle, None)?;
            self.shared.meeting.meet(true)?;
        }
        self.shared.check()
    }

    fn perform(&mut self, event: Event) -> Result<()> {
        if matches!(event, Event::Phase { .. }) {
            return self.dispatch(event, None);
        }
        if self.phases.is_empty() {
            self.begin_phase("main".into(), true)?;
        }
        let phase = self.phases.last_mut().expect("a phase has begun");
        let due = event.t().filter(|_| phase.timed).map(|t| phase.start + t * 1_000);
        if let Some(due) = due {
            (self.latest_due, phase.last_due) = (due, due);
            while due > clock::now() + 2 * LEAD {
                self.shared.crew.flush();
                self.shared.check()?;
                clock::sleep_until((due - LEAD).min(clock::now() + 4 * LEAD));
            }
        } else if self.under_way != Some(discriminant(&event))
            || matches!(event, Event::Fault(_) | Event::Revoke { .. })
        {
            // Untimed events of one kind overlap. One of another kind waits until they are done.
            self.await_dispatched()?;
            self.under_way = event.t().map(|_| discriminant(&event));
        }
        self.dispatch(event, due)
    }

    pub(super) fn dispatch(&mut self, event: Event, due: Option<Micros>) -> Result<()> {
        let at = || due.unwrap_or_else(clock::now);
        match event {
            Event::Phase { name, timed } => self.begin_phase(name, timed)?,
            Event::Online { devices, .. } => self.assign(&devices, due, Action::Online)?,
            Event::Offline { devices, abrupt, .. } => {
                self.assign(&devices, due, Action::Offline { abrupt })?
            }
            Event::Send(Send { from, to, bytes, valid_s, count, lane, .. }) => {
                let action = Action::Send { to: Addressees::Names(to), bytes, valid_s, count, lane };
                self.shared.crew.tell(self.index_of(&from)?, |slot| Order::Task { due, slot, action });
            }
            Event::Alert(Alert { from, audience, bytes, valid_s, .. }) => {
                let fill: Fill = audience.parse().map_err(anyhow::Error::msg)?;
                let members =
                    self.workload.devices.iter().filter(|it| fill.covers(&it.zone)).map(|it| &it.name);
                let others = members.filter(|name| **name != from && !self.revoked.contains(*name));
                let to = Addressees::Audience(audience, others.cloned().collect());
                self.assign(&[from], due, Action::Send { to, bytes, valid_s, count: 1, lane: Lane::Urgent })?
            }
            Event::Hostile { t, devices, mode } => {
                self.assign(&devices, due, Action::Hostile(mode))?;
                self.shared.record(Line::Hostile { at: at(), t: t as f64, devices, mode: mode.to_string() });
            }
            Event::Link { t, devices, kbit_s, rtt_ms } => {
                self.assign(&devices, due, Action::Link { kbit_s, rtt_ms })?;
                let [kbit_s, rtt_ms] = [kbit_s, rtt_ms].map(|value| value.map(|value| value as f64));
                self.shared.record(Line::Link { at: at(), t: t as f64, devices, kbit_s, rtt_ms });
            }
            Event::Grant { edges, valid_s, .. } => {
                self.operator.submit(at(), Errand::Grant { edges, valid_s }, self.errands.issue());
            }
            Event::Revoke { devices, edges, .. } => {
                self.revoked.extend(devices.iter().cloned());
                let revocation = Revocation {
                    devices: devices.iter().map(|name| self.index_of(name)).collect::<Result<_>>()?,
                    recipients: edges.iter().map(|(_, to)| self.index_of(to)).collect::<Result<_>>()?,
                    subjects: Subjects { devices, edges: edges.into_iter().map(Into::into).collect() },
                    phase: self.phases.last().map(|phase| phase.name.clone()).unwrap_or_default(),
                };
                self.operator.submit(at(), Errand::Revoke(revocation), self.errands.issue());
            }
            Event::Fault(Fault { t, action, target: Target::Device(name), ms, .. }) => {
                self.assign(&[name], due, Action::Fault { t, action, ms })?;
            }
            Event::Fault(fault) => match &self.own {
                Some(own) => own.faults.submit(at(), fault, self.faults.issue()),
                None => self.shared.warn(format!(
                    "skipped {} {} at {} ms: this run did not start the nodes",
                    fault.action, fault.target, fault.t
                )),
            },
            Event::Settle { timeout_s } => self.settle(Duration::from_secs(timeout_s)).map(drop)?,
            Event::AwaitRepair { timeout_s } => self.await_repair(Duration::from_secs(timeout_s))?,
        }
        Ok(())
    }

    /// A verdict speaks only for what was accepted before it was asked for, so outboxes come first.
    pub(super) fn settle(&mut self, timeout: Duration) -> Result<bool> {
        let (began, mut done) = (Instant::now(), true);
        for goal in [Goal::Answered, Goal::CaughtUp] {
            let stragglers = self.shared.crew.reach(goal, Some(began + timeout))?;
            done = self.shared.meeting.meet(stragglers.is_none())?;
            if let Some(stragglers) = stragglers {
                let shown = stragglers[..stragglers.len().min(STRAGGLERS_SHOWN)].join("; ");
                self.shared.warn(format!("settling timed out after {timeout:?}: {shown}"));
            }
            if !done {
                break;
            }
        }
        self.end_wait("settle", began, done);
        Ok(done)
    }

    pub(super) fn await_repair(&mut self, timeout: Duration) -> Result<()> {
        let (began, mut admin) = (Instant::now(), self.shared.admin());
        admin.set_timeout(Duration::from_secs(2));
        let (mut last_short, mut obstacle) = (began, None);
        // A starved driver can oversleep the steady time, which shows no repair.
        while self.shared.share.leads()
            && (obstacle.is_some() || last_short.elapsed() < REPAIR_STEADY)
            && began.elapsed() < timeout
        {
            obstacle = match admin.status() {
                Ok(status) if status.copies.partitions > 0 && status.copies.short_of_copies == 0 => None,
                Ok(status) => {
                    let problems: Vec<_> =
                        status.problems.iter().take(STRAGGLERS_SHOWN).map(|it| &it.message[..]).collect();
                    Some(format!("{:?}; {}", status.copies, problems.join("; ")))
                }
                Err(error) => Some(error.to_string()),
            };
            if obstacle.is_some() {
                last_short = Instant::now();
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        let done = self.shared.meeting.meet(obstacle.is_none())?;
        if let Some(obstacle) = obstacle {
            self.shared.warn(format!("repair timed out after {timeout:?}: {obstacle}"));
        }
        self.end_wait("await_repair", began, done);
        Ok(())
    }

    fn end_wait(&mut self, op: &'static str, began: Instant, done: bool) {
        let seconds = began.elapsed().as_secs_f64();
        self.shared.say(format_args!("{op} took {seconds:.2} s"));
        self.shared.record(Line::<&str>::Settled { at: clock::now(), timed_out: !done });
        self.phases.last_mut().expect("a phase has begun").waits.push(Wait { op, seconds, timed_out: !done });
    }

    fn assign(&self, devices: &[String], due: Option<Micros>, action: Action) -> Result<()> {
        for name in devices {
            self.shared.crew.tell(self.index_of(name)?, |slot| Order::Task {
                due,
                slot,
                action: action.clone(),
            });
        }
        Ok(())
    }

    fn index_of(&self, name: &str) -> Result<u32> {
        self.workload.index_of(name).with_context(|| format!("there is no device {name:?}"))
    }
}
