//! What happened to a phone during one reconnect, step by step.

use std::rc::Rc;

use postern_wire::pb::to_device::Kind;

use crate::clock::{self, Micros};
use crate::report::Step;

/// Beyond that, the last step takes all further time.
const STEPS_MAX: usize = 64;

pub(super) struct Trail {
    steps: Vec<Step<&'static str, Rc<str>>>,
    /// When the last step ended.
    through: Micros,
}

impl Trail {
    pub(super) fn begin(due: Micros) -> Self {
        let mut trail = Self { steps: vec![], through: due };
        trail.add("start", &Rc::default(), due);
        trail
    }

    /// The time since the last step went on waiting for this one, until it `came`, and then on the driver.
    pub(super) fn add(&mut self, what: &'static str, relay: &Rc<str>, came: Micros) {
        let now = clock::now().max(self.through);
        let came = came.clamp(self.through, now);
        let (waited_us, driver_us) = (came - self.through, now - came);
        self.through = now;
        let is_full = self.steps.len() >= STEPS_MAX;
        match self.steps.last_mut().filter(|last| is_full || (last.what, &last.relay) == (what, relay)) {
            Some(last) => {
                (last.waited_us, last.driver_us) = (last.waited_us + waited_us, last.driver_us + driver_us)
            }
            None => {
                let what = if self.steps.len() + 1 == STEPS_MAX { "more" } else { what };
                self.steps.push(Step { what, relay: relay.clone(), waited_us, driver_us })
            }
        }
    }

    pub(super) fn see(&mut self, frame: &Kind, relay: &Rc<str>, came: Micros) {
        let what = match frame {
            Kind::Welcome(welcome) if welcome.serving => "welcome",
            Kind::Welcome(_) => "redirect",
            Kind::Directory(_) | Kind::Reminders(_) | Kind::Synced(_) => "grants",
            Kind::Parcel(_) | Kind::Packed(_) | Kind::Download(_) => "mail",
            Kind::Verdict(verdict) if verdict.delayed != 0 => verdict.delayed().as_str_name(),
            Kind::Verdict(_) => "verdict",
            Kind::Dismissal(dismissal) => dismissal.reason().as_str_name(),
            _ => return,
        };
        self.add(what, relay, came);
    }

    pub(super) fn end(mut self) -> Vec<Step> {
        self.add("end", &Rc::default(), clock::now());
        let owned = |Step { what, relay, waited_us, driver_us }: Step<&str, Rc<str>>| {
            let what = what.trim_start_matches("REASON_").to_lowercase();
            Step { what, relay: relay.to_string(), waited_us, driver_us }
        };
        self.steps.into_iter().map(owned).collect()
    }
}
