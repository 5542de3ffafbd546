use postern_wire::LinkId;

use crate::fence::ServerLink;

/// The way back to a sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    /// The forwarding relay's link, if the session is not here.
    pub(crate) via: Option<ServerLink>,
    pub(crate) session: LinkId,
}

impl Route {
    pub(crate) fn direct(session: LinkId) -> Self {
        Self { via: None, session }
    }
}
