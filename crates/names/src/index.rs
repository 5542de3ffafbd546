//! Finds a name in any spelling.

use std::collections::BTreeMap;

use unicode_normalization::UnicodeNormalization;

use crate::{lowercase, name_key};

/// A map from names. It can hold *twins*: names that release 0.1.0 kept apart, and that have one key now.
/// Each twin answers only to its own spelling, in any case.
#[derive(Clone)]
pub struct NameIndex<T> {
    by_lowercase: BTreeMap<Box<str>, T>,
    /// The keys of `by_lowercase` that are not their own [`name_key`], by that.
    unusual: BTreeMap<Box<str>, Vec<Box<str>>>,
}

impl<T> Default for NameIndex<T> {
    fn default() -> Self {
        Self { by_lowercase: BTreeMap::new(), unusual: BTreeMap::new() }
    }
}

impl<T> NameIndex<T> {
    /// Replaces only what [`Self::spelled`] finds.
    pub fn insert(&mut self, name: &str, value: T) {
        let (lower, key) = (lowercase(name), name_key(name));
        if self.by_lowercase.insert((*lower).into(), value).is_none() && key != lower {
            self.unusual.entry(key.into()).or_default().push(lower.into());
        }
    }

    /// For a name as it was stored.
    pub fn spelled(&self, name: &str) -> Option<&T> {
        self.by_lowercase.get(&*lowercase(name))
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
        let mut index = NameIndex::default();
        ["Zoë Straße", "Zoë Strasse", "Weiß"].into_iter().for_each(|name| index.insert(name, name));
        assert_eq!(index.get("WEISS"), Some(&"Weiß"));
        assert_eq!(index.get("zoë straße"), Some(&"Zoë Straße"));
        assert_eq!(index.get("ZOE\u{308} STRASSE"), Some(&"Zoë Strasse"));
        assert_eq!(index.get("Ｚoë Strasse"), None);
        assert_eq!(index.all("Ｚoë Strasse").len(), 2);
    }
}
