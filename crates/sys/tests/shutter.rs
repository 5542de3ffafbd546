//! The shutter on real sockets.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread::sleep;
use std::time::Duration;

use postern_sys::Shutter;
use postern_wire::BootTime;

struct Pair {
    server: TcpStream,
    client: TcpStream,
}

impl Pair {
    fn on(listener: &TcpListener, host: &str) -> Self {
        let client = TcpStream::connect((host, listener.local_addr().unwrap().port())).unwrap();
        client.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        Self { server: listener.accept().unwrap().0, client }
    }

    fn carries(&mut self) -> bool {
        self.server.write_all(b"x").unwrap();
        match self.client.read(&mut [0]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => false,
            outcome => outcome.unwrap() == 1,
        }
    }
}

fn listen(address: &str) -> (TcpListener, Shutter) {
    let listener = TcpListener::bind(address).unwrap();
    let local = listener.local_addr().unwrap();
    (listener, Shutter::new(format!("postern-test-{}-{}", std::process::id(), local.port()), local).unwrap())
}

#[test]
#[ignore = "needs root, and IPv6 on loopback"]
fn it_closes_at_its_deadline_in_both_families_and_only_a_new_one_opens_it() {
    for (address, host) in
        [("127.0.0.1:0", "127.0.0.1"), ("[::1]:0", "::1"), ("[::]:0", "127.0.0.1"), ("[::]:0", "::1")]
    {
        let (listener, shutter) = listen(address);
        let mut pair = Pair::on(&listener, host);
        shutter.close_at(BootTime::now() + Duration::from_secs(60)).unwrap();
        assert!(pair.carries());
        shutter.close_at(BootTime::now()).unwrap();
        sleep(Duration::from_millis(100));
        assert!(!pair.carries(), "{address}");
        shutter.close_at(BootTime::now()).unwrap();
        assert!(!pair.carries(), "{address}");

        shutter.close_at(BootTime::now() + Duration::from_secs(2)).unwrap();
        let mut later = Pair::on(&listener, host);
        assert!(later.carries(), "{address}");
        sleep(Duration::from_millis(2_200));
        assert!(!later.carries(), "{address}");
        shutter.keep_open().unwrap();
        assert!(Pair::on(&listener, host).carries(), "{address}");
    }
}

#[test]
#[ignore = "needs root"]
fn a_deadline_can_be_taken_back_and_spares_the_hosts_other_addresses() {
    let (listener, shutter) = listen("127.0.0.1:0");
    let neighbour = SocketAddr::from(([127, 0, 0, 2], listener.local_addr().unwrap().port()));
    let neighbour = TcpListener::bind(neighbour).unwrap();
    let (mut own, mut other) = (Pair::on(&listener, "127.0.0.1"), Pair::on(&neighbour, "127.0.0.2"));
    shutter.close_at(BootTime::now() + Duration::from_secs(2)).unwrap();
    shutter.keep_open().unwrap();
    sleep(Duration::from_millis(2_200));
    assert!(own.carries());

    shutter.close_at(BootTime::now()).unwrap();
    sleep(Duration::from_millis(100));
    assert!(!own.carries() && other.carries());
}

#[test]
#[ignore = "needs root, and IPv6 on loopback"]
fn one_for_all_of_ipv4_spares_ipv6() {
    let (listener, neighbour) = (TcpListener::bind("127.0.0.1:0").unwrap(), std::net::Ipv6Addr::LOCALHOST);
    let port = listener.local_addr().unwrap().port();
    let shutter =
        Shutter::new(format!("postern-test-{}-{port}", std::process::id()), ([0; 4], port).into()).unwrap();
    let neighbour = TcpListener::bind((neighbour, port)).unwrap();
    let (mut own, mut other) = (Pair::on(&listener, "127.0.0.1"), Pair::on(&neighbour, "::1"));
    shutter.close_at(BootTime::now()).unwrap();
    sleep(Duration::from_millis(100));
    assert!(!own.carries() && other.carries());
}
