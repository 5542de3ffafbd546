//! What this relay knows of the webhook's health, and when a call that has failed is made again.
//!
//! Retries share one slow pace, so that an endpoint that is down sees a trickle, however many phones wait. A retry
//! that goes through shows that the trouble has ended, and every call that had failed in the same way is then made
//! again at once. For example, 500 calls fail during an outage of an hour. The relay goes on with one call a second.
//! A second after the endpoint is back, one of those goes through, and the other 499 follow. Tokens that the
//! endpoint does not know have a pace of their own, so that dead ones hold up no others.

use std::time::Duration;

use postern_wire::{BootTime, Pace, pb};

use super::WAKE_CALL_TIME_MAX;

const RETRY_DELAY: Duration = Duration::from_secs(15);
/// Even once the trouble has ended, or an endpoint that fails every other call would get no rest.
const RETRY_DELAY_MIN: Duration = Duration::from_secs(2);
const RETRIES: Pace = Pace { interval: Duration::from_secs(1), burst: 16 };
/// A token that the endpoint does not know may be dead for good. It waits this part of the time since it first failed.
const UNKNOWN_TOKEN_PATIENCE_PART: u32 = 16;
const RETRY_DELAY_MAX: Duration = Duration::from_secs(900);
/// A large fleet always has dead tokens, and they must not keep `status` from being well. They are trouble only if the
/// endpoint has known none so far, or none of this many in a row, and then only while they are news.
const UNKNOWN_IN_A_ROW: u32 = 20;
const UNKNOWN_TOKEN_NEWS: Duration = Duration::from_secs(3600);
const KNOWN_TOKEN_MEMORY: Duration = Duration::from_secs(120);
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
    /// It may have woken the phone all the same.
    Unanswered,
    Other,
}

