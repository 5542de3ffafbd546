//! What each phone can know of the time and of its missions, by the simulator's own clock. The checks take the cause of a
//! shortened validity or of a stale list of members from here, and never from what a phone or a relay says of itself.

use std::collections::VecDeque;

use bytes::Bytes;
use postern_history::Event;
use postern_wire::limits::{CLOCK_DRIFT_PERCENT, LEASE_FENCE_AGE};
use postern_wire::pb::{from_device, to_device};
use postern_wire::{BootId, IdMap, IdSet, LinkId, Message, Service, pb};

use crate::clock::{Micros, SECOND, unix};
use crate::world::World;
use crate::world::hosts::HostId;

/// The manual's bound on an answer that dates a bundle exactly.
const PROMPT_MAX: Micros = within_drift(2 * SECOND);
const FRESH_MAX: Micros = within_drift(LEASE_FENCE_AGE.as_micros() as Micros);

/// The true span that no clock takes for longer than this.
const fn within_drift(span: Micros) -> Micros {
    span - span * 2 * CLOCK_DRIFT_PERCENT as Micros / 100
}

/// A Welcome with the time, as a phone has read it.
#[derive(Clone, Copy)]
struct Greeting {
    at: Micros,
    /// The phone's.
    boot: BootId,
    round_trip: Micros,
    is_stale: bool,
    /// After a reboot, a phone whose wall clock has been wrong can believe only the answer to its latest nonce.
    is_credible: bool,
    /// The phone's disk was nearly full, so a reboot may take all that it has learnt from this.
    may_be_unsaved: bool,
}

impl Greeting {
    fn tells_time_in(&self, boot: BootId) -> bool {
        let is_remembered = !self.may_be_unsaved || self.boot == boot;
        self.round_trip <= PROMPT_MAX && !self.is_stale && self.is_credible && is_remembered
    }
}

#[derive(Default)]
struct Exchange {
    /// When each unanswered Hello was queued.
    asked: VecDeque<Micros>,
    /// A relay may answer one twice.
    last_answered: Micros,
    /// For each Welcome on its way: when it was asked for, and whether its relay's lease was stale.
    answers: VecDeque<(Micros, bool)>,
}

#[derive(Default)]
pub(crate) struct Greetings {
    links: IdMap<LinkId, Exchange>,
    read: IdMap<HostId, Vec<Greeting>>,
    /// The link of each phone's latest Hello.
    last_asked: IdMap<HostId, LinkId>,
    /// The hosts that have started on a wrong wall clock.
    pub(super) skewed: IdSet<HostId>,
}

impl Greetings {
    /// For a frame that a phone is about to get.
    pub(crate) fn note_read(
        &mut self,
        host: HostId,
        (boot, may_be_unsaved): (BootId, bool),
        link: LinkId,
        frame: &Bytes,
        at: Micros,
    ) {
        if let Some(exchange) = self.links.get_mut(&link).filter(|it| !it.answers.is_empty())
            && let Some(welcome) = welcome(frame)
            && let Some((asked_at, is_stale)) = exchange.answers.pop_front()
            && welcome.time_late > 0
        {
            let is_credible = welcome.proof.is_some() && self.last_asked.get(&host) == Some(&link)
                || !self.skewed.contains(&host);
            let greeting =
                Greeting { at, boot, round_trip: at - asked_at, is_stale, is_credible, may_be_unsaved };
            self.read.entry(host).or_default().push(greeting);
        }
    }

    /// In the history's time.
    pub(crate) fn last_stale(&self, host: HostId) -> Option<postern_history::Micros> {
        self.read.get(&host)?.iter().rfind(|it| it.is_stale).map(|it| unix(it.at))
    }
}

impl World {
    pub(crate) fn note_greetings(&mut self) {
        for sent in self.net.departures.iter().filter(|it| it.service == Service::Device) {
            let lease_start = self.observer.lease_start_by(sent.from, sent.queued_at);
            let Greetings { links, last_asked, .. } = &mut self.observer.greetings;
            let exchange = links.entry(sent.link).or_default();
            if sent.from_dialler {
                let kind = pb::FromDevice::decode(sent.frame.clone()).ok().and_then(|it| it.kind);
                // The first may have waited for the link.
                let is_first = exchange.asked.is_empty() && exchange.last_answered == 0;
                let asked_at = if is_first { sent.dialled_at } else { sent.queued_at };
                if matches!(kind, Some(from_device::Kind::Hello(_))) {
                    exchange.asked.push_back(asked_at);
                    last_asked.insert(sent.from, sent.link);
                }
            } else if welcome(&sent.frame).is_some() {
                let earlier = exchange.last_answered.max(sent.dialled_at);
                exchange.last_answered = exchange.asked.pop_front().unwrap_or(earlier);
                let is_stale = sent.queued_at - lease_start > FRESH_MAX;
                exchange.answers.push_back((exchange.last_answered, is_stale));
            }
        }
    }

