//! Takes back the cards and grants that relays have and a restored log lacks. Each gets a new number,
//! so that it reaches every relay that it concerns.

use std::sync::Arc;

use postern_seal::NamesKey;
use postern_wire::{DeviceId, GrantId, Time, pb};

use super::*;
use crate::state::operators::{Issue, Operators, UNKNOWN_OPERATOR};

fn keys_in(card: &pb::DeviceCard) -> Option<DeviceKeys> {
    DeviceKeys::parse(&card.signing_key, &card.sealing_key, card.suite, card.key_epoch)
}

impl Directory {
    /// Copies of a grant are merged by the longest term, but an explicit term can fall. Say that `a` to `b` is granted
    /// for 60 days, withdrawn, and reopened by a rule. A relay that lags still has the 60 days, which would keep the
    /// edge open once `b` leaves. So a copy that was signed before the reopening has no explicit term. A copy
    /// from before a limit is cut by that.
    fn term_in(&self, grant: &pb::Grant) -> Term {
        let id = GrantId::parse(&grant.grant).unwrap_or_default();
        let is_outdated = grant.left_to_rules_by < self.holds().left_to_rules_by(id);
        let explicit_until = if is_outdated { 0 } else { grant.explicit_until.unwrap_or(grant.not_after) };
        let said = Term { not_after: Time(grant.not_after), explicit_until: Time(explicit_until) };
        self.holds().limits.cut(id, said, grant.after_revocation)
    }

    /// The item, if a relay's copy has a higher number, which would keep this log's version out.
    pub(crate) fn outnumbered(&self, id: &[u8], number: u64) -> Option<Item> {
        let id = DeviceId::parse(id).ok()?.0;
        let item = self.item_of(id).or(self.keyless_card(id).map(|_| Item::Keyless(id)))?;
        (1..number).contains(&self.number_of(item)).then_some(item)
    }

    pub(in crate::state) fn republish(&mut self, item: Item) {
        match item {
            Item::Card(device) => self.publish_card(device),
            Item::Grant(grant) => self.publish_grant(grant),
            Item::Keyless(id) if self.has_fresh_numbers => self.publish_keyless_card(id),
            Item::Keyless(id) => {
                _ = Arc::make_mut(&mut self.keyless).entry(id).and_modify(|card| card.number = 0)
            }
        }
    }

    pub(crate) fn lacks_card(&self, card: &pb::DeviceCard) -> bool {
        let Ok(id) = DeviceId::parse(&card.device) else { return false };
        match self.devices().by_id(id) {
            Some(known) => {
                let has_lost_keys = self.devices()[known].keys.is_none() && keys_in(card).is_some();
                let has_lost_version =
                    keys_in(card).is_some_and(|keys| self.is_raised_by(known, keys.signing, card.reads));
                has_lost_keys || has_lost_version || self.revision(known) < card.revision
            }
            None => self.keyless_card(id.0).is_none_or(|known| known.revision < card.revision),
        }
    }

    pub(crate) fn lacks_grant(&self, grant: &pb::Grant, operators: &Operators) -> bool {
        let known = GrantId::parse(&grant.grant).ok().and_then(|id| self.grants().by_id(id));
        let said = self.term_in(grant);
        known.is_none_or(|known| {
            let term = self.grants.term(known);
            term.not_after < said.not_after
                || term.explicit_until < said.explicit_until
                || self.lacks_issues(known, grant, operators)
        })
    }

    /// For a card that the log lacks.
    pub(in crate::state) fn adopt_card(
        &mut self,
        card: &pb::DeviceCard,
        dossier: Option<&pb::DeviceDossier>,
        names: &NamesKey,
        operators: &mut Operators,
    ) {
        let Ok(id) = DeviceId::parse(&card.device) else { return };
        if card.partition >= self.partitions() {
            return;
        }
        self.numbers.skip_to(card.number);
        let index = match self.devices().by_id(id) {
            Some(known) => {
                let is_later = self.revision(known) < card.revision;
                let device = self.devices.edit(known);
                device.keys = device.keys.or(keys_in(card));
                device.joined_at = device.joined_at.or(dossier.and_then(|it| it.joined_at).map(Time));
                if let Some(dossier) = dossier.filter(|_| is_later) {
                    device.take_dossier(dossier, operators);
                    self.set_zone(known, card.zone.as_str().into());
                    let memberships = self.memberships_in(id, dossier, operators);
                    self.set_memberships(known, memberships);
                }
                self.publish_card(known);
                self.adopt_version(known, card);
                if !is_later {
                    return;
                }
                known
            }
            None => {
                let Ok(name) = names.open(id, &card.sealed_name) else { return };
                let mut device = self.recovered_device(id, name, card);
                let memberships = if let Some(dossier) = dossier {
                    device.take_dossier(dossier, operators);
                    device.added_to = dossier.missions.first().map_or("", |first| &first.mission).into();
                    self.memberships_in(id, dossier, operators)
                } else {
                    vec![Membership {
                        mission: self.missions.open_spelled(&device.added_to),
                        leads: false,
                        issue: device.issue,
                    }]
                };
                let (namesake, index) = (self.devices.by_spelling(&device.name), device.line);
                namesake.into_iter().for_each(|namesake| self.settle_name(&mut device, namesake));
                self.add_device(device, memberships);
                self.adopt_version(index, card);
                if let Some(namesake) = namesake.filter(|namesake| self.devices().holder(*namesake) == index)
                {
                    self.lend_memberships(namesake, index);
                }
                index
            }
        };
        self.set_revision(index, card.revision);
        self.lend_memberships(index, self.devices().holder(index));
    }

