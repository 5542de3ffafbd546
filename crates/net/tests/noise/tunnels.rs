//! Links inside `wss`, and through an HTTP proxy.

use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;

use postern_net::{Certificate, CertificateFiles, Event, Proxy, Tunnel};
use postern_wire::limits::STRANGER_HANDSHAKES;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tungstenite::Message;

use super::*;

const WSS: Tunnel = Tunnel { wss: true, proxy: None };

/// Writes a new pair into `dir`.
fn certify(dir: &Path) -> (CertificateFiles, CertificateDer<'static>) {
    let files = CertificateFiles { certificate: "crt".into(), key: "key".into() }.under(dir);
    let pair = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    std::fs::write(&files.certificate, pair.cert.pem()).unwrap();
    std::fs::write(&files.key, pair.signing_key.serialize_pem()).unwrap();
    (files, pair.cert.der().clone())
}

fn serving_wss(visit: impl FnOnce(&str, &Path, CertificateDer<'static>) + Send) -> Echo {
    let dir = tempfile::tempdir().unwrap();
    let (files, certificate) = certify(dir.path());
    let mut reactor = Reactor::new(&key(1), Routes::new()).unwrap();
    reactor.accept_wss(Certificate::watch(files, || {}).unwrap());
    serving_on(reactor, Echo::default(), |address| visit(address, dir.path(), certificate))
}

/// As a browser would, which trusts only that certificate.
fn https(address: &str, trusted: &CertificateDer<'static>) -> io::Result<impl Read + Write + use<>> {
    let mut roots = RootCertStore::empty();
    roots.add(trusted.clone()).unwrap();
    let config = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut tls = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
    let mut socket = connect(address);
    tls.complete_io(&mut socket)?;
    Ok(StreamOwned::new(tls, socket))
}

fn echo_through(tunnel: Tunnel, dial: Dial<'_>, sizes: &[usize]) -> io::Result<()> {
    let mut reactor = Reactor::new(&key(2), Routes::new()).unwrap();
    reactor.dial_through(tunnel);
    let (link, deadline) = (reactor.dial_as(dial), BootTime::now() + PATIENCE);
    let frame = |size: usize| Vec::from_iter((0..size).map(|index| (index % 251) as u8));
    sizes.iter().for_each(|&size| reactor.send_early(link, &frame(size)));
    for &size in sizes {
        loop {
            assert!(BootTime::now() < deadline);
            match reactor.next_event() {
                Some(Event::Frame { frame: echo, .. }) => break assert!(echo == frame(size)),
                Some(Event::Closed { error, .. }) => return Err(error),
                Some(_) => {}
                None => reactor.wait(deadline)?,
            }
        }
    }
    Ok(())
}

/// Serves one caller, and knows `ana` by the password `p@ss`.
fn proxy(credentials: &str, target: &str) -> Option<Proxy> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, target) =
        (format!("http://{credentials}{}", listener.local_addr().unwrap()), target.to_owned());
    std::thread::spawn(move || {
        let caller = listener.accept().unwrap().0;
        let head = Vec::from_iter(
            BufReader::new(&caller).lines().map_while(Result::ok).take_while(|it| !it.is_empty()),
        );
        assert_eq!(head[0], format!("CONNECT {target} HTTP/1.1"));
        if !head.contains(&"Proxy-Authorization: Basic YW5hOnBAc3M=".into()) {
            return (&caller).write_all(b"HTTP/1.0 407 Who?\r\n\r\n").unwrap();
        }
        let server = TcpStream::connect(target).unwrap();
        (&caller).write_all(b"HTTP/1.0 200 Connection established\r\n\r\n").unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &server, &mut &caller));
            _ = io::copy(&mut &caller, &mut &server);
        });
    });
    Some(url.parse().unwrap())
}

#[test]
fn tls_and_a_call_carry_frames_of_every_size_through_every_tunnel() {
    let sizes = [1, 3, 4_096, 16_316, 16_384, 70_000, DEVICE_FRAME_BYTES_MAX].repeat(3);
    let echo = serving_wss(|address, _, _| {
        let identity = Identity::new(&key(2));
        let call = call(&identity, address, 1, pass(0));
        for dial in [call, Dial { approach: Approach::Plain, ..call }] {
            echo_through(WSS, dial, &sizes).unwrap();
            for wss in [true, false] {
                echo_through(Tunnel { wss, proxy: proxy("ana:p%40ss@", address) }, dial, &sizes).unwrap();
            }
        }
    });
    assert_eq!(echo.opened, [Some(DEVICE), None].map(|caller| [(key(2).public(), caller); 3]).concat());
}

#[test]
fn a_tunnel_that_fails_says_why_and_is_not_taken_for_a_refused_pass() {
    let identity = Identity::new(&key(2));
    let failure = |tunnel, address: &str, pass| {
        echo_through(tunnel, call(&identity, address, 1, pass), &[1]).unwrap_err()
    };
    serving(Echo::default(), |address| {
        let stranger = Tunnel { wss: false, proxy: proxy("", address) };
        for (tunnel, words) in [(WSS, "no certificate"), (stranger, "the proxy answered 407")] {
            let error = failure(tunnel, address, pass(0));
            assert!(error.kind() == ErrorKind::Other && error.to_string().contains(words), "{error}");
        }
    });
    serving_wss(|address, _, _| assert_eq!(failure(WSS, address, pass(1)).kind(), ErrorKind::InvalidData));
    for url in ["proxy:3128", "https://proxy:3128", "http://proxy", "http://:1", "http://proxy:1/path"] {
        assert!(url.parse::<Proxy>().is_err(), "{url}");
    }
}

