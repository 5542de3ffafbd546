//! Checks the expiry that a phone gives each bundle against true time. A phone that does not know the
//! time dates a bundle later, and then the history is corrected.

use postern_history::Event;
use postern_wire::{BootId, BundleId, Time};

use crate::clock::{MS, Micros, SECOND, true_time};
use crate::hosts::HostId;
use crate::trace;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Undated(Vec<Late>);

struct Late {
    id: BundleId,
    sender: HostId,
    boot: BootId,
    /// Its place in the history.
    line: usize,
    guess: Time,
    true_expiry: Time,
    /// More than one only if a backup held it undated.
    expiries: Vec<Time>,
}

impl World {
    /// For the bundle that the history has just recorded.
    pub(crate) fn note_date(&mut self, sender: HostId, id: BundleId, expiry: Time, validity: Micros) {
        let true_expiry = true_time(self.now() + validity);
        if self.device(sender).is_some_and(|device| device.knows_time()) {
            return self.check_date(id, expiry, true_expiry);
        }
        let (boot, line) = (self.hosts[sender].clock.boot, self.observer.history.len() - 1);
        self.undated.0.push(Late {
            id,
            sender,
            boot,
            line,
            guess: expiry,
            true_expiry,
            expiries: Vec::new(),
        });
    }

    pub(crate) fn review_dates(&mut self, host: HostId) {
        let mut all = std::mem::take(&mut self.undated);
        for late in all.0.iter_mut().filter(|late| late.sender == host) {
            let Some(device) = self.device(host) else { break };
            let expiry = device.sent(late.id).expect("memory can be read").map(|sent| sent.expires_at);
            let is_new =
                |time: &Time| (device.knows_time() || *time != late.guess) && !late.expiries.contains(time);
            let Some(expiry) = expiry.filter(is_new) else { continue };
            trace::count("bundle dated after it was queued");
            if self.hosts[host].clock.boot == late.boot {
                self.check_date(late.id, expiry, late.true_expiry);
            }
            late.expiries.push(expiry);
            self.correct_history(late.line, late.expiries.iter().min().copied());
        }
        self.undated = all;
    }

    /// The history has one expiry for a bundle: the earliest that it had not passed when it was delivered.
    pub(crate) fn note_delivery(&mut self, id: BundleId, expiry: Time) {
        let late = self.undated.0.iter().find(|late| late.id == id && late.expiries.contains(&expiry));
        let now = true_time(self.now());
        if let Some(late) = late.filter(|late| late.expiries.iter().any(|other| *other <= now)) {
            self.correct_history(late.line, Some(expiry));
        }
    }

    fn correct_history(&mut self, line: usize, expiry: Option<Time>) {
        if let (Event::Sent { expires_at, .. }, Some(expiry)) = (&mut self.observer.history[line], expiry) {
            *expires_at = expiry.0 * MS;
        }
    }

    /// A phone can be no better than the authority's time, and its own monotonic clock since.
    fn check_date(&mut self, id: BundleId, expiry: Time, true_expiry: Time) {
        let errors = self.observer.checkpoints.iter().flat_map(|(at, checkpoint)| {
            [checkpoint.time_early, checkpoint.time_late].map(|bound| bound.abs_diff(true_time(*at).0))
        });
        let allowed_ms = errors.max().unwrap_or(0).min(600_000) + (3 * SECOND + self.now() / 25) / MS;
        if expiry.0.abs_diff(true_expiry.0) > allowed_ms {
            self.fail("dates", format!("{id} was to expire at {true_expiry:?}, and is dated {expiry:?}"));
        }
    }
}
