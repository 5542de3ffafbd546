//! Counts the bytes that cross the links, against the application's budget.

/// A frame's length, and the header and tag of the record that it travels in.
pub(crate) const FRAME_OVERHEAD_BYTES: u64 = 26;
/// A few relays' Welcomes. A budget that ended before the greeting would never achieve anything.
pub(crate) const GREETING_BYTES_MAX: u64 = 8 << 10;
/// What the smallest budget has after the greeting: enough to ask how much of a body the relay has, and begin a chunk.
const WORK_BYTES_MIN: u64 = 1 << 10;

#[derive(Default)]
pub(crate) struct Budget {
    /// Of frames alone, since the device was opened.
    pub traffic_bytes: u64,
    /// The same with their overhead.
    pub spent_bytes: u64,
    /// The count of spent bytes at which it ends.
    limit: Option<u64>,
    /// Until a link has greeted: how much has been spent.
    greeting_bytes: Option<u64>,
    /// Other links have taken much of what the smallest budget has for work.
    pub has_had_detour: bool,
    /// Rises with each budget that is set.
    number: u64,
}

impl Budget {
    pub(crate) fn set(&mut self, bytes: Option<u64>) {
        self.limit = bytes.map(|bytes| self.spent_bytes.saturating_add(bytes)).filter(|it| *it < u64::MAX);
        (self.greeting_bytes, self.number) = (bytes.filter(|bytes| *bytes > 0).map(|_| 0), self.number + 1);
        self.has_had_detour = false;
    }

    pub(crate) fn count(&mut self, frame_bytes: usize) {
        let bytes = frame_bytes as u64 + FRAME_OVERHEAD_BYTES;
        self.traffic_bytes += frame_bytes as u64;
        self.spent_bytes += bytes;
        self.greeting_bytes = self.greeting_bytes.map(|before| before + bytes);
    }

    /// Only one greeting comes on top of a small budget: that of the link which serves, and has cost this much.
    pub(crate) fn note_greeted(&mut self, link_bytes: u64) {
        if let Some(detour_bytes) = self.greeting_bytes.take().map(|all| all.saturating_sub(link_bytes)) {
            let least = self.spent_bytes - detour_bytes + WORK_BYTES_MIN;
            self.limit = self.limit.map(|limit| limit.max(least));
            self.has_had_detour = self.left() < WORK_BYTES_MIN / 2;
        }
    }

    pub(crate) fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// `None` without a limit.
    pub(crate) fn number(&self) -> Option<u64> {
        self.limit.map(|_| self.number)
    }

    /// `u64::MAX` without a limit.
    pub(crate) fn left(&self) -> u64 {
        self.limit.map_or(u64::MAX, |limit| limit.saturating_sub(self.spent_bytes))
    }

    /// Whether it pays for no further attempt to be greeted.
    pub(crate) fn is_spent(&self) -> bool {
        self.left() == 0 && self.greeting_bytes.is_none_or(|bytes| bytes >= GREETING_BYTES_MAX)
    }
}
