//! What she has chosen. It is in the history, and so under her lock.

use serde::{Deserialize, Serialize};

use crate::history::Chat;
use crate::protocol::Answer;
use crate::session::Session;

#[derive(Clone, PartialEq, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Preferences {
    /// The page locks the app after so long without a touch. 0 stands for never, here and below.
    pub lock_after_s: u64,
    /// Older messages are erased.
    pub keep_for_s: u64,
    /// Whom an SOS calls. If that is nobody whom she reaches, it calls all whom she does.
    pub sos_to: Vec<Chat>,
    pub sos_has_position: bool,
}

impl Session {
    pub(crate) fn prefer(&mut self, preferences: &Preferences) -> Answer<()> {
        self.history.transact(|history| history.set_preferences(preferences))?;
        self.erase_old_at = self.at.now;
        Ok(())
    }
}
