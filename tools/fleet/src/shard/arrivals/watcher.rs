//! A thread that notes how many bytes have reached sockets whose owners are busy or paused. It does nothing
//! else, so it gets a core soon even when they do not.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{LazyLock, Mutex};
use std::thread;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use postern_sys::Received;
use postern_wire::BootTime;

use crate::lock;

/// A socket that its owner has emptied in the meantime costs nothing: the kernel does not report it.
const PERIOD: Duration = Duration::from_millis(3);
const EVENTS_MAX: usize = 65_536;
/// A date can be later than this only within a gap.
const LATENESS_MAX: Duration = Duration::from_millis(10);

static WATCHER: LazyLock<io::Result<Watcher>> = LazyLock::new(Watcher::start);
static COVERAGE: Mutex<Option<Coverage>> = Mutex::new(None);

struct Coverage {
    /// All that had arrived by then has been seen or read.
    seen_until: BootTime,
    gaps: Vec<Range<BootTime>>,
}

/// What a socket had received by that time.
type Look = (Received, BootTime);

/// The owner's side of a watched socket. It must not be asked once the socket is closed.
pub(super) struct Watch {
    token: Token,
    looks: Receiver<Look>,
    changes: Sender<Change>,
}

struct Watcher {
    registry: Registry,
    changes: Sender<Change>,
    tokens: AtomicUsize,
}

/// `None` ends the watch.
type Change = (Token, Option<Watched>);

struct Watched {
    /// Not a duplicate, which would halve the links that a process can have.
    socket: RawFd,
    looks: Sender<Look>,
}

impl Watch {
    pub(super) fn begin(socket: BorrowedFd<'_>) -> io::Result<Self> {
        let watcher = WATCHER.as_ref().map_err(io::Error::other)?;
        let token = Token(watcher.tokens.fetch_add(1, Ordering::Relaxed));
        let (socket, (sender, looks)) = (socket.as_raw_fd(), mpsc::channel());
        let _ = watcher.changes.send((token, Some(Watched { socket, looks: sender })));
        let watch = Self { token, looks, changes: watcher.changes.clone() };
        watcher.registry.register(&mut SourceFd(&socket), token, Interest::READABLE)?;
        Ok(watch)
    }

    /// Those made since the last call, oldest first.
    pub(super) fn looks(&self) -> impl Iterator<Item = Look> {
        self.looks.try_iter()
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let _ = self.changes.send((self.token, None));
    }
}

impl Watcher {
    fn start() -> io::Result<Self> {
        let (poll, (sender, changes)) = (Poll::new()?, mpsc::channel());
        let registry = poll.registry().try_clone()?;
        *lock(&COVERAGE) = Some(Coverage { seen_until: BootTime::now(), gaps: vec![] });
        thread::Builder::new().name("arrivals".into()).spawn(move || run(poll, &changes))?;
        Ok(Self { registry, changes: sender, tokens: AtomicUsize::new(0) })
    }
}

fn run(mut poll: Poll, changes: &Receiver<Change>) {
    let (mut sockets, mut events) = (HashMap::new(), Events::with_capacity(EVENTS_MAX));
    loop {
        thread::sleep(PERIOD);
        let began = BootTime::now();
        let is_whole =
            poll.poll(&mut events, Some(Duration::ZERO)).is_ok() && events.iter().count() < EVENTS_MAX;
        for (token, watched) in changes.try_iter() {
            match watched {
                Some(watched) => sockets.insert(token, watched),
                None => sockets.remove(&token),
            };
        }
        events.iter().filter_map(|event| sockets.get(&event.token())).for_each(Watched::look);
        if let Some(coverage) = lock(&COVERAGE).as_mut().filter(|_| is_whole) {
            coverage.gaps.extend(coverage.open_gap());
            coverage.seen_until = began;
        }
    }
}

/// The spans, not taken before, in which this process's sockets went unwatched. What is dated within one may
/// have come at any time since its start.
pub(in crate::shard) fn take_gaps() -> Vec<Range<BootTime>> {
    let Some(coverage) = &mut *lock(&COVERAGE) else { return vec![] };
    coverage.gaps.extend(coverage.open_gap());
    std::mem::take(&mut coverage.gaps)
}

impl Coverage {
    fn open_gap(&self) -> Option<Range<BootTime>> {
        Some(self.seen_until..BootTime::now()).filter(|gap| gap.end - gap.start > LATENESS_MAX)
    }
}

impl Watched {
    /// In this order, a delay in between can make a date later than the truth, never earlier.
    fn look(&self) {
        if let Ok(received) = postern_sys::received(self.socket) {
            let _ = self.looks.send((received, BootTime::now()));
        }
    }
}
