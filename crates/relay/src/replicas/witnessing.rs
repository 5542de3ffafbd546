//! Two merges that bring next to nothing, and prove that this copy has what a peer may lose.
//!
//! - *Pairing.* While one custodian is vacant, each survivor merges from the other. Either is then enough for the other,
//!   should that restart. A survivor that hears of no vacancy, for want of a lease, pairs on the other's word.
//! - *Covering.* When a peer has restarted, this relay merges from the third custodian. Whatever counted one of that
//!   peer's earlier boots also counted one of those two, so this copy then has it all.

use postern_wire::{BootTime, IdSet, Partition, RelayId};

use super::{Due, Replica, Replicas};
use crate::coverage::{Boot, Coverage};
use crate::layout::Vacancy;
use crate::view::View;

/// What was known when a merge began. The answer may be older than anything that is learnt later.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Outset {
    pub(crate) effective_epoch: u64,
    /// The seat of the custodian that takes no part in the merge, and a boot of it that had begun.
    third: Option<(usize, Boot)>,
}

impl Outset {
    pub(crate) fn of(
        view: View,
        partition: Partition,
        peer: RelayId,
        boot_of: impl Fn(RelayId) -> Option<Boot>,
    ) -> Self {
        let (effective_epoch, mut custodians) =
            (view.effective_epoch(), view.layout.custodians(partition).iter().enumerate());
        // Until a move is in effect, a restore of the authority can let the replaced custodian count again.
        let may_cover = view.layout.version(partition) <= effective_epoch
            && view.layout.custodian(partition, peer).is_some();
        let third = custodians.find(|(_, it)| may_cover && it.relay != peer && it.relay != view.own);
        Self { effective_epoch, third: third.and_then(|(seat, it)| Some((seat, boot_of(it.relay)?))) }
    }
}

impl Replica {
    pub(crate) fn is_paired(&self, view: View, partition: Partition) -> bool {
        view.layout.vacancy(partition).is_some_and(|it| it.until.is_none() && self.paired_in == Some(it.from))
    }

    /// The other survivor, while this copy is whole in a vacancy that is open and in effect.
    pub(crate) fn survives_with(&self, view: View, partition: Partition) -> Option<(RelayId, Vacancy)> {
        let vacancy = view.heeded_vacancy(partition).filter(|vacancy| {
            let is_open = vacancy.from <= view.effective_epoch() && vacancy.until.is_none();
            is_open && vacancy.relay != view.own && self.whole
        })?;
        Some((view.co_custodians(partition).find(|other| *other != vacancy.relay)?, vacancy))
    }

    /// The other survivor, while this copy has yet to pair with it.
    pub(crate) fn unpaired_with(&self, view: View, partition: Partition) -> Option<RelayId> {
        let unpaired = self.survives_with(view, partition).filter(|(_, it)| self.paired_in != Some(it.from));
        unpaired.map(|(survivor, _)| survivor)
    }

    /// For a finished merge from a whole peer, whose records are durable.
    pub(super) fn note_witnessed(
        &mut self,
        view: View,
        partition: Partition,
        outset: Outset,
        (peer, theirs): (RelayId, Coverage),
    ) {
        if let Some((seat, boot)) = outset.third {
            self.covers[seat] = Some(boot);
        }
        // Had the vacancy not been in effect, the peer might yet restart without it.
        let shunned_in = self.survives_with(view, partition).and_then(|(survivor, Vacancy { from, .. })| {
            (survivor == peer && theirs.vacancy == Some(from) && from <= outset.effective_epoch)
                .then_some(from)
        });
        if self.whole {
            if theirs.shuns_in > self.paired_in.max(shunned_in) {
                tracing::debug!("a survivor pairs on its peer's word");
            }
            self.paired_in = self.paired_in.max(shunned_in).max(theirs.shuns_in);
        }
    }

    fn press(&mut self, peer: RelayId, at: BootTime) {
        self.schedule(Due { is_pressing: true, ..Due::needed(peer, at) });
    }
}

impl Replicas {
    /// Those that this relay has paired with. If one dies too, each reconnect takes a new lease.
    pub(crate) fn fellow_survivors(&self, view: View) -> IdSet<RelayId> {
        let paired = self.iter().filter(|(partition, replica)| replica.is_paired(view, *partition));
        paired.filter_map(|(partition, replica)| Some(replica.survives_with(view, partition)?.0)).collect()
    }

    /// `peer` survives in the vacancy that began in that epoch, and has found this relay unpaired.
    pub(crate) fn take_call_to_pair(
        &mut self,
        view: View,
        peer: RelayId,
        partition: Partition,
        vacancy: u64,
    ) {
        let is_under_way =
            |it: &Replica| it.survives_with(view, partition).is_some_and(|(_, own)| own.from >= vacancy);
        if let Some(replica) =
            self.get_mut(partition).filter(|it| it.paired_in < Some(vacancy) && !is_under_way(it))
            && view.layout.custodian(partition, peer).is_some()
        {
            replica.press(peer, view.now);
        }
    }

    /// A peer without a lease shuns nobody, so this relay has stopped trying to pair with it.
    pub(crate) fn peer_recovered(&mut self, view: View, peer: RelayId) {
        for (partition, replica) in &mut self.own {
            if replica.unpaired_with(view, *partition) == Some(peer) {
                replica.need(peer, view.now);
            }
        }
    }

    /// A relay that has just started may merge from the third custodian before a slow newcomer has named its boot.
    /// That merge covers nothing, and the newcomer may not be whole for a long time.
    pub(crate) fn cover_newcomer(&mut self, view: View, peer: RelayId, boot: Boot) {
        for (partition, replica) in &mut self.own {
            if !replica.whole
                && replica.has_been_away()
                && !replica.covers.contains(&Some(boot))
                && view.layout.custodian(*partition, peer).is_some_and(|it| it.is_newcomer())
            {
                view.co_custodians(*partition)
                    .filter(|it| *it != peer)
                    .for_each(|third| replica.press(third, view.now));
            }
        }
    }

    /// A survivor that has paired stands in for a restarted peer already.
    pub(crate) fn peer_restarted(&mut self, view: View, peer: RelayId) {
        for (partition, replica) in &mut self.own {
            if replica.whole
                && view.layout.custodian(*partition, peer).is_some()
                && !replica.is_paired(view, *partition)
            {
                view.co_custodians(*partition)
                    .filter(|it| *it != peer)
                    .for_each(|third| replica.press(third, view.now));
            }
        }
    }
}
