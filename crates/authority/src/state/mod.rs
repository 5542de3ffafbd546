//! The replicated state. It depends on the log alone, so every node's is the same.
//!
//! Each part imports only those before it: `table` and `measures`; `keys`, `operators`, `roster`, `clearances` and
//! `audit`; `revocations` and `directory`; `change`. What spans parts is a method of [`State`], here or in
//! `restrict` and `keyless_cards`.

mod audit;
mod authors;
mod blind_dates;
mod change;
mod clearances;
mod directory;
mod doubts;
mod grounds;
mod keyless_cards;
mod keys;
mod measures;
mod operations;
mod operators;
mod origins;
mod people;
mod records;
pub(crate) mod released;
mod restore;
mod restrict;
mod revocations;
mod roster;
mod servers;
mod steps;
mod supports;
mod syncs;
mod table;
mod touched;

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{AuditEntry, Role};
use postern_wire::{Floor, Hash, RelayId, Signable, Time, TimeBounds, pb};
use serde::{Deserialize, Serialize};

use audit::{Audit, AuditOrder};
pub(crate) use change::{Change, Entry};
pub(crate) use clearances::Clearance;
use clearances::Clearances;
pub(crate) use clearances::Lapse;
pub(crate) use directory::*;
pub(crate) use doubts::Doubt;
pub(crate) use grounds::Grounds;
pub(crate) use keyless_cards::commit_card_id;
use keys::KeyRecords;
pub(crate) use keys::{Keys, NextKey};
pub(crate) use measures::{describe, measure, subjects};
use operations::Operations;
pub(crate) use operations::{Hold, Name, Operation, Outcome, Progress, Run, What};
pub(crate) use operators::{Issue, Operator, OperatorIndex, Operators, ROOT_OPERATOR, UNKNOWN_OPERATOR};
pub(crate) use origins::Origin;
pub(crate) use records::{Detail, GIVEN_UP, Line, Record, Verb};
pub use released::marks::Marks;
use restore::Restore;
pub(crate) use restrict::closes;
pub(crate) use revocations::{Order, Revocation};
use revocations::{RevocationRecords, Revocations};
pub(crate) use roster::{Duty, Relay, Roster, relay_id};
pub(crate) use steps::{GivenTime, Lag, Steps};
pub(crate) use supports::{Releases, Resumptions, Suspects, Undoing};
use table::Table;
pub(crate) use touched::Issued;
use touched::Touched;

use crate::{FormatError, Genesis};

/// Where the succession of leaders and checkpoints stands.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lead {
    reign: u64,
    serial: u64,
    pub checkpoint: u64,
    pub time: TimeBounds,
    nonce_root: Hash,
    /// Whether any checkpoint has ever answered a nonce.
    pub has_leased: bool,
}

pub(crate) struct State {
    pub lead: Lead,
    /// See [`Change::Rank`].
    pub rank: u64,
    /// See [`Change::NoteSaved`].
    pub saved_checkpoints: BTreeMap<RelayId, u64>,
    pub keys: Keys,
    pub operators: Operators,
    pub roster: Roster,
    pub revocations: Revocations,
    pub directory: Directory,
    pub people: people::People,
    /// See [`Change::TagGrants`].
    pub has_tagged_grants: bool,
    /// Whether the grants of release 0.3.0 have been issued again where their senders are outsiders.
    has_marked_outsiders: bool,
    pub audit: Audit,
    reserved_places: released::places::ReservedPlaces,
    pub touched: Touched,
    is_replaying_release: bool,
    pub restore: Restore,
    pub clearances: Clearances,
    pub operations: Operations,
    /// Until a leader has converted them.
    pub marks: Marks,
    pub steps: Steps,
}

