//! Tells a repeat whose first try still holds from one that would change something again.

use postern_wire::Time;

use crate::proto::Proto;
use crate::state::{Change, Duty, Rows, State};

pub(super) fn changes_something(change: &Change) -> bool {
    match change {
        Change::Record(_) => false,
        Change::Issue(batch) => match &batch.rows {
            Rows::Devices { rows, .. } => !rows.is_empty(),
            Rows::Grants { rows, .. } | Rows::ListedGrants { rows, .. } => !rows.is_empty(),
        },
        _ => true,
    }
}

/// Whether a repeat's change would only set anew what is so, or count a term that still runs from a later moment.
pub(super) fn is_in_force(state: &State, now: Time, change: &Change) -> bool {
    let still_runs = |present: Time, anew: Time| now < present && present <= anew;
    match change {
        Change::Record(_) => true,
        Change::Reinvite { device, issue, expires_at } => {
            let present = &state.directory.devices()[*device];
            present.issue.by == issue.by && still_runs(present.invite_expiry, *expires_at)
        }
        Change::SetLimitedOperator(new, missions) => state.operators.by_key(new.key).is_some_and(|index| {
            let present = &state.operators.all[index];
            (present.role, state.operators.missions(index)) == (new.role, missions)
                && present.expires_at.zip(new.expires_at).is_some_and(|(end, anew)| still_runs(end, anew))
        }),
        Change::InviteRelay(id, new) => state.roster.relays.get(id).is_some_and(|it| {
            (&it.zone, &it.address, it.invite_expiry) == (&new.zone, &new.address, new.invite_expiry)
        }),
        Change::SetDuty(id, new) => match (state.roster.relays[id].duty, *new) {
            (Duty::Maintenance { until }, Duty::Maintenance { until: anew }) => still_runs(until, anew),
            (present, new) => present == new,
        },
        Change::SetAddress(id, address) => state.roster.relays[id].address == *address,
        Change::Identify { people, .. } => people.iter().all(|Proto(new)| {
            state.people.of(&new.device).is_some_and(|it| it.id == new.id && it.listed_as == new.listed_as)
        }),
        _ => false,
    }
}
