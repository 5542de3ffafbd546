//! Judges a certificate's chain as a phone's browser would.

use std::sync::LazyLock;

use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, Error, RootCertStore};

use crate::transport::tls::PROVIDER;

/// The machine's roots stand in for those of the phones.
pub(super) static MACHINES_ROOTS: LazyLock<RootCertStore> = LazyLock::new(|| {
    #[cfg_attr(not(target_os = "linux"), expect(unused_mut))]
    let mut roots = RootCertStore::empty();
    #[cfg(target_os = "linux")]
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
});

/// Why a phone that trusts these roots, and any root in the chain itself, would refuse the chain.
pub(super) fn flaw(chain: &[CertificateDer], known_roots: &RootCertStore) -> Option<String> {
    let (leaf, issuers) = chain.split_first()?;
    // Whoever uses a self-signed certificate has had the phones accept that very one.
    if is_self_signed(leaf) {
        return flaw_in_dates(leaf).map(|flaw| format!("it {flaw}"));
    }
    // A machine with no roots cannot tell a missing issuer, so it judges the chain up to its last part.
    let last = chain.last().filter(|_| known_roots.is_empty());
    let own_roots = issuers.iter().filter(|it| is_self_signed(it)).chain(last);
    let mut roots = known_roots.clone();
    roots.add_parsable_certificates(own_roots.filter(|it| flaw_in_dates(it).is_none()).cloned());
    let error = verify(leaf, issuers, &roots).err()?;

    let outdated = chain.iter().position(|it| flaw_in_dates(it).is_some());
    match (outdated, error) {
        (Some(0), _) => flaw_in_dates(leaf).map(|flaw| format!("it {flaw}")),
        (Some(at), _) => {
            flaw_in_dates(&chain[at]).map(|flaw| format!("certificate {} of its chain {flaw}", at + 1))
        }
        (None, Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {
            (last != Some(leaf)).then(|| {
                "its chain leads to no root that this machine trusts; add its issuers to the file, \
             and the root too if that is your own"
                    .into()
            })
        }
        (None, error) => Some(error.to_string()),
    }
}

pub(super) fn is_for_another_host(chain: &[CertificateDer], host: &str) -> bool {
    let leaf = chain.first().and_then(|leaf| ParsedCertificate::try_from(leaf).ok());
    leaf.zip(ServerName::try_from(host).ok())
        .is_some_and(|(leaf, host)| verify_server_name(&leaf, &host).is_err())
}

fn verify(leaf: &CertificateDer, issuers: &[CertificateDer], roots: &RootCertStore) -> Result<(), Error> {
    let (leaf, algorithms) =
        (ParsedCertificate::try_from(leaf)?, PROVIDER.signature_verification_algorithms.all);
    verify_server_cert_signed_by_trust_anchor(&leaf, roots, issuers, UnixTime::now(), algorithms)
}

/// rustls checks a certificate's dates before all else, so this needs no roots.
fn flaw_in_dates(certificate: &CertificateDer) -> Option<&'static str> {
    match verify(certificate, &[], &RootCertStore::empty()) {
        Err(Error::InvalidCertificate(CertificateError::ExpiredContext { .. })) => Some("has expired"),
        Err(Error::InvalidCertificate(CertificateError::NotValidYetContext { .. })) => {
            Some("is not valid yet")
        }
        _ => None,
    }
}

fn is_self_signed(certificate: &CertificateDer) -> bool {
    webpki::EndEntityCert::try_from(certificate).is_ok_and(|it| it.issuer() == it.subject())
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd};

    use super::*;

    const VALID: (i32, i32) = (2000, 3000);
    const EXPIRED: (i32, i32) = (2000, 2020);

    type Made = (CertificateDer<'static>, Issuer<'static, KeyPair>);

    fn make(name: &str, (from, until): (i32, i32), by: Option<&Made>) -> Made {
        let (mut draft, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        draft.distinguished_name.push(DnType::CommonName, name);
        (draft.not_before, draft.not_after) = (date_time_ymd(from, 1, 1), date_time_ymd(until, 1, 1));
        if name != "leaf" {
            draft.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        }
        let made = by.map_or_else(|| draft.self_signed(&key), |by| draft.signed_by(&key, &by.1));
        (made.unwrap().der().clone(), Issuer::new(draft, key))
    }

    fn judge(chain: &[&Made], roots: &[&Made]) -> String {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(roots.iter().map(|it| it.0.clone()));
        flaw(&Vec::from_iter(chain.iter().map(|it| it.0.clone())), &store).unwrap_or_default()
    }

    #[test]
    fn every_part_of_a_chain_must_be_in_date() {
        let root = make("root", VALID, None);
        for (leafs, issuers, flaw) in [
            (VALID, VALID, ""),
            (EXPIRED, VALID, "it has expired"),
            ((2990, 3000), VALID, "it is not valid yet"),
            (VALID, EXPIRED, "certificate 2 of its chain has expired"),
        ] {
            let issuer = make("issuer", issuers, Some(&root));
            let leaf = make("leaf", leafs, Some(&issuer));
            assert_eq!(judge(&[&leaf, &issuer], &[&root]), flaw);
            assert_eq!(judge(&[&leaf, &issuer], &[]), flaw);
        }
    }

    #[test]
    fn a_chain_must_lead_to_a_root_of_the_machine_or_its_own() {
        let (root, other) = (make("root", VALID, None), make("other", VALID, None));
        let issuer = make("issuer", VALID, Some(&root));
        let leaf = make("leaf", VALID, Some(&issuer));
        for (chain, trusted) in
            [(&[&leaf][..], &root), (&[&leaf, &other], &root), (&[&leaf, &issuer], &other)]
        {
            assert!(judge(chain, &[trusted]).contains("no root"));
        }
        assert_eq!(judge(&[&leaf, &issuer, &root], &[&other]), "");
        assert_eq!(judge(&[&leaf], &[]), "");
    }

    #[test]
    fn an_expired_part_that_no_phone_needs_is_no_flaw() {
        let (root, former) = (make("root", VALID, None), make("former", EXPIRED, None));
        assert_eq!(judge(&[&make("leaf", VALID, Some(&root)), &former], &[&root]), "");
    }

    #[test]
    fn a_self_signed_certificate_need_only_be_in_date() {
        let root = make("root", VALID, None);
        assert_eq!(judge(&[&make("own", VALID, None)], &[&root]), "");
        assert_eq!(judge(&[&make("own", EXPIRED, None)], &[&root]), "it has expired");
    }
}
