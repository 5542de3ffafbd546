//! Files of grants, with a row for each edge.

use std::collections::HashMap;

use jiff::Timestamp;
use postern_admin::{GrantRow, Validity};
use postern_names::lowercase;
use postern_wire::Time;

use super::columns::{Column, Sheet};
use super::documented::{FROM, Kind, TO};
use super::mapping::{Field, Mapping, Verdict};
use super::table::Row;
use super::{OpenEnd, Problems, filled, without_repeats};
use crate::date::DateOrders;
use crate::{authority_time, millis, parse_duration};

const READ: [Field; 4] = [Field::From, Field::To, Field::ValidFor, Field::ValidUntil];

#[derive(Debug)]
pub struct Grants {
    pub rows: Vec<GrantRow>,
    /// How many edges are left out, since the mapping says that their rows have ended.
    pub ended: usize,
    pub open_end: Option<OpenEnd>,
}

/// Reads the columns `from`, `to`, and `valid_for` or `valid_until`. A repeated row counts once.
pub fn read_grants(bytes: &[u8], mapping: &Mapping, now: Timestamp) -> Result<Grants, Problems> {
    let sheet = Sheet::open(bytes, Kind::Grants, mapping)?;
    let Sheet { text, layout, .. } = &sheet;
    // A large file repeats a few values, and each is read once.
    let mut spans = HashMap::new();
    let heading = sheet.heading(Field::ValidFor).to_lowercase();
    let unit = ["days", "hours"].into_iter().find(|unit| heading.contains(unit));
    let read_span = |span: &str| match unit.filter(|_| span.parse::<u32>().is_ok()) {
        Some(unit) => parse_duration(&format!("{span} {unit}")),
        None => parse_duration(span),
    };
    text.check_titles(layout, |cells, _| {
        let [from, to, span, end] = READ.map(|it| cells[it as usize]);
        let is_date = DateOrders::default().readings(end, None).is_ok();
        !from.is_empty() && !to.is_empty() && (read_span(span).is_ok() || is_date)
    })?;
    let rows = text.read_rows(layout, |line, cells, row| {
        let [from, to, span, end] = READ.map(|it| cells[it as usize]);
        let (from, to) = (filled(FROM, from)?, filled(TO, to)?);
        if sheet.standing(row) == Verdict::Left {
            return Ok((line, from, to, None));
        }
        let start = start(&sheet, row, now)?;
        let validity = match (span, sheet.first(Field::ValidUntil).filter(|_| !end.is_empty())) {
            ("", None) => return Err("neither valid_for nor valid_until is filled in".into()),
            ("", Some(column)) => Validity::Until(sheet.judge(column, end, authority_time)?),
            (span, None) => {
                let ms =
                    spans.entry(span.to_owned()).or_insert_with(|| read_span(span).map(millis)).clone()?;
                let end = |start| Validity::Until(Time(authority_time(start).0.saturating_add(ms)));
                start.map_or(Ok(Validity::ForMs(ms)), |(column, cell)| sheet.judge(column, cell, end))?
            }
            _ => return Err("both valid_for and valid_until are filled in: keep one".into()),
        };
        Ok((line, from, to, Some(validity)))
    })?;
    let edges = without_repeats(
        rows,
        // Only the authority knows whether two spellings beyond that are twins from release 0.1.0.
        |(line, from, to, _)| (*line, (lowercase(from).into_owned(), lowercase(to).into_owned())),
        |row, first| row.3 == first.3,
        "the same edge with another validity",
    )?;
    let count = edges.len();
    let in_force = |(line, from, to, validity): (_, _, _, Option<_>)| {
        Some(GrantRow { line, from, to, validity: validity? })
    };
    let rows = Vec::from_iter(edges.into_iter().filter_map(in_force));
    sheet.check_ending()?;
    let open_end = text.open_end(layout, &[Field::From as usize, Field::To as usize]);
    Ok(Grants { ended: count - rows.len(), rows, open_end })
}

/// The row's start, if it has one. That must have come.
fn start<'a>(
    sheet: &'a Sheet,
    row: &'a Row,
    now: Timestamp,
) -> Result<Option<(&'a Column<'a>, &'a str)>, String> {
    let Some(column) = sheet.first(Field::ValidFrom) else { return Ok(None) };
    let (heading, cell) = (&column.heading, row.cell(column.place));
    let has_begun = |start: Timestamp| start <= now;
    if cell.is_empty() || column.declared(cell).is_some() {
        Ok(None)
    } else if sheet.judge(column, cell, has_begun)? {
        Ok(Some((column, cell)))
    } else {
        Err(format!(
            "{heading:?} holds {cell:?}, but a row grants at once: delete the row until then. \
             Without an offset, as in 2027-01-31T00:00+09:00, it is in UTC"
        ))
    }
}
