//! When each frame's last byte reached this host, however late it is read.
//!
//! The kernel (`SO_TIMESTAMP`) dates only the newest bytes of a read, and the watcher's marks date
//! those before. Both are upper bounds, so the earlier one holds.

#[cfg(test)]
mod tests;
mod watcher;

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use postern_net::Arrivals;
use postern_wire::BootTime;

use self::watcher::{Mark, Watch};

struct Dates {
    watch: Watch,
    /// Of the socket's bytes that are not decrypted yet.
    sealed: VecDeque<Mark>,
    sealed_taken: u64,
    /// Of the decrypted bytes that are not handed up yet.
    plain: VecDeque<Mark>,
    plain_taken: u64,
    newest_at: BootTime,
}

pub(super) fn begin(socket: BorrowedFd<'_>) -> io::Result<Box<dyn Arrivals>> {
    setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
    let (watch, (sealed, plain)) = (Watch::begin(socket)?, Default::default());
    Ok(Box::new(Dates { watch, sealed, sealed_taken: 0, plain, plain_taken: 0, newest_at: BootTime::now() }))
}

impl Arrivals for Dates {
    fn read(&mut self, socket: BorrowedFd<'_>, into: &mut [u8]) -> io::Result<usize> {
        let (mut into, mut control) = ([IoSliceMut::new(into)], nix::cmsg_space!(TimeVal));
        let message = recvmsg::<()>(socket.as_raw_fd(), &mut into, Some(&mut control), MsgFlags::empty())?;
        self.watch.count_read(message.bytes);
        self.sealed.extend(self.watch.marks());
        self.newest_at = message.cmsgs()?.find_map(stamp).unwrap_or_else(BootTime::now);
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

fn stamp(item: ControlMessageOwned) -> Option<BootTime> {
    let ControlMessageOwned::ScmTimestamp(stamp) = item else { return None };
    // The stamp is on the wall clock.
    let age =
        (UNIX_EPOCH + Duration::from_micros(stamp.num_microseconds().try_into().ok()?)).elapsed().ok()?;
    Some(BootTime(BootTime::now().0.saturating_sub(age)))
}
