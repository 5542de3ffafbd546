use std::fmt;

use serde::Serialize;

const EVIDENCE_MAX: usize = 10;

/// The result of one check.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Finding {
    pub check: &'static str,
    /// What `examined` counts.
    pub unit: &'static str,
    pub examined: u64,
    pub violations: u64,
    /// The first few violations. Times are seconds from the history's start.
    pub evidence: Vec<String>,
}

impl Finding {
    pub(crate) fn violation(&mut self, evidence: impl FnOnce() -> String) {
        self.violations += 1;
        if self.evidence.len() < EVIDENCE_MAX {
            self.evidence.push(evidence());
        }
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        self.examined += other.examined;
        self.violations += other.violations;
        self.evidence.extend(other.evidence);
        self.evidence.truncate(EVIDENCE_MAX);
    }
}

#[derive(Debug, Clone, Serialize)]
pub struct Report {
    pub lines: u64,
    /// Bundles that were accepted, counted by recipient. With none, the history shows nothing.
    pub accepted: u64,
    pub findings: Vec<Finding>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.accepted > 0 && self.broken().next().is_none()
    }

    pub fn broken(&self) -> impl Iterator<Item = &Finding> {
        self.findings.iter().filter(|finding| finding.violations > 0)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Finding { check, unit, examined, violations, evidence } in &self.findings {
            let verdict = match (violations, examined) {
                (0, 0) => "not tried".into(),
                (0, _) => "held".into(),
                _ => format!("BROKEN x{violations}"),
            };
            writeln!(f, "{check:<14} {verdict:<12} {examined:>10} {unit}")?;
            evidence.iter().try_for_each(|line| writeln!(f, "    {line}"))?;
        }
        let verdict = match self.passed() {
            true => "passed",
            false if self.accepted == 0 => "FAILED: no bundle was accepted, so nothing was checked",
            false => "FAILED",
        };
        write!(f, "{} lines: {verdict}", self.lines)
    }
}
