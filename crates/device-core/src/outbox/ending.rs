//! What becomes of the bundles on an edge that has ended.
//!
//! *Withheld*, *replaced* and *not a member* say that no relay has handed the bundle over, and that none will. An
//! application that hears one of them is likely to send the order again. A missing receipt proves no such thing: the
//! recipient may have left before it signed, or the one custodian that has the receipt may be down. So the sender first
//! fetches the receipts, and then has the custodians [vouch](super::overdue) for each copy that is left. If they cannot,
//! the copy is *unknown*.
//!
//! That goes for copies without a position too. Say a backup held an order that had none yet, and the lost phone delivered
//! it. No process can tell that it is a copy, so it asks about the order by its id.

use postern_wire::{GrantId, Receipt, pb};

use super::Outbox;
use super::bundles::{entry_key, sent_bundle};
use super::claims::new_questions;
use super::dating::may_be_dated_twice;
use super::judge::{Word, names, word_of};
use super::overdue::{FOUND_AT_ONCE_MAX, question};
use super::unplaced::{waiting_key, waiting_list};
use crate::directory::Directory;
use crate::records::{self, Entry, Recalled, SentBundle, Waiting};
use crate::transaction::Transaction;
use crate::{Result, State};

/// What the custodians are asked about a waiting copy.
pub(super) struct Doubt {
    pub grant: GrantId,
    pub question: pb::Cancel,
    /// Whether they have vouched for it, once that is decided.
    pub never_handed: Option<bool>,
}

impl Outbox {
    /// A relay has refused the edge for good. What it has not accepted may yet go under a newer grant.
    pub(super) fn recall(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
    ) -> Result<()> {
        self.accept_all_unconfirmed(tx, directory, grant)?;
        let sending = self.sending.get_mut(grant);
        let (first, submitted) = (entry_key(grant, sending.accepted + 1), sending.submitted);
        (sending.refused, sending.tip.seq) = (true, sending.accepted);
        self.endings.extend((sending.settled < sending.accepted).then_some(grant));
        let all = records::entries().id(&grant.0);
        for Entry { copy, run, seq, lineage, .. } in tx.records.between(&first, &all, usize::MAX)? {
            let addressee = tx.records.get(&copy.key())?;
            if addressee.state != State::Queued {
                self.settle(tx, copy, addressee.state)?;
                continue;
            }
            let (sent, was_submitted) = (sent_bundle(tx, copy.bundle)?, seq <= submitted);
            let recalled =
                (was_submitted || !self.runs.is_own(grant, run)).then_some(Recalled { run, seq, lineage });
            self.endings.extend(recalled.map(|_| grant));
            let (name, meant_for) = (addressee.name, Some(grant));
            self.unplaced.wait(
                tx,
                &sent,
                Waiting { copy, name, meant_for, known_dead: None, was_submitted, recalled },
            )?;
        }
        self.unaccepted.remove(&grant);
        directory.recipient_of(grant).into_iter().for_each(|name| self.unplaced.look_at(name));
        tx.records.delete_between(&first, &all)
    }

    /// The authority has ended the edge. No relay tells a revoked device anything more.
    pub(super) fn withhold(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
    ) -> Result<()> {
        self.recall(tx, directory, grant)?;
        if !directory.is_revoked() {
            return Ok(());
        }
        self.endings.remove(&grant);
        let entries = tx.records.all(&records::entries().id(&grant.0))?;
        self.settle_entries(
            tx,
            grant,
            &entries,
            |_, before| {
                if before.is_in_custody() { State::Unknown } else { before }
            },
        )
    }

