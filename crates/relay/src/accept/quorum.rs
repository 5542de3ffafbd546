//! Counts the zones that have fsynced each envelope, and answers its sender once two have or cannot.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use postern_store::SyncPoint;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, GrantId, IdMap, Place, RelayId, WireError};

use super::Accepting;
use super::answers::Senders;
use super::pace::Pace;
use crate::fence::Sockets;
use crate::layout::ZONES_NEEDED;
use crate::route::Route;
use crate::unsynced::Unsynced;

struct Acceptance {
    route: Route,
    ticket: u64,
    fsynced: u8,
    awaited: u8,
    /// Until a peer has signalled it.
    bundle: Option<(GrantId, Place)>,
}

impl Acceptance {
    fn has_no_copy_to_spare(&self) -> bool {
        self.fsynced + self.awaited <= ZONES_NEEDED as u8
    }
}

/// The envelopes that were copied on the present link to one peer.
#[derive(Default)]
struct Copied {
    /// For each that has no signal yet, the acceptance that it counts towards.
    unsignalled: VecDeque<Option<u64>>,
    /// The acceptances whose copies wait in the link's bulk. Envelopes are numbered as they leave.
    unsent: BTreeSet<u64>,
    signalled: u64,
    pace: Pace,
    /// The count of failed copies when `unsignalled` was last searched for their acceptances.
    searched_at: u64,
}

#[derive(Default)]
pub(super) struct Quorum {
    /// Numbered from `first`. `None` once answered.
    open: VecDeque<Option<Acceptance>>,
    first: u64,
    /// Those of them that are not.
    under_way: usize,
    own_copies: Unsynced<u64>,
    own_counted: u64,
    own_pace: Pace,
    copied: IdMap<RelayId, Copied>,
    stored: u64,
    /// Copies that were refused or could not be sent.
    failed_copies: u64,
    /// Bundles that a peer has signalled, or that none will, each with which it is.
    settled: Vec<(GrantId, Place, bool)>,
}

impl Quorum {
    pub(super) fn stored(&self) -> u64 {
        self.stored
    }

    pub(super) fn under_way(&self) -> usize {
        self.under_way
    }

    pub(super) fn is_open(&mut self, number: u64) -> bool {
        self.acceptance(number).is_some_and(|it| it.is_some())
    }

    /// The number that [`Self::begin`] gives next.
    pub(super) fn next_number(&self) -> u64 {
        self.first + self.open.len() as u64
    }

    pub(super) fn begin(
        &mut self,
        (route, ticket): (Route, u64),
        bundle: (GrantId, Place),
        awaited: u8,
        senders: &mut Senders,
    ) {
        let number = self.next_number();
        self.failed_copies += u64::from(awaited <= ZONES_NEEDED as u8);
        self.under_way += 1;
        self.open.push_back(Some(Acceptance { route, ticket, fsynced: 0, awaited, bundle: Some(bundle) }));
        self.answer_if_decided(number, senders);
    }

    pub(super) fn await_own_copy(&mut self, number: u64, sync_point: SyncPoint) {
        self.own_copies.push(sync_point, number);
    }

    pub(super) fn await_signals(&mut self, peer: RelayId, acceptances: impl Iterator<Item = Option<u64>>) {
        self.copied.entry(peer).or_default().unsignalled.extend(acceptances);
    }

    /// For copies that wait in the link's bulk. Returns the way to their sender.
    pub(super) fn await_turn(
        &mut self,
        peer: RelayId,
        mut acceptances: impl Iterator<Item = u64> + Clone,
    ) -> Option<Route> {
        self.copied.entry(peer).or_default().unsent.extend(acceptances.clone());
        acceptances.find_map(|number| Some(self.acceptance(number)?.as_ref()?.route))
    }

    pub(super) fn had_turn(&mut self, peer: RelayId, acceptances: Vec<Option<u64>>) {
        let Copied { unsent, unsignalled, .. } = self.copied.entry(peer).or_default();
        unsignalled.extend(acceptances.into_iter().map(|it| it.filter(|number| unsent.remove(number))));
    }

    pub(super) fn count_own_copies(&mut self, durable: SyncPoint, senders: &mut Senders) {
        while let Some(number) = self.own_copies.pop(durable) {
            self.own_counted += 1;
            self.count_copy(number, true, senders);
        }
    }

    fn time_copies(&mut self, now: BootTime) {
        self.own_pace.observe(now, self.own_counted + self.own_copies.len() as u64, self.own_counted);
        for Copied { unsignalled, signalled, pace, .. } in self.copied.values_mut() {
            pace.observe(now, *signalled + unsignalled.len() as u64, *signalled);
        }
    }

    pub(super) fn own_fsync_time(&self, now: BootTime) -> Option<Duration> {
        self.own_pace.expected(now)
    }

    /// From a copy to the peer's signal, if that has been measured lately.
    pub(super) fn fsync_time(&self, peer: RelayId, now: BootTime) -> Option<Duration> {
        self.copied.get(&peer)?.pace.expected(now)
    }

