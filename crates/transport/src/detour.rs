//! A relay's link to the authority through another relay, the *carrier*.
//!
//! TLS still runs from the relay to the authority's node. Its records travel as the frames of a second TLS link to the
//! carrier, which can only delay or drop them.

use std::io::{self, Write};

use bytes::{Buf, BufMut, BytesMut};
use postern_wire::{PublicKey, Service};

use crate::{RECORD_BYTES_MAX, Transport};

const LENGTH_BYTES: usize = size_of::<u32>();

/// The end of the relay that takes the detour.
pub(crate) struct Through {
    outer: Box<dyn Transport>,
    /// The key that the carrier must prove, until it has.
    carrier: Option<PublicKey>,
    /// What the carrier has sent of its next frame.
    framed: BytesMut,
    inner: Box<dyn Transport>,
}

impl Through {
    pub(crate) fn new(
        mut outer: Box<dyn Transport>,
        carrier: PublicKey,
        inner: Box<dyn Transport>,
        node: PublicKey,
    ) -> io::Result<Self> {
        let mut first = BytesMut::new();
        put_frames(&mut first, &node.0);
        // TLS holds what is sealed early until its handshake is over.
        outer.seal(&first)?;
        Ok(Self { outer, carrier: Some(carrier), framed: BytesMut::new(), inner })
    }
}

impl Transport for Through {
    fn receive(&mut self, sealed: &mut &[u8], plain: &mut BytesMut) -> io::Result<()> {
        let received = self.outer.receive(sealed, &mut self.framed);
        if let Some(outcome) = self.carrier.and_then(|_| self.outer.outcome())
            && self.carrier.take() != Some(outcome?.1)
        {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "the carrier has another key"));
        }
        while let Some(frame) = take_frame(&mut self.framed)? {
            let mut records = &frame[..];
            while !records.is_empty() {
                self.inner.receive(&mut records, plain)?;
            }
        }
        received
    }

    fn outcome(&self) -> Option<io::Result<(Service, PublicKey)>> {
        self.inner.outcome()
    }

    fn seal(&mut self, plain: &[u8]) -> io::Result<()> {
        self.inner.seal(plain)
    }

    fn say_goodbye(&mut self) {
        self.inner.say_goodbye();
    }

    fn wants_write(&self) -> bool {
        self.inner.wants_write() || self.outer.wants_write()
    }

    fn write_to(&mut self, socket: &mut dyn Write) -> io::Result<usize> {
        let (mut records, mut framed) = (Vec::new(), BytesMut::new());
        while self.inner.wants_write() {
            self.inner.write_to(&mut records)?;
        }
        put_frames(&mut framed, &records);
        self.outer.seal(&framed)?;
        self.outer.write_to(socket)
    }

    fn unwritten_bytes(&mut self) -> io::Result<usize> {
        Ok(self.inner.unwritten_bytes()? + self.outer.unwritten_bytes()?)
    }
}

/// The carrier's connection to the node. It writes the frames' bytes as they are, and makes frames of what it reads.
/// It counts as open once the node has answered, and takes the bytes before that [early](Transport::take_early).
#[derive(Default)]
pub struct Onward {
    is_answered: bool,
    framed: BytesMut,
    unwritten: BytesMut,
}

impl Transport for Onward {
    fn receive(&mut self, sealed: &mut &[u8], plain: &mut BytesMut) -> io::Result<()> {
        self.is_answered = true;
        put_frames(plain, std::mem::take(sealed));
        Ok(())
    }

    /// It proves nothing of the node, so the key is nobody's.
    fn outcome(&self) -> Option<io::Result<(Service, PublicKey)>> {
        self.is_answered.then_some(Ok((Service::Detour, PublicKey([0; 32]))))
    }

    fn take_early(&mut self, plain: &[u8]) -> bool {
        self.unwritten.len() < RECORD_BYTES_MAX && self.seal(plain).is_ok()
    }

    fn seal(&mut self, plain: &[u8]) -> io::Result<()> {
        self.framed.extend_from_slice(plain);
        while let Some(frame) = take_frame(&mut self.framed)? {
            self.unwritten.extend_from_slice(&frame);
        }
        Ok(())
    }

    fn wants_write(&self) -> bool {
        !self.unwritten.is_empty()
    }

    fn write_to(&mut self, socket: &mut dyn Write) -> io::Result<usize> {
        socket.write(&self.unwritten).inspect(|count| self.unwritten.advance(*count))
    }

    fn unwritten_bytes(&mut self) -> io::Result<usize> {
        Ok(self.unwritten.len())
    }
}

fn put_frames(framed: &mut BytesMut, bytes: &[u8]) {
    for part in bytes.chunks(RECORD_BYTES_MAX) {
        framed.put_u32(part.len() as u32);
        framed.extend_from_slice(part);
    }
}

fn take_frame(framed: &mut BytesMut) -> io::Result<Option<BytesMut>> {
    let Some(length) = framed.first_chunk().map(|length| u32::from_be_bytes(*length) as usize) else {
        return Ok(None);
    };
    if length > Service::Detour.frame_bytes_max(true) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a detour's frame is over the limit"));
    }
    let is_whole = framed.len() >= LENGTH_BYTES + length;
    Ok(is_whole.then(|| framed.split_to(LENGTH_BYTES + length).split_off(LENGTH_BYTES)))
}
