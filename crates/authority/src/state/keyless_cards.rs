//! Operators, relays, rules, people, commits, steps in time and audit entries have cards too, with no
//! keys, so that relays witness what is recorded about them.

use std::sync::Arc;
use std::time::Duration;

use postern_admin::{AuditEntry, Fill, Role, Talk};
use postern_names::{id_key, lowercase};
use postern_wire::pb::dossier::Kind;
use postern_wire::{DeviceId, Hash, PublicKey, RelayId, RequestId, Time, pb};

use super::State;
use super::directory::{Rearrangement, Rule, Setback};
use super::operators::{Issue, Operator, OperatorIndex};
use super::records::{Line, Verb};
use super::roster::{Duty, Relay};

impl State {
    /// The card of a released log's entry has only its words.
    pub(super) fn add_to_audit(&mut self, Line { record, words, request }: &Line, is_typed: bool) {
        let revocation = request.and_then(|request| self.revocations.number_of(request));
        let index = self.audit.push(record.clone(), AuditEntry { revocation, ..words.clone() });
        self.directory.sync_dates.take(record);
        self.witness_entry(index, *request, is_typed);
    }

    pub(super) fn witness_entry(&mut self, index: u32, request: Option<RequestId>, is_typed: bool) {
        let record = self.audit.record(index);
        let (verb, by_operator) = (record.verb, !record.keys(&self.operators).is_empty());
        let typed = is_typed.then(|| postcard::to_stdvec(record).expect("a record has known lengths"));
        let (id, dossier) = self.audit.rank_last(
            index,
            request,
            by_operator,
            typed.unwrap_or_default().into(),
            &self.keys.names,
        );
        if verb == Verb::Adopt {
            return;
        }
        // An entry never changes, so it has one revision.
        self.directory.set_keyless_card(id, pb::Dossier { kind: Some(Kind::Audit(dossier)) }, Some(1));
    }

    pub(super) fn witness_operator(&mut self, index: OperatorIndex) {
        let Operator { name, key, role, expires_at, added_by, .. } = &self.operators.all[index];
        let dossier = pb::OperatorDossier {
            name: name.clone(),
            key: key.to_bytes(),
            role: ROLES.iter().position(|listed| listed == role).unwrap_or_default() as u32,
            expires_at: expires_at.map(|at| at.0),
            added_by: self.operators.id(*added_by).to_bytes(),
            missions: self.operators.missions(index).to_vec(),
        };
        self.witness(self.operators.id(index).0, Kind::Operator(dossier));
    }

    pub(super) fn set_operator(&mut self, operator: &Operator, missions: &[String]) {
        let index = self.operators.set(operator, missions);
        self.witness_operator(index);
    }

    fn rule_dossier(&self, mission: &str) -> Option<&pb::MissionDossier> {
        let card = self.directory.keyless_card(self.card_id(b"postern/1/mission-id", mission))?;
        if let Some(Kind::Mission(rule)) = &card.dossier.0.kind { Some(rule) } else { None }
    }

    /// Whether [`Self::talk_issue`] can be relied on.
    pub(crate) fn is_talk_traced(&self, mission: &str) -> bool {
        self.rule_dossier(mission).is_some_and(|it| it.is_talk_traced)
    }

    /// Who last said who may talk in the mission. A later end does not vouch for that.
    pub(crate) fn talk_issue(&self, mission: &str) -> Option<Issue> {
        let rule = self.rule_dossier(mission)?;
        let (by, at) =
            rule.talk_issue.as_ref().map_or((&rule.issuer, rule.issued_at), |it| (&it.issuer, it.at));
        Some(Issue { by: self.operators.by_id(by), at: Time(at) })
    }

    pub(super) fn set_rule(&mut self, name: &Arc<str>, rule: Rule, change: &Rearrangement) {
        let (fill, keeps_talk) = (change.fill_of(name), change.keeps_talk_issue);
        let is_talk_traced = !change.ignores_fills && (!keeps_talk || self.is_talk_traced(name));
        let talk_issue = self.talk_issue(name).filter(|it| keeps_talk && *it != rule.issue);
        let mission = self.directory.set_rule(name, rule);
        fill.into_iter().for_each(|fill| self.directory.set_fill(mission, fill));
        let missions = self.directory.missions();
        let name = missions[mission].name.to_string();
        let id = self.card_id(b"postern/1/mission-id", &name);
        let dossier = pb::MissionDossier {
            name,
            talk: TALKS.iter().position(|listed| *listed == rule.talk).unwrap_or_default() as u32,
            fill: missions.is_filled(mission).then(|| missions.fill(mission).to_string()),
            until: rule.until.map(|until| until.0),
            is_talk_traced,
            term_ms: rule.term.as_millis() as u64,
            issuer: self.operators.id(rule.issue.by).to_bytes(),
            issued_at: rule.issue.at.0,
            talk_issue: talk_issue
                .map(|it| pb::Issue { issuer: self.operators.id(it.by).to_bytes(), at: it.at.0 }),
        };
        self.witness(id, Kind::Mission(dossier));
    }

