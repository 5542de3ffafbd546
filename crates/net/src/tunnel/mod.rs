//! Ways to carry a link where plain TCP does not get through: a WebSocket in TLS, and an HTTP proxy.
//!
//! The link inside is unchanged, so neither end rests its trust on a tunnel.

mod certificate;
mod chain;
mod frames;
mod http;
mod proxy;
mod wss;

use std::io;

pub use self::certificate::{Certificate, CertificateFiles};
pub use self::proxy::Proxy;
pub(crate) use self::wss::ALPN as WSS_ALPN;
use self::wss::Wss;
use crate::Transport;

/// How a dialler gets to its servers. The default is plain TCP.
#[derive(Clone, Default)]
pub struct Tunnel {
    /// In a WebSocket, which networks take for HTTPS. The server needs a [`Certificate`].
    pub wss: bool,
    pub proxy: Option<Proxy>,
}

impl Tunnel {
    /// Public for callers that drive their own socket, which they connect to the proxy if there is one.
    pub fn around(&self, mut link: Box<dyn Transport>, address: &str) -> io::Result<Box<dyn Transport>> {
        if self.wss {
            link = Box::new(Wss::dialling(link, &http::authority(address)?)?);
        }
        if let Some(proxy) = &self.proxy {
            link = Box::new(proxy.connecting(link, &http::authority(address)?));
        }
        Ok(link)
    }
}
