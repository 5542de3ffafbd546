//! The console's guards, over plain HTTP.

use std::io::Write;

use serde_json::{Value, json};
use ureq::http::Response;
use ureq::{Agent, Body};

use crate::support::{Desk, POSTERN, Running, text};

pub(crate) fn agent() -> Agent {
    Agent::config_builder().http_status_as_error(false).proxy(None).build().into()
}

fn post(url: String, headers: &[(&str, &str)], body: Value) -> Response<Body> {
    let request =
        headers.iter().fold(agent().post(url), |request, (name, value)| request.header(*name, *value));
    request.send_json(body).unwrap()
}

#[test]
fn only_the_holder_of_a_fresh_link_acts_and_only_from_the_consoles_own_pages() {
    let desk = Desk::with_devices(&["a"]);
    let mut console = Running::start(desk.command("console --json"));
    let link = console.next_object();
    let (origin, token) = text(&link["url"]).split_once("/#login=").unwrap();
    assert!(origin.starts_with("http://127.0.0.1:"));
    let log_in = |token: &str| post(format!("{origin}/console/login"), &[], json!({"token": token}));
    let ask = |headers: &[(&str, &str)], path| {
        post(format!("{origin}/v1/{path}"), headers, json!({"devices": ["a"], "dry_run": true})).status()
    };

    let page = agent().get(origin).call().unwrap();
    assert!(page.headers()["content-security-policy"].to_str().unwrap().starts_with("default-src 'none'"));
    assert_eq!(agent().get(format!("{origin}/console/overview")).call().unwrap().status(), 401);
    assert_eq!(ask(&[("Authorization", &format!("Bearer {token}"))], "revoke"), 401);
    assert_eq!(log_in("wrong").status(), 401);

    let session: Value = log_in(token).body_mut().read_json().unwrap();
    assert_eq!(log_in(token).status(), 401);
    let bearer = format!("Bearer {}", text(&session["token"]));
    let own = ("Authorization", bearer.as_str());
    assert_eq!(ask(&[own, ("Origin", origin)], "revoke"), 200);
    assert_eq!(ask(&[own, ("Origin", "http://other.invalid")], "revoke"), 403);
    assert_eq!(ask(&[own, ("Host", "other.invalid")], "revoke"), 403);
    assert_eq!(ask(&[own], "authority/backup"), 404);
    assert_eq!(ask(&[own], "operators"), 404);

    post(format!("{origin}/console/logout"), &[own], Value::Null);
    assert_eq!(ask(&[own], "revoke"), 401);
    let mut log_in_anew = |earlier: &str| {
        writeln!(console.child.stdin.as_ref().unwrap()).unwrap();
        let link = json!({"token": text(&console.next_object()["url"]).split_once('=').unwrap().1});
        let mut answer = post(format!("{origin}/console/login"), &[("Authorization", earlier)], link);
        format!("Bearer {}", text(&answer.body_mut().read_json::<Value>().unwrap()["token"]))
    };
    let second = log_in_anew(&bearer);
    assert_eq!(ask(&[("Authorization", &second)], "revoke"), 200);
    let third = log_in_anew(&second);
    assert_eq!([second, third].map(|it| ask(&[("Authorization", &it)], "revoke")), [401, 200]);
}

#[test]
fn a_console_that_began_in_the_background_gives_a_link_once_it_is_in_front() {
    let desk = Desk::with_devices(&[]);
    desk.write("job", format!("set -m\n{POSTERN} console --json &\nread -r\nfg\n"));
    let mut terminal = desk.command_of("script".as_ref(), "--quiet --flush /dev/null --command");
    terminal.arg("bash job");
    let mut terminal = Running::start(terminal);
    while !terminal.next_line().contains("#login=") {}
    // The shell reads the first Enter.
    write!(terminal.child.stdin.as_ref().unwrap(), "\n\n").unwrap();
    while !terminal.next_line().contains("#login=") {}
}
