//! The operator API: JSON frames on [`postern_wire::Service::Admin`].
//!
//! The link's TLS key names the operator. A client sends the frames of one [`Request`] and hands each
//! frame that comes back to an [`Exchange`] until that yields an outcome. The link can then be used
//! again. Every request is safe to repeat after a broken link or a redirect.

mod attested;
mod cutoff;
mod deed;
mod device;
mod error;
mod exchange;
mod grant;
mod kept;
pub mod limits;
mod mailbox;
mod message;
mod mission;
mod node;
mod operator;
mod page;
mod plan;
mod relay;
mod report;
mod response;
mod retime;
mod revocation;
mod roster;
mod status;

pub use attested::{Attestable, Attested, InviteKeys, NewSigner, SignerCard, SkippedSigner};
pub use cutoff::{FirstTargets, ListSummary, utc_date};
pub use device::*;
pub use error::{Cause, Error, ErrorKind, RowError};
pub use exchange::{Exchange, Step};
pub use grant::*;
pub use kept::{HeldUp, Keeper, Keepers, SignedRequest};
pub use mailbox::{LastContact, Mailbox, WaitingEdge};
pub use message::{Replacement, Reply, Request};
pub use mission::*;
pub use node::*;
pub use operator::*;
pub use page::{Page, Paging, SearchQuery};
pub use plan::{EarlierRun, Plan};
pub use relay::*;
pub use report::*;
pub use response::{Answer, KnownNames, Response};
pub use retime::retimed;
pub use revocation::*;
pub use roster::{Housekeeping, MarkServers, SyncPolicy};
pub use status::*;
