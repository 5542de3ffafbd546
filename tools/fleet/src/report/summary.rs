//! The report as a screen of text.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use super::{Latency, PhaseReport, Report};

const LISTED_MAX: usize = 20;
const LARGEST_SHOWN: usize = 5;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (name, setup) = (self.workload.escape_debug(), &self.setup);
        writeln!(f, "{name}, seed {}: {} devices, {} grants", self.seed, self.devices, self.grants)?;
        writeln!(
            f,
            "set-up: cluster {:.1} s, devices {:.1} s, joins {:.1} s, grants {:.1} s, their spread {:.1} s\n",
            setup.cluster_s,
            setup.import_devices_s,
            setup.join_s,
            setup.import_grants_s,
            setup.learn_grants_s
        )?;
        writeln!(f, "{:<26}{:>10}{:>10}{:>10}{:>10}", "", "count", "p50 ms", "p99 ms", "max ms")?;
        self.phases.iter().try_for_each(|phase| phase.fmt(f))?;
        writeln!(f)?;
        for it in self.revocations.iter().take(LISTED_MAX) {
            let (number, phase) = (it.number, it.phase.escape_debug());
            writeln!(
                f,
                "revocation {number} in {phase}: {} devices, {} edges, committed in {:.1} ms",
                it.devices, it.edges, it.commit_ms
            )?;
        }
        self.warnings
            .iter()
            .take(LISTED_MAX)
            .try_for_each(|warning| writeln!(f, "warning: {}", warning.replace(char::is_control, " ")))?;
        self.check.iter().try_for_each(|check| write!(f, "\n{check}"))?;
        match &self.check {
            Some(check) if check.passed() == self.passed => Ok(()),
            _ if self.passed => {
                write!(f, "not checked; if it was played in shares, check all their histories in one folder")
            }
            _ => write!(f, "\nFAILED: the run did not come to rest"),
        }
    }
}

impl Display for PhaseReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} ({:.1} s): {} accepted, {} delivered",
            self.name.escape_debug(),
            self.seconds,
            self.accepted,
            self.delivered
        )?;
        self.refused.iter().try_for_each(|(reason, count)| write!(f, ", {count} refused as {reason}"))?;
        for (count, what) in
            [(self.unanswered, "unanswered"), (self.reconnects_unfinished as u64, "reconnects unfinished")]
        {
            if count > 0 {
                write!(f, ", {count} {what}")?;
            }
        }
        if self.relay_rss_bytes_max > 0 {
            let (rss, disk) =
                (self.relay_rss_bytes_max / 1_000_000, self.relay_disk_bytes_at_end / 1_000_000);
            write!(
                f,
                "; relays {:.1} cores, {rss} MB RSS at most, {disk} MB of disk; driver {:.1} cores",
                self.relay_cpu, self.driver_cpu
            )?;
        }
        writeln!(f)?;
        row(f, "accept", self.accept)?;
        for (zone, accept) in &self.accept_by_zone {
            row(f, &format!("  from {}", zone.escape_debug()), *accept)?;
        }
        row(f, "live delivery", self.live_delivery)?;
        row(f, "reconnect", self.reconnect)?;
        if self.reconnect_with_two_custodians_out.count > 0 {
            row(f, "  two custodians out", self.reconnect_with_two_custodians_out)?;
            row(f, "  otherwise", self.reconnect_otherwise)?;
        }
        row(f, "delayed", self.delayed)?;
        row(f, "  two custodians up", self.delayed_with_two_custodians_up)?;
        row(f, "driver's lag", self.driver_lag)?;
        largest(f, "slowest reconnects, mean ms by step", &self.tail.by_step, |ms| ms as u64)?;
        largest(f, "  by relay", &self.tail.by_relay, |ms| ms as u64)?;
        largest(f, "  by shard", &self.tail.by_shard, |ms| ms as u64)?;
        largest(f, "accepts over a second, by relay", &self.slow_accepts_by_relay, |count| count)?;
        largest(f, "  by sender", &self.slow_accepts_by_sender, |count| count)
    }
}

fn largest<T: Copy>(
    f: &mut Formatter<'_>,
    name: &str,
    all: &BTreeMap<String, T>,
    size: fn(T) -> u64,
) -> fmt::Result {
    let mut all =
        Vec::from_iter(all.iter().map(|(what, it)| (size(*it), what)).filter(|(size, _)| *size > 0));
    all.sort_by(|a, b| b.cmp(a));
    let shown = all.iter().take(LARGEST_SHOWN).map(|(size, what)| format!("{} {size}", what.escape_debug()));
    if all.is_empty() { Ok(()) } else { writeln!(f, "  {name}: {}", Vec::from_iter(shown).join(", ")) }
}

fn row(f: &mut Formatter<'_>, name: &str, Latency { count, p50_ms, p99_ms, max_ms }: Latency) -> fmt::Result {
    if count == 0 {
        Ok(())
    } else {
        writeln!(f, "  {name:<24}{count:>10}{p50_ms:>10.1}{p99_ms:>10.1}{max_ms:>10.1}")
    }
}
