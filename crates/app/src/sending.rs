//! Her own messages, from the draft to the device's outbox.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_device_core::{Delivery, Device, Draft, Expiry, Recipients, Resend, Result, State};
use postern_message::Message;
use postern_wire::limits::{FILE_RECIPIENTS_MAX, VALIDITY_MAX};
use postern_wire::{BootTime, BundleId};

use crate::files::NamedFiles;
use crate::history::{Chat, Entry, History, Kind, LateStop, Place, TEXT_CHARS_MAX, Written, is_check_in};
use crate::missions::reach_of;
use crate::protocol::{Answer, Refusal};
use crate::session::Session;
use crate::view::is_missed;

const VALID_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// Only check-ins have a key, so nothing else is ever replaced.
const CHECK_IN_KEY: &str = "position";

impl Session {
    pub(crate) fn keep_written(&mut self, chat: &Chat, written: &Written) -> Answer<()> {
        Ok(self.history.transact(|history| history.keep_written(chat, written))?)
    }

    pub(crate) fn send(&mut self, chat: &Chat, message: Message, draft: Option<u64>) -> Answer<()> {
        check_length(&message)?;
        let files = draft.map(|draft| self.drafts.take(draft)).unwrap_or_default();
        let stored = files.stored.clone();
        self.queue(chat, None, message, !stored.is_empty(), |device, history, now, draft| {
            history.transact(|history| history.keep_written(chat, &Written::default()))?;
            Ok((device.send(now, Draft { files: &files.stored, ..draft })?.id, files.named))
        })
        .inspect_err(|_| self.discard(&stored))
    }

    /// For what has no files, and leaves her draft alone.
    pub(crate) fn say(&mut self, chat: &Chat, only: Option<&[String]>, message: Message) -> Answer<()> {
        check_length(&message)?;
        self.queue(chat, only, message, false, |device, _, now, draft| {
            Ok((device.send(now, draft)?.id, Vec::new()))
        })
    }

    /// Stops an order for those who lack it. Those who have it keep it, so the text follows as an urgent answer to it.
    pub(crate) fn take_back(&mut self, chat: &Chat, number: u64, text: String) -> Answer<()> {
        let place = (self.conversation(chat)?.id, number);
        let Some(entry) = self.history.entry_at(place)?.filter(|it| !it.is_taken_back) else { return Ok(()) };
        let id = entry.id.filter(|_| entry.from.is_none() && !entry.message.sos).ok_or(Refusal::Failed)?;
        if self.device.sent(id)?.is_some() {
            self.stop(id)?;
        }
        let message = Message { reply_to: Some(id), ask_ack: true, ..Message::text(text) };
        self.queue(chat, None, message, false, |device, history, now, draft| {
            history.transact(|history| history.note_taken_back(place))?;
            Ok((device.send(now, draft)?.id, Vec::new()))
        })
    }

