//! Which closed edges a request for grants may open again.

use postern_admin::{Cause, Error, ErrorKind};
use postern_wire::RequestId;

use crate::leader::admin::session::call::Call;
use crate::leader::admin::session::check;
use crate::state::{Change, DeviceIndex, GrantIndex, Rearrangement, State, Verb};

type Ends = (DeviceIndex, DeviceIndex);

/// How the request was made.
#[derive(Clone, Copy, Default)]
pub(crate) struct Manner {
    pub regrant: bool,
    /// Undoing a revocation takes a role that can make one.
    pub may_revoke: bool,
    pub is_by_hand: bool,
    pub is_sync: bool,
}

impl Manner {
    /// A file of grants is older than the last leaving as often as not. So its rows reopen or renew no edge that a
    /// leaving has closed or left to lapse, and give nothing to a device that is in no mission. An operator who types a grant means it, but
    /// even then only a mission brings a leaver back.
    pub(crate) fn check_nobody_has_left(self, state: &State, (from, to): Ends) -> Result<(), Error> {
        let directory = &state.directory;
        let leaver = [from, to].into_iter().find(|end| directory.leavings().is_leaver(*end));
        let (end, cause, fate) = if let Some(leaver) = leaver {
            (
                leaver,
                Cause::Other,
                "is no longer on the roster; only `device sync` or `mission join` brings it back",
            )
        } else if !self.is_by_hand
            && let Some(end) = directory.departed_end(from, to)
        {
            (
                end,
                Cause::NeedsGrantByHand,
                "has left its mission, and no file undoes that; `postern grant add` grants this edge",
            )
        } else {
            return Ok(());
        };
        Err(check::refused(format!("device {:?} {fate}", directory.devices()[end].name)).because(cause))
    }

    pub(crate) fn check_regrant(self, state: &State, ends: Ends, fate: &str) -> Result<(), Error> {
        if self.regrant && self.may_revoke {
            return Ok(());
        }
        let kind = if self.regrant { ErrorKind::Forbidden } else { ErrorKind::Refused };
        let [from, to] = [ends.0, ends.1].map(|end| &state.directory.devices()[end].name);
        let message =
            format!("the edge from {from:?} to {to:?} was {fate}; only an admin's --regrant grants it again");
        Err(Error::new(kind, message))
    }
}

/// The listed edges that are held.
#[derive(Default)]
pub(crate) struct Reopening(Rearrangement);

impl Reopening {
    pub(crate) fn add(&mut self, state: &State, held: GrantIndex, manner: Manner) -> Result<(), Error> {
        let grant = &state.directory.grants()[held];
        let is_withdrawn = state.directory.holds().is_withdrawn(grant.id);
        if !is_withdrawn && !state.directory.holds().is_recovered(grant.id) {
            self.review(grant.sender);
            return Ok(());
        } else if is_withdrawn && !manner.is_sync {
            manner.check_regrant(state, (grant.sender, grant.recipient), "withdrawn by a sync")?;
        }
        self.0.relisted.push(held);
        Ok(())
    }

    pub(crate) fn review(&mut self, sender: DeviceIndex) {
        self.0.reviewed.push(sender);
    }

    /// These must follow the renewal of their grants.
    pub(crate) fn changes(self, call: &Call, request: RequestId, manner: Manner) -> Vec<Change> {
        let (edges, reason) = (self.0.reviewed.len() + self.0.relisted.len(), "granted again");
        if edges == 0 {
            return Vec::new();
        }
        let (change, order, now) = (self.0, call.bare_order(request, Vec::new(), reason), call.time().early);
        let change = match manner.is_by_hand {
            true => Change::Rearrange { change, order, now },
            false => Change::Relist { change, order, now },
        };
        vec![change, call.audit_of_revocation(request, Verb::Reopen, check::count(edges, "edge"), reason)]
    }
}
