//! Restrictions that no leader could serve, from when this one has them until they end.
//!
//! Such a request is never carried out unasked, since an old log or a late copy may give its names another meaning.
//! `weighing` has it previewed, and holds the mail of whoever would lose permission. That destroys nothing, so any doubt
//! is settled by holding. The hold ends once the preview finds nothing left to take, or an operator gives it up.

mod ending;
pub(super) mod lists;
mod preview;
mod weighing;

use postern_admin::{Error, ErrorKind, Keeper, Keepers, Request, Response, Role};

use super::session::call::{Call, Outcome, done};
use crate::state::{Change, ROOT_OPERATOR};
pub(super) use ending::{note_served, resume_deliveries};
pub(super) use weighing::Weighing;

/// A leader hears half of the relays before its first lease, and is all but sure to hear one of so many.
const KEEPERS_MAX: usize = 60;

/// A key that another admin has asked to revoke may be a thief's, so it only looks until that is settled.
pub(super) fn check_not_accused(call: &Call, request: &Request) -> Result<(), Error> {
    let (state, only_looks) =
        (call.state(), request.role() == Role::Viewer || call.operator == ROOT_OPERATOR);
    if only_looks || !state.operations.accuse(call.key()) {
        return Ok(());
    }
    let message = "another admin has asked to revoke this key, and that is held up; if it is not meant, another admin \
                   or the root key can give it up, as `postern status` says";
    Err(Error::new(ErrorKind::Forbidden, message))
}

pub(super) fn list_keepers(call: &mut Call) -> Outcome {
    let state = call.state();
    // Relays tell an operator from a stranger by this card.
    if call.reign.opening().is_open()
        && state.directory.keyless_card(state.operators.id(call.operator).0).is_none()
    {
        call.reign.log.send_along(Change::WitnessOperator(call.operator));
    }
    let in_service = state.roster.relays.iter().filter(|(id, _)| state.roster.refusal(**id).is_none());
    let relays = in_service.filter_map(|(id, relay)| {
        Some(Keeper { name: state.roster.name(*id), address: relay.address.clone(), key: relay.key? })
    });
    done(Response::Keepers(Keepers {
        reader: state.keys.request_reader().public(),
        relays: relays.take(KEEPERS_MAX).collect(),
    }))
}
