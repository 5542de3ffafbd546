//! Dates as people and spreadsheets write them.

use std::str::FromStr;

use jiff::Timestamp;
use jiff::civil::{Date, DateTime, Time};
use jiff::fmt::strtime;
use jiff::tz::{Offset, TimeZone};

/// How to read `01/02/2027`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
    /// Only ever the operator's choice.
    YearFirst,
}

impl FromStr for DateOrder {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "dmy" => Ok(Self::DayFirst),
            "mdy" => Ok(Self::MonthFirst),
            "ymd" => Ok(Self::YearFirst),
            _ => Err("the order is dmy, mdy or ymd"),
        }
    }
}

impl DateOrder {
    /// The order of a date that can be read in only one.
    fn shown_by(text: &str) -> Option<Self> {
        match [Self::DayFirst, Self::MonthFirst].map(|order| read(text, order)) {
            [Some(_), None] => Some(Self::DayFirst),
            [None, Some(_)] => Some(Self::MonthFirst),
            _ => None,
        }
    }
}

/// The orders of a file's dates: the operator's, or else those that the dates show. A spreadsheet rewrites the dates
/// that it understands and leaves the others, so those with dots say nothing about the rest.
pub(crate) struct DateOrders {
    given: Option<DateOrder>,
    dotted: Option<DateOrder>,
    other: Option<DateOrder>,
}

impl DateOrders {
    pub(crate) fn new(given: Option<DateOrder>) -> Self {
        Self { given, dotted: given, other: given }
    }

    pub(crate) fn learn(&mut self, text: &str) {
        let order = if is_dotted(text) { &mut self.dotted } else { &mut self.other };
        *order = order.or_else(|| DateOrder::shown_by(text));
    }

    pub(crate) fn of(&self, text: &str) -> Option<DateOrder> {
        if is_dotted(text) { self.dotted } else { self.other }
    }

    /// The orders to try on a date for which the choice may not matter.
    pub(crate) fn possible(&self) -> [DateOrder; 2] {
        match self.given {
            Some(DateOrder::YearFirst) => [DateOrder::YearFirst; 2],
            _ => [DateOrder::DayFirst, DateOrder::MonthFirst],
        }
    }

    /// Refuses dates such as `26-12-31` that may have the year in front, with the line of one for which it matters.
    ///
    /// Nearly every `31/12/26` could be read so too. But years lie near the present, and days anywhere up to 31.
    pub(crate) fn check_short_years<'a>(
        &self,
        dates: impl IntoIterator<Item = (u64, &'a str)>,
        now: Timestamp,
    ) -> Result<(), (u64, String)> {
        let (mut lean, mut doubt) = (0, None);
        for (line, text) in dates.into_iter().filter(|_| self.given.is_none()) {
            let Ok(usual) = parse_date(text, self.of(text).or(Some(DateOrder::DayFirst))) else { continue };
            let Some(year_first) = read(text, DateOrder::YearFirst) else { return Ok(()) };
            let distance = |day: Timestamp| day.duration_since(now).as_hours().abs();
            lean += distance(usual) - distance(year_first);
            if usual != year_first && usual.max(year_first) > now {
                doubt.get_or_insert((line, text, usual, year_first));
            }
        }
        let Some((line, text, usual, year_first)) = doubt.filter(|_| lean > 0) else { return Ok(()) };
        let [usual, year_first] = [usual, year_first].map(|day| day.strftime("%-d %B %Y"));
        Err((line, format!("{text:?} could be {year_first} or {usual}: write the year in full")))
    }
}

/// A date that stands alone, as on the command line.
pub fn parse_lone_date(text: &str) -> Result<Timestamp, String> {
    DateOrders::new(None).check_short_years([(0, text)], Timestamp::now()).map_err(|(_, doubt)| doubt)?;
    parse_date(text, None)
}

fn is_dotted(text: &str) -> bool {
    text.split(':').next().is_some_and(|date| date.contains('.'))
}

/// A time without an offset is in UTC, and a date without a time is the start of that day.
pub fn parse_date(text: &str, order: Option<DateOrder>) -> Result<Timestamp, String> {
    let text = text.trim();
    // Nearly everywhere that dates are written with dots, the day comes first.
    let readings = match order.or(is_dotted(text).then_some(DateOrder::DayFirst)) {
        Some(order) => [read(text, order), None],
        None => [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| read(text, order)),
    };
    match readings {
        [Some(one), Some(other)] if one != other => Err(format!(
            "{text:?} could be {} or {}: write it as {}, or pass --date-order dmy or mdy",
            one.strftime("%-d %B %Y"),
            other.strftime("%-d %B %Y"),
            one.strftime("%Y-%m-%d"),
        )),
        [Some(time), _] | [_, Some(time)]
            if !text.contains("1999") && time.strftime("%F").to_string() == "1999-12-31" =>
        {
            Err(format!("{text:?} could be in 1999, or mean never: write the year in full"))
        }
        [Some(time), _] | [_, Some(time)] => Ok(time),
        _ if text.parse::<f64>().is_ok() => {
            Err(format!("{text:?} is a number, not a date: format the column as dates and save it again"))
        }
        _ if DateOrder::shown_by(text).is_some() => {
            Err(format!("{text:?} has day and month in another order than expected: write it as 2027-01-31"))
        }
        _ => Err(format!("{text:?} is not a date such as 2027-01-31 or 2027-01-31T18:00:00Z")),
    }
}

/// A moment before 1970 becomes 0, which is as far in the past for every purpose here.
pub fn authority_time(moment: Timestamp) -> postern_wire::Time {
    postern_wire::Time(moment.as_millisecond().try_into().unwrap_or(0))
}

