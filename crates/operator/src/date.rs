//! Dates as people and spreadsheets write them.

use std::collections::HashMap;
use std::str::FromStr;

use jiff::Timestamp;
use jiff::civil::{Date, DateTime, Time, date};
use jiff::fmt::strtime;
use jiff::tz::{Offset, TimeZone};

/// How to read `01/02/2027`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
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

const WESTMOST: Offset = Offset::constant(-12);
/// It parts nothing, so what follows it is no time of day.
const MINUS_SIGN: char = '\u{2212}';
const ORDERS: [DateOrder; 3] = [DateOrder::DayFirst, DateOrder::MonthFirst, DateOrder::YearFirst];

/// The orders that a file's dates leave possible. A spreadsheet rewrites the dates that it understands and leaves the
/// others, so dates with one separator say nothing about those with another.
#[derive(Default)]
pub(crate) struct DateOrders(HashMap<char, Vec<DateOrder>>);

impl DateOrders {
    pub(crate) fn learn(&mut self, text: &str) {
        let Some(separator) = separator(text) else { return };
        let possible = self.0.entry(separator).or_insert_with(|| ORDERS.into());
        if possible.len() > 1 && possible.iter().any(|order| read(text, *order).is_some()) {
            possible.retain(|order| read(text, *order).is_some());
        }
    }

    /// The orders in which the text is a date.
    pub(crate) fn of(&self, text: &str, given: Option<DateOrder>) -> Vec<(DateOrder, Timestamp)> {
        let separator = separator(text);
        let learnt = separator.and_then(|it| self.0.get(&it)).map_or(&ORDERS[..], |it| it);
        let possible = if given.is_some() { given.as_slice() } else { learnt };
        let mut all = Vec::from_iter(possible.iter().filter_map(|it| Some((*it, read(text, *it)?))));
        // Nearly nowhere are dates written with dots and the month first.
        if separator == Some('.') && all.first().is_some_and(|it| it.0 == DateOrder::DayFirst) {
            all.retain(|it| it.0 != DateOrder::MonthFirst);
        }
        all
    }

    /// Each moment that the text may mean, the earliest first. There is at least one.
    pub(crate) fn readings(&self, text: &str, given: Option<DateOrder>) -> Result<Vec<Timestamp>, String> {
        let mut all = Vec::from_iter(self.of(text, given).into_iter().map(|(_, time)| time));
        all.sort();
        all.dedup();
        let is_end_of_99 = |it: &Timestamp| as_written(text, *it).date() == date(1999, 12, 31);
        if all.iter().any(is_end_of_99) && !text.contains("1999") {
            Err(format!("{text:?} could be in 1999, or mean never: write the year in full"))
        } else if !all.is_empty() {
            Ok(all)
        } else if text.parse::<f64>().is_ok() {
            Err(format!("{text:?} is a number, not a date: format the column as dates and save it again"))
        } else if ORDERS.iter().any(|order| read(text, *order).is_some()) {
            Err(format!("{text:?} has day and month in another order than expected: write it as 2027-01-31"))
        } else {
            Err(format!("{text:?} is not a date such as 2027-01-31 or 2027-01-31T18:00:00Z"))
        }
    }
}

/// Of a date that is written in numbers, with the year last or in two digits.
fn separator(text: &str) -> Option<char> {
    let (first, rest) = text.split_at(text.find(|it: char| !it.is_ascii_digit())?);
    let mut rest = rest.chars();
    let separator = rest.next()?;
    let has_month = rest.find(|it| it.is_alphanumeric())?.is_ascii_digit();
    (matches!(first.len(), 1 | 2) && !separator.is_alphanumeric() && has_month).then_some(separator)
}

pub(crate) fn doubt(text: &str, readings: &[Timestamp]) -> String {
    let days = Vec::from_iter(readings.iter().map(|it| it.strftime("%-d %B %Y").to_string()));
    format!("{text:?} could be {}: write it as in 2027-01-31", days.join(" or "))
}

/// A date that stands alone, as on the command line.
pub fn parse_lone_date(text: &str) -> Result<Timestamp, String> {
    parse_date(text, None)
}

/// A time without an offset is in UTC, and a date without a time is the start of that day.
pub fn parse_date(text: &str, order: Option<DateOrder>) -> Result<Timestamp, String> {
    match DateOrders::default().readings(text.trim(), order)?[..] {
        [time] => Ok(time),
        ref several => Err(doubt(text, several)),
    }
}

