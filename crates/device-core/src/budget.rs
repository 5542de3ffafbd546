//! Counts the bytes that cross the links, against the application's budget.

/// A frame's length, and the header and tag of the record that it travels in.
pub(crate) const FRAME_OVERHEAD_BYTES: u64 = 26;
/// A few relays' Welcomes. A budget that ended before the greeting would never achieve anything.
pub(crate) const GREETING_BYTES_MAX: u64 = 8 << 10;
/// What the smallest budget has after the greeting: enough to ask how much of a body the relay has, and begin a chunk.
const WORK_BYTES: u64 = 1 << 10;
/// The greeting and that work together pass a budget by no more than this. With the envelope that comes ahead of a
/// chunk, it makes the 3 KB that the manual allows.
const OVERDRAFT_BYTES_MAX: u64 = 2_400;
/// A loan is paid out in steps, since it can end at any frame, and credit that is given cannot be taken back at once.
const LOAN_STEP_BYTES: u64 = 1 << 10;
/// What is left after any greeting: enough to ask for one frame.
const WORK_BYTES_MIN: u64 = 128;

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
    /// How far it may be passed at present, in place of the one chunk by which any budget may.
    pub loan_bytes: u64,
    /// Rises with each budget that is set.
    number: u64,
}

impl Budget {
    pub(crate) fn set(&mut self, bytes: Option<u64>) {
        self.limit = bytes.map(|bytes| self.spent_bytes.saturating_add(bytes)).filter(|it| *it < u64::MAX);
        (self.greeting_bytes, self.number) = (bytes.filter(|bytes| *bytes > 0).map(|_| 0), self.number + 1);
        (self.has_had_detour, self.loan_bytes) = (false, 0);
    }

    pub(crate) fn count(&mut self, frame_bytes: usize) {
        let bytes = frame_bytes as u64 + FRAME_OVERHEAD_BYTES;
        self.traffic_bytes += frame_bytes as u64;
        self.spent_bytes += bytes;
        self.greeting_bytes = self.greeting_bytes.map(|before| before + bytes);
    }

    /// Only one greeting comes on top of a small budget: that of the link which serves, and has cost this much.
    pub(crate) fn note_greeted(&mut self, link_bytes: u64) {
        if let Some((greeting_bytes, limit)) = self.greeting_bytes.take().zip(self.limit) {
            let spent_bytes = self.spent_bytes - greeting_bytes.saturating_sub(link_bytes);
            let room = limit.saturating_add(OVERDRAFT_BYTES_MAX).saturating_sub(spent_bytes);
            let work_bytes = room.clamp(WORK_BYTES_MIN, WORK_BYTES);
            self.limit = Some(limit.max(spent_bytes + work_bytes));
            self.has_had_detour = self.left() < work_bytes / 2;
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
        let Some(limit) = self.limit else { return u64::MAX };
        let with_loan = limit.saturating_add(self.loan_bytes).saturating_sub(self.spent_bytes);
        limit.saturating_sub(self.spent_bytes).max(with_loan.min(LOAN_STEP_BYTES))
    }

    /// Whether it pays for no further attempt to be greeted.
    pub(crate) fn is_spent(&self) -> bool {
        self.left() == 0 && self.greeting_bytes.is_none_or(|bytes| bytes >= GREETING_BYTES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn left_after_greeting(bytes: u64) -> u64 {
        let mut budget = Budget::default();
        budget.set(Some(1));
        budget.count((bytes - FRAME_OVERHEAD_BYTES) as usize);
        budget.note_greeted(bytes);
        budget.left()
    }

    #[test]
    fn a_long_greeting_leaves_less_for_work_but_never_nothing() {
        assert_eq!(left_after_greeting(700), 1024);
        assert!(2_100 + left_after_greeting(2_100) < 2_500);
        assert!(left_after_greeting(6_000) > 0);
    }
}
