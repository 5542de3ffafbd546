//! Lists, sends again and discards the bundles that could not be sent.

use std::io::{self, Read};

use bytes::{Buf, Bytes};
use postern_wire::BootTime;

use super::Client;
use crate::{BundleId, Device, Error, Resend, Result, Sent, Unsent};

impl Client {
    /// The copies that have ended before relays accepted them, and whose payload and files are still kept. Oldest first.
    pub fn unsent(&self) -> Result<Vec<Unsent>> {
        self.write(Device::unsent)
    }

    /// Lets go of an unsent bundle for the recipients in `to`, or for all if that is empty. Safe to repeat.
    pub fn discard_unsent(&self, id: BundleId, to: &[String]) -> Result<()> {
        self.write(|device| device.discard_unsent(id, to))
    }

    /// Queues a new bundle with an unsent one's payload, files, mission and urgency. It needs no connection, but room for
    /// a second copy. No recipient is sent it again twice: a repeat returns the first call's bundle.
    pub fn resend(&self, id: BundleId, terms: Resend) -> Result<Sent> {
        let mut files = Vec::new();
        let mut attempt = || {
            for (file, info) in (0..).zip(self.write(|device| device.files_to_resend(id, terms))?) {
                let mut kept =
                    KeptFile { client: self, id, file, next: 0, piece: Bytes::new(), failure: None };
                let attached = self.attach_after(&files, &mut kept, &info.name, &info.media_type);
                files.push(attached.map_err(|error| kept.failure.unwrap_or(error))?);
            }
            self.write(|device| device.resend_with(BootTime::now(), id, terms, &files))
        };
        attempt().inspect_err(|_| files.iter().for_each(|it| self.discard(it)))
    }
}

/// Reads an unsent bundle's file out of the store.
struct KeptFile<'a> {
    client: &'a Client,
    id: BundleId,
    file: u16,
    next: u32,
    piece: Bytes,
    /// As the device gave it, since an I/O error would pass for one that a retry can help.
    failure: Option<Error>,
}

impl Read for KeptFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() {
            let piece = self.client.write(|device| device.read_unsent_piece(self.id, self.file, self.next));
            let piece = piece.map_err(|error| io::Error::other(self.failure.insert(error).clone()))?;
            (self.piece, self.next) = (piece.unwrap_or_default(), self.next + 1);
        }
        (&mut self.piece).reader().read(buffer)
    }
}
