//! Relays and the authority. What takes the root key, or rewrites an `admin.toml`, is left to the commands.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use postern_admin::*;
use postern_rest::{Json, Path, Repeat, Whole};
use postern_wire::RequestId;
use serde::Deserialize;
use utoipa::ToSchema;

use crate::caller::{Caller, Done, Patience};
use crate::failure::Failure;
use crate::input::{Name, Named, Reason, names, time};

/// The leader, the relays, and whatever needs mending
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = Status)))]
pub(crate) async fn status(caller: Caller) -> Response {
    caller.ask::<Status>(Request::Status).await
}

/// List the relays
#[utoipa::path(get, path = "/v1/relays", responses((status = 200, body = Vec<RelayInfo>)))]
pub(crate) async fn list_relays(caller: Caller) -> Response {
    caller.ask::<Vec<RelayInfo>>(Request::ListRelays).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewRelay {
    name: Name,
    zone: String,
    /// `host:port`, as its peers and devices will dial it.
    address: String,
}

/// Add a relay, and get its invite
#[utoipa::path(
    post, path = "/v1/relays", params(Repeat), request_body = NewRelay,
    responses((status = 200, body = RelayInvite))
)]
pub(crate) async fn add_relay(
    caller: Caller,
    Json(NewRelay { name, zone, address }): Json<NewRelay>,
) -> Response {
    let request = Request::AddRelays(vec![AddRelay { name: name.0, zone, address }]);
    let missing = || Failure::refused("the authority gave no invite");
    caller.run(move |desk| desk.ask::<Vec<RelayInvite>>(request)?.pop().map(Json).ok_or_else(missing)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct RelayOrder {
    change: RelayAction,
    /// For `maintenance`: how long it is not replaced for being silent.
    for_ms: Option<Whole>,
    /// For `set_address`: `host:port`.
    address: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum RelayAction {
    Drain,
    Activate,
    Remove,
    Maintenance,
    SetAddress,
}

/// Drain, activate, remove or move a relay, or announce its maintenance
///
/// A drain is over once the relay's `state` is `drained`.
#[utoipa::path(
    post, path = "/v1/relays/{name}/change", params(Named, Repeat), request_body = RelayOrder,
    responses((status = 200, body = RelayInfo))
)]
pub(crate) async fn change_relay(
    caller: Caller,
    Path(relay): Path<Named>,
    Json(order): Json<RelayOrder>,
) -> Response {
    let change = match (order.change, order.for_ms, order.address) {
        (RelayAction::Drain, None, None) => RelayChange::Drain,
        (RelayAction::Activate, None, None) => RelayChange::Activate,
        (RelayAction::Remove, None, None) => RelayChange::Remove,
        (RelayAction::Maintenance, Some(Whole(for_ms)), None) => RelayChange::Maintenance { for_ms },
        (RelayAction::SetAddress, None, Some(address)) => RelayChange::Address(address),
        _ => {
            return Failure::invalid("`for_ms` goes with `maintenance`, and `address` with `set_address`")
                .into_response();
        }
    };
    caller.ask::<RelayInfo>(Request::ChangeRelay { name: relay.name.0, change }).await
}

/// Shut a seized relay out for good
#[utoipa::path(
    post, path = "/v1/relays/{name}/revoke", params(Named, Patience, Repeat), request_body = Reason,
    responses((status = 200, body = RevocationStatus))
)]
pub(crate) async fn revoke_relay(
    caller: Caller,
    Path(relay): Path<Named>,
    Json(Reason { reason }): Json<Reason>,
) -> Response {
    caller
        .run(|desk| desk.ask_and_commit(Request::RevokeRelay { name: relay.name.0, reason }).map(Json))
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct DeadRelays {
    relays: Vec<Name>,
    /// It is refused if accepted bundles may be lost in more partitions than this. A dry run counts them.
    #[serde(default)]
    partitions_at_risk: Whole,
    #[serde(default)]
    reason: String,
    #[serde(default)]
    dry_run: bool,
}

/// Give up dead relays for good, with their copies
#[utoipa::path(
    post, path = "/v1/write-offs", params(Repeat), request_body = DeadRelays,
    responses((status = 200, body = Done<WrittenOff>))
)]
pub(crate) async fn write_off(caller: Caller, Json(dead): Json<DeadRelays>) -> Response {
    let DeadRelays { relays, partitions_at_risk, reason, dry_run: preview } = dead;
    let shown_at_risk = (!preview).then_some(partitions_at_risk.0 as usize);
    let request = WriteOff { relays: names(relays), root_order: None, reason, preview, shown_at_risk };
    caller
        .run(move |desk| {
            let outcome: WrittenOff = desk.ask(Request::WriteOff(request))?;
            desk.conclude(None, preview, outcome).map(Json)
        })
        .await
}

/// List the authority's nodes
#[utoipa::path(get, path = "/v1/authority/nodes", responses((status = 200, body = Vec<Member>)))]
pub(crate) async fn list_nodes(caller: Caller) -> Response {
    caller
        .run(|desk| {
            let members: Vec<Member> = desk.ask(Request::Node(NodeRequest::List))?;
            let doubt =
                "most nodes in this key's admin.toml do not confirm the leader; see `postern authority list`";
            let doubt = Error::new(ErrorKind::Unavailable, doubt).into();
            desk.client.is_leader_confirmed().then_some(Json(members)).ok_or(doubt)
        })
        .await
}

/// Take a backup, which only the nodes and the root key can decrypt
#[utoipa::path(
    post, path = "/v1/authority/backup",
    responses((status = 200, content_type = "application/octet-stream"))
)]
pub(crate) async fn backup(caller: Caller) -> Response {
    caller.run(|desk| Ok(desk.client.backup()?)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Clock {
    /// By your own clock, which must agree with the nodes' to within 2 s.
    now: Whole,
}

/// Accept the nodes' wall clocks after a large step, or after every machine has rebooted
#[utoipa::path(post, path = "/v1/authority/confirm-time", request_body = Clock, responses((status = 204)))]
pub(crate) async fn confirm_time(caller: Caller, Json(Clock { now }): Json<Clock>) -> Response {
    caller
        .run(move |desk| desk.ask(Request::ConfirmClocks { now: time(now) }).map(|()| StatusCode::NO_CONTENT))
        .await
}

#[derive(Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
pub(crate) struct HeldUpId(RequestId);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct GivenUp {
    /// From an earlier answer. With none, nothing changes.
    give_up: Vec<HeldUpId>,
}

/// Start deliveries after a restore, or give up restrictions that are held up, and get those that are left
#[utoipa::path(
    post, path = "/v1/authority/resume-deliveries", request_body = GivenUp,
    responses((status = 200, body = Vec<HeldUp>))
)]
pub(crate) async fn resume_deliveries(caller: Caller, Json(GivenUp { give_up }): Json<GivenUp>) -> Response {
    let agreed = give_up.into_iter().map(|id| id.0).collect();
    caller.ask::<Vec<HeldUp>>(Request::ResumeDeliveries { agreed }).await
}
