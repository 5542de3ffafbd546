//! The pages, built into the program so that the console works with no way out to the internet.

use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};

macro_rules! embed {
    ($($name:literal),*) => { &[$(($name, include_str!(concat!("../assets/", $name)))),*] };
}

const FILES: &[(&str, &str)] = embed!(
    "index.html",
    "style.css",
    "icon.svg",
    "app.js",
    "api.js",
    "dom.js",
    "page.js",
    "pulse.js",
    "list.js",
    "dialog.js",
    "report.js",
    "quarantine.js",
    "plot.js",
    "overview.js",
    "devices.js",
    "invites.js",
    "mailbox.js",
    "members.js",
    "missions.js",
    "rules.js",
    "restrict.js",
    "revocations.js",
    "audit.js"
);

pub(crate) async fn serve(uri: Uri) -> Response {
    let wanted =
        Some(uri.path().trim_start_matches('/')).filter(|name| !name.is_empty()).unwrap_or("index.html");
    let Some((name, body)) = FILES.iter().find(|(name, _)| *name == wanted) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let kind = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    ([(header::CONTENT_TYPE, kind)], *body).into_response()
}