/// The state without its indexes, as a snapshot stores it. It shares nearly all of its memory with the state.
///
/// Its stored fields, and the types in them, are the layout of release 0.3.0. New state goes into [`Version7`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Image {
    lead: Lead,
    rank: u64,
    keys: KeyRecords,
    invite_epoch: u32,
    next_key: Option<NextKey>,
    operators: Operators,
    operator_limits: operators::Limits,
    roster: Roster,
    revocations: RevocationRecords,
    recovered_revocations: BTreeSet<u64>,
    directory: DirectoryRecords,
    directory_additions: DirectoryAdditions,
    has_tagged_grants: bool,
    audit: Table<AuditEntry>,
    audit_order: AuditOrder,
    /// Absent in a released snapshot.
    touched: Option<Touched>,
    clearances: Clearances,
    restore: Restore,
    /// These are stored after the rest.
    #[serde(skip)]
    pub version_4: Version4,
    #[serde(skip)]
    pub version_5: Version5,
    #[serde(skip)]
    pub version_6: Version6,
    #[serde(skip)]
    pub version_7: Version7,
}

/// What a snapshot of version 4 stores beyond one of version 3. An earlier snapshot opens with the default.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Version4 {
    testimony_parts: Vec<bytes::Bytes>,
    has_marked_outsiders: bool,
    joinings: Joinings,
    earlier_issues: EarlierIssues,
    marks: Marks,
    /// Unread, since each has a card.
    _lags: Vec<Lag>,
    dates: Dates,
    _time_set_at: Option<Time>,
    newly_dropped_witnesses: usize,
}

/// The same for version 5.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Version5 {
    audit_jumps: audit::Jumps,
    versions_read: directory::VersionsRead,
    saved_checkpoints: BTreeMap<RelayId, u64>,
    ruled_anew: BTreeSet<MissionIndex>,
}

/// And what one of version 6 stores beyond that.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Version6 {
    arrivals: directory::Arrivals,
}

/// And one of version 7.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Version7 {
    operations: Operations,
    /// One for each entry of the audit trail. An earlier snapshot has none.
    records: Table<Record>,
    remainders: Remainders,
}

impl Image {
    pub(crate) fn with(self, version_4: Version4, version_5: Version5, version_6: Version6) -> Self {
        Self { version_4, version_5, version_6, ..self }
    }

    pub(crate) fn with_version_7(self, version_7: Version7) -> Self {
        Self { version_7, ..self }
    }
}

impl State {
    pub(crate) fn from_genesis(genesis: &Genesis) -> Result<Self, FormatError> {
        let mut operators = Operators::default();
        for (name, key) in [("(root key)", genesis.root), (&genesis.operator_name, genesis.operator_key)] {
            let (name, role) = (name.to_owned(), Role::Admin);
            operators.set(
                &Operator { name, key, role, expires_at: None, added_by: ROOT_OPERATOR, revoked: None },
                &[],
            );
        }
        Self::from_image(Image {
            keys: genesis.into(),
            operators,
            roster: Roster::new(genesis.authorities.clone()),
            directory: DirectoryRecords::new(genesis.partitions),
            ..Image::default()
        })
    }

