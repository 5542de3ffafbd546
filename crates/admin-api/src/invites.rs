//! Invites as people are handed them.

use std::fmt::Write;

use axum::response::Response;
use postern_admin::{DeviceInvite, DevicesAdded, LeftOut, Page, Paging, Request};
use postern_operator::AppAddress;
use postern_rest::{Json, Path, Query};
use qrcode::{Color, EcLevel, QrCode};
use serde::Serialize;
use utoipa::ToSchema;

use crate::caller::Caller;
use crate::failure::{Failure, Result};
use crate::input::{Named, list_query};

/// The blank modules that a scanner needs on each side.
const QUIET_ZONE: usize = 4;
const THREADS_MAX: usize = 8;
const CODES_A_PAGE_MAX: usize = 1_000;

/// A secret until it is used.
#[derive(Serialize, ToSchema)]
pub(crate) struct Invite {
    #[serde(flatten)]
    invite: DeviceInvite,
    /// With `qr`: the link, or else the invite, as an SVG image. Absent if no QR code holds that much.
    #[serde(skip_serializing_if = "Option::is_none")]
    qr_svg: Option<String>,
}

pub(crate) struct Form {
    app: Option<AppAddress>,
    qr: bool,
}

impl Form {
    pub(crate) fn new(app: Option<String>, qr: bool) -> Result<Self> {
        let app = app.map(|app| app.parse()).transpose();
        Ok(Self { app: app.map_err(|rule| Failure::invalid(format!("the app's address: {rule}")))?, qr })
    }

    /// A code takes 2 ms, so a sheet's are drawn on several cores.
    fn of_all(&self, invites: &[DeviceInvite]) -> Vec<Invite> {
        std::thread::scope(|scope| {
            let shares = invites.chunks(invites.len().div_ceil(THREADS_MAX).max(1));
            let threads = shares
                .map(|share| scope.spawn(|| Vec::from_iter(share.iter().map(|it| self.of(it.clone())))));
            Vec::from_iter(threads)
                .into_iter()
                .flat_map(|it| it.join().expect("a panic ends the process"))
                .collect()
        })
    }

    pub(crate) fn link(&self, invites: &mut [DeviceInvite]) {
        self.app.iter().for_each(|app| app.add_to(invites));
    }

    pub(crate) fn of(&self, mut invite: DeviceInvite) -> Invite {
        self.link(std::slice::from_mut(&mut invite));
        let qr_svg = self.qr.then(|| qr_svg(invite.link.as_ref().unwrap_or(&invite.invite))).flatten();
        Invite { invite, qr_svg }
    }
}

fn qr_svg(text: &str) -> Option<String> {
    let code = QrCode::with_error_correction_level(text, EcLevel::L).ok()?;
    let (width, mut path) = (code.width(), String::new());
    for (row, y) in code.into_colors().chunks(width).zip(QUIET_ZONE..) {
        write!(path, "M{QUIET_ZONE} {y}.5").ok()?;
        for run in row.chunk_by(Color::eq) {
            let length = run.len();
            if run[0] == Color::Dark { write!(path, "h{length}") } else { write!(path, "m{length} 0") }
                .ok()?;
        }
    }
    let side = width + 2 * QUIET_ZONE;
    Some(format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {side} {side}' shape-rendering='crispEdges'>\
         <path fill='white' d='M0 0h{side}v{side}H0z'/><path stroke='black' d='{path}'/></svg>"
    ))
}

list_query!(Wanted {
    /// The web app's address, for links.
    app: Option<String>,
    /// A page then has at most 1,000.
    qr: Option<bool>,
    /// Only the names behind this one. Unlike `offset`, it passes nobody over when others join between two pages.
    after: Option<String>,
});

#[derive(Serialize, ToSchema)]
struct Sheet {
    #[serde(flatten)]
    page: Page<Invite>,
    left_out: LeftOut,
}

/// The open invites that this key has made for a mission's members, by name
#[utoipa::path(
    get, path = "/v1/missions/{name}/invites", params(Named, Wanted),
    responses((status = 200, body = Sheet))
)]
pub(crate) async fn mission_invites(
    caller: Caller,
    Path(of): Path<Named>,
    Query(wanted): Query<Wanted>,
) -> Response {
    caller
        .run(move |desk| {
            let (paging, qr) = (wanted.paging(), wanted.qr.unwrap_or(false));
            let limit = paging.limit.map(|limit| if qr { limit.min(CODES_A_PAGE_MAX) } else { limit });
            let form = Form::new(wanted.app, qr)?;
            let DevicesAdded { mut invites, left_out, .. } =
                desk.ask(Request::ListInvites { mission: of.name.0 })?;
            invites.retain(|invite| wanted.after.as_ref().is_none_or(|after| invite.name > *after));
            invites.sort_by(|one, other| one.name.cmp(&other.name));
            let Page { items, total, next } =
                Paging { limit, ..paging }.page(invites.into_iter(), |invite| invite);
            let page = Page { items: form.of_all(&items), total, next };
            Ok(Json(Sheet { page, left_out: left_out.unwrap_or_default() }))
        })
        .await
}
