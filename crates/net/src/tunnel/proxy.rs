//! An HTTP proxy's CONNECT (RFC 9110, 9.3.6).

use std::io::{self, Write};
use std::mem;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, Bytes, BytesMut};
use percent_encoding::percent_decode_str;
use postern_wire::{DeviceId, PublicKey, Service};
use tungstenite::http::uri::Authority;
use tungstenite::http::{StatusCode, Uri};

use super::http::take_head;
use crate::Transport;

/// Parsed from `http://[USER:PASSWORD@]HOST:PORT`. It has no `Debug`, so that the password cannot reach a log.
#[derive(Clone)]
pub struct Proxy {
    address: String,
    /// A whole line of the request, or nothing.
    authorization: String,
}

impl FromStr for Proxy {
    type Err = &'static str;

    fn from_str(url: &str) -> Result<Self, Self::Err> {
        let wanted = "write the proxy like http://HOST:PORT, or http://USER:PASSWORD@HOST:PORT";
        // The parser would end the host's part there, and take a user and a password of digits for host and port.
        if url.contains(['#', '?']) {
            return Err("in the proxy's user or password, write # as %23 and ? as %3F");
        }
        let url = url.parse::<Uri>().map_err(|_| wanted)?;
        let (Some("http"), Some(authority), Some(port), "/") =
            (url.scheme_str(), url.authority(), url.port_u16(), url.path())
        else {
            return Err(wanted);
        };
        let authorization = authority.as_str().rsplit_once('@').map(|(credentials, _)| {
            let credentials = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(credentials)));
            format!("Proxy-Authorization: Basic {credentials}\r\n")
        });
        let host = Some(authority.host()).filter(|host| !host.is_empty()).ok_or(wanted)?;
        Ok(Self { address: format!("{host}:{port}"), authorization: authorization.unwrap_or_default() })
    }
}

impl Proxy {
    /// `host:port`.
    pub fn address(&self) -> &str {
        &self.address
    }

    pub(super) fn connecting(&self, inner: Box<dyn Transport>, server: &Authority) -> Proxied {
        let request = format!("CONNECT {server} HTTP/1.1\r\nHost: {server}\r\n{}\r\n", self.authorization);
        Proxied { request: request.into(), response: Some(BytesMut::new()), inner }
    }
}

/// Many proxies answer in HTTP/1.0, which a WebSocket's parser of responses refuses.
struct Status(StatusCode);

impl tungstenite::handshake::machine::TryParse for Status {
    fn try_parse(bytes: &[u8]) -> tungstenite::Result<Option<(usize, Self)>> {
        let mut headers = [httparse::EMPTY_HEADER; tungstenite::handshake::headers::MAX_HEADERS];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(length) = response.parse(bytes)? else { return Ok(None) };
        Ok(Some((length, Self(StatusCode::from_u16(response.code.unwrap_or_default())?))))
    }
}

pub(super) struct Proxied {
    /// What is left to write of it.
    request: Bytes,
    /// What has come of it, until it is whole. From then on the proxy only passes bytes on.
    response: Option<BytesMut>,
    inner: Box<dyn Transport>,
}

impl Transport for Proxied {
    fn receive(&mut self, sealed: &mut &[u8], plain: &mut BytesMut) -> io::Result<()> {
        let Some(response) = &mut self.response else { return self.inner.receive(sealed, plain) };
        let arrived = mem::take(sealed);
        response.extend_from_slice(arrived);
        let status = loop {
            match take_head(response)? {
                None => return Ok(()),
                Some(Status(status)) if status.is_informational() => {}
                Some(Status(status)) => break status,
            }
        };
        if !status.is_success() {
            return Err(io::Error::other(format!("the proxy answered {status}")));
        }
        (*sealed, self.response) = (&arrived[arrived.len() - response.len()..], None);
        Ok(())
    }

    fn outcome(&self) -> Option<io::Result<(Service, PublicKey)>> {
        self.inner.outcome()
    }

    fn caller(&self) -> Option<DeviceId> {
        self.inner.caller().filter(|_| self.response.is_none())
    }

    fn take_early(&mut self, plain: &[u8]) -> bool {
        self.inner.take_early(plain)
    }

    fn seal(&mut self, plain: &[u8]) -> io::Result<()> {
        self.inner.seal(plain)
    }

    fn say_goodbye(&mut self) {
        self.inner.say_goodbye();
    }

    fn wants_write(&self) -> bool {
        !self.request.is_empty() || self.response.is_none() && self.inner.wants_write()
    }

    fn write_to(&mut self, socket: &mut dyn Write) -> io::Result<usize> {
        if self.request.is_empty() {
            return self.inner.write_to(socket);
        }
        socket.write(&self.request).inspect(|count| self.request.advance(*count))
    }

    fn unwritten_bytes(&mut self) -> io::Result<usize> {
        self.inner.unwritten_bytes()
    }
}
