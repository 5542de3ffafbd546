//! A backup as operators keep it: its format, a heading with a wrapped key for each reader, and an encrypted snapshot.
//! Before release 0.5.0 it was the bare snapshot.

use std::io::{self, ErrorKind, Read};

use bytes::Bytes;
use postern_seal::PayloadKey;
use postern_wire::{Entropy, PublicKey, SigningKey};

use super::record::{damaged, read_format, read_record, read_value, write_format, write_record, write_value};
use super::snapshot_file::{SnapshotFile, check_network};

const FORMAT: &str = "Postern authority backup";
const VERSION: u32 = 1;
/// The version of the envelopes whose bodies are encrypted in the same way.
const BODY_VERSION: u8 = 3;

/// The network's root key, and the readers.
type Heading = (PublicKey, Vec<(PublicKey, Vec<u8>)>);

/// The readers of a backup that is whole and this network's, but not encrypted to the key at hand.
pub(crate) struct OnlyFor(pub Vec<PublicKey>);

impl SnapshotFile {
    /// The root key can open it, and so can each node that votes.
    pub(crate) fn as_backup(&self) -> io::Result<Vec<u8>> {
        let (mut open, mut snapshot, root) =
            (self.open()?.ok_or(ErrorKind::NotFound)?, Vec::new(), self.root);
        open.snapshot.read_to_end(&mut snapshot)?;
        let members = open.meta.last_membership;
        let nodes = members.voter_ids().filter_map(|id| Some(members.get_node(&id)?.0.key));
        let (key, body) = PayloadKey::seal(&snapshot, &mut Entropy::from_os());
        drop(snapshot);
        let wrap = |reader| Ok((reader, key.wrap_for_backup(reader).map_err(io::Error::other)?));
        let heading: Heading = (root, nodes.chain([root]).map(wrap).collect::<io::Result<_>>()?);
        let mut file = Vec::new();
        write_format(&mut file, FORMAT, VERSION)?;
        write_value(&mut file, &heading)?;
        write_record(&mut file, &body)?;
        Ok(file)
    }
}

/// The snapshot.
pub(super) fn open(
    file: Vec<u8>,
    root: PublicKey,
    reader: &SigningKey,
) -> io::Result<Result<Bytes, OnlyFor>> {
    let mut rest = &file[..];
    match read_format(&mut rest, FORMAT, VERSION) {
        Err(error) if error.kind() == ErrorKind::InvalidData => return Ok(Ok(file.into())),
        known => known?,
    }
    let (its_root, readers): Heading = whole(read_value(&mut rest))?;
    check_network(its_root, root)?;
    let body = whole(read_record(&mut rest))?;
    drop(file);
    let Some((_, wrapped)) = readers.iter().find(|(key, _)| *key == reader.public()) else {
        return Ok(Err(OnlyFor(readers.into_iter().map(|(key, _)| key).collect())));
    };
    let opened =
        PayloadKey::unwrap_from_backup(wrapped, reader).and_then(|key| key.open(BODY_VERSION, &body));
    Ok(Ok(opened.map_err(damaged)?.1))
}

fn whole<T>(read: io::Result<Option<T>>) -> io::Result<T> {
    let read =
        read.or_else(|error| if error.kind() == ErrorKind::UnexpectedEof { Ok(None) } else { Err(error) });
    read?.ok_or_else(|| damaged("cut short"))
}
