//! Notices a column that is not read, and says that a row's grant is not in force: it has ended, or has yet to begin.

use jiff::{SignedDuration, Timestamp};

use super::roster::has_no_value;
use super::roster::words::{has_any, says_left, words, yes_or_no};
use super::table::{Layout, Row, letters};
use crate::date::DateOrders;
use crate::{DateOrder, parse_date};

const OF_STANDING: &str = "status state active enabled valid approved allowed";
/// These may also head a reason, a name or a day.
const OF_DECISION: &str =
    "approval decision access force granted authorized authorised authorization authorisation";
const OF_ENDING: &str = "revoked suspended disabled inactive deleted withdrawn cancelled canceled expired \
                         blocked rejected denied declined";
/// As in `Approved by`.
const OF_WHO_OR_WHEN: &str = "by on at date since";
const OF_STARTING: &str = "start starts starting begin begins beginning effective commencement activation";
const OF_FINISHING: &str = "until end to";
const IN_FORCE: &str = "valid granted approved allowed authorized authorised open live ok";
/// These show a status under any heading.
const SURELY_IN_FORCE: &str = "active enabled valid granted approved allowed";
const UNDECIDED: &str = "tbd tba tbc pending";
const AGAINST: &str = "not awaiting refused hold paused";
const STARTS: &str = "validfrom start starts startdate startsat startson begin begins notbefore effectivefrom \
                      effectivedate fromdate activefrom";
/// Somewhere a day has begun while it is still the day before in UTC.
const ZONES_AHEAD: SignedDuration = SignedDuration::from_hours(14);

#[derive(Clone, Copy)]
enum Topic {
    Standing,
    Ending,
    Start,
    /// As `Start time`, which need not hold days.
    LooseStart,
    /// Who approved the grant, or when, or why.
    Circumstance,
    Other,
}

impl Topic {
    fn of(heading: &str) -> Self {
        let has = |known| has_any(&words(heading), known);
        if is_one_of(&letters(heading), STARTS) {
            Self::Start
        } else if has(OF_ENDING) {
            Self::Ending
        } else if has(OF_STARTING) && !has(OF_FINISHING) || has(OF_STANDING) && has("since") {
            Self::LooseStart
        } else if has(OF_DECISION) || has(OF_STANDING) && has(OF_WHO_OR_WHEN) {
            Self::Circumstance
        } else if has(OF_STANDING) {
            Self::Standing
        } else {
            Self::Other
        }
    }
}

struct Column<'a> {
    place: usize,
    heading: &'a str,
    topic: Topic,
    is_filled: bool,
    shows_status: bool,
    has_yes: bool,
    has_date: bool,
}

impl Column<'_> {
    fn is_in_force(&self, cell: &str, orders: &DateOrders, now: Timestamp) -> Result<bool, String> {
        let has_begun = |order| parse_date(cell, order).map(|start| start.duration_since(now) <= ZONES_AHEAD);
        // The order of day and month seldom changes the answer.
        let has_begun = || match orders.possible().map(|order| has_begun(Some(order))) {
            [Ok(one), Ok(other)] if one == other => Ok(one),
            _ => has_begun(orders.of(cell)),
        };
        let topic = match self.topic {
            Topic::Circumstance if self.shows_status || self.has_yes => Topic::Standing,
            Topic::Other if self.shows_status => Topic::Circumstance,
            Topic::LooseStart if self.has_date => Topic::Start,
            topic => topic,
        };
        Ok(match topic {
            _ if is_one_of(cell, OF_ENDING) => false,
            Topic::Other | Topic::LooseStart => true,
            _ if is_one_of(cell, UNDECIDED) => false,
            // Beside rows that are approved, one that says nothing may not be.
            Topic::Standing if has_no_value(cell) => !self.is_filled,
            _ if has_no_value(cell) => true,
            Topic::Start => has_begun()?,
            Topic::Ending => yes_or_no(cell) == Some(false),
            Topic::Circumstance => {
                let is_against = [OF_ENDING, UNDECIDED, AGAINST].iter().any(|it| has_any(&words(cell), it));
                !is_against && !is_one_of(cell, "no false")
            }
            Topic::Standing => {
                yes_or_no(cell) == Some(true) || says_left(cell) == Some(false) || is_one_of(cell, IN_FORCE)
            }
        })
    }
}

fn is_date(cell: &str) -> bool {
    [DateOrder::DayFirst, DateOrder::MonthFirst]
        .into_iter()
        .any(|order| parse_date(cell, Some(order)).is_ok())
}

fn is_one_of(cell: &str, known: &str) -> bool {
    known.split(' ').any(|word| word.eq_ignore_ascii_case(cell))
}

pub(super) struct Conditions<'a>(Vec<Column<'a>>);

impl<'a> Conditions<'a> {
    pub(super) fn new<const N: usize>(layout: &'a Layout<N>) -> Self {
        let column = |place| {
            let heading = layout.heading_at(place);
            let topic = Topic::of(heading);
            Column {
                place,
                heading,
                topic,
                is_filled: false,
                shows_status: false,
                has_yes: false,
                has_date: false,
            }
        };
        Self(layout.unread().map(column).collect())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What a cell means depends on the rest of its column, so every row comes here before any is checked.
    pub(super) fn learn(&mut self, row: &Row) {
        for column in &mut self.0 {
            let cell = row.cell(column.place);
            column.is_filled |= !has_no_value(cell);
            column.shows_status |= is_one_of(cell, SURELY_IN_FORCE);
            column.has_yes |= is_one_of(cell, "yes y true");
            column.has_date = column.has_date || matches!(column.topic, Topic::LooseStart) && is_date(cell);
        }
    }

    pub(super) fn check(&self, row: &Row, orders: &DateOrders, now: Timestamp) -> Result<(), String> {
        for column in &self.0 {
            let (heading, cell) = (column.heading, row.cell(column.place));
            if !column.is_in_force(cell, orders, now)? {
                return Err(format!(
                    "{heading:?} holds {cell:?}, but a row grants at once: delete the row, or else that column"
                ));
            }
        }
        Ok(())
    }
}
