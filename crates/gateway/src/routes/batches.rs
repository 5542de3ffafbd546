//! Several bundles in one commit. A caller whose bundles must keep their order would otherwise wait for a commit of each.

use postern_device::Served;
use postern_rest::{Json, Problem, Repeat};
use serde::Deserialize;
use utoipa::ToSchema;

use super::State;
use super::bundles::{Bundle, Ticket, check, ready_for_tickets};
use crate::order::{NewBundle, Order};
use crate::problems::DeviceFailure;

/// A longer transaction would keep the device from its link.
const BUNDLES_MAX: usize = 100;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Batch {
    #[schema(max_items = 100)]
    bundles: Vec<BatchedBundle>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BatchedBundle {
    /// This bundle's `Idempotency-Key`. A repeat may have it in any batch, or in none.
    #[schema(pattern = "^[!-~]([ -~]{0,253}[!-~])?$")]
    key: Option<String>,
    bundle: NewBundle,
}

impl Batch {
    async fn check(self, gateway: &State) -> Result<Vec<Order>, Problem> {
        if self.bundles.len() > BUNDLES_MAX {
            return Err(Problem::bad_input(format!("a batch has {BUNDLES_MAX} bundles at most")));
        }
        let mut orders = Vec::new();
        for BatchedBundle { key, bundle } in self.bundles {
            let repeat = key.map_or(Ok(Repeat { key: None }), |key| Repeat::with_key(key.as_bytes()))?;
            orders.push(check(gateway, repeat, bundle).await?);
        }
        Ok(orders)
    }
}

/// Send several bundles
///
/// It queues all in their order, or none, and does not wait for the relays.
/// After no answer or a 5xx, repeat each with the same key or ticket.
#[utoipa::path(post, path = "/v1/batches/bundles", request_body = Batch,
    responses(
        (status = 200, description = "Each is on the gateway's disk. See its `state`.", body = Vec<Bundle>),
        (status = 403, description = "`revoked`: this device is."),
        (status = 409, description = "This call has queued nothing, since one is refused as by `POST /v1/bundles`."),
        DeviceFailure,
    ))]
pub(super) async fn send_batch(
    gateway: State,
    whole: Repeat,
    Json(batch): Json<Batch>,
) -> Result<Json<Vec<Bundle>>, Problem> {
    let orders = batch.check(&gateway).await?;
    // This caller takes a repeat for safe, and it would send the bundles twice.
    if whole.key.is_some() && !orders.iter().all(Order::is_repeatable) {
        return Err(Problem::bad_input("`Idempotency-Key` does not cover a batch; give each bundle a `key`"));
    }
    let served = gateway
        .call(move |device| device.serve_all(&Vec::from_iter(orders.iter().map(Order::sending))))
        .await?;
    gateway.counters.sends.add(served.len());
    let bundle =
        |served| if let Served::Sent(progress) = served { Some(Bundle::from(progress)) } else { None };
    Ok(Json(served.into_iter().filter_map(bundle).collect()))
}

/// Get several tickets
///
/// It gives all in their order, or none.
#[utoipa::path(post, path = "/v1/batches/tickets", request_body = Batch,
    responses(
        (status = 200, description = "The tickets.", body = Vec<Ticket>),
        (status = 403, description = "`revoked`: this device is."),
        (status = 409, description = "One is refused as by `POST /v1/tickets`."),
        DeviceFailure,
    ))]
pub(super) async fn prepare_batch(
    gateway: State,
    Json(batch): Json<Batch>,
) -> Result<Json<Vec<Ticket>>, Problem> {
    let orders = batch.check(&gateway).await?;
    ready_for_tickets(&gateway, orders.iter().any(Order::is_for_mission)).await?;
    let served = gateway
        .call(move |device| {
            device.serve_all(&orders.iter().map(Order::preparing).collect::<Result<Vec<_>, _>>()?)
        })
        .await?;
    let ticket =
        |served| if let Served::Prepared(ticket) = served { Some(Ticket::from(ticket)) } else { None };
    Ok(Json(served.into_iter().filter_map(ticket).collect()))
}
