//! Her calls for help, and her check-ins.
//!
//! An SOS goes by name, and not as a mission's order: it then waits for no list of members, and no move ends it. It has
//! a conversation of its own, and the latest one is open until she ends it.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_device_core::{Result, State};
use postern_message::{Message, Position};
use postern_wire::BundleId;
use serde::Deserialize;

use crate::history::{Chat, History, Recipient};
use crate::protocol::{Answer, Refusal};
use crate::session::Session;
use crate::view::{is_missed, queued_as};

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
        let Some(call) = OpenCall::find(&mut self.history)? else { return Ok(()) };
        let called = call.copies.iter().map(|it| &it.to).filter(|name| self.device.can_reach(name));
        let called = Vec::from_iter(BTreeSet::from_iter(called.cloned()));
        if !text.is_empty() && !called.is_empty() {
            let message = Message { reply_to: Some(call.first()), ..Message::text(text) };
            match self.say(&Chat::sos(), Some(&called), message) {
                Ok(()) | Err(Refusal::NobodyThere) => {}
                Err(refusal) => return Err(refusal),
            }
        }
        Ok(self.history.transact(|history| history.set_open_sos(None))?)
    }

    /// While she was offline, she may have been moved or her lead's phone replaced. So until someone has taken her SOS
    /// up, and while she reaches none of the phones that it has called, it goes to those that she reaches now.
    pub(crate) fn redirect_sos(&mut self) -> Result<()> {
        let Some(call) = OpenCall::find(&mut self.history)? else { return Ok(()) };
        let contacts = BTreeSet::from_iter(self.device.contacts()?.into_iter().map(|it| it.name));
        let is_reached =
            |it: &Recipient| contacts.contains(&it.to) && it.state != State::RecipientReplaced.code();
        if contacts.is_empty() || call.copies.iter().any(|it| it.acknowledged || is_reached(it)) {
            return Ok(());
        }
        if let Some(entry) = self.history.entry_of(call.first())? {
            // If this fails, the first one goes on showing how far it has got.
            self.say(&Chat::sos(), None, entry.repeated()).ok();
        }
        Ok(())
    }

    /// Whether locking would keep an SOS, or what follows it, from leaving. Once the open one has left for anyone, a copy
    /// that may wait for days does not count.
    pub(crate) fn has_unsent_sos(&mut self) -> Result<bool> {
        let Some(conversation) = self.history.conversation(&Chat::sos())? else { return Ok(false) };
        if let Some(call) = OpenCall::find(&mut self.history)?
            && self.is_stranded(&call)?
        {
            return Ok(true);
        }
        for copy in self.device.outbox()? {
            if copy.state == State::Queued
                && queued_as(copy.waits_for) == "queued"
                && self.history.place_of(copy.sent.id)?.is_some_and(|(id, _)| id == conversation.id)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether it has left for nobody, and still may. One that has failed may yet be [redirected](Self::redirect_sos).
    fn is_stranded(&mut self, call: &OpenCall) -> Result<bool> {
        let mut states = Vec::new();
        for (_, id) in &call.bundles {
            states.extend(self.device.deliveries(*id)?.into_iter().map(|it| it.state));
        }
        let has_left = states.iter().any(|it| it.is_in_custody() || *it == State::Delivered)
            || call.copies.iter().any(|it| it.acknowledged);
        // The history hears of a failure after the device does.
        let is_settled = call.has_failed() && self.has_followed_directory();
        Ok(!(states.is_empty() || has_left || is_settled))
    }
}

/// The open SOS, with its repeats for those who have missed it.
pub(crate) struct OpenCall {
    pub conversation: u64,
    /// With their entries' numbers.
    pub bundles: Vec<(u64, BundleId)>,
    pub copies: Vec<Recipient>,
}

impl OpenCall {
    pub(crate) fn find(history: &mut History) -> Result<Option<Self>> {
        let Some(first) = history.open_sos()? else { return Ok(None) };
        let Some(((_, from), conversation)) =
            history.place_of(first)?.zip(history.conversation(&Chat::sos())?)
        else {
            return Ok(None);
        };
        let (mut bundles, mut copies) = (vec![(from, first)], history.copies(conversation.id, first)?);
        for number in conversation.numbers().filter(|number| *number > from) {
            let entry = history.entry(&conversation, number)?.unwrap_or_default();
            if let Some(id) = entry.id.filter(|_| entry.from.is_none() && entry.message.sos) {
                bundles.push((number, id));
                copies.extend(history.copies(conversation.id, id)?);
            }
        }
        Ok(Some(Self { conversation: conversation.id, bundles, copies }))
    }

    fn first(&self) -> BundleId {
        self.bundles[0].1
    }

    /// Whether nobody is known to have it, or to get it.
    pub(crate) fn has_failed(&self) -> bool {
        self.copies.iter().all(is_missed)
    }
}
