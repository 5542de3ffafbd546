//! Reading and confirming the inbox.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use postern_device::{Event, Page};
use postern_rest::{Json, Problem, Query, Whole};
use postern_wire::Hash;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

use super::{Holder, State};
use crate::event_ids::event_id;
use crate::problems::DeviceFailure;
use crate::{Gateway, Line};

const EVENTS_MAX: usize = 10_000;
/// Keeps proxies from closing a quiet stream, and shows that its reader has gone.
const HEARTBEAT: Duration = Duration::from_secs(15);
const STREAM: &str = "text/event-stream";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Reading {
    /// Needed at a gateway that has consumers, unless the token is tied to one.
    consumer: Option<String>,
    /// Reads on behind this number, which this gateway has given, without confirming it.
    after: Option<Whole>,
    /// A page also ends after 4 MiB of payloads.
    #[param(minimum = 1, maximum = 10000, default = 10000)]
    limit: Option<usize>,
    /// How many seconds to wait for a first event.
    #[param(maximum = 30, default = 5)]
    wait: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Events<'a> {
    /// Each has a number: `bundle`, `skipped`, `outcome`, `file`, `file_skipped` and `file_outcome`.
    events: Vec<Item<'a>>,
    #[serde(flatten)]
    status: Status,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Event)]
struct Item<'a> {
    #[serde(flatten)]
    line: Line<'a>,
    /// To confirm it by. A standby gives the same event another.
    number: u64,
    /// To drop a repeat by. It is the same after a restart, and from a standby. `id` is shared by all of a bundle's events.
    #[schema(value_type = String)]
    event_id: Hash,
}

#[derive(PartialEq, Serialize, ToSchema)]
struct Status {
    /// Why mail may be waiting that the gateway has not got, such as `unreachable` or `revoked`.
    #[serde(skip_serializing_if = "Option::is_none")]
    delayed: Option<String>,
    /// The senders whose mail relays keep back.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    held: Vec<String>,
}

impl<'a> From<&'a Page> for Events<'a> {
    fn from(page: &'a Page) -> Self {
        let events = page.items.iter().filter_map(|(number, event)| {
            let mut line = Line::of(event, |file| Some(super::files::path_of(file)))?;
            // `recv` dates only orders. A consumer must tell a report that has waited for a day from a fresh one.
            if let (Line::Bundle { sent_at, sent_after, .. }, Event::Bundle(bundle)) = (&mut line, event) {
                (*sent_at, *sent_after) = (bundle.sent_at, bundle.sent_after);
            }
            Some(Item { line, number: *number, event_id: event_id(event)? })
        });
        Self { events: events.collect(), status: page.into() }
    }
}

impl From<&Page> for Status {
    fn from(page: &Page) -> Self {
        let delayed = if page.is_revoked { Some("revoked".into()) } else { page.delay.map(|it| it.code()) };
        Self { delayed, held: page.held.clone() }
    }
}

/// Read reports, notices and outcomes
///
/// Each call begins with the first event that is not confirmed. With `Accept: text/event-stream` it goes on for good:
/// each unnamed server-sent event holds one `Event`, and one named `status` holds `Status` whenever that changes.
#[utoipa::path(get, path = "/v1/events", params(Reading),
    responses(
        (status = 200, description = "They are empty if the wait is over.",
            content((Events = "application/json"), ("text/event-stream"))),
        (status = 403, description = "`forbidden`: the token is tied to another consumer."),
        (status = 409, description = "`not_shown`: this gateway has not given that number. `needs_consumer` or `unknown_consumer`."),
        DeviceFailure,
    ))]
