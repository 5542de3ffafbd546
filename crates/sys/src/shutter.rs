//! A deadline for a TCP port that the kernel keeps by itself, in an nftables table of this process's own.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use libc::{NFT_PAYLOAD_NETWORK_HEADER as IP_HEADER, NFT_PAYLOAD_TRANSPORT_HEADER as TCP_HEADER, NFT_REG_1};
use postern_wire::BootTime;
use rustix::time::{ClockId, clock_gettime};

use crate::nftables::{Attributes, Nftables};

const CHAIN: &str = "output";
/// The latches count no time while the host is suspended, and the wall clock does. So this chain holds the same
/// deadline by that clock. A wall clock that is set forward closes the shutter early, until the next deadline.
const WALL_CHAIN: &str = "wall";
/// A packet passes only while both of these sets hold its port.
const LATCHES: [&str; 2] = ["first", "second"];
/// How long after its deadline the shutter may close.
const LATENESS_MAX: Duration = Duration::from_millis(100);
/// A set takes a timeout of 0 to mean never, and the kernel rounds one down to its ticks.
const TIMEOUT_MIN: Duration = Duration::from_millis(10);
const NFT_TABLE_F_OWNER: i32 = 2;
const NFT_META_TIME_NS: i32 = 30;
/// The number of `inet_service` in `nft`. The kernel ignores a set's type, but without one `nft list ruleset` prints
/// rules that `nft` cannot read, and a host that saves them would boot with no firewall.
const PORT_TYPE: i32 = 13;
const TCP_RESET: u8 = 0x04;

/// A header, and an offset and a length in it.
type Field = (i32, i32, i32);
const SOURCE_PORT: Field = (TCP_HEADER, 0, 2);
const TCP_FLAGS: Field = (TCP_HEADER, 13, 1);
const IPV4_SOURCE: Field = (IP_HEADER, 12, 4);
const IPV6_SOURCE: Field = (IP_HEADER, 8, 16);

type Request = (i32, Attributes);

/// From a deadline on, has the kernel drop every packet from a TCP port but resets, whatever has become of this
/// process. It takes `CAP_NET_ADMIN` and Linux 5.13.
///
/// The table belongs to a netlink socket, so a firewall that reloads its rules leaves the table alone, and the table
/// goes when the process does. Linux closes a dying process's files from the highest number down. Make the shutter
/// before the port's first connection, and while no file is open that may be closed later and leave a lower number
/// free. The shutter then outlasts them all.
pub struct Shutter {
    nftables: Nftables,
    table: String,
    listen: SocketAddr,
}

impl Shutter {
    /// Starts open, with no deadline. The `table`'s name must be unique on the host.
    pub fn new(table: String, listen: SocketAddr) -> io::Result<Self> {
        let shutter = Self { nftables: Nftables::open()?, table, listen };
        let mut requests = vec![shutter.add_table(), shutter.add_chain(CHAIN), shutter.add_chain(WALL_CHAIN)];
        for (id, latch) in (1..).zip(LATCHES) {
            requests.extend([
                shutter.add_latch(latch, id),
                shutter.hold_open(latch, None),
                shutter.add_rule(CHAIN, [load(SOURCE_PORT), require_absent_from(latch)]),
            ]);
        }
        shutter.nftables.transact(&requests)?;
        Ok(shutter)
    }

    /// Replaces the last deadline, even one that has passed. It waits for a lock that the whole host shares.
    ///
    /// The kernel takes only a span of time, and counts the span from when it gets the request. A process that is
    /// frozen for 3 s between reading the clock and sending the request therefore sets a deadline that is 3 s late,
    /// and may be frozen again before it notices. So there are two latches. One is set, again and again until the
    /// clock shows that no time was lost, while the other still holds a deadline that is right.
    ///
    /// Where every request is slow, a latch asks for less by what its last try lost, and so closes a little early.
    pub fn close_at(&self, deadline: BootTime) -> io::Result<()> {
        for latch in LATCHES {
            let mut allowance = Duration::ZERO;
            loop {
                // In this order, a freeze in between makes the wall clock's deadline early.
                let (before, wall, began) = (BootTime::now(), wall_clock(), BootTime::now());
                allowance = allowance.min((deadline - began) / 4);
                self.set(latch, Some(deadline - began - allowance), Some(wall + (deadline - began)))?;
                let lost = BootTime::now() - before;
                if lost <= allowance + LATENESS_MAX {
                    break;
                }
                allowance = lost;
            }
        }
        Ok(())
    }

