//! A phone whose folder is on a small ext4 disk, or that reboots.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::Duration;

use postern_device::{Client, Event, Options, Outgoing, SyncLimits, Synced};

use crate::scene::{HOUR, Scene};
use crate::scratch_disk::ScratchDisk;

const MIB: usize = 1 << 20;
const PEER: &str = "b0-tls-greedy";

/// The phone `c`, which hears from `a` and may send to [`PEER`].
struct Phone {
    scene: Scene,
    disk: ScratchDisk,
    home: PathBuf,
}

impl Phone {
    fn new() -> Self {
        let (scene, disk) = (Scene::empty(1, |_| {}), ScratchDisk::of_a_phone());
        let home = disk.mount_point.join("c");
        assert!(
            Command::new("cp").arg("-a").args([scene.home("c"), home.clone()]).status().unwrap().success()
        );
        Self { scene, disk, home }
    }

    fn is_sent(&self, count: usize, payload: &[u8]) {
        (0..count).for_each(|_| _ = self.scene.send("a", &["c".into()], payload, HOUR));
    }

    fn run(&self, words: &[&str]) -> Output {
        Command::new(env!("CARGO_BIN_EXE_postern"))
            .env("POSTERN_CONFIRM", "printed")
            .arg("--home")
            .arg(&self.home)
            .args(words)
            .output()
            .unwrap()
    }

    /// Returns how many bundles `recv` prints before it is caught up.
    fn drain(&self) -> usize {
        let ran = self.run(&["--json", "recv", "--timeout", "2m"]);
        assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
        memchr::memmem::find_iter(&ran.stdout, r#""event":"bundle""#).count()
    }

    fn open(&self) -> Client {
        Client::open(&self.home, &Options::default()).unwrap()
    }
}

/// Collects without confirming, and returns why it stopped short.
fn hoard(client: &Client) -> String {
    match client.sync(SyncLimits { timeout: Duration::from_secs(60), bytes: None, collect: true }).unwrap() {
        Synced::OutOfTime(delay) => delay.code(),
        other => panic!("{other:?}"),
    }
}

#[test]
#[ignore = "needs root, to mount a file system of its own"]
fn confirmed_plaintext_is_nowhere_on_the_disk() {
    const SECRET: &str = "meet at the north ford. ";
    let phone = Phone::new();
    for repeats in [1, 500, 200_000] {
        phone.is_sent(if repeats > 500 { 2 } else { 10 }, SECRET.repeat(repeats).as_bytes());
        assert!(phone.drain() > 0);
        assert!(!phone.disk.holds(SECRET), "with bundles of {repeats} sentences");
    }

    // An application that ends between collecting and confirming.
    phone.is_sent(10, SECRET.repeat(500).as_bytes());
    phone.open().sync(SyncLimits { timeout: HOUR, bytes: None, collect: true }).unwrap();
    assert!(phone.disk.holds(SECRET));
    assert_eq!(phone.drain(), 10);
    assert!(!phone.disk.holds(SECRET));
}

#[test]
#[ignore = "needs root, to mount a file system of its own"]
fn a_backlog_drains_through_a_disk_a_third_its_size() {
    let phone = Phone::new();
    phone.is_sent(60, &vec![7; MIB]);
    phone.disk.leave_free(20 << 20);

    // An application that confirms nothing is told why it gets no more, and can still send.
    let client = phone.open();
    assert_eq!(hoard(&client), "disk_full");
    drop(client);
    assert!(phone.run(&["send", "--to", PEER, "still here"]).status.success());

    assert_eq!(phone.drain(), 60);
    assert!(fs::metadata(phone.home.join("device.db")).unwrap().len() < MIB as u64);
}

#[test]
#[ignore = "needs root, to mount a file system of its own"]
fn a_bundle_that_does_not_fit_waits_for_room() {
    let phone = Phone::new();
    phone.is_sent(1, &vec![7; 8 * MIB]);
    phone.is_sent(1, b"behind it");
    phone.disk.leave_free(6 << 20);
    let client = phone.open();
    assert_eq!(hoard(&client), "disk_full");
    let (to, payload) = ([PEER.into()], vec![0; 8 * MIB]);
    let refused =
        client.send(Outgoing { to: &to, payload: &payload, valid_for: HOUR, idempotency_key: None });
    assert_eq!(refused.unwrap_err().code(), "disk_full");

    client.follow().unwrap();
    phone.disk.free();
    let events = std::iter::from_fn(|| client.next_event(Duration::from_secs(60)).unwrap());
    let sizes = events.take_while(|event| *event != Event::CaughtUp).filter_map(|event| match event {
        Event::Bundle(bundle) => Some(bundle.payload.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(sizes), [8 * MIB, 9]);
}

#[test]
#[ignore = "needs root, to mount a file system of its own"]
fn a_phone_whose_disk_others_have_filled_empties_its_outbox_and_goes_on() {
    let phone = Phone::new();
    let (client, to, payload) = (phone.open(), [PEER.into()], vec![0; 4 * MIB]);
    for _ in 0..3 {
        client.send(Outgoing { to: &to, payload: &payload, valid_for: HOUR, idempotency_key: None }).unwrap();
    }
    drop(client);
    phone.is_sent(3, &vec![7; MIB]);
    phone.disk.fill();
    assert_eq!(phone.drain(), 3);
    assert!(phone.run(&["send", "--to", PEER, "still here"]).status.success());
    assert_eq!(phone.scene.collect(PEER).len(), 4);
}

#[test]
#[ignore = "needs root, to give a process another boot id"]
fn what_is_sent_after_booting_with_a_wrong_clock_arrives_with_its_own_validity() {
    const DAY_MS: i64 = 86_400_000;
    let (scene, folder) = (Scene::empty(0, |_| {}), tempfile::tempdir().unwrap());
    let (clock, boot_id) =
        (postern_skew::WallClock::create(folder.path(), "a").unwrap(), folder.path().join("id"));
    let now_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    // Right, far ahead, three days further, and in 1970.
    for (boot, shift_ms) in [0, 400 * DAY_MS, 403 * DAY_MS, DAY_MS - now_ms()].into_iter().enumerate() {
        fs::write(&boot_id, format!("{boot:032}")).unwrap();
        clock.set_shift_ms(shift_ms).unwrap();
        let script = r#"mount --bind "$1" /proc/sys/kernel/random/boot_id && "$2" --home "$3" send --to c --valid-for 1h order"#;
        let mut send = Command::new("unshare");
        send.args(["--mount", "sh", "-c", script, "sh"]).arg(&boot_id).arg(env!("CARGO_BIN_EXE_postern"));
        assert!(send.arg(scene.home("a")).envs(clock.environment()).status().unwrap().success());

        let recipient = scene.open("c");
        recipient.sync(SyncLimits { timeout: HOUR, bytes: None, collect: true }).unwrap();
        let Ok(Some(Event::Bundle(bundle))) = recipient.next_event(Duration::ZERO) else {
            panic!("boot {boot}")
        };
        recipient.confirm(bundle.number).unwrap();
        let left_ms = bundle.expires_at.0 as i64 - now_ms();
        assert!((3_500_000..3_602_000).contains(&left_ms), "{left_ms} ms are left after boot {boot}");
    }
}
