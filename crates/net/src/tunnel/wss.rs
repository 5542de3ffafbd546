//! TLS under a certificate, a WebSocket in that, and a link's own transport in that.

use std::io::{self, ErrorKind, Write};
use std::mem;

use bytes::BytesMut;
use postern_wire::{DeviceId, PublicKey, Service};
use rustls::pki_types::ServerName;
use rustls::{ClientConnection, Connection, ServerConnection};
use tungstenite::handshake::{client, derive_accept_key, server};
use tungstenite::http::uri::Authority;
use tungstenite::http::{StatusCode, header};
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use super::certificate::{ANY_CERTIFICATE, Certificate};
use super::frames::{Frames, Piece};
use super::http::take_head;
use crate::transport::{RECORD_BYTES_MAX, Transport, tls};

pub(crate) const ALPN: &[u8] = b"http/1.1";
const PATH: &str = "/postern";
/// With its tag and its frame's header, an inner record of this size fits one outer record. So the two kinds end
/// together, and the fence's allowance for one record that has left in part still holds.
const PLAIN_BYTES_MAX: usize = RECORD_BYTES_MAX - 64;
/// A browser shows a message only once it is whole, and the app takes the wait for silence. At 2.4 kbit/s, one of this
/// size still comes within a device's longest patience.
const BROWSERS_MESSAGE_BYTES_MAX: usize = 2 << 10;
/// Whoever serves a page can read its mail, so this is all that a node says to a browser's visit.
const NO_PAGE: &str = "This is a Postern node. It serves no pages.\n";

pub(super) struct Wss {
    outer: Box<dyn Transport>,
    stage: Stage,
    /// Out of TLS. It is freed when it runs empty, since most links are idle.
    unread: BytesMut,
    frames: Frames,
    /// Out of the WebSocket, while a caller's link has no transport yet.
    unsorted: BytesMut,
    inner: Option<Box<dyn Transport>>,
    message_bytes_max: usize,
}

enum Stage {
    AwaitingRequest,
    AwaitingResponse {
        accept_key: String,
    },
    Open,
    /// The caller hangs up once it has read the answer, which a reset could destroy.
    Refused,
}

impl Certificate {
    /// The server's end of a new WebSocket.
    pub fn accepting(&self) -> io::Result<Box<dyn Transport>> {
        let tls = ServerConnection::new(self.server.clone()).map_err(io::Error::other)?;
        Ok(Box::new(Wss::new(tls.into(), Stage::AwaitingRequest, None)))
    }
}

impl Wss {
    pub(super) fn dialling(inner: Box<dyn Transport>, server: &Authority) -> io::Result<Self> {
        let name = ServerName::try_from(server.host().trim_matches(['[', ']'])).map_err(io::Error::other)?;
        let tls =
            ClientConnection::new(ANY_CERTIFICATE.clone(), name.to_owned()).map_err(io::Error::other)?;
        let request =
            tungstenite::client::IntoClientRequest::into_client_request(format!("wss://{server}{PATH}"));
        let (request, key) = request.and_then(client::generate_request).map_err(io::Error::other)?;
        let stage = Stage::AwaitingResponse { accept_key: derive_accept_key(key.as_bytes()) };
        let mut wss = Self::new(tls.into(), stage, Some(inner));
        wss.outer.seal(&request)?;
        Ok(wss)
    }

    fn new(tls: Connection, stage: Stage, inner: Option<Box<dyn Transport>>) -> Self {
        let frames = Frames::new(matches!(tls, Connection::Client(_)));
        Self {
            outer: tls::boxed(tls),
            stage,
            unread: BytesMut::new(),
            frames,
            unsorted: BytesMut::new(),
            inner,
            message_bytes_max: usize::MAX,
        }
    }

    fn upgrade(&mut self) -> io::Result<()> {
        match &self.stage {
            Stage::AwaitingRequest => match take_head(&mut self.unread) {
                Ok(None) => Ok(()),
                request => self.answer(request.ok().flatten()),
            },
            Stage::AwaitingResponse { accept_key } => {
                let Some(response) = take_head::<client::Response>(&mut self.unread)? else { return Ok(()) };
                let (status, key) = (response.status(), response.headers().get(header::SEC_WEBSOCKET_ACCEPT));
                if status != StatusCode::SWITCHING_PROTOCOLS || key.is_none_or(|key| key != accept_key) {
                    return Err(io::Error::other(format!(
                        "no WebSocket was opened: the answer was {status}"
                    )));
                }
                self.stage = Stage::Open;
                Ok(())
            }
            Stage::Open => Ok(()),
            Stage::Refused => Err(io::Error::other("it asked for no WebSocket")),
        }
    }

