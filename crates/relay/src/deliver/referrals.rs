//! A device that has failed at a custodian leaves it alone for ever longer, and waits at one that cannot serve it.
//! That one is the first to see the other come back, and says so.

use std::time::Duration;

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, LinkId, Partition, pb};

use super::Delivering;
use crate::fence::Sockets;

/// No device leaves a custodian alone for longer.
const NEWS_FOR: Duration = Duration::from_secs(12);

impl Delivering<'_> {
    /// For a delayed device, which has been told of the recoveries up to `told_through`.
    pub(super) fn tell_of_recoveries(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        partition: Partition,
        told_through: &mut BootTime,
    ) {
        let (now, since) = (self.view.now, *told_through);
        for peer in self.view.co_custodians(partition) {
            if let Some(at) = self.peers.serves_since(peer).filter(|at| *at > since && now - *at < NEWS_FOR) {
                let key = self.view.layout.members[&peer].key.to_bytes();
                self.fence.tell(
                    net,
                    link,
                    ToDevice::Recovered(pb::Recovered { key, ago_ms: (now - at).as_millis() as u32 }),
                );
                *told_through = at.max(*told_through);
            }
        }
    }
}
