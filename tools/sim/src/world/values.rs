//! Bundles with a key for the latest value, and which of their copies a later one may have replaced.

use std::collections::BTreeSet;

use postern_history::Event;
use postern_wire::{BundleId, Header, IdMap, IdSet};

use super::hosts::HostId;
use crate::clock::{Micros, unix};
use crate::world::World;

#[derive(Default)]
pub(crate) struct Values {
    by_key: IdMap<(HostId, &'static str), Vec<BundleId>>,
    all: IdSet<BundleId>,
    /// Each by bundle and recipient.
    offered: IdSet<(BundleId, String)>,
    followed: IdSet<(BundleId, String)>,
}

impl World {
    /// An order can get copies for anyone.
    pub(super) fn note_value(&mut self, host: HostId, key: &'static str, id: BundleId) {
        let earlier = self.observer.values.by_key.entry((host, key)).or_default().clone();
        let mut names = BTreeSet::from_iter(self.recipients(host, id));
        names.extend(self.observer.device_ids.keys().filter(|_| self.is_order(id)).map(|it| self.name(*it)));
        for (old, to) in earlier.into_iter().flat_map(|old| names.iter().map(move |to| (old, to.clone()))) {
            self.observer.values.followed.insert((old, to.clone()));
            self.observer.record(Event::Replaced { at: unix(self.now()), id: old.to_string(), to });
        }
        self.observer.values.by_key.entry((host, key)).or_default().push(id);
        self.observer.values.all.insert(id);
    }

    /// For an envelope that a phone has written to its socket at that time.
    pub(super) fn note_offer(&mut self, header: &Header, shrunk: bool, at: Micros) {
        let (observer, id) = (&self.observer, header.bundle());
        let recipient = observer.ends.get(&header.grant).filter(|_| observer.values.all.contains(&id));
        let host = recipient.and_then(|[_, to]| observer.device_ids.iter().find(|(_, it)| *it == to));
        let Some(to) = host.map(|(host, _)| self.name(*host)) else { return };
        self.observer.values.offered.insert((id, to.clone()));
        self.observer.record(Event::Offered { at: unix(at), id: id.to_string(), to, shrunk });
    }

    /// A backup may not know that the copy has left.
    pub(crate) fn may_be_replaced(&self, bundle: BundleId, name: &str) -> bool {
        let (values, copy) = (&self.observer.values, (bundle, name.to_owned()));
        values.followed.contains(&copy)
            && (!values.offered.contains(&copy) || self.was_restored(self.observer.senders[&bundle]))
    }
}
