//! A phone that keeps TLS session tickets, and offers one whenever it has one.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::Arc;

use postern_cluster::Node;
use postern_net::Identity;
use postern_wire::pb::from_device::Kind as Request;
use postern_wire::pb::to_device::Kind as Reply;
use postern_wire::{Message, Service, pb};
use rustls::client::Resumption;
use rustls::server::ServerSessionMemoryCache;
use rustls::{ClientConfig, ClientConnection, HandshakeKind, ServerConnection, StreamOwned};

use super::{PATIENCE, Phone};

pub(crate) struct TicketHolder {
    config: Arc<ClientConfig>,
    hello: pb::Hello,
}

#[derive(Debug)]
pub(crate) struct Visit {
    pub resumed: bool,
    pub tickets: u32,
    pub parcels: Vec<pb::Parcel>,
}

type Stream = StreamOwned<ClientConnection, TcpStream>;

impl TicketHolder {
    pub(crate) fn new(phone: &Phone) -> Self {
        let core = phone.core();
        let mut config = Identity::new(core.signing_key()).client_config();
        config.resumption = Resumption::default();
        config.alpn_protocols = vec![Service::Device.alpn().into()];
        Self { config: config.into(), hello: pb::Hello::new(core.card().cloned()) }
    }

    /// Relays issue none, so it comes from a stand-in with the relay's own key and settings.
    pub(crate) fn obtain_ticket(&self, relay: &Node) {
        let key = postern_net::read_key(&relay.dir().join("relay.key")).unwrap();
        let mut config = Arc::unwrap_or_clone(Identity::new(&key).server(&[Service::Device]));
        (config.session_storage, config.send_tls13_tickets) = (ServerSessionMemoryCache::new(16), 1);
        let (config, listener) = (Arc::new(config), TcpListener::bind("127.0.0.1:0").unwrap());
        let visit = || {
            let mut stream = self.dial(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
            let tls = ServerConnection::new(config.clone()).unwrap();
            let mut server = StreamOwned::new(tls, listener.accept().unwrap().0);
            std::thread::scope(|scope| {
                scope.spawn(|| server.write_all(b"!").and_then(|()| server.flush()).unwrap());
                stream.read_exact(&mut [0]).unwrap();
            });
            (stream.conn.handshake_kind(), stream.conn.tls13_tickets_received())
        };
        visit();
        // The second visit shows that tickets are offered and work, and leaves a new one.
        assert_eq!(visit(), (Some(HandshakeKind::Resumed), 1));
    }

    /// Asks for the mailbox, reads until it is caught up, and acknowledges nothing.
    pub(crate) fn collect(&self, relay: &Node) -> Visit {
        let mut stream = self.dial(TcpStream::connect(relay.address).unwrap());
        let collect = pb::Collect::new(1);
        for kind in [Request::Hello(self.hello.clone()), Request::Collect(collect)] {
            let frame = pb::FromDevice { kind: Some(kind) }.encode_to_vec();
            stream.write_all(&[&(frame.len() as u32).to_be_bytes()[..], &frame].concat()).unwrap();
        }
        let mut parcels = Vec::new();
        loop {
            match receive(&mut stream) {
                Reply::Parcel(parcel) => parcels.push(parcel),
                Reply::Verdict(verdict) if verdict.delayed() == pb::Reason::Unspecified => break,
                _ => {}
            }
        }
        let resumed = stream.conn.handshake_kind() == Some(HandshakeKind::Resumed);
        Visit { resumed, tickets: stream.conn.tls13_tickets_received(), parcels }
    }

    /// Every server goes by one name, so a ticket from one is offered to the next.
    fn dial(&self, socket: TcpStream) -> Stream {
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        StreamOwned::new(
            ClientConnection::new(self.config.clone(), Ipv4Addr::UNSPECIFIED.into()).unwrap(),
            socket,
        )
    }
}

fn receive(stream: &mut Stream) -> Reply {
    let mut length = [0; 4];
    stream.read_exact(&mut length).unwrap();
    let mut frame = vec![0; u32::from_be_bytes(length) as usize];
    stream.read_exact(&mut frame).unwrap();
    pb::ToDevice::decode(&frame[..]).unwrap().kind.unwrap()
}
