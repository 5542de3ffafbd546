//! Verifies and keeps the cards and grants that the authority has signed.

use std::collections::VecDeque;

use postern_seal::threads::{is_worth_threads, map_on_threads};
use postern_wire::{DeviceId, GrantId, Message, PublicKey, SUITE, Signable, Time, WireError, pb};

use super::Directory;
use super::missions::{learn_missions, names_unknown_mission, news_of_order_giver, news_of_senders_missions};
use crate::Result;
use crate::identity::Me;
use crate::records::{self, Edge, Era, Peer};
use crate::transaction::Transaction;

/// The papers of an update whose signatures are good, in their order: cards, and then grants.
#[derive(Default)]
pub(crate) struct Verified<'a>(VecDeque<&'a pb::Signed>);

impl Verified<'_> {
    fn take(&mut self, signed: &pb::Signed) -> bool {
        self.0.pop_front_if(|next| std::ptr::eq(*next, signed)).is_some()
    }
}

impl Directory {
    /// Takes a card if it is this device's own, and newer or revoked. Returns whether it was.
    pub(crate) fn take_own_card(&mut self, me: &Me, signed: &pb::Signed) -> bool {
        let Ok(card) = self.keys.open::<pb::DeviceCard>(signed) else { return false };
        let joined = self
            .card
            .as_ref()
            .filter(|(held, _)| !self.keys.is_retired(held.signer))
            .map(|(_, card)| card.number);
        let has_my_keys =
            card.signing_key[..] == me.signing.public().0 && card.sealing_key[..] == me.sealing.public().0;
        // After a restore of the authority, the number may be below one from the log that was lost.
        let is_news = joined < Some(card.number) || card.standing != pb::Standing::Good as i32;
        if card.device[..] != me.id.0 || !has_my_keys || !is_news || self.is_revoked() {
            return false;
        }
        // Copied, so as not to pin the buffer that the frame came in.
        let stored = bytes::Bytes::from(signed.encode_to_vec());
        let signed = pb::Signed::decode(stored.clone()).expect("it was just encoded");
        let card = Signable::unverified(&signed).expect("it was just decoded");
        self.known_mut().card = Some(stored);
        self.card = Some((signed, card));
        true
    }

