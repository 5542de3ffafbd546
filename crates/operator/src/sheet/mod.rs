//! Rosters, grants and revocation lists, as spreadsheets and people save them.

mod grant_conditions;
mod list;
mod problems;
mod quotes;
mod roster;
mod table;

use std::borrow::Cow;
use std::collections::HashMap;
use std::hash::Hash;

use jiff::Timestamp;
pub use postern_admin::{DeviceRow, GrantRow, RosterRow, Target, Validity};
use postern_names::lowercase;

use self::grant_conditions::Conditions;
pub use self::list::{List, PassedOver, Title, read_list};
pub use self::problems::Problems;
pub use self::roster::{Field, Reading, Roster, read_roster};
use self::table::{Column, Text};
use crate::date::DateOrders;
use crate::{DateOrder, authority_time, millis, normal_name, parse_date, parse_duration};

const DEVICE: Column = &["device", "device name", "devices", "name", "device id"];
const FROM: Column = &["from", "sender", "from device"];
const TO: Column = &["to", "recipient", "to device"];
const VALID_FOR: Column = &["valid_for", "duration", "valid days", "days"];
const VALID_UNTIL: Column = &[
    "valid_until",
    "until",
    "expires",
    "expiry",
    "valid to",
    "expires at",
    "expires on",
    "expiry date",
    "expiration date",
    "end date",
];

/// The name in which a file stops with no line break, and which may be the beginning of another.
#[derive(Debug, PartialEq)]
pub struct OpenEnd {
    pub line: u64,
    pub name: String,
}

#[derive(Debug)]
pub struct Grants {
    pub rows: Vec<GrantRow>,
    pub open_end: Option<OpenEnd>,
}

/// Reads the columns `from`, `to`, and `valid_for` or `valid_until`. A repeated row counts once.
///
/// Without `order`, a date that can be read in only one order settles it for the whole file.
pub fn read_grants(bytes: &[u8], order: Option<DateOrder>, now: Timestamp) -> Result<Grants, Problems> {
    let text = Text::decode(bytes)?;
    let layout = text
        .find_header([FROM, TO, VALID_FOR, VALID_UNTIL], |[from, to, span, end]| from && to && (span || end))?
        .ok_or_else(|| text.missing_header(&[FROM, TO, &[VALID_FOR, VALID_UNTIL].concat()]))?;
    let mut orders = DateOrders::new(order);
    if layout.has(3) {
        let ends = text.read_rows(&layout, |line, [.., end]| {
            orders.learn(end);
            Ok((line, end.to_owned()))
        })?;
        check_short_years(&orders, &ends, now)?;
    }
    // A large file repeats a few values, and each is read once.
    let mut spans = HashMap::new();
    let heading = layout.heading(2).to_lowercase();
    let unit = ["days", "hours"].into_iter().find(|unit| heading.contains(unit));
    let read_span = |span: &str| match unit.filter(|_| span.parse::<u32>().is_ok()) {
        Some(unit) => parse_duration(&format!("{span} {unit}")),
        None => parse_duration(span),
    };
    text.check_titles(&layout, |[from, to, span, end], _| {
        let is_date =
            [DateOrder::DayFirst, DateOrder::MonthFirst].map(|it| parse_date(end, Some(it)).is_ok());
        !from.is_empty() && !to.is_empty() && (read_span(span).is_ok() || is_date.contains(&true))
    })?;
    let mut conditions = Conditions::new(&layout);
    if !conditions.is_empty() {
        text.read_whole_rows(&layout, |_, _, row| {
            conditions.learn(row);
            Ok(())
        })?;
    }
    let rows = text.read_whole_rows(&layout, |line, [from, to, span, end], row| {
        conditions.check(row, &orders, now)?;
        let (from, to) = (filled(FROM, from)?, filled(TO, to)?);
        let validity = match (span, end) {
            ("", "") => return Err("neither valid_for nor valid_until is filled in".into()),
            ("", end) => Validity::Until(authority_time(parse_date(end, orders.of(end))?)),
            (span, "") => Validity::ForMs(
                spans.entry(span.to_owned()).or_insert_with(|| read_span(span).map(millis)).clone()?,
            ),
            _ => return Err("both valid_for and valid_until are filled in: keep one".into()),
        };
        Ok(GrantRow { line, from, to, validity })
    })?;
    let rows = without_repeats(
        rows,
        // Only the authority knows whether two spellings beyond that are twins from release 0.1.0.
        |row| (row.line, (lowercase(&row.from).into_owned(), lowercase(&row.to).into_owned())),
        |row, first| row.validity == first.validity,
        "the same edge with another validity",
    )?;
    Ok(Grants { rows, open_end: text.open_end(&layout, &[0, 1]) })
}

fn check_short_years(orders: &DateOrders, dates: &[(u64, String)], now: Timestamp) -> Result<(), Problems> {
    let dates = dates.iter().filter(|(_, date)| !date.is_empty()).map(|(line, date)| (*line, &**date));
    let advise =
        |(line, doubt)| Problems::one(line, format!("{doubt}, or pass --date-order ymd, dmy or mdy"));
    orders.check_short_years(dates, now).map_err(advise)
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
