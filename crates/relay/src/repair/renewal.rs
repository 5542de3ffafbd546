//! Asks peers for the bundles and receipts in files that stay unreadable. These merges count for nothing else, so one that no peer
//! can answer holds no repair up.

use std::time::Duration;

use postern_wire::BootTime;

use super::Repairing;
use super::merge::Purpose;
use crate::fence::Sockets;

/// Most errors pass sooner.
const PAUSE_MIN: Duration = Duration::from_secs(15);
/// Each round goes through the whole index.
const PAUSE_MAX: Duration = Duration::from_mins(5);

#[derive(Default)]
pub(super) struct Renewal {
    rounds: u32,
    next_at: Option<BootTime>,
}

impl Repairing<'_> {
    pub(super) fn renew_what_is_unreadable(&mut self, net: &mut Sockets) {
        let (view, renewal) = (self.view, &mut self.merges.renewal);
        if renewal.next_at.is_some_and(|at| view.now < at) {
            return;
        }
        let has_fault = self.custody.store().read_fault().is_some();
        renewal.rounds = if has_fault { renewal.rounds + 1 } else { 0 };
        renewal.next_at = Some(view.now + (PAUSE_MIN * (renewal.rounds / 2)).clamp(PAUSE_MIN, PAUSE_MAX));
        let Some(round) = renewal.rounds.checked_sub(2) else { return };
        if self.merges.asked.values().any(|merge| matches!(merge.purpose, Purpose::Renewal)) {
            return;
        }
        for partition in Vec::from_iter(self.replicas.iter().map(|(partition, _)| partition)) {
            if let Some(peer) = view.co_custodians(partition).nth(round as usize % 2) {
                self.ask_to_merge(net, peer, partition, Purpose::Renewal);
            }
        }
    }
}
