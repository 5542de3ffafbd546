pub(crate) mod wake_token {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    use postern_push::Subscription;

    /// From RFC 8291, section 5.
    const KEY: &str =
        "BCVxsr7N_eNgVRqvHtD0zTZsEc6-VV-JvLexhqUzORcxaOzi6-AYWXvTBHm4bjyPjs7Vd8pZGH6SRpkNtoIAiw4";

    /// The input is what is under the base64.
    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let key = BASE64_URL_SAFE_NO_PAD.decode(KEY).unwrap();
        let endpoints = ["https://push.example/a/b?c", "http://[::1]:8080/up"];
        endpoints.map(|endpoint| [&key[..], &[1; 16], endpoint.as_bytes()].concat()).into()
    }

    /// The origin, which the bridge checks, is that of the endpoint, which it calls.
    pub(crate) fn check(data: &[u8]) -> bool {
        let Some(taken) = Subscription::from_token(&BASE64_URL_SAFE_NO_PAD.encode(data)) else {
            return false;
        };
        let endpoint = taken.endpoint.to_string().to_ascii_lowercase();
        let rest = endpoint.strip_prefix(&taken.origin.to_string()).unwrap();
        assert!(["/", ":443/", ":80/"].iter().any(|start| rest.starts_with(start)));
        taken.encrypt(b"wake").is_ok()
    }
}

pub(crate) mod bearer {
    pub(crate) fn samples() -> Vec<Vec<u8>> {
        crate::texts(&["Bearer abc", "bearer   a b"])
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let Ok(value) = data.try_into() else { return false };
        let headers = FromIterator::from_iter([("authorization".parse().unwrap(), value)]);
        let token = postern_rest::Tokens::<()>::borne(&headers);
        token.inspect(|token| assert!(data["bearer ".len()..].ends_with(token.as_bytes()))).is_some()
    }
}
