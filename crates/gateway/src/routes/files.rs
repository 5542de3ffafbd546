//! The files that received bundles have listed.

use axum::Extension;
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use postern_device::{FileState, IncomingFile};
use postern_rest::{Json, Path, Problem, Query, Whole};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Holder, State};
use crate::FileRow;
use crate::problems::{DeviceFailure, refusal};

#[derive(Serialize, ToSchema)]
struct Files<'a> {
    files: Vec<FileRow<'a>>,
}

/// List incoming files, and how far each has got
#[utoipa::path(get, path = "/v1/files",
    responses((status = 200, description = "Those that are not erased.", body = Files), DeviceFailure))]
pub(super) async fn list_files(gateway: State) -> Result<Response, Problem> {
    let files = gateway.call(|device| device.files()).await?;
    Ok(Json(Files { files: files.iter().map(FileRow::from).collect() }).into_response())
}

/// A standby gives the number to another file, so the path names the content too.
pub(super) fn path_of(file: &IncomingFile) -> String {
    format!("/v1/files/{}?sha256={}", file.number, file.info.sha256)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Expected {
    /// A file with another hash is not found.
    sha256: Option<String>,
}

/// Download a file
#[utoipa::path(get, path = "/v1/files/{file}", params(("file" = Whole, Path), Expected),
    responses(
        (status = 200, description = "Its size and hash have been checked.", content(("application/octet-stream"))),
        (status = 404, description = "`not_found`: this gateway has no such file, or it is erased."),
        (status = 409, description = "`not_whole`: it has yet to come, or never will."),
        DeviceFailure,
    ))]
pub(super) async fn download(
    gateway: State,
    Path(Whole(number)): Path<Whole>,
    Query(Expected { sha256 }): Query<Expected>,
) -> Result<Response, Problem> {
    let file = gateway.call(move |device| device.file(number)).await?;
    let file = file.filter(|file| sha256.is_none_or(|hash| hash == file.info.sha256.to_string()));
    let file = file.ok_or_else(|| Problem::not_found("this gateway has no such file, or it is erased"))?;
    if file.state != FileState::Delivered {
        return Err(refusal("not_whole", format!("the file is {}", file.state)));
    }
    let read = move |index| {
        let gateway = gateway.clone();
        async move { gateway.call(move |device| Ok(device.read_piece(number, index)?.unwrap_or_default())).await }
    };
    // The first is read here, so that its failure has a status. A later one leaves the answer short of its length.
    let first = read(0).await?;
    let pieces = stream::iter([Ok(first)]).chain(stream::iter(1..file.info.pieces()).then(read));
    // Its type is only its sender's word, so no browser is to act on it.
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::CONTENT_LENGTH, file.info.bytes.to_string()),
    ];
    Ok((headers, Body::from_stream(pieces.map(|piece| piece.map_err(|it| it.message)))).into_response())
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Removal {
    /// Needed at a gateway with several consumers, since none of them gets the file then.
    for_all: Option<bool>,
}

/// Do without a file
///
/// It is erased. If it is still coming, its sender hears that it was declined.
#[utoipa::path(delete, path = "/v1/files/{file}", params(("file" = Whole, Path), Removal),
    responses(
        (status = 204, description = "The gateway has no such file now."),
        (status = 403, description = "`forbidden`: the token is tied to one of several consumers."),
        (status = 409, description = "`shared`: there are several consumers, and `for_all` is not set."),
        DeviceFailure,
    ))]
pub(super) async fn remove_file(
    gateway: State,
    Extension(holder): Extension<Holder>,
    Path(Whole(number)): Path<Whole>,
    Query(Removal { for_all }): Query<Removal>,
) -> Result<StatusCode, Problem> {
    if gateway.call(|device| device.consumers()).await?.len() > 1 {
        holder.check_untied()?;
        if for_all != Some(true) {
            let why = "the file goes once every consumer has confirmed its event; `for_all=true` takes it from them all";
            return Err(refusal("shared", why));
        }
    }
    gateway.call(move |device| device.remove_file(number)).await.map(|()| StatusCode::NO_CONTENT)
}
