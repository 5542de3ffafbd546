//! The requests to take bundles back that senders have made, and whether their answers hold.

use postern_device::{Cancellation, Cancelled, Error};
use postern_history::Event;
use postern_wire::{BundleId, IdSet};

use crate::doubts::{self, Answer};
use crate::trace;
use crate::world::World;
use crate::world::hosts::HostId;

#[derive(Default)]
pub(crate) struct Cancellations {
    /// Those that are pending for some recipient.
    open: Vec<Request>,
    /// With the recipient: what its sender has heard that relays hand over no more.
    blocked: IdSet<(BundleId, String)>,
    asked: Vec<BundleId>,
    /// Each request of which its sender has heard that nothing is blocked.
    refused: Vec<(HostId, BundleId, String)>,
}

struct Request {
    sender: HostId,
    id: BundleId,
    /// Empty for all.
    to: Vec<String>,
}

impl Cancellations {
    pub(super) fn is_blocked(&self, id: BundleId, recipient: &str) -> bool {
        self.blocked.contains(&(id, recipient.into()))
    }

    pub(super) fn refusals(&self, id: BundleId, recipient: &str) -> usize {
        self.refused.iter().filter(|(_, bundle, to)| *bundle == id && to == recipient).count()
    }

    pub(crate) fn was_asked(&self, id: BundleId) -> bool {
        self.asked.contains(&id)
    }

    pub(crate) fn pending(&self, sender: HostId) -> Option<BundleId> {
        self.open.iter().find(|it| it.sender == sender).map(|it| it.id)
    }

    /// The sender has been restored, and may know nothing of them.
    pub(crate) fn forget(&mut self, sender: HostId) {
        self.open.retain(|it| it.sender != sender);
        self.refused.retain(|(host, ..)| *host != sender);
    }
}

impl World {
    /// From all recipients, if `to` is empty.
    pub(crate) fn take_back(&mut self, sender: HostId, id: BundleId, to: Vec<String>) {
        self.cancellations.asked.push(id);
        let (at, is_running) = (self.phone_time(), self.is_running(sender));
        let cancel = || self.act(sender, |device| device.cancel(id, &to));
        match is_running.then(cancel).flatten() {
            None | Some(Err(Error::DiskFull)) => {}
            Some(Ok(())) => {
                // Whoever joins a mission before its order leaves is among them.
                let everyone = self.observer.device_ids.keys().map(|&phone| self.name(phone));
                let mut asked = if to.is_empty() { everyone.collect() } else { to.clone() };
                asked.sort();
                for to in asked {
                    self.observer.record(Event::CancelAsked { at, id: id.to_string(), to });
                }
                self.cancellations.open.push(Request { sender, id, to });
                self.wake(sender);
            }
            Some(Err(Error::BadInput(_))) if self.phone(sender).is_some_and(|it| it.restores > 0) => {}
            Some(Err(error)) => self.fail("device", format!("{} cannot cancel: {error}", self.name(sender))),
        }
    }

    pub(super) fn review_cancellations(&mut self, host: HostId) {
        let mut open = std::mem::take(&mut self.cancellations.open);
        open.retain(|request| request.sender != host || self.is_pending(request));
        self.cancellations.open = open;
    }

    fn is_pending(&mut self, Request { sender, id, to }: &Request) -> bool {
        let Some(Ok(answers)) = self.act(*sender, |device| device.cancellations(*id, to)) else {
            return true;
        };
        let is_pending = answers.iter().any(|it| it.answer == Cancelled::Pending);
        for Cancellation { to, answer } in answers {
            if !is_pending && matches!(answer, Cancelled::Barred | Cancelled::OverLimit) {
                self.cancellations.refused.push((*sender, *id, to.clone()));
            }
            if matches!(answer, Cancelled::Yes | Cancelled::Maybe)
                && self.cancellations.blocked.insert((*id, to.clone()))
            {
                tracing::trace!("cancelling {id} for {to} is answered: {answer:?}");
                trace::count("cancellation answered with a block");
                let has_left = self.observer.has_handed(*id, &to);
                doubts::note(Answer::Block, answer == Cancelled::Maybe && !has_left);
            }
        }
        is_pending
    }
}
