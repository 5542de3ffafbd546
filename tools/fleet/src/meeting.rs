//! Keeps the drivers of several machines in step. Each reads its own copy of the workload, and only
//! milestones and final figures pass between them. Share 0 listens.

use std::collections::HashSet;
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::clock::{self, Micros};
use crate::report::Figures;
use crate::{Share, lock, message};

const VERSION: u32 = 2;
const GATHERING_TIME_MAX: Duration = Duration::from_secs(300);
const GREETING_TIME_MAX: Duration = Duration::from_secs(5);
/// The time that a start has to reach shares in other zones.
const NOTICE: Micros = 100_000;
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
enum Word {
    Hello {
        version: u32,
        workload: String,
        index: usize,
        count: usize,
    },
    /// To share 0, that the sender has reached the next meeting point. From it, that all have.
    Here {
        well: bool,
    },
    /// From share 0: when the next phase starts.
    Start(Micros),
    /// The workload's revocation with this ordinal is committed.
    Committed(u64),
    Figures(Figures),
}

pub(crate) struct Meeting {
    leads: bool,
    others: Vec<Mutex<TcpStream>>,
    words: Mutex<Receiver<Option<Word>>>,
    commits: Arc<Commits>,
}

#[derive(Default)]
struct Commits {
    ordinals: Mutex<HashSet<u64>>,
    changed: Condvar,
}

impl Meeting {
    /// Returns when all shares are there. `workload` describes it, and must be the same for all.
    pub(crate) fn open(share: Share, address: Option<&str>, workload: String) -> Result<Self> {
        let others = match address {
            _ if share.count == 1 => vec![],
            None => bail!("several shares need an address at which to meet"),
            Some(address) if share.leads() => host(address, share.count, &workload)?,
            Some(address) => {
                let hello =
                    Word::Hello { version: VERSION, workload, index: share.index, count: share.count };
                vec![attend(address, &hello)?]
            }
        };
        let (sender, words) = mpsc::channel();
        let commits = Arc::<Commits>::default();
        for other in &others {
            other.set_nodelay(true)?;
            let (other, sender, commits) = (other.try_clone()?, sender.clone(), commits.clone());
            std::thread::spawn(move || listen(other, &sender, &commits));
        }
        let others = others.into_iter().map(Mutex::new).collect();
        Ok(Self { leads: share.leads(), others, words: Mutex::new(words), commits })
    }

    /// Waits for every share, and returns whether all of them are `well`.
    pub(crate) fn meet(&self, mut well: bool) -> Result<bool> {
        if !self.leads {
            self.say(&Word::Here { well })?;
        }
        for _ in &self.others {
            let Word::Here { well: theirs } = self.hear()? else { bail!("the shares are out of step") };
            well &= theirs;
        }
        if self.leads {
            self.say(&Word::Here { well })?;
        }
        Ok(well)
    }

    /// Waits for every share, and returns the same time to all, at least `lead` from then. With a start of its own,
    /// a share would count the first bundles that it gets in the phase before.
    pub(crate) fn agree_on_start(&self, lead: Micros) -> Result<Micros> {
        self.meet(true)?;
        if !self.leads {
            let Word::Start(start) = self.hear()? else { bail!("the shares are out of step") };
            return Ok(start);
        }
        let start = clock::now() + if self.others.is_empty() { lead } else { lead.max(NOTICE) };
        self.say(&Word::Start(start)).map(|()| start)
    }

    /// Share 0 gets everyone's figures. The others keep their own.
    pub(crate) fn pool(&self, mut figures: Figures) -> Result<Figures> {
        if self.leads {
            for _ in &self.others {
                let Word::Figures(theirs) = self.hear()? else { bail!("the shares are out of step") };
                figures.absorb(theirs);
            }
            self.say(&Word::Here { well: true })?;
        } else {
            self.say(&Word::Figures(figures.clone()))?;
            // Leaving before share 0 has heard everyone would look like a failure.
            self.hear()?;
        }
        Ok(figures)
    }

    pub(crate) fn announce_commit(&self, ordinal: u64) -> Result<()> {
        self.say(&Word::Committed(ordinal))
    }

    pub(crate) fn is_committed_within(&self, ordinal: u64, patience: Duration) -> bool {
        let Commits { ordinals, changed } = &*self.commits;
        let waited =
            changed.wait_timeout_while(lock(ordinals), patience, |ordinals| !ordinals.contains(&ordinal));
        !waited.unwrap_or_else(PoisonError::into_inner).1.timed_out()
    }

    fn say(&self, word: &Word) -> Result<()> {
        self.others
            .iter()
            .try_for_each(|other| message::write(&mut *lock(other), word))
            .context("another share has left")
    }

    fn hear(&self) -> Result<Word> {
        lock(&self.words).recv().ok().flatten().context("another share has left")
    }
}

impl Drop for Meeting {
    fn drop(&mut self) {
        // The listening threads hold the sockets too.
        self.others.iter().for_each(|other| _ = lock(other).shutdown(std::net::Shutdown::Both));
    }
}

fn listen(mut other: TcpStream, words: &Sender<Option<Word>>, commits: &Commits) {
    while let Ok(Some(word)) = message::read(&mut other) {
        if let Word::Committed(ordinal) = word {
            lock(&commits.ordinals).insert(ordinal);
            commits.changed.notify_all();
        } else {
            let _ = words.send(Some(word));
        }
    }
    let _ = words.send(None);
}

fn host(address: &str, shares: usize, own_workload: &str) -> Result<Vec<TcpStream>> {
    let listener = TcpListener::bind(address).with_context(|| format!("listening at {address}"))?;
    listener.set_nonblocking(true)?;
    let (deadline, mut others, mut seen) = (Instant::now() + GATHERING_TIME_MAX, vec![], HashSet::from([0]));
    while seen.len() < shares {
        ensure!(
            Instant::now() < deadline,
            "only {} of {shares} shares came within {GATHERING_TIME_MAX:?}",
            seen.len()
        );
        let Ok((mut other, _)) = listener.accept() else {
            std::thread::sleep(PAUSE);
            continue;
        };
        other.set_read_timeout(Some(GREETING_TIME_MAX))?;
        let Ok(Some(Word::Hello { version, workload, index, count })) = message::read(&mut other) else {
            continue;
        };
        ensure!(version == VERSION, "share {index} runs another release of postern-fleet");
        ensure!(workload == own_workload, "share {index} plays {workload}, and share 0 plays {own_workload}");
        ensure!(count == shares && seen.insert(index), "share {index}/{count} does not fit among {shares}");
        other.set_read_timeout(None)?;
        others.push(other);
    }
    Ok(others)
}

fn attend(address: &str, hello: &Word) -> Result<TcpStream> {
    let deadline = Instant::now() + GATHERING_TIME_MAX;
    loop {
        match TcpStream::connect(address) {
            Ok(mut host) => return message::write(&mut host, hello).map(|()| host),
            Err(error) if Instant::now() > deadline => bail!("share 0 is not at {address}: {error}"),
            Err(_) => std::thread::sleep(PAUSE),
        }
    }
}
