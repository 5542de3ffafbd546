//! The handlers. Their attributes and comments make the OpenAPI document.

mod batches;
mod bundles;
mod consumers;
mod device;
mod events;
mod files;
mod unsent;
mod uploads;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::map_response_with_state;
use postern_rest::{Limits, Problem, Tokens};
use postern_wire::limits::PAYLOAD_BYTES_MAX;
use serde::Deserialize;
use utoipa::openapi::{RefOr, Schema};
use utoipa::{IntoParams, OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::consumers::{ConsumerRow, Holder};
pub(crate) use self::device::Counters;
pub use self::unsent::UnsentRow;
pub(crate) use self::uploads::Uploads;
use crate::Gateway;
use crate::order::NewBundle;

const LIMITS: Limits =
    Limits { body_bytes: PAYLOAD_BYTES_MAX / 2 * 3, requests_per_second: 50_000, requests_at_once: 4_096 };
const WAIT_SECONDS_DEFAULT: u64 = 5;
const WAIT_SECONDS_MAX: u64 = 30;

type State = axum::extract::State<Arc<Gateway>>;

#[derive(OpenApi)]
#[openapi(info(
    title = "Postern gateway",
    description = "Sends and receives as one device of a Postern network."
))]
struct Document;

pub(crate) fn all(gateway: Arc<Gateway>, tokens: Tokens<Holder>) -> Router {
    let mut guarded = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(bundles::send))
        .routes(routes!(bundles::prepare))
        .routes(routes!(batches::send_batch))
        .routes(routes!(batches::prepare_batch))
        .routes(routes!(bundles::show_bundle))
        .routes(routes!(bundles::list_recipients))
        .routes(routes!(bundles::cancel))
        .routes(routes!(unsent::list_unsent))
        .routes(routes!(unsent::resend))
        .routes(routes!(unsent::discard_unsent))
        .routes(routes!(events::read_events))
        .routes(routes!(events::confirm))
        .routes(routes!(consumers::list_consumers))
        .routes(routes!(consumers::remove_consumer))
        .routes(routes!(uploads::upload))
        .routes(routes!(files::list_files))
        .routes(routes!(files::download, files::remove_file))
        .routes(routes!(device::show_device))
        .routes(routes!(device::list_contacts))
        .routes(routes!(device::metrics));
    let schemas = &mut guarded.get_openapi_mut().components.get_or_insert_default().schemas;
    if let Some(RefOr::T(Schema::Object(bundle))) = schemas.get_mut(&*NewBundle::name()) {
        bundle.extensions.get_or_insert_default().insert("allOf".into(), NewBundle::rules());
    }
    let open = OpenApiRouter::new().routes(routes!(device::health)).routes(routes!(device::readiness));
    postern_rest::router(
        guarded.with_state(gateway.clone()),
        open.with_state(gateway.clone()),
        tokens,
        LIMITS,
    )
    .layer(map_response_with_state(gateway, device::count_answer))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Patience {
    /// How many seconds to wait for the relays.
    #[param(maximum = 30, default = 5)]
    wait: Option<u64>,
}

impl Gateway {
    fn wait(&self, seconds: Option<u64>) -> Result<Duration, Problem> {
        match seconds.unwrap_or(WAIT_SECONDS_DEFAULT) {
            seconds @ ..=WAIT_SECONDS_MAX => Ok(Duration::from_secs(seconds).min(self.wait_max)),
            _ => Err(Problem::bad_input(format!("`wait` is {WAIT_SECONDS_MAX} seconds at most"))),
        }
    }
}
