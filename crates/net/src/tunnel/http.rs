//! The one exchange of HTTP with which a tunnel begins.

use std::io::{self, ErrorKind};

use bytes::{Buf, BytesMut};
use tungstenite::handshake::machine::TryParse;
use tungstenite::http::uri::Authority;

/// A browser sends the host's cookies along.
const HEAD_BYTES_MAX: usize = 16 << 10;

/// Whatever passes is safe to write into a request.
pub(super) fn authority(address: &str) -> io::Result<Authority> {
    let parsed = address.parse().ok().filter(|it: &Authority| it.port().is_some() && !address.contains('@'));
    parsed.ok_or_else(|| io::Error::new(ErrorKind::InvalidInput, format!("{address:?} is not host:port")))
}

/// Takes the head of a request or a response from the front of `unread`, once all of it has come.
pub(super) fn take_head<T: TryParse>(unread: &mut BytesMut) -> io::Result<Option<T>> {
    match T::try_parse(&unread[..unread.len().min(HEAD_BYTES_MAX)]).map_err(io::Error::other)? {
        Some((bytes, head)) => {
            unread.advance(bytes);
            Ok(Some(head))
        }
        None if unread.len() >= HEAD_BYTES_MAX => Err(io::Error::other("the HTTP headers are too long")),
        None => Ok(None),
    }
}
