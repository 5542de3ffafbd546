//! Checks receipts on the helper threads.

use postern_net::{Errands, Haste};
use postern_relay::{Check, Checked, Checker};
use postern_wire::{BootTime, SigningKey};

pub(crate) struct ThreadedChecker {
    pub(crate) errands: Errands<Checked>,
    pub(crate) key: SigningKey,
}

impl Checker for ThreadedChecker {
    fn begin(&mut self, check: Check, _: BootTime) {
        let key = self.key.clone();
        let haste = if check.is_urgent() { Haste::Urgent } else { Haste::None };
        self.errands.begin(haste, move || check.run(&key));
    }

    fn next_done(&mut self, _: BootTime) -> Option<Checked> {
        self.errands.next_done()
    }
}
