//! An OpenID Connect provider on loopback, which vouches for whomever the test names.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use postern_wire::Hash;
use serde_json::{Value, json};

type Fields = HashMap<String, String>;

pub(super) struct Provider {
    pub url: String,
    /// They replace those of the next ID token. With `forged`, another key signs it.
    pub claims: Mutex<Value>,
    requests: Mutex<Vec<Option<Fields>>>,
}

fn key(seed: u8) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap()
}

/// As far as these tests' values need it.
pub(super) fn fields(query: &str) -> Fields {
    let plain = |text: &str| text.replace("%3A", ":").replace("%2F", "/");
    query
        .split('&')
        .filter_map(|pair| pair.split_once('='))
        .map(|(name, value)| (name.into(), plain(value)))
        .collect()
}

impl Provider {
    pub(super) fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let provider = Arc::new(Self { url, claims: Mutex::default(), requests: Mutex::default() });
        let serving = provider.clone();
        std::thread::spawn(move || {
            for (stream, provider) in listener.incoming().flatten().zip(std::iter::repeat(serving)) {
                std::thread::spawn(move || provider.serve(&stream));
            }
        });
        provider
    }

    pub(super) fn options(&self, desk_url: &str) -> String {
        format!("--dir desk --oidc-issuer {} --oidc-client-id desk --public-url {desk_url}", self.url)
    }

    fn serve(&self, mut stream: &TcpStream) -> Option<()> {
        let mut reader = BufReader::new(stream);
        let head =
            Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let length =
            head.iter().find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
        let mut body = String::new();
        reader.take(length.unwrap_or(0)).read_to_string(&mut body).ok()?;
        let target = head.first()?.split(' ').nth(1)?;
        let (path, query) = target.split_once('?').unwrap_or((target, &body));
        let (status, body) = self.answer(path, fields(query));
        write!(
            stream,
            "HTTP/1.1 {status}\r\ncontent-type: application/json\r\nconnection: close\r\n\r\n{body}"
        )
        .ok()
    }

    fn answer(&self, path: &str, query: Fields) -> (String, Value) {
        let (url, mut requests) = (&self.url, self.requests.lock().unwrap());
        let body = match path {
            "/.well-known/openid-configuration" => Some(json!({
                "issuer": url,
                "authorization_endpoint": format!("{url}/authorize"),
                "token_endpoint": format!("{url}/token"),
                "jwks_uri": format!("{url}/keys"),
                "response_types_supported": ["code"],
                "subject_types_supported": ["public"],
                "id_token_signing_alg_values_supported": ["EdDSA"],
            })),
            "/keys" => Some(
                json!({"keys": [{"kty": "OKP", "crv": "Ed25519", "x": BASE64.encode(key(1).public_key())}]}),
            ),
            "/authorize" => {
                // Some providers' codes are this long.
                let back = format!(
                    "{}?code={:02000}&state={}",
                    query["redirect_uri"],
                    requests.len(),
                    query["state"]
                );
                requests.push(Some(query));
                return (format!("302 Found\r\nlocation: {back}"), json!({}));
            }
            "/token" => {
                let challenge = BASE64.encode(Hash::of(&[query["code_verifier"].as_bytes()]).0);
                let request = requests[query["code"].parse::<usize>().unwrap()].take();
                let token =
                    request.filter(|it| it["code_challenge"] == challenge).map(|it| self.id_token(&it));
                token.map(|token| json!({"access_token": "a", "token_type": "Bearer", "id_token": token}))
            }
            _ => None,
        };
        body.map_or(("400 Bad Request".into(), json!({"error": "invalid_grant"})), |body| {
            ("200 OK".into(), body)
        })
    }

    fn id_token(&self, request: &Fields) -> String {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        // Unless it is told to ask anew, it goes by a cookie from yesterday.
        let proved_at =
            if request.get("prompt").is_some_and(|it| it == "login") { now } else { now - 86_400 };
        let mut claims = json!({
            "iss": self.url, "aud": "desk", "iat": now, "exp": now + 600, "auth_time": proved_at, "nonce": request["nonce"],
        });
        claims.as_object_mut().unwrap().extend(self.claims.lock().unwrap().as_object().unwrap().clone());
        let signer = key(if claims["forged"] == true { 2 } else { 1 });
        let signed = [json!({"alg": "EdDSA"}), claims].map(|part| BASE64.encode(part.to_string())).join(".");
        format!("{signed}.{}", BASE64.encode(signer.sign(signed.as_bytes())))
    }
}
