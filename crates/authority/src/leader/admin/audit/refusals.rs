//! Puts what operators were refused into the audit trail. Every relay keeps every entry for good, and a stolen key can
//! be refused without end. So each key gets only so many entries an hour, and none makes a log entry of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_admin::Error;
use postern_wire::BootTime;

use crate::leader::admin::session::check;
use crate::leader::reign::Reign;
use crate::leader::turn::Turn;
use crate::state::{Issue, Line, OperatorIndex, Verb};

const HOUR: Duration = Duration::from_secs(3_600);
const NAMED_AN_HOUR: usize = 20;
const REASON_CHARS_MAX: usize = 300;

pub(crate) struct Refusal {
    subject: String,
    reason: String,
    is_key_valid: bool,
}

impl Refusal {
    pub(crate) fn of_request(deed: String, error: &Error) -> Self {
        let first_row = error.rows.first().map(|row| format!(": {}", row.message)).unwrap_or_default();
        let reason = error.message.chars().chain(first_row.chars()).take(REASON_CHARS_MAX).collect();
        Self { subject: deed, reason, is_key_valid: true }
    }

    /// Of a key that is revoked or has expired, whose requests are not read.
    pub(crate) fn of_key(error: &Error) -> Self {
        Self { is_key_valid: false, ..Self::of_request("any request".into(), error) }
    }
}

/// Apart for a key that is no longer valid, so that its first call after that is always named.
#[derive(Default)]
pub(crate) struct Refusals(BTreeMap<(OperatorIndex, bool), Hour>);

struct Hour {
    end: BootTime,
    named: usize,
    unnamed: usize,
}

impl Refusals {
    /// Also gives the counts of the hours that are over.
    pub(crate) fn record(&mut self, turn: &Turn, reign: &mut Reign, new: Vec<(OperatorIndex, Refusal)>) {
        // An old log may be wrong about the key. And what bears an operator's name must bear the true time.
        if !reign.opening().is_open() || reign.lacks_time() {
            return;
        }
        let mut note = |by, subject, reason: &str| {
            let at = turn.state.directory.dates().fresh(reign.timekeeping().time(turn).late);
            let line = Line::new(&turn.state.operators, Issue { by, at }, Verb::Refused, subject);
            reign.log.send_along(line.because(reason).into());
        };
        for ((operator, _), hour) in self.0.extract_if(.., |_, hour| hour.end <= turn.now) {
            if hour.unnamed > 0 {
                let subject = format!("{} in the last hour", check::count(hour.unnamed, "more request"));
                note(operator, subject, "");
            }
        }
        for (operator, Refusal { subject, reason, is_key_valid }) in new {
            let hour = self.0.entry((operator, is_key_valid)).or_insert(Hour {
                end: turn.now + HOUR,
                named: 0,
                unnamed: 0,
            });
            if hour.named < if is_key_valid { NAMED_AN_HOUR } else { 1 } {
                hour.named += 1;
                note(operator, subject, &reason);
            } else {
                hour.unnamed += 1;
            }
        }
    }
}
