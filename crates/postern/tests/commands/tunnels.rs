//! Devices on a network that passes only HTTPS, through a real proxy.

use std::net::TcpStream;
use std::process::Command;

use postern_cluster::{Plan, reserve_address};

use crate::support::{Desk, POSTERN, Running, eventually, payload, text};

#[test]
#[ignore = "needs tinyproxy"]
fn a_phone_behind_a_proxy_joins_collects_and_is_revoked_over_wss() {
    let desk = Desk::bare().with_cluster(&Plan { wss: true, ..Plan::new(POSTERN) });
    desk.cluster().start_all().unwrap();
    let address = reserve_address().unwrap();
    desk.write(
        "proxy.conf",
        format!("Listen {}\nPort {}\nBasicAuth ana hush\n", address.ip(), address.port()),
    );
    let mut tinyproxy = Command::new("tinyproxy");
    tinyproxy.args(["-d", "-c"]).arg(desk.path("proxy.conf"));
    let _proxy = Running::start(tinyproxy);
    eventually("the proxy listens", || TcpStream::connect(address).is_ok());
    let ana = |password: &str, line: &str| {
        format!("--home ana --wss --proxy http://ana:{password}@{address} {line}")
    };

    desk.enrol("hq");
    let join = format!("join {}", text(&desk.json("device add ana --mission red")["invite"]));
    let refused =
        desk.run(&ana("wrong", &format!("--timeout 2s {join}"))).exits(3).says("the proxy answered 40");
    assert!(!refused.stderr.contains("wrong"));
    assert!(!desk.run(&ana("wrong/", &join)).exits(2).says("write the proxy like").stderr.contains("wrong"));
    desk.json(&ana("hush", &join));
    desk.json("grant add --mission red --for 1d");

    desk.send("hq", "ana", "go");
    assert_eq!(Vec::from_iter(desk.list(&ana("hush", "recv")).iter().filter_map(payload)), [b"go"]);
    desk.json(&ana("hush", "send --to hq gone"));
    assert_eq!(desk.collect("hq"), ["gone"]);

    desk.send("hq", "ana", "secret");
    desk.json("revoke --device ana --yes");
    assert!(!desk.run(&ana("hush", "recv")).exits(1).says("revoked").stdout.contains("secret"));
}

#[test]
fn a_relay_names_a_certificate_that_it_cannot_use() {
    let desk = Desk::bare().with_cluster(&Plan { wss: true, ..Plan::new(POSTERN) });
    desk.cluster().start_all().unwrap();
    desk.cluster().kill("relay-north-0").unwrap();
    desk.write("net/wss.crt", "");
    desk.run("relay run --dir net/relay-north-0").exits(1).says("wss.crt for TLS: it holds no certificate");
}
