//! Fixes the recipients of an order, which is a bundle for a mission.
//!
//! A phone that has been offline does not know who is in the mission. So an order is queued with a copy for each
//! member that the phone knows of, but no copy gets a position yet. Once a relay has answered a greeting that was sent
//! after the queueing, the directory is current. Those who have joined then get a copy too, and the copies of those who
//! have left end as [`State::NotMember`]. Until then nothing that was queued later gets a position either, for any of
//! its recipients may turn out to be a member. For example, hq queues an order for ridge and then a correction for cy
//! alone. If cy has joined ridge meanwhile, she must get the order first.

use std::collections::BTreeSet;

use postern_names::name_key;
use postern_wire::{BundleId, GrantId, MissionTag};

use super::Outbox;
use super::bundles::{deliveries, sent_bundle};
use super::contacts::has_lapsed;
use super::repeats::KEY_TAKEN;
use super::tickets::is_ticketed;
use crate::directory::{Directory, audience, find_mission, takes_orders};
use crate::records::{self, Addressee, CopyId, Unaddressed, Waiting};
use crate::transaction::Transaction;
use crate::{Error, Outgoing, Result, Sent, State, ToMission};

/// `None` unless the bundle is an order.
pub(super) fn mission_of(tx: &mut Transaction, bundle: BundleId) -> Result<Option<MissionTag>> {
    tx.records.find(&records::order_missions().id(&bundle.0))
}

/// Whether the bundle is an order that the edge no longer takes.
pub(super) fn has_left(tx: &mut Transaction, grant: GrantId, mission: Option<MissionTag>) -> Result<bool> {
    mission.map_or(Ok(false), |mission| Ok(!takes_orders(tx, grant, mission)?))
}

impl Outbox {
    /// A repeat goes to those of the first attempt, whoever has joined or left since.
    pub(crate) fn queue_order(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        ToMission { mission, payload, valid_for, idempotency_key }: ToMission,
    ) -> Result<Sent> {
        // Earlier releases stored only this longer key.
        let key = idempotency_key.map(|key| format!("mission\0{}\0{key}", name_key(mission)));
        let first = key.as_ref().map(|key| tx.records.find(&records::idempotency().id(&tx.me.blind(key).0)));
        let outgoing = Outgoing { to: &[], payload, valid_for, idempotency_key: key.as_deref() };
        if let Some(first) = first.transpose()?.flatten() {
            let to = Vec::from_iter(deliveries(tx, first)?.into_iter().map(|copy| copy.to));
            return self.queue(tx, directory, &Outgoing { to: &to, ..outgoing }, None);
        } else if directory.is_revoked() {
            return Err(Error::Revoked);
        }
        let (mission, to) = self.audience_of(tx, directory, mission).map(|it| (Some(it.0), it.1))?;
        let outgoing = Outgoing { to: &to, ..outgoing };
        outgoing.check()?;
        let Some(key) = idempotency_key.map(|key| tx.me.blind(key)) else {
            return self.queue(tx, directory, &outgoing, mission);
        };
        if tx.records.find(&records::idempotency().id(&key.0))?.is_some() {
            return Err(KEY_TAKEN);
        }
        let sent = self.queue(tx, directory, &outgoing, mission)?;
        tx.records.put(&records::idempotency().id(&key.0), &sent.id)?;
        tx.records.put(&records::order_keys().id(&sent.id.0), &key)?;
        Ok(sent)
    }

    pub(super) fn audience_of(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        mission: &str,
    ) -> Result<(MissionTag, Vec<String>)> {
        const NOBODY: Error =
            Error::BadInput("this device knows of nobody in that mission whom it may reach");
        let mission = find_mission(tx, mission)?.ok_or(NOBODY)?;
        let names = Vec::from_iter(self.members(tx, directory, mission)?.into_iter().map(|(name, _)| name));
        if names.is_empty() { Err(NOBODY) } else { Ok((mission, names)) }
    }

    /// Those whom an order would reach now, in the order of their names.
    fn members(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        mission: MissionTag,
    ) -> Result<Vec<(String, GrantId)>> {
        let mut members = Vec::new();
        for grant in audience(tx, mission)?.into_iter().filter(|grant| !directory.is_held(*grant)) {
            if let Some(name) = directory.recipient_of(grant)
                && self.live_grant_to(directory, name) == Some(grant)
                && !has_lapsed(directory, &tx.records.get(&records::reach().id(&grant.0))?)
            {
                members.push((name.to_owned(), grant));
            }
        }
        members.sort_by_cached_key(|(name, _)| name_key(name).into_owned());
        Ok(members)
    }