    pub(crate) fn from_image(mut image: Image) -> Result<Self, FormatError> {
        image.directory.check(&image.directory_additions)?;
        image.operators.limits = image.operator_limits;
        image.operators.reinstate_root();
        image.roster.newly_dropped = image.version_4.newly_dropped_witnesses;
        let (order, jumps) = (image.audit_order, image.version_5.audit_jumps);
        let audit =
            Audit::open(image.audit, image.version_7.records, order, jumps).ok_or(FormatError::Dangling)?;
        let mut keys = Keys::open(image.keys, image.invite_epoch, image.next_key)?;
        keys.retire_before(image.roster.oldest_signer);
        let mut revocations = Revocations::open(image.revocations, image.recovered_revocations);
        revocations.testimony_parts = image.version_4.testimony_parts;
        let mut directory = Directory::open(image.directory, image.directory_additions, &keys.names);
        audit.records.iter().for_each(|it| directory.sync_dates.take(it));
        directory.dates = image.version_4.dates;
        directory.versions_read = image.version_5.versions_read;
        directory.ruled_anew = image.version_5.ruled_anew;
        directory.arrivals = image.version_6.arrivals;
        directory.remainders = image.version_7.remainders;
        let (devices, grants) = (directory.devices().len(), directory.grants().len());
        directory.remainders.is_within(devices, grants).then_some(()).ok_or(FormatError::Dangling)?;
        directory.joinings = image.version_4.joinings;
        directory.earlier_issues = image.version_4.earlier_issues;
        for (number, revocation) in (1..).map_while(|number| Some((number, revocations.get(number)?))) {
            image.operators.has_index(revocation.issue.by).then_some(()).ok_or(FormatError::Dangling)?;
            let act = Act { key: image.operators.id(revocation.issue.by), at: revocation.issue.at };
            revocation
                .measures()
                .iter()
                .for_each(|it| directory.recall_holds(it, number, act, revocations.is_recovered(number)));
        }
        let touched = image.touched.unwrap_or_else(|| Touched::recall(&directory));
        touched.is_within(directory.devices().len()).then_some(()).ok_or(FormatError::Dangling)?;
        let mut operations = image.version_7.operations;
        directory.keyless_cards().for_each(|(card, dossier)| operations.take_card(card, dossier));
        Ok(Self {
            lead: image.lead,
            rank: image.rank,
            saved_checkpoints: image.version_5.saved_checkpoints,
            keys,
            operators: image.operators,
            roster: image.roster,
            revocations,
            people: people::People::open(directory.keyless_dossiers()),
            steps: Steps::open(directory.keyless_dossiers()),
            directory,
            has_tagged_grants: image.has_tagged_grants,
            has_marked_outsiders: image.version_4.has_marked_outsiders,
            audit,
            reserved_places: Default::default(),
            touched,
            is_replaying_release: false,
            restore: image.restore,
            clearances: image.clearances,
            operations,
            marks: image.version_4.marks,
        })
    }

    pub(crate) fn image(&self) -> Image {
        let (directory, directory_additions) = self.directory.store();
        Image {
            lead: self.lead.clone(),
            rank: self.rank,
            keys: self.keys.records(),
            invite_epoch: self.keys.invite_epoch,
            next_key: self.keys.next.clone(),
            operators: self.operators.clone(),
            operator_limits: self
                .operators
                .limits
                .clone()
                .into_iter()
                .filter(|(_, it)| !it.is_empty())
                .collect(),
            roster: self.roster.clone(),
            revocations: self.revocations.records.clone(),
            recovered_revocations: self.revocations.recovered.clone(),
            directory,
            directory_additions,
            has_tagged_grants: self.has_tagged_grants,
            audit: self.audit.entries.clone(),
            audit_order: self.audit.order.clone(),
            touched: Some(if self.is_replaying_release {
                Touched::recall(&self.directory)
            } else {
                self.touched.clone()
            }),
            clearances: self.clearances.clone(),
            restore: self.restore.clone(),
            version_5: Version5 {
                audit_jumps: self.audit.jumps.clone(),
                versions_read: self.directory.versions_read.clone(),
                saved_checkpoints: self.saved_checkpoints.clone(),
                ruled_anew: self.directory.ruled_anew.clone(),
            },
            version_6: Version6 { arrivals: self.directory.arrivals.clone() },
            version_7: Version7 {
                operations: self.operations.clone(),
                records: self.audit.records.clone(),
                remainders: self.directory.remainders.clone(),
            },
            version_4: Version4 {
                testimony_parts: self.revocations.testimony_parts.clone(),
                has_marked_outsiders: self.has_marked_outsiders,
                joinings: self.directory.joinings.clone(),
                earlier_issues: self.directory.earlier_issues.clone(),
                marks: self.marks.clone(),
                _lags: Vec::new(),
                _time_set_at: None,
                dates: self.directory.dates.clone(),
                newly_dropped_witnesses: self.roster.newly_dropped,
            },
        }
    }