    /// What to call a waiting copy that cannot go. `None` until the custodians have said whether it was handed over.
    pub(super) fn last_word(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        sent: &SentBundle,
        waiting: &Waiting,
        state: State,
    ) -> Result<Option<State>> {
        // A revoked device can ask nobody, and is not even told of the grants that came after its backup.
        if state == State::Unknown || directory.is_revoked() {
            return Ok(Some(State::Unknown));
        }
        let grant = match self.carriers(directory, waiting, state)[..] {
            _ if self.may_be_on_live_edge(tx, directory, sent, waiting, state)? => {
                return Ok(Some(State::Unknown));
            }
            [] => return Ok(Some(state)),
            [grant] => grant,
            _ => return Ok(Some(State::Unknown)),
        };
        if let Some(doubt) = self.doubts.get(&waiting.copy).filter(|doubt| doubt.grant == grant) {
            return Ok(doubt.never_handed.map(|is_vouched| if is_vouched { state } else { State::Unknown }));
        }
        let recalled = waiting.recalled.filter(|_| waiting.meant_for == Some(grant));
        let mut question = question(tx, grant, recalled.map_or((0, 0), |it| (it.run, it.seq)), waiting.copy)?;
        // In every other case the expiry or the edge's end stops the bundle.
        question.take_back = state == State::NotMember && self.can_send_on(directory, grant);
        if question.take_back {
            // The block stands even if its answer is lost, so a return to the mission must not revive the copy.
            tx.records.put(&waiting.copy.left_behind_key(), &())?;
        }
        self.doubts.insert(waiting.copy, Doubt { grant, question, never_handed: None });
        self.endings.extend(recalled.map(|_| grant));
        self.unvouched.insert(grant);
        Ok(None)
    }

    /// A backup's original may have dated the copy otherwise, found it newer than the revocation, and sent it on the new edge.
    fn may_be_on_live_edge(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        sent: &SentBundle,
        waiting: &Waiting,
        state: State,
    ) -> Result<bool> {
        let follows =
            self.live_grant_to(directory, &waiting.name).and_then(|live| directory.edge(live).follows);
        Ok(matches!(state, State::Withheld | State::RecipientReplaced)
            && follows.is_some_and(|(_, revoked_by)| sent.queued_by > revoked_by)
            && may_be_dated_twice(tx, sent)?)
    }

    /// For each device that a backup's original may have sent the copy to, the newest edge that it may have used.
    /// Custodians look for a bundle on all edges to a device.
    fn carriers(&self, directory: &Directory, waiting: &Waiting, state: State) -> Vec<GrantId> {
        let began = |grant: GrantId| directory.edge(grant).not_before;
        let is_since_queueing = |grant: GrantId| {
            waiting.meant_for == Some(grant)
                || waiting.meant_for.or(waiting.known_dead).is_none_or(|known| began(grant) > began(known))
        };
        let mut grants = directory.grants_to(&waiting.name).to_vec();
        grants.extend(waiting.meant_for);
        grants.retain(|it| {
            is_since_queueing(*it)
                && (matches!(state, State::NotMember | State::Expired) || !self.can_send_on(directory, *it))
        });
        grants.sort_by_key(|it| (directory.edge(*it).recipient, std::cmp::Reverse(began(*it))));
        grants.dedup_by_key(|it| directory.edge(*it).recipient);
        grants
    }

    /// Settles the copies that were delivered though no relay's answer came before the edge's end.
    pub(super) fn settle_recalled(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        receipt: &Receipt,
    ) -> Result<()> {
        let mut covered = recalled(tx, directory, receipt.grant)?;
        covered.retain(|(_, it)| it.run == receipt.place.run && it.seq <= receipt.place.seq);
        let is_own = covered.iter().any(|(_, it)| it.seq == receipt.place.seq && names(receipt, it.lineage));
        covered.iter().try_for_each(|(waiting, it)| {
            match word_of(receipt, it.seq, tx.records.get(&waiting.copy.key())?.state) {
                Word::Final(State::Cancelled) => Ok(()),
                _ if !is_own => self.settle_waiting(tx, waiting, State::Unknown),
                Word::Final(state) => self.settle_waiting(tx, waiting, state),
                // The custodians get their question when the copy is given up.
                Word::Claimed(_) => Ok(()),
            }
        })
    }

