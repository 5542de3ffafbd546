//! Notices a column that is not read, and says that a row's grant is not in force: it has ended, or has yet to begin.

use jiff::{SignedDuration, Timestamp};

use super::roster::has_no_value;
use super::roster::words::{has_any, says_left, words, yes_or_no};
use super::table::{Layout, Row, letters};
use crate::date::DateOrders;
use crate::parse_date;

const OF_STANDING: &str = "status state active enabled valid approved allowed";
const OF_ENDING: &str =
    "revoked suspended disabled inactive deleted withdrawn cancelled canceled expired blocked";
/// As in `Approved by`.
const OF_WHO_OR_WHEN: &str = "by on at date since";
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
            } else if has_any(&words(heading), OF_WHO_OR_WHEN) {
                return None;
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
            let has_begun =
                |order| parse_date(cell, order).map(|start| start.duration_since(now) <= ZONES_AHEAD);
            let is_in_force = has_no_value(cell)
                || match condition {
                    // The order of day and month seldom changes the answer.
                    Condition::Start => match orders.possible().map(|order| has_begun(Some(order))) {
                        [Ok(one), Ok(other)] if one == other => one,
                        _ => has_begun(orders.of(cell))?,
                    },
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