    /// Returns whether the entry counted. `version` is that of its format.
    pub(crate) fn apply(&mut self, entry: &Entry, version: u8) -> bool {
        let in_present_reign = entry.reign == self.lead.reign;
        if entry.serial == 0 && !in_present_reign {
            self.directory.imports.discard_all_staged();
        } else if !in_present_reign || entry.serial != self.lead.serial + 1 {
            return false;
        }
        (self.lead.reign, self.lead.serial) = (entry.reign, entry.serial);
        self.restore.is_from_backup = false;
        // A released snapshot has no such record either, and all nodes must agree.
        if std::mem::replace(&mut self.is_replaying_release, version < 3) && version >= 3 {
            self.touched = Touched::recall(&self.directory);
        }
        let apply = match version {
            1 => released::change_of_version_1,
            2 => released::change_of_version_2,
            3 => released::change_of_version_3,
            _ => Self::change,
        };
        self.directory.is_replaying_release = version < 4;
        for change in &entry.changes {
            let before = (self.directory.devices().len(), self.directory.grants().len());
            apply(self, change);
            self.touched.note(change, &self.directory, before);
            match change {
                // A released snapshot has no jumps.
                _ if version < 5 => {}
                Change::Close => self.audit.note_closing(),
                Change::Reopen { until, .. } => self.audit.note_reopening(*until),
                _ => {}
            }
        }
        let is_adoption = |it: &Change| {
            matches!(it, Change::AdoptCard(_) | Change::AdoptRevocation(_) | Change::KeepRevocations(..))
        };
        if version < 7 || entry.changes.iter().any(is_adoption) {
            self.reserved_places = Default::default();
        }
        self.directory.is_replaying_release = false;
        self.directory.write_long_lists(&self.operators);
        true
    }

    /// This state's floor, if it follows from `old`. The state may be a seized leader's snapshot, whose hashes prove
    /// nothing until each has been traced back to the old one.
    pub(crate) fn floor_above(&self, old: Floor) -> Option<Floor> {
        let revocation = self.revocations.committed();
        let hash = self.revocations.get(revocation).map(|last| last.hash).unwrap_or_default();
        let new = Floor { signer: self.keys.epoch(), revocation, hash };
        let next_hash = |previous: Hash, number| {
            let signed = &self.revocations.get(number)?.signed.0;
            let follows = pb::Revocation::unverified(signed).ok()?.previous_hash == previous.0[..];
            follows.then(|| Hash::of(&[&signed.payload]))
        };
        let leads_here = |number, from| (number + 1..=revocation).try_fold(from, next_hash) == Some(hash);
        (new > old && old.is_met(self.keys.ring(), new.signer, leads_here)).then_some(new)
    }

    pub(crate) fn meets(&self, floor: Floor) -> bool {
        floor.is_met(self.keys.ring(), self.keys.epoch(), |number, hash| {
            self.revocations.starts_with(number, &hash.0)
        })
    }

    /// See [`pb::Checkpoint::is_reissuing`]. The entry that notes an inherited fill's author signs its leads' grants anew.
    fn is_reissuing(&self) -> bool {
        !self.has_tagged_grants
            || self.directory.count_outdated() > 0
            || !self.directory.remainders.is_empty()
            || self.directory.missions().filled().any(|it| self.author_of_fill(it).is_none())
    }

