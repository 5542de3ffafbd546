//! The duty desk: a web page for several officers, on a gateway's public interface. `docs/desk.md` is its manual.
//!
//! All that the desk knows is a log of [facts](fact::Fact), each sealed by itself in the [`store`]. The [`book`] is what
//! they add up to, in memory. The [`routes`] read the book, and add what officers do. The [`courier`]'s threads add what
//! the gateway tells, and do there what the book has left undone. So the desk can be killed at any moment.

mod book;
mod clock;
mod courier;
mod fact;
mod health;
mod history;
mod key;
mod peer;
mod routes;
mod signal;
mod standby;
mod store;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use postern_http::Server;
use postern_login::{Logins, Provider};

use crate::clock::Clock;
use crate::courier::Gateway;
use crate::health::Health;
use crate::history::History;
pub use crate::key::Key;
use crate::signal::Signal;
use crate::standby::Mirror;
pub use crate::standby::Standby;
pub use crate::store::back_up;

pub struct Config {
    pub dir: PathBuf,
    pub key: Key,
    pub gateway_url: String,
    pub gateway_token: String,
    pub consumer: String,
    /// How long the history is kept.
    pub keep: Duration,
    pub login_life: Duration,
    pub provider: Option<Provider>,
    pub standby_url: Option<String>,
    /// Confirms without a standby's desk, though the gateway has failover on.
    pub is_alone: bool,
}

pub struct Desk {
    history: History,
    gateway: Gateway,
    mirror: Option<Mirror>,
    logins: Arc<Logins>,
    clock: Clock,
    health: Health,
    /// Raised by whatever a page may have to show.
    news: Arc<Signal>,
    keep: Duration,
    is_alone: bool,
}

/// Who may log in to the desk that has this folder.
pub fn officers_file(dir: &Path) -> PathBuf {
    dir.join("officers.toml")
}

impl Desk {
    /// Reads the whole history. It needs neither the gateway nor the standby to be up.
    pub fn open(config: Config) -> Result<Self> {
        let Config { dir, key, keep, is_alone, .. } = config;
        let gateway = Gateway::new(&config.gateway_url, &config.gateway_token, &config.consumer)?;
        let mirror =
            config.standby_url.map(|url| Mirror::new(&url, &key, officers_file(&dir))).transpose()?;
        let logins = Logins::new(officers_file(&dir), config.login_life, config.provider)?.into();
        let news = Arc::new(Signal::default());
        let (history, health) = (History::open(&dir, key, news.clone())?, Health::new(news.clone()));
        Ok(Self { history, gateway, mirror, logins, clock: Clock::default(), health, news, keep, is_alone })
    }

    /// Serves until the process ends.
    pub fn serve(self, server: Server) -> Result<()> {
        let desk = Arc::new(self);
        courier::start(&desk)?;
        server.run(routes::all(desk), std::future::pending::<()>());
        Ok(())
    }
}

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