impl WakeFailure {
    pub fn pause(self) -> Option<Duration> {
        match self {
            Self::UnknownToken(Some(pause)) | Self::TokenPaused(pause) | Self::AllPaused(pause) => {
                Some(pause.min(PAUSE_MAX))
            }
            Self::UnknownToken(None) | Self::Unanswered | Self::Other => None,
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
    /// Since the last mail came. Each doubles the time until the next, as each may have made the phone buzz.
    unanswered: u32,
}

impl Setback {
    pub(super) fn concerns(&self, token: Option<&str>) -> bool {
        token == Some(&self.token)
    }

    pub(super) fn note_new_mail(&mut self) {
        self.unanswered = 0;
    }

    pub(super) fn is_unknown_token(&self) -> bool {
        matches!(self.failure, Some(WakeFailure::UnknownToken(_)))
    }
}

#[derive(Default)]
pub(super) struct Endpoint {
    /// For other failures, and for unknown tokens.
    retries_paid_until: [BootTime; 2],
    /// How many more tokens may turn out to be unknown before that is trouble.
    unknown_tokens_excused: u32,
    counts_unknown_from: BootTime,
    paused_until: BootTime,
    /// When it last took a token that it had not known, and when it last answered a call that had otherwise failed.
    tokens_mended_at: BootTime,
    mended_at: BootTime,
    /// When the calls began to fail that have all failed since, and when the last one did.
    failing: Option<(BootTime, BootTime)>,
    has_last_failed_on_token: bool,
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
        let delay = if setback.is_under_way {
            WAKE_CALL_TIME_MAX
        } else if self.is_mended(setback) {
            RETRY_DELAY_MIN
        } else if setback.is_unknown_token() {
            let patience = (setback.last_at - setback.first_at) / UNKNOWN_TOKEN_PATIENCE_PART;
            patience.clamp(RETRY_DELAY, RETRY_DELAY_MAX)
        } else if setback.failure == Some(WakeFailure::Unanswered) {
            RETRY_DELAY
                .saturating_mul(2_u32.saturating_pow(setback.unanswered.saturating_sub(1)))
                .min(RETRY_DELAY_MAX)
        } else {
            RETRY_DELAY
        };
        setback.last_at + delay.max(setback.failure.and_then(WakeFailure::pause).unwrap_or_default())
    }

    pub(super) fn may_retry(&self, setback: &Setback, now: BootTime) -> bool {
        self.is_mended(setback)
            || RETRIES.next_at(self.retries_paid_until[usize::from(setback.is_unknown_token())]) <= now
    }

    /// Until it is known to have gone through, a call counts as failed.
    pub(super) fn begin_call(&mut self, setback: &mut Option<Setback>, token: &str, now: BootTime) {
        self.report.calls += 1;
        if let Some(setback) = setback.as_ref().filter(|setback| !self.is_mended(setback)) {
            RETRIES.spend(&mut self.retries_paid_until[usize::from(setback.is_unknown_token())], now);
        }
        let first = || Setback {
            token: token.into(),
            first_at: now,
            last_at: now,
            failure: None,
            is_under_way: true,
            unanswered: 0,
        };
        let setback = setback.get_or_insert_with(first);
        (setback.last_at, setback.is_under_way) = (now, true);
    }

    /// In a call of any relay.
    pub(super) fn knew_a_token(&mut self, now: BootTime) {
        self.counts_unknown_from = now + KNOWN_TOKEN_MEMORY;
        self.unknown_tokens_excused = UNKNOWN_IN_A_ROW;
        self.failing.take_if(|_| self.has_last_failed_on_token);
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
        // The later custodians call little but dead tokens, just after the first has woken all the others.
        if is_unknown_token
            && now >= self.counts_unknown_from
            && !setback.as_deref().is_some_and(Setback::is_unknown_token)
        {
            self.unknown_tokens_excused = self.unknown_tokens_excused.saturating_sub(1);
        }
        if is_unknown_token && self.unknown_tokens_excused > 0 {
            self.failing = None;
        } else {
            self.has_last_failed_on_token = is_unknown_token;
            self.report.failures += 1;
            self.report.last_failure = detail;
            let is_recent = |(_, last): &(BootTime, BootTime)| now - *last < FAILURE_MEMORY;
            self.failing = Some((self.failing.filter(is_recent).map_or(now, |(since, _)| since), now));
        }
        if let (WakeFailure::AllPaused(_), Some(pause)) = (failure, failure.pause()) {
            self.paused_until = self.paused_until.max(now + pause);
        }
        let Some(setback) = setback else { return };
        // To call a token unknown, the endpoint has to be up.
        if is_unknown_token && setback.failure.is_some() && !setback.is_unknown_token() {
            self.mended_at = now;
        }
        setback.unanswered += u32::from(failure == WakeFailure::Unanswered);
        (setback.failure, setback.last_at, setback.is_under_way) = (Some(failure), now, false);
    }

    pub(super) fn count_unwoken<'a>(&mut self, setbacks: impl Iterator<Item = &'a Setback>, now: BootTime) {
        (self.report.unwoken, self.report.unknown_tokens, self.longest_unwoken_since) = (0, 0, None);
        for setback in setbacks.filter(|setback| setback.failure.is_some()) {
            self.report.unwoken += 1;
            self.report.unknown_tokens += u64::from(setback.is_unknown_token());
            let is_excused = self.unknown_tokens_excused > 0 || now - setback.first_at >= UNKNOWN_TOKEN_NEWS;
            if setback.is_unknown_token() && is_excused {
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
    fn dead_tokens_hold_up_no_other_retry_and_are_trouble_only_if_no_token_is_known() {
        let (mut endpoint, start) = (Endpoint::default(), BootTime(Duration::from_secs(100)));
        let fail = |endpoint: &mut Endpoint, mut setback, failure, now| {
            endpoint.begin_call(&mut setback, "token", now);
            endpoint.call_failed(setback.as_mut(), failure, String::new(), now);
            endpoint.count_unwoken(setback.iter(), now);
            setback
        };
        let (unknown, later) = (WakeFailure::UnknownToken(None), start + KNOWN_TOKEN_MEMORY);
        let live = fail(&mut endpoint, None, WakeFailure::Other, start).unwrap();
        endpoint.knew_a_token(start);
        let dead = (0..100).fold(None, |setback, _| fail(&mut endpoint, setback, unknown, later)).unwrap();
        assert!(!endpoint.may_retry(&dead, later) && endpoint.may_retry(&live, later));
        assert_eq!((endpoint.report(later).failing_ms, endpoint.report.failures), (None, 1));
        (1..UNKNOWN_IN_A_ROW).for_each(|_| _ = fail(&mut endpoint, None, unknown, later));
        assert!(endpoint.report(later).failing_ms.is_some());
    }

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