    /// Takes the deadline away.
    pub fn keep_open(&self) -> io::Result<()> {
        LATCHES.into_iter().try_for_each(|latch| self.set(latch, None, None))
    }

    /// Only an element that is there can be deleted, and the last may have lapsed. So one is added first.
    fn set(&self, latch: &str, timeout: Option<Duration>, wall_deadline: Option<Duration>) -> io::Result<()> {
        let let_go = (libc::NFT_MSG_DELSETELEM, self.port_in(latch, Attributes::default()));
        let mut requests = vec![self.hold_open(latch, Some(TIMEOUT_MIN)), let_go];
        if timeout.is_none_or(|timeout| timeout >= TIMEOUT_MIN) {
            requests.push(self.hold_open(latch, timeout));
        }
        requests.push((libc::NFT_MSG_DELRULE, self.in_table().text(2, WALL_CHAIN)));
        requests.extend(wall_deadline.map(|deadline| self.add_rule(WALL_CHAIN, require_time_from(deadline))));
        self.nftables.transact(&requests)
    }

    fn in_table(&self) -> Attributes {
        Attributes::default().text(1, &self.table)
    }

    fn add_table(&self) -> Request {
        (libc::NFT_MSG_NEWTABLE, self.in_table().number(2, NFT_TABLE_F_OWNER))
    }

    /// It comes before any rule that can rewrite the port.
    fn add_chain(&self, chain: &str) -> Request {
        let hook = Attributes::default().number(1, libc::NF_INET_LOCAL_OUT).number(2, libc::NF_IP_PRI_RAW);
        (libc::NFT_MSG_NEWCHAIN, self.in_table().text(3, chain).nested(4, hook).text(7, "filter"))
    }

    fn add_latch(&self, latch: &str, id: i32) -> Request {
        let (_, _, key_bytes) = SOURCE_PORT;
        let set = self.in_table().text(2, latch).number(3, libc::NFT_SET_TIMEOUT);
        (libc::NFT_MSG_NEWSET, set.number(4, PORT_TYPE).number(5, key_bytes).number(10, id))
    }

    fn hold_open(&self, latch: &str, timeout: Option<Duration>) -> Request {
        let milliseconds = timeout.map_or(0, |timeout| timeout.as_millis() as u64);
        (
            libc::NFT_MSG_NEWSETELEM,
            self.port_in(latch, Attributes::default().bytes(4, &milliseconds.to_be_bytes())),
        )
    }

    fn port_in(&self, latch: &str, element: Attributes) -> Attributes {
        let element = element.nested(1, value(&self.listen.port().to_be_bytes()));
        self.in_table().text(2, latch).nested(3, Attributes::default().nested(1, element))
    }

    /// In the words of `nft`: `tcp sport PORT ip saddr ADDRESS CONDITION tcp flags & rst == 0 drop`.
    fn add_rule(&self, chain: &str, condition: impl IntoIterator<Item = Attributes>) -> Request {
        let mut steps = vec![load_meta(libc::NFT_META_L4PROTO), require(&[libc::IPPROTO_TCP as u8])];
        steps.extend([load(SOURCE_PORT), require(&self.listen.port().to_be_bytes())]);
        steps.extend(require_source(self.listen.ip()));
        steps.extend(condition);
        steps.extend([load(TCP_FLAGS), mask(TCP_RESET), require(&[0]), drop_packet()]);
        let steps = steps.into_iter().fold(Attributes::default(), |list, step| list.nested(1, step));
        (libc::NFT_MSG_NEWRULE, self.in_table().text(2, chain).nested(4, steps))
    }
}

/// The kernel's own, whatever a preloaded library makes of the C library's.
fn wall_clock() -> Duration {
    clock_gettime(ClockId::Realtime).try_into().unwrap_or_default()
}

