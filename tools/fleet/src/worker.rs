//! Starts shards as threads, here or in a worker process.

use std::io::{BufReader, stdin, stdout};
use std::sync::mpsc::{self, Sender, SyncSender};

use anyhow::{Context, Result};
use postern_net::Waker;

use crate::message;
use crate::order::{Brief, Note, Order};
use crate::shard::Shard;

/// Batches that may wait for a shard. Beyond that the reader of the workload is held up.
const BATCHES_MAX: usize = 16;

/// The way to a shard in this process. Dropping it ends the shard.
pub(crate) struct Mailbox {
    orders: SyncSender<Vec<Order>>,
    waker: Waker,
}

impl Mailbox {
    pub(crate) fn spawn(brief: Brief, notes: Sender<Note>) -> Result<Self> {
        let (orders, incoming) = mpsc::sync_channel(BATCHES_MAX);
        let reactor = Shard::reactor()?;
        let waker = reactor.waker();
        std::thread::Builder::new().name("shard".into()).spawn(move || {
            let play = || Shard::new(reactor, brief, notes.clone())?.run(&incoming);
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(play));
            if let Err(error) = outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("a shard panicked"))) {
                let _ = notes.send(Note::Failed(format!("{error:#}")));
            }
        })?;
        Ok(Self { orders, waker })
    }

    /// A shard that has ended has said why in a note.
    pub(crate) fn post(&self, orders: Vec<Order>) {
        let _ = self.orders.send(orders);
        self.waker.wake();
    }
}

/// The life of a worker process: briefs and then orders come on stdin, and notes leave on stdout.
pub fn serve_as_worker() -> Result<()> {
    // The parent's allocator may have turned them off, which children inherit. Only speed depends on it.
    let _ = rustix::thread::disable_transparent_huge_pages(false);
    postern_net::grow_descriptor_table();
    let mut input = BufReader::new(stdin());
    let briefs: Vec<Brief> = message::read(&mut input)?.context("the run ended before it began")?;
    let (notes, outgoing) = mpsc::channel();
    let shards =
        briefs.into_iter().map(|brief| Mailbox::spawn(brief, notes.clone())).collect::<Result<Vec<_>>>()?;
    std::thread::spawn(move || outgoing.iter().try_for_each(|note| message::write(&mut stdout(), &note)));
    while let Some((shard, orders)) = message::read::<(usize, Vec<Order>)>(&mut input)? {
        shards.get(shard).context("there is no such shard")?.post(orders);
    }
    Ok(())
}
