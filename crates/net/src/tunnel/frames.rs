//! A WebSocket's frames (RFC 6455) as one stream of bytes. No message is gathered, so its length costs no memory.

use std::io::{self, Cursor};

use bytes::{Buf, BytesMut};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use crate::transport::closed_by_peer;

const CONTROL_BYTES_MAX: u64 = 125;

pub(super) enum Piece {
    Data(BytesMut),
    Ping(BytesMut),
}

pub(super) struct Frames {
    /// A client masks its frames, and a server does not.
    is_client: bool,
    /// Of the data frame that is arriving.
    bytes_left: u64,
    mask: Option<[u8; 4]>,
}

impl Frames {
    pub(super) fn new(is_client: bool) -> Self {
        Self { is_client, bytes_left: 0, mask: None }
    }

    pub(super) fn make(&self, opcode: OpCode, payload: &[u8]) -> io::Result<Vec<u8>> {
        let mut header =
            FrameHeader { opcode, mask: self.is_client.then(rand::random), ..Default::default() };
        let start = header.len(payload.len() as u64);
        let mut frame = Vec::with_capacity(start + payload.len());
        header.format(payload.len() as u64, &mut frame).map_err(io::Error::other)?;
        frame.extend_from_slice(payload);
        apply(&mut header.mask, &mut frame[start..]);
        Ok(frame)
    }

    pub(super) fn take(&mut self, unread: &mut BytesMut) -> io::Result<Option<Piece>> {
        while self.bytes_left == 0 {
            let mut cursor = Cursor::new(&unread[..]);
            let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(io::Error::other)? else {
                return Ok(None);
            };
            self.check(&header, length)?;
            let (start, is_whole) = (cursor.position() as usize, cursor.remaining() as u64 >= length);
            self.mask = header.mask;
            match header.opcode {
                OpCode::Data(_) => {
                    unread.advance(start);
                    self.bytes_left = length;
                }
                OpCode::Control(Control::Close) => return Err(closed_by_peer()),
                OpCode::Control(_) if !is_whole => return Ok(None),
                OpCode::Control(control) => {
                    unread.advance(start);
                    let payload = self.unmasked(unread, length);
                    if control == Control::Ping {
                        return Ok(Some(Piece::Ping(payload)));
                    }
                }
            }
        }
        let count = self.bytes_left.min(unread.len() as u64);
        self.bytes_left -= count;
        Ok((count > 0).then(|| Piece::Data(self.unmasked(unread, count))))
    }

    fn check(&self, header: &FrameHeader, length: u64) -> io::Result<()> {
        let is_allowed = match header.opcode {
            OpCode::Data(data) => matches!(data, Data::Binary | Data::Continue),
            OpCode::Control(_) => header.is_final && length <= CONTROL_BYTES_MAX,
        };
        let is_extended = header.rsv1 || header.rsv2 || header.rsv3;
        if is_allowed && !is_extended && header.mask.is_some() != self.is_client {
            Ok(())
        } else {
            Err(io::Error::other("a WebSocket frame is malformed, or holds text"))
        }
    }

    fn unmasked(&mut self, unread: &mut BytesMut, count: u64) -> BytesMut {
        let mut bytes = unread.split_to(count as usize);
        apply(&mut self.mask, &mut bytes);
        bytes
    }
}

/// Leaves the mask turned for the bytes that follow.
fn apply(mask: &mut Option<[u8; 4]>, bytes: &mut [u8]) {
    let Some(mask) = mask else { return };
    let (words, rest) = bytes.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(*mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(*mask).for_each(|(byte, mask)| *byte ^= mask);
    mask.rotate_left(rest.len());
}

#[cfg(test)]
mod tests {
    use super::*;

    /// "Hello" under the mask of RFC 6455, 5.7.
    const HELLO: [u8; 10] = [0x85, 0x37, 0xfa, 0x21, 0x3d, 0x7f, 0x9f, 0x4d, 0x51, 0x58];

    fn read(stream: &[u8], step: usize) -> io::Result<(Vec<u8>, Vec<u8>)> {
        let (mut frames, mut unread) = (Frames::new(false), BytesMut::new());
        let (mut data, mut pings) = (Vec::new(), Vec::new());
        for part in stream.chunks(step) {
            unread.extend_from_slice(part);
            while let Some(piece) = frames.take(&mut unread)? {
                match piece {
                    Piece::Data(bytes) => data.extend(bytes),
                    Piece::Ping(bytes) => pings.extend(bytes),
                }
            }
        }
        Ok((data, pings))
    }

    #[test]
    fn fragments_with_control_frames_between_them_are_one_stream_however_it_is_cut() {
        let stream = [0x02, 0x89, 0x8a, 0x80].map(|first| [&[first][..], &HELLO].concat()).concat();
        for step in 1..=stream.len() {
            assert_eq!(read(&stream, step).unwrap(), (b"HelloHello".to_vec(), b"Hello".to_vec()));
        }
    }

    #[test]
    fn text_extensions_long_pings_and_a_clients_bare_frames_are_refused() {
        let masked = [0x81, 0xc2, 0x09, 0x83].map(|first| [&[first][..], &HELLO].concat());
        for frame in masked.iter().chain(&[vec![0x82, 1, 7], vec![0x89, 0xfe, 0, 126, 0, 0, 0, 0]]) {
            assert!(read(frame, 1).is_err(), "{frame:x?}");
        }
    }
}
