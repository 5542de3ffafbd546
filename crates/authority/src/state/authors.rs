//! Who last changed a mission's end or a device's id, which their own records do not say.
//!
//! It is stored only on keyless cards, so it outlasts a restore.

use postern_wire::pb::author_dossier::Of;
use postern_wire::pb::dossier::Kind;
use postern_wire::{Time, pb};

use super::State;
use super::operators::Issue;

impl State {
    pub(crate) fn authors(&self) -> impl Iterator<Item = (&Of, Issue)> {
        self.directory.keyless_dossiers().filter_map(|dossier| match &dossier.kind {
            Some(Kind::Author(pb::AuthorDossier { of: Some(of), issue: Some(it) })) => {
                Some((of, Issue { by: self.operators.by_id(&it.issuer), at: Time(it.at) }))
            }
            _ => None,
        })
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
        let id = match &dossier.of {
            Some(Of::Mission(name)) => self.card_id(b"postern/1/earlier-ends-id", name),
            Some(Of::Device(name)) => self.card_id(b"postern/1/earlier-ids-id", name),
            None => return,
        };
        self.directory.set_keyless_card(id, pb::Dossier { kind: Some(Kind::Author(dossier)) }, None);
    }
}
