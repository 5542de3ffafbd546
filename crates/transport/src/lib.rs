//! What protects a link's bytes. Frames, the socket and the fence's count are the link's, and the same for all.

pub mod detour;
pub mod noise;
mod primitives;
pub mod tls;

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use postern_wire::{Approach, DeviceId, PublicKey, Service, SigningKey};

use self::detour::Through;
use self::noise::Noise;
use self::primitives::LinkKey;

/// The most plain bytes in one record. A record opens only once all of it has come.
pub const RECORD_BYTES_MAX: usize = 16 << 10;

/// A key, made ready for handshakes. Cheap to clone.
#[derive(Clone)]
pub struct Identity {
    public: PublicKey,
    tls_key: Arc<rustls::sign::CertifiedKey>,
    tls_client: Arc<rustls::ClientConfig>,
    link_key: LinkKey,
}

impl Identity {
    pub fn new(key: &SigningKey) -> Self {
        let (tls_key, tls_client) = tls::prepare(key);
        Self { public: key.public(), tls_key, tls_client, link_key: LinkKey::of(key) }
    }

    /// The side of a link that dials.
    pub fn approach(
        &self,
        approach: Approach,
        service: Service,
        key: Option<PublicKey>,
    ) -> io::Result<Box<dyn Transport>> {
        let tls = match approach {
            Approach::Plain => self.client(service),
            Approach::Knocking(knock) => self.knocking_client(service, Some(knock)),
            Approach::Throwaway(seed) => Identity::new(&SigningKey::from_seed(seed)).client(service),
            Approach::Through { carrier, knock } => {
                let node = key.ok_or_else(|| io::Error::other("a detour needs the key of its node"))?;
                let outer = tls::boxed(self.knocking_client(Service::Detour, knock)?);
                return Ok(Box::new(Through::new(outer, carrier, tls::boxed(self.client(service)?), node)?));
            }
            Approach::Calling { device, pass, time } => {
                return Ok(Box::new(Noise::calling(self, key, device, pass, time)?));
            }
        };
        tls.map(tls::boxed)
    }
}

/// A handshake, and then records. It does no I/O but to the writer that it is given.
pub trait Transport: Send {
    /// Takes some of `sealed` from its front, and adds what that opens to `plain`.
    fn receive(&mut self, sealed: &mut &[u8], plain: &mut BytesMut) -> io::Result<()>;

    /// What the handshake agreed on and proved, once it has.
    fn outcome(&self) -> Option<io::Result<(Service, PublicKey)>>;

    /// The device whose call began the link.
    fn caller(&self) -> Option<DeviceId> {
        None
    }

    /// Takes the bytes into its first message, if that has yet to leave and has room for them.
    fn take_early(&mut self, _plain: &[u8]) -> bool {
        false
    }

    /// What a caller has sent inside a tunnel, and the transport that the tunnel carries has yet to receive.
    fn unsorted(&self) -> &[u8] {
        &[]
    }

    /// Gives a caller's tunnel the transport for what is [unsorted](Self::unsorted).
    fn carry(&mut self, _inner: Box<dyn Transport>) {}

    /// Only after the handshake. The last record ends with `plain`.
    fn seal(&mut self, plain: &[u8]) -> io::Result<()>;

    fn say_goodbye(&mut self) {}

    fn wants_write(&self) -> bool;

    /// Makes one call to `socket`.
    fn write_to(&mut self, socket: &mut dyn io::Write) -> io::Result<usize>;

    /// No fewer than the plain bytes that were sealed and are not written.
    fn unwritten_bytes(&mut self) -> io::Result<usize>;
}

pub fn closed_by_peer() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the other side closed the connection")
}
