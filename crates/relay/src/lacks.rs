//! The bundles of one mailbox that peers hold, and that this relay has no room for.
//!
//! Only deliveries empty a full disk. If a full custodian waited until it had all that its peers have, three full ones
//! could wait for ever. So it learns what it lacks instead, and hands over what none of that is due before. Whoever
//! holds an edge's earliest bundle can always do so, and the device goes from one custodian to the next.

use std::collections::BTreeSet;

use postern_wire::{GrantId, Place, Time, WireError, pb};

#[derive(Debug, Clone, Default)]
pub(crate) struct Lacks(BTreeSet<(GrantId, Time, Place)>);

pub(crate) fn lack(grant: GrantId, sent_at: Time, Place { first, run, seq, parent }: Place) -> pb::Lack {
    pb::Lack { grant: grant.to_bytes(), first, run, seq, parent, sent_at: sent_at.0 }
}

impl Lacks {
    pub(crate) fn read(&mut self, told: pb::Lacks) -> Result<(), WireError> {
        for pb::Lack { grant, first, run, seq, parent, sent_at } in
            crate::work::counted(told.runs.into_iter())
        {
            self.0.insert((GrantId::parse(&grant)?, Time(sent_at), Place { first, run, seq, parent }));
        }
        Ok(())
    }

    pub(crate) fn add(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn on(&self, grant: GrantId) -> impl Iterator<Item = (Time, Place)> {
        let from_first = self.0.range((grant, Time(0), Place::default())..);
        from_first.map_while(move |&(other, sent_at, place)| (other == grant).then_some((sent_at, place)))
    }

    pub(crate) fn has_any_on(&self, grant: GrantId) -> bool {
        self.on(grant).next().is_some()
    }

    /// A bundle that was submitted again may seem to have been sent after those that follow from it.
    pub(crate) fn has_any_before(&self, grant: GrantId, sent_at: Time, place: Place) -> bool {
        let follows = |it: Place| {
            it.run == place.run && it.seq > place.seq || it.parent == place.run && it.first > place.seq
        };
        self.on(grant).take_while(|lacking| *lacking < (sent_at, place)).any(|(_, it)| !follows(it))
    }
}
