//! The frames that a link has yet to encrypt and write.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use mio::net::TcpStream;

use crate::restraint::Unqueued;
use crate::transport::Transport;

pub(crate) const LENGTH_BYTES: usize = 4;
/// The most that one link may write in a turn.
const WRITE_BYTES_MAX: usize = 768 << 10;
const OPEN_BYTES_FIRST: usize = 4 << 10;
/// A record opens only once all of it has come, and at 2.4 kbit/s a full one takes a minute. So a device link begins
/// with records of about a packet, and a greeting or the first orders wait for nothing behind them.
const SHORT_RECORD_BYTES: usize = 1_350;
const SHORT_RECORDS: usize = 24;

/// Its buffers are freed when they run empty, since most links are idle.
#[derive(Default)]
pub(crate) struct Outflow {
    /// Each of these ends a record. They come before `open`.
    stretches: VecDeque<Bytes>,
    stretch_bytes: usize,
    open: BytesMut,
    /// Encrypted, and not yet taken by the kernel.
    sealed_bytes: usize,
    short_bytes_left: usize,
    pub(crate) unqueued: Option<Unqueued>,
}

impl Outflow {
    pub(crate) fn begin_with_short_records(&mut self) {
        self.short_bytes_left = SHORT_RECORDS * SHORT_RECORD_BYTES;
    }

    pub(crate) fn plain_bytes(&self) -> usize {
        self.stretch_bytes + self.open.len()
    }

    pub(crate) fn sealed_bytes(&self) -> usize {
        self.sealed_bytes
    }

    pub(crate) fn bytes(&self) -> usize {
        self.plain_bytes() + self.sealed_bytes
    }

    pub(crate) fn push_frame(&mut self, frame: &[u8]) {
        let first = if self.open.is_empty() { OPEN_BYTES_FIRST } else { 0 };
        self.open.reserve(first.max(LENGTH_BYTES + frame.len()));
        self.open.put_u32(frame.len().try_into().expect("frames are far below 4 GiB"));
        self.open.extend_from_slice(frame);
    }

    /// For frames that have their lengths in front already. They share no record with others.
    pub(crate) fn push_stretch(&mut self, frames: Bytes) {
        self.end_record();
        self.stretch_bytes += frames.len();
        self.stretches.push_back(frames);
    }

    pub(crate) fn end_record(&mut self) {
        if !self.open.is_empty() {
            self.stretch_bytes += self.open.len();
            self.stretches.push_back(mem::take(&mut self.open).freeze());
        }
    }

    /// Takes on the frames that were queued while this was away.
    pub(crate) fn append(&mut self, later: Self) {
        later.stretches.into_iter().for_each(|stretch| self.push_stretch(stretch));
        self.open.unsplit(later.open);
    }

    /// Encrypts one turn's share.
    pub(crate) fn seal(&mut self, transport: &mut dyn Transport) -> io::Result<()> {
        while self.sealed_bytes < WRITE_BYTES_MAX && self.plain_bytes() > 0 {
            let plain = self.stretches.front().map_or(&self.open[..], |stretch| stretch);
            let count = plain.len().min(WRITE_BYTES_MAX - self.sealed_bytes);
            let (short, rest) = plain[..count].split_at(count.min(self.short_bytes_left));
            for part in short.chunks(SHORT_RECORD_BYTES).chain([rest]).filter(|part| !part.is_empty()) {
                transport.seal(part)?;
            }
            self.short_bytes_left -= short.len();
            self.sealed_bytes += count;
            match self.stretches.front_mut() {
                Some(stretch) => {
                    stretch.advance(count);
                    self.stretch_bytes -= count;
                    self.stretches.pop_front_if(|stretch| stretch.is_empty());
                }
                None => self.open.advance(count),
            }
        }
        if self.plain_bytes() == 0 {
            (self.stretches, self.open) = Default::default();
        }
        Ok(())
    }

    /// Writes what is sealed, until the kernel pushes back. That clears `writable`.
    pub(crate) fn write(
        &mut self,
        transport: &mut dyn Transport,
        mut socket: &TcpStream,
        writable: &mut bool,
    ) -> io::Result<()> {
        while *writable && transport.wants_write() {
            let written = match &mut self.unqueued {
                Some(unqueued) => unqueued.write(transport, socket),
                None => transport.write_to(&mut socket),
            };
            match written {
                Err(error) if error.kind() == ErrorKind::WouldBlock => *writable = false,
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        self.sealed_bytes = if transport.wants_write() { transport.unwritten_bytes()? } else { 0 };
        Ok(())
    }
}
