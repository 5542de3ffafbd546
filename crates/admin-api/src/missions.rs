use axum::response::Response;
use postern_admin::*;
use postern_rest::{Json, Path, Query, Repeat, Whole};
use serde::Deserialize;
use utoipa::ToSchema;

use crate::caller::{Caller, Done, Patience};
use crate::input::{Name, Named, Search, Shown, name, names, number, time};

/// List or search missions, in the order of their names
#[utoipa::path(
    get, path = "/v1/missions", params(Search),
    responses((status = 200, body = Page<MissionInfo>))
)]
pub(crate) async fn list_missions(caller: Caller, Query(query): Query<Search>) -> Response {
    let query = SearchQuery { paging: query.paging(), search: query.search };
    caller.ask::<Page<MissionInfo>>(Request::ListMissions(query)).await
}

/// A mission's rule, and counts of its members
#[utoipa::path(
    get, path = "/v1/missions/{name}", params(Named),
    responses((status = 200, body = MissionInfo))
)]
pub(crate) async fn show_mission(caller: Caller, Path(mission): Path<Named>) -> Response {
    caller.ask::<MissionInfo>(Request::ShowMission { name: mission.name.0 }).await
}

/// What is absent stays as it is.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rules {
    missions: Vec<Name>,
    talk: Option<Talk>,
    /// Whom they take in by themselves. Only along with `talk`, which must not be `all`. With `leads`, all of them
    /// may write to the leads.
    #[schema(value_type = Option<String>, pattern = r"^(all|named|zone:[\s\S]+)$")]
    members: Option<Fill>,
    until: Option<Whole>,
    /// Takes their ends away.
    #[serde(default)]
    open_ended: bool,
    /// How long each of the rule's grants lasts until it is renewed.
    term_ms: Option<Whole>,
    /// A dry run's `ended`. The change is refused if it would now end more edges.
    max_ended: Option<Whole>,
    #[serde(default)]
    reason: String,
    #[serde(default)]
    dry_run: bool,
}

/// Say who may send to whom in these missions, and until when
#[utoipa::path(
    post, path = "/v1/rules", params(Patience, Repeat), request_body = Rules,
    responses((status = 200, body = Done<MissionsSet>))
)]
pub(crate) async fn set_missions(caller: Caller, Json(rules): Json<Rules>) -> Response {
    let Rules { missions, talk, members, until, open_ended, term_ms, max_ended, reason, dry_run } = rules;
    let (missions, until, term_ms) = (names(missions), until.map(time), number(term_ms));
    let request = SetMissions {
        missions,
        talk,
        members,
        until,
        open_ended,
        term_ms,
        ended_max: max_ended.map(|it| it.0 as usize),
        reason,
        dry_run,
        ..Default::default()
    };
    caller
        .run(move |desk| {
            let set: MissionsSet = desk.ask(Request::SetMissions(request))?;
            desk.conclude(set.revocation, dry_run, set).map(Json)
        })
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Memberships {
    devices: Vec<Name>,
    join: Option<Name>,
    /// In the mission that they join. If absent, a lead stays one, and a newcomer is none.
    leads: Option<bool>,
    leave: Option<Name>,
    #[serde(default)]
    reason: String,
    #[serde(default)]
    dry_run: bool,
    shown: Option<Shown>,
}

/// Put devices into a mission, take them out of one, or both at once
#[utoipa::path(
    post, path = "/v1/memberships", params(Patience, Repeat), request_body = Memberships,
    responses((status = 200, body = Done<MembersChanged>))
)]
pub(crate) async fn change_members(caller: Caller, Json(change): Json<Memberships>) -> Response {
    let Memberships { devices, join, leads, leave, reason, dry_run, shown } = change;
    let (names, join, leave, shown) = (names(devices), name(join), name(leave), shown.map(|it| it.0));
    let request = ChangeMembers { names, join, leads, leave, reason, dry_run, shown, ..Default::default() };
    caller
        .run(move |desk| {
            let changed: MembersChanged = desk.ask(Request::ChangeMembers(request))?;
            desk.conclude(changed.revocation, dry_run, changed).map(Json)
        })
        .await
}
