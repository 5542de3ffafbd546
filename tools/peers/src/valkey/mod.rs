//! The job on Valkey: a stream for each mailbox. A sender pipelines `XADD`s and waits for two fsynced copies
//! with `WAITAOF`; a mailbox blocks in `XREAD`, and trims what it has read with its next read.

mod servers;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use redis::aio::MultiplexedConnection;
use redis::streams::StreamReadReply;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::nodes::{NODES, Nodes};
use crate::round::{GROUPS, Note, Round, SENDERS, SENDERS_PER_GROUP, Tally};
use crate::trials::Broker;
use servers::Servers;

const BATCH_MAX: usize = 256;
/// How quickly clients learn of a promoted replica, and try again after an error.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Valkey(Arc<Servers>);

impl Valkey {
    pub(crate) fn start(dir: &Path) -> Result<Self> {
        Ok(Self(Arc::new(Servers::start(dir)?)))
    }
}

/// What all clients share.
struct Clients {
    servers: Arc<Servers>,
    round: Arc<Round>,
    /// For each shard, the node of its primary.
    primaries: [AtomicUsize; GROUPS],
}

impl Broker for Valkey {
    fn nodes(&self) -> Nodes {
        self.0.nodes()
    }

    fn play(&mut self, round: &Arc<Round>) -> Result<Vec<Tally>> {
        let primaries = std::array::from_fn(|shard| AtomicUsize::new(shard % NODES));
        let clients = Arc::new(Clients { servers: self.0.clone(), round: round.clone(), primaries });
        tokio::runtime::Runtime::new()?.block_on(async {
            for (shard, node) in (0..GROUPS).flat_map(|shard| (0..NODES).map(move |node| (shard, node))) {
                tokio::spawn(clients.clone().watch_role(shard, node));
            }
            (0..SENDERS).for_each(|sender| _ = tokio::spawn(clients.clone().send(sender)));
            while round.dial_time(0).is_none() && !round.is_over.load(Relaxed) {
                sleep(Duration::from_millis(1)).await;
            }
            let tallies: Vec<_> =
                (0..round.mailboxes).map(|_| Arc::new(std::sync::Mutex::new(Tally::default()))).collect();
            let mut mailboxes: JoinSet<_> = tallies
                .iter()
                .enumerate()
                .map(|(mailbox, tally)| clients.clone().collect(mailbox, tally.clone()))
                .collect();
            while !round.is_over.load(Relaxed) {
                mailboxes.try_join_next().transpose()?.transpose()?;
                sleep(LOOK_INTERVAL).await;
            }
            Ok(tallies.iter().map(|tally| tally.lock().expect("no holder panics").clone()).collect())
        })
    }
}

impl Clients {
    async fn connect(&self, shard: usize, node: usize) -> redis::RedisResult<MultiplexedConnection> {
        let trust = redis::TlsCertificates {
            client_tls: None,
            root_cert: Some(self.servers.root_certificate.clone()),
        };
        let client = redis::Client::build_with_tls(
            format!("rediss://127.0.0.1:{}", self.servers.shards[shard][node].tls_port),
            trust,
        )?;
        let patient =
            redis::AsyncConnectionConfig::new().set_response_timeout(None).set_connection_timeout(None);
        client.get_multiplexed_async_connection_with_config(&patient).await
    }

    fn key(&self, mailbox: usize) -> String {
        format!("{{{}}}{mailbox}", self.servers.tags[mailbox % GROUPS])
    }

    async fn watch_role(self: Arc<Self>, shard: usize, node: usize) -> Result<()> {
        let (mut connection, mut was_primary) = (self.connect(shard, node).await?, node == shard % NODES);
        loop {
            let role: Vec<redis::Value> = redis::cmd("ROLE").query_async(&mut connection).await?;
            let is_primary = role.first() == Some(&redis::Value::BulkString(b"master".into()));
            if !std::mem::replace(&mut was_primary, is_primary) && is_primary {
                self.primaries[shard].store(node, Relaxed);
            }
            sleep(5 * LOOK_INTERVAL).await;
        }
    }

