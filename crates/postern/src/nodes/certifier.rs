//! The root key as the maker of signing keys.
//!
//! An authority and its relays can all forget a key, and a retirement spares every epoch from its own on. Only whoever
//! certifies the keys is sure to have seen them all, so the highest epoch is noted beside the root key's file.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use postern_admin::{ErrorKind, OperatorInfo, Request, SkippedSigner};
use postern_operator::{Client, takes_skipped_signers};
use postern_wire::{Entropy, SigningKey};

use crate::output::Output;

pub(super) struct Certifier<'a> {
    root: &'a SigningKey,
    /// `None` if the key came through a pipe, or the note has proved unwritable.
    note: Option<PathBuf>,
    /// The highest epoch that this copy of the root key is known to have certified.
    highest: u32,
    out: Output,
}

impl<'a> Certifier<'a> {
    pub(super) fn new(root: &'a SigningKey, file: &Path, out: Output) -> Self {
        let file = fs::canonicalize(file).ok().filter(|file| file.is_file());
        let note = file.map(|file| file.with_added_extension("epoch"));
        let highest = note.as_deref().map_or(0, |note| {
            read_note(note).unwrap_or_else(|error| {
                let path = note.display();
                out.note(format!(
                    "{path} cannot be read ({error}), so only keys that the network knows of count."
                ));
                0
            })
        });
        Self { root, note, highest, out }
    }

    /// Returns the new key's epoch.
    pub(super) fn rotate(&mut self, admin: &mut Client, retire_older: bool) -> Result<u32> {
        // Unlike `status`, this waits until a new leader has learnt the keys from the relays.
        admin.ask::<OperatorInfo>(Request::WhoAmI)?;
        let (status, certified) = (admin.status()?, self.highest);
        let plain =
            |root: &SigningKey, epoch, key: &SigningKey| Request::rotate_signer(root, epoch, key, false);
        let mut epoch = status.signer;
        // Epochs have no gaps, and the nodes' folders may remember a retirement whose cards no relay has any more.
        while Some(epoch + 1) < status.oldest_signer {
            epoch = self.add_key(admin, epoch, plain)?;
        }
        if !retire_older {
            return self.add_key(admin, epoch, plain);
        }
        while epoch < certified && !takes_skipped_signers(&status) {
            epoch = self.add_key(admin, epoch, plain)?;
        }
        // The first key retires all that the authority or the note knows of, so the command may be cut short after it.
        let (mut entropy, lost) = (Entropy::from_os(), epoch + 1..=certified);
        let skipped =
            Vec::from_iter(lost.map(|epoch| SkippedSigner::certify(self.root, epoch, &mut entropy)));
        epoch = self.add_key(admin, epoch.max(certified), |root, epoch, key| {
            Request::begin_retirement(root, epoch, key, skipped.clone())
        })?;
        // A rotation that a restore lost, and that the note lacks, may have left another key of that epoch.
        self.add_key(admin, epoch, |root, epoch, key| Request::rotate_signer(root, epoch, key, true))
    }

    /// Returns the epoch of the new key, which is later than `epoch`.
    fn add_key(
        &mut self,
        admin: &mut Client,
        mut epoch: u32,
        request: impl Fn(&SigningKey, u32, &SigningKey) -> Request,
    ) -> Result<u32> {
        loop {
            epoch += 1;
            self.note_epoch(epoch);
            let key = SigningKey::generate(&mut Entropy::from_os());
            let Err(error) = admin.ask::<()>(request(self.root, epoch, &key)) else { return Ok(epoch) };
            if error.kind != ErrorKind::Refused {
                return Err(error.into());
            }
            // A relay that was heard meanwhile knew a later key.
            match admin.status()?.signer {
                newest if newest >= epoch => epoch = newest,
                _ => return Err(error.into()),
            }
        }
    }

    /// A root key on a read-only medium must still be able to retire a stolen key.
    fn note_epoch(&mut self, epoch: u32) {
        self.highest = self.highest.max(epoch);
        let Some(note) = &self.note else { return };
        if let Err(error) = postern_net::write_secret(note, format!("{}\n", self.highest).as_bytes()) {
            self.out.note(format!("The new key's number cannot be noted beside the root key: {error}"));
            self.note = None;
        }
    }
}

fn read_note(path: &Path) -> io::Result<u32> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        // No network has had more keys, and each epoch up to it costs a card.
        text => text?.trim().parse::<u16>().map(u32::from).map_err(io::Error::other),
    }
}
