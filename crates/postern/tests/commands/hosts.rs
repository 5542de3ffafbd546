//! Nodes on hosts as operators set them up: with DNS names, two address families and systemd's sandbox.

use std::fs::File;
use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream};
use std::process::Command;

use postern_cluster::{Node, Role, reserve_address, toml};
use socket2::{Domain, Socket, Type};

use crate::support::{Desk, POSTERN, Running, column, eventually, text};

const RUN_SPARE: &str = "relay run --dir spare --metrics 127.0.0.1:0";

/// Makes the folder of the relay `spare`, and returns its port.
fn invite_spare(desk: &Desk, host: &str) -> u16 {
    let port = reserve_address().unwrap().port();
    let added = desk.json(&format!("relay add spare --zone north --address {host}:{port}"));
    let mut init = Running::start(desk.command("relay init --dir spare --invite -"));
    writeln!(init.child.stdin.take().unwrap(), "{}", text(&added["invite"])).unwrap();
    assert!(init.child.wait().unwrap().success());
    port
}

fn authorities(desk: &Desk) -> Vec<Node> {
    desk.cluster().nodes().into_iter().filter(|node| node.role == Role::Authority).collect()
}

fn route_spare(desk: &Desk, detour: impl Fn(SocketAddr) -> String) {
    let route = |node: &Node| (node.address.to_string(), detour(node.address).into());
    let mut config: toml::Table = desk.read("spare/relay.toml").parse().unwrap();
    config.insert("routes".into(), authorities(desk).iter().map(route).collect::<toml::Table>().into());
    desk.write("spare/relay.toml", config.to_string());
}

fn await_spare(desk: &Desk) {
    eventually("it has enrolled", || column(&desk.list("relay list"), "state") == ["active"; 4]);
}

fn start_logged(desk: &Desk, mut command: Command) -> Running {
    command.current_dir(desk.path("")).stderr(File::create(desk.path("log")).unwrap());
    Running::start(command)
}

/// Runs `postern` after `mount`, which no other process sees.
fn after_mounting(mount: &str, line: &str) -> Command {
    let mut command = Command::new("unshare");
    let script = format!("mount {mount} && exec {POSTERN} {line}");
    command.args(["--mount", "--pid", "--kill-child", "sh", "-c", &script]);
    command
}

#[test]
fn a_relay_takes_its_invite_from_standard_input_and_its_worker_starts_without() {
    let desk = Desk::with_devices(&[]);
    let added = desk.json(&format!("relay add spare --zone north --address {}", reserve_address().unwrap()));
    desk.run(&format!("{RUN_SPARE} --invite -")).exits(2).says("invite");
    let mut spare = Running::start(desk.command(&format!("{RUN_SPARE} --invite -")));
    writeln!(spare.child.stdin.take().unwrap(), "{}", text(&added["invite"])).unwrap();
    await_spare(&desk);
}

#[test]
fn a_relay_says_when_its_dials_keep_failing() {
    let (desk, nobody) = (Desk::with_devices(&[]), reserve_address().unwrap().to_string());
    invite_spare(&desk, "127.0.0.1");
    route_spare(&desk, |_| nobody.clone());
    let _spare = start_logged(&desk, desk.command(RUN_SPARE));
    let tells = |line: &str| ["cannot connect", &nobody, "refused"].iter().all(|words| line.contains(words));
    eventually("the log names the address and the cause", || desk.read("log").lines().any(tells));
}

#[test]
#[ignore = "needs root, to have a capability and to drop it"]
fn dev_off_loopback_allows_the_weak_fence_only_for_want_of_the_full_one_and_says_so() {
    for (capability, is_weak) in [("+net_admin", false), ("-net_admin", true)] {
        let (desk, mut command) = (Desk::bare(), Command::new("setpriv"));
        command.args(["--bounding-set", capability, POSTERN, "dev", "--dir", "net", "--host", "0.0.0.0"]);
        let _dev = start_logged(&desk, command);
        eventually("a relay is started", || desk.path("net/relay-north-0/log").exists());
        let config: toml::Table = desk.read("net/relay-north-0/relay.toml").parse().unwrap();
        assert_eq!(config.get("allow_weak_fence") == Some(&true.into()), is_weak);
        assert_eq!(desk.read("log").contains("have only the weak fence"), is_weak);
    }
}

#[test]
fn the_units_have_users_of_their_own_and_can_read_the_boot_id() {
    let relay = include_str!("../../../../packaging/systemd/postern-relay.service");
    let authority = include_str!("../../../../packaging/systemd/postern-authority.service");
    let setting = |unit: &'static str, name| unit.lines().find_map(|line| line.strip_prefix(name));
    assert_ne!(setting(relay, "User=").unwrap(), setting(authority, "User=").unwrap());
    assert_eq!([relay, authority].map(|unit| setting(unit, "ProcSubset=")), [None, None]);
}

#[test]
#[ignore = "needs root"]
fn a_node_that_cannot_read_the_boot_id_says_so() {
    let desk = Desk::with_devices(&[]);
    desk.cluster().kill("authority-west").unwrap();
    let command =
        after_mounting("-t proc -o subset=pid proc /proc", "authority run --dir net/authority-west");
    let _west = start_logged(&desk, command);
    eventually("the log names the setting", || desk.read("log").contains("ProcSubset"));
}

#[test]
#[ignore = "needs root, and IPv6 on loopback"]
fn a_name_with_a_silent_ipv6_address_is_reached_and_a_named_relay_listens_for_both_families() {
    let desk = Desk::with_devices(&[]);
    let silence = |node: &Node| {
        let address = SocketAddr::from((Ipv6Addr::LOCALHOST, node.address.port()));
        let socket = Socket::new(Domain::IPV6, Type::STREAM, None).unwrap();
        // The kernel ignores callers once the queue of a listener is full.
        socket.bind(&address.into()).and_then(|()| socket.listen(0)).unwrap();
        (socket, TcpStream::connect(address).unwrap())
    };
    let _silent: Vec<_> = authorities(&desk).iter().map(silence).collect();
    let port = invite_spare(&desk, "relay.localhost");
    route_spare(&desk, |address| format!("both.localhost:{}", address.port()));
    desk.write("hosts", "::1 both.localhost\n127.0.0.1 both.localhost\n");

    let _spare = start_logged(&desk, after_mounting("--bind hosts /etc/hosts", RUN_SPARE));
    await_spare(&desk);
    TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
    TcpStream::connect((Ipv6Addr::LOCALHOST, port)).unwrap();
}
