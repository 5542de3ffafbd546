use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use postern_cluster::{Cluster, Node, Plan, RELAYS_MAX, Role, ZONES};
use postern_sys::Shutter;
use serde_json::json;

use super::dev_desk::DevDesk;
use crate::context::Context;
use crate::output::{progress, shell_word};
use crate::table::table;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Holds the cluster's keys and data. The same folder starts the same cluster again
    #[arg(long)]
    dir: PathBuf,
    /// Relays in each of the zones north, south and west
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=(RELAYS_MAX / ZONES.len()) as i64))]
    relays_per_zone: u16,
    /// The threads that serve in each relay [default: one for each core, up to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    workers: Option<u8>,
    /// A new cluster's address on this machine. Off loopback and without CAP_NET_ADMIN, it sets allow_weak_fence
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::LOCALHOST)]
    host: Ipv4Addr,
    /// Also start a duty desk with its gateway, as the device hq
    #[arg(long)]
    desk: bool,
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let plan = Plan::new(std::env::current_exe()?).with_relays_per_zone(options.relays_per_zone.into());
    let plan = Plan { wss: context.wss, host: options.host, ..plan };
    let starting = progress("Starting the cluster", None);
    let cluster = Cluster::create(&options.dir, &plan)?;
    let (is_fence_weak, workers) = (choose_fence(&cluster, context), options.workers);
    cluster.configure(move |node, config| {
        if is_exposed(node) {
            config.insert("allow_weak_fence".into(), is_fence_weak.into());
        }
        if let (Role::Relay, Some(workers)) = (node.role, workers) {
            config.insert("workers".into(), workers.into());
        }
    });
    cluster.start_all()?;
    let desk = options.desk.then(|| DevDesk::start(&cluster)).transpose()?;
    let stop = super::stop_flag()?;
    drop(starting);

    let (nodes, admin) = (cluster.nodes(), cluster.admin_file());
    let rows = nodes.iter().map(|node| {
        [node.name.clone(), node.pid.to_string(), node.address.to_string(), node.metrics.to_string()]
    });
    let text = format!(
        "{}

The cluster is ready. It is for development: all three zones share one disk. Ctrl-C stops it.
In another terminal, try:

  export POSTERN_ADMIN={}
  postern --home ana join $(postern device add ana --mission ridge)
  postern --home ben join $(postern device add ben --mission ridge)
  postern grant add ana ben --for 30d
  postern --home ana send --to ben 'Meet at the bridge'
  postern --home ben recv
  postern console",
        table(["node", "pid", "address", "metrics"], rows),
        shell_word(&admin.to_string_lossy()),
    );
    let mut ready = json!({"event": "ready", "admin": admin, "cluster": cluster.dir().join("cluster.json")});
    desk.iter().for_each(|desk| ready["desk"] = json!(desk));
    context.out.result(&ready, text + &desk.as_ref().map(DevDesk::advice).unwrap_or_default())?;

    while !stop.load(Ordering::Relaxed) {
        for (name, status) in cluster.ended()? {
            context
                .out
                .note(format!("{name} ended ({status}). Its command in cluster.json starts it again."));
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

fn is_exposed(node: &Node) -> bool {
    node.role == Role::Relay && !node.address.ip().is_loopback()
}

/// A trial with a phone should not take root, so it goes on where the full fence cannot be had. Returns whether that is so.
fn choose_fence(cluster: &Cluster, context: &Context) -> bool {
    let Some(relay) = cluster.nodes().into_iter().find(is_exposed) else { return false };
    let obstacle = Shutter::new(format!("postern-trial-{}", std::process::id()), relay.address).err();
    if let Some(cause) = &obstacle {
        context.out.note(format!(
            "Without an nftables table ({cause}), these relays have only the weak fence: one that is stuck could go on \
             sending to a revoked phone. Run it with CAP_NET_ADMIN for the full one."
        ));
    }
    obstacle.is_some()
}
