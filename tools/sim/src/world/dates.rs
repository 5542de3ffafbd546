//! Checks the time in each checkpoint, and the expiry that a phone gives each bundle, against true time. A phone
//! that does not know the time dates a bundle later, and then the history is corrected.

use postern_device::State;
use postern_history::Event;
use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::pb::to_device::Kind;
use postern_wire::{BootId, BundleId, Header, IdMap, Message, Service, Time, TimeBounds, pb};

use crate::clock::{MS, Micros, SECOND, true_time, unix};
use crate::trace;
use crate::world::World;
use crate::world::hosts::HostId;

#[derive(Default)]
pub(crate) struct Undated {
    bundles: Vec<Late>,
    checkpoints_seen: usize,
    /// For each phone, how far behind and ahead of true time the early bounds that it was told have been at most.
    told_errors_ms: IdMap<HostId, (u64, u64)>,
}

struct Late {
    id: BundleId,
    sender: HostId,
    queued: (Micros, BootId),
    /// Its place in the history.
    line: usize,
    guess: Time,
    true_expiry: Time,
    /// More than one only if a backup held it undated.
    expiries: Vec<Time>,
}

impl Undated {
    /// Whether two headers of one position differ only as those of two copies of their sender can.
    pub(crate) fn may_stand_for(&self, first: &Header, header: &Header) -> bool {
        // Two copies can have a piece's bundle at different positions.
        let listing = |it: &Header| it.file.map(|file| (file.id, file.bundle));
        let bundle = header.file.map_or(header.bundle(), |it| it.bundle);
        let late = self.bundles.iter().find(|late| late.id == bundle);
        // Each works out when an undated bundle was queued, and they can differ in that alone.
        let queued_after = if late.is_some() { header.queued_after } else { first.queued_after };
        listing(first) == listing(header)
            && (late.is_some_and(|it| it.expiries.len() > 1)
                || Header { file: header.file, queued_after, ..*first } == *header)
    }

    /// The history has only the earliest.
    pub(crate) fn latest_expiries(&self) -> Vec<(String, postern_history::Micros)> {
        let latest = |late: &Late| Some((late.id.to_string(), late.expiries.iter().max()?.0 * MS));
        self.bundles.iter().filter(|late| late.expiries.len() > 1).filter_map(latest).collect()
    }
}

impl World {
    /// For the bundle that the history has just recorded.
    pub(crate) fn note_date(&mut self, sender: HostId, id: BundleId, expiry: Time, validity: Micros) {
        let true_expiry = true_time(self.now() + validity);
        if self.device(sender).is_some_and(|device| device.knows_time()) {
            return self.check_date(sender, id, expiry, true_expiry, 0);
        }
        let (queued, line) = ((self.now(), self.hosts[sender].clock.boot), self.observer.history.len() - 1);
        self.undated.bundles.push(Late {
            id,
            sender,
            queued,
            line,
            guess: expiry,
            true_expiry,
            expiries: Vec::new(),
        });
    }

    pub(crate) fn review_dates(&mut self, host: HostId) {
        let mut all = std::mem::take(&mut self.undated.bundles);
        for late in all.iter_mut().filter(|late| late.sender == host) {
            let Some(device) = self.device(host) else { break };
            let expiry = device.sent(late.id).expect("memory can be read").map(|sent| sent.expires_at);
            let Some(expiry) = expiry.filter(|time| !late.expiries.contains(time)) else { continue };
            if expiry == late.guess && !self.has_acted_on_guess(late) {
                continue;
            }
            trace::count("bundle dated after it was queued");
            let doubt = self.doubt_about_date(host, late.queued);
            self.check_date(host, late.id, expiry, late.true_expiry, doubt);
            if doubt > 0 {
                trace::count("bundle whose sender could not tell its age");
                self.observer.record(Event::Undatable { at: unix(self.now()), id: late.id.to_string() });
            }
            late.expiries.push(expiry);
            self.correct_history(late.line, late.expiries.iter().min().copied());
        }
        self.undated.bundles = all;
    }

