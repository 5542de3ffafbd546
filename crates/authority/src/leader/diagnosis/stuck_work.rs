//! What a relay keeps trying in vain, though it may be well in every other way.

use postern_admin::Problem;
use postern_wire::RelayId;

use super::View;
use super::naming::{names, subject};
use crate::leader::wording::problem;

pub(super) fn problems(view: View, id: RelayId) -> Vec<Problem> {
    let Some(report) = view.reign.relays().tracker.recent_report(id, view.now) else { return Vec::new() };
    let tell = |code, what: String| problem(code, format!("{}: {what}", subject(view, &[id])), None);
    let unreadable = report.read_fault.as_ref().map(|why| {
        let mend = "check the owner and mode of the files in `data`, the limit on open files, and the disk";
        tell(
            "disk_unreadable",
            format!("keeping mail that it cannot read, and sending its phones elsewhere: {why:?}; {mend}"),
        )
    });
    let unerased = report.erasure_fault.as_ref().map(|why| {
        let mend = "mend the disk or make room on it, and if a block stays bad, drain the relay and destroy the disk";
        tell("erasure_late", format!("deleted mail is not overwritten, so a revoked key may open it: {why:?}; {mend}"))
    });
    let peers = Vec::from_iter(report.stuck_merges.iter().flat_map(|peer| RelayId::parse(peer)));
    let stuck = (!peers.is_empty()).then(|| {
        let peers = names(view, &peers);
        tell("merge_stuck", format!("merges from {peers} keep bringing nothing; check the disk there, and that both run this release"))
    });
    let uncertified = report.certificate_fault.as_ref().map(|why| {
        let harm = "the app cannot connect, at the latest after the next restart";
        tell("certificate_unusable", format!("{harm}: {why:?}; put a valid certificate and its key in place"))
    });
    let detoured = report.carrier.as_ref().and_then(|carrier| RelayId::parse(carrier).ok()).map(|carrier| {
        let carrier = names(view, &[carrier]);
        tell("relay_detoured", format!("reaching the leader only through {carrier}; check the route and the firewall between it and the authority"))
    });
    [unreadable, unerased, stuck, uncertified, detoured].into_iter().flatten().collect()
}
