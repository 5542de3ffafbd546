//! When what was sent is written.

use std::mem;
use std::time::Duration;

use postern_wire::{BootTime, LinkId};

use super::Reactor;
use crate::schedule::SLICE;
use crate::transport::RECORD_BYTES_MAX;
use crate::workers::Loans;
use crate::{Restraint, Workers};

/// To write this much takes longer than to wake a worker. Less is lent only by a thread that is short of time.
const LENT_BYTES_MIN: usize = 32 << 10;
/// Workers that have not begun a job by then are too few, starved or frozen.
const WORKERS_PATIENCE: Duration = Duration::from_millis(25);

impl Reactor {
    /// Has them encrypt and write for trusted devices and for peers.
    pub fn write_on(&mut self, workers: &Workers) {
        self.loans = Some(Loans::new(workers));
        self.tempo.allow_sharing();
    }

    /// Writes what was sent, with one system call a link unless the kernel pushes back.
    ///
    /// Devices and strangers come last, and get one slice of time. Those that are left wait in line and
    /// gather further frames, so the busier the node, the fewer calls it makes for each frame.
    pub fn flush(&mut self) {
        for id in mem::take(&mut self.dirty) {
            self.write(id);
        }
        let now = BootTime::now();
        self.end_gathering(now);
        if !self.restraint.holds_all() {
            self.write_to_devices(now + SLICE);
        }
        self.loans.iter_mut().for_each(Loans::send_off);
    }

    fn write_to_devices(&mut self, end: BootTime) {
        self.warm(self.dirty_devices.iter().copied());
        for _ in 0..self.dirty_devices.len() {
            let Some(id) = self.dirty_devices.pop_front_if(|_| BootTime::now() < end) else { break };
            self.write(id);
        }
        self.has_unwritten = !self.dirty_devices.is_empty();
    }

    fn end_gathering(&mut self, now: BootTime) {
        while let Some((_, id)) = self.gathering.pop_front_if(|(since, _)| now - *since >= self.tempo.hold())
        {
            if let Some(link) = self.links.get_mut(&id) {
                link.is_gathering = false;
                self.dirty_devices.extend((!mem::replace(&mut link.dirty, true)).then_some(id));
            }
        }
    }

    fn write(&mut self, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.dirty = false;
        if matches!(self.restraint, Restraint::Unqueued) && link.serves_device() {
            link.outflow.unqueued.get_or_insert_default();
        }
        let bytes = link.outflow.bytes();
        if let Some(loans) =
            self.loans.as_mut().filter(|_| bytes >= LENT_BYTES_MIN || self.tempo.is_sharing())
            && let Some((socket, loan)) = link.lend()
        {
            return loans.add(id, socket, loan);
        }
        if !link.held && !link.is_lent() && link.write() {
            self.is_streaming |= link.serves_device() && bytes >= RECORD_BYTES_MAX;
            self.drained.push_back(id);
        }
        self.follow_write(id);
    }

    fn follow_write(&mut self, id: LinkId) {
        let Some(link) = self.links.get(&id) else { return };
        if let (false, Some(unqueued)) = (link.writable, &link.outflow.unqueued) {
            self.writes_due.insert((BootTime::now() + unqueued.pause(), id));
        }
        self.enqueue(id);
    }

    pub(super) fn take_loans_back(&mut self) {
        while let Some(returned) = self.loans.as_ref().and_then(Loans::next_returned) {
            for (id, loan) in returned {
                let Some(link) = self.links.get_mut(&id) else { continue };
                self.drained.extend(link.take_back(loan).then_some(id));
                if mem::take(&mut link.has_missed_visit) && !mem::replace(&mut link.scheduled, true) {
                    self.schedule.push_first(link.class(), id);
                }
                self.follow_write(id);
            }
        }
    }

    /// Does the jobs that have waited too long for a worker, for one slice. Returns when the next may have.
    pub(super) fn help_workers(&mut self) -> Option<BootTime> {
        let helpers = &self.loans.as_ref()?.workers.0;
        let (due, now) = (helpers.waiting_since()? + WORKERS_PATIENCE, BootTime::now());
        let overdue = BootTime(now.0.saturating_sub(WORKERS_PATIENCE));
        while due <= now && BootTime::now() < now + SLICE && helpers.help_if_waiting_since(overdue) {}
        Some(due)
    }

    pub(super) fn resume_due_writes(&mut self, now: BootTime) {
        while let Some(&(at, id)) = self.writes_due.first().filter(|(at, _)| *at <= now) {
            self.writes_due.remove(&(at, id));
            self.links.entry(id).and_modify(|link| link.writable = true);
            self.enqueue(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use postern_wire::{Network, Service, SigningKey};

    use super::*;
    use crate::tempo::Tempo;
    use crate::{Event, Routes};

    fn next_event(reactor: &mut Reactor) -> Event {
        loop {
            match reactor.next_event() {
                Some(Event::Drained { .. }) => {}
                Some(event) => return event,
                None => reactor.wait(BootTime::now() + Duration::from_secs(1)).unwrap(),
            }
        }
    }

    /// Has two frames held for a phone. Returns the relay's end of the link, and the phone's.
    fn holding() -> (Reactor, LinkId, LinkId) {
        let mut reactor = Reactor::new(&SigningKey::from_seed([1; 32]), Routes::new()).unwrap();
        let address = reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Device]).unwrap();
        let phone = reactor.dial(Service::Device, &address.to_string(), None);
        let opened = [(); 2].map(|()| next_event(&mut reactor).link());
        let served = opened.into_iter().find(|link| *link != phone).unwrap();
        reactor.trust(served);
        reactor.flush();
        reactor.links.get_mut(&served).unwrap().opened_at = BootTime::default();
        reactor.tempo = Tempo::holding_for_ever();
        let arrived = reactor.arrived(phone);
        for frame in [b"one", b"two"] {
            reactor.send(served, frame);
            reactor.flush();
        }
        assert!(reactor.arrived(phone) == arrived && reactor.unconfirmed(served) >= 14);
        (reactor, served, phone)
    }

    #[test]
    fn held_frames_go_in_order_when_the_hold_ends_a_record_is_full_or_the_link_is_closed() {
        let causes: [fn(&mut Reactor, LinkId); 3] = [
            |reactor, _| reactor.tempo = Tempo::default(),
            |reactor, link| reactor.send(link, &[0; RECORD_BYTES_MAX - 1]),
            |reactor, link| reactor.close(link),
        ];
        for cause in causes {
            let (mut reactor, served, _) = holding();
            cause(&mut reactor, served);
            reactor.flush();
            assert_eq!(reactor.backlog(served), 0);
            for sent in ["one", "two"] {
                assert!(matches!(next_event(&mut reactor), Event::Frame { frame, .. } if frame == sent));
            }
        }
    }

    #[test]
    fn a_reset_takes_held_frames_back() {
        let (mut reactor, served, phone) = holding();
        reactor.reset(served);
        reactor.tempo = Tempo::default();
        assert!(matches!(next_event(&mut reactor), Event::Closed { link, .. } if link == phone));
    }
}
