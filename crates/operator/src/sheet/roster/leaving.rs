//! Whether a row says that its person has left.

use jiff::civil::{Date, date};
use jiff::{SignedDuration, Timestamp};
use postern_names::name_key;

use super::{Listed, Reader};
use crate::date::{as_written, is_day_with_offset, is_whole_day};
use crate::sheet::columns::Column;
use crate::sheet::documented::SURELY_GONE;
use crate::sheet::mapping::{Field, Verdict, line};
use crate::sheet::table::Row;

const DAY: SignedDuration = SignedDuration::from_hours(24);
/// Systems write the day from which they count for "never": one before the first of these, or one of the others.
/// The last three are such days with their years in two digits.
const FIRST_TRUE_DAY: Date = date(1971, 1, 1);
const DAYS_FOR_NEVER: [Date; 4] = [date(1980, 1, 1), date(1999, 12, 30), date(2000, 1, 1), date(2001, 1, 1)];

impl Reader<'_> {
    /// By its statuses and its last days.
    pub(super) fn is_gone(&self, row: &Row, name: &str) -> Result<bool, String> {
        let standing = self.sheet.standing(row);
        if standing == Verdict::Left {
            return Ok(true);
        }
        for column in self.sheet.all(Field::LastDay) {
            let day = row.cell(column.place);
            if !self.is_over(column, day)? || self.start_after(Field::RehireDate, row, column)?.is_some() {
                continue;
            }
            let doubt = match (self.start_after(Field::HireDate, row, column)?, standing) {
                (None, Verdict::Neutral) => return Ok(true),
                (Some(_), Verdict::Active) => continue,
                (None, _) => format!(
                    "the status is active, but the last day was {day}: mend one, or pass --left {name:?} or \
                     --active {name:?}, or add `{}` to the mapping to go by the status",
                    line("column", &[&column.heading], "unread")
                ),
                (Some(hired), _) => format!(
                    "the last day, {day}, is before the hire date, so {name:?} may be back, or never have started: \
                     pass --left {name:?} or --active {name:?}, or, if that always means a return, add `{}` to the mapping",
                    line("column", &[&hired.heading], "rehire-date")
                ),
            };
            if self.said_of(name).ok_or(doubt)? == Verdict::Left {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_over(&self, column: &Column, day: &str) -> Result<bool, String> {
        if column.has_no_date(day) {
            return Ok(false);
        }
        let rest = if names_whole_day(column, day) { DAY } else { SignedDuration::ZERO };
        let is_over = |end| {
            let date = as_written(day, end).date();
            let may_be_never = date < FIRST_TRUE_DAY || DAYS_FOR_NEVER.contains(&date);
            (!may_be_never).then(|| self.reading.now.duration_since(end) >= rest)
        };
        self.sheet.judge(column, day, is_over)?.ok_or_else(|| {
            let line = line("word", &[&column.heading, day], "neutral");
            format!("the last day {day:?} may stand for never: add `{line}` to the mapping, or the same with \"left\"")
        })
    }

    /// The column with a first day that has come, and is later than the day under `last_day`.
    fn start_after(&self, field: Field, row: &Row, last_day: &Column) -> Result<Option<&Column<'_>>, String> {
        let end = row.cell(last_day.place);
        // A day alone lets nobody back in early. Beside a status that does, it only explains the old last day.
        let is_active = self.sheet.standing(row) == Verdict::Active;
        let has_come = |day| day <= self.reading.now || is_active && self.may_have_come(day);
        for column in self.sheet.all(field).filter(|it| !it.has_no_date(row.cell(it.place))) {
            let start = row.cell(column.place);
            let follows = |first, last| match names_whole_day(last_day, end) {
                true if is_day_with_offset(end) && !names_whole_day(column, start) => {
                    Timestamp::duration_since(first, last) >= DAY
                }
                true => as_written(start, first).date() > as_written(end, last).date(),
                false => first > last,
            };
            let is_back = |last| self.sheet.judge(column, start, |it| follows(it, last) && has_come(it));
            if self.sheet.judge(last_day, end, is_back)?? {
                return Ok(Some(column));
            }
        }
        Ok(None)
    }

    /// Somewhere a day has begun while it is still the day before in UTC.
    fn may_have_come(&self, day: Timestamp) -> bool {
        day.duration_since(self.reading.now) < DAY
    }

    /// These days decide nothing by themselves, and so may be unclear.
    pub(super) fn add_days(&self, listed: &mut Listed, row: &Row) {
        let mut is_clear = true;
        for column in self.sheet.columns.iter().filter(|it| it.field.is_some_and(Field::is_date)) {
            let (cell, is_start) = (row.cell(column.place), column.field != Some(Field::LastDay));
            if column.has_no_date(cell) || !(is_start || listed.says_left) {
                continue;
            }
            let readings = self.sheet.readings(column, cell).unwrap_or_default();
            let (earliest, latest) = (readings.first().copied(), readings.last().copied());
            is_clear &= latest.is_some();
            listed.latest_day = listed.latest_day.max(latest).filter(|_| is_clear);
            if is_start {
                listed.hired = listed.hired.max(latest);
                listed.begun =
                    listed.begun.max(earliest.filter(|_| latest.is_some_and(|it| self.may_have_come(it))));
            }
        }
    }

    /// The places of the columns that have a word in the row or, in a leaver's, that say so.
    pub(super) fn speaking(&self, row: &Row, says_left: bool) -> Vec<usize> {
        let speaks = |column: &&Column| match (column.field, row.cell(column.place), says_left) {
            (Some(Field::Status), cell, true) => self.sheet.verdict(column, cell) == Some(Verdict::Left),
            (Some(Field::Status), cell, false) => !cell.is_empty(),
            (Some(Field::LastDay), cell, true) => {
                column.declared(cell) == Some(Verdict::Left) || self.is_over(column, cell) != Ok(false)
            }
            (Some(Field::LastDay), cell, false) => !column.has_no_date(cell),
            _ => false,
        };
        self.sheet.columns.iter().filter(speaks).map(|it| it.place).collect()
    }

    /// Some directories move their leavers to a unit of their own.
    pub(super) fn is_for_leavers(&self, written: &str, missions: &str) -> Result<bool, String> {
        let Some(column) = self.sheet.first(Field::Mission) else { return Ok(false) };
        match column.declared(written) {
            Some(verdict) => Ok(verdict == Verdict::Left),
            None if !may_hold_leavers(missions) => Ok(false),
            None => (self.said_of(missions).map(|it| it == Verdict::Left))
                .or_else(|| (self.reading.is_mission)(missions).then_some(false))
                .ok_or_else(|| self.sheet.unknown_word(column, written)),
        }
    }

    /// A device may be called anything, but no person is called `Ana Silva - Terminated`.
    pub(super) fn check_name(&self, name: &str) -> Result<(), String> {
        if !self.names_devices()
            && speaks_of_leaving(name, &[])
            && self.said_of(name) != Some(Verdict::Active)
        {
            return Err(format!(
                "{name:?} may say that its person has left: put that in a column \"status\", or pass --active {name:?}"
            ));
        }
        Ok(())
    }

    /// By `--active` or `--left`.
    pub(super) fn said_of(&self, name: &str) -> Option<Verdict> {
        self.sheet.mapping.loose_words.verdict(&name_key(name))
    }
}

fn names_whole_day(column: &Column, cell: &str) -> bool {
    !column.is_count() && is_whole_day(cell)
}

/// Of a unit, a place or the like.
pub(in crate::sheet) fn may_hold_leavers(name: &str) -> bool {
    speaks_of_leaving(name, &["disabled", "suspended", "leavers"])
}

fn speaks_of_leaving(text: &str, more: &[&str]) -> bool {
    name_key(text)
        .split(|it: char| !it.is_alphanumeric())
        .any(|it| SURELY_GONE.contains(&it) || more.contains(&it))
}

/// Workday writes a status behind the name, as in `Ana Silva (On Leave)`. Returns the name, and whether she has left.
pub(super) fn split_from_name(cell: &str) -> (&str, bool) {
    let bracketed = cell.strip_suffix([')', ']']).and_then(|rest| rest.rsplit_once(['(', '[']));
    match bracketed.map(|(name, note)| (name.trim_end(), name_key(note.trim()))).filter(|it| !it.0.is_empty())
    {
        Some((name, note)) if SURELY_GONE.contains(&&*note) => (name, true),
        Some((name, note)) if note.replace(['-', '_'], " ") == "on leave" => (name, false),
        _ => (cell, false),
    }
}
