//! Options and values that several commands take.

use std::time::Duration;

use anyhow::Result;
use postern_operator::{authority_time, millis, parse_duration, parse_lone_date};
use postern_wire::Time;
use serde::de::{DeserializeOwned, IntoDeserializer, value};

use crate::context::Context;

/// For what cannot be undone.
#[derive(clap::Args)]
pub(crate) struct Consent {
    /// Goes in the audit log
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    pub(crate) reason: String,
    /// Do not ask first
    #[arg(long, short)]
    pub(crate) yes: bool,
}

/// For what cannot be undone, and may hit more than was meant.
#[derive(clap::Args)]
pub(crate) struct Caution {
    #[command(flatten)]
    pub(crate) consent: Consent,
    /// Only show what it would hit
    #[arg(long)]
    pub(crate) dry_run: bool,
}

/// Of a device or a mission.
pub(crate) fn name(text: &str) -> Result<String, std::convert::Infallible> {
    Ok(postern_operator::normal_name(text))
}

pub(crate) fn duration_ms(text: &str) -> Result<u64, String> {
    parse_duration(text).map(millis)
}

pub(crate) fn moment(text: &str) -> Result<Time, String> {
    parse_lone_date(text).map(authority_time)
}

/// A date, `now`, or a length such as `12h` for that long ago.
#[derive(Clone, Copy)]
pub(crate) enum Past {
    At(Time),
    Ago(Duration),
}

pub(crate) fn past_moment(text: &str) -> Result<Past, String> {
    match parse_duration(text) {
        _ if text.eq_ignore_ascii_case("now") => Ok(Past::Ago(Duration::ZERO)),
        // "18:00" would read as eighteen hours.
        Ok(length) if !text.contains(':') => Ok(Past::Ago(length)),
        _ => moment(text).map(Past::At),
    }
}

/// For a command that is given the time of a loss.
#[derive(clap::Args, Clone, Copy)]
pub(crate) struct Vouching {
    /// Take that time as it stands. Otherwise it counts as earlier by each later gap in which every machine was off, and as the first moment at which the network showed it
    #[arg(long)]
    clocks_were_right: bool,
}

impl Vouching {
    /// No step in the time lies after *now*.
    pub(crate) fn covers(self, time: Past) -> bool {
        self.clocks_were_right || matches!(time, Past::Ago(Duration::ZERO))
    }
}

impl Past {
    /// By the authority's clock, since this machine's may be wrong.
    pub(crate) fn time(self, context: &Context) -> Result<Time> {
        match self {
            Self::At(time) => Ok(time),
            Self::Ago(length) => Ok(Time(context.admin()?.now()?.0.saturating_sub(millis(length)))),
        }
    }
}

/// One of the words that JSON output uses for the same thing.
pub(crate) fn word<T: DeserializeOwned>(text: &str) -> Result<T, value::Error> {
    T::deserialize(text.to_lowercase().replace('-', "_").into_deserializer())
}
