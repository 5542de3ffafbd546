//! What the device knows, and how the gateway is doing.

use std::sync::atomic::{AtomicU64, Ordering};

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use postern_device::{Delay, Status};
use postern_monitor::{OPEN_METRICS, Snapshot};
use postern_rest::{Json, Problem};
use postern_wire::pb::Reason;
use serde::Serialize;
use utoipa::ToSchema;

use super::State;
use super::consumers::{ConsumerRow, check_consumers};
use crate::problems::DeviceFailure;

#[derive(Default)]
pub(crate) struct Counters {
    pub(super) sends: Counter,
    pub(super) events: Counter,
    answers: Counter,
    refusals: Counter,
    failures: Counter,
}

#[derive(Default)]
pub(super) struct Counter(AtomicU64);

impl Counter {
    pub(super) fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }

    fn read(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

pub(super) async fn count_answer(gateway: State, answer: Response) -> Response {
    gateway.counters.answers.add(1);
    gateway.counters.refusals.add(answer.status().is_client_error().into());
    gateway.counters.failures.add(answer.status().is_server_error().into());
    answer
}

#[derive(Serialize, ToSchema)]
pub(super) struct Device {
    name: Option<String>,
    /// The network's, by which validities count, in Unix milliseconds. After a reboot it is unknown until a relay has told it.
    time: Option<u64>,
    /// With it, bundles need tickets, and a standby gets whatever is not confirmed.
    failover: bool,
}

/// Describe this device
#[utoipa::path(get, path = "/v1/device",
    responses((status = 200, description = "As it is now.", body = Device), DeviceFailure))]
pub(super) async fn show_device(gateway: State) -> Result<Json<Device>, Problem> {
    let describe = |device: &postern_device::Client| {
        let (name, time) = (device.status().name, device.time().map(|time| time.0));
        Ok(Device { name, time, failover: device.settings().failover })
    };
    gateway.call(describe).await.map(Json)
}

#[derive(Serialize, ToSchema)]
pub(super) struct Contacts {
    contacts: Vec<Contact>,
}

#[derive(Serialize, ToSchema)]
struct Contact {
    name: String,
    missions: Vec<String>,
    /// When the grant lapses unless it is renewed, in Unix milliseconds.
    until: Option<u64>,
    joined: bool,
}

/// List whom this device may reach
#[utoipa::path(get, path = "/v1/contacts",
    responses((status = 200, description = "As a relay last told.", body = Contacts), DeviceFailure))]
pub(super) async fn list_contacts(gateway: State) -> Result<Json<Contacts>, Problem> {
    let contact = |postern_device::Contact { name, missions, until, has_joined, .. }| Contact {
        name,
        missions,
        until: until.map(|time| time.0),
        joined: has_joined,
    };
    let contacts = gateway.call(|device| device.contacts()).await?;
    Ok(Json(Contacts { contacts: contacts.into_iter().map(contact).collect() }))
}

/// Whether the process answers
#[utoipa::path(get, path = "/healthz", responses((status = 200, description = "It does.", body = String)))]
pub(super) async fn health() -> &'static str {
    "ok\n"
}

/// Whether bundles can go and come
#[utoipa::path(get, path = "/readyz",
    responses(
        (status = 200, description = "They can. A line follows for each consumer that is stalled, since the others are still served.", body = String),
        (status = 503, description = "`not_ready`: the message says why. Bundles can mostly still be queued."),
    ))]
pub(super) async fn readiness(gateway: State) -> Result<String, Problem> {
    let link =
        gateway.call(|device| Ok(check_link(&device.status()).map_err(|why| device.with_link_failure(why))));
    let unready = |why| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", why);
    link.await?.map_err(unready)?;
    let stalled = check_consumers(&gateway.call(ConsumerRow::all).await?).err();
    Ok(format!("ready\n{}", stalled.unwrap_or_default()))
}

fn check_link(status: &Status) -> Result<(), String> {
    // A busy relay only sets the pace.
    if let Some(reason) = status.refusal.filter(|reason| *reason != Reason::Busy && !status.revoked) {
        return Err(format!("bundles are refused: {}", Delay::Relay(reason)));
    }
    match status.delay {
        _ if status.revoked => Err("this device is revoked".into()),
        None | Some(Delay::Collecting) if status.synced => Ok(()),
        delay => Err(delay.unwrap_or(Delay::Collecting).to_string()),
    }
}

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics",
    responses(
        (status = 200, description = "They begin with `postern_gateway_`.", content(("application/openmetrics-text"))),
        DeviceFailure,
    ))]
pub(super) async fn metrics(gateway: State) -> Result<Response, Problem> {
    let (status, queued, unconfirmed) =
        gateway.call(|device| Ok((device.status(), device.queued(), device.unconfirmed()?))).await?;
    let (Counters { sends, events, answers, refusals, failures }, mut all) =
        (&gateway.counters, Snapshot::new("gateway"));
    let consumers = gateway.call(ConsumerRow::all).await?;
    let each = |value: fn(&ConsumerRow) -> u64| consumers.iter().map(move |it| (it.name.clone(), value(it)));
    all.check("link", check_link(&status))
        .check("consumers", check_consumers(&consumers))
        .gauges(
            "consumer_unconfirmed",
            "Events that it has yet to confirm",
            "consumer",
            each(|it| it.unconfirmed),
        )
        .gauges(
            "consumer_idle_seconds",
            "How long it has had events and confirmed none",
            "consumer",
            each(|it| it.idle_seconds),
        )
        .gauge("queued", "Recipients' copies that relays have yet to accept", queued as f64)
        .gauge("unconfirmed", "Numbered events that are not erased yet", unconfirmed as f64)
        .counter("sends", "Bundles taken, repeats included", sends.read())
        .counter("events", "Events given to callers, repeats included", events.read())
        .counter("answers", "Requests answered", answers.read())
        .counter("refusals", "Answers with a status of 4xx", refusals.read())
        .counter("failures", "Answers with a status of 5xx", failures.read())
        .counter("traffic_bytes", "Bytes to and from relays", status.traffic_bytes);
    Ok(([(header::CONTENT_TYPE, OPEN_METRICS)], all.metrics()).into_response())
}
