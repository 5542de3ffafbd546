//! The web console: a loopback server that passes a browser's requests on under the operator's own key.

mod api;
mod assets;
mod export;
mod guard;
mod sampler;
mod sessions;
mod targets;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use axum::extract::DefaultBodyLimit;
use axum::middleware::from_fn_with_state;
use axum::routing::{get, post};
use postern_operator::{Client, Profile};

use crate::sampler::Overview;
use crate::sessions::Sessions;

/// The one body that is read from a caller without a session.
const LOGIN_BYTES_MAX: usize = 1 << 10;

pub struct Console {
    listener: TcpListener,
    shared: Arc<Shared>,
}

/// Makes login links while the console runs.
pub struct Links(Arc<Shared>);

struct Shared {
    address: SocketAddr,
    profile: Profile,
    sessions: Mutex<Sessions>,
    overview: Mutex<Overview>,
    idle_clients: Mutex<Vec<Client>>,
}

impl Console {
    /// Listens on loopback, and nowhere else. Port 0 takes any free one.
    pub fn bind(profile: Profile, port: u16) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
        let (sessions, overview, idle_clients) = Default::default();
        let shared = Shared { address: listener.local_addr()?, profile, sessions, overview, idle_clients };
        Ok(Self { listener, shared: Arc::new(shared) })
    }

    pub fn links(&self) -> Links {
        Links(self.shared.clone())
    }

    /// Serves until the process ends.
    pub fn run(self) -> io::Result<()> {
        let Self { listener, shared } = self;
        let sampled = shared.clone();
        std::thread::spawn(move || sampler::run(&sampled));

        let routes = axum::Router::new()
            .route("/api/overview", get(api::overview))
            .route("/api/ask", post(api::ask))
            .route("/api/targets", post(targets::read))
            .route("/api/export", post(export::report))
            .route("/api/logout", post(api::logout))
            .route_layer(from_fn_with_state(shared.clone(), guard::logged_in))
            .route("/api/login", post(api::login).layer(DefaultBodyLimit::max(LOGIN_BYTES_MAX)))
            .fallback(get(assets::serve))
            .layer(from_fn_with_state(shared.clone(), guard::own_origin))
            .with_state(shared);
        postern_http::Server::new(listener)?.run(routes, std::future::pending::<()>());
        Ok(())
    }
}

impl Links {
    /// The token is in the fragment, which browsers never send, so a link preview does not use it up.
    pub fn issue(&self) -> String {
        format!("http://{}/#login={}", self.0.address, lock(&self.0.sessions).invite(Instant::now()))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
