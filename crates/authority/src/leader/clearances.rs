//! Logs the clearances of custodians that cannot reach the others, so that they can go on releasing.

use std::collections::BTreeMap;

use postern_wire::pb::feed_reply::Kind as Reply;
use postern_wire::{DeviceId, LinkId, pb};

use super::Turn;
use super::feeds::send;
use super::proposer::{Proposer, Ticket};
use crate::state::{Change, Clearance};

/// The latest request on each link for each device.
type Requests = BTreeMap<(LinkId, DeviceId), pb::Clear>;

#[derive(Default)]
pub(super) struct ClearanceRequests {
    asked: Requests,
    logging: Option<(Ticket, Requests)>,
}

impl ClearanceRequests {
    pub(super) fn queue(&mut self, link: LinkId, clear: pb::Clear) {
        if let Ok(device) = DeviceId::parse(&clear.device) {
            self.asked.insert((link, device), clear);
        }
    }

    /// One entry at a time, with all that has gathered.
    pub(super) fn poll(&mut self, turn: &mut Turn, log: &mut Proposer) {
        if let Some((_, logged)) = self.logging.take_if(|(ticket, _)| log.is_applied(*ticket)) {
            logged.into_iter().for_each(|((link, _), clear)| send(turn.net, link, Reply::Cleared(clear)));
        }
        if self.logging.is_none() && !self.asked.is_empty() {
            let clearances = self.asked.iter().map(|(&(_, device), clear)| {
                let pb::Clearance { tenure, until } = clear.clearance.unwrap_or_default();
                Clearance { device, tenure, until }
            });
            let ticket = log.propose(turn.now, vec![Change::Clear(clearances.collect())]);
            self.logging = Some((ticket, std::mem::take(&mut self.asked)));
        }
    }
}
