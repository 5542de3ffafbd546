//! rustls, set up for raw public keys (RFC 7250). A handshake only proves which key the peer holds:
//! what that key may do is for the node to decide.

use std::io::{BufRead, Write};
use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};
use std::{fmt, io};

use bytes::BytesMut;
use postern_wire::{Knock, PublicKey, Service, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
use rustls::crypto::aws_lc_rs::kx_group::{X25519, X25519MLKEM768};
use rustls::crypto::{CryptoProvider, GetRandomFailed, KeyProvider, SecureRandom, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer};
use rustls::version::TLS13;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, ClientConnection, CommonState, Connection,
    DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureAlgorithm, SignatureScheme,
};

use super::{Identity, Transport, closed_by_peer};

/// What precedes an Ed25519 key in its SubjectPublicKeyInfo (RFC 8410).
const KEY_INFO_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

pub static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
/// It names only what a link uses. The default provider would bring TLS 1.2 and the code for certificates into the
/// web app, whose first load may come over a slow link.
static CLIENT_PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![TLS13_AES_256_GCM_SHA384, TLS13_AES_128_GCM_SHA256],
        // A client also makes a key for its first classical group. X25519's is part of the hybrid's, and so is free.
        kx_groups: vec![X25519MLKEM768, X25519],
        signature_verification_algorithms: WebPkiSupportedAlgorithms { all: &[], mapping: &[] },
        secure_random: &ForRawKeys,
        key_provider: &ForRawKeys,
    })
});

/// The rest of a provider whose keys are all [`OwnKey`]s.
#[derive(Debug)]
struct ForRawKeys;

impl SecureRandom for ForRawKeys {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        aws_lc_rs::rand::fill(bytes).map_err(|_| GetRandomFailed)
    }
}

impl KeyProvider for ForRawKeys {
    fn load_private_key(&self, _: PrivateKeyDer<'_>) -> Result<Arc<dyn rustls::sign::SigningKey>, Error> {
        Err(Error::General("a link's key is not loaded from a file".into()))
    }
}

pub(super) fn prepare(key: &SigningKey) -> (Arc<CertifiedKey>, Arc<ClientConfig>) {
    let key_info = [&KEY_INFO_PREFIX[..], &key.public().0].concat();
    let key = Arc::new(CertifiedKey::new(vec![key_info.into()], Arc::new(OwnKey(key.clone()))));
    let mut client = ClientConfig::builder_with_provider(CLIENT_PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyStrongKey))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    client.resumption = Resumption::disabled();
    (key, Arc::new(client))
}

impl Identity {
    /// A TLS client for callers that drive their own socket. It accepts any server key.
    pub fn client(&self, service: Service) -> io::Result<Connection> {
        self.knocking_client(service, None)
    }

    pub(super) fn knocking_client(&self, service: Service, knock: Option<Knock>) -> io::Result<Connection> {
        // rustls wants a name. With an address it sends none.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        let alpn = [service.alpn().to_vec()].into_iter().chain(knock.as_ref().map(Knock::to_alpn)).collect();
        Ok(ClientConnection::new_with_alpn(self.tls_client.clone(), name, alpn).map_err(explain)?.into())
    }

    /// The settings behind [`Self::client`], for a caller that changes some.
    pub fn client_config(&self) -> ClientConfig {
        ClientConfig::clone(&self.tls_client)
    }

    /// A server's settings. It issues no session tickets, so every connection proves its key.
    pub fn server(&self, services: &[Service]) -> Arc<ServerConfig> {
        let mut server = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(AnyStrongKey))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.tls_key.clone())));
        server.alpn_protocols = services.iter().map(|service| service.alpn().to_vec()).collect();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Arc::new(server)
    }
}

pub fn boxed(mut tls: Connection) -> Box<dyn Transport> {
    tls.set_buffer_limit(None);
    Box::new(tls)
}

