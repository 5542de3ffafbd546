//! The devices that rosters need not list, and those that may only lack that mark.
//!
//! A mark belongs to a name, so a server's next phone has it too. It is stored only on a keyless card, and so outlasts a
//! restore.

use postern_wire::pb::dossier::Kind;
use postern_wire::{Time, pb};

use super::State;
use super::directory::DeviceIndex;
use super::operators::Issue;

impl State {
    pub(crate) fn is_server(&self, device: DeviceIndex) -> bool {
        self.server_card(&self.directory.devices()[device].name).is_some_and(|it| it.marked.is_some())
    }

    /// Each with what has marked it.
    pub(crate) fn servers(&self) -> impl Iterator<Item = (&str, Issue)> {
        self.directory.keyless_dossiers().filter_map(|dossier| {
            let Some(Kind::Server(pb::ServerDossier { device, marked: Some(it), .. })) = &dossier.kind else {
                return None;
            };
            Some((&**device, Issue { by: self.operators.by_id(&it.issuer), at: Time(it.at) }))
        })
    }

    /// Whether it was added by name, and nothing has shown since that it is a person's.
    pub(crate) fn is_never_listed(&self, device: DeviceIndex) -> bool {
        let name = &self.directory.devices()[device].name;
        self.directory.sync_dates.is_added_by_name(name)
            && self.people.of(name).is_none()
            && self.server_card(name).is_none_or(|it| !it.was_listed)
    }

    /// Whether a sync has cut off such a device.
    pub(crate) fn is_cut_off_unlisted(&self, device: DeviceIndex) -> bool {
        !self.directory.devices()[device].restriction.is_revoked()
            && self.directory.leavings().is_leaver(device)
            && self.is_never_listed(device)
    }

    /// All of those.
    pub(crate) fn cut_off_unlisted(&self) -> impl Iterator<Item = DeviceIndex> {
        let added = self.directory.sync_dates.added_by_name();
        added.filter_map(|it| self.directory.devices().by_name(it)).filter(|it| self.is_cut_off_unlisted(*it))
    }

    pub(super) fn mark_server(&mut self, name: &str, issue: Option<Issue>) {
        let marked = issue.map(|it| pb::Issue { issuer: self.operators.id(it.by).to_bytes(), at: it.at.0 });
        self.edit_server_card(name, |card| card.marked = marked);
    }

    pub(super) fn note_listed(&mut self, name: &str) {
        self.edit_server_card(name, |card| card.was_listed = true);
    }

    fn edit_server_card(&mut self, name: &str, edit: impl FnOnce(&mut pb::ServerDossier)) {
        let mut card = self.server_card(name).cloned().unwrap_or_default();
        name.clone_into(&mut card.device);
        edit(&mut card);
        self.witness(self.server_card_id(name), Kind::Server(card));
    }

    fn server_card(&self, name: &str) -> Option<&pb::ServerDossier> {
        if let Kind::Server(it) = self.kind_on(self.server_card_id(name))? { Some(it) } else { None }
    }

    fn server_card_id(&self, name: &str) -> [u8; 16] {
        self.card_id(b"postern/1/server-id", name)
    }
}
