//! What a phone's dials show to whoever carries them.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use postern_device::{Client, Options, SyncLimits, Synced};
use postern_wire::{Service, Signable, pb};
use rustls::server::Acceptor;

use crate::support::*;

const TLS_HANDSHAKE: u8 = 22;

/// The bytes of each connection that has said anything: up, and down.
type Recordings = Arc<Mutex<Vec<[Vec<u8>; 2]>>>;

/// Stands between a phone and a relay, as its network does.
fn carrier(relay: SocketAddr, only_tls: bool, recordings: Recordings) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let carry = move |phone: TcpStream| {
        let mut first = [0];
        if phone.peek(&mut first).unwrap_or(0) == 0 || only_tls && first != [TLS_HANDSHAKE] {
            return;
        }
        let ends = [phone, TcpStream::connect(relay).unwrap()];
        let mut all = recordings.lock().unwrap();
        let index = all.len();
        all.push(Default::default());
        drop(all);
        let copy = |way: usize| {
            let mut bytes = [0; 4096];
            while let Ok(count @ 1..) = (&ends[way]).read(&mut bytes) {
                recordings.lock().unwrap()[index][way].extend(&bytes[..count]);
                let _ = (&ends[1 - way]).write_all(&bytes[..count]);
            }
            let _ = ends[1 - way].shutdown(Shutdown::Both);
        };
        thread::scope(|scope| (scope.spawn(|| copy(0)), copy(1)).1);
    };
    thread::spawn(move || {
        for phone in listener.incoming() {
            let carry = carry.clone();
            thread::spawn(move || carry(phone.unwrap()));
        }
    });
    address
}

/// One run of an app, in which it catches up.
fn record_visit(site: &Site, phone: &Phone, only_tls: bool) -> Vec<[Vec<u8>; 2]> {
    let recordings = Recordings::default();
    let route = |relay: postern_cluster::Node| {
        (relay.address.to_string(), carrier(relay.address, only_tls, recordings.clone()).to_string())
    };
    let options =
        Options { routes: relays(&site.cluster).into_iter().map(route).collect(), ..Options::default() };
    let client = Client::open(&phone.home, &options).unwrap();
    assert_eq!(
        client.sync(SyncLimits { timeout: PATIENCE, bytes: None, collect: true }).unwrap(),
        Synced::Done
    );
    drop(client);
    recordings.lock().unwrap().clone()
}

#[test]
fn no_dial_names_its_phone_or_resembles_its_last_and_a_network_that_refuses_noise_still_serves() {
    let site = Site::launch();
    site.a.send("b", "known");
    assert_eq!(site.b.receive(), ["known"]);
    let (key, card) = site.b.key_and_card();
    let secrets = [&pb::DeviceCard::unverified(&card).unwrap().device[..], &key.public().0].map(Vec::from);

    let calls = [(); 2].map(|()| record_visit(&site, &site.b, false).remove(0)).map(|[up, _]| up);
    assert!(calls.iter().all(|call| call[0] != TLS_HANDSHAKE));
    assert!(calls[0].windows(6).all(|part| calls[1].windows(6).all(|other| other != part)));

    let [hello, _] = record_visit(&site, &site.b, true).remove(0);
    let mut acceptor = Acceptor::default();
    acceptor.read_tls(&mut &hello[..]).unwrap();
    let accepted = acceptor.accept().ok().flatten().unwrap();
    assert_eq!(Vec::from_iter(accepted.client_hello().alpn().unwrap()), [Service::Device.alpn()]);

    for (dial, secret) in
        calls.iter().chain([&hello]).flat_map(|dial| secrets.iter().map(move |it| (dial, it)))
    {
        assert!(!dial.windows(secret.len()).any(|part| part == secret));
    }
}

#[test]
fn an_empty_reconnect_takes_700_bytes_at_most() {
    let site = Site::launch();
    site.a.send("c", "known");
    assert_eq!(site.c.receive(), ["known"]);
    // A relay that has yet to get the receipt would send the bundle again.
    eventually("the mailbox is empty at every relay", || {
        let custodians = site.operate("why a c").remove(0)["custodians"].take();
        custodians.as_array().unwrap().iter().all(|view| view["collected"] == 1 && view["bundles"] == 0)
    });
    let bytes = record_visit(&site, &site.c, false).remove(0).map(|way| way.len());
    assert!(bytes[0] + bytes[1] <= 700, "{bytes:?}");
}
