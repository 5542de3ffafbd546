//! Erases messages once they are as old as she has chosen.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_device_core::State;

use crate::protocol::Answer;
use crate::session::Session;
use crate::view;

const ERASING_INTERVAL: Duration = Duration::from_secs(3600);

impl Session {
    /// Only by the network's time, since a wrong clock must not erase anything.
    pub(crate) fn erase_old_if_due(&mut self) {
        if self.erase_old_at <= self.at.now && self.device.knows_time() {
            self.erase_old_at = self.at.now + ERASING_INTERVAL;
            // The next round tries again.
            self.erase_old().ok();
        }
    }

    /// It spares what is unread, what calls her, and what has yet to leave.
    fn erase_old(&mut self) -> Answer<()> {
        let keep_for = Duration::from_secs(self.history.preferences()?.keep_for_s);
        if keep_for.is_zero() {
            return Ok(());
        }
        let (oldest, mut has_erased) = (self.time().before(keep_for), false);
        let outbox = self.device.outbox()?.into_iter();
        let queued = BTreeSet::from_iter(outbox.filter(|it| it.state == State::Queued).map(|it| it.sent.id));
        for conversation in self.history.conversations()? {
            let mut numbers = Vec::new();
            for number in conversation.numbers().filter(|number| !conversation.is_unread(*number)) {
                let entry = self.history.entry(&conversation, number)?.unwrap_or_default();
                let has_left = entry.sent().is_none_or(|id| !queued.contains(&id));
                numbers.extend((entry.at < oldest && has_left).then_some(number));
            }
            if !numbers.is_empty() {
                let calling = view::calling(self, &conversation)?;
                numbers.retain(|number| !calling.contains(number));
            }
            if !numbers.is_empty() {
                self.remove(&conversation.chat, &numbers)?;
                has_erased = true;
            }
        }
        if has_erased { self.make_room() } else { Ok(()) }
    }
}
