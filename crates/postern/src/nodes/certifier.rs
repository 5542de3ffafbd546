//! The root key as the maker of signing keys.
//!
//! An authority and its relays can all forget a key, and a retirement spares every epoch from its own on. Only whoever
//! certifies the keys is sure to have seen them all, so the highest epoch is noted beside the root key's file.
//!
//! Keys are changed just when a node may have been seized, and that node may lead. So nothing on a card rests on the
//! leader's word: neither the epoch nor the list of nodes.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Result, ensure};
use postern_admin::{ErrorKind, Member, NodeRequest, OperatorInfo, Request, SkippedSigner, Status};
use postern_authority_node::key_of_node;
use postern_operator::{Client, check_floor};
use postern_wire::{Entropy, Hash, PublicKey, SigningKey, pb};

use crate::exit::bad_input;
use crate::output::{Output, inert};

#[derive(clap::Args)]
pub(crate) struct RootKey {
    /// The root.key that `postern init` made
    #[arg(long = "root-key", value_name = "FILE")]
    pub(super) file: PathBuf,
    /// If FILE.epoch is missing: the number of the newest signing key that was ever made, or any higher one
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u16).range(1..=NEWEST_KEY_MAX))]
    newest_key: Option<u16>,
}

/// Each epoch up to it costs a card, which phones fetch too.
const NEWEST_KEY_MAX: i64 = 200;

pub(super) struct Certifier<'a> {
    root: &'a SigningKey,
    /// `None` if the key came through a pipe, or the note has proved unwritable.
    note: Option<PathBuf>,
    /// The highest epoch that the root key has certified, or why that is not known.
    highest: Result<u32, String>,
    out: Output,
}

/// For a root key that has certified only the genesis.
pub(super) fn write_first_note(root_file: &Path) -> io::Result<()> {
    write_note(&note_beside(root_file), 1)
}

/// The digest of the authority's list of nodes, if that has just the keys in these folders. The zones and addresses
/// are the leader's word, and give no node a say.
pub(super) fn own_nodes(admin: &mut Client, folders: &[PathBuf]) -> Result<Vec<Member>> {
    let keys = folders.iter().map(|dir| key_of_node(dir, admin.profile().root));
    let mut keys: BTreeSet<PublicKey> = keys.collect::<Result<_, _>>()?;
    ensure!(keys.len() == folders.len(), bad_input("two of those folders are of the same node"));
    admin.trust_again(&keys);
    let mut members: Vec<Member> = admin.ask(Request::Node(NodeRequest::List))?;
    members.retain(|node| node.voter);
    let strangers =
        Vec::from_iter(members.iter().filter(|node| !keys.remove(&node.key)).map(|node| &node.zone[..]));
    ensure!(
        strangers.is_empty(),
        "the leader lists nodes that are in none of those folders, so nothing was changed: {}",
        inert(&strangers.join(", "))
    );
    ensure!(keys.is_empty(), "the leader does not list all of those nodes, so nothing was changed");
    Ok(members)
}

impl<'a> Certifier<'a> {
    pub(super) fn new(root: &'a SigningKey, RootKey { file, newest_key }: &RootKey, out: Output) -> Self {
        let note = fs::canonicalize(file).ok().filter(|file| file.is_file()).map(|file| note_beside(&file));
        let noted = note.as_deref().ok_or("the root key is not in a file".to_owned()).and_then(|note| {
            read_note(note).map_err(|error| format!("{} cannot be read: {error}", note.display()))
        });
        let highest = match newest_key.map(u32::from) {
            Some(said) => Ok(noted.unwrap_or(0).max(said)),
            None => noted,
        };
        Self { root, note, highest, out }
    }

    /// Whether the highest epoch that a retirement must cover is known.
    pub(super) fn check_note(&self) -> Result<()> {
        self.highest.as_ref().map(drop).map_err(|why| {
            bad_input(format!(
                "{why}\nWithout that note a retirement could spare a key that the network has forgotten, so nothing \
                 was changed. Put the note beside the root key, or pass --newest-key NUMBER. That is 1 if the key was \
                 never changed. Each change has added up to 2, and too high a number does no harm"
            ))
        })
    }

