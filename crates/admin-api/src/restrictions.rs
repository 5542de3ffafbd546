use axum::response::Response;
use postern_admin::FirstAnswer;
use postern_admin::*;
use postern_operator::Settled;
use postern_operator::sheet::read_list;
use postern_rest::{Json, Path, Query, Repeat, Whole};
use postern_wire::RequestId;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use crate::caller::{Caller, Desk, Done, Patience, wait};
use crate::failure::{Failure, Result};
use crate::grants::Edge;
use crate::input::{Name, Numbered, Search, Shown, time};

/// It hits all that its fields select, whole or not at all.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Restriction {
    #[serde(default)]
    devices: Vec<Name>,
    #[serde(default)]
    edges: Vec<Edge>,
    /// Every device of these.
    #[serde(default)]
    missions: Vec<Name>,
    /// The text that `--file` would read: a list of NAME and FROM:TO, or a spreadsheet. End it with a line break.
    list: Option<String>,
    /// Every device that this operator invited, every edge that they granted or renewed, and all else that they opened.
    issued_by: Option<String>,
    /// Narrows `issued_by` to what was issued from then on.
    since: Option<Whole>,
    /// Takes `since` as it stands, even if every machine has been off since.
    #[serde(default)]
    clocks_were_right: bool,
    /// With `since`: also the devices whose earlier invites were still unused then.
    #[serde(default)]
    open_invites: bool,
    /// Goes on without the names that the authority does not know.
    #[serde(default)]
    skip_unknown: bool,
    /// For the audit.
    #[serde(default)]
    reason: String,
    #[serde(default)]
    dry_run: bool,
    shown: Option<Shown>,
}

/// Cut devices or edges off for good
///
/// Without an `Idempotency-Key` or `shown`, a phone whose name has had an earlier one is only suspended, as is an edge
/// that was revoked before, and the answer is `refused`.
#[utoipa::path(
    post, path = "/v1/revoke", params(Patience, Repeat), request_body = Restriction,
    responses((status = 200, body = Done<Restricted>))
)]
pub(crate) async fn revoke(caller: Caller, Json(restriction): Json<Restriction>) -> Response {
    caller.run(|desk| restriction.apply(Action::Revoke, desk)).await
}

/// Cut devices or edges off until they are resumed, keeping their queues
#[utoipa::path(
    post, path = "/v1/suspend", params(Patience, Repeat), request_body = Restriction,
    responses((status = 200, body = Done<Restricted>))
)]
pub(crate) async fn suspend(caller: Caller, Json(restriction): Json<Restriction>) -> Response {
    caller.run(|desk| restriction.apply(Action::Suspend, desk)).await
}

/// Lift a suspension
#[utoipa::path(
    post, path = "/v1/resume", params(Patience, Repeat), request_body = Restriction,
    responses((status = 200, body = Done<Restricted>))
)]
pub(crate) async fn resume(caller: Caller, Json(restriction): Json<Restriction>) -> Response {
    caller.run(|desk| restriction.apply(Action::Resume, desk)).await
}

impl Restriction {
    fn apply(self, action: Action, desk: &mut Desk) -> Result<Json<Done<Restricted>>> {
        let Self {
            issued_by, clocks_were_right, open_invites, skip_unknown, reason, dry_run: preview, ..
        } = self;
        let mut targets = Vec::from_iter(self.edges.into_iter().map(|it| Target::Edge {
            line: 0,
            from: it.from.0,
            to: it.to.0,
        }));
        targets.extend(self.devices.into_iter().map(|Name(name)| Target::Device { line: 0, name }));
        targets.extend(self.missions.into_iter().map(|Name(name)| Target::Mission { line: 0, name }));
        let (since, shown) = (self.since.map(time), self.shown.map(|it| it.0));
        // A preview's fingerprint names the phones, so it does the work of a key.
        let may_be_late =
            action == Action::Revoke && desk.repeat.key.is_none() && shown.is_none() && !preview;
        let selection = Selection {
            targets,
            issued_by,
            since,
            clocks_were_right,
            open_invites,
            open_end: None,
            may_be_late,
        };
        let mut restrict =
            Restrict { request: Default::default(), action, selection, reason, skip_unknown, preview, shown };
        let listed = self.list.map(|list| add_list(&mut restrict, &list, desk)).transpose()?;
        let (notes, alias) = listed.unwrap_or_default();
        let done = desk.restrict(Request::Restrict(restrict), preview);
        // A late repeat that is kept in an outage has only this id to be known by.
        if let Some(number) = done.as_ref().map_or_else(Failure::pending_number, Done::number) {
            _ = desk.note(alias, FirstAnswer::DoneBy(number));
        }
        let mut done = done?;
        done.notes = notes;
        Ok(Json(done))
    }
}

/// Returns what the reader has left out, and the id of the request for as long as its list is unread.
fn add_list(
    restrict: &mut Restrict,
    text: &str,
    desk: &mut Desk,
) -> Result<(Vec<String>, Option<RequestId>)> {
    let (list, mut rough) = (read_list(text.as_bytes())?, restrict.clone());
    rough.selection.targets.extend(list.plain_targets());
    if !list.is_plain() {
        // The request's own id depends on what the list turns out to mean.
        let with_text = Restrict { reason: format!("{}\0{text}", rough.reason), ..rough.clone() };
        rough.request = desk.id_for(&Request::Restrict(with_text)).unwrap_or_default();
    }
    let alias = Some(rough.request).filter(|it| *it != RequestId::default());
    desk.client.intend(Some(&Request::Restrict(rough)));
    let Settled { targets, open_end, notes } = desk.client.settle(list)??;
    if targets.is_empty() {
        return Err(Failure::invalid("the list names no device or edge"));
    }
    restrict.selection.targets.splice(..0, targets);
    restrict.selection.open_end = open_end;
    Ok((notes, alias))
}

/// List or search revocations and suspensions, the newest first
#[utoipa::path(
    get, path = "/v1/revocations", params(Search),
    responses((status = 200, body = Page<RevocationStatus>))
)]
pub(crate) async fn list_revocations(caller: Caller, Query(query): Query<Search>) -> Response {
    let query = SearchQuery { paging: query.paging(), search: query.search };
    caller.ask::<Page<RevocationStatus>>(Request::ListRevocations(query)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(crate) struct Watch {
    /// How long to wait for the commit: not at all by default, and never over 60 s.
    wait_ms: Option<Whole>,
}

/// A revocation that is committed
///
/// Until it is, the answer is `pending`, and says what it waits for.
#[utoipa::path(
    get, path = "/v1/revocations/{number}", params(Numbered, Watch),
    responses((status = 200, body = RevocationStatus))
)]
pub(crate) async fn show_revocation(
    caller: Caller,
    Path(Numbered { number: Whole(number) }): Path<Numbered>,
    Query(watch): Query<Watch>,
) -> Response {
    caller
        .run(move |desk| {
            desk.patience = wait(watch.wait_ms).unwrap_or_default();
            desk.ask_and_commit(Request::RevocationStatus { number, wait_ms: 0 }).map(Json)
        })
        .await
}
