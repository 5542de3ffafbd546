//! The HTTP server of the metrics port, the push bridge and the APIs. As on a node's own port, every caller is a stranger
//! until a handler calls [`trust`], and strangers share one deadline and one budget.
//!
//! A route that reads a stranger's body must bound it.

mod client;
mod connection;
mod look_up;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use postern_wire::limits::HTTP_STRANGER_TIME_MAX;
use rustls::ServerConfig;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

pub use crate::client::{agent, check_confidential, is_unanswered, root_certificates};
use crate::connection::Manner;
pub use crate::connection::STALL_TIME_MAX;
pub use look_up::look_up_ahead;

/// The oldest gives way. It is well below the descriptors that a node keeps from its own callers.
const STRANGERS_MAX: usize = 128;
/// An API's client may open its whole pool of connections before it sends a token on any.
const API_STRANGERS_MAX: usize = 4_096;
const API_THREADS_MAX: usize = 2;
/// The pause before accepting again, when there was no descriptor.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Default)]
struct Caller {
    is_trusted: Arc<AtomicBool>,
}

impl Caller {
    fn is_stranger(&self) -> bool {
        !self.is_trusted.load(Ordering::Relaxed)
    }
}

/// Frees the request's connection from the strangers' deadline and budget.
pub fn trust(request: &Request) {
    if let Some(caller) = request.extensions().get::<Caller>() {
        caller.is_trusted.store(true, Ordering::Relaxed);
    }
}

pub struct Server {
    listener: TcpListener,
    runtime: Runtime,
    manner: Manner,
}

impl Server {
    /// Each connection carries one request.
    pub fn new(listener: std::net::TcpListener) -> io::Result<Self> {
        Self::on(&mut Builder::new_current_thread(), listener, Manner::Once)
    }

    /// Connections carry many requests, and handlers run on several threads. A handler is dropped if its caller leaves.
    pub fn for_api(listener: std::net::TcpListener, tls: Option<Arc<ServerConfig>>) -> io::Result<Self> {
        let threads = std::thread::available_parallelism()?.get().min(API_THREADS_MAX);
        let manner = Manner::Lasting { tls: tls.map(Into::into) };
        Self::on(Builder::new_multi_thread().worker_threads(threads), listener, manner)
    }

    fn on(runtime: &mut Builder, listener: std::net::TcpListener, manner: Manner) -> io::Result<Self> {
        let runtime = runtime.enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        Ok(Self { listener, runtime, manner })
    }

    /// With the port that it was given, and no slash at the end.
    pub fn url(&self) -> io::Result<String> {
        let scheme = if matches!(self.manner, Manner::Lasting { tls: Some(_) }) { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.listener.local_addr()?))
    }

    /// Serves on this thread until `stop` is ready.
    pub fn run(self, routes: Router, stop: impl Future) {
        self.runtime.block_on(async {
            tokio::select! {
                () = accept(&self.listener, routes, &self.manner) => {}
                _ = stop => {}
            }
        });
        // A handler's blocking call may wait for long.
        self.runtime.shutdown_background();
    }
}

async fn accept(listener: &TcpListener, routes: Router, manner: &Manner) {
    let strangers_max = if matches!(manner, Manner::Once) { STRANGERS_MAX } else { API_STRANGERS_MAX };
    let mut strangers = VecDeque::<(Caller, JoinHandle<()>)>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        strangers.retain(|(caller, task)| caller.is_stranger() && !task.is_finished());
        if strangers.len() >= strangers_max
            && let Some((_, oldest)) = strangers.pop_front()
        {
            oldest.abort();
        }
        let caller = Caller::default();
        strangers.push_back((
            caller.clone(),
            tokio::spawn(attend(socket, caller, routes.clone(), manner.clone())),
        ));
        // Each caller is heard before so many newer ones are let in that it must give way.
        tokio::task::yield_now().await;
    }
}

async fn attend(socket: TcpStream, caller: Caller, routes: Router, manner: Manner) {
    let mut exchange = std::pin::pin!(manner.serve(socket, caller.clone(), routes));
    if timeout(HTTP_STRANGER_TIME_MAX, &mut exchange).await.is_err() && !caller.is_stranger() {
        exchange.await.ok();
    }
}
