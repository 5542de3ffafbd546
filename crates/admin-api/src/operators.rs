//! Operators' keys, and what they have done.

use axum::response::Response;
use postern_admin::*;
use postern_rest::{Json, Path, Query, Repeat, Whole};
use postern_wire::{Entropy, SigningKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::caller::{Caller, Patience, wait};
use crate::input::{Name, Named, Reason, list_query, names, number, time};

const VALID_MS_DEFAULT: u64 = 90 * 86_400_000;

/// The operator whose key this token stands for
#[utoipa::path(get, path = "/v1/me", responses((status = 200, body = OperatorInfo)))]
pub(crate) async fn me(caller: Caller) -> Response {
    caller.ask::<OperatorInfo>(Request::WhoAmI).await
}

/// List the operators
#[utoipa::path(get, path = "/v1/operators", responses((status = 200, body = Vec<OperatorInfo>)))]
pub(crate) async fn list_operators(caller: Caller) -> Response {
    caller.ask::<Vec<OperatorInfo>>(Request::ListOperators).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewOperator {
    name: Name,
    role: Role,
    /// If there are any, the key changes nothing outside them.
    #[serde(default)]
    missions: Vec<Name>,
    /// 90 days by default.
    for_ms: Option<Whole>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct OperatorAdded {
    #[serde(flatten)]
    operator: OperatorInfo,
    /// The new operator's `admin.toml`, with the secret key. The server keeps no copy.
    admin_toml: String,
}

/// Make a key for an operator
///
/// If the answer is lost, so is the key: revoke that operator, and add it again under a new `Idempotency-Key`.
#[utoipa::path(
    post, path = "/v1/operators", params(Repeat), request_body = NewOperator,
    responses((status = 200, body = OperatorAdded))
)]
pub(crate) async fn add_operator(caller: Caller, Json(new): Json<NewOperator>) -> Response {
    let (key, valid_ms) =
        (SigningKey::generate(&mut Entropy::from_os()), number(new.for_ms).unwrap_or(VALID_MS_DEFAULT));
    let add = AddOperator {
        name: new.name.0,
        key: key.public(),
        role: new.role,
        valid_ms,
        missions: names(new.missions),
    };
    caller
        .run(move |desk| {
            let operator = desk.ask(Request::AddOperator(add))?;
            Ok(Json(OperatorAdded { operator, admin_toml: desk.client.profile().with_key(&key).to_text() }))
        })
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct OperatorRenewal {
    /// Its present one by default.
    role: Option<Role>,
    /// Its present ones by default. An empty list takes the limit away.
    missions: Option<Vec<Name>>,
    /// 90 days by default.
    for_ms: Option<Whole>,
}

/// Set anew how long an operator's key works, its role and its missions
#[utoipa::path(
    post, path = "/v1/operators/{name}/renew", params(Named, Repeat), request_body = OperatorRenewal,
    responses((status = 200, body = OperatorInfo))
)]
pub(crate) async fn renew_operator(
    caller: Caller,
    Path(operator): Path<Named>,
    Json(new): Json<OperatorRenewal>,
) -> Response {
    let (missions, valid_ms) = (new.missions.map(names), number(new.for_ms).unwrap_or(VALID_MS_DEFAULT));
    caller
        .run(move |desk| {
            Ok(Json(desk.client.renew_operator(operator.name.0, new.role, missions, valid_ms)?))
        })
        .await
}

/// Refuse an operator's key for good, and so its tokens
#[utoipa::path(
    post, path = "/v1/operators/{name}/revoke", params(Named, Patience, Repeat), request_body = Reason,
    responses((status = 200, body = RevocationStatus))
)]
pub(crate) async fn revoke_operator(
    caller: Caller,
    Path(operator): Path<Named>,
    Json(Reason { reason }): Json<Reason>,
) -> Response {
    caller
        .run(|desk| desk.ask_and_commit(Request::RevokeOperator { name: operator.name.0, reason }).map(Json))
        .await
}

list_query!(Filter {
    /// Words from the operator, action, subject or reason, or from the names and missions that were restricted.
    search: Option<String>,
    operator: Option<String>,
    since: Option<Whole>,
    /// The last `number` that you have, or 0. Only later entries come, the oldest first.
    after: Option<Whole>,
    /// How long to wait if there is no entry: never over 60 s.
    wait_ms: Option<Whole>,
});

/// Who did or was refused what, when and why. The newest comes first, unless there is `after`
#[utoipa::path(get, path = "/v1/audit", params(Filter), responses((status = 200, body = Page<AuditLine>)))]
pub(crate) async fn audit(caller: Caller, Query(filter): Query<Filter>) -> Response {
    let (paging, Filter { search, operator, since, after, wait_ms, .. }) = (filter.paging(), filter);
    let query = AuditQuery { search, operator, since: since.map(time), after: number(after), paging };
    caller
        .run(move |desk| Ok(Json(desk.client.await_audit(&query, wait(wait_ms).unwrap_or_default())?)))
        .await
}