    /// One that may be too old never left, so the new entry takes its place. It leaves out those who are known to have it.
    pub(crate) fn send_again(&mut self, chat: &Chat, number: u64) -> Answer<()> {
        let conversation = self.conversation(chat)?;
        let Some(entry) = self.history.entry(&conversation, number)?.filter(|it| !it.is_sent_again) else {
            return Ok(());
        };
        let id = entry.id.filter(|_| entry.from.is_none()).ok_or(Refusal::Failed)?;
        let copies = self.history.copies(conversation.id, id)?;
        let missed = copies.iter().filter(|it| is_missed(it) && !it.is_sent_again);
        let missed = Vec::from_iter(missed.map(|it| it.to.clone()));
        let (is_too_old, kept) = (too_old(&mut self.device)?.contains(&id), self.device.unsent_of(id)?.len());
        let is_for_some = entry.is_for_some || missed.len() < copies.len() && !is_too_old;
        let mut names = self.reach(chat)?;
        names.retain(|name| missed.contains(name));
        if is_for_some && names.is_empty() {
            return if missed.is_empty() { Ok(()) } else { Err(Refusal::NobodyThere) };
        }
        let only = is_for_some.then_some(&names[..]);
        self.queue(chat, only, entry.repeated(), !entry.files.is_empty(), |device, history, now, draft| {
            let earlier_files = device.take_set_aside_earlier(id)?;
            let mut named = Vec::new();
            for (index, file) in (0..).zip(&entry.files).filter(|_| kept > 0 || earlier_files.is_some()) {
                let thumbnail = history.thumbnail(&conversation, number, index)?.unwrap_or_default();
                named.push((file.clone(), thumbnail.into()));
            }
            let sent = if kept > 0 {
                let to = if is_for_some || kept < copies.len() { &names[..] } else { &[] };
                // She has seen why it failed.
                device.resend(now, id, Resend { to, expiry: Some(draft.expiry), despite_revocation: true })?
            } else {
                device.send(now, Draft { files: &earlier_files.unwrap_or_default(), ..draft })?
            };
            drop_set_aside(device, id)?;
            if is_too_old {
                history.transact(|history| history.remove(conversation, &[number]))?;
            } else {
                // Another recipient may yet miss it.
                let entry = Entry { is_sent_again: copies.iter().all(is_missed), ..entry };
                history.transact(|history| {
                    history.note_sent_again((conversation.id, number), &entry, &missed)
                })?;
            }
            Ok((sent.id, named))
        })
    }

    pub(crate) fn dismiss(&mut self, chat: &Chat, number: u64) -> Answer<()> {
        let conversation = self.conversation(chat)?;
        let place = (conversation.id, number);
        Ok(self.change(|device, history| {
            let entry = history.entry_at(place)?.unwrap_or_default();
            if entry.from.is_some() && entry.message.sos {
                return history.transact(|history| history.close_ask(conversation, number));
            } else if entry.late_stop.is_some() {
                // Her stop goes on for the other recipients.
                return history.transact(|history| history.set_late_stop(place, LateStop::Dismissed));
            }
            entry.sent().map(|id| drop_set_aside(device, id)).transpose()?;
            history.transact(|history| history.set_mark(place, None))
        })?)
    }

    /// It goes to the entry's sender alone. That of an SOS takes it up.
    pub(crate) fn acknowledge(&mut self, chat: &Chat, number: u64) -> Answer<()> {
        let conversation = self.conversation(chat)?;
        let entry = self.history.entry(&conversation, number)?.ok_or(Refusal::Failed)?;
        let (id, sender) = entry.id.zip(entry.from.as_deref().map(Chat::with)).ok_or(Refusal::Failed)?;
        self.check_reach(&sender, false)?;
        let urgent = entry.message.sos;
        let (payload, now) =
            (Message { ack: Some(id), taken_up: urgent, ..Message::default() }.to_payload(), self.at.now);
        Ok(self.change(|device, history| {
            entry.own_ack.map(|earlier| drop_set_aside(device, earlier)).transpose()?;
            let to = Recipients::Names(std::slice::from_ref(&sender.name));
            let id =
                device.send(now, Draft { urgent, ..Draft::new(to, &payload, Expiry::After(VALID_FOR)) })?.id;
            history.transact(|history| history.note_own_ack(conversation, (number, entry), id))?;
            note_recipients(device, history, id)
        })?)
    }

