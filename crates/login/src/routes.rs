//! Logging in and out, and the check before every other call.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Router};
use postern_rest::{Chunks, Json, Limits, Problem};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use utoipa_axum::router::OpenApiRouter;

use crate::oidc::Departure;
use crate::register::{Identity, hash_of};
use crate::{Asset, Logins, Provider, SILENCE_MAX, Session, pages};

/// Some providers' codes have over a thousand characters.
const CLAIM_BYTES_MAX: u64 = 16 << 10;

/// Strangers can start these calls, and each takes a thread.
static PROVIDER_CALLS: Semaphore = Semaphore::const_new(16);

type State = axum::extract::State<Arc<Logins>>;

/// Serves `guarded` to those who are logged in, and the `assets` and the login to everyone.
pub fn router(logins: Arc<Logins>, guarded: OpenApiRouter, assets: &[Asset], limits: Limits) -> Router {
    let own = OpenApiRouter::new().route("/v1/logout", post(log_out)).with_state(logins.clone());
    let guarded = guarded.merge(own).route_layer(from_fn_with_state(logins.clone(), require_login));
    let open = OpenApiRouter::new()
        .route("/v1/login", get(describe).post(log_in))
        .route("/v1/login/provider", post(depart))
        .with_state(logins.clone());
    pages::add(postern_rest::router(guarded, open, logins.tokens.clone(), limits), assets)
}

async fn require_login(
    logins: State,
    Extension(session): Extension<Session>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if logins.hear(&session, Instant::now()) { Ok(next.run(request).await) } else { Err(Session::ended()) }
}

impl Session {
    pub fn ended() -> Problem {
        Problem::new(StatusCode::UNAUTHORIZED, "unauthorized", "this login has ended")
    }
}

async fn describe(logins: State) -> Json<Value> {
    Json(json!({ "provider": logins.provider.is_some() }))
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Claim {
    Token { name: String, token: String },
    Code { secret: String, code: String },
}

async fn log_in(logins: State, body: Body) -> Result<Json<Value>, Problem> {
    let (mut chunks, mut whole) = (Chunks::new(body, CLAIM_BYTES_MAX), Vec::new());
    while let Some(chunk) = chunks.next().await? {
        whole.extend(chunk);
    }
    let unreadable = |_| Problem::bad_input("give `name` and `token`, or `secret` and `code`");
    let identity = match serde_json::from_slice(&whole).map_err(unreadable)? {
        Claim::Token { name, token } => Identity::Token { name: name.trim().into(), hash: hash_of(&token) },
        Claim::Code { secret, code } => {
            ask(&logins, move |provider| provider.identify(&secret, code)).await?
        }
    };
    let refusal = match &identity {
        Identity::Token { .. } => {
            Problem::new(StatusCode::FORBIDDEN, "wrong_token", "the name or the token is wrong")
        }
        Identity::Vouched { subject, .. } => {
            let why = format!("the subject {subject} is not listed, and may not log in through a group");
            Problem::new(StatusCode::FORBIDDEN, "not_listed", why)
        }
    };
    let now = Instant::now();
    let (token, session) = logins.begin(identity, now).ok_or(refusal)?;
    Ok(Json(json!({
        "token": token,
        "id": session.id,
        "name": session.person.name,
        "missions": session.person.missions,
        "life_ms": (session.ends_at - now).as_millis(),
        "silence_ms": SILENCE_MAX.as_millis(),
    })))
}

async fn depart(logins: State) -> Result<Json<Departure>, Problem> {
    ask(&logins, Provider::depart).await.map(Json)
}

async fn log_out(logins: State, Extension(session): Extension<Session>) -> Json<Value> {
    logins.end(session.id);
    Json(json!({}))
}

/// The cause of a failure goes to the log alone, since the caller is a stranger.
async fn ask<T: Send + 'static>(
    logins: &Arc<Logins>,
    call: impl FnOnce(&Provider) -> anyhow::Result<T> + Send + 'static,
) -> Result<T, Problem> {
    let turn = PROVIDER_CALLS.try_acquire().map_err(|_| Problem::busy("too many logins are under way"))?;
    let logins = logins.clone();
    let work = move || {
        let _turn = turn;
        logins.provider.as_ref().map(call)
    };
    let answer = tokio::task::spawn_blocking(work).await.ok().flatten();
    answer.ok_or_else(|| Problem::not_found("this server has no provider"))?.map_err(|error| {
        tracing::warn!(cause = ?format!("{error:#}"), "a login through the provider has failed");
        let why = "the provider has not vouched for you; the server's log says why";
        Problem::new(StatusCode::BAD_GATEWAY, "provider_failed", why)
    })
}
