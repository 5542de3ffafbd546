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
    /// When that reader got the page that it is working on, and how many new items that had.
    in_hand: Option<(BootTime, u64)>,
    /// The pages that it has finished since `items` was set. Its waits for more do not count, or a window that is too
    /// small for a slow relay would make itself smaller.
    finished: (Duration, u64),
}

impl Default for Window {
    fn default() -> Self {
        Self { reached: 0, items: ITEMS_MAX, in_hand: None, finished: (Duration::ZERO, 0) }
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
        if let Some((since, items)) = self.in_hand.take_if(|_| start >= before || last > before) {
            self.finished = (self.finished.0 + (now - since), self.finished.1 + items);
        }
        if self.finished.0 >= MEASURED_FOR {
            let (time, items) = std::mem::take(&mut self.finished);
            self.items = ((items as f64 / time.as_secs_f64()) as u64).clamp(ITEMS_MIN, ITEMS_MAX);
        }
        if last > before {
            self.in_hand = Some((now, last - before));
        }
    }

    /// How much more ordinary mail may come.
    pub(super) fn room_bytes(&self, erased: u64, stored: u64) -> u64 {
        self.items.saturating_sub(stored.saturating_sub(self.reached.max(erased))) * ITEM_BYTES
    }
}

#[test]
fn it_follows_how_fast_the_reader_works_however_seldom_mail_comes() {
    for (work_ms, items) in [(50, ITEMS_MAX), (400, 5_000), (2_000, ITEMS_MIN)] {
        let mut window = Window::default();
        for page in 0..10 {
            let (got_at, last) = (BootTime(Duration::from_secs(3 * page)), 2_000 * (page + 1));
            window.note_page(got_at, last - 2_000, last);
            // A slower reader's page says nothing of it.
            window.note_page(got_at, 0, 10);
            window.note_page(got_at + Duration::from_millis(work_ms), last, last);
        }
        assert_eq!(window.room_bytes(0, 20_000), items * ITEM_BYTES, "{work_ms} ms a page");
    }
}
