use axum::response::Response;
use postern_admin::*;
use postern_operator::EMPTY_SYNC;
use postern_operator::sheet::read_grants;
use postern_rest::{Json, Query, Repeat, Whole};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use crate::caller::{Caller, Desk, Done, Patience};
use crate::failure::{Failure, Result};
use crate::input::{Name, Shown, list_query, mapping, name, number, time};

const VALID_MS_DEFAULT: u64 = 30 * 86_400_000;

/// One direction between two devices.
#[derive(Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(crate) struct Edge {
    #[param(value_type = String)]
    pub from: Name,
    #[param(value_type = String)]
    pub to: Name,
}

list_query!(Filter {
    #[param(value_type = Option<String>)]
    from: Option<Name>,
    #[param(value_type = Option<String>)]
    to: Option<Name>,
    /// Of either end.
    #[param(value_type = Option<String>)]
    mission: Option<Name>,
    /// Only those that have lapsed, or will within this time.
    expiring_within_ms: Option<Whole>,
    state: Option<GrantState>,
});

/// List grants, in the order in which they were first made
#[utoipa::path(get, path = "/v1/grants", params(Filter), responses((status = 200, body = Page<GrantInfo>)))]
pub(crate) async fn list_grants(caller: Caller, Query(filter): Query<Filter>) -> Response {
    let (paging, Filter { from, to, mission, expiring_within_ms, state, .. }) = (filter.paging(), filter);
    let expiring_within_ms = number(expiring_within_ms);
    let query = GrantQuery {
        from: name(from),
        to: name(to),
        mission: name(mission),
        expiring_within_ms,
        state,
        paging,
    };
    caller.ask::<Page<GrantInfo>>(Request::ListGrants(query)).await
}

/// Where an edge's bundles are, and what holds them
#[utoipa::path(get, path = "/v1/why", params(Edge), responses((status = 200, body = Explanation)))]
pub(crate) async fn why(caller: Caller, Query(Edge { from, to }): Query<Edge>) -> Response {
    caller.ask::<Explanation>(Request::Why { from: from.0, to: to.0 }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewGrants {
    #[serde(default)]
    edges: Vec<Edge>,
    /// Also both directions between all of this mission's devices.
    mission: Option<Name>,
    /// 30 days, unless there is `until`.
    for_ms: Option<Whole>,
    until: Option<Whole>,
    /// Allows edges that were revoked or withdrawn, which takes an admin.
    #[serde(default)]
    regrant: bool,
    #[serde(default)]
    dry_run: bool,
}

/// Grant or renew all of these edges, or none
#[utoipa::path(
    post, path = "/v1/grants", params(Patience, Repeat), request_body = NewGrants,
    responses((status = 200, body = Done<GrantsAdded>))
)]
pub(crate) async fn add_grants(caller: Caller, Json(new): Json<NewGrants>) -> Response {
    let NewGrants { edges, mission, for_ms, until, regrant, dry_run } = new;
    caller
        .run(move |desk| {
            let validity = validity(for_ms, until)?;
            let rows = edges
                .into_iter()
                .map(|it| GrantRow { line: 0, from: it.from.0, to: it.to.0, validity })
                .collect();
            let mission = name(mission).map(|mission| MissionGrant { mission, validity });
            apply(desk, AddGrants { rows, mission, regrant, dry_run, is_by_hand: true, ..Default::default() })
        })
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct GrantImport {
    /// The file that `postern grant import` would read.
    #[schema(examples("from,to,valid_for\nana,ben,30d\n"))]
    csv: String,
    /// The text of its mapping, if it needs one.
    mapping: Option<String>,
    /// As `postern grant sync`: also withdraws every edge that is not listed, and that no rule permits.
    #[serde(default)]
    sync: bool,
    /// More edges that a sync would withdraw mean that the file is damaged.
    max_ended: Option<Whole>,
    #[serde(default)]
    regrant: bool,
    #[serde(default)]
    dry_run: bool,
    shown: Option<Shown>,
}

/// Grant all edges of a spreadsheet, or none
#[utoipa::path(
    post, path = "/v1/grants/import", params(Patience, Repeat), request_body = GrantImport,
    responses((status = 200, body = Done<GrantsAdded>))
)]
pub(crate) async fn import_grants(caller: Caller, Json(import): Json<GrantImport>) -> Response {
    let GrantImport { sync, regrant, dry_run, .. } = import;
    caller
        .run(move |desk| {
            let (csv, mapping) = (import.csv.as_bytes(), mapping(import.mapping)?);
            let (ended_max, shown) = (import.max_ended.map(|it| it.0 as usize), import.shown.map(|it| it.0));
            let list =
                sync.then(|| desk.client.intend_grant_sync((csv, &mapping), ended_max, !dry_run)).flatten();
            let sheet = read_grants(csv, &mapping, desk.client.timestamp()?)?;
            let rows = desk.client.check_open_end(sheet.open_end, |_| false)?.into_result(sheet.rows)?;
            if sync && rows.is_empty() {
                return Err(Failure::invalid(EMPTY_SYNC));
            }
            let sync = sync.then(Default::default);
            apply(
                desk,
                AddGrants { rows, sync, list, ended_max, shown, regrant, dry_run, ..Default::default() },
            )
        })
        .await
}

fn apply(desk: &mut Desk, request: AddGrants) -> Result<Json<Done<GrantsAdded>>> {
    let dry_run = request.dry_run;
    let added: GrantsAdded = desk.ask(Request::AddGrants(request))?;
    desk.conclude(added.revocation, dry_run, added).map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct GrantRenewal {
    expiring_within_ms: Whole,
    #[serde(default)]
    skip_lapsed: bool,
    /// Of either end.
    mission: Option<Name>,
    for_ms: Option<Whole>,
    until: Option<Whole>,
    #[serde(default)]
    dry_run: bool,
}

/// Extend the explicit grants that have lapsed, or soon will
#[utoipa::path(
    post, path = "/v1/grants/renew", params(Repeat), request_body = GrantRenewal,
    responses((status = 200, body = Done<GrantsRenewed>))
)]
pub(crate) async fn renew_grants(caller: Caller, Json(renewal): Json<GrantRenewal>) -> Response {
    let GrantRenewal {
        expiring_within_ms: Whole(expiring_within_ms),
        skip_lapsed,
        mission,
        for_ms,
        until,
        dry_run,
    } = renewal;
    caller
        .run(move |desk| {
            let (mission, validity) = (name(mission), validity(for_ms, until)?);
            let request = RenewGrants { expiring_within_ms, skip_lapsed, mission, validity, dry_run };
            let renewed: GrantsRenewed = desk.ask(Request::RenewGrants(request))?;
            desk.conclude(None, dry_run, renewed).map(Json)
        })
        .await
}

fn validity(for_ms: Option<Whole>, until: Option<Whole>) -> Result<Validity> {
    match (for_ms, until) {
        (Some(_), Some(_)) => Err(Failure::invalid("give `for_ms` or `until`, and not both")),
        (_, Some(until)) => Ok(Validity::Until(time(until))),
        (for_ms, None) => Ok(Validity::ForMs(number(for_ms).unwrap_or(VALID_MS_DEFAULT))),
    }
}
