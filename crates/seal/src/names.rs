use aws_lc_rs::aead::{Aad, NONCE_LEN, Nonce};
use aws_lc_rs::hmac;
use bytes::Bytes;
use postern_wire::{DeviceId, Entropy, Message, MissionTag, pb};
use zeroize::Zeroizing;

use crate::{SealError, aes_gcm};

const PADDED_TO: usize = 32;
const END_MARK: u8 = 0x80;

/// Each kind of text has a key of its own, so that one cannot pass for another.
struct Labels {
    key: &'static [u8],
    nonce: &'static [u8],
}

const NAME: Labels = Labels { key: b"postern/1/name-key", nonce: b"postern/1/name-nonce" };
const DOSSIER: Labels = Labels { key: b"postern/1/dossier-key", nonce: b"postern/1/dossier-nonce" };
const MISSIONS: Labels = Labels { key: b"postern/1/missions-key", nonce: b"postern/1/missions-nonce" };
const SLIP: Labels = Labels { key: b"postern/1/slip-key", nonce: b"postern/1/slip-nonce" };
const MISSION_TAG_LABEL: &[u8] = b"postern/1/mission-tag";

/// Hides names from relays. The authority and every device of a network share one. The authority has
/// another for dossiers, which devices must not read either, and each device one for the slips of its files.
#[derive(Clone)]
pub struct NamesKey(Zeroizing<[u8; 32]>);

impl NamesKey {
    pub fn generate(entropy: &mut Entropy) -> Self {
        Self::from_bytes(entropy.bytes())
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, SealError> {
        bytes.try_into().map(Self::from_bytes).map_err(|_| SealError::BadKey)
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// The same device and name always give the same bytes, so that replicas agree.
    pub fn seal(&self, device: DeviceId, name: &str) -> Bytes {
        self.seal_as(&NAME, device, name.as_bytes())
    }

    pub fn open(&self, device: DeviceId, sealed: &[u8]) -> Result<String, SealError> {
        String::from_utf8(self.open_as(&NAME, device, sealed)?).map_err(|_| SealError::Unopenable)
    }

    pub fn seal_missions(&self, device: DeviceId, names: Vec<String>) -> Bytes {
        self.seal_as(&MISSIONS, device, &pb::MissionNames { names }.encode_to_vec())
    }

    pub fn open_missions(&self, device: DeviceId, sealed: &[u8]) -> Result<Vec<String>, SealError> {
        let missions = pb::MissionNames::decode(&self.open_as(&MISSIONS, device, sealed)?[..]);
        missions.map(|missions| missions.names).map_err(|_| SealError::Unopenable)
    }

    /// `name` must be spelled as the authority has stored it.
    pub fn mission_tag(&self, name: &str) -> MissionTag {
        let digest = self.derive(&[MISSION_TAG_LABEL, name.as_bytes()]);
        MissionTag(std::array::from_fn(|index| digest.as_ref()[index]))
    }

    pub fn seal_dossier(&self, subject: DeviceId, dossier: &pb::Dossier) -> Bytes {
        self.seal_as(&DOSSIER, subject, &dossier.encode_to_vec())
    }

    pub fn open_dossier(&self, subject: DeviceId, sealed: &[u8]) -> Result<pb::Dossier, SealError> {
        pb::Dossier::decode(&self.open_as(&DOSSIER, subject, sealed)?[..]).map_err(|_| SealError::Unopenable)
    }

    pub fn seal_slip(&self, device: DeviceId, slip: &[u8]) -> Bytes {
        self.seal_as(&SLIP, device, slip)
    }

    pub fn open_slip(&self, device: DeviceId, sealed: &[u8]) -> Result<Vec<u8>, SealError> {
        self.open_as(&SLIP, device, sealed)
    }

    fn seal_as(&self, labels: &Labels, device: DeviceId, plain: &[u8]) -> Bytes {
        let digest = self.derive(&[labels.nonce, &device.0, plain]);
        let nonce: [u8; NONCE_LEN] = std::array::from_fn(|index| digest.as_ref()[index]);
        let mut text = [plain, &[END_MARK]].concat();
        text.resize(text.len().next_multiple_of(PADDED_TO), 0);
        self.cipher(labels)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(device.0), &mut text)
            .expect("the text is far below the cipher's limit");
        [&nonce[..], &text].concat().into()
    }

    fn open_as(&self, labels: &Labels, device: DeviceId, sealed: &[u8]) -> Result<Vec<u8>, SealError> {
        let (nonce, text) = sealed.split_first_chunk().ok_or(SealError::Unopenable)?;
        let mut text = text.to_vec();
        let padded = self
            .cipher(labels)
            .open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(device.0), &mut text)
            .map_err(|_| SealError::Unopenable)?;
        let end = padded.iter().rposition(|byte| *byte == END_MARK).ok_or(SealError::Unopenable)?;
        Ok(padded[..end].to_vec())
    }

    fn cipher(&self, labels: &Labels) -> aws_lc_rs::aead::LessSafeKey {
        aes_gcm(self.derive(&[labels.key]).as_ref())
    }

    fn derive(&self, parts: &[&[u8]]) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.as_bytes()), &parts.concat())
    }
}
