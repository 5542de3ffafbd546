//! What stops nothing while every zone is up, and holds messages up once one is down.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_admin::{NodeState, Problem};
use postern_placement::{Pace, STUCK_AFTER};

use super::View;
use super::naming::subject;
use crate::leader::wording::{argument, count, problem};

const SLOW_SYNC: Duration = Duration::from_millis(400);
/// With fewer, a zone and one more relay are half of all relays or more, and so nothing can commit or move.
const RELAYS_A_ZONE: usize = 3;

pub(super) fn slow_disks(view: View) -> Vec<Problem> {
    let (roster, tracker) = (&view.state.roster, &view.reign.relays().tracker);
    let running =
        roster.authorities.iter().filter(|node| view.nodes.describe(node.key).0 != NodeState::Silent);
    let of_nodes = running.filter_map(|node| {
        let time = view.nodes.sync_times.get(&node.key).filter(|time| **time >= SLOW_SYNC)?;
        let message = format!(
            "the authority node in {} takes {:.1} s to sync its log; while another node is down, commands wait for \
             that, and from about 2.5 s deliveries do; mend its disk",
            argument(&node.zone),
            time.as_secs_f64()
        );
        Some(problem("authority_disk_slow", message, None))
    });
    let is_slow = |id: &_| {
        tracker.pace(*id) >= Pace::Slow
            && tracker
                .recent_report(*id, view.now)
                .is_some_and(|it| Duration::from_millis(it.sync_wait_ms) < STUCK_AFTER)
    };
    let slow = Vec::from_iter(roster.in_service().filter(is_slow));
    let what = "syncs take over a second, and sends wait for that while another custodian is down; mend the disk; \
                within a minute, any relays with sound disks in the zone take over";
    let of_relays =
        (!slow.is_empty()).then(|| problem("disk_slow", format!("{}: {what}", subject(view, &slow)), None));
    of_nodes.chain(of_relays).collect()
}

pub(super) fn distrusted_disks(view: View) -> Option<Problem> {
    let is_distrusted = |id: &_| view.reign.relays().tracker.pace(*id) == Pace::Distrusted;
    let ids = Vec::from_iter(view.state.roster.in_service().filter(is_distrusted));
    let what = "syncs were too slow within the last 15 minutes, so balancing brings no partitions there; check the disk";
    (!ids.is_empty()).then(|| problem("disk_was_slow", format!("{}: {what}", subject(view, &ids)), None))
}

pub(super) fn restarting(view: View) -> Option<Problem> {
    let what = "restarting again and again, as when a disk fails its syncs; the relay's log says why; \
                any sound relays in the zone take over";
    by_boots(view, Pace::Failing, "relay_restarting", what)
}

pub(super) fn lately_restarting(view: View) -> Option<Problem> {
    let what = "kept restarting within the last 15 minutes, so balancing brings no partitions there; \
                check the relay's log and its disk";
    by_boots(view, Pace::Distrusted, "relay_was_restarting", what)
}

fn by_boots(view: View, pace: Pace, code: &'static str, what: &str) -> Option<Problem> {
    let has_pace = |id: &_| view.reign.relays().tracker.pace_by_boots(*id, view.now) == pace;
    let ids = Vec::from_iter(view.state.roster.in_service().filter(has_pace));
    (!ids.is_empty()).then(|| problem(code, format!("{}: {what}", subject(view, &ids)), None))
}

pub(super) fn few_relays(view: View) -> Option<Problem> {
    let (roster, mut zones) = (&view.state.roster, BTreeMap::<_, usize>::new());
    roster.in_service().for_each(|id| *zones.entry(&roster.relays[&id].zone).or_default() += 1);
    // Whoever runs one in each zone expects no mending.
    zones.values().find(|relays| **relays > 1)?;
    let (zone, relays) = zones.into_iter().min_by_key(|(_, relays)| *relays)?;
    let message = format!(
        "zone {} has {}; only with {RELAYS_A_ZONE} in each zone does the network mend itself when a zone and one more \
         relay are down",
        argument(zone),
        count(relays, "relay")
    );
    (relays < RELAYS_A_ZONE).then(|| problem("few_relays", message, None))
}