#[test]
fn another_websocket_client_may_cut_its_call_anywhere_and_ping() {
    serving_wss(|address, _, certificate| {
        let stream = https(address, &certificate).unwrap();
        let mut socket = tungstenite::client("wss://localhost/postern", stream).ok().unwrap().0;
        let mut noise = call(&Identity::new(&key(2)), address, 1, pass(0)).transport().unwrap();
        written(&mut *noise).into_iter().for_each(|byte| socket.send(vec![byte].into()).unwrap());
        noise.receive(&mut &socket.read().unwrap().into_data()[..], &mut BytesMut::new()).unwrap();
        assert!(noise.outcome().is_some());
        socket.send(Message::Ping("there?".into())).unwrap();
        assert_eq!(socket.read().unwrap(), Message::Pong("there?".into()));
        socket.send("text".into()).unwrap();
        assert!(
            matches!(socket.read(), Err(tungstenite::Error::Io(it)) if it.kind() == ErrorKind::ConnectionReset)
        );
    });
}

#[test]
fn a_browser_gets_some_of_a_long_record_with_every_few_kilobytes() {
    serving_wss(|address, _, certificate| {
        let request = tungstenite::ClientRequestBuilder::new("wss://localhost/postern".parse().unwrap());
        let request = request.with_header("Origin", "https://app.example.org");
        let mut socket = tungstenite::client(request, https(address, &certificate).unwrap()).ok().unwrap().0;
        let mut noise = call(&Identity::new(&key(2)), address, 1, pass(0)).transport().unwrap();
        // A link's first records are short anyway.
        let (frame, mut echo) = ([&70_000u32.to_be_bytes()[..], &[7; 70_000]].concat(), BytesMut::new());
        socket.send(written(&mut *noise).into()).unwrap();
        noise.receive(&mut &socket.read().unwrap().into_data()[..], &mut echo).unwrap();
        noise.seal(&frame).unwrap();
        socket.send(written(&mut *noise).into()).unwrap();
        while !echo.ends_with(&frame) {
            let mut message = &socket.read().unwrap().into_data()[..];
            assert!(message.len() <= 2_048, "{}", message.len());
            while !message.is_empty() {
                noise.receive(&mut message, &mut echo).unwrap();
            }
        }
    });
}

#[test]
fn no_page_is_served() {
    serving_wss(|address, _, certificate| {
        for request in ["GET / HTTP/1.1", "GET /postern HTTP/1.1", "POST /postern HTTP/1.1", "hello"] {
            let (mut stream, mut answer) = (https(address, &certificate).unwrap(), String::new());
            stream.write_all(format!("{request}\r\nHost: localhost\r\n\r\n").as_bytes()).unwrap();
            stream.read_to_string(&mut answer).unwrap();
            assert!(
                answer.starts_with("HTTP/1.1 426 ") && answer.ends_with("It serves no pages.\n"),
                "{answer}"
            );
        }
    });
}

#[test]
fn a_renewed_certificate_is_taken_up_and_a_broken_one_is_not() {
    serving_wss(|address, dir, first| {
        let (deadline, (files, second)) = (BootTime::now() + PATIENCE, certify(dir));
        while https(address, &second).is_err() {
            assert!(BootTime::now() < deadline);
            std::thread::sleep(STRANGER_HANDSHAKES.interval);
        }
        assert!(https(address, &first).is_err());

        std::fs::write(&files.key, rcgen::KeyPair::generate().unwrap().serialize_pem()).unwrap();
        assert!(files.check().unwrap_err().to_string().contains("not the certificate's key"));
        // It only lengthens the watch, to beyond the next reading.
        std::thread::sleep(Duration::from_millis(1_200));
        assert!(https(address, &second).is_ok());
    });
}

/// The fence counts on it, to tell from the bytes in a socket which bundles may still be kept back.
#[test]
fn no_more_than_one_records_bytes_open_at_once() {
    serving_wss(|address, _, _| {
        let link = call(&Identity::new(&key(2)), address, 1, pass(0)).transport().unwrap();
        let (mut wss, mut socket) = (WSS.around(link, address).unwrap(), connect(address));
        let (frame, mut plain) = ([&200_000u32.to_be_bytes()[..], &[7; 200_000]].concat(), BytesMut::new());
        let mut unsent = Some(&frame);
        while plain.len() < frame.len() {
            unsent
                .take_if(|_| wss.outcome().is_some())
                .into_iter()
                .for_each(|frame| wss.seal(frame).unwrap());
            socket.write_all(&written(&mut *wss)).unwrap();
            let (mut byte, before) = ([0], plain.len());
            socket.read_exact(&mut byte).unwrap();
            wss.receive(&mut &byte[..], &mut plain).unwrap();
            assert!(plain.len() - before <= 16 << 10, "{}", plain.len() - before);
        }
    });
}
