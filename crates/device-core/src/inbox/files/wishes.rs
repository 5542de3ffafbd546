//! Which files the application has put off.

use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct Wishes {
    are_all_put_off: bool,
    exceptions: BTreeSet<u64>,
    /// Rises with each change, so that a link can notice. It is 0 until the application has shown any interest in files.
    pub(super) edition: u64,
}

impl Wishes {
    pub(crate) fn set_all(&mut self, are_all_put_off: bool) {
        *self = Self { are_all_put_off, exceptions: BTreeSet::new(), edition: self.edition + 1 };
    }

    pub(crate) fn set_one(&mut self, number: u64, is_put_off: bool) {
        self.forget(number);
        self.exceptions.extend((is_put_off != self.are_all_put_off).then_some(number));
        self.edition += 1;
    }

    /// The application has asked about files, so it wants those that it has not put off.
    pub(crate) fn note_interest(&mut self) {
        self.edition = self.edition.max(1);
    }

    pub(super) fn forget(&mut self, number: u64) {
        self.exceptions.remove(&number);
    }

    pub(super) fn is_put_off(&self, number: u64) -> bool {
        self.are_all_put_off != self.exceptions.contains(&number)
    }
}
