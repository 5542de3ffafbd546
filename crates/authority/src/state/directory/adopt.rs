//! Takes back the cards and grants that relays have and a restored log lacks. Each gets a new number,
//! so that it reaches every relay that it concerns.

use std::sync::Arc;

use postern_admin::name_key;
use postern_seal::NamesKey;
use postern_wire::{DeviceId, GrantId, Time, pb};

use super::*;
use crate::state::operators::{Issue, Operators, UNKNOWN_OPERATOR};

const SKIPS_KEPT: usize = 4_096;

fn keys_in(card: &pb::DeviceCard) -> Option<DeviceKeys> {
    DeviceKeys::parse(&card.signing_key, &card.sealing_key, card.suite, card.key_epoch)
}

fn mission_in(dossier: &pb::DeviceDossier) -> Arc<str> {
    dossier.missions.first().map_or("", |membership| &membership.mission).into()
}

impl Directory {
    /// Whether that number can only come from a lost log.
    pub(crate) fn never_gave(&self, number: u64) -> bool {
        let mut skipped = self.records.skipped.iter().copied().chain([(self.number(), u64::MAX)]);
        skipped.any(|(from, to)| from < number && number < to)
    }

    /// Whether relays may hold confirmed cards or grants that the log has yet to take back.
    pub(crate) fn is_recovering(&self) -> bool {
        self.added.is_recovering
    }

    pub(in crate::state) fn set_recovering(&mut self, is_recovering: bool) {
        self.added.is_recovering = is_recovering;
        // Feeds promise nothing meanwhile, and only a new number has them speak again.
        self.records.number += 1;
    }

    pub(crate) fn lacks_card(&self, card: &pb::DeviceCard) -> bool {
        let Ok(id) = DeviceId::parse(&card.device) else { return false };
        match self.device_by_id(id) {
            Some(known) => {
                let has_lost_keys = self.devices()[known].keys.is_none() && keys_in(card).is_some();
                has_lost_keys || self.revision(known) < card.revision
            }
            None => self.keyless_card(id.0).is_none_or(|known| known.revision < card.revision),
        }
    }

    pub(crate) fn lacks_grant(&self, grant: &pb::Grant) -> bool {
        let known = GrantId::parse(&grant.grant).ok().and_then(|id| self.grant_by_id(id));
        known.is_none_or(|known| self.grants()[known].not_after.0 < grant.not_after)
    }

    pub(in crate::state) fn skip_to(&mut self, number: u64) {
        if number > self.number() {
            if self.records.skipped.len() == SKIPS_KEPT {
                self.records.skipped.pop_front();
            }
            self.records.skipped.push_back((self.records.number, number));
            self.records.number = number;
        }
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
        self.skip_to(card.number);
        let index = match self.device_by_id(id) {
            Some(known) => {
                let is_later = self.revision(known) < card.revision;
                let device = &mut self.records.devices[known];
                device.keys = device.keys.or(keys_in(card));
                device.joined_at = device.joined_at.or(dossier.and_then(|it| it.joined_at).map(Time));
                if let Some(dossier) = dossier.filter(|_| is_later) {
                    device.zone = card.zone.as_str().into();
                    device.take_dossier(dossier, operators);
                }
                self.publish_card(known);
                if !is_later {
                    return;
                }
                known
            }
            None => {
                let Ok(name) = names.open(id, &card.sealed_name) else { return };
                let mut device = self.recovered_device(id, name, card);
                if let Some(dossier) = dossier {
                    device.take_dossier(dossier, operators);
                    device.mission = self.spelling(&mission_in(dossier));
                }
                if let Some(namesake) = self.device_by_name(&device.name) {
                    self.settle_name(&mut device, namesake);
                }
                self.add_device(device);
                self.devices().len() as DeviceIndex - 1
            }
        };
        self.set_revision(index, card.revision);
        dossier.into_iter().for_each(|dossier| self.adopt_mission(index, mission_in(dossier)));
    }

    fn recovered_device(&mut self, id: DeviceId, name: String, card: &pb::DeviceCard) -> Device {
        Device {
            id,
            number: 0,
            name: name.into(),
            line: self.devices().len() as DeviceIndex,
            holds_name: true,
            mission: LOST_MISSION.into(),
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

    /// The phone that holds a name speaks for the name's mission.
    fn adopt_mission(&mut self, index: DeviceIndex, mission: Arc<str>) {
        let device = &self.devices()[index];
        let is_news = &*mission != LOST_MISSION && name_key(&mission) != name_key(&device.mission);
        if is_news && (device.holds_name || device.has_lost_mission()) {
            self.move_to_missions(&[(index, mission)]).into_iter().for_each(|moved| self.publish_card(moved));
        }
    }

    pub(in crate::state) fn adopt_grant(&mut self, grant: &pb::Grant, operators: &mut Operators, now: Time) {
        let device = |id| self.device_by_id(DeviceId::parse(id).ok()?);
        let (Ok(id), Some(sender), Some(recipient)) =
            (GrantId::parse(&grant.grant), device(&grant.sender), device(&grant.recipient))
        else {
            return;
        };
        self.skip_to(grant.number);
        let (not_before, not_after) = (Time(grant.not_before), Time(grant.not_after));
        let issue = match grant.issued_at {
            _ if !self.is_upgraded() => Issue { by: operators.by_id(&grant.issuer), at: not_before },
            // It may have been renewed at any time until now, and `--since` must not miss it.
            0 => Issue { by: operators.reserve(&grant.issuer), at: now },
            at => Issue { by: operators.reserve(&grant.issuer), at: Time(at) },
        };
        match self.grant_by_id(id) {
            Some(known) => self.renew(known, not_after, issue),
            None => {
                let (restriction, validity) = (self.take_unmatched(id.0), not_before..not_after);
                self.add_grant(Grant { restriction, ..Grant::new(id, (sender, recipient), validity, issue) });
                // A renewal that came before this witness did has made a second grant. Each needs the other's end.
                let twins = self.live_twins(self.grants().len() as GrantIndex - 1);
                if let Some(&longest) = twins.iter().max_by_key(|twin| self.grants()[**twin].not_after) {
                    self.renew(longest, self.grants()[longest].not_after, issue);
                }
            }
        }
    }

    /// If either is revoked, one replaced the other. Two live devices both need a name to be revoked by.
    fn settle_name(&mut self, device: &mut Device, namesake: DeviceIndex) {
        let holder = &mut self.records.devices[namesake];
        if !device.restriction.is_revoked() && !holder.restriction.is_revoked() {
            device.name = format!("{}~{:?}", device.name, device.id).into();
            return;
        }
        (device.line, device.mission) = (holder.line, holder.mission.clone());
        let is_later = holder.restriction.is_revoked() && device.issue.at > holder.issue.at;
        if device.restriction.is_revoked() && !is_later {
            device.holds_name = false;
        } else {
            holder.holds_name = false;
            self.publish_card(namesake);
        }
    }

    pub(super) fn take_unmatched(&mut self, id: [u8; 16]) -> Restriction {
        Arc::make_mut(&mut self.records.unmatched).remove(&id).unwrap_or_default()
    }
}