    async fn send(self: Arc<Self>, sender: usize) {
        let (shard, mut next) = (sender / SENDERS_PER_GROUP, 0);
        loop {
            let node = self.primaries[shard].load(Relaxed);
            let deposed = async {
                while self.primaries[shard].load(Relaxed) == node {
                    sleep(LOOK_INTERVAL).await;
                }
            };
            tokio::select! {
                _ = self.send_to(sender, node, &mut next) => sleep(LOOK_INTERVAL).await,
                () = deposed => {}
            }
            self.round.retries.fetch_add(1, Relaxed);
        }
    }

    async fn send_to(&self, sender: usize, node: usize, next: &mut usize) -> Result<()> {
        let mut connection = self.connect(sender / SENDERS_PER_GROUP, node).await?;
        self.round.connected.fetch_add(1, Relaxed);
        loop {
            let due = self.round.due(sender, *next);
            let batch = &due[..due.len().min(BATCH_MAX)];
            if batch.is_empty() {
                sleep(Duration::from_millis(1)).await;
                continue;
            }
            let mut pipeline = redis::pipe();
            for &Note { mailbox, seq, .. } in batch {
                pipeline
                    .xadd(self.key(mailbox as usize), "*", &[("p", self.round.payload(sender, mailbox, seq))])
                    .ignore();
            }
            let (copies,): ((u32, u32),) =
                pipeline.cmd("WAITAOF").arg(&[1, 1, 10_000]).query_async(&mut connection).await?;
            ensure!(copies.0 >= 1 && copies.1 >= 1, "no second copy");
            self.round.note_accepted(batch.iter().copied());
            *next += batch.len();
        }
    }

    /// Ends only on a wrong message.
    async fn collect(self: Arc<Self>, mailbox: usize, tally: Arc<std::sync::Mutex<Tally>>) -> Result<()> {
        tokio::time::sleep_until(self.round.dial_time(mailbox).unwrap_or_else(Instant::now).into()).await;
        let dialled = Instant::now();
        loop {
            match self.collect_once(mailbox, dialled, &tally).await {
                Err(error) if error.is::<redis::RedisError>() => sleep(10 * LOOK_INTERVAL).await,
                outcome => return outcome,
            }
        }
    }

    async fn collect_once(
        &self,
        mailbox: usize,
        dialled: Instant,
        tally: &std::sync::Mutex<Tally>,
    ) -> Result<()> {
        let (shard, key) = (mailbox % GROUPS, self.key(mailbox));
        let mut connection = self.connect(shard, self.primaries[shard].load(Relaxed)).await?;
        self.round.connected.fetch_add(1, Relaxed);
        let (mut pipeline, mut last) = (redis::pipe(), "0-0".to_owned());
        loop {
            pipeline.cmd("XREAD").arg(&["COUNT", "1000", "BLOCK", "0", "STREAMS", &key, &last]);
            let (reply,): (StreamReadReply,) = pipeline.query_async(&mut connection).await?;
            let mut tally = tally.lock().expect("no holder panics");
            let before = tally.total();
            for entry in reply.keys.into_iter().flat_map(|stream| stream.ids) {
                let Some(redis::Value::BulkString(payload)) = entry.map.get("p") else {
                    anyhow::bail!("an entry has no payload")
                };
                tally.take(&self.round, mailbox, payload)?;
                last = entry.id;
            }
            self.round.note_delivered(dialled, tally.total() - before, tally.total());
            let (time, serial) = last.split_once('-').context("a malformed entry id")?;
            pipeline = redis::pipe();
            pipeline
                .cmd("XTRIM")
                .arg(&[&key, "MINID", &format!("{time}-{}", serial.parse::<u64>()? + 1)])
                .ignore();
        }
    }
}