    pub(super) fn take_signal(
        &mut self,
        peer: RelayId,
        signal: &pb::Signal,
        senders: &mut Senders,
    ) -> Result<(), WireError> {
        let copied = self.copied.entry(peer).or_default();
        let first = copied.signalled + 1;
        let count = signal
            .through
            .checked_sub(copied.signalled)
            .filter(|count| *count <= copied.unsignalled.len() as u64);
        let signalled: Vec<_> =
            copied.unsignalled.drain(..count.ok_or(WireError::Malformed("signal"))? as usize).collect();
        copied.signalled = signal.through;
        for (number, acceptance) in (first..).zip(signalled) {
            if let Some(acceptance) = acceptance {
                let is_fsynced = signal.refused.binary_search(&number).is_err();
                let open = self.acceptance(acceptance).and_then(Option::as_mut).filter(|_| is_fsynced);
                let bundle = open.and_then(|it| it.bundle.take());
                self.settled.extend(bundle.map(|(grant, place)| (grant, place, true)));
                self.count_copy(acceptance, is_fsynced, senders);
            }
        }
        Ok(())
    }

    /// The link has ended, so no signal will come.
    pub(super) fn give_up_on(&mut self, peer: RelayId, senders: &mut Senders) {
        let Copied { unsignalled, unsent, .. } = self.copied.remove(&peer).unwrap_or_default();
        unsignalled
            .into_iter()
            .flatten()
            .chain(unsent)
            .for_each(|number| self.count_copy(number, false, senders));
    }

    /// Refuses what hangs on a silent peer because the other has refused its copy or has no link, as just after a move.
    /// The sender then submits again, to the custodians as they are now, and need not wait for the link to end.
    fn stop_waiting_for(&mut self, peer: RelayId, senders: &mut Senders) {
        let Self { copied, open, first, failed_copies, .. } = self;
        let Some(copied) = copied.get_mut(&peer).filter(|it| it.searched_at < *failed_copies) else { return };
        copied.searched_at = *failed_copies;
        let is_short = |number: &u64| {
            let acceptance = number.checked_sub(*first).and_then(|index| open.get(index as usize)?.as_ref());
            acceptance.is_some_and(Acceptance::has_no_copy_to_spare)
        };
        let sent = copied.unsignalled.iter_mut().filter_map(|number| number.take_if(|it| is_short(it)));
        let short = Vec::from_iter(sent.chain(copied.unsent.extract_if(.., is_short)));
        short.into_iter().for_each(|number| self.count_copy(number, false, senders));
    }

    /// Notes that one zone's copy is fsynced, or never will be.
    pub(super) fn count_copy(&mut self, number: u64, is_fsynced: bool, senders: &mut Senders) {
        if let Some(Some(acceptance)) = self.acceptance(number) {
            acceptance.awaited -= 1;
            acceptance.fsynced += u8::from(is_fsynced);
            self.failed_copies += u64::from(!is_fsynced);
            self.answer_if_decided(number, senders);
        }
    }

    fn answer_if_decided(&mut self, number: u64, senders: &mut Senders) {
        let is_decided = |open: &mut Acceptance| {
            open.fsynced >= ZONES_NEEDED as u8 || open.fsynced + open.awaited < ZONES_NEEDED as u8
        };
        let Some(decided) = self.acceptance(number).and_then(|it| it.take_if(is_decided)) else { return };
        self.under_way -= 1;
        self.settled.extend(decided.bundle.map(|(grant, place)| (grant, place, false)));
        if decided.fsynced >= ZONES_NEEDED as u8 {
            self.stored += 1;
            senders.confirm(decided.route, decided.ticket);
        } else {
            senders.refuse(decided.route, decided.ticket, Reason::NoSecondZone, 0);
        }
        while self.open.pop_front_if(|it| it.is_none()).is_some() {
            self.first += 1;
        }
    }

    fn acceptance(&mut self, number: u64) -> Option<&mut Option<Acceptance>> {
        self.open.get_mut(number.checked_sub(self.first)? as usize)
    }
}

impl Accepting<'_> {
    pub(crate) fn peer_overdue(&mut self, net: &mut Sockets, peer: RelayId) {
        self.accepts.quorum.stop_waiting_for(peer, &mut self.accepts.senders);
        self.ask_to_resubmit(net, peer);
    }

    pub(crate) fn count_own_copies(&mut self) {
        self.accepts.quorum.count_own_copies(self.custody.store().durable(), &mut self.accepts.senders);
        self.accepts.quorum.time_copies(self.view.now);
        for (grant, place, is_signalled) in std::mem::take(&mut self.accepts.quorum.settled) {
            self.settle_lone(grant, place, is_signalled);
        }
    }

    pub(crate) fn take_signal(&mut self, peer: RelayId, signal: &pb::Signal) -> Result<(), WireError> {
        self.accepts.quorum.take_signal(peer, signal, &mut self.accepts.senders)?;
        for line in &signal.on_one_line {
            self.take_vouching(peer, GrantId::parse(&line.grant)?, line.run);
        }
        Ok(())
    }
}
