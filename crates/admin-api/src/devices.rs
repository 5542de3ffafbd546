use axum::http::StatusCode;
use axum::response::Response;
use postern_admin::*;
use postern_operator::{check_same_fate, replaced_already};
use postern_rest::{Json, Path, Query, Repeat, Whole};
use postern_wire::DeviceId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::caller::{Caller, Desk, Done, Patience};
use crate::failure::{Failure, Result};
use crate::input::{Name, Named, list_query, name, names, number};
use crate::invites::{Form, Invite};

list_query!(Filter {
    /// Words from names and missions.
    search: Option<String>,
    #[param(value_type = Option<String>)]
    mission: Option<Name>,
    state: Option<DeviceState>,
});

/// List or search devices, in the order of their names
#[utoipa::path(get, path = "/v1/devices", params(Filter), responses((status = 200, body = Page<DeviceInfo>)))]
pub(crate) async fn list_devices(caller: Caller, Query(filter): Query<Filter>) -> Response {
    let (paging, Filter { search, mission, state, .. }) = (filter.paging(), filter);
    let query = DeviceQuery { search, mission: name(mission), state, paging, may_be_old: false };
    caller.ask::<Page<DeviceInfo>>(Request::ListDevices(query)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Purpose {
    /// Refuse this whenever the phone's replacement would be refused.
    #[serde(default)]
    to_replace: bool,
}

/// A device, when it was last seen, what waits for it and why, and its grants
#[utoipa::path(
    get, path = "/v1/devices/{name}", params(Named, Purpose),
    responses((status = 200, body = DeviceDetail))
)]
pub(crate) async fn show_device(
    caller: Caller,
    Path(device): Path<Named>,
    Query(purpose): Query<Purpose>,
) -> Response {
    match purpose.to_replace {
        true => caller.ask::<DeviceDetail>(Request::preview_replacement(device.name.0, false)).await,
        false => caller.run(|desk| Ok(Json(desk.client.show_device(device.name.0)?))).await,
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewDevice {
    name: Name,
    mission: Name,
    /// The zone nearest to it.
    zone: Option<String>,
    /// 7 days by default, and 90 at most.
    invite_for_ms: Option<Whole>,
    /// If the name exists and has not joined, it is this person's, so give its invite again.
    #[serde(default)]
    same_person: bool,
    /// It is a server, which rosters need not list. That takes an admin's key.
    #[serde(default)]
    server: bool,
    /// The web app's address, for a link.
    app: Option<String>,
    #[serde(default)]
    qr: bool,
}

#[derive(serde::Serialize, ToSchema)]
struct AddedDevice {
    #[serde(flatten)]
    invite: Invite,
    /// False if the name was there before.
    added: bool,
}

/// Add a device, and get its invite
///
/// A name that exists is refused, since it may be a namesake's. Until the device joins, a repeat with the same
/// `Idempotency-Key`, or with `same_person`, gives the same invite, with `added: false`.
#[utoipa::path(post, path = "/v1/devices", params(Repeat), request_body = NewDevice, responses((status = 200, body = AddedDevice)))]
pub(crate) async fn add_device(caller: Caller, Json(new): Json<NewDevice>) -> Response {
    caller
        .run(move |desk| {
            let form = Form::new(new.app, new.qr)?;
            let taken = format!(
                "nothing was added: {:?} exists, and waits for no invite of yours. Add another person under another name",
                new.name.0
            );
            new.server.then(|| desk.client.check_may_mark_servers()).transpose()?;
            let device =
                desk.client.add_device(new.name.0, new.mission.0, new.zone, number(new.invite_for_ms))?;
            let device = device.ok_or_else(|| Failure::refused(taken))?;
            if !(device.added || device.is_repeat || new.same_person) {
                // Or else its own repeat would pass for that of the first addition.
                desk.client.do_once(None);
                return Err(Failure::refused(format!(
                    "nothing was added: {:?} exists, and has not joined yet. Add another person under another name, \
                     and for the same one set `same_person`",
                    device.invite.name
                )));
            }
            new.server.then(|| desk.client.mark_servers(vec![device.invite.id.to_string()], true)).transpose()?;
            Ok(Json(AddedDevice { invite: form.of(device.invite), added: device.added }))
        })
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewInvite {
    invite_for_ms: Option<Whole>,
    app: Option<String>,
    #[serde(default)]
    qr: bool,
}

/// Make a new invite for a device that has not joined. The old one stops working
#[utoipa::path(
    post, path = "/v1/devices/{name}/invite", params(Named, Repeat), request_body = NewInvite,
    responses((status = 200, body = Invite))
)]
pub(crate) async fn invite_again(
    caller: Caller,
    Path(device): Path<Named>,
    Json(new): Json<NewInvite>,
) -> Response {
    let request = Request::Reinvite { name: device.name.0, invite_valid_ms: number(new.invite_for_ms) };
    caller.run(move |desk| Ok(Json(Form::new(new.app, new.qr)?.of(desk.ask(request)?)))).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewPhone {
    /// The phone was not stolen, so what it has sent is still delivered.
    #[serde(default)]
    broken: bool,
    /// Replace it although its name has just had a new phone, so that this looks like a repeat.
    #[serde(default)]
    again: bool,
    /// The id of the phone that you mean. It is refused if the name has another by now.
    #[schema(value_type = Option<String>, pattern = "^[0-9a-fA-F]{32}$")]
    phone: Option<DeviceId>,
    #[serde(default)]
    reason: String,
    app: Option<String>,
    #[serde(default)]
    qr: bool,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Replaced {
    #[serde(flatten)]
    invite: Invite,
    /// Whether what the old phone has sent waits for a release. Null if this is the repeat of an earlier replacement.
    quarantined: Option<bool>,
}

/// Revoke a name's phone for good, and invite a new one with the same grants
///
/// What waits for the old phone is dropped. After `pending`, repeat the request for the invite. Without an
/// `Idempotency-Key` or `phone`, a phone whose name has had an earlier one is only suspended, and the answer is `refused`.
#[utoipa::path(
    post, path = "/v1/devices/{name}/replace", params(Named, Patience, Repeat), request_body = NewPhone,
    responses((status = 200, body = Done<Replaced>))
)]
pub(crate) async fn replace_device(
    caller: Caller,
    Path(device): Path<Named>,
    Json(new): Json<NewPhone>,
) -> Response {
    caller.run(move |desk| replace(desk, device.name.0, new).map(Json)).await
}

fn replace(desk: &mut Desk, name: String, new: NewPhone) -> Result<Done<Replaced>> {
    let NewPhone { broken: is_broken, again, phone, reason, app, qr } = new;
    let form = Form::new(app, qr)?;
    // It is known by its revocation, and a repeat may have to make the invite anew.
    desk.client.do_once(None);
    // The request itself checks `is_broken`, unless it is a repeat.
    let preview = Request::preview_replacement(name.clone(), false);
    let request = Request::ReplaceDevice {
        request: Default::default(),
        name,
        reason: reason.clone(),
        shown: phone,
        is_broken,
    };
    let (id, mut intended) = (desk.id_for(&request), request.clone());
    intended.set_id(id.unwrap_or_default());
    desk.client.intend(Some(&intended));
    let DeviceDetail { device, slow_replacement, earlier_revocations, .. } = desk.ask(preview)?;
    let is_meant = again || phone == Some(device.id);
    let Some(earlier) = slow_replacement.filter(|it| !is_meant && Some(it.request) != id) else {
        let is_revoked = matches!(device.state, DeviceState::Revoked | DeviceState::RevocationPending);
        if id.is_none() && phone.is_none() && !earlier_revocations.is_empty() && !is_revoked {
            // This fails with its own answer, unless the phone has been revoked meanwhile.
            desk.restrict(revocation_that_may_be_late(&device, reason), false)?;
        }
        let DeviceReplaced { invite, revocation, was_cut_off, is_outdated, .. } = desk.ask_once(request)?;
        if is_outdated {
            return Err(Failure::outdated(revocation));
        }
        let replaced = Replaced { invite: form.of(invite), quarantined: Some(!is_broken || was_cut_off) };
        return desk.conclude(Some(revocation), false, replaced);
    };
    check_same_fate(&device, earlier, is_broken, "set `again`")?;
    desk.note(id, FirstAnswer::DoneBy(earlier.revocation))?;
    let invite = desk.client.finish_replacement(&device, earlier)?;
    let Some(invite) = invite else {
        if !desk.client.is_held_up(earlier)? {
            desk.conclude(Some(earlier.revocation), false, ())?;
        }
        return Err(Failure::refused(replaced_already(&device, earlier, "set `again`")));
    };
    desk.conclude(Some(earlier.revocation), false, Replaced { invite: form.of(invite), quarantined: None })
}

fn revocation_that_may_be_late(device: &DeviceInfo, reason: String) -> Request {
    let targets = vec![Target::Device { line: 0, name: device.id.to_string() }];
    let selection = Selection { targets, may_be_late: true, ..Default::default() };
    Request::Restrict(Restrict { action: Action::Revoke, selection, reason, ..Default::default() })
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewPhones {
    devices: Vec<Name>,
    #[serde(default)]
    reason: String,
}

/// Invite a new phone for each of these devices that is revoked
#[utoipa::path(
    post, path = "/v1/replacements", params(Patience, Repeat), request_body = NewPhones,
    responses((status = 200, body = Done<DevicesAdded>))
)]
pub(crate) async fn replace_revoked(caller: Caller, Json(new): Json<NewPhones>) -> Response {
    let request = Request::ReplaceRevoked {
        request: Default::default(),
        names: names(new.devices),
        reason: new.reason,
    };
    caller
        .run(move |desk| {
            let id = desk.id_for(&request);
            let added: DevicesAdded = desk.ask_once(request)?;
            desk.note(id.filter(|_| added.unchanged > 0), postern_admin::FirstAnswer::Finished)?;
            desk.conclude(added.members.revocation, false, added).map(Json)
        })
        .await
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Person {
    /// The person's id in the roster.
    person: String,
}

/// Say whose a device is, where a roster's ids leave that in doubt
#[utoipa::path(
    post, path = "/v1/devices/{name}/identify", params(Named, Repeat), request_body = Person,
    responses((status = 200, body = Person))
)]
pub(crate) async fn identify(
    caller: Caller,
    Path(device): Path<Named>,
    Json(whose): Json<Person>,
) -> Response {
    let request = Request::IdentifyDevice { name: device.name.0, id: whose.person.clone() };
    caller.run(move |desk| desk.ask(request).map(|()| Json(whose))).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewName {
    new_name: Name,
}

/// Give a person another name in rosters and requests
///
/// Her device keeps its own, by which phones know it.
#[utoipa::path(
    post, path = "/v1/devices/{name}/rename", params(Named, Repeat), request_body = NewName,
    responses((status = 204))
)]
pub(crate) async fn rename(caller: Caller, Path(device): Path<Named>, Json(new): Json<NewName>) -> Response {
    let request = Request::RenamePerson { name: device.name.0, new_name: new.new_name.0 };
    caller.run(|desk| desk.ask(request).map(|()| StatusCode::NO_CONTENT)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Servers {
    devices: Vec<Name>,
    /// False takes the mark away.
    server: bool,
    #[serde(default)]
    reason: String,
    #[serde(default)]
    dry_run: bool,
}

/// Say whether devices are servers, which rosters need not list
///
/// One that a sync has cut off, and that no roster has ever listed, gets its missions back with the mark.
#[utoipa::path(
    post, path = "/v1/servers", params(Patience, Repeat), request_body = Servers,
    responses((status = 200, body = Done<MembersChanged>))
)]
pub(crate) async fn mark_servers(caller: Caller, Json(servers): Json<Servers>) -> Response {
    let Servers { devices, server: are_servers, reason, dry_run } = servers;
    let request = Request::MarkServers(MarkServers { names: names(devices), are_servers, reason, dry_run });
    caller
        .run(move |desk| {
            let changed: MembersChanged = desk.ask(request)?;
            desk.conclude(changed.revocation, dry_run, changed).map(Json)
        })
        .await
}