    pub(super) fn witness_left_mission(&mut self, name: &str) {
        let Some(mission) = self.directory.missions().by_name(name) else { return };
        let name = self.directory.missions()[mission].name.to_string();
        self.witness(self.card_id(b"postern/1/left-mission-id", &name), Kind::LeftMission(name));
    }

    pub(super) fn witness_setback(&mut self, step: Setback) {
        for it in self.directory.dates().dossiers(step) {
            let name = format!("{} {} {}", it.checkpoint, it.from, it.first_turn);
            self.witness(self.card_id(b"postern/1/setback-id", &name), Kind::Setback(it));
        }
    }

    pub(super) fn identify(&mut self, person: &pb::PersonDossier, overrules: bool, issue: Issue) {
        let is_free = self.people.of(&person.device).is_none_or(|it| id_key(&it.id) == id_key(&person.id))
            && self.people.by_id(&person.id).is_none_or(|it| it.device == person.device);
        if is_free || overrules {
            self.note_new_person(person, issue);
            self.set_person(person);
        }
    }

    fn set_person(&mut self, person: &pb::PersonDossier) {
        self.people.set(person);
        self.witness(self.card_id(b"postern/1/person-id", &person.device), Kind::Person(person.clone()));
    }

    pub(super) fn note_leaver(&mut self, device: &str, left_by: Vec<u32>) {
        if let Some(person) = self.people.of(device).cloned() {
            self.set_person(&pb::PersonDossier { left_by, ..person });
        }
    }

