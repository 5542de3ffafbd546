//! Which handler takes which request.

use postern_admin::{Request, Response};

use super::desk::{Desk, Outcome, Step, done};
use super::{
    audit, devices, grants, inspect, listing, operators, quarantine, relays, replace, report, restrict,
    revocations, status, upkeep, write_off,
};

/// Rows that have come ahead of their request.
#[derive(Default)]
pub(super) struct RowsAhead {
    devices: devices::DeviceRows,
    grants: grants::GrantRows,
}

pub(super) fn dispatch(desk: &mut Desk, request: Request, rows: &mut RowsAhead) -> Outcome {
    let (state, operator) = (desk.state(), desk.operator);
    match request {
        Request::Status => done(Response::Status(status::status(desk))),
        Request::WhoAmI => done(Response::Operator(operators::describe(state, operator))),
        Request::DeviceRows(more) => {
            rows.devices.extend(state, more);
            Ok(Step::Wait)
        }
        Request::GrantRows(more) => {
            rows.grants.extend(state, more);
            Ok(Step::Wait)
        }
        Request::AddDevices(add) => devices::add(desk, std::mem::take(&mut rows.devices), add),
        Request::Reinvite { name, invite_valid_ms } => devices::reinvite(desk, &name, invite_valid_ms),
        Request::ReplaceDevice { request, name, reason, shown } => {
            replace::one(desk, request, name, reason, shown)
        }
        Request::ReplaceRevoked { request, names, reason } => {
            replace::revoked(desk, request, &names, &reason)
        }
        Request::ListDevices(query) => listing::devices(desk, &query),
        Request::ShowDevice { name } => listing::device(desk, &name),
        Request::ListMissions(query) => super::missions::list(desk, &query),
        Request::AddGrants(add) => grants::add(desk, std::mem::take(&mut rows.grants), add),
        Request::ListGrants(query) => listing::grants(desk, &query),
        Request::Why { from, to } => inspect::why(desk, &from, &to),
        Request::Restrict(restrict) => restrict::restrict(desk, restrict),
        Request::RevocationStatus { number, wait_ms } => revocations::await_commit(desk, number, wait_ms),
        Request::ListRevocations(query) => revocations::list(desk, &query),
        Request::RevocationReport { number } => report::report(desk, number),
        Request::Exposure { number, paging } => report::exposure(desk, number, paging),
        Request::ReportedBundles { number, device, paging } => report::bundles(desk, number, device, paging),
        Request::ListQuarantine { device, revocation, paging } => {
            inspect::quarantine(desk, device.as_deref(), revocation, paging)
        }
        Request::DiscardQuarantine(request) => super::discard::discard(desk, request),
        Request::ReleaseQuarantine(release) => quarantine::release(desk, release),
        Request::AddOperator(add) => operators::add(desk, add),
        Request::ListOperators => operators::list(state),
        Request::RevokeOperator { name, reason } => operators::revoke(desk, &name, reason),
        Request::Audit(query) => audit::list(state, &query),
        Request::AddRelays(relays) => relays::add(desk, relays),
        Request::ListRelays => done(Response::Relays(status::relays(desk))),
        Request::ChangeRelay { name, change } => relays::change(desk, &name, change),
        Request::RevokeRelay { name, reason } => relays::revoke(desk, &name, reason),
        Request::WriteOff(write_off) => write_off::write_off(desk, write_off),
        Request::RotateSigner { signer, retire_older, invite_keys } => {
            upkeep::rotate_signer(desk, signer, retire_older, &invite_keys)
        }
        Request::ConfirmClocks { now } => upkeep::confirm_time(desk, now),
        Request::Node(request) => audit::pass_to_node(desk, request),
    }
}
