use std::fmt::Display;
use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use postern_http::Server;
use postern_net::{Certificate, CertificateFiles};
use rustls::ServerConfig;

/// Off loopback, where anyone may guess.
const TOKEN_BYTES_MIN: usize = 16;
/// A client's whole pool may call at once. A call that finds no room is repeated only a second later.
const BACKLOG: i32 = 4_096;

// Errors that the user's input has caused are of the kind `InvalidInput`.
#[derive(Debug, Clone, clap::Args)]
pub struct Listen {
    /// Where to serve. Off loopback it needs --tls-cert and --tls-key
    #[arg(long = "listen", value_name = "ADDRESS", value_parser = look_up)]
    pub address: SocketAddr,
    /// The certificate and its chain, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
}

impl Listen {
    pub fn bind(&self) -> io::Result<Server> {
        let files = self.tls_cert.as_deref().zip(self.tls_key.as_deref());
        let (address, tls) = (self.address, files.map(|(chain, key)| tls(chain, key)).transpose()?);
        if tls.is_none() && !self.is_loopback() {
            return Err(invalid(format!(
                "{address} is not on loopback, so it needs TLS: pass --tls-cert and --tls-key"
            )));
        }
        let listener = TcpListener::bind(address)
            .map_err(|error| io::Error::other(format!("cannot listen on {address}: {error}")))?;
        rustix::net::listen(&listener, BACKLOG)?;
        Server::for_api(listener, tls)
    }

    /// Whether a token that a user has chosen will do at this address. The error does not repeat it.
    pub fn check_token(&self, token: &str) -> io::Result<()> {
        if token.is_empty() || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            Err(invalid("a token must be of ASCII letters, digits and punctuation"))
        } else if token.len() < TOKEN_BYTES_MIN && !self.is_loopback() {
            Err(invalid(format!("off loopback, a token needs at least {TOKEN_BYTES_MIN} characters")))
        } else {
            Ok(())
        }
    }

    fn is_loopback(&self) -> bool {
        self.address.ip().to_canonical().is_loopback()
    }
}

fn look_up(address: &str) -> io::Result<SocketAddr> {
    address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| invalid("it has no address"))
}

fn tls(chain: &Path, key: &Path) -> io::Result<Arc<ServerConfig>> {
    let files = CertificateFiles { certificate: chain.into(), key: key.into() };
    files.check().map_err(invalid)?;
    Ok(Certificate::watch(files, || ())?.server())
}

fn invalid(why: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, why.to_string())
}
