//! Turns the shards' figures into each phase's report.

use super::figures::SECOND;
use super::nodes::{Outage, Sample};
use super::{Figures, PhaseReport, Reconnect, SlowReconnect, Tail, Wait, Waits};
use crate::clock::Micros;

const SLOWEST_LISTED_MIN: usize = 10;

pub(crate) struct Phase {
    pub name: String,
    pub timed: bool,
    pub start: Micros,
    pub last_due: Micros,
    pub waits: Vec<Wait>,
}

pub(crate) fn phase_reports(
    phases: &[Phase],
    end: Micros,
    figures: &Figures,
    outages: &[Outage],
    usage: &[Sample],
) -> Vec<PhaseReport> {
    let report = |(index, phase): (usize, &Phase)| {
        let span = phase.start..phases.get(index + 1).map_or(end, |next| next.start);
        let own = figures.phases.get(index).cloned().unwrap_or_default();
        let mut reconnects: Vec<_> = figures.reconnects.iter().filter(|it| span.contains(&it.due)).collect();
        reconnects.sort_by_key(|it| std::cmp::Reverse(it.ended.saturating_sub(it.due)));
        let (mut all, mut served, mut two_out) = (Waits::default(), Waits::default(), Waits::default());
        for reconnect in &reconnects {
            all.record(reconnect.due, reconnect.ended);
            let group = if had_two_out(reconnect, outages) { &mut two_out } else { &mut served };
            group.record(reconnect.due, reconnect.ended);
        }
        let (mut delayed, mut needlessly) = (Waits::default(), Waits::default());
        for delay in figures.delays.iter().filter(|it| span.contains(&it.span.start)) {
            delayed.record(delay.span.start, delay.span.end);
            needlessly.record(0, delay.longest_with_service(outages));
        }
        let samples: Vec<_> = usage.iter().filter(|sample| span.contains(&sample.at)).collect();
        let mean = |cpu: fn(&Sample) -> f64| {
            samples.iter().map(|it| cpu(it)).sum::<f64>() / samples.len().max(1) as f64
        };
        let slowest = &reconnects[..(reconnects.len() / 100).max(SLOWEST_LISTED_MIN).min(reconnects.len())];
        let slow = |it: &&Reconnect| SlowReconnect {
            device: it.device.clone(),
            shard: it.shard.clone(),
            due_ms: (it.due - phase.start) / 1_000,
            took_ms: it.ended.saturating_sub(it.due) as f64 / 1e3,
            bundles: it.bundles,
            custodians: it.custodians.clone(),
            steps: it.steps.clone(),
        };
        PhaseReport {
            name: phase.name.clone(),
            timed: phase.timed,
            started_at: span.start,
            seconds: span.end.saturating_sub(span.start) as f64 / 1e6,
            sent: own.sent,
            accepted: own.accepted,
            restarts: own.restarts,
            handshakes: own.handshakes,
            unanswered: own.addressed.saturating_sub(own.accepted + own.refused.values().sum::<u64>()),
            refused: own.refused,
            setbacks: own.setbacks,
            delivered: own.delivered,
            accept: own.accept.latency(),
            slow_accepts: own
                .slow_accepts
                .iter()
                .map(|(due, count)| (due.saturating_sub(phase.start / SECOND), *count))
                .collect(),
            slow_accepts_by_sender: own.slow_accepts_by_sender,
            slow_accepts_by_relay: own.slow_accepts_by_relay,
            accept_by_zone: own
                .accept_by_zone
                .iter()
                .map(|(zone, it)| (zone.clone(), it.latency()))
                .collect(),
            live_delivery: own.live_delivery.latency(),
            reconnect: all.latency(),
            reconnects_unfinished: reconnects.iter().filter(|it| !it.finished).count(),
            reconnect_with_two_custodians_out: two_out.latency(),
            reconnect_otherwise: served.latency(),
            slowest_reconnects: slowest.iter().map(slow).collect(),
            tail: Tail::of(slowest),
            delayed: delayed.latency(),
            delayed_with_two_custodians_up: needlessly.latency(),
            driver_lag: own.lag.latency(),
            by_relay: own.by_relay,
            scheduled_s: (phase.last_due - phase.start) as f64 / 1e6,
            waits: phase.waits.clone(),
            relay_rss_bytes_max: samples.iter().map(|it| it.relay_rss_bytes_max).max().unwrap_or(0),
            relay_disk_bytes_at_end: samples.last().map_or(0, |it| it.relay_disk_bytes),
            relay_cpu: mean(|it| it.relay_cpu),
            driver_cpu: mean(|it| it.driver_cpu),
        }
    };
    phases.iter().enumerate().map(report).collect()
}

/// Whether two of its custodians were out at one moment of the reconnect.
fn had_two_out(reconnect: &Reconnect, outages: &[Outage]) -> bool {
    let own: Vec<_> = outages.iter().filter(|outage| reconnect.custodians.contains(&outage.node)).collect();
    let overlap = |a: &Outage, b: &Outage| {
        a.from.max(b.from).max(reconnect.due) < a.until.min(b.until).min(reconnect.ended)
    };
    own.iter().any(|a| own.iter().any(|b| a.node != b.node && overlap(a, b)))
}
