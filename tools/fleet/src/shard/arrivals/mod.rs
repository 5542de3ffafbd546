//! When each frame's last byte reached this host, however late it is read.
//!
//! The kernel (`SO_TIMESTAMP`) dates only the newest bytes of a read, and the watcher's looks date
//! those before. Both are upper bounds, so the earlier one holds.

#[cfg(test)]
mod tests;
mod watcher;

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use postern_net::Arrivals;
use postern_sys::Received;
use postern_wire::BootTime;

use self::watcher::Watch;
use crate::clock::{self, Micros};

pub(super) use self::watcher::take_gaps;

/// A read this soon after the kernel's stamp is dated by itself, which saves asking whether the stamp holds.
const PROMPT_READ: Micros = 500;

/// By `at`, a stream's first `end` bytes had arrived.
struct Mark {
    end: u64,
    at: BootTime,
}

struct Dates {
    watch: Watch,
    bytes_read: u64,
    /// At the watcher's latest look.
    last_seen: Option<Received>,
    /// Of the socket's bytes that are not decrypted yet.
    sealed: VecDeque<Mark>,
    sealed_taken: u64,
    /// Of the decrypted bytes that are not handed up yet.
    plain: VecDeque<Mark>,
    plain_taken: u64,
    newest_at: BootTime,
}

/// The socket must have received nothing yet.
pub(super) fn begin(socket: BorrowedFd<'_>) -> io::Result<Box<dyn Arrivals>> {
    setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
    let (watch, (sealed, plain)) = (Watch::begin(socket)?, Default::default());
    Ok(Box::new(Dates {
        watch,
        bytes_read: 0,
        last_seen: None,
        sealed,
        sealed_taken: 0,
        plain,
        plain_taken: 0,
        newest_at: BootTime::now(),
    }))
}

impl Arrivals for Dates {
    fn read(&mut self, socket: BorrowedFd<'_>, into: &mut [u8]) -> io::Result<usize> {
        let (mut into, mut control) = ([IoSliceMut::new(into)], nix::cmsg_space!(TimeVal));
        let message = recvmsg::<()>(socket.as_raw_fd(), &mut into, Some(&mut control), MsgFlags::empty())?;
        self.bytes_read += message.bytes as u64;
        for (seen, at) in self.watch.looks() {
            self.sealed.push_back(Mark { end: seen.bytes, at });
            self.last_seen = Some(seen);
        }
        self.newest_at = self.date(socket, message.cmsgs()?.find_map(stamp))?;
        Ok(message.bytes)
    }

    fn next_stretch(&mut self, left: usize) -> (usize, BootTime) {
        while self.sealed.pop_front_if(|mark| mark.end <= self.sealed_taken).is_some() {}
        let (bytes, at) = match self.sealed.front().filter(|mark| mark.at < self.newest_at) {
            Some(mark) => (left.min((mark.end - self.sealed_taken) as usize), mark.at),
            None => (left, self.newest_at),
        };
        self.sealed_taken += bytes as u64;
        (bytes, at)
    }

    fn decrypted(&mut self, waiting: usize, at: BootTime) {
        let end = self.plain_taken + waiting as u64;
        if self.plain.back().is_none_or(|last| last.end < end) {
            self.plain.push_back(Mark { end, at });
        }
    }

    fn hand_up(&mut self, bytes: usize) -> Option<BootTime> {
        self.plain_taken += bytes as u64;
        while self.plain.pop_front_if(|mark| mark.end < self.plain_taken).is_some() {}
        self.plain.front().map(|mark| mark.at)
    }
}

impl Dates {
    /// Dates all of the last read by the kernel's stamp on its newest bytes.
    fn date(&self, socket: BorrowedFd<'_>, stamp: Option<Micros>) -> io::Result<BootTime> {
        let Some(stamp) = stamp.filter(|stamp| stamp + PROMPT_READ < clock::now()) else {
            return Ok(BootTime::now());
        };
        // Bytes that were lost and sent again have come later than those behind them.
        let is_in_order = match self.last_seen.filter(|seen| seen.bytes >= self.bytes_read) {
            Some(seen) => seen.is_in_order,
            None => postern_sys::received(socket.as_raw_fd())?.is_in_order,
        };
        let since_boot = (stamp + clock::BOOT_ERROR).saturating_sub(clock::boot());
        Ok(if is_in_order { BootTime(Duration::from_micros(since_boot)) } else { BootTime::now() })
    }
}

fn stamp(item: ControlMessageOwned) -> Option<Micros> {
    let ControlMessageOwned::ScmTimestamp(stamp) = item else { return None };
    stamp.num_microseconds().try_into().ok()
}
