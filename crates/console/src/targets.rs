//! Reads a pasted list as `postern revoke --file` reads a file.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use postern_admin::{Error, ErrorKind, Target};
use postern_operator::normal_name;
use postern_operator::sheet::{Problems, read_targets, read_titles};
use serde::Deserialize;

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
        let mut targets: Vec<_> = missions.map(|name| Target::Mission { line: 0, name }).collect();
        if !pasted.list.trim().is_empty() {
            let list = pasted.list.as_bytes();
            let misplaced = client.known_titles(read_titles(list).map_err(bad_list)?)?;
            targets.extend(read_targets(list).and_then(|it| misplaced.into_result(it)).map_err(bad_list)?);
        }
        Ok(Json(targets))
    })
    .await
}

fn bad_list(Problems(rows): Problems) -> Error {
    Error { row_count: rows.len(), rows, ..Error::new(ErrorKind::BadInput, "the list cannot be read") }
}
