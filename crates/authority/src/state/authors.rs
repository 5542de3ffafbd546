//! Who last changed a mission's end or fill, or a device's id or zone, which their own records do not say.
//!
//! It is stored only on keyless cards, so it outlasts a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_wire::pb::author_dossier::Of;
use postern_wire::pb::dossier::Kind;
use postern_wire::{Time, pb};

use super::State;
use super::directory::{DeviceIndex, MissionIndex};
use super::operators::Issue;
use super::records::{Detail, Record, Setting};

impl State {
    pub(crate) fn authors(&self) -> impl Iterator<Item = (&Of, Issue)> {
        self.directory.keyless_dossiers().filter_map(|dossier| self.author_in(dossier))
    }

    pub(crate) fn author_of_fill(&self, mission: MissionIndex) -> Option<Issue> {
        self.author(&Of::Fill(self.directory.missions()[mission].name.to_string()))
    }

    /// The missions that an earlier release has filled, whether or not they still are.
    pub(crate) fn inherited_fills(&self) -> impl Iterator<Item = MissionIndex> {
        let all = BTreeSet::from_iter(self.directory.missions().filled().chain(self.once_filled()));
        all.into_iter().filter(|it| self.author_of_fill(*it).is_none())
    }

    fn once_filled(&self) -> impl Iterator<Item = MissionIndex> {
        self.fillings().filter(|(.., fills)| *fills).map(|it| it.0)
    }

    /// What earlier releases have set for each mission, the newest first.
    fn old_settings(&self) -> impl Iterator<Item = (MissionIndex, &Record, &Setting)> {
        self.audit.newest_first().flat_map(move |(_, record)| {
            let settings = if let Detail::Rules(all) = &record.detail { &all[..] } else { &[] };
            settings
                .iter()
                .filter_map(move |it| Some((self.directory.missions().by_name(&it.mission)?, record, it)))
        })
    }

    /// Each `--members` among those, with whether it took anyone in. A restore may bring a record back ahead of its rule,
    /// and then it does not count.
    fn fillings(&self) -> impl Iterator<Item = (MissionIndex, &Record, bool)> {
        let (missions, dates) = (self.directory.missions(), self.directory.dates());
        self.old_settings().filter_map(move |(mission, record, setting)| {
            let counts = dates.moment(record.at) <= dates.moment(missions[mission].rule?.issue.at);
            counts.then_some((mission, record, setting.fills?))
        })
    }

    /// For each rule whose card may not say so: the record that has last changed who may talk.
    pub(crate) fn untraced_talks(&self) -> impl Iterator<Item = (MissionIndex, &Record)> {
        let mut last = BTreeMap::<_, (_, _)>::new();
        for (mission, record, Setting { talk, .. }) in Vec::from_iter(self.old_settings()).into_iter().rev() {
            if last.get(&mission).is_none_or(|it| it.0 != *talk) {
                last.insert(mission, (*talk, record));
            }
        }
        let untraced =
            last.into_iter().filter(|it| !self.is_talk_traced(&self.directory.missions()[it.0].name));
        untraced.map(|(mission, (_, record))| (mission, record))
    }

    pub(crate) fn has_author_of_zone(&self, device: DeviceIndex) -> bool {
        self.author(&Of::Zone(self.directory.devices()[device].name.to_string())).is_some()
    }

    fn author(&self, of: &Of) -> Option<Issue> {
        Some(self.author_in(&self.directory.keyless_card(self.author_card_id(of))?.dossier.0)?.1)
    }

    fn author_in<'a>(&self, dossier: &'a pb::Dossier) -> Option<(&'a Of, Issue)> {
        let Some(Kind::Author(pb::AuthorDossier { of: Some(of), issue: Some(it) })) = &dossier.kind else {
            return None;
        };
        Some((of, Issue { by: self.operators.by_id(&it.issuer), at: Time(it.at) }))
    }

    pub(super) fn note_fill(&mut self, mission: &str, issue: Issue) {
        self.note_author(Of::Fill(mission.to_owned()), issue);
    }

    /// `--members` needs `--talk`. So if a restore has lost its entry, the last who said who may talk is the best guess.
    pub(super) fn note_inherited_fill(&mut self, mission: MissionIndex) {
        let logged = self.fillings().find(|it| it.0 == mission).map(|it| it.1.issue(&self.operators));
        let mission = self.directory.missions()[mission].clone();
        if let Some(issue) = logged.or(self.talk_issue(&mission.name)).or(mission.rule.map(|it| it.issue)) {
            self.note_fill(&mission.name, issue);
        }
    }

    pub(super) fn move_to_zone(&mut self, device: DeviceIndex, zone: &Arc<str>, issue: Issue) {
        let device = self.directory.devices().holder(device);
        if self.directory.move_to_zone(device, zone) || self.directory.has_untraced_zone(device) {
            self.note_author(Of::Zone(self.directory.devices()[device].name.to_string()), issue);
        }
    }

    /// Call it before the rule is set.
    pub(super) fn note_new_end(&mut self, mission: &str, until: Option<Time>, issue: Issue) {
        let missions = self.directory.missions();
        let known = missions.by_name(mission).map(|it| &missions[it]);
        if let Some(mission) = known.filter(|it| it.rule.is_some_and(|old| old.until != until)) {
            self.note_author(Of::Mission(mission.name.to_string()), issue);
        }
    }

    /// Call it before the record is set. A joiner's first id comes with the device.
    pub(super) fn note_new_person(&mut self, new: &pb::PersonDossier, issue: Issue) {
        let old = self.people.of(&new.device).cloned().unwrap_or_default();
        if (&old.id, &old.listed_as) != (&new.id, &new.listed_as)
            && self.directory.devices().by_name(&new.device).is_some()
        {
            self.note_author(Of::Device(new.device.clone()), issue);
        }
    }

    fn note_author(&mut self, of: Of, Issue { by, at }: Issue) {
        if !self.directory.is_replaying_release {
            let issue = Some(pb::Issue { issuer: self.operators.id(by).to_bytes(), at: at.0 });
            self.set_author(pb::AuthorDossier { of: Some(of), issue });
        }
    }

    /// The card gets a number even if it says the same, as it did when it listed every change.
    pub(super) fn set_author(&mut self, dossier: pb::AuthorDossier) {
        if let Some(id) = dossier.of.as_ref().map(|of| self.author_card_id(of)) {
            self.directory.set_keyless_card(id, pb::Dossier { kind: Some(Kind::Author(dossier)) }, None);
        }
    }

    fn author_card_id(&self, of: &Of) -> [u8; 16] {
        match of {
            Of::Mission(name) => self.card_id(b"postern/1/earlier-ends-id", name),
            Of::Device(name) => self.card_id(b"postern/1/earlier-ids-id", name),
            Of::Fill(mission) => self.card_id(b"postern/1/fill-author-id", mission),
            Of::Zone(device) => self.card_id(b"postern/1/zone-author-id", device),
        }
    }
}
