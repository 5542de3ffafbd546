//! What applications and scripts do to a device besides its calls: they copy it, share it, move away and are killed.

use std::fs::File;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use postern_device::{
    Client, Delay, Error, Event, Options, Outgoing, SqliteStore, Store, SyncLimits, Synced,
};

use crate::support::*;

const NOW: Duration = Duration::ZERO;

fn send(client: &Client, to: &str, payload: &[u8]) -> postern_device::Result<postern_device::Sent> {
    client.send(Outgoing {
        to: &[to.into()],
        payload,
        valid_for: Duration::from_secs(3600),
        idempotency_key: None,
    })
}

fn sync(client: &Client, collect: bool) -> postern_device::Result<Synced> {
    client.sync(SyncLimits { timeout: PATIENCE, bytes: None, collect })
}

fn recv(phone: &Phone) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_postern"));
    command.arg("--home").arg(&phone.home).args(["--json", "recv"]).env("POSTERN_CONFIRM", "printed");
    command
}

/// The phone, with every relay behind a port that accepts and never answers.
fn out_of_reach(site: &Site, phone: &Phone, silent: &std::net::TcpListener) -> Client {
    let route =
        |node: &postern_cluster::Node| (node.address.to_string(), silent.local_addr().unwrap().to_string());
    let routes = site.cluster.nodes().iter().map(route).collect();
    Client::open(&phone.home, &Options { routes, ..Options::default() }).unwrap()
}

#[test]
fn a_backup_by_the_application_itself_loses_nothing() {
    let site = Site::launch();
    let a = site.a.open();
    send(&a, "b", b"before").unwrap();
    site.a.home.read_dir().unwrap().for_each(|file| _ = std::fs::read(file.unwrap().path()));
    assert_eq!(site.a.run("outbox").lines.len(), 1);
    send(&a, "b", b"after").unwrap();
    assert_eq!(site.a.run("outbox").lines.len(), 2);
}

#[test]
fn a_wipe_is_of_the_folder_that_was_opened() {
    let site = Site::launch();
    let link = site.path("current");
    std::os::unix::fs::symlink(&site.a.home, &link).unwrap();
    let other = site.path("other");
    std::fs::create_dir(&other).unwrap();
    std::os::unix::fs::symlink(&site.b.home, other.join("current")).unwrap();
    std::env::set_current_dir(site.path("")).unwrap();
    let (a, beside) = (Client::open("current".as_ref(), &Options::default()).unwrap(), site.a.open());
    std::env::set_current_dir(other).unwrap();
    a.wipe().unwrap();
    assert!(site.b.home.join("device.db").exists() && !site.a.home.join("device.db").exists());
    for client in [a, beside] {
        assert_eq!((client.outcomes(), client.follow()), (Err(Error::NotJoined), Err(Error::NotJoined)));
    }
    assert!(!site.a.home.join("collector.lock").exists());
}

