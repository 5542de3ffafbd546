//! Which process reports under a relay's key, and whether it is the only one.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::BootTime;

/// Longer than the gap between two reports of one process.
const GAP: Duration = Duration::from_secs(4);
/// One late report of a process that has ended is no twin.
const RETURNS_OF_A_TWIN: u32 = 2;
const BOOTS_KEPT: usize = 8;

#[derive(Default)]
pub(super) struct Runs {
    /// The boots that have reported lately, with the time of each one's last report. The latest is last.
    boots: Vec<(Bytes, BootTime)>,
    /// Since when the latest has reported with no gap and no other between.
    steady_since: BootTime,
    /// How often a boot has come back after another's report, since there was last only one.
    returns: u32,
}

impl Runs {
    pub(super) fn note(&mut self, boot: &Bytes, now: BootTime) {
        self.boots.retain(|(_, at)| now - *at < GAP);
        let known = self.boots.iter().position(|(known, _)| known == boot);
        if known.is_none_or(|index| index + 1 < self.boots.len()) {
            self.steady_since = now;
            self.returns = self.returns.saturating_add(known.is_some().into());
        }
        if let Some(index) = known.or((self.boots.len() == BOOTS_KEPT).then_some(0)) {
            self.boots.remove(index);
        }
        if self.boots.is_empty() {
            self.returns = 0;
        }
        self.boots.push((boot.clone(), now));
    }

    pub(super) fn has_twin(&self) -> bool {
        self.returns >= RETURNS_OF_A_TWIN
    }

    pub(super) fn steady_for(&self, now: BootTime) -> Duration {
        now - self.steady_since
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_boots_that_take_turns_are_twins() {
        let has_twin = |boots: &str| {
            let mut runs = Runs::default();
            for (second, boot) in (0..).zip(boots.bytes()) {
                runs.note(&vec![boot].into(), BootTime(Duration::from_secs(second)));
            }
            runs.has_twin()
        };
        assert_eq!(
            ["aabb", "abcdef", "aba", "abab", "abcabc", "ababaaaa"].map(has_twin),
            [false, false, false, true, true, false]
        );
    }
}
