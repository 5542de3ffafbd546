//! Seals a file a piece at a time. That needs no device, so it keeps none busy.

use std::ops::RangeInclusive;

use aws_lc_rs::digest::{Context, SHA256};
use postern_seal::PayloadKey;
use postern_wire::limits::{FILES_MAX, PIECE_BYTES};
use postern_wire::{BundleId, Entropy, Hash};

use super::FileInfo;
use super::listing::Listed;
use crate::records::Piece;
use crate::store::Parked;
use crate::{Error, Result};

/// Of a file's first pieces.
pub(crate) struct RunningHash {
    context: Context,
    pub pieces: u32,
}

impl Default for RunningHash {
    fn default() -> Self {
        Self { context: Context::new(&SHA256), pieces: 0 }
    }
}

impl RunningHash {
    pub(crate) fn add(&mut self, piece: &[u8]) {
        self.context.update(piece);
        self.pieces += 1;
    }

    pub(crate) fn so_far(&self) -> Hash {
        Hash::parse(self.context.clone().finish().as_ref()).expect("SHA-256 gives 32 bytes")
    }
}

/// Names a file's pieces in the store, before a bundle lists it.
#[derive(Debug, Clone, Copy)]
pub struct Staging(pub(crate) u64);

/// Names the process that has stored a file, where several share a store. It is the first bits of the [`Staging`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Attacher(pub u16);

impl Attacher {
    const SHIFT: u32 = u64::BITS - u16::BITS;

    pub(crate) fn of(staging: u64) -> Self {
        Self((staging >> Self::SHIFT) as u16)
    }

    pub(crate) fn stagings(self) -> RangeInclusive<u64> {
        let first = u64::from(self.0) << Self::SHIFT;
        first..=first | u64::MAX >> u16::BITS
    }
}

/// From [`Device::begin_file`](crate::Device::begin_file).
pub struct FileSealer {
    file: Attachment,
    secret: [u8; 32],
    hash: RunningHash,
}

/// For [`Device::store_pieces`](crate::Device::store_pieces).
pub struct SealedPiece {
    pub(crate) staging: Staging,
    pub(crate) seq: u32,
    pub(crate) piece: Piece,
}

/// From [`Device::park_piece`](crate::Device::park_piece).
#[derive(Default)]
pub struct ParkedPieces(pub(crate) Vec<(Staging, u32, Parked)>);

impl ParkedPieces {
    pub fn are_due(&self) -> bool {
        super::fill_a_transaction(self.0.iter().map(|(.., piece)| piece))
    }
}

/// A file in the device's store, for one [`Draft`](crate::Draft). If none takes it, it is erased after ten minutes or more,
/// or once its process has ended.
#[derive(Clone)]
pub struct Attachment {
    pub staging: Staging,
    pub(crate) listed: Listed,
}

impl Attachment {
    /// Stands for a file in a repeat under an idempotency key, and takes no room. A new bundle is refused with it.
    pub fn described(info: FileInfo) -> Self {
        Self { staging: Staging(0), listed: Listed { id: BundleId::default(), info } }
    }

    /// For a file that a damaged store has lost. A bundle lists it, so that both ends hear that it is damaged.
    pub(crate) fn lost(info: FileInfo, id: BundleId) -> Self {
        Self { staging: Staging(0), listed: Listed { id, info } }
    }

    pub(crate) fn is_lost(&self) -> bool {
        self.staging.0 == 0 && !self.is_only_described()
    }

    pub(crate) fn is_only_described(&self) -> bool {
        self.staging.0 == 0 && self.listed.id == BundleId::default()
    }

    pub fn info(&self) -> &FileInfo {
        &self.listed.info
    }

    /// By which relays know the file.
    pub fn id(&self) -> BundleId {
        self.listed.id
    }

    pub fn check_count(count: usize) -> Result<()> {
        if count > FILES_MAX { Err(Error::BadInput("a bundle has 100 files at most")) } else { Ok(()) }
    }
}

impl FileSealer {
    pub(crate) fn new(name: &str, media_type: &str, entropy: &mut Entropy) -> Result<Self> {
        let info =
            FileInfo { name: name.into(), media_type: media_type.into(), bytes: 0, sha256: Hash::default() };
        info.check()?;
        let (staging, listed) =
            (Staging(u64::from_be_bytes(entropy.bytes())), Listed { id: BundleId::default(), info });
        Ok(Self {
            file: Attachment { staging, listed },
            secret: entropy.secret(),
            hash: RunningHash::default(),
        })
    }

    /// For before the first piece is sealed.
    pub fn attached_by(mut self, attacher: Attacher) -> Self {
        self.file.staging.0 = attacher.stagings().start() | self.file.staging.0 >> u16::BITS;
        self
    }

    pub fn staging(&self) -> Staging {
        self.file.staging
    }

    /// Each piece but the last has [`PIECE_BYTES`]. An empty one is needed only for an empty file, and is `None` otherwise.
    pub fn seal(&mut self, piece: &[u8]) -> Result<Option<SealedPiece>> {
        let Listed { id, info } = &mut self.file.listed;
        if piece.is_empty() && self.hash.pieces > 0 {
            return Ok(None);
        } else if piece.len() > PIECE_BYTES || info.bytes != u64::from(self.hash.pieces) * PIECE_BYTES as u64
        {
            return Err(Error::BadInput("each piece of a file has 1 MiB, and only the last may have less"));
        }
        FileInfo::check_size(info.bytes + piece.len() as u64)?;
        self.hash.add(piece);
        (info.bytes, info.sha256) = (info.bytes + piece.len() as u64, self.hash.so_far());
        let (key, body) = PayloadKey::seal_piece(piece, info.sha256, &self.secret);
        let piece = Piece { key: *key.as_bytes(), hash: Hash::of(&[&body]), body };
        *id = BundleId(piece.hash.first_half());
        Ok(Some(SealedPiece { staging: self.file.staging, seq: self.hash.pieces, piece }))
    }

    pub fn finish(self) -> Attachment {
        self.file
    }
}
