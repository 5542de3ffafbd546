//! Listing, sending again and discarding the bundles that could not be sent.

use axum::http::StatusCode;
use postern_device::{Client, Resend, Unsent};
use postern_rest::{Json, Path, Problem, Query, Whole};
use postern_wire::BundleId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::State;
use super::bundles::Bundle;
use crate::order::{Id, Name, expiry_of};
use crate::problems::DeviceFailure;

const ROWS_A_PAGE: usize = 10_000;

/// A bundle that has ended for one recipient before relays accepted it.
#[derive(Serialize, ToSchema)]
pub struct UnsentRow {
    #[schema(value_type = String)]
    pub id: BundleId,
    pub to: String,
    /// With `unknown` the recipient may have it all the same.
    pub state: &'static str,
    /// How many it has.
    pub files: u16,
    /// The edge was revoked after it was queued, or may have been, or one end has left its mission.
    pub revoked: bool,
}

impl From<Unsent> for UnsentRow {
    fn from(Unsent { id, to, state, files, is_revoked, .. }: Unsent) -> Self {
        Self { id, to, state: state.code(), files, revoked: is_revoked }
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct UnsentList {
    unsent: Vec<UnsentRow>,
    /// Later ones show once these are sent again or discarded.
    more: bool,
}

/// List the bundles that could not be sent
///
/// Their payloads and files are kept for 30 days, and go sooner for want of room once their outcomes have been read.
#[utoipa::path(get, path = "/v1/unsent",
    responses((status = 200, description = "The oldest 10,000, one for each recipient.", body = UnsentList), DeviceFailure))]
pub(super) async fn list_unsent(gateway: State) -> Result<Json<UnsentList>, Problem> {
    let all = gateway.call(Client::unsent).await?;
    let more = all.len() > ROWS_A_PAGE;
    Ok(Json(UnsentList { unsent: all.into_iter().take(ROWS_A_PAGE).map(UnsentRow::from).collect(), more }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Resending {
    /// One recipient, in place of all for whom it is unsent.
    to: Option<Name>,
    /// By default its validity counts anew, and a deadline stays.
    #[param(value_type = Option<u32>, minimum = 1, maximum = 2_592_000)]
    valid_for_seconds: Option<Whole>,
    /// Also where it is `revoked`. An operator may have meant to stop this very mail.
    despite_revocation: Option<bool>,
    /// How many seconds to wait for the relays.
    #[param(maximum = 30, default = 5)]
    wait: Option<u64>,
}

/// Send an unsent bundle again
///
/// It makes a new bundle with the same payload, files, mission and urgency. Asking this gateway again is safe, and gives
/// the same bundle. A standby does not know of it.
#[utoipa::path(post, path = "/v1/bundles/{id}/resend", params(("id" = Id, Path), Resending),
    responses(
        (status = 200, description = "The new bundle, as for a send.", body = Bundle),
        (status = 202, description = "A copy of the new bundle is still `queued`.", body = Bundle),
        (status = 403, description = "`revoked`: this device is."),
        (status = 404, description = "`not_found`: this copy of the device has not sent it, or has forgotten it."),
        (status = 409, description = "Nothing is queued. `not_kept`: nothing of it is unsent. `ended_by_revocation`. \
            `expired`: its deadline has passed, so give `valid_for_seconds`. `refused`: the message says why."),
        DeviceFailure,
    ))]
pub(super) async fn resend(
    gateway: State,
    Path(Id(id)): Path<Id>,
    Query(Resending { to, valid_for_seconds, despite_revocation, wait }): Query<Resending>,
) -> Result<(StatusCode, Json<Bundle>), Problem> {
    let (to, wait) = (Vec::from_iter(to.map(|name| name.0)), gateway.wait(wait)?);
    let (expiry, despite_revocation) =
        (expiry_of(valid_for_seconds, None)?, despite_revocation == Some(true));
    let turn = gateway.resendings.clone().acquire_owned().await;
    let resend = move |device: &Client| {
        let (_turn, sent) = (turn, device.resend(id, Resend { to: &to, expiry, despite_revocation })?);
        device.wait_accepted(sent.id, wait)?;
        device.progress(sent.id)
    };
    let progress = gateway.call(resend).await?;
    gateway.counters.sends.add(1);
    Ok((if progress.is_queued() { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(progress.into())))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Discarding {
    /// One recipient, in place of all.
    to: Option<Name>,
}

/// Discard an unsent bundle
///
/// Its payload and files are erased once it is kept for nobody. Asking again is safe.
#[utoipa::path(delete, path = "/v1/unsent/{id}", params(("id" = Id, Path), Discarding),
    responses(
        (status = 204, description = "It is not kept for those recipients."),
        (status = 404, description = "`not_found`: this copy of the device has not sent it, or has forgotten it."),
        DeviceFailure,
    ))]
pub(super) async fn discard_unsent(
    gateway: State,
    Path(Id(id)): Path<Id>,
    Query(Discarding { to }): Query<Discarding>,
) -> Result<StatusCode, Problem> {
    let to = Vec::from_iter(to.map(|name| name.0));
    gateway.call(move |device| device.discard_unsent(id, &to)).await.map(|()| StatusCode::NO_CONTENT)
}
