use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use prost::Message;

use crate::{Hash, KnownNodes, SigningKey, WireError, pb};

const PREFIX: &str = "postern1";

impl pb::Invite {
    pub fn to_text(&self) -> String {
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(self.encode_to_vec()))
    }

    /// White space is ignored, since mail and chat programs wrap long lines.
    pub fn from_text(text: &str) -> Result<Self, WireError> {
        let text: String = text.split_whitespace().collect();
        // A link to the web app has it as its fragment.
        let text = text.split_once('#').map_or(&*text, |(_, fragment)| fragment);
        let bytes = text.strip_prefix(PREFIX).and_then(|rest| URL_SAFE_NO_PAD.decode(rest).ok());
        bytes.and_then(|bytes| Self::decode(&bytes[..]).ok()).ok_or(WireError::Malformed("invite"))
    }

    /// A relay's first placement must follow from these too. The root key's cards may name no nodes, or replaced ones.
    ///
    /// They do not stand in for those cards, since a seized leader may have made the invite.
    pub fn nodes(&self) -> Option<KnownNodes> {
        Some(KnownNodes { signer: self.signer, digest: Hash::parse(&self.nodes).ok()?, ..Default::default() })
    }

    /// The key that signs the enrolment. The authority keeps only its public half.
    pub fn key(&self) -> Result<SigningKey, WireError> {
        self.secret[..].try_into().map(SigningKey::from_seed).map_err(|_| WireError::Malformed("invite"))
    }
}
