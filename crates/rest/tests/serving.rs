use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use axum::Extension;
use postern_rest::{Json, Limits, Listen, Tokens};
use serde_json::{Value, json};
use ureq::tls::Certificate;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

#[utoipa::path(post, path = "/echo", request_body = Object, responses((status = 200), (status = 409)))]
async fn echo(Extension(holder): Extension<&'static str>, Json(body): Json<Value>) -> Json<Value> {
    Json(json!([holder, body]))
}

fn plain(address: &str) -> Listen {
    Listen { address: address.parse().unwrap(), tls_cert: None, tls_key: None }
}

fn serve(listen: &Listen) -> String {
    let (server, tokens) = (listen.bind().unwrap(), Tokens::default());
    tokens.add("secret", "desk", None);
    let limits = Limits { body_bytes: 16, requests_per_second: 1_000, requests_at_once: 1 };
    let guarded = OpenApiRouter::new().routes(routes!(echo));
    let routes = postern_rest::router(guarded, OpenApiRouter::new(), tokens, limits);
    let url = server.url().unwrap();
    std::thread::spawn(move || server.run(routes, std::future::pending::<()>()));
    url
}

fn begin(url: &str, text: &str) -> TcpStream {
    let mut socket = TcpStream::connect(url.strip_prefix("http://").unwrap()).unwrap();
    socket.write_all(text.as_bytes()).unwrap();
    socket
}

fn ask(url: &str, line: &str, token: &str, rest: &str) -> (u16, Value) {
    let text = format!("{line} HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer {token}\r\n{rest}");
    let answer = std::io::read_to_string(begin(url, &text)).unwrap();
    (answer[9..12].parse().unwrap(), answer.split_once("\r\n\r\n").unwrap().1.parse().unwrap())
}

const EMPTY: &str = "Content-Length: 2\r\n\r\n{}";

#[test]
fn each_refusal_has_its_code_and_is_in_the_document() {
    let url = serve(&plain("127.0.0.1:0"));
    assert_eq!(ask(&url, "POST /echo", "secret", EMPTY), (200, json!(["desk", {}])));
    let chunked = "Transfer-Encoding: chunked\r\n\r\n11\r\n{               }\r\n";
    for (line, token, rest, status, code) in [
        ("POST /echo", "secre", EMPTY, 401, "unauthorized"),
        ("POST /echo", "", EMPTY, 401, "unauthorized"),
        ("POST /echo", "secret", "Content-Length: 2\r\n\r\n[]", 400, "bad_input"),
        ("POST /echo", "secret", "Content-Length: 1\r\n\r\n{", 400, "bad_input"),
        ("POST /echo", "secret", "Content-Length: 17\r\n\r\n", 413, "too_large"),
        ("POST /echo", "secret", chunked, 413, "too_large"),
        ("GET /echo", "secret", "\r\n", 405, "wrong_method"),
        ("GET /other", "secret", "\r\n", 404, "not_found"),
    ] {
        let (got, body) = ask(&url, line, token, rest);
        assert_eq!((got, &body["code"]), (status, &json!(code)), "{line} {rest}");
    }
    let operation = &ask(&url, "GET /openapi.json", "", "\r\n").1["paths"]["/echo"]["post"];
    assert_eq!(operation["security"], json!([{ "token": [] }]));
    for status in ["400", "401", "408", "409", "413", "429"] {
        assert!(operation["responses"][status]["content"]["application/json"].is_object(), "{status}");
    }
}

#[test]
fn a_connection_carries_many_requests_and_one_too_many_at_once_is_refused() {
    let url = serve(&plain("127.0.0.1:0"));
    let head = "POST /echo HTTP/1.1\r\nAuthorization: bearer secret\r\n";
    let mut slow = begin(&url, &format!("{head}Expect: 100-continue\r\nContent-Length: 2\r\n\r\n"));
    slow.read_exact(&mut [0; 12]).unwrap();
    assert_eq!(ask(&url, "POST /echo", "secret", EMPTY).1["code"], "busy");
    write!(slow, "{{}}{head}Connection: close\r\n{EMPTY}").unwrap();
    assert_eq!(std::io::read_to_string(slow).unwrap().matches("200 OK").count(), 2);
}

#[test]
fn off_loopback_it_needs_tls_and_long_tokens() {
    assert_eq!(plain("0.0.0.0:0").bind().err().map(|error| error.kind()), Some(ErrorKind::InvalidInput));
    assert!(plain("0.0.0.0:0").check_token("secret").is_err());
    assert!(plain("[::1]:0").check_token("secret").is_ok() && plain("[::1]:0").check_token("").is_err());

    let (dir, made) =
        (tempfile::tempdir().unwrap(), rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    let (chain, key) = (dir.path().join("cert.pem"), dir.path().join("key.pem"));
    std::fs::write(&chain, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let url = serve(&Listen { tls_cert: Some(chain), tls_key: Some(key), ..plain("127.0.0.1:0") });
    assert!(url.starts_with("https://"));
    let roots = [Certificate::from_der(made.cert.der()).to_owned()];
    let request = postern_http::agent(roots.into(), Duration::from_secs(60)).post(url + "/echo");
    let mut answer = request.header("authorization", "Bearer secret").send("{}").unwrap();
    assert_eq!(answer.body_mut().read_to_string().unwrap(), r#"["desk",{}]"#);
}
