//! Phones that have missed what their own keys collected.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_admin::Problem;
use postern_wire::{DeviceId, pb};

use super::View;
use crate::leader::wording::{argument, count, problem};

/// A restore from a backup explains one time. So do any number of takeovers, each by a copy of the one before.
const TIMES_OF_A_COPY: u32 = 2;
const NAMED_MAX: usize = 10;
/// Relays' reports take different times on their way.
const OVERLAP_SLACK_MS: u64 = 2_000;

/// What all relays have heard of one device.
#[derive(Default)]
struct Lapses {
    others: u32,
    takeovers: Vec<u32>,
    standbys: Vec<pb::Standby>,
    ago_ms: Option<u64>,
}

impl Lapses {
    fn add(&mut self, told: &pb::Forgetful, age: Duration) {
        self.others = self.others.saturating_add(told.times);
        self.takeovers.extend(&told.takeovers);
        if told.times > 0 || !told.takeovers.is_empty() {
            self.ago_ms = self.ago_ms.into_iter().chain([told.last_ago_ms]).min();
        }
        let aged = |ago_ms: u64| ago_ms.saturating_add(age.as_millis() as u64);
        self.standbys.extend(told.standbys.iter().map(|it| pb::Standby {
            first_ago_ms: aged(it.first_ago_ms),
            last_ago_ms: aged(it.last_ago_ms),
            ..*it
        }));
    }

    /// All takeovers count as one, but for those that repeat a number and that no succession explains.
    fn times(&self) -> u32 {
        let repeats = |number: u32| {
            let count = self.takeovers.iter().filter(|it| **it == number).count();
            let tellers = Vec::from_iter(self.standbys.iter().filter(|it| it.takeover == number));
            let is_succession = tellers.len() == count
                && tellers.iter().all(|it| it.copy != 0)
                && tellers
                    .iter()
                    .all(|one| tellers.iter().all(|it| it == one || !self.may_have_outlived(one, it)));
            if is_succession { 0 } else { count as u32 - 1 }
        };
        let repeats: u32 = BTreeSet::from_iter(&self.takeovers).into_iter().copied().map(repeats).sum();
        self.others.saturating_add(u32::from(!self.takeovers.is_empty()) + repeats)
    }

    /// Two copies of one idle standby give the same number. That is sound if neither is the server that the other took
    /// over from, and the first has not run since the second began.
    fn may_have_outlived(&self, one: &pb::Standby, other: &pb::Standby) -> bool {
        let has_run_since = |it: &pb::Standby| {
            it.copy == one.copy && it.last_ago_ms.saturating_add(OVERLAP_SLACK_MS) < other.first_ago_ms
        };
        one.serial_before >= other.serial_after
            || one.first_ago_ms >= other.first_ago_ms && self.standbys.iter().any(has_run_since)
    }
}

pub(super) fn add_forgetful(view: View, problems: &mut Vec<Problem>, notes: &mut Vec<Problem>) {
    let directory = &view.state.directory;
    let reports =
        view.state.roster.relays.keys().filter_map(|id| view.reign.relays().tracker.report(*id, view.now));
    let mut lapses = BTreeMap::<_, Lapses>::new();
    for (told, age) in reports.flat_map(|(report, age)| report.forgetful.iter().map(move |it| (it, age))) {
        let Some(index) = DeviceId::parse(&told.device).ok().and_then(|id| directory.devices().by_id(id))
        else {
            continue;
        };
        if !directory.devices()[index].restriction.is_revoked() {
            lapses.entry(&*directory.devices()[index].name).or_default().add(told, age);
        }
    }
    let mut lapses =
        Vec::from_iter(lapses.into_iter().filter_map(|(name, it)| Some((name, (it.times(), it.ago_ms?)))));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is told to a relay of its own: the copy, its serials, and how many seconds ago. Without serials it only collects.
    fn times(turns: &[(u64, Option<[u64; 2]>, u64)]) -> u32 {
        let mut lapses = Lapses::default();
        for &(copy, serials, ago) in turns {
            let ([serial_before, serial_after], takeover) =
                (serials.unwrap_or_default(), serials.is_some().into());
            let (first_ago_ms, last_ago_ms) = (1_000 * ago, 1_000 * ago);
            let standbys =
                vec![pb::Standby { copy, takeover, serial_before, serial_after, first_ago_ms, last_ago_ms }];
            let takeovers = Vec::from_iter(serials.map(|_| takeover));
            lapses.add(&pb::Forgetful { takeovers, standbys, ..Default::default() }, Duration::ZERO);
        }
        lapses.times()
    }

    #[test]
    fn two_copies_of_an_idle_standby_may_follow_each_other_and_nothing_else_may_repeat_a_number() {
        let (first, second) = ((1, Some([3, 5]), 60), (2, Some([3, 8]), 30));
        assert_eq!(times(&[first, (1, None, 31), second, (2, None, 1)]), 1);
        assert_eq!(times(&[first, second, (1, None, 20)]), 2, "the first is back");
        assert_eq!(times(&[first, (2, Some([5, 8]), 30)]), 2, "the primary is back");
        assert_eq!(times(&[(0, Some([0, 0]), 60), (0, Some([0, 0]), 60)]), 2, "they do not say");
    }
}
