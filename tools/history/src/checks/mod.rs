//! One check a promise, and those that no promise can do without.

mod cancelling;
mod caught_up;
mod custody;
mod expiry;
mod freshness;
mod missions;
mod notices;
mod order;
mod origin;
mod progress;
mod reports;
mod revocation;
mod secrecy;
mod senders;

use rayon::prelude::*;

use crate::context::Context;
use crate::edge::Edge;
use crate::names::Names;
use crate::records::{Records, Word};
use crate::{Finding, Micros, Options, Report};

/// Fewer edges than this are judged on the caller's thread.
const EDGES_A_TASK: usize = 256;

struct Check {
    name: &'static str,
    unit: &'static str,
    each_edge: fn(&Edge, &mut Finding),
    overall: fn(&Context, &mut Finding),
}

const CHECKS: [Check; 13] = [
    custody::CHECK,
    revocation::CHECK,
    expiry::CHECK,
    freshness::CHECK,
    order::CHECK,
    secrecy::CHECK,
    caught_up::CHECK,
    origin::CHECK,
    senders::CHECK,
    cancelling::CHECK,
    missions::CHECK,
    reports::CHECK,
    progress::CHECK,
];

/// A file has no place in an order or a verdict, and a report counts it as its bundle.
const OF_FILES: [Check; 7] = [
    custody::CHECK,
    revocation::CHECK,
    expiry::CHECK,
    freshness::CHECK,
    origin::CHECK,
    senders::CHECK,
    progress::CHECK,
];

pub(crate) fn run(parts: Vec<Records>, names: Names, options: &Options) -> Report {
    let context = Context::new(Records::join(parts), names, options);
    let blank = || CHECKS.map(|check| Finding { check: check.name, unit: check.unit, ..Finding::default() });
    let mut findings = (context.records.edges().into_par_iter().with_min_len(EDGES_A_TASK))
        .fold(blank, |mut findings, ends| {
            let edge = Edge::new(&context, &context.records, ends);
            CHECKS.iter().zip(&mut findings).for_each(|(check, finding)| (check.each_edge)(&edge, finding));
            findings
        })
        .reduce(blank, |mut findings, others| {
            findings.iter_mut().zip(others).for_each(|(finding, other)| finding.absorb(other));
            findings
        });
    for ends in context.files.edges() {
        let edge = Edge::new(&context, &context.files, ends);
        let checks = CHECKS
            .iter()
            .zip(&mut findings)
            .filter(|(check, _)| OF_FILES.iter().any(|it| it.name == check.name));
        checks.for_each(|(check, finding)| (check.each_edge)(&edge, finding));
    }
    CHECKS.iter().zip(&mut findings).for_each(|(check, finding)| (check.overall)(&context, finding));
    let accepted = context.records.answers.iter().filter(|answer| answer.word == Word::Accepted).count();
    Report { lines: context.records.lines, accepted: accepted as u64, findings: findings.into() }
}

/// How closely a sender knows when it queued a bundle.
const SENDERS_CLOCK_ERROR: Micros = 2_000_000;
