//! Keeps other sites, and other users of this machine, from acting with the operator's key.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use postern_rest::Problem;

use crate::Shared;

/// With trusted types on and no policy defined, the browser itself refuses to parse any string as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const HEADERS: [(HeaderName, &str); 4] = [
    (header::CONTENT_SECURITY_POLICY, POLICY),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "same-origin"),
    (header::CACHE_CONTROL, "no-store"),
];

/// The check of `Host` stops a site that points its own name at loopback.
pub(crate) async fn own_origin(State(shared): State<Arc<Shared>>, request: Request, next: Next) -> Response {
    let headers = request.headers();
    let host = headers.get(header::HOST).and_then(|host| host.to_str().ok()).unwrap_or_default();
    let own_host =
        host == shared.address.to_string() || host == format!("localhost:{}", shared.address.port());
    let own_page = headers.get(header::ORIGIN).is_none_or(|origin| *origin == format!("http://{host}"));
    let mut response = if own_host && own_page {
        next.run(request).await
    } else {
        let message = "the console answers only its own pages, at its own address";
        Problem::new(StatusCode::FORBIDDEN, "forbidden", message).into_response()
    };
    response.headers_mut().extend(HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