    /// Checks the signatures of an update's cards and grants that are new, on several threads if that is worth it.
    pub(crate) fn verify_ahead<'a>(&self, update: &'a pb::Directory, threads: usize) -> Verified<'a> {
        if !is_worth_threads(update.cards.len() + update.grants.len(), threads) {
            return Verified::default();
        }
        let has_new_id = |signed: &&pb::Signed| {
            let id = pb::DeviceCard::unverified(signed).ok().and_then(|it| DeviceId::parse(&it.device).ok());
            id.is_some_and(|id| self.find_peer(id).is_none())
        };
        let has_new_number = |signed: &&pb::Signed| {
            let edge = pb::Grant::unverified(signed).ok().and_then(|it| self.read_grant(&it).ok());
            edge.is_some_and(|edge| match self.find_edge(edge.grant) {
                Some(known) => edge.sender == self.own_id && known.number < edge.number,
                None => true,
            })
        };
        let cards = update.cards.iter().filter(has_new_id).map(|signed| (signed, true));
        let papers =
            Vec::from_iter(cards.chain(update.grants.iter().filter(has_new_number).map(|it| (it, false))));
        let keys = &self.keys;
        let verify = |&(signed, is_card): &(&'a pb::Signed, bool)| match is_card {
            true => keys.open::<pb::DeviceCard>(signed).ok().map(|_| signed),
            false => keys.open::<pb::Grant>(signed).ok().map(|_| signed),
        };
        Verified(map_on_threads(&papers, threads, verify).into_iter().flatten().collect())
    }

    /// Returns whose card it is, or `None` if it is news and fails to verify.
    pub(crate) fn take_card(
        &mut self,
        me: &Me,
        signed: &pb::Signed,
        ahead: &mut Verified,
    ) -> Option<DeviceId> {
        let is_verified = ahead.take(signed);
        let card =
            pb::DeviceCard::unverified(signed).ok().filter(|_| !self.is_retired_signer(signed.signer))?;
        let (id, is_revoked) =
            (DeviceId::parse(&card.device).ok()?, card.standing != pb::Standing::Good as i32);
        // A relay sends the card again with each grant, and a signature costs a hundred times as much as this look.
        // An earlier release took it without `reads`.
        let is_later = |known: &Peer| (known.number, known.reads) < (card.number, card.reads);
        if self.find_peer(id).is_none_or(|known| is_later(known) || (is_revoked && !known.revoked)) {
            let card = if is_verified { card } else { self.keys.open(signed).ok()? };
            let peer = read_card(me, &card).ok()?;
            let concerned = self.set_peer(peer);
            self.news.extend(concerned);
            self.changed_peers.insert(id);
        }
        Some(id)
    }

    /// Returns false if it is news and fails to verify.
    pub(crate) fn take_grant(
        &mut self,
        tx: &mut Transaction,
        signed: &pb::Signed,
        ahead: &mut Verified,
    ) -> Result<bool> {
        let is_verified = ahead.take(signed);
        let Ok(grant) = pb::Grant::unverified(signed) else { return Ok(false) };
        let Some(edge) = self.read_grant(&grant).ok().filter(|_| !self.is_retired_signer(signed.signer))
        else {
            return Ok(false);
        };
        let (id, is_outgoing) = (edge.grant, edge.sender == self.own_id);
        let tells_anew_of_outsider = !is_outgoing && self.tells_anew_of_outsider(tx, id, &grant)?;
        let senders_missions =
            if edge.recipient == self.own_id { news_of_senders_missions(tx, id, &grant)? } else { None };
        let gives_orders_in =
            if edge.recipient == self.own_id { news_of_order_giver(tx, id, &grant)? } else { None };
        let is_news = match self.find_edge(id) {
            None => true,
            // After a restore of the authority, a revocation's number may be below one from the log that was lost.
            Some(known) if edge.revoked && !known.revoked => true,
            Some(known) if known.number > edge.number => false,
            Some(_) if !is_outgoing && names_unknown_mission(tx, &grant)? => true,
            Some(_) if tells_anew_of_outsider || senders_missions.is_some() || gives_orders_in.is_some() => {
                true
            }
            // An earlier release took it without all that it says of missions.
            Some(known) if known.number == edge.number => {
                is_outgoing
                    && !edge.revoked
                    && tx
                        .records
                        .find(&records::reach().id(&id.0))?
                        .is_none_or(|reach| !reach.is_complete || reach.outside_of.is_none())
            }
            // A recipient keeps nothing that a renewal changes.
            Some(known) => {
                is_outgoing || known.number == 0 || *known != Edge { number: known.number, ..edge }
            }
        };
        if !is_news {
            return Ok(true);
        } else if !is_verified && self.keys.open::<pb::Grant>(signed).is_err() {
            return Ok(false);
        }
        if is_outgoing {
            self.keep_reach(tx, id, edge.recipient, &grant)?;
        } else if edge.recipient == self.own_id {
            learn_missions(tx, edge.recipient, &grant)?;
            self.keep_outsider(tx, id, &grant)?;
            if let Some(missions) = senders_missions {
                tx.records.put(&records::senders_missions().id(&id.0), &missions)?;
            }
            if let Some(missions) = gives_orders_in {
                tx.records.put(&records::order_givers().id(&id.0), &(id, missions))?;
            }
        }
        if is_outgoing || edge.recipient == self.own_id {
            let concerned = self.set_edge(edge);
            self.news.extend(concerned);
            self.edges.mark_changed(id);
        }
        Ok(true)
    }

    /// The edge as it would be with this edition of its grant.
    fn read_grant(&self, grant: &pb::Grant) -> std::result::Result<Edge, WireError> {
        let id = GrantId::parse(&grant.grant)?;
        let follows = GrantId::parse(&grant.follows).ok().map(|id| (id, Time(grant.follows_at)));
        let known = self.find_edge(id);
        Ok(Edge {
            grant: id,
            number: grant.number,
            sender: DeviceId::parse(&grant.sender)?,
            recipient: DeviceId::parse(&grant.recipient)?,
            recipient_partition: grant.recipient_partition,
            not_before: Time(grant.not_before),
            follows: follows.or(known.and_then(|edge| edge.follows)),
            revoked: grant.standing != pb::Standing::Good as i32 || known.is_some_and(|edge| edge.revoked),
            era: known.filter(|_| follows.is_none()).map_or(Era(grant.stepped_ms), |edge| edge.era),
            revoked_in: known
                .filter(|_| follows.is_none())
                .map_or(Era(grant.stepped_before_ms), |edge| edge.revoked_in),
        })
    }

    /// Asks for every card and grant again.
    pub(crate) fn start_over(&mut self) {
        self.known_mut().directory = 0;
    }

    /// A relay has sent all that it has.
    pub(crate) fn end_series(&mut self) {
        self.whole_through = self.told_through;
    }

    /// Every card and grant up to this number has been taken.
    pub(crate) fn advance_to(&mut self, number: u64) {
        self.told_through = self.told_through.max(number);
        if number > self.known.directory {
            self.known_mut().directory = number;
        }
    }
}

fn read_card(me: &Me, card: &pb::DeviceCard) -> std::result::Result<Peer, WireError> {
    let id = DeviceId::parse(&card.device)?;
    let keys = PublicKey::parse(&card.signing_key).ok().zip(card.sealing_key[..].try_into().ok());
    Ok(Peer {
        id,
        number: card.number,
        name: me.names.open(id, &card.sealed_name).unwrap_or_else(|_| id.to_string()),
        keys: keys.filter(|_| card.suite == u32::from(SUITE)),
        key_epoch: card.key_epoch as u8,
        revoked: card.standing != pb::Standing::Good as i32,
        replaced: card.standing == pb::Standing::Replaced as i32,
        reads: card.reads,
    })
}