    fn adopt_version(&mut self, device: DeviceIndex, card: &pb::DeviceCard) {
        if let Some(keys) = keys_in(card) {
            self.raise_version(device, keys.signing, card.reads);
        }
    }

    fn recovered_device(&mut self, id: DeviceId, name: String, card: &pb::DeviceCard) -> Device {
        Device {
            id,
            number: 0,
            name: name.into(),
            line: self.devices().len() as DeviceIndex,
            holds_name: true,
            added_to: LOST_MISSION.into(),
            zone: card.zone.as_str().into(),
            partition: card.partition,
            keys: keys_in(card),
            joined_at: None,
            invite_expiry: Time(0),
            issue: Issue { by: UNKNOWN_OPERATOR, at: Time(0) },
            restriction: self.take_unmatched(id.0),
            standing: Standing::Good,
        }
    }

    /// An earlier phone of a name knows better than a card that has no dossier.
    fn lend_memberships(&mut self, from: DeviceIndex, to: DeviceIndex) {
        if self.has_lost_mission(to) && !self.has_lost_mission(from) {
            self.set_memberships(to, self.missions().memberships(from).to_vec());
            self.publish_card(to);
        }
    }

    pub(in crate::state) fn adopt_grant(&mut self, grant: &pb::Grant, operators: &mut Operators, now: Time) {
        let device = |id| self.devices().by_id(DeviceId::parse(id).ok()?);
        let (Ok(id), Some(sender), Some(recipient)) =
            (GrantId::parse(&grant.grant), device(&grant.sender), device(&grant.recipient))
        else {
            return;
        };
        self.numbers.skip_to(grant.number);
        self.adopt_joinings(sender, grant);
        self.adopt_arrivals(recipient, grant);
        let (not_before, term) = (Time(grant.not_before), self.term_in(grant));
        let issue = match grant.issued_at {
            // Only in released logs: a leader now dates it first.
            0 => Issue { by: operators.reserve(&grant.issuer), at: now },
            at => Issue { by: operators.reserve(&grant.issuer), at: Time(at) },
        };
        match self.grants().by_id(id) {
            Some(known) if self.grants[known].is_dormant() => self.wake(known, term, issue),
            Some(known) => self.renew(known, term, issue),
            None => {
                let (restriction, validity) = (self.take_unmatched(id.0), not_before..term.not_after);
                self.add_grant(
                    Grant { restriction, ..Grant::new(id, (sender, recipient), validity, issue) },
                    term.explicit_until,
                );
                // A renewal that came before this witness did has made a second grant. Each needs the other's end.
                for twin in self.edges().live_twins(self.grants().len() as GrantIndex - 1) {
                    self.renew(twin, self.grants.term(twin), issue);
                }
            }
        }
        if let Some(index) = self.grants().by_id(id) {
            self.adopt_issues(index, grant, operators);
        }
    }

    /// If either is revoked, one replaced the other. Two live devices both need a name to be revoked by.
    fn settle_name(&mut self, device: &mut Device, namesake: DeviceIndex) {
        let holder = &self.devices[namesake];
        if !device.restriction.is_revoked() && !holder.restriction.is_revoked() {
            device.name = format!("{}~{:?}", device.name, device.id).into();
            return;
        }
        device.line = holder.line;
        let is_later = holder.restriction.is_revoked() && device.issue.at > holder.issue.at;
        if device.restriction.is_revoked() && !is_later {
            device.holds_name = false;
        } else {
            self.take_name_from(namesake);
        }
    }

    pub(super) fn take_unmatched(&mut self, id: [u8; 16]) -> Restriction {
        Arc::make_mut(&mut self.unmatched).remove(&id).unwrap_or_default()
    }

    pub(in crate::state) fn adopt_mission(&mut self, name: &str) {
        self.missions.open_spelled(&name.into());
    }

    pub(in crate::state) fn pass_number(&mut self) {
        self.numbers.draw();
    }

    pub(in crate::state) fn skip_to(&mut self, number: u64) {
        self.numbers.skip_to(number);
    }
}
