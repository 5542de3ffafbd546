//! A stand-in for a bad network, on loopback and without root. Never for production: a proxy in
//! front of a relay holds bytes that the relay can no longer recall.

mod pump;
mod socket;

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::Instant;

pub use socket::set_deaf;

/// The threads that carry any number of lines.
pub struct Exchange(Runtime);

/// One stretch of network. All connections on it share its rate. Dropping it ends them.
pub struct Line {
    runtime: Handle,
    shared: Arc<Shared>,
    routes: Mutex<HashMap<SocketAddr, Route>>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Speed {
    /// Of TCP payload, in each direction.
    pub kbit_s: Option<u64>,
    /// A new connection pays one for TCP's handshake.
    pub round_trip: Duration,
}

struct Route {
    listener: Arc<TcpListener>,
    task: AbortHandle,
}

struct Shared {
    speed: Speed,
    sockets: Mutex<Sockets>,
    singled_out: OnceLock<&'static [u8]>,
    severed: Notify,
    up: Lane,
    down: Lane,
}

#[derive(Default)]
struct Sockets {
    cut: bool,
    /// The servers to which connections that are singled out are cut.
    cut_servers: HashSet<SocketAddr>,
    /// Each with its connection's server, if that is singled out.
    open: Vec<(Weak<TcpStream>, Option<SocketAddr>)>,
}

impl Sockets {
    fn is_deaf(&self, singled_out: Option<SocketAddr>) -> bool {
        self.cut || singled_out.is_some_and(|server| self.cut_servers.contains(&server))
    }

    fn enforce(&self) -> io::Result<()> {
        let mut open = self.open.iter().filter_map(|(stream, server)| Some((stream.upgrade()?, *server)));
        open.try_for_each(|(stream, server)| set_deaf(&*stream, self.is_deaf(server)))
    }
}

/// One direction of a line.
struct Lane {
    busy_until: Mutex<Instant>,
    bytes: AtomicU64,
}

impl Exchange {
    pub fn start(threads: usize) -> io::Result<Self> {
        Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("proxy")
            .enable_all()
            .build()
            .map(Self)
    }

    pub fn line(&self, speed: Speed) -> Line {
        let lane = || Lane { busy_until: Mutex::new(Instant::now()), bytes: AtomicU64::new(0) };
        let shared = Shared {
            speed,
            sockets: Mutex::default(),
            singled_out: OnceLock::new(),
            severed: Notify::new(),
            up: lane(),
            down: lane(),
        };
        Line { runtime: self.0.handle().clone(), shared: Arc::new(shared), routes: Mutex::default() }
    }
}

impl Line {
    /// The address to dial in order to reach `server` over this line. It is the same each time.
    pub fn route(&self, server: SocketAddr) -> io::Result<SocketAddr> {
        let mut routes = lock(&self.routes);
        if let Some(route) = routes.get(&server) {
            return route.listener.local_addr();
        }
        let _runtime = self.runtime.enter();
        let listener = Arc::new(socket::listen(self.shared.speed)?);
        set_deaf(&*listener, lock(&self.shared.sockets).cut)?;
        let address = listener.local_addr()?;
        let task = tokio::spawn(accept(listener.clone(), server, self.shared.clone())).abort_handle();
        routes.insert(server, Route { listener, task });
        Ok(address)
    }

    /// A cut line drops every packet, as a partition does: nothing is acknowledged, refused or closed.
    pub fn set_cut(&self, cut: bool) -> io::Result<()> {
        let routes = lock(&self.routes);
        let mut sockets = lock(&self.shared.sockets);
        sockets.cut = cut;
        routes.values().try_for_each(|route| set_deaf(&*route.listener, cut))?;
        sockets.enforce()
    }

    /// Tells those new connections apart whose first packet has these bytes, such as a TLS protocol's name.
    /// Every client on the line must then speak first.
    pub fn single_out(&self, opening: &'static [u8]) {
        self.shared.singled_out.get_or_init(|| opening);
    }

    /// Like [`Self::set_cut`], for the connections to that server that are singled out.
    pub fn set_singled_out_cut(&self, server: SocketAddr, cut: bool) -> io::Result<()> {
        let mut sockets = lock(&self.shared.sockets);
        _ = if cut { sockets.cut_servers.insert(server) } else { sockets.cut_servers.remove(&server) };
        sockets.enforce()
    }

    /// Resets the present connections, and loses what is in flight.
    pub fn sever(&self) {
        self.shared.severed.notify_waiters();
    }

    /// Bytes that have set out towards servers.
    pub fn bytes_up(&self) -> u64 {
        self.shared.up.bytes.load(Ordering::Relaxed)
    }

    /// Bytes that have set out towards clients.
    pub fn bytes_down(&self) -> u64 {
        self.shared.down.bytes.load(Ordering::Relaxed)
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        lock(&self.routes).values().for_each(|route| route.task.abort());
        self.sever();
    }
}

impl Shared {
    fn adopt(&self, stream: TcpStream, singled_out: Option<SocketAddr>) -> io::Result<Arc<TcpStream>> {
        socket::tune(&stream)?;
        let mut sockets = lock(&self.sockets);
        set_deaf(&stream, sockets.is_deaf(singled_out))?;
        let stream = Arc::new(stream);
        sockets.open.retain(|(stream, _)| stream.strong_count() > 0);
        sockets.open.push((Arc::downgrade(&stream), singled_out));
        Ok(stream)
    }

    async fn singles_out(&self, client: &TcpStream) -> io::Result<bool> {
        let Some(opening) = self.singled_out.get() else { return Ok(false) };
        let mut first = vec![0; 4 << 10];
        let count = client.peek(&mut first).await?;
        Ok(first[..count].windows(opening.len()).any(|bytes| bytes == *opening))
    }
}

async fn accept(listener: Arc<TcpListener>, server: SocketAddr, line: Arc<Shared>) {
    loop {
        let Ok((client, _)) = listener.accept().await else {
            // Most likely out of descriptors, which time may cure.
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        let line = line.clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = connect(client, server, &line) => {}
                () = line.severed.notified() => {}
            }
        });
    }
}

/// Unless both directions end in good order, both sockets are reset.
async fn connect(client: TcpStream, server: SocketAddr, line: &Shared) -> io::Result<()> {
    let singled_out = line.singles_out(&client).await?.then_some(server);
    let client = line.adopt(client, singled_out)?;
    if !line.speed.round_trip.is_zero() {
        tokio::time::sleep(line.speed.round_trip).await;
    }
    let server = line.adopt(socket::dial(server, line.speed).await?, singled_out)?;
    tokio::try_join!(
        pump::carry(&client, &server, line.speed, &line.up),
        pump::carry(&server, &client, line.speed, &line.down)
    )?;
    [client, server].iter().try_for_each(|stream| SockRef::from(&**stream).set_linger(None))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