fn read(text: &str, order: DateOrder) -> Option<Timestamp> {
    if let Ok(time) = text.parse::<Timestamp>() {
        return Some(time);
    }
    if let Ok(time) = text.parse::<DateTime>() {
        return TimeZone::UTC.to_timestamp(time).ok();
    }
    let (date, time, offset) = match text.find(':') {
        None => (text, Time::midnight(), Offset::UTC),
        Some(colon) => {
            let date = text[..colon].trim_end_matches(|c: char| c.is_ascii_digit());
            let (time, offset) = read_clock(&text[date.len()..])?;
            (date.trim_end_matches('T'), time, offset)
        }
    };
    offset.to_timestamp(read_day(date, order)?.to_datetime(time)).ok()
}

fn read_clock(text: &str) -> Option<(Time, Offset)> {
    let text = text.split_whitespace().collect::<String>().to_uppercase();
    let text = text.replace("UTC", "").replace("GMT", "").replace(".M.", "M");
    let (clock, offset) = match text.find(['+', '-']) {
        Some(sign) => {
            let (clock, offset) = text.split_at(sign);
            (
                clock,
                ["%:z", "%z", "%:::z"].iter().find_map(|form| strtime::parse(form, offset).ok())?.offset()?,
            )
        }
        None => (text.trim_end_matches('Z'), Offset::UTC),
    };
    let forms = ["%H:%M", "%H:%M:%S%.f", "%I:%M%p", "%I:%M:%S%p"];
    Some((forms.iter().find_map(|form| Time::strptime(form, clock).ok())?, offset))
}

fn read_day(text: &str, order: DateOrder) -> Option<Date> {
    const MONTHS: &str =
        "january february march april may june july august september october november december";
    const WEEKDAYS: &str = "monday tuesday wednesday thursday friday saturday sunday";
    let place_in =
        |names: &str, word: &str| names.split(' ').position(|name| word.len() >= 3 && name.starts_with(word));

    let lower = text.to_lowercase().replace(['年', '月', '日'], " ");
    let (mut numbers, mut named_month) = (Vec::new(), None);
    for word in lower.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()) {
        let digits = ["st", "nd", "rd", "th"].iter().find_map(|end| word.strip_suffix(end)).unwrap_or(word);
        if let Ok(number) = digits.parse::<i16>() {
            numbers.push(number);
        } else if let (Some(index), None) = (place_in(MONTHS, word), named_month) {
            named_month = Some(index as i16 + 1);
        } else if place_in(WEEKDAYS, word).is_none() && !["at", "of"].contains(&word) {
            return None;
        }
    }
    let (year, month, day) = match (named_month, &numbers[..]) {
        (Some(month), &[year @ (1000..), day]) | (Some(month), &[day, year]) => (year, month, day),
        (None, &[year @ (1000..), month, day]) => (year, month, day),
        (None, &[year, month, day]) if order == DateOrder::YearFirst => (year, month, day),
        (None, &[day, month, year]) if order == DateOrder::DayFirst => (year, month, day),
        (None, &[month, day, year]) => (year, month, day),
        _ => return None,
    };
    // As POSIX reads a year of two digits.
    let year = match year {
        0..69 => year + 2000,
        69..100 => year + 1900,
        100..1000 => return None,
        _ => year,
    };
    Date::new(year, month.try_into().ok()?, day.try_into().ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_all(expected: &str, spellings: &[&str]) {
        for text in spellings {
            assert_eq!(parse_date(text, None), Ok(expected.parse().unwrap()), "{text}");
        }
    }

    #[test]
    fn spellings_of_one_day_agree() {
        let days = ["2027-03-21", "2027/3/21", "21/03/2027", "3/21/27", "21.3.2027", "21-Mar-27", "20270321"];
        assert_all("2027-03-21T00:00Z", &days);
        assert_all(
            "2027-03-21T00:00Z",
            &["Sunday, March 21st, 2027", "21 MARCH 2027", "2027-03-21 00:00:00", "2027年3月21日"],
        );
        assert_all("2027-02-01T00:00Z", &["01.02.2027"]);
    }

    #[test]
    fn spellings_of_one_moment_agree() {
        let times = ["2027-03-21T19:30:00+01:00", "3/21/2027 6:30 PM", "21/03/2027 18:30:00 UTC"];
        assert_all("2027-03-21T18:30Z", &times);
        assert_all("2027-03-21T18:30Z", &["3/21/2027 6:30:00 p.m.", "21 Mar 2027 19:30 +01"]);
        assert_all("2027-03-21T18:30Z", &["Sun, 21 Mar 2027 13:30:00 -0500", "March 21, 2027 at 6:30pm"]);
    }

    #[test]
    fn a_short_year_may_be_of_the_last_century() {
        assert_all("1998-03-15T00:00Z", &["15-Mar-98", "3/15/98", "15.3.98"]);
    }

    #[test]
    fn a_given_order_holds_for_dates_with_dots() {
        assert_eq!(parse_date("03.11.2027", Some(DateOrder::MonthFirst)), parse_date("2027-03-11", None));
    }

    #[test]
    fn doubtful_dates_name_their_cause() {
        for (text, cause) in [
            ("01/02/2027", "1 February 2027 or 2 January 2027"),
            ("46467", "a number"),
            ("2027-02-30", "not a date"),
            ("21/03/2027 18:30 CET", "not a date"),
            ("March 21", "not a date"),
        ] {
            assert!(parse_date(text, None).unwrap_err().contains(cause), "{text}");
        }
    }
}
