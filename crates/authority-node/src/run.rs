//! Starts a node's parts, and ends the node when one of them fails.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use openraft::SnapshotPolicy;
use postern_authority::{Authority, Reach};
use postern_monitor::Monitor;
use postern_mounts::Site;
use postern_net::Reactor;
use postern_wire::{Entropy, Service};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::error::{Error, about};
use crate::folder::Folder;
use crate::handle::Handle;
use crate::host::{Host, Outputs};
use crate::leadership::{ELECTION_TIMEOUT_MAX, ELECTION_TIMEOUT_MIN};
use crate::node::{Node, Raft, read_metrics};
use crate::raft_links::{Caller, Links};
use crate::storage::{self, Machine};
use crate::types::node_id;
use crate::{
    admission, health, keeping, leadership, membership, notes, operations, restart, rpc, snapshots,
    timekeeping,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const FILE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(50);

/// Runs the node in `dir` until the process is ended or the disk fails. A node that must start again
/// runs the process's own command line anew, under the same process id.
pub fn run(dir: &Path) -> Result<(), Error> {
    let folder = Folder::read(dir)?;
    let _lock = folder.lock()?;
    folder.sync()?;
    let (key, config, data) = (folder.key.public(), &folder.config, folder.data());
    let mount = Site { dir, data: &data }.await_mount()?;
    let mut logic = Authority::new(&folder.genesis, key, Entropy::from_os())
        .map_err(|error| Error::bad_file(dir, format!("genesis.toml: {error}")))?;
    // If no thread can be had, the job is dropped and its request fails.
    logic.set_worker(|job| drop(std::thread::Builder::new().name("worker".into()).spawn(job)));
    let storage::Opened { log, snapshots, restored, damage, backup, kept, marks } =
        storage::open(&data, mount, folder.genesis.root)?;
    if let Some(restored) = restored {
        logic.restore(restored);
    }
    let reach = log.commands_after(snapshots.last_id()).iter().try_fold(logic.reach(), Reach::after);
    let reach = reach.map_err(|error| io::Error::other(format!("in a log entry: {error}")))?;
    logic.keep_too(kept.clone());
    logic.inherit(marks);
    notes::recall(dir, &data, &mut logic)?;
    timekeeping::recall(dir, &mut logic);

    let mut reactor = Reactor::new(&folder.key, config.routes.clone())?;
    // Leases must not wait for a certificate, so one that is unusable only brings a warning.
    if let Some(files) = &config.wss {
        reactor.accept_wss(postern_net::Certificate::watch(files.under(dir), || {})?);
    }
    let services = [Service::Raft, Service::Lease, Service::Feed, Service::Admin, Service::Device];
    let address = reactor.listen(config.listen, &services).map_err(about(format!(
        "cannot listen on {}, which `listen` in authority.toml names",
        config.listen
    )))?;
    let monitor = health::open(config.metrics)?;
    tracing::info!(%address, %key, "authority node started");

    let (caller_sender, callers) = unbounded_channel();
    let links = Links::new(Reactor::new(&folder.key, config.routes.clone())?, reactor.waker(), caller_sender);
    let (to_links, links_tasks) = Handle::new(links.reactor.waker());
    let (to_host, host_tasks) = Handle::new(reactor.waker());
    let (host, outputs) =
        Host::new(reactor, logic, folder.roster.clone(), folder.key.clone(), to_links.clone());
    let node = Arc::new(Node::new(&folder, (to_host, to_links), log, snapshots, damage, backup, reach));
    *node.saved_requests.blocking_lock() = kept;
    let host_outcome = spawn("authority", move || host.run(&host_tasks))?;
    let links_outcome = spawn("raft-links", move || links.run(&links_tasks))?;

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .thread_name("raft")
        .enable_time()
        .build()?;
    let outcome = runtime.block_on(async {
        let mut restarts = node.restarts.subscribe();
        let restart = tokio::select! {
            outcome = serve(node.clone(), outputs, callers, monitor) => return outcome,
            outcome = host_outcome => return outcome,
            outcome = links_outcome => return outcome,
            wished = restarts.wait_for(Option::is_some) => wished.map_err(Error::stopped)?.clone(),
        };
        restart::carry_out(&node, &data, folder.genesis.root, restart.expect("it was waited for")).await
    });
    runtime.shutdown_background();
    outcome
}

/// Returns the thread's outcome.
fn spawn(
    name: &str,
    work: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<impl Future<Output = Result<(), Error>>> {
    let (ended, outcome) = oneshot::channel();
    thread::Builder::new().name(name.into()).spawn(|| ended.send(work()))?;
    Ok(async { Ok(outcome.await.map_err(|_| Error::stopped("a network thread failed"))??) })
}

async fn serve(
    node: Arc<Node>,
    outputs: Outputs,
    mut callers: UnboundedReceiver<Caller>,
    monitor: Option<Monitor>,
) -> Result<(), Error> {
    let Outputs { proposals, mut requests, lists, keepings } = outputs;
    let mut tasks = JoinSet::new();
    if let Some(monitor) = monitor {
        tasks.spawn(health::publish(node.clone(), monitor));
    }
    tokio::spawn(keeping::answer_operators(node.clone(), keepings));
    let server = node.clone();
    tokio::spawn(async move {
        while let Some(caller) = callers.recv().await {
            tokio::spawn(rpc::serve(server.clone(), caller));
        }
    });

    let machine = Machine::new(node.host.clone(), node.snapshots.clone());
    // It outlives this function, whose caller may still write to the log.
    tokio::spawn(machine.clone().mend_snapshots(node.damage.clone()));
    tasks.spawn(watch_files(node.clone()));
    tasks.spawn(membership::take_from_relays(node.clone(), lists));
    let floor = tokio::select! {
        floor = admission::hear_peers(&node) => floor?,
        Some(ended) = tasks.join_next() => return ended.map_err(Error::stopped)?,
    };
    let raft = Raft::new(
        node_id(node.key),
        raft_config()?,
        rpc::Connector(node.clone()),
        node.log.clone(),
        machine.clone(),
    );
    let raft = raft.await.map_err(Error::stopped)?;
    node.raft.get_or_init(|| raft.clone());
    tasks.spawn(leadership::follow_and_lead(node.clone(), raft.clone(), proposals));
    tasks.spawn(keep_house(node.clone(), raft.clone()));
    tasks.spawn(snapshots::make_when_due(node.clone(), raft.clone(), machine.clone()));
    tasks.spawn(membership::follow_log(node.clone(), raft.clone()));
    tasks.spawn(notes::keep_up(node.clone()));
    tasks.spawn(timekeeping::take_notes(node.clone()));
    let (joiner, joining) = (node.clone(), raft.clone());
    tasks.spawn(async move {
        admission::catch_up(&joiner, &joining, floor).await?;
        admission::keep_in_touch(joiner, joining).await
    });
    loop {
        tokio::select! {
            Some((link, request, closed)) = requests.recv() => {
                tokio::spawn(operations::answer(node.clone(), raft.clone(), machine.clone(), link, request, closed));
            }
            Some(ended) = tasks.join_next() => return ended.map_err(Error::stopped)?,
        }
    }
}

/// Each write checks the files. This is for a node that has nothing to write.
async fn watch_files(node: Arc<Node>) -> Result<(), Error> {
    loop {
        node.log.check_files().await?;
        tokio::time::sleep(FILE_CHECK_INTERVAL).await;
    }
}

fn raft_config() -> Result<Arc<openraft::Config>, Error> {
    let config = openraft::Config {
        cluster_name: "postern".into(),
        heartbeat_interval: HEARTBEAT_INTERVAL.as_millis() as u64,
        election_timeout_min: ELECTION_TIMEOUT_MIN.as_millis() as u64,
        election_timeout_max: ELECTION_TIMEOUT_MAX.as_millis() as u64,
        enable_pre_vote: Some(true),
        // Admission decides when the node may stand, and is what makes a shortened log safe.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        // A purge rewrites the entries that it keeps.
        max_in_snapshot_log_to_keep: 32,
        // Links notice silence themselves, and a large snapshot on a thin line takes what it takes.
        install_snapshot_timeout: 24 * 3_600_000,
        replication_lag_threshold: 32,
        broadcast_submitted_on_append: Some(true),
        backoff: Some("50ms 100ms ...500ms".into()),
        ..Default::default()
    };
    config.validate().map(Arc::new).map_err(Error::stopped)
}

/// Watches the room on the disk, and ends the node if Raft has stopped.
async fn keep_house(node: Arc<Node>, raft: Raft) -> Result<(), Error> {
    for round in 0_u64.. {
        let metrics = read_metrics(&raft, Clone::clone);
        metrics.running_state.map_err(Error::stopped)?;
        if !node.was_in_use() && node.host.ask(|host| host.logic.has_witnesses()).await? {
            node.note_use();
        }
        // After a panic its metrics only stand still.
        raft.is_initialized().await.map_err(Error::stopped)?;
        if round % 10 == 0 && node.has_room() {
            node.save_roster_if_owed()?;
        } else if round % 400 == 0 {
            tracing::error!("the disk is full; the node exits once its log's reserve is spent");
        }
        tokio::time::sleep(HOUSEKEEPING_INTERVAL).await;
    }
    Ok(())
}
