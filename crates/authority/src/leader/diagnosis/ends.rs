//! Keys and grants that will soon run out, while there is time to renew them. These are notes, since that may be meant.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_admin::Problem;
use postern_wire::{GrantId, Time};

use super::View;
use super::naming::some;
use crate::leader::wording::{argument, count, problem};

const NOTICE: Duration = Duration::from_secs(7 * 24 * 3600);

pub(super) fn coming(view: View) -> impl Iterator<Item = Problem> {
    let now = view.state.lead.time.early;
    keys(view, now).into_iter().chain(grants(view, now))
}

/// Those that end within the notice, the earliest first.
fn soon(now: Time, ends: impl Iterator<Item = (Time, String)>) -> Option<String> {
    let ends = BTreeSet::from_iter(ends.filter(|(end, _)| (now..now + NOTICE).contains(end)));
    let describe = |(end, name): &(Time, String)| match (*end - now).as_secs().div_ceil(3600) as usize {
        hours @ ..=48 => format!("{name} within {}", count(hours, "hour")),
        hours => format!("{name} within {}", count(hours.div_ceil(24), "day")),
    };
    (!ends.is_empty()).then(|| some(ends.iter().map(describe).collect()))
}

fn keys(view: View, now: Time) -> Option<Problem> {
    let valid = view.state.operators.known().filter(|(_, operator)| operator.is_valid(now));
    let named = soon(now, valid.filter_map(|(_, it)| Some((it.expires_at?, argument(&it.name)))))?;
    let message = format!("operators' keys will expire: {named}; `postern operator renew` extends one");
    Some(problem("key_expiring", message, None))
}

fn grants(view: View, now: Time) -> Option<Problem> {
    let directory = &view.state.directory;
    let usage = |id: &_| view.reign.relays().tracker.recent_report(*id, view.now)?.usage.as_ref();
    let reported = view.state.roster.relays.keys().filter_map(usage).flat_map(|usage| &usage.lapsing);
    let renewable = reported.filter_map(|id| {
        let index = directory.grants().by_id(GrantId::parse(id).ok()?)?;
        let grant = &directory.grants()[index];
        let is_wanted = directory.grants().has_explicit_term(index, now)
            && !directory.edges().is_dead(grant)
            && directory.departed_end(grant.sender, grant.recipient).is_none();
        let [from, to] = [grant.sender, grant.recipient].map(|end| argument(&directory.devices()[end].name));
        is_wanted.then(|| (grant.not_after, format!("{from} to {to}")))
    });
    let message = format!(
        "mail waits under grants that will lapse, such as {}; `postern grant renew --expiring` extends them",
        soon(now, renewable)?
    );
    Some(problem("grant_lapsing", message, None))
}
