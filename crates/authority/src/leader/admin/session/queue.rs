//! An operator's frames that wait to be read, and how many there may be.

use std::collections::VecDeque;

use bytes::Bytes;
use postern_admin::limits::{FRAME_ROWS_MAX, ROWS_MAX};
use postern_admin::{Error, Request, Role};
use postern_wire::limits::NODE_FRAME_BYTES_MAX;

use super::check;

/// For one operator, on all links together.
const REQUESTS_MAX: Load = Load { frames: 1_024, bytes: 2 * NODE_FRAME_BYTES_MAX };
/// The largest import fits.
const ROWS_AHEAD_MAX: Load = Load { frames: 2 * ROWS_MAX / FRAME_ROWS_MAX, bytes: 2 << 30 };

#[derive(Clone, Copy, Default)]
struct Load {
    frames: usize,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct Queue {
    frames: VecDeque<Bytes>,
    requests: Load,
    rows: Load,
}

/// The role that a frame needs, if it has rows that come ahead of their request. Decoding it would take too long.
pub(crate) fn role_for_rows(frame: &[u8]) -> Option<Role> {
    let start = frame.trim_ascii_start().strip_prefix(b"{")?.trim_ascii_start();
    let kinds = [
        (&br#""device_rows""#[..], Request::DeviceRows(Vec::new())),
        (br#""grant_rows""#, Request::GrantRows(Vec::new())),
        (br#""roster_rows""#, Request::RosterRows(Vec::new())),
    ];
    kinds.into_iter().find(|(tag, _)| start.starts_with(tag)).map(|(_, request)| request.role())
}

/// Fails if one operator's queues together hold too much.
pub(crate) fn check_share<'a>(queues: impl Iterator<Item = &'a Queue> + Clone) -> Result<(), Error> {
    let exceeds = |load: fn(&Queue) -> Load, max: Load| {
        let loads = queues.clone().map(load);
        loads.clone().map(|load| load.frames).sum::<usize>() > max.frames
            || loads.map(|load| load.bytes).sum::<usize>() > max.bytes
    };
    if exceeds(|queue| queue.requests, REQUESTS_MAX) {
        Err(check::bad_input("one operator may have 1,024 requests or 128 MiB waiting; wait for the answers"))
    } else if exceeds(|queue| queue.rows, ROWS_AHEAD_MAX) {
        Err(check::bad_input("the request is over the limit of 2 GiB or 4,000 frames"))
    } else {
        Ok(())
    }
}

impl Queue {
    pub(crate) fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub(crate) fn push(&mut self, frame: Bytes) {
        let load = self.load_for(&frame);
        *load = Load { frames: load.frames + 1, bytes: load.bytes + frame.len() };
        self.frames.push_back(frame);
    }

    pub(crate) fn pop(&mut self) -> Option<Bytes> {
        let frame = self.frames.pop_front()?;
        let load = self.load_for(&frame);
        *load = Load { frames: load.frames - 1, bytes: load.bytes - frame.len() };
        Some(frame)
    }

    fn load_for(&mut self, frame: &[u8]) -> &mut Load {
        if role_for_rows(frame).is_some() { &mut self.rows } else { &mut self.requests }
    }
}
