//! The same job on Valkey: one stream and a consumer group, on a primary and a replica that both sync every write.

use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postern_wire::Hash;
use rand::Rng;
use redis::aio::MultiplexedConnection;
use redis::streams::StreamReadReply;
use serde_json::json;
use tokio::task::JoinSet;

use crate::ledger::{Ledger, Report, Reports};
use crate::phones::REPORT_BYTES;
use crate::{Arguments, rounded};

/// Each awaits its report's two copies before it sends the next, so together they offer all that Valkey takes.
const SENDERS: usize = 2_000;
const FILLED_AT_ONCE: u64 = 25;

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    let folder = tempfile::tempdir_in(&arguments.dir)?;
    let [primary, replica] = [postern_cluster::reserve_address()?, postern_cluster::reserve_address()?];
    let follow = format!("--replicaof {} {}", primary.ip(), primary.port());
    let _servers = [start(folder.path(), primary, "")?, start(folder.path(), replica, &follow)?];
    postern_net::grow_descriptor_table();
    tokio::runtime::Runtime::new()?.block_on(play(primary, arguments))
}

fn start(folder: &Path, address: SocketAddr, more: &str) -> Result<Server> {
    let folder = folder.join(address.port().to_string());
    std::fs::create_dir(&folder)?;
    let settings = format!(
        "--bind {} --port {} --appendonly yes --appendfsync always --auto-aof-rewrite-min-size 4gb \
         --tcp-backlog 4096 --repl-diskless-sync-delay 0 {more}",
        address.ip(),
        address.port()
    );
    let mut command = Command::new("valkey-server");
    command.args(settings.split_whitespace()).args(["--save", ""]).current_dir(folder).stdout(Stdio::null());
    Ok(Server(command.spawn().context("starting valkey-server")?))
}

async fn connect(address: SocketAddr) -> Result<MultiplexedConnection> {
    let patient = redis::AsyncConnectionConfig::new().set_response_timeout(None).set_connection_timeout(None);
    let client = redis::Client::open((address.ip().to_string(), address.port()))?;
    Ok(client.get_multiplexed_async_connection_with_config(&patient).await?)
}

/// Returns once both servers have synced it.
async fn commit(connection: &mut MultiplexedConnection, pipeline: &mut redis::Pipeline) -> Result<()> {
    let (copies,): ((u32, u32),) =
        pipeline.cmd("WAITAOF").arg(&[1, 1, 60_000]).query_async(connection).await?;
    ensure!(copies.0 >= 1 && copies.1 >= 1, "no second copy");
    Ok(())
}

async fn play(address: SocketAddr, arguments: &Arguments) -> Result<()> {
    tokio::time::sleep(Duration::from_secs(2)).await;
    let (mut reader, mut ledger, mut number) = (connect(address).await?, Ledger::default(), 0);
    commit(&mut reader, redis::pipe().xgroup_create_mkstream("reports", "desk", "0").ignore()).await?;

    let (left, time) = (Arc::new(AtomicU64::new(u64::MAX)), Duration::from_secs(arguments.seconds));
    let (senders, began) = (send(address, "live", 1, &left).await?, Instant::now());
    while began.elapsed() < time {
        read(&mut reader, &mut ledger, &mut number).await?;
    }
    let rate = (ledger.confirmed as f64 / began.elapsed().as_secs_f64()).round();
    println!("{}", json!({"step": "live", "through": "valkey", "confirmed_a_second": rate}));
    left.store(0, Relaxed);
    let mut sent = Reports::from_iter(senders.join_all().await.into_iter().collect::<Result<Vec<_>>>()?);
    let count = |sent: &Reports| sent.values().map(Vec::len).sum::<usize>() as u64;
    while ledger.confirmed < count(&sent) {
        read(&mut reader, &mut ledger, &mut number).await?;
    }

    left.store(arguments.backlog / FILLED_AT_ONCE, Relaxed);
    let senders = send(address, "away", FILLED_AT_ONCE, &left).await?;
    sent.extend(senders.join_all().await.into_iter().collect::<Result<Vec<_>>>()?);
    let began = Instant::now();
    while ledger.confirmed < count(&sent) {
        read(&mut reader, &mut ledger, &mut number).await?;
    }
    println!(
        "{}",
        json!({"step": "backlog", "through": "valkey", "seconds": rounded(began.elapsed().as_secs_f64())})
    );
    sent.retain(|_, reports| !reports.is_empty());
    ensure!(ledger.reports == sent, "the consumer has got other reports than were sent");
    Ok(())
}

/// The senders go on for as many turns as are `left`, and each returns what it has sent.
async fn send(
    address: SocketAddr,
    step: &str,
    at_once: u64,
    left: &Arc<AtomicU64>,
) -> Result<JoinSet<Result<(String, Vec<[u8; 16]>)>>> {
    let (mut connections, mut senders) = (Vec::new(), JoinSet::new());
    for _ in 0..SENDERS {
        connections.push(connect(address).await?);
    }
    for (sender, mut connection) in connections.into_iter().enumerate() {
        let (name, left, mut digests) = (format!("{step}-{sender}"), left.clone(), Vec::new());
        senders.spawn(async move {
            while left.fetch_update(Relaxed, Relaxed, |turns| turns.checked_sub(1)).is_ok() {
                let (mut pipeline, mut payload) = (redis::pipe(), [0; REPORT_BYTES as usize]);
                for _ in 0..at_once {
                    rand::rng().fill_bytes(&mut payload);
                    digests.push(Hash::of(&[&payload]).first_half());
                    pipeline.cmd("XADD").arg(&["reports", "*", "from", &name, "seq"]).arg(digests.len());
                    pipeline.arg("payload").arg(&payload[..]).ignore();
                }
                commit(&mut connection, &mut pipeline).await?;
            }
            Ok((name, digests))
        });
    }
    Ok(senders)
}

/// Reads a page, and confirms and erases it.
async fn read(reader: &mut MultiplexedConnection, ledger: &mut Ledger, number: &mut u64) -> Result<()> {
    let words = ["GROUP", "desk", "one", "COUNT", "10000", "BLOCK", "60000", "STREAMS", "reports", ">"];
    let page: StreamReadReply = redis::cmd("XREADGROUP").arg(&words).query_async(reader).await?;
    let entries = page.keys.into_iter().next().context("a report has not come")?.ids;
    for entry in &entries {
        let fields = (entry.get::<String>("from"), entry.get("seq"), entry.get::<Vec<u8>>("payload"));
        let (Some(from), Some(seq), Some(payload)) = fields else { anyhow::bail!("an entry lacks a field") };
        *number += 1;
        ledger.take(*number, Some(Report { from: &from, seq, payload: &payload, is_urgent: false }))?;
    }
    let (ids, mut pipeline) = (Vec::from_iter(entries.iter().map(|it| &it.id)), redis::pipe());
    pipeline.xack("reports", "desk", &ids).ignore();
    pipeline.cmd("XTRIM").arg(&["reports", "MINID"]).arg(ids.last()).ignore();
    commit(reader, &mut pipeline).await?;
    ledger.note_confirmed(*number);
    Ok(())
}
