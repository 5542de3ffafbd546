//! Turns a device's frames into the bytes of its link. For a drain on a fast link, a worker thread does that.
//!
//! A worker has neither a socket nor a say. What it is given has its permits, and the fence remembers all of it as
//! still on this host. If the link has been reset when the bytes come back, they are dropped.

use std::mem;

use bytes::{BufMut, Bytes};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{LinkId, Message, Packer, pb};

/// A frame of packed parcels ends once it has this much. A device uses none of a frame until it has all of it.
const PACKED_FRAME_BYTES: usize = 2 << 10;

/// Has [`Batch::encode`] called, away from the serving thread. Batches may end in any order, or never.
pub trait Encoders {
    /// Whether so many bytes are worth a batch.
    fn wants(&mut self, bytes: usize) -> bool;
    fn begin(&mut self, batch: Batch);
    fn next_done(&mut self) -> Option<Encoded>;
}

pub(super) fn is_of_bundle(frame: &ToDevice) -> bool {
    matches!(frame, ToDevice::Parcel(_) | ToDevice::Packed(_) | ToDevice::Download(_))
}

/// One link's. It gives `write` each finished frame, and the number of permits that are used up with it.
#[derive(Default)]
pub(super) struct Encoder {
    /// Set once the device has asked for it.
    packer: Option<Packer>,
    /// The parcels in the packer's frame.
    packed: usize,
}

impl Encoder {
    pub(super) fn begin_to_pack(&mut self) {
        self.packer.get_or_insert_default();
    }

    pub(super) fn unwritten_bytes(&self) -> usize {
        self.packer.as_ref().map_or(0, Packer::frame_bytes)
    }

    /// No frame overtakes a packed parcel.
    pub(super) fn put(&mut self, frame: ToDevice, write: &mut impl FnMut(pb::ToDevice, usize)) {
        let is_packed = match (&frame, &mut self.packer) {
            (ToDevice::Parcel(parcel), Some(packer)) => packer.pack(parcel),
            _ => false,
        };
        self.packed += usize::from(is_packed);
        if !is_packed || self.unwritten_bytes() >= PACKED_FRAME_BYTES {
            self.flush(write);
        }
        if !is_packed {
            let permits = is_of_bundle(&frame).into();
            write(pb::ToDevice { kind: Some(frame) }, permits);
        }
    }

    pub(super) fn flush(&mut self, write: &mut impl FnMut(pb::ToDevice, usize)) {
        if let Some(frame) = self.packer.as_mut().and_then(Packer::take_frame) {
            write(pb::ToDevice { kind: Some(frame) }, mem::take(&mut self.packed));
        }
    }
}

/// A frame in far less memory, if it is a parcel.
pub(super) enum Waiting {
    Parcel(pb::Parcel),
    Other(Box<ToDevice>),
}

impl From<ToDevice> for Waiting {
    fn from(frame: ToDevice) -> Self {
        match frame {
            ToDevice::Parcel(parcel) => Self::Parcel(parcel),
            other => Self::Other(other.into()),
        }
    }
}

impl From<Waiting> for ToDevice {
    fn from(frame: Waiting) -> Self {
        match frame {
            Waiting::Parcel(parcel) => Self::Parcel(parcel),
            Waiting::Other(other) => *other,
        }
    }
}

/// Frames for one link, with its encoder.
pub struct Batch {
    pub(super) link: LinkId,
    pub(super) encoder: Encoder,
    pub(super) frames: Vec<Waiting>,
    /// About what they take unpacked.
    pub(super) bytes: usize,
}

pub struct Encoded {
    pub(super) link: LinkId,
    pub(super) encoder: Encoder,
    /// For [`postern_wire::Network::send_stretch`]. A chunk has one to itself, as it has its own records.
    pub(super) stretches: Vec<Bytes>,
    /// Each frame's bytes on the link, and its permits.
    pub(super) frames: Vec<(usize, usize)>,
}

impl Batch {
    pub fn encode(self) -> Encoded {
        let Self { link, mut encoder, frames: given, bytes } = self;
        let (mut all, mut cuts, mut frames) = (Vec::with_capacity(bytes), vec![0], Vec::new());
        let write = &mut |frame: pb::ToDevice, permits| {
            let (start, length) = (all.len(), frame.encoded_len());
            all.put_u32(length as u32);
            frame.encode(&mut all).expect("a vector grows");
            frames.push((all.len() - start, permits));
            if length >= CHUNK_BYTES {
                cuts.extend([start, all.len()]);
            }
        };
        given.into_iter().for_each(|frame| encoder.put(frame.into(), write));
        encoder.flush(write);
        cuts.push(all.len());
        cuts.dedup();
        let all = Bytes::from(all);
        let stretches = cuts.windows(2).map(|cut| all.slice(cut[0]..cut[1])).collect();
        Encoded { link, encoder, stretches, frames }
    }
}
