//! The web console: pages on the admin API, served on loopback. A login is a token for the operator's own key.

mod api;
mod assets;
mod guard;
mod sampler;
mod sessions;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::middleware::from_fn_with_state;
use axum::routing::get;
use postern_admin_api::{LIMITS, Operator, routes_for_console};
use postern_operator::{AppAddress, Profile};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::sampler::Overview;
use crate::sessions::Sessions;

const REQUEST_TIME_MAX: Duration = Duration::from_secs(15);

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
}

impl Console {
    /// Listens on loopback, and nowhere else. Port 0 takes any free one.
    pub fn bind(profile: Profile, port: u16, app: Option<AppAddress>) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
        let sessions = Sessions::of(Operator::new(profile.clone(), REQUEST_TIME_MAX)).into();
        let shared =
            Shared { address: listener.local_addr()?, profile, sessions, overview: Mutex::default() };
        lock(&shared.overview).app = app;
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

        let own = OpenApiRouter::new().routes(routes!(api::overview)).routes(routes!(api::logout));
        let guarded = routes_for_console().merge(own.with_state(shared.clone()));
        let open = OpenApiRouter::new().routes(routes!(api::login)).with_state(shared.clone());
        let sessions = lock(&shared.sessions).open.clone();
        let routes = postern_rest::router(guarded, open, sessions, LIMITS)
            .route("/", get(assets::serve))
            .route("/{file}", get(assets::serve))
            .layer(from_fn_with_state(shared, guard::own_origin));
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