pub(super) async fn read_events(
    gateway: State,
    Extension(holder): Extension<Holder>,
    Query(Reading { consumer, after, limit, wait }): Query<Reading>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let (limit, wait) = (limit.unwrap_or(EVENTS_MAX), gateway.wait(wait)?);
    if !(1..=EVENTS_MAX).contains(&limit) {
        return Err(Problem::bad_input(format!("`limit` is from 1 to {EVENTS_MAX}")));
    }
    let (consumer, after) = (holder.acting_as(consumer)?, after.unwrap_or_default().0);
    let mut reader = Reader { gateway: gateway.0, consumer, after, limit, told: None };
    if !headers.get(header::ACCEPT).is_some_and(|wanted| wanted.as_bytes().starts_with(STREAM.as_bytes())) {
        return Ok(Json(Events::from(&reader.next_page(wait, |_| false).await?)).into_response());
    }
    // The first is read here, so that its failure has a status. A later one breaks the stream off.
    let first = reader.next_lines().await?;
    let rest = stream::try_unfold(reader, async |mut reader| {
        reader.next_lines().await.map(|lines| Some((lines, reader))).map_err(|problem| problem.message)
    });
    let body = Body::from_stream(stream::iter([Ok(first)]).chain(rest));
    // Or nginx would keep each event back until its buffer is full.
    Ok(([(header::CONTENT_TYPE, STREAM)], [("x-accel-buffering", "no")], body).into_response())
}

struct Reader {
    gateway: Arc<Gateway>,
    consumer: Option<String>,
    after: u64,
    limit: usize,
    told: Option<Status>,
}

impl Reader {
    async fn next_page(&self, wait: Duration, is_news: impl Fn(&Page) -> bool) -> Result<Page, Problem> {
        let Self { ref gateway, after, limit, .. } = *self;
        let (mut news, deadline) = (gateway.dispatcher.news(), Instant::now() + wait);
        loop {
            news.mark_unchanged();
            let consumer = self.consumer.clone();
            let page =
                gateway.call(move |device| device.read_page(consumer.as_deref(), after, limit)).await?;
            let is_over = !page.items.is_empty() || is_news(&page) || deadline <= Instant::now();
            if is_over || !matches!(timeout_at(deadline, news.changed()).await, Ok(Ok(()))) {
                gateway.counters.events.add(page.items.len());
                return Ok(page);
            }
        }
    }

    async fn next_lines(&mut self) -> Result<Vec<u8>, Problem> {
        let page = self.next_page(HEARTBEAT, |page| self.told != Some(page.into())).await?;
        self.after = page.items.last().map_or(self.after, |(number, _)| *number);
        let (Events { events, status }, mut lines) = (Events::from(&page), Vec::new());
        events.iter().for_each(|event| add_event(&mut lines, "", event));
        if self.told.as_ref() != Some(&status) {
            add_event(&mut lines, "event: status\n", self.told.insert(status));
        }
        Ok(if lines.is_empty() { b":\n\n".into() } else { lines })
    }
}

fn add_event(lines: &mut Vec<u8>, head: &str, data: &impl Serialize) {
    lines.extend(head.bytes().chain(*b"data: "));
    serde_json::to_writer(&mut *lines, data).expect("it has only strings as keys");
    lines.extend(b"\n\n");
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Confirmation {
    /// Of the last event that you have stored, with its file if it is a `file`.
    number: Whole,
    /// Needed at a gateway that has consumers, unless the token is tied to one.
    #[serde(skip_serializing_if = "Option::is_none")]
    consumer: Option<String>,
}

/// Confirm events
///
/// It erases those up to and including that number, and the files of `file` events. With consumers, an event is erased
/// once all have confirmed it. Repeating it is safe.
#[utoipa::path(post, path = "/v1/confirm", request_body = Confirmation,
    responses(
        (status = 200, description = "This gateway gives them to this consumer no more.", body = Confirmation),
        (status = 403, description = "`forbidden`: the token is tied to another consumer."),
        (status = 409, description = "`not_shown`: this gateway has not given that number, so nothing is erased. `needs_consumer` or `unknown_consumer`."),
        DeviceFailure,
    ))]
pub(super) async fn confirm(
    gateway: State,
    Extension(holder): Extension<Holder>,
    Json(Confirmation { number, consumer }): Json<Confirmation>,
) -> Result<Json<Confirmation>, Problem> {
    let acting = holder.acting_as(consumer.clone())?;
    gateway.call(move |device| device.confirm_page(acting.as_deref(), number.0)).await?;
    Ok(Json(Confirmation { number, consumer }))
}
