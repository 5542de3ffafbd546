//! An application that sends again whatever its device keeps. The history has each new bundle with the first one's digest
//! and files, so its checks judge what arrives.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_device::{Device, Error, Expiry, Resend, Sent, State, Unsent};
use postern_wire::{BootTime, BundleId};

use super::drafts::{Draft, Term};
use super::files::attach;
use super::hosts::HostId;
use super::orders::LONG;
use crate::trace;
use crate::world::World;

impl World {
    pub(crate) fn unsent(&mut self, host: HostId) -> Option<Vec<Unsent>> {
        self.act(host, Device::unsent)?.ok()
    }

    pub(crate) fn resend_all(&mut self, host: HostId) {
        let unsent = self.unsent(host).unwrap_or_default();
        for id in BTreeSet::from_iter(unsent.iter().map(|it| it.id)) {
            // Once that mission is filled, its outsider may reach nobody in it.
            if self.observer.drafts.get(&id).is_none_or(|it| it.audience != super::drafts::Audience::Valley) {
                self.resend(host, id);
            }
        }
    }

    fn resend(&mut self, host: HostId, id: BundleId) {
        let Some(first) = self.observer.drafts.get(&id) else { return };
        let draft = Draft { term: Term::For(LONG), key: None, latest: None, ..first.clone() };
        let (expiry, despite_revocation) =
            (Some(Expiry::After(Duration::from_micros(LONG))), self.dice.percent(30));
        let terms = Resend { to: &[], expiry, despite_revocation };
        let (sent, files, contents) =
            match self.try_call(host, &draft, |device, now| resend(device, now, id, terms)) {
                Some(Ok(resent)) => resent,
                Some(Err(error)) if error == Error::ENDED_BY_REVOCATION && !despite_revocation => {
                    return trace::count("mail that a revocation has ended stays unsent");
                }
                Some(Err(error)) => return self.fail("resend", format!("{id} does not go again: {error}")),
                None => return,
            };
        // The first call has left out those for whom a revocation has ended it, and so does this one.
        if !despite_revocation && self.observer.senders.contains_key(&sent.id) {
            return;
        }
        trace::count("unsent bundle sent again");
        let was_damaged = self.phone(host).is_some_and(|it| it.was_damaged);
        if !self.files.note_resent([id, sent.id], (&files, &contents), was_damaged) {
            self.fail("resend", format!("{id} went again with other files"));
        }
        self.record_sent(host, &draft, sent, self.phone_time());
        for to in self.recipients(host, sent.id) {
            let told = self.device(host).and_then(|it| it.deliveries(id).ok()).into_iter().flatten();
            let state = told.filter(|it| it.to == to).map(|it| it.state).next();
            let is_revoked = matches!(state, Some(State::Withheld | State::RecipientReplaced));
            if state.is_none_or(|it| it.is_in_custody() || it == State::Delivered)
                || is_revoked && !despite_revocation
            {
                self.fail("resend", format!("{id} went again to {to}, for whom it is {state:?}"));
            }
        }
        match self.try_call(host, &draft, |device, now| device.resend(now, id, terms)) {
            Some(repeat) if repeat.as_ref().map(|it| it.id) != Ok(sent.id) => {
                self.fail("resend", format!("{id} went again as {sent:?}, and then as {repeat:?}"));
            }
            _ => {}
        }
        self.observer.drafts.insert(sent.id, draft);
    }
}

/// With the ids and the contents of its files.
type Resent = (Sent, Vec<BundleId>, Vec<Vec<u8>>);

/// In steps, since only those show the new files' ids.
fn resend(device: &mut Device, now: BootTime, id: BundleId, terms: Resend) -> Result<Resent, Error> {
    let mut contents = Vec::new();
    for file in 0..device.files_to_resend(id, terms)?.len() as u16 {
        let pieces = (0..).map_while(|index| device.read_unsent_piece(id, file, index).transpose());
        contents.push(pieces.collect::<Result<Vec<_>, _>>()?.concat());
    }
    let (sent, files) = attach(device, &contents, |device, files| device.resend_with(now, id, terms, files))?;
    Ok((sent, files, contents))
}
