//! Copies the history, record by record and still sealed, to a folder on the standby's machine.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use base64::prelude::{BASE64_STANDARD, Engine};
use postern_http::Server;
use postern_rest::{Json, Limits, Problem, Tokens};
use postern_wire::{Hash, Time};
use serde::{Deserialize, Serialize};
use utoipa_axum::router::OpenApiRouter;

use crate::fact::{Fact, Number};
use crate::peer::Peer;
use crate::signal::Signal;
use crate::store::{Record, Store};
use crate::{Desk, Key, lock, officers_file};

const BATCH_BYTES: usize = 4 << 20;
/// The longest record is an order to a million names.
const LIMITS: Limits = Limits { body_bytes: 128 << 20, requests_per_second: 50_000, requests_at_once: 4 };
/// So a standby that is down shows while no mail comes, too.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// How long an order waits for the standby to have its ticket.
const TICKET_WAIT_MAX: Duration = Duration::from_secs(2);

/// The standby's last record.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Head {
    number: Number,
    mark: Hash,
}

#[derive(Serialize, Deserialize)]
struct Batch {
    /// The standby takes the batch only if this is its head. Without it, the batch only asks.
    behind: Option<Head>,
    /// Each with its number, its time, whether it is a piece, and its sealed bytes in base64.
    records: Vec<(Number, Time, bool, String)>,
    /// So that an officer who has been removed stays out after a takeover.
    officers: String,
}

/// The serving desk's side.
pub(crate) struct Mirror {
    peer: Peer,
    officers_file: PathBuf,
    head: Mutex<Option<Head>>,
    copied: AtomicU64,
    is_failing: AtomicBool,
    progress: Signal,
}

impl Mirror {
    pub(crate) fn new(url: &str, key: &Key, officers_file: PathBuf) -> Result<Self> {
        let (head, copied, is_failing, progress) = Default::default();
        let peer = Peer::new("the standby", url, &key.standby_token())?;
        Ok(Self { peer, officers_file, head, copied, is_failing, progress })
    }

    /// Returns whether the standby has that record.
    pub(crate) fn wait_for(&self, record: Number, time_max: Duration) -> bool {
        let deadline = Instant::now() + time_max;
        loop {
            let (seen, left) = (self.progress.count(), deadline.saturating_duration_since(Instant::now()));
            let has_it = self.copied.load(Ordering::SeqCst) >= record;
            if has_it || left.is_zero() {
                return has_it;
            }
            self.progress.wait(seen, left);
        }
    }

    pub(crate) fn try_to_copy(&self, record: Number) {
        if !self.is_failing.load(Ordering::SeqCst) {
            self.is_failing.store(!self.wait_for(record, TICKET_WAIT_MAX), Ordering::SeqCst);
        }
    }
}

/// One step of the serving desk's thread.
pub(crate) fn copy(desk: &Desk) -> Result<()> {
    let (mirror, seen) = (desk.mirror.as_ref().context("there is no standby")?, desk.news.count());
    let behind = lock(&mirror.head).take();
    let result = send_batch(desk, mirror, behind);
    mirror.is_failing.store(result.is_err(), Ordering::SeqCst);
    mirror.copied.store(result.as_ref().map_or(0, |head| head.number), Ordering::SeqCst);
    mirror.progress.raise();
    let head = *lock(&mirror.head).insert(result?);
    if behind.is_some() && head.number == desk.history.store().head() {
        desk.news.wait(seen, HEARTBEAT);
    }
    Ok(())
}

fn send_batch(desk: &Desk, mirror: &Mirror, behind: Option<Head>) -> Result<Head> {
    let (mut records, mut bytes) = (Vec::new(), 0);
    if let Some(head) = behind {
        desk.history.store().scan(head.number, true, |Record { number, at, is_piece, sealed }| {
            records.push((number, at, is_piece, BASE64_STANDARD.encode(&sealed)));
            bytes += sealed.len();
            bytes < BATCH_BYTES
        })?;
    }
    let officers = std::fs::read_to_string(&mirror.officers_file).unwrap_or_default();
    let head: Head = mirror.peer.post("/v1/records", &Batch { behind, records, officers })?;
    let store = desk.history.store();
    let is_ours =
        head.number <= store.head() && store.record(head.number)?.is_none_or(|it| it.mark() == head.mark);
    ensure!(is_ours, "the standby has records that this desk lacks; serve from its folder, or empty that");
    Ok(head)
}

/// The standby's side. Its folder is at any moment one that a desk can serve from.
pub struct Standby {
    key: Key,
    store: Mutex<Store>,
    officers_file: PathBuf,
}

impl Standby {
    pub fn open(dir: &Path, key: Key) -> Result<Self> {
        Ok(Self { store: Store::open(dir, &key)?.into(), key, officers_file: officers_file(dir) })
    }

    /// Serves until the process ends.
    pub fn serve(self, server: Server) {
        let tokens = Tokens::default();
        tokens.add(&self.key.standby_token(), (), None);
        let guarded = OpenApiRouter::new().route("/v1/records", post(receive)).with_state(Arc::new(self));
        server.run(
            postern_rest::router(guarded, OpenApiRouter::new(), tokens, LIMITS),
            std::future::pending::<()>(),
        );
    }

    fn keep(&self, Batch { behind, records, officers }: Batch) -> Result<Head> {
        let mut store = lock(&self.store);
        if behind != Some(head_of(&store)?) {
            return head_of(&store);
        }
        let (mut checked, mut erasure) = (Vec::new(), None);
        for (number, at, is_piece, sealed) in records {
            let record = Record { number, at, is_piece, sealed: BASE64_STANDARD.decode(sealed)? };
            // A record that the serving desk's own disk has damaged is copied as it is, or it would stop all others.
            if let (false, Some(plain)) = (is_piece, record.open(&self.key)) {
                let fact =
                    serde_json::from_slice(&plain).ok().context("the standby must be upgraded first")?;
                erasure = if let Fact::Erased(latest) = fact { Some(latest) } else { erasure };
            }
            checked.push(record);
        }
        if std::fs::read_to_string(&self.officers_file).unwrap_or_default() != officers {
            postern_net::write_secret(&self.officers_file, officers.as_bytes())?;
        }
        store.append(&checked)?;
        while erasure.as_ref().map(|erasure| store.erase_some(erasure)).transpose()? == Some(true) {}
        head_of(&store)
    }
}

fn head_of(store: &Store) -> Result<Head> {
    Ok(store
        .record(store.head())?
        .map(|last| Head { number: last.number, mark: last.mark() })
        .unwrap_or_default())
}

async fn receive(
    State(standby): State<Arc<Standby>>,
    Json(batch): Json<Batch>,
) -> Result<Json<Head>, Problem> {
    let kept = tokio::task::spawn_blocking(move || standby.keep(batch)).await.map_err(anyhow::Error::from);
    kept.flatten()
        .map(Json)
        .map_err(|why| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "not_stored", format!("{why:#}")))
}
