//! The authority's backups. The content is encrypted as a payload is, and HPKE wraps its key for each reader.

use postern_wire::{PublicKey, SigningKey};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use zeroize::Zeroizing;

use crate::{PayloadKey, SealError};

const INFO: &[u8] = b"postern/1/backup";

impl PayloadKey {
    pub fn wrap_for_backup(&self, reader: PublicKey) -> Result<Vec<u8>, SealError> {
        let reader = HpkePublicKey(reader.link_key().ok_or(SealError::BadKey)?.into());
        let (enc, wrapped) = HPKE.seal(INFO, &[], self.as_bytes(), &reader).map_err(|_| SealError::BadKey)?;
        Ok([enc.0, wrapped].concat())
    }

    pub fn unwrap_from_backup(wrapped: &[u8], reader: &SigningKey) -> Result<Self, SealError> {
        let (enc, wrapped) = wrapped.split_at_checked(32).ok_or(SealError::Unopenable)?;
        let (enc, secret) = (EncapsulatedSecret(enc.into()), reader.link_secret().to_vec().into());
        let key = HPKE.open(&enc, INFO, &[], wrapped, &secret).map_err(|_| SealError::Unopenable)?;
        Zeroizing::new(key)[..].try_into().map(Self::from_bytes).map_err(|_| SealError::Unopenable)
    }
}