    /// A date can equal the guess. Knowing the time does not show that, since a phone dates its bundles in steps, and a
    /// full disk rolls those back.
    fn has_acted_on_guess(&mut self, late: &Late) -> bool {
        // A rescue ends a bundle whether or not it has its date.
        let was_damaged = self.phone(late.sender).is_some_and(|it| it.was_damaged);
        let Some(device) = self.device(late.sender).filter(|device| device.knows_time()) else {
            return false;
        };
        let copies = device.deliveries(late.id).expect("memory can be read");
        copies
            .iter()
            .any(|copy| copy.state != State::Queued && !(was_damaged && copy.state == State::Unknown))
            || self
                .observer
                .submitted_headers()
                .any(|it| (it.bundle(), it.expires_at) == (late.id, late.guess))
    }

    fn correct_history(&mut self, line: usize, expiry: Option<Time>) {
        if let (Event::Sent { expires_at, .. }, Some(expiry)) = (&mut self.observer.history[line], expiry) {
            *expires_at = expiry.0 * MS;
        }
    }

    /// A checkpoint was made after the nonce that it answers was drawn, and before now.
    fn check_checkpoints(&mut self) {
        let seen = std::mem::replace(&mut self.undated.checkpoints_seen, self.observer.checkpoints.len());
        let wrong = self.observer.checkpoints[seen..].iter().find_map(|(drawn_at, checkpoint)| {
            let (time, made) =
                (checkpoint.time(), TimeBounds { early: true_time(*drawn_at), late: true_time(self.now()) });
            (time.width() > CHECKPOINT_WIDTH_MAX || !time.meets(made))
                .then(|| format!("{time:?} was signed in {made:?}"))
        });
        wrong.into_iter().for_each(|wrong| self.fail("time", wrong));
    }

    pub(crate) fn note_times_told(&mut self) {
        self.check_checkpoints();
        let replies =
            self.net.departures.iter().filter(|each| each.service == Service::Device && !each.from_dialler);
        for reply in replies {
            if let Ok(Some(Kind::Welcome(welcome))) =
                pb::ToDevice::decode(reply.frame.clone()).map(|frame| frame.kind)
                && welcome.time_late > 0
            {
                let now = true_time(reply.queued_at).0;
                let (behind, ahead) = self.undated.told_errors_ms.entry(reply.to).or_default();
                *behind = now.saturating_sub(welcome.time_early).max(*behind);
                *ahead = welcome.time_early.saturating_sub(now).max(*ahead);
            }
        }
    }

    /// A phone can be no better than the time that relays have told it, and its own monotonic clock since.
    /// The `doubt` may shorten a validity, but nothing may lengthen one.
    fn check_date(&mut self, host: HostId, id: BundleId, expiry: Time, true_expiry: Time, doubt: Micros) {
        let (behind, ahead) = self.undated.told_errors_ms.get(&host).copied().unwrap_or_default();
        let told_error_ms = if expiry < true_expiry { behind + doubt / MS } else { ahead };
        let allowed_ms = told_error_ms + (3 * SECOND + self.now() / 25) / MS;
        if expiry.0.abs_diff(true_expiry.0) > allowed_ms {
            self.fail("dates", format!("{id} was to expire at {true_expiry:?}, and is dated {expiry:?}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_undated_bundle_may_have_two_times_of_queueing() {
        let (header, mut undated) = (Header::default(), Undated::default());
        let first = Header { queued_after: Time(5), ..header };
        assert!(!undated.may_stand_for(&first, &header));
        undated.bundles.push(Late {
            id: header.bundle(),
            sender: 0,
            queued: (0, BootId::default()),
            line: 0,
            guess: Time(0),
            true_expiry: header.expires_at,
            expiries: vec![header.expires_at],
        });
        assert!(undated.may_stand_for(&first, &header));
        assert!(!undated.may_stand_for(&Header { expires_at: Time(5), ..header }, &header));
    }
}
