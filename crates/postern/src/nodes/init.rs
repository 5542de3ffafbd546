use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use postern_authority_node::{Founding, NewNode};
use postern_operator::{Contact, Profile};
use serde_json::json;

use crate::context::Context;
use crate::exit::bad_input;
use crate::files::ensure_absent;
use crate::output::shell_word;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Where to put root.key, admin.toml and a folder for each authority node
    #[arg(long)]
    dir: PathBuf,
    /// An authority node, such as north=10.0.1.5:7400. Give three, each in a zone of its own
    #[arg(long = "authority", value_name = "ZONE=HOST:PORT", required = true, value_parser = zone_and_address)]
    authorities: Vec<(String, String)>,
    /// Where the nodes serve metrics: one address for all, or one for each, in order [default: 127.0.0.1:9470]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Vec<SocketAddr>,
    /// The first operator's name
    #[arg(long, value_name = "NAME", default_value = "admin")]
    operator: String,
    /// Where to put the first operator's key, if not in DIR/admin.toml
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// How many shares the mailboxes are placed in. It cannot be changed later
    #[arg(long, value_name = "N")]
    partitions: Option<u32>,
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let Options { dir, authorities, metrics, operator, out, partitions } = options;
    let (root_file, admin_file) = (dir.join("root.key"), out.unwrap_or_else(|| dir.join("admin.toml")));
    ensure_absent(&root_file)?;
    ensure_absent(&admin_file)?;
    ensure!(
        metrics.len() <= 1 || metrics.len() == authorities.len(),
        bad_input("give --metrics once, or once for each --authority")
    );
    let node = |(index, (zone, address)): (usize, (String, String))| NewNode {
        dir: dir.join(format!("authority-{zone}")),
        zone,
        address,
        listen: None,
        metrics: metrics.get(index).or(metrics.first()).copied(),
    };
    let founding =
        Founding { operator, partitions, nodes: authorities.into_iter().enumerate().map(node).collect() };
    let founded = postern_authority_node::init(&founding)?;
    postern_net::write_key(&root_file, &founded.root)?;
    super::certifier::write_first_note(&root_file)?;
    let root = founded.root.public();
    let contacts =
        founded.authorities.into_iter().map(|node| Contact { address: node.address, key: node.key });
    Profile::new(root, &founded.operator, contacts.collect()).save(&admin_file)?;

    let folders: Vec<_> = founding.nodes.iter().map(|node| &node.dir).collect();
    let moves =
        founding.nodes.iter().map(|node| format!("\n     {} to {}", node.dir.display(), node.address));
    let text = format!(
        "Made the network {}.

1. Copy each authority node's folder to its machine, and run `postern authority run --dir FOLDER` there:{}
2. Set POSTERN_ADMIN to {}, and run `postern authority found --root-key {}`.
3. Invite a relay in each zone with `postern relay add`, and start them.
4. Move the root key, root.key.epoch and the folders to offline storage. They are needed only to rotate keys and after a disaster.",
        root.network(),
        moves.collect::<String>(),
        admin_file.display(),
        shell_word(&root_file.to_string_lossy()),
    );
    let made = json!({
        "network": root.network(), "root": root, "root_key": root_file, "admin": admin_file, "authorities": folders
    });
    context.out.result(&made, text)
}

fn zone_and_address(text: &str) -> Result<(String, String), &'static str> {
    let (zone, address) = text.split_once('=').ok_or("write it as ZONE=HOST:PORT")?;
    // The zone names a folder.
    if zone.is_empty() || !zone.chars().all(|c| c.is_lowercase() || c.is_ascii_digit() || "-_".contains(c)) {
        return Err("a zone's name has lower-case letters, digits, - and _");
    }
    Ok((zone.into(), address.into()))
}