    /// `send` gives the draft to the device with its files, and removes the message from where it has been, in one write.
    /// One that asks to be acknowledged is urgent.
    fn queue(
        &mut self,
        chat: &Chat,
        only: Option<&[String]>,
        message: Message,
        has_files: bool,
        send: impl FnOnce(&mut Device, &mut History, BootTime, Draft) -> Result<(BundleId, NamedFiles)>,
    ) -> Answer<()> {
        let reach = self.check_reach(chat, has_files)?;
        let (payload, now, time) = (message.to_payload(), self.at.now, self.time());
        Ok(self.change(|device, history| {
            let to = match (chat.kind, only) {
                (Kind::Mission, None) => Recipients::Mission(&chat.name),
                (Kind::Mission, Some(names)) => Recipients::Members(&chat.name, names),
                _ => Recipients::Names(only.unwrap_or(&reach)),
            };
            // After a start, validity may count from her last connection. An SOS must not wait for her word on that.
            let expiry = Expiry::After(if message.sos { VALIDITY_MAX } else { VALID_FOR });
            let (urgent, is_for_some) = (message.ask_ack, only.is_some());
            let latest = is_check_in(&message).then_some(CHECK_IN_KEY);
            let (id, named) =
                send(device, history, now, Draft { urgent, latest, ..Draft::new(to, &payload, expiry) })?;
            let entry = Entry { at: time, id: Some(id), message, urgent, is_for_some, ..Entry::default() };
            history.transact(|history| history.add_sent(chat, entry, named))?;
            note_recipients(device, history, id)
        })?)
    }

    fn reach(&mut self, chat: &Chat) -> Answer<Vec<String>> {
        let names = match chat.kind {
            Kind::Mission => {
                self.device.missions()?.into_iter().find(|(name, _)| *name == chat.name).map(|(_, to)| to)
            }
            Kind::Contact => self.device.can_reach(&chat.name).then(|| vec![chat.name.clone()]),
            Kind::Sos => reach_of(&mut self.device, &mut self.history)?.remove(chat),
        };
        names.ok_or(Refusal::NobodyThere)
    }

    fn check_reach(&mut self, chat: &Chat, has_files: bool) -> Answer<Vec<String>> {
        let names = self.reach(chat)?;
        if names.len() > FILE_RECIPIENTS_MAX && has_files { Err(Refusal::TooManyForFiles) } else { Ok(names) }
    }
}

fn check_length(message: &Message) -> Answer<()> {
    if message.text.chars().count() > TEXT_CHARS_MAX { Err(Refusal::TooLong) } else { Ok(()) }
}

pub(crate) fn note_recipients(device: &mut Device, history: &mut History, id: BundleId) -> Result<()> {
    let deliveries = device.deliveries(id)?;
    history.transact(|history| deliveries.iter().try_for_each(|delivery| history.note_delivery(delivery)))
}

/// The entries for which a message or an acknowledgement has not left, since it may be too old.
pub(crate) fn set_aside_places(device: &mut Device, history: &mut History) -> Result<BTreeSet<Place>> {
    let mut places = BTreeSet::new();
    for id in too_old(device)? {
        // She could do nothing about an acknowledgement for someone whom she no longer reaches.
        if let Some(sender) = history.entry_of(id)?.and_then(|entry| entry.from)
            && !device.contacts()?.iter().any(|contact| contact.name == sender)
        {
            continue;
        }
        places.extend(history.place_of(id)?);
    }
    Ok(places)
}

/// The bundles that have not left, since their age is unknown.
pub(crate) fn too_old(device: &mut Device) -> Result<BTreeSet<BundleId>> {
    let undated = device.unsent()?.into_iter().filter(|it| it.is_undated && it.state == State::Expired);
    let mut ids = BTreeSet::from_iter(device.set_aside_earlier()?);
    for id in BTreeSet::from_iter(undated.map(|it| it.id)) {
        // Each recipient's custodians answer for themselves.
        let may_have_left =
            |it: &Delivery| matches!(it.state, State::Queued | State::Unknown | State::Delivered);
        ids.extend((!device.deliveries(id)?.iter().any(may_have_left)).then_some(id));
    }
    Ok(ids)
}

/// Erases what the device keeps for sending the bundle again.
pub(crate) fn drop_set_aside(device: &mut Device, id: BundleId) -> Result<()> {
    if device.sent(id)?.is_some() {
        device.discard_unsent(id, &[])?;
    }
    let files = device.take_set_aside_earlier(id)?.unwrap_or_default();
    files.into_iter().try_for_each(|file| device.discard_file(file.staging))
}
