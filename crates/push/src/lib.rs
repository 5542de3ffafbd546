//! Turns a relay's wake call into a Web Push message (RFC 8030), encrypted (RFC 8291) and signed (RFC 8292).
//! UnifiedPush takes the same message.
//!
//! A phone's wake token is its whole subscription. So the bridge stores nothing, no phone needs to reach it, and any
//! number of bridges can share one key.

mod origin;
mod standing;
mod subscription;
mod turns;
mod vapid;

use std::net::TcpListener;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::{Path, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};

pub use crate::origin::Origin;
use crate::standing::{Standing, is_refusal};
pub use crate::subscription::Subscription;
use crate::turns::Turns;
pub use crate::vapid::{Contact, VapidKey};

/// What every message decrypts to.
const MESSAGE: &[u8] = b"mail";
/// Less than a relay waits, so that it hears of every push that goes through.
const CALL_TIME_MAX: Duration = Duration::from_secs(30);
const ANSWER_BYTES_MAX: u64 = 16 << 10;

pub struct Bridge {
    key: VapidKey,
    contact: Contact,
    allowed: Vec<Arc<Service>>,
    agent: ureq::Agent,
}

struct Service {
    origin: Origin,
    turns: Turns,
    standing: Mutex<Standing>,
}

impl Bridge {
    /// Phones choose their endpoints, so it calls no origin but the `allowed`.
    pub fn new(key: VapidKey, contact: Contact, allowed: Vec<Origin>) -> Result<Self> {
        let roots = postern_http::root_certificates(allowed.iter().any(Origin::is_https))?;
        let service = |origin| Arc::new(Service { origin, turns: Turns::new(), standing: Mutex::default() });
        let allowed = allowed.into_iter().map(service).collect();
        Ok(Self { key, contact, allowed, agent: postern_http::agent(roots, CALL_TIME_MAX) })
    }

    /// Serves `POST /wake/TOKEN` on this thread, for good.
    pub fn serve(self, listener: TcpListener) -> Result<()> {
        let routes = Router::new().route("/wake/{token}", post(wake)).route("/livez", get("alive\n"));
        let routes = routes.with_state(Arc::new(self));
        postern_http::Server::new(listener)?.run(routes, std::future::pending::<()>());
        Ok(())
    }

    fn push(&self, service: &Service, subscription: &Subscription, asked: &HeaderMap) -> Result<Response> {
        let mut request = self
            .agent
            .post(&subscription.endpoint)
            .header(header::AUTHORIZATION, self.key.authorization(&subscription.origin, &self.contact)?)
            .header(header::CONTENT_ENCODING, "aes128gcm")
            .header(header::CONTENT_TYPE, "application/octet-stream");
        for (name, value) in &pick(asked, ["ttl", "urgency", "topic"]) {
            request = request.header(name, value);
        }
        let mut answer = request.send(subscription.encrypt(MESSAGE)?)?;
        // Only a connection whose answer is read can be used again.
        let reason =
            answer.body_mut().with_config().limit(ANSWER_BYTES_MAX).read_to_string().unwrap_or_default();
        let mut standing = service.standing.lock().unwrap_or_else(PoisonError::into_inner);
        standing.note(subscription.endpoint.to_string(), answer.status(), &reason);
        let status = status_for_relay(answer.status(), &standing);
        if !status.is_success() {
            tracing::warn!(service = %subscription.origin, answer = %answer.status(), "a push was refused");
        }
        Ok((status, pick(answer.headers(), ["ttl", "retry-after", "date"])).into_response())
    }
}

async fn wake(State(bridge): State<Arc<Bridge>>, Path(token): Path<String>, request: Request) -> Response {
    let Some(subscription) = Subscription::from_token(&token) else {
        tracing::warn!("a wake token is no push subscription");
        return StatusCode::NOT_FOUND.into_response();
    };
    let service = subscription.origin.clone();
    let Some(allowed) = bridge.allowed.iter().find(|it| it.origin.covers(&service)).cloned() else {
        tracing::warn!(%service, "a phone's push service is not among those of --allow");
        return StatusCode::NOT_FOUND.into_response();
    };
    let Some(turn) = allowed.turns.take().await else {
        tracing::warn!(%service, "a push service is too slow to take more");
        return StatusCode::TOO_MANY_REQUESTS.into_response();
    };
    // Until here, the server's budget for strangers bounds the callers that wait.
    postern_http::trust(&request);
    let headers = request.into_parts().0.headers;
    let push = move || {
        let _turn = turn;
        bridge.push(&allowed, &subscription, &headers)
    };
    let pushed = tokio::task::spawn_blocking(push).await.unwrap_or_else(|error| Err(error.into()));
    pushed.unwrap_or_else(|error| {
        tracing::warn!(%service, %error, "a push has failed");
        let is_unanswered = error.downcast_ref().is_some_and(postern_http::is_unanswered);
        if is_unanswered { StatusCode::GATEWAY_TIMEOUT } else { StatusCode::BAD_GATEWAY }.into_response()
    })
}

fn status_for_relay(answer: StatusCode, standing: &Standing) -> StatusCode {
    match answer {
        _ if answer.is_success() => StatusCode::CREATED,
        StatusCode::NOT_FOUND | StatusCode::GONE => answer,
        // These too speak of one subscription: it was made under another key (RFC 8292, 4.2), or ntfy has not seen its
        // phone lately. A relay reports trouble if it hears that of many in a row.
        _ if is_refusal(answer) && !standing.is_bridge_refused() => StatusCode::NOT_FOUND,
        StatusCode::INSUFFICIENT_STORAGE => StatusCode::NOT_FOUND,
        // After a 503 a relay calls for no token, though the other services may be well.
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => StatusCode::TOO_MANY_REQUESTS,
        _ => StatusCode::BAD_GATEWAY,
    }
}

fn pick(headers: &HeaderMap, names: [&str; 3]) -> HeaderMap {
    let picked = headers.iter().filter(|(name, _)| names.contains(&name.as_str()));
    picked.map(|(name, value)| (name.clone(), value.clone())).collect()
}
