//! Lets a request in if it has a token and is within the limits.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Problem, Tokens};

/// The JSON bodies of all requests under way may take as much memory as this many of the longest.
const LONGEST_BODIES_MAX: usize = 8;

#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Of a JSON body.
    pub body_bytes: usize,
    /// For each token.
    pub requests_per_second: u32,
    /// Requests whose answers have not begun.
    pub requests_at_once: usize,
}

pub(crate) struct Guard<T> {
    tokens: Tokens<T>,
    limits: Limits,
    turns: Arc<Semaphore>,
    memory: Arc<Semaphore>,
}

tokio::task_local! {
    static ALLOWANCE: Arc<Allowance>;
}

/// A request's turn, and what its body has taken of the memory for bodies.
///
/// A handler is dropped when its caller leaves. Work that goes on without it must hold this, or callers that time out
/// and repeat would pile up such work without bound.
pub struct Allowance {
    pub(crate) body_bytes: usize,
    _turn: OwnedSemaphorePermit,
    memory: Arc<Semaphore>,
    taken: AtomicUsize,
}

impl<T> Guard<T> {
    pub(crate) fn new(tokens: Tokens<T>, limits: Limits) -> Self {
        let memory = Arc::new(Semaphore::new(LONGEST_BODIES_MAX * limits.body_bytes));
        Self { tokens, limits, turns: Semaphore::new(limits.requests_at_once).into(), memory }
    }
}

pub(crate) async fn admit<T: Clone + Send + Sync + 'static>(
    State(guard): State<Arc<Guard<T>>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let Limits { body_bytes, requests_per_second, requests_at_once } = guard.limits;
    let token = Tokens::<T>::borne(request.headers());
    let holder = guard.tokens.admit(token, requests_per_second, Instant::now())?;
    postern_http::trust(&request);
    let crowded = |_| Problem::busy(format!("{requests_at_once} requests are under way, which is the limit"));
    let _turn = guard.turns.clone().try_acquire_owned().map_err(crowded)?;
    let allowance = Arc::new(Allowance { body_bytes, _turn, memory: guard.memory.clone(), taken: 0.into() });
    request.extensions_mut().insert(holder);
    let mut response = ALLOWANCE.scope(allowance, next.run(request)).await;
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    Ok(response)
}

impl Allowance {
    /// That of the request which is being handled. `None` on an open route.
    pub fn current() -> Option<Arc<Self>> {
        ALLOWANCE.try_with(Arc::clone).ok()
    }

    /// It does not wait, since bodies that each hold a part of the memory would wait for each other.
    pub(crate) fn take(&self, bytes: usize) -> Result<(), Problem> {
        let room = u32::try_from(bytes).ok().and_then(|bytes| self.memory.try_acquire_many(bytes).ok());
        room.ok_or_else(|| Problem::busy("too many long requests are under way"))?.forget();
        self.taken.fetch_add(bytes, Ordering::Relaxed);
        Ok(())
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.memory.add_permits(*self.taken.get_mut());
    }
}
