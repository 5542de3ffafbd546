//! A device with an HTTP face. `docs/http.md` is its manual.
//!
//! The device's store is the only truth, so the gateway can be killed at any moment.

mod dispatcher;
mod event_ids;
mod lines;
mod order;
mod problems;
mod routes;

use std::sync::Arc;
use std::time::Duration;

use postern_device::{Client, Error};
use postern_http::Server;
use postern_rest::{Allowance, Problem, Tokens};
use tokio::sync::{Semaphore, oneshot};

use crate::dispatcher::Dispatcher;
pub use crate::lines::{FileRow, Line, Numbered, WholeFile};
use crate::problems::problem;
pub use crate::routes::{ConsumerRow, Holder, UnsentRow};
use crate::routes::{Counters, Uploads};

/// Each takes a thread while it waits, and must leave others for the rest.
const WAITS_AT_ONCE: usize = 64;

struct Gateway {
    device: Arc<Client>,
    dispatcher: Dispatcher,
    uploads: Uploads,
    cancellations: Arc<Semaphore>,
    member_waits: Arc<Semaphore>,
    resendings: Arc<Semaphore>,
    counters: Counters,
    wait_max: Duration,
}

/// Serves a device that [follows](Client::follow), until it is [stopped](Client::stop) or its store fails for good.
pub fn serve(
    device: Arc<Client>,
    server: Server,
    tokens: Tokens<Holder>,
    wait_max: Duration,
) -> postern_device::Result<()> {
    let (tell_end, end) = oneshot::channel();
    let gateway = Gateway {
        dispatcher: Dispatcher::start(device.clone(), tell_end)?,
        device,
        uploads: Uploads::default(),
        cancellations: Semaphore::new(WAITS_AT_ONCE).into(),
        member_waits: Semaphore::new(WAITS_AT_ONCE).into(),
        resendings: Semaphore::new(WAITS_AT_ONCE).into(),
        counters: Counters::default(),
        wait_max,
    };
    let mut cause = Error::Closed;
    server.run(routes::all(gateway.into(), tokens), async { cause = end.await.unwrap_or(Error::Closed) });
    if cause == Error::Closed { Ok(()) } else { Err(cause) }
}

impl Gateway {
    /// Every call of the device can block. It runs to its end even if the caller leaves.
    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Client) -> postern_device::Result<T> + Send + 'static,
    ) -> Result<T, Problem> {
        let (device, allowance) = (self.device.clone(), Allowance::current());
        let work = move || {
            let _allowance = allowance;
            call(&device)
        };
        tokio::task::spawn_blocking(work).await.unwrap_or(Err(Error::Closed)).map_err(problem)
    }
}
