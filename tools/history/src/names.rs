//! Turns names, ids and digests into numbers, so that tens of millions of lines fit in memory.

use std::fmt;
use std::hash::BuildHasher;
use std::sync::Mutex;

use foldhash::HashMap;
use foldhash::quality::FixedState;

/// A device's or a relay's name, or another word that recurs.
pub(crate) type Name = u32;

#[derive(Default)]
pub(crate) struct Names {
    numbers: HashMap<Box<str>, Name>,
    texts: Vec<Box<str>>,
}

impl Names {
    pub(crate) fn text(&self, name: Name) -> &str {
        &self.texts[name as usize]
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = (Name, &str)> {
        (0..).zip(self.texts.iter().map(AsRef::as_ref))
    }
}

#[derive(Default)]
pub(crate) struct SharedNames(Mutex<Names>);

impl SharedNames {
    pub(crate) fn number(&self, text: &str) -> Name {
        let mut names = self.0.lock().expect("no holder panics");
        if let Some(&name) = names.numbers.get(text) {
            return name;
        }
        let name = names.texts.len() as Name;
        names.texts.push(text.into());
        names.numbers.insert(text.into(), name);
        name
    }

    pub(crate) fn finish(self) -> Names {
        self.0.into_inner().expect("no holder panics")
    }
}

/// A bundle's id: its own bits if it is 32 hexadecimal digits, and otherwise a hash of it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Id([u64; 2]);

impl Id {
    pub(crate) fn of(text: &str) -> Self {
        match u128::from_str_radix(text, 16) {
            Ok(bits) if text.len() == 32 => Self([(bits >> 64) as u64, bits as u64]),
            _ => Self([fingerprint(text), FixedState::with_seed(2).hash_one(text)]),
        }
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.0[0], self.0[1])
    }
}

pub(crate) fn fingerprint(text: &str) -> u64 {
    FixedState::with_seed(1).hash_one(text)
}
