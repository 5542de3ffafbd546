//! Whether a row says that its person has left.

use postern_names::is_same_name;

use super::columns::{Field, HIRE_DATE, LAST_DAY, REHIRED};
use super::last_day::{Calendar, is_no_date};
use super::words::{has_any, says_left, words, yes_or_no};
use super::{COUNT, is_among};
use crate::date::DateOrders;
use crate::sheet::table::{Column, Layout, Row, Text, letters};
use crate::sheet::{Problems, Reading, check_short_years};

/// What HR says of the person.
const STATUS: Column = &[
    "status",
    "employee status",
    "employment status",
    "worker status",
    "position status",
    "assignment status",
    "payroll status",
    "hr status",
    "current status",
    "status code",
    "employee status code",
    "employment status code",
];
/// The same, where yes means that the person stays.
const ACTIVE: Column = &["active", "is active", "active status", "currently active", "employed"];
/// What a directory says of her account, which is often closed long after she has left.
const ACCOUNT_STATUS: Column = &["account status", "user status"];
const ENABLED: Column = &["enabled", "account enabled"];
/// Yes means that the person has left.
const BLOCKED: Column = &[
    "terminated",
    "is terminated",
    "inactive",
    "suspended",
    "archived",
    "disabled",
    "is deleted",
    "block credential",
    "block sign in",
];

struct StatusColumn {
    place: usize,
    heading: String,
    /// Whether yes means that the person has left, if the heading tells.
    yes_is_gone: Option<bool>,
    is_of_employment: bool,
    /// An export gives everyone a status there, if it is whole.
    is_worded: bool,
}

/// What the columns that are read say of a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Unsaid,
    HasAccount,
    Employed,
    Gone,
}

pub(super) struct Statuses<'a> {
    reading: &'a Reading<'a>,
    columns: Vec<StatusColumn>,
    last_days: Vec<usize>,
    /// Whether the heading of the hire dates says that they may be a rehire's.
    has_rehire_dates: bool,
    pub calendar: Calendar,
}

impl<'a> Statuses<'a> {
    pub(super) fn new(text: &Text, layout: &Layout<COUNT>, reading: &'a Reading) -> Result<Self, Problems> {
        let places = |field, usual: &[&str]| {
            let mut places = layout.places_of_all(reading.chosen(field).as_deref().unwrap_or(usual));
            places.retain(|place| !reading.is_left_unread(layout.heading_at(*place)));
            places
        };
        let column = |place| {
            let heading = layout.heading_at(place);
            let is_under = |column| is_among(&letters(heading), column);
            let is_positive = is_under(ACTIVE) || is_under(ENABLED);
            StatusColumn {
                place,
                heading: heading.to_owned(),
                yes_is_gone: (is_positive || is_under(BLOCKED)).then_some(!is_positive),
                is_of_employment: ![ACCOUNT_STATUS, ENABLED, BLOCKED].into_iter().any(is_under),
                is_worded: !is_under(BLOCKED) && !is_positive,
            }
        };
        let statuses = places(Field::Status, &[STATUS, ACCOUNT_STATUS, ACTIVE, ENABLED, BLOCKED].concat());
        let (mut last_days, mut orders) =
            (places(Field::LastDay, LAST_DAY), DateOrders::new(reading.date_order));
        if reading.chosen(Field::LastDay).is_none() {
            // A second column may be about a leave or a probation. It is left to stop the run if it has a past day.
            let best = last_days.first().map(|it| letters(layout.heading_at(*it)));
            last_days.retain(|it| Some(letters(layout.heading_at(*it))) == best);
            last_days.sort_by_key(|it| layout.heading_at(*it).len());
            last_days.truncate(1);
        }
        if !last_days.is_empty() {
            let mut ends = Vec::new();
            text.read_whole_rows(layout, |line, cells, row| {
                let dates = last_days.iter().map(|place| row.cell(*place)).chain([cells[HIRE_DATE]]);
                dates.for_each(|date| orders.learn(date));
                let own = last_days.iter().map(|place| row.cell(*place)).filter(|day| !is_no_date(day));
                ends.extend(own.map(|day| (line, day.to_owned())));
                Ok(())
            })?;
            check_short_years(&orders, &ends, reading.now)?;
        }
        let calendar = Calendar { now: reading.now, orders };
        let has_rehire_dates = is_among(&letters(layout.heading(HIRE_DATE)), REHIRED);
        let columns = statuses.into_iter().map(column).collect();
        Ok(Self { reading, columns, last_days, has_rehire_dates, calendar })
    }

    /// Those that are read.
    pub(super) fn places(&self) -> impl Iterator<Item = (Field, usize)> {
        let last_days = self.last_days.iter().map(|place| (Field::LastDay, *place));
        last_days.chain(self.columns.iter().map(|it| (Field::Status, it.place)))
    }

