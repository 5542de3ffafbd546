//! The end of every run: undo all faults, bring everyone online and settle, so that a loss shows.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Context, Result};
use postern_admin::{Attested, Request, RevocationReport};
use postern_faults::snapshot_dir;
use postern_history::{Event, check_folder};

use super::Run;
use crate::order::{Action, Goal, Order};
use crate::report::{Outcome, Report, Wait, phase_reports};
use crate::{clock, lock, search_into};

impl Run<'_> {
    /// Plays the rest of the workload and the finale, checks the history, and writes `report.json`.
    pub fn finish(mut self) -> Result<Outcome> {
        let stop = self.options.stop_before.clone();
        self.play(stop.as_deref())?;
        let is_whole = self.events.peek().is_none();
        let mut settled = true;
        if is_whole {
            self.begin_phase("finale".into(), false)?;
            // Now, while the queues are full, and again at the end.
            self.search()?;
            settled = self.recover()?;
        }
        let end = clock::now();
        self.shared.check()?;
        if is_whole && settled {
            self.record_reports()?;
        }
        let mut figures = self.shared.crew.finish()?;
        self.shared.share.zone(self.workload).into_iter().for_each(|zone| figures.ascribe_to(zone));
        let figures = self.shared.meeting.pool(figures)?;
        if is_whole {
            self.search()?;
        }
        self.shared.flush_history()?;

        let (mut outages, mut usage, mut nodes) = Default::default();
        let (mut fault_lag, mut cluster_nodes) = (0, Vec::new());
        if let Some(own) = self.own.take() {
            (outages, fault_lag) = own.faults.account();
            (usage, nodes) = own.sampler.finish();
            cluster_nodes = own.cluster.nodes();
            cluster_nodes.iter().try_for_each(|node| own.cluster.kill(&node.name))?;
        }
        let mut has_panicked = false;
        for node in &cluster_nodes {
            for panic in node.panics().with_context(|| format!("reading {}", node.log.display()))? {
                self.shared.warn(format!("{} panicked at {panic}", node.name));
                has_panicked = true;
            }
        }
        let history = self.options.history_dir();
        let check_began = Instant::now();
        let check = (is_whole && self.shared.share.count == 1)
            .then(|| {
                self.shared.say(format_args!("checking the history"));
                check_folder(&history, &self.options.check)
            })
            .transpose()?;
        // A repair may outlast its wait while a fault is in force, but a phone that never settles is a failure.
        let has_timed_out = |wait: &Wait| wait.op == "settle" && wait.timed_out;
        let settled = settled && !self.phases.iter().flat_map(|phase| &phase.waits).any(has_timed_out);
        let report = Report {
            version: 1,
            workload: self.workload.layout.name.clone(),
            seed: self.workload.layout.seed,
            devices: self.workload.devices.len(),
            grants: self.workload.grants.len(),
            passed: settled && !has_panicked && check.as_ref().is_none_or(postern_history::Report::passed),
            setup: self.setup.clone(),
            phases: phase_reports(&self.phases, end, &figures, &outages, &usage),
            revocations: lock(&self.operator.times).clone(),
            fault_lag_ms_max: fault_lag as f64 / 1e3,
            warnings: self.shared.warnings().into_iter().chain(figures.warnings).collect(),
            check,
            check_s: check_began.elapsed().as_secs_f64(),
            nodes,
            usage,
        };
        let file = self.options.out.join("report.json");
        std::fs::write(&file, serde_json::to_string_pretty(&report)? + "\n")
            .with_context(|| format!("writing {}", file.display()))?;
        if report.passed && !self.options.keep_data {
            for data in cluster_nodes.iter().flat_map(|node| [node.data.clone(), snapshot_dir(node)]) {
                let _ = std::fs::remove_dir_all(data);
            }
            if self.options.sqlite {
                let _ = std::fs::remove_dir_all(self.options.homes_dir());
            }
        }
        Ok(Outcome { report, history })
    }

    fn recover(&mut self) -> Result<bool> {
        let timeout = self.options.final_timeout;
        if let Some(own) = &self.own {
            own.faults.undo_all()?;
        }
        let errands_done = self.errands.await_all(timeout);
        if !errands_done {
            self.shared
                .warn(format!("a grant or a revocation was not done {timeout:?} after the last fault"));
        }
        self.await_repair(timeout)?;
        for device in 0..self.workload.devices.len() as u32 {
            self.shared.crew.tell(device, |slot| Order::Task { due: None, slot, action: Action::Recover });
        }
        self.shared.crew.reach(Goal::Idle, None)?;
        Ok(self.settle(timeout)? && errands_done)
    }

    /// Only the share that plays the operator knows of any revocation.
    fn record_reports(&self) -> Result<()> {
        let numbers: BTreeSet<_> = lock(&self.operator.times).iter().map(|time| time.number).collect();
        let mut admin = self.shared.admin();
        for number in numbers {
            let signed: Attested<RevocationReport> = admin
                .ask(Request::RevocationReport { number })
                .with_context(|| format!("fetching report {number}"))?;
            for account in &signed.verify(admin.profile().root)?.devices {
                self.shared.record(Event::reported(clock::now(), number, account));
            }
        }
        Ok(())
    }

    fn search(&self) -> Result<()> {
        let Some(own) = &self.own else { return Ok(()) };
        let (bytes, found) =
            search_into(own.cluster.dir(), &self.options.history_dir().join("search.jsonl"))?;
        self.shared.say(format_args!(
            "searched {} MB of the nodes' files: {} hold plaintext",
            bytes >> 20,
            found.len()
        ));
        Ok(())
    }
}
