//! What a relay does for connected devices.

mod answers;
mod directory_sync;
mod fence;
mod forgetful;
mod greeting;
mod release;
mod reminders;
mod session;
mod turns;
mod verdict;

pub(crate) use answers::Route;
pub(crate) use session::Sessions;
