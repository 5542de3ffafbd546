use postern_wire::{BundleId, GrantId};

use crate::book::Book;
use crate::records::{self, CopyId};
use crate::{Delivery, Pending, Reason, Result, Sent, Wait};

impl Book {
    pub(crate) fn deliveries(&mut self, id: BundleId) -> Result<Vec<Delivery>> {
        let addressees = self.records.all(&records::addressees().id(&id.0))?;
        Ok(addressees
            .into_iter()
            .map(|addressee| Delivery { id, to: addressee.name, state: addressee.state })
            .collect())
    }

    pub(crate) fn sent(&mut self, id: BundleId) -> Result<Option<Sent>> {
        Ok(self.records.find(&records::originals().id(&id.0))?.map(|original| original.sent()))
    }

    /// `on_link` says what an edge's unaccepted positions wait for.
    pub(crate) fn pending(&mut self, on_link: impl Fn(GrantId) -> Wait) -> Result<Vec<Pending>> {
        let mut copies: Vec<(CopyId, Wait)> = Vec::new();
        let busy = self.edges().filter(|edge| edge.sending.settled < edge.sending.tip.seq);
        for (grant, accepted) in busy.map(|edge| (edge.grant, edge.sending.accepted)).collect::<Vec<_>>() {
            for entry in self.records.all(&records::entries().id(&grant.0))? {
                copies.push((
                    entry.copy,
                    if entry.seq <= accepted { Wait::RecipientToCollect } else { on_link(grant) },
                ));
            }
        }
        for waiting in self.records.all(&records::waiting())? {
            let recipient = self.live_grant_to(&waiting.name).map(|grant| self.edge(grant).recipient);
            let waits_for = match recipient.map(|id| self.cache.peers[&id].keys) {
                None => Wait::Grant,
                Some(Some(_)) if !self.clock.is_anchored() => Wait::Connection,
                Some(Some(_)) if !self.clock.can_date() => Wait::Retry(Reason::TimeUncertain),
                Some(_) => Wait::RecipientToJoin,
            };
            copies.push((waiting.copy, waits_for));
        }
        let describe = |(copy, waits_for): (CopyId, Wait)| {
            let addressee = self.records.get(&copy.key())?;
            Ok(Pending {
                sent: self.original(copy.bundle)?.sent(),
                to: addressee.name,
                state: addressee.state,
                waits_for,
            })
        };
        let mut pending = copies.into_iter().map(describe).collect::<Result<Vec<_>>>()?;
        pending.sort_by(|a, b| (a.sent.number, &a.to).cmp(&(b.sent.number, &b.to)));
        Ok(pending)
    }
}
