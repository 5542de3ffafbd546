//! Reads a pasted list as `postern revoke --file` reads a file.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use postern_admin::{Error, ErrorKind, Target};
use postern_operator::sheet::{List, Problems, read_list};
use postern_operator::{Settled, normal_name};
use serde::Deserialize;
use serde_json::json;

use crate::Shared;
use crate::api::with_client;

#[derive(Deserialize)]
pub(crate) struct Pasted {
    list: String,
    /// One a line.
    missions: String,
}

pub(crate) async fn read(State(shared): State<Arc<Shared>>, Json(pasted): Json<Pasted>) -> Response {
    with_client(shared, move |client| {
        let missions = pasted.missions.lines().map(normal_name).filter(|name| !name.is_empty());
        // What is typed seldom ends in a line break, and the operator sees all of it.
        let list = List { open_end: None, ..read_list(pasted.list.as_bytes()).map_err(bad_list)? };
        let Settled { mut targets, notes, .. } = client.settle(list)?.map_err(bad_list)?;
        targets.extend(missions.map(|name| Target::Mission { line: 0, name }));
        Ok(Json(json!({"targets": targets, "notes": notes})))
    })
    .await
}

fn bad_list(Problems(rows): Problems) -> Error {
    Error { row_count: rows.len(), rows, ..Error::new(ErrorKind::BadInput, "the list cannot be read") }
}
