//! Notices a column that is not read, and says that a row's grant is not in force: it has ended, or has yet to begin.

use jiff::{SignedDuration, Timestamp};

use super::roster::words::{has_any, says_left, words, yes_or_no};
use super::table::{Layout, Row, letters};
use crate::date::DateOrders;
use crate::parse_date;

const OF_STANDING: &str = "status state active enabled valid approved allowed";
const OF_ENDING: &str =
    "revoked suspended disabled inactive deleted withdrawn cancelled canceled expired blocked";
const IN_FORCE: &str = "valid granted approved allowed open live ok";
const STARTS: &str = "validfrom start starts startdate startsat startson begin begins notbefore effectivefrom \
                      effectivedate fromdate";
/// Somewhere a day has begun while it is still the day before in UTC.
const ZONES_AHEAD: SignedDuration = SignedDuration::from_hours(14);

#[derive(Clone, Copy)]
enum Condition {
    Standing,
    Ending,
    Start,
}

pub(super) struct Conditions<'a>(Vec<(usize, &'a str, Condition)>);

impl<'a> Conditions<'a> {
    pub(super) fn new<const N: usize>(layout: &'a Layout<N>) -> Self {
        let condition = |place| {
            let heading = layout.heading_at(place);
            let condition = if STARTS.split(' ').any(|it| it == letters(heading)) {
                Condition::Start
            } else if has_any(&words(heading), OF_ENDING) {
                Condition::Ending
            } else {
                has_any(&words(heading), OF_STANDING).then_some(Condition::Standing)?
            };
            Some((place, heading, condition))
        };
        Self(layout.unread().filter_map(condition).collect())
    }

    pub(super) fn check(&self, row: &Row, orders: &DateOrders, now: Timestamp) -> Result<(), String> {
        for &(place, heading, condition) in &self.0 {
            let cell = row.cell(place);
            let is_in_force = cell.is_empty()
                || match condition {
                    Condition::Start => parse_date(cell, orders.of(cell))?.duration_since(now) <= ZONES_AHEAD,
                    Condition::Ending => yes_or_no(cell) == Some(false),
                    Condition::Standing => {
                        yes_or_no(cell) == Some(true)
                            || says_left(cell) == Some(false)
                            || matches!(&words(cell)[..], word @ [_] if has_any(word, IN_FORCE))
                    }
                };
            if !is_in_force {
                return Err(format!(
                    "{heading:?} holds {cell:?}, but a row grants at once: delete the row, or else that column"
                ));
            }
        }
        Ok(())
    }
}
