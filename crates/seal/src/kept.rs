//! An operator's request that relays keep for the authority. HPKE encrypts it, so that they learn no names.

use postern_wire::{PublicKey, SigningKey};

use crate::SealError;
use crate::backup::{open_once, seal_once};

const INFO: &[u8] = b"postern/1/kept-request";

/// HPKE draws its ephemeral key from the operating system, so these bytes differ between two runs of one simulation.
pub fn seal_request(request: &[u8], reader: PublicKey) -> Result<Vec<u8>, SealError> {
    seal_once(INFO, request, reader)
}

pub fn open_request(sealed: &[u8], reader: &SigningKey) -> Result<Vec<u8>, SealError> {
    open_once(INFO, sealed, reader)
}
