use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use postern_cluster::{Cluster, Plan, RELAYS_MAX, ZONES};
use serde_json::json;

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
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let plan = Plan::new(std::env::current_exe()?).with_relays_per_zone(options.relays_per_zone.into());
    let plan = Plan { wss: context.wss, ..plan };
    let starting = progress("Starting the cluster", None);
    let cluster = Cluster::launch(&options.dir, &plan)?;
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
    let ready = json!({"event": "ready", "admin": admin, "cluster": cluster.dir().join("cluster.json")});
    context.out.result(&ready, text)?;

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
