//! One round of comparing a device's mailbox with the other custodians. `repair` does the merging.

use std::time::Duration;

use postern_wire::pb::Reason;
use postern_wire::{BootTime, DeviceId, LinkId, Partition, RelayId, Time};

use super::Delivering;
use super::shortfall::Shortfall;
use super::stream::Stream;
use crate::coverage::{Coverage, Heard};
use crate::effect::{Effect, MailboxCheck};
use crate::lacks::Lacks;

/// How long a lone survivor waits for its next lease before it tells devices of a delay.
const LEASE_PATIENCE: Duration = Duration::from_millis(1_500);

pub(super) struct Round {
    number: u64,
    /// The partition's version in the placement, which names the custodians.
    version: u64,
    began: BootTime,
    /// An authority time that had passed by then.
    began_after: Time,
    awaited: Vec<RelayId>,
    answers: Vec<(RelayId, Coverage)>,
    /// The answers that have left out what there is no room for, and all of that.
    short_answers: Vec<(RelayId, Coverage)>,
    lacks: Lacks,
    /// How many of both kinds the last [`Shortfall`] rests on.
    answers_acted_on: usize,
    /// The round began before the request, and so proves nothing. The next round waits for this one, so that a
    /// flood of requests does not become a flood of summaries.
    is_outdated: bool,
}

/// What a round has come to.
pub(super) enum Finding {
    Awaited,
    /// This relay holds every bundle that was accepted before the round began.
    Conclusive,
    /// An outdated round has made way for the next.
    Outdated,
    /// The peers that have yet to answer are silent.
    Stalled(Reason),
    /// All have answered, and that is not enough.
    Failed(Reason),
}

impl Round {
    pub(super) fn outdated(self) -> Self {
        Self { is_outdated: true, ..self }
    }

    pub(super) fn version(&self) -> u64 {
        self.version
    }

    /// Returns whether the answer is to this round.
    pub(super) fn take_answer(
        &mut self,
        number: u64,
        peer: RelayId,
        answer: Option<(Coverage, Lacks)>,
    ) -> bool {
        if number == self.number {
            self.awaited.retain(|other| *other != peer);
            if let Some((coverage, lacks)) = answer {
                if lacks.is_empty() { &mut self.answers } else { &mut self.short_answers }
                    .push((peer, coverage));
                self.lacks.add(lacks);
            }
        }
        number == self.number
    }
}

