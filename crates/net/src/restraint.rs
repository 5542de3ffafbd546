//! What keeps a relay's bytes for devices out of the kernel, where a frozen relay could not take them back.

use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mio::net::TcpStream;

use crate::transport::Transport;

/// No event says that a window has opened, so a link asks again, ever less often.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(64);

#[derive(Default)]
pub enum Restraint {
    #[default]
    None,
    /// Nothing is written to devices and strangers while this is set. Whoever clears it wakes the reactor.
    While(Arc<AtomicBool>),
    /// A device's socket gets only what it sends at once, so nothing waits there for a reader that stalls or
    /// trickles. A reader that drops what it was sent is cut off. That suits only loopback, which loses nothing.
    Unqueued,
}

impl Restraint {
    pub(crate) fn holds_all(&self) -> bool {
        matches!(self, Self::While(is_held) if is_held.load(Ordering::Acquire))
    }
}

/// One link's part in [`Restraint::Unqueued`].
#[derive(Default)]
pub(crate) struct Unqueued {
    /// Zero until the socket is set up.
    pause: Duration,
}

impl Unqueued {
    /// Writes what leaves at once, or fails with `WouldBlock`.
    pub(crate) fn write(&mut self, transport: &mut dyn Transport, socket: &TcpStream) -> io::Result<usize> {
        #[cfg(target_os = "linux")]
        if self.pause.is_zero() {
            let socket = socket2::SockRef::from(socket);
            // With the 200 ms before the first repeat, this is less than the time that a killed relay has to die.
            socket.set_tcp_user_timeout(Some(Duration::from_millis(500)))?;
            // Others may spread a window's packets over time.
            socket.set_tcp_congestion(b"reno")?;
        }
        let room = postern_sys::sendable_bytes(socket.as_fd())?;
        if room == 0 {
            self.pause = (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX);
            return Err(ErrorKind::WouldBlock.into());
        }
        self.pause = PAUSE_MIN / 2;
        transport.write_to(&mut Limited { socket, room })
    }

    /// How long to wait after `WouldBlock`.
    pub(crate) fn pause(&self) -> Duration {
        self.pause
    }
}

/// For one write.
struct Limited<'a> {
    socket: &'a TcpStream,
    room: usize,
}

impl Write for Limited<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let fitting = parts.iter().map(|part| {
            let count = part.len().min(self.room);
            self.room -= count;
            IoSlice::new(&part[..count])
        });
        self.socket.write_vectored(&Vec::from_iter(fitting))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
