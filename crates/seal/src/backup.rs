//! The authority's backups. The content is encrypted as a payload is, and HPKE wraps its key for each reader.

use postern_wire::{PublicKey, SigningKey};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use zeroize::Zeroizing;

use crate::{PayloadKey, SealError};

const INFO: &[u8] = b"postern/1/backup";

impl PayloadKey {
    pub fn wrap_for_backup(&self, reader: PublicKey) -> Result<Vec<u8>, SealError> {
        seal_once(INFO, self.as_bytes(), reader)
    }

    pub fn unwrap_from_backup(wrapped: &[u8], reader: &SigningKey) -> Result<Self, SealError> {
        let key = Zeroizing::new(open_once(INFO, wrapped, reader)?);
        key[..].try_into().map(Self::from_bytes).map_err(|_| SealError::Unopenable)
    }
}

pub(crate) fn seal_once(info: &[u8], plain: &[u8], reader: PublicKey) -> Result<Vec<u8>, SealError> {
    let reader = HpkePublicKey(reader.link_key().ok_or(SealError::BadKey)?.into());
    let (enc, sealed) = HPKE.seal(info, &[], plain, &reader).map_err(|_| SealError::BadKey)?;
    Ok([enc.0, sealed].concat())
}

pub(crate) fn open_once(info: &[u8], sealed: &[u8], reader: &SigningKey) -> Result<Vec<u8>, SealError> {
    let (enc, sealed) = sealed.split_at_checked(32).ok_or(SealError::Unopenable)?;
    let (enc, secret) = (EncapsulatedSecret(enc.into()), reader.link_secret().to_vec().into());
    HPKE.open(&enc, info, &[], sealed, &secret).map_err(|_| SealError::Unopenable)
}
