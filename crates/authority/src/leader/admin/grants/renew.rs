//! Renews the explicit grants that are about to lapse.

use std::time::Duration;

use postern_admin::{Error, GrantsRenewed, RenewGrants, Response, Validity};
use postern_wire::Time;

use crate::leader::admin::grants::expiry;
use crate::leader::admin::quarantine::needs_renewals;
use crate::leader::admin::session::call::{Call, Outcome, Step, done, repeat};
use crate::leader::admin::session::check;
use crate::leader::admin::session::job::Job;
use crate::leader::admin::session::room::check_room;
use crate::leader::admin::session::scope::Scope;
use crate::leader::lanes::Lane;
use crate::leader::proposer::Ticket;
use crate::leader::tending::RENEWALS_AN_ENTRY;
use crate::state::{Change, GrantIndex, Issue, Part, State, Verb};

/// A few milliseconds of look-ups.
const GRANTS_A_STEP: GrantIndex = 16_384;

pub(crate) fn renew(call: &mut Call, request: RenewGrants) -> Outcome {
    let RenewGrants { expiring_within_ms, skip_lapsed, mission, validity, dry_run } = request;
    let mission = mission.map(|name| check::mission(call.state(), &name)).transpose()?;
    let (now, expires_at) = (call.time().late, expiry(validity, call.validity_start())?);
    let horizon = now + Duration::from_millis(expiring_within_ms);
    // The first try has counted the length, so a term that still runs stays as it is.
    let is_counted = call.is_answered() && matches!(validity, Validity::ForMs(_));
    let (mut next, mut chosen, mut answer) =
        (0, Vec::new(), GrantsRenewed { expires_at, ..Default::default() });
    repeat(move |call| {
        let (directory, scope) = (&call.state().directory, Scope::of(call));
        let end = (directory.grants().len() as GrantIndex).min(next + GRANTS_A_STEP);
        for index in std::mem::replace(&mut next, end)..end {
            let (grant, until) = (&directory.grants()[index], directory.grants().explicit_until(index));
            let (ends, has_lapsed) = ([grant.sender, grant.recipient], until <= now);
            // Where a rule has taken over, a new explicit grant would outlast the membership.
            let exists = directory.grants().has_explicit_term(index, now) && !(has_lapsed && skip_lapsed);
            let is_held = directory.edges().is_held(grant);
            let is_in_use = || match is_held {
                true => directory.last_reports_need_renewal(index, now),
                false => {
                    !directory.edges().is_dead(grant)
                        || directory.edges().is_holding(grant)
                        || directory.edges().awaits_passing_on(index)
                        || (needs_renewals(call.state(), index) && directory.edges().is_latest(index))
                }
            };
            let is_due = until <= horizon
                && until < expires_at
                && exists
                && !grant.is_dormant()
                && is_in_use()
                && scope.has_edge(grant.sender, grant.recipient)
                && mission.is_none_or(|it| ends.iter().any(|end| directory.part(*end, it) != Part::Outsider));
            if is_due && is_counted && !has_lapsed {
                answer.expires_at = answer.expires_at.min(until);
            } else if is_due && !is_held && directory.departed_end(grant.sender, grant.recipient).is_some() {
                answer.parted += 1;
            } else if is_due {
                chosen.push(Chosen { grant: index, term: term_of_edge(call.state(), index), has_lapsed });
                answer.lapsed += usize::from(has_lapsed);
            }
        }
        call.go_on();
        if (next as usize) < directory.grants().len() {
            return Ok(Step::Wait);
        }
        let answer = GrantsRenewed { renewed: chosen.len(), ..answer.clone() };
        if dry_run {
            return done(Response::GrantsRenewed(answer));
        }
        let subject =
            format!("{} until {}", check::count(chosen.len(), "edge"), check::date(call.state(), expires_at));
        let finish = |call: &mut Call, answer| {
            call.spread(0..call.state().directory.partitions(), 0, |_| done(Response::GrantsRenewed(answer)))
        };
        if chosen.is_empty() {
            return finish(call, answer);
        }
        check_room(call, || chosen.len() * size_of::<GrantIndex>())?;
        let (left, last_sync) = (std::mem::take(&mut chosen), call.reign.lanes.last_sync());
        let audit = Some(call.audit(Verb::GrantRenew, subject));
        Renewal { left, issue: call.issue(), last_sync, audit, answer }
            .log(call, move |call, it, _| finish(call, it.answer))
    })
}

struct Chosen {
    grant: GrantIndex,
    /// Where its edge's explicit term ended at the time.
    term: Time,
    has_lapsed: bool,
}

fn term_of_edge(state: &State, index: GrantIndex) -> Time {
    let (directory, grant) = (&state.directory, &state.directory.grants()[index]);
    let latest = directory.edges().latest_grant(grant.sender, grant.recipient);
    let latest = latest.unwrap_or(index);
    match directory.holds().is_withdrawn(directory.grants()[latest].id) {
        true => Time(0),
        false => directory.grants().explicit_until(latest),
    }
}

struct Renewal {
    left: Vec<Chosen>,
    issue: Issue,
    /// When the grants were chosen.
    last_sync: Ticket,
    /// For the first part.
    audit: Option<Change>,
    answer: GrantsRenewed,
}

impl Job for Renewal {
    const LANE_OF_A_PART: Option<Lane> = Some(Lane::Grants);

    fn action(&self) -> &'static str {
        Verb::GrantRenew.words()
    }

    fn left(&self) -> usize {
        self.left.len()
    }

    /// It must not wait for its pace in the lane, which it has from the start.
    fn is_ready(&self, call: &mut Call) -> bool {
        self.audit.is_some() || call.has_reached(call.reign.tending.pace.next())
    }

    fn next_part(&mut self, call: &mut Call) -> Result<Vec<Change>, Error> {
        let (done, total) = (self.answer.renewed - self.left.len(), self.answer.renewed);
        if call.reign.lanes.last_sync() != self.last_sync {
            return Err(check::refused(format!(
                "a `grant sync` has set the terms anew, so this has stopped after {done} of {}; repeat it if the rest are to last longer",
                check::count(total, "edge")
            )));
        }
        let grants = self.take_next(call.state());
        call.reign.tending.pace.spend(grants.len(), call.turn.now);
        let renewal = Change::Renew { grants, not_after: self.answer.expires_at, issue: self.issue };
        Ok(self.audit.take().into_iter().chain([renewal]).collect())
    }
}

impl Renewal {
    /// Whatever has cut a term since it was chosen counts as coming after the renewal, so the term stays as it is.
    fn take_next(&mut self, state: &State) -> Vec<GrantIndex> {
        let next = self.left.split_off(self.left.len().saturating_sub(RENEWALS_AN_ENTRY));
        let (cut, whole): (Vec<_>, Vec<_>) =
            next.into_iter().partition(|it| term_of_edge(state, it.grant) < it.term);
        self.answer.renewed -= cut.len();
        self.answer.lapsed -= cut.iter().filter(|it| it.has_lapsed).count();
        whole.into_iter().map(|it| it.grant).collect()
    }
}
