//! Serves `/metrics`, `/healthz`, `/readyz` and `/readyz/CHECK` for one node.
//!
//! The node's loop publishes a [`Snapshot`] every second or sooner, and requests are answered from the last
//! one on another thread. So no scrape can slow the node, and a loop that hangs shows as unhealthy.

mod snapshot;

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use axum::Router;
use axum::http::{StatusCode, Uri, header};
use postern_http::Server;
use tokio::sync::oneshot;

pub use snapshot::Snapshot;

/// A node that has published nothing for this long is unhealthy.
const SILENCE_MAX: Duration = Duration::from_secs(5);
const PLAIN_TEXT: &str = "text/plain; charset=utf-8";
pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Latest = Mutex<Option<(Instant, Arc<Snapshot>)>>;

/// Stops serving when dropped.
pub struct Monitor {
    _stop: oneshot::Sender<()>,
    address: SocketAddr,
    latest: Arc<Latest>,
}

impl Monitor {
    pub fn serve(address: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address)
            .map_err(|error| io::Error::other(format!("cannot serve metrics on {address}: {error}")))?;
        let (stop, stopped) = oneshot::channel();
        let monitor = Self { _stop: stop, address: listener.local_addr()?, latest: Arc::default() };
        let (server, latest) = (Server::new(listener)?, monitor.latest.clone());
        let routes = Router::new().fallback(move |uri: Uri| {
            let (status, kind, body) = answer(uri.path(), &latest);
            std::future::ready((status, [(header::CONTENT_TYPE, kind)], body))
        });
        thread::Builder::new().name("monitor".into()).spawn(move || server.run(routes, stopped))?;
        Ok(monitor)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn publish(&self, snapshot: Snapshot) {
        *self.latest.lock().unwrap_or_else(PoisonError::into_inner) =
            Some((Instant::now(), Arc::new(snapshot)));
    }
}

fn answer(path: &str, latest: &Latest) -> (StatusCode, &'static str, String) {
    let latest = latest.lock().unwrap_or_else(PoisonError::into_inner).clone();
    let Some((published, snapshot)) = latest else {
        return (StatusCode::SERVICE_UNAVAILABLE, PLAIN_TEXT, "starting\n".into());
    };
    if published.elapsed() > SILENCE_MAX {
        return (
            StatusCode::SERVICE_UNAVAILABLE,
            PLAIN_TEXT,
            format!("stuck for {} s\n", published.elapsed().as_secs()),
        );
    }
    let readiness = match path {
        "/metrics" => return (StatusCode::OK, OPEN_METRICS, snapshot.metrics()),
        "/healthz" => return (StatusCode::OK, PLAIN_TEXT, "ok\n".into()),
        "/readyz" => Some(snapshot.readiness(None)),
        path => path.strip_prefix("/readyz/").map(|name| snapshot.readiness(Some(name))),
    };
    match readiness {
        Some((ready, lines)) if !lines.is_empty() => {
            (if ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, PLAIN_TEXT, lines)
        }
        _ => (StatusCode::NOT_FOUND, PLAIN_TEXT, "try /metrics, /healthz or /readyz\n".into()),
    }
}
