//! What carries a link. All of it is in memory here.

use bytes::BytesMut;
use postern_net::{Identity, Proxy, Transport, Tunnel};
use postern_wire::{Approach, Service, SigningKey};
use std::sync::LazyLock;

fn written(transport: &mut dyn Transport) -> Vec<u8> {
    let mut bytes = Vec::new();
    while transport.wants_write() {
        transport.write_to(&mut bytes).unwrap();
    }
    bytes
}

fn feed(transport: &mut dyn Transport, mut bytes: &[u8]) -> std::io::Result<()> {
    while !bytes.is_empty() {
        transport.receive(&mut bytes, &mut BytesMut::new())?;
    }
    Ok(())
}

fn through(proxy: Proxy) -> Box<dyn Transport> {
    static IDENTITY: LazyLock<Identity> = LazyLock::new(|| Identity::new(&SigningKey::from_seed([1; 32])));
    let link = IDENTITY.approach(Approach::Plain, Service::Device, None).unwrap();
    Tunnel { wss: false, proxy: Some(proxy) }.around(link, "relay.example:443").unwrap()
}

/// All that a stranger sends to a node inside TLS.
pub(crate) mod wss {
    use std::io::Write;
    use std::sync::Arc;

    use postern_net::{Certificate, CertificateFiles};
    use rustls::{ClientConfig, ClientConnection, RootCertStore};

    use super::*;

    const HOST: &str = "relay.example";

    static ENDS: LazyLock<(Certificate, Arc<ClientConfig>)> = LazyLock::new(|| {
        let made = rcgen::generate_simple_self_signed([HOST.into()]).unwrap();
        let (file, mut roots) = (tempfile::NamedTempFile::new().unwrap(), RootCertStore::empty());
        std::fs::write(&file, made.cert.pem() + &made.signing_key.serialize_pem()).unwrap();
        roots.add(made.cert.der().clone()).unwrap();
        let files = CertificateFiles { certificate: file.path().into(), key: file.path().into() };
        let client =
            ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_no_client_auth();
        (Certificate::watch(files, || ()).unwrap(), client.into())
    });

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let request = b"GET /postern HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
            Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
        let short = [0x02, 0x89, 0x8a, 0x80].map(|first| [first, 0x83, 1, 2, 3, 4, 5, 6, 7]).concat();
        let long = [&[0x82, 0xfe, 0, 130][..], &[9; 134], &[0x82, 0xff], &[1; 20]].concat();
        [short, long].map(|frames| [request, &frames[..]].concat()).into()
    }

    fn carried(data: &[u8], step: usize) -> Vec<u8> {
        let mut node = ENDS.0.accepting().unwrap();
        let mut caller = ClientConnection::new(ENDS.1.clone(), HOST.try_into().unwrap()).unwrap();
        let mut parts = data.chunks(step);
        loop {
            if !caller.is_handshaking() {
                let Some(part) = parts.next() else { break };
                caller.writer().write_all(part).unwrap();
            }
            let mut records = Vec::new();
            caller.write_tls(&mut records).unwrap();
            if feed(&mut *node, &records).is_err() {
                break;
            }
            let mut answer = &written(&mut *node)[..];
            while caller.is_handshaking() && !answer.is_empty() {
                caller.read_tls(&mut answer).unwrap();
                caller.process_new_packets().unwrap();
            }
        }
        node.unsorted().into()
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let stream = carried(data, 8 << 10);
        assert_eq!(stream, carried(data, 1 + data.len() % 13), "it does not matter how the bytes are cut");
        !stream.is_empty()
    }
}

pub(crate) mod proxy_url {
    use super::*;

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        crate::texts(&["http://proxy.example:3128", "http://ana:a%40%0d%0a@[::1]:8080/"])
    }

    /// It can add one line to the request, and no more.
    pub(crate) fn check(data: &[u8]) -> bool {
        let Ok(proxy) = String::from_utf8_lossy(data).parse() else { return false };
        let request = String::from_utf8(written(&mut *through(proxy))).unwrap();
        let added = Vec::from_iter(request.lines().skip(2));
        assert!(
            added == [""] || matches!(added[..], [line, ""] if line.starts_with("Proxy-Authorization: "))
        );
        true
    }
}

pub(crate) mod proxy_answer {
    use super::*;

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        crate::texts(&["HTTP/1.0 200 Connection established\r\nProxy-agent: a\r\n\r\n", "HTTP/1.1 204\n\n"])
    }

    fn lets_the_link_begin(data: &[u8], step: usize) -> bool {
        let mut link = through("http://proxy.example:3128".parse().unwrap());
        written(&mut *link);
        _ = data.chunks(step).try_for_each(|part| feed(&mut *link, part));
        link.wants_write()
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let begins = lets_the_link_begin(data, usize::MAX);
        assert_eq!(begins, lets_the_link_begin(data, 1 + data.len() % 13));
        assert!(!begins || data.trim_ascii_start()["HTTP/1.1".len()..].starts_with(b" 2"));
        begins
    }
}
