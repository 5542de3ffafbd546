use axum::http::StatusCode;
use axum::response::Response;
use postern_admin::{AddDevices, DevicesAdded, Error, Request, SyncPolicy, SyncRoster, Talk};
use postern_operator::sheet::Roster;
use postern_operator::{Client, Leads, check_none_kept_out};
use postern_rest::{Json, Repeat, Whole};
use serde::Deserialize;
use utoipa::ToSchema;

use crate::caller::{Caller, Done, Patience};
use crate::failure::unreadable;
use crate::input::{Name, Shown, mapping, names, number};
use crate::invites::Form;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct RosterImport {
    /// The file that `postern device import` would read.
    #[schema(examples("device,mission\nana,ridge\nben,ridge\n"))]
    csv: String,
    /// The text of its mapping, if it needs one.
    mapping: Option<String>,
    /// You have checked that each leaver's name that is listed again, and each id with a new name, is the same person.
    #[serde(default)]
    same_people: bool,
    invite_for_ms: Option<Whole>,
    /// The web app's address, for a link with each invite.
    app: Option<String>,
    /// The missions that the file may make although they could be slips, or `*` for any.
    #[serde(default)]
    new_missions: Vec<String>,
    #[serde(default)]
    dry_run: bool,
}

/// Add all devices of a spreadsheet, or none
#[utoipa::path(
    post, path = "/v1/roster/import", params(Repeat), request_body = RosterImport,
    responses((status = 200, body = Done<DevicesAdded>))
)]
pub(crate) async fn import_roster(caller: Caller, Json(import): Json<RosterImport>) -> Response {
    let (invite_valid_ms, dry_run) = (number(import.invite_for_ms), import.dry_run);
    caller
        .run(move |desk| {
            let form = Form::new(import.app, false)?;
            let mut roster = desk.client.read_roster(
                import.csv.as_bytes(),
                mapping(import.mapping)?,
                import.same_people,
            )??;
            let addresses = std::mem::take(&mut roster.addresses);
            let (leads, rows) = (Leads::of(&roster), roster.into_devices()?);
            let meant_missions = Some(import.new_missions);
            let add = AddDevices { rows, invite_valid_ms, dry_run, meant_missions, ..Default::default() };
            let mut added: DevicesAdded = desk.ask(Request::AddDevices(add))?;
            addresses.add_to(&mut added.invites);
            form.link(&mut added.invites);
            leads.appoint(&mut desk.client, &added, dry_run)?;
            desk.conclude(None, dry_run, added).map(Json)
        })
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct RosterSync {
    /// The file that `postern device sync` would read.
    #[schema(examples("device,mission\nana,ridge\nben,ridge\n"))]
    csv: String,
    mapping: Option<String>,
    #[serde(default)]
    same_people: bool,
    invite_for_ms: Option<Whole>,
    /// The web app's address, for a link with each invite.
    app: Option<String>,
    /// The servers that lead each mission that the file makes.
    #[serde(default)]
    default_leads: Vec<Name>,
    /// The rule of each mission that the file makes. With `default_leads`, it is `leads` by default.
    default_talk: Option<Talk>,
    /// Revokes the phones of those who have been off the roster for this long.
    revoke_after_ms: Option<Whole>,
    /// `status` reports it if no further sync succeeds within this time. By default, twice the longest recent gap.
    next_within_ms: Option<Whole>,
    /// More leavers mean that the file is cut short. By default 2% of the devices, or 2.
    max_leavers: Option<Whole>,
    /// More edges that end mean that the file is damaged. By default 10% of them.
    max_ended: Option<Whole>,
    /// The missions that the file may make although they could be slips, or `*` for any.
    #[serde(default)]
    new_missions: Vec<String>,
    #[serde(default)]
    reason: String,
    #[serde(default)]
    dry_run: bool,
    shown: Option<Shown>,
}

/// Make missions match a whole roster: add its joiners, move its movers, and end the edges of whoever it lacks
///
/// If some rows would bring a leaver's phone back or move a phone on a guess, the rest is committed, and the answer is
/// `refused` with those rows. A file that is refused whole still suspends those of whom it surely says that they have left.
#[utoipa::path(
    post, path = "/v1/roster/sync", params(Patience, Repeat), request_body = RosterSync,
    responses((status = 200, body = Done<DevicesAdded>))
)]
pub(crate) async fn sync_roster(caller: Caller, Json(sync): Json<RosterSync>) -> Response {
    caller
        .run(move |desk| {
            let (csv, mapping) = (sync.csv.as_bytes(), mapping(sync.mapping)?);
            let form = Form::new(sync.app, false)?;
            let leavers_max = sync.max_leavers.map(|it| it.0 as usize);
            // Whoever sends `shown` has agreed to that preview, and to nothing else.
            let holds_leavers = !sync.dry_run && sync.shown.is_none();
            let request = SyncRoster {
                invite_valid_ms: number(sync.invite_for_ms),
                leavers_max,
                meant_missions: Some(sync.new_missions),
                ended_max: sync.max_ended.map(|it| it.0 as usize),
                policy: SyncPolicy {
                    default_talk: sync.default_talk,
                    default_leads: names(sync.default_leads),
                    revoke_after_ms: number(sync.revoke_after_ms),
                    next_within_ms: number(sync.next_within_ms),
                },
                reason: sync.reason,
                dry_run: sync.dry_run,
                shown: sync.shown.map(|it| it.0),
                ..Default::default()
            };
            let request = desk.client.intend_sync((csv, &mapping), sync.same_people, request, !sync.dry_run);
            let attempt = |client: &mut Client| -> Result<DevicesAdded, Error> {
                let Roster { rows, ends_abruptly, addresses, .. } =
                    client.read_roster(csv, mapping.clone(), sync.same_people)?.map_err(unreadable)?;
                let mut synced: DevicesAdded =
                    client.ask(Request::SyncRoster(SyncRoster { rows, ends_abruptly, ..request }))?;
                addresses.add_to(&mut synced.invites);
                form.link(&mut synced.invites);
                Ok(synced)
            };
            let synced = attempt(&mut desk.client).map_err(|failure| match holds_leavers {
                true => desk.client.hold_leavers(failure, (csv, mapping), leavers_max),
                false => failure,
            })?;
            let done = desk.conclude(synced.members.revocation, sync.dry_run, synced)?;
            check_none_kept_out(&done.outcome, sync.dry_run)?;
            Ok(Json(done))
        })
        .await
}

/// Have `status` forget a roster that was refused, went in without some rows or is overdue, if no other is to follow
///
/// The phones that it has suspended stay so.
#[utoipa::path(post, path = "/v1/roster/dismiss", params(Repeat), responses((status = 204)))]
pub(crate) async fn dismiss_roster(caller: Caller) -> Response {
    caller.run(|desk| desk.ask(Request::DismissRoster).map(|()| StatusCode::NO_CONTENT)).await
}
