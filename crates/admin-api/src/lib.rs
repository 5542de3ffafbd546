//! The admin API. Each token stands for one operator's key, and each route asks the authority under that key, through
//! the client that the commands use. So only the authority decides who may do what.

mod caller;
mod devices;
mod failure;
mod grants;
mod input;
mod invites;
mod missions;
mod network;
mod operators;
mod quarantine;
mod repeats;
mod reports;
mod restrictions;
mod rosters;

use postern_rest::Limits;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use crate::caller::Operator;

pub const LIMITS: Limits = Limits { body_bytes: 32 << 20, requests_per_second: 1_000, requests_at_once: 512 };

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Postern's admin API",
        description = "A change is answered with 200 only once it is committed. Times are milliseconds since 1970, in UTC. \
                       Wherever a device is named, its id will do too."
    ),
    components(schemas(failure::Failure, postern_admin::DeviceState, postern_admin::GrantState))
)]
struct Document;

pub fn router(tokens: postern_rest::Tokens<Operator>) -> axum::Router {
    let further = OpenApiRouter::new()
        .routes(routes!(devices::identify))
        .routes(routes!(devices::rename))
        .routes(routes!(devices::replace_revoked))
        .routes(routes!(rosters::import_roster))
        .routes(routes!(rosters::sync_roster))
        .routes(routes!(rosters::dismiss_roster))
        .routes(routes!(grants::list_grants, grants::add_grants))
        .routes(routes!(grants::import_grants))
        .routes(routes!(grants::renew_grants))
        .routes(routes!(grants::why))
        .routes(routes!(operators::list_operators, operators::add_operator))
        .routes(routes!(operators::renew_operator))
        .routes(routes!(operators::revoke_operator))
        .routes(routes!(network::list_relays, network::add_relay))
        .routes(routes!(network::change_relay))
        .routes(routes!(network::revoke_relay))
        .routes(routes!(network::write_off))
        .routes(routes!(network::list_nodes))
        .routes(routes!(network::backup))
        .routes(routes!(network::confirm_time))
        .routes(routes!(network::resume_deliveries));
    let all = routes_for_console().merge(failure::document(further));
    postern_rest::router(all, OpenApiRouter::new(), tokens, LIMITS)
}

/// All that the console's pages call. A browser's session makes no explicit grant, key or backup, and changes no node.
pub fn routes_for_console() -> OpenApiRouter {
    let routes = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(network::status))
        .routes(routes!(operators::me))
        .routes(routes!(operators::audit))
        .routes(routes!(devices::list_devices, devices::add_device))
        .routes(routes!(devices::show_device))
        .routes(routes!(devices::invite_again))
        .routes(routes!(devices::replace_device))
        .routes(routes!(devices::mark_servers))
        .routes(routes!(missions::set_missions))
        .routes(routes!(missions::change_members))
        .routes(routes!(missions::list_missions))
        .routes(routes!(missions::show_mission))
        .routes(routes!(invites::mission_invites))
        .routes(routes!(restrictions::revoke))
        .routes(routes!(restrictions::suspend))
        .routes(routes!(restrictions::resume))
        .routes(routes!(restrictions::list_revocations))
        .routes(routes!(restrictions::show_revocation))
        .routes(routes!(reports::signed_report))
        .routes(routes!(reports::exposure))
        .routes(routes!(reports::exposed_bundles))
        .routes(routes!(reports::devices_sheet))
        .routes(routes!(reports::bundles_sheet))
        .routes(routes!(quarantine::list_quarantine))
        .routes(routes!(quarantine::release))
        .routes(routes!(quarantine::discard));
    failure::document(routes)
}
