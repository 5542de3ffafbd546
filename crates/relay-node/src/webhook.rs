//! Calls the operator's webhook to wake phones, as an application server does in Web Push (RFC 8030).
//!
//! Each call has a thread. The relay is asked for a call only when it can begin, so none waits here while the gate
//! changes its mind. Slow calls have room of their own, so that they hold up no quick ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use postern_relay::{Relay, WAKE_CALL_TIME_MAX, WAKE_LIFE, WakeCall, WakeFailure};
use postern_wire::BootTime;
use postern_wire::limits::is_wake_token;
use serde::{Deserialize, Serialize};
use ureq::Agent;
use ureq::http::{HeaderMap, StatusCode, Uri, header};

const PLACEHOLDER: &str = "{token}";
const CALLS_MAX: usize = 256;
/// Among those, the calls that have not yet taken [`SLOW_AFTER`].
const QUICK_CALLS_MAX: usize = 16;
const SLOW_AFTER: Duration = Duration::from_millis(250);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A URL with `{token}` after its host.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct WakeUrl(String);

impl TryFrom<String> for WakeUrl {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let wanted = "write it like https://push.example.org/wake/{token}, with {token} once, in the path or the query";
        let (before, after) = text.split_once(PLACEHOLDER).ok_or(wanted)?;
        let rest = before.strip_prefix("https://").or(before.strip_prefix("http://")).ok_or(wanted)?;
        let has_host = format!("{before}token{after}")
            .parse::<Uri>()
            .is_ok_and(|uri| uri.host().is_some_and(|it| !it.is_empty()));
        // After a per cent sign, a token could spell a dot or a slash.
        let ends_in_escape = before.bytes().rev().take(2).any(|byte| byte == b'%');
        let is_sound = has_host
            && rest.contains('/')
            && !ends_in_escape
            && !text.contains('#')
            && !after.contains(PLACEHOLDER);
        if is_sound { Ok(Self(text)) } else { Err(wanted) }
    }
}

/// How long the service keeps the wake, or why the call has failed.
type Outcome = Result<Duration, (WakeFailure, String)>;

pub(crate) struct Webhook {
    calls: Sender<(u64, Arc<WakeCall>)>,
    /// By their numbers, each with its start.
    under_way: BTreeMap<u64, (Arc<WakeCall>, BootTime)>,
    begun: u64,
    outcomes: Receiver<(u64, Outcome)>,
    warn_at: BootTime,
}

