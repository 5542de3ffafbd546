//! Renews the explicit grants that are about to lapse.

use std::time::Duration;

use postern_admin::{GrantsRenewed, RenewGrants, Reply, Response};

use super::call::{Call, Outcome, Step, done, repeat, when};
use super::check;
use super::grants::expiry;
use super::quarantine::needs_renewals;
use super::scope::Scope;
use crate::leader::tending::RENEWALS_AN_ENTRY;
use crate::state::{Change, GrantIndex, Issue, Part};

/// A few milliseconds of look-ups.
const GRANTS_A_STEP: GrantIndex = 16_384;

pub(super) fn renew(call: &mut Call, request: RenewGrants) -> Outcome {
    let RenewGrants { expiring_within_ms, skip_lapsed, mission, validity, dry_run } = request;
    let mission = mission.map(|name| check::mission(call.state(), &name)).transpose()?;
    let (now, expires_at) = (call.time().late, expiry(validity, call.validity_start())?);
    let horizon = now + Duration::from_millis(expiring_within_ms);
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
            if is_due && !is_held && directory.departed_end(grant.sender, grant.recipient).is_some() {
                answer.parted += 1;
            } else if is_due {
                chosen.push(index);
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
        let subject = format!("{} until {}", check::count(chosen.len(), "edge"), check::date(expires_at));
        let audit = Vec::from_iter((!chosen.is_empty()).then(|| call.audit("grant renew", subject)));
        go_on(call, std::mem::take(&mut chosen), audit, call.issue(), answer)
    })
}

fn go_on(
    call: &mut Call,
    mut left: Vec<GrantIndex>,
    mut changes: Vec<Change>,
    issue: Issue,
    answer: GrantsRenewed,
) -> Outcome {
    if left.is_empty() {
        return call
            .spread(0..call.state().directory.partitions(), 0, |_| done(Response::GrantsRenewed(answer)));
    }
    when(
        |call| call.has_reached(call.reign.tending.pace.next()),
        move |call| {
            call.send(&Reply::Progress {
                done: (answer.renewed - left.len()) as u64,
                total: answer.renewed as u64,
            });
            let grants = left.split_off(left.len().saturating_sub(RENEWALS_AN_ENTRY));
            call.reign.tending.pace.spend(grants.len(), call.turn.now);
            changes.push(Change::Renew { grants, not_after: answer.expires_at, issue });
            call.log(changes, move |call| {
                // The rest may take minutes, and no withdrawal is to wait for that.
                call.leave_lane();
                go_on(call, left, Vec::new(), issue, answer)
            })
        },
    )
}
