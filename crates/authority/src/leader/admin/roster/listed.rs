//! What an import and a sync both do for the people whom they list, besides missions.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{DeviceRow, DevicesAdded, Error, RowError};
use postern_wire::Time;

use super::dead_invites::DeadInvites;
use super::leaver_notes::LeaverNotes;
use super::people::{self, People};
use super::servers;
use crate::leader::admin::session::call::{Call, Outcome};
use crate::leader::admin::session::check;
use crate::leader::admin::session::scope::Scope;
use crate::state::{DeviceIndex, Verb};

#[derive(Default)]
pub(crate) struct ListedPeople {
    people: People,
    pub notes: LeaverNotes,
    /// The phones that a row would have given a mission on a guess, each with those missions.
    pub unproven_movers: BTreeMap<DeviceIndex, Vec<String>>,
    /// The phones of all rows that are kept out.
    pub kept_out: BTreeSet<DeviceIndex>,
    invites: DeadInvites,
    /// Devices that were added by name, and that no roster has listed before.
    first_listed: Vec<DeviceIndex>,
}

impl ListedPeople {
    /// Gives the row its device's name, and returns that device if it exists. Where leavers `may_return`, a row
    /// that leaves that in doubt, or whose phone it would move, is reported, and made a leaver's.
    pub(crate) fn take(
        &mut self,
        call: &Call,
        scope: &Scope,
        row: &mut DeviceRow,
        may_return: bool,
    ) -> Result<Option<DeviceIndex>, Error> {
        let known = self.people.place(call, row)?;
        self.first_listed.extend(known.filter(|it| call.state().is_never_listed(*it)));
        let doubt = known.filter(|_| may_return).and_then(|it| {
            people::doubt_of_return(call.state(), row, it, call.time().early).or_else(|| {
                people::doubt_of_move(call.state(), row, it)
                    .inspect(|_| self.unproven_movers.entry(it).or_default().push(row.mission.clone()))
            })
        });
        if let Some(message) = doubt {
            let (kept_out, line) = (&mut self.people.matched.kept_out, row.line);
            if kept_out.last().is_none_or(|last| last.line != line) {
                check::push_listed(kept_out, || RowError::new(line, message));
            }
            self.kept_out.extend(known);
            (row.has_left, row.columns) = (true, Vec::new());
        } else if may_return {
            self.notes.take(call.state(), row);
        }
        known.into_iter().filter(|_| !row.has_left).for_each(|it| self.invites.note(call, scope, it));
        Ok(known)
    }

    /// For rows that come from no roster.
    pub(crate) fn forget_known(&mut self) {
        (self.invites, self.first_listed) = Default::default();
    }

    pub(crate) fn summary(&self) -> DevicesAdded {
        let (renewed_invites, others_invites) = self.invites.counts();
        DevicesAdded {
            people: self.people.matched.clone(),
            renewed_invites,
            others_invites,
            ..Default::default()
        }
    }

    pub(crate) fn log(
        self,
        call: &mut Call,
        (action, invite_expiry): (Verb, Time),
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        let renew = move |call: &mut Call| self.invites.renew(call, (action, invite_expiry), then);
        let note = move |call: &mut Call| servers::note_listed(call, self.first_listed, renew);
        self.people.log(call, action, move |call| self.notes.log(call, note))
    }
}
