//! Operators and relays have cards too, with no keys, so that relays witness what is recorded about them.

use postern_admin::Role;
use postern_wire::pb::dossier::Kind;
use postern_wire::{DeviceId, PublicKey, RelayId, Time, pb};

use super::{Duty, Operator, OperatorIndex, Relay, State};

impl State {
    /// A reign begins. From the first such entry on, all apply by the present rules.
    pub(super) fn upgrade(&mut self) {
        self.directory.withhold_numbers();
        if self.directory.is_upgraded() {
            return;
        }
        self.directory.upgrade();
        // What the genesis says must not pass for news after a wipe.
        let changed = self
            .operators
            .all
            .indexed()
            .filter(|(index, operator)| *index > 1 || operator.expires_at.is_some());
        let changed: Vec<_> = changed.map(|(index, _)| index).collect();
        changed.into_iter().for_each(|operator| self.witness_operator(operator));
        self.roster.relays.clone().keys().for_each(|relay| self.witness_relay(*relay));
    }

    pub(super) fn witness_operator(&mut self, index: OperatorIndex) {
        let Operator { name, key, role, expires_at, added_by, .. } = &self.operators.all[index];
        let dossier = pb::OperatorDossier {
            name: name.clone(),
            key: key.to_bytes(),
            role: ROLES.iter().position(|listed| listed == role).unwrap_or_default() as u32,
            expires_at: expires_at.map(|at| at.0),
            added_by: self.operators.id(*added_by).to_bytes(),
        };
        self.witness(self.operators.id(index).0, Kind::Operator(dossier));
    }

    pub(super) fn witness_relay(&mut self, id: RelayId) {
        let Some(relay) = self.roster.relays.get(&id).cloned() else { return };
        let (duty, until) = match relay.duty {
            Duty::Active => (pb::Duty::Active, Time(0)),
            Duty::Maintenance { until } => (pb::Duty::Maintenance, until),
            Duty::Draining => (pb::Duty::Draining, Time(0)),
            Duty::Removed => (pb::Duty::Removed, Time(0)),
            Duty::WrittenOff => (pb::Duty::WrittenOff, Time(0)),
        };
        let dossier = pb::RelayDossier {
            name: relay.name,
            zone: relay.zone,
            address: relay.address,
            key: relay.key.map(|key| key.to_bytes()).unwrap_or_default(),
            invite_expiry: relay.invite_expiry.0,
            duty: duty.into(),
            maintenance_until: until.0,
        };
        self.witness(id.0, Kind::Relay(dossier));
    }

    fn witness(&mut self, id: [u8; 16], kind: Kind) {
        let dossier = pb::Dossier { kind: Some(kind) };
        let is_news = self.directory.staff_card(id).is_none_or(|known| known.dossier.0 != dossier);
        if is_news && self.directory.is_upgraded() {
            self.directory.set_staff_card(id, dossier, None);
        }
    }

    pub(super) fn adopt_card(&mut self, card: &pb::DeviceCard) {
        let Ok(id) = DeviceId::parse(&card.device) else { return };
        if !self.directory.lacks_card(card) {
            return;
        }
        let opened = self.keys.names.open_dossier(id, &card.sealed_dossier).unwrap_or_default();
        let adopted = match &opened.kind {
            Some(Kind::Operator(dossier)) => self.adopt_operator(dossier),
            Some(Kind::Relay(dossier)) => self.adopt_relay(RelayId(id.0), dossier),
            Some(Kind::Device(dossier)) => {
                return self.directory.adopt_card(card, Some(dossier), &self.keys.names, &mut self.operators);
            }
            None => return self.directory.adopt_card(card, None, &self.keys.names, &mut self.operators),
        };
        if adopted.is_some() {
            self.directory.skip_to(card.number);
            self.directory.set_staff_card(id.0, opened, Some(card.revision));
        }
    }

    fn adopt_operator(&mut self, dossier: &pb::OperatorDossier) -> Option<()> {
        let operator = Operator {
            name: dossier.name.clone(),
            key: PublicKey::parse(&dossier.key).ok()?,
            role: *ROLES.get(dossier.role as usize)?,
            expires_at: dossier.expires_at.map(Time),
            added_by: self.operators.reserve(&dossier.added_by),
            revoked: None,
        };
        self.operators.set(&operator);
        Some(())
    }

    fn adopt_relay(&mut self, id: RelayId, dossier: &pb::RelayDossier) -> Option<()> {
        let duty = match pb::Duty::try_from(dossier.duty).ok()? {
            pb::Duty::Active => Duty::Active,
            pb::Duty::Maintenance => Duty::Maintenance { until: Time(dossier.maintenance_until) },
            pb::Duty::Draining => Duty::Draining,
            pb::Duty::Removed => Duty::Removed,
            pb::Duty::WrittenOff => Duty::WrittenOff,
        };
        let pb::RelayDossier { name, zone, address, .. } = dossier.clone();
        let (key, invite_expiry) = (PublicKey::parse(&dossier.key).ok(), Time(dossier.invite_expiry));
        self.roster.adopt(id, Relay { name, zone, address, key, invite_expiry, duty, revoked: None });
        Some(())
    }
}

/// By their numbers in a dossier.
const ROLES: [Role; 4] = [Role::Viewer, Role::Issuer, Role::Revoker, Role::Admin];