/// A moment before 1970 becomes 0, which is as far in the past for every purpose here.
pub fn authority_time(moment: Timestamp) -> postern_wire::Time {
    postern_wire::Time(moment.as_millisecond().try_into().unwrap_or(0))
}

/// Whether the text names a day, and no moment in it. Many exports write a day with the time 00:00 and no offset.
pub(crate) fn is_whole_day(text: &str) -> bool {
    if is_day_with_offset(text) {
        return true;
    }
    if let Ok(moment) = text.parse::<DateTime>() {
        return moment.time() == Time::midnight() && text.parse::<Timestamp>().is_err();
    }
    let Some((_, clock)) = split_off_clock(text) else { return text.parse::<Timestamp>().is_err() };
    let names_zone = ["+", "-", "Z", "UTC", "GMT"].iter().any(|it| clock.to_uppercase().contains(it));
    !names_zone && read_clock(clock).is_some_and(|(time, _)| time == Time::midnight())
}

/// The moment as the text's own clock shows it.
pub(crate) fn as_written(text: &str, moment: Timestamp) -> DateTime {
    let of_clock = || Some(read_clock(split_off_clock(text)?.1)?.1);
    split_off_offset(text).map(|it| it.1).or_else(of_clock).unwrap_or(Offset::UTC).to_datetime(moment)
}

/// Whether the text names a day, and says when that begins.
pub(crate) fn is_day_with_offset(text: &str) -> bool {
    split_off_offset(text).is_some()
}

/// XML writes a day with its offset and no time, as in `2027-03-21-08:00`.
fn split_off_offset(text: &str) -> Option<(&str, Offset)> {
    let (day, offset) = text.split_at(text.rfind(['+', '-'])?);
    let offset = strtime::parse("%:z", offset).ok()?.offset()?;
    let has_time = day.contains(':') || text.parse::<Timestamp>().is_ok();
    // Elsewhere a dash with no space before it only parts a date from its time.
    let is_xml = text.len() == "2027-03-21-08:00".len() && day.parse::<Date>().is_ok();
    let is_west = (is_xml || day.ends_with(char::is_whitespace)) && offset >= WESTMOST;
    (!has_time && (is_west || text.contains('+'))).then_some((day, offset))
}

fn split_off_clock(text: &str) -> Option<(&str, &str)> {
    let date = text[..text.find(':')?].trim_end_matches(|c: char| c.is_ascii_digit());
    Some((date.trim_end_matches('T'), &text[date.len()..]))
}

fn read(text: &str, order: DateOrder) -> Option<Timestamp> {
    if let Ok(time) = text.parse::<Timestamp>() {
        return Some(time);
    }
    if let Some((day, offset)) = split_off_offset(text) {
        return offset.to_timestamp(read_day(day, order)?.into()).ok();
    }
    if let Ok(time) = text.parse::<DateTime>() {
        // The parser passes over a zone's name, as in `18:00[Asia/Tokyo]`.
        return TimeZone::UTC.to_timestamp(time).ok().filter(|_| !text.contains('['));
    }
    let (date, (time, offset)) = match split_off_clock(text) {
        None => (text, (Time::midnight(), Offset::UTC)),
        Some((date, _)) if date.ends_with(MINUS_SIGN) => return None,
        Some((date, clock)) => (date, read_clock(clock)?),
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
        (Some(_), &[..100, ..100]) if order == DateOrder::YearFirst => return None,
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
    fn a_days_offset_is_no_time() {
        assert_all("2027-03-20T15:00Z", &["2027-03-21+09:00", "21 March 2027 +09:00"]);
        assert_all("2027-03-21T08:00Z", &["2027-03-21-08:00", "2027-03-21 - 08:00"]);
        assert!(
            ["21 March 2027 -08:00", "2027-03-21 -08:00", "3/21/2027 -08:00"].into_iter().all(is_whole_day)
        );
        assert_all("2027-03-21T18:00Z", &["2027-03-21-18:00", "2027-03-22T03:00+09:00[Asia/Tokyo]"]);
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
            ("01/02/2027", "2 January 2027 or 1 February 2027"),
            ("24-03-28", "28 March 2024 or 24 March 2028"),
            ("46467", "a number"),
            ("2027-02-30", "not a date"),
            ("21/03/2027 18:30 CET", "not a date"),
            ("2027-03-21T18:30[Asia/Tokyo]", "not a date"),
            ("March 21", "not a date"),
            ("21 March 2027 \u{2212}08:00", "not a date"),
        ] {
            assert!(parse_date(text, None).unwrap_err().contains(cause), "{text}");
        }
    }
}
