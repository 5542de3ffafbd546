use axum::response::Response;
use postern_admin::*;
use postern_rest::{Json, Query, Repeat, Whole};
use postern_wire::GrantId;
use serde::Deserialize;
use utoipa::ToSchema;

use crate::caller::{Caller, Done, Patience};
use crate::input::{Name, Shown, list_query, name, names, number, time};

list_query!(Filter {
    /// Only this sender's.
    #[param(value_type = Option<String>)]
    device: Option<Name>,
    /// Only of the senders that this revocation hit.
    revocation: Option<Whole>,
});

/// The edges on which the bundles of revoked devices, and of those that have left, wait
#[utoipa::path(
    get, path = "/v1/quarantine", params(Filter),
    responses((status = 200, body = Page<QuarantinedEdge>))
)]
pub(crate) async fn list_quarantine(caller: Caller, Query(filter): Query<Filter>) -> Response {
    let (paging, Filter { device, revocation, .. }) = (filter.paging(), filter);
    caller
        .ask::<Page<QuarantinedEdge>>(Request::ListQuarantine {
            device: name(device),
            revocation: number(revocation),
            paging,
        })
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Release {
    /// Senders. Of several phones of one name, each means the one that it had at `before`.
    devices: Vec<Name>,
    /// Only this edge of theirs.
    #[schema(value_type = Option<String>, pattern = "^[0-9a-fA-F]{32}$")]
    grant: Option<GrantId>,
    /// The last moment at which they were surely in their owners' hands.
    before: Whole,
    /// Takes `before` as it stands, even if every machine has been off since.
    #[serde(default)]
    clocks_were_right: bool,
    #[serde(default)]
    reason: String,
    #[serde(default)]
    dry_run: bool,
    shown: Option<Shown>,
}

/// Deliver what revoked devices had sent before a time, or the last reports of devices that have left
#[utoipa::path(
    post, path = "/v1/quarantine/release", params(Patience, Repeat), request_body = Release,
    responses((status = 200, body = Done<Restricted>))
)]
pub(crate) async fn release(caller: Caller, Json(release): Json<Release>) -> Response {
    let Release { devices, grant, before, clocks_were_right, reason, dry_run: preview, shown } = release;
    let (devices, before, shown) = (names(devices), time(before), shown.map(|it| it.0));
    let release = ReleaseQuarantine {
        devices,
        grant,
        before,
        clocks_were_right,
        reason,
        preview,
        shown,
        ..Default::default()
    };
    caller.run(move |desk| desk.restrict(Request::ReleaseQuarantine(release), preview).map(Json)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Discard {
    /// Senders. A name covers every revoked phone that has had it.
    devices: Vec<Name>,
    /// Only this edge of theirs.
    #[schema(value_type = Option<String>, pattern = "^[0-9a-fA-F]{32}$")]
    grant: Option<GrantId>,
    /// Only the phones that this revocation hit.
    revocation: Option<Whole>,
    /// Also what is released and not yet collected.
    #[serde(default)]
    released_too: bool,
    #[serde(default)]
    reason: String,
    #[serde(default)]
    dry_run: bool,
    shown: Option<Shown>,
}

/// Delete what revoked devices had sent, for good
#[utoipa::path(
    post, path = "/v1/quarantine/discard", params(Patience, Repeat), request_body = Discard,
    responses((status = 200, body = Done<Restricted>))
)]
pub(crate) async fn discard(caller: Caller, Json(discard): Json<Discard>) -> Response {
    let Discard { devices, grant, revocation, released_too, reason, dry_run: preview, shown } = discard;
    let (request, devices, shown) = (Default::default(), names(devices), shown.map(|it| it.0));
    let revocation = number(revocation);
    let discard =
        DiscardQuarantine { request, devices, grant, revocation, released_too, reason, preview, shown };
    caller.run(move |desk| desk.restrict(Request::DiscardQuarantine(discard), preview).map(Json)).await
}
