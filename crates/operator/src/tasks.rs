//! What takes more than one request, or is asked in many places.

use std::time::{Duration, Instant};

use postern_admin::*;
use postern_names::is_same_name;
use postern_wire::{Entropy, RequestId, Time, TimeBounds};

use crate::{Client, authority_time};

/// Shorter than the silence after which the client looks for another leader.
const COMMIT_WAIT: Duration = Duration::from_millis(250);
/// Each look costs the authority a log entry, as each checkpoint does.
const AUDIT_PAUSE: Duration = Duration::from_millis(500);
const STATUS_PAUSE: Duration = Duration::from_millis(100);

/// What it means that no status can be had.
pub const NO_LEADER: &str = "No leader of the authority answers: two of its three nodes must be up. If the relays \
    reach none either, they deliver nothing from 7 s on. Whether messages are accepted is not known: that takes \
    running relays in two zones.";

pub const NOTHING_TO_DO: &str = "nothing that is selected needs this, so nothing was changed";
pub const EMPTY_SYNC: &str = "the file lists no edge, so a sync would withdraw them all";

/// Names a request, so that the authority knows it when it comes again.
pub fn new_request_id() -> RequestId {
    RequestId(Entropy::from_os().bytes())
}

impl Client {
    pub fn status(&mut self) -> Result<Status, Error> {
        self.ask(Request::Status)
    }

    /// This machine's time if the authority's bounds allow it, and else the nearer of those.
    pub fn now(&mut self) -> Result<Time, Error> {
        self.own_time_within(|status| status.time)
    }

    /// Like [`Self::now`], but a leader that has yet to find the time does not hold it back to the last that it knows
    /// of, which may be a backup's. It is then the earlier of this machine's clock and the nodes'.
    pub fn likely_now(&mut self) -> Result<Time, Error> {
        self.own_time_within(|Status { time, wall_time, .. }| TimeBounds {
            late: wall_time.map_or(time.late, |wall| wall.late.max(time.late)),
            ..*time
        })
    }

    fn own_time_within(&mut self, bounds: impl Fn(&Status) -> TimeBounds) -> Result<Time, Error> {
        let asked = Instant::now();
        let TimeBounds { early, late } = bounds(&self.status()?);
        Ok(authority_time(jiff::Timestamp::now()).min(late + asked.elapsed()).max(early))
    }

    /// What is absent stays as it is.
    pub fn renew_operator(
        &mut self,
        name: String,
        role: Option<Role>,
        missions: Option<Vec<String>>,
        valid_ms: u64,
    ) -> Result<OperatorInfo, Error> {
        let operators: Vec<OperatorInfo> = self.ask(Request::ListOperators)?;
        let present = operators
            .into_iter()
            .filter(|operator| is_same_name(&operator.name, &name) && operator.revocation.is_none())
            .max_by_key(|operator| operator.name == name)
            .ok_or_else(|| Error::new(ErrorKind::NotFound, format!("there is no operator {name:?}")))?;
        let (role, missions) = (role.unwrap_or(present.role), missions.unwrap_or(present.missions));
        self.ask(Request::AddOperator(AddOperator { name, key: present.key, role, valid_ms, missions }))
    }

    /// Returns the first status that is `wanted`, or the last one within `patience`.
    pub fn await_status(
        &mut self,
        patience: Duration,
        mut wanted: impl FnMut(&Status) -> bool,
    ) -> Result<Status, Error> {
        let deadline = Instant::now() + patience;
        loop {
            // `patience` bounds this, and may be far longer.
            self.budget.iter().for_each(|budget| budget.set(self.timeout()));
            let status = self.status()?;
            if wanted(&status) || Instant::now() >= deadline {
                return Ok(status);
            }
            std::thread::sleep(STATUS_PAUSE);
        }
    }

    /// Returns the first page that has an entry, or an empty one after `patience`.
    pub fn await_audit(&mut self, query: &AuditQuery, patience: Duration) -> Result<Page<AuditLine>, Error> {
        let deadline = Instant::now() + patience;
        loop {
            let page: Page<AuditLine> = self.ask(Request::Audit(query.clone()))?;
            let left = deadline.saturating_duration_since(Instant::now());
            if !page.items.is_empty() || left.is_zero() {
                return Ok(page);
            }
            std::thread::sleep(AUDIT_PAUSE.min(left));
        }
    }

    /// Returns as soon as the revocation is committed, and else what was last known of it after
    /// `patience`. `watch` sees it while it is pending. Fails with `NotFound` if a restore has lost it.
    pub fn await_commit(
        &mut self,
        mut revocation: RevocationStatus,
        patience: Duration,
        mut watch: impl FnMut(&RevocationStatus),
    ) -> Result<RevocationStatus, Error> {
        let (timeout, budget) = (self.timeout(), self.budget.clone());
        let deadline = Instant::now() + budget.as_ref().map_or(patience, |it| it.left().min(patience));
        while revocation.state == CommitState::Pending && Instant::now() < deadline {
            watch(&revocation);
            let left = deadline.saturating_duration_since(Instant::now());
            let wait_ms = COMMIT_WAIT.min(left).as_millis() as u64;
            self.set_timeout(left + COMMIT_WAIT);
            let answer = self
                .ask::<RevocationStatus>(Request::RevocationStatus { number: revocation.number, wait_ms });
            self.set_timeout(timeout);
            self.budget.clone_from(&budget);
            budget.iter().for_each(|it| it.set(deadline.saturating_duration_since(Instant::now())));
            match answer {
                Ok(status) if status.request == revocation.request => revocation = status,
                Err(error) if error.kind == ErrorKind::Unavailable => break,
                Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
                _ => {
                    let number = revocation.number;
                    let message = format!(
                        "the authority was restored, and has lost or renumbered pending revocation {number}: ask for it again"
                    );
                    return Err(Error::new(ErrorKind::NotFound, message));
                }
            }
        }
        Ok(revocation)
    }

    /// Gives `take` the rows of a list as they come, from `paging`'s offset and up to its limit. No limit
    /// means all. Returns how many match, and the offset of those that are left, if any.
    pub fn list<T>(
        &mut self,
        paging: Paging,
        request: impl Fn(Paging) -> Request,
        mut take: impl FnMut(Vec<T>),
    ) -> Result<(usize, Option<usize>), Error>
    where
        Page<T>: Answer,
    {
        let (mut offset, end) =
            (paging.offset, paging.offset.saturating_add(paging.limit.unwrap_or(usize::MAX)));
        loop {
            let request = request(Paging { offset, limit: Some(end - offset), streamed: true });
            // A new leader starts the stream again.
            let mut take_new = |Page { mut items, total, next }: Page<T>| {
                let through = next.unwrap_or(total);
                items.drain(..items.len().saturating_sub(through.saturating_sub(offset)));
                offset = offset.max(through);
                take(items);
                (total, next)
            };
            let last = self.ask_in_parts(request, |page| _ = take_new(page))?;
            let (total, next) = take_new(last);
            if next.is_none() || offset >= end {
                return Ok((total, next));
            }
        }
    }
}
