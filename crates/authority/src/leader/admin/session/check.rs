//! Checks on what operators send, and the words for what is wrong.

use std::time::Duration;

use postern_admin::limits::{LISTED_MAX, NAME_BYTES_MAX, REASON_BYTES_MAX, ROWS_MAX};
use postern_admin::{Error, ErrorKind, Request, RowError};
use postern_wire::{RequestId, Time};

pub(crate) use crate::leader::admin::devices::lookup::device;
pub(crate) use crate::leader::wording::count;
use crate::state::{MissionIndex, OperatorIndex, State, UNKNOWN_OPERATOR};

pub(crate) const NOTHING_CHANGED: &str = "; nothing was changed";

pub(crate) fn bad_input(message: impl Into<String>) -> Error {
    Error::new(ErrorKind::BadInput, message)
}

pub(crate) fn refused(message: impl Into<String>) -> Error {
    Error::new(ErrorKind::Refused, message)
}

pub(crate) fn not_found(what: &str, name: &str) -> Error {
    let shown: String = name.chars().take(NAME_BYTES_MAX).collect();
    Error::new(ErrorKind::NotFound, format!("there is no {what} named {shown:?}"))
}

pub(crate) fn mission(state: &State, name: &str) -> Result<MissionIndex, Error> {
    let known = state
        .directory
        .missions()
        .by_name(name)
        .filter(|mission| state.directory.missions().is_in_use(*mission));
    known.ok_or_else(|| not_found("mission", name))
}

/// For a command that would otherwise hit the whole fleet.
pub(crate) fn not_filled(state: &State, name: &str, advice: &str) -> Result<(), Error> {
    let missions = state.directory.missions();
    match missions.by_name(name).filter(|it| missions.is_filled(*it)) {
        Some(_) => Err(refused(format!("mission {name:?} keeps itself filled; {advice}"))),
        None => Ok(()),
    }
}

pub(crate) fn name(what: &str, name: &str) -> Result<(), Error> {
    if name.is_empty() { Err(bad_input(format!("the {what} is empty"))) } else { optional_name(what, name) }
}

pub(crate) fn optional_name(what: &str, name: &str) -> Result<(), Error> {
    if name.len() > NAME_BYTES_MAX {
        Err(bad_input(format!("the {what} is over the limit of {NAME_BYTES_MAX} bytes")))
    } else if name.contains(char::is_control) {
        Err(bad_input(format!("the {what} {name:?} has a control character")))
    } else if name.trim() != name {
        Err(bad_input(format!("the {what} {name:?} starts or ends with a space")))
    } else {
        Ok(())
    }
}

/// For a name that nothing has yet. `alike` is one that it could be taken for.
pub(crate) fn new_name(what: &str, name: &str, alike: Option<&str>) -> Result<(), Error> {
    optional_name(what, name)?;
    match (postern_names::flaw(name), alike) {
        (Some(flaw), _) => Err(bad_input(format!("the {what} {name:?} {flaw}"))),
        (None, Some(other)) => Err(refused(format!(
            "the {what} \"{}\" looks like \"{}\", which is another; choose one that differs more",
            name.escape_default(),
            other.escape_default()
        ))),
        (None, None) => Ok(()),
    }
}

pub(crate) fn reason(reason: &str) -> Result<(), Error> {
    if reason.len() > REASON_BYTES_MAX {
        return Err(bad_input(format!("the reason is over the limit of {REASON_BYTES_MAX} bytes")));
    }
    Ok(())
}

/// A client that forgot to draw one would have its second request taken for a repeat.
pub(crate) fn request_id(request: RequestId) -> Result<(), Error> {
    if request == RequestId::default() { Err(bad_input("the request id must be random")) } else { Ok(()) }
}

/// Anyone can read a request's id in the list of revocations, and the answer to its repeat may hold an invite.
pub(crate) fn repeat(state: &State, operator: OperatorIndex, request: &Request) -> Result<(), Error> {
    let first = request.id().and_then(|id| state.revocations.get(state.revocations.number_of(id)?));
    // A restore may have lost who made it. No invite goes to anyone but its issuer even then.
    if first.is_some_and(|first| ![operator, UNKNOWN_OPERATOR].contains(&first.issue.by)) {
        return Err(Error::new(ErrorKind::Forbidden, "that id belongs to another operator's request"));
    }
    Ok(())
}

pub(crate) fn row_count(rows: usize) -> Result<(), Error> {
    if rows > ROWS_MAX {
        return Err(bad_input(format!("the request is over the limit of {ROWS_MAX} rows")));
    }
    Ok(())
}

pub(crate) fn validity(millis: u64, max: Duration) -> Result<Duration, Error> {
    match Duration::from_millis(millis) {
        Duration::ZERO => Err(bad_input("the validity is over before it starts")),
        span if span > max => {
            Err(bad_input(format!("the validity is over the limit of {} days", max.as_secs() / 86_400)))
        }
        span => Ok(span),
    }
}

/// In UTC, for a text.
pub(crate) fn date(state: &State, time: Time) -> String {
    postern_admin::utc_date(state.steps.utc(time))
}

pub(crate) fn push_listed<T>(list: &mut Vec<T>, item: impl FnOnce() -> T) {
    if list.len() < LISTED_MAX {
        list.push(item());
    }
}

/// The faulty rows of one request.
#[derive(Default)]
pub(crate) struct Faults {
    pub listed: Vec<RowError>,
    pub count: usize,
    kind: Option<ErrorKind>,
}

impl Faults {
    /// Fails with every line whose check has.
    pub(crate) fn of(checks: impl Iterator<Item = (u64, Result<(), Error>)>) -> Result<(), Error> {
        let mut faults = Self::default();
        checks.for_each(|(line, check)| check.unwrap_or_else(|error| faults.add(line, error)));
        faults.into_result()
    }

    pub(crate) fn add(&mut self, line: u64, error: Error) {
        // A file that is wrong in itself needs mending before a refusal matters.
        if self.kind.is_none_or(|kind| kind == ErrorKind::Refused) {
            self.kind = Some(error.kind);
        }
        self.count += 1;
        push_listed(&mut self.listed, || error.in_row(line));
    }

    pub(crate) fn into_result(mut self) -> Result<(), Error> {
        self.listed.sort_by_key(|row| row.line);
        let (Some(kind), Some(first)) = (self.kind, self.listed.first()) else { return Ok(()) };
        let message = match (self.count, first.line) {
            (1, 0) => first.message.clone(),
            (1, line) => format!("line {line}: {}{NOTHING_CHANGED}", first.message),
            (count, _) => format!("{count} rows cannot be taken{NOTHING_CHANGED}"),
        };
        Err(Error { rows: self.listed, row_count: self.count, ..Error::new(kind, message) })
    }
}