    /// Returns the new key's epoch. `nodes` is from [`own_nodes`].
    pub(super) fn rotate(
        &mut self,
        admin: &mut Client,
        retire_older: bool,
        nodes: Option<Hash>,
    ) -> Result<u32> {
        if retire_older {
            self.check_note()?;
        }
        let status = self.checked_status(admin)?;
        let plain = |root: &SigningKey, epoch, key: &SigningKey| {
            Request::rotate_signer(root, epoch, key, false, nodes)
        };
        let mut epoch = status.signer;
        // Epochs have no gaps, and the nodes' folders may remember a retirement whose cards no relay has any more.
        while Some(epoch + 1) < status.oldest_signer {
            epoch = self.add_key(admin, epoch, plain)?;
        }
        if !retire_older {
            return self.add_key(admin, epoch, plain);
        }
        // The first key retires all that the authority or the note knows of, so the command may be cut short after it.
        let (highest, skipped) = self.skip_lost_epochs(epoch);
        epoch = self.add_key(admin, highest, |root, epoch, key| {
            Request::begin_retirement(root, epoch, key, skipped.clone(), nodes)
        })?;
        // A rotation that a restore lost, and that the note lacks, may have left another key of that epoch.
        self.add_key(admin, epoch, |root, epoch, key| Request::rotate_signer(root, epoch, key, true, nodes))
    }

    /// Returns the new key's epoch. It takes one key: without leases, no key before it would ever be confirmed.
    pub(super) fn accept_lost_revocations(&mut self, admin: &mut Client, nodes: Option<Hash>) -> Result<u32> {
        // A card speaks only of what was committed under earlier epochs, and rotations may have been lost too.
        let (epoch, skipped) = self.skip_lost_epochs(self.checked_status(admin)?.signer);
        self.add_key(admin, epoch, |root, epoch, key| {
            Request::accept_lost_revocations(root, epoch, key, skipped.clone(), nodes)
        })
    }

    /// The highest epoch that the authority or the note knows of, and a card for each that only the note does.
    fn skip_lost_epochs(&self, known: u32) -> (u32, Vec<SkippedSigner>) {
        let (highest, mut entropy) = (known.max(*self.highest.as_ref().unwrap_or(&0)), Entropy::from_os());
        (
            highest,
            (known + 1..=highest)
                .map(|epoch| SkippedSigner::certify(self.root, epoch, &mut entropy))
                .collect(),
        )
    }

    /// A leader that names too high an epoch would get a key that later retirements spare, and that can retire theirs.
    fn checked_status(&self, admin: &mut Client) -> Result<Status> {
        // Unlike `status`, this waits until a new leader has learnt the keys from the relays.
        admin.ask::<OperatorInfo>(Request::WhoAmI)?;
        let status = admin.status()?;
        check_floor(&status)?;
        let said = status.signer.max(status.oldest_signer.unwrap_or(0));
        let shown = self.card_in(&status).map_or(1, |card| card.epoch);
        ensure!(
            said <= shown.max(*self.highest.as_ref().unwrap_or(&0)),
            "the leader says that there is a signing key {said} and shows no proof, nor does the note beside the root \
             key know it; nothing was changed. Only if you did make that key, pass --newest-key {said}"
        );
        Ok(status)
    }

    fn card_in(&self, status: &Status) -> Option<pb::SignerCard> {
        status.signer_card.as_ref()?.verify(self.root.public()).ok()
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
            match self.card_in(&admin.status()?) {
                Some(card) if card.epoch >= epoch && card.key != key.public().to_bytes() => {
                    epoch = card.epoch
                }
                _ => return Err(error.into()),
            }
        }
    }

    /// A root key on a read-only medium must still be able to retire a stolen key. A missing note is not begun
    /// from what the network remembers, since it would then pass for complete.
    fn note_epoch(&mut self, epoch: u32) {
        let (Ok(highest), Some(note)) = (&mut self.highest, &self.note) else { return };
        *highest = epoch.max(*highest);
        if let Err(error) = write_note(note, *highest) {
            self.out.note(format!("The new key's number cannot be noted beside the root key: {error}"));
            self.note = None;
        }
    }
}

fn note_beside(root_file: &Path) -> PathBuf {
    root_file.with_added_extension("epoch")
}

fn write_note(path: &Path, epoch: u32) -> io::Result<()> {
    postern_net::write_secret(path, format!("{epoch}\n").as_bytes())
}

fn read_note(path: &Path) -> io::Result<u32> {
    // No network has had more keys, and each epoch up to it costs a card.
    fs::read_to_string(path)?.trim().parse::<u16>().map(u32::from).map_err(io::Error::other)
}
