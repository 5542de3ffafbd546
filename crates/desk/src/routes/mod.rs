//! What the page calls. These are no public interface: other programs use the gateway.

mod ordering;
mod reading;

use std::sync::Arc;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{get, post};
use postern_login::{Asset, Session};
use postern_rest::{Allowance, Limits, Problem};
use utoipa_axum::router::OpenApiRouter;

use crate::Desk;
use crate::book::{Book, Scope};

const LIMITS: Limits = Limits { body_bytes: 1 << 20, requests_per_second: 1_000, requests_at_once: 1_024 };

macro_rules! assets {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../../assets/", $name)))),*] };
}

const PAGE: &[Asset] = &assets![
    "index.html",
    "style.css",
    "icon.svg",
    "alarm.js",
    "composer.js",
    "desk.js",
    "entries.js",
    "files.js",
    "gate.js",
    "history.js",
    "order.js",
    "parts.js",
    "people.js",
    "plot.js",
    "words.js",
    "texts/ar.json",
    "texts/en.json",
    "texts/fr.json"
];
const DOM: Asset = ("dom.js", include_str!("../../../console/assets/dom.js"));

type State = axum::extract::State<Arc<Desk>>;

pub(crate) fn all(desk: Arc<Desk>) -> Router {
    let guarded = OpenApiRouter::new()
        .route("/v1/news", get(reading::news))
        .route("/v1/missions", get(reading::missions))
        .route("/v1/entries", get(reading::entries))
        .route("/v1/entries/{number}/files/{index}", get(reading::file))
        .route("/v1/entries/{number}/acknowledge", post(ordering::acknowledge))
        .route("/v1/people", get(reading::people))
        .route("/v1/person", get(reading::person))
        .route("/v1/positions", get(reading::positions))
        .route("/v1/orders", post(ordering::give))
        .route("/v1/orders/{number}", get(reading::order))
        .route("/v1/orders/{number}/again", post(ordering::send_again))
        .route("/v1/orders/{number}/take-back", post(ordering::take_back))
        .route("/v1/logins/{id}/end", post(ordering::end_login))
        .with_state(desk.clone());
    postern_login::router(desk.logins.clone(), guarded, &[PAGE, &[DOM]].concat(), LIMITS)
}

/// Locks and the disk can make it wait. It runs to its end even if the caller leaves.
async fn work<T: Send + 'static>(
    desk: &Arc<Desk>,
    job: impl FnOnce(&Desk) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let (desk, allowance) = (desk.clone(), Allowance::current());
    let job = move || {
        let _allowance = allowance;
        job(&desk)
    };
    tokio::task::spawn_blocking(job)
        .await
        .map_err(|why| Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "failed", why))?
}

fn scope_of(book: &Book, session: &Session) -> Scope {
    book.scope(session.person.missions.as_ref())
}

/// Also for what is outside her missions, so that she cannot tell the two apart.
fn not_found() -> Problem {
    Problem::not_found("there is no such thing in your missions, or it is erased")
}
