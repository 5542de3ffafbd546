//! Serves one connection.

use std::io;
use std::time::Duration;

use axum::Router;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::Caller;

/// For an API's caller that sends no more of its body. One that takes its answer has no such limit: TCP shows a slow
/// reader's progress only in steps of 64 KB or more, and ends the connection of a dead one by itself.
pub const STALL_TIME_MAX: Duration = Duration::from_secs(30);
/// Between two requests. Clients' pools mostly give a connection up sooner, so they never write to a closed one.
const IDLE_TIME_MAX: Duration = Duration::from_secs(120);
/// A request's line and headers. Browsers send the cookies of every other program on this host.
const HEAD_BYTES_MAX: usize = 64 << 10;
const STRANGER_LINGER_TIME_MAX: Duration = Duration::from_secs(2);
const LINGER_CHUNK_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub(crate) enum Manner {
    Once,
    Lasting { tls: Option<TlsAcceptor> },
}

impl Manner {
    pub(crate) async fn serve(self, mut socket: TcpStream, caller: Caller, routes: Router) -> io::Result<()> {
        let mut http = http1::Builder::new();
        http.max_buf_size(HEAD_BYTES_MAX);
        if let Self::Once = self {
            http.keep_alive(false).half_close(true);
        } else {
            http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME_MAX);
            socket.set_nodelay(true)?;
        }
        match self {
            Self::Lasting { tls: Some(tls) } => {
                exchange(http, tls.accept(&mut socket).await?, &caller, routes).await?;
            }
            _ => exchange(http, &mut socket, &caller, routes).await?,
        }
        if caller.is_stranger() {
            timeout(STRANGER_LINGER_TIME_MAX, linger(socket)).await?
        } else {
            linger(socket).await
        }
    }
}

/// Closing over the unread body of a refused request would reset the connection, and lose the refusal.
async fn linger(mut socket: TcpStream) -> io::Result<()> {
    let mut unread = vec![0; LINGER_CHUNK_BYTES];
    while timeout(STALL_TIME_MAX, socket.read(&mut unread)).await?? > 0 {}
    Ok(())
}

async fn exchange(
    http: http1::Builder,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    caller: &Caller,
    routes: Router,
) -> io::Result<()> {
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(caller.clone());
        routes.call(request)
    });
    http.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}