    pub(super) fn await_directory(&mut self, tx: &mut Transaction, sent: Sent) -> Result<()> {
        self.unaddressed.insert(sent.number);
        let order = Unaddressed { number: sent.number, bundle: sent.id, is_cancelled: false };
        tx.records.put(&records::unaddressed().number(sent.number), &order)
    }

    /// The number of the latest order whose recipients are not fixed yet.
    pub(crate) fn latest_unaddressed(&self) -> Option<u64> {
        self.unaddressed.last().copied()
    }

    /// Whether the bundle with this number is such an order, or was queued after one.
    pub(super) fn awaits_members(&self, number: u64) -> bool {
        self.unaddressed.first().is_some_and(|first| *first <= number)
    }

    /// The directory is newer than every bundle up to this number.
    pub(crate) fn address_orders(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        through: u64,
    ) -> Result<()> {
        if !self.awaits_members(through) {
            return Ok(());
        }
        let last = records::unaddressed().number(through);
        for order in tx.records.between(&records::unaddressed(), &last, usize::MAX)? {
            let is_live = !order.is_cancelled
                && !is_ticketed(tx, order.bundle)?
                && sent_bundle(tx, order.bundle)?.expires_at > tx.clock.passed(tx.now);
            if let Some(mission) = mission_of(tx, order.bundle)?.filter(|_| is_live) {
                self.add_joiners(tx, directory, order.bundle, mission)?;
            }
            self.stop_addressing(tx, order.number)?;
        }
        self.place_waiting(tx, directory)
    }

    fn add_joiners(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        bundle: BundleId,
        mission: MissionTag,
    ) -> Result<()> {
        let mut sent = sent_bundle(tx, bundle)?;
        let known = deliveries(tx, bundle)?.into_iter().map(|copy| self.grant_to(directory, &copy.to));
        let known = BTreeSet::from_iter(known.flatten());
        let members = self.members(tx, directory, mission)?;
        let joiners = members.into_iter().filter(|(_, grant)| !known.contains(grant));
        for (index, (name, _)) in (sent.recipients..u16::MAX).zip(joiners) {
            let copy = CopyId { bundle, index };
            tx.records.put(&copy.key(), &Addressee { name: name.clone(), state: State::Queued })?;
            // It was not queued for this grant, so it goes only if it followed the edge's last revocation.
            let waiting = Waiting {
                copy,
                name,
                meant_for: None,
                known_dead: None,
                was_submitted: false,
                recalled: None,
            };
            self.unplaced.wait(tx, &sent, waiting)?;
            (sent.recipients, sent.queued, sent.unsettled) = (index + 1, sent.queued + 1, sent.unsettled + 1);
        }
        tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)
    }

    /// The bundle with this number gets no more recipients, so it holds back nothing.
    pub(super) fn stop_addressing(&mut self, tx: &mut Transaction, number: u64) -> Result<()> {
        if self.unaddressed.remove(&number) {
            self.unplaced.look_at_the_unparked();
            tx.records.delete(&records::unaddressed().number(number))?;
        }
        Ok(())
    }
}

/// Keeps an order that is cancelled for everyone from those who join its mission before it leaves.
pub(super) fn take_no_joiners(tx: &mut Transaction, bundle: BundleId) -> Result<()> {
    let key = records::unaddressed().number(sent_bundle(tx, bundle)?.number);
    let Some(order) = tx.records.find(&key)? else { return Ok(()) };
    tx.records.put(&key, &Unaddressed { is_cancelled: true, ..order })
}

/// Whether the next directory can add recipients, or the grants that its ticket names.
pub(super) fn is_unaddressed(tx: &mut Transaction, bundle: BundleId) -> Result<bool> {
    let key = records::unaddressed().number(sent_bundle(tx, bundle)?.number);
    let Some(order) = tx.records.find(&key)? else { return Ok(false) };
    Ok(!order.is_cancelled || is_ticketed(tx, bundle)?)
}
