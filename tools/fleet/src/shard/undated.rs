//! Records the dates of what a device has queued while it did not know the time.

use postern_device::Device;
use postern_history::Event;
use postern_wire::BundleId;

use super::observer::Observer;
use crate::clock;
use crate::recorder::Hex;

#[derive(Clone, Default)]
pub(super) struct Undated {
    /// Bundles and files, each with its bundle.
    waiting: Vec<(BundleId, BundleId)>,
}

impl Undated {
    pub(super) fn add(&mut self, bundle: BundleId, file: Option<BundleId>) {
        self.waiting.extend(file.into_iter().chain([bundle]).map(|id| (id, bundle)));
    }

    pub(super) fn record(&mut self, device: &mut Device, observer: &mut Observer) {
        if self.waiting.is_empty() || !device.knows_time() {
            return;
        }
        let at = clock::now();
        for (id, bundle) in self.waiting.drain(..) {
            // It has forgotten one that ended in the same turn.
            let expires_at = device.sent(bundle).ok().flatten().map_or(0, |sent| sent.expires_at.0 * 1_000);
            observer.record(Event::Dated { at, id: Hex::of(id.0).as_str(), expires_at });
        }
    }
}
