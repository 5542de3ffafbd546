//! The certificate under which a node ends `wss`, or an API serves HTTPS. Browsers and firewalls want one; Postern's own trust is in the link.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak, mpsc};
use std::time::Duration;
use std::{fmt, io, thread};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::Ticketer;
use rustls::crypto::aws_lc_rs::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme};
use serde::{Deserialize, Serialize};

use super::chain;
use super::wss::ALPN;
use crate::transport::tls::PROVIDER;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The table `[wss]` in a node's configuration. Both files are PEM, and may be the same.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    /// With its chain.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl CertificateFiles {
    /// Takes relative paths to be in that folder.
    pub fn under(&self, dir: &Path) -> Self {
        Self { certificate: dir.join(&self.certificate), key: dir.join(&self.key) }
    }

    pub fn check(&self) -> io::Result<()> {
        self.read().map(drop)
    }

    fn read(&self) -> io::Result<CertifiedKey> {
        let unusable = |path: &Path, error: &dyn fmt::Display| {
            io::Error::other(format!("cannot use {} for TLS: {error}", path.display()))
        };
        let chain = CertificateDer::pem_file_iter(&self.certificate).and_then(Iterator::collect);
        let chain = chain.map_err(|error| unusable(&self.certificate, &error))?;
        let key = PrivateKeyDer::from_pem_file(&self.key).map_err(|error| unusable(&self.key, &error))?;
        CertifiedKey::from_der(chain, key, &PROVIDER).map_err(|error| match error {
            Error::InconsistentKeys(_) => unusable(&self.key, &"it is not the certificate's key"),
            Error::NoCertificatesPresented => unusable(&self.certificate, &"it holds no certificate"),
            error => unusable(&self.certificate, &error),
        })
    }
}

/// Follows its files for as long as it lives.
pub struct Certificate {
    pub(super) server: Arc<ServerConfig>,
    latest: Arc<Latest>,
}

impl Certificate {
    /// Starts a thread that reads the files every second, and returns once that has run `prepare` and read them.
    /// While they are unusable it warns, and the last good pair stays in use.
    pub fn watch(files: CertificateFiles, prepare: fn()) -> io::Result<Self> {
        let (latest, (ready, is_ready)) = (Arc::new(Latest::default()), mpsc::channel());
        let watched = Arc::downgrade(&latest);
        thread::Builder::new().name("certificate".into()).spawn(move || {
            prepare();
            follow(&files, &watched, || _ = ready.send(()));
        })?;
        is_ready.recv().map_err(io::Error::other)?;

        let mut server = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_cert_resolver(latest.clone());
        server.alpn_protocols = vec![ALPN.into()];
        // A ticket spares a reconnect the chain's bytes and the signature, and the node keeps nothing for it.
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.ticketer = Ticketer::new().map_err(io::Error::other)?;
        server.send_tls13_tickets = 1;
        Ok(Self { server: Arc::new(server), latest })
    }

    pub fn server(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }

    /// Why its files will not do. Browsers are refused now, or will be after the next start.
    /// `address` is the `host:port` that they dial, if that is known.
    pub fn fault(&self, address: Option<&str>) -> Option<String> {
        let of_files = self.latest.fault.lock().unwrap_or_else(PoisonError::into_inner).clone();
        of_files.or_else(|| {
            let pair = self.latest.pair.lock().unwrap_or_else(PoisonError::into_inner).clone()?;
            let host = address?.rsplit_once(':')?.0.trim_matches(['[', ']']);
            chain::is_for_another_host(&pair.cert, host).then(|| format!("the certificate is not for {host}"))
        })
    }
}

fn follow(files: &CertificateFiles, latest: &Weak<Latest>, has_read: impl Fn()) {
    let mut last_complaint = None;
    while let Some(latest) = latest.upgrade() {
        let complaint = match files.read() {
            Ok(pair) => {
                let flaw = chain::flaw(&pair.cert, &chain::MACHINES_ROOTS);
                latest.set(pair);
                flaw.map(|flaw| format!("phones refuse {}: {flaw}", files.certificate.display()))
            }
            Err(error) => Some(error.to_string()),
        };
        if let Some(error) = complaint.as_ref().filter(|_| complaint != last_complaint) {
            tracing::warn!(%error, "the certificate needs mending");
        }
        // A renewal replaces the two files one after the other.
        let lasting = complaint.clone().filter(|_| last_complaint.is_some());
        *latest.fault.lock().unwrap_or_else(PoisonError::into_inner) = lasting;
        last_complaint = complaint;
        has_read();
        thread::sleep(RELOAD_INTERVAL);
    }
}

#[derive(Debug, Default)]
struct Latest {
    pair: Mutex<Option<Arc<CertifiedKey>>>,
    fault: Mutex<Option<String>>,
}

impl Latest {
    fn set(&self, pair: CertifiedKey) {
        let pair = Arc::new(pair);
        let earlier = self.pair.lock().unwrap_or_else(PoisonError::into_inner).replace(pair.clone());
        if earlier.is_none_or(|earlier| earlier.cert != pair.cert) {
            tracing::info!("loaded a certificate");
        }
    }
}

impl ResolvesServerCert for Latest {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.pair.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// A dialler checks the node's own key, inside the tunnel. So whoever ends the tunnel sees what any router sees of
/// a link without one, and a firewall that inspects TLS under its own certificate does no harm.
pub(super) static ANY_CERTIFICATE: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    // Since it hides nothing, a post-quantum key would be 2 KB for no gain.
    let provider =
        CryptoProvider { kx_groups: vec![X25519, SECP256R1, SECP384R1], ..CryptoProvider::clone(&PROVIDER) };
    let mut client = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyCertificate))
        .with_no_client_auth();
    client.alpn_protocols = vec![ALPN.into()];
    Arc::new(client)
});

#[derive(Debug)]
struct AnyCertificate;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signed, &PROVIDER.signature_verification_algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signed, &PROVIDER.signature_verification_algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
