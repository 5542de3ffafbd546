//! Calls between authority nodes. Each request gets one response, in order, on its link.

mod client;
mod messages;
mod server;

pub(crate) use self::client::{Connector, countersignature_in, countersigning_request, fetch_kept, probe};
pub(crate) use self::messages::ProbeAnswer;
pub(crate) use self::server::serve;
