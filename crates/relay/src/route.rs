//! Names for the links that are not a device's, and for the way back to a sender.

use postern_wire::{LinkId, Service};

/// A link to a relay, an authority node or an operator. A device's link never becomes one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ServerLink(LinkId);

impl ServerLink {
    /// For a link whose handshake has just ended.
    pub(crate) fn opened(link: LinkId, service: Service) -> Option<Self> {
        matches!(service, Service::Peer | Service::Admin).then_some(Self(link))
    }

    /// For a link that this relay has dialled. Nobody dials a device.
    pub(crate) fn dialled(link: LinkId) -> Self {
        Self(link)
    }

    pub(crate) fn id(self) -> LinkId {
        self.0
    }
}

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
