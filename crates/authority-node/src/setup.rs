//! Making and restoring nodes' folders.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use postern_admin::limits::NAME_BYTES_MAX;
use postern_authority::{Contact, Genesis, PARTITIONS_DEFAULT, PARTITIONS_MAX};
use postern_mounts::Site;
use postern_wire::{Entropy, PublicKey, SigningKey};

use crate::error::Error;
use crate::folder::{Config, Folder, KEY, write_roster};
use crate::roster::Roster;
use crate::storage;
use postern_net::as_owner_of;

const NODES: usize = 3;

#[derive(Debug, Clone)]
pub struct Founding {
    /// The name of the first operator, an admin.
    pub operator: String,
    /// Fixed for the network's life.
    pub partitions: Option<u32>,
    /// One in each of three zones.
    pub nodes: Vec<NewNode>,
}

#[derive(Debug, Clone)]
pub struct NewNode {
    pub dir: PathBuf,
    pub zone: String,
    /// The `host:port` that others dial.
    pub address: String,
    /// By default `address` if that is numeric, and else its port on every interface, for IPv4 and IPv6.
    pub listen: Option<SocketAddr>,
    pub metrics: Option<SocketAddr>,
}

/// What [`init`] writes nowhere.
pub struct Founded {
    /// For offline storage. No node needs it.
    pub root: SigningKey,
    pub operator: SigningKey,
    pub authorities: Vec<Contact>,
}

/// Makes a new network's keys, and a folder for each of its authority nodes.
pub fn init(founding: &Founding) -> Result<Founded, Error> {
    check_name("operator", &founding.operator)?;
    let partitions = founding.partitions.unwrap_or(PARTITIONS_DEFAULT);
    if !(1..=PARTITIONS_MAX).contains(&partitions) {
        return Err(Error::BadInput(format!("a network has from 1 to {PARTITIONS_MAX} partitions")));
    }
    let nodes = &founding.nodes;
    let differ =
        |field: fn(&NewNode) -> &Path| nodes.iter().map(field).collect::<BTreeSet<_>>().len() == NODES;
    if nodes.len() != NODES
        || !(differ(|node| node.zone.as_ref())
            && differ(|node| node.address.as_ref())
            && differ(|node| &node.dir))
    {
        return Err(Error::BadInput(
            "the authority needs three nodes, each with its own zone, address and folder".into(),
        ));
    }
    let configs = nodes.iter().map(NewNode::config).collect::<Result<Vec<_>, _>>()?;

    let mut entropy = Entropy::from_os();
    let [root, operator] = [(); 2].map(|()| SigningKey::generate(&mut entropy));
    let keys = [(); NODES].map(|()| SigningKey::generate(&mut entropy));
    let authorities: Vec<_> = nodes.iter().zip(&keys).map(|(node, key)| node.contact(key)).collect();
    let mut genesis =
        Genesis::new(&root, &founding.operator, operator.public(), authorities.clone(), &mut entropy);
    genesis.partitions = partitions;
    let roster = Roster {
        number: Default::default(),
        since: (0, 0),
        voters: authorities.clone(),
        learners: Vec::new(),
    };
    for ((node, config), key) in nodes.iter().zip(configs).zip(keys) {
        create(&Folder {
            dir: node.dir.clone(),
            config,
            key,
            genesis: genesis.clone(),
            roster: roster.clone(),
        })?;
    }
    Ok(Founded { root, operator, authorities })
}

/// Makes the folder of a node that is to replace another, from the folder of any node of the network.
pub fn prepare(from: &Path, node: &NewNode) -> Result<Contact, Error> {
    let Folder { genesis, roster, .. } = Folder::read(from)?;
    if !roster.voters.iter().any(|voter| voter.zone == node.zone) {
        return Err(Error::BadInput(format!("the authority has no node in the zone {:?}", node.zone)));
    }
    let key = SigningKey::generate(&mut Entropy::from_os());
    let contact = node.contact(&key);
    // The folder's term may be of a lost history, and would make the log that this node copies look outdated.
    let roster = Roster { since: (0, 0), ..roster };
    create(&Folder { dir: node.dir.clone(), config: node.config()?, key, genesis, roster })?;
    Ok(contact)
}

