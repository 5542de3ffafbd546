//! Links that carry less than relays have for them.

use std::collections::BTreeMap;

use postern_admin::Problem;
use postern_wire::RelayId;

use super::View;
use super::naming::some;
use crate::leader::wording::problem;

/// Repair fills any link. One that carries this much is not what holds a network back.
const AMPLE_BYTES_PER_SECOND: u64 = 100_000_000 / 8;

/// The relays of two zones share the way between them, so their rates add up.
pub(super) fn thin(view: View) -> Option<Problem> {
    let relays = &view.state.roster.relays;
    let mut ways = BTreeMap::<_, (u64, u64)>::new();
    for (id, from) in relays.iter() {
        let report = view.reign.relays().tracker.recent_report(*id, view.now);
        for link in report.iter().flat_map(|report| &report.thin_links) {
            let Some(to) = RelayId::parse(&link.peer).ok().and_then(|peer| relays.get(&peer)) else {
                continue;
            };
            let (rate, round_trip) = ways.entry((&from.zone, &to.zone)).or_default();
            (*rate, *round_trip) =
                (rate.saturating_add(link.bytes_per_second), link.round_trip_ms.max(*round_trip));
        }
    }
    ways.retain(|_, (rate, _)| *rate < AMPLE_BYTES_PER_SECOND);
    let what = match ways.values().map(|(_, round_trip)| *round_trip).max()? {
        ..1_000 => "large bundles and repair wait, while small bundles pass".to_owned(),
        slowest => format!("all bundles are slow there, with round trips of up to {} s", slowest / 1_000),
    };
    let named = ways.iter().map(|((from, to), (rate, _))| match rate {
        0 => format!("{from} to {to}"),
        _ => format!("{from} to {to} ({:.1} Mbit/s)", *rate as f64 * 8e-6),
    });
    let message = format!(
        "The network is full from {}: {what}; if this lasts, add bandwidth, unless those relays are short of CPU, which looks the same",
        some(named.collect())
    );
    Some(problem("link_thin", message, None))
}
