//! How a node calls out over HTTP: only to the host that it was told, and saying nothing about itself.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ureq::Agent;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::transport::DefaultConnector;

use crate::look_up::LastAnswer;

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

/// It follows no redirect and uses no proxy, and no status is an error to it.
pub fn agent(roots: RootCerts, call_time_max: Duration) -> Agent {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = Agent::config_builder()
        .tls_config(
            TlsConfig::builder().root_certs(roots).unversioned_rustls_crypto_provider(provider).build(),
        )
        .timeout_global(Some(call_time_max))
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .user_agent("")
        .accept("")
        .build();
    Agent::with_parts(config, DefaultConnector::new(), LastAnswer)
}