    /// Of the columns that hold statuses in words.
    pub(super) fn worded_places(&self) -> impl Iterator<Item = usize> {
        self.columns.iter().filter(|it| it.is_worded).map(|it| it.place)
    }

    /// One column that says "gone" is enough: an account may be blocked before HR has heard of it, or after. So no
    /// column's "stays" can make up for another's word that is not understood.
    pub(super) fn standing(&self, row: &Row, name: &str, hired: &str) -> Result<Standing, String> {
        let said: Vec<_> = self.columns.iter().map(|it| self.read(it, row.cell(it.place))).collect();
        if said.contains(&Ok(Standing::Gone)) {
            return Ok(Standing::Gone);
        }
        let standing =
            said.into_iter().try_fold(Standing::Unsaid, |most, said| said.map(|it| it.max(most)))?;
        let days = self.last_days.iter().map(|place| row.cell(*place));
        let days: Vec<_> = days.map(|day| (day, self.calendar.is_over(day, hired))).collect();
        match days.iter().find(|(_, is_over)| *is_over == Ok(true)) {
            Some(_) if standing == Standing::Unsaid => Ok(Standing::Gone),
            Some((day, _)) => Err(format!(
                "the status is active, but the last day was {day}: mend one, or pass --column last-day= to go by the status"
            )),
            None => {
                days.iter().try_for_each(|(_, is_over)| is_over.clone().map(drop))?;
                let is_unsure = standing != Standing::Employed && !self.has_rehire_dates;
                let early =
                    days.iter().find(|(day, _)| is_unsure && self.calendar.may_have_withdrawn(day, hired));
                match early.map(|(day, _)| (day, self.is_said_to_be_gone(name))) {
                    None | Some((_, Some(false))) => Ok(standing),
                    Some((_, Some(true))) => Ok(Standing::Gone),
                    Some((day, None)) => Err(format!(
                        "the last day, {day}, is just before the hire date, so {name:?} may never have started: \
                         pass --left {name:?}, or --active {name:?} if she was hired again"
                    )),
                }
            }
        }
    }

    /// The places of the columns that have a word in the row or, in a leaver's, that say so.
    pub(super) fn speaking(&self, row: &Row, standing: Standing) -> Vec<usize> {
        let statuses = self.columns.iter().filter(|column| match (standing, row.cell(column.place)) {
            (Standing::Gone, cell) => self.read(column, cell) == Ok(Standing::Gone),
            (_, cell) => !cell.is_empty(),
        });
        let last_days = self.last_days.iter().copied().filter(|place| match standing {
            Standing::Gone => self.calendar.may_be_past(row.cell(*place)),
            _ => !is_no_date(row.cell(*place)),
        });
        statuses.map(|column| column.place).chain(last_days).collect()
    }

    /// By the operator's own words.
    pub(super) fn is_said_to_be_gone(&self, cell: &str) -> Option<bool> {
        let is_among = |words: &[String]| words.iter().any(|word| is_same_name(word.trim(), cell));
        let is_gone = is_among(&self.reading.left);
        (is_gone || is_among(&self.reading.active)).then_some(is_gone)
    }

    fn read(&self, column: &StatusColumn, cell: &str) -> Result<Standing, String> {
        let StatusColumn { heading, yes_is_gone, is_of_employment, .. } = column;
        // `--active 1` is about a column of codes, and must not turn `Suspended` round.
        let by_heading = yes_or_no(cell).zip(*yes_is_gone).map(|(is_yes, is_gone)| is_yes == is_gone);
        let is_gone = match by_heading.or(self.is_said_to_be_gone(cell)) {
            Some(is_gone) => Some(is_gone),
            // Workday writes nothing for "no", but so does someone who adds a server's row.
            None if cell.is_empty() && *yes_is_gone == Some(false) => None,
            None if cell.is_empty() => return Ok(Standing::Unsaid),
            // A number is a code, which each system gives out in its own way, and an x may cross a row out.
            None if letters(heading) == "status" && cell.len() > 1 => {
                yes_or_no(cell).map(|is_yes| !is_yes).or_else(|| says_left(cell))
            }
            None => says_left(cell),
        };
        match is_gone {
            Some(true) => Ok(Standing::Gone),
            // `Full-Time` is a kind of contract, which a leaver's row may keep.
            Some(false) if *is_of_employment && !has_any(&words(cell), "time fulltime parttime") => {
                Ok(Standing::Employed)
            }
            Some(false) => Ok(Standing::HasAccount),
            None => Err(format!(
                "{heading:?} holds {cell:?}, which could mean either: pass --active {cell:?} or --left {cell:?}"
            )),
        }
    }
}
