//! Counts the bytes that cross the links, against the application's budget.
//!
//! The manual lets a call pass it by a handshake of 3 KB and one chunk, and each of those is spent once:
//!
//! - The handshake is the last that began within the budget. So a rival is dialled only while some of that is left.
//! - The chunk is one frame that crosses the limit, and only if the handshake has left room for what comes with it.
//!   Otherwise it pays for the rest of a long greeting, and for a little work in short frames.

/// A frame's length, and the header and tag of the record that it travels in.
pub(crate) const FRAME_OVERHEAD_BYTES: u64 = 26;
/// A few relays' Welcomes. A budget that ended before the greeting would never achieve anything.
pub(crate) const GREETING_BYTES_MAX: u64 = 8 << 10;
/// What the smallest budget has after the greeting: enough to ask how much of a body the relay has, and begin a chunk.
const WORK_BYTES: u64 = 1 << 10;
/// What is left of the 3 KB beside a chunk of mail: its requests, envelope and receipt, and the pings behind it.
const HANDSHAKE_BYTES: u64 = 1_900;
/// A chunk that is sent has this much less around it, which pays for the question that goes first.
const QUESTION_BYTES: u64 = 512;

/// What one link has cost until it was greeted, but for reminders.
#[derive(Default, Clone, Copy)]
pub(crate) struct Greeting {
    pub bytes: u64,
    /// Of those, what the Welcome had about keys and relays. The next link's need not.
    pub news_bytes: u64,
    /// And its grants and cards, which the manual allows on top.
    pub directory_bytes: u64,
}

/// How much more may be spent before a chunk that crosses the limit. 0 if none may.
#[derive(Default, Clone, Copy)]
pub(crate) struct Room {
    pub to_receive: u64,
    pub to_send: u64,
}

#[derive(Default)]
pub(crate) struct Budget {
    /// Of frames alone, since the device was opened.
    pub traffic_bytes: u64,
    /// The same with their overhead.
    pub spent_bytes: u64,
    /// The count of spent bytes at which the application's budget ends.
    limit: Option<u64>,
    /// The least counts up to which there is work, and a chunk may begin.
    works_until: u64,
    crosses_until: u64,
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
        (self.has_had_detour, self.works_until, self.crosses_until) = Default::default();
    }

    pub(crate) fn count(&mut self, frame_bytes: usize) {
        let bytes = frame_bytes as u64 + FRAME_OVERHEAD_BYTES;
        self.traffic_bytes += frame_bytes as u64;
        self.spent_bytes += bytes;
        self.greeting_bytes = self.greeting_bytes.map(|before| before + bytes);
    }

    /// For the link that serves. Other links' greetings come out of its work.
    pub(crate) fn note_greeted(&mut self, greeting: Greeting) {
        if let Some((of_all_links, limit)) = self.greeting_bytes.take().zip(self.limit) {
            let spent_bytes = self.spent_bytes - of_all_links.saturating_sub(greeting.bytes);
            self.works_until = spent_bytes + WORK_BYTES;
            // If no later greeting would be shorter, no later call would move the chunk either.
            let shortest = spent_bytes.saturating_sub(greeting.news_bytes) + 1;
            self.crosses_until =
                shortest.max(limit.saturating_add(HANDSHAKE_BYTES + greeting.directory_bytes));
            self.has_had_detour =
                self.left() < WORK_BYTES / 2 || self.room().to_receive == 0 && spent_bytes < self.spent_bytes;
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
        self.limit.map_or(u64::MAX, |limit| limit.max(self.works_until).saturating_sub(self.spent_bytes))
    }

    pub(crate) fn room(&self) -> Room {
        let until = self.limit.unwrap_or(u64::MAX).saturating_add(HANDSHAKE_BYTES).max(self.crosses_until);
        Room {
            to_receive: until.saturating_sub(self.spent_bytes),
            to_send: until.saturating_add(QUESTION_BYTES).saturating_sub(self.spent_bytes),
        }
    }

    /// Whether another relay may be greeted beside the one that serves, and so many rivals.
    pub(crate) fn pays_for_rival(&self, rivals: usize) -> bool {
        match self.greeting_bytes {
            Some(_) => !self.is_spent(),
            None => self.limit.is_none_or(|limit| self.spent_bytes + rivals as u64 * HANDSHAKE_BYTES < limit),
        }
    }

    /// Whether it pays for no further attempt to be greeted.
    pub(crate) fn is_spent(&self) -> bool {
        self.left() == 0 && self.greeting_bytes.is_none_or(|bytes| bytes >= GREETING_BYTES_MAX)
    }
}
