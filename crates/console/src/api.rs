use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use postern_admin::{Error, ErrorKind, Request, Role};
use postern_operator::Client;
use serde::Deserialize;
use serde_json::json;

use crate::{Shared, guard, lock};

const REQUEST_TIME_MAX: Duration = Duration::from_secs(15);

#[derive(Deserialize)]
pub(crate) struct Login {
    token: String,
}

pub(crate) async fn login(
    State(shared): State<Arc<Shared>>,
    headers: HeaderMap,
    Json(login): Json<Login>,
) -> Response {
    match lock(&shared.sessions).log_in(&login.token, guard::session(&headers), Instant::now()) {
        Some(session) => Json(json!({"session": session})).into_response(),
        None => refusal(StatusCode::UNAUTHORIZED, "this link has been used, or has expired"),
    }
}

pub(crate) async fn logout(State(shared): State<Arc<Shared>>, headers: HeaderMap) -> Json<()> {
    lock(&shared.sessions).log_out(guard::session(&headers));
    Json(())
}

pub(crate) async fn overview(State(shared): State<Arc<Shared>>) -> Response {
    Json(lock(&shared.overview).aged()).into_response()
}

/// The console looks, and does what a revoker may. Whatever yields a secret or makes a grant stays with
/// the command, so that a stolen session can give no one a way in.
pub(crate) async fn ask(State(shared): State<Arc<Shared>>, Json(request): Json<Request>) -> Response {
    let is_restriction = matches!(
        request,
        Request::Restrict(_) | Request::ReleaseQuarantine(_) | Request::DiscardQuarantine(_)
    );
    if request.role() != Role::Viewer && !is_restriction {
        return refusal(StatusCode::FORBIDDEN, "the console does not do this: use the postern command");
    }
    with_client(shared, |client| client.ask::<postern_admin::Response>(request).map(Json)).await
}

/// Runs `work`, which may block, with a client of its own.
pub(crate) async fn with_client<T: IntoResponse>(
    shared: Arc<Shared>,
    work: impl FnOnce(&mut Client) -> Result<T, Error> + Send + 'static,
) -> Response {
    let answered = tokio::task::spawn_blocking(move || {
        let idle = lock(&shared.idle_clients).pop();
        let mut client = idle.unwrap_or_else(|| Client::new(shared.profile.clone()));
        client.set_timeout(REQUEST_TIME_MAX);
        let answer = work(&mut client).map_err(|error| (status_of(&error), Json(error)));
        lock(&shared.idle_clients).push(client);
        answer.into_response()
    });
    answered.await.unwrap_or_else(|error| refusal(StatusCode::INTERNAL_SERVER_ERROR, &error.to_string()))
}

pub(crate) fn refusal(status: StatusCode, message: &str) -> Response {
    (status, Json(json!({"message": message}))).into_response()
}

fn status_of(error: &Error) -> StatusCode {
    match error.kind {
        ErrorKind::BadInput => StatusCode::BAD_REQUEST,
        ErrorKind::NotFound => StatusCode::NOT_FOUND,
        ErrorKind::Forbidden => StatusCode::FORBIDDEN,
        ErrorKind::Refused => StatusCode::CONFLICT,
        ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
    }
}
