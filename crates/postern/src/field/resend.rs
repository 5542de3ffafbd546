use std::time::Duration;

use anyhow::Result;
use jiff::Timestamp;
use postern_device::{Error, Expiry, Resend};
use postern_operator::{authority_time, normal_name, parse_duration, parse_lone_date};
use postern_wire::BundleId;

use super::draft::learn_time;
use crate::context::Context;
use crate::exit::bad_input;
use crate::human::count;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The bundle's id, as `unsent` prints it
    id: BundleId,
    /// Only to these recipients
    #[arg(long, value_name = "NAME", num_args = 1..)]
    to: Vec<String>,
    /// How long it may wait. By default its validity counts anew, and a deadline stays
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    valid_for: Option<Duration>,
    /// In place of --valid-for: when it expires, such as 2027-03-01T18:00Z
    #[arg(long, value_name = "TIME", conflicts_with = "valid_for", value_parser = parse_lone_date)]
    valid_until: Option<Timestamp>,
    /// Also where a revocation or a leaving has ended it. An operator may have meant to stop this very mail
    #[arg(long)]
    despite_revocation: bool,
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let Options { id, to, valid_for, valid_until, despite_revocation } = options;
    let to = Vec::from_iter(to.iter().map(|name| normal_name(name)));
    let expiry = valid_for.map(Expiry::After).or(valid_until.map(|at| Expiry::At(authority_time(at))));
    let (device, terms) = (super::open(context)?, Resend { to: &to, expiry, despite_revocation });
    let has_earlier = device.status().queued;
    let sent = match device.resend(id, terms) {
        Err(Error::TimeUnknown) => {
            learn_time(&device, context.timeout())?;
            device.resend(id, terms)
        }
        sent => sent,
    };
    let sent = sent.map_err(|error| match error {
        _ if error == Error::ENDED_BY_REVOCATION => bad_input(format!("{error}, with --despite-revocation")),
        _ if error == Error::PAST_DEADLINE => {
            bad_input(format!("{error}; give a new --valid-for or --valid-until"))
        }
        _ => error.into(),
    })?;
    let left_out = device.unsent()?.iter().filter(|it| it.id == id).count();
    if to.is_empty() && left_out > 0 {
        let whom = count(left_out, "recipient");
        context.out.note(format!(
            "It leaves out {whom}, revoked or out of the mission's reach. See `postern unsent`."
        ));
    }
    super::send::see_off(&device, sent, has_earlier, context.timeout(), context)
}
