//! What this relay knows of the webhook's health, and when a call that has failed is made again.
//!
//! Retries share one slow pace, so that an endpoint that is down sees a trickle, however many phones wait. A retry
//! that goes through shows that the trouble has ended, and every call that had failed in the same way is then made
//! again at once. For example, 500 calls fail during an outage of an hour. The relay goes on with one call a second.
//! A second after the endpoint is back, one of those goes through, and the other 499 follow.

use std::time::Duration;

use postern_wire::{BootTime, Pace, pb};

const RETRY_DELAY: Duration = Duration::from_secs(15);
/// Even once the trouble has ended, or an endpoint that fails every other call would get no rest.
const RETRY_DELAY_MIN: Duration = Duration::from_secs(2);
const RETRIES: Pace = Pace { interval: Duration::from_secs(1), burst: 16 };
/// A token that the endpoint does not know may be dead for good. It waits this part of the time since it first failed.
const UNKNOWN_TOKEN_PATIENCE_PART: u32 = 16;
const UNKNOWN_TOKEN_DELAY_MAX: Duration = Duration::from_secs(900);
/// After this it is only counted. A large fleet always has some, and they must not keep `status` from being well.
const UNKNOWN_TOKEN_NEWS: Duration = Duration::from_secs(3600);
const PAUSE_MAX: Duration = Duration::from_secs(24 * 3600);
/// For this long a failure is reported, unless a later call goes through.
const FAILURE_MEMORY: Duration = Duration::from_secs(900);

/// Why a call did not go through.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WakeFailure {
    /// The subscription has ended, or the URL is wrong. The endpoint may want a pause too.
    UnknownToken(Option<Duration>),
    /// The endpoint wants no call for this token for so long.
    TokenPaused(Duration),
    /// It wants no call at all for so long.
    AllPaused(Duration),
    Other,
}

impl WakeFailure {
    pub fn pause(self) -> Option<Duration> {
        match self {
            Self::UnknownToken(Some(pause)) | Self::TokenPaused(pause) | Self::AllPaused(pause) => {
                Some(pause.min(PAUSE_MAX))
            }
            Self::UnknownToken(None) | Self::Other => None,
        }
    }
}

/// One phone's calls, while none has gone through.
pub(super) struct Setback {
    token: Box<str>,
    first_at: BootTime,
    last_at: BootTime,
    /// `None` while the first call is under way.
    failure: Option<WakeFailure>,
    is_under_way: bool,
}

impl Setback {
    pub(super) fn concerns(&self, token: Option<&str>) -> bool {
        token == Some(&self.token)
    }

    fn is_unknown_token(&self) -> bool {
        matches!(self.failure, Some(WakeFailure::UnknownToken(_)))
    }
}

#[derive(Default)]
pub(super) struct Endpoint {
    retries_paid_until: BootTime,
    paused_until: BootTime,
    /// When it last took a token that it had not known, and when it last answered a call that had otherwise failed.
    tokens_mended_at: BootTime,
    mended_at: BootTime,
    /// When the calls began to fail that have all failed since, and when the last one did.
    failing: Option<(BootTime, BootTime)>,
    longest_unwoken_since: Option<BootTime>,
    report: pb::WakeReport,
}

impl Endpoint {
    pub(super) fn is_paused(&self, now: BootTime) -> bool {
        now < self.paused_until
    }

    fn is_mended(&self, setback: &Setback) -> bool {
        let mended_at = if setback.is_unknown_token() { self.tokens_mended_at } else { self.mended_at };
        !setback.is_under_way && setback.last_at < mended_at
    }

    pub(super) fn retry_at(&self, setback: &Setback) -> BootTime {
        let delay = if self.is_mended(setback) {
            RETRY_DELAY_MIN
        } else if setback.is_unknown_token() {
            let patience = (setback.last_at - setback.first_at) / UNKNOWN_TOKEN_PATIENCE_PART;
            patience.clamp(RETRY_DELAY, UNKNOWN_TOKEN_DELAY_MAX)
        } else {
            RETRY_DELAY
        };
        setback.last_at + delay.max(setback.failure.and_then(WakeFailure::pause).unwrap_or_default())
    }