    /// Keyed, so that a relay cannot try names.
    pub(super) fn card_id(&self, domain: &[u8], name: &str) -> [u8; 16] {
        Hash::of(&[domain, self.keys.dossiers.as_bytes(), lowercase(name).as_bytes()]).first_half()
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
            is_no_witness: self.roster.is_dropped(id),
        };
        self.witness(id.0, Kind::Relay(dossier));
    }

    /// A card says when each revocation was committed, so that its second commit, after a restore, keeps that time.
    pub(super) fn commit_revocations(&mut self, through: u64, now: Time) {
        while let Some(next) = self
            .revocations
            .get(self.revocations.committed() + 1)
            .filter(|_| self.revocations.committed() < through)
        {
            let id = commit_card_id(next.request);
            let at = self.first_commit(next.request).unwrap_or(now);
            self.witness(id, Kind::CommittedAt(at.0));
            self.revocations.commit_next(at);
        }
    }

    /// In this log, or in one that a restore has lost.
    pub(crate) fn first_commit(&self, request: RequestId) -> Option<Time> {
        let card = self.directory.keyless_card(commit_card_id(request))?;
        if let Some(Kind::CommittedAt(at)) = card.dossier.0.kind { Some(Time(at)) } else { None }
    }

    /// The last revocation that this log or a lost one has committed, and when.
    pub(crate) fn last_commit(&self) -> Option<(u64, Time)> {
        let mut numbers = (1..=self.revocations.latest()).rev();
        numbers.find_map(|number| Some((number, self.first_commit(self.revocations.get(number)?.request)?)))
    }

    /// Releases before 0.3.0 made no such cards.
    pub(super) fn witness_commits(&mut self) {
        for number in 1..=self.revocations.committed() {
            let commit = self
                .revocations
                .get(number)
                .and_then(|it| Some((commit_card_id(it.request), it.committed_at?)));
            if let Some((id, at)) = commit.filter(|(id, _)| self.directory.keyless_card(*id).is_none()) {
                self.witness(id, Kind::CommittedAt(at.0));
            }
        }
    }

    /// Release 0.1.0 counted no revisions. So a backup from then, once upgraded, gives an old fact the revision that the
    /// true upgrade gave a later one.
    pub(crate) fn is_later_at_same_revision(&self, card: &pb::DeviceCard) -> bool {
        let Ok(id) = DeviceId::parse(&card.device) else { return false };
        let (directory, said) =
            (&self.directory, || self.keys.dossiers.open_dossier(id, &card.sealed_dossier).ok());
        if let Some(index) = directory.devices().by_id(id) {
            let known = &directory.devices()[index];
            let is_reinvited = |said: pb::Dossier| matches!(said.kind, Some(Kind::Device(it)) if Time(it.issued_at) > known.issue.at);
            return known.keys.is_none()
                && directory.revision(index) == card.revision
                && said().is_some_and(is_reinvited);
        }
        directory.keyless_card(id.0).is_some_and(|known| {
            matches!(known.dossier.0.kind, Some(Kind::Operator(_) | Kind::Relay(_)))
                && known.revision == card.revision
                && said().is_some_and(|said| said != known.dossier.0)
        })
    }

    pub(super) fn kind_on(&self, card: [u8; 16]) -> Option<&Kind> {
        self.directory.keyless_card(card)?.dossier.0.kind.as_ref()
    }

    pub(super) fn witness(&mut self, id: [u8; 16], kind: Kind) {
        let dossier = pb::Dossier { kind: Some(kind) };
        let is_news = self.directory.keyless_card(id).is_none_or(|known| known.dossier.0 != dossier);
        if is_news {
            self.directory.set_keyless_card(id, dossier, None);
        }
    }

    pub(super) fn adopt_card(&mut self, card: &pb::DeviceCard) {
        let Ok(id) = DeviceId::parse(&card.device) else { return };
        if !self.directory.lacks_card(card) {
            return;
        }
        let opened = self.keys.dossiers.open_dossier(id, &card.sealed_dossier).unwrap_or_default();
        let adopted = match &opened.kind {
            Some(Kind::Operator(dossier)) => self.adopt_operator(dossier),
            Some(Kind::Relay(dossier)) => self.adopt_relay(RelayId(id.0), dossier),
            Some(Kind::Audit(dossier)) => self.adopt_entry(id.0, dossier),
            Some(Kind::Mission(dossier)) => self.adopt_rule(dossier),
            Some(Kind::Memberships(list)) => self.directory.adopt_long_list(list, &mut self.operators),
            Some(Kind::Person(person)) => {
                self.people.set(person);
                Some(())
            }
            Some(Kind::CommittedAt(_) | Kind::LoggedBy(_) | Kind::RequestIsJudged(_) | Kind::Author(_)) => {
                Some(())
            }
            Some(Kind::ListHeldUpAt(_)) => Some(()),
            Some(Kind::Operation(_) | Kind::Plan(_)) => {
                self.operations.take_card(id.0, &opened);
                Some(())
            }
            Some(Kind::Setback(step)) => {
                self.directory.dates.adopt(step);
                Some(())
            }
            Some(Kind::Lag(_) | Kind::Offset(_) | Kind::Answer(_) | Kind::Grounds(_)) => Some(()),
            Some(Kind::RosterFault(_) | Kind::Server(_) | Kind::Syncs(_)) => Some(()),
            Some(Kind::LeftMission(name)) => {
                self.directory.adopt_mission(name);
                Some(())
            }
            Some(Kind::Device(dossier)) => {
                return self.directory.adopt_card(card, Some(dossier), &self.keys.names, &mut self.operators);
            }
            None => return self.directory.adopt_card(card, None, &self.keys.names, &mut self.operators),
        };
        if adopted.is_none() {
            return;
        }
        // A relay may have been written off during the hearing, which its card must go on saying.
        let relay = RelayId(id.0);
        let is_outdated = matches!(&opened.kind, Some(Kind::Relay(said))
            if said.duty() != pb::Duty::WrittenOff && self.roster.relays[&relay].duty == Duty::WrittenOff);
        self.directory.skip_to(card.number);
        let is_step = matches!(opened.kind, Some(Kind::Lag(_) | Kind::Offset(_)));
        self.directory.set_keyless_card(id.0, opened, Some(card.revision));
        if is_outdated {
            self.witness_relay(relay);
        } else if is_step {
            self.index_steps();
        }
    }

    fn adopt_entry(&mut self, id: [u8; 16], dossier: &pb::AuditDossier) -> Option<()> {
        let request = RequestId::parse(&dossier.request).ok();
        let revocation = request.and_then(|request| self.revocations.number_of(request));
        self.directory.sync_dates.take(self.audit.adopt(id, dossier, revocation)?);
        if let Some(number) = revocation.filter(|_| dossier.by_operator) {
            self.revocations.set_reason(number, &dossier.reason);
        }
        Some(())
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
        self.operators.set(&operator, &dossier.missions);
        Some(())
    }

    fn adopt_rule(&mut self, dossier: &pb::MissionDossier) -> Option<()> {
        let rule = Rule {
            talk: *TALKS.get(dossier.talk as usize)?,
            until: dossier.until.map(Time),
            term: Duration::from_millis(dossier.term_ms),
            issue: Issue { by: self.operators.reserve(&dossier.issuer), at: Time(dossier.issued_at) },
        };
        let fill = dossier.fill.as_deref().map_or(Ok(Fill::Named), str::parse).ok()?;
        let mission = self.directory.set_rule(&dossier.name.as_str().into(), rule);
        self.directory.set_fill(mission, fill);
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
        if dossier.is_no_witness {
            self.roster.drop_witnesses(&[id]);
        }
        Some(())
    }
}

/// By their numbers in a dossier.
const ROLES: [Role; 4] = [Role::Viewer, Role::Issuer, Role::Revoker, Role::Admin];
const TALKS: [Talk; 4] = [Talk::None, Talk::Leads, Talk::All, Talk::Announce];

/// Of the card that exists once the revocation is committed.
pub(crate) fn commit_card_id(request: RequestId) -> [u8; 16] {
    Hash::of(&[b"postern/1/commit-id", &request.0]).first_half()
}