impl Transport for Connection {
    fn receive(&mut self, sealed: &mut &[u8], plain: &mut BytesMut) -> io::Result<()> {
        self.read_tls(sealed)?;
        let state = self.process_new_packets().map_err(explain)?;
        let mut plain_bytes = state.plaintext_bytes_to_read();
        if plain_bytes > 0 {
            plain.reserve(plain_bytes + sealed.len());
        }
        let mut reader = self.reader();
        while plain_bytes > 0 {
            let chunk = reader.fill_buf()?;
            let count = chunk.len();
            plain.extend_from_slice(chunk);
            reader.consume(count);
            plain_bytes -= count;
        }
        if state.peer_has_closed() { Err(closed_by_peer()) } else { Ok(()) }
    }

    fn outcome(&self) -> Option<io::Result<(Service, PublicKey)>> {
        (!self.is_handshaking()).then(|| {
            let service = Service::ALL.into_iter().find(|it| Some(it.alpn()) == self.alpn_protocol());
            let service = service.ok_or_else(|| explain(Error::NoApplicationProtocol))?;
            let key_info = self.peer_certificates().and_then(<[_]>::first);
            Ok((
                service,
                key_info.ok_or(Error::NoCertificatesPresented).and_then(parse_key).map_err(explain)?,
            ))
        })
    }

    fn seal(&mut self, plain: &[u8]) -> io::Result<()> {
        self.writer().write_all(plain)
    }

    fn say_goodbye(&mut self) {
        self.send_close_notify();
    }

    fn wants_write(&self) -> bool {
        CommonState::wants_write(self)
    }

    fn write_to(&mut self, socket: &mut dyn Write) -> io::Result<usize> {
        self.write_tls(socket)
    }

    fn unwritten_bytes(&mut self) -> io::Result<usize> {
        Ok(self.process_new_packets().map_err(explain)?.tls_bytes_to_write())
    }
}

fn explain(error: Error) -> io::Error {
    match error {
        Error::NoApplicationProtocol | Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
            io::Error::new(
                io::ErrorKind::Unsupported,
                "no protocol in common: the other side is another kind of node, or an incompatible release",
            )
        }
        error => io::Error::new(io::ErrorKind::InvalidData, format!("TLS failed: {error}")),
    }
}

fn parse_key(key_info: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key = key_info.strip_prefix(&KEY_INFO_PREFIX).and_then(|key| PublicKey::parse(key).ok());
    key.ok_or(CertificateError::BadEncoding.into())
}

#[derive(Clone)]
struct OwnKey(SigningKey);

impl fmt::Debug for OwnKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.public().fmt(f)
    }
}

impl rustls::sign::SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

#[derive(Debug)]
struct AnyStrongKey;

fn check_strong(key_info: &CertificateDer<'_>) -> Result<(), Error> {
    parse_key(key_info)?.is_strong().then_some(()).ok_or(CertificateError::BadEncoding.into())
}

/// The half that rustls's two verifier traits have in common.
macro_rules! verify_ed25519_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let valid = signed.scheme == SignatureScheme::ED25519
                && parse_key(key_info)?.verifies(message, signed.signature());
            valid.then(HandshakeSignatureValid::assertion).ok_or(CertificateError::BadSignature.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyStrongKey {
    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        check_strong(key_info).map(|()| ServerCertVerified::assertion())
    }

    verify_ed25519_signatures!();
}

impl ClientCertVerifier for AnyStrongKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        check_strong(key_info).map(|()| ClientCertVerified::assertion())
    }

    verify_ed25519_signatures!();
}

#[cfg(test)]
mod tests {
    use rustls::NamedGroup;

    use super::*;

    #[test]
    fn a_client_offers_only_groups_that_share_one_curve_key() {
        let (mut hello, mut acceptor) = (Vec::new(), rustls::server::Acceptor::default());
        let mut client = Identity::new(&SigningKey::from_seed([1; 32])).client(Service::Device).unwrap();
        client.write_tls(&mut hello).unwrap();
        acceptor.read_tls(&mut &hello[..]).unwrap();
        let accepted = acceptor.accept().ok().flatten().unwrap();
        let offered = [NamedGroup::X25519MLKEM768, NamedGroup::X25519];
        assert_eq!(accepted.client_hello().named_groups(), Some(&offered[..]));
    }
}
