//! A restriction that no leader has served, as its operator signs it for nodes and relays to keep.

use postern_wire::{Hash, NetworkId, PublicKey, RequestId, SigningKey, Time, pb};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{FirstTargets, Request, Role};

const KIND: &str = "kept-request";
/// More than [`Request::words`] ever gives.
const WORDS_BYTES_MAX: usize = 1_024;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SignedRequest {
    /// Random, so that a second theft's request is never taken for the first one's.
    pub nonce: RequestId,
    /// By the operator's clock, in UTC.
    pub asked_at: Time,
    pub words: String,
    pub first_targets: FirstTargets,
    pub role: Role,
    /// See [`Request::into_frames_once`].
    pub once: Option<RequestId>,
    /// Absent where it is too long to be kept.
    pub request: Option<Request>,
}

impl SignedRequest {
    pub fn new(request: Request, once: Option<RequestId>, nonce: RequestId, asked_at: Time) -> Self {
        let (words, first_targets, role) = (request.words(), request.first_targets(), request.role());
        Self { nonce, asked_at, words, first_targets, role, once, request: Some(request) }
    }

    /// No other key's request can have it.
    pub fn id(key: PublicKey, nonce: RequestId) -> RequestId {
        RequestId(Hash::of(&[b"postern/1/operation-id", &key.0, &nonce.0]).first_half())
    }

    /// As a node takes it. The signed bytes are the key, the signature and then this in JSON.
    pub fn sign(&self, key: &SigningKey, network: NetworkId) -> pb::KeptRequest {
        let content = json(self);
        let signed = [&key.public().0[..], &key.sign_as(KIND, network, &[&content]), &content].concat();
        let mut gist = self.request.clone();
        gist.iter_mut().for_each(|it| it.set_id(RequestId::default()));
        // Keyed, so that a relay cannot try names.
        let topic = Hash::of(&[b"postern/1/topic", key.seed(), &json(&(&self.words, self.once, gist))]);
        let id = Self::id(key.public(), self.nonce).to_bytes();
        pb::KeptRequest { id, topic: topic.to_bytes(), signed: signed.into(), ..Default::default() }
    }

    /// With the key that has signed it. Its words, its targets and its role are those of its request, if it has that.
    pub fn verify(signed: &[u8], network: NetworkId) -> Option<(PublicKey, Self)> {
        let (key, rest) = signed.split_first_chunk().map(|(key, rest)| (PublicKey(*key), rest))?;
        let (signature, content) = rest.split_first_chunk::<64>()?;
        key.verifies_as(KIND, network, &[content], signature).then_some(())?;
        let mut this: Self = serde_json::from_slice(content).ok()?;
        if let Some(request) = &this.request {
            (this.words, this.role) = request.cuts_off().then(|| (request.words(), request.role()))?;
            this.first_targets = request.first_targets();
        }
        let FirstTargets { targets, has_more } = this.first_targets;
        this.first_targets = FirstTargets::of(targets.into_iter());
        this.first_targets.has_more |= has_more;
        (this.words.len() <= WORDS_BYTES_MAX && this.role.covers(Role::Revoker)).then_some((key, this))
    }
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("requests have only text keys")
}

/// What a command needs to leave a restriction with relays while no node answers.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Keepers {
    /// Such requests are encrypted to it. It never changes.
    pub reader: PublicKey,
    pub relays: Vec<Keeper>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Keeper {
    pub name: String,
    pub address: String,
    pub key: PublicKey,
}

/// A restriction that was kept, and has been neither repeated nor given up.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HeldUp {
    #[schema(value_type = String)]
    pub id: RequestId,
    pub operator: String,
    /// Such as `revoke device ben`. A long one is cut short.
    pub what: String,
    /// Nothing is delivered to anyone, since the authority cannot tell whom it means. Giving it up ends only that.
    /// If it also holds the mail of some, it stays listed, and giving it up again frees that mail.
    #[serde(default = "as_in_release_0_6")]
    pub closes_everything: bool,
}

fn as_in_release_0_6() -> bool {
    true
}
