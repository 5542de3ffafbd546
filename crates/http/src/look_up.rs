//! Looks hosts up apart from the calls to them, and keeps each one's last answer. A dead name server takes longer
//! than a call may, so no call would go through if each had to wait for a look-up of its own.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ureq::Error;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;

const REFRESH_AFTER: Duration = Duration::from_secs(10);
const HOSTS_MAX: usize = 1_024;
/// What [`ResolvedSocketAddrs`] holds.
const ADDRESSES_MAX: usize = 16;

#[derive(Default)]
struct Host {
    addresses: Vec<SocketAddr>,
    found_at: Option<Instant>,
    is_asked_for: bool,
    calls: usize,
}

static HOSTS: Mutex<BTreeMap<String, Host>> = Mutex::new(BTreeMap::new());
static ANSWERED: Condvar = Condvar::new();

fn look_up(name: String) {
    // On a kernel without IPv6, ureq gives a call up at the first such address.
    let has_ipv6 = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
    let found = name.to_socket_addrs().map(|found| found.filter(|address| has_ipv6 || address.is_ipv4()));
    let mut hosts = HOSTS.lock().unwrap_or_else(PoisonError::into_inner);
    let host = hosts.entry(name).or_default();
    host.is_asked_for = false;
    if let Ok(found) = found {
        (host.addresses, host.found_at) = (found.take(ADDRESSES_MAX).collect(), Some(Instant::now()));
    }
    ANSWERED.notify_all();
}

#[derive(Debug)]
pub(crate) struct LastAnswer;

impl Resolver for LastAnswer {
    fn resolve(&self, uri: &Uri, _: &Config, timeout: NextTimeout) -> Result<ResolvedSocketAddrs, Error> {
        self.addresses_of(uri, *timeout.after)
    }
}

/// Has the answer ready for the first call.
pub fn look_up_ahead(url: &str) {
    url.parse().into_iter().for_each(|uri| _ = LastAnswer.addresses_of(&uri, Duration::ZERO));
}

impl LastAnswer {
    fn addresses_of(&self, uri: &Uri, patience: Duration) -> Result<ResolvedSocketAddrs, Error> {
        let name = uri.scheme().zip(uri.authority()).and_then(|(a, b)| DefaultResolver::host_and_port(a, b));
        let name = name.ok_or(Error::HostNotFound)?;
        let mut hosts = HOSTS.lock().unwrap_or_else(PoisonError::into_inner);
        if hosts.len() >= HOSTS_MAX {
            hosts.retain(|_, host| host.is_asked_for);
        }
        let host = hosts.entry(name.clone()).or_default();
        if !host.is_asked_for && host.found_at.is_none_or(|at| at.elapsed() >= REFRESH_AFTER) {
            let name = name.clone();
            std::thread::Builder::new().name("look-up".into()).spawn(|| look_up(name))?;
            host.is_asked_for = true;
        }
        let must_wait = |hosts: &mut BTreeMap<String, Host>| {
            hosts.get(&name).is_some_and(|host| host.is_asked_for && host.addresses.is_empty())
        };
        let waited = ANSWERED.wait_timeout_while(hosts, patience, must_wait);
        let (mut hosts, _) = waited.unwrap_or_else(PoisonError::into_inner);
        let host =
            hosts.get_mut(&name).filter(|host| !host.addresses.is_empty()).ok_or(Error::HostNotFound)?;
        // The addresses take turns, or one that connects and then says nothing would get every call. A connection
        // that works is kept, whichever is first.
        let mut addresses = self.empty();
        let turned = host.addresses.iter().cycle().skip(host.calls % host.addresses.len());
        turned.take(host.addresses.len()).for_each(|address| addresses.push(*address));
        host.calls += 1;
        Ok(addresses)
    }
}