/// Registers are compared byte by byte, and the time is loaded in the host's order.
fn require_time_from(deadline: Duration) -> [Attributes; 3] {
    let nanoseconds = u64::try_from(deadline.as_nanos()).unwrap_or(u64::MAX);
    let to_network_order = step("byteorder", |it| {
        it.number(1, NFT_REG_1)
            .number(2, NFT_REG_1)
            .number(3, libc::NFT_BYTEORDER_HTON)
            .number(4, 8)
            .number(5, 8)
    });
    [load_meta(NFT_META_TIME_NS), to_network_order, compare(libc::NFT_CMP_GTE, &nanoseconds.to_be_bytes())]
}

/// Another program may serve the same port on another of the host's addresses.
fn require_source(address: IpAddr) -> Vec<Attributes> {
    let (family, field, octets) = match address.to_canonical() {
        IpAddr::V4(any) if any.is_unspecified() => {
            return vec![load_meta(libc::NFT_META_NFPROTO), require(&[libc::NFPROTO_IPV4 as u8])];
        }
        any if any.is_unspecified() => return Vec::new(),
        IpAddr::V4(address) => (libc::NFPROTO_IPV4, IPV4_SOURCE, address.octets().to_vec()),
        IpAddr::V6(address) => (libc::NFPROTO_IPV6, IPV6_SOURCE, address.octets().to_vec()),
    };
    vec![load_meta(libc::NFT_META_NFPROTO), require(&[family as u8]), load(field), require(&octets)]
}

/// One step of a rule. All of these steps work on one register.
fn step(name: &str, arguments: impl FnOnce(Attributes) -> Attributes) -> Attributes {
    Attributes::default().text(1, name).nested(2, arguments(Attributes::default()))
}

fn load((header, offset, bytes): Field) -> Attributes {
    step("payload", |it| it.number(1, NFT_REG_1).number(2, header).number(3, offset).number(4, bytes))
}

fn load_meta(key: i32) -> Attributes {
    step("meta", |it| it.number(1, NFT_REG_1).number(2, key))
}

fn require(bytes: &[u8]) -> Attributes {
    compare(libc::NFT_CMP_EQ, bytes)
}

fn compare(operator: i32, bytes: &[u8]) -> Attributes {
    step("cmp", |it| it.number(1, NFT_REG_1).number(2, operator).nested(3, value(bytes)))
}

fn require_absent_from(set: &str) -> Attributes {
    step("lookup", |it| it.text(1, set).number(2, NFT_REG_1).number(5, libc::NFT_LOOKUP_F_INV))
}

fn mask(bits: u8) -> Attributes {
    step("bitwise", |it| {
        it.number(1, NFT_REG_1)
            .number(2, NFT_REG_1)
            .number(3, 1)
            .nested(4, value(&[bits]))
            .nested(5, value(&[0]))
    })
}

fn drop_packet() -> Attributes {
    let verdict = Attributes::default().nested(2, Attributes::default().number(1, libc::NF_DROP));
    step("immediate", |it| it.number(1, libc::NFT_REG_VERDICT).nested(2, verdict))
}

fn value(bytes: &[u8]) -> Attributes {
    Attributes::default().bytes(1, bytes)
}

/// After a suspend, the latches have time left and the wall clock's deadline has passed.
#[test]
#[ignore = "needs root"]
fn the_wall_clock_closes_it_while_the_latches_are_open() {
    use std::net::{TcpListener, TcpStream};

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (local, hour) = (listener.local_addr().unwrap(), Duration::from_secs(3_600));
    let shutter =
        Shutter::new(format!("postern-test-{}-{}", std::process::id(), local.port()), local).unwrap();
    for (deadline, is_open) in
        [(wall_clock() + hour, true), (wall_clock(), false), (wall_clock() + hour, true)]
    {
        LATCHES.into_iter().for_each(|latch| shutter.set(latch, Some(hour), Some(deadline)).unwrap());
        let patience = Duration::from_secs(if is_open { 60 } else { 1 });
        assert_eq!(TcpStream::connect_timeout(&local, patience).is_ok(), is_open);
    }
}
