//! Extractors that keep to the limits, and refuse with a [`Problem`].

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use postern_http::STALL_TIME_MAX;
use postern_wire::Hash;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::guard::Allowance;
use crate::{BodyHash, Problem};

const STRANGER_BODY_BYTES_MAX: usize = 1 << 10;

/// A request's body, which must be an object, or an answer's.
pub struct Json<T>(pub T);

pub struct Query<T>(pub T);

pub struct Path<T>(pub T);

/// A body that is read as it comes.
pub struct Chunks {
    body: Body,
    bytes: u64,
    bytes_max: u64,
}

impl Chunks {
    pub fn new(body: Body, bytes_max: u64) -> Self {
        Self { body, bytes: 0, bytes_max }
    }

    /// `None` only once the body has come whole.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Problem> {
        self.check_length()?;
        let stalled = |_| {
            let why = format!("no more of the body came for {} s", STALL_TIME_MAX.as_secs());
            Problem::new(StatusCode::REQUEST_TIMEOUT, "too_slow", why)
        };
        let frame = tokio::time::timeout(STALL_TIME_MAX, self.body.frame()).await.map_err(stalled)?;
        let chunk = frame.transpose().map_err(Problem::bad_input)?.and_then(|frame| frame.into_data().ok());
        self.bytes += chunk.as_ref().map_or(0, |chunk| chunk.len() as u64);
        self.check_length().map(|()| chunk)
    }

    fn check_length(&self) -> Result<(), Problem> {
        if self.bytes.saturating_add(self.body.size_hint().lower()) > self.bytes_max {
            return Err(Problem::too_large(format!(
                "the body is over the limit of {} bytes",
                self.bytes_max
            )));
        }
        Ok(())
    }
}

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for Json<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let (head, body) = request.into_parts();
        let allowance = Allowance::current();
        let allowance = allowance.as_deref();
        // Another site's page can set neither a token nor this type. With a token, `curl -d` works as it is.
        let kind = head.headers.get(header::CONTENT_TYPE);
        if allowance.is_none() && !kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/json")) {
            return Err(Problem::bad_input("send `Content-Type: application/json`"));
        }
        let bytes_max = allowance.map_or(STRANGER_BODY_BYTES_MAX, |allowance| allowance.body_bytes);
        let (mut chunks, mut whole) = (Chunks::new(body, bytes_max as u64), Vec::new());
        while let Some(chunk) = chunks.next().await? {
            allowance.map(|allowance| allowance.take(chunk.len())).transpose()?;
            whole.extend_from_slice(&chunk);
        }
        // Serde would take an array for the fields in order.
        if !whole.trim_ascii_start().starts_with(b"{") {
            return Err(Problem::bad_input("the body must be a JSON object"));
        }
        if let Some(BodyHash(hash)) = head.extensions.get() {
            hash.get_or_init(|| Hash::of(&[&whole]));
        }
        let parsed = axum::Json::from_bytes(&whole).map_err(|why| Problem::bad_input(why.body_text()))?;
        Ok(Self(parsed.0))
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, Problem> {
        let parsed = extract::Query::try_from_uri(&head.uri);
        parsed.map(|query| Self(query.0)).map_err(|why| Problem::bad_input(why.body_text()))
    }
}

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(head: &mut Parts, state: &S) -> Result<Self, Problem> {
        let parsed = extract::Path::from_request_parts(head, state).await;
        parsed.map(|path| Self(path.0)).map_err(|why| Problem::bad_input(why.body_text()))
    }
}
