//! What operators' changes have replaced, where a stolen key's must be put back and nothing else keeps the old value.
//!
//! It is stored only on keyless cards, so it outlasts a restore.

use postern_wire::pb::dossier::Kind;
use postern_wire::pb::overwritten_dossier::Of;
use postern_wire::pb::{Overwriting, OverwrittenDossier, PersonDossier};

use super::State;
use super::directory::Rule;
use super::operators::Issue;

const CHANGES_MAX: usize = 16;

impl State {
    pub(crate) fn overwritten(&self) -> impl Iterator<Item = &OverwrittenDossier> {
        self.directory.keyless_dossiers().filter_map(|dossier| match &dossier.kind {
            Some(Kind::Overwritten(it)) => Some(it),
            _ => None,
        })
    }

    /// Call it before the rule is set.
    pub(super) fn note_new_end(&mut self, mission: &str, new: &Rule, issue: Issue) {
        let missions = self.directory.missions();
        let Some(mission) = missions.by_name(mission).map(|it| &missions[it]) else { return };
        if let Some(old) = mission.rule.filter(|old| old.until != new.until) {
            let replaced = Overwriting { until: old.until.map(|it| it.0), ..Default::default() };
            self.note_overwriting(Of::Mission(mission.name.to_string()), replaced, issue);
        }
    }

    /// Call it before the record is set. A joiner's first id replaces nothing.
    pub(super) fn note_new_person(&mut self, new: &PersonDossier, issue: Issue) {
        let PersonDossier { id, listed_as, .. } = self.people.of(&new.device).cloned().unwrap_or_default();
        if (&id, &listed_as) != (&new.id, &new.listed_as)
            && self.directory.devices().by_name(&new.device).is_some()
        {
            let replaced = Overwriting { id, listed_as, ..Default::default() };
            self.note_overwriting(Of::Device(new.device.clone()), replaced, issue);
        }
    }

    fn note_overwriting(&mut self, of: Of, replaced: Overwriting, issue: Issue) {
        if self.directory.is_replaying_release {
            return;
        }
        let mut changes =
            match self.directory.keyless_card(self.id_of(&of)).and_then(|it| it.dossier.0.kind.as_ref()) {
                Some(Kind::Overwritten(known)) => known.changes.clone(),
                _ => Vec::new(),
            };
        let (issuer, is_full) = (self.operators.id(issue.by).to_bytes(), changes.len() >= CHANGES_MAX);
        match changes.last_mut() {
            // So no key can push out what it has itself replaced.
            Some(last) if is_full && last.issuer == issuer => last.at = issue.at.0,
            _ => {
                changes.drain(..usize::from(is_full));
                changes.push(Overwriting { issuer, at: issue.at.0, ..replaced });
            }
        }
        self.set_overwritten(OverwrittenDossier { of: Some(of), changes });
    }

    pub(super) fn set_overwritten(&mut self, dossier: OverwrittenDossier) {
        if let Some(id) = dossier.of.as_ref().map(|of| self.id_of(of)) {
            self.witness(id, Kind::Overwritten(dossier));
        }
    }

    fn id_of(&self, of: &Of) -> [u8; 16] {
        match of {
            Of::Mission(name) => self.card_id(b"postern/1/earlier-ends-id", name),
            Of::Device(name) => self.card_id(b"postern/1/earlier-ids-id", name),
        }
    }
}
