//! Keeps other sites, and other users of this machine, from acting with the operator's key.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;

use crate::api::refusal;
use crate::{Shared, lock};

/// With trusted types on and no policy defined, the browser itself refuses to parse any string as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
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
        refusal(StatusCode::FORBIDDEN, "the console answers only its own pages, at its own address")
    };
    response.headers_mut().extend(HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

pub(crate) async fn logged_in(State(shared): State<Arc<Shared>>, request: Request, next: Next) -> Response {
    if !lock(&shared.sessions).is_open(session(request.headers()), Instant::now()) {
        return refusal(StatusCode::UNAUTHORIZED, "log in with a link from `postern console`");
    }
    postern_http::trust(&request);
    next.run(request).await
}

/// It travels in a header. A cookie would also go to every other port of this host.
pub(crate) fn session(headers: &HeaderMap) -> &str {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    value.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default()
}
