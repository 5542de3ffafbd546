//! How an error ends the command.

use std::fmt::Display;
use std::io;

use postern_admin::RowError;
use serde_json::json;

use crate::output::{Output, inert, json_line};

const FAILED: u8 = 1;
const BAD_INPUT: u8 = 2;
const UNFINISHED: u8 = 3;
const ROWS_SHOWN_MAX: usize = 20;

/// An error with its own exit code.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Exit {
    code: u8,
    message: String,
}

pub(crate) fn bad_input(message: impl Display) -> anyhow::Error {
    Exit { code: BAD_INPUT, message: message.to_string() }.into()
}

/// Pending, queued or delayed: safe to ask again.
pub(crate) fn unfinished(message: impl Display) -> anyhow::Error {
    Exit { code: UNFINISHED, message: message.to_string() }.into()
}

pub(crate) fn report(error: &anyhow::Error, out: Output) -> u8 {
    // Whoever closed our output, such as `head`, wants no message about it.
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return FAILED;
    }
    let (code, message) = (code_of(error), format!("{error:#}"));
    let (rows, total) = match error.downcast_ref::<postern_admin::Error>() {
        Some(error) => (&error.rows[..], error.row_count),
        None => (&[][..], 0),
    };
    if out.json {
        let error = json!({"error": message, "exit_code": code, "rows": rows, "row_count": total});
        out.note(json_line(&error).unwrap_or(message));
    } else {
        let is_said = total == 1 && rows.iter().all(|row| message.contains(&row.message));
        let rows = if is_said { String::new() } else { rows_text(rows, total) };
        out.note(format!("postern: {message}{rows}"));
    }
    code
}

/// Each row on a new, indented line.
pub(crate) fn rows_text(rows: &[RowError], total: usize) -> String {
    let shown = &rows[..rows.len().min(ROWS_SHOWN_MAX)];
    let line = |row: &RowError| match row.line {
        0 => format!("\n  {}", inert(&row.message)),
        line => format!("\n  line {line}: {}", inert(&row.message)),
    };
    let more = (total > shown.len()).then(|| format!("\n  and {} more", total - shown.len()));
    shown.iter().map(line).chain(more).collect()
}

fn code_of(error: &anyhow::Error) -> u8 {
    use postern_device::Error as Device;
    if let Some(exit) = error.downcast_ref::<Exit>() {
        return exit.code;
    }
    if let Some(error) = error.downcast_ref::<postern_admin::Error>() {
        return error.exit_code();
    }
    if error.downcast_ref().is_some_and(postern_authority_node::Error::is_bad_input) {
        return BAD_INPUT;
    }
    match error.downcast_ref() {
        Some(Device::Limit(_) | Device::BadInput(_) | Device::NotJoined) => BAD_INPUT,
        Some(Device::TimedOut(_) | Device::Unreachable(_) | Device::MembersUnknown) => UNFINISHED,
        _ => FAILED,
    }
}
