//! Whose each device's name is, by the ids that rosters give people.
//!
//! Each record is stored as a keyless card, which no phone fetches. These are only the ways to find one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_names::{id_key, is_same_name, lowercase, name_key};
use postern_wire::pb::{self, PersonDossier as Person};

#[derive(Default)]
pub(crate) struct People {
    by_device: BTreeMap<Arc<str>, Person>,
    /// The keys of `by_device`. Two share an id only while a restore is taking their cards back.
    ids: BTreeSet<(String, Arc<str>)>,
    /// The same, for those whom the roster calls something else than their devices are called.
    listed_names: BTreeSet<(String, Arc<str>)>,
}

impl People {
    pub(super) fn open<'a>(dossiers: impl Iterator<Item = &'a pb::Dossier>) -> Self {
        let mut people = Self::default();
        for dossier in dossiers {
            if let Some(pb::dossier::Kind::Person(person)) = &dossier.kind {
                people.set(person);
            }
        }
        people
    }

    /// For a device's name as it is stored.
    pub(crate) fn of(&self, device: &str) -> Option<&Person> {
        self.by_device.get(&*lowercase(device))
    }

    pub(crate) fn by_id(&self, id: &str) -> Option<&Person> {
        self.find(&self.ids, id_key(id)).next()
    }

    /// Those whom the roster calls so, and whose devices have other names.
    pub(crate) fn listed_as(&self, name: &str) -> impl Iterator<Item = &Person> {
        self.find(&self.listed_names, name_key(name).into())
    }

    /// Like [`Self::listed_as`], for the start of what the roster calls them.
    pub(crate) fn listed_as_beginning_with(&self, start: &str) -> impl Iterator<Item = &Person> {
        let start = String::from(name_key(start));
        let from = self.listed_names.range((start.clone(), Arc::default())..);
        from.take_while(move |(name, _)| name.starts_with(&start)).map(|(_, device)| &self.by_device[device])
    }

    /// A record with no id takes the device's away.
    pub(super) fn set(&mut self, person: &Person) {
        let key = Arc::<str>::from(lowercase(&person.device));
        if let Some(old) = self.by_device.remove(&key) {
            self.ids.remove(&(id_key(&old.id), key.clone()));
            self.listed_names.remove(&(name_key(&old.listed_as).into(), key.clone()));
        }
        if person.id.is_empty() {
            return;
        }
        self.ids.insert((id_key(&person.id), key.clone()));
        if !is_same_name(&person.listed_as, &person.device) {
            self.listed_names.insert((name_key(&person.listed_as).into(), key.clone()));
        }
        self.by_device.insert(key, person.clone());
    }

    fn find<'a>(
        &'a self,
        index: &'a BTreeSet<(String, Arc<str>)>,
        key: String,
    ) -> impl Iterator<Item = &'a Person> {
        let from = index.range((key.clone(), Arc::default())..);
        from.take_while(move |(other, _)| *other == key).map(|(_, device)| &self.by_device[device])
    }
}