/// From a node's folder or a copy of it, which must be of the network with that root key.
pub fn key_of_node(dir: &Path, root: PublicKey) -> Result<PublicKey, Error> {
    let folder = Folder::read(dir)?;
    if folder.genesis.root != root {
        return Err(Error::bad_file(dir, "this node is of another network"));
    }
    Ok(folder.key.public())
}

/// Puts a backup in the place of a stopped node's data, which is set aside. When the node starts, it
/// waits for both others and goes on from whichever of the three has the newest state.
///
/// Returns false if the backup is not encrypted to this node, which was no member then. It keeps its data: the folder
/// may be too old to know whether any node that can decrypt the backup is left.
pub fn restore(dir: &Path, backup: &Path, root: Option<&SigningKey>) -> Result<bool, Error> {
    let folder = Folder::read(dir)?;
    if root.is_some_and(|root| root.public() != folder.genesis.root) {
        return Err(Error::BadInput("that is not this network's root key".into()));
    }
    // Under the package, only root can both read a backup and write here.
    let key_file = dir.join(KEY);
    let _lock = as_owner_of(&key_file, || folder.lock())??;
    as_owner_of(&key_file, || Site { dir, data: &folder.data() }.mount())??;
    let read = storage::read_backup(backup, folder.genesis.root, root.unwrap_or(&folder.key));
    let checked = match read.map_err(|error| Error::bad_file(backup, error))? {
        Ok(checked) => checked,
        Err(readers) if has_peer_among(&folder, &readers.0) => return Ok(false),
        Err(_) => {
            let advice = "this node cannot decrypt it, and knows of no present node that can; nothing was changed. \
                          Add --root-key FILE";
            return Err(Error::bad_file(backup, advice));
        }
    };
    as_owner_of(&key_file, || {
        // A node may have been replaced since the backup was taken, or since the folder was copied.
        if let Some(backups) = checked.roster() {
            write_roster(dir, &folder.roster.clone().or_newer(backups))?;
        }
        storage::restore(&folder.data(), checked)?;
        Ok(true)
    })?
}

fn has_peer_among(folder: &Folder, keys: &[PublicKey]) -> bool {
    let listed =
        |keys: &[PublicKey]| folder.roster.voters.iter().filter(|node| keys.contains(&node.key)).count();
    // A copy from before this node joined still lists the one that it has replaced, and does not say which that is.
    let replaced = usize::from(listed(&[folder.key.public()]) == 0);
    listed(keys) > replaced
}

fn create(folder: &Folder) -> Result<(), Error> {
    folder.write()?;
    Ok(storage::create(&folder.data())?)
}

impl NewNode {
    fn config(&self) -> Result<Config, Error> {
        check_name("zone", &self.zone)?;
        let usual = listen_address_for(&self.address)?;
        Folder::check_vacant(&self.dir)?;
        let listen = self.listen.unwrap_or(usual);
        Ok(Config {
            _version: Default::default(),
            listen,
            metrics: self.metrics,
            data: "data".into(),
            routes: Default::default(),
            wss: None,
        })
    }

    fn contact(&self, key: &SigningKey) -> Contact {
        Contact { zone: self.zone.clone(), address: self.address.clone(), key: key.public() }
    }
}

fn listen_address_for(address: &str) -> Result<SocketAddr, Error> {
    let has_host = !address.starts_with(':') && !address.contains(char::is_whitespace);
    let listen = postern_net::listen_address(address).filter(|it| has_host && it.port() != 0);
    listen.ok_or_else(|| Error::BadInput(format!("{address:?} is not of the form host:port")))
}

fn check_name(kind: &str, name: &str) -> Result<(), Error> {
    if name.is_empty() || name.len() > NAME_BYTES_MAX || name.contains(char::is_control) {
        let rule = format!("from 1 to {NAME_BYTES_MAX} bytes and no control characters");
        return Err(Error::BadInput(format!("the {kind}'s name {name:?} must have {rule}")));
    }
    Ok(())
}
