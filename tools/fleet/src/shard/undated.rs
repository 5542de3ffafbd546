//! Records the dates of what a device has queued while it did not know the time.
//!
//! It counts from the earliest that the time can be, so a Welcome that it reads late shortens those validities.

use postern_device::Device;
use postern_history::Event;
use postern_wire::{BundleId, Signable, pb};

use super::observer::Observer;
use crate::clock::{self, Micros};
use crate::recorder::Hex;
use crate::report::SECOND;

#[derive(Clone, Default)]
pub(super) struct Undated {
    /// Bundles and files, each with its bundle and the expiry that was asked for.
    waiting: Vec<(BundleId, BundleId, Micros)>,
    /// The earliest time that the last Welcome allows.
    told_early: Micros,
}

impl Undated {
    pub(super) fn add(&mut self, bundle: BundleId, file: Option<BundleId>, asked: Micros) {
        self.waiting.extend(file.into_iter().chain([bundle]).map(|id| (id, bundle, asked)));
    }

    pub(super) fn see(&mut self, welcome: &pb::Welcome) {
        // A device that has asked for proof believes only what is signed.
        let proven = welcome.proof.as_ref().and(welcome.lease.as_ref()).and_then(|it| it.checkpoint.as_ref());
        let signed = proven.and_then(|it| pb::Checkpoint::unverified(it).ok());
        self.told_early = signed.map_or(welcome.time_early, |it| it.time_early) * 1_000;
    }

    /// The library's date counts only as far as the Welcome explains it, so a wrong one still fails the run.
    pub(super) fn record(&mut self, device: &mut Device, observer: &mut Observer) {
        if self.waiting.is_empty() || self.told_early == 0 || !device.knows_time() {
            return;
        }
        let at = clock::now();
        // A date that is unsure is also rounded down, by under a second.
        let explained = at.saturating_sub(self.told_early) + SECOND;
        for (id, bundle, asked) in self.waiting.drain(..) {
            // It has forgotten one that ended in the same turn.
            let given = device.sent(bundle).ok().flatten().map_or(0, |sent| sent.expires_at.0 * 1_000);
            let expires_at = given.max(asked.saturating_sub(explained));
            observer.record(Event::Dated { at, id: Hex::of(id.0).as_str(), expires_at });
        }
    }
}