    /// The edge's custodians have sent all the receipts that they have. A relay's refusal alone ends nothing that was
    /// accepted: only the authority's word does.
    pub(super) fn finish_ending(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
    ) -> Result<()> {
        self.endings.remove(&grant);
        self.unvouched.insert(grant);
        if directory.has_ended(grant) {
            self.settle_ended(tx, grant)
        } else if directory.is_held(grant) {
            self.restate_custody(tx, grant, State::Held)
        } else {
            Ok(())
        }
    }

    /// The questions about copies that cannot go. An edge stays among the unvouched until none is left, in case the link ends.
    pub(super) fn find_unvouched(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
    ) -> Result<Vec<pb::Cancel>> {
        let mut grants = self.unvouched.clone();
        grants.retain(|grant| !self.endings.contains(grant));
        let doubts =
            self.doubts.values().filter(|it| it.never_handed.is_none() && grants.contains(&it.grant));
        let mut questions = Vec::from_iter(doubts.map(|it| (it.grant, it.question.clone())));
        for grant in &grants {
            questions.extend(new_questions(tx, *grant)?.into_iter().map(|it| (*grant, it)));
        }
        for grant in grants.into_iter().filter(|grant| directory.has_ended(*grant)) {
            for entry in tx.records.all(&records::entries().id(&grant.0))? {
                if tx.records.get(&entry.copy.key())?.state.is_in_custody() {
                    questions.push((grant, question(tx, grant, (entry.run, entry.seq), entry.copy)?));
                }
                if questions.len() >= FOUND_AT_ONCE_MAX {
                    return Ok(questions.into_iter().map(|(_, question)| question).collect());
                }
            }
        }
        let asked;
        (self.unvouched, asked) = questions.into_iter().unzip();
        Ok(asked)
    }

    /// Lets go of an ended edge's positions, up to the first that an answer or a late receipt may still decide.
    pub(super) fn settle_ended(&mut self, tx: &mut Transaction, grant: GrantId) -> Result<()> {
        while let Some(entry) = tx.records.find(&entry_key(grant, self.sending.get(grant).settled + 1))? {
            let state = tx.records.get(&entry.copy.key())?.state;
            if state.is_in_custody() || state == State::Unknown {
                break;
            }
            self.settle_entries(tx, grant, &[entry], |_, before| before)?;
        }
        Ok(())
    }

    /// A phone that was revoked first and replaced later keeps the card that says only *revoked*.
    pub(super) fn state_on_dead_edge(&self, directory: &Directory, grant: GrantId) -> State {
        let recipient = directory.find_peer(directory.edge(grant).recipient).filter(|peer| peer.revoked);
        let is_replaced = recipient
            .is_some_and(|peer| peer.replaced || self.live_grant_to(directory, &peer.name).is_some());
        if is_replaced { State::RecipientReplaced } else { State::Withheld }
    }

    fn settle_waiting(&mut self, tx: &mut Transaction, waiting: &Waiting, state: State) -> Result<()> {
        let number = sent_bundle(tx, waiting.copy.bundle)?.number;
        tx.records.delete(&waiting_key(tx, number, waiting))?;
        self.unplaced.look_at(&waiting.name);
        self.doubts.remove(&waiting.copy);
        self.settle(tx, waiting.copy, state)
    }
}

/// The copies that have lost their positions on the edge, and may have left this device from there.
fn recalled(tx: &mut Transaction, directory: &Directory, grant: GrantId) -> Result<Vec<(Waiting, Recalled)>> {
    let Some(name) = directory.recipient_of(grant) else { return Ok(Vec::new()) };
    let of_edge =
        tx.records.all(&waiting_list(tx, name))?.into_iter().filter(|it| it.meant_for == Some(grant));
    Ok(of_edge.filter_map(|waiting| waiting.recalled.map(|recalled| (waiting, recalled))).collect())
}
