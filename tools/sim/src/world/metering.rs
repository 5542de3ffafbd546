//! An application that never stays connected, but calls `sync` again and again, each time on a byte budget.
//! The bytes are counted here, on the wire.

use bytes::Bytes;
use postern_device::{Delay, Device, Mode};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::to_device::Kind;
use postern_wire::{IdMap, LinkId, Message, Service, pb};

use crate::clock::{MS, Micros, SECOND};
use crate::net::Departure;
use crate::trace;
use crate::world::World;
use crate::world::hosts::HostId;

/// A frame's length, and the header and tag of its record.
const FRAME_OVERHEAD_BYTES: u64 = 26;
/// The library's page allows a `sync` this beyond its budget, with one chunk and news of grants.
const HANDSHAKE_BYTES: u64 = 3_000;
const TIMEOUT: Micros = 30 * SECOND;
/// As long as the client waits for the relay to confirm the last receipts.
const FLUSH_TIME_MAX: Micros = 3 * SECOND;

pub(crate) struct Meter {
    /// `None` for short connections with no budget.
    budget: Option<u64>,
    /// What the application's calls ask for. It makes none while that is `Offline`.
    pub(super) wanted: Mode,
    call: Call,
    /// When the last call began that collected, and finished.
    finished_call_at: Option<Micros>,
    /// When a call was last done.
    pub(crate) done_at: Micros,
}

/// The latest. Its bytes count until the next begins.
#[derive(Default)]
struct Call {
    began_at: Micros,
    /// What the phone has sent and read.
    bytes: u64,
    /// What relays have sent on each link besides. It counts while they send, and no longer once that link is given up.
    unread_bytes: IdMap<LinkId, u64>,
    stage: Stage,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum Stage {
    Working,
    /// It has its answer, and ends at that time at the latest.
    Flushing(Micros),
    #[default]
    Over,
}

impl Meter {
    pub(crate) fn is_between_calls(&self) -> bool {
        self.wanted == Mode::Collect && self.call.stage == Stage::Over
    }

    pub(crate) fn has_finished_since(&self, time: Micros) -> bool {
        self.finished_call_at >= Some(time)
    }

    pub(super) fn note_read(&mut self, link: LinkId, frame: &Bytes) {
        if let Some(unread) = self.call.unread_bytes.get_mut(&link) {
            let bytes = cost_to_receive(frame);
            *unread = unread.saturating_sub(bytes);
            self.call.bytes += bytes;
        }
    }

    /// Its process has ended.
    pub(super) fn drop_call(&mut self) {
        self.call.stage = Stage::Over;
    }
}

impl World {
    fn meter(&mut self, host: HostId) -> Option<&mut Meter> {
        self.phone(host)?.meter.as_mut()
    }

    /// Returns false if the phone has a meter already.
    pub(crate) fn begin_metering(&mut self, host: HostId, budget: Option<u64>) -> bool {
        let Some(wanted) = self.phone(host).filter(|it| it.meter.is_none()).map(|it| it.mode) else {
            return false;
        };
        tracing::info!("METER at {} of {budget:?} B", self.name(host));
        self.set_mode(host, Mode::Offline);
        let meter =
            Meter { budget, wanted, call: Call::default(), finished_call_at: None, done_at: self.now() };
        self.phone(host).expect("it is a phone").meter = Some(meter);
        self.after(MS, move |world| world.keep_syncing(host));
        true
    }

    pub(crate) fn end_metering(&mut self, host: HostId) {
        self.end_call(host);
        if let Some(meter) = self.phone(host).and_then(|phone| phone.meter.take()) {
            self.set_mode(host, meter.wanted);
        }
    }

    fn keep_syncing(&mut self, host: HostId) {
        let (now, is_running) = (self.now(), self.is_running(host));
        let Some(meter) = self.meter(host) else { return };
        let Meter { budget, wanted, call: Call { began_at, stage, .. }, .. } = *meter;
        match stage {
            _ if !is_running => {}
            Stage::Over if wanted == Mode::Offline => {}
            Stage::Over => {
                meter.call = Call { began_at: now, stage: Stage::Working, ..Call::default() };
                self.act(host, |device| {
                    device.fetch_outcomes();
                    device.set_budget(budget);
                });
                self.enter_mode(host, wanted);
            }
            Stage::Working if now - began_at > TIMEOUT => self.end_call(host),
            Stage::Flushing(until) if until <= now => self.end_call(host),
            Stage::Working | Stage::Flushing(_) => {}
        }
        let longest = if self.trouble.is_over() { 200 * MS } else { 3 * SECOND };
        let pause = self.dice.spread(10 * MS..longest);
        self.after(pause, move |world| world.keep_syncing(host));
    }

    /// After each of the phone's turns, once its events are taken.
    pub(super) fn review_call(&mut self, host: HostId) {
        let (now, name) = (self.now(), self.name(host));
        let Some(phone) = self.phone(host) else { return };
        let (Some(meter), Some(device)) = (&mut phone.meter, &phone.logic) else { return };
        if meter.call.stage == Stage::Working {
            let answer = match device.unfinished() {
                _ if device.is_revoked() => "sync of a revoked phone",
                _ if device.cut_short_by().is_some() => "sync out of bytes",
                Some(Delay::DiskFull) => "sync out of room",
                Some(_) => return,
                None if phone.mode == Mode::Collect && phone.caught_up_at.is_none() => {
                    return self.fail("budget", format!("{name}'s sync is done, and it is not caught up"));
                }
                None => {
                    meter.finished_call_at =
                        Some(meter.call.began_at).filter(|_| phone.mode == Mode::Collect);
                    meter.done_at = now;
                    "sync done"
                }
            };
            tracing::trace!("{answer} after {} B: {:?}", meter.call.bytes, device.cut_short_by());
            trace::count(answer);
            meter.call.stage = Stage::Flushing(now + FLUSH_TIME_MAX);
            phone.act(Device::flush);
            self.wake(host);
        } else if device.is_flushed() {
            self.end_call(host);
        }
    }

    pub(super) fn end_call(&mut self, host: HostId) {
        if self.meter(host).is_some_and(|it| std::mem::take(&mut it.call.stage) != Stage::Over) {
            self.act(host, |device| device.set_budget(None));
            self.enter_mode(host, Mode::Offline);
        }
    }

    pub(super) fn meter_departure(&mut self, departure: &Departure) {
        let Departure { from, to, service, link, from_dialler, dialled_at, ref frame, .. } = *departure;
        let host = if from_dialler { from } else { to };
        let Some(Meter { budget: Some(budget), call, .. }) = self.meter(host) else { return };
        if service != Service::Device || call.began_at == 0 || dialled_at < call.began_at {
            return;
        }
        let unread = call.unread_bytes.entry(link).or_default();
        match from_dialler {
            true => call.bytes += frame.len() as u64 + FRAME_OVERHEAD_BYTES,
            false => *unread += cost_to_receive(frame),
        }
        let (bytes, budget) = (call.bytes + *unread, *budget);
        if bytes > budget + HANDSHAKE_BYTES + CHUNK_BYTES as u64 {
            self.fail("budget", format!("{} has used {bytes} B on a budget of {budget}", self.name(host)));
        }
    }
}

fn cost_to_receive(frame: &Bytes) -> u64 {
    match pb::ToDevice::decode(frame.clone()).map(|it| it.kind) {
        Ok(Some(Kind::Directory(_))) => 0,
        _ => frame.len() as u64 + FRAME_OVERHEAD_BYTES,
    }
}
