//! Leaves ordinary mail at the relay while even the fastest reader of [pages](super::pages) is behind.
//!
//! Storing what nobody reads yet would take the time that readers need. And the inbox is read in order, so an urgent
//! bundle can pass only those that are still at the relay.

use std::time::Duration;

use postern_wire::BootTime;

/// How many items may wait unread: what the reader takes in a second, within these bounds.
const ITEMS_MIN: u64 = 2_000;
const ITEMS_MAX: u64 = 20_000;
const MEASURED_FOR: Duration = Duration::from_millis(100);
/// Relays count bytes. With longer bundles a credit brings fewer, and the next one makes up for that.
const ITEM_BYTES: u64 = 256;

pub(crate) struct Window {
    /// The last number that any reader has had.
    reached: u64,
    items: u64,
    /// When that reader last asked for a page, and how far it had been by then.
    mark: Option<(BootTime, u64)>,
}

impl Default for Window {
    fn default() -> Self {
        Self { reached: 0, items: ITEMS_MAX, mark: None }
    }
}

impl Window {
    pub(crate) fn is_fastest(&self, start: u64) -> bool {
        start >= self.reached
    }

    /// For a page of the items behind `start`, through `last`.
    pub(crate) fn note_page(&mut self, now: BootTime, start: u64, last: u64) {
        let before = self.reached.max(start);
        self.reached = before.max(last);
        if last <= before {
            return;
        }
        let (since, from) = *self.mark.get_or_insert((now, before));
        if now - since >= MEASURED_FOR {
            let pace = (before - from) as f64 / (now - since).as_secs_f64();
            (self.items, self.mark) = ((pace as u64).clamp(ITEMS_MIN, ITEMS_MAX), Some((now, before)));
        }
    }

    /// How much more ordinary mail may come.
    pub(super) fn room_bytes(&self, erased: u64, stored: u64) -> u64 {
        self.items.saturating_sub(stored.saturating_sub(self.reached.max(erased))) * ITEM_BYTES
    }
}
