use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use postern_login::Session;
use postern_rest::{Json, Path, Problem, Query};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{State, not_found, scope_of, work};
use crate::book::{Book, EntryFilter, PeopleFilter, RecipientFilter, Scope};
use crate::fact::{Content, Number};

/// A page hears within this time that its login has been ended, and that the desk is still there.
const NEWS_WAIT_MAX: Duration = Duration::from_secs(1);

type Answer = Result<Json<Value>, Problem>;
type Login = Extension<Session>;

async fn view(
    desk: &State,
    Extension(session): Login,
    look: impl FnOnce(&Book, &Scope) -> Option<Value> + Send + 'static,
) -> Answer {
    work(desk, move |desk| {
        let book = desk.history.book();
        look(&book, &scope_of(&book, &session)).map(Json).ok_or_else(not_found)
    })
    .await
}

#[derive(Deserialize)]
pub(super) struct Seen {
    /// The last answer's `version`.
    seen: Option<u64>,
}

/// What every page shows. A new `version` means that other views may have changed too.
pub(super) async fn news(desk: State, session: Login, Query(Seen { seen }): Query<Seen>) -> Answer {
    if let Some(seen) = seen {
        desk.news.changed(seen, NEWS_WAIT_MAX).await;
    }
    if !desk.logins.is_open(&session) {
        return Err(Session::ended());
    }
    let on_duty = desk.logins.sessions().into_iter().map(|it| json!({ "id": it.id, "name": it.person.name }));
    let mut news = json!({
        "version": desk.news.count(),
        "now": desk.clock.now(),
        "name": desk.gateway.name(),
        "troubles": desk.health.causes(),
        "on_duty": Vec::from_iter(on_duty),
    });
    view(&desk, session, move |book, scope| {
        (news["sos"], news["held"]) = (book.alarms_view(scope), book.held_view(scope));
        Some(news)
    })
    .await
}

pub(super) async fn missions(desk: State, session: Login) -> Answer {
    view(&desk, session, |book, scope| Some(book.missions_view(scope))).await
}

pub(super) async fn entries(desk: State, session: Login, Query(filter): Query<EntryFilter>) -> Answer {
    view(&desk, session, move |book, scope| Some(book.entries_view(&filter, scope))).await
}

pub(super) async fn people(desk: State, session: Login, Query(filter): Query<PeopleFilter>) -> Answer {
    view(&desk, session, move |book, scope| Some(book.people_view(&filter, scope))).await
}

#[derive(Deserialize)]
pub(super) struct Named {
    name: String,
}

pub(super) async fn person(desk: State, session: Login, Query(Named { name }): Query<Named>) -> Answer {
    view(&desk, session, move |book, scope| book.one_person_view(&name, scope)).await
}

pub(super) async fn positions(desk: State, session: Login, Query(filter): Query<PeopleFilter>) -> Answer {
    view(&desk, session, move |book, scope| Some(book.positions_view(&filter, scope))).await
}

pub(super) async fn order(
    desk: State,
    session: Login,
    Path(number): Path<Number>,
    Query(filter): Query<RecipientFilter>,
) -> Answer {
    view(&desk, session, move |book, scope| book.order_view(number, &filter, scope)).await
}

pub(super) async fn file(
    desk: State,
    Extension(session): Login,
    Path((number, index)): Path<(Number, usize)>,
) -> Result<Response, Problem> {
    let asker = session.clone();
    let find = move |desk: &crate::Desk| {
        let book = desk.history.book();
        let file = book.received(number, &scope_of(&book, &asker))?.0.report.files.get(index)?;
        let Content::Stored(pieces) = &file.content else { return None };
        Some((file.bytes, pieces.clone()))
    };
    let (bytes, pieces) = work(&desk, move |desk| find(desk).ok_or_else(not_found)).await?;
    // A failure leaves the answer short of its length.
    let read = move |piece| {
        let (desk, session) = (desk.clone(), session.clone());
        let read = move |desk: &crate::Desk| match desk.logins.is_open(&session) {
            true => desk.history.piece(piece).map_err(Problem::not_found),
            false => Err(Session::ended()),
        };
        async move { work(&desk, read).await.map_err(|problem| problem.message) }
    };
    // Its name and type are only its sender's word, so no browser is to act on them.
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::CONTENT_DISPOSITION, "attachment".into()),
        (header::CONTENT_LENGTH, bytes.to_string()),
    ];
    Ok((headers, Body::from_stream(stream::iter(pieces).then(read))).into_response())
}
