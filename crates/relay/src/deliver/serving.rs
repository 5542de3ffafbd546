//! Whose session is served when. No turn serves more than a fixed number, and a device that has cost
//! too much work rests.

use std::time::Duration;

use postern_wire::{BootTime, DeviceId, LinkId, Reading};

use super::stream::Stream;
use super::{Delivering, Sessions};
use crate::fence::Sockets;
use crate::work;

/// What it costs to serve a session that has next to nothing to do.
const SERVING_STEPS: usize = 32;
/// A frame or a serving that takes no more is not charged for. The event loop shares those out by itself.
const FREE_STEPS: u64 = 64;
/// Devices put up with this much.
const TIME_STEP_MAX: Duration = Duration::from_secs(3);

impl Sessions {
    pub(crate) fn has_awake(&self) -> bool {
        !self.awake.is_empty()
    }

    pub(crate) fn next_awake(&mut self) -> Option<LinkId> {
        let link = self.awake.pop_front()?;
        self.all.entry(link).and_modify(|session| session.is_awake = false);
        Some(link)
    }

    pub(crate) fn is_resting(&self, device: DeviceId) -> bool {
        self.debts.is_resting(device)
    }

    pub(crate) fn devices_resting(&self) -> usize {
        self.debts.resting()
    }

    pub(crate) fn charge_link(&mut self, net: &mut Sockets, link: LinkId, steps: u64, now: BootTime) {
        if (steps > FREE_STEPS || self.debts.resting() > 0)
            && let Some((device, _)) = self.all.get(&link).and_then(|session| session.served())
        {
            self.charge(net, device, steps, now);
        }
    }

    pub(crate) fn charge(&mut self, net: &mut Sockets, device: DeviceId, steps: u64, now: BootTime) {
        if steps > FREE_STEPS {
            self.debts.charge(device, steps, now);
        }
        if self.debts.is_resting(device) {
            self.links_of(device).iter().for_each(|link| net.pause(*link));
        }
    }

    pub(crate) fn resume_unless_resting(&self, net: &mut Sockets, link: LinkId) {
        let served = self.all.get(&link).and_then(|session| session.served());
        if !served.is_some_and(|(device, _)| self.debts.is_resting(device)) {
            net.resume(link);
        }
    }

    fn end_rests(&mut self, net: &mut Sockets, now: BootTime) {
        while let Some(device) = self.debts.end_rest(now) {
            for link in self.links_of(device).to_vec() {
                net.resume(link);
                self.wake(link);
            }
        }
    }
}

impl Delivering<'_> {
    /// `is_called` says that its turn in the line has come. The end of a rest wakes a session again.
    pub(crate) fn serve(&mut self, net: &mut Sockets, link: LinkId, is_called: bool) {
        self.serve_in_order(net, link, is_called);
        self.sessions.review_unless_settled(link);
    }

    fn serve_in_order(&mut self, net: &mut Sockets, link: LinkId, is_called: bool) -> Option<()> {
        work::count(SERVING_STEPS);
        let session = self.sessions.all.get_mut(&link)?;
        let served = session.served().filter(|(device, _)| !self.sessions.debts.is_resting(*device))?;
        let (hello, is_directory_due) = (session.repeated_hello.take(), session.is_directory_due);
        if is_directory_due {
            // A renewal must not leave its edge reported as held.
            session.stream.iter_mut().for_each(Stream::unblock);
        }
        if std::mem::take(&mut session.is_welcome_due) {
            self.repeat_welcome(net, link, served);
        }
        if let Some(hello) = hello {
            self.take_hello(net, link, *hello).then_some(())?;
        } else if is_directory_due {
            self.sync_changed_edges(net, link);
        }
        self.send_papers(net, link).then_some(())?;
        self.send_reminders(net, link).then_some(())?;
        if self.send_on_backlog(net, link) {
            return None;
        }
        self.release(net, link, is_called);
        self.judge(net, link);
        self.tell_of_files(net, link);
        if std::mem::take(&mut self.sessions.all.get_mut(&link)?.stream.as_mut()?.is_cut_short) {
            self.sessions.wake(link);
        }
        Some(())
    }

    pub(crate) fn tick_sessions(&mut self, net: &mut Sockets) {
        self.sessions.end_rests(net, self.view.now);
        let delay = net.delay(self.view.now);
        self.sessions.overload.measure(self.view.now, delay);
        let lateness = self.peers.own_lateness(self.view.now, self.sessions.line.has_long_turns());
        self.sessions.measure_waits(self.view.now, delay, lateness);
        self.shorten_line(net);
        self.follow_time(net);
        self.review_some(net);
    }

    /// Devices date bundles by counting on from their Welcome. When the time is set, they have to greet again.
    fn follow_time(&mut self, net: &mut Sockets) {
        let Some(time) = self.view.gate.time(self.view.now) else { return };
        let offset = self.view.gate.lease().map_or(0, |lease| lease.checkpoint().utc_offset_ms);
        let seen = (Reading::exact(time, self.view.now), offset);
        let Some((last, last_offset)) = self.sessions.last_time.replace(seen) else { return };
        let expected = last.at(self.view.now);
        if offset != last_offset
            || (time.early - expected.late).max(expected.early - time.late) > TIME_STEP_MAX
        {
            Vec::from_iter(self.sessions.all.keys().copied())
                .into_iter()
                .for_each(|link| self.reset(net, link));
        }
    }
}
