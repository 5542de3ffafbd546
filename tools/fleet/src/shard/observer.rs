//! A shard's history file and figures.

use std::path::Path;

use anyhow::Result;
use postern_history::Event;
use postern_wire::pb::to_device::Kind;

use crate::clock::Micros;
use crate::recorder::Recorder;
use crate::report::{Delay, Figures, PhaseFigures, Reconnect};

const WARNINGS_MAX: usize = 5;

pub(super) struct Observer {
    /// Its share and thread, as in its file's name.
    pub shard: String,
    recorder: Recorder,
    figures: Figures,
    phase_starts: Vec<Micros>,
}

impl Observer {
    pub(super) fn create(history_file: &Path) -> Result<Self> {
        Ok(Self {
            shard: history_file.file_stem().unwrap_or_default().to_string_lossy().into(),
            recorder: Recorder::create(history_file)?,
            figures: Figures::default(),
            phase_starts: vec![],
        })
    }

    pub(super) fn record(&mut self, event: Event<&str>) {
        self.recorder.record(event);
    }

    pub(super) fn begin_phase(&mut self, start: Micros) {
        self.phase_starts.push(start);
    }

    pub(super) fn phase_of(&mut self, time: Micros) -> &mut PhaseFigures {
        self.figures.phase(self.phase_starts.partition_point(|start| *start <= time).saturating_sub(1))
    }

    /// Counts the frames that make the library try again.
    pub(super) fn count_setbacks(&mut self, frame: &Kind, at: Micros) {
        let mut count = |what: String| *self.phase_of(at).setbacks.entry(what).or_default() += 1;
        match frame {
            Kind::Answers(answers) => answers.refused.iter().for_each(|it| count(it.reason().code())),
            Kind::Dismissal(dismissal) => count(format!("dismissed: {}", dismissal.reason().code())),
            Kind::Verdict(verdict) if verdict.delayed != 0 => {
                count(format!("delayed: {}", verdict.delayed().code()))
            }
            Kind::Welcome(welcome) if !welcome.serving => count("redirected".into()),
            Kind::Resubmit(_) => count("resubmit".into()),
            _ => {}
        }
    }

    pub(super) fn add_reconnect(&mut self, reconnect: Reconnect) {
        self.figures.reconnects.push(reconnect);
    }

    pub(super) fn add_delay(&mut self, delay: Delay) {
        self.figures.delays.push(delay);
    }

    pub(super) fn warn(&mut self, warning: String) {
        if self.figures.warnings.len() < WARNINGS_MAX {
            self.figures.warnings.push(warning);
        }
    }

    pub(super) fn flush(&mut self) -> Result<()> {
        self.recorder.flush()
    }

    pub(super) fn finish(&mut self) -> Result<Figures> {
        self.flush()?;
        Ok(std::mem::take(&mut self.figures))
    }
}
