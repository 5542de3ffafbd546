//! The HTTP server of the metrics port, the console and the push bridge. As on a node's own port, every caller is a stranger
//! until a handler calls [`trust`], and strangers share one deadline and one budget.
//!
//! A connection carries one request. A route that reads a stranger's body must bound it.

mod client;
mod look_up;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::Request;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use postern_wire::limits::HTTP_STRANGER_TIME_MAX;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

pub use crate::client::{agent, root_certificates};
pub use look_up::look_up_ahead;

/// The oldest gives way. It is well below the descriptors that a node keeps from its own callers.
const STRANGERS_MAX: usize = 128;
/// A request's line and headers. Browsers send the cookies of every other program on this host.
const HEAD_BYTES_MAX: usize = 64 << 10;
/// The pause before accepting again, when there was no descriptor.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
const LINGER_TIME_MAX: Duration = Duration::from_secs(2);
const LINGER_BYTES_MAX: u64 = 4 << 20;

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
    runtime: tokio::runtime::Runtime,
}

impl Server {
    pub fn new(listener: std::net::TcpListener) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        Ok(Self { listener, runtime })
    }

    /// Serves on this thread until `stop` is ready.
    pub fn run(self, routes: Router, stop: impl Future) {
        self.runtime.block_on(async {
            tokio::select! {
                () = accept(&self.listener, routes) => {}
                _ = stop => {}
            }
        });
    }
}

async fn accept(listener: &TcpListener, routes: Router) {
    let mut strangers = VecDeque::<(Caller, JoinHandle<()>)>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        strangers.retain(|(caller, task)| caller.is_stranger() && !task.is_finished());
        if strangers.len() >= STRANGERS_MAX
            && let Some((_, oldest)) = strangers.pop_front()
        {
            oldest.abort();
        }
        let caller = Caller::default();
        strangers.push_back((caller.clone(), tokio::spawn(attend(socket, caller, routes.clone()))));
        // Each caller is heard before so many newer ones are let in that it must give way.
        tokio::task::yield_now().await;
    }
}

async fn attend(socket: TcpStream, caller: Caller, routes: Router) {
    let mut exchange = std::pin::pin!(exchange(socket, routes.layer(Extension(caller.clone()))));
    if timeout(HTTP_STRANGER_TIME_MAX, &mut exchange).await.is_err() && !caller.is_stranger() {
        exchange.await;
    }
}

async fn exchange(mut socket: TcpStream, routes: Router) {
    let served = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(HEAD_BYTES_MAX)
        .serve_connection(TokioIo::new(&mut socket), TowerToHyperService::new(routes));
    if served.await.is_ok() {
        // Closing over the unread body of a refused request would reset the connection, and lose the refusal.
        let (mut rest, mut nowhere) = (socket.take(LINGER_BYTES_MAX), tokio::io::sink());
        let _ = timeout(LINGER_TIME_MAX, tokio::io::copy(&mut rest, &mut nowhere)).await;
    }
}
