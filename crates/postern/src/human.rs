//! Numbers, lengths and times for people.

use std::time::Duration;

use indicatif::{HumanBytes, HumanCount};
use postern_wire::Time;

pub(crate) fn number(value: u64) -> String {
    HumanCount(value).to_string()
}

/// "1 device", "3,000 devices".
pub(crate) fn count(value: impl TryInto<u64>, noun: &str) -> String {
    let value = value.try_into().unwrap_or(u64::MAX);
    format!("{} {noun}{}", number(value), if value == 1 { "" } else { "s" })
}

pub(crate) fn mail(bundles: u64, files: u64) -> String {
    postern_admin::describe_mail(bundles, files, count)
}

pub(crate) fn bytes(value: u64) -> String {
    HumanBytes(value).to_string()
}

pub(crate) fn span(length: Duration) -> String {
    match length.as_secs() {
        0 => format!("{} ms", length.as_millis()),
        1..120 => format!("{:.1} s", length.as_secs_f64()),
        seconds @ 120..7_200 => format!("{} min", seconds / 60),
        seconds @ 7_200..172_800 => format!("{} h", seconds / 3_600),
        seconds => format!("{} days", seconds / 86_400),
    }
}

/// In UTC, and in a form that every option for a time reads back.
pub(crate) fn time(time: Time) -> String {
    let stamp = i64::try_from(time.0).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    stamp.map_or_else(|| "never".into(), |stamp| format!("{stamp:.0}"))
}

/// The first few names, and how many more there are.
pub(crate) fn some_of(names: &[String], total: usize) -> String {
    let shown = &names[..names.len().min(8)];
    match total.saturating_sub(shown.len()) {
        0 => shown.join(", "),
        more => format!("{} and {} more", shown.join(", "), number(more as u64)),
    }
}

pub(crate) fn or_dash(text: Option<impl ToString>) -> String {
    text.map(|text| text.to_string()).filter(|text| !text.is_empty()).unwrap_or_else(|| "-".into())
}

/// Follows what is not so yet, until that number is committed.
pub(crate) fn pending(number: Option<u64>) -> String {
    number.map_or_else(String::new, |number| format!(" (number {number} is PENDING)"))
}

pub(crate) fn span_ms(length: u64) -> String {
    span(Duration::from_millis(length))
}

/// The word that JSON output uses for a state or a role.
pub(crate) fn word(value: &impl serde::Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|word| word.as_str().map(String::from)).unwrap_or_default()
}
