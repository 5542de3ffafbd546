//! Sending, following and cancelling bundles.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use postern_device::{Cancelled, Progress, State as CopyState};
use postern_rest::{Json, Path, Problem, Query, Repeat, Whole};
use postern_wire::BundleId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Patience, State};
use crate::order::{Id, Name, NewBundle, Order};
use crate::problems::{DeviceFailure, problem};

const MEMBERS_WAIT: Duration = Duration::from_secs(10);
const RECIPIENTS_A_PAGE: usize = 10_000;

type Counts = BTreeMap<&'static str, u64>;

#[derive(Serialize, ToSchema)]
pub(super) struct Bundle {
    #[schema(value_type = String)]
    id: BundleId,
    /// `queued` until relays have it for each recipient that can be reached, then `accepted`, and `delivered` once
    /// all have signed for it. If it has failed for any, that state.
    state: &'static str,
    /// In Unix milliseconds.
    expires_at: u64,
    recipients: u64,
    /// How many recipients' copies are in each state.
    #[schema(value_type = BTreeMap<String, u64>)]
    states: Counts,
    /// The same for each file, in their order. Files follow the bundle.
    #[schema(value_type = Vec<BTreeMap<String, u64>>)]
    files: Vec<Counts>,
}

impl From<Progress> for Bundle {
    fn from(progress: Progress) -> Self {
        let (state, Progress { sent, states, files, .. }) = (progress.state(), progress);
        Self {
            id: sent.id,
            state: state.code(),
            expires_at: sent.expires_at.0,
            recipients: states.iter().map(|(_, count)| count).sum(),
            states: states.iter().map(|(state, count)| (state.code(), *count)).collect(),
            files: files
                .iter()
                .map(|it| it.iter().map(|(state, count)| (state.code(), *count)).collect())
                .collect(),
        }
    }
}

/// Send a bundle
///
/// Bundles reach a recipient in the order of their commits, so await one's answer before you send the next.
/// After no answer or a 5xx, repeat the request with the same key or ticket.
#[utoipa::path(post, path = "/v1/bundles", request_body = NewBundle,
    params(Patience, Repeat),
    responses(
        (status = 200, description = "No copy is queued, but for a mission's members who have not joined. See `state`.", body = Bundle),
        (status = 202, description = "A copy is still `queued`, and only on the gateway's disk. Others may have failed.", body = Bundle),
        (status = 403, description = "`revoked`: this device is."),
        (status = 409, description = "Nothing is queued. `key_taken`: the key belongs to another bundle. \
            `needs_ticket`: failover is on. `expired`, but never for a ticket or a repeat. \
            `unknown_upload`: upload the file again. \
            `too_many_recipients`. `validity_too_long`. `refused`: the message says why."),
        DeviceFailure,
    ))]
pub(super) async fn send(
    gateway: State,
    Query(Patience { wait }): Query<Patience>,
    repeat: Repeat,
    Json(new): Json<NewBundle>,
) -> Result<(StatusCode, Json<Bundle>), Problem> {
    let (wait, order) = (gateway.wait(wait)?, check(&gateway, repeat, new).await?);
    let progress = gateway.dispatcher.send(order, wait).await.map_err(problem)?;
    gateway.counters.sends.add(1);
    Ok((if progress.is_queued() { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(progress.into())))
}

pub(super) async fn check(
    gateway: &State,
    Repeat { key }: Repeat,
    mut new: NewBundle,
) -> Result<Order, Problem> {
    if let (Some(key), Some(uploads)) = (&key, &mut new.files) {
        super::uploads::complete_names(gateway, key, uploads).await?;
    }
    new.check(key, &gateway.uploads)
}

#[derive(Serialize, ToSchema)]
pub(super) struct Ticket {
    ticket: String,
    /// The bundle's.
    #[schema(value_type = String)]
    id: BundleId,
    expires_at: u64,
    recipients: Vec<String>,
}

impl From<postern_device::Ticket> for Ticket {
    fn from(ticket: postern_device::Ticket) -> Self {
        let recipients = ticket.recipients().map(str::to_owned).collect();
        Self { ticket: ticket.to_string(), id: ticket.id(), expires_at: ticket.expires_at().0, recipients }
    }
}

/// Get a ticket
///
/// It fixes a bundle's id, time and recipients, and queues nothing. Record it with the content, and only then send.
/// However often the gateway and its standby send from it, it is one bundle.
/// For a mission it first asks a relay who the members are.
#[utoipa::path(post, path = "/v1/tickets", request_body = NewBundle,
    responses(
        (status = 200, description = "The ticket.", body = Ticket),
        (status = 403, description = "`revoked`: this device is."),
        (status = 409, description = "`expired`. `too_many_recipients`. `unknown_upload`. \
            `validity_too_long`. `refused`: the message says why, as when failover is off."),
        DeviceFailure,
    ))]
