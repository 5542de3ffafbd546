//! A device's calls for bundles that could not be sent.

use bytes::Bytes;
use postern_wire::{BootTime, BundleId};

use super::Device;
use crate::outbox::{resend, set_aside};
use crate::parts::Parts;
use crate::{Attachment, Error, FileInfo, Resend, Result, Sent, Unsent, released};

impl Device {
    /// The copies that have ended before relays accepted them, and whose payload and files are still kept. Oldest first.
    pub fn unsent(&mut self) -> Result<Vec<Unsent>> {
        self.change(|parts| resend::unsent(&mut parts.sender(), None))
    }

    /// Those of [`unsent`](Self::unsent) that are one bundle's.
    pub fn unsent_of(&mut self, id: BundleId) -> Result<Vec<Unsent>> {
        self.change(|parts| resend::unsent(&mut parts.sender(), Some(id)))
    }

    /// Lets go of an unsent bundle for the recipients in `to`, or for all if that is empty. Safe to repeat.
    pub fn discard_unsent(&mut self, id: BundleId, to: &[String]) -> Result<()> {
        self.change(|parts| set_aside::discard(&mut parts.sender(), id, to))
    }

    /// Queues a new bundle with an unsent one's payload, files, mission and urgency. It needs no connection, but room for
    /// a second copy. No recipient is sent it again twice: a repeat returns the first call's bundle.
    pub fn resend(&mut self, now: BootTime, id: BundleId, terms: Resend) -> Result<Sent> {
        let (mut stagings, mut files) = (Vec::new(), Vec::new());
        let mut attempt = || {
            for (file, info) in (0..).zip(self.files_to_resend(id, terms)?) {
                let mut sealer = self.begin_file(&info.name, &info.media_type)?;
                stagings.push(sealer.staging());
                for index in 0..info.pieces() {
                    let piece = self.read_unsent_piece(id, file, index)?.unwrap_or_default();
                    self.store_pieces(sealer.seal(&piece)?.as_slice())?;
                }
                files.push(sealer.finish());
            }
            self.resend_with(now, id, terms, &files)
        };
        // A file that cannot be discarded now goes with a later sweep.
        attempt().inspect_err(|_| stagings.into_iter().for_each(|it| _ = self.discard_file(it)))
    }

    /// The first step of [`resend`](Self::resend), for a caller that must not hold the device while files are copied.
    /// [Read](Self::read_unsent_piece) and attach each of these, and give them to [`resend_with`](Self::resend_with).
    pub fn files_to_resend(&mut self, id: BundleId, terms: Resend) -> Result<Vec<FileInfo>> {
        self.change(|parts| resend::files_to_resend(&mut parts.sender(), id, terms))
    }

    /// Both count from 0. `None` past the file's last piece.
    pub fn read_unsent_piece(&mut self, id: BundleId, file: u16, index: u32) -> Result<Option<Bytes>> {
        resend::read_piece(&mut self.parts.tx, id, file, index)
    }

    /// The last step of [`resend`](Self::resend).
    pub fn resend_with(
        &mut self,
        now: BootTime,
        id: BundleId,
        terms: Resend,
        files: &[Attachment],
    ) -> Result<Sent> {
        self.queue(now, |s| resend::resend(s, id, terms, files))
    }

    /// The bundles that the web app of release 0.6.0 set aside. It kept their payloads itself.
    pub fn set_aside_earlier(&mut self) -> Result<Vec<BundleId>> {
        released::set_aside::all(&mut self.parts.tx)
    }

    /// Takes a bundle off that list, if it is there. Returns its files, to be sent anew or discarded.
    pub fn take_set_aside_earlier(&mut self, id: BundleId) -> Result<Option<Vec<Attachment>>> {
        self.change(|parts| released::set_aside::take(&mut parts.tx, id))
    }

    /// Runs a transaction that adds mail. If the disk is full, it frees what it may and tries again.
    pub(super) fn with_room<T>(&mut self, now: BootTime, add: impl Fn(&mut Parts) -> Result<T>) -> Result<T> {
        let mut result = self.parts.transact(now, &add);
        // The store's log may be what takes the room.
        if matches!(result, Err(Error::DiskFull)) && self.parts.tx.records.0.scrub() {
            result = self.parts.transact(now, &add);
        }
        while matches!(result, Err(Error::DiskFull)) && self.give_up_confirmed_unsent() {
            result = self.parts.transact(now, &add);
        }
        result
    }

    /// Returns whether that has made room.
    pub(super) fn give_up_confirmed_unsent(&mut self) -> bool {
        let has_erased = self.change(|parts| set_aside::make_way(&mut parts.sender())) == Ok(true);
        if has_erased {
            self.scrub();
        }
        has_erased
    }
}
