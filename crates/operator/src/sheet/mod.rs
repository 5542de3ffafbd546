//! Rosters, grants and revocation lists, as spreadsheets and people save them.

mod columns;
mod documented;
mod draft;
mod ending;
mod grants;
mod list;
mod mapping;
mod problems;
mod quotes;
mod roster;
mod table;

use std::borrow::Cow;
use std::collections::HashMap;
use std::hash::Hash;

use postern_admin::ListSummary;
pub use postern_admin::{DeviceRow, GrantRow, RosterRow, Target, Validity};

pub use self::documented::Kind;
pub use self::draft::draft_mapping;
pub use self::grants::{Grants, read_grants};
pub use self::list::{List, PassedOver, Title, read_list};
pub use self::mapping::{Field, Mapping};
pub use self::problems::Problems;
pub use self::roster::{Addresses, Reading, Roster, read_roster, sure_leavers};
use crate::normal_name;

/// The name in which a file stops with no line break, and which may be the beginning of another.
#[derive(Debug, PartialEq)]
pub struct OpenEnd {
    pub line: u64,
    pub name: String,
}

/// Another mapping can find other leavers in the same file.
pub fn summarize(bytes: &[u8], mapping: &Mapping) -> ListSummary {
    let digest = postern_wire::Hash::of(&[&postern_wire::Hash::of(&[bytes]).0, mapping.gist().as_bytes()]);
    ListSummary { digest, lines: bytes.split_inclusive(|byte| *byte == b'\n').count() }
}

/// A cell that a spreadsheet shows as text and never runs as a formula. The readers here undo it.
pub fn as_text(cell: &str) -> Cow<'_, str> {
    let runs = cell.trim_start().starts_with(['=', '+', '-', '@', '\'']) || cell.starts_with(['\t', '\r']);
    if runs { format!("'{cell}").into() } else { cell.into() }
}

fn filled(column: &[&str], cell: &str) -> Result<String, String> {
    match cell {
        "" => Err(format!("{:?} is empty", column[0])),
        _ if cell.starts_with('#') && cell.ends_with(['!', '?']) || cell == "#N/A" => {
            Err(format!("{:?} holds the spreadsheet error {cell:?}", column[0]))
        }
        _ if cell.contains("E+") && cell.replace(',', ".").parse::<f64>().is_ok() => {
            Err(format!("{cell:?} is a number that a spreadsheet has rounded: format the column as text"))
        }
        _ => Ok(normal_name(cell)),
    }
}

fn without_repeats<T, K: Eq + Hash>(
    rows: Vec<T>,
    line_and_key: impl Fn(&T) -> (u64, K),
    agree: impl Fn(&T, &T) -> bool,
    conflict: &str,
) -> Result<Vec<T>, Problems> {
    let (mut firsts, mut problems) = (HashMap::with_capacity(rows.len()), Problems::default());
    let mut is_first = Vec::with_capacity(rows.len());
    for row in &rows {
        let ((line, key), known) = (line_and_key(row), firsts.len());
        let (first_line, first) = *firsts.entry(key).or_insert((line, row));
        if !agree(row, first) {
            problems.push(line, format!("line {first_line} has {conflict}"));
        }
        is_first.push(firsts.len() > known);
    }
    problems
        .into_result(rows.into_iter().zip(is_first).filter_map(|(row, first)| first.then_some(row)).collect())
}
