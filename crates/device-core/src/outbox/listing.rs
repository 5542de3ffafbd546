//! Lists what recipients have not signed for, and what each copy waits for.

use postern_wire::GrantId;

use super::Outbox;
use super::bundles::sent_bundle;
use super::unconfirmed::shown_state;
use crate::directory::Directory;
use crate::records::{self, CopyId};
use crate::transaction::Transaction;
use crate::{Pending, Reason, Result, State, Wait};

impl Outbox {
    /// `on_link` says what an edge's unaccepted positions wait for.
    pub(crate) fn pending(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        on_link: impl Fn(GrantId) -> Wait,
    ) -> Result<Vec<Pending>> {
        let mut copies: Vec<(CopyId, Wait)> = Vec::new();
        let busy = self.sending.iter().filter(|(_, sending)| sending.settled < sending.tip.seq);
        for (grant, sending) in busy {
            for entry in tx.records.all(&records::entries().id(&grant.0))? {
                let state = tx.records.get(&entry.copy.key())?.state;
                let waits_for = match entry.seq <= sending.accepted {
                    // One that has ended is kept for its header or a receipt, and neither may ever get through.
                    _ if state != State::Queued && !state.is_in_custody() => continue,
                    _ if directory.has_ended(grant) => Wait::Custodians,
                    _ if directory.is_held(grant) => Wait::Held,
                    true => Wait::RecipientToCollect,
                    false => on_link(grant),
                };
                copies.push((entry.copy, waits_for));
            }
        }
        for claim in tx.records.all(&records::claims())? {
            if tx.records.get(&claim.copy.key())?.state.is_in_custody() {
                copies.push((claim.copy, Wait::Custodians));
            }
        }
        for (copy, _) in tx.records.all(&records::giving_up())?.into_iter().filter_map(|it| it.copy) {
            if tx.records.get(&copy.key())?.state == State::Queued {
                copies.push((copy, Wait::Custodians));
            }
        }
        for waiting in tx.records.all(&records::waiting())? {
            let grant = self.live_grant_to(directory, &waiting.name);
            let waits_for = match grant.map(|grant| directory.peer(directory.edge(grant).recipient).keys) {
                _ if tx.records.get(&waiting.copy.key())?.state != State::Queued => continue,
                _ if self.awaits_members(sent_bundle(tx, waiting.copy.bundle)?.number) => Wait::Members,
                _ if self.doubts.contains_key(&waiting.copy) => Wait::Custodians,
                None => Wait::Grant,
                Some(_) if self.give_ups.asks_about(waiting.copy) => Wait::Relay,
                Some(_) if grant.is_some_and(|grant| directory.is_held(grant)) => Wait::Held,
                Some(Some(_)) if !tx.clock.is_anchored() => Wait::Connection,
                Some(Some(_)) if !tx.clock.can_date() => Wait::Retry(Reason::TimeUncertain),
                Some(_) => Wait::RecipientToJoin,
            };
            copies.push((waiting.copy, waits_for));
        }
        let describe = |(copy, waits_for): (CopyId, Wait)| {
            let addressee = tx.records.get(&copy.key())?;
            Ok(Pending {
                sent: sent_bundle(tx, copy.bundle)?.summary(),
                to: addressee.name,
                state: shown_state(tx, copy, addressee.state)?,
                waits_for,
            })
        };
        let mut pending = copies.into_iter().map(describe).collect::<Result<Vec<_>>>()?;
        pending.sort_by(|a, b| (a.sent.number, &a.to).cmp(&(b.sent.number, &b.to)));
        Ok(pending)
    }
}