    pub(super) fn may_retry(&self, setback: &Setback, now: BootTime) -> bool {
        self.is_mended(setback) || RETRIES.next_at(self.retries_paid_until) <= now
    }

    /// Until it is known to have gone through, a call counts as failed.
    pub(super) fn begin_call(&mut self, setback: &mut Option<Setback>, token: &str, now: BootTime) {
        self.report.calls += 1;
        if setback.as_ref().is_some_and(|setback| !self.is_mended(setback)) {
            RETRIES.spend(&mut self.retries_paid_until, now);
        }
        let first = || Setback {
            token: token.into(),
            first_at: now,
            last_at: now,
            failure: None,
            is_under_way: true,
        };
        let setback = setback.get_or_insert_with(first);
        (setback.last_at, setback.is_under_way) = (now, true);
    }

    pub(super) fn call_went_through(&mut self, setback: Option<&Setback>, now: BootTime) {
        self.failing = None;
        match setback.and_then(|setback| setback.failure) {
            Some(WakeFailure::UnknownToken(_)) => self.tokens_mended_at = now,
            Some(_) => self.mended_at = now,
            None => {}
        }
    }

    pub(super) fn call_failed(
        &mut self,
        setback: Option<&mut Setback>,
        failure: WakeFailure,
        detail: String,
        now: BootTime,
    ) {
        let is_unknown_token = matches!(failure, WakeFailure::UnknownToken(_));
        self.report.failures += 1;
        self.report.last_failure = detail;
        let is_recent = |(_, last): &(BootTime, BootTime)| now - *last < FAILURE_MEMORY;
        self.failing = Some((self.failing.filter(is_recent).map_or(now, |(since, _)| since), now));
        if let (WakeFailure::AllPaused(_), Some(pause)) = (failure, failure.pause()) {
            self.paused_until = self.paused_until.max(now + pause);
        }
        let Some(setback) = setback else { return };
        // To call a token unknown, the endpoint has to be up.
        if is_unknown_token && setback.failure.is_some() && !setback.is_unknown_token() {
            self.mended_at = now;
        }
        (setback.failure, setback.last_at, setback.is_under_way) = (Some(failure), now, false);
    }

    pub(super) fn count_unwoken<'a>(&mut self, setbacks: impl Iterator<Item = &'a Setback>, now: BootTime) {
        (self.report.unwoken, self.report.unknown_tokens, self.longest_unwoken_since) = (0, 0, None);
        for setback in setbacks.filter(|setback| setback.failure.is_some()) {
            self.report.unwoken += 1;
            self.report.unknown_tokens += u64::from(setback.is_unknown_token());
            if setback.is_unknown_token() && now - setback.first_at >= UNKNOWN_TOKEN_NEWS {
                continue;
            }
            self.longest_unwoken_since =
                self.longest_unwoken_since.into_iter().chain([setback.first_at]).min();
        }
    }

    pub(super) fn report(&self, now: BootTime) -> pb::WakeReport {
        let failing_since =
            self.failing.filter(|(_, last)| now - *last < FAILURE_MEMORY).map(|(since, _)| since);
        let since = failing_since.into_iter().chain(self.longest_unwoken_since).min();
        pb::WakeReport {
            failing_ms: since.map(|since| (now - since).as_millis() as u64),
            ..self.report.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_draws_a_trickle_of_retries_and_its_end_all_of_them() {
        let (mut endpoint, mut phones) =
            (Endpoint::default(), Vec::from_iter((0..500).map(|_| None::<Setback>)));
        for second in 100..403 {
            let now = BootTime(Duration::from_secs(second));
            phones.sort_by_key(|setback| setback.as_ref().map(|it| it.last_at));
            phones.retain_mut(|setback| {
                if setback
                    .as_ref()
                    .is_some_and(|it| endpoint.retry_at(it) > now || !endpoint.may_retry(it, now))
                {
                    return true;
                }
                endpoint.begin_call(setback, "token", now);
                match second {
                    ..400 => endpoint.call_failed(setback.as_mut(), WakeFailure::Other, String::new(), now),
                    _ => endpoint.call_went_through(setback.as_ref(), now),
                }
                second < 400
            });
        }
        assert!(phones.is_empty() && endpoint.report.failures <= 500 + 300 + u64::from(RETRIES.burst));
    }
}
