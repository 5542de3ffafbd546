//! Streams files into the device's store, for a bundle that is sent next.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, StatusCode, header};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use postern_device::{Attachment, BundleId, FileInfo};
use postern_rest::{Chunks, Json, Problem, Query};
use postern_wire::limits::FILE_BYTES_MAX;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use utoipa::{IntoParams, ToSchema};

use super::State;
use crate::problems::{DeviceFailure, problem, unknown_upload};

/// Each takes two threads and up to 8 MiB.
const AT_ONCE: usize = 32;
/// The device keeps a file that no bundle has taken for at least as long.
const KEPT_FOR: Duration = Duration::from_secs(600);
const KEPT_MAX: usize = 100_000;

pub(crate) struct Uploads {
    turns: Arc<Semaphore>,
    finished: Mutex<HashMap<String, (Attachment, Instant)>>,
}

impl Default for Uploads {
    fn default() -> Self {
        Self { turns: Semaphore::new(AT_ONCE).into(), finished: Mutex::default() }
    }
}

impl Uploads {
    /// One that has lapsed still serves for a repeat.
    pub(crate) fn find(&self, upload: &str) -> Result<Attachment, Problem> {
        let found = self.finished().get(upload).filter(|(_, at)| at.elapsed() < KEPT_FOR).cloned();
        found.map(|(file, _)| file).or_else(|| described_by(upload)).ok_or_else(unknown_upload)
    }

    fn make_room(&self) -> Result<(), Problem> {
        let mut finished = self.finished();
        if finished.len() >= finished.capacity().min(KEPT_MAX) {
            finished.retain(|_, (_, at)| at.elapsed() < KEPT_FOR);
        }
        if finished.len() >= KEPT_MAX {
            return Err(Problem::busy(format!("the limit is {KEPT_MAX} uploads in ten minutes")));
        }
        Ok(())
    }

    fn finished(&self) -> MutexGuard<'_, HashMap<String, (Attachment, Instant)>> {
        self.finished.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// It describes the file, so that a gateway that has forgotten the upload can still tell a repeat from other content.
fn name_of(id: BundleId, FileInfo { name, media_type, bytes, sha256 }: &FileInfo) -> String {
    let description = serde_json::json!([name, media_type, bytes, sha256]).to_string();
    format!("{id}.{}", BASE64_URL_SAFE_NO_PAD.encode(description))
}

/// Release 0.5.0 named an upload by its id alone. In a repeat, the first bundle has its description.
pub(super) async fn complete_names(
    gateway: &State,
    key: &str,
    uploads: &mut [String],
) -> Result<(), Problem> {
    if uploads.iter().all(|it| it.contains('.')) {
        return Ok(());
    }
    let key = key.to_owned();
    for (id, info) in gateway.call(move |device| device.files_under_key(&key)).await?.unwrap_or_default() {
        let bare = id.to_string();
        uploads.iter_mut().filter(|it| **it == bare).for_each(|it| *it = name_of(id, &info));
    }
    Ok(())
}

fn described_by(upload: &str) -> Option<Attachment> {
    let description = BASE64_URL_SAFE_NO_PAD.decode(upload.split_once('.')?.1).ok()?;
    let (name, media_type, bytes, sha256) = serde_json::from_slice(&description).ok()?;
    Some(Attachment::described(FileInfo { name, media_type, bytes, sha256 }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Label {
    /// Up to 255 bytes, with no slash or control character.
    name: String,
    /// A media type without parameters.
    #[serde(rename = "type")]
    #[param(default = "application/octet-stream")]
    media_type: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Upload {
    /// For one bundle's `files`. It lasts for ten minutes, or until the gateway stops. A repeat can name it later too.
    upload: String,
}

/// Upload a file of up to 1 GiB
#[utoipa::path(post, path = "/v1/uploads", params(Label), request_body(content(("application/octet-stream"))),
    responses(
        (status = 200, description = "It is sealed, and on the gateway's disk.", body = Upload),
        (status = 409, description = "`refused`: the name or the type will not do."),
        (status = 415, description = "`wrapped`: the body is a form, a part of the file, or compressed."),
        (status = 429, description = "`busy` also means that 32 uploads are under way."),
        DeviceFailure,
    ))]
pub(super) async fn upload(
    gateway: State,
    Query(Label { name, media_type }): Query<Label>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Upload>, Problem> {
    check_bare(&headers)?;
    gateway.uploads.make_room()?;
    let turn = gateway.uploads.turns.clone().try_acquire_owned();
    let turn =
        turn.map_err(|_| Problem::busy(format!("{AT_ONCE} uploads are under way, which is the limit")))?;
    let mut content =
        Content { chunks: Chunks::new(body, FILE_BYTES_MAX), unread: Bytes::new(), failure: None };
    let attached = gateway.call(move |device| {
        let (_turn, media_type) = (turn, media_type.as_deref().unwrap_or("application/octet-stream"));
        let attached = device.attach(&mut content, &name, media_type);
        Ok(attached.map_err(|error| content.failure.unwrap_or_else(|| problem(error))))
    });
    let file = attached.await??;
    let upload = name_of(file.id(), file.info());
    gateway.uploads.finished().insert(upload.clone(), (file, Instant::now()));
    Ok(Json(Upload { upload }))
}

/// The body becomes the file byte for byte, so its recipient would get any wrapping as the content.
fn check_bare(headers: &HeaderMap) -> Result<(), Problem> {
    let wrapping = headers.iter().find(|(name, value)| {
        let value = String::from_utf8_lossy(value.as_bytes()).trim().to_ascii_lowercase();
        match **name {
            header::CONTENT_TYPE => value.starts_with("multipart/"),
            header::CONTENT_ENCODING => !matches!(&*value, "" | "identity"),
            header::TRANSFER_ENCODING => value != "chunked",
            header::CONTENT_RANGE => true,
            _ => *name == "content-transfer-encoding" && !matches!(&*value, "binary" | "8bit" | "7bit"),
        }
    });
    let Some((name, _)) = wrapping else { return Ok(()) };
    let why = format!(
        "`{name}` says that the body is not just the file; send its bytes alone, as `curl --data-binary @FILE` does"
    );
    Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "wrapped", why))
}

/// A request's body, for a thread that may block.
struct Content {
    chunks: Chunks,
    unread: Bytes,
    failure: Option<Problem>,
}

impl Read for Content {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            match Handle::current().block_on(self.chunks.next()) {
                Ok(Some(chunk)) => self.unread = chunk,
                Ok(None) => return Ok(0),
                Err(problem) => return Err(io::Error::other(self.failure.insert(problem).message.clone())),
            }
        }
        let taken = self.unread.split_to(into.len().min(self.unread.len()));
        into[..taken.len()].copy_from_slice(&taken);
        Ok(taken.len())
    }
}
