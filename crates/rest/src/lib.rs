//! What Postern's HTTP APIs share. An API writes its handlers with `utoipa`, takes their input through [`Json`],
//! [`Query`], [`Path`] or [`Chunks`], and fails with a [`Problem`]. [`router`] adds the rest, and [`Listen`] serves it.

mod document;
mod guard;
mod input;
mod key;
mod listen;
mod problem;
mod tokens;
mod whole;

use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::http::{StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use utoipa_axum::router::OpenApiRouter;

use crate::guard::Guard;
pub use crate::guard::{Allowance, Limits};
pub use crate::input::{Chunks, Json, Path, Query};
pub use crate::key::{BodyHash, Repeat};
pub use crate::listen::Listen;
pub use crate::problem::Problem;
pub use crate::tokens::Tokens;
pub use crate::whole::Whole;

/// Serves both sets of routes, and their document at `/openapi.json`, with the title of `guarded`.
///
/// A `guarded` route needs a token, and finds its holder in `Extension<T>`. An `open` one takes a body of 1 KiB at most.
pub fn router<T: Clone + Send + Sync + 'static>(
    guarded: OpenApiRouter,
    open: OpenApiRouter,
    tokens: Tokens<T>,
    limits: Limits,
) -> Router {
    let ((guarded, described), (open, described_open)) = (guarded.split_for_parts(), open.split_for_parts());
    let document = Bytes::from(document::complete(described, described_open, limits).to_string());
    let wrong_method = "the header `Allow` lists this path's methods";
    let wrong_method = Problem::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", wrong_method);
    guarded
        .route_layer(from_fn_with_state(Arc::new(Guard::new(tokens, limits)), guard::admit))
        .merge(open)
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], document)))
        .method_not_allowed_fallback(wrong_method)
        .fallback(Problem::not_found("there is no such path; see /openapi.json"))
}
