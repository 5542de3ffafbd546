//! Whether a person's last day is over.

use jiff::{SignedDuration, Timestamp};

use super::has_no_value;
use crate::date::DateOrders;
use crate::parse_date;

const DAY: SignedDuration = SignedDuration::from_hours(24);
/// An offer is seldom taken back longer before the first day.
const OFFER_TIME: SignedDuration = SignedDuration::from_hours(90 * 24);

pub(super) struct Calendar {
    pub now: Timestamp,
    pub orders: DateOrders,
}

impl Calendar {
    /// A rehire's row may keep the last day of the earlier employment. She is back once her new first day has come.
    pub(super) fn is_over(&self, last_day: &str, hired: &str) -> Result<bool, String> {
        if is_no_date(last_day) {
            return Ok(false);
        }
        let judge = |end_order, start_order| {
            let end = parse_date(last_day, end_order)?;
            if end.checked_add(DAY).unwrap_or(Timestamp::MAX) > self.now {
                return Ok(false);
            } else if is_no_date(hired) {
                return Ok(true);
            }
            // Somewhere the first day has begun while it is still the day before in UTC.
            let start = parse_date(hired, start_order)?;
            Ok(start <= end || start.duration_since(self.now) >= DAY)
        };
        // The order of day and month seldom changes the answer.
        match self.orders.possible().map(|order| judge(Some(order), Some(order))) {
            [Ok(one), Ok(other)] if one == other => Ok(one),
            _ => judge(self.orders.of(last_day), self.orders.of(hired)),
        }
    }

    /// Whether a last day so shortly before the first may be that of someone who never started.
    pub(super) fn may_have_withdrawn(&self, last_day: &str, hired: &str) -> bool {
        let days = self.begun_day(last_day).zip(self.begun_day(hired));
        days.is_some_and(|(end, start)| end < start && start.duration_since(end) <= OFFER_TIME)
    }

    /// For a cell that need not be a date at all.
    pub(super) fn begun_day(&self, cell: &str) -> Option<Timestamp> {
        let has_digits = cell.contains(|it: char| it.is_ascii_digit());
        has_digits.then(|| self.latest_reading(cell)).flatten().filter(|it| it.duration_since(self.now) < DAY)
    }

    /// Of a day that decides nothing by itself, and so may be unclear.
    pub(super) fn latest_reading(&self, cell: &str) -> Option<Timestamp> {
        let orders = self.orders.possible().map(|it| self.orders.of(cell).or(Some(it)));
        orders
            .into_iter()
            .filter(|_| !is_no_date(cell))
            .filter_map(|order| parse_date(cell, order).ok())
            .max()
    }

    /// For a cell that need not be a date at all.
    pub(super) fn may_be_past(&self, cell: &str) -> bool {
        let orders = self.orders.possible();
        let is_past =
            |order| parse_date(cell, Some(order)).is_ok_and(|day| self.now.duration_since(day) >= DAY);
        cell.contains(|it: char| it.is_ascii_digit()) && !is_no_date(cell) && orders.into_iter().any(is_past)
    }
}

/// BambooHR writes 0000-00-00 for no date, and others the last day of the year 9999.
pub(super) fn is_no_date(cell: &str) -> bool {
    let is_never = cell.split(['-', '/', '.', ' ']).any(|part| part == "9999");
    is_never || has_no_value(cell) || cell.chars().all(|it| "0-/.".contains(it))
}
