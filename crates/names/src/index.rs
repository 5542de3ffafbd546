//! Finds a name in any spelling.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::marker::PhantomData;

use unicode_normalization::UnicodeNormalization;

use crate::{lowercase, name_key};

/// A map from names. It can hold *twins*: names that release 0.1.0 kept apart, and that have one key now.
/// Each twin answers only to its own spelling, in any case.
#[derive(Clone)]
pub struct NameIndex<T, Map = BTreeMap<Box<str>, T>> {
    by_lowercase: Map,
    /// The keys of `by_lowercase` that are not their own [`name_key`], by that.
    unusual: BTreeMap<Box<str>, Vec<Box<str>>>,
    values: PhantomData<T>,
}

/// What an index is kept in. A hash map has no order, and is several times as fast with very many names.
pub trait NameMap<T>: Default {
    fn get(&self, name: &str) -> Option<&T>;
    fn insert(&mut self, name: Box<str>, value: T) -> Option<T>;
}

impl<T> NameMap<T> for BTreeMap<Box<str>, T> {
    fn get(&self, name: &str) -> Option<&T> {
        self.get(name)
    }

    fn insert(&mut self, name: Box<str>, value: T) -> Option<T> {
        self.insert(name, value)
    }
}

impl<T, S: BuildHasher + Default> NameMap<T> for HashMap<Box<str>, T, S> {
    fn get(&self, name: &str) -> Option<&T> {
        self.get(name)
    }

    fn insert(&mut self, name: Box<str>, value: T) -> Option<T> {
        self.insert(name, value)
    }
}

impl<T, Map: NameMap<T>> Default for NameIndex<T, Map> {
    fn default() -> Self {
        Self { by_lowercase: Map::default(), unusual: BTreeMap::new(), values: PhantomData }
    }
}

impl<T, Map: NameMap<T>> NameIndex<T, Map> {
    /// Replaces only what [`Self::spelled`] finds.
    pub fn insert(&mut self, name: &str, value: T) {
        let (lower, key) = (lowercase(name), name_key(name));
        if self.by_lowercase.insert((*lower).into(), value).is_none() && key != lower {
            self.unusual.entry(key.into()).or_default().push(lower.into());
        }
    }

    /// For a name as it was stored.
    pub fn spelled(&self, name: &str) -> Option<&T> {
        self.by_lowercase.get(&lowercase(name))
    }

    /// `None` also for a spelling that could mean either of two twins.
    pub fn get(&self, name: &str) -> Option<&T> {
        self.spelled(name).or_else(|| match self.all(name)[..] {
            [] => None,
            [only] => Some(only),
            _ => self.spelled(&name.nfc().collect::<String>()),
        })
    }

    /// All that have this name's key.
    pub fn all(&self, name: &str) -> Vec<&T> {
        let key = name_key(name);
        let unusual = self.unusual.get(&*key).into_iter().flatten().map(|lower| &**lower);
        unusual.chain([&*key]).filter_map(|lower| self.by_lowercase.get(lower)).collect()
    }
}

impl<T> NameIndex<T> {
    /// All whose names' keys begin with this one's. It may give others too.
    pub fn beginning_with(&self, start: &str) -> impl Iterator<Item = &T> {
        let start = Box::<str>::from(name_key(start));
        let (usual, unusual) =
            (self.by_lowercase.range(start.clone()..), self.unusual.range(start.clone()..));
        let begins = move |key: &str| key.starts_with(&*start);
        let also_begins = begins.clone();
        let unusual = unusual.take_while(move |(key, _)| also_begins(key)).flat_map(|(_, lower)| lower);
        let usual = usual.take_while(move |(key, _)| begins(key)).map(|(_, value)| value);
        usual.chain(unusual.filter_map(|lower| self.by_lowercase.get(lower)))
    }

    /// In the order of the names.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.by_lowercase.values()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twins_answer_to_their_own_spellings_and_others_to_any() {
        let mut index = NameIndex::<_>::default();
        ["Zoë Straße", "Zoë Strasse", "Weiß"].into_iter().for_each(|name| index.insert(name, name));
        assert_eq!(index.get("WEISS"), Some(&"Weiß"));
        assert_eq!(index.get("zoë straße"), Some(&"Zoë Straße"));
        assert_eq!(index.get("ZOE\u{308} STRASSE"), Some(&"Zoë Strasse"));
        assert_eq!(index.get("Ｚoë Strasse"), None);
        assert_eq!(index.all("Ｚoë Strasse").len(), 2);
    }
}
