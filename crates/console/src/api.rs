//! The console's own routes, beside the admin API's. None of them asks the authority.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use postern_rest::{Json, Problem, Tokens};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Shared, lock};

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct Login {
    token: String,
}

/// Trade a login link's token for a session's
#[utoipa::path(post, path = "/console/login", request_body = Login, responses((status = 200, body = Login), (status = 401)))]
pub(crate) async fn login(
    State(shared): State<Arc<Shared>>,
    headers: HeaderMap,
    Json(link): Json<Login>,
) -> Result<Json<Login>, Problem> {
    let token = lock(&shared.sessions).log_in(&link.token, session(&headers), Instant::now());
    let used =
        || Problem::new(StatusCode::UNAUTHORIZED, "unauthorized", "this link has been used, or has expired");
    Ok(Json(Login { token: token.ok_or_else(used)? }))
}

#[utoipa::path(post, path = "/console/logout", responses((status = 200)))]
pub(crate) async fn logout(State(shared): State<Arc<Shared>>, headers: HeaderMap) -> Json<()> {
    lock(&shared.sessions).open.remove(session(&headers));
    Json(())
}

/// The latest status, and five minutes of samples for the plots
#[utoipa::path(get, path = "/console/overview", responses((status = 200)))]
pub(crate) async fn overview(State(shared): State<Arc<Shared>>) -> Response {
    Json(lock(&shared.overview).aged()).into_response()
}

/// It travels in a header. A cookie would also go to every other port of this host.
fn session(headers: &HeaderMap) -> &str {
    Tokens::<()>::borne(headers).unwrap_or_default()
}
