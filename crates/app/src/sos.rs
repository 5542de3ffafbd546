//! Her calls for help, and her check-ins.
//!
//! An SOS goes by name, and not as a mission's order: it then waits for no list of members, and no move ends it. It has
//! a conversation of its own, and the latest one is open until she ends it.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_device_core::{Result, State};
use postern_message::{Message, Position};
use serde::Deserialize;

use crate::history::Chat;
use crate::protocol::{Answer, Refusal};
use crate::session::Session;
use crate::view::queued_as;

/// A position as the browser has given it.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Fix {
    lat: f64,
    lon: f64,
    accuracy: u32,
    age_ms: u64,
}

impl Session {
    pub(crate) fn send_sos(&mut self, text: String, fix: Option<Fix>) -> Answer<()> {
        let position = fix.and_then(|fix| self.position_of(fix));
        self.say(&Chat::sos(), None, Message { sos: true, ask_ack: true, position, ..Message::text(text) })
    }

    /// It has no words, since the next one may replace it.
    pub(crate) fn check_in(&mut self, chat: &Chat, fix: Fix) -> Answer<()> {
        let position = Some(self.position_of(fix).ok_or(Refusal::Failed)?);
        self.say(chat, None, Message { position, ..Message::default() })
    }

    fn position_of(&self, Fix { lat, lon, accuracy, age_ms }: Fix) -> Option<Position> {
        let mut position = Position::new(lat, lon).ok()?;
        position.accuracy = Some(accuracy);
        position.at = self.device.time(self.at.now).map(|now| now.before(Duration::from_millis(age_ms)));
        Some(position)
    }

    /// It takes nothing back. The text, if there is one, follows the SOS to those whom that has called.
    pub(crate) fn end_sos(&mut self, text: String) -> Answer<()> {
        let Some(id) = self.history.open_sos()? else { return Ok(()) };
        let mut called = Vec::from_iter(self.device.deliveries(id)?.into_iter().map(|it| it.to));
        called.retain(|name| self.device.can_reach(name));
        if !text.is_empty() && !called.is_empty() {
            match self.say(&Chat::sos(), Some(&called), Message { reply_to: Some(id), ..Message::text(text) })
            {
                Ok(()) | Err(Refusal::NobodyThere) => {}
                Err(refusal) => return Err(refusal),
            }
        }
        Ok(self.history.transact(|history| history.set_open_sos(None))?)
    }

    /// She may have been moved while she was offline. So until someone has taken her SOS up, and while she reaches none
    /// of those whom it has called, it goes to those whom she reaches now.
    pub(crate) fn redirect_sos(&mut self) -> Result<()> {
        let Some(id) = self.history.open_sos()? else { return Ok(()) };
        let Some(((conversation, _), entry)) = self.history.place_of(id)?.zip(self.history.entry_of(id)?)
        else {
            return Ok(());
        };
        let contacts = BTreeSet::from_iter(self.device.contacts()?.into_iter().map(|it| it.name));
        let copies = self.history.copies(conversation, id)?;
        if contacts.is_empty() || copies.iter().any(|it| it.acknowledged || contacts.contains(&it.to)) {
            return Ok(());
        }
        // If this fails, the first one goes on showing how far it has got.
        self.say(&Chat::sos(), None, entry.repeated()).ok();
        Ok(())
    }

    /// Whether locking would keep an SOS, or what follows it, from leaving. Once the open one has left for anyone, a copy
    /// that may wait for days does not count.
    pub(crate) fn has_unsent_sos(&mut self) -> Result<bool> {
        let Some(conversation) = self.history.conversation(&Chat::sos())? else { return Ok(false) };
        let mut stranded = self.history.open_sos()?;
        if let Some(id) = stranded {
            let has_left = |state: State| state.is_in_custody() || state == State::Delivered;
            if self.device.deliveries(id)?.iter().any(|it| has_left(it.state)) {
                stranded = None;
            }
        }
        for copy in self.device.outbox()?.into_iter().filter(|it| it.state == State::Queued) {
            let counts = queued_as(copy.waits_for) == "queued" || Some(copy.sent.id) == stranded;
            if counts && self.history.place_of(copy.sent.id)?.is_some_and(|(id, _)| id == conversation.id) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