    /// Means something only straight after a [`Change::Checkpoint`].
    pub(crate) fn checkpoint(&self) -> pb::Checkpoint {
        pb::Checkpoint {
            number: self.lead.checkpoint,
            time_early: self.lead.time.early.0,
            time_late: self.lead.time.late.0,
            revocation: self.revocations.latest(),
            revocation_hash: self.revocations.hash().to_bytes(),
            placement_epoch: self.roster.epoch(),
            effective_epoch: self.roster.effective_epoch,
            directory: self.directory.number(),
            nonce_root: self.lead.nonce_root.to_bytes(),
            rank: self.rank,
            pending: self.revocations.latest() - self.revocations.committed(),
            is_reissuing: self.is_reissuing(),
            utc_offset_ms: self.steps.utc_offset().as_millis() as u64,
            stepped_ms: self.steps.sum_forward().as_millis() as u64,
        }
    }

    fn change(&mut self, change: &Change) {
        let Self { lead, keys, operators, roster, revocations, directory, restore, clearances, .. } = self;
        match change {
            Change::SkipNumbers { checkpoint, directory: number } => {
                lead.checkpoint = lead.checkpoint.max(*checkpoint);
                directory.resume_numbers(*number);
            }
            Change::Checkpoint { time, nonce_root, has_holders } => {
                lead.checkpoint += 1;
                (lead.time, lead.nonce_root) = (*time, *nonce_root);
                lead.has_leased |= has_holders;
                roster.newly_dropped = 0;
            }
            Change::Commit { revocation, epoch, at } => {
                roster.take_effect(*epoch);
                self.commit_revocations(*revocation, *at);
            }
            Change::NoteSaved(saved) => self.saved_checkpoints.extend(saved.iter().copied()),
            Change::Rank(rank) => self.rank = self.rank.max(*rank),
            Change::Restrict(order) => self.restrict(order),
            Change::Testimony { revocation, relay, testimony } => {
                revocations.add_testimony(*revocation, *relay, testimony);
            }
            Change::TestimonyPart { revocation, relay, index, more, bytes } => {
                revocations.add_testimony_part((*revocation, *relay), *index, *more, bytes);
            }
            Change::Clear(new) => clearances.add(new, revocations.committed()),
            Change::Outage { until } => {
                let (from, after_revocation) = (lead.time.early, revocations.committed());
                let lapse = Lapse { from, to: *until, after_revocation, spared: BTreeSet::new() };
                let keepers = |partition| roster.keepers(partition).map(move |it| (relay_id(it), partition));
                clearances.add_outage(lapse, lead.checkpoint, (0..directory.partitions()).flat_map(keepers));
            }
            Change::RuleOut { relay, checkpoint } => clearances.rule_out(*relay, *checkpoint),
            Change::Issue(batch) => directory.issue(batch),
            Change::Stage { import, batch } => directory.imports.stage(*import, batch.clone()),
            Change::Activate { import } => directory.imports.activate(*import),
            Change::Discard { import } => directory.imports.discard(*import),
            Change::Advance => directory.advance(),
            Change::SetEdgesAnEntry(most) => directory.remainders.edges_an_entry = Some((*most).max(1)),
            Change::WorkOffRemainder => self.work_off_remainder(),
            Change::Reinvite { device, issue, expires_at } => {
                directory.reinvite(*device, *issue, *expires_at)
            }
            Change::Enrol { device, keys, invite_expiry, at } => {
                directory.enrol(*device, *keys, *invite_expiry, *at)
            }
            Change::RaiseVersion { device, key, reads } => directory.raise_version(*device, *key, *reads),
            Change::Replace { old, new, issue, invite_expiry } => {
                directory.replace(*old, *new, *issue, *invite_expiry, lead.time.early);
                self.pass_on_suspended_memberships(*new, issue.at);
            }
            Change::InviteRelay(id, relay) => {
                roster.invite(*id, relay);
                self.witness_relay(*id);
            }
            Change::EnrolRelay(id, key) => {
                roster.enrol(*id, *key);
                self.witness_relay(*id);
            }
            Change::SetDuty(id, duty) => {
                roster.set_duty(*id, *duty);
                self.witness_relay(*id);
            }
            Change::SetAddress(id, address) => {
                roster.set_address(*id, address);
                self.witness_relay(*id);
            }
            Change::DropWitnesses(relays) => {
                roster.newly_dropped += relays.iter().filter(|relay| roster.is_witness(**relay)).count();
                roster.drop_witnesses(relays);
                relays.iter().for_each(|relay| self.witness_relay(*relay));
            }
            Change::Place(signed) => roster.place(&signed.0),
            Change::SetAuthorities(authorities) => {
                roster.authorities.clone_from(authorities);
                roster.new_bulletin(lead.time.late);
            }
            Change::SetOperator(operator) => self.set_operator(operator, &[]),
            Change::SetLimitedOperator(operator, missions) => self.set_operator(operator, missions),
            Change::Regroup(moves, issue) => directory.regroup(moves, *issue),
            Change::SetRule(mission, rule) => {
                self.set_rule(mission, *rule, &Rearrangement::default().ignoring_fills())
            }
            Change::FollowRules { devices, now } => {
                devices.iter().for_each(|device| directory.follow_rules(*device, *now))
            }
            Change::EndEdges(ending) => self.end_edges(ending),
            Change::Rearrange { change, order, now } => {
                self.rearrange(&change.clone().ignoring_fills(), order, *now)
            }
            Change::Retime { rules, order, now } => {
                self.rearrange(&Rearrangement::retiming(rules).ignoring_fills(), order, *now)
            }
            Change::SetRuleInPart { part, order, now } => {
                self.rearrange(&part.rearrangement().ignoring_fills(), order, *now)
            }
            Change::RearrangeInPart { part, order, now } => {
                self.rearrange_in_part(&part.rearrangement().ignoring_fills(), order, *now)
            }
            Change::RearrangeAndFill { part, filling, order, now } => {
                self.rearrange_in_part(&part.with(filling), order, *now)
            }
            Change::SyncGrants { cuts, order, now } => self.sync_grants(cuts, order, *now),
            Change::Relist { change, order, now } => self.relist(change, order, *now),
            Change::Release(order) => self.release(order),
            Change::AddDormantGrants { holding, now } => {
                holding.iter().for_each(|grant| directory.add_dormant_grant(*grant, *now))
            }
            Change::TagGrants => {
                directory.outdate_live_grants();
                self.has_tagged_grants = true;
            }
            Change::Renew { grants, not_after, issue } => {
                grants.iter().for_each(|grant| directory.renew_explicitly(*grant, *not_after, *issue))
            }
            Change::AnnounceSigner(next) => keys.announce(next),
            Change::UseSigner => {
                keys.use_next();
                roster.new_bulletin(lead.time.late);
            }
            Change::RetireBefore(epoch) => {
                roster.oldest_signer = roster.oldest_signer.max(*epoch);
                keys.retire_before(*epoch);
                roster.new_bulletin(lead.time.late);
            }
            Change::Record(line) => self.add_to_audit(line, true),
            Change::Audit(words, request) => {
                let record = released::sentences::record(words);
                self.add_to_audit(&Line { record, words: words.clone(), request: *request }, false)
            }
            Change::AdoptSigner(card) => keys.adopt(&card.0),
            Change::AdoptBulletin(bulletin) => {
                roster.oldest_signer = roster.oldest_signer.max(bulletin.0.oldest_signer);
                keys.retire_before(roster.oldest_signer);
                roster.bulletin_number = roster.bulletin_number.max(bulletin.0.number);
            }
            Change::AdoptEffectiveEpoch(epoch) => roster.take_effect(*epoch),
            Change::AdoptRevocation(signed) => self.adopt_revocation(&signed.0),
            Change::AdoptCard(card) => self.adopt_card(&card.0),
            Change::AdoptGrant(grant) => directory.adopt_grant(&grant.0, operators, lead.time.late),
            Change::Identify { people, overrules, issue } => {
                people.iter().for_each(|person| self.identify(&person.0, *overrules, *issue))
            }
            Change::Upgrade => {
                directory.withhold_numbers();
                if !directory.is_replaying_release && !std::mem::replace(&mut self.has_marked_outsiders, true)
                {
                    directory.outdate_outsiders_grants();
                }
                released::upgrade(self);
            }
            Change::WitnessCommits => self.witness_commits(),
            Change::SetBack(step) => {
                directory.set_back(*step, (1..).map_while(|number| Some(revocations.get(number)?.issue.at)));
                self.witness_setback(*step);
                self.end_lags_by(step.to);
            }
            Change::SetAuthors(all) => all.iter().for_each(|it| self.set_author(it.0.clone())),
            Change::NoteLag(lag) => self.note_lag(lag.dossier(false)),
            Change::BoundBlindDates { by } => self.bound_blind_dates(*by),
            Change::NoteAnswer(key, request, answer) => self.note_answer(*key, *request, &answer.0),
            Change::BeginPart(attempt) => self.begin_part(*attempt),
            Change::EndPart(attempt) => self.end_part(*attempt),
            Change::RedateRegrants => directory.redate_regrants(),
            Change::NotePlan(plan) => self.note_plan(&plan.0),
            Change::NoteRosterFault(fault) => self.note_roster_fault(&fault.0),
            Change::MarkServers(names, issue) => names.iter().for_each(|name| self.mark_server(name, *issue)),
            Change::NoteListed(names) => names.iter().for_each(|name| self.note_listed(name)),
            Change::NoteSyncs(syncs) => self.note_syncs(&syncs.0),
            Change::NoteGap(gap) => self.note_lag(gap.dossier(true)),
            Change::SetUtcOffset { at, offset, founded_at } => self.set_utc_offset(*at, *offset, *founded_at),
            Change::NoteLeavers(notes) => {
                notes.iter().for_each(|(device, by)| self.note_leaver(device, by.clone()))
            }
            Change::Close => restore.close(),
            Change::Brake(mark) => self.marks.add(mark),
            Change::LiftBrake(marks) => self.marks.lift(marks),
            Change::SetOperation(operation) => self.set_operation(operation.clone()),
            Change::AdvanceOperation(id, progress) => self.advance_operation(*id, progress),
            Change::NoteHeldUpList(asker, list, at) => self.note_held_up_list(*asker, *list, *at),
            Change::ResumeDeliveries => self.operations.await_resumption = false,
            Change::WitnessOperator(index) => self.witness_operator(*index),
            Change::Settle(stamps) => stamps.iter().for_each(|stamp| self.settle(*stamp)),
            Change::EndDeferred => self.end_first_deferred(),
            Change::Believe { key, at } => restore.believe(*key, *at),
            Change::Misled => restore.is_misled = true,
            Change::Resume => restore.resumed_at_key = restore.is_closed.then_some(keys.newest()),
            Change::KeepRevocations(count, adopted) => self.keep_revocations(*count, adopted),
            Change::Republish(items) => items.iter().for_each(|item| directory.republish(*item)),
            Change::Reopen { until, spared } => {
                let (from, after_revocation) = (lead.time.early, revocations.committed());
                let spared = spared.iter().copied().collect();
                clearances.lapses.push(Lapse { from, to: *until, after_revocation, spared });
                restore.reopen(directory.number(), *until);
                // A sender may keep an edition from the lost log, and a relay an order that it admitted. All are issued
                // at once, so that no checkpoint calls a directory current that lacks them.
                let outdated = directory.count_outdated();
                directory.outdate_live_grants();
                directory.reissue_since(outdated);
                // A relay may have a lost log's bulletin under the present number.
                roster.new_bulletin(*until);
                self.resume_remainders(*until);
            }
            Change::RotateSigner { .. }
            | Change::VoidInvites
            | Change::NoteTimeSet(_)
            | Change::SetInviteKey(..)
            | Change::Lapse { .. }
            | Change::SetRecovering(_) => {}
        }
    }
}
