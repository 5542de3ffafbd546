//! A thread that notes how many bytes wait in sockets whose owners are busy or paused. It does nothing
//! else, so it gets a core soon even when they do not.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use postern_wire::BootTime;

/// A socket that its owner has emptied in the meantime costs nothing: the kernel does not report it.
const PERIOD: Duration = Duration::from_millis(3);
const EVENTS_MAX: usize = 4_096;

static WATCHER: LazyLock<io::Result<Watcher>> = LazyLock::new(Watcher::start);

/// By `at`, a stream's first `end` bytes had arrived.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    pub end: u64,
    pub at: BootTime,
}

/// The owner's side of a watched socket. It must not be asked once the socket is closed.
pub(super) struct Watch {
    token: Token,
    bytes_read: Arc<AtomicU64>,
    marks: Receiver<Mark>,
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
    bytes_read: Arc<AtomicU64>,
    marks: Sender<Mark>,
}

impl Watch {
    pub(super) fn begin(socket: BorrowedFd<'_>) -> io::Result<Self> {
        let watcher = WATCHER.as_ref().map_err(io::Error::other)?;
        let token = Token(watcher.tokens.fetch_add(1, Ordering::Relaxed));
        let (socket, bytes_read) = (socket.as_raw_fd(), Arc::new(AtomicU64::new(0)));
        let (sender, marks) = mpsc::channel();
        let _ = watcher
            .changes
            .send((token, Some(Watched { socket, bytes_read: bytes_read.clone(), marks: sender })));
        let watch = Self { token, bytes_read, marks, changes: watcher.changes.clone() };
        watcher.registry.register(&mut SourceFd(&socket), token, Interest::READABLE)?;
        Ok(watch)
    }

    /// Call it after the read.
    pub(super) fn count_read(&self, bytes: usize) {
        self.bytes_read.fetch_add(bytes as u64, Ordering::SeqCst);
    }

    /// Those made since the last call, oldest first.
    pub(super) fn marks(&self) -> impl Iterator<Item = Mark> {
        self.marks.try_iter()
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
        thread::Builder::new().name("arrivals".into()).spawn(move || run(poll, &changes))?;
        Ok(Self { registry, changes: sender, tokens: AtomicUsize::new(0) })
    }
}

fn run(mut poll: Poll, changes: &Receiver<Change>) {
    let (mut sockets, mut events) = (HashMap::new(), Events::with_capacity(EVENTS_MAX));
    loop {
        thread::sleep(PERIOD);
        // A missed look only leaves a frame with a later date.
        let _ = poll.poll(&mut events, Some(Duration::ZERO));
        for (token, watched) in changes.try_iter() {
            match watched {
                Some(watched) => sockets.insert(token, watched),
                None => sockets.remove(&token),
            };
        }
        events.iter().filter_map(|event| sockets.get(&event.token())).for_each(Watched::mark);
    }
}

impl Watched {
    /// In this order, a read or a delay in between can make a mark say less than the truth, never more.
    fn mark(&self) {
        let read = self.bytes_read.load(Ordering::SeqCst);
        if let Ok(unread @ 1..) = postern_sys::unread_bytes(self.socket) {
            let _ = self.marks.send(Mark { end: read + unread as u64, at: BootTime::now() });
        }
    }
}