    /// How much too early the phone may have to date what it queued at that time, in that boot.
    pub(crate) fn doubt_about_date(&self, host: HostId, queued: (Micros, BootId)) -> Micros {
        let device = format!("device:{}", self.name(host));
        let restores = self.observer.history.iter().filter_map(|line| match line {
            Event::Fault { at, action, target, .. } if action == "rollback" && *target == device => {
                Some(at - unix(0))
            }
            _ => None,
        });
        let greetings = self.observer.greetings.read.get(&host).map_or(&[][..], Vec::as_slice);
        doubt(greetings, &Vec::from_iter(restores), queued, self.hosts[host].clock.boot)
    }
}

fn welcome(frame: &Bytes) -> Option<pb::Welcome> {
    match pb::ToDevice::decode(frame.clone()).ok()?.kind? {
        to_device::Kind::Welcome(welcome) => Some(welcome),
        _ => None,
    }
}

/// A monotonic clock dates a bundle if it has run since the last good greeting, or runs until the next. If neither, the
/// bundle may be as old as the last. Slow answers cost as long as they took.
fn doubt(
    greetings: &[Greeting],
    restores: &[Micros],
    (queued_at, boot): (Micros, BootId),
    present_boot: BootId,
) -> Micros {
    let (earlier, later) = greetings.split_at(greetings.partition_point(|it| it.at <= queued_at));
    let last_restore = restores.iter().copied().rfind(|at| *at <= queued_at).unwrap_or(0);
    let last = earlier.iter().rfind(|it| it.tells_time_in(boot)).filter(|it| it.at > last_restore);
    // A backup that holds the bundle undated begins anew.
    let began_at = restores.last().map_or(queued_at, |at| queued_at.max(*at));
    let next = later.iter().find(|it| it.tells_time_in(present_boot) && it.at > began_at);
    let has_run_since = last.is_some_and(|it| it.boot == boot);
    if !has_run_since && next.map_or(present_boot, |it| it.boot) != boot {
        return queued_at - last.map_or(0, |it| it.at - it.round_trip);
    }
    let between = last.map_or(0, |it| it.at)..next.map_or(Micros::MAX, |it| it.at);
    let slow = greetings.iter().filter(|it| between.contains(&it.at) && it.round_trip > PROMPT_MAX);
    slow.map(|it| it.round_trip).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn boot(number: u8) -> BootId {
        BootId([number; _])
    }

    fn prompt(second: u64, in_boot: u8) -> Greeting {
        Greeting {
            at: second * SECOND,
            boot: boot(in_boot),
            round_trip: 0,
            is_stale: false,
            is_credible: true,
            may_be_unsaved: false,
        }
    }

    /// Of a bundle that was queued at 50 s, in boot 2.
    fn seconds(greetings: &[Greeting], restores: &[Micros]) -> u64 {
        doubt(greetings, restores, (50 * SECOND, boot(2)), boot(9)) / SECOND
    }

    #[test]
    fn only_two_reboots_with_no_greeting_between_or_a_slow_answer_leave_a_date_in_doubt() {
        assert_eq!(seconds(&[prompt(10, 1), prompt(90, 3)], &[]), 40);
        assert_eq!(seconds(&[prompt(10, 2), prompt(90, 3)], &[]), 0);
        assert_eq!(seconds(&[prompt(10, 1), prompt(60, 2), prompt(90, 3)], &[]), 0);
        assert_eq!(seconds(&[prompt(10, 1), prompt(60, 2), prompt(90, 3)], &[70 * SECOND]), 40);
        assert_eq!(seconds(&[prompt(10, 2), prompt(90, 3)], &[20 * SECOND]), 50);
        let slow = Greeting { round_trip: 5 * SECOND, ..prompt(60, 2) };
        assert_eq!(seconds(&[prompt(10, 1), slow, prompt(90, 2)], &[]), 5);
        assert_eq!(seconds(&[prompt(10, 1), prompt(55, 2), slow], &[]), 0);
    }

    #[test]
    fn a_greeting_on_a_full_disk_counts_only_until_the_next_reboot() {
        let unsaved = |second, in_boot| Greeting { may_be_unsaved: true, ..prompt(second, in_boot) };
        assert_eq!(seconds(&[prompt(10, 1), unsaved(60, 2), prompt(90, 3)], &[]), 40);
        assert_eq!(seconds(&[prompt(10, 1), unsaved(40, 2), prompt(90, 3)], &[]), 0);
        assert_eq!(doubt(&[prompt(10, 1), unsaved(60, 2)], &[], (50 * SECOND, boot(2)), boot(2)), 0);
    }
}