impl Webhook {
    /// Returns once its thread has run `prepare`. The calls' threads are that one's children, and share its descriptor
    /// table. Each calls `wake` at its end.
    pub(crate) fn start(
        url: WakeUrl,
        prepare: fn(),
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Result<Self> {
        let roots = postern_http::root_certificates(url.0.starts_with("https:"))?;
        let agent = postern_http::agent(roots, WAKE_CALL_TIME_MAX);
        let ((calls, asked), (report, outcomes)) = (mpsc::channel::<(u64, Arc<WakeCall>)>(), mpsc::channel());
        let (ready, is_ready) = mpsc::channel();
        let thread = || std::thread::Builder::new().name("webhook".into());
        thread().spawn(move || {
            prepare();
            ready.send(()).ok();
            postern_http::look_up_ahead(&url.0.replace(PLACEHOLDER, "token"));
            let (agent, url) = (&agent, &url);
            let end = |number, outcome| {
                report.send((number, outcome)).ok();
                wake();
            };
            std::thread::scope(|scope| {
                for (number, asked) in asked {
                    if let Err(error) =
                        thread().spawn_scoped(scope, move || end(number, call(agent, url, &asked)))
                    {
                        end(number, Err((WakeFailure::Other, format!("cannot start a thread: {error}"))));
                    }
                }
            });
        })?;
        is_ready.recv()?;
        Ok(Self { calls, under_way: BTreeMap::new(), begun: 0, outcomes, warn_at: BootTime::default() })
    }

    /// Never waits.
    pub(crate) fn serve(&mut self, relay: &mut Relay, now: BootTime) {
        for (number, outcome) in self.outcomes.try_iter() {
            let (call, _) = self.under_way.remove(&number).expect("each call ends once");
            let (failure, error) = match outcome {
                Ok(life) => {
                    relay.wake_call_went_through(now, &call, life);
                    continue;
                }
                Err(failed) => failed,
            };
            if now >= self.warn_at {
                self.warn_at = now + WARNING_INTERVAL;
                tracing::warn!(%error, "the wake webhook fails; phones get their mail when they next connect");
            }
            relay.wake_call_failed(now, &call, failure, error);
        }
        while self.has_room(now)
            && let Some(call) = relay.next_wake_call(now).map(Arc::new)
        {
            self.begun += 1;
            self.under_way.insert(self.begun, (call.clone(), now));
            self.calls.send((self.begun, call)).ok();
        }
    }

    fn has_room(&self, now: BootTime) -> bool {
        let last_quick = self.under_way.values().nth_back(QUICK_CALLS_MAX - 1);
        self.under_way.len() < CALLS_MAX
            && last_quick.is_none_or(|(_, began_at)| now - *began_at >= SLOW_AFTER)
    }
}

/// The service may keep the wake for less time than it was asked to (RFC 8030, 5.2).
fn call(agent: &Agent, url: &WakeUrl, WakeCall { token, is_urgent, .. }: &WakeCall) -> Outcome {
    // It may have come from a peer.
    if !is_wake_token(token) {
        return Err((WakeFailure::UnknownToken(None), "a token is malformed".into()));
    }
    let request = agent.post(url.0.replace(PLACEHOLDER, token));
    let sent = request
        .header("TTL", WAKE_LIFE.as_secs())
        .header("Urgency", if *is_urgent { "high" } else { "normal" })
        .header("Topic", "mail")
        .send(&[]);
    let mut response = sent.map_err(|error| {
        let failure =
            if postern_http::is_unanswered(&error) { WakeFailure::Unanswered } else { WakeFailure::Other };
        (failure, error.to_string())
    })?;
    // Only a connection whose answer is read can be used again.
    response.body_mut().with_config().limit(16 << 10).read_to_vec().ok();
    let (status, pause) = (response.status(), retry_after(response.headers()));
    let ttl = response.headers().get("TTL").and_then(|value| value.to_str().ok()?.parse().ok());
    let failure = match (status, pause) {
        _ if status.is_success() => return Ok(ttl.map_or(WAKE_LIFE, Duration::from_secs)),
        (StatusCode::NOT_FOUND | StatusCode::GONE, _) => WakeFailure::UnknownToken(pause),
        // This status speaks of the whole service. A 429 speaks of one push resource (RFC 8030, 8.4).
        (StatusCode::SERVICE_UNAVAILABLE, Some(pause)) => WakeFailure::AllPaused(pause),
        (_, Some(pause)) => WakeFailure::TokenPaused(pause),
        (StatusCode::GATEWAY_TIMEOUT, None) => WakeFailure::Unanswered,
        (_, None) => WakeFailure::Other,
    };
    let asked = failure.pause().map(|pause| format!(", and asked for a pause of {} s", pause.as_secs()));
    Err((failure, format!("it answered {status}{}", asked.unwrap_or_default())))
}

/// The header is a number of seconds, or a date. A date is by the endpoint's own clock.
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = |name| headers.get(name)?.to_str().ok();
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    let seconds = text(header::RETRY_AFTER)?.parse().ok().map(Duration::from_secs);
    let now = date(header::DATE).unwrap_or_else(SystemTime::now);
    seconds.or_else(|| date(header::RETRY_AFTER)?.duration_since(now).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_read_as_seconds_or_as_a_date_by_the_endpoints_clock() {
        let read = |value: &str| {
            let pairs = [(header::RETRY_AFTER, value), (header::DATE, "Sun, 06 Nov 1994 08:49:37 GMT")];
            retry_after(&pairs.map(|(name, value)| (name, value.parse().unwrap())).into_iter().collect())
        };
        assert_eq!([read("120"), read("Sun, 06 Nov 1994 08:51:37 GMT")], [Some(Duration::from_secs(120)); 2]);
        assert_eq!([read("soon"), read("-1"), read("Sun, 06 Nov 1994 08:00:00 GMT")], [None; 3]);
    }

    #[test]
    fn a_token_can_only_be_part_of_the_path_or_the_query() {
        let is_taken = |text: &str| WakeUrl::try_from(text.to_owned()).is_ok();
        assert!(is_taken("https://push.example/up/{token}?up=1") && is_taken("http://[::1]:80/?t={token}"));
        for text in [
            "https://push.example/wake",
            "https://{token}.push.example/",
            "https://push.example{token}",
            "https://push.example:{token}/",
            "https://push.example/%{token}",
            "https://push.example/%2{token}",
            "https://push.example/#{token}",
            "https://push.example/{token}/{token}",
            "https:///{token}",
            "ftp://push.example/{token}",
        ] {
            assert!(!is_taken(text), "{text}");
        }
    }
}
