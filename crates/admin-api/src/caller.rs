//! Who calls, and how a handler asks the authority in that name.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use postern_admin::limits::WAIT_MAX;
use postern_admin::{Answer, CommitState, Request, Restricted, RevocationStatus};
use postern_operator::{Client, NOTHING_TO_DO, Profile, new_request_id};
use postern_rest::{BodyHash, Json, Problem, Query, Repeat, Whole};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use utoipa::{IntoParams, ToSchema};

use crate::failure::{Failure, Result};

/// So that one token's long polls keep no other from revoking.
const REQUESTS_A_TOKEN_MAX: usize = 64;

/// A token's holder.
#[derive(Clone)]
pub struct Operator(Arc<Links>);

struct Links {
    profile: Profile,
    timeout: Duration,
    idle: Mutex<Vec<Client>>,
    turns: Arc<Semaphore>,
}

impl Operator {
    /// `timeout` is for each request to the authority, and by default for a commit.
    pub fn new(profile: Profile, timeout: Duration) -> Self {
        let turns = Arc::new(Semaphore::new(REQUESTS_A_TOKEN_MAX));
        Self(Arc::new(Links { profile, timeout, idle: Mutex::default(), turns }))
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Client>> {
        self.0.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(crate) struct Patience {
    /// How long to wait for the commit: 30 s by default, and never over 60 s.
    wait_ms: Option<Whole>,
}

pub(crate) struct Caller {
    operator: Operator,
    patience: Patience,
    repeat: Repeat,
    path: String,
    body: BodyHash,
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(head: &mut Parts, state: &S) -> std::result::Result<Self, Problem> {
        // No change may overlook a `?dry_run=true`.
        let patience = match head.method.is_safe() {
            true => Patience::default(),
            false => Query::from_request_parts(head, state).await?.0,
        };
        let operator = head.extensions.get::<Operator>().expect("the guard has admitted it").clone();
        let (repeat, body) = (Repeat::from_request_parts(head, state).await?, BodyHash::default());
        if repeat.key.is_some() {
            head.extensions.insert(body.clone());
        }
        Ok(Self { operator, patience, repeat, path: head.uri.path().into(), body })
    }
}

impl Caller {
    /// For a request whose answer is the route's, and which leaves nothing to be committed.
    pub(crate) async fn ask<T: Answer + Serialize>(self, request: Request) -> Response {
        self.run(|desk| Ok(Json(desk.ask::<T>(request)?))).await
    }

    /// Runs `work`, which may block, on a link of its own. It goes on if the caller hangs up.
    pub(crate) async fn run<T: IntoResponse>(
        self,
        work: impl FnOnce(&mut Desk) -> Result<T> + Send + 'static,
    ) -> Response {
        let Self { operator, patience, repeat, path, body } = self;
        let Ok(turn) = operator.0.turns.clone().try_acquire_owned() else {
            return Problem::busy(format!("this token has {REQUESTS_A_TOKEN_MAX} requests under way"))
                .into_response();
        };
        let answered = tokio::task::spawn_blocking(move || {
            let (Links { profile, timeout, .. }, idle) = (&*operator.0, operator.idle().pop());
            let mut client = idle.unwrap_or_else(|| Client::new(profile.clone()));
            client.set_timeout(*timeout);
            client.intend(None);
            let mut desk = Desk { client, patience: wait(patience.wait_ms).unwrap_or(*timeout), repeat };
            let outcome = desk.work_once(&path, &body, work);
            operator.idle().push(desk.client);
            drop(turn);
            outcome.into_response()
        });
        answered.await.expect("a panic ends the process")
    }
}

pub(crate) fn wait(millis: Option<Whole>) -> Option<Duration> {
    millis.map(|millis| Duration::from_millis(millis.0).min(WAIT_MAX))
}

/// A change that is committed, or was only tried.
#[derive(Serialize, ToSchema)]
pub(crate) struct Done<T> {
    state: Standing,
    /// Of the revocation that took it to the relays, if it needed one.
    number: Option<u64>,
    /// What a list's reader has left out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    #[serde(flatten)]
    pub outcome: T,
}

impl<T> Done<T> {
    pub(crate) fn number(&self) -> Option<u64> {
        self.number
    }
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Standing {
    Committed,
    DryRun,
}

pub(crate) struct Desk {
    pub client: Client,
    /// For a commit.
    pub patience: Duration,
    pub repeat: Repeat,
}

impl Desk {
    /// Gives the request its id, if it has one.
    pub(crate) fn ask<T: Answer>(&mut self, mut request: Request) -> Result<T> {
        let keyed = request.id().and_then(|_| self.id_for(&request));
        request.set_id(keyed.unwrap_or_else(new_request_id));
        Ok(self.client.ask(request)?)
    }

    /// For a request that is answered with a revocation.
    pub(crate) fn ask_and_commit(&mut self, request: Request) -> Result<RevocationStatus> {
        let logged = self.ask(request)?;
        self.commit(logged)
    }

    fn commit(&mut self, logged: RevocationStatus) -> Result<RevocationStatus> {
        let status = self.client.await_commit(logged, self.patience, |_| {})?;
        if status.state == CommitState::Committed { Ok(status) } else { Err(Failure::pending(status)) }
    }

    /// With [`Self::restrict`], the only way to a [`Done`].
    pub(crate) fn conclude<T>(&mut self, number: Option<u64>, dry_run: bool, outcome: T) -> Result<Done<T>> {
        if let Some(number) = number {
            self.ask_and_commit(Request::RevocationStatus { number, wait_ms: 0 })?;
        }
        let state = if dry_run { Standing::DryRun } else { Standing::Committed };
        Ok(Done { state, number, notes: Vec::new(), outcome })
    }

    pub(crate) fn restrict(&mut self, request: Request, dry_run: bool) -> Result<Done<Restricted>> {
        let mut hit: Restricted = if dry_run { self.ask(request)? } else { self.restrict_once(request)? };
        if !dry_run {
            let logged = hit.revocation.take().ok_or_else(|| Failure::refused(NOTHING_TO_DO))?;
            let committed = self.commit(logged)?;
            if !hit.only_suspended.is_empty() {
                return Err(Failure::only_suspended(&hit.only_suspended, committed.number));
            }
            hit.revocation = Some(committed);
        }
        Ok(Done { number: hit.revocation.as_ref().map(|it| it.number), ..self.conclude(None, dry_run, hit)? })
    }
}
