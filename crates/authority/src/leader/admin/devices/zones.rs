//! The zones that a device may be given.

use std::collections::BTreeSet;

use postern_admin::Error;
use postern_names::is_same_name;

use crate::leader::admin::session::check;
use crate::state::State;

pub(crate) struct Zones<'a>(BTreeSet<&'a str>);

impl<'a> Zones<'a> {
    /// Those of the relays. Until there are relays in three, those of the authority's nodes too.
    pub(crate) fn of(state: &'a State) -> Self {
        let relays = state.roster.relays.values().filter(|relay| !relay.is_gone()).map(|relay| &*relay.zone);
        let mut zones: BTreeSet<_> =
            relays.chain(state.roster.custodians(0).map(|card| &*card.zone)).collect();
        if zones.len() < state.roster.authorities.len() {
            zones.extend(state.roster.authorities.iter().map(|node| &*node.zone));
        }
        Self(zones)
    }

    /// A device finds its nearest relay by this exact text.
    pub(crate) fn spell<'b>(&'b self, given: &'b str) -> Result<&'b str, Error> {
        check::optional_name("zone", given)?;
        if given.is_empty() || self.0.contains(given) {
            return Ok(given);
        }
        self.0.iter().copied().find(|zone| is_same_name(zone, given)).ok_or_else(|| {
            let known = self.0.iter().copied().collect::<Vec<_>>().join(", ");
            check::bad_input(format!("there is no zone named {given:?}; this network has {known}"))
        })
    }
}
