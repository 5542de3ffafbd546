//! `nodes.toml`: which authority nodes the relay believes. It lies outside `data`, or an old or empty disk would go
//! back to nodes that have been replaced, and to leases that no node has signed.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result};
use postern_wire::KnownNodes;

pub(crate) const FILE: &str = "nodes.toml";
const HEADING: &str = "# The authority's nodes. The relay keeps this file up to date. Do not remove.";

pub(crate) fn read(dir: &Path) -> Result<Option<KnownNodes>> {
    let path = dir.join(FILE);
    let read = || match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => anyhow::Ok(Some(toml::from_str(&text?)?)),
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn write(dir: &Path, known: &KnownNodes) -> io::Result<()> {
    let text = toml::to_string(known).map_err(io::Error::other)?;
    crate::notes::write(dir, FILE, &format!("{HEADING}\n{text}"))
}