impl Delivering<'_> {
    pub(super) fn begin_round(
        &mut self,
        session: LinkId,
        (device, partition): (DeviceId, Partition),
    ) -> Round {
        self.sessions.rounds += 1;
        let number = self.sessions.rounds;
        let awaited: Vec<_> =
            self.view.sources(partition).filter(|peer| self.peers.is_ready(*peer)).collect();
        let asker = MailboxCheck { device, session, round: number };
        self.effects.extend(awaited.iter().map(|&peer| Effect::CompareMailbox { peer, partition, asker }));
        let (version, began) = (self.view.layout.version(partition), self.view.now);
        let began_after = self.view.gate.time(began).unwrap_or_default().early;
        let (answers, short_answers, lacks) = Default::default();
        Round {
            number,
            version,
            began,
            began_after,
            awaited,
            answers,
            short_answers,
            lacks,
            answers_acted_on: 0,
            is_outdated: false,
        }
    }

    /// A conclusive round lets the stream go on, even if the round is too old for the verdict.
    pub(super) fn follow_round(
        &mut self,
        link: LinkId,
        (device, partition): (DeviceId, Partition),
        round: &mut Round,
        stream: &mut Stream,
    ) -> Finding {
        let heard = self.replicas.get(partition).map(|it| it.hearing(self.view, partition, &round.answers));
        let mut is_conclusive = heard.as_ref().is_some_and(|heard| heard.is_conclusive());
        let complete_before =
            heard.and_then(|heard| self.releasable_before(&heard)).map(|time| time.min(round.began_after));
        let mut has_hope = round.awaited.iter().any(|peer| self.peers.is_healthy(*peer, self.view.now));
        if !is_conclusive && !has_hope && !round.is_outdated && self.replicas.is_paired(self.view, partition)
        {
            if self.view.has_lease_asked_after(round.began) {
                is_conclusive = self.is_enough_alone(device);
                if is_conclusive {
                    tracing::debug!("a survivor answers alone");
                }
            } else {
                self.sessions.lease_awaited_since.take_if(|since| self.view.has_lease_asked_after(*since));
                let since = *self.sessions.lease_awaited_since.get_or_insert(round.began);
                has_hope = self.view.now - since.min(round.began) < LEASE_PATIENCE;
                self.effects.push_back(Effect::LeaseAwaited(round.began));
            }
        }
        if is_conclusive {
            self.release_what_is_compared(link, (device, partition), round.began, stream);
        } else if !has_hope && complete_before > stream.complete_before {
            stream.complete_before = complete_before;
            stream.unblock();
            self.sessions.wake(link);
        }
        if !(is_conclusive || has_hope || round.short_answers.is_empty()) {
            self.release_despite_lacks(link, partition, round, stream);
            // Word of a delay would send the device away in the midst of its mail, to a custodian that can do no better.
            let is_no_better = |peer| self.peers.is_full(peer) || !self.peers.is_healthy(peer, self.view.now);
            if stream.shortfall.is_some()
                && stream.is_sending()
                && self.view.co_custodians(partition).all(is_no_better)
            {
                return Finding::Awaited;
            }
        }
        if round.is_outdated {
            if has_hope && round.answers.is_empty() { Finding::Awaited } else { Finding::Outdated }
        } else if is_conclusive {
            Finding::Conclusive
        } else if has_hope {
            Finding::Awaited
        } else if round.awaited.is_empty() {
            Finding::Failed(self.why_inconclusive(round))
        } else {
            Finding::Stalled(self.why_inconclusive(round))
        }
    }

    fn release_despite_lacks(
        &mut self,
        link: LinkId,
        partition: Partition,
        round: &mut Round,
        stream: &mut Stream,
    ) {
        let answers = [&round.answers[..], &round.short_answers].concat();
        if std::mem::replace(&mut round.answers_acted_on, answers.len()) == answers.len() {
            return;
        }
        let Some(heard) = self.replicas.get(partition).map(|it| it.hearing(self.view, partition, &answers))
        else {
            return;
        };
        let partly = || self.releasable_before(&heard).map(|time| time.min(round.began_after));
        if let Some(complete_before) = heard.is_conclusive().then_some(Time(u64::MAX)).or_else(partly) {
            let (lacks, compared_at) = (round.lacks.clone(), round.began);
            stream.shortfall = Some(Box::new(Shortfall { lacks, compared_at, complete_before }));
            stream.unblock();
            self.sessions.wake(link);
        }
    }

    /// After a reboot, nothing tells an intact disk from an old one. To wait for the third custodian until mail expires
    /// would lose that mail for certain. To go on can only bring a restored sender's earlier branch behind it, which
    /// the recipient then marks as late. No verdict rests on this.
    fn releasable_before(&self, heard: &Heard) -> Option<Time> {
        let is_given_up = |peer| self.peers.is_given_up(self.view, peer);
        let goes_on = heard.has_two_that_seem_intact() && heard.unheard().all(is_given_up);
        heard.complete_before().map(|time| if goes_on { Time(u64::MAX) } else { time })
    }

    /// For a survivor that has paired, hears no peer, and has a lease that it asked for after the round began.
    ///
    /// While a zone is vacant, nothing is accepted without both survivors. So such a relay holds every accepted
    /// bundle, and needs the other survivor only as a witness that the vacancy has not ended. The authority is as good
    /// a witness, since a lease comes after every placement that was logged before the lease was asked for. Say that
    /// south is vacant, north is restarting, and a phone asks west at 10:00:00. West asks for a lease at 10:00:01, and
    /// still finds south vacant once that lease is here. So nothing was accepted without west before 10:00:01.
    ///
    /// The order of an edge's branches may rest on a time of sending that only a peer has. That still takes the peer.
    fn is_enough_alone(&self, device: DeviceId) -> bool {
        !self.custody.directory().may_have_branches(device)
    }

    fn why_inconclusive(&self, round: &Round) -> Reason {
        match self.view.accepting(self.custody) {
            Err(Reason::DiskFull) => Reason::DiskFull,
            _ if self.custody.store().is_backed_up() => Reason::Busy,
            _ if round.answers.is_empty() => Reason::NoSecondZone,
            _ => Reason::NotWhole,
        }
    }

    fn release_what_is_compared(
        &mut self,
        link: LinkId,
        (device, partition): (DeviceId, Partition),
        began: BootTime,
        stream: &mut Stream,
    ) {
        self.effects.push_back(Effect::MailboxComplete { device, partition, began });
        (stream.is_paused, stream.wants_comparison) = (false, false);
        stream.compared_at = Some(began);
        stream.unblock();
        self.sessions.wake(link);
    }
}