pub(super) async fn prepare(gateway: State, Json(new): Json<NewBundle>) -> Result<Json<Ticket>, Problem> {
    let order = new.check(None, &gateway.uploads)?;
    ready_for_tickets(&gateway, order.is_for_mission()).await?;
    Ok(Json(gateway.dispatcher.prepare(order).await.map_err(problem)?.into()))
}

pub(super) async fn ready_for_tickets(gateway: &State, needs_members: bool) -> Result<(), Problem> {
    if needs_members {
        learn_members(gateway).await?;
    }
    gateway.call(|device| device.refine_time(MEMBERS_WAIT)).await
}

/// It waits here, since the dispatcher would hold up every other caller.
async fn learn_members(gateway: &State) -> Result<(), Problem> {
    let deadline = Instant::now() + MEMBERS_WAIT;
    let turn = gateway.member_waits.clone().acquire_owned().await;
    let learn = move |device: &postern_device::Client| {
        let (_turn, left) = (turn, deadline.saturating_duration_since(Instant::now()));
        if device.settings().failover { device.learn_members(left) } else { Ok(()) }
    };
    gateway.call(learn).await
}

/// Count a sent bundle's states
#[utoipa::path(get, path = "/v1/bundles/{id}", params(("id" = Id, Path)),
    responses(
        (status = 200, description = "As the gateway knows them now.", body = Bundle),
        (status = 404, description = "`not_found`: this copy of the device has not sent it, or has forgotten it."),
        DeviceFailure,
    ))]
pub(super) async fn show_bundle(gateway: State, Path(Id(id)): Path<Id>) -> Result<Json<Bundle>, Problem> {
    Ok(Json(gateway.call(move |device| device.progress(id)).await?.into()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Listing {
    /// The last page's `next`.
    from: Option<Whole>,
    /// Leaves out those who have signed for it.
    missing: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Recipients {
    recipients: Vec<Recipient>,
    /// Present if there may be more.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct Recipient {
    to: String,
    state: &'static str,
}

/// List a sent bundle's recipients
#[utoipa::path(get, path = "/v1/bundles/{id}/recipients", params(("id" = Id, Path), Listing),
    responses(
        (status = 200, description = "Up to 10,000, each with its state.", body = Recipients),
        (status = 404, description = "`not_found`: this copy of the device has not sent it, or has forgotten it."),
        DeviceFailure,
    ))]
pub(super) async fn list_recipients(
    gateway: State,
    Path(Id(id)): Path<Id>,
    Query(Listing { from, missing }): Query<Listing>,
) -> Result<Json<Recipients>, Problem> {
    let from = from.unwrap_or_default().0;
    let page = gateway.call(move |device| device.some_deliveries(id, from, RECIPIENTS_A_PAGE)).await?;
    let next = (page.len() == RECIPIENTS_A_PAGE).then(|| from + RECIPIENTS_A_PAGE as u64);
    let wanted = page.into_iter().filter(|it| missing != Some(true) || it.state != CopyState::Delivered);
    let recipients = wanted.map(|it| Recipient { to: it.to, state: it.state.code() }).collect();
    Ok(Json(Recipients { recipients, next }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct TakingBack {
    /// One recipient, in place of all.
    to: Option<Name>,
    /// How many seconds to wait for the relays.
    #[param(maximum = 30, default = 5)]
    wait: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Cancellation {
    /// How many recipients have each answer: `cancelled`, `too_late`, `maybe`, `pending`, `barred`, `unknown` or
    /// `over_limit`. Only `cancelled` means that the bundle has left no relay, and never will.
    #[schema(value_type = BTreeMap<String, u64>)]
    answers: Counts,
}

/// Take a bundle back
///
/// Asking again is safe.
#[utoipa::path(post, path = "/v1/bundles/{id}/cancel", params(("id" = Id, Path), TakingBack),
    responses(
        (status = 200, description = "Each recipient has its answer.", body = Cancellation),
        (status = 202, description = "Some are `pending`. The gateway goes on asking.", body = Cancellation),
        (status = 404, description = "`not_found`: this copy of the device has not sent it, or has forgotten it."),
        (status = 409, description = "`refused`: it was not sent to that name."),
        DeviceFailure,
    ))]
pub(super) async fn cancel(
    gateway: State,
    Path(Id(id)): Path<Id>,
    Query(TakingBack { to, wait }): Query<TakingBack>,
) -> Result<(StatusCode, Json<Cancellation>), Problem> {
    let (to, wait) = (Vec::from_iter(to.map(|name| name.0)), gateway.wait(wait)?);
    // Without a turn the request is stored all the same.
    let turn = gateway.cancellations.clone().try_acquire_owned();
    let cancel = move |device: &postern_device::Client| {
        device.cancel(id, &to, turn.as_ref().map(|_| wait).unwrap_or_default())
    };
    let mut answers = Counts::new();
    gateway.call(cancel).await?.iter().for_each(|it| *answers.entry(it.answer.code()).or_default() += 1);
    let is_pending = answers.contains_key(Cancelled::Pending.code());
    Ok((if is_pending { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(Cancellation { answers })))
}