#[test]
fn each_sync_has_its_own_answer() {
    let (site, silent) = (Site::launch(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let ends: [(fn(&Client), _); 2] =
        [(Client::go_offline, Ok(Synced::OutOfTime(Delay::Unreachable))), (Client::stop, Err(Error::Closed))];
    for (end, answer) in ends {
        let b = out_of_reach(&site, &site.b, &silent);
        std::thread::scope(|scope| {
            let waiting = scope.spawn(|| sync(&b, true));
            eventually("it has dialled", || b.status().traffic_bytes > 0);
            for (bytes, collect) in [(None, false), (Some(0), true)] {
                let timeout = if bytes.is_some() { PATIENCE } else { NOW };
                let expected =
                    if bytes.is_some() { Synced::OutOfBytes } else { Synced::OutOfTime(Delay::Unreachable) };
                assert_eq!(b.sync(SyncLimits { timeout, bytes, collect }), Ok(expected));
            }
            end(&b);
            assert_eq!(waiting.join().unwrap(), answer);
        });
    }
}

#[test]
fn a_number_can_be_confirmed_after_a_restart_if_it_was_shown() {
    let site = Site::launch();
    ["1", "2", "3"].iter().for_each(|word| site.a.send("b", word));
    let b = site.b.open();
    sync(&b, true).unwrap();
    assert!(matches!(b.next_events(2, NOW).unwrap()[..], [Event::Bundle(_), Event::Bundle(_)]));
    drop(b);
    let b = site.b.open();
    assert!(matches!(b.confirm(3), Err(Error::BadInput(_))));
    assert_eq!((b.unconfirmed(), b.confirm(2), b.confirm(1)), (Ok(3), Ok(()), Ok(())));
    drop(b);
    assert_eq!(site.b.receive(), ["3"]);
}

#[test]
fn a_frozen_writer_is_waited_for_only_as_long_as_was_asked() {
    let site = Site::launch();
    let a = Client::open_with_patience(&site.a.home, &Options::default(), Duration::from_secs(1)).unwrap();
    let mut frozen = SqliteStore::open(&site.a.home.join("device.db"), None).unwrap();
    frozen.begin().unwrap();
    let limits = SyncLimits { timeout: Duration::from_secs(2), bytes: None, collect: true };
    assert_eq!((a.sync(limits), send(&a, "b", b"")), (Ok(Synced::OutOfTime(Delay::Store)), Err(Error::Busy)));
    frozen.roll_back();
    assert_eq!(sync(&a, true), Ok(Synced::Done));
}

#[test]
fn a_long_reader_is_waited_for_as_long_as_was_asked_and_the_failure_queues_nothing() {
    let (site, patience) = (Site::launch(), Duration::from_secs(5));
    let a = Client::open_with_patience(&site.a.home, &Options::default(), patience).unwrap();
    let reader = rusqlite::Connection::open(site.a.home.join("device.db")).unwrap();
    reader.execute_batch("BEGIN; SELECT count(*) FROM records").unwrap();
    let start = Instant::now();
    assert_eq!(send(&a, "b", b""), Err(Error::being_read()));
    assert!(start.elapsed() >= patience);
    drop(reader);
    assert_eq!(a.outbox(), Ok(Vec::new()));
}

#[test]
fn recv_ends_a_torn_line_before_it_appends() {
    let site = Site::launch();
    let path = site.path("log");
    for earlier in ["", "{}\n", "{\"torn"] {
        site.a.send("b", "order");
        std::fs::write(&path, earlier).unwrap();
        assert!(
            recv(&site.b)
                .stdout(File::options().append(true).open(&path).unwrap())
                .status()
                .unwrap()
                .success()
        );
        let log = std::fs::read_to_string(&path).unwrap();
        let line = log.lines().nth(earlier.lines().count()).unwrap();
        assert_eq!(serde_json::from_str::<serde_json::Value>(line).unwrap()["event"], "bundle");
    }
}

#[test]
fn recv_gives_up_on_a_long_line_that_nobody_reads() {
    let site = Site::launch();
    let a = site.a.open();
    a.wait_accepted(send(&a, "b", &[b'x'; 200_000]).unwrap().id, PATIENCE).unwrap();
    sync(&site.b.open(), true).unwrap();
    let mut stuck = recv(&site.b).args(["--timeout", "1s"]).stdout(Stdio::piped()).spawn().unwrap();
    eventually("it has given up", || stuck.try_wait().unwrap().is_some());
    assert_eq!((stuck.wait().unwrap().code(), site.b.receive().len()), (Some(3), 1));
}

#[test]
fn recv_prints_all_that_it_has_signed_for() {
    let site = Site::launch();
    site.a.send("b", "first");
    let slow = recv(&site.b).args(["--timeout", "3m"]).stdout(Stdio::piped()).spawn().unwrap();
    let a = site.a.open();
    let is_signed_for = || sync(&a, false).is_ok() && a.outbox().unwrap().is_empty();
    eventually("the first is signed for", is_signed_for);
    send(&a, "b", b"late").unwrap();
    eventually("the second is signed for", is_signed_for);
    let printed = String::from_utf8(slow.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(printed.matches(r#""event":"bundle""#).count(), 2);
}

#[test]
fn send_takes_earlier_bundles_along() {
    let site = Site::launch();
    send(&site.a.open(), "b", &vec![b'x'; 12 << 20]).unwrap();
    site.a.send("c", "short");
    assert_eq!(site.b.receive().len(), 1);
}

#[test]
fn a_new_contact_is_not_taken_for_the_text() {
    let site = Site::launch();
    // On a busy machine the relays may not answer within the second for which `send` asks them.
    let mut names = (0..).map(|index| format!("newcomer-{index}-x"));
    eventually("it has asked the relays", || {
        let name = names.next().unwrap();
        site.operate(&format!("device add {name} --mission relief"));
        site.c.run("contacts");
        Phone::grant(&site.cluster, "c", &name);
        site.c.run(&format!("send --to b {name}")).code == Some(2)
    });
}

#[test]
fn an_attachment_lasts_while_its_process_does() {
    let site = Site::launch();
    let a = site.a.open();
    let attach = |client: &Client| client.attach(&b"map"[..], "map.txt", "text/plain").unwrap();
    let (of_open, of_closed) = (attach(&a), attach(&site.a.open()));
    site.a.run("outbox");
    let other = site.a.open();
    let files = [of_open, of_closed, attach(&other)];
    let (to, expiry) = (["b".to_owned()], postern_device::Expiry::After(Duration::from_secs(60)));
    let draft = postern_device::Draft {
        to: postern_device::Recipients::Names(&to),
        payload: b"maps",
        expiry,
        idempotency_key: None,
        files: &files,
        urgent: false,
        latest: None,
    };
    other.send(draft).unwrap();
}
