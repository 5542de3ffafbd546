//! Phones that have missed what their own keys collected.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use postern_admin::Problem;
use postern_wire::DeviceId;

use super::View;
use crate::leader::wording::{argument, count, problem};

/// A restore from a backup explains one time. So do any number of takeovers, each by a copy of the one before.
const TIMES_OF_A_COPY: u32 = 2;
const NAMED_MAX: usize = 10;

pub(super) fn add_forgetful(view: View, problems: &mut Vec<Problem>, notes: &mut Vec<Problem>) {
    let directory = &view.state.directory;
    let reports =
        view.state.roster.relays.keys().filter_map(|id| view.reign.relays().tracker.report(*id, view.now));
    let mut lapses = BTreeMap::<_, (u32, Vec<u32>, u64)>::new();
    for told in reports.flat_map(|(report, _)| &report.forgetful) {
        let Some(index) = DeviceId::parse(&told.device).ok().and_then(|id| directory.devices().by_id(id))
        else {
            continue;
        };
        if !directory.devices()[index].restriction.is_revoked() {
            let name = &*directory.devices()[index].name;
            let (times, takeovers, ago_ms) = lapses.entry(name).or_insert((0, Vec::new(), u64::MAX));
            (*times, *ago_ms) = (times.saturating_add(told.times), told.last_ago_ms.min(*ago_ms));
            takeovers.extend(&told.takeovers);
        }
    }
    let mut lapses = Vec::from_iter(lapses.into_iter().map(|(name, (times, takeovers, ago_ms))| {
        let repeated = takeovers.len() - BTreeSet::from_iter(&takeovers).len();
        (name, (times.saturating_add(u32::from(!takeovers.is_empty()) + repeated as u32), ago_ms))
    }));
    lapses.sort_by_key(|(_, (times, ago_ms))| (Reverse(*times), *ago_ms));
    for (name, (times, ago_ms)) in lapses.into_iter().take(NAMED_MAX) {
        let (name, ago) = (argument(name), count((ago_ms / 60_000) as usize, "minute"));
        if times >= TIMES_OF_A_COPY {
            let message = format!(
                "device {name} seems to be cloned: {times} times, last {ago} ago, it came back without mail that its key \
                 had collected, so each copy gets only a part; suspend it while you ask its holder, and then replace it"
            );
            problems.push(problem("device_cloned", message, format!("postern suspend --device {name}")));
        } else {
            let message = format!(
                "device {name} came back {ago} ago without mail that its key had collected: it was restored from a backup or copied, or its standby took over"
            );
            notes.push(problem("device_restored", message, None));
        }
    }
}
