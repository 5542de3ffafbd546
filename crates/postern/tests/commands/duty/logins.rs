//! Who gets in, and what the desk refuses to start with. None of it needs a gateway.

use serde_json::{Value, json};

use super::post::Post;
use super::provider::{Provider, fields};
use crate::support::{Desk, column, text};

#[test]
fn it_refuses_to_start_where_the_history_could_be_read() {
    let post = Post::beside(Desk::bare());
    let good = "desk --listen 127.0.0.1:0 --dir desk --key-file desk.key --gateway http://127.0.0.1:1 --token-file tokens"
        .replace("127.0.0.1:1", &post.gateway_address.to_string());
    let start = |good_part, bad_part| post.net.run(&good.replace(good_part, bad_part)).exits(2);
    start("127.0.0.1:0", "0.0.0.0:0").says("needs TLS");
    start("http://", "ftp://").says("https://");
    start("--dir desk", "--dir .").says("outside --dir");
    start("desk.key", "none.key").says("openssl rand");
    start("desk.key", "tokens").says("64 hexadecimal digits");
    start("tokens", "tokens --consumer other").says("no token");
    start("tokens", "tokens --login-for 3d").says("at most 24h");

    post.start_desk("--dir desk");
    start("desk", "desk").says("another desk");
    post.kill_desk();
    post.net.write_secret("other.key", &"77".repeat(32));
    start("desk.key", "other.key").says("another key");
}

#[test]
fn a_login_is_ended_at_once_by_a_command_or_by_another_officer() {
    let post = Post::beside(Desk::bare());
    post.start_desk("--dir desk");
    let (dana, rita) = (post.officer("Dana"), post.officer("Rita --mission ridge"));
    post.net.run("desk officer add DANA --dir desk").exits(2).says("listed already");
    assert_eq!(column(&post.net.list("desk officer list --dir desk"), "name"), ["Dana", "Rita"]);
    assert!(!post.net.read("desk/officers.toml").contains(&dana.token));
    let status = |officer: &super::post::Officer| officer.try_call("/v1/entries", None).unwrap().0;
    let claim = json!({"name": "Dana", "token": rita.token});
    assert_eq!((status(&rita), rita.try_call("/v1/login", Some(&claim)).unwrap().0), (401, 403));

    assert!(dana.log_in() && rita.log_in());
    let [first, second] = [0, 1].map(|index| dana.get("/v1/news")["on_duty"][index]["id"].clone());
    assert_eq!(rita.post(&format!("/v1/logins/{first}/end"), json!({})).0, 403);
    assert_eq!(dana.post(&format!("/v1/logins/{second}/end"), json!({})).0, 200);
    assert_eq!((status(&dana), status(&rita)), (200, 401));
    post.net.json("desk officer logout dana --dir desk");
    assert!(status(&dana) == 401 && dana.log_in());
    post.net.json("desk officer remove dana --dir desk");
    assert!(status(&dana) == 401 && !dana.log_in());
}

#[test]
fn a_provider_lets_in_only_the_listed_on_a_fresh_and_true_token() {
    let (post, provider) = (Post::beside(Desk::bare()), Provider::start());
    post.start_desk(&provider.options(&post.url()));
    post.net.json("desk officer add Dana --subject s1 --dir desk");
    post.net.json("desk officer add ridge-duty --group duty --mission ridge --dir desk");
    let agent = ureq::Agent::config_builder()
        .http_status_as_error(false)
        .max_redirects(0)
        .proxy(None)
        .build()
        .new_agent();
    let call = |path: &str, body: &Value| -> Value {
        agent.post(format!("{}{path}", post.url())).send_json(body).unwrap().body_mut().read_json().unwrap()
    };
    let visit = |claims: Value| {
        *provider.claims.lock().unwrap() = claims;
        let departure = call("/v1/login/provider", &json!({}));
        let back = agent.get(text(&departure["url"])).call().unwrap();
        let query = fields(back.headers()["location"].to_str().unwrap().split_once('?').unwrap().1);
        json!({"secret": departure["secret"], "code": query["code"]})
    };
    let log_in = |claims| call("/v1/login", &visit(claims));

    assert_eq!(log_in(json!({"sub": "s1"}))["name"], "Dana");
    let member = log_in(json!({"sub": "s2", "preferred_username": "Eve", "groups": ["staff", "duty"]}));
    assert_eq!((&member["name"], &member["missions"]), (&json!("Eve"), &json!(["ridge"])));
    assert_eq!(log_in(json!({"sub": "s3", "groups": ["staff"]}))["code"], "not_listed");
    let flaws =
        [("forged", json!(true)), ("aud", json!("other")), ("nonce", json!("other")), ("exp", json!(1))];
    let more = [("iss", json!("https://other.example")), ("auth_time", json!(1)), ("auth_time", Value::Null)];
    for (claim, value) in flaws.into_iter().chain(more) {
        assert_eq!(log_in(json!({"sub": "s1", claim: value}))["code"], "provider_failed", "{claim}");
    }

    let (own, mut stolen) = (visit(json!({"sub": "s1"})), visit(json!({"sub": "s1"})));
    stolen["secret"] = own["secret"].clone();
    assert_eq!(call("/v1/login", &stolen)["code"], "provider_failed");
    assert_eq!([(); 2].map(|()| call("/v1/login", &own)["token"].is_string()), [true, false]);
}
