//! Logs the clearances of custodians that cannot reach the others, so that they can go on releasing, and lists
//! them for a custodian that cancels a bundle.

use std::collections::BTreeMap;

use postern_wire::limits::CLEARANCE_SPAN;
use postern_wire::pb::feed_reply::Kind as Reply;
use postern_wire::{COMMON, DeviceId, LinkId, RelayId, pb};

use super::feeds::send;
use super::holders::Holders;
use super::proposer::{Proposer, Ticket};
use super::turn::Turn;
use crate::state::{Change, Clearance, Duty, relay_id};

/// The latest request on each link for each device.
type Requests = BTreeMap<(LinkId, DeviceId), pb::Clear>;
type Listings = Vec<(LinkId, pb::LoggedClearances)>;

#[derive(Default)]
pub(super) struct ClearanceRequests {
    asked: Requests,
    to_list: Listings,
    /// A listing waits for an entry too, which shows that no other leader has logged more.
    logging: Option<(Ticket, Requests, Listings)>,
}

impl ClearanceRequests {
    pub(super) fn queue(&mut self, link: LinkId, clear: pb::Clear) {
        if let Ok(device) = DeviceId::parse(&clear.device) {
            self.asked.insert((link, device), clear);
        }
    }

    pub(super) fn queue_listing(&mut self, link: LinkId, asked: pb::LoggedClearances) {
        self.to_list.push((link, asked));
    }

    /// One entry at a time, with all that has gathered.
    pub(super) fn poll(&mut self, turn: &mut Turn, log: &mut Proposer, holders: &Holders) {
        if let Some((_, logged, to_list)) = self.logging.take_if(|(ticket, ..)| log.is_applied(*ticket)) {
            logged.into_iter().for_each(|((link, _), clear)| send(turn.net, link, Reply::Cleared(clear)));
            to_list.into_iter().for_each(|(link, asked)| list(turn, holders, link, asked));
        }
        if self.logging.is_none() && !(self.asked.is_empty() && self.to_list.is_empty()) {
            let clearances = self.asked.values().filter_map(Clearance::asked_in);
            let ticket = log.propose(turn.now, vec![Change::Clear(clearances.collect())]);
            self.logging = Some((ticket, std::mem::take(&mut self.asked), std::mem::take(&mut self.to_list)));
        }
    }
}

fn list(turn: &mut Turn, holders: &Holders, link: LinkId, asked: pb::LoggedClearances) {
    let (Ok(device), all) = (DeviceId::parse(&asked.device), &turn.state.clearances) else { return };
    let devices = turn.state.directory.devices();
    let (roster, partition) =
        (&turn.state.roster, devices.by_id(device).map_or(COMMON, |it| devices[it].partition));
    let is_leaseless = |relay: &RelayId| {
        roster.relays.get(relay).is_some_and(|it| it.duty == Duty::WrittenOff || it.revoked.is_some())
            && !holders.may_hold_lease(*relay, turn.now)
    };
    let leaseless =
        roster.custodians(partition).map(relay_id).filter(is_leaseless).map(|it| it.to_bytes()).collect();
    let lost = all
        .lapses_before(u64::MAX, partition)
        .map(|lapse| pb::Clearance { tenure: 0, until: (lapse.to + CLEARANCE_SPAN).0 });
    let clearances = all.before(u64::MAX, device).chain(lost).collect();
    let committed = turn.state.revocations.committed();
    send(
        turn.net,
        link,
        Reply::Clearances(pb::LoggedClearances { clearances, committed, leaseless, ..asked }),
    );
}
