//! What a revocation's devices got before it, by their custodians' testimony.

mod accounts;
mod edge;
mod files;
mod first_release;
mod positions;
mod repeats;
mod skips;
mod testimony;

use std::cmp::Reverse;
use std::time::Duration;

use postern_admin::*;
use postern_wire::{DeviceId, Time};

use super::restrict::revocations::find;
use super::session::call::{Call, Outcome, Step, done, repeat, when};
use super::session::pages;
use accounts::Accounts;

/// Testimony follows a confirmation closely, so a report asked for at once waits this long for it.
const TESTIMONY_WAIT: Duration = Duration::from_secs(2);

pub(super) fn report(call: &mut Call, number: u64) -> Outcome {
    with_accounts(call, number, None, move |call, committed_at, devices| {
        let state = call.state();
        let revocation = find(state, number)?;
        let report = RevocationReport {
            network: state.keys.ring().network(),
            number,
            hash: revocation.hash,
            issued_by: state.operators.name(revocation.issue.by).to_owned(),
            issued_at: revocation.issue.at,
            reason: revocation.reason.clone(),
            committed_at,
            reported_at: call.time().late,
            devices,
        };
        let (attest, steps) = (state.keys.attester(), state.steps.clone());
        call.respond_aside(move || Response::Report(attest(&retimed(&report, |time| steps.utc(time)))))
    })
}

pub(super) fn exposure(call: &mut Call, number: u64, paging: Paging) -> Outcome {
    with_accounts(call, number, None, move |call, _, mut devices| {
        let directory = &call.state().directory;
        devices.sort_by_key(|device| Reverse(device.total.exposed()));
        let describe = |account: DeviceAccount| ExposedDevice {
            replaced: directory.devices().by_name(&account.name) != directory.devices().by_id(account.id),
            account: DeviceAccount { bundles: Vec::new(), ..account },
        };
        done(Response::Exposure(Exposure {
            total: devices.iter().map(|device| device.total).fold(Tally::default(), Tally::plus),
            files: FileAccount::sum(&devices),
            gaps: Gaps::of(&devices),
            devices: paging.page(devices.into_iter(), describe),
        }))
    })
}

pub(super) fn bundles(call: &mut Call, number: u64, device: Option<DeviceId>, paging: Paging) -> Outcome {
    with_accounts(call, number, device, move |call, _, devices| {
        let rows = devices.into_iter().flat_map(|DeviceAccount { name, id, bundles, .. }| {
            bundles.into_iter().map(move |bundle| ReportedBundle { to: name.clone(), device: id, bundle })
        });
        // The newest first, since a thief can have read only those.
        let mut rows: Vec<_> = rows.collect();
        rows.sort_by_key(|row| Reverse(row.bundle.handed_at.unwrap_or(row.bundle.sent_at)));
        pages::answer(call, paging, rows.into_iter(), |_, row| row, Response::ReportedBundles)
    })
}

/// `respond` also gets the time of the commit.
fn with_accounts(
    call: &mut Call,
    number: u64,
    only: Option<DeviceId>,
    respond: impl Fn(&mut Call, Time, Vec<DeviceAccount>) -> Outcome + Send + 'static,
) -> Outcome {
    let Some(committed_at) = find(call.state(), number)?.committed_at else {
        return Err(Error::new(ErrorKind::Unavailable, format!("revocation {number} is still pending")));
    };
    let deadline = call.turn.now + TESTIMONY_WAIT.min((committed_at + TESTIMONY_WAIT) - call.time().late);
    let has_testimony = move |call: &mut Call| {
        let is_complete = call.state().revocations.get(number).is_none_or(|revocation| {
            revocation.custodians.values().flatten().all(|relay| revocation.testimony.contains_key(relay))
        });
        let is_complete = is_complete && !call.state().revocations.is_recovered(number);
        is_complete || call.has_reached(deadline)
    };
    when(has_testimony, move |call| {
        let mut accounts = Accounts::begin(call.state(), number, find(call.state(), number)?, only);
        repeat(move |call| match accounts.step(call.state()) {
            Some(devices) => respond(call, committed_at, devices),
            None => {
                call.go_on();
                Ok(Step::Wait)
            }
        })
    })
}
