//! Adding, renewing and revoking operators.

use std::time::Duration;

use postern_admin::{AddOperator, Error, OperatorInfo, Response, Role};
use postern_names::Looks;
use postern_wire::Time;
use postern_wire::pb::MeasureKind;

use super::restrict::revocations;
use super::roster::newcomers::NewMissions;
use super::session::call::{Call, Outcome, done};
use super::session::check;
use crate::state::{Change, Operator, OperatorIndex, ROOT_OPERATOR, State, Verb, measure};

const VALIDITY_MAX: Duration = Duration::from_secs(10 * 366 * 24 * 3600);

pub(super) fn describe(state: &State, index: OperatorIndex) -> OperatorInfo {
    let operator = &state.operators.all[index];
    OperatorInfo {
        name: operator.name.clone(),
        id: operator.id(),
        key: operator.key,
        role: operator.role,
        missions: state.operators.missions(index).to_vec(),
        expires_at: operator.expires_at,
        added_by: state.operators.name(operator.added_by).to_owned(),
        revocation: operator.revoked,
    }
}

fn people(state: &State) -> impl Iterator<Item = (OperatorIndex, &Operator)> {
    state.operators.known().filter(|(index, _)| *index != ROOT_OPERATOR)
}

fn check_not_root(state: &State, name: &str) -> Result<(), Error> {
    if state.operators.named(name).contains(&ROOT_OPERATOR) {
        Err(check::refused("the root key cannot be changed"))
    } else {
        Ok(())
    }
}

pub(super) fn list(state: &State) -> Outcome {
    done(Response::Operators(people(state).map(|(index, _)| describe(state, index)).collect()))
}

/// Only the root key, which is kept offline, could add an operator after the last admin had gone.
fn check_not_last_admin(call: &Call, index: OperatorIndex) -> Result<(), Error> {
    if has_other_admin(call.state(), index, call.time().late) {
        return Ok(());
    }
    Err(check::refused("this is the last admin; add another first"))
}

pub(super) fn has_other_admin(state: &State, index: OperatorIndex, time: Time) -> bool {
    let mut others =
        people(state).filter(|(other, _)| *other != index && state.operators.missions(*other).is_empty());
    others.any(|(_, operator)| operator.role == Role::Admin && operator.is_valid(time))
}

pub(super) fn add(call: &mut Call, add: AddOperator) -> Outcome {
    let AddOperator { name, key, role, valid_ms, missions } = add;
    let mut new_missions = NewMissions::default();
    let spell = |name: &String| {
        check::name("mission", name).and_then(|()| Ok(new_missions.open(call.state(), name)?.to_string()))
    };
    let missions = missions.iter().map(spell).collect::<Result<Vec<_>, _>>()?;
    check::name("operator's name", &name)?;
    check_not_root(call.state(), &name)?;
    let expires_at = Some(call.validity_start() + check::validity(valid_ms, VALIDITY_MAX)?);
    if !key.is_strong() {
        return Err(check::bad_input("the key is not a usable Ed25519 key"));
    }
    let operators = &call.state().operators;
    let holder = operators.named(&name).into_iter().find(|index| operators.all[*index].revoked.is_none());
    match (operators.by_key(key), holder) {
        (None, None) => {
            let mut looks = Looks::default();
            operators.known().for_each(|(_, other)| looks.insert(&other.name.as_str().into()));
            check::new_name("operator's name", &name, looks.alike(&name))?;
        }
        (Some(known), Some(holder)) if known == holder && role == Role::Admin && missions.is_empty() => {}
        (Some(known), Some(holder)) if known == holder => check_not_last_admin(call, known)?,
        (Some(known), _) => {
            return Err(check::refused(format!(
                "the key is, or was, that of operator {:?}",
                operators.name(known)
            )));
        }
        (None, Some(_)) => {
            return Err(check::refused(format!("operator {name:?} has another key; revoke that first")));
        }
    }
    // `--issued-by` must find all the keys that a name has had.
    let name = operators.named(&name).first().map_or(name, |earlier| operators.name(*earlier).to_owned());
    let limit = if missions.is_empty() { String::new() } else { format!(" of {}", missions.join(", ")) };
    let audit =
        call.audit(Verb::OperatorAdd, format!("{name} as {}{limit}", format!("{role:?}").to_lowercase()));
    let operator = Operator { name, key, role, expires_at, added_by: call.operator, revoked: None };
    call.log(vec![Change::SetLimitedOperator(operator, missions), audit], move |call| {
        let index = call.state().operators.by_key(key).ok_or_else(super::unknown_key)?;
        done(Response::Operator(describe(call.state(), index)))
    })
}

pub(super) fn revoke(call: &mut Call, name: &str, reason: String) -> Outcome {
    check::reason(&reason)?;
    check_not_root(call.state(), name)?;
    let operators = &call.state().operators;
    let (gone, live): (Vec<_>, Vec<_>) =
        operators.named(name).into_iter().partition(|index| operators.all[*index].revoked.is_some());
    if live.is_empty() {
        let number = gone.last().and_then(|index| operators.all[*index].revoked);
        return done(Response::Revocation(revocations::describe(
            call,
            number.ok_or_else(|| check::not_found("operator", name))?,
        )?));
    }
    live.iter().try_for_each(|index| check_not_last_admin(call, *index))?;
    let keys = measure(MeasureKind::RevokeOperator, live.iter().map(|index| operators.id(*index).0));
    revocations::issue(call, keys, Verb::OperatorRevoke, name, reason)
}
