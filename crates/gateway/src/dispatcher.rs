//! Serves any number of senders with two threads. One commits together all the orders that came while it committed the
//! last. The other hears the device's news, and answers those who wait for acceptance.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use postern_device::{Awaiting, Client, Errand, Error, Event, Progress, Result, Served, State, Ticket};
use postern_rest::Allowance;
use postern_wire::BundleId;
use tokio::sync::{oneshot, watch};

use crate::order::Order;

/// A longer transaction would keep the device from its link.
const BATCH_MAX: usize = 1_024;
const BATCH_BYTES_MAX: usize = 1 << 20;
/// For deadlines, and for what ends a wait with no event, as when a member turns out not to have joined.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Dispatcher {
    jobs: mpsc::Sender<Job>,
    news: watch::Receiver<()>,
}

struct Job {
    order: Order,
    /// `None` asks for a ticket.
    waits_until: Option<Instant>,
    reply: oneshot::Sender<Result<Served>>,
    _allowance: Option<Arc<Allowance>>,
}

struct Waiter {
    acceptance: Awaiting,
    until: Instant,
    looked_at: Instant,
    reply: oneshot::Sender<Result<Served>>,
}

struct Desk {
    device: Arc<Client>,
    /// Held from before a commit until its waiters are listed, so that none misses its news.
    waiters: Mutex<BTreeMap<BundleId, Vec<Waiter>>>,
}

impl Dispatcher {
    /// `end` is told why the device has stopped.
    pub(crate) fn start(device: Arc<Client>, end: oneshot::Sender<Error>) -> io::Result<Self> {
        let ((jobs, queue), (tell, news)) = (mpsc::channel(), watch::channel(()));
        let desk = Arc::new(Desk { device, waiters: Mutex::default() });
        let committer = desk.clone();
        thread::Builder::new().name("commits".into()).spawn(move || committer.commit_all(&queue))?;
        thread::Builder::new().name("news".into()).spawn(move || end.send(desk.follow(&tell)))?;
        Ok(Self { jobs, news })
    }

    /// Returns once the bundle is queued for no recipient, or the wait is over.
    pub(crate) async fn send(&self, order: Order, wait: Duration) -> Result<Progress> {
        match self.ask(order, Some(Instant::now() + wait)).await? {
            Served::Sent(progress) => Ok(progress),
            Served::Prepared(_) => unreachable!("it has not asked for a ticket"),
        }
    }

    pub(crate) async fn prepare(&self, order: Order) -> Result<Ticket> {
        order.preparing()?;
        match self.ask(order, None).await? {
            Served::Prepared(ticket) => Ok(ticket),
            Served::Sent(_) => unreachable!("it has asked for a ticket"),
        }
    }

    async fn ask(&self, order: Order, waits_until: Option<Instant>) -> Result<Served> {
        let (reply, answer) = oneshot::channel();
        self.jobs
            .send(Job { order, waits_until, reply, _allowance: Allowance::current() })
            .map_err(|_| Error::Closed)?;
        answer.await.map_err(|_| Error::Closed)?
    }

    /// It changes whenever a reader of events may find more.
    pub(crate) fn news(&self) -> watch::Receiver<()> {
        self.news.clone()
    }
}

impl Job {
    fn errand(&self) -> Errand<'_> {
        match (self.waits_until, self.order.preparing()) {
            (None, Ok(preparing)) => preparing,
            _ => self.order.sending(),
        }
    }
}

impl Desk {
    fn commit_all(&self, queue: &mpsc::Receiver<Job>) {
        while let Ok(first) = queue.recv() {
            let (mut bytes, mut batch) = (first.order.payload.len(), vec![first]);
            while batch.len() < BATCH_MAX
                && bytes < BATCH_BYTES_MAX
                && let Ok(next) = queue.try_recv()
            {
                bytes += next.order.payload.len();
                batch.push(next);
            }
            self.commit(batch);
        }
    }

    fn commit(&self, batch: Vec<Job>) {
        let mut waiters = self.waiters();
        let answers = match self.device.serve(&Vec::from_iter(batch.iter().map(Job::errand))) {
            // Such a failure may be one order's, and must not be that of the others.
            Err(Error::DiskFull | Error::BadInput(_) | Error::Limit(_)) if batch.len() > 1 => {
                drop(waiters);
                return batch.into_iter().for_each(|job| self.commit(vec![job]));
            }
            answers => answers.unwrap_or_else(|error| vec![Err(error); batch.len()]),
        };
        let now = Instant::now();
        for (Job { waits_until, reply, .. }, answer) in batch.into_iter().zip(answers) {
            match (answer, waits_until) {
                (Ok(Served::Sent(Progress { sent, is_decided: false, .. })), Some(until)) if now < until => {
                    let waiter =
                        Waiter { acceptance: Awaiting::acceptance(sent.id), until, looked_at: now, reply };
                    waiters.entry(sent.id).or_default().push(waiter);
                }
                (answer, _) => _ = reply.send(answer),
            }
        }
    }

    fn follow(&self, readers: &watch::Sender<()>) -> Error {
        let (mut stored, mut swept_at) = (0, Instant::now());
        loop {
            let (events, count) = match self.device.next_news(stored, LOOK_INTERVAL) {
                Ok(news) => news,
                Err(error) => return error,
            };
            let is_for_readers =
                |event: &Event| !matches!(event, Event::Delivery(it) if it.state == State::Accepted);
            if std::mem::replace(&mut stored, count) != count || events.iter().any(is_for_readers) {
                readers.send_replace(());
            }
            let (mut waiters, mut due) = (self.waiters(), Vec::new());
            for event in events {
                if let Event::Delivery(delivery) = event {
                    due.extend(waiters.remove_entry(&delivery.id));
                }
            }
            if swept_at.elapsed() >= LOOK_INTERVAL {
                swept_at = Instant::now();
                let is_due = |it: &Waiter| it.until.min(it.looked_at + LOOK_INTERVAL) <= swept_at;
                due.extend(waiters.extract_if(.., |_, waiting| waiting.iter().any(is_due)));
            }
            // Only this thread takes news, so these miss none while they are off the list.
            drop(waiters);
            self.look_at(
                due.into_iter().flat_map(|(id, all)| all.into_iter().map(move |it| (id, it))).collect(),
            );
        }
    }

    fn look_at(&self, mut due: Vec<(BundleId, Waiter)>) {
        if due.is_empty() {
            return;
        }
        let now = Instant::now();
        let mut waits = Vec::from_iter(due.iter_mut().map(|(_, it)| (&mut it.acceptance, it.until <= now)));
        let (ends, mut going_on) = (self.device.end_waits(&mut waits), Vec::new());
        let mut ends = ends.map(Vec::into_iter);
        for (id, waiter) in due {
            match ends.as_mut().map(|ends| ends.next().flatten()) {
                Ok(Some(progress)) => _ = waiter.reply.send(Ok(Served::Sent(progress))),
                Err(error) if waiter.until <= now => _ = waiter.reply.send(Err(error.clone())),
                _ if waiter.reply.is_closed() => {}
                _ => going_on.push((id, Waiter { looked_at: now, ..waiter })),
            }
        }
        going_on.into_iter().for_each(|(id, waiter)| self.waiters().entry(id).or_default().push(waiter));
    }

    fn waiters(&self) -> MutexGuard<'_, BTreeMap<BundleId, Vec<Waiter>>> {
        self.waiters.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
