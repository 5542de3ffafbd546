//! Calls the operator's webhook to wake phones, as an application server does in Web Push (RFC 8030).
//!
//! Each caller is a thread that makes one call at a time. The relay is asked for a call only when one is free, so
//! none waits here while the gate changes its mind, and a slow endpoint holds up nothing but other calls.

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
const CALLERS: usize = 16;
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

/// The caller's index, the call, and how the call went.
type Outcome = (usize, WakeCall, Result<Duration, (WakeFailure, String)>);

pub(crate) struct Webhook {
    callers: Vec<Sender<WakeCall>>,
    /// The one that was used last goes first, as its connection may still be open.
    idle: Vec<usize>,
    outcomes: Receiver<Outcome>,
    warn_at: BootTime,
}

impl Webhook {
    /// Returns once each thread has run `prepare`. A thread calls `wake` when a call has ended.
    pub(crate) fn start(
        url: &WakeUrl,
        prepare: fn(),
        wake: impl Fn() + Clone + Send + 'static,
    ) -> Result<Self> {
        let (roots, (report, outcomes)) =
            (postern_http::root_certificates(url.0.starts_with("https:"))?, mpsc::channel());
        let mut callers = Vec::new();
        for index in 0..CALLERS {
            let ((caller, calls), (ready, is_ready)) = (mpsc::channel::<WakeCall>(), mpsc::channel());
            // An agent's sockets are in its thread's own descriptor table, so none is shared.
            let (agent, url, report, wake) = (
                postern_http::agent(roots.clone(), WAKE_CALL_TIME_MAX),
                url.clone(),
                report.clone(),
                wake.clone(),
            );
            std::thread::Builder::new().name("webhook".into()).spawn(move || {
                prepare();
                ready.send(()).ok();
                postern_http::look_up_ahead(&url.0.replace(PLACEHOLDER, "token"));
                for asked in calls {
                    let outcome = call(&agent, &url, &asked);
                    report.send((index, asked, outcome)).ok();
                    wake();
                }
            })?;
            is_ready.recv()?;
            callers.push(caller);
        }
        Ok(Self { callers, idle: (0..CALLERS).collect(), outcomes, warn_at: BootTime::default() })
    }

    /// Never waits.
    pub(crate) fn serve(&mut self, relay: &mut Relay, now: BootTime) {
        for (caller, call, outcome) in self.outcomes.try_iter() {
            self.idle.push(caller);
            let (failure, error) = match outcome {
                Ok(life) => {
                    relay.wake_call_went_through(now, call.device, life);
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
        while let Some(&caller) = self.idle.last()
            && let Some(call) = relay.next_wake_call(now)
        {
            self.idle.pop();
            self.callers[caller].send(call).ok();
        }
    }
}

/// Returns how long the service keeps the wake, which may be less than it was asked to (RFC 8030, 5.2).
fn call(
    agent: &Agent,
    url: &WakeUrl,
    WakeCall { token, is_urgent, .. }: &WakeCall,
) -> Result<Duration, (WakeFailure, String)> {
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
    let mut response = sent.map_err(|error| (WakeFailure::Other, error.to_string()))?;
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
