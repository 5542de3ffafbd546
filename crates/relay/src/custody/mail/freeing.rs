//! Frees the bundles that receipts name, only so many in a turn.
//!
//! One receipt can name two million bundles. It counts from the moment when it is kept, and the bundles that it names
//! may stay in their queue for some turns more. No stream sends those, and testimony waits until they are gone.
//! Nothing of this is saved, since a restart frees all that its receipts name.

use std::collections::BTreeMap;

use postern_store::Store;
use postern_wire::{GrantId, Place};

use super::{Mail, MailWriter};
use crate::work;

const FREED_A_TURN: u64 = 8_192;

#[derive(Default)]
pub(super) struct Freeing {
    /// For each edge, the places up to which runs have yet to be freed.
    left: BTreeMap<GrantId, Vec<Place>>,
    freed_in_turn: u64,
    /// The edge whose bundles are being counted, and so must stay for now.
    spared: Option<GrantId>,
}

impl Mail {
    /// Whether the edge's queue may hold bundles that a receipt names.
    pub(crate) fn is_freeing(&self, grant: GrantId) -> bool {
        self.freeing.left.contains_key(&grant)
    }
}

impl MailWriter<'_> {
    /// Frees the place's run up to there, now or in later turns.
    pub(super) fn free_through(&mut self, grant: GrantId, place: Place) {
        if !self.try_to_free(grant, place) {
            self.mail.freeing.left.entry(grant).or_default().push(place);
        }
    }

    /// Call it once a turn. Returns whether the next turn should come at once.
    pub(crate) fn go_on_freeing(&mut self, spared: Option<GrantId>) -> bool {
        (self.mail.freeing.freed_in_turn, self.mail.freeing.spared) = (0, spared);
        while let Some(&grant) = self.mail.freeing.left.keys().find(|grant| Some(**grant) != spared) {
            let mut places = self.mail.freeing.left.remove(&grant).unwrap_or_default();
            while places.pop_if(|place| self.try_to_free(grant, *place)).is_some() {}
            if !places.is_empty() {
                self.mail.freeing.left.insert(grant, places);
                return true;
            }
        }
        false
    }

    /// Returns whether all is freed.
    fn try_to_free(&mut self, grant: GrantId, place: Place) -> bool {
        let room = FREED_A_TURN.saturating_sub(self.mail.freeing.freed_in_turn);
        if room == 0 || self.mail.freeing.spared == Some(grant) {
            return false;
        }
        let freed = self.open_edge(grant).map_or(0, |mut edge| {
            edge.unindex(Store::give_up, |queue, removed| queue.remove_through(place, room, removed))
        });
        work::count(1);
        self.mail.freeing.freed_in_turn += freed.max(1);
        freed < room
    }
}
