//! Serves a page's files, and tells the browser to keep nothing and to run nothing else.

use axum::Router;
use axum::http::{HeaderName, HeaderValue, header};
use axum::response::Response;
use axum::routing::get;

/// A name, and the text that is built into the program.
pub type Asset = (&'static str, &'static str);

pub(crate) const RETURN_PAGE: &str = "logged-in.html";

const OWN: [Asset; 3] = [
    ("login.js", include_str!("../assets/login.js")),
    (RETURN_PAGE, include_str!("../assets/logged-in.html")),
    ("logged-in.js", include_str!("../assets/logged-in.js")),
];

/// With trusted types on and no policy defined, the browser itself refuses to parse any string as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const HEADERS: [(HeaderName, &str); 4] = [
    (header::CONTENT_SECURITY_POLICY, POLICY),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
];

pub(crate) fn add(routes: Router, assets: &[Asset]) -> Router {
    let routes = assets.iter().chain(&OWN).fold(routes, |routes, &(name, text)| {
        let kind = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("json") => "application/json",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript; charset=utf-8",
        };
        let path = format!("/{}", name.trim_start_matches("index.html"));
        routes.route(&path, get(([(header::CONTENT_TYPE, kind)], text)))
    });
    routes.layer(axum::middleware::map_response(async |mut response: Response| {
        response.headers_mut().extend(HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }))
}
