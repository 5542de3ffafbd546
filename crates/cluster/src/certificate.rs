//! The one certificate under which all of a cluster's nodes end `wss`.

use std::path::Path;

use anyhow::Result;
use postern_net::{CertificateFiles, write_secret};

use crate::Node;

/// The files in the cluster's folder. Unless they are there, it makes a self-signed pair.
pub(crate) fn provide(dir: &Path, nodes: &[Node]) -> Result<CertificateFiles> {
    let files = CertificateFiles { certificate: dir.join("wss.crt"), key: dir.join("wss.key") };
    if !files.certificate.exists() && !files.key.exists() {
        let mut names = Vec::from_iter(nodes.iter().map(|node| node.address.ip().to_string()));
        names.dedup();
        names.push("localhost".into());
        let pair = rcgen::generate_simple_self_signed(names)?;
        write_secret(&files.key, pair.signing_key.serialize_pem().as_bytes())?;
        write_secret(&files.certificate, pair.cert.pem().as_bytes())?;
    }
    files.check()?;
    Ok(files)
}