    fn answer(&mut self, request: Option<server::Request>) -> io::Result<()> {
        let request = request.filter(|request| request.uri().path() == PATH);
        // Every browser names its page (RFC 6455, 4.1), and the library does not.
        if request.as_ref().is_some_and(|request| request.headers().contains_key(header::ORIGIN)) {
            self.message_bytes_max = BROWSERS_MESSAGE_BYTES_MAX;
        }
        if let Some(response) = request.and_then(|request| server::create_response(&request).ok()) {
            let mut head = Vec::new();
            server::write_response(&mut head, &response).map_err(io::Error::other)?;
            self.stage = Stage::Open;
            return self.outer.seal(&head);
        }
        let refusal = format!(
            "HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nConnection: upgrade, close\r\n\
             Content-Type: text/plain\r\nContent-Length: {}\r\n\r\n{NO_PAGE}",
            NO_PAGE.len()
        );
        self.stage = Stage::Refused;
        self.outer.seal(refusal.as_bytes()).map(|()| self.outer.say_goodbye())
    }

    fn take_frames(&mut self) -> io::Result<()> {
        while matches!(self.stage, Stage::Open)
            && let Some(piece) = self.frames.take(&mut self.unread)?
        {
            match piece {
                Piece::Data(bytes) => self.unsorted.unsplit(bytes),
                // Or a peer that pings and does not read could pile up answers.
                Piece::Ping(_) if self.outer.unwritten_bytes()? > RECORD_BYTES_MAX => {}
                Piece::Ping(payload) => self.send_frame(OpCode::Control(Control::Pong), &payload)?,
            }
        }
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        Ok(())
    }

    fn send_frame(&mut self, opcode: OpCode, payload: &[u8]) -> io::Result<()> {
        self.outer.seal(&self.frames.make(opcode, payload)?)
    }

    /// Once the WebSocket is open.
    fn carried(&self) -> Option<&dyn Transport> {
        self.inner.as_deref().filter(|_| matches!(self.stage, Stage::Open))
    }

    /// Makes messages of all that the inner transport has to write. Each ends an outer record.
    fn wrap(&mut self) -> io::Result<()> {
        let mut records = Vec::new();
        while let (Stage::Open, Some(inner)) = (&self.stage, &mut self.inner)
            && inner.wants_write()
        {
            inner.write_to(&mut records)?;
        }
        let mut messages = records.chunks(self.message_bytes_max);
        messages.try_for_each(|message| self.send_frame(OpCode::Data(Data::Binary), message))
    }
}

/// A device takes `InvalidData` for a relay's refusal of its pass, which a tunnel's failure is not.
fn of_tunnel(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::UnexpectedEof => error,
        _ => io::Error::other(format!("wss failed, perhaps since the node has no certificate: {error}")),
    }
}

impl Transport for Wss {
    /// What came before an error is still opened, layer by layer.
    fn receive(&mut self, sealed: &mut &[u8], plain: &mut BytesMut) -> io::Result<()> {
        // rustls takes a read of nothing for the end of the stream.
        let outer = if sealed.is_empty() { Ok(()) } else { self.outer.receive(sealed, &mut self.unread) };
        let framing = self.upgrade().and_then(|()| self.take_frames());
        if let Some(inner) = &mut self.inner {
            let mut records = &mem::take(&mut self.unsorted)[..];
            while !records.is_empty() {
                inner.receive(&mut records, plain)?;
            }
        }
        framing.and(outer.map_err(of_tunnel))
    }

    fn outcome(&self) -> Option<io::Result<(Service, PublicKey)>> {
        self.carried()?.outcome()
    }

    fn caller(&self) -> Option<DeviceId> {
        self.carried()?.caller()
    }

    fn take_early(&mut self, plain: &[u8]) -> bool {
        self.inner.as_mut().is_some_and(|inner| inner.take_early(plain))
    }

    fn unsorted(&self) -> &[u8] {
        &self.unsorted
    }

    fn carry(&mut self, inner: Box<dyn Transport>) {
        self.inner = Some(inner);
    }

    fn seal(&mut self, plain: &[u8]) -> io::Result<()> {
        plain.chunks(PLAIN_BYTES_MAX).try_for_each(|record| {
            self.inner.as_mut().ok_or(ErrorKind::NotConnected)?.seal(record)?;
            self.wrap()
        })
    }

    fn say_goodbye(&mut self) {
        self.inner.iter_mut().for_each(|inner| inner.say_goodbye());
        let code = u16::from(CloseCode::Normal).to_be_bytes();
        // The link ends either way.
        let _ = self.wrap().and_then(|()| self.send_frame(OpCode::Control(Control::Close), &code));
        self.outer.say_goodbye();
    }

    fn wants_write(&self) -> bool {
        self.outer.wants_write() || self.carried().is_some_and(Transport::wants_write)
    }

    fn write_to(&mut self, socket: &mut dyn Write) -> io::Result<usize> {
        self.wrap()?;
        self.outer.write_to(socket)
    }

    fn unwritten_bytes(&mut self) -> io::Result<usize> {
        self.outer.unwritten_bytes()
    }
}
