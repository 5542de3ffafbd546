//! Serves the folder that `app/build` makes. It is read once, so a phone never gets a release that is half replaced,
//! and no request names a path on the disk.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;
use postern_http::Server;

const PAGE: &str = "index.html";
const CONFIG: &str = "config.json";
/// The build names code by so many digits of its hash.
const NAME_HASH_DIGITS: usize = 12;
/// A point of P-256, not compressed.
const PUSH_KEY_BYTES: usize = 65;

/// Files of any other kind are no part of the app. A key that lies among them is not served.
const TYPES: [(&str, &str); 7] = [
    ("bin", "application/octet-stream"),
    ("css", "text/css; charset=utf-8"),
    ("html", "text/html; charset=utf-8"),
    ("js", "text/javascript; charset=utf-8"),
    ("json", "application/json"),
    ("png", "image/png"),
    ("svg", "image/svg+xml"),
];

const HEADERS: [(&str, &str); 6] = [
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("permissions-policy", "camera=(self), geolocation=(self), microphone=()"),
    ("referrer-policy", "no-referrer"),
    // Browsers pass it over unless it has come over HTTPS.
    ("strict-transport-security", "max-age=31536000"),
    ("x-content-type-options", "nosniff"),
];

pub struct Site {
    files: BTreeMap<String, File>,
    /// For every answer.
    headers: HeaderMap,
}

struct File {
    bytes: Bytes,
    media_type: &'static str,
    tag: String,
}

impl Site {
    pub fn read(folder: &Path) -> Result<Self> {
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(media_type) = media_type(&name).filter(|_| entry.path().is_file()) {
                let bytes = fs::read(entry.path()).with_context(|| name.clone())?;
                files.insert(name, File::new(bytes, media_type));
            }
        }
        let policy = files.get(PAGE).filter(|_| files.contains_key("offline.js")).and_then(policy_of);
        let fixed =
            HEADERS.map(|(name, value)| (HeaderName::from_static(name), HeaderValue::from_static(value)));
        let mut headers = HeaderMap::from_iter(fixed);
        headers.insert(header::CONTENT_SECURITY_POLICY, policy.context("it does not hold the app")?);
        Ok(Self { files, headers })
    }

    /// The push bridge's public key, in the place of the one in the folder's configuration.
    pub fn set_push_key(&mut self, key: &str) -> Result<()> {
        let key = key.trim().trim_end_matches('=');
        ensure!(
            BASE64_URL_SAFE_NO_PAD.decode(key).is_ok_and(|point| point.len() == PUSH_KEY_BYTES),
            "that is not a push bridge's public key, which has 87 characters"
        );
        let config = serde_json::json!({ "pushKey": key }).to_string();
        self.files.insert(CONFIG.into(), File::new(config.into(), "application/json"));
        Ok(())
    }

    /// On this thread, for good.
    pub fn serve(self, server: Server) {
        server.run(Router::new().fallback(answer).with_state(Arc::new(self)), std::future::pending::<()>());
    }

    fn respond(&self, request: &Request) -> Response {
        if ![Method::GET, Method::HEAD].contains(request.method()) {
            return (StatusCode::METHOD_NOT_ALLOWED, [(header::ALLOW, "GET, HEAD")]).into_response();
        }
        let name =
            request.uri().path().strip_prefix('/').map_or("", |it| if it.is_empty() { PAGE } else { it });
        let Some(File { bytes, media_type, tag }) = self.files.get(name) else {
            return StatusCode::NOT_FOUND.into_response();
        };
        // A first load over a slow link takes minutes, and a stranger has seconds.
        postern_http::trust(request);
        let keeping = if is_named_by_hash(name) { "max-age=31536000, immutable" } else { "no-cache" };
        let headers =
            [(header::CONTENT_TYPE, *media_type), (header::CACHE_CONTROL, keeping), (header::ETAG, tag)];
        let known = request.headers().get(header::IF_NONE_MATCH).and_then(|tags| tags.to_str().ok());
        if known.is_some_and(|tags| tags.contains(tag)) {
            (StatusCode::NOT_MODIFIED, headers).into_response()
        } else {
            (headers, bytes.clone()).into_response()
        }
    }
}

impl File {
    fn new(bytes: Vec<u8>, media_type: &'static str) -> Self {
        let tag = format!("\"{}\"", BASE64_URL_SAFE_NO_PAD.encode(digest(&SHA256, &bytes)));
        Self { bytes: bytes.into(), media_type, tag }
    }
}

async fn answer(State(site): State<Arc<Site>>, request: Request) -> Response {
    (site.headers.clone(), site.respond(&request)).into_response()
}

fn media_type(name: &str) -> Option<&'static str> {
    let (_, extension) = name.rsplit_once('.').filter(|_| !name.starts_with('.'))?;
    TYPES.iter().find(|(known, _)| *known == extension).map(|(_, media_type)| *media_type)
}

fn is_named_by_hash(name: &str) -> bool {
    let digits = name.rsplit_once('.').and_then(|(stem, _)| stem.rsplit_once('-')).map_or("", |(_, end)| end);
    digits.len() == NAME_HASH_DIGITS && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
}

/// The page states its own. Only as a header does that bind the workers too, and can it forbid framing.
fn policy_of(page: &File) -> Option<HeaderValue> {
    let (_, element) = str::from_utf8(&page.bytes).ok()?.split_once("\"Content-Security-Policy\"")?;
    let (policy, _) = element.split_once("content=\"")?.1.split_once('"')?;
    format!("{policy}; frame-ancestors 'none'").try_into().ok()
}
