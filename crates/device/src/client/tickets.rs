//! The calls of a server that has a standby.

use std::time::Duration;

use postern_wire::{BootTime, Time};

use super::Client;
use super::worker::Session;
use crate::{Error, Recipients, Result, Sent, Ticket};

/// A relay whose directory lagged may have caught up by then.
const ASK_INTERVAL: Duration = Duration::from_secs(1);
/// A stale relay's answers change nothing.
const REFINEMENTS_MAX: usize = 2;

impl Client {
    /// Fixes a bundle's id, time and recipients, and queues nothing. Record the ticket and the payload where a standby can
    /// read them, and then call [`send_prepared`](Self::send_prepared). It needs failover on, and [the time](Self::time).
    /// For a mission it first [learns the members](Self::learn_members), within the [patience](Self::open_with_patience).
    pub fn prepare(&self, to: Recipients, payload: &[u8], deadline: Time) -> Result<Ticket> {
        if matches!(to, Recipients::Mission(_)) && self.settings().failover {
            self.learn_members(self.patience)?;
        }
        self.write(|device| device.prepare(BootTime::now(), to, payload, deadline))
    }

    /// Returns once a relay has told who is in the missions now, and fails with [`Error::MembersUnknown`] if none does in
    /// time. A device that is offline connects for that long.
    pub fn learn_members(&self, timeout: Duration) -> Result<()> {
        let since = BootTime::now();
        let call = self.change(|Session { syncs, device, .. }| syncs.hold_link(device))?;
        let learnt = self.wait_for_members(since, timeout);
        self.change(|Session { syncs, device, .. }| syncs.end(device, call)).and(learnt)
    }

    /// For before a validity is turned into a deadline. If the time rests on a slow answer, it asks for a quicker one.
    pub fn refine_time(&self, timeout: Duration) -> Result<()> {
        let since = BootTime::now();
        for _ in 0..REFINEMENTS_MAX {
            if self.look(|device| device.time_may_lag()) != Some(true) {
                break;
            }
            match self.learn_members(timeout.saturating_sub(BootTime::now() - since)) {
                Err(Error::MembersUnknown) => break,
                learnt => learnt?,
            }
        }
        Ok(())
    }

    fn wait_for_members(&self, since: BootTime, timeout: Duration) -> Result<()> {
        loop {
            let left = timeout.saturating_sub(BootTime::now() - since);
            self.change(|state| state.device.ask_for_members(since))?;
            let known = self.shared.wait_for(left.min(ASK_INTERVAL), |Session { device, .. }| {
                if device.is_revoked() {
                    Err(Error::Revoked)
                } else {
                    Ok(device.knows_members(since).then_some(()))
                }
            })?;
            if known.is_some() || left <= ASK_INTERVAL {
                return known.ok_or(Error::MembersUnknown);
            }
        }
    }

    /// Queues the ticket's bundle, unless this store has. It reaches each recipient once, whichever copies of the device
    /// send it. Another payload is refused. Past its deadline it is not sent, and is *unknown*, since another copy may have.
    pub fn send_prepared(&self, ticket: &Ticket, payload: &[u8]) -> Result<Sent> {
        self.write(|device| device.send_prepared(BootTime::now(), ticket, payload))
    }
}
