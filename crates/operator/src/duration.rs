use std::time::Duration;

use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};

/// Reads `90s`, `12h`, `30 days`, `P30D` or `36:00:00`. Months and years count from now.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let text = text.trim();
    if text.parse::<f64>().is_ok_and(f64::is_finite) {
        return Err(format!("{text:?} has no unit: write {text}d for days or {text}h for hours"));
    }
    let span: Span = text
        .to_lowercase()
        .parse()
        .map_err(|_| format!("{text:?} is not a duration such as 90s, 12h or 30d"))?;
    // Beside days or hours, an `m` can only be minutes.
    let has_bare = |unit: &str| text.split(|it: char| !it.is_alphabetic()).any(|word| word == unit);
    let is_alone = [span.get_months(), span.get_weeks(), span.get_days(), span.get_hours()] == [0; 4];
    let is_doubtful = has_bare("M") || (has_bare("m") && span.get_years() != 0);
    if is_doubtful && is_alone && span.get_seconds() == 0 && !text.starts_with(['P', 'p']) {
        let count = span.get_minutes();
        return Err(format!("{text:?} could be minutes or months: write {count}min or {count}mo"));
    }
    let now = Timestamp::now().to_zoned_datetime(TimeZone::UTC);
    let length = span.to_duration(&now).map_err(|_| format!("{text:?} is too long"))?;
    Duration::try_from(length)
        .ok()
        .filter(|length| !length.is_zero())
        .ok_or_else(|| format!("{text:?} is not longer than zero"))
}

/// A length as requests give it.
pub fn millis(length: Duration) -> u64 {
    length.as_millis().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_length_agree() {
        for text in ["36h", "36H", " 36 hours ", "1d 12h", "P1DT12H", "36:00:00", "2160m", "1 Day 12 Hours"] {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(36 * 3600)), "{text}");
        }
    }

    #[test]
    fn doubtful_lengths_name_their_cause() {
        for (text, cause) in [
            ("30", "no unit"),
            ("3M", "minutes or months"),
            ("1y 6M", "minutes or months"),
            ("1y6m", "minutes or months"),
            ("0s", "longer than zero"),
            ("-1h", "longer than zero"),
            ("soon", "not a duration"),
            ("19000y", "too long"),
        ] {
            assert!(parse_duration(text).unwrap_err().contains(cause), "{text}");
        }
    }
}
