//! Which handler takes which request. A new command gets an arm here, and a function in its noun's file.

use postern_admin::{Action, Request, Response};

use super::call::{Call, Outcome, Step, done};
use crate::leader::admin::audit;
use crate::leader::admin::devices;
use crate::leader::admin::devices::listing;
use crate::leader::admin::devices::replace;
use crate::leader::admin::grants;
use crate::leader::admin::grants::renew;
use crate::leader::admin::held_up;
use crate::leader::admin::inspect;
use crate::leader::admin::mailbox;
use crate::leader::admin::missions;
use crate::leader::admin::missions::members;
use crate::leader::admin::operators;
use crate::leader::admin::quarantine;
use crate::leader::admin::relays;
use crate::leader::admin::relays::write_off;
use crate::leader::admin::report;
use crate::leader::admin::restrict;
use crate::leader::admin::restrict::revocations;
use crate::leader::admin::roster::{renaming, roster_sync, servers};
use crate::leader::admin::status;
use crate::leader::admin::upkeep;

/// Rows that have come ahead of their request.
#[derive(Default)]
pub(crate) struct RowsAhead {
    devices: devices::DeviceRows,
    grants: grants::GrantRows,
    roster: roster_sync::RosterRows,
}

pub(crate) fn dispatch(call: &mut Call, mut request: Request, rows: &mut RowsAhead) -> Outcome {
    call.recall(&mut request)?;
    call.so_far.is_resumption = matches!(&request, Request::Restrict(it) if it.action == Action::Resume);

    let (state, operator) = (call.state(), call.operator);
    match request {
        Request::Status => done(Response::Status(status::status(call))),
        // No roster could take back a place that an import gave, if that passed for one given by name.
        Request::ChangeMembers(change) if change.may_be_from_import && change.join.is_some() => {
            Err(super::check::refused("this `postern` is from before release 0.6.0; update it, and repeat"))
        }
        Request::WhoAmI => done(Response::Operator(operators::describe(state, operator))),
        Request::DeviceRows(more) => {
            rows.devices.extend(call, more);
            Ok(Step::Wait)
        }
        Request::GrantRows(more) => {
            rows.grants.extend(call, more);
            Ok(Step::Wait)
        }
        Request::RosterRows(more) => {
            rows.roster.extend(call, more);
            Ok(Step::Wait)
        }
        Request::AddDevices(add) => devices::add(call, std::mem::take(&mut rows.devices), add),
        Request::Reinvite { name, invite_valid_ms } => devices::reinvite(call, &name, invite_valid_ms),
        Request::ListInvites { mission } => devices::list_invites(call, &mission),
        Request::ReplaceDevice { request, name, reason, shown, is_broken } => {
            replace::one(call, request, name, reason, shown, is_broken)
        }
        Request::ShowDevice { name, replacement: Some(it) } => replace::preview(call, &name, it.is_broken),
        Request::ReplaceRevoked { request, names, reason } => {
            replace::revoked(call, request, &names, &reason)
        }
        Request::IdentifyDevice { name, id } => {
            crate::leader::admin::roster::people::identify(call, &name, id)
        }
        Request::ListDevices(query) => listing::devices(call, &query),
        Request::ShowDevice { name, replacement: None } => listing::device(call, &name),
        Request::FindNames { names, forgives_slips } => {
            crate::leader::admin::devices::spelling::find(state, names, forgives_slips)
        }
        Request::ListMissions(query) => missions::list(call, &query),
        Request::ShowMission { name } => missions::show(call, &name),
        Request::SetMissions(set) => missions::set(call, set),
        Request::ChangeMembers(change) => members::change(call, change),
        Request::SyncRoster(sync) => roster_sync::sync(call, std::mem::take(&mut rows.roster), sync),
        Request::HoldLeavers(refused) => {
            roster_sync::hold_leavers(call, std::mem::take(&mut rows.roster), refused)
        }
        Request::MarkServers(mark) => servers::mark(call, mark),
        Request::RenamePerson { name, new_name } => renaming::rename(call, &name, new_name),
        Request::DismissRoster => crate::leader::admin::roster::refusal::dismiss(call),
        Request::RenewGrants(renew) => renew::renew(call, renew),
        Request::AddGrants(add) => grants::add(call, std::mem::take(&mut rows.grants), add),
        Request::ListGrants(query) => listing::grants(call, &query),
        Request::ShowMailbox { name } => mailbox::show(call, &name),
        Request::Why { from, to } => inspect::why(call, &from, &to),
        Request::Restrict(restrict) => restrict::restrict(call, restrict),
        Request::NoteAnswer { request, answer } => super::attempt::note_answer(call, request, answer),
        Request::RevocationStatus { number, wait_ms } => revocations::await_commit(call, number, wait_ms),
        Request::ListRevocations(query) => revocations::list(call, &query),
        Request::RevocationReport { number } => report::report(call, number),
        Request::Exposure { number, paging } => report::exposure(call, number, paging),
        Request::ReportedBundles { number, device, paging } => report::bundles(call, number, device, paging),
        Request::ListQuarantine { device, revocation, paging } => {
            inspect::quarantine(call, device.as_deref(), revocation, paging)
        }
        Request::DiscardQuarantine(request) => {
            crate::leader::admin::quarantine::discard::discard(call, request)
        }
        Request::ReleaseQuarantine(release) => quarantine::release(call, release),
        Request::AddOperator(add) => operators::add(call, add),
        Request::ListOperators => operators::list(state),
        Request::RevokeOperator { name, reason } => operators::revoke(call, &name, reason),
        Request::Audit(query) => audit::list(call, query),
        Request::AddRelays(relays) => relays::add(call, relays),
        Request::ListRelays => done(Response::Relays(status::relays(call))),
        Request::ChangeRelay { name, change } => relays::change(call, &name, change),
        Request::RevokeRelay { name, reason } => relays::revoke(call, &name, reason),
        Request::WriteOff(write_off) => write_off::write_off(call, write_off),
        Request::RotateSigner { signer, retire_older, invite_keys, skipped } => {
            upkeep::rotate_signer(call, signer, retire_older, invite_keys, skipped)
        }
        Request::Found => super::closed::found(call),
        Request::ResumeAuthority { agreed } => super::closed::resume(call, agreed),
        Request::ResumeDeliveries { agreed } => held_up::resume_deliveries(agreed),
        Request::NoteServed { nonce } => held_up::note_served(nonce),
        Request::ListKeepers => held_up::list_keepers(call),
        Request::ConfirmClocks { now } => upkeep::confirm_time(call, now),
        Request::Node(request) => audit::pass_to_node(call, request),
    }
}
