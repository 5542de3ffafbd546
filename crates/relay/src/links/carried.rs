//! The detours that this relay carries: only for members, and only to the nodes in its own placement.
//!
//! It needs no lease for that. After a power cut nobody has one until the authority has heard every relay.

use postern_wire::{LinkId, PublicKey, RelayId, WireError};

use crate::fence::Sockets;
use crate::view::View;

/// A lease, a feed and some attempts. More are left over from a boot that has ended without a word.
const LINKS_A_PEER_MAX: usize = 8;

/// The oldest first.
#[derive(Default)]
pub(crate) struct Carried(Vec<(LinkId, RelayId)>);

impl Carried {
    pub(crate) fn owns(&self, link: LinkId) -> bool {
        self.0.iter().any(|(carried, _)| *carried == link)
    }

    pub(crate) fn open(&mut self, net: &mut Sockets, view: View, link: LinkId, key: PublicKey) {
        let Some(relay) = view.member_with(key) else { return net.reset(link) };
        net.trust(link);
        net.excuse(link, 1);
        let earlier = Vec::from_iter(self.0.iter().filter(|(_, peer)| *peer == relay).map(|(link, _)| *link));
        if earlier.len() >= LINKS_A_PEER_MAX {
            self.reset(net, earlier[0]);
        }
        self.0.push((link, relay));
    }

    /// A detour's only frame for the carrier is the key of a node.
    pub(crate) fn take_wish(
        net: &mut Sockets,
        view: View,
        link: LinkId,
        key: &[u8],
    ) -> Result<(), WireError> {
        let node = view.layout.authorities.iter().find(|node| node.key == key);
        net.carry(link, &node.ok_or(WireError::Malformed("detour to an unknown node"))?.address);
        Ok(())
    }

    /// For a link that has ended by itself. Its last bytes may still be on their way to the peer.
    pub(crate) fn forget(&mut self, link: LinkId) {
        self.0.retain(|(carried, _)| *carried != link);
    }

    pub(crate) fn reset(&mut self, net: &mut Sockets, link: LinkId) {
        self.0.extract_if(.., |(carried, _)| *carried == link).for_each(|(link, _)| net.reset(link));
    }

    /// Ends the links of relays that have been removed or revoked.
    pub(crate) fn drop_strangers(&mut self, net: &mut Sockets, view: View) {
        self.0.extract_if(.., |(_, relay)| !view.is_member(*relay)).for_each(|(link, _)| net.reset(link));
    }
}
