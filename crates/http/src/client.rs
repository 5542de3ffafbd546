//! How a node calls out over HTTP: only to the host that it was told, and saying nothing about itself.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ureq::Agent;
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::transport::DefaultConnector;

use crate::look_up::LastAnswer;

/// For each of a look-up and a connection, so that an address which drops packets soon gives way to the next.
const DIAL_TIME_MAX: Duration = Duration::from_secs(5);
const IDLE_CONNECTIONS_A_HOST: usize = 16;

/// The system's, or those in `SSL_CERT_FILE`. Without HTTPS it loads none.
pub fn root_certificates(uses_https: bool) -> io::Result<RootCerts> {
    let found = if uses_https { rustls_native_certs::load_native_certs().certs } else { Vec::new() };
    if uses_https && found.is_empty() {
        return Err(io::Error::other(
            "HTTPS needs root certificates: install ca-certificates, or set SSL_CERT_FILE",
        ));
    }
    Ok(found.iter().map(|root| Certificate::from_der(root).to_owned()).into())
}

/// Refuses an address to which secrets would travel in the clear. Returns whether it uses HTTPS.
pub fn check_confidential(url: &str) -> io::Result<bool> {
    let is_loopback = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    };
    let parsed = url.parse::<Uri>().unwrap_or_default();
    match (parsed.scheme_str(), parsed.host()) {
        (Some("https"), Some(_)) => Ok(true),
        (Some("http"), Some(host)) if is_loopback(host) => Ok(false),
        _ => Err(io::Error::other(format!("{url} must begin with https://, or with http:// on loopback"))),
    }
}

/// It follows no redirect and uses no proxy, and no status is an error to it.
pub fn agent(roots: RootCerts, call_time_max: Duration) -> Agent {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = Agent::config_builder()
        .tls_config(
            TlsConfig::builder().root_certs(roots).unversioned_rustls_crypto_provider(provider).build(),
        )
        .timeout_global(Some(call_time_max))
        .timeout_resolve(Some(DIAL_TIME_MAX))
        .timeout_connect(Some(DIAL_TIME_MAX))
        .max_idle_connections_per_host(IDLE_CONNECTIONS_A_HOST)
        .max_idle_connections(4 * IDLE_CONNECTIONS_A_HOST)
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .user_agent("")
        .accept("")
        .build();
    Agent::with_parts(config, DefaultConnector::new(), LastAnswer)
}

/// Whether an [`agent`] had connected when its time ran out, so that the request may have had its effect.
pub fn is_unanswered(error: &ureq::Error) -> bool {
    matches!(error, ureq::Error::Timeout(ureq::Timeout::Global))
}
