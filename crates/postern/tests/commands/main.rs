//! The commands, run as a user or a script runs them, against real clusters.

mod browser;
mod cancelling;
mod console;
mod devices;
mod failover;
mod hosts;
mod imports;
mod lists;
mod local;
mod messages;
mod month;
mod nodes;
mod orders;
mod outcomes;
mod reports;
mod restored;
mod revoking;
mod rosters;
mod shares;
mod slow_upload;
mod status;
mod support;
mod upgrade;
mod waking;
mod week;
mod wiping;
