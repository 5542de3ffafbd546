//! The named readers who each get every event, and the tokens that are tied to one.

use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use postern_rest::{Json, Path, Problem};
use serde::Serialize;
use utoipa::ToSchema;

use super::State;
use crate::problems::DeviceFailure;

/// A consumer that has had events for this long, and has confirmed none, counts as stalled.
const STALL: Duration = Duration::from_secs(30);

/// Whom a token stands for.
#[derive(Clone, Default)]
pub struct Holder {
    /// The only consumer as which it may read and confirm.
    pub consumer: Option<String>,
}

impl Holder {
    pub(super) fn acting_as(self, named: Option<String>) -> Result<Option<String>, Problem> {
        match (&self.consumer, &named) {
            (Some(own), Some(named)) if own != named => Err(tied(own)),
            _ => Ok(self.consumer.or(named)),
        }
    }

    pub(super) fn check_untied(&self) -> Result<(), Problem> {
        self.consumer.as_deref().map_or(Ok(()), |own| Err(tied(own)))
    }
}

fn tied(consumer: &str) -> Problem {
    let why = format!("this token is tied to the consumer {consumer}, and cannot act for another");
    Problem::new(StatusCode::FORBIDDEN, "forbidden", why)
}

#[derive(Serialize, ToSchema)]
#[schema(as = Consumer)]
pub struct ConsumerRow {
    pub name: String,
    /// The number through which it has confirmed.
    pub confirmed: u64,
    pub unconfirmed: u64,
    /// For how long this process has had events for it, and seen it confirm none.
    pub idle_seconds: u64,
    /// Whether that is 30 seconds or more.
    pub stalled: bool,
}

impl ConsumerRow {
    pub fn all(device: &postern_device::Client) -> postern_device::Result<Vec<Self>> {
        let row = |postern_device::Consumer { name, confirmed, unconfirmed, idle }| Self {
            name,
            confirmed,
            unconfirmed,
            idle_seconds: idle.as_secs(),
            stalled: idle >= STALL,
        };
        Ok(device.consumers()?.into_iter().map(row).collect())
    }
}

/// A line for each that is stalled.
pub(super) fn check_consumers(consumers: &[ConsumerRow]) -> Result<(), String> {
    let line = |ConsumerRow { name, unconfirmed, idle_seconds, .. }: &ConsumerRow| {
        format!("the consumer {name} is stalled: {unconfirmed} unconfirmed, for {idle_seconds} s\n")
    };
    let lines = String::from_iter(consumers.iter().filter(|it| it.stalled).map(line));
    if lines.is_empty() { Ok(()) } else { Err(lines) }
}

#[derive(Serialize, ToSchema)]
pub(super) struct Consumers {
    consumers: Vec<ConsumerRow>,
}

/// List the consumers, and how far each has got
#[utoipa::path(get, path = "/v1/consumers",
    responses((status = 200, description = "All that the gateway's folder has.", body = Consumers), DeviceFailure))]
pub(super) async fn list_consumers(gateway: State) -> Result<Json<Consumers>, Problem> {
    Ok(Json(Consumers { consumers: gateway.call(ConsumerRow::all).await? }))
}

/// Remove a consumer
///
/// It erases the events that only this consumer has yet to confirm. Those of the last consumer stay.
#[utoipa::path(delete, path = "/v1/consumers/{name}", params(("name" = String, Path)),
    responses(
        (status = 204, description = "It is gone, until a start names it again."),
        (status = 403, description = "`forbidden`: the token is tied to a consumer."),
        (status = 404, description = "`not_found`: there is no such consumer."),
        DeviceFailure,
    ))]
pub(super) async fn remove_consumer(
    gateway: State,
    Extension(holder): Extension<Holder>,
    Path(name): Path<String>,
) -> Result<StatusCode, Problem> {
    holder.check_untied()?;
    match gateway.call(move |device| device.remove_consumer(&name)).await {
        Err(problem) if problem.code == "unknown_consumer" => Err(Problem::not_found(problem.message)),
        removed => removed.map(|()| StatusCode::NO_CONTENT),
    }
}

#[test]
fn only_the_stalled_fail_the_check() {
    let row = |name: &str, stalled| ConsumerRow {
        name: name.into(),
        confirmed: 1,
        unconfirmed: 7,
        idle_seconds: 31,
        stalled,
    };
    assert_eq!(check_consumers(&[row("map", false)]), Ok(()));
    let lines = check_consumers(&[row("archive", true), row("map", false)]);
    assert_eq!(lines, Err("the consumer archive is stalled: 7 unconfirmed, for 31 s\n".into()));
}
