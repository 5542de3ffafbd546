//! The key by which push services know the bridge (VAPID, RFC 8292). A subscription is bound to it.

use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{Signature, SigningKey};
use p256::elliptic_curve::Generate;
use serde_json::json;

use crate::Origin;

/// Services refuse one that is over or more than a day ahead, so this leaves the most room for a wrong clock.
const SIGNATURE_LIFE: Duration = Duration::from_secs(12 * 3_600);
/// Apple asks for at most one new token an hour. Signatures are deterministic, so all bridges send the same for this long.
const TOKEN_PERIOD_S: u64 = 2 * 3_600;

/// Its file holds the private key in base64url, as other tools for Web Push print it.
pub struct VapidKey(SigningKey);

impl VapidKey {
    pub fn read(path: &Path) -> Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let key = BASE64.decode(text.trim()).ok().and_then(|bytes| SigningKey::from_slice(&bytes).ok());
        key.map(Self).with_context(|| format!("{} holds no VAPID key", path.display()))
    }

    /// It never replaces a key, which would end every subscription.
    pub fn read_or_make(path: &Path) -> Result<Self> {
        if !path.try_exists()? {
            let text = BASE64.encode(SigningKey::generate().to_bytes()) + "\n";
            postern_net::write_secret(path, text.as_bytes())?;
        }
        Self::read(path)
    }

    /// What a phone subscribes with, as `applicationServerKey`.
    pub fn public(&self) -> String {
        BASE64.encode(self.0.verifying_key().to_sec1_point(false))
    }

    pub(crate) fn authorization(&self, service: &Origin, contact: &Contact) -> Result<String> {
        let expiry = (UNIX_EPOCH.elapsed()? + SIGNATURE_LIFE).as_secs().next_multiple_of(TOKEN_PERIOD_S);
        let claims = json!({"aud": service.to_string(), "exp": expiry, "sub": contact.0});
        let signed =
            [json!({"typ": "JWT", "alg": "ES256"}), claims].map(|it| BASE64.encode(it.to_string())).join(".");
        let signature: Signature = self.0.sign(signed.as_bytes());
        Ok(format!("vapid t={signed}.{}, k={}", BASE64.encode(signature.to_bytes()), self.public()))
    }
}

/// How a push service can reach the operator.
#[derive(Clone)]
pub struct Contact(String);

impl FromStr for Contact {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let rest = text.strip_prefix("mailto:").or(text.strip_prefix("https://"));
        let rest = rest.filter(|rest| !rest.is_empty() && !rest.contains(char::is_whitespace));
        let rest = rest.ok_or("write it like mailto:ops@example.org or https://example.org")?;
        if rest.split(['@', '/', ':']).any(|part| part.eq_ignore_ascii_case("localhost")) {
            return Err("push services cannot reach localhost, and Apple's refuses every push that names it");
        }
        Ok(Self(text.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_contact_at_localhost_is_refused() {
        let contacts = ["mailto:ops@localhost", "https://Localhost:8443/", "mailto:ops@example.org"];
        assert_eq!(contacts.map(|it| it.parse::<Contact>().is_ok()), [false, false, true]);
    }

    #[test]
    fn pushes_share_a_token() {
        let key = VapidKey(SigningKey::generate());
        let (service, contact) = ("https://push.example.org".parse().unwrap(), Contact("mailto:a@b".into()));
        let token = |()| {
            std::thread::sleep(Duration::from_secs(1));
            key.authorization(&service, &contact).unwrap()
        };
        // A period may end between two of them.
        let [first, second, third] = [(); 3].map(token);
        assert!(first == second || second == third);
    }
}
